/* Teams: lasting groups on some of the nodes, each with a trade and a thread, that recover without their parent. */
#pragma once

#include "legs.h"
#include "window.h"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

enum { LEAST_LEGS = 3, MISDEED_LEG = 2, LATE_S = 7, CALM_US = 50000, INTER_NODES = 4 };
typedef enum { MIXED, QUIET, POST, HALO, ACROSS, WINDOW, TRADES } Trade;
static const char *const TRADE_NAMES[] = {"mixed", "quiet", "post", "halo", "across", "window"};

typedef struct {
    Trade trade;
    Group group, graph;
    Window window;
    bool is_fresh; /* Misdeeds and long computations come only in the job's first teams, before they first recover. */
} Team;

static _Atomic int working_teams;

static int team_colour(Trade trade) {
    int node = atoi(getenv("SHOAL_NODE") + strlen("node"));
    if (trade == ACROSS) return node < INTER_NODES ? 0 : MPI_UNDEFINED;
    if (trade == WINDOW) return is_one_sided() ? node % 2 : node;
    return trade == MIXED || trade == POST ? node % 2 : node < number("nodes") / 2;
}

static int team_split(Group *parent, Team *team) {
    MPI_Comm comm;
    int colour = team_colour(team->trade), key = team->trade % 2 ? -parent->rank : parent->rank;
    int id = enter_plain(parent, "split_team", 0);
    int code = team->trade == WINDOW && !is_one_sided()
                   ? MPI_Comm_split_type(parent->comm, MPI_COMM_TYPE_SHARED, key, MPI_INFO_NULL, &comm)
                   : MPI_Comm_split(parent->comm, colour, key, &comm);
    int error = made(id, code, &comm);
    team->group = adopt(parent, comm, TRADE_NAMES[team->trade], colour, key);
    return error;
}

/* Turns the team into an intercommunicator between its halves. */
static int team_halve(Team *team) {
    Group whole = team->group;
    team->group.comm = MPI_COMM_NULL;
    int error = make_inter(&whole, &team->group);
    revoke_if(&whole, error && error != DERIVED_FAILED);
    release(&whole, error);
    return error;
}

static int reduce_integers(Group *group, uint64_t random) {
    static const char *const NAMES[] = {"sum", "product", "min", "max", "and", "or", "xor", "all", "any", "odd"};
    const MPI_Op ops[] = {MPI_SUM, MPI_PROD, MPI_MIN, MPI_MAX, MPI_BAND, MPI_BOR, MPI_BXOR, MPI_LAND, MPI_LOR, MPI_LXOR};
    int op = random % 10, count = 1 << (random >> 8) % 17;
    Buffer buffer = buffer_new(next_id(), count);
    fill_operands(buffer.words, count, random, group->rank);
    record("enter", "'id':%d,'group':%d,'call':'integers','sequence':%d,'count':%d,'op':'%s','seed':%" PRIu64, buffer.id,
           group->name, group->collectives++, count, NAMES[op], random);
    return exit_message(buffer, MPI_Allreduce(MPI_IN_PLACE, buffer.words, count, MPI_UINT64_T, ops[op], group->comm), count);
}

/* Two persistent collectives, whose second starts come in an order that differs from rank to rank. */
static int start_crosswise(Group *group, uint64_t random) {
    Wide calls[2];
    int error = 0;
    for (int i = 0; i < 2; i++) {
        calls[i] = wide_draw(group, random = mix(random));
        calls[i].mode = PERSISTENT;
        wide_start(group, &calls[i]);
        error |= wide_exit(&calls[i]);
    }
    bool restarts = calls[0].request != MPI_REQUEST_NULL && calls[1].request != MPI_REQUEST_NULL;
    for (int i = 0; restarts && i < 2; i++) wide_enter(group, &calls[i]);
    for (int i = 0; restarts && i < 2; i++) calls[(i + group->rank) % 2].code = MPI_Start(&calls[(i + group->rank) % 2].request);
    for (int i = 0; i < 2; i++) {
        if (restarts) error |= wide_exit(&calls[i]);
        wide_release(&calls[i], error);
    }
    return error;
}

/* As in `use_derived`, all calls are made even after an error. Each has two places in the sequence, even if it was a
 * persistent one that this rank failed to make. Nobody revokes. */
static int exchange_halos(Group *graph, uint64_t random) {
    int error = 0;
    for (int i = 0; i < 3; i++) {
        int next = graph->collectives + 2;
        error |= wide(graph, wide_draw(graph, random = mix(random)));
        graph->collectives = next;
    }
    return error | start_crosswise(graph, random);
}

static int work_a_leg(Team *team, uint64_t random) {
    Group *group = &team->group;
    int error;
    switch (team->trade) {
    case MIXED:
        error = mixed_calls(group, random, true);
        if (!error && group->size > 1) error = use_derived(group, (random >> 16) % DERIVATIONS, mix(~random));
        revoke_if(group, error && error != DERIVED_FAILED);
        return error;
    case QUIET:
        if ((error = mixed_calls(group, random, false)) || (error = reduce_integers(group, mix(~random)))) return error;
        return start_crosswise(group, ~random);
    case POST: return revoke_if(group, post(group, random));
    case HALO: return exchange_halos(&team->graph, random);
    case ACROSS:
        if (!(error = mixed_calls(group, random, false))) error = start_crosswise(group, ~random);
        revoke_if(group, error && number("messages"));
        return error;
    default: return use_window(&team->window, random);
    }
}

