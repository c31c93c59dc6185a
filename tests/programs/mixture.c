/* A seed's mix of collectives, sparse datatypes and floods of messages, from several threads at once. Features that are right
 * one at a time have been wrong together. Every choice follows from the seed, and every result is checked. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "trial.h"

#include "sandbox.h"

#include <pthread.h>
#include <signal.h>
#include <sys/wait.h>

enum { MOST_THREADS = 3, MOST_RANKS = 256, MANY_RANKS = 32 };

/* One thread's way through its seed. */
typedef struct {
    MPI_Comm comm;
    uint64_t seed;
    pthread_t thread;
} Walk;

/* The same on all ranks. */
static uint64_t draw(Walk *w, uint64_t bound) {
    return (w->seed = mix(w->seed, 1)) % bound;
}

static void any_collective(Walk *w) {
    attempt(random_trial(w->comm, draw(w, UINT64_MAX), size < MANY_RANKS ? 18 : 10));
}

static void sum(Walk *w, int count) {
    long *terms = malloc(count * sizeof *terms), base = draw(w, 1000), is_scan = draw(w, 3) == 0;
    for (int i = 0; i < count; i++)
        terms[i] = base + i + rank;
    (is_scan ? MPI_Scan : MPI_Allreduce)(MPI_IN_PLACE, terms, count, MPI_LONG, MPI_SUM, w->comm);
    long ranks = is_scan ? rank + 1 : size;
    for (int i = 0; i < count; i++)
        CHECK(terms[i] == ranks * (base + i) + ranks * (ranks - 1) / 2, "element %d of %d", i, count);
    free(terms);
}

/* Calls that lease staging memory, back to back with calls that take the short path. */
static void sums(Walk *w) {
    for (int left = draw(w, size < MANY_RANKS ? 60 : 8); left >= 0; left--)
        sum(w, draw(w, 2) ? 1 : 1 + draw(w, 8192));
}

/* A side of a transpose: `size` blocks of `words`, which lie end to end or else are columns of a matrix. */
typedef struct {
    uint64_t *data;
    MPI_Datatype block;
    int height, width;
} Matrix;

static Matrix matrix(int rows, int columns, bool is_dense) {
    Matrix m = {malloc(sizeof *m.data * size * rows * columns), NULL, is_dense ? 1 : rows, is_dense ? rows * columns : columns};
    MPI_Datatype strided, column;
    MPI_Type_vector(m.height, 1, size * m.width, MPI_UINT64_T, &strided);
    MPI_Type_create_resized(strided, 0, sizeof *m.data, &column);
    MPI_Type_contiguous(m.width, column, &m.block);
    MPI_Type_commit(&m.block);
    MPI_Type_free(&strided), MPI_Type_free(&column);
    return m;
}

static uint64_t *cell(const Matrix *m, int peer, int index) {
    return &m->data[((size_t)(index % m->height) * size + peer) * m->width + index / m->height];
}

/* A nonblocking transpose, with any number of steps beside it. */
static void transpose(Walk *w) {
    int most_words = (size < MANY_RANKS && draw(w, 2) ? 1 << 21 : 1 << 14) / size, rows = 1 << draw(w, 11);
    rows = rows < most_words ? rows : most_words;
    int columns = most_words / rows - draw(w, most_words / rows) / 2, ones[MOST_RANKS], places[MOST_RANKS];
    uint64_t seed = draw(w, UINT64_MAX);
    Matrix out = matrix(rows, columns, mix(seed, rank) % 4 == 0), in = matrix(rows, columns, mix(seed, ~rank) % 2);
    for (int to = 0; to < size; to++) {
        ones[to] = 1, places[to] = to;
        for (uint64_t i = 0, first = mix3(seed, rank, to); i < (uint64_t)rows * columns; i++)
            *cell(&out, to, i) = first + i;
    }
    MPI_Request request;
    if (draw(w, 3))
        MPI_Ialltoall(out.data, 1, out.block, in.data, 1, in.block, w->comm, &request);
    else
        MPI_Ialltoallv(out.data, ones, places, out.block, in.data, ones, places, in.block, w->comm, &request);
    for (int steps = draw(w, size < MANY_RANKS ? 200 : 5); steps > 0; steps--)
        sum(w, 1);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int from = 0; from < size; from++)
        for (uint64_t i = 0, first = mix3(seed, from, rank); i < (uint64_t)rows * columns; i++)
            CHECK(*cell(&in, from, i) == first + i, "%d x %d from rank %d, at %d", rows, columns, from, (int)i);
    MPI_Type_free(&out.block), MPI_Type_free(&in.block);
    free(out.data), free(in.data);
}

