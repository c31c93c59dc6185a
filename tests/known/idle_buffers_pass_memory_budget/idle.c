/* Prints the most private memory that the library holds in any rank, once each stage is over and nothing is pending. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { BUFFER_BYTES = 4 << 20, ROUNDS = 16, EARLY_BYTES = 32 << 10, EARLY_MESSAGES = 16 };

static char out[BUFFER_BYTES], in[BUFFER_BYTES];
static long own_kib;
static int rank, size;

static long anonymous_kib(void) {
    char line[256];
    long kib = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status))
        sscanf(line, "RssAnon: %ld", &kib);
    fclose(status);
    return kib;
}

static void weigh(const char *stage) {
    MPI_Barrier(MPI_COMM_WORLD);
    sleep(1);
    long kib = anonymous_kib() - own_kib, most;
    MPI_Reduce(&kib, &most, 1, MPI_LONG, MPI_MAX, 0, MPI_COMM_WORLD);
    if (rank == 0)
        printf("%ld KiB after %s\n", most, stage);
}

int main(int argc, char **argv) {
    memset(out, 1, sizeof out), memset(in, 1, sizeof in);
    own_kib = anonymous_kib();
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    weigh("start-up");
    for (int round = 0; round < ROUNDS; round++)
        MPI_Alltoall(out, BUFFER_BYTES / size, MPI_BYTE, in, BUFFER_BYTES / size, MPI_BYTE, MPI_COMM_WORLD);
    weigh("transposes");
    for (int i = 0; i < EARLY_MESSAGES; i++)
        for (int peer = 0; peer < size; peer++)
            MPI_Send(out, EARLY_BYTES, MPI_BYTE, peer, 0, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < EARLY_MESSAGES * size; i++)
        MPI_Recv(in, EARLY_BYTES, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    weigh("early messages");
    return MPI_Finalize();
}
