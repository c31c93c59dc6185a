/* One rank starts a collective, and the others come to it only when that rank says so. The argument is a block's length in words.
 * What a blocking call gives on the untouched data is the reference. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"

#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>

enum { SUM, USERS_SUM, REDUCE, SCAN, REDUCE_SCATTER, BCAST, GATHER, SCATTER, ALLGATHER, ALLTOALL, ALLTOALLV, KINDS };
enum { PLAIN, IN_PLACE, STRIDED, BETWEEN_SIDES, FORMS };

static MPI_Datatype gaps;
static MPI_Op users_sum;
static MPI_Comm sides;

static void add(void *left, void *right, int *count, MPI_Datatype *type) {
    for (int index = 0, stride = *type == gaps ? 2 : 1; index < *count; index++)
        ((unsigned *)right)[index * stride] += ((unsigned *)left)[index * stride];
}

/* Blocks unless there is a request. */
#define CALL(blocking, nonblocking, ...) (request ? nonblocking(__VA_ARGS__, comm, request) : blocking(__VA_ARGS__, comm))

static int call(int kind, int form, unsigned *data, unsigned *result, MPI_Comm comm, MPI_Request *request) {
    int count = argument, counts[size], places[size], is_inter = form == BETWEEN_SIDES;
    int root = !is_inter || rank % 2 ? 0 : rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
    MPI_Datatype type = form == STRIDED ? gaps : MPI_UNSIGNED;
    MPI_Op op = kind == USERS_SUM || form == STRIDED ? users_sum : MPI_SUM;
    void *in = form == IN_PLACE ? MPI_IN_PLACE : data, *in_at_root = rank == 0 ? in : data;
    for (int other = 0; other < size; other++)
        counts[other] = count, places[other] = other * count;
    switch (kind) {
    case REDUCE: return CALL(MPI_Reduce, MPI_Ireduce, in_at_root, result, count, type, op, root);
    case SCAN: return CALL(MPI_Scan, MPI_Iscan, in, result, count, type, op);
    case REDUCE_SCATTER: return CALL(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, in, result, count, type, op);
    case BCAST: return CALL(MPI_Bcast, MPI_Ibcast, result, count, type, root);
    case GATHER: return CALL(MPI_Gather, MPI_Igather, in_at_root, count, type, result, count, type, root);
    case SCATTER: return CALL(MPI_Scatter, MPI_Iscatter, data, count, type, result, count, type, root);
    case ALLGATHER: return CALL(MPI_Allgather, MPI_Iallgather, in, count, type, result, count, type);
    case ALLTOALL: return CALL(MPI_Alltoall, MPI_Ialltoall, in, count, type, result, count, type);
    case ALLTOALLV: return CALL(MPI_Alltoallv, MPI_Ialltoallv, in, counts, places, type, result, counts, places, type);
    default: return CALL(MPI_Allreduce, MPI_Iallreduce, in, result, count, type, op);
    }
}

/* What the rank that starts first does besides changing the gaps of its datatype. MPI forbids the last three. */
typedef enum { NOTHING, CHANGES_EACH_BLOCK, CHANGES_WHAT_HAS_COME, CHANGES_MIDDLE } Misdeed;

static void try(int kind, int form, int first, Misdeed misdeed) {
    bool spoils = misdeed != NOTHING, spoils_once = misdeed == CHANGES_EACH_BLOCK;
    size_t stride = form == STRIDED ? 2 : 1, block = argument * stride, words = size * block, bytes = words * sizeof(unsigned);
    unsigned *data = malloc(bytes), *result = malloc(bytes), *expected = malloc(bytes);
    MPI_Request request;
    MPI_Comm comm;
    fill(data, bytes, mix3(1, rank, kind)), fill(result, bytes, mix3(2, rank, kind)), memcpy(expected, result, bytes);
    MPI_Comm_dup(form == BETWEEN_SIDES ? sides : WORLD, &comm);
    CHECK(!call(kind, form, data, expected, comm, NULL), "kind %d, form %d", kind, form);
    MPI_Barrier(WORLD);
    if (rank == first) {
        call(kind, form, data, result, comm, &request);
        for (size_t end = block; end <= words; end += block) {
            data[end - stride] += spoils_once, result[end - stride] += spoils_once;
            data[end - block / 2 - 1] += misdeed == CHANGES_MIDDLE;
            data[end - 1] += form == STRIDED, result[end - 1] += form == STRIDED;
        }
    }
    MPI_Barrier(WORLD);
    if (rank != first)
        call(kind, form, data, result, comm, &request);
    if (rank == first && misdeed == CHANGES_WHAT_HAS_COME) {
        for (int is_done = false; !is_done && result[0] != expected[0];)
            MPI_Request_get_status(request, &is_done, MPI_STATUS_IGNORE);
        result[0]++;
    }
    char text[MPI_MAX_ERROR_STRING];
    int code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Error_string(code, text, &(int){0});
    CHECK(!code || (spoils && strstr(text, "changed or freed a buffer")), "kind %d, form %d: %s", kind, form, text);
    for (size_t at = 0; !code && !(spoils && rank == first) && at < words; at += stride)
        CHECK(result[at] == expected[at], "kind %d, form %d succeeded, and word %zu is wrong", kind, form, at);
    MPI_Barrier(WORLD);
    MPI_Comm_free(&comm), free(data), free(result), free(expected);
}

