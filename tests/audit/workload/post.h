/* Messages that are cancelled, sent ready, partitioned or swapped in place. Each kind goes once round a ring. */
#pragma once

#include "calls.h"

enum { LETTER_TAG = 1, LAST_TAG, UNWANTED_TAG, LETTERS = 5, PARTITIONS = 4 };

typedef struct {
    const Group *group;
    int to, from;
} Ring;

static int letter_words(uint64_t seed) {
    static const int COUNTS[] = {4, 12, 500, 8192, 8196, MESSAGE_WORDS};
    return COUNTS[seed % 6];
}

static Buffer enter_send(Ring ring, uint64_t seed) {
    Buffer buffer = buffer_new(next_id(), letter_words(seed));
    fill_block(buffer.words, buffer.count, seed, ring.group->rank, ring.to);
    record("enter", "'id':%d,'group':%d,'call':'send','peer':%d,'count':%zu,'seed':%" PRIu64, buffer.id,
           ring.group->name, ring.to, buffer.count, seed);
    return buffer;
}

static int enter_with_peer(const Group *group, const char *call, int peer) {
    int id = next_id();
    record("enter", "'id':%d,'group':%d,'call':'%s','peer':%d", id, group->name, call, peer);
    return id;
}

static Buffer enter_receive(Ring ring, int room) {
    return buffer_new(enter_with_peer(ring.group, "receive", ring.from), room);
}

/* `words` is how many arrived, or 0 for a send. */
static int exit_message(Buffer buffer, int code, int words) {
    int error = record_exit(buffer.id, code, code || !words ? "null" : digest(buffer.words, words));
    buffer_retire(buffer, error);
    return error;
}

/* Whoever still waits for this rank's messages must be let go before this rank waits for its own sends. */
static int revoke_if(const Group *group, int error) {
    if (error) MPIX_Comm_revoke(group->comm);
    return error;
}

static int cancel(MPI_Request *request, int *was_cancelled) {
    MPI_Status status;
    int code = MPI_Cancel(request), waited = MPI_Wait(request, &status);
    *was_cancelled = 0;
    return code ? code : waited ? waited : MPI_Test_cancelled(&status, was_cancelled);
}

static int receive_until_the_last(Ring ring) {
    MPI_Status status = {.MPI_TAG = LETTER_TAG};
    int error = 0, words = 0;
    while (!error && status.MPI_TAG != LAST_TAG) {
        Buffer buffer = enter_receive(ring, MESSAGE_WORDS);
        int code = MPI_Recv(buffer.words, MESSAGE_WORDS, MPI_DOUBLE, ring.from, MPI_ANY_TAG, ring.group->comm, &status);
        if (!code) MPI_Get_count(&status, MPI_DOUBLE, &words);
        error = exit_message(buffer, code, words);
    }
    return error;
}

/* Cancellations race with the receiver, and the record says who won. */
static int post_and_cancel(Ring ring, uint64_t seed) {
    Buffer buffers[LETTERS];
    MPI_Request requests[LETTERS];
    int codes[LETTERS], error = 0, was_cancelled;
    for (int i = 0; i < LETTERS; i++) {
        buffers[i] = enter_send(ring, seed = mix(seed + ring.group->rank));
        codes[i] = (seed >> 8 & 1 ? MPI_Issend : MPI_Isend)(buffers[i].words, buffers[i].count, MPI_DOUBLE, ring.to,
                                                          i + 1 < LETTERS ? LETTER_TAG : LAST_TAG, ring.group->comm,
                                                          &requests[i]);
    }
    for (int i = 0; i + 1 < LETTERS; i++) {
        if (codes[i] || seed >> (16 + i) & 1) continue;
        codes[i] = cancel(&requests[i], &was_cancelled);
        if (was_cancelled) record("cancelled", "'id':%d", buffers[i].id);
    }
    error = revoke_if(ring.group, receive_until_the_last(ring));
    for (int i = 0; i < LETTERS; i++) error |= exit_message(buffers[i], wait_if_started(codes[i], &requests[i]), 0);
    return error;
}

