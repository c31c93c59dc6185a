/* Waits for locks and for stores that must end, and leave nothing behind. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"

#include <pthread.h>
#include <signal.h>

static MPI_Win window;

static volatile int *allocate(void) {
    int *base;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Win_allocate(sizeof *base, 1, MPI_INFO_NULL, WORLD, &base, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    return base;
}

static int get(int target, int *value) {
    int error = MPI_Get(value, 1, MPI_INT, target, 0, 1, MPI_INT, window);
    return error ? error : MPI_Win_flush(target, window);
}

/* Rank 3 locks ranks 0 and 1 in order, and in between rank 2 locks all. It shares a node with rank 1, and with an argument
 * it has already read that. No order of the two epochs then gives a right result. */
static void lock_all_between_ordered_locks(void) {
    int values[2] = {0, 0}, error = 0;
    allocate();
    if (rank == 3)
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Barrier(WORLD);
    if (rank == 2)
        CHECK(!MPI_Win_lock_all(0, window) && !(argument && get(1, &values[1])), "rank 1 is not locked");
    MPI_Barrier(WORLD);
    if (rank == 2)
        error = get(0, &values[0]) || get(1, &values[1]) || MPI_Win_unlock_all(window);
    if (rank == 3) {
        error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
        for (int target = 0; target < 2 && !error; target++)
            error = MPI_Put(&rank, 1, MPI_INT, target, 0, 1, MPI_INT, window) || MPI_Win_unlock(target, window);
    }
    CHECK(rank < 2 || !error == !argument, "it ended with %d", error);
    CHECK(rank != 2 || error || (values[0] == 3 && values[1] == 3), "it read %d and %d", values[0], values[1]);
    CHECK(!MPI_Win_free(&window) == !argument, "only a cycle fails the window");
}

/* Rank 3 locks ranks 0, 1 and 2 hand over hand. Rank 2 has locked all, and yields the lock of rank 1 but not its own. */
static void lock_all_beside_a_chain_of_locks(void) {
    int value, error = 0;
    allocate();
    if (rank == 3)
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    if (rank == 2)
        MPI_Win_lock_all(0, window);
    MPI_Barrier(WORLD);
    for (int target = 1; rank == 3 && target < 3 && !error; target++)
        error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window) || MPI_Win_unlock(target - 1, window);
    if (rank == 2)
        error = get(0, &value) || get(1, &value);
    CHECK((rank < 2 || error) && MPI_Win_free(&window), "neither could go on");
}

static void *idle(void *unused) { return pause(), unused; }

static void cycle_beside_idle_threads(void) {
    pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    argument = 1;
    lock_all_between_ordered_locks();
}

static void *lock_the_other_rank(void *unused) {
    CHECK(!MPI_Win_lock(MPI_LOCK_EXCLUSIVE, !rank, 0, window) && !MPI_Win_unlock(!rank, window), "there is no cycle");
    return unused;
}

/* Each of two ranks computes under its own lock, for longer than it takes to find a cycle, while a thread waits for the other's. */
static void threads_wait_for_busy_holders(void) {
    pthread_t thread;
    allocate();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window);
    MPI_Barrier(WORLD);
    pthread_create(&thread, NULL, lock_the_other_rank, NULL);
    sleep(10);
    MPI_Win_unlock(rank, window);
    pthread_join(thread, NULL);
    CHECK(!MPI_Win_free(&window), "nothing has failed");
}

/* Rank 2 gives up at SHOAL_MESSAGE_DEADLINE, after 1 s. Its ticket would shut rank 0 out from 3.2 s to 6.4 s. */
static void lock_after_a_timeout(void) {
    allocate();
    if (rank == 1)
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Barrier(WORLD);
    CHECK(rank != 2 || MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window), "rank 1 has the lock");
    MPI_Barrier(WORLD);
    if (rank == 1)
        MPI_Win_unlock(0, window);
    MPI_Barrier(WORLD);
    for (double end = MPI_Wtime() + 3; rank == 0 && MPI_Wtime() < end; usleep(10000))
        CHECK(!MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window) && !MPI_Win_unlock(0, window), "nobody has the lock");
    CHECK(!MPI_Win_free(&window), "nothing has failed");
}

