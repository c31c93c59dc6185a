/* The audit's workload: seeded calls until an error, recovery, and so on until the time is up. It judges nothing.
 *
 *     workload DIRECTORY [NAME=VALUE]...
 */
#define _GNU_SOURCE
#include <fenv.h>
#include <malloc.h>
#include <sys/mman.h>

#include "../../network/stock_buffers.h"
#include "teams.h"

enum { MISDEED_STEP = 3, TRANSPOSE_WORDS = 48 << 17, SIDE_GROUPS = 3, BSEND_BYTES = 16 << 20 };

static Group side = {.comm = MPI_COMM_NULL};
static bool side_is_everywhere;

static bool misdeed_is(const char *name) { return !strcmp(setting("misdeed"), name); }

_Noreturn static void leave(const char *outcome) {
    if (is_me("slow_to_finalize")) sleep(COMPUTE_S);
    record("leave", "'outcome':'%s'", outcome);
    set_trap("finalize");
    int error = MPI_Finalize();
    buffers_release_all();
    record("end", "'error':%d,'rounding_kept':%d", error, fegetround() == (process % 2 ? FE_UPWARD : FE_TONEAREST));
    exit(0);
}

static Collective draw(const Group *group, uint64_t random) {
    static const int COUNTS[] = {1, 2, 13, 100, 1000, 5000, 20000, 70001};
    Collective c = {.kind = random % KINDS, .count = capped(COUNTS[random >> 8 & 7]), .nonblocking = random >> 12 & 1};
    c.root = (random >> 16) % group->size;
    c.op = random >> 13 & 1 ? SUM : (random >> 40) % 3;
    if (c.kind >= ALLGATHER) c.count = 1 + c.count / group->size;
    return c;
}

/* The step at which one rank does wrong. Truncation concerns nobody else, so the group must stay usable. */
static int misbehave(Group *group) {
    Collective c = {.kind = misdeed_is("operation") || misdeed_is("type") ? ALLREDUCE : REDUCE};
    c.count = number("misdeed_count");
    if (!is_me("culprit")) return collective(group, c);
    record("fault", "'kind':'%s','delay_s':0", setting("misdeed"));
    if (misdeed_is("exit")) _exit(0);
    if (misdeed_is("finalize")) leave("deserted");
    if (misdeed_is("free")) {
        MPI_Comm_free(&group->comm);
        if (side.comm != MPI_COMM_NULL) MPI_Comm_free(&side.comm);
        sleep(COMPUTE_S);
        leave("deserted");
    }
    if (misdeed_is("truncate")) {
        double two[2] = {0};
        MPI_Sendrecv(two, 2, MPI_DOUBLE, group->rank, 0, two + 1, 0, MPI_DOUBLE, group->rank, 0, group->comm,
                     MPI_STATUS_IGNORE);
    }
    if (misdeed_is("collective")) c.kind = BROADCAST;
    if (misdeed_is("root")) c.root = 1;
    if (misdeed_is("invalid")) c.root = group->size;
    if (misdeed_is("operation")) c.op = MAX;
    if (misdeed_is("type")) c.integers = true;
    if (misdeed_is("count")) c.count = c.count < 100 ? 70001 : c.count - 1;
    return collective(group, c);
}

/* Three collectives inside a nonblocking all-to-all, and then messages. */
static int step(Group *group, int index) {
    uint64_t random = mix(mix(group->salt + number("seed")) + index);
    int words = number("transpose") ? TRANSPOSE_WORDS : capped(1 << (8 + random % 9)), error = 0;
    Collective transpose = {.kind = ALLTOALL, .count = 1 + (words - 1) / group->size, .nonblocking = true};
    start(group, &transpose);
    for (int i = 0; i < 3 && !error; i++) error = collective(group, draw(group, random = mix(random)));
    error |= finish(&transpose);
    return error || !number("messages") || group->size == 1 ? error : exchange(group, random);
}

/* One rank makes another call than the rest, or expects a block of another length. */
static int misbehave_widely(Group *group) {
    Wide c = {.count = number("misdeed_count"), .mode = number("misdeed_mode"), .op = CHAIN, .pattern = group->salt};
    while (strcmp(WIDE_NAMES[c.kind], setting("misdeed_call"))) c.kind++;
    Group graph = {.comm = MPI_COMM_NULL};
    int error = is_neighborly(&c) ? make_graph(group, &graph) : 0;
    if (c.kind == W_GATHERV) c.root = number("culprit");
    if (is_me("culprit")) {
        record("fault", "'kind':'%s','delay_s':0", setting("misdeed"));
        if (misdeed_is("collective")) c.kind++;
        if (misdeed_is("root")) c.root = 1;
        if (misdeed_is("operation")) c.op = SUM;
        if (misdeed_is("count") && !is_uneven(&c)) c.count++;
        c.skew = is_uneven(&c) && (misdeed_is("count") || misdeed_is("pair"));
        c.uncommitted = misdeed_is("invalid");
    }
    if (!is_neighborly(&c)) return wide(group, c);
    if (!error) error = close_and_settle(group, &graph, wide(&graph, c));
    release(&graph, error);
    return error;
}

