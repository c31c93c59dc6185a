/* exchange BYTES SECONDS KIND: a transpose (t) or messages between all pairs (m), twice a second. Errors are fatal. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, size, n = atoi(argv[1]), rounds = 0;
    MPI_Comm all = MPI_COMM_WORLD;
    MPI_Init(0, 0), MPI_Comm_rank(all, &rank), MPI_Comm_size(all, &size);
    char *out = malloc(n * size), *in = malloc(n * size);
    MPI_Request q[2 * size];
    double start = MPI_Wtime(), most[2] = {0}; /* the slowest round, and the time */
    for (; most[1] < atoi(argv[2]); rounds++, usleep(500000)) {
        double began = MPI_Wtime();
        memset(out, rank + rounds, n * size);
        if (*argv[3] == 't') MPI_Alltoall(out, n, MPI_CHAR, in, n, MPI_CHAR, all);
        else {
            for (int i = 0; i < size; i++) MPI_Irecv(in + i * n, n, MPI_CHAR, i, 0, all, q + i), MPI_Isend(out + i * n, n, MPI_CHAR, i, 0, all, q + size + i);
            MPI_Waitall(2 * size, q, MPI_STATUSES_IGNORE);
        }
        for (int i = 0; i < n * size; i++) if (in[i] != (char)(i / n + rounds)) abort();
        if (MPI_Wtime() - began > most[0]) most[0] = MPI_Wtime() - began;
        most[1] = MPI_Wtime() - start;
        MPI_Allreduce(MPI_IN_PLACE, most, 2, MPI_DOUBLE, MPI_MAX, all);
    }
    if (!rank) printf("finished %d rounds, slowest %.1f s\n", rounds, most[0]);
    return MPI_Finalize();
}
