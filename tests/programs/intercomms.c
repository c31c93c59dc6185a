/* Intercommunicators between the world's multiples of three and its other ranks. */
#include "check.h"
#include <signal.h>

static MPI_Comm inter;
static int side, local_rank, local_size, remote_size;
static int remote[64]; /* in the world */

static void join(void) {
    MPI_Comm local;
    side = rank % 3 != 0;
    MPI_Comm_split(WORLD, side, 0, &local);
    MPI_Comm_rank(local, &local_rank);
    MPI_Comm_size(local, &local_size);
    for (int other = 0; other < size; other++)
        if ((other % 3 != 0) != side)
            remote[remote_size++] = other;
    /* The leaders are the last. To the others the bridge means nothing. */
    MPI_Comm bridge = local_rank == local_size - 1 ? WORLD : MPI_COMM_NULL;
    MPI_Intercomm_create(local, local_size - 1, bridge, remote[remote_size - 1], 5, &inter);
    MPI_Comm_free(&local);
}

static void expect_shape(MPI_Comm comm, int its_rank, int its_size, int its_remote_size) {
    int found[4];
    MPI_Comm_rank(comm, &found[0]);
    MPI_Comm_size(comm, &found[1]);
    MPI_Comm_remote_size(comm, &found[2]);
    MPI_Comm_test_inter(comm, &found[3]);
    CHECK(found[0] == its_rank && found[1] == its_size && found[2] == its_remote_size && found[3],
          "rank %d of %d, facing %d", found[0], found[1], found[2]);
}

static void messages(void) {
    join();
    MPI_Request sends[remote_size];
    for (int peer = 0; peer < remote_size; peer++)
        MPI_Issend(&rank, 1, MPI_INT, peer, 3, inter, &sends[peer]);
    for (int turn = 0; turn < remote_size; turn++) {
        MPI_Status probed, received;
        MPI_Request request;
        int sender;
        MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, inter, &probed);
        MPI_Irecv(&sender, 1, MPI_INT, turn % 2 ? probed.MPI_SOURCE : MPI_ANY_SOURCE, 3, inter, &request);
        MPI_Wait(&request, &received);
        CHECK(sender == remote[received.MPI_SOURCE], "%d has the source %d", sender, received.MPI_SOURCE);
    }
    MPI_Waitall(remote_size, sends, MPI_STATUSES_IGNORE);
    MPI_Comm_set_errhandler(inter, MPI_ERRORS_RETURN);
    CHECK(class_of(MPI_Send(NULL, 0, MPI_INT, remote_size, 0, inter)) == MPI_ERR_RANK, "no such peer");
}

static void children(void) {
    MPI_Comm made;
    MPI_Group group, first;
    int likeness, place, ranks[size];
    join();
    expect_shape(inter, local_rank, local_size, remote_size);
    MPI_Comm_dup(inter, &made);
    MPI_Comm_compare(inter, made, &likeness);
    CHECK(likeness == MPI_CONGRUENT, "%d", likeness);
    MPI_Comm_compare(inter, WORLD, &likeness);
    CHECK(likeness == MPI_UNEQUAL, "%d", likeness);

    MPI_Comm_split(inter, 1, -rank, &made);
    expect_shape(made, local_size - 1 - local_rank, local_size, remote_size);
    MPI_Allgather(&rank, 1, MPI_INT, ranks, 1, MPI_INT, made);
    for (int peer = 0; peer < remote_size; peer++)
        CHECK(ranks[peer] == remote[remote_size - 1 - peer], "peer %d is rank %d", peer, ranks[peer]);
    MPI_Comm_split(inter, local_rank, 0, &made);
    CHECK((made == MPI_COMM_NULL) == (local_rank >= remote_size), "a colour needs both sides");

    MPI_Comm_group(inter, &group);
    MPI_Group_incl(group, 1, (int[]){0}, &first);
    MPI_Comm_create(inter, side ? group : first, &made);
    CHECK((made != MPI_COMM_NULL) == (side || local_rank == 0), "only members get it");
    if (made != MPI_COMM_NULL)
        expect_shape(made, local_rank, side ? local_size : 1, side ? 1 : remote_size);

    for (int high = 0; high < 2; high++) {
        MPI_Intercomm_merge(inter, side == high, &made);
        MPI_Comm_rank(made, &place);
        CHECK(place == local_rank + (side == high ? remote_size : 0), "merged as rank %d", place);
        MPI_Barrier(made);
    }
}

/* What the world's rank `from` brings for rank `to`, or for everybody. */
enum { ALL = -1 };
static double value(int from, int to, int index) {
    return awkward_double(mix3(from, to, index));
}

