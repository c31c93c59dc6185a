/* Groups, and the communicators that are made from them. */
#include "check.h"
#include "core_waits.h"
#include "held.h"
#include <pthread.h>

static MPI_Group world_group(void) {
    MPI_Group group;
    MPI_Comm_group(WORLD, &group);
    return group;
}

/* Holds that a group is the world's ranks `first`, `first + stride` and so on, `count` of them, and frees it. */
static void expect_ranks(MPI_Group group, int first, int stride, int count) {
    MPI_Group world = world_group();
    int members, mine, expected = MPI_UNDEFINED;
    MPI_Group_size(group, &members);
    CHECK(members == count, "%d members, not %d", members, count);
    for (int member = 0; member < count; member++) {
        int translated;
        MPI_Group_translate_ranks(group, 1, &member, world, &translated);
        CHECK(translated == first + member * stride, "member %d is rank %d", member, translated);
        expected = translated == rank ? member : expected;
    }
    MPI_Group_rank(group, &mine);
    CHECK(mine == expected, "this is member %d", mine);
    CHECK((group == MPI_GROUP_EMPTY) == (count == 0), "only an empty group is MPI_GROUP_EMPTY");
    MPI_Group_free(&group);
    MPI_Group_free(&world);
}

static MPI_Group strided(int first, int last, int stride) {
    MPI_Group world = world_group(), group;
    MPI_Group_range_incl(world, 1, (int[][3]){{first, last, stride}}, &group);
    MPI_Group_free(&world);
    return group;
}

static void algebra(void) {
    MPI_Group world = world_group(), even = strided(0, size - 1, 2), reversed = strided(size - 1, 0, -1), made;
    int likeness;
    MPI_Group_difference(world, even, &made);
    expect_ranks(made, 1, 2, size / 2);
    MPI_Group_range_excl(world, 1, (int[][3]){{0, size - 1, 2}}, &made);
    expect_ranks(made, 1, 2, size / 2);
    MPI_Group_intersection(reversed, even, &made);
    expect_ranks(made, (size - 1) / 2 * 2, -2, (size + 1) / 2);
    MPI_Group_union(reversed, even, &made);
    expect_ranks(made, size - 1, -1, size);
    MPI_Group_excl(reversed, 1, (int[]){0}, &made);
    expect_ranks(made, size - 2, -1, size - 1);
    MPI_Group_incl(reversed, 1, (int[]){0}, &made);
    expect_ranks(made, size - 1, 1, 1);
    MPI_Group_compare(world, reversed, &likeness);
    CHECK(likeness == (size > 1 ? MPI_SIMILAR : MPI_IDENT), "%d", likeness);
    MPI_Group_compare(world, even, &likeness);
    CHECK(likeness == (size > 1 ? MPI_UNEQUAL : MPI_IDENT), "%d", likeness);

    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    CHECK(class_of(MPI_Group_incl(world, 2, (int[]){0, 0}, &made)) == MPI_ERR_RANK, "a rank twice");
    CHECK(class_of(MPI_Group_excl(world, 1, &size, &made)) == MPI_ERR_RANK, "no such rank");
    CHECK(class_of(MPI_Group_range_incl(world, 1, (int[][3]){{0, 0, 0}}, &made)) == MPI_ERR_ARG, "no stride");
}

/* Holds that `comm` has the members of `group` in their order, or is null outside it, and frees it. */
static void expect_members(MPI_Comm comm, MPI_Group group) {
    int mine, members;
    MPI_Group_rank(group, &mine);
    CHECK((comm == MPI_COMM_NULL) == (mine == MPI_UNDEFINED), "this is member %d", mine);
    if (comm == MPI_COMM_NULL)
        return;
    MPI_Comm_size(comm, &members);
    int ranks[members], places[members];
    MPI_Group world = world_group();
    MPI_Allgather(&rank, 1, MPI_INT, ranks, 1, MPI_INT, comm);
    MPI_Group_translate_ranks(world, members, ranks, group, places);
    for (int member = 0; member < members; member++)
        CHECK(places[member] == member, "rank %d is member %d", member, places[member]);
    MPI_Group_free(&world);
    MPI_Comm_free(&comm);
}

