/* Votes until the file `stop` exists, with the documented recovery. Rank 3 crashes in its tenth step. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    MPI_Comm comm = MPI_COMM_WORLD, rest;
    int rank, code, go_on;
    MPI_Init(0, 0), MPI_Comm_rank(comm, &rank), MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    for (int step = 0;; step++, usleep(50000)) {
        if (rank == 3 && step == 10) raise(SIGKILL);
        do go_on = access("stop", F_OK) != 0, code = MPIX_Comm_agree(comm, &go_on);
        while (code == MPIX_ERR_NO_QUORUM);
        if (!code && !go_on) break;
        if (!code) continue;
        while ((code = MPIX_Comm_shrink(comm, &rest)) == MPIX_ERR_NO_QUORUM) {}
        if (code) return 3;
        comm = rest, puts("recovered"), fflush(stdout);
    }
    return MPI_Finalize();
}
