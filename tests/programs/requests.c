/* Send modes, matched probes, cancelling, and requests of every kind but persistent collectives. */
#include "check.h"

/* Whole; offered; offered with a head between nodes. */
static const int SIZES[] = {0, 8, 3000, 70000, 1 << 20};

static int next(void) {
    return (rank + 1) % size;
}

static int previous(void) {
    return (rank + size - 1) % size;
}

static int bytes_of(const MPI_Status *status) {
    int bytes;
    MPI_Get_count(status, MPI_BYTE, &bytes);
    return bytes;
}

static bool was_cancelled(const MPI_Status *status) {
    int flag;
    MPI_Test_cancelled(status, &flag);
    return flag;
}

static void receive_filled(int bytes, int tag, uint64_t seed) {
    char *in = guarded(bytes);
    MPI_Status status;
    MPI_Recv(in, bytes, MPI_BYTE, previous(), tag, WORLD, &status);
    CHECK(bytes_of(&status) == bytes && is_filled(in, bytes, seed), "%d bytes, tag %d", bytes, tag);
    release(in, bytes);
}

static void buffered(void) {
    enum { BYTES = 200000, CAPACITY = 2 * (BYTES + MPI_BSEND_OVERHEAD) };
    char *out = guarded(BYTES), *buffer = guarded(CAPACITY), *detached;
    int flag, detached_bytes;
    MPI_Request send, flush;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    CHECK(class_of(MPI_Bsend(out, 1, MPI_BYTE, next(), 0, WORLD)) == MPI_ERR_BUFFER, "with no buffer");
    MPI_Buffer_attach(buffer, CAPACITY);
    MPI_Bsend_init(out, BYTES, MPI_BYTE, next(), 0, WORLD, &send);
    for (int round = 0; round < 3; round++) {
        fill(out, BYTES, 2 * round);
        CHECK(MPI_Bsend(out, BYTES, MPI_BYTE, next(), 0, WORLD) == MPI_SUCCESS, "round %d", round);
        fill(out, BYTES, 2 * round + 1);
        CHECK(MPI_Start(&send) == MPI_SUCCESS, "round %d", round);
        MPI_Wait(&send, MPI_STATUS_IGNORE);
        fill(out, BYTES, UNWRITTEN);
        CHECK(class_of(MPI_Bsend(out, BYTES, MPI_BYTE, next(), 0, WORLD)) == MPI_ERR_BUFFER, "when full");
        MPI_Buffer_iflush(&flush);
        MPI_Test(&flush, &flag, MPI_STATUS_IGNORE);
        CHECK(!flag, "flushed before any receive");
        MPI_Barrier(WORLD);
        receive_filled(BYTES, 0, 2 * round);
        receive_filled(BYTES, 0, 2 * round + 1);
        MPI_Wait(&flush, MPI_STATUS_IGNORE);
    }
    MPI_Request_free(&send);

    MPI_Comm_attach_buffer(WORLD, MPI_BUFFER_AUTOMATIC, 0);
    for (int tag = 0; tag < 20; tag++) {
        fill(out, BYTES, tag);
        CHECK(MPI_Bsend(out, BYTES, MPI_BYTE, next(), tag, WORLD) == MPI_SUCCESS, "automatic");
    }
    for (int tag = 20; tag-- > 0;)
        receive_filled(BYTES, tag, tag);
    MPI_Comm_detach_buffer(WORLD, &detached, &detached_bytes);
    CHECK(detached == MPI_BUFFER_AUTOMATIC, "%p", detached);
    MPI_Buffer_detach(&detached, &detached_bytes);
    CHECK(detached == buffer && detached_bytes == CAPACITY, "%d bytes", detached_bytes);
    release(buffer, CAPACITY);
    release(out, BYTES);
}

