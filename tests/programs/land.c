/* Fields with land in them, which are compressed on their way between nodes. Every word is checked. */
#include "check.h"

#include <dirent.h>
#include <linux/tcp.h>
#include <netinet/in.h>

enum { BLOCK_WORDS = 100003, LAND_PERCENT = 70 };

/* Stretches of land, and of water whose every bit is noise. The middle of a block is all water, so its frames go as they are. */
static uint64_t word_of(int round, int from, int to, size_t at) {
    uint64_t key = mix3(round, from, to);
    bool is_land = mix(key, at / 50) % 100 < LAND_PERCENT && at * 7 / BLOCK_WORDS != 3;
    return is_land ? 0 : mix3(key, at, 1);
}

static uint64_t *blocks(int round) {
    uint64_t *words = malloc(size * BLOCK_WORDS * sizeof *words);
    for (size_t at = 0; at < (size_t)size * BLOCK_WORDS; at++)
        words[at] = word_of(round, rank, at / BLOCK_WORDS, at % BLOCK_WORDS);
    return words;
}

enum Way { BLOCKING, NONBLOCKING, IN_PLACE, UNEVEN, MESSAGES, WAYS };

static void transpose(int round, enum Way way) {
    uint64_t *sent = blocks(round), *got = blocks(way == IN_PLACE ? round : -1);
    int counts[size], starts[size];
    MPI_Request requests[2 * size];
    for (int peer = 0; peer < size; peer++)
        counts[peer] = BLOCK_WORDS, starts[peer] = peer * BLOCK_WORDS;
    if (way == BLOCKING || way == IN_PLACE)
        MPI_Alltoall(way == IN_PLACE ? MPI_IN_PLACE : sent, BLOCK_WORDS, MPI_UINT64_T, got, BLOCK_WORDS, MPI_UINT64_T, WORLD);
    if (way == UNEVEN)
        MPI_Alltoallv(sent, counts, starts, MPI_UINT64_T, got, counts, starts, MPI_UINT64_T, WORLD);
    if (way == NONBLOCKING)
        MPI_Ialltoall(sent, BLOCK_WORDS, MPI_UINT64_T, got, BLOCK_WORDS, MPI_UINT64_T, WORLD, requests);
    for (int peer = 0; way == MESSAGES && peer < size; peer++) {
        MPI_Irecv(got + starts[peer], BLOCK_WORDS, MPI_UINT64_T, peer, 0, WORLD, requests + 2 * peer);
        MPI_Isend(sent + starts[peer], BLOCK_WORDS, MPI_UINT64_T, peer, 0, WORLD, requests + 2 * peer + 1);
    }
    MPI_Waitall(way == MESSAGES ? 2 * size : way == NONBLOCKING, requests, MPI_STATUSES_IGNORE);
    for (size_t at = 0; at < (size_t)size * BLOCK_WORDS; at++)
        CHECK(got[at] == word_of(round, at / BLOCK_WORDS, rank, at % BLOCK_WORDS), "word %zu in way %d", at, way);
    free(sent), free(got);
}

/* What the open connections of all ranks have received. One that has been replaced no longer counts. */
static double received_bytes(void) {
    double bytes = 0;
    DIR *descriptors = opendir("/proc/self/fd");
    for (struct dirent *entry; (entry = readdir(descriptors));) {
        struct tcp_info info = {0};
        socklen_t length = sizeof info;
        if (entry->d_name[0] != '.' && getsockopt(atoi(entry->d_name), IPPROTO_TCP, TCP_INFO, &info, &length) == 0)
            bytes += info.tcpi_bytes_received;
    }
    closedir(descriptors);
    MPI_Allreduce(MPI_IN_PLACE, &bytes, 1, MPI_DOUBLE, MPI_SUM, WORLD);
    return bytes;
}

/* The argument is the number of ranks on a node. Six tenths of the data are land. */
static void is_not_sent(void) {
    for (enum Way way = 0; way < WAYS; way++) {
        double before = received_bytes(), crossing = 8.0 * BLOCK_WORDS * size * (size - argument);
        transpose(way, way);
        double share = (received_bytes() - before) / crossing;
        CHECK(share < 0.7, "%.2f of the bytes crossed in way %d", share, way);
    }
    CHECK(received_bytes() > 0, "no connection was found");
}

static void for_a_second(void) {
    double end = MPI_Wtime() + 1;
    for (int round = 0, goes_on = true; goes_on; MPI_Bcast(&goes_on, 1, MPI_INT, 0, WORLD), round++)
        transpose(round, round % WAYS), goes_on = round < WAYS || MPI_Wtime() < end;
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(is_not_sent), CASE(for_a_second)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
