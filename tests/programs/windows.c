/* Shared-memory windows. */
#include "check.h"

#include <signal.h>

static MPI_Comm node;
static int local, locals;

static void split_by_node(void) {
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_rank(node, &local);
    MPI_Comm_size(node, &locals);
}

static void *part(MPI_Win window, int owner, MPI_Aint *bytes, int *unit) {
    void *base;
    MPI_Win_shared_query(window, owner, bytes, unit, &base);
    return base;
}

/* A window of one word for each rank. Returns the first. */
static volatile long *words(MPI_Win *window) {
    void *own;
    split_by_node();
    MPI_Win_allocate_shared(sizeof(long), sizeof(long), MPI_INFO_NULL, node, &own, window);
    MPI_Win_set_errhandler(*window, MPI_ERRORS_RETURN);
    return part(*window, 0, &(MPI_Aint){0}, &(int){0});
}

static MPI_Aint part_bytes(int owner) {
    return owner % 3 == 0 ? 0 : 5001 * owner;
}

static void parts(void) {
    split_by_node();
    for (int is_apart = 0; is_apart < 2; is_apart++) {
        MPI_Info hints;
        MPI_Win window;
        MPI_Aint bytes;
        char *own, *end = NULL;
        int unit, next = (local + 1) % locals;
        MPI_Info_create(&hints);
        MPI_Info_set(hints, "alloc_shared_noncontig", is_apart ? "true" : "false");
        MPI_Win_allocate_shared(part_bytes(local), local + 1, hints, node, &own, &window);
        MPI_Info_free(&hints);
        for (int owner = 0; owner < locals; owner++) {
            char *base = part(window, owner, &bytes, &unit);
            CHECK(bytes == part_bytes(owner) && unit == owner + 1 && (owner != local || base == own), "part %d", owner);
            CHECK(is_apart ? (uintptr_t)base % 4096 == 0 && base >= end : !end || base == end, "part %d", owner);
            end = base + bytes;
        }
        part(window, MPI_PROC_NULL, &bytes, &unit);
        CHECK(bytes == part_bytes(locals > 1), "the first part that is not empty has %ld bytes", (long)bytes);
        for (int round = 0; round < 50; round++) {
            fill(part(window, next, &bytes, &unit), part_bytes(next), mix(round, next));
            MPI_Win_fence(0, window);
            CHECK(is_filled(own, part_bytes(local), mix(round, local)), "round %d", round);
            MPI_Win_fence(MPI_MODE_NOSTORE, window);
        }
        MPI_Win_free(&window);
    }
}

/* A writer leaves the word odd for a while. Ranks free the window as they finish, while others still lock it. */
static void locks(void) {
    enum { ROUNDS = 500 };
    MPI_Win window;
    volatile long *word = words(&window);
    for (int round = 0; round < ROUNDS; round++) {
        CHECK(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window) == MPI_SUCCESS, "round %d", round);
        long before = (*word)++;
        if (round % 16 == 0)
            usleep(1);
        *word = before + 2;
        MPI_Win_unlock(0, window);
        int error = round % 2 ? MPI_Win_lock_all(0, window) : MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
        CHECK(!error && *word % 2 == 0 && MPI_Win_flush(0, window) == MPI_SUCCESS, "a reader met a writer");
        round % 2 ? MPI_Win_unlock_all(window) : MPI_Win_unlock(0, window);
    }
    MPI_Request finished;
    MPI_Ibarrier(node, &finished);
    if (local == 0)
        MPI_Wait(&finished, MPI_STATUS_IGNORE);
    CHECK(local > 0 || *word == 2L * ROUNDS * locals, "the sum is %ld", *word);
    CHECK(MPI_Win_free(&window) == MPI_SUCCESS, "nothing has failed");
    MPI_Wait(&finished, MPI_STATUS_IGNORE);
}

static int forget(MPI_Win window, int keyval, void *value, void *state) {
    (void)window, (void)keyval, (void)state;
    ++*(int *)value;
    return MPI_SUCCESS;
}

static int heard;

static void hear(MPI_Win *window, int *code, ...) {
    (void)window;
    heard = class_of(*code);
}

static void callbacks(void) {
    MPI_Win window;
    MPI_Errhandler handler;
    int keyval, deletions = 0;
    words(&window);
    MPI_Win_create_errhandler(hear, &handler);
    MPI_Win_set_errhandler(window, handler);
    MPI_Win_flush(0, window);
    CHECK(heard == MPI_ERR_RMA_SYNC, "the handler heard class %d", heard);
    MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, forget, &keyval, NULL);
    MPI_Win_set_attr(window, keyval, &deletions);
    MPI_Win_free(&window);
    CHECK(deletions == 1, "%d deletions", deletions);
}

static void mistakes(void) {
    MPI_Win window;
    void *base;
    words(&window);
    CHECK(class_of(MPI_Win_unlock(0, window)) == MPI_ERR_RMA_SYNC, "nothing is locked");
    CHECK(class_of(MPI_Win_lock(MPI_LOCK_SHARED, locals, 0, window)) == MPI_ERR_RANK, "no such rank");
    MPI_Win_lock_all(0, window);
    MPI_Barrier(node);
    CHECK(class_of(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window)) == MPI_ERR_RMA_SYNC, "it is locked");
    CHECK(class_of(MPI_Put(&rank, 1, MPI_INT, 0, 1, 1, MPI_INT, window)) == MPI_ERR_RMA_RANGE, "a put to the next part");
    CHECK(MPI_Win_unlock_all(window) == MPI_SUCCESS && MPI_Win_fence(0, window) == MPI_SUCCESS, "it is still usable");
    MPI_Win_free(&window);

    MPI_Comm everybody;
    MPI_Comm_dup(WORLD, &everybody);
    MPI_Comm_set_errhandler(everybody, MPI_ERRORS_RETURN);
    int error = MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, everybody, &base, &window);
    CHECK(class_of(error) == MPI_ERR_RMA_SHARED && window == MPI_WIN_NULL, "nodes share no memory");
    MPI_Comm_set_errhandler(node, MPI_ERRORS_RETURN);
    CHECK(MPI_Win_allocate_shared(local ? 8 : INTPTR_MAX, 1, MPI_INFO_NULL, node, &base, &window), "too large");
}