/* Any collectives and messages inside an uneven all-to-all, and then a derived group, or threads. */
static int wide_step(Group *group, int index) {
    uint64_t random = mix(mix(group->salt + number("seed")) + index);
    int words = number("transpose") ? TRANSPOSE_WORDS / 2 : 1 << (8 + random % 9);
    Wide transpose = {.kind = W_ALLTOALLV + (random >> 8 & 1), .count = 1 + words / group->size, .pattern = random};
    transpose.mode = NONBLOCKING + (random >> 9 & 1);
    wide_start(group, &transpose);
    int error = mixed_calls(group, random, number("messages"));
    /* Nobody may be left waiting for this rank's messages while it waits for the all-to-all. */
    if (error && number("messages")) MPIX_Comm_revoke(group->comm);
    error |= wide_finish(group, &transpose);
    if (error || group->size == 1) return error;
    if (number("threads") && random >> 10 & 3) return use_threads(group, random >> 12 & 1);
    return use_derived(group, (random >> 16) % (number("messages") ? DERIVATIONS : SUBSET), mix(~random));
}

static void start_widely(int *argc, char ***argv) {
    int provided;
    is_own_thread = true;
    MPI_Init_thread(argc, argv, number("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
    if (number("threads") && provided != MPI_THREAD_MULTIPLE) abort();
    MPI_Op_create(chain, false, &user_ops[0]);
    MPI_Op_create(blend, true, &user_ops[1]);
    bool attaches = process % 2 && !number("threads");
    /* With teams, touching the attached buffer is a crash. */
    void *buffer = !attaches           ? MPI_BUFFER_AUTOMATIC
                   : *setting("teams") ? mmap(NULL, BSEND_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                                       : malloc(BSEND_BYTES);
    MPI_Buffer_attach(buffer, BSEND_BYTES);
    slow_operation_s = is_me("slow_operation") ? COMPUTE_S : 0;
}

static int split_side(Group *group) {
    MPI_Comm comm;
    int colour = group->rank * (group->size < 2 * SIDE_GROUPS ? 1 : SIDE_GROUPS) / group->size;
    int id = enter_plain(group, "split", colour);
    int error = record_exit(id, MPI_Comm_split(group->comm, colour, 0, &comm), "null");
    if (!error) side = group_new(comm, -1);
    return error;
}

/* Returns at an error, or when the members find that the time is up. */
static int work(Group *group, bool is_first) {
    int error = roll_call(group, process), stop = 0;
    int misdeed_step = *setting("misdeed_step") ? number("misdeed_step") : MISDEED_STEP;
    if (!error && is_first) error = split_side(group);
    for (int index = 0; !error && !stop; index++) {
        if (is_first && index == 1 && number("computers") && process % number("computers") == 1) sleep(COMPUTE_S);
        if (index == 1) set_trap("step");
        if (is_first && index == misdeed_step && *setting("misdeed"))
            error = (number("wide") ? misbehave_widely : misbehave)(group);
        if (error || (error = (*setting("teams") ? use_teams : number("wide") ? wide_step : step)(group, index))) break;
        side_is_everywhere |= is_first;
        /* After a recovery the job mostly waits for late faults, so it spares the machine and the record. */
        if (!is_first && index % group->size == group->rank) usleep(20000);
        stop = is_past("until_ms") && !awaits_file() && (!is_first || index > misdeed_step);
        error = vote(group, &stop);
    }
    return error;
}

static void use_side_group(void) {
    static bool used;
    if (used || side.comm == MPI_COMM_NULL) return;
    used = true;
    if (side_is_everywhere) {
        collective(&side, (Collective){.kind = ALLREDUCE, .count = 1000});
    } else {
        record("freed", "'group':%d", side.name);
        MPI_Comm_free(&side.comm);
    }
}

/* Returns only with a new group. */
static void conclude_or_recover(Group *group, int error) {
    /* Without messages nobody revokes, so the library alone must tell every member. */
    bool is_closed = error && error != DERIVED_FAILED;
    if (is_closed && number("messages")) MPIX_Comm_revoke(group->comm);
    if (is_closed) collective(group, (Collective){.kind = BARRIER});
    use_side_group();

    int flag = (0x7ffffffe & ~(2 << process % 30)) | !error;
    bool nonblocking = number("seed") % 7 == 3;
    set_trap("agree");
    if (!agree(group, &flag, nonblocking) && flag & 1) leave("finished");
    set_trap("renew");
    error = renew(group, number("spares") || number("joins"), nonblocking);
    if (error && number("spares")) error = renew(group, false, nonblocking);
    if (!error) return;
    if (side.comm != MPI_COMM_NULL) collective(&side, (Collective){.kind = BARRIER});
    leave("left out");
}

int main(int argc, char **argv) {
    settings = argv + 2;
    process = record_open(directory = argv[1]);
    /* Reusing memory keeps page faults from taking the time that is meant to be spent inside calls. */
    mallopt(M_MMAP_MAX, 0);
    mallopt(M_TRIM_THRESHOLD, 1 << 30);
    has_stock_buffers = number("stock_buffers");
    if (number("wide")) start_widely(&argc, &argv);
    else MPI_Init(&argc, &argv);
    began_s = now_s();
    if (process % 2) fesetround(FE_UPWARD);

    int is_spare;
    MPIX_Is_replacement(&is_spare);
    record("joined", "'is_spare':%d", is_spare);
    record_shared_files();
    MPI_Comm comm = MPI_COMM_WORLD;
    if (!number("fatal")) MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    if (misdeed_is("free") && !is_spare) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    Group group = group_new(comm, 0);
    for (bool is_first = !is_spare;; is_first = false) conclude_or_recover(&group, work(&group, is_first));
}
