/* Calls that are given one buffer for both ends, which MPI forbids. Each is held against the same call with two. */
#include "check.h"
#include "held.h"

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

enum { NEXT_BLOCK, NEXT_NEIGHBOUR, NEXT_ELEMENT, BACKWARDS, DISPLACEMENTS };

/* The two buffers begin at different bytes, and have gaps or are for different neighbours. */
static void displaced_call(int kind, const int *input, int *output, int count) {
    int counts[MOST_RANKS], places[MOST_RANKS];
    MPI_Datatype type;
    for (int peer = 0; peer < size; peer++) {
        counts[peer] = count;
        places[peer] = peer * (count + 1);
    }
    MPI_Type_vector(count, 1, kind == BACKWARDS ? -2 : 2, MPI_INT, &type);
    MPI_Type_commit(&type);
    if (kind == NEXT_BLOCK)
        MPI_Alltoallv(input, counts, places, MPI_INT, output + count + 1, counts, places, MPI_INT, WORLD);
    else if (kind == NEXT_NEIGHBOUR)
        MPI_Neighbor_alltoall(input, count, MPI_INT, output + count, count, MPI_INT, ring);
    else if (kind == NEXT_ELEMENT)
        MPI_Sendrecv(input + count, 1, type, (rank + 1) % size, 0, output + 2 * count, 1, type, (rank + size - 1) % size, 0,
                     WORLD, MPI_STATUS_IGNORE);
    else
        MPI_Sendrecv(input + 2 * count, 1, type, (rank + 1) % size, 0, output, count, MPI_INT, (rank + size - 1) % size, 0,
                     WORLD, MPI_STATUS_IGNORE);
    MPI_Type_free(&type);
}

static void displaced(void) {
    CHECK(size >= 3 && size <= MOST_RANKS, "too few ranks, or too many");
    MPI_Cart_create(WORLD, 1, &size, (int[]){1}, 0, &ring);
    for (int kind = 0; kind < DISPLACEMENTS; kind++)
        for (int count = 2; count <= 432000; count *= 60) {
            if (argument > 0 && kind != argument - 1)
                continue;
            size_t bytes = sizeof(int) * (count + 1) * (size + 1);
            int *input = malloc(bytes), *output = malloc(bytes), *both = malloc(bytes);
            fill(input, bytes, rank);
            fill(output, bytes, rank);
            fill(both, bytes, rank);
            displaced_call(kind, input, output, count);
            displaced_call(kind, both, both, count);
            CHECK(memcmp(both, output, bytes) == 0, "kind %d is wrong with %d ints", kind, count);
            free(input);
            free(output);
            free(both);
        }
}

/* This is valid: some fields of each record are sent, and others received. It must not cost a copy. */
static void interleaved(void) {
    enum { RECORDS = 1 << 22 };
    struct { double sent, received; int sent_too, received_too; } *records = malloc(RECORDS * sizeof *records);
    MPI_Datatype fields, types[2];
    for (int end = 0; end < 2; end++) {
        MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){8 * end, 16 + 4 * end}, (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &fields);
        MPI_Type_create_resized(fields, 0, sizeof *records, &types[end]);
        MPI_Type_commit(&types[end]);
    }
    for (int at = 0; at < RECORDS; at++)
        records[at].sent = records[at].sent_too = at + rank;
    Peak mark = mark_peak();
    int before = (rank + size - 1) % size;
    MPI_Sendrecv(records, RECORDS, types[0], (rank + 1) % size, 0, records, RECORDS, types[1], before, 0, WORLD, MPI_STATUS_IGNORE);
    for (int at = 0; at < RECORDS; at++)
        CHECK(records[at].received == at + before && records[at].received_too == at + before, "record %d", at);
    CHECK(peak_growth_bytes(mark) < RECORDS * 12 / 2, "it took %ld more bytes", peak_growth_bytes(mark));
    free(records);
}

enum { COLUMNS, SHUFFLED_BLOCKS, PENDING_COLUMNS };

/* These are valid too. The even cells of an array are sent and the odd ones received, in no order of address or by many calls. */
static void disordered(void) {
    enum { CELLS = 1 << 23, WIDTH = 512, BLOCK = 64, BLOCKS = CELLS / BLOCK / 2 };
    static int places[BLOCKS];
    int next = (rank + 1) % size, before = (rank + size - 1) % size, cell = argument == SHUFFLED_BLOCKS ? BLOCK : 1;
    int calls = argument == PENDING_COLUMNS ? WIDTH / 2 : 1, count = argument == COLUMNS ? WIDTH / 2 : 1;
    double *array = malloc(CELLS * sizeof *array);
    MPI_Request requests[WIDTH / 2];
    MPI_Datatype column, type;
    /* Modulo a power of two, this takes every value once. */
    for (int block = 0; block < BLOCKS; block++)
        places[block] = ((long)block * block * 2 + block) % BLOCKS * 2 * BLOCK;
    MPI_Type_vector(CELLS / WIDTH, 1, WIDTH, MPI_DOUBLE, &column);
    if (argument == SHUFFLED_BLOCKS)
        MPI_Type_create_indexed_block(BLOCKS, BLOCK, places, MPI_DOUBLE, &type);
    else
        MPI_Type_create_resized(column, 0, 2 * sizeof *array, &type);
    MPI_Type_commit(&type);
    for (int at = 0; at < CELLS; at++)
        array[at] = at + rank;
    Peak mark = mark_peak();
    for (int call = 0; call < calls; call++)
        MPI_Isendrecv(array + 2 * call, count, type, next, 0, array + 2 * call + cell, count, type, before, 0, WORLD, &requests[call]);
    long more_bytes = peak_growth_bytes(mark);
    MPI_Waitall(calls, requests, MPI_STATUSES_IGNORE);
    for (int at = 0; at < CELLS; at++)
        CHECK(array[at] == (at / cell % 2 ? at - cell + before : at + rank), "cell %d", at);
    CHECK(more_bytes < CELLS * (long)sizeof *array / 4, "it took %ld more bytes", more_bytes);
    free(array);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(one_buffer_for_both), CASE(displaced), CASE(interleaved), CASE(disordered)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
