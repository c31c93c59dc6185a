/* Calls in which the library holds more than a rank's budget of private memory. Its allocations are counted here. */
#include "check.h"

#include <errno.h>
#include <malloc.h>
#include <stdatomic.h>
#include <sys/mman.h>

enum { BUDGET_BYTES = 4 << 20, SUM_BYTES = 4 << 20, GATHER_BYTES = 48 << 20, ROUNDS = 10, RESERVED_PIECE_KIB = 120 };

extern void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t);
extern void *__libc_memalign(size_t, size_t), __libc_free(void *);

static atomic_long held_bytes, peak_bytes;
static size_t heaviest_counted = SIZE_MAX;

static long weight(void *block) {
    size_t bytes = malloc_usable_size(block);
    return bytes <= heaviest_counted && bytes >> 10 != RESERVED_PIECE_KIB ? bytes : 0;
}

static void *counted(void *block) {
    long held = held_bytes += weight(block);
    if (held > peak_bytes)
        peak_bytes = held;
    return block;
}

void *malloc(size_t bytes) {
    return counted(__libc_malloc(bytes));
}

void *calloc(size_t count, size_t bytes) {
    return counted(__libc_calloc(count, bytes));
}

void *realloc(void *block, size_t bytes) {
    held_bytes -= weight(block);
    return counted(__libc_realloc(block, bytes));
}

int posix_memalign(void **block, size_t alignment, size_t bytes) {
    *block = counted(__libc_memalign(alignment, bytes));
    return *block ? 0 : ENOMEM;
}

void free(void *block) {
    held_bytes -= weight(block);
    __libc_free(block);
}

static char *mapped(size_t bytes) {
    char *buffer = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(buffer != MAP_FAILED, "no memory");
    return buffer;
}

static void start(void) {
    long most = peak_bytes;
    MPI_Allreduce(MPI_IN_PLACE, &most, 1, MPI_LONG, MPI_MAX, WORLD);
    if (rank == 0)
        printf("peak bytes %ld\n", most);
}

/* Idle buffers go after half a second. */
static void forget_start_up(void) {
    sleep(2);
    peak_bytes = held_bytes;
}

/* The argument says on how many communicators. What counts is held between two calls. */
static void sums(void) {
    forget_start_up();
    MPI_Comm comms[argument];
    char *out = mapped(SUM_BYTES), *in = mapped(SUM_BYTES);
    for (int i = 0; i < argument; i++)
        MPI_Comm_dup(WORLD, &comms[i]);
    for (int i = 0; i < ROUNDS * argument; i++)
        MPI_Allreduce(out, in, SUM_BYTES / sizeof(double), MPI_DOUBLE, MPI_SUM, comms[i % argument]);
    CHECK(held_bytes <= BUDGET_BYTES, "the rank has held %ld KiB", held_bytes >> 10);
}

/* The argument says how many times. */
static void gathers(void) {
    forget_start_up();
    char *all = mapped(GATHER_BYTES);
    for (int i = 0; i < argument && peak_bytes <= BUDGET_BYTES; i++)
        MPI_Allgather(MPI_IN_PLACE, 0, MPI_BYTE, all, GATHER_BYTES / size, MPI_BYTE, WORLD);
    CHECK(peak_bytes <= BUDGET_BYTES, "the rank has held %ld KiB", peak_bytes >> 10);
}

int main(int argc, char **argv) {
    /* Large blocks that only reserve address space would hide what grows with the job. */
    if (argc > 1 && strcmp(argv[1], "start") == 0)
        heaviest_counted = 1000 << 10;
    const Case cases[] = {CASE(start), CASE(sums), CASE(gathers)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
