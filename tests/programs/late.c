/* Jobs whose reports are known beforehand. */
#include <signal.h>
#include <time.h>

#include "check.h"

enum { STEPS = 20, LATE_MS = 50, MESSAGE_BYTES = 1 << 20 };

/* This rank's time in the calls of allreduce. */
static double summing_ms;

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

/* The rank that the argument names is late for every allreduce. */
static void one_late_rank(void) {
    for (int step = 0; step < STEPS; step++) {
        if (rank == argument)
            usleep(LATE_MS * 1000);
        double one = 1, sum, start_ms = now_ms();
        MPI_Allreduce(&one, &sum, 1, MPI_DOUBLE, MPI_SUM, WORLD);
        summing_ms += now_ms() - start_ms;
        CHECK(sum == size, "%g", sum);
    }
    MPI_Request request;
    MPI_Ibarrier(WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);

    static char message[MESSAGE_BYTES];
    if (rank == 0)
        MPI_Send(message, MESSAGE_BYTES, MPI_CHAR, size - 1, 0, WORLD);
    if (rank == size - 1)
        MPI_Recv(message, MESSAGE_BYTES, MPI_CHAR, 0, 0, WORLD, MPI_STATUS_IGNORE);
}

/* Gives figures that owe nothing to the library's clock. */
static void timed_late_rank(void) {
    one_late_rank();
    fprintf(stderr, "rank %d summed for %f ms\n", rank, summing_ms);
}

/* The rank that the argument names loses a fifth of a second, once, as any rank may on a busy machine. */
static void one_stall(void) {
    for (int step = 0; step < 5; step++) {
        if (rank == argument && step == 2)
            usleep(200 * 1000);
        MPI_Barrier(WORLD);
    }
}

/* The rank that the argument names dies, and the others finalize as soon as they notice. */
static void one_lost_rank(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int step = 0; MPI_Barrier(WORLD) == MPI_SUCCESS; step++)
        if (rank == argument && step == STEPS)
            raise(SIGKILL);
    finalize_class = MPIX_ERR_PROC_FAILED;
}

int main(int argc, char **argv) {
    static const Case cases[] = {CASE(one_late_rank), CASE(timed_late_rank), CASE(one_stall), CASE(one_lost_rank)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
