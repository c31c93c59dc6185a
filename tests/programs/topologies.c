/* Grids, graphs and their neighbourhood collectives. */
#include "check.h"

#include <signal.h>

enum { MOST_BLOCKS = 64, AXES = 3 };

/* For each block: who is at the other end, and which of that rank's blocks it is. */
typedef struct {
    MPI_Comm comm;
    int rank, in_degree, out_degree;
    int sources[MOST_BLOCKS], source_blocks[MOST_BLOCKS];
} Around;

typedef enum { ALLGATHER, ALLGATHERV, ALLTOALL, ALLTOALLV, ALLTOALLW, CALLS } Call;
typedef enum { BLOCKING, NONBLOCKING, PERSISTENT, MODES } Mode;

#define IN_MODE(name, ...)                                              \
    (mode == BLOCKING      ? MPI_Neighbor_##name(__VA_ARGS__)            \
     : mode == NONBLOCKING ? MPI_Ineighbor_##name(__VA_ARGS__, &request) \
                           : MPI_Neighbor_##name##_init(__VA_ARGS__, MPI_INFO_NULL, &request))

static int block_bytes(Call call, int most, int from, int block) {
    if (call == ALLGATHER || call == ALLTOALL)
        return most;
    return mix3(most, from, block) % 4 ? mix3(block, most, from) % (most + 1) : 0;
}

/* One call on fresh data. If it succeeds, every byte is checked. The uneven calls receive in reverse order. */
static int trade(const Around *a, Call call, Mode mode, int most, uint64_t seed) {
    bool gathers = call <= ALLGATHERV, is_even = call == ALLGATHER || call == ALLTOALL;
    int sent[MOST_BLOCKS], received[MOST_BLOCKS], from[MOST_BLOCKS], to[MOST_BLOCKS], error;
    MPI_Aint wide_from[MOST_BLOCKS], wide_to[MOST_BLOCKS];
    MPI_Datatype types[MOST_BLOCKS];
    size_t input_bytes = (size_t)most * (a->out_degree + 1), output_bytes = (size_t)most * a->in_degree;
    char *in = guarded(input_bytes), *out = guarded(output_bytes);
    for (int i = 0; i < MOST_BLOCKS; i++) {
        types[i] = MPI_BYTE;
        wide_from[i] = from[i] = i * most;
        wide_to[i] = to[i] = (is_even ? i : a->in_degree - 1 - i) * most;
        sent[i] = block_bytes(call, most, a->rank, i);
        received[i] = block_bytes(call, most, a->sources[i], gathers ? 0 : a->source_blocks[i]);
        if (i <= a->out_degree)
            fill(in + from[i], sent[i], mix3(seed, a->rank, i));
        if (i < a->in_degree)
            fill(out + to[i], most, UNWRITTEN);
    }

    MPI_Request request = MPI_REQUEST_NULL;
    if (call == ALLGATHER)
        error = IN_MODE(allgather, in, most, MPI_BYTE, out, most, MPI_BYTE, a->comm);
    else if (call == ALLGATHERV)
        error = IN_MODE(allgatherv, in, sent[0], MPI_BYTE, out, received, to, MPI_BYTE, a->comm);
    else if (call == ALLTOALL)
        error = IN_MODE(alltoall, in, most, MPI_BYTE, out, most, MPI_BYTE, a->comm);
    else if (call == ALLTOALLV)
        error = IN_MODE(alltoallv, in, sent, from, MPI_BYTE, out, received, to, MPI_BYTE, a->comm);
    else
        error = IN_MODE(alltoallw, in, sent, wide_from, types, out, received, wide_to, types, a->comm);
    if (!error && mode == PERSISTENT)
        error = MPI_Start(&request);
    if (!error)
        error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (request != MPI_REQUEST_NULL)
        MPI_Request_free(&request);

    for (int i = 0; i < a->in_degree && !error; i++) {
        uint64_t expected = mix3(seed, a->sources[i], gathers ? 0 : a->source_blocks[i]);
        CHECK(a->sources[i] == MPI_PROC_NULL ? is_filled(out + to[i], most, UNWRITTEN)
                                             : is_filled(out + to[i], received[i], expected),
              "call %d, mode %d, block %d of up to %d bytes", call, mode, i, most);
    }
    release(in, input_bytes);
    release(out, output_bytes);
    return error;
}

/* Every call in every mode, on a duplicate, which must have the topology too. Frees the communicator. */
static void trade_in_every_way(Around a) {
    static const int SIZES[] = {0, 8, 3001, 200000};
    static uint64_t seed;
    MPI_Comm original = a.comm;
    MPI_Comm_dup(original, &a.comm);
    MPI_Comm_free(&original);
    MPI_Allreduce(MPI_IN_PLACE, &seed, 1, MPI_UINT64_T, MPI_MAX, a.comm);
    for (size_t i = 0; i < LENGTH(SIZES); i++)
        for (Call call = 0; call < CALLS; call++)
            for (Mode mode = 0; mode < MODES; mode++)
                CHECK(trade(&a, call, mode, SIZES[i], seed++) == MPI_SUCCESS, "call %d, mode %d", call, mode);
    MPI_Comm_free(&a.comm);
}

/* What comes from below on an axis is what that rank sends upwards. */
static Around around_in_grid(MPI_Comm grid) {
    Around a = {.comm = grid};
    int axes;
    MPI_Comm_rank(grid, &a.rank);
    MPI_Cartdim_get(grid, &axes);
    a.in_degree = a.out_degree = 2 * axes;
    for (int axis = 0; axis < axes; axis++)
        MPI_Cart_shift(grid, axis, 1, &a.sources[2 * axis], &a.sources[2 * axis + 1]);
    for (int i = 0; i < a.in_degree; i++)
        a.source_blocks[i] = i ^ 1;
    return a;
}

static MPI_Comm ring(int is_periodic) {
    MPI_Comm grid;
    MPI_Cart_create(WORLD, 1, &size, &is_periodic, 0, &grid);
    MPI_Comm_set_errhandler(grid, MPI_ERRORS_RETURN);
    return grid;
}

static void check_geometry(MPI_Comm grid, const int *lengths, const int *periods) {
    int kind, got_lengths[AXES], got_periods[AXES], own[AXES], source, destination, found;
    MPI_Comm_set_errhandler(grid, MPI_ERRORS_RETURN);
    MPI_Topo_test(grid, &kind);
    MPI_Cart_get(grid, AXES, got_lengths, got_periods, own);
    CHECK(kind == MPI_CART && (own[0] * lengths[1] + own[1]) * lengths[2] + own[2] == rank, "not row-major");
    for (int axis = 0; axis < AXES; axis++) {
        CHECK(got_lengths[axis] == lengths[axis] && got_periods[axis] == periods[axis], "axis %d", axis);
        for (int steps = -7; steps <= 7; steps++) {
            int at[AXES] = {own[0], own[1], own[2]}, to = at[axis] += steps, cell[AXES];
            MPI_Cart_shift(grid, axis, steps, &source, &destination);
            int error = MPI_Cart_rank(grid, at, &found);
            if (!periods[axis] && (to < 0 || to >= lengths[axis])) {
                CHECK(destination == MPI_PROC_NULL && class_of(error) == MPI_ERR_ARG, "%d steps", steps);
                continue;
            }
            at[axis] = (to + 7 * lengths[axis]) % lengths[axis];
            MPI_Cart_coords(grid, destination, AXES, cell);
            CHECK(found == destination && !memcmp(cell, at, sizeof at), "%d steps on axis %d", steps, axis);
        }
    }
    for (int mask = 0; mask < 1 << AXES; mask++) {
        int kept[AXES], cells = 1, place = 0, dropped = 0, least, axes;
        for (int axis = 0; axis < AXES; axis++)
            if ((kept[axis] = mask >> axis & 1))
                cells *= lengths[axis], place = place * lengths[axis] + own[axis];
            else
                dropped = dropped * lengths[axis] + own[axis];
        MPI_Comm section;
        MPI_Cart_sub(grid, kept, &section);
        MPI_Cartdim_get(section, &axes);
        MPI_Comm_size(section, &found);
        MPI_Allreduce(&dropped, &least, 1, MPI_INT, MPI_MIN, section);
        CHECK(found == cells && least == dropped && axes == kept[0] + kept[1] + kept[2], "section %d", mask);
        Around a = around_in_grid(section);
        CHECK(a.rank == place && trade(&a, ALLTOALL, BLOCKING, 8, mask) == MPI_SUCCESS, "section %d", mask);
        MPI_Comm_free(&section);
    }
}

static void grids(void) {
    for (int cells = size; cells > 0; cells = cells * 2 / 3) {
        int lengths[AXES] = {0}, mapped;
        MPI_Dims_create(cells, AXES, lengths);
        for (int mask = 1; mask < 1 << AXES; mask += 3) {
            int periods[AXES] = {mask & 1, mask >> 1 & 1, mask >> 2};
            MPI_Comm grid;
            MPI_Cart_create(WORLD, AXES, lengths, periods, 1, &grid);
            MPI_Cart_map(WORLD, AXES, lengths, periods, &mapped);
            CHECK((grid == MPI_COMM_NULL) == (rank >= cells), "in a grid of %d", cells);
            CHECK(mapped == (rank < cells ? rank : MPI_UNDEFINED), "mapped to %d", mapped);
            if (rank < cells) {
                check_geometry(grid, lengths, periods);
                trade_in_every_way(around_in_grid(grid));
            }
        }
    }
    MPI_Comm point;
    MPI_Cart_create(WORLD, 0, NULL, NULL, 0, &point);
    CHECK((point == MPI_COMM_NULL) == (rank > 0), "a grid of no dimensions has one cell");
    if (rank == 0)
        trade_in_every_way(around_in_grid(point));
}

/* How many edges lead from one rank to another. Rank 1 has none. */
static int edges(int from, int to, bool is_symmetric) {
    return from == 1 || to == 1 ? 0 : (is_symmetric && from > to ? mix3(5, to, from) : mix3(5, from, to)) % 3;
}

static int destinations_of(int from, int below, bool is_symmetric, int *destinations) {
    int count = 0;
    for (int to = 0; to < below; to++)
        for (int edge = 0; edge < edges(from, to, is_symmetric); edge++)
            destinations[count++] = to;
    return count;
}

static Around around_in_graph(bool is_symmetric) {
    int unused[MOST_BLOCKS];
    Around a = {.rank = rank, .out_degree = destinations_of(rank, size, is_symmetric, unused)};
    for (int from = 0; from < size; from++)
        for (int edge = 0; edge < edges(from, rank, is_symmetric); edge++) {
            a.sources[a.in_degree] = from;
            a.source_blocks[a.in_degree++] = destinations_of(from, rank, is_symmetric, unused) + edge;
        }
    return a;
}

static void whole_graph(void) {
    int ends[size], all[size * MOST_BLOCKS], got_ends[size], got[size * MOST_BLOCKS], count = 0, nodes, found;
    for (int from = 0; from < size; from++)
        ends[from] = count += destinations_of(from, size, true, all + count);
    Around a = around_in_graph(true);
    MPI_Graph_create(WORLD, size, ends, all, 0, &a.comm);
    MPI_Graphdims_get(a.comm, &nodes, &found);
    MPI_Graph_get(a.comm, size, count, got_ends, got);
    CHECK(nodes == size && found == count, "%d nodes and %d edges", nodes, found);
    CHECK(!memcmp(got_ends, ends, sizeof ends) && !memcmp(got, all, count * sizeof(int)), "another graph");
    MPI_Graph_neighbors_count(a.comm, rank, &found);
    MPI_Graph_neighbors(a.comm, rank, MOST_BLOCKS, got);
    CHECK(found == a.in_degree && !memcmp(got, a.sources, found * sizeof(int)), "other neighbours");
    trade_in_every_way(a);
    MPI_Graph_create(WORLD, 0, NULL, NULL, 0, &a.comm);
    CHECK(a.comm == MPI_COMM_NULL, "nobody is in an empty graph");
}

/* An edge's weight is its number at its source. */
static void distributed_graphs(void) {
    int destinations[MOST_BLOCKS], numbers[MOST_BLOCKS], got[4][MOST_BLOCKS], in_degree, out_degree, weighted;
    for (int i = 0; i < MOST_BLOCKS; i++)
        numbers[i] = i;
    for (int way = 0; way < 4; way++) {
        Around a = around_in_graph(false);
        /* Each rank declares the edges of a stranger. It keeps the order of sources, so the blocks are known. */
        int is_weighted = way % 2, from[size], degrees[size], all[size * MOST_BLOCKS], weights[size * MOST_BLOCKS];
        int sources = 0, count = 0;
        for (int source = 0; source < size; source++)
            if (source / 3 == rank) {
                from[sources] = source;
                degrees[sources] = destinations_of(source, size, false, all + count);
                memcpy(weights + count, numbers, degrees[sources] * sizeof(int));
                count += degrees[sources++];
            }
        destinations_of(rank, size, false, destinations);
#define WEIGHTS(count, array) (!is_weighted ? MPI_UNWEIGHTED : count ? array : MPI_WEIGHTS_EMPTY)
        if (way < 2)
            MPI_Dist_graph_create(WORLD, sources, from, degrees, all, WEIGHTS(count, weights), MPI_INFO_NULL, 0,
                                  &a.comm);
        else
            MPI_Dist_graph_create_adjacent(WORLD, a.in_degree, a.sources, WEIGHTS(a.in_degree, a.source_blocks),
                                           a.out_degree, destinations, WEIGHTS(a.out_degree, numbers),
                                           MPI_INFO_NULL, 0, &a.comm);
        MPI_Dist_graph_neighbors_count(a.comm, &in_degree, &out_degree, &weighted);
        CHECK(in_degree == a.in_degree && out_degree == a.out_degree && weighted == is_weighted, "way %d", way);
        MPI_Dist_graph_neighbors(a.comm, MOST_BLOCKS, got[0], got[1], MOST_BLOCKS, got[2], got[3]);
        for (int i = 0; i < in_degree; i++)
            CHECK(got[0][i] == a.sources[i] && (!weighted || got[1][i] == a.source_blocks[i]), "way %d", way);
        for (int i = 0; i < out_degree; i++)
            CHECK(got[2][i] == destinations[i] && (!weighted || got[3][i] == i), "way %d", way);
        trade_in_every_way(a);
    }
}

static void dimensions(void) {
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    int lengths[] = {0, 2, 0};
    MPI_Dims_create(144, 3, lengths);
    CHECK(lengths[0] == 9 && lengths[1] == 2 && lengths[2] == 8, "%d x 2 x %d", lengths[0], lengths[2]);
    CHECK(class_of(MPI_Dims_create(288, 3, lengths)) == MPI_ERR_DIMS, "nothing is left to choose");
    CHECK(class_of(MPI_Dims_create(7, 3, (int[]){0, 3, 0})) == MPI_ERR_DIMS, "3 does not divide 7");
    CHECK(MPI_Dims_create(1, 0, NULL) == MPI_SUCCESS, "one cell needs no dimensions");
    CHECK(class_of(MPI_Cartdim_get(MPI_COMM_SELF, lengths)) == MPI_ERR_TOPOLOGY, "it has no topology");
}

/* The last rank enters only when rank 0, which is not next to it, has finished. */
static void only_neighbours_are_awaited(void) {
    Around a = around_in_grid(ring(false));
    if (rank == size - 1)
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(trade(&a, ALLTOALL, BLOCKING, 100000, 0) == MPI_SUCCESS, "it failed");
    if (rank == 0)
        MPI_Send(NULL, 0, MPI_BYTE, size - 1, 0, WORLD);
}

/* Two persistent halos, which odd ranks start in the other order. The blocks are columns of one array. */
static void restarts(void) {
    Around a = around_in_grid(ring(true));
    int in[2][3][2], out[2][2][3];
    MPI_Datatype strided, column;
    MPI_Request requests[2];
    MPI_Type_vector(3, 1, 2, MPI_INT, &strided);
    MPI_Type_create_resized(strided, 0, sizeof(int), &column);
    MPI_Type_commit(&column);
    for (int halo = 0; halo < 2; halo++)
        MPI_Neighbor_alltoall_init(in[halo], 1, column, out[halo], 3, MPI_INT, a.comm, MPI_INFO_NULL,
                                   &requests[halo ^ rank % 2]);
    MPI_Type_free(&column);
    MPI_Comm_free(&a.comm);
    for (int step = 0; step < 100; step++) {
        for (int i = 0; i < 12; i++)
            in[i / 6][i % 3][i / 3 % 2] = mix3(step, rank, i);
        CHECK(!MPI_Startall(2, requests) && !MPI_Waitall(2, requests, MPI_STATUSES_IGNORE), "step %d", step);
        for (int i = 0; i < 12; i++) {
            int side = i / 3 % 2, expected = mix3(step, a.sources[side], side ? i - 3 : i + 3);
            CHECK(out[i / 6][side][i % 3] == expected, "step %d, value %d", step, i);
        }
    }
}

/* Halos until one fails, which it must do in time. After that the group is closed. */
static int trade_until_it_fails(const Around *a, int signal) {
    for (int step = 0;; step++) {
        if (signal && rank == 1 && step == 20)
            raise(signal);
        double start = MPI_Wtime();
        int error = trade(a, step % CALLS, step % 2 ? NONBLOCKING : BLOCKING, argument, step);
        CHECK(MPI_Wtime() - start < 10, "step %d took too long", step);
        if (error) {
            CHECK(trade(a, ALLTOALL, BLOCKING, 8, 0) && MPI_Barrier(a->comm), "the group is still open");
            return error;
        }
        CHECK(step < 20 + size, "step %d cannot have ended without rank 1", step);
    }
}

static void survive(int signal) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    pid_t victim = getpid();
    MPI_Bcast(&victim, sizeof victim, MPI_BYTE, 1, WORLD);
    Around a = around_in_grid(ring(true));
    char text[MPI_MAX_ERROR_STRING];
    int error = trade_until_it_fails(&a, signal), length;
    MPI_Error_string(error, text, &length);
    CHECK(class_of(error) == MPIX_ERR_PROC_FAILED && strstr(text, "rank 1 "), "%s", text);

    MPI_Comm rest, grid;
    CHECK(MPIX_Comm_shrink(a.comm, &rest) == MPI_SUCCESS, "no shrink");
    int old_rank = rank, old_size = size;
    MPI_Comm_rank(rest, &rank); /* the survivors report as a job of their own */
    MPI_Comm_size(rest, &size);
    CHECK(old_rank != 1 && rank == old_rank - (old_rank > 1) && size == old_size - 1, "it was rank %d", old_rank);
    CHECK(MPI_Cart_create(rest, 1, &size, (int[]){1}, 0, &grid) == MPI_SUCCESS, "no new grid");
    if (rank == 0 && signal == SIGSTOP)
        kill(victim, SIGKILL);
    trade_in_every_way(around_in_grid(grid));
}