static double *brought(int to, int count) {
    double *values = malloc(count * sizeof *values + 1);
    for (int index = 0; index < count; index++)
        values[index] = value(rank, to, index);
    return values;
}

static void expect_block(const double *block, int from, int to, int count) {
    for (int index = 0; index < count; index++)
        CHECK(block[index] == value(from, to, index), "element %d from rank %d", index, from);
}

static double tree_sum(int first, int peers, int index) {
    if (peers == 1)
        return value(remote[first], ALL, index);
    int left = left_ranks(peers);
    return tree_sum(first, left, index) + tree_sum(first + left, peers - left, index);
}

static void expect_sums(const double *sums, int first, int count) {
    for (int index = 0; index < count; index++)
        CHECK(sums[index] == tree_sum(0, remote_size, first + index), "sum %d", first + index);
}

/* A block for each peer, in reverse order, and of unequal lengths if `is_uneven`. */
typedef struct {
    int counts[LENGTH(remote)], starts[LENGTH(remote)];
    double *sent, *received;
} Blocks;

static int count_between(int one, int other, int count) {
    return (one + other) % 3 * count / 2;
}

static Blocks blocks(int count, bool is_uneven) {
    Blocks made = {.sent = brought(ALL, remote_size * count), .received = brought(ALL, remote_size * count)};
    for (int peer = 0; peer < remote_size; peer++) {
        made.counts[peer] = is_uneven ? count_between(rank, remote[peer], count) : count;
        made.starts[peer] = (is_uneven ? remote_size - 1 - peer : peer) * count;
        for (int index = 0; index < count; index++)
            made.sent[made.starts[peer] + index] = value(rank, remote[peer], index);
    }
    return made;
}

static void expect_blocks(Blocks made) {
    for (int peer = 0; peer < remote_size; peer++)
        expect_block(made.received + made.starts[peer], remote[peer], rank, made.counts[peer]);
}

static void rootless(int count) {
    Blocks even = blocks(count, false), uneven = blocks(count, true);
    double *mine = brought(ALL, count), *sums = brought(ALL, count), *all = brought(ALL, remote_size * count);
    MPI_Request requests[3];
    MPI_Iallreduce(mine, sums, count, MPI_DOUBLE, MPI_SUM, inter, &requests[0]);
    MPI_Iallgather(mine, count, MPI_DOUBLE, all, count, MPI_DOUBLE, inter, &requests[1]);
    usleep(rank % 2 * 3000);
    MPI_Ialltoall(even.sent, count, MPI_DOUBLE, even.received, count, MPI_DOUBLE, inter, &requests[2]);
    MPI_Alltoallv(uneven.sent, uneven.counts, uneven.starts, MPI_DOUBLE, uneven.received, uneven.counts,
                  uneven.starts, MPI_DOUBLE, inter);
    MPI_Waitall(LENGTH(requests), requests, MPI_STATUSES_IGNORE);
    expect_sums(sums, 0, count);
    for (int peer = 0; peer < remote_size; peer++)
        expect_block(all + peer * count, remote[peer], ALL, count);
    expect_blocks(even);
    expect_blocks(uneven);
}

/* Both sides cut the same sums, each into as many blocks as it has ranks. */
static void restarted(int count) {
    int all = local_size * remote_size * count, own = remote_size * count;
    double *mine = brought(ALL, all), *sums = brought(ALL, own);
    MPI_Request request;
    MPI_Reduce_scatter_block_init(mine, sums, own, MPI_DOUBLE, MPI_SUM, inter, MPI_INFO_NULL, &request);
    for (int start = 0; start < 2; start++) {
        memset(sums, 0, own * sizeof *sums);
        MPI_Start(&request);
        MPI_Barrier(inter);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        expect_sums(sums, local_rank * own, own);
    }
    MPI_Request_free(&request);
}

/* Arguments that mean nothing to a rank are null. */
static void facing(int root, int count) {
    double *mine = brought(ALL, count), *got = brought(ALL, count);
    int uneven_count = count_between(rank, remote[root], count);
    MPI_Bcast(got, count, MPI_DOUBLE, root, inter);
    expect_block(got, remote[root], ALL, count);
    MPI_Reduce(mine, NULL, count, MPI_DOUBLE, MPI_SUM, root, inter);
    MPI_Gatherv(brought(remote[root], count), uneven_count, MPI_DOUBLE, NULL, NULL, NULL, MPI_DATATYPE_NULL,
                root, inter);
    MPI_Scatterv(NULL, NULL, NULL, MPI_DATATYPE_NULL, got, uneven_count, MPI_DOUBLE, root, inter);
    expect_block(got, remote[root], rank, uneven_count);
}

