/* One rank gives an invalid argument to a call that closing its communicator would not end for the others. */
#include "check.h"

static MPI_Comm made;

static void expect_error(int error, const char *what) {
    CHECK(error != MPI_SUCCESS && class_of(error) != MPI_ERR_OTHER, "%s gave class %d", what, class_of(error));
    CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the world is closed after %s", what);
}

static void return_errors(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
}

static int from_group(MPI_Group group, MPI_Info info, MPI_Comm *result) {
    return MPI_Comm_create_from_group(group, "tide", info, MPI_ERRORS_RETURN, result);
}

static void without_a_parent(void) {
    MPI_Group all;
    MPI_Info info;
    return_errors();
    MPI_Comm_group(WORLD, &all);
    MPI_Info_create(&info);
    MPI_Info freed = info;
    MPI_Info_free(&info);
    expect_error(MPI_Comm_create_from_group(rank == 3 ? MPI_GROUP_NULL : all, "ebb", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made), "no group");
    expect_error(MPI_Comm_create_from_group(all, "ebb", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made), "a barred label");
    CHECK(from_group(all, MPI_INFO_NULL, &made) == MPI_SUCCESS, "the call after that failed");
    expect_error(from_group(all, rank == 0 ? freed : MPI_INFO_NULL, &made), "a freed info");
    CHECK(from_group(all, MPI_INFO_NULL, &made) == MPI_SUCCESS, "the call after that failed");
}

static void between_leaders(void) {
    return_errors();
    for (int flaw = 0; flaw < 5; flaw++) {
        MPI_Comm half;
        MPI_Comm_split(WORLD, rank % 2, 0, &half);
        MPI_Barrier(WORLD);
        int own = rank == 0 ? flaw : -1;
        int error = MPI_Intercomm_create(half, own == 0 ? 99 : 0, own == 1 ? MPI_COMM_NULL : WORLD,
                                         own == 2 ? 99 : 1 - rank % 2, flaw, own == 3 ? NULL : &made);
        if (flaw < 4) expect_error(error, "a leader's argument");
        else CHECK(error == MPI_SUCCESS, "the valid call gave class %d", class_of(error));
    }
}

static void expect_group(int error, int members, int flaw) {
    int one = 1, sum = 0;
    CHECK(error == MPI_SUCCESS, "the call after flaw %d gave class %d", flaw, class_of(error));
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, made);
    CHECK(sum == members, "flaw %d: %d members answered", flaw, sum);
    MPI_Comm_free(&made);
}

static MPI_Group range(int first, int last) {
    MPI_Group all, part;
    MPI_Comm_group(WORLD, &all);
    MPI_Group_range_incl(all, 1, (int[][3]){{first, last, 1}}, &part);
    return part;
}

/* Nobody waits between the call that one rank rejects and the next. If that rank cannot know which call it has rejected, the same
   again is refused, and one with another label succeeds. A null label bars all others, so it comes last. */
static void retried_without_a_parent(void) {
    MPI_Group all = range(0, 3), own = range(rank & 2, rank | 1), other = range(~rank & 2, (~rank & 2) + 1);
    return_errors();
    for (int turn = 0; turn < 6; turn++)
        for (int round = 0; round < 3; round++) {
            int flaw = (turn + 2) % 6, mine = round == 0 && rank == flaw % 4 ? flaw : -1;
            char label[] = {'a' + flaw, round < 2 ? 'a' : 'b', 0};
            MPI_Errhandler handler = mine == 2 ? MPI_ERRHANDLER_NULL : MPI_ERRORS_RETURN;
            MPI_Comm *result = mine == 3 || mine == 5 ? NULL : &made;
            int error = flaw < 4 ? MPI_Comm_create_from_group(mine == 0 ? MPI_GROUP_NULL : all, mine == 1 ? NULL : label,
                                                              MPI_INFO_NULL, handler, result)
                                 : MPI_Intercomm_create_from_groups(own, 0, mine == 4 ? own : other, 0, label,
                                                                    MPI_INFO_NULL, handler, result);
            int is_barred = flaw == 1 || (round == 1 && (flaw == 0 || flaw == 4));
            if (round == 0 || is_barred) CHECK(error != MPI_SUCCESS, "call %d with flaw %d succeeded", round, flaw);
            else expect_group(error, flaw < 4 ? 4 : 2, flaw);
        }
}

