/* Traffic between nodes that tells direct connections from relayed ones. Give the ranks on a node as the argument.
 *
 * "first" is a ping-pong between the first ranks of two nodes, and "last" between their last, while the others poll.
 * "busy" is the same as "last" while the others compute. "funnel" is the time for each message when all other nodes'
 * ranks stream to the last rank of the first.
 */
#include "bench.h"

enum { LONGEST_BYTES = 256 << 10, BUDGET_BYTES = 8 << 20, STOP_TAG = 1 };
static const size_t SIZES[] = {8, 4 << 10, LONGEST_BYTES};
static const double BURST_SECONDS = 0.02;

static uint64_t *out, *in;

static void send_to(int peer, int words, int round) {
    fill(out, words, seed(rank, round, words));
    MPI_Send(out, words, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD);
}

static void receive_from(int peer, int words, int round) {
    MPI_Recv(in, words, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    check(in, words, seed(peer, round, words));
}

/* Tests for the end after each burst of computing. */
static void stand_by(int leader, double burst_seconds) {
    MPI_Request stop;
    int is_over = 0;
    for (; !is_over; MPI_Iprobe(leader, STOP_TAG, MPI_COMM_WORLD, &is_over, MPI_STATUS_IGNORE))
        for (double start = MPI_Wtime(); MPI_Wtime() - start < burst_seconds;) {}
    MPI_Irecv(NULL, 0, MPI_BYTE, leader, STOP_TAG, MPI_COMM_WORLD, &stop);
    MPI_Wait(&stop, MPI_STATUS_IGNORE);
}

static void pingpong(const char *name, int a, int b, size_t bytes, double burst_seconds) {
    int words = bytes / 8, count = repeats(bytes, BUDGET_BYTES, 1, 300);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank != a && rank != b) {
        stand_by(a, burst_seconds);
        return;
    }
    double start = 0;
    for (int round = 0; round <= count; round++) {
        start = round == 1 ? MPI_Wtime() : start;
        if (rank == a)
            send_to(b, words, round), receive_from(b, words, round);
        else
            receive_from(a, words, round), send_to(a, words, round);
    }
    if (rank == a) {
        printf("%s-%zu latency_us=%.1f\n", name, bytes, (MPI_Wtime() - start) * 1e6 / count / 2);
        for (int other = 0; other < size; other++)
            if (other != a && other != b)
                MPI_Send(NULL, 0, MPI_BYTE, other, STOP_TAG, MPI_COMM_WORLD);
    }
}

static double funnel_us(int width, size_t bytes) {
    int words = bytes / 8, senders = size - width, count = repeats(bytes * senders, 2 * BUDGET_BYTES, 1, 1000);
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int round = 0; round < count; round++)
        if (rank >= width)
            send_to(width - 1, words, round);
        else if (rank == width - 1)
            for (int sender = width; sender < size; sender++)
                receive_from(sender, words, round);
    return slowest(MPI_Wtime() - start) * 1e6 / count / senders;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    int width = argc > 1 ? atoi(argv[1]) : 0;
    require(width > 0 && 2 * width <= size, "usage: traffic RANKS_ON_A_NODE, on two nodes or more");
    out = allocate(LONGEST_BYTES / 8), in = allocate(LONGEST_BYTES / 8);
    for (size_t i = 0; i < sizeof SIZES / sizeof *SIZES; i++) {
        pingpong("first", 0, width, SIZES[i], 0);
        pingpong("last", width - 1, 2 * width - 1, SIZES[i], 0);
        pingpong("busy", width - 1, 2 * width - 1, SIZES[i], BURST_SECONDS);
        funnel_us(width, SIZES[i]); /* to warm up */
        double each_us = funnel_us(width, SIZES[i]);
        if (rank == 0)
            printf("funnel-%zu each_us=%.2f\n", SIZES[i], each_us);
    }
    free(out), free(in);
    return MPI_Finalize();
}
