/* Plays one rank's script, which script.py wrote, and records each call. It judges nothing.
 *
 *     player DIRECTORY
 *
 * A script does not branch. A step on a communicator that this rank does not have is left out.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <sys/time.h>

#include "../../network/stock_buffers.h"
#include "../workload/data.h"

enum { COMMS = 1024, SLOTS = 8192, MAX_RANKS = 256, LAST_TAG = 999, BLOCKING = -1 };

/* One line of the script. `slot` names the request that a call starts or ends, or the communicator that it makes. */
typedef struct {
    char call[32];
    int comm, slot, peer, tag, count;
    uint64_t seed;
} Step;

typedef struct {
    int id, code;
    MPI_Request request;
    Buffer in, out;
} Operation;

static MPI_Comm comms[COMMS];
static Operation operations[SLOTS];
static int process;
static double began_s;

static bool is(const Step *step, const char *call) { return !strcmp(step->call, call); }

static int enter(const Step *step) {
    int id = next_id();
    record("enter", "'id':%d,'call':'%s','group':%d,'slot':%d,'peer':%d,'tag':%d,'count':%d,'seed':%" PRIu64, id,
           step->call, step->comm, step->slot, step->peer, step->tag, step->count, step->seed);
    return id;
}

/* Signals do not cut it short. */
static void sleep_until(double at_s) {
    struct timespec at = {at_s, (at_s - (time_t)at_s) * 1e9};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL) == EINTR) {}
}

static void record_members(int name) {
    static MPI_Group world = MPI_GROUP_NULL;
    MPI_Group group;
    char text[4 * MAX_RANKS + 1] = "";
    int size, member;
    if (world == MPI_GROUP_NULL) MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Comm_group(comms[name], &group);
    MPI_Group_size(group, &size);
    for (int rank = 0; rank < size; rank++) {
        MPI_Group_translate_ranks(group, 1, &rank, world, &member);
        sprintf(text + strlen(text), ",%d", member);
    }
    MPI_Group_free(&group);
    record("members", "'group':%d,'members':[%s]", name, text + 1);
}

static void make_group(const Step *step, MPI_Comm parent, int size) {
    MPI_Comm *made = &comms[step->slot];
    int id = enter(step), code;
    if (is(step, "split")) code = MPI_Comm_split(parent, step->count ? 0 : MPI_UNDEFINED, 0, made);
    else if (is(step, "ring")) code = MPI_Cart_create(parent, 1, &size, (int[]){1}, 0, made);
    else if (is(step, "dup")) code = MPI_Comm_dup(parent, made);
    else code = MPIX_Comm_shrink(parent, made);
    if (record_exit(id, code, "null")) *made = MPI_COMM_NULL;
    if (*made != MPI_COMM_NULL) record_members(step->slot);
}

static int start(const Step *step, MPI_Comm comm, int rank, int size, Operation *op) {
    int count = step->count, blocks = is(step, "alltoall") ? size : is(step, "halo") ? 2 : 1;
    bool sends = is(step, "send") || is(step, "ssend");
    op->in = buffer_new(op->id, is(step, "receive") ? 0 : blocks * count);
    op->out = buffer_new(op->id, sends ? 0 : blocks * count);
    uint64_t *in = op->in.words, *out = op->out.words;
    if (is(step, "receive")) return MPI_Irecv(out, count, MPI_DOUBLE, step->peer, step->tag, comm, &op->request);
    if (is(step, "allreduce")) {
        fill_operands(in, count, step->seed, rank);
        return MPI_Iallreduce(in, out, count, MPI_DOUBLE, MPI_SUM, comm, &op->request);
    }
    for (int to = 0; to < blocks; to++) fill_block(in + to * count, count, step->seed, rank, sends ? step->peer : to);
    if (sends)
        return (is(step, "send") ? MPI_Isend : MPI_Issend)(in, count, MPI_DOUBLE, step->peer, step->tag, comm, &op->request);
    return (is(step, "halo") ? MPI_Ineighbor_alltoall : MPI_Ialltoall)(in, count, MPI_DOUBLE, out, count, MPI_DOUBLE, comm,
                                                                      &op->request);
}

/* Records what the buffers hold, and then poisons them. */
static void conclude(Operation *op, int was_cancelled) {
    const char *result = op->code ? "null" : was_cancelled ? "'cancelled'" : digest(op->out.words, op->out.count);
    int error = record_exit(op->id, op->code, result);
    buffer_retire(op->in, error);
    buffer_retire(op->out, error);
    op->id = 0;
}

static void await(Operation *op, bool cancels) {
    MPI_Status status;
    int was_cancelled = 0;
    record("waits", "'id':%d,'cancels':%d", op->id, cancels);
    if (!op->code && cancels) op->code = MPI_Cancel(&op->request);
    if (!op->code) op->code = MPI_Wait(&op->request, &status);
    if (!op->code && cancels) MPI_Test_cancelled(&status, &was_cancelled);
    conclude(op, was_cancelled);
}

