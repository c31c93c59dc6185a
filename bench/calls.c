/* What the library's own work on each kind of call takes, on one rank: the best of many batches. */
#include "bench.h"

enum { BATCHES = 300, BATCH_ROUNDS = 1000 };

static uint64_t out, in;

static void allreduce(void) {
    MPI_Allreduce(&out, &in, 1, MPI_UINT64_T, MPI_MIN, MPI_COMM_WORLD);
}

static void blocking(void) {
    MPI_Send(&out, 1, MPI_UINT64_T, rank, 0, MPI_COMM_WORLD);
    MPI_Recv(&in, 1, MPI_UINT64_T, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void nonblocking(void) {
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Irecv(&in, 1, MPI_UINT64_T, rank, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Isend(&out, 1, MPI_UINT64_T, rank, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Waitall(2, requests, statuses);
}

static void sendrecv(void) {
    MPI_Sendrecv(&out, 1, MPI_UINT64_T, rank, 0, &in, 1, MPI_UINT64_T, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void iprobe(void) {
    int is_there;
    MPI_Iprobe(rank, 0, MPI_COMM_WORLD, &is_there, MPI_STATUS_IGNORE);
    in = out + is_there;
}

static void measure(const char *name, void (*round)(void), int calls) {
    double best_s = 1e9;
    for (int batch = 0; batch < BATCHES; batch++) {
        double start = MPI_Wtime();
        for (int i = 0; i < BATCH_ROUNDS; i++) {
            out++;
            round();
            check(&in, 1, out);
        }
        double seconds = MPI_Wtime() - start;
        best_s = seconds < best_s ? seconds : best_s;
    }
    printf("%s call_ns=%.1f\n", name, best_s * 1e9 / BATCH_ROUNDS / calls);
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    require(size == 1, "this is for one rank");
    measure("allreduce", allreduce, 1);
    measure("send,recv", blocking, 2);
    measure("irecv,isend,waitall", nonblocking, 3);
    measure("sendrecv", sendrecv, 1);
    measure("iprobe", iprobe, 1);
    return MPI_Finalize();
}
