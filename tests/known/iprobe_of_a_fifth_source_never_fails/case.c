#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void end(const char *verdict) { puts(verdict); fflush(stdout); MPI_Abort(MPI_COMM_WORLD, 9); }

int main(void) {
    int rank, rc = 0, flag = 0, control = getenv("CONTROL") && *getenv("CONTROL");
    MPI_Comm c;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_dup(MPI_COMM_WORLD, &c);
    MPI_Comm_set_errhandler(c, MPI_ERRORS_RETURN);
    int victim = control ? 1 : 5;
    MPI_Barrier(c);
    if (rank == victim) sleep(1), raise(SIGSTOP);
    while (rank) pause();
    for (double t = MPI_Wtime(); !rc && MPI_Wtime() < t + 30; usleep(10000))
        for (int from = 1; from <= 5 && !rc; from++) rc = MPI_Iprobe(from, 0, c, &flag, MPI_STATUS_IGNORE);
    end(rc ? "HOLDS: got an error" : "HANGS: no error after 30 s");
}
