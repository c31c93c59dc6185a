/* An allreduce and a shift round a ring, each of 8 bytes, completed by MPI_Wait or by a loop of MPI_Test.
 *
 * Run it with more ranks than cores. Each figure is the mean time of one call.
 */
#include "bench.h"

static const double SECONDS = 0.3;

static void complete(MPI_Request *request, int is_polled) {
    if (!is_polled)
        MPI_Wait(request, MPI_STATUS_IGNORE);
    for (int is_done = !is_polled; !is_done;)
        MPI_Test(request, &is_done, MPI_STATUS_IGNORE);
}

static void allreduce(int is_polled) {
    uint64_t one = 1, sum;
    MPI_Request request;
    MPI_Iallreduce(&one, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD, &request);
    complete(&request, is_polled);
    require(sum == (uint64_t)size, "wrong sum");
}

static void shift(int is_polled) {
    int left = (rank + size - 1) % size;
    uint64_t mine = rank, theirs;
    MPI_Request request;
    MPI_Irecv(&theirs, 1, MPI_UINT64_T, left, 0, MPI_COMM_WORLD, &request);
    MPI_Send(&mine, 1, MPI_UINT64_T, (rank + 1) % size, 0, MPI_COMM_WORLD);
    complete(&request, is_polled);
    require(theirs == (uint64_t)left, "received wrong data");
}

/* A library that spins takes a time slice for each call, so the number of calls doubles until they take long enough. */
static double mean_us(void (*call)(int), int is_polled) {
    for (int calls = 4;; calls *= 2) {
        double start = MPI_Wtime();
        for (int i = 0; i < calls; i++)
            call(is_polled);
        double seconds = slowest(MPI_Wtime() - start);
        if (seconds >= SECONDS)
            return seconds * 1e6 / calls;
    }
}

static void report(const char *name, void (*call)(int)) {
    double wait_us = mean_us(call, 0), test_us = mean_us(call, 1);
    if (rank == 0)
        printf("%s wait_us=%.3f test_us=%.3f\n", name, wait_us, test_us);
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    report("allreduce", allreduce);
    report("shift", shift);
    return MPI_Finalize();
}
