/* Persistent collectives. */
#include "check.h"
#include <signal.h>

enum { MANY = 3000 };
static MPI_Request requests[MANY];
static long inputs[MANY], sums[MANY];

static void make_sums(int count, MPI_Comm comm) {
    for (int index = 0; index < count; index++)
        MPI_Allreduce_init(&inputs[index], &sums[index], 1, MPI_LONG, MPI_SUM, comm, MPI_INFO_NULL, &requests[index]);
}

static void free_all(int count) {
    for (int index = 0; index < count; index++)
        MPI_Request_free(&requests[index]);
}

/* Each rank has its own order, and its own place in it for a collective on the parent. */
static void sum_in_any_order(int count, int round) {
    MPI_Request barrier;
    for (int step = 0; step < count; step++) {
        int index = ((rank % 2 ? step : count - 1 - step) + mix3(1, round, rank) % count) % count;
        inputs[index] = (long)(index + round) * (rank + 1);
        MPI_Start(&requests[index]);
        if (step == rank % count)
            MPI_Ibarrier(WORLD, &barrier);
    }
    MPI_Wait(&barrier, MPI_STATUS_IGNORE);
    MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < count; index++)
        CHECK(sums[index] == (long)(index + round) * size * (size + 1) / 2, "sum %d, round %d", index, round);
}

static void any_order(void) {
    make_sums(7, WORLD);
    for (int round = 0; round < 200; round++)
        sum_in_any_order(7, round);
    free_all(7);
}

/* It is late by more than a silence, so all of them stall, and none may take that for a failure. */
static void thousands_wait_for_a_late_rank(void) {
    make_sums(MANY, WORLD);
    if (rank == 1)
        sleep(9);
    sum_in_any_order(MANY, 0);
    free_all(MANY);
}

/* In place, so the input has to be read anew at each start. The communicator is freed first. */
static void transposes(void) {
    enum { BLOCK_BYTES = 100000 };
    char *blocks = guarded(size * BLOCK_BYTES);
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Alltoall_init(MPI_IN_PLACE, 0, MPI_BYTE, blocks, BLOCK_BYTES, MPI_BYTE, comm, MPI_INFO_NULL, requests);
    MPI_Comm_free(&comm);
    for (int round = 0; round < 4; round++) {
        for (int to = 0; to < size; to++)
            fill(blocks + to * BLOCK_BYTES, BLOCK_BYTES, mix3(round, rank, to));
        MPI_Start(requests);
        MPI_Wait(requests, MPI_STATUS_IGNORE);
        for (int from = 0; from < size; from++)
            CHECK(is_filled(blocks + from * BLOCK_BYTES, BLOCK_BYTES, mix3(round, from, rank)), "from %d", from);
    }
    free_all(1);
    release(blocks, size * BLOCK_BYTES);
}

/* Even ranks face odd ones. */
static void between_two_groups(void) {
    MPI_Comm side, inter;
    int others;
    MPI_Comm_split(WORLD, rank % 2, 0, &side);
    MPI_Intercomm_create(side, 0, WORLD, 1 - rank % 2, 0, &inter);
    MPI_Comm_remote_size(inter, &others);
    make_sums(2, inter);
    for (int round = 0; round < 10; round++) {
        inputs[0] = round + rank % 2, inputs[1] = -inputs[0];
        MPI_Start(&requests[rank / 2 % 2]);
        MPI_Start(&requests[1 - rank / 2 % 2]);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        CHECK(sums[0] == others * (round + 1 - rank % 2) && sums[1] == -sums[0], "round %d", round);
    }
    free_all(2);
}

static MPI_Comm forgiving_comm(void) {
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    return comm;
}

static void expect_all_to_fail(int count, int error_class) {
    double start = MPI_Wtime();
    MPI_Startall(count, requests);
    for (int index = count; index-- > 0;) {
        int found = class_of(MPI_Wait(&requests[index], MPI_STATUS_IGNORE));
        CHECK(found == error_class, "request %d has class %d", index, found);
    }
    CHECK(MPI_Wtime() - start < 10, "it took %.1f s", MPI_Wtime() - start);
}

static void revoked_parent(void) {
    MPI_Comm comm = forgiving_comm();
    make_sums(MANY, comm);
    MPI_Barrier(WORLD);
    if (rank == 0) {
        usleep(300000);
        MPIX_Comm_revoke(comm);
    }
    expect_all_to_fail(MANY, MPIX_ERR_REVOKED);
    free_all(MANY);
}

