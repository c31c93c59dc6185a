/* Point to point. Most cases run round a ring, so one layout tests both a node's inside and the network. */
#include "check.h"

#define NEXT ((rank + 1) % size)
#define PREVIOUS ((rank + size - 1) % size)

static const int BYTES[] = {0,    1,    7,    8,     63,    64,    65,     1000,    4095,   4096,
                            4097, 8192, 8193, 16384, 65535, 65537, 262144, 1048577, 9000011};

static void check_status(const MPI_Status *status, int source, int tag, int bytes) {
    int count;
    MPI_Get_count(status, MPI_BYTE, &count);
    CHECK(status->MPI_SOURCE == source && status->MPI_TAG == tag && count == bytes,
          "%d bytes with tag %d from %d, not %d with tag %d from %d", count, status->MPI_TAG,
          status->MPI_SOURCE, bytes, tag, source);
}

/* A send in flight. Its contents follow from its sender and a serial number. */
typedef struct {
    char *data;
    int bytes;
    MPI_Request request;
} Letter;

static Letter post(int to, int tag, int bytes, uint64_t serial, MPI_Comm comm) {
    Letter letter = {guarded(bytes), bytes, MPI_REQUEST_NULL};
    fill(letter.data, bytes, mix3(serial, rank, to));
    MPI_Isend(letter.data, bytes, MPI_BYTE, to, tag, comm, &letter.request);
    return letter;
}

/* Spoils the data as soon as that is allowed, in case the library still reads it. */
static void see_off(Letter *letters, int count) {
    for (int i = 0; i < count; i++) {
        MPI_Wait(&letters[i].request, MPI_STATUS_IGNORE);
        explicit_bzero(letters[i].data, letters[i].bytes);
        release(letters[i].data, letters[i].bytes);
    }
}

static void check_contents(const char *data, int from, int bytes, uint64_t serial) {
    CHECK(is_filled(data, bytes, mix3(serial, from, rank)), "message %lu from %d, of %d bytes", serial, from,
          bytes);
}

static void expect(int from, int asked_tag, int tag, int bytes, uint64_t serial, MPI_Comm comm) {
    enum { ROOM_BYTES = 24 };
    char *data = guarded(bytes + ROOM_BYTES);
    fill(data + bytes, ROOM_BYTES, UNWRITTEN);
    MPI_Status status;
    MPI_Recv(data, bytes + ROOM_BYTES, MPI_BYTE, from, asked_tag, comm, &status);
    check_status(&status, from, tag, bytes);
    check_contents(data, from, bytes, serial);
    CHECK(is_filled(data + bytes, ROOM_BYTES, UNWRITTEN), "written beyond a message of %d bytes", bytes);
    release(data, bytes + ROOM_BYTES);
}

static void send_first(int distance, int bytes) {
    Letter letter = post((rank + distance) % size, 1, bytes, bytes, WORLD);
    MPI_Barrier(WORLD);
    expect((rank + size - distance) % size, 1, 1, bytes, bytes, WORLD);
    see_off(&letter, 1);
}

static void receive_first(int distance, int bytes) {
    int from = (rank + size - distance) % size;
    char *data = guarded(bytes);
    MPI_Request request;
    MPI_Status status;
    MPI_Irecv(data, bytes, MPI_BYTE, from, 2, WORLD, &request);
    MPI_Barrier(WORLD);
    Letter letter = post((rank + distance) % size, 2, bytes, ~bytes, WORLD);
    see_off(&letter, 1);
    for (int done = false; !done;)
        MPI_Test(&request, &done, &status);
    check_status(&status, from, 2, bytes);
    check_contents(data, from, bytes, ~bytes);
    release(data, bytes);
}

/* Between every pair of ranks. At distance 0 a rank writes to itself. */
static void sizes(void) {
    for (int distance = 0; distance < size; distance++) {
        for (size_t i = 0; i < LENGTH(BYTES); i++) {
            send_first(distance, BYTES[i]);
            receive_first(distance, BYTES[i]);
        }
    }
}