/* Counts in one epoch, and then has an empty one, in which a program would read its flag. */
static int count_and_look(void) {
    static const int nothing = 0;
    int error = MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    error = error ?: MPI_Accumulate(&nothing, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window) ?: MPI_Win_unlock(0, window);
    return error ?: MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window) ?: MPI_Win_unlock(0, window);
}

/* Rank 0 polls its own part for a put that the paused rank 1 never makes: by syncs, or with an argument by locks. */
static void polling_for_a_paused_rank(void) {
    volatile int *flag = allocate();
    int pid = getpid(), error = 0;
    MPI_Bcast(&pid, 1, MPI_INT, 1, WORLD);
    while (rank == 1)
        pause();
    if (!argument)
        MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
    kill(pid, SIGSTOP);
    for (double end = MPI_Wtime() + 10; !*flag && !error && MPI_Wtime() < end; usleep(1000))
        error = argument ? count_and_look() : MPI_Win_sync(window);
    kill(pid, SIGKILL);
    CHECK(class_of(error) == MPIX_ERR_PROC_FAILED, "it ended with %d", error);
    size--, finalize_class = MPIX_ERR_PROC_FAILED;
}

/* While rank 2 is paused for 11 s, rank 0 counts and rank 1 draws tickets. */
static void work_beside_a_paused_rank(void) {
    allocate();
    int pid = getpid(), one = 1, ticket;
    MPI_Bcast(&pid, 1, MPI_INT, 2, WORLD);
    if (rank == 2)
        raise(SIGSTOP);
    for (double end = MPI_Wtime() + 11; rank < 2 && MPI_Wtime() < end; usleep(1000)) {
        CHECK(!MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window), "nobody needs rank 2");
        rank ? MPI_Fetch_and_op(&one, &ticket, MPI_INT, 0, 0, MPI_SUM, window)
             : MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
        CHECK(!MPI_Win_unlock(0, window), "nobody needs rank 2");
    }
    if (rank == 0)
        kill(pid, SIGCONT);
    sleep(3);
    CHECK(!MPI_Win_free(&window), "all are back");
}

/* While rank 2 is paused for 12 s, the others store in their own parts and put to each other. With an argument they lock all. */
static void stores_beside_a_paused_rank(void) {
    static long created[2];
    long *own = created;
    int pid = getpid();
    argument ? MPI_Win_create(own, sizeof created, sizeof *own, MPI_INFO_NULL, WORLD, &window)
             : MPI_Win_allocate(sizeof created, sizeof *own, MPI_INFO_NULL, WORLD, &own, &window);
    MPI_Bcast(&pid, 1, MPI_INT, 2, WORLD);
    double end = MPI_Wtime() + 12;
    MPI_Barrier(WORLD);
    if (rank < 2)
        MPI_Sendrecv(NULL, 0, MPI_INT, 1 - rank, 0, NULL, 0, MPI_INT, 1 - rank, 0, WORLD, MPI_STATUS_IGNORE);
    if (rank == 0)
        kill(pid, SIGSTOP);
    for (long step = 0; rank < 2 && MPI_Wtime() < end; step++, usleep(100000)) {
        argument ? MPI_Win_lock_all(0, window) : MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window);
        own[0] = step;
        argument ? MPI_Win_unlock_all(window) : MPI_Win_unlock(rank, window);
        MPI_Win_lock(MPI_LOCK_SHARED, 1 - rank, 0, window);
        MPI_Put(&step, 1, MPI_LONG, 1 - rank, 1, 1, MPI_LONG, window);
        MPI_Win_unlock(1 - rank, window);
    }
    while (MPI_Wtime() < end)
        usleep(100000);
    if (rank == 0)
        kill(pid, SIGCONT);
    sleep(3);
    MPI_Win_free(&window);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(lock_all_between_ordered_locks), CASE(lock_after_a_timeout), CASE(polling_for_a_paused_rank),
                          CASE(lock_all_beside_a_chain_of_locks), CASE(cycle_beside_idle_threads),
                          CASE(threads_wait_for_busy_holders), CASE(work_beside_a_paused_rank),
                          CASE(stores_beside_a_paused_rank)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
