/* Ranks that disagree on a call: those that make something, those between two sides, and neighbourhood collectives. */
#include "check.h"

static double mine[2048], got[2048];
static MPI_Comm made;

static void expect_mismatch(int error, const char *what) {
    CHECK(class_of(error) == MPI_ERR_NOT_SAME, "%s gave class %d", what, class_of(error));
}

static MPI_Comm new_ring(void) {
    MPI_Comm ring;
    MPI_Cart_create(WORLD, 1, &size, &(int){1}, 0, &ring);
    MPI_Comm_set_errhandler(ring, MPI_ERRORS_RETURN);
    return ring;
}

static int create(MPI_Comm comm, int first, int last, int step) {
    MPI_Group all, some;
    MPI_Comm_group(comm, &all);
    MPI_Group_range_incl(all, 1, (int[][3]){{first, last, step}}, &some);
    return MPI_Comm_create(comm, some, &made);
}

static int grid(MPI_Comm comm, int rows, int columns, int is_periodic) {
    return MPI_Cart_create(comm, 2, (int[]){rows, columns}, (int[]){is_periodic, 0}, 0, &made);
}

static int call(const char *name, MPI_Comm comm) {
#define IF(wanted, result) \
    if (strcmp(name, wanted) == 0) return result
    void *base;
    MPI_Win window;
    IF("barrier", MPI_Barrier(comm));
    IF("allgather 8", MPI_Allgather(mine, 1, MPI_DOUBLE, got, 1, MPI_DOUBLE, comm));
    IF("allgather 16", MPI_Allgather(mine, 2, MPI_DOUBLE, got, 2, MPI_DOUBLE, comm));
    IF("allgather 24", MPI_Allgather(mine, 3, MPI_DOUBLE, got, 3, MPI_DOUBLE, comm));
    IF("alltoall", MPI_Alltoall(mine, 1, MPI_DOUBLE, got, 1, MPI_DOUBLE, comm));
    IF("dup", MPI_Comm_dup(comm, &made));
    IF("split", MPI_Comm_split(comm, 0, 0, &made));
    IF("split_type", MPI_Comm_split_type(comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &made));
    IF("create all", create(comm, 0, size - 1, 1));
    IF("create reversed", create(comm, size - 1, 0, -1));
    IF("create fewer", create(comm, 0, size - 2, 1));
    IF("window", MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, comm, &base, &window));
    IF("disconnect", MPI_Comm_disconnect(&comm));
    IF("2x3", grid(comm, 2, 3, 0));
    IF("3x2", grid(comm, 3, 2, 0));
    IF("2x3 periodic", grid(comm, 2, 3, 1));
    IF("2x2", grid(comm, 2, 2, 0));
    IF("1x4", grid(comm, 1, 4, 0));
    IF("sub kept", MPI_Cart_sub(comm, &(int){1}, &made));
    IF("sub dropped", MPI_Cart_sub(comm, &(int){0}, &made));
    IF("graph crossed", MPI_Graph_create(comm, 2, (int[]){1, 2}, (int[]){1, 0}, 0, &made));
    IF("graph looped", MPI_Graph_create(comm, 2, (int[]){1, 2}, (int[]){0, 1}, 0, &made));
    IF("distributed", MPI_Dist_graph_create(comm, 0, NULL, NULL, NULL, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &made));
    IF("adjacent", MPI_Dist_graph_create_adjacent(comm, 0, NULL, MPI_UNWEIGHTED, 0, NULL, MPI_UNWEIGHTED,
                                                  MPI_INFO_NULL, 0, &made));
    CHECK(false, "there is no call `%s`", name);
}

/* Six ranks. The last makes the first call of each pair, and the others the second. */
static void differ(const char *const pairs[][2], size_t count) {
    for (size_t index = 0; index < count; index++) {
        MPI_Comm ring = new_ring();
        expect_mismatch(call(pairs[index][rank < size - 1], ring), pairs[index][0]);
        expect_mismatch(MPI_Barrier(ring), "the next barrier");
    }
}

