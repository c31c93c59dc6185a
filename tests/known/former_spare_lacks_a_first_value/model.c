/* From the end of the spin-up on, each rank keeps its lowest level. With the argument 1, rank 1 crashes at step 5.
 * Once past that step, ranks 0 and 2 crash. They are partners, so all go back to the disk's checkpoint, of step 2. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
enum { SPIN_UP = 3 };
static int model(void *crashes) {
    long step = 0, level = 100, lowest = 0, sum;
    int rank, is_spare, pids[4];
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("level", &level, 1, MPI_LONG);
    if (step >= SPIN_UP) MPIX_Checkpoint_protect("lowest", &lowest, 1, MPI_LONG);
    while (step < 8) {
        step++, level++;
        if (step == SPIN_UP) lowest = level, MPIX_Checkpoint_protect("lowest", &lowest, 1, MPI_LONG);
        if (step > SPIN_UP && level < lowest) lowest = level;
        if (step % 2 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
        if (step == 5 && rank == 1 && !is_spare && *(char *)crashes == '1') raise(SIGKILL);
        MPI_Barrier(MPI_COMM_WORLD);
        if (step == 5 && rank == 0 && !is_spare) kill(pids[2], SIGKILL), raise(SIGKILL);
    }
    MPI_Allreduce(&lowest, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("lowest %ld\n", sum);
    return MPI_SUCCESS;
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
