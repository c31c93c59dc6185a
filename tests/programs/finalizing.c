/* MPI_Finalize fails if a rank or a message was lost, unless the program has recovered from that. */
#include "check.h"

#include <signal.h>

enum { LONG_BYTES = 1 << 20 };

static char data[LONG_BYTES];

/* The last rank dies, once all have come this far. */
static void lose_last_rank(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank == --size)
        usleep(200000), raise(SIGKILL);
}

static void await_death(MPI_Comm comm) {
    CHECK(class_of(MPI_Barrier(comm)) == MPIX_ERR_PROC_FAILED, "a barrier with a dead rank");
}

static void shrink(MPI_Comm comm) {
    MPI_Comm survivors;
    CHECK(MPIX_Comm_shrink(comm, &survivors) == MPI_SUCCESS, "cannot shrink");
}

static void unnoticed_death(void) {
    lose_last_rank();
    finalize_class = MPIX_ERR_PROC_FAILED;
}

/* The handlers are the default ones. The last rank gives itself the signal in the argument. */
static void fatal_loss(void) {
    MPI_Barrier(WORLD);
    if (rank == size - 1)
        usleep(200000), raise(argument);
}

/* The launcher sees no failure of the last rank, as when its node is lost. The others ignore the error, as mpi4py does. */
static void ignored_loss(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank == size - 1)
        usleep(200000), _exit(0);
    MPI_Finalize();
    printf("unflushed");
    exit(0);
}

static void agreed_only(void) {
    int flag = 1;
    unnoticed_death();
    CHECK(class_of(MPIX_Comm_agree(WORLD, &flag)) == MPIX_ERR_PROC_FAILED, "the death is unacknowledged");
}

static void count_error(MPI_Comm *comm, int *code, ...) {
    static int calls;
    int ignored;
    CHECK(++calls == 1 && class_of(*code) == MPIX_ERR_PROC_FAILED, "call %d, with code %d", calls, *code);
    MPI_Comm_rank(*comm, &ignored);
    finalize_class = MPIX_ERR_PROC_FAILED;
}

static void own_handler(void) {
    MPI_Errhandler handler;
    lose_last_rank();
    MPI_Comm_create_errhandler(count_error, &handler);
    MPI_Comm_set_errhandler(WORLD, handler);
    finalize_class = MPI_ERR_UNKNOWN; /* until the handler has been called */
}

/* As a master does, whose workers never hear of the death. */
static void acknowledged_by_one(void) {
    int acknowledged;
    lose_last_rank();
    if (rank == 0) {
        MPI_Recv(NULL, 0, MPI_INT, size, 0, WORLD, MPI_STATUS_IGNORE);
        MPIX_Comm_ack_failed(WORLD, 1, &acknowledged);
    }
}

/* Rank 0 is in MPI_Finalize all the while. */
static void shrunk_by_others(void) {
    MPI_Comm others;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(WORLD, rank > 0, 0, &others);
    lose_last_rank();
    if (rank > 0)
        await_death(others), shrink(others);
}

static void death_after_a_shrink(void) {
    lose_last_rank();
    await_death(WORLD), shrink(WORLD);
    if (rank == --size)
        raise(SIGKILL);
    finalize_class = MPIX_ERR_PROC_FAILED;
}

static MPI_Comm duplicate(void) {
    MPI_Comm copy;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_dup(WORLD, &copy);
    return copy;
}

static void revoke_together(MPI_Comm comm) { MPI_Barrier(WORLD), MPIX_Comm_revoke(comm); }

static void send_freed(MPI_Comm comm, int to) {
    MPI_Request send;
    MPI_Isend(data, LONG_BYTES, MPI_BYTE, to, 0, comm, &send);
    MPI_Request_free(&send);
}

/* The argument says whether the receive has failed before it is freed. */
static void freed_receive(void) {
    MPI_Comm comm = duplicate();
    MPI_Request receive;
    MPI_Irecv(data, 1, MPI_BYTE, (rank + 1) % size, 0, comm, &receive);
    if (argument)
        revoke_together(comm), MPI_Request_free(&receive);
    else
        MPI_Request_free(&receive), revoke_together(comm);
    finalize_class = MPIX_ERR_REVOKED;
}