/* The same with tags for labels. Only a null result leaves no doubt. */
static void retried_between_leaders(void) {
    return_errors();
    for (int turn = 0; turn < 5; turn++) {
        MPI_Comm halves[3];
        for (int round = 0; round < 3; round++) MPI_Comm_split(WORLD, rank % 2, 0, &halves[round]);
        for (int round = 0; round < 3; round++) {
            int flaw = (turn + 4) % 5, mine = round == 0 && rank == flaw % 2 ? flaw : -1, tag = 2 * flaw + round / 2;
            int error = MPI_Intercomm_create(halves[round], mine == 0 ? 99 : 0, mine == 1 ? MPI_COMM_NULL : WORLD,
                                             mine == 2 ? 99 : 1 - rank % 2, mine == 3 ? -5 : tag, mine == 4 ? NULL : &made);
            int is_barred = flaw == 3 || (round == 1 && flaw != 4);
            if (round == 0 || is_barred) CHECK(error != MPI_SUCCESS, "call %d with flaw %d succeeded", round, flaw);
            else expect_group(error, 2, flaw);
        }
    }
}

/* The valid arguments of a rejected call show that the next is another. So does a rejection by all, of a call that they know. */
static void other_calls_go_on(void) {
    MPI_Group all = range(0, 3);
    MPI_Comm half;
    return_errors();
    MPI_Comm_split(WORLD, rank % 2, 0, &half);
    if (rank == 1) MPI_Comm_create_from_group(MPI_GROUP_NULL, "ebb", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
    if (rank == 2) from_group(range(2, 3), MPI_INFO_NULL, NULL);
    expect_group(from_group(all, MPI_INFO_NULL, &made), 4, 0);
    from_group(all, MPI_INFO_NULL, NULL);
    expect_group(from_group(all, MPI_INFO_NULL, &made), 4, 1);
    MPI_Comm joint;
    CHECK(MPI_Intercomm_create(half, 0, WORLD, 1 - rank % 2, 2, &joint) == MPI_SUCCESS, "a valid call failed");
    MPI_Barrier(WORLD); /* The next call closes `joint`, also for a rank that is still making it. */
    CHECK(MPI_Intercomm_create(joint, 0, WORLD, 0, 1, &made) != MPI_SUCCESS, "an intercommunicator passed for a side");
    expect_group(MPI_Intercomm_create(half, 0, WORLD, 1 - rank % 2, 0, &made), 2, 2);
}

static void agreements(void) {
    MPI_Comm comm;
    int flag = 1;
    return_errors();
    MPI_Comm_dup(WORLD, &comm);
    MPI_Barrier(WORLD);
    int error = MPIX_Comm_agree(comm, rank == 1 ? NULL : &flag);
    CHECK(rank == 1 ? error != MPI_SUCCESS : error == MPI_SUCCESS && flag == 0, "flag %d", flag);
    expect_error(MPI_Barrier(comm), "the barrier after an agreement");
    error = MPIX_Comm_shrink(comm, rank == 1 ? NULL : &made);
    expect_error(error != MPI_SUCCESS ? error : MPI_Barrier(made), "a shrink");
    CHECK(MPIX_Comm_shrink(comm, &made) == MPI_SUCCESS && MPI_Barrier(made) == MPI_SUCCESS, "the next shrink failed");
}

/* Rank 0 uses a duplicate before it has waited for it. Its next call must not stand in for the one that it missed. */
static void before_it_is_made(void) {
    enum { SUM, AGREEMENT, SHRINK, WAYS };
    return_errors();
    for (int way = 0; way < WAYS; way++) {
        MPI_Comm comm;
        MPI_Request request;
        int flag = 1, sum;
        MPI_Comm_idup(WORLD, &comm, &request);
        if (rank != 0)
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Barrier(WORLD);
        int error = way == SUM         ? MPI_Allreduce(&flag, &sum, 1, MPI_INT, MPI_SUM, comm)
                    : way == AGREEMENT ? MPIX_Comm_agree(comm, &flag)
                                       : MPIX_Comm_shrink(comm, &made);
        if (rank == 0) {
            CHECK(class_of(error) == MPI_ERR_COMM, "way %d gave class %d", way, class_of(error));
            CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS, "the duplicate");
        } else if (way == SUM) {
            CHECK(error != MPI_SUCCESS, "two rounds were summed");
        } else if (way == AGREEMENT) {
            CHECK(error == MPI_SUCCESS && flag == 0, "two agreements were matched, with the flag %d", flag);
        } else {
            CHECK(error != MPI_SUCCESS || MPI_Barrier(made) != MPI_SUCCESS, "two shrinks were matched");
        }
        if (way == SUM)
            CHECK(MPI_Allreduce(&flag, &sum, 1, MPI_INT, MPI_SUM, comm) != MPI_SUCCESS, "two rounds were summed");
        flag = 1;
        if (way == AGREEMENT)
            CHECK(MPIX_Comm_agree(comm, &flag) == MPI_SUCCESS && flag == 1, "the next agreement failed");
        CHECK(MPIX_Comm_shrink(comm, &made) == MPI_SUCCESS && MPI_Barrier(made) == MPI_SUCCESS, "the next shrink failed");
        CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the parent is closed");
    }
}