/* Receives whatever the peer has sent, up to its message with LAST_TAG. */
static void drain(const Step *step, MPI_Comm comm) {
    MPI_Status status = {.MPI_TAG = 0};
    for (int code = 0; !code && status.MPI_TAG != LAST_TAG;) {
        Operation op = {.id = enter(step)};
        int words = 0;
        op.out = buffer_new(op.id, step->count);
        code = op.code = MPI_Recv(op.out.words, step->count, MPI_DOUBLE, step->peer, MPI_ANY_TAG, comm, &status);
        if (!code) MPI_Get_count(&status, MPI_DOUBLE, &words);
        op.out.count = words;
        conclude(&op, 0);
    }
}

static void churn(int count) {
    MPI_Comm comm;
    while (count--) {
        MPI_Comm_dup(MPI_COMM_SELF, &comm);
        MPI_Comm_free(&comm);
    }
}

static void ignore(int signal_number) { (void)signal_number; }

/* Without SA_RESTART, so that every system call of this thread may be interrupted. */
static void handle_signals(int tick_us) {
    struct sigaction action = {.sa_handler = ignore};
    int numbers[] = {SIGALRM, SIGUSR1, SIGUSR2, SIGHUP};
    for (int i = 0; i < 4; i++) sigaction(numbers[i], &action, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, tick_us}, {0, tick_us}}, NULL);
}

/* What destructors do to a program's buffers while it exits. */
static void spoil_buffers(void) {
    for (int slot = 0; slot < SLOTS; slot++)
        if (operations[slot].id) poison(operations[slot].in);
    sleep(1);
}

/* The child has all of this rank's descriptors and mappings for so long, and then runs the exit handlers. */
static void fork_child(int life_ms) {
    if (fork()) return;
    sleep_until(now_s() + life_ms * 1e-3);
    exit(0);
}

static void play_alone(const Step *step) {
    Operation *op = &operations[step->slot == BLOCKING ? 0 : step->slot];
    if (is(step, "until")) sleep_until(began_s + step->count * 1e-3);
    else if (is(step, "compute")) sleep_until(now_s() + step->count * 1e-3);
    else if (is(step, "churn")) churn(step->count);
    else if (is(step, "handle_signals")) handle_signals(step->count);
    else if (is(step, "fork")) fork_child(step->count);
    else if (is(step, "die") || is(step, "exit")) {
        record("fault", "'kind':'%s','delay_s':0", is(step, "die") ? "kill" : "exit");
        if (is(step, "die")) raise(SIGKILL);
        atexit(spoil_buffers);
        exit(1);
    } else if (!op->id) return;
    else if (is(step, "wait") || is(step, "cancel")) await(op, is(step, "cancel"));
    else if (is(step, "free_request")) op->code = op->code ? op->code : MPI_Request_free(&op->request);
    else if (is(step, "inspect")) conclude(op, 0);
    else abort();
}

static void play_in_group(const Step *step, MPI_Comm *comm) {
    int rank, size;
    MPI_Comm_rank(*comm, &rank);
    MPI_Comm_size(*comm, &size);
    if (is(step, "split") || is(step, "ring") || is(step, "dup") || is(step, "shrink")) make_group(step, *comm, size);
    else if (is(step, "drain")) drain(step, *comm);
    else if (is(step, "agree")) {
        char text[16];
        int id = enter(step), flag = step->count, code = MPIX_Comm_agree(*comm, &flag);
        sprintf(text, "%d", flag);
        record_exit(id, code, text);
    } else if (is(step, "revoke") || is(step, "free") || is(step, "disconnect")) {
        int id = enter(step);
        int code = is(step, "revoke") ? MPIX_Comm_revoke(*comm) : is(step, "free") ? MPI_Comm_free(comm) : MPI_Comm_disconnect(comm);
        record_exit(id, code, "null");
    } else {
        Operation alone, *op = step->slot == BLOCKING ? &alone : &operations[step->slot];
        op->id = enter(step);
        op->code = start(step, *comm, rank, size, op);
        if (op == &alone) await(op, false);
    }
}

int main(int argc, char **argv) {
    char path[4096], *text = NULL;
    size_t text_bytes = 0;
    process = record_open(argv[1]);
    /* Read whole, since a child that exits would move the offset of an open file. */
    snprintf(path, sizeof path, "%s/%d.script", argv[1], process);
    FILE *script = fopen(path, "r");
    if (!script || getdelim(&text, &text_bytes, 0, script) < 0) abort();
    fclose(script);

    has_stock_buffers = true;
    MPI_Init(&argc, &argv);
    began_s = now_s();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int name = 0; name < COMMS; name++) comms[name] = name ? MPI_COMM_NULL : MPI_COMM_WORLD;
    record("joined", "'is_spare':0");
    record_shared_files();
    record_members(0);
    for (char *rest, *line = strtok_r(text, "\n", &rest); line; line = strtok_r(NULL, "\n", &rest)) {
        Step step;
        if (sscanf(line, "%31s %d %d %d %d %d %" SCNu64, step.call, &step.comm, &step.slot, &step.peer, &step.tag, &step.count,
                   &step.seed) != 7)
            abort();
        if (step.comm < 0) play_alone(&step);
        else if (comms[step.comm] != MPI_COMM_NULL) play_in_group(&step, &comms[step.comm]);
    }
    record("leave", "'outcome':'finished'");
    MPI_Finalize();
    buffers_release_all();
    record("end", "'rounding_kept':1");
}