static void replacing(void) {
    for (size_t index = 0; index < LENGTH(SIZES); index++) {
        int bytes = SIZES[index];
        char *data = guarded(bytes);
        MPI_Request request;
        MPI_Status status;
        fill(data, bytes, rank);
        MPI_Sendrecv_replace(data, bytes, MPI_BYTE, next(), 1, previous(), 1, WORLD, &status);
        CHECK(status.MPI_SOURCE == previous() && is_filled(data, bytes, previous()), "%d bytes", bytes);
        MPI_Isendrecv_replace(data, bytes, MPI_BYTE, previous(), 2, next(), 2, WORLD, &request);
        MPI_Wait(&request, &status);
        CHECK(status.MPI_SOURCE == next() && is_filled(data, bytes, rank), "%d bytes back", bytes);
        release(data, bytes);
    }
}

/* So many that most are still held at their sender when they are probed for, last tag first. */
static void matched(void) {
    enum { MESSAGES = 20000, LONG = 100000 };
    static MPI_Request sends[MESSAGES];
    static MPI_Message messages[MESSAGES];
    static char out[LONG + MESSAGES], in[LONG];
    fill(out, sizeof out, 1);
    for (int tag = 0; tag < MESSAGES; tag++)
        MPI_Issend(out + tag, tag % 500 ? 8 : LONG, MPI_BYTE, next(), tag, WORLD, &sends[tag]);
    MPI_Status status;
    for (int tag = MESSAGES; tag-- > MESSAGES - 600;)
        MPI_Mprobe(MPI_ANY_SOURCE, tag, WORLD, &messages[tag], &status);
    for (int tag = 0; tag < MESSAGES - 600; tag++) {
        MPI_Mprobe(previous(), MPI_ANY_TAG, WORLD, &messages[tag], &status);
        CHECK(status.MPI_TAG == tag, "%d for %d", status.MPI_TAG, tag);
    }
    int flag;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &flag, &status);
    CHECK(!flag, "a matched message was found again");
    for (int tag = 0; tag < MESSAGES; tag++) {
        MPI_Mrecv(in, LONG, MPI_BYTE, &messages[tag], &status);
        CHECK(messages[tag] == MPI_MESSAGE_NULL && bytes_of(&status) == (tag % 500 ? 8 : LONG), "tag %d", tag);
        CHECK(memcmp(in, out + tag, bytes_of(&status)) == 0, "tag %d", tag);
    }
    MPI_Waitall(MESSAGES, sends, MPI_STATUSES_IGNORE);
}

/* Some are offered and the rest held. The others must arrive in order, round the gaps. */
static void cancelled_sends(void) {
    enum { MESSAGES = 9000 };
    static MPI_Request sends[MESSAGES];
    static int numbers[MESSAGES];
    MPI_Status status;
    for (int number = 0; number < MESSAGES; number++) {
        numbers[number] = number;
        MPI_Issend(&numbers[number], 1, MPI_INT, next(), number % 5, WORLD, &sends[number]);
    }
    for (int number = MESSAGES - 1; number >= 0; number -= 3) {
        MPI_Cancel(&sends[number]);
        MPI_Wait(&sends[number], &status);
        CHECK(was_cancelled(&status), "message %d", number);
    }
    MPI_Barrier(WORLD);
    for (int expected = 0, number; expected < MESSAGES; expected += 1 + (expected % 3 == 1)) {
        MPI_Recv(&number, 1, MPI_INT, previous(), MPI_ANY_TAG, WORLD, &status);
        CHECK(number == expected, "%d for %d", number, expected);
    }
    MPI_Waitall(MESSAGES, sends, MPI_STATUSES_IGNORE);
}

