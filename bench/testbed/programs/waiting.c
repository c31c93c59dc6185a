/* All ranks wait in a broadcast while rank 0 sleeps, as they do while it reads a model's input. Prints the
 * most packets a second that any host sent meanwhile, and the most that any received.
 *
 * usage: waiting [SECONDS=10] */
#include "common.h"

/* The packets that this host has sent ("tx") or received ("rx") so far. */
static double packets(const char *direction) {
    char path[64];
    snprintf(path, sizeof path, "/sys/class/net/eth0/statistics/%s_packets", direction);
    FILE *file = fopen(path, "r");
    double count = 0;
    if (!file || fscanf(file, "%lf", &count) != 1) {
        fprintf(stderr, "waiting: cannot read %s\n", path);
        MPI_Abort(MPI_COMM_WORLD, 2);
    }
    fclose(file);
    return count;
}

static void broadcast(int value) {
    int received = rank == 0 ? value : -1;
    MPI_Bcast(&received, 1, MPI_INT, 0, MPI_COMM_WORLD);
    wrong += received != value;
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    int seconds = argc > 1 ? atoi(argv[1]) : 10;
    /* Making the connections must not be counted. */
    for (int round = 0; round < 2; round++) {
        broadcast(round);
        MPI_Barrier(MPI_COMM_WORLD);
    }

    double sent = packets("tx"), received = packets("rx");
    if (rank == 0)
        sleep(seconds);
    broadcast(seconds);
    double rates[] = {(packets("tx") - sent) / seconds, (packets("rx") - received) / seconds};
    take_slowest(rates, 2);
    if (rank == 0)
        printf("waiting sent_per_s=%.0f received_per_s=%.0f\n", rates[0], rates[1]);
    return finish();
}