static void as_root(int count) {
    Blocks uneven = blocks(count, true);
    double *sums = brought(ALL, count);
    MPI_Bcast(brought(ALL, count), count, MPI_DOUBLE, MPI_ROOT, inter);
    MPI_Reduce(NULL, sums, count, MPI_DOUBLE, MPI_SUM, MPI_ROOT, inter);
    expect_sums(sums, 0, count);
    MPI_Gatherv(NULL, -1, MPI_DATATYPE_NULL, uneven.received, uneven.counts, uneven.starts, MPI_DOUBLE,
                MPI_ROOT, inter);
    expect_blocks(uneven);
    MPI_Scatterv(uneven.sent, uneven.counts, uneven.starts, MPI_DOUBLE, NULL, -1, MPI_DATATYPE_NULL, MPI_ROOT,
                 inter);
}

static void as_bystander(void) {
    const MPI_Datatype none = MPI_DATATYPE_NULL;
    MPI_Bcast(NULL, -1, none, MPI_PROC_NULL, inter);
    MPI_Reduce(NULL, NULL, -1, none, MPI_OP_NULL, MPI_PROC_NULL, inter);
    MPI_Gatherv(NULL, -1, none, NULL, NULL, NULL, none, MPI_PROC_NULL, inter);
    MPI_Scatterv(NULL, NULL, NULL, none, NULL, -1, none, MPI_PROC_NULL, inter);
}

static void collectives(void) {
    static const int COUNTS[] = {0, 1, 300, 40000};
    join();
    for (size_t each = 0; each < LENGTH(COUNTS); each++) {
        rootless(COUNTS[each]);
        restarted(COUNTS[each] / 10);
        for (int root_side = 0; root_side < 2; root_side++) {
            if (side != root_side)
                facing(remote_size / 2, COUNTS[each]);
            else if (local_rank == local_size / 2)
                as_root(COUNTS[each]);
            else
                as_bystander();
        }
    }
    MPI_Barrier(inter);
}

/* Side 0 has the root. The other side names the wrong one, or its last rank gives the wrong count. */
static void disagreements(void) {
    int mine[2] = {0}, got[64];
    join();
    MPI_Comm parent = inter;
    for (int trial = 0; trial < 8; trial++) {
        bool wrong_root = trial % 2;
        int root = side == 1 ? wrong_root : local_rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
        int count = 1 + (!wrong_root && side == 1 && local_rank == local_size - 1);
        MPI_Comm_dup(parent, &inter);
        MPI_Comm_set_errhandler(inter, MPI_ERRORS_RETURN);
        int error = trial < 2   ? MPI_Bcast(mine, count, MPI_INT, root, inter)
                    : trial < 4 ? MPI_Scatter(got, count, MPI_INT, mine, count, MPI_INT, root, inter)
                    : trial < 6 ? MPI_Gather(mine, count, MPI_INT, got, count, MPI_INT, root, inter)
                                : MPI_Reduce(mine, got, count, MPI_INT, MPI_SUM, root, inter);
        CHECK(class_of(error) == MPI_ERR_NOT_SAME, "trial %d gave class %d", trial, class_of(error));
        char text[MPI_MAX_ERROR_STRING];
        MPI_Error_string(error, text, &(int){0});
        CHECK(!wrong_root || strstr(text, ", but rank"), "trial %d does not spell out two calls: %s", trial, text);
        MPI_Comm_free(&inter);
    }
}

/* The last rank dies, and must not be the only one of its side. */
static void recovery(void) {
    MPI_Comm survivors;
    int sum, flags = ~(1 << rank), expected = ~0;
    join();
    MPI_Comm_set_errhandler(inter, MPI_ERRORS_RETURN);
    MPI_Barrier(inter);
    if (rank == size - 1) {
        sleep(1);
        raise(SIGKILL);
    }
    int error = MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, inter);
    CHECK(class_of(error) == MPIX_ERR_PROC_FAILED, "class %d", class_of(error));
    MPIX_Comm_revoke(inter);
    CHECK(class_of(MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, inter)) == MPIX_ERR_REVOKED,
          "a send to nobody");
    CHECK(MPIX_Comm_shrink(inter, &survivors) == MPI_SUCCESS, "the shrink failed");
    *(remote[remote_size - 1] == size - 1 ? &remote_size : &local_size) -= 1;
    expect_shape(survivors, local_rank, local_size, remote_size);
    MPI_Comm_set_errhandler(inter = survivors, MPI_ERRORS_ARE_FATAL);
    MPIX_Comm_agree(inter, &flags);
    for (int peer = 0; peer < remote_size; peer++)
        expected &= ~(1 << remote[peer]);
    CHECK(flags == expected, "the flags are %x", flags);
    rootless(100);
    size -= 1;
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(messages), CASE(children), CASE(collectives),
                                 CASE(disagreements), CASE(recovery)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