static void mismatch_closes_the_family(void) {
    MPI_Comm comm = forgiving_comm();
    MPI_Request mismatched;
    make_sums(2, comm);
    MPI_Bcast_init(&sums[2], rank == 1 ? 2 : 1, MPI_LONG, 0, comm, MPI_INFO_NULL, &mismatched);
    MPI_Barrier(WORLD);
    MPI_Start(&mismatched);
    CHECK(class_of(MPI_Wait(&mismatched, MPI_STATUS_IGNORE)) == MPI_ERR_NOT_SAME, "the broadcast");
    CHECK(class_of(MPI_Barrier(comm)) == MPI_ERR_NOT_SAME, "the parent");
    expect_all_to_fail(2, MPI_ERR_NOT_SAME);
}

/* Rank 0 fails to start a round, and goes on to the next. That must not stand in for the one that the others are in. */
static void failed_start(void) {
    enum { IS_ACTIVE, BEHIND_A_PLAIN_REQUEST, BEHIND_A_FAILED_SEND, WAYS };
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    for (int way = 0; way < WAYS; way++) {
        MPI_Comm comm = forgiving_comm();
        make_sums(1, comm);
        MPI_Barrier(WORLD);
        if (way == IS_ACTIVE) {
            MPI_Start(requests);
            for (int is_done = false; !is_done;)
                MPI_Request_get_status(requests[0], &is_done, MPI_STATUS_IGNORE);
            MPI_Barrier(WORLD);
        }
        if (rank == 0) {
            MPI_Request both[] = {MPI_REQUEST_NULL, requests[0]};
            if (way == BEHIND_A_PLAIN_REQUEST)
                MPI_Irecv(NULL, 0, MPI_LONG, 0, 0, MPI_COMM_SELF, &both[0]);
            if (way == BEHIND_A_FAILED_SEND) /* No buffer is attached. */
                MPI_Bsend_init(inputs, 1, MPI_LONG, 0, 0, MPI_COMM_SELF, &both[0]);
            CHECK((way == IS_ACTIVE ? MPI_Start(requests) : MPI_Startall(2, both)) != MPI_SUCCESS, "way %d", way);
            if (way == BEHIND_A_PLAIN_REQUEST)
                MPI_Cancel(&both[0]);
            if (way != IS_ACTIVE)
                MPI_Request_free(&both[0]);
        }
        MPI_Wait(requests, MPI_STATUS_IGNORE);
        MPI_Start(requests);
        CHECK(MPI_Wait(requests, MPI_STATUS_IGNORE) != MPI_SUCCESS, "way %d summed two rounds", way);
        CHECK(MPI_Barrier(comm) != MPI_SUCCESS, "way %d left the parent open", way);
        free_all(1);
    }
}

/* A start that fails for a message, and leaves out no collective, concerns its own rank alone. */
static void failed_start_of_a_message(void) {
    MPI_Comm comm = forgiving_comm();
    make_sums(1, comm);
    MPI_Bsend_init(inputs, 1, MPI_LONG, rank, 0, comm, &requests[1]);
    inputs[0] = 1;
    CHECK(class_of(MPI_Startall(2, requests)) == MPI_ERR_BUFFER, "no buffer is attached");
    CHECK(MPI_Wait(requests, MPI_STATUS_IGNORE) == MPI_SUCCESS && sums[0] == size, "the sum before it");
    CHECK(MPI_Barrier(comm) == MPI_SUCCESS, "the parent");
    free_all(2);
}

/* The last rank raises the signal in `argument`. A child of its own kills it later, in case that only stops it. */
static void lost_member(void) {
    MPI_Comm comm = forgiving_comm();
    make_sums(MANY, comm);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank == size - 1) {
        pid_t victim = getpid();
        if (argument == SIGSTOP && fork() == 0) {
            sleep(11);
            _exit(kill(victim, SIGKILL));
        }
        raise(argument);
    }
    expect_all_to_fail(MANY, MPIX_ERR_PROC_FAILED);
    CHECK(class_of(MPI_Barrier(comm)) == MPIX_ERR_PROC_FAILED, "the parent");
    size--; /* The survivors report among themselves. */
    finalize_class = MPIX_ERR_PROC_FAILED;
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(any_order),      CASE(thousands_wait_for_a_late_rank), CASE(transposes),
                          CASE(revoked_parent), CASE(mismatch_closes_the_family),     CASE(lost_member),
                          CASE(between_two_groups), CASE(failed_start), CASE(failed_start_of_a_message)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
