/* How a team ends each leg of its work with an agreement, and what it does when one has failed. */
#pragma once

#include "derived.h"
#include "post.h"
#include "settings.h"

enum { SUCCEEDED = 1, GOES_ON = 2 };

/* `rounds` counts the group's agreements, which have a sequence of their own. */
static int agree_on_leg(const Group *group, int *rounds, int *flag) {
    MPI_Request request;
    int id = next_id();
    record("enter", "'id':%d,'group':%d,'call':'leg','round':%d,'value':%d,'peers':[%d,%d]", id, group->name, *rounds,
           *flag, group->first_peer, group->first_peer + group->peers);
    int code = (++*rounds + process) % 3 ? MPIX_Comm_agree(group->comm, flag)
                                         : wait_if_started(MPIX_Comm_iagree(group->comm, flag, &request), &request);
    return record_integer(id, code, *flag);
}

/* Which of SUCCEEDED and GOES_ON all members said. Across an intercommunicator each group hands the other's word back. */
static int end_leg(const Group *group, int *rounds, int mine) {
    int flag = (0x7ffffffc & ~(4 << process % 29)) | mine, error = agree_on_leg(group, rounds, &flag), echo = flag;
    if (!error && group->peers != group->size) error = agree_on_leg(group, rounds, &echo);
    return error ? 0 : flag & echo & (SUCCEEDED | GOES_ON);
}

/* A bit for each member that is not known to have failed. The others are acknowledged. */
static int acknowledge_failures(const Group *group, int round) {
    MPI_Group failed, all;
    int count, acknowledged, rank, live = (1 << group->size) - 1;
    MPIX_Comm_get_failed(group->comm, &failed);
    MPI_Comm_group(group->comm, &all);
    MPI_Group_size(failed, &count);
    for (int i = 0; i < count; i++) MPI_Group_translate_ranks(failed, 1, &i, all, &rank), live &= ~(1 << rank);
    MPIX_Comm_ack_failed(group->comm, count, &acknowledged);
    record("acknowledged", "'group':%d,'round':%d,'live':%d,'count':%d", group->name, round, live, acknowledged);
    MPI_Group_free(&failed);
    MPI_Group_free(&all);
    return live;
}

static int next_live(const Group *group, int live, int stride) {
    int rank = group->rank;
    do rank = (rank + stride) % group->size;
    while (!(live >> rank & 1));
    return rank;
}

static void ask_if_revoked(const Group *group, bool should_be) {
    int flag;
    MPIX_Comm_is_revoked(group->comm, &flag);
    record("is_revoked", "'group':%d,'flag':%d,'should_be':%d", group->name, flag, should_be);
}

static void pass_round(const Group *group, int live) {
    MPI_Request request;
    Ring ring = {group, next_live(group, live, 1), next_live(group, live, group->size - 1)};
    Buffer out = enter_send(ring, group->salt), in = enter_receive(ring, out.count);
    int code = MPI_Issend(out.words, out.count, MPI_DOUBLE, ring.to, 0, group->comm, &request);
    int from = process % 2 ? MPI_ANY_SOURCE : ring.from;
    exit_message(in, MPI_Recv(in.words, in.count, MPI_DOUBLE, from, 0, group->comm, MPI_STATUS_IGNORE), in.count);
    exit_message(out, wait_if_started(code, &request), 0);
}

/* The first survivor revokes the group, while the others wait for a message that it never sends. */
static void await_revocation(const Group *group, int revoker) {
    if (group->rank == revoker) {
        MPIX_Comm_revoke(group->comm);
    } else {
        int id = enter_with_peer(group, "await_revocation", revoker);
        record_exit(id, MPI_Recv(NULL, 0, MPI_BYTE, revoker, 0, group->comm, MPI_STATUS_IGNORE), "null");
    }
    ask_if_revoked(group, true);
}

/* Uses all that should still work in a closed group that nobody has revoked. */
static void linger(const Group *group, int *rounds) {
    int live = acknowledge_failures(group, *rounds), flag = 1;
    if (agree_on_leg(group, rounds, &live)) return;
    pass_round(group, live);
    ask_if_revoked(group, false);
    if (!agree_on_leg(group, rounds, &flag)) await_revocation(group, __builtin_ctz(live));
}

static void free_timed(Group *group, int error) {
    double from_s = now_s();
    release(group, error);
    record("free", "'from_s':%.6f", from_s);
}

/* Replaces the group by that of its survivors. Members need not agree on how many collectives they tried in it. */
static int shrink(Group *group) {
    MPI_Comm next;
    MPI_Request request;
    int id = enter_partial(group, "shrink");
    int code = process % 2 ? MPIX_Comm_shrink(group->comm, &next)
                           : wait_if_started(MPIX_Comm_ishrink(group->comm, &next, &request), &request);
    int error = record_exit(id, code, "null");
    if (error) return error;
    Group old = *group;
    old.collectives = 0;
    *group = adopt(&old, next, "survivors", 0, old.rank);
    free_timed(&old, 0);
    return 0;
}
