/* Messages that take an unusual way: each must arrive once, or its call must say that it did not. */
#include "check.h"

#include <signal.h>

/* A send buffer of columns is fetched from its owner in parts, whose length changes as steps come and go. */
static void columns_beside_steps(void) {
    enum { N = 2048, ROUNDS = 12, STEPS = 200 };
    long rows = N / size;
    double *matrix = malloc(rows * N * sizeof *matrix), *transposed = malloc(rows * N * sizeof *transposed);
    MPI_Datatype strided, column;
    MPI_Type_vector(rows, 1, N, MPI_DOUBLE, &strided);
    MPI_Type_create_resized(strided, 0, sizeof(double), &column);
    MPI_Type_commit(&column);
    for (int round = 0; round < ROUNDS; round++) {
        for (long i = 0; i < rows * N; i++)
            matrix[i] = round + rank * rows * N + i;
        MPI_Request request;
        MPI_Ialltoall(matrix, rows, column, transposed, rows * rows, MPI_DOUBLE, WORLD, &request);
        for (int step = 0; step < STEPS; step++)
            MPI_Allreduce(MPI_IN_PLACE, &(double){rank}, 1, MPI_DOUBLE, MPI_MIN, WORLD);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        for (long i = 0; i < rows * N; i++) {
            long row = i / (rows * rows) * rows + i % rows, place = rank * rows + i / rows % rows;
            CHECK(transposed[i] == round + row * N + place, "round %d, at %ld", round, i);
        }
    }
}

static void matched_probes_in_a_flood(void) {
    enum { TAGS = 3 };
    for (int tag = 0; rank > 0 && tag < TAGS; tag++)
        MPI_Send(&(int){TAGS * rank + tag}, 1, MPI_INT, 0, tag, WORLD);
    for (int from = 1; rank == 0 && from < size; from++)
        MPI_Probe(from, TAGS - 1, WORLD, MPI_STATUS_IGNORE);
    for (int from = size - 1; rank == 0 && from > 0; from--)
        for (int tag = 0, value; tag < TAGS; tag++) {
            MPI_Message message;
            MPI_Mprobe(from, tag, WORLD, &message, MPI_STATUS_IGNORE);
            MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
            CHECK(value == TAGS * from + tag, "%d from rank %d", value, from);
        }
}

static bool ends_cancelled(MPI_Request *request) {
    MPI_Status status;
    int is_cancelled;
    CHECK(MPI_Wait(request, &status) == MPI_SUCCESS, "the wait failed");
    MPI_Test_cancelled(&status, &is_cancelled);
    return is_cancelled;
}

static void cancelled_pair(void) {
    static char out[1 << 20], in[sizeof out];
    MPI_Request request;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 0) {
        MPI_Isendrecv(out, sizeof out, MPI_BYTE, 1, 0, in, 1, MPI_BYTE, MPI_PROC_NULL, 0, WORLD, &request);
        CHECK(!MPI_Cancel(&request) && ends_cancelled(&request), "a send alone can be taken back");
        MPI_Isendrecv(out, 1, MPI_BYTE, MPI_PROC_NULL, 0, in, 1, MPI_BYTE, 1, 0, WORLD, &request);
        CHECK(!MPI_Cancel(&request) && ends_cancelled(&request), "so can a receive");
        MPI_Isendrecv(out, 1, MPI_BYTE, 1, 0, in, 1, MPI_BYTE, 1, 0, WORLD, &request);
        CHECK(class_of(MPI_Cancel(&request)) == MPI_ERR_REQUEST, "the send has left");
    }
    MPI_Barrier(WORLD);
    if (rank == 1)
        MPI_Isendrecv(out, 1, MPI_BYTE, 0, 0, in, 1, MPI_BYTE, 0, 0, WORLD, &request);
    CHECK(!ends_cancelled(&request), "both halves go on");
}

/* The last rank dies, and the others wait until they know. They report as a job of their own. */
static void lose_last_rank(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == --size) {
        for (int from = 0; from < size; from++)
            MPI_Recv(NULL, 0, MPI_BYTE, from, 0, WORLD, MPI_STATUS_IGNORE);
        raise(SIGKILL);
    }
    MPI_Send(NULL, 0, MPI_BYTE, size, 0, WORLD);
    CHECK(MPI_Recv(NULL, 0, MPI_BYTE, size, 0, WORLD, MPI_STATUS_IGNORE), "it is dead");
    finalize_class = MPIX_ERR_PROC_FAILED;
}

