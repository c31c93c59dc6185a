/* Commits every ten steps. At step 15 the script `spoil` runs. Rank 1 is killed inside the commit of step 40, while it copies its arrays. */
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static _Alignas(65536) char field[65536];
static void die(int signal) { raise(SIGKILL); }

static int model(void *unused) {
    int rank, is_spare, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("field", field, sizeof field, MPI_BYTE);
    while (step < 60) {
        usleep(30000);
        if (++step == 15 && rank == 0 && system("sh spoil") != 0)
            return MPI_ERR_OTHER;
        /* This only times the kill. */
        if (step == 40 && rank == 1 && !is_spare)
            signal(SIGSEGV, die), mprotect(field, sizeof field, PROT_NONE);
        if (step % 10 == 0)
            MPIX_Checkpoint_commit();
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
