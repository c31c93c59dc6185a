/* Calls that are given one buffer for both ends, which MPI forbids. Each is held against the same call with two. */
#include "check.h"

enum { ALLTOALL, ALLTOALLV, GAPPED_ALLTOALLV, SHIFTED_SUM, ALLGATHERV, GATHER, GATHERV, SCATTER, HALO, CROSSING, SHIFT, KINDS };
enum { MOST_RANKS = 16 };

static MPI_Comm ring, sides;
static MPI_Datatype pair;

/* Blocks have so many pairs of ints. */
static void call(int kind, const int *input, int *output, int pairs) {
    int counts[MOST_RANKS], places[MOST_RANKS], root = size - 1;
    MPI_Request request;
    for (int peer = 0; peer < size; peer++) {
        counts[peer] = pairs;
        places[peer] = peer * (pairs + (kind == GAPPED_ALLTOALLV));
    }
    switch (kind) {
    case ALLTOALL:
        MPI_Alltoall(input, pairs, pair, output, pairs, pair, WORLD);
        break;
    case ALLTOALLV:
        MPI_Alltoallv(input, counts, places, pair, output, counts, places, pair, WORLD);
        break;
    case GAPPED_ALLTOALLV:
        /* Each start must copy anew, so the second undoes the first. */
        MPI_Alltoallv_init(output, counts, places, pair, output, counts, places, pair, WORLD, MPI_INFO_NULL, &request);
        for (int round = 0; round < (input == output ? 2 : 0); round++) {
            MPI_Start(&request);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        }
        MPI_Request_free(&request);
        break;
    case SHIFTED_SUM:
        MPI_Allreduce(input, output + pairs, 2 * pairs, MPI_UNSIGNED, MPI_SUM, WORLD);
        break;
    case ALLGATHERV:
        MPI_Allgatherv(input, pairs, pair, output, counts, places, pair, WORLD);
        break;
    case GATHER:
        MPI_Gather(input, pairs, pair, output, pairs, pair, root, WORLD);
        break;
    case GATHERV:
        MPI_Gatherv(input, pairs, pair, output, counts, places, pair, root, WORLD);
        break;
    case SCATTER:
        MPI_Scatter(input, pairs, pair, output, pairs, pair, root, WORLD);
        break;
    case HALO:
        MPI_Neighbor_alltoall(input, pairs, pair, output, pairs, pair, ring);
        break;
    case CROSSING:
        MPI_Alltoall(input, pairs, pair, output, pairs, pair, sides);
        break;
    case SHIFT:
        MPI_Sendrecv(input, pairs, pair, (rank + 1) % size, 0, output, pairs, pair, (rank + size - 1) % size, 0, WORLD,
                     MPI_STATUS_IGNORE);
        break;
    }
}

static void one_buffer_for_both(void) {
    MPI_Comm half;
    CHECK(size <= MOST_RANKS, "too many ranks");
    MPI_Type_contiguous(2, MPI_INT, &pair);
    MPI_Type_commit(&pair);
    MPI_Cart_create(WORLD, 1, &size, (int[]){1}, 0, &ring);
    MPI_Comm_split(WORLD, rank % 2, 0, &half);
    MPI_Intercomm_create(half, 0, WORLD, 1 - rank % 2, 0, &sides);
    for (int kind = 0; kind < KINDS; kind++)
        for (int pairs = 1; pairs <= 216000; pairs *= 60) {
            if (argument > 0 && kind != argument - 1)
                continue;
            size_t bytes = 2 * sizeof(int) * (pairs + 1) * size;
            int *input = malloc(bytes), *output = malloc(bytes), *both = malloc(bytes);
            fill(input, bytes, rank);
            fill(output, bytes, rank);
            fill(both, bytes, rank);
            call(kind, input, output, pairs);
            call(kind, both, both, pairs);
            CHECK(memcmp(both, output, bytes) == 0, "kind %d is wrong with %d pairs", kind, pairs);
            free(input);
            free(output);
            free(both);
        }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(one_buffer_for_both)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
