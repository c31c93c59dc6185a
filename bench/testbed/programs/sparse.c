/* An alltoallv with four neighbours and new counts in every call, beside the same blocks as plain messages.  usage: sparse
 *
 * Messages after a sum keep the collective's promises, and plan nothing. So they bound what a sparse alltoallv can reach.
 * Each figure is the median time of one call on the slowest rank, and a row's size is that of the longest block. */
#include "common.h"

enum { CALLS = 200, WARM = 10, MOST_RANKS = 4096, NEIGHBOURS = 4, MOST_WORDS = 4096 };

typedef enum { ALLTOALLV, AFTER_A_SUM, MESSAGES } Way;

static uint64_t outgoing[NEIGHBOURS * MOST_WORDS], incoming[NEIGHBOURS * MOST_WORDS];
static int sent[MOST_RANKS], sent_at[MOST_RANKS + 1], received[MOST_RANKS], received_at[MOST_RANKS + 1];

static int words_between(int call, int from, int to, int most_words) {
    int distance = (to - from + size) % size;
    int is_neighbour = distance == 1 || distance == 5 || distance == size - 1 || distance == size - 5;
    return is_neighbour ? mix(1, block_key(call, from, to)) % most_words : 0;
}

static void send_messages(Way way) {
    MPI_Request requests[2 * NEIGHBOURS];
    int count = 0;
    uint64_t digest = 0;
    for (int peer = 0; peer < size; peer++)
        if (received[peer]) MPI_Irecv(incoming + received_at[peer], received[peer], MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &requests[count++]);
    if (way == AFTER_A_SUM) MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    for (int peer = 0; peer < size; peer++)
        if (sent[peer]) MPI_Isend(outgoing + sent_at[peer], sent[peer], MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &requests[count++]);
    MPI_Status statuses[2 * NEIGHBOURS];
    MPI_Waitall(count, requests, statuses);
}

static void exchange(const char *name, Way way, int most_words) {
    double times[CALLS];
    for (int call = 0; call < CALLS; call++) {
        for (int peer = 0; peer < size; peer++) {
            sent_at[peer + 1] = sent_at[peer] + (sent[peer] = words_between(call, rank, peer, most_words));
            received_at[peer + 1] = received_at[peer] + (received[peer] = words_between(call, peer, rank, most_words));
            fill(outgoing + sent_at[peer], sent[peer], block_key(call, rank, peer));
        }
        MPI_Barrier(MPI_COMM_WORLD);
        double began = now();
        if (way == ALLTOALLV) MPI_Alltoallv(outgoing, sent, sent_at, MPI_UINT64_T, incoming, received, received_at, MPI_UINT64_T, MPI_COMM_WORLD);
        else send_messages(way);
        times[call] = now() - began;
        for (int peer = 0; peer < size; peer++) wrong += differs(incoming + received_at[peer], received[peer], block_key(call, peer, rank));
    }
    take_slowest(times, CALLS);
    if (rank == 0) printf("%s/%d us=%.1f\n", name, most_words * 8, quantile(times + WARM, CALLS - WARM, 0.5) * 1e6);
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    if (size > MOST_RANKS) MPI_Abort(MPI_COMM_WORLD, 2);
    for (int most_words = 128; most_words <= MOST_WORDS; most_words *= 32) {
        exchange("alltoallv", ALLTOALLV, most_words);
        exchange("after-a-sum", AFTER_A_SUM, most_words);
        exchange("messages", MESSAGES, most_words);
    }
    return finish();
}