/* The others hear of such a call before rank 0 has completed the request, which it does only once they have.
 * They make the duplicate either before that call, or after it. */
static void while_it_is_uncollected(void) {
    enum { SUM, AGREEMENT, SHRINK, WAYS };
    return_errors();
    for (int round = 0; round < 2 * WAYS; round++) {
        MPI_Comm comm, side;
        MPI_Request request;
        int way = round % WAYS, is_made_first = round < WAYS, flag = 1, sum;
        MPI_Comm_dup(WORLD, &side);
        if (rank != 0 && !is_made_first)
            MPI_Barrier(side);
        MPI_Comm_idup(WORLD, &comm, &request);
        if (rank != 0)
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (is_made_first)
            MPI_Barrier(side);
        int error = way == SUM         ? MPI_Allreduce(&flag, &sum, 1, MPI_INT, MPI_SUM, comm)
                    : way == AGREEMENT ? MPIX_Comm_agree(comm, &flag)
                                       : MPIX_Comm_shrink(comm, &made);
        if (rank == 0 && !is_made_first)
            MPI_Barrier(side);
        if (rank != 0 && way == SHRINK && error == MPI_SUCCESS)
            error = MPI_Barrier(made);
        CHECK(error != MPI_SUCCESS || (way == AGREEMENT && flag == 0), "round %d succeeded", round);
        CHECK(MPI_Barrier(side) == MPI_SUCCESS, "another communicator is closed");
        if (rank == 0)
            CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS, "the duplicate");
        flag = 1;
        CHECK(MPIX_Comm_agree(comm, &flag) == MPI_SUCCESS && flag == 1, "the next agreement failed");
    }
}

/* They hear of it in time although rank 0 makes no further call. One duplicate is made before its call, and one after. */
static void while_it_computes(void) {
    MPI_Comm comms[2];
    MPI_Request requests[2];
    int one = 1, sum;
    return_errors();
    MPI_Comm_idup(WORLD, &comms[0], &requests[0]);
    if (rank != 0)
        MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
    MPI_Barrier(WORLD);
    double start = MPI_Wtime();
    if (rank == 0)
        MPI_Comm_idup(WORLD, &comms[1], &requests[1]);
    for (int which = 1; which >= 0 && rank == 0; which--)
        CHECK(MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comms[which]) != MPI_SUCCESS, "an early sum succeeded");
    if (rank == 0) {
        sleep(12);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        return;
    }
    CHECK(MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comms[0]) != MPI_SUCCESS, "the first sum succeeded");
    MPI_Comm_idup(WORLD, &comms[1], &requests[1]);
    MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
    CHECK(MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comms[1]) != MPI_SUCCESS, "the second sum succeeded");
    CHECK(MPI_Wtime() - start <= 10, "the errors took %.1f s", MPI_Wtime() - start);
}

enum { LARGE = 100000 };
enum { SMALL_SUM, LARGE_SUM, SUMS_AT_ONCE, HALO, BARRIER, DUPLICATE, PERSISTENT, START, MUSTER, FENCE, AGREE, IAGREE, SHRINKING, REBUILDING };

