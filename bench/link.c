/* Measures the link of node 0 as an MPI program meets it: its delay, and its limit in each direction.
 *
 *     shoal run --layout 4x2 --latency 50us --bandwidth 2500mbit -- build/link 2
 *
 * The argument is the number of ranks on each node, placed in blocks. The delay is from one program to
 * the other, so it includes the time that the library and the kernel take.
 */
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>

enum { MAX_PINGS = 5001, MAX_MESSAGE_MIB = 256 };
static const double MEASURE_S = 0.5;

static int rank, size, ranks_per_node;

static int ascending(const void *a, const void *b) {
    double x = *(const double *)a, y = *(const double *)b;
    return (x > y) - (x < y);
}

/* Half the median round trip to the next node. Each ping says whether another follows. */
static double ping_s(void) {
    static double trips_s[MAX_PINGS];
    int pings = 0;
    double end_s = MPI_Wtime() + MEASURE_S;
    for (int more = true; more;) {
        double sent_s = MPI_Wtime();
        more = pings + 1 < MAX_PINGS && sent_s < end_s;
        MPI_Send(&more, 1, MPI_INT, ranks_per_node, 0, MPI_COMM_WORLD);
        MPI_Recv(&more, 1, MPI_INT, ranks_per_node, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        trips_s[pings++] = MPI_Wtime() - sent_s;
    }
    qsort(trips_s, pings, sizeof *trips_s, ascending);
    return trips_s[pings / 2] / 2;
}

static void pong(void) {
    for (int more = true; more;) {
        MPI_Recv(&more, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(&more, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
}

/* Each rank of node 0 is paired with the rank in the same place on every other node. */
static bool is_partner(int other) {
    return other % ranks_per_node == rank % ranks_per_node &&
           (other < ranks_per_node) != (rank < ranks_per_node);
}

/* How long it takes to move one message of that size between all partners at once, on rank 0's clock. */
static double stream_s(bool outward, int mib) {
    int partners = rank < ranks_per_node ? size / ranks_per_node - 1 : 1, started = 0;
    size_t bytes = (size_t)mib << 20;
    char *data = calloc(partners, bytes);
    MPI_Request *requests = calloc(partners, sizeof *requests);
    if (!data || !requests)
        MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
    for (volatile char *page = data; page < data + partners * bytes; page += 4096)
        *page = 1; /* page faults are not the link's doing */

    MPI_Barrier(MPI_COMM_WORLD);
    double began_s = MPI_Wtime();
    for (int other = 0; other < size; other++) {
        if (!is_partner(other))
            continue;
        if (outward == (rank < ranks_per_node))
            MPI_Isend(data + started * bytes, bytes, MPI_BYTE, other, 1, MPI_COMM_WORLD, &requests[started]);
        else
            MPI_Irecv(data + started * bytes, bytes, MPI_BYTE, other, 1, MPI_COMM_WORLD, &requests[started]);
        started++;
    }
    MPI_Waitall(started, requests, MPI_STATUSES_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    double taken_s = MPI_Wtime() - began_s;
    MPI_Bcast(&taken_s, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    free(data);
    free(requests);
    return taken_s;
}

/* Doubles the messages until they take long enough for the barrier and any burst not to count. */
static double rate_mbit_s(bool outward) {
    for (int mib = 1;; mib *= 2) {
        double taken_s = stream_s(outward, mib);
        if (taken_s >= MEASURE_S || mib == MAX_MESSAGE_MIB)
            return 8e-6 * (mib << 20) * (size - ranks_per_node) / taken_s;
    }
}

int main(int argc, char **argv) {
    setenv("SHOAL_COMPRESSION", "off", 0); /* constant data would hardly load the link */
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    ranks_per_node = argc == 2 ? atoi(argv[1]) : 0;
    if (ranks_per_node < 1 || size % ranks_per_node != 0 || size == ranks_per_node) {
        if (rank == 0)
            fputs("usage: link RANKS_PER_NODE, on two or more nodes of that many ranks\n", stderr);
        MPI_Finalize();
        return 2;
    }

    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0)
        printf("delay        %.1f us\n", 1e6 * ping_s());
    else if (rank == ranks_per_node)
        pong();
    double out_mbit_s = rate_mbit_s(true), in_mbit_s = rate_mbit_s(false);
    if (rank == 0)
        printf("one to many  %.0f Mbit/s\nmany to one  %.0f Mbit/s\n", out_mbit_s, in_mbit_s);
    MPI_Finalize();
    return 0;
}