/* The argument says whether the message has arrived before the receive is freed. */
static void truncated_freed_receive(void) {
    MPI_Comm comm = duplicate();
    MPI_Request receive;
    MPI_Irecv(data, 1, MPI_BYTE, (rank + 1) % size, 0, comm, &receive);
    if (!argument)
        MPI_Request_free(&receive);
    MPI_Barrier(comm);
    MPI_Ssend("tide", 4, MPI_BYTE, (rank + size - 1) % size, 0, comm);
    MPI_Barrier(comm);
    if (argument)
        MPI_Request_free(&receive);
    finalize_class = MPI_ERR_ARG;
}

static void unreceived_freed_send(void) {
    MPI_Comm comm = duplicate();
    if (rank == 0)
        send_freed(comm, 1), finalize_class = MPIX_ERR_PROC_FAILED;
    shrink(WORLD); /* This has nothing to do with the message. */
}

/* One send is to the dead rank, one is revoked, and one is left behind in the communicator that is shrunk. */
static void freed_sends_before_a_shrink(void) {
    MPI_Comm revoked = duplicate(), untouched = duplicate();
    int next = (rank + 1) % (size - 1);
    send_freed(untouched, size - 1), send_freed(revoked, next), send_freed(WORLD, next);
    lose_last_rank();
    await_death(WORLD), MPIX_Comm_revoke(revoked), shrink(WORLD);
}

enum { FREE_THEN_SHRINK, SHRINK_THEN_FREE, KEEP, FREE_WHILE_SOUND };

/* Nobody revokes the duplicate, in which buffered sends wait for a survivor and for the rank that dies. */
static void sends_left_in_a_duplicate(void) {
    MPI_Comm comm = duplicate();
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    for (int to = 1; rank == 0 && to < size; to++)
        MPI_Bsend(data, LONG_BYTES, MPI_BYTE, to, 0, comm);
    if (argument == FREE_WHILE_SOUND)
        MPI_Comm_free(&comm);
    lose_last_rank();
    await_death(argument == FREE_WHILE_SOUND ? WORLD : comm);
    if (argument == FREE_THEN_SHRINK)
        MPI_Comm_free(&comm);
    shrink(WORLD);
    if (argument == SHRINK_THEN_FREE)
        MPI_Comm_free(&comm);
    if (rank == 0 && argument >= KEEP)
        finalize_class = MPIX_ERR_PROC_FAILED;
}

/* Rank 0 gives up on rank 1, which then wakes and sends. That send completes at once, and is never received. */
static void send_after_a_silence(void) {
    int pid = getpid();
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Bcast(&pid, 1, MPI_INT, 1, WORLD);
    if (rank == 1) {
        usleep(200000), raise(SIGSTOP);
        CHECK(MPI_Send(data, 1, MPI_BYTE, 0, 0, WORLD) == MPI_SUCCESS, "the send did not complete");
    } else {
        CHECK(MPI_Recv(data, 1, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS, "rank 1 is stopped");
        kill(pid, SIGCONT);
        sleep(2); /* until it is no longer silent */
        finalize_class = MPIX_ERR_PROC_FAILED;
    }
}

/* Each buffer reports its own error, once. The argument says whether the program then recovers. */
static void buffered_sends(void) {
    MPI_Comm own = duplicate(), shared = duplicate(), sound = duplicate();
    void *address;
    int bytes;
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    MPI_Comm_attach_buffer(own, MPI_BUFFER_AUTOMATIC, 0);
    MPI_Comm_attach_buffer(sound, MPI_BUFFER_AUTOMATIC, 0);
    MPI_Bsend(data, LONG_BYTES, MPI_BYTE, (rank + 1) % size, 0, own);
    MPI_Bsend(data, LONG_BYTES, MPI_BYTE, (rank + 1) % size, 0, shared);
    revoke_together(own), revoke_together(shared);
    CHECK(MPI_Comm_flush_buffer(sound) == MPI_SUCCESS, "this buffer has lost nothing");
    CHECK(class_of(MPI_Comm_flush_buffer(own)) == MPIX_ERR_REVOKED, "a flush confirmed a lost message");
    CHECK(MPI_Comm_flush_buffer(own) == MPI_SUCCESS, "the error came twice");
    CHECK(class_of(MPI_Buffer_detach(&address, &bytes)) == MPIX_ERR_REVOKED, "a detach confirmed a lost message");
    CHECK(MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0) == MPI_SUCCESS, "the old buffer is still attached");
    if (argument)
        shrink(WORLD);
    else
        finalize_class = MPIX_ERR_REVOKED;
}

