/* Ranks 2 and 3 crash once the file "crash" exists. The others shrink for as long as they lack a quorum. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, code;
    MPI_Comm rest;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    sleep(1);
    fclose(fopen(getenv("READY"), "w"));
    while (access("crash", F_OK))
        usleep(10000);
    if (rank >= 2)
        raise(SIGKILL);
    while ((code = MPIX_Comm_shrink(MPI_COMM_WORLD, &rest)) == MPIX_ERR_NO_QUORUM)
        fputs("no quorum\n", stderr);
    if (code)
        return 1;
    puts("went on");
    return MPI_Finalize();
}
