/* list CALL RECEIVES HANDLER: rank 0 has receives from rank 2, which computes, and then a sum with rank 1, which dies. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal) {
    (void)signal;
    (void)!write(1, "BUG: still waiting after 12 s\n", 30);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
    int rank, sum = 0, is_done = 0, error = 0, receives = atoi(argv[2]);
    MPI_Comm pair;
    MPI_Request requests[101];
    MPI_Status statuses[101];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (strcmp(argv[3], "fatal")) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2, 0, &pair);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) sleep(1), raise(SIGKILL);
    if (rank == 2) return sleep(40);
    for (int i = 0; i < receives; i++) MPI_Irecv(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD, &requests[i]);
    MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, pair, &requests[receives]);
    puts("staged"), fflush(stdout);
    signal(SIGALRM, give_up), alarm(13);
    if (!strcmp(argv[1], "wait")) MPI_Waitall(receives + 1, requests, statuses);
    else
        for (; !is_done && !error; usleep(1000)) error = MPI_Testall(receives + 1, requests, &is_done, statuses);
    MPI_Abort(MPI_COMM_WORLD, 0);
}
