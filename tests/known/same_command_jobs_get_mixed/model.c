/* Every rank adds its job's number, from the environment. In job 1 the last rank kills its launcher, and the other runs on for 9 s. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, job = atoi(getenv("JOB")), sum;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (MPI_Allreduce(&job, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD) == MPI_SUCCESS)
        printf("job %d: %s\n", job, sum == 2 * job ? "right" : "MIXED"), fflush(stdout);
    if (job == 1 && rank == 1) sleep(1), kill(atoi(getenv("LAUNCHER")), SIGKILL);
    if (job == 1) sleep(9), _exit(1);
    return MPI_Finalize();
}