/* They are short enough to go eagerly, but there is credit for only some. */
static void short_buffered_sends(void) {
    MPI_Comm comm = duplicate();
    void *address;
    int bytes;
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    for (int message = 0; message < 40; message++)
        MPI_Bsend(data, 64 << 10, MPI_BYTE, (rank + 1) % size, 0, comm);
    revoke_together(comm);
    CHECK(class_of(MPI_Buffer_detach(&address, &bytes)) == MPIX_ERR_REVOKED, "a detach confirmed lost messages");
    shrink(WORLD);
}

/* They exceed the 4 MiB in which standard sends may wait. */
static void send_behind_buffered_sends(void) {
    enum { MESSAGES = 6000, BYTES = 1000 };
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    for (int message = 0; message < MESSAGES; message++)
        MPI_Bsend(data, BYTES, MPI_BYTE, rank ^ 1, 0, WORLD);
    MPI_Send(data, BYTES, MPI_BYTE, rank ^ 1, 0, WORLD);
    for (int message = 0; message <= MESSAGES; message++)
        MPI_Recv(data, BYTES, MPI_BYTE, rank ^ 1, 0, WORLD, MPI_STATUS_IGNORE);
}

/* The buffer has room for `argument` of them, and the receiver has credit for only some. */
static void detach_before_receiving(void) {
    enum { MESSAGES = 60, BYTES = 60000 };
    int room = argument * (BYTES + MPI_BSEND_OVERHEAD);
    void *buffer = malloc(room);
    MPI_Buffer_attach(buffer, room);
    for (int message = 0; message < MESSAGES; message++)
        MPI_Bsend(memset(data, message, BYTES), BYTES, MPI_BYTE, rank ^ 1, 0, WORLD);
    MPI_Buffer_detach(&buffer, &room);
    for (int message = 0; message < MESSAGES; message++) {
        MPI_Recv(data, BYTES, MPI_BYTE, rank ^ 1, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(data[0] == message && !memcmp(data, data + 1, BYTES - 1), "message %d is wrong", message);
    }
}

static int fail_to_save(MPI_Comm comm, int key, void *value, void *context) {
    (void)comm, (void)key, (void)value, (void)context;
    return MPI_ERR_IO;
}

static void failed_callback(void) {
    int key;
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, fail_to_save, &key, NULL);
    if (rank == 1)
        MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL), finalize_class = MPI_ERR_IO;
}

int main(int argc, char **argv) {
    static const Case cases[] = {
        CASE(unnoticed_death), CASE(fatal_loss), CASE(agreed_only), CASE(own_handler), CASE(acknowledged_by_one),
        CASE(shrunk_by_others), CASE(death_after_a_shrink), CASE(freed_receive), CASE(unreceived_freed_send),
        CASE(freed_sends_before_a_shrink), CASE(buffered_sends), CASE(ignored_loss), CASE(truncated_freed_receive),
        CASE(sends_left_in_a_duplicate), CASE(send_after_a_silence), CASE(short_buffered_sends), CASE(failed_callback),
        CASE(send_behind_buffered_sends), CASE(detach_before_receiving),
    };
    return run_case(argc, argv, cases, LENGTH(cases));
}