static void pair_with_a_dead_destination(void) {
    lose_last_rank();
    for (int turn = 0; turn < 4; turn++) {
        bool is_sent = turn < 2;
        int value = -1, error;
        MPI_Status status = {.MPI_SOURCE = 0};
        MPI_Request request;
        if (rank == 0) {
            if (is_sent)
                MPI_Send(&turn, 1, MPI_INT, 1, 0, WORLD);
            continue;
        }
        if (is_sent)
            MPI_Probe(0, 0, WORLD, MPI_STATUS_IGNORE), status.MPI_SOURCE = MPI_UNDEFINED;
        if (turn % 2) {
            MPI_Isendrecv(&turn, 1, MPI_INT, size, 0, &value, 1, MPI_INT, 0, 0, WORLD, &request);
            error = MPI_Wait(&request, &status);
        } else {
            error = MPI_Sendrecv(&turn, 1, MPI_INT, size, 0, &value, 1, MPI_INT, 0, 0, WORLD, &status);
        }
        CHECK(error && value == (is_sent ? turn : -1), "turn %d got %d", turn, value);
        CHECK(status.MPI_SOURCE == (is_sent ? 0 : MPI_ANY_SOURCE), "turn %d names %d", turn, status.MPI_SOURCE);
    }
}

/* Only `comm` returns errors. */
static void requests_use_their_handler(void) {
    static char data[1 << 20], buffer[2 * sizeof data];
    MPI_Comm comm;
    MPI_Request receive, flush;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    if (rank == 0) {
        MPI_Comm_attach_buffer(comm, buffer, sizeof buffer);
        MPI_Bsend(data, sizeof data, MPI_BYTE, 1, 0, comm);
        MPI_Precv_init(data, 1, 1, MPI_BYTE, 1, 0, comm, MPI_INFO_NULL, &receive);
        MPI_Start(&receive);
    }
    lose_last_rank();
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_ARE_FATAL);
    CHECK(MPI_Parrived(receive, 0, &(int){0}) && MPI_Wait(&receive, MPI_STATUS_IGNORE), "the sender is dead");
    MPI_Comm_iflush_buffer(comm, &flush);
    CHECK(MPI_Wait(&flush, MPI_STATUS_IGNORE), "the receiver is dead");
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
}

/* Rank 0 stops the last rank, and gets its process id. */
static pid_t pause_last_rank(void) {
    int pid = getpid();
    if (rank == size - 1)
        MPI_Send(&pid, 1, MPI_INT, 0, 0, WORLD);
    if (rank == 0) {
        MPI_Recv(&pid, 1, MPI_INT, size - 1, 0, WORLD, MPI_STATUS_IGNORE);
        kill(pid, SIGSTOP);
    }
    return pid;
}

static void wildcard_after_two_losses(void) {
    lose_last_rank();
    pid_t paused = pause_last_rank();
    if (rank == 0) {
        MPIX_Comm_ack_failed(WORLD, size, &(int){0});
        double start = MPI_Wtime();
        int error = MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(class_of(error) == MPIX_ERR_PROC_FAILED && MPI_Wtime() - start < 10, "after %.1f s", MPI_Wtime() - start);
        kill(paused, SIGKILL);
        MPI_Send(NULL, 0, MPI_BYTE, 1, 0, WORLD);
    } else {
        CHECK(!MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE), "both live");
    }
    size--;
}

static void messages_after_a_pause(void) {
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    pid_t paused = pause_last_rank();
    if (rank == size - 1)
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    else
        CHECK(class_of(MPI_Barrier(comm)) == MPIX_ERR_PROC_FAILED, "a member is paused");
    if (rank == 0) {
        kill(paused, SIGCONT);
        sleep(3); /* No call tells when a rank is heard again. */
        MPI_Send(NULL, 0, MPI_BYTE, 1, 0, WORLD);
    }
    int value = rank, other = 1 - rank;
    int error = MPI_Sendrecv_replace(&value, 1, MPI_INT, other, 0, other, 0, comm, MPI_STATUS_IGNORE);
    CHECK(!error && value == other, "error %d", error);
    CHECK(!MPIX_Comm_shrink(comm, &comm), "both live");
}

