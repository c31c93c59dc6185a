/* Each job commits once. With CRASH, rank 0 is killed as the writing begins. Otherwise it waits for the disk, and reports. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char field[8 << 20];

static int model(void *unused) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("field", field, sizeof field, MPI_BYTE);
    usleep(300000);
    MPIX_Checkpoint_commit();
    if (getenv("CRASH")) {
        if (rank == 0)
            raise(SIGKILL);
        sleep(1);
    } else {
        int code = MPIX_Checkpoint_wait();
        if (rank == 0)
            puts(code == MPI_SUCCESS ? "saved" : "not saved");
    }
    return MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
