/* Three ranks do all their work, and rank 0 says so. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void recover_with_a_send_waiting(int rank) {
    static char halo[1 << 22];
    MPI_Comm duplicate, survivors;
    int flag = 1;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    if (rank == 0)
        MPI_Bsend(halo, sizeof halo, MPI_BYTE, 1, 0, duplicate);
    MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
    if (rank == 2)
        raise(SIGKILL);
    MPI_Barrier(duplicate);
    MPI_Comm_free(&duplicate);
    MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (strcmp(argv[1], "buffered") == 0)
        recover_with_a_send_waiting(rank);
    else if (rank == 0)
        sleep(4);
    if (rank == 0)
        puts("finished");
    MPI_Finalize();
    return 0;
}
