/* A round trip of 8 bytes between ranks 0 and 1, while rank 0 has many requests that nothing happens to.
 *
 * The argument is how many. Each row is a mean over half a second, so that it includes the periodic chores.
 */
#include "bench.h"

enum { ROUND_TRIPS = 100, IDLE_TAG = 1 };
enum Kind { NOTHING, IRECV, IRECV_ON_WORLD, ISENDRECV, PSEND, NEIGHBOUR, IDUP, IBARRIER, COMMUNICATORS, KINDS };
static const char *const NAMES[KINDS] = {
    "nothing", "irecv", "irecv-on-world", "isendrecv", "psend", "neighbour", "idup", "ibarrier", "communicators"};

static const double SECONDS = 0.5;

static MPI_Comm ring, *comms;
static MPI_Request *requests;
static uint64_t *words;

/* The messages say whether theirs is the last batch. */
static double round_trip_us(void) {
    uint64_t is_last = 0, trips = 0;
    double start = MPI_Wtime();
    for (; !is_last; trips += ROUND_TRIPS) {
        is_last = MPI_Wtime() - start > SECONDS;
        for (int i = 0; i < ROUND_TRIPS; i++) {
            if (rank == 0)
                MPI_Send(&is_last, 1, MPI_UINT64_T, 1, 0, MPI_COMM_WORLD);
            MPI_Recv(&is_last, 1, MPI_UINT64_T, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            if (rank == 1)
                MPI_Send(&is_last, 1, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD);
        }
    }
    return (MPI_Wtime() - start) * 1e6 / trips;
}

/* Rank 0 does this before the round trips, and rank 1 after them. */
static void start(enum Kind kind, int i) {
    MPI_Comm comm = kind == IRECV_ON_WORLD ? MPI_COMM_WORLD : ring;
    uint64_t *word = &words[4 * i];
    MPI_Request *request = &requests[i];
    *request = MPI_REQUEST_NULL;
    if (kind == IRECV || kind == IRECV_ON_WORLD)
        rank ? MPI_Isend(word, 1, MPI_UINT64_T, 0, IDLE_TAG, comm, request)
             : MPI_Irecv(word, 1, MPI_UINT64_T, 1, IDLE_TAG, comm, request);
    if (kind == ISENDRECV)
        MPI_Isendrecv(word, 1, MPI_UINT64_T, rank ? 0 : MPI_PROC_NULL, 0, word + 1, 1, MPI_UINT64_T,
                      rank ? MPI_PROC_NULL : 1, 0, comm, request);
    if (kind == PSEND) {
        rank ? MPI_Precv_init(word, 1, 1, MPI_UINT64_T, 0, 0, comm, MPI_INFO_NULL, request)
             : MPI_Psend_init(word, 1, 1, MPI_UINT64_T, 1, 0, comm, MPI_INFO_NULL, request);
        MPI_Start(request);
    }
    if (kind == NEIGHBOUR)
        MPI_Ineighbor_allgather(word, 1, MPI_UINT64_T, word + 1, 1, MPI_UINT64_T, comm, request);
    if (kind == IDUP)
        MPI_Comm_idup(comm, &comms[i], request);
    if (kind == IBARRIER)
        MPI_Ibarrier(comms[i], request);
}

static void measure(enum Kind kind, int count) {
    for (int i = 0; rank == 0 && i < count; i++)
        start(kind, i);
    double time_us = round_trip_us();
    for (int i = 0; rank == 1 && i < count; i++)
        start(kind, i);
    for (int i = 0; kind == PSEND && rank == 0 && i < count; i++)
        MPI_Pready(0, requests[i]);
    for (int i = 0; i < count; i++) {
        MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
        if (kind == PSEND)
            MPI_Request_free(&requests[i]);
    }
    if (rank == 0)
        printf("%s round_trip_us=%.3f\n", NAMES[kind], time_us);
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    require(size == 2, "this needs two ranks");
    int count = argc > 1 ? atoi(argv[1]) : 1000;
    comms = calloc(count, sizeof *comms), requests = calloc(count, sizeof *requests), words = allocate(4 * count);
    MPI_Cart_create(MPI_COMM_WORLD, 1, (int[]){2}, (int[]){0}, 0, &ring);
    for (enum Kind kind = 0; kind < KINDS; kind++)
        measure(kind, count);
    return MPI_Finalize();
}
