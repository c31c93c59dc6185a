/* Waits for locks and for stores that must end, and leave nothing behind. */
#include "check.h"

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

/* Rank 0 polls its own part for a put that the paused rank 1 never makes. */
static void polling_for_a_paused_rank(void) {
    volatile int *flag = allocate();
    int pid = getpid(), error = 0;
    MPI_Bcast(&pid, 1, MPI_INT, 1, WORLD);
    while (rank == 1)
        pause();
    MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
    kill(pid, SIGSTOP);
    for (double end = MPI_Wtime() + 10; !*flag && !error && MPI_Wtime() < end; usleep(1000))
        error = MPI_Win_sync(window);
    kill(pid, SIGKILL);
    CHECK(class_of(error) == MPIX_ERR_PROC_FAILED, "it ended with %d", error);
    size--, finalize_class = MPIX_ERR_PROC_FAILED;
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(lock_all_between_ordered_locks), CASE(lock_after_a_timeout), CASE(polling_for_a_paused_rank)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
