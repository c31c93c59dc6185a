/* Rank 0 adds a number from standard input in step 7. After the fault it waits for a new one before its first protect. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static int read_number(void) {
    int number;
    return scanf("%d", &number) == 1 ? number : 0;
}

static int model(void *unused) {
    (void)unused;
    int rank, step = 0, sum = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int later = rank == 0 && access("harmed", F_OK) == 0 ? read_number() : 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("sum", &sum, 1, MPI_INT);
    while (step < 50) {
        int number = rank == 0 && step == 7 ? read_number() : step == 45 ? later : 0;
        if (rank == 0 && step == 28 && mkdir("harmed", 0700) == 0)
            kill(getppid(), SIGKILL), pause();
        MPI_Allreduce(MPI_IN_PLACE, &number, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        sum += number;
        if (++step % 5 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
    }
    if (rank == 0)
        printf("sum %d\n", sum);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
