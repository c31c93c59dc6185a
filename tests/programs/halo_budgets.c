/* One rank's halo exchanges, for a tool to count. Its neighbours' messages have come before each begins, so it never waits.
 *
 * Rank 0 runs under the command in TOOL, if that is set. Each exchange lies between `getpgid(1)` and `getpgid(2)`.
 * The ranks take turns by a counter in the file TURNS, which must begin as zeroes. */
#include "check.h"
#include <fcntl.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/mman.h>

enum { NEIGHBOURS = 4, ROUNDS = 200, MOST_BYTES = 32 << 10, LEAST_COUNTED_BYTES = 1024 };

static char edge[NEIGHBOURS][MOST_BYTES], halo[NEIGHBOURS][MOST_BYTES];
static _Thread_local size_t copied_bytes;

/* The library's copies come here, but for those that also sum, or store round the cache. */
void *memmove(void *to, const void *from, size_t bytes) {
    extern void *__memmove_chk(void *, const void *, size_t, size_t);
    static void *(*volatile plain)(void *, const void *, size_t, size_t) = __memmove_chk;
    if (bytes >= LEAST_COUNTED_BYTES)
        copied_bytes += bytes;
    return plain(to, from, bytes, bytes);
}

void *memcpy(void *restrict to, const void *restrict from, size_t bytes) __attribute__((alias("memmove")));

/* Tools find it by its name. */
__attribute__((noipa)) void counted_exchange(int bytes) {
    MPI_Request requests[2 * NEIGHBOURS];
    MPI_Status statuses[2 * NEIGHBOURS];
    for (int side = 0; side < NEIGHBOURS; side++)
        MPI_Irecv(halo[side], bytes, MPI_BYTE, 1 + side, 0, WORLD, &requests[side]);
    for (int side = 0; side < NEIGHBOURS; side++)
        MPI_Isend(edge[side], bytes, MPI_BYTE, 1 + side, 0, WORLD, &requests[NEIGHBOURS + side]);
    MPI_Waitall(2 * NEIGHBOURS, requests, statuses);
}

static void await_turn(atomic_int *turns, int turn) {
    while (*turns < turn)
        sched_yield();
}

static void exchanges(void) {
    CHECK(size == 1 + NEIGHBOURS && argument <= MOST_BYTES, "it takes five ranks and a length");
    atomic_int *turns = mmap(NULL, sizeof *turns, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("TURNS"), O_RDWR), 0);
    CHECK(turns != MAP_FAILED, "TURNS names no file");
    int bytes = argument, sides = rank ? 1 : NEIGHBOURS;
    size_t least_bytes = SIZE_MAX;
    /* Connections and credit come first. */
    for (int round = 0; round < 20; round++)
        if (rank == 0)
            counted_exchange(bytes);
        else
            MPI_Sendrecv(edge, bytes, MPI_BYTE, 0, 0, halo, bytes, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    for (int round = 0; round < ROUNDS; round++) {
        for (int side = 0; side < sides; side++)
            fill(edge[side], bytes, mix3(round, rank, rank ? 0 : 1 + side));
        if (rank == 0) {
            await_turn(turns, round * size + NEIGHBOURS);
            copied_bytes = 0;
            getpgid(1);
            counted_exchange(bytes);
            getpgid(2);
            least_bytes = copied_bytes < least_bytes ? copied_bytes : least_bytes;
            ++*turns;
        } else {
            MPI_Request send;
            MPI_Isend(edge, bytes, MPI_BYTE, 0, 0, WORLD, &send);
            ++*turns;
            await_turn(turns, (round + 1) * size);
            MPI_Recv(halo, bytes, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
            MPI_Wait(&send, MPI_STATUS_IGNORE);
        }
        for (int side = 0; side < sides; side++)
            CHECK(is_filled(halo[side], bytes, mix3(round, rank ? 0 : 1 + side, rank)), "round %d", round);
    }
    if (rank == 0)
        printf("copied %zu bytes\n", least_bytes);
}

int main(int argc, char **argv) {
    const char *tool = getenv("TOOL"), *own = getenv("PMI_RANK");
    if (tool && own && atoi(own) == 0 && argc == 3) {
        char *command;
        CHECK(asprintf(&command, "unset TOOL; exec %s \"$0\" \"$@\"", tool) > 0, "no memory");
        execl("/bin/sh", "sh", "-c", command, argv[0], argv[1], argv[2], NULL);
    }
    const Case cases[] = {CASE(exchanges)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