static void killed(void) {
    survive(SIGKILL);
}

static void paused(void) {
    survive(SIGSTOP);
}

static void unequal_counts(void) {
    Around a = around_in_grid(ring(true));
    int error = trade(&a, ALLTOALL, BLOCKING, rank == 1 ? 16 : 8, 0);
    CHECK(error || rank > 2, "a block of another length was taken");
    trade_until_it_fails(&a, 0);
}

/* Rank 1's call is not the others', though every block has the right length. */
static void other_calls(void) {
    for (Mode mode = 0; mode < MODES; mode++) {
        Around a = around_in_grid(ring(true));
        int error = trade(&a, rank == 1 ? ALLGATHER : ALLTOALL, mode, argument, 0);
        CHECK(class_of(error) == MPI_ERR_NOT_SAME || rank > 2, "another call's block was taken");
        CHECK(class_of(trade_until_it_fails(&a, 0)) == MPI_ERR_NOT_SAME, "mode %d", mode);
    }
}

/* Rank 0 has spent its credit on messages that rank 1 wants later, so its block has to be asked for by its tag. */
static void behind_a_backlog(void) {
    enum { STEPS = 20000 };
    static MPI_Request requests[STEPS];
    static int blocks[STEPS][256];
    MPI_Comm comm;
    MPI_Dist_graph_create_adjacent(WORLD, rank == 1, (int[]){0}, MPI_UNWEIGHTED, rank == 0, (int[]){1},
                                   MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    for (int step = 0; step < STEPS && rank == 0; step++)
        MPI_Isend(blocks[step], 256, MPI_INT, 1, 0, comm, &requests[step]);
    int word = 0;
    CHECK(!MPI_Neighbor_alltoall((int[]){7}, 1, MPI_INT, &word, 1, MPI_INT, comm), "the collective");
    CHECK(rank != 1 || word == 7, "it got %d", word);
    for (int step = 0; step < STEPS && rank == 1; step++)
        MPI_Recv(blocks[step], 256, MPI_INT, 0, 0, comm, MPI_STATUS_IGNORE);
    CHECK(rank != 0 || !MPI_Waitall(STEPS, requests, MPI_STATUSES_IGNORE), "the plain messages");
}

static void invalid_argument(void) {
    Around a = around_in_grid(ring(true));
    if (rank == 1)
        CHECK(MPI_Neighbor_allgather(&a, -1, MPI_INT, &a, 1, MPI_INT, a.comm), "a negative count was taken");
    trade_until_it_fails(&a, 0);
}

/* Calls in quick succession, whose short blocks for one node share a packet. Now and then a rank is late, or asleep in its call. */
static void quick_succession(void) {
    enum { SIDES = 4, ROUNDS = 1500, MOST_BYTES = 1500 };
    static char out[SIDES][MOST_BYTES], in[SIDES][MOST_BYTES];
    int peers[SIDES], weights[SIDES] = {1, 1, 1, 1}, counts[SIDES], places[SIDES];
    const int distances[SIDES] = {2, 3, size - 3, size - 2};
    for (int side = 0; side < SIDES; side++)
        peers[side] = (rank + distances[side]) % size, places[side] = side * MOST_BYTES;
    MPI_Comm comm;
    MPI_Dist_graph_create_adjacent(WORLD, SIDES, peers, weights, SIDES, peers, weights, MPI_INFO_NULL, 0, &comm);
    for (int round = 0; round < ROUNDS; round++) {
        for (int side = 0; side < SIDES; side++) {
            counts[side] = mix(round, rank + peers[side]) % MOST_BYTES;
            fill(out[side], counts[side], mix3(round, rank, peers[side]));
        }
        if (mix(round, rank) % 1000 == 0)
            usleep(round % 2 ? 300 : 30000);
        MPI_Request request = MPI_REQUEST_NULL;
        if (round / 100 % 2)
            MPI_Ineighbor_alltoallv(out, counts, places, MPI_BYTE, in, counts, places, MPI_BYTE, comm, &request);
        else
            MPI_Neighbor_alltoallv(out, counts, places, MPI_BYTE, in, counts, places, MPI_BYTE, comm);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        for (int side = 0; side < SIDES; side++)
            CHECK(is_filled(in[side], counts[side], mix3(round, peers[side], rank)), "round %d, side %d", round, side);
    }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {
        CASE(grids),  CASE(whole_graph), CASE(distributed_graphs), CASE(dimensions),
        CASE(killed), CASE(paused),      CASE(unequal_counts),     CASE(invalid_argument),
        CASE(restarts), CASE(other_calls), CASE(behind_a_backlog), CASE(only_neighbours_are_awaited),
        CASE(quick_succession),
    };
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