static void changed_partition(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int bytes = 8; bytes < 1 << 20; bytes *= 16) {
        char *data = calloc(2, bytes);
        MPI_Request request;
        if (rank == 0)
            MPI_Psend_init(data, 2, bytes, MPI_BYTE, 1, 0, WORLD, MPI_INFO_NULL, &request);
        else
            MPI_Precv_init(data, 2, bytes, MPI_BYTE, 0, 0, WORLD, MPI_INFO_NULL, &request);
        MPI_Start(&request);
        if (rank == 0) {
            MPI_Pready(0, request);
            *data = 1;
            MPI_Pready(1, request);
        }
        CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) || rank == 0 || *data == 0, "partitions of %d bytes", bytes);
        MPI_Request_free(&request);
    }
}

/* Rank 0 sends fewer messages in a row than it used to, so they are held for more. It is stopped as soon as they are complete,
 * or else it stays out of the library. Either way rank 1 must get them, and only then lets it go on. */
static void held_sends_leave(void) {
    enum { USUAL = 8, FEWER = 3, HABIT = 20, WAITALL = 0, WAIT, TESTALL, BLOCKING, COMPUTE, ENDINGS };
    sigset_t go_on;
    sigemptyset(&go_on), sigaddset(&go_on, SIGUSR1), sigprocmask(SIG_BLOCK, &go_on, NULL);
    int pid = getpid(), values[USUAL], is_done;
    MPI_Bcast(&pid, 1, MPI_INT, 0, WORLD);
    for (int round = 1; round <= ENDINGS * HABIT; round++) {
        int count = round % HABIT ? USUAL : FEWER, ending = count == USUAL ? WAITALL : round / HABIT - 1;
        MPI_Request requests[USUAL];
        for (int tag = 0; rank == 1 && tag < count; tag++) {
            MPI_Recv(&values[tag], 1, MPI_INT, 0, tag, WORLD, MPI_STATUS_IGNORE);
            CHECK(values[tag] == round + tag, "round %d, tag %d", round, tag);
        }
        if (rank == 1) {
            MPI_Irecv(NULL, 0, MPI_BYTE, 0, USUAL, WORLD, requests);
            if (ending == COMPUTE)
                kill(pid, SIGUSR1);
            /* It may not have stopped yet. */
            while (MPI_Test(requests, &is_done, MPI_STATUS_IGNORE), !is_done)
                if (count == FEWER)
                    kill(pid, SIGCONT);
            MPI_Send(NULL, 0, MPI_BYTE, 0, 0, WORLD);
            continue;
        }
        for (int tag = 0; tag < count; tag++) {
            values[tag] = round + tag;
            requests[tag] = MPI_REQUEST_NULL;
            if (ending == BLOCKING)
                MPI_Send(&values[tag], 1, MPI_INT, 1, tag, WORLD);
            else
                MPI_Isend(&values[tag], 1, MPI_INT, 1, tag, WORLD, &requests[tag]);
        }
        if (ending == WAITALL)
            MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
        for (int tag = 0; ending == WAIT && tag < count; tag++)
            MPI_Wait(&requests[tag], MPI_STATUS_IGNORE);
        for (is_done = ending != TESTALL; !is_done;)
            MPI_Testall(count, requests, &is_done, MPI_STATUSES_IGNORE);
        if (ending == COMPUTE)
            while (sigwaitinfo(&go_on, NULL) < 0) {}
        else if (count == FEWER)
            raise(SIGSTOP);
        MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
        MPI_Sendrecv(NULL, 0, MPI_BYTE, 1, USUAL, NULL, 0, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(columns_beside_steps), CASE(matched_probes_in_a_flood), CASE(cancelled_pair),
                          CASE(held_sends_leave),
                          CASE(pair_with_a_dead_destination), CASE(wildcard_after_two_losses),
                          CASE(messages_after_a_pause), CASE(changed_partition), CASE(requests_use_their_handler)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