static int own[LARGE], got[LARGE];
/* A persistent sum on the chain. */
static MPI_Request standing;

/* A directed chain, whose first rank hears from nobody and so can run ahead. It has a window on each node. */
static MPI_Comm make_chain(MPI_Win *window) {
    MPI_Comm chain, node;
    int before = rank - 1, after = rank + 1;
    void *base;
    MPI_Dist_graph_create_adjacent(WORLD, rank > 0, &before, MPI_UNWEIGHTED, after < size, &after, MPI_UNWEIGHTED,
                                   MPI_INFO_NULL, 0, &chain);
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Win_allocate_shared(0, 1, MPI_INFO_NULL, node, &base, window);
    MPI_Win_set_errhandler(*window, MPI_ERRORS_RETURN);
    MPI_Comm_free(&node);
    MPI_Allreduce_init(own, got, 1, MPI_INT, MPI_SUM, chain, MPI_INFO_NULL, &standing);
    return chain;
}

/* One round of a kind of call. What succeeds must have the data of that very round. */
static int play(int kind, int round, MPI_Comm comm, MPI_Win window) {
    MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    int error, small, expected = round * size;
    own[0] = round;
    switch (kind) {
    case SMALL_SUM:
    case LARGE_SUM:
        error = MPI_Allreduce(own, got, kind == SMALL_SUM ? 1 : LARGE, MPI_INT, MPI_SUM, comm);
        break;
    case SUMS_AT_ONCE:
        MPI_Iallreduce(own, &small, 1, MPI_INT, MPI_SUM, comm, &requests[0]);
        error = MPI_Iallreduce(own, got, LARGE, MPI_INT, MPI_SUM, comm, &requests[1]);
        error |= MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
        MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
        break;
    case HALO:
        got[0] = rank == 0 ? round : -1;
        error = MPI_Neighbor_allgather(own, 1, MPI_INT, got, 1, MPI_INT, comm);
        expected = round;
        break;
    case START:
        error = MPI_Start(comm == MPI_COMM_NULL ? requests : &standing);
        error |= MPI_Wait(&standing, MPI_STATUS_IGNORE);
        break;
    case MUSTER:
        return MPI_Comm_create_group(comm, range(0, size - 1), 0, &made);
    case BARRIER:
        return MPI_Barrier(comm);
    case DUPLICATE:
        return MPI_Comm_dup(comm, &made);
    case PERSISTENT:
        return MPI_Barrier_init(comm, MPI_INFO_NULL, &requests[0]);
    case FENCE:
        return MPI_Win_fence(0, window);
    case AGREE:
        return MPIX_Comm_agree(comm, own);
    case IAGREE:
        error = MPIX_Comm_iagree(comm, own, &requests[0]);
        return error | MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
    case SHRINKING:
        return MPIX_Comm_shrink(comm, &made);
    default:
        return MPIX_Comm_rebuild(comm, &made);
    }
    CHECK(error != MPI_SUCCESS || got[0] == expected, "round %d of kind %d gave %d", round, kind, got[0]);
    return error;
}

/* The last rank gives no handle to the kind of call in the argument. Only a rank that is alone may go on. */
static void one_names_no_communicator(void) {
    MPI_Win window;
    return_errors();
    MPI_Comm chain = make_chain(&window);
    if (rank == size - 1) {
        CHECK(play(argument, 1, MPI_COMM_NULL, MPI_WIN_NULL) != MPI_SUCCESS, "the call took no handle");
        CHECK(size == 1, "the call returned");
    }
    CHECK(play(argument, 2, chain, window) == MPI_SUCCESS || size > 1, "the next call failed");
    if (size > 1)
        pause();
}

/* All ranks give no handle to the collective on files that the argument picks. */
static void all_name_no_file(void) {
    MPI_File file = MPI_FILE_NULL;
    MPI_Request request;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    if (argument == 0) MPI_File_open(MPI_COMM_NULL, "/dev/null", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    if (argument == 1) MPI_File_write_all(file, own, 1, MPI_INT, MPI_STATUS_IGNORE);
    if (argument == 2) MPI_File_iread_at_all(file, 0, got, 1, MPI_INT, &request);
    if (argument == 3) MPI_File_write_ordered(file, own, 1, MPI_INT, MPI_STATUS_IGNORE);
    if (argument == 4) MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
    if (argument == 5) MPI_File_sync(file);
}

static void ignore_error(MPI_Comm *comm, int *code, ...) {
    (void)comm, (void)code;
}

static void all_name_a_freed_communicator(void) {
    MPI_Errhandler ignoring;
    MPI_Comm_create_errhandler(ignore_error, &ignoring);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, ignoring);
    MPI_Comm_dup(WORLD, &made);
    MPI_Comm freed = made;
    MPI_Comm_free(&made);
    MPI_Barrier(freed);
}