/* Everybody sends to one rank, which lets it all arrive and then takes it in an order of its own. */
static void flood(Walk *w) {
    enum { MOST_TAGS = 4, MOST_BITS = 17 };
    int root = draw(w, size), tags = 1 + draw(w, MOST_TAGS), bits = draw(w, 2) ? 4 : MOST_BITS, way = draw(w, 2) ? 1 : size - 1;
    int first = draw(w, size), probes = draw(w, 4);
    uint64_t seed = draw(w, UINT64_MAX);
    char *data = malloc(MOST_TAGS << MOST_BITS);
    MPI_Request sends[MOST_TAGS];
    for (int tag = 0; tag < tags && rank != root; tag++) {
        uint64_t own = mix3(seed, rank, tag);
        fill(data + (tag << MOST_BITS), own % (1 << bits), own);
        MPI_Isend(data + (tag << MOST_BITS), own % (1 << bits), MPI_BYTE, root, tag, w->comm, &sends[tag]);
    }
    for (int from = 0; from < size && rank == root; from++)
        if (from != root)
            MPI_Probe(from, tags - 1, w->comm, MPI_STATUS_IGNORE);
    for (int turn = 0, from = first; turn < size && rank == root; turn++, from = (from + way) % size)
        for (int tag = 0, bytes; tag < tags && from != root; tag++) {
            uint64_t theirs = mix3(seed, from, tag);
            int wanted = mix(theirs, 1) % 4 ? tag : MPI_ANY_TAG;
            MPI_Message message;
            MPI_Status status;
            if ((int)(mix(theirs, 2) % 3) < probes) {
                MPI_Mprobe(from, wanted, w->comm, &message, MPI_STATUS_IGNORE);
                MPI_Mrecv(data, 1 << bits, MPI_BYTE, &message, &status);
            } else {
                MPI_Recv(data, 1 << bits, MPI_BYTE, from, wanted, w->comm, &status);
            }
            MPI_Get_count(&status, MPI_BYTE, &bytes);
            CHECK(status.MPI_TAG == tag && bytes == (int)(theirs % (1 << bits)) && is_filled(data, bytes, theirs),
                  "message %d from rank %d", tag, from);
        }
    MPI_Waitall(rank == root ? 0 : tags, sends, MPI_STATUSES_IGNORE);
    MPI_Barrier(w->comm);
    free(data);
}

static void *walk(void *w) {
    void (*const acts[])(Walk *) = {any_collective, sums, transpose, flood};
    for (int left = size < MANY_RANKS ? 32 : 12; left > 0; left--)
        acts[draw(w, LENGTH(acts))](w);
    return NULL;
}

/* The argument is the seed. Seeds in a row have each number of threads. */
static void mixed(void) {
    Walk walks[MOST_THREADS];
    int threads = 1 + argument % MOST_THREADS;
    CHECK(size <= MOST_RANKS, "too many ranks");
    for (int i = 0; i < threads; i++)
        MPI_Comm_dup(WORLD, &walks[i].comm), walks[i].seed = mix(argument, i);
    for (int i = 1; i < threads; i++)
        CHECK(!pthread_create(&walks[i].thread, NULL, walk, &walks[i]), "no thread");
    walk(&walks[0]);
    for (int i = 1; i < threads; i++)
        pthread_join(walks[i].thread, NULL);
}

/* Each rank clears a bit that changes from one vote to the next. */
static void votes(Walk *w) {
    for (int left = draw(w, 100); left >= 0; left--) {
        int shift = draw(w, 8), flags = ~(1 << (rank + shift));
        MPIX_Comm_agree(w->comm, &flags);
        CHECK(flags == ~(((1 << size) - 1) << shift), "the result is %#x", flags);
    }
}

/* One kind of act goes on while a child keeps pausing one rank, for too short a time to be a fault. Seeds in a row have each
 * act with each rank. */
static void mixed_with_pauses(void) {
    void (*const acts[])(Walk *) = {votes, any_collective, sums, transpose, flood};
    Walk w = {.comm = WORLD, .seed = argument};
    int victim = argument % size;
    pid_t me = getpid(), child = rank == victim ? fork() : -1;
    for (int left = 16; child == 0; left--) {
        usleep(100000), kill(me, SIGSTOP), usleep(1600000);
        if (kill(me, SIGCONT) || left == 1)
            _exit(0);
    }
    for (int is_over = false; !is_over; MPI_Bcast(&is_over, 1, MPI_INT, victim, WORLD)) {
        acts[argument / size % LENGTH(acts)](&w);
        is_over = rank == victim && waitpid(child, NULL, WNOHANG);
    }
}

static void mixed_without_reading(void) {
    forbid_reading_other_processes();
    mixed();
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(mixed), CASE(mixed_with_pauses), CASE(mixed_without_reading)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
