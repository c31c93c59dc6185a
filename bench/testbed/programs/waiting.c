/* Rank 0 reads its input for a while, and all others wait in the broadcast.  usage: waiting [SECONDS=10]
 *
 * Prints the most packets a second that any host sent, and received, meanwhile. */
#include "common.h"

static void count_packets(double counts[2]) {
    char line[512];
    FILE *devices = fopen("/proc/net/dev", "r");
    while (fgets(line, sizeof line, devices))
        sscanf(line, " eth0: %*f %lf %*f %*f %*f %*f %*f %*f %*f %lf", counts + 1, counts);
    fclose(devices);
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    int seconds = argc > 1 ? atoi(argv[1]) : 10, input = rank == 0 ? seconds : 0;
    double before[2], rates[2];
    for (int warm = 0; warm < 2; warm++)
        MPI_Bcast(before, 1, MPI_INT, 0, MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD);
    count_packets(before);
    if (rank == 0)
        sleep(seconds);
    MPI_Bcast(&input, 1, MPI_INT, 0, MPI_COMM_WORLD);
    wrong += input != seconds;
    count_packets(rates);
    for (int way = 0; way < 2; way++)
        rates[way] = (rates[way] - before[way]) / seconds;
    take_slowest(rates, 2);
    if (rank == 0)
        printf("waiting sent_per_s=%.0f received_per_s=%.0f\n", rates[0], rates[1]);
    return finish();
}
