/* Rank 1 sets itself up, and protects its counter. Rank 0 has protected all its state earlier, and adds to that at each step. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
#define WORLD MPI_COMM_WORLD
static int model(void *crashes) {
    static long step, count;
    long increment = 1;
    int rank, is_spare;
    MPI_Win window;
    MPI_Comm_rank(WORLD, &rank), MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPI_Win_create(&count, 8, 8, MPI_INFO_NULL, WORLD, &window);
    if (rank == 1) usleep(500000), MPIX_Checkpoint_protect("count", &count, 1, MPI_LONG);
    while (step < 10) {
        if (rank == 0) {
            MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
            MPI_Accumulate(&increment, 1, MPI_LONG, 1, 0, 1, MPI_LONG, MPI_SUM, window);
            MPI_Win_unlock(1, window);
        }
        if (++step % 5 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (*(char *)crashes == '1' && step == 7 && rank == 0 && !is_spare) raise(SIGKILL);
    }
    MPI_Win_free(&window);
    if (rank == 1) printf("count %ld\n", count);
    return MPI_SUCCESS;
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
