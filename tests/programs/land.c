/* Fields with land in them, which are compressed on their way between nodes. Every word is checked. */
#include "check.h"

#include <dirent.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <signal.h>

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

static MPI_Comm comm = WORLD;
static int signal_in_next_call;

/* A millisecond is a small part of a transpose. The tests hold at any other moment too. */
static void set_signal(void) {
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal_in_next_call}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, NULL);
    signal_in_next_call = 0;
}

/* Returns whether it has succeeded, and then it has been checked. */
static bool transpose(int round, enum Way way) {
    uint64_t *sent = blocks(round), *got = blocks(way == IN_PLACE ? round : -1);
    int counts[size], starts[size];
    MPI_Request requests[2 * size];
    for (int peer = 0; peer < size; peer++)
        counts[peer] = BLOCK_WORDS, starts[peer] = peer * BLOCK_WORDS;
    int error = MPI_SUCCESS, pending = way == MESSAGES ? 2 * size : way == NONBLOCKING;
    for (int each = 0; each < pending; each++)
        requests[each] = MPI_REQUEST_NULL;
    MPI_Barrier(comm); /* if it fails, so does what follows */
    if (signal_in_next_call)
        set_signal();
    if (way == BLOCKING || way == IN_PLACE)
        error = MPI_Alltoall(way == IN_PLACE ? MPI_IN_PLACE : sent, BLOCK_WORDS, MPI_UINT64_T, got, BLOCK_WORDS, MPI_UINT64_T, comm);
    if (way == UNEVEN)
        error = MPI_Alltoallv(sent, counts, starts, MPI_UINT64_T, got, counts, starts, MPI_UINT64_T, comm);
    if (way == NONBLOCKING)
        error = MPI_Ialltoall(sent, BLOCK_WORDS, MPI_UINT64_T, got, BLOCK_WORDS, MPI_UINT64_T, comm, requests);
    for (int peer = 0; way == MESSAGES && peer < size && !error; peer++) {
        error = MPI_Irecv(got + starts[peer], BLOCK_WORDS, MPI_UINT64_T, peer, 0, comm, requests + 2 * peer);
        error = error ?: MPI_Isend(sent + starts[peer], BLOCK_WORDS, MPI_UINT64_T, peer, 0, comm, requests + 2 * peer + 1);
    }
    error = error ?: MPI_Waitall(pending, requests, MPI_STATUSES_IGNORE);
    if (error)
        MPIX_Comm_revoke(comm);
    for (int each = 0; each < pending; each++)
        MPI_Wait(requests + each, MPI_STATUS_IGNORE);
    for (size_t at = 0; at < (size_t)size * BLOCK_WORDS && !error; at++)
        CHECK(got[at] == word_of(round, at / BLOCK_WORDS, rank, at % BLOCK_WORDS), "word %zu in way %d", at, way);
    free(sent), free(got);
    return !error;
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

/* Transposes in one way until a fault, and goes on without the last rank. That rank gets `signal` in a call, unless it is 0. */
static void lose_last_rank(enum Way way, int signal) {
    static int round;
    MPI_Comm survivors;
    int error, has_succeeded = true, expected = size - 1;
    if (rank == size - 1)
        signal_in_next_call = signal;
    while (has_succeeded) {
        has_succeeded = transpose(round++, way);
        has_succeeded = MPIX_Comm_agree(comm, &has_succeeded) == MPI_SUCCESS && has_succeeded;
    }
    do
        error = MPIX_Comm_shrink(comm, &survivors);
    while (error == MPIX_ERR_NO_QUORUM);
    if (error && rank == size - 1)
        exit(EXIT_FAILURE);
    CHECK(!error, "class %d", class_of(error));
    comm = survivors;
    MPI_Comm_size(comm, &size);
    CHECK(size == expected, "%d ranks are left", size);
    MPI_Allreduce(MPI_IN_PLACE, &round, 1, MPI_INT, MPI_MAX, comm);
}

static void is_exact_in_every_way(void) {
    for (enum Way way = 0; way < WAYS; way++)
        CHECK(transpose(1000 + way, way), "way %d", way);
}

static void outlives_kills(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (enum Way way = 0; way < WAYS; way++)
        lose_last_rank(way, SIGKILL);
    is_exact_in_every_way();
}

/* The argument is a signal, or 0 if the launcher makes the fault. */
static void outlives_silence(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    lose_last_rank(NONBLOCKING, argument);
    is_exact_in_every_way();
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(is_not_sent), CASE(for_a_second), CASE(outlives_kills), CASE(outlives_silence)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