static int try_unsupported(int kind, MPI_Comm comm) {
    int error = kind % 2 ? MPI_Comm_accept("tide", MPI_INFO_NULL, 0, comm, &made)
                         : MPI_Comm_connect("tide", MPI_INFO_NULL, 0, comm, &made);
    return class_of(error);
}

static void unsupported(void) {
    return_errors();
    for (int kind = SMALL_SUM; kind <= PERSISTENT; kind++) {
        MPI_Win window;
        MPI_Comm chain = make_chain(&window);
        CHECK(try_unsupported(kind, chain) == MPI_ERR_UNSUPPORTED_OPERATION, "kind %d", kind);
        if (rank == 1)
            CHECK(try_unsupported(kind, MPI_COMM_SELF) == MPI_ERR_UNSUPPORTED_OPERATION, "kind %d alone", kind);
        CHECK(play(kind, 1, chain, window) == MPI_SUCCESS, "kind %d failed, though all had tried", kind);
        MPI_Barrier(WORLD);
        if (rank == 1)
            CHECK(try_unsupported(kind, chain) != MPI_SUCCESS, "kind %d was matched", kind);
        int error = play(kind, rank == 1 ? 3 : 2, chain, window);
        CHECK(error != MPI_SUCCESS || kind == HALO, "kind %d succeeded", kind);
        CHECK(MPI_Barrier(chain) != MPI_SUCCESS, "kind %d left it open", kind);
        CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "kind %d closed the world", kind);
    }
}

static void start_without_a_list(void) {
    return_errors();
    MPI_Request behind_null[] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    MPI_Barrier_init(WORLD, MPI_INFO_NULL, &behind_null[1]);
    if (argument == 0) MPI_Startall(-1, &behind_null[1]);
    if (argument == 1) MPI_Startall(1, NULL);
    if (argument == 2) MPI_Start(NULL);
    if (argument == 3) MPI_Startall(2, behind_null);
}

/* Rank 1 makes no further call on the communicator until the others have had their error. */
static void unsupported_on_one_rank(void) {
    MPI_Comm comm;
    return_errors();
    MPI_Comm_dup(WORLD, &comm);
    double start = MPI_Wtime();
    expect_error(rank == 1 ? try_unsupported(0, comm) : MPI_Barrier(comm), "the call");
    CHECK(MPI_Wtime() - start <= 10, "the errors took %.1f s", MPI_Wtime() - start);
}

/* Looks at no code, so it goes on to use a file, a session or children that it never got. */
static void unsupported_and_unchecked(void) {
    MPI_File file = MPI_FILE_NULL;
    MPI_Session session = MPI_SESSION_NULL;
    MPI_Group group;
    return_errors();
    if (argument == 0) {
        MPI_File_open(WORLD, "/dev/null", MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
        MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "tidal", MPI_INFO_NULL);
    } else if (argument == 1) {
        MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
        MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
    } else {
        MPI_Comm_spawn("ebb", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, WORLD, &made, MPI_ERRCODES_IGNORE);
        MPI_Bcast(got, 1, MPI_INT, 0, made);
    }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {
        CASE(without_a_parent),         CASE(between_leaders),         CASE(agreements),
        CASE(retried_without_a_parent), CASE(retried_between_leaders), CASE(other_calls_go_on),
        CASE(before_it_is_made),        CASE(one_names_no_communicator), CASE(all_name_a_freed_communicator),
        CASE(while_it_is_uncollected),  CASE(unsupported),             CASE(start_without_a_list),
        CASE(while_it_computes),        CASE(unsupported_on_one_rank), CASE(unsupported_and_unchecked),
        CASE(all_name_no_file),
    };
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