/* Nothing can match these two, so both must be taken back. */
static int cancel_unwanted(Ring ring, uint64_t seed) {
    MPI_Request request;
    int error = 0, was_cancelled = 0;
    for (int sends = 0; sends < 2 && !error; sends++) {
        Buffer buffer = buffer_new(enter_with_peer(ring.group, "unwanted", ring.to), letter_words(seed));
        int code = sends ? MPI_Issend(buffer.words, buffer.count, MPI_DOUBLE, ring.to, UNWANTED_TAG, ring.group->comm, &request)
                         : MPI_Irecv(buffer.words, buffer.count, MPI_DOUBLE, ring.to, 0, ring.group->comm, &request);
        if (seed >> 8 & 1) usleep(200);
        if (!code) code = cancel(&request, &was_cancelled);
        error = record_integer(buffer.id, code, was_cancelled);
        buffer_retire(buffer, error);
    }
    return error;
}

static int send_ready(Group *group, Ring ring, uint64_t seed) {
    MPI_Request request;
    Buffer in = enter_receive(ring, letter_words(seed));
    int code = MPI_Irecv(in.words, in.count, MPI_DOUBLE, ring.from, LETTER_TAG, group->comm, &request);
    int error = revoke_if(group, code) | collective(group, (Collective){.kind = BARRIER});
    if (!error) {
        Buffer out = enter_send(ring, seed);
        error = exit_message(out, MPI_Rsend(out.words, out.count, MPI_DOUBLE, ring.to, LETTER_TAG, group->comm), 0);
    }
    revoke_if(group, error);
    return error | exit_message(in, wait_if_started(code, &request), in.count);
}

static int send_partitioned(Ring ring, uint64_t seed) {
    MPI_Request send = MPI_REQUEST_NULL, receive = MPI_REQUEST_NULL;
    MPI_Comm comm = ring.group->comm;
    Buffer out = enter_send(ring, seed), in = enter_receive(ring, out.count);
    int sent = MPI_Psend_init(out.words, PARTITIONS, out.count / PARTITIONS, MPI_DOUBLE, ring.to, 0, comm, MPI_INFO_NULL, &send);
    int got = MPI_Precv_init(in.words, 2, in.count / 2, MPI_DOUBLE, ring.from, 0, comm, MPI_INFO_NULL, &receive);
    if (!got) got = MPI_Start(&receive);
    if (!sent) sent = MPI_Start(&send);
    for (int i = PARTITIONS - 1; !sent && i >= 0; i--) MPI_Pready(i, send);
    int error = revoke_if(ring.group, exit_message(in, wait_if_started(got, &receive), in.count));
    error |= exit_message(out, wait_if_started(sent, &send), 0);
    if (send != MPI_REQUEST_NULL) MPI_Request_free(&send);
    if (receive != MPI_REQUEST_NULL) MPI_Request_free(&receive);
    return error;
}

static int swap_in_place(Ring ring, uint64_t seed) {
    Buffer buffer = enter_send(ring, seed);
    int receive = enter_with_peer(ring.group, "receive", ring.from);
    int code = MPI_Sendrecv_replace(buffer.words, buffer.count, MPI_DOUBLE, ring.to, LETTER_TAG, ring.from, LETTER_TAG,
                                    ring.group->comm, MPI_STATUS_IGNORE);
    record_exit(receive, code, code ? "null" : digest(buffer.words, buffer.count));
    return exit_message(buffer, code, 0);
}

/* These errors concern this rank alone, so the calls that follow must succeed. */
static void make_local_mistakes(const Group *group) {
    double word = 0;
    int no_rank = MPI_Send(&word, 1, MPI_DOUBLE, group->size, 0, group->comm);
    int no_count = MPI_Recv(&word, -1, MPI_DOUBLE, 0, 0, group->comm, MPI_STATUS_IGNORE);
    record("mistakes", "'refused':%d", no_rank && no_count);
}

/* The wildcard receives come first, and a leg ends with an agreement, so they can take no later message. */
static int post(Group *group, uint64_t seed) {
    if (group->size == 1) return 0;
    int distance = 1 + seed % (group->size - 1), error;
    Ring ring = {group, (group->rank + distance) % group->size, (group->rank + group->size - distance) % group->size};
    if ((seed >> 8) % group->size == (unsigned)group->rank) make_local_mistakes(group);
    if ((error = post_and_cancel(ring, mix(seed + 1))) || (error = cancel_unwanted(ring, mix(seed + 2)))) return error;
    if ((error = send_ready(group, ring, mix(seed + 3))) || (error = send_partitioned(ring, mix(seed + 4)))) return error;
    return swap_in_place(ring, mix(seed + 5));
}