/* On one node, for the window's sake. */
static void makers(void) {
    static const char *const PAIRS[][2] = {
        {"split", "allgather 16"}, {"split", "allgather 24"}, {"split_type", "split"},
        {"create all", "split"},   {"window", "allgather 24"}, {"disconnect", "barrier"},
        {"2x3", "dup"},            {"2x2", "split"},           {"sub kept", "split"},
        {"graph looped", "split"}, {"distributed", "alltoall"}, {"adjacent", "dup"},
        {"adjacent", "allgather 8"},
    };
    differ(PAIRS, LENGTH(PAIRS));
}

static void shapes(void) {
    static const char *const PAIRS[][2] = {
        {"2x3", "3x2"},
        {"2x3", "2x3 periodic"},
        {"2x2", "1x4"},
        {"sub kept", "sub dropped"},
        {"graph crossed", "graph looped"},
        {"create reversed", "create all"},
        {"create fewer", "create all"},
    };
    differ(PAIRS, LENGTH(PAIRS));
}

/* Rank 0 waits for a block that rank 1 does not know it should send. */
static void unpaired_edges(void) {
    MPI_Comm ring = new_ring(), graphs[2];
    MPI_Dist_graph_create_adjacent(ring, rank == 0, &(int){1}, MPI_UNWEIGHTED, 0, NULL, MPI_UNWEIGHTED,
                                   MPI_INFO_NULL, 0, &graphs[0]);
    MPI_Graph_create(ring, 6, (int[]){1, 1, 1, 1, 1, 1}, &(int){1}, 0, &graphs[1]);
    for (int index = 0; index < 2; index++) {
        int error = MPI_Neighbor_allgather(mine, 1, MPI_DOUBLE, got, 1, MPI_DOUBLE, graphs[index]);
        CHECK(class_of(error) == MPI_ERR_TOPOLOGY, "graph %d gave class %d", index, class_of(error));
    }
}

/* Those far from the odd rank may get their halos, and then the error from their next call. */
static void halos(void) {
    for (int trial = 0; trial < 3; trial++) {
        MPI_Comm ring = new_ring();
        /* In the last trial nobody has neighbours, so the extra call ends at once. */
        if (trial == 2)
            MPI_Dist_graph_create_adjacent(ring, 0, NULL, MPI_UNWEIGHTED, 0, NULL, MPI_UNWEIGHTED, MPI_INFO_NULL,
                                           0, &ring);
        int error = MPI_SUCCESS;
        if ((rank == 0) == (trial != 1))
            error = MPI_Neighbor_allgather(mine, 1, MPI_DOUBLE, got, 1, MPI_DOUBLE, ring);
        if (error == MPI_SUCCESS) error = MPI_Allreduce(mine, got, 1, MPI_DOUBLE, MPI_SUM, ring);
        expect_mismatch(error, "an extra halo");
    }
}

static void keep(void *in, void *inout, int *count, MPI_Datatype *type) {
    (void)in, (void)inout, (void)count, (void)type;
}

static MPI_Datatype bytes_type(int bytes) {
    MPI_Datatype type;
    MPI_Type_contiguous(bytes, MPI_BYTE, &type);
    MPI_Type_commit(&type);
    return type;
}

/* The sizes differ by 509, and the totals agree. */
static void element_sizes(void) {
    MPI_Op op;
    MPI_Op_create(keep, 0, &op);
    const int SIZES[][2] = {{1, 510}, {509, 1018}, {1018, 1527}};
    for (size_t index = 0; index < LENGTH(SIZES); index++) {
        int total = index == 0 ? 510 : 3054, bytes = SIZES[index][rank == 0];
        expect_mismatch(MPI_Allreduce(mine, got, total / bytes, bytes_type(bytes), op, new_ring()), "an element");
    }
}

