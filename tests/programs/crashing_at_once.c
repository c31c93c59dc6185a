/* Every rank crashes once all have started, so that none is left to abort the job. */
#include <mpi.h>
#include <signal.h>

int main(void) {
    MPI_Init(0, 0);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    return raise(SIGSEGV);
}
