/* Messages and one-sided accesses that are under way at a commit. */
#include "check.h"

#include <signal.h>

enum { EAGER_BYTES = 8000, ROUNDS = 20, BALLAST_BYTES = 16 << 20 };

static char bytes[EAGER_BYTES];
static int step;

static void run(MPIX_Resilient_function *model) {
    CHECK(MPIX_Run_resilient(model, NULL) == MPI_SUCCESS, "the loop failed");
}

static int send_and_commit(void *context) {
    if (rank == size / 2 - 1)
        MPI_Send(bytes, EAGER_BYTES, MPI_BYTE, size - 1, 0, WORLD);
    return (void)context, MPIX_Checkpoint_commit();
}

static int probe_and_commit(void *context) {
    if (rank == 0)
        MPI_Send(bytes, 1, MPI_BYTE, 1, 0, WORLD);
    if (rank == 1)
        MPI_Mprobe(0, 0, WORLD, &(MPI_Message){0}, MPI_STATUS_IGNORE);
    return (void)context, MPIX_Checkpoint_commit();
}

static int free_a_receive_and_commit(void *context) {
    MPI_Request receive;
    if (rank == 1)
        MPI_Irecv(bytes, 1, MPI_BYTE, 0, 0, WORLD, &receive), MPI_Request_free(&receive);
    MPIX_Checkpoint_commit();
    return (void)context, rank == 0 ? MPI_Send(bytes, 1, MPI_BYTE, 1, 0, WORLD) : MPI_SUCCESS;
}

static int finish_all_kinds_and_commit(void *context) {
    int next = (rank + 1) % size, previous = (rank + size - 1) % size, is_cancelled, gathered[2];
    MPI_Request requests[2];
    MPI_Status status;
    MPI_Comm ring;
    MPI_Cart_create(WORLD, 1, &size, (int[]){true}, false, &ring);
    MPI_Issend(bytes, 1, MPI_BYTE, next, 9, ring, requests);
    MPI_Cancel(requests);
    MPI_Wait(requests, &status);
    MPI_Test_cancelled(&status, &is_cancelled);
    CHECK(is_cancelled, "nothing could have received it");
    char *space = calloc(2, BALLAST_BYTES);
    for (int length = 0; length < BALLAST_BYTES / 4; length += 1 + length)
        MPI_Sendrecv(space, length, MPI_BYTE, next, 0, space + BALLAST_BYTES, length, MPI_BYTE, previous, 0, ring, &status);
    MPI_Neighbor_allgather(&rank, 1, MPI_INT, gathered, 1, MPI_INT, ring);
    MPI_Psend_init(bytes, 1, 8, MPI_BYTE, next, 1, ring, MPI_INFO_NULL, &requests[0]);
    MPI_Precv_init(space, 1, 8, MPI_BYTE, previous, 1, ring, MPI_INFO_NULL, &requests[1]);
    MPIX_Checkpoint_commit();
    MPI_Startall(2, requests);
    MPI_Pready(0, requests[0]);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    MPI_Request_free(&requests[0]), MPI_Request_free(&requests[1]), MPI_Comm_free(&ring), free(space);
    return (void)context, MPIX_Checkpoint_commit();
}

/* In each round all add 1 to the last rank's count, and commit at once. That rank takes the longest to copy its arrays, and
 * copies the count last. Rank 1 crashes half-way. */
static int accumulate_and_commit(void *context) {
    static int count;
    static char ballast[BALLAST_BYTES];
    int is_replacement, last = size - 1;
    MPI_Win window;
    MPIX_Is_replacement(&is_replacement);
    MPIX_Checkpoint_protect("ballast", ballast, rank == last ? BALLAST_BYTES : 0, MPI_BYTE);
    MPIX_Checkpoint_protect("count", &count, 1, MPI_INT);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    CHECK(rank != last || count == step * size, "the count is %d after %d rounds", count, step);
    MPI_Win_create(&count, sizeof count, sizeof count, MPI_INFO_NULL, WORLD, &window);
    MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
    while (step < ROUNDS) {
        static const int one = 1;
        MPI_Accumulate(&one, 1, MPI_INT, last, 0, 1, MPI_INT, MPI_SUM, window);
        if (step == ROUNDS / 2 && rank == 1 && !is_replacement)
            kill(getppid(), SIGKILL), pause();
        step++;
        MPIX_Checkpoint_commit();
    }
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    CHECK(rank != last || count == ROUNDS * size, "the count is %d", count);
    return (void)context, MPI_SUCCESS;
}

static void on_the_wire(void) {
    run(send_and_commit);
}

static void probed(void) {
    run(probe_and_commit);
}

static void freed_receive(void) {
    run(free_a_receive_and_commit);
}

static void finished(void) {
    run(finish_all_kinds_and_commit);
}

static void one_sided(void) {
    run(accumulate_and_commit);
}

int main(int argc, char **argv) {
    Case cases[] = {CASE(on_the_wire), CASE(probed), CASE(freed_receive), CASE(finished), CASE(one_sided)};
    return run_case(argc, argv, cases, sizeof cases / sizeof *cases);
}
