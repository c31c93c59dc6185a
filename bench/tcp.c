/* What plain TCP carries from the first node to the second: the truth for the link that start-up measures.
 *
 *     bench/testbed/testbed --lib mpich --direct --layout 2x16 bench/tcp.c 1 4 16
 *
 * Each argument is a number of connections, with a rank at either end of each. MPI only starts them. Nodes must be
 * equal, and placed in blocks. */
#define _GNU_SOURCE
#include "bench.h"

#include <netdb.h>
#include <unistd.h>

enum { WRITE_BYTES = 256 << 10 };
static const double WARM_S = 0.05, MEASURE_S = 0.15;

static uint64_t buffer[WRITE_BYTES / sizeof(uint64_t)];

static int accept_from(int sender) {
    char host[256];
    struct sockaddr_in address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    require(!listen(listener, 1), "cannot listen");
    getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    gethostname(host, sizeof host);
    struct hostent *entry = gethostbyname(host);
    require(entry != NULL, "the host has no address");
    address.sin_addr = *(struct in_addr *)entry->h_addr;
    MPI_Send(&address, sizeof address, MPI_BYTE, sender, 0, MPI_COMM_WORLD);
    int stream = accept(listener, NULL, NULL);
    close(listener);
    return stream;
}

static int connect_to(int receiver) {
    struct sockaddr_in address;
    MPI_Recv(&address, sizeof address, MPI_BYTE, receiver, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    int stream = socket(AF_INET, SOCK_STREAM, 0);
    require(!connect(stream, (struct sockaddr *)&address, sizeof address), "cannot connect");
    return stream;
}

static void write_until_closed(int stream) {
    while (send(stream, buffer, sizeof buffer, MSG_NOSIGNAL) > 0) {
    }
}

static double read_for(int stream, double seconds) {
    double bytes = 0;
    for (double end = MPI_Wtime() + seconds; MPI_Wtime() < end;)
        bytes += read(stream, buffer, sizeof buffer);
    return bytes;
}

/* Ranks that take no part must leave their cores to those that do. */
static void barrier_asleep(void) {
    MPI_Request request;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int done = 0; !done; usleep(2000))
        MPI_Test(&request, &done, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    int locals;
    MPI_Comm node;
    begin(&argc, &argv);
    fill(buffer, sizeof buffer / sizeof *buffer, 1);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_size(node, &locals);
    for (int i = 1; i < argc && atoi(argv[i]) <= locals; i++) {
        int connections = atoi(argv[i]), stream = -1;
        double bytes = 0;
        if (rank < 2 * locals && rank % locals < connections)
            stream = rank < locals ? connect_to(rank + locals) : accept_from(rank - locals);
        barrier_asleep();
        if (stream < 0) {
            usleep(1e6 * (WARM_S + MEASURE_S));
        } else if (rank < locals) {
            write_until_closed(stream);
        } else {
            read_for(stream, WARM_S);
            bytes = read_for(stream, MEASURE_S);
        }
        close(stream);
        barrier_asleep();
        MPI_Allreduce(MPI_IN_PLACE, &bytes, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0)
            printf("tcp-%d gbit_s=%.1f\n", connections, bytes * 8e-9 / MEASURE_S);
    }
    return MPI_Finalize();
}
