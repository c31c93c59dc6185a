/* The wide repertoire's messages: every way to send and to receive, on scattered data, around the size of a head. */
#pragma once

#include "layout.h"

enum { HEAD_WORDS = 8192 };
typedef enum { STANDARD, SYNCHRONOUS, BUFFERED, PERSISTENT_SEND, SEND_WAYS } SendWay;
typedef enum { RECEIVE, PROBE, MATCHED, POLLED, PERSISTENT_RECEIVE, WILDCARD, RECEIVE_WAYS } ReceiveWay;

typedef struct {
    Layout layout;
    MPI_Datatype type;
    MPI_Request request;
    int code;
} Message;

static int message_words(uint64_t seed) {
    static const int COUNTS[] = {0, 9, 500, HEAD_WORDS, HEAD_WORDS + 1, 20000, 40000, 150000};
    return COUNTS[seed % 8];
}

static void message_new(Message *message, int sender, int words, uint64_t random) {
    *message = (Message){.layout.shape = shape_draw(random), .request = MPI_REQUEST_NULL};
    layout_add(&message->layout, sender, 0, words);
    layout_allocate(&message->layout, next_id(), false);
    message->type = block_type(message->layout.shape, words);
}

static int message_end(Message *message, bool has_result) {
    const char *result = layout_drain(&message->layout);
    int error = record_exit(message->layout.buffer.id, message->code, has_result && !message->code ? result : "null");
    if (message->request != MPI_REQUEST_NULL) MPI_Request_free(&message->request);
    MPI_Type_free(&message->type);
    buffer_retire(message->layout.buffer, error);
    return error;
}

static int start_if_made(int code, MPI_Request *request) { return code == MPI_SUCCESS ? MPI_Start(request) : code; }

static void send_start(const Group *group, Message *m, int to, int tag, uint64_t seed) {
    uint64_t random = mix(seed + group->rank);
    SendWay way = (random >> 8) % SEND_WAYS;
    message_new(m, group->rank, message_words(seed), random);
    layout_fill(&m->layout, 0, to, seed, false);
    record("enter", "'id':%d,'group':%d,'call':'send','way':%d,'peer':%d,'count':%d,'seed':%" PRIu64,
           m->layout.buffer.id, group->name, way, to, message_words(seed), seed);
#define ARGUMENTS m->layout.buffer.words, 1, m->type, to, group->tag ? group->tag : tag, group->comm
    if (way == STANDARD) m->code = MPI_Isend(ARGUMENTS, &m->request);
    if (way == SYNCHRONOUS) m->code = MPI_Issend(ARGUMENTS, &m->request);
    if (way == PERSISTENT_SEND) m->code = start_if_made(MPI_Send_init(ARGUMENTS, &m->request), &m->request);
    if (way == BUFFERED) {
        m->code = MPI_Bsend(ARGUMENTS);
        poison(m->layout.buffer);
    }
#undef ARGUMENTS
}

static int receive_by(ReceiveWay way, const Group *group, int from, Message *m) {
    MPI_Comm comm = group->comm;
    void *address = m->layout.buffer.words;
    MPI_Message matched;
    int code = MPI_SUCCESS, found = 0, tag = group->tag ? group->tag : MPI_ANY_TAG;
    if (way == PERSISTENT_RECEIVE) {
        code = start_if_made(MPI_Recv_init(address, 1, m->type, from, tag, comm, &m->request), &m->request);
        return wait_if_started(code, &m->request);
    }
    if (way == PROBE) code = MPI_Probe(from, tag, comm, MPI_STATUS_IGNORE);
    if (way == MATCHED) code = MPI_Mprobe(from, tag, comm, &matched, MPI_STATUS_IGNORE);
    for (; way == POLLED && !code && !found; usleep(50))
        code = MPI_Improbe(from, tag, comm, &found, &matched, MPI_STATUS_IGNORE);
    if (code) return code;
    if (way == MATCHED || way == POLLED) return MPI_Mrecv(address, 1, m->type, &matched, MPI_STATUS_IGNORE);
    return MPI_Recv(address, 1, m->type, way == WILDCARD ? MPI_ANY_SOURCE : from, tag, comm, MPI_STATUS_IGNORE);
}

/* Like `exchange`. A receive that fails may leave its message, so the next is for the same one, and would show a gap. */
static int wide_exchange(const Group *group, uint64_t seed) {
    int distance = 1 + seed % (group->size - 1), from = (group->rank + group->size - distance) % group->size;
    int error = 0, received = 0;
    uint64_t seeds[BURST];
    Message sends[BURST], receive;
    for (int i = 0; i < BURST; i++)
        send_start(group, &sends[i], (group->rank + distance) % group->size, i, seeds[i] = seed = mix(seed));
    for (int i = 0; i < BURST; i++) {
        uint64_t random = mix(seeds[i] - group->rank - 1);
        ReceiveWay way = (random >> 8) % RECEIVE_WAYS;
        message_new(&receive, from, message_words(seeds[received]), random);
        record("enter", "'id':%d,'group':%d,'call':'receive','way':%d,'peer':%d", receive.layout.buffer.id, group->name,
               way, from);
        receive.code = receive_by(way, group, from, &receive);
        received += !receive.code;
        error |= message_end(&receive, true);
    }
    for (int i = 0; i < BURST; i++) {
        sends[i].code = wait_if_started(sends[i].code, &sends[i].request);
        error |= message_end(&sends[i], false);
    }
    return error;
}