/* One member closes its team, and no other group may notice. One that exits lets its other teams finish first. */
static int misbehave_in_team(Group *group) {
    const char *kind = setting("team_misdeed");
    Wide c = {.kind = W_ALLREDUCE, .count = 1000, .pattern = group->salt};
    if (!strcmp(kind, "root")) c.kind = W_BROADCAST;
    if (is_me("culprit") && !strcmp(kind, "exit")) {
        while (working_teams > 1) usleep(1000);
        record("fault", "'kind':'exit','delay_s':0");
        _exit(0);
    }
    if (is_me("culprit")) {
        record("closed", "'group':%d,'kind':'%s'", group->name, kind);
        if (!strcmp(kind, "revoke")) MPIX_Comm_revoke(group->comm);
        if (!strcmp(kind, "late")) sleep(LATE_S);
        if (!strcmp(kind, "count")) c.count++;
        if (!strcmp(kind, "operation")) c.op = MAX;
        if (!strcmp(kind, "root")) c.root = 1;
    }
    return wide(group, c);
}

/* Works until a leg fails or the time is up. Says whether the last leg succeeded everywhere. */
static bool work_in_legs(Team *team) {
    Group *group = &team->group;
    int rounds = 0, agreed, error = team->trade == HALO ? make_graph(group, &team->graph) : 0;
    if (team->trade == WINDOW) error = window_open(group, &team->window);
    for (int leg = 0;; leg++) {
        bool goes_on = leg < LEAST_LEGS || !is_past("until_ms");
        if (error) set_trap("leg");
        agreed = end_leg(group, &rounds, (error ? 0 : SUCCEEDED) | (goes_on ? GOES_ON : 0));
        if (agreed != (SUCCEEDED | GOES_ON)) break;
        /* Once the fault has struck the job mostly waits for silence to be noticed, so it spares the machine. */
        if (is_past("calm_ms")) usleep(CALM_US);
        bool is_the_leg = team->is_fresh && leg == MISDEED_LEG;
        if (is_the_leg && number("team_computers") && process % number("team_computers") == 1) sleep(COMPUTE_S);
        error = is_the_leg && !strcmp(setting("misdeed_team"), TRADE_NAMES[team->trade])
                    ? misbehave_in_team(group)
                    : work_a_leg(team, mix(mix(group->salt + number("seed")) + leg));
    }
    if (!(agreed & SUCCEEDED) && team->trade == QUIET && number("lingers")) linger(group, &rounds);
    free_timed(&team->graph, !(agreed & SUCCEEDED));
    window_close(&team->window, !(agreed & SUCCEEDED));
    return agreed & SUCCEEDED;
}

/* Sets flush-to-zero and denormals-are-zero, or clears them. Says whether they were set. */
static bool flush_subnormals(bool flushes) {
#ifdef __x86_64__
    unsigned bits = 0x8040, before = _mm_getcsr();
    _mm_setcsr(flushes ? before | bits : before & ~bits);
    return (before & bits) == bits;
#else
    return !flushes;
#endif
}

static void *team_main(void *argument) {
    Team *team = argument;
    int error = 0;
    is_own_thread = true;
    if (process % 3 == 0) flush_subnormals(true);
    for (; !error && !work_in_legs(team); team->is_fresh = false) {
        set_trap("shrink");
        error = shrink(&team->group);
    }
    if (process % 3 == 0) record("flushing", "'kept':%d", flush_subnormals(false));
    free_timed(&team->group, error);
    working_teams--;
    return NULL;
}

static int make_teams(Group *parent, Team *teams, int count) {
    int error = 0;
    for (int i = 0; i < count; i++) error |= team_split(parent, &teams[i]);
    if ((error = settle(parent, error))) return error;
    for (int i = 0; i < count; i++)
        if (teams[i].trade == ACROSS && teams[i].group.comm != MPI_COMM_NULL) error = team_halve(&teams[i]);
    return settle(parent, error);
}

/* The first team that this rank is in works on its main thread. The parent lies idle until all have ended. */
static int use_teams(Group *parent, int index) {
    Team teams[TRADES];
    pthread_t threads[TRADES];
    int count = 0, mine = 0;
    for (Trade trade = 0; trade < TRADES; trade++)
        if (strstr(setting("teams"), TRADE_NAMES[trade]))
            teams[count++] = (Team){trade, .graph.comm = MPI_COMM_NULL, .window.handle = MPI_WIN_NULL,
                                    .is_fresh = !index && !parent->name};
    int error = make_teams(parent, teams, count);
    for (int i = 0; i < count; i++) {
        if (error) release(&teams[i].group, error);
        if (teams[i].group.comm != MPI_COMM_NULL) teams[mine++] = teams[i];
    }
    working_teams = mine;
    for (int i = 1; i < mine; i++) pthread_create(&threads[i], NULL, team_main, &teams[i]);
    if (mine) team_main(&teams[0]);
    for (int i = 1; i < mine; i++) pthread_join(threads[i], NULL);
    return error;
}
