/* Rank 0 starts a send, and only when it says so does the last rank receive it. The argument is the length in bytes. */
#include "check.h"

enum { STANDARD, SYNCHRONOUS, PERSISTENT, PARTITIONED, PAIRED, STRIDED, NEIGHBOURS, KINDS };

static MPI_Comm mail;
static MPI_Datatype gaps;

static MPI_Request start_send(int kind, char *data, int bytes, int to) {
    MPI_Request request;
    if (kind == STANDARD)
        MPI_Isend(data, bytes, MPI_BYTE, to, kind, mail, &request);
    else if (kind == SYNCHRONOUS)
        MPI_Issend(data, bytes, MPI_BYTE, to, kind, mail, &request);
    else if (kind == PAIRED)
        MPI_Isendrecv(data, bytes, MPI_BYTE, to, kind, NULL, 0, MPI_BYTE, MPI_PROC_NULL, 0, mail, &request);
    else if (kind == STRIDED)
        MPI_Issend(data, bytes, gaps, to, kind, mail, &request);
    else if (kind == PERSISTENT)
        MPI_Ssend_init(data, bytes, MPI_BYTE, to, kind, mail, &request);
    else if (kind == PARTITIONED)
        MPI_Psend_init(data, 2, bytes / 2, MPI_BYTE, to, kind, mail, MPI_INFO_NULL, &request);
    else
        MPI_Ineighbor_allgather(data, bytes, MPI_BYTE, NULL, bytes, MPI_BYTE, mail, &request);
    if (kind == PERSISTENT || kind == PARTITIONED) {
        /* A program may write until the request starts, and to a partition until it is ready. */
        data[0] ^= 1, MPI_Start(&request);
        if (kind == PARTITIONED)
            MPI_Pready(0, request), data[bytes - 1] ^= 1, MPI_Pready(1, request);
    }
    return request;
}

static int receive(int kind, char *space, int bytes) {
    MPI_Request request;
    if (kind == PARTITIONED)
        MPI_Precv_init(space, 1, bytes, MPI_BYTE, 0, kind, mail, MPI_INFO_NULL, &request), MPI_Start(&request);
    else if (kind == NEIGHBOURS)
        MPI_Ineighbor_allgather(NULL, bytes, MPI_BYTE, space, bytes, MPI_BYTE, mail, &request);
    else
        MPI_Irecv(space, bytes, kind == STRIDED ? gaps : MPI_BYTE, 0, kind, mail, &request);
    return MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void prepare(void) {
    int first = 0, last = size - 1;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Dist_graph_create_adjacent(WORLD, rank == last, &first, MPI_UNWEIGHTED, rank == first, &last, MPI_UNWEIGHTED,
                                   MPI_INFO_NULL, 0, &mail);
    MPI_Type_create_resized(MPI_BYTE, 0, 2, &gaps), MPI_Type_commit(&gaps);
}

/* Rank 0 changes the last byte of each message if it `spoils`, which MPI forbids, and otherwise only a gap in its datatype. */
static void send_every_kind(bool spoils) {
    int bytes = argument;
    char *data = malloc(2 * bytes), *space = malloc(2 * bytes), *expected = malloc(2 * bytes);
    prepare();
    for (int kind = 0; kind < (size > 1 ? KINDS : NEIGHBOURS); kind++) {
        int stride = kind == STRIDED ? 2 : 1;
        MPI_Request request = MPI_REQUEST_NULL;
        fill(data, 2 * bytes, kind), fill(expected, 2 * bytes, kind);
        expected[0] ^= kind == PERSISTENT || kind == PARTITIONED, expected[bytes - 1] ^= kind == PARTITIONED;
        if (rank == 0) {
            request = start_send(kind, data, bytes, size - 1);
            data[(bytes - 1) * stride] ^= spoils, data[1] ^= kind == STRIDED;
        }
        MPI_Barrier(WORLD);
        if (rank == size - 1) {
            char text[MPI_MAX_ERROR_STRING];
            int code = receive(kind, space, bytes);
            MPI_Error_string(code, text, &(int){0});
            CHECK(!code || (spoils && strstr(text, "rank 0 on node")), "kind %d: %s", kind, text);
            for (int at = 0; !code && at < bytes * stride; at += stride)
                CHECK(space[at] == expected[at], "kind %d succeeded, and byte %d is wrong", kind, at);
        }
        int code = MPI_Wait(&request, MPI_STATUS_IGNORE);
        CHECK(!code || (spoils && kind == NEIGHBOURS), "the send of kind %d failed", kind);
    }
}

static void changed(void) { send_every_kind(true); }
static void intact(void) { send_every_kind(false); }

/* So many short sends that the last have neither left nor been copied. Every second one is changed. */
static void flood(void) {
    enum { MESSAGES = 1000, BYTES = 8000 };
    static char data[MESSAGES][BYTES];
    static MPI_Request requests[MESSAGES];
    int refused = 0;
    prepare();
    for (int index = 0; rank == 0 && index < MESSAGES; index++) {
        fill(data[index], BYTES, index);
        MPI_Isend(data[index], BYTES, MPI_BYTE, 1, 0, mail, &requests[index]);
        data[index][0] ^= index % 2;
    }
    MPI_Barrier(WORLD);
    for (int index = 0; rank == 1 && index < MESSAGES; index++) {
        int code = MPI_Recv(data[0], BYTES, MPI_BYTE, 0, 0, mail, MPI_STATUS_IGNORE);
        CHECK(code ? index % 2 : is_filled(data[0], BYTES, index), "message %d ended with code %d", index, code);
        refused += code != MPI_SUCCESS;
    }
    CHECK(rank == 0 ? !MPI_Waitall(MESSAGES, requests, MPI_STATUSES_IGNORE) : refused, "it was not staged");
}

/* MPI forbids this too, but programs do discard messages so. */
static void one_space(void) {
    enum { MESSAGES = 4 };
    int bytes = argument;
    char *data = malloc(MESSAGES * bytes);
    MPI_Request requests[MESSAGES];
    fill(data, MESSAGES * bytes, rank);
    for (int index = 0; index < MESSAGES; index++)
        rank == 0 ? MPI_Issend(data + index * bytes, bytes, MPI_BYTE, 1, index, WORLD, &requests[index])
                  : MPI_Irecv(data, bytes, MPI_BYTE, 0, index, WORLD, &requests[index]);
    MPI_Waitall(MESSAGES, requests, MPI_STATUSES_IGNORE);
}

/* Rank 0 keeps storing in the buffer while the library sends it. Only that receive may fail. */
static void changed_while_it_leaves(void) {
    enum { BYTES = 4 << 20, ROUNDS = 20 };
    static volatile char data[BYTES];
    MPI_Request request;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int round = 0; round < ROUNDS; round++) {
        if (rank == 0) {
            MPI_Isend((char *)data, BYTES, MPI_BYTE, 1, 0, WORLD, &request);
            for (double end = MPI_Wtime() + 0.1; MPI_Wtime() < end;)
                for (int at = 0; at < BYTES; at += 4096)
                    data[at]++;
            CHECK(!MPI_Wait(&request, MPI_STATUS_IGNORE), "the send of round %d", round);
        } else {
            MPI_Recv((char *)data, BYTES, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
        }
        CHECK(!MPI_Barrier(WORLD), "round %d closed the communicator", round);
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(changed), CASE(intact), CASE(flood), CASE(one_space), CASE(changed_while_it_leaves)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