static void tags(void) {
    enum { COUNT = 4 };
    static const int TAGS[COUNT] = {0, 1, 32767, 77};
    Letter letters[COUNT];
    for (int i = 0; i < COUNT; i++)
        letters[i] = post(NEXT, TAGS[i], 100, i, WORLD);
    expect(PREVIOUS, TAGS[2], TAGS[2], 100, 2, WORLD);
    expect(PREVIOUS, MPI_ANY_TAG, TAGS[0], 100, 0, WORLD);
    expect(PREVIOUS, TAGS[3], TAGS[3], 100, 3, WORLD);
    expect(PREVIOUS, MPI_ANY_TAG, TAGS[1], 100, 1, WORLD);
    see_off(letters, COUNT);
}

static void communicators_keep_apart(void) {
    MPI_Comm copy;
    MPI_Comm_dup(WORLD, &copy);
    Letter letters[] = {post(NEXT, 5, 10, 0, copy), post(NEXT, 5, 20, 1, WORLD)};
    expect(PREVIOUS, MPI_ANY_TAG, 5, 20, 1, WORLD);
    expect(PREVIOUS, MPI_ANY_TAG, 5, 10, 0, copy);
    see_off(letters, LENGTH(letters));
    MPI_Comm_free(&copy);
}

/* Small messages follow large ones with the same tag, and must not overtake them. */
static void ordering(void) {
    enum { COUNT = LENGTH(BYTES) };
    Letter letters[COUNT];
    for (int i = 0; i < COUNT; i++)
        letters[i] = post(NEXT, 0, BYTES[i * 7 % COUNT], i, WORLD);
    for (int i = 0; i < COUNT; i++)
        expect(PREVIOUS, i % 2 ? 0 : MPI_ANY_TAG, 0, BYTES[i * 7 % COUNT], i, WORLD);
    see_off(letters, COUNT);
}

/* Every receive could match every message, so they must pair off in the order of posting. */
static void wildcards(void) {
    enum { COUNT = 40 };
    int got[COUNT];
    MPI_Request requests[COUNT];
    MPI_Status statuses[COUNT];
    for (int i = 0; i < COUNT; i++)
        MPI_Irecv(&got[i], 1, MPI_INT, i & 1 ? MPI_ANY_SOURCE : PREVIOUS, i & 2 ? MPI_ANY_TAG : 9, WORLD,
                  &requests[i]);
    for (int i = 0; i < COUNT; i++)
        MPI_Send(&i, 1, MPI_INT, NEXT, 9, WORLD);
    MPI_Waitall(COUNT, requests, statuses);
    for (int i = 0; i < COUNT; i++) {
        check_status(&statuses[i], PREVIOUS, 9, sizeof(int));
        CHECK(got[i] == i, "receive %d got message %d", i, got[i]);
    }
}

static void null_process(void) {
    int sent = 1, got = 2;
    MPI_Status status;
    MPI_Sendrecv(&sent, 1, MPI_INT, MPI_PROC_NULL, 0, &got, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD, &status);
    check_status(&status, MPI_PROC_NULL, MPI_ANY_TAG, 0);
    CHECK(got == 2, "nobody sent %d", got);
}

