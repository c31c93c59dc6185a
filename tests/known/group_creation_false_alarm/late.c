/* Two healthy groups are joined, of which the first's leader comes 8 s late. Rank 2, the other leader, says how that went. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#define IS(name) (!strcmp(argv[1], name))

int main(int argc, char **argv) {
    int rank;
    MPI_Comm world = MPI_COMM_WORLD, half, made;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_rank(world, &rank);
    MPI_Comm_split(world, rank / 2, rank, &half);
    if (IS("earlier_invalid_call") && rank == 0) MPI_Intercomm_create(MPI_COMM_NULL, 0, world, 2, 0, &made);
    MPI_Barrier(world);
    usleep(500000);
    if (!IS("earlier_invalid_call") && rank == 1) raise(SIGKILL);
    if (rank == 0) sleep(8);
    if (IS("shrinks_first") && rank == 0) MPIX_Comm_shrink(half, &half);
    if (IS("comes_alone") && rank == 0) half = MPI_COMM_SELF;
    int error = MPI_Intercomm_create(half, 0, world, rank < 2 ? 2 : 0, 0, &made);
    if (rank != 2) sleep(60);
    puts(error ? "BUG: the call failed" : "fine"), fflush(stdout);
    MPI_Abort(world, 0);
}
