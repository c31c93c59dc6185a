/* All ranks print their progress, and all but rank 0 are silenced by closing their standard output. The first job is killed at step 20. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char field[32 << 20];

static int model(void *unused) {
    int rank, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("field", field, sizeof field, MPI_BYTE);
    while (step < 30) {
        for (int part = 0; part < 20; part++)
            printf("step %d, part %d\n", step, part), usleep(500);
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit();
        if (step == 20 && getenv("FIRST") && MPIX_Checkpoint_wait() == MPI_SUCCESS)
            fputs("confirmed on disk\n", stderr), sleep(1), raise(SIGKILL);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank > 0 && atoi(argv[1]))
        close(STDOUT_FILENO);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