/* Either the message is cancelled or it arrives, never both and never neither. */
static void cancelling_races(void) {
    for (int round = 0; round < 400; round++) {
        int bytes = SIZES[round % LENGTH(SIZES)], is_sent, is_coming;
        char *out = guarded(bytes), *in = guarded(bytes);
        MPI_Request send, receive;
        MPI_Status status;
        fill(out, bytes, round);
        MPI_Issend(out, bytes, MPI_BYTE, next(), round, WORLD, &send);
        usleep(mix3(1, round, rank) % 100);
        MPI_Irecv(in, bytes, MPI_BYTE, previous(), round, WORLD, &receive);
        MPI_Cancel(&send);
        MPI_Wait(&send, &status);
        is_sent = !was_cancelled(&status);
        MPI_Sendrecv(&is_sent, 1, MPI_INT, next(), 999, &is_coming, 1, MPI_INT, previous(), 999, WORLD, &status);
        MPI_Cancel(&receive);
        MPI_Wait(&receive, &status);
        CHECK(is_coming != was_cancelled(&status), "round %d", round);
        CHECK(is_filled(in, bytes, is_coming ? round : UNWRITTEN), "round %d", round);
        release(out, bytes);
        release(in, bytes);
    }
}

/* A short send is done as soon as it starts, and has a handle that others share. */
static void finished_sends(void) {
    enum { SENDS = 8 };
    int numbers[SENDS], flag, index, count, indices[2];
    MPI_Request sends[SENDS];
    MPI_Status status, statuses[2];
    for (int number = 0; number < SENDS; number++) {
        numbers[number] = number;
        MPI_Isend(&numbers[number], 1, MPI_INT, next(), 0, WORLD, &sends[number]);
    }
    MPI_Request_get_status(sends[1], &flag, &status);
    CHECK(flag && sends[1] != MPI_REQUEST_NULL, "a look at a send");
    MPI_Cancel(&sends[1]);
    MPI_Wait(&sends[1], &status);
    CHECK(!was_cancelled(&status), "a send that has left was cancelled");
    MPI_Request_free(&sends[2]);
    MPI_Waitsome(2, &sends[3], &count, indices, statuses);
    CHECK(count == 2 && indices[0] == 0 && indices[1] == 1, "%d sends of two", count);
    sends[5] = MPI_Request_fromint(MPI_Request_toint(sends[5]));
    MPI_Testany(SENDS - 1, &sends[1], &index, &flag, &status);
    CHECK(flag && index == 4 && sends[6] != MPI_REQUEST_NULL, "send %d was taken", index);
    MPI_Waitall(SENDS, sends, MPI_STATUSES_IGNORE);
    for (int number = 0, received; number < SENDS; number++) {
        MPI_Recv(&received, 1, MPI_INT, previous(), 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(received == number && sends[number] == MPI_REQUEST_NULL, "message %d", number);
    }
}

/* Whether or not a receive from the same rank is posted, a message of this size must not wait for its own receive,
 * and what arrives must be what the buffer held when the send returned. */
static void stalled_trades(void) {
    enum { BYTES = 40000, ROUNDS = 6, FIRST_STALLED = 3 };
    int partner = (rank ^ 1) < size ? rank ^ 1 : rank;
    char *out = guarded(BYTES), *in = guarded(BYTES);
    for (int round = 0; round < ROUNDS; round++) {
        MPI_Request receive;
        bool stalls = round >= FIRST_STALLED;
        MPI_Irecv(in, stalls ? 0 : BYTES, MPI_BYTE, partner, stalls, WORLD, &receive);
        fill(out, BYTES, rank * ROUNDS + round);
        MPI_Send(out, BYTES, MPI_BYTE, partner, 0, WORLD);
        memset(out, 0, BYTES);
        if (stalls) {
            MPI_Barrier(WORLD);
            MPI_Recv(in, BYTES, MPI_BYTE, partner, 0, WORLD, MPI_STATUS_IGNORE);
            MPI_Send(NULL, 0, MPI_BYTE, partner, 1, WORLD);
        }
        MPI_Wait(&receive, MPI_STATUS_IGNORE);
        CHECK(is_filled(in, BYTES, partner * ROUNDS + round), "round %d", round);
    }
    release(out, BYTES), release(in, BYTES);
}

static void expect_all_inactive(MPI_Request requests[2]) {
    MPI_Status statuses[2];
    int index, flag, done, indices[2];
    MPI_Waitany(2, requests, &index, statuses);
    CHECK(index == MPI_UNDEFINED && statuses->MPI_TAG == MPI_ANY_TAG, "waitany gave %d", index);
    MPI_Testany(2, requests, &index, &flag, statuses);
    CHECK(flag && index == MPI_UNDEFINED, "testany gave %d", index);
    MPI_Waitsome(2, requests, &done, indices, statuses);
    CHECK(done == MPI_UNDEFINED, "waitsome gave %d", done);
    MPI_Testall(2, requests, &flag, statuses);
    CHECK(flag && statuses[1].MPI_SOURCE == MPI_ANY_SOURCE, "testall");
    CHECK(requests[0] != MPI_REQUEST_NULL && requests[1] != MPI_REQUEST_NULL, "a handle is gone");
}

/* Its communicator and its datatype are freed first, and at the end it is freed while active. */
static void persistent(void) {
    enum { COUNT = 30000 };
    static int out[2 * COUNT], in[COUNT];
    MPI_Comm comm;
    MPI_Datatype evens;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Comm_dup(WORLD, &comm);
    MPI_Type_vector(COUNT, 1, 2, MPI_INT, &evens);
    MPI_Type_commit(&evens);
    MPI_Ssend_init(out, 1, evens, next(), 5, comm, &requests[0]);
    MPI_Recv_init(in, COUNT, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, &requests[1]);
    MPI_Type_free(&evens);
    MPI_Comm_free(&comm);
    MPI_Start(&requests[1]);
    MPI_Cancel(&requests[1]);
    MPI_Wait(&requests[1], statuses);
    CHECK(was_cancelled(statuses), "a persistent receive");
    for (int round = 0; round < 5; round++) {
        expect_all_inactive(requests);
        MPI_Barrier(WORLD);
        for (int index = 0; index < COUNT; index++)
            out[2 * index] = round + index;
        MPI_Startall(2, requests);
        if (round == 4)
            MPI_Request_free(&requests[0]);
        for (int flag = 0; !flag;)
            MPI_Request_get_status_all(2, requests, &flag, statuses);
        CHECK(statuses[1].MPI_SOURCE == previous() && in[COUNT - 1] == round + COUNT - 1, "round %d", round);
        MPI_Waitall(2, requests, statuses);
        CHECK(statuses[1].MPI_TAG == 5 && !was_cancelled(&statuses[1]), "round %d", round);
    }
    MPI_Request_free(&requests[1]);
    MPI_Barrier(WORLD);
}

static void previewed_duplicate(void) {
    MPI_Comm comm;
    MPI_Request request;
    MPI_Comm_idup(WORLD, &comm, &request);
    for (int flag = 0; !flag;)
        MPI_Request_get_status(request, &flag, MPI_STATUS_IGNORE);
    MPI_Barrier(comm);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(comm);
    MPI_Comm_free(&comm);
}

/* Two with one tag, which become ready in the other order, and an ordinary message with that tag besides. */
static void partitioned(void) {
    enum { PARTS = 4, PART_BYTES = 50000, BYTES = PARTS * PART_BYTES };
    static char out[2][BYTES], in[2][BYTES];
    MPI_Request sends[2], receives[2];
    MPI_Status status;
    for (int which = 0; which < 2; which++)
        MPI_Psend_init(out[which], PARTS, PART_BYTES, MPI_BYTE, next(), 7, WORLD, MPI_INFO_NULL, &sends[which]);
    for (int which = 0; which < 2; which++)
        MPI_Precv_init(in[which], 2, BYTES / 2, MPI_BYTE, previous(), 7, WORLD, MPI_INFO_NULL, &receives[which]);
    for (int round = 0, flag; round < 3; round++) {
        MPI_Startall(2, receives);
        MPI_Startall(2, sends);
        MPI_Send(NULL, 0, MPI_BYTE, next(), 7, WORLD);
        receive_filled(0, MPI_ANY_TAG, 0);
        for (int which = 2; which-- > 0;) {
            MPI_Parrived(receives[which], 1, &flag);
            CHECK(!flag, "arrived before it was ready");
            MPI_Barrier(WORLD);
            fill(out[which], BYTES, 2 * round + which);
            MPI_Pready(3, sends[which]);
            MPI_Pready_range(0, 2, sends[which]);
            while (!flag)
                MPI_Parrived(receives[which], 1, &flag);
            CHECK(is_filled(in[which], BYTES, 2 * round + which), "round %d", round);
            MPI_Wait(&receives[which], &status);
            CHECK(status.MPI_TAG == 7 && bytes_of(&status) == BYTES, "tag %d", status.MPI_TAG);
        }
        MPI_Waitall(2, sends, MPI_STATUSES_IGNORE);
    }
    for (int which = 0; which < 2; which++) {
        MPI_Request_free(&sends[which]);
        MPI_Request_free(&receives[which]);
    }
}

static int query(void *frees, MPI_Status *status) {
    CHECK(*(int *)frees == 0, "queried after it was freed");
    MPI_Status_set_tag(status, 42);
    return MPI_SUCCESS;
}

static int count_free(void *frees) {
    ++*(int *)frees;
    return MPI_SUCCESS;
}

static void generalized(void) {
    int frees = 0, flag;
    MPI_Request request;
    MPI_Status status;
    MPI_Grequest_start(query, count_free, NULL, &frees, &request);
    MPI_Test(&request, &flag, &status);
    CHECK(!flag, "complete by itself");
    MPI_Grequest_complete(request);
    MPI_Wait(&request, &status);
    CHECK(status.MPI_TAG == 42 && frees == 1, "tag %d, %d frees", status.MPI_TAG, frees);

    MPI_Grequest_start(query, count_free, NULL, &frees, &request);
    MPI_Request copy = request;
    MPI_Request_free(&request);
    CHECK(frees == 1, "freed before it was complete");
    MPI_Grequest_complete(copy);
    CHECK(frees == 2, "%d frees", frees);
}

/* Searching from the top each time would take hours. */
static void taking_many_one_by_one(void) {
    enum { REQUESTS = 1000000 };
    static MPI_Request requests[REQUESTS];
    static int numbers[REQUESTS];
    for (int number = 0; number < REQUESTS; number++)
        MPI_Irecv(&numbers[number], 1, MPI_INT, previous(), 0, WORLD, &requests[number]);
    MPI_Barrier(WORLD);
    for (int number = 0; number < REQUESTS; number++)
        MPI_Send(&number, 1, MPI_INT, next(), 0, WORLD);
    MPI_Sendrecv(NULL, 0, MPI_INT, next(), 0, NULL, 0, MPI_INT, previous(), 0, WORLD, MPI_STATUS_IGNORE);
    for (int taken = 0, index; taken <= REQUESTS; taken++) {
        MPI_Waitany(REQUESTS, requests, &index, MPI_STATUS_IGNORE);
        CHECK(taken < REQUESTS ? numbers[index] == index : index == MPI_UNDEFINED, "request %d", index);
    }
}

/* Looking for each among all the others would take hours. */
static void cancelling_many_sends(void) {
    enum { REQUESTS = 500000 };
    static MPI_Request requests[REQUESTS];
    for (int number = 0; number < REQUESTS; number++)
        MPI_Issend(&rank, 1, MPI_INT, next(), 0, WORLD, &requests[number]);
    for (int number = REQUESTS; number--;)
        MPI_Cancel(&requests[number]);
    for (int number = 0, flag; number < REQUESTS; number++) {
        MPI_Status status;
        MPI_Wait(&requests[number], &status);
        MPI_Test_cancelled(&status, &flag);
        CHECK(flag, "send %d was not cancelled", number);
    }
}

enum { EXCHANGES = 200000 };
static MPI_Request exchanges[EXCHANGES];
static int exchanged[EXCHANGES][2];

static MPI_Comm make_ring(void) {
    MPI_Comm ring;
    MPI_Cart_create(WORLD, 1, &size, (int[]){true}, false, &ring);
    MPI_Comm_set_errhandler(ring, MPI_ERRORS_RETURN);
    return ring;
}

static void start_exchanges(MPI_Comm ring) {
    for (int number = 0; number < EXCHANGES; number++)
        MPI_Ineighbor_allgather(&rank, 1, MPI_INT, exchanged[number], 1, MPI_INT, ring, &exchanges[number]);
}

/* The last rank finalizes instead, once the others have started them all. */
static void failing_many_exchanges(void) {
    MPI_Comm ring = make_ring();
    int count = rank < size - 1 ? EXCHANGES : 0;
    if (count)
        start_exchanges(ring);
    MPI_Barrier(WORLD);
    while (count--)
        CHECK(MPI_Wait(&exchanges[count], MPI_STATUS_IGNORE) != MPI_SUCCESS, "exchange %d succeeded", count);
}

/* The last rank is late. By then a peer is known to have freed a communicator, so each beat looks for any that has left. */
static void many_exchanges_with_a_late_rank(void) {
    MPI_Comm ring = make_ring(), other = make_ring();
    if (rank == 0) {
        CHECK(MPI_Recv(NULL, 0, MPI_INT, 1, 0, other, MPI_STATUS_IGNORE) != MPI_SUCCESS, "nothing was sent");
    }
    MPI_Comm_free(&other);
    MPI_Barrier(WORLD);
    if (rank < size - 1)
        start_exchanges(ring);
    MPI_Barrier(WORLD);
    if (rank == size - 1) {
        usleep(500000);
        start_exchanges(ring);
    }
    CHECK(MPI_Waitall(EXCHANGES, exchanges, MPI_STATUSES_IGNORE) == MPI_SUCCESS, "an exchange failed");
    for (int number = 0; number < EXCHANGES; number++)
        CHECK(exchanged[number][1] == next(), "exchange %d has the wrong block", number);
}

/* The two ends disagree on the size, which MPI forbids. The send covers one partition and a half. */
static void short_partitioned(void) {
    static char out[15], in[30];
    MPI_Request requests[2];
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Psend_init(out, 1, 15, MPI_BYTE, next(), 0, comm, MPI_INFO_NULL, &requests[0]);
    MPI_Precv_init(in, 3, 10, MPI_BYTE, previous(), 0, comm, MPI_INFO_NULL, &requests[1]);
    MPI_Startall(2, requests);
    MPI_Pready(0, requests[0]);
    for (int flag = 0; !flag;)
        CHECK(MPI_Parrived(requests[1], 0, &flag) == MPI_SUCCESS, "the full partition failed");
    for (int partition = 1, flag = 0; partition < 3; partition++) {
        int error = MPI_Parrived(requests[1], partition, &flag);
        CHECK(class_of(error) == MPI_ERR_COUNT && !flag, "partition %d has arrived", partition);
    }
    MPI_Status statuses[2];
    MPI_Waitall(2, requests, statuses);
    CHECK(bytes_of(&statuses[1]) == 15, "the status hides that it was short");
    MPI_Request_free(&requests[0]);
    MPI_Request_free(&requests[1]);
    MPI_Comm_free(&comm);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(buffered),        CASE(replacing),           CASE(matched),
                          CASE(cancelled_sends), CASE(cancelling_races),    CASE(persistent),
                          CASE(partitioned),     CASE(previewed_duplicate), CASE(generalized),
                          CASE(finished_sends),  CASE(stalled_trades),      CASE(short_partitioned),
                          CASE(taking_many_one_by_one), CASE(cancelling_many_sends),
                          CASE(failing_many_exchanges), CASE(many_exchanges_with_a_late_rank)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