/* The error is the receiver's alone, and the next message is unharmed. */
static void truncation(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (size_t i = 1; i < LENGTH(BYTES); i++) {
        Letter letters[] = {post(NEXT, 0, BYTES[i], i, WORLD), post(NEXT, 0, 8, 0, WORLD)};
        int room = BYTES[i] / 2;
        char *data = guarded(room);
        int error = MPI_Recv(data, room, MPI_BYTE, PREVIOUS, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(class_of(error) == MPI_ERR_TRUNCATE, "class %d for %d bytes", class_of(error), BYTES[i]);
        release(data, room);
        expect(PREVIOUS, 0, 0, 8, 0, WORLD);
        CHECK(MPI_Wait(&letters[0].request, MPI_STATUS_IGNORE) == MPI_SUCCESS, "the sender got an error");
        see_off(letters, LENGTH(letters));
    }
    CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the group was closed");
}

/* Not strictly legal, but many real programs do it. */
static void blocking_sends_before_receives(void) {
    enum { COUNT = 50, SMALL_BYTES = 2000 };
    char data[SMALL_BYTES];
    for (int i = 0; i < COUNT; i++) {
        fill(data, SMALL_BYTES, mix3(i, rank, NEXT));
        MPI_Send(data, SMALL_BYTES, MPI_BYTE, NEXT, 0, WORLD);
    }
    for (int i = 0; i < COUNT; i++)
        expect(PREVIOUS, 0, 0, SMALL_BYTES, i, WORLD);
}

/* Far more than any bounded buffer holds, and rank 0 wants each sender's last message first. */
static void thousands_in_reverse(void) {
    enum { COUNT = 3000, MOST_BYTES = 12000 };
    static Letter letters[COUNT];
    for (int i = 0; i < COUNT; i++)
        letters[i] = post(0, i, mix(i, rank) % MOST_BYTES, i, WORLD);
    MPI_Barrier(WORLD);
    for (int i = COUNT - 1; i >= 0 && rank == 0; i--)
        for (int from = 0; from < size; from++)
            expect(from, i, i, mix(i, from) % MOST_BYTES, i, WORLD);
    see_off(letters, COUNT);
}

/* The stress: in each round every rank sends a burst to every rank, and receives with random patterns. The
 * receiver can work out every message, so it knows which one a pattern must match from each sender. */
enum { BURST = 24, STRESS_TAGS = 4, STRESS_BITS = 18 };

static int stress_tag(uint64_t serial, int from, int to) {
    return mix(mix3(serial, from, to), 1) % STRESS_TAGS;
}

static int stress_bytes(uint64_t serial, int from, int to) {
    uint64_t hash = mix3(serial, from, to);
    return mix(hash, 2) % (2 << mix(hash, 3) % STRESS_BITS);
}

static int first_unreceived(const bool received[BURST], uint64_t base, int from, int tag) {
    int i = 0;
    while (i < BURST && (received[i] || (tag != MPI_ANY_TAG && stress_tag(base + i, from, rank) != tag)))
        i++;
    return i;
}

static void receive_one(bool received[][BURST], uint64_t base, uint64_t dice) {
    static char data[1 << STRESS_BITS];
    int slot = mix(dice, 0) % (size * BURST);
    while (received[slot / BURST][slot % BURST])
        slot = (slot + 1) % (size * BURST);
    int source = dice & 1 ? MPI_ANY_SOURCE : slot / BURST;
    int tag = dice & 2 ? MPI_ANY_TAG : stress_tag(base + slot % BURST, slot / BURST, rank);

    MPI_Status status;
    MPI_Recv(data, sizeof data, MPI_BYTE, source, tag, WORLD, &status);
    int from = source == MPI_ANY_SOURCE ? status.MPI_SOURCE : source;
    int i = first_unreceived(received[from], base, from, tag);
    CHECK(i < BURST, "a message too many from %d", from);
    check_status(&status, from, stress_tag(base + i, from, rank), stress_bytes(base + i, from, rank));
    check_contents(data, from, stress_bytes(base + i, from, rank), base + i);
    received[from][i] = true;
}

static void stress(void) {
    for (uint64_t base = 0; base < (uint64_t)argument * BURST; base += BURST) {
        Letter letters[size * BURST];
        bool received[size][BURST];
        memset(received, 0, sizeof received);
        for (int slot = 0; slot < size * BURST; slot++) {
            uint64_t serial = base + slot / size;
            int to = (rank + slot) % size;
            letters[slot] =
                post(to, stress_tag(serial, rank, to), stress_bytes(serial, rank, to), serial, WORLD);
        }
        for (int i = 0; i < size * BURST; i++)
            receive_one(received, base, mix3(base, rank, i));
        see_off(letters, size * BURST);
        MPI_Barrier(WORLD);
    }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(sizes),
                                 CASE(tags),
                                 CASE(communicators_keep_apart),
                                 CASE(ordering),
                                 CASE(wildcards),
                                 CASE(null_process),
                                 CASE(truncation),
                                 CASE(blocking_sends_before_receives),
                                 CASE(thousands_in_reverse),
                                 CASE(stress)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