static void prepare(void) {
    MPI_Comm half;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Type_create_resized(MPI_UNSIGNED, 0, 2 * sizeof(unsigned), &gaps), MPI_Type_commit(&gaps);
    MPI_Op_create(add, false, &users_sum);
    MPI_Comm_split(WORLD, rank % 2, 0, &half);
    MPI_Intercomm_create(half, 0, WORLD, 1 - rank % 2, 0, &sides);
    MPI_Comm_set_errhandler(sides, MPI_ERRORS_RETURN);
}

/* The number of ranks must be even. */
static void try_all(Misdeed misdeed) {
    prepare();
    for (int kind = 0; kind < KINDS; kind++)
        for (int form = 0; form < (kind == SCAN ? BETWEEN_SIDES : FORMS); form++)
            try(kind, form, 0, misdeed), try(kind, form, size - 1, misdeed);
}

static void changed(void) { try_all(CHANGES_EACH_BLOCK); }
static void scribbled(void) { try_all(CHANGES_WHAT_HAS_COME); }
static void intact(void) { try_all(NOTHING); }

static void transposes(void) {
    prepare();
    for (Misdeed misdeed = NOTHING; misdeed <= CHANGES_MIDDLE; misdeed++)
        if (misdeed != CHANGES_WHAT_HAS_COME)
            try(ALLTOALL, PLAIN, 0, misdeed), try(ALLTOALL, PLAIN, 0, NOTHING);
}

/* Goes on for a second, in which the launcher harms the connections. */
static void many_transposes(void) {
    prepare();
    double end = MPI_Wtime() + 1;
    for (int goes_on = true; goes_on; MPI_Bcast(&goes_on, 1, MPI_INT, 0, WORLD))
        try(ALLTOALL, PLAIN, 0, NOTHING), goes_on = MPI_Wtime() < end;
}

/* The root of a scatter in place does not send its own block, and works on it while the call waits behind another. */
static void own_block_changed(void) {
    size_t words = (size_t)size * argument;
    unsigned *data = malloc(words * sizeof *data), *block = malloc(argument * sizeof *block);
    MPI_Request requests[2];
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    for (int root = 0; root < size; root++) {
        for (size_t at = 0; at < words; at++)
            data[at] = at + root;
        if (rank != root)
            MPI_Barrier(WORLD);
        MPI_Iscatter(data, argument, MPI_UNSIGNED, rank == root ? MPI_IN_PLACE : block, argument, MPI_UNSIGNED, root, comm, requests);
        MPI_Iscatter(data, argument, MPI_UNSIGNED, rank == root ? MPI_IN_PLACE : data, argument, MPI_UNSIGNED, root, comm, requests + 1);
        if (rank == root)
            memset(data + root * argument, 0xff, argument * sizeof *data), MPI_Barrier(WORLD);
        CHECK(!MPI_Waitall(2, requests, MPI_STATUSES_IGNORE), "root %d", root);
        for (size_t at = 0; rank != root && at < (size_t)argument; at++)
            CHECK(block[at] == rank * argument + at + root && data[at] == block[at], "root %d, word %zu", root, at);
    }
}

static unsigned *field, *sums;
static MPI_Comm aside;

/* Rank 0 sends or sums. Either way, rank 1 must get zeroes. */
static void *block(void *kind) {
    if (kind == (void *)0)
        return (void *)(intptr_t)MPI_Allreduce(field, sums, argument, MPI_UNSIGNED, MPI_SUM, aside);
    if (rank == 1)
        return (void *)(intptr_t)MPI_Recv(sums, argument, MPI_UNSIGNED, 0, 0, aside, MPI_STATUS_IGNORE);
    if (kind == (void *)1)
        MPI_Send(field, argument, MPI_UNSIGNED, 1, 0, aside);
    else
        MPI_Sendrecv(field, argument, MPI_UNSIGNED, 1, 0, NULL, 0, MPI_BYTE, MPI_PROC_NULL, 0, aside, MPI_STATUS_IGNORE);
    return NULL;
}

static sem_t touched;

static void note_touch(int number) { (void)number, mprotect(field, 1, PROT_READ | PROT_WRITE), sem_post(&touched); }

/* Rank 0's main thread changes the buffer once the call has begun. A probe shows that of a send, and of a sum the first read. */
static void changed_beside_a_thread(void) {
    prepare(), sem_init(&touched, 0, 0), signal(SIGSEGV, note_touch);
    for (intptr_t kind = 0; kind < 3; kind++) {
        pthread_t thread;
        field = mmap(NULL, argument * sizeof *field, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        sums = calloc(argument, sizeof *sums);
        MPI_Comm_dup(WORLD, &aside);
        if (rank == 0 && kind == 0)
            mprotect(field, 1, PROT_NONE);
        if (rank == 0)
            pthread_create(&thread, NULL, block, (void *)kind);
        if (rank == 0 && kind == 0)
            sem_wait(&touched);
        if (rank == 1 && kind > 0)
            MPI_Probe(0, 0, aside, MPI_STATUS_IGNORE);
        MPI_Barrier(WORLD), field[argument - 1] = rank == 0, MPI_Barrier(WORLD);
        if (rank == 0)
            pthread_join(thread, NULL);
        else
            CHECK(block((void *)kind) || sums[argument - 1] == 0, "kind %d succeeded with wrong data", (int)kind);
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(changed), CASE(scribbled), CASE(intact), CASE(transposes), CASE(many_transposes),
                          CASE(own_block_changed), CASE(changed_beside_a_thread)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