static void free_failed(MPI_Win *window, int earlier_error) {
    int class = class_of(MPI_Win_free(window));
    CHECK(class == class_of(earlier_error), "class %d after one of %d", class, class_of(earlier_error));
    CHECK(*window == MPI_WIN_NULL, "free is never refused");
}

/* The last rank takes a lock and never gives it back. It raises the signal `argument`, or frees the window. */
static void abandoned(void) {
    MPI_Win window;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    volatile long *word = words(&window);
    int holder = size - 1, signal = argument;
    word[rank] = rank != holder;
    if (rank == holder) {
        for (int other = 0; other < holder; other++)
            while (!word[other])
                usleep(1000);
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
        word[holder] = getpid();
        MPI_Win_sync(window);
        signal ? raise(signal) : MPI_Win_free(&window);
        return;
    }
    while (!word[holder])
        usleep(1000);
    double start = MPI_Wtime();
    int error = rank == 0   ? MPI_Win_lock_all(0, window)
                : rank == 1 ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window)
                            : MPI_Win_fence(0, window);
    CHECK(error && MPI_Wtime() - start < 10, "error %d after %.1f s", error, MPI_Wtime() - start);
    CHECK(!signal || class_of(error) == MPIX_ERR_PROC_FAILED, "class %d", class_of(error));
    if (rank == 0 && signal == SIGSTOP)
        kill(word[holder], SIGKILL);
    free_failed(&window, error);
    size -= signal != 0; /* the survivors report as a job of their own */
    if (signal)
        finalize_class = MPIX_ERR_PROC_FAILED;
}

/* The last rank is stopped until the others have left it out. */
static void left_out(void) {
    MPI_Win window;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    volatile long *word = words(&window);
    int sleeper = size - 1, flag = 1;
    word[rank] = getpid();
    MPI_Win_fence(0, window);
    MPI_Win_lock(MPI_LOCK_SHARED, sleeper, MPI_MODE_NOCHECK, window);
    if (rank == sleeper) {
        raise(SIGSTOP);
        CHECK(MPIX_Comm_agree(WORLD, &flag), "it has been left out");
    } else {
        MPIX_Comm_agree(WORLD, &flag);
        kill(word[sleeper], SIGCONT);
    }
    /* Its stores may be half done, so nothing may vouch for what the window holds. */
    int errors[6];
    errors[0] = MPI_Win_sync(window);
    errors[1] = MPI_Win_flush(sleeper, window);
    errors[2] = MPI_Win_unlock(sleeper, window);
    errors[3] = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window);
    errors[4] = MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
    errors[5] = MPI_Win_fence(0, window);
    for (size_t call = 0; call < LENGTH(errors); call++) {
        int class = class_of(errors[call]);
        CHECK(rank == sleeper ? class && class != MPI_ERR_RMA_SYNC : class == MPIX_ERR_PROC_FAILED,
              "call %zu gave class %d", call, class);
    }
    free_failed(&window, errors[5]);
    finalize_class = MPIX_ERR_PROC_FAILED;
}

/* All but rank 0 keep taking a lock, hold it for a while, and stop once rank 0 has had it. The argument's bits say
 * whether theirs is exclusive and whether rank 0's is. */
static void crowded_out(void) {
    enum { PATIENCE_S = 20 };
    MPI_Win window;
    volatile long *word = words(&window);
    if (rank == 0) {
        for (int other = 1; other < size; other++)
            while (!word[other])
                usleep(1000);
        argument & 2 ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window) : MPI_Win_lock_all(0, window);
        *word = 1;
        argument & 2 ? MPI_Win_unlock(0, window) : MPI_Win_unlock_all(window);
    }
    for (double start = MPI_Wtime(); !*word;) {
        CHECK(MPI_Wtime() - start < PATIENCE_S, "rank 0 never got the lock");
        MPI_Win_lock(argument & 1 ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, 0, 0, window);
        word[rank] = 1;
        usleep(100000 + 7000 * rank);
        MPI_Win_unlock(0, window);
    }
}

/* Rank 1 keeps its shared lock until rank 2 has had one too, though rank 0 has long been waiting for an exclusive one. */
static void readers_wait_for_each_other(void) {
    MPI_Win window;
    words(&window);
    if (rank == 1)
        MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Barrier(WORLD);
    if (rank == 1) {
        MPI_Recv(NULL, 0, MPI_INT, 2, 0, WORLD, MPI_STATUS_IGNORE);
        MPI_Win_unlock(0, window);
        return;
    }
    for (int round = 0; round < (rank == 2 ? 50 : 1); round++) {
        usleep(10000);
        CHECK(!MPI_Win_lock(rank == 2 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 0, 0, window), "round %d", round);
        MPI_Win_unlock(0, window);
    }
    if (rank == 2)
        MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(parts), CASE(locks), CASE(callbacks), CASE(mistakes),
                                 CASE(abandoned), CASE(left_out), CASE(crowded_out),
                                 CASE(readers_wait_for_each_other)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