/* Ranks 0 and 1 face ranks 2 and 3. */
static MPI_Comm new_sides(void) {
    MPI_Comm side, both;
    MPI_Comm_split(WORLD, rank / 2, 0, &side);
    MPI_Intercomm_create(side, 0, WORLD, rank < 2 ? 2 : 0, 0, &both);
    MPI_Comm_set_errhandler(both, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD); /* or the error could overtake a slow rank in the call above */
    return both;
}

static void sides(void) {
    int root = rank == 0 ? MPI_ROOT : rank == 1 ? MPI_PROC_NULL : 0, ones[] = {1, 1}, places[] = {0, 2};
    int *counts = rank == 3 ? (int[]){2, 1} : (int[]){1, 2};
    MPI_Op op = rank == 0 ? MPI_SUM : MPI_MAX;
    expect_mismatch(MPI_Reduce(mine, got, 1, MPI_DOUBLE, op, root, new_sides()), "the root's operation");
    MPI_Datatype type = rank == 0 ? MPI_DOUBLE : MPI_LONG;
    expect_mismatch(MPI_Reduce(mine, got, 1, type, MPI_SUM, root, new_sides()), "the root's type");
    expect_mismatch(MPI_Allgatherv(mine, 1 + rank % 2, MPI_DOUBLE, got, counts, places, MPI_DOUBLE, new_sides()),
                    "a list of counts");
    expect_mismatch(MPI_Bcast(mine, 1, MPI_DOUBLE, rank == 3 ? MPI_PROC_NULL : root, new_sides()), "no root");
    MPI_Comm both = new_sides();
    expect_mismatch(rank == 1 ? MPI_Allgatherv(mine, 1, MPI_DOUBLE, got, ones, places, MPI_DOUBLE, both)
                              : MPI_Allgather(mine, 1, MPI_DOUBLE, got, 1, MPI_DOUBLE, both),
                    "allgatherv");
    expect_mismatch(MPI_Intercomm_merge(new_sides(), rank == 3, &made), "a merge");
}

static void sides_cut_the_same_data_differently(void) {
    MPI_Op op;
    MPI_Op_create(keep, 0, &op);
    int count = rank < 2 ? 1 : 4, error = MPI_Allreduce(mine, got, count, bytes_type(32 / count), op, new_sides());
    CHECK(error == MPI_SUCCESS, "class %d", class_of(error));
}

/* Rank 1 makes a group, while rank 0 waits for the collective of its parent that the argument picks. */
static void collective_against_a_group(void) {
    enum { LONG = 1 << 20 };
    static char block[LONG], blocks[2 * LONG];
    MPI_Comm ring = new_ring();
    MPI_Group all;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Comm_group(ring, &all);
    double start = MPI_Wtime();
    if (rank == 1) {
        expect_mismatch(MPI_Comm_create_group(ring, all, 0, &made), "the group");
    } else if (argument == 0) {
        expect_mismatch(MPI_Neighbor_allgather(block, LONG, MPI_BYTE, blocks, LONG, MPI_BYTE, ring), "the exchange");
    } else {
        MPI_Ibarrier(ring, &requests[0]), MPI_Ibarrier(ring, &requests[1]);
        CHECK(argument == 1 || MPI_Waitall(2, requests, statuses) == MPI_ERR_IN_STATUS, "both have failed");
        expect_mismatch(argument == 1 ? MPI_Wait(requests, statuses) : statuses[0].MPI_ERROR, "the barrier");
        MPI_Wait(&requests[1], statuses);
    }
    CHECK(MPI_Wtime() - start < 10, "it took %.1f s", MPI_Wtime() - start);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(makers),        CASE(shapes), CASE(unpaired_edges),
                                 CASE(element_sizes), CASE(halos),  CASE(sides),
                                 CASE(sides_cut_the_same_data_differently), CASE(collective_against_a_group)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