static void creations(void) {
    MPI_Request stray;
    MPI_Comm made;
    int cancelled;
    MPI_Status status;
    MPI_Irecv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &stray);
    for (int stride = 1; stride <= 3; stride++) {
        MPI_Group one = strided(size - 1, 0, -stride), own = strided(rank % stride, size - 1, stride);
        MPI_Comm_create(WORLD, one, &made);
        expect_members(made, one);
        MPI_Comm_create(WORLD, own, &made);
        expect_members(made, own);
        MPI_Comm_create_group(WORLD, own, 0, &made);
        expect_members(made, own);
        MPI_Comm_create_from_group(own, "tide", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &made);
        expect_members(made, own);
        if ((size - 1 - rank) % stride == 0) {
            MPI_Comm_create_group(WORLD, one, 0, &made);
            expect_members(made, one);
        }
    }
    MPI_Comm_create_group(WORLD, MPI_GROUP_EMPTY, 0, &made);
    expect_members(made, MPI_GROUP_EMPTY);
    MPI_Cancel(&stray);
    MPI_Wait(&stray, &status);
    MPI_Test_cancelled(&status, &cancelled);
    CHECK(cancelled, "a receive matched one of the library's messages");
}

static void nodes(void) {
    char names[size][MPI_MAX_PROCESSOR_NAME];
    int length, neighbours[size], count = 0;
    MPI_Get_processor_name(names[rank], &length);
    MPI_Allgather(MPI_IN_PLACE, 0, MPI_CHAR, names, MPI_MAX_PROCESSOR_NAME, MPI_CHAR, WORLD);
    for (int other = size - 1; other >= 0; other--)
        if (strcmp(names[other], names[rank]) == 0)
            neighbours[count++] = other;
    MPI_Group node;
    MPI_Comm made;
    MPI_Group_incl(world_group(), count, neighbours, &node);
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, -rank, MPI_INFO_NULL, &made);
    expect_members(made, node);
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_HW_UNGUIDED, -rank, MPI_INFO_NULL, &made);
    expect_members(made, count < size ? node : MPI_GROUP_EMPTY);
}

enum { THREADS = 4 };
static MPI_Comm parents[THREADS];

static void *create_in_thread(void *number) {
    int thread = (int)(intptr_t)number;
    MPI_Group group = strided(size - 1, 0, -(thread % 2 + 1));
    for (int round = 0; round < 50; round++) {
        MPI_Comm made;
        MPI_Comm_create(parents[thread], group, &made);
        expect_members(made, group);
        MPI_Comm_create_group(WORLD, group, thread, &made);
        expect_members(made, group);
    }
    return NULL;
}

static void threads(void) {
    pthread_t workers[THREADS];
    for (int thread = 0; thread < THREADS; thread++)
        MPI_Comm_dup(WORLD, &parents[thread]);
    for (int thread = 0; thread < THREADS; thread++)
        pthread_create(&workers[thread], NULL, create_in_thread, (void *)(intptr_t)thread);
    for (int thread = 0; thread < THREADS; thread++)
        pthread_join(workers[thread], NULL);
}

/* Five communicators a round, each made in another way. */
static void make_and_free(int rounds) {
    MPI_Group world = world_group();
    for (int round = 0; round < rounds; round++) {
        MPI_Comm made[5];
        MPI_Comm_create_group(WORLD, world, round, &made[0]);
        MPI_Comm_split(made[0], rank % 2, 0, &made[1]);
        MPI_Intercomm_create(made[1], 0, WORLD, 1 - rank % 2, round, &made[2]);
        MPI_Comm_dup(made[2], &made[3]);
        MPI_Intercomm_merge(made[3], rank % 2, &made[4]);
        for (size_t each = 0; each < LENGTH(made); each++)
            MPI_Comm_free(&made[each]);
        if (rank == 0 && round % 100 == 0)
            fprintf(stderr, "round %d of %d\n", round, rounds);
    }
    MPI_Group_free(&world);
}

/* A leak of 16 bytes a communicator shows. The time may exceed its limit only by waits for cores, or if the warm-up was slow too. */
static void churn(void) {
    enum { COMMUNICATORS = 100000, ROUNDS = COMMUNICATORS / 5, WARM_ROUNDS = 1000, LIMIT_S = 300 };
    watch_core_waits();
    double start = MPI_Wtime(), earlier_waits = seconds_without_a_core();
    make_and_free(WARM_ROUNDS);
    double expected_s = (MPI_Wtime() - start) * ROUNDS / WARM_ROUNDS;
    long bytes = held_bytes();
    make_and_free(ROUNDS);
    CHECK(held_bytes() - bytes < 16 * COMMUNICATORS, "grew by %ld bytes", held_bytes() - bytes);
    double own_s = MPI_Wtime() - start - (seconds_without_a_core() - earlier_waits);
    CHECK(own_s < LIMIT_S || own_s < 3 * expected_s, "took %.0f s, for %.0f at the warm-up's pace", own_s, expected_s);
    CHECK(clock() / CLOCKS_PER_SEC < LIMIT_S, "took %ld s of processor time", clock() / CLOCKS_PER_SEC);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(algebra), CASE(creations), CASE(nodes), CASE(threads), CASE(churn)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
