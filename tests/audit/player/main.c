/* Plays one rank's script, which script.py wrote, and records each call. It judges nothing.
 *
 *     player DIRECTORY
 *
 * A script does not branch. A step on a communicator that this rank does not have is left out.
 */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/time.h>

#include "../../network/stock_buffers.h"
#include "field.h"
#include "memory.h"

enum { COMMS = 1024, SLOTS = 8192, MAX_RANKS = 256, LAST_TAG = 999, BLOCKING = -1, ANY = -1 };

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
    bool is_take; /* Its status says which message it got. */
    bool is_agreement;
    int stride;   /* Of a take's words in its buffer. */
    int flag;     /* Of an agreement. */
    int made;     /* The name of the communicator that it makes, if any. */
    int in_column, out_column; /* Of the field, or 0 if its buffers are its own. */
} Operation;

static MPI_Comm comms[COMMS];
static Operation operations[SLOTS];
static int process;
static double began_s;
static char *directory, *rest_of_script;
static enum { NEITHER, INPUT, OUTPUT } torn; /* Which buffer of the next call has a hole. */
static enum { NOTHING, RESULT, LABEL, GROUP } botched; /* Which argument of the next muster is null. */
static bool is_exiting;
static int main_status;
static _Atomic int signals_had[NSIG];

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

static MPI_Group group_of(int mask) {
    MPI_Group world, group;
    int ranks[31], size = 0;
    for (int rank = 0; rank < 31; rank++)
        if (mask >> rank & 1) ranks[size++] = rank;
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_incl(world, size, ranks, &group);
    MPI_Group_free(&world);
    return group;
}

/* The calls that only the new members make. `count` is a mask of those, and `peer` of the lower side of an intercommunicator. */
static int found(const Step *step, MPI_Comm parent, MPI_Comm *made) {
    int is_high = !(step->peer >> process & 1), other = is_high ? step->peer : step->count & ~step->peer, code;
    MPI_Group own = group_of(step->count & ~other), remote = group_of(other);
    MPI_Comm both;
    char label[16];
    sprintf(label, "%d", step->tag);
    if (is(step, "subset")) code = MPI_Comm_create_group(parent, own, step->tag, made);
    else if (is(step, "muster"))
        code = MPI_Comm_create_from_group(botched == GROUP ? MPI_GROUP_NULL : own, botched == LABEL ? NULL : label, MPI_INFO_NULL,
                                          MPI_ERRORS_RETURN, botched == RESULT ? NULL : made);
    else if (is(step, "bridge")) code = MPI_Intercomm_create(parent, 0, MPI_COMM_WORLD, __builtin_ctz(other), step->tag, &both);
    else code = MPI_Intercomm_create_from_groups(own, 0, remote, 0, label, MPI_INFO_NULL, MPI_ERRORS_RETURN, &both);
    if (!code && other) {
        code = MPI_Intercomm_merge(both, is_high, made);
        MPI_Comm_free(&both);
    }
    botched = NOTHING;
    MPI_Group_free(&own);
    if (other) MPI_Group_free(&remote);
    return code;
}

static bool is_founding(const Step *step) {
    return is(step, "subset") || is(step, "muster") || is(step, "bridge") || is(step, "muster_across");
}

static void make_group(const Step *step, MPI_Comm parent, int size) {
    MPI_Comm *made = &comms[step->slot];
    int id = enter(step), code;
    if (is_founding(step)) code = found(step, parent, made);
    else if (is(step, "split")) code = MPI_Comm_split(parent, step->count ? 0 : MPI_UNDEFINED, 0, made);
    else if (is(step, "ring")) code = MPI_Cart_create(parent, 1, &size, (int[]){1}, 0, made);
    else if (is(step, "dup")) code = MPI_Comm_dup(parent, made);
    else code = MPIX_Comm_shrink(parent, made);
    if (record_exit(id, code, "null")) *made = MPI_COMM_NULL;
    if (*made != MPI_COMM_NULL) record_members(step->slot);
}

/* The caller frees it while it is still in use. */
static MPI_Datatype every_nth_word(int stride) {
    MPI_Datatype type;
    MPI_Type_create_resized(MPI_DOUBLE, 0, 8 * stride, &type);
    MPI_Type_commit(&type);
    return type;
}

/* A send, in a mode and with gaps that its seed picks. */
static int start_post(const Step *step, MPI_Comm comm, int rank, Operation *op) {
    int stride = step->seed % 5 ? 1 : 2, mode = step->seed % 7, code;
    MPI_Datatype type = every_nth_word(stride);
    op->in = take_buffer(op->id, stride * step->count);
    op->out = take_buffer(op->id, 0);
    fill_block(op->in.words, step->count, step->seed, rank, step->peer);
    for (int i = step->count; i--;) op->in.words[i * stride] = op->in.words[i];
    seal(op->in);
    code = (mode == 0 ? MPI_Send_init : mode == 1 ? MPI_Issend : MPI_Isend)(op->in.words, step->count, type, step->peer, step->tag,
                                                                           comm, &op->request);
    MPI_Type_free(&type);
    return code || mode ? code : MPI_Start(&op->request);
}

/* A receive that may have wildcards. Its seed picks its gaps, and whether it is persistent or follows a probe. */
static int start_take(const Step *step, MPI_Comm comm, Operation *op) {
    int source = step->peer == ANY ? MPI_ANY_SOURCE : step->peer, tag = step->tag == ANY ? MPI_ANY_TAG : step->tag;
    int mode = step->seed % 7, is_found = 0, code = 0;
    MPI_Datatype type = every_nth_word(op->stride = step->seed % 5 ? 1 : 2);
    MPI_Message message;
    MPI_Status status;
    op->in = take_buffer(op->id, 0);
    op->out = take_buffer(op->id, op->stride * step->count);
    void *out = op->out.words;
    if (mode == 1 || mode == 2) code = MPI_Improbe(source, tag, comm, &is_found, &message, &status);
    if (mode == 3) code = MPI_Iprobe(source, tag, comm, &is_found, &status);
    if (!code && is_found && mode < 3) code = MPI_Imrecv(out, step->count, type, &message, &op->request);
    /* The sender may cancel what was only probed, so its tag cannot stand in for the wildcard. */
    else if (!code) code = (mode ? MPI_Irecv : MPI_Recv_init)(out, step->count, type, is_found ? status.MPI_SOURCE : source, tag, comm, &op->request);
    MPI_Type_free(&type);
    return code || mode ? code : MPI_Start(&op->request);
}

/* A message, a halo or a transpose between two columns of the field. Its seed picks whether a message is persistent. */
static int start_in_field(const Step *step, MPI_Comm comm, Operation *op) {
    op->in_column = move_to_column(op->in), op->out_column = move_to_column(op->out);
    void *in = (void *)cell(op->in_column, 0), *out = (void *)cell(op->out_column, 0);
    int runs = step->count / field.run_words, is_persistent = step->seed % 3 == 0, code;
    if (is(step, "halo") || is(step, "alltoall"))
        return (is(step, "halo") ? MPI_Ineighbor_alltoall : MPI_Ialltoall)(in, runs, field.run, out, runs, field.run, comm, &op->request);
    if (is(step, "ssend")) return MPI_Issend(in, runs, field.run, step->peer, step->tag, comm, &op->request);
    if (is(step, "send")) code = (is_persistent ? MPI_Send_init : MPI_Isend)(in, runs, field.run, step->peer, step->tag, comm, &op->request);
    else code = (is_persistent ? MPI_Recv_init : MPI_Irecv)(out, runs, field.run, step->peer, step->tag, comm, &op->request);
    return code || !is_persistent ? code : MPI_Start(&op->request);
}

static int start(const Step *step, MPI_Comm comm, int rank, int size, Operation *op) {
    *op = (Operation){.id = op->id, .is_take = is(step, "take"), .is_agreement = is(step, "agree"), .flag = step->count};
    if (op->is_agreement) return MPIX_Comm_iagree(comm, &op->flag, &op->request);
    if (is(step, "idup") || is(step, "ishrink") || is(step, "begin_shrink"))
        return (is(step, "idup") ? MPI_Comm_idup : MPIX_Comm_ishrink)(comm, &comms[op->made = step->peer], &op->request);
    if (op->is_take) return start_take(step, comm, op);
    if (is(step, "post")) return start_post(step, comm, rank, op);
    int count = step->count, blocks = is(step, "alltoall") ? size : is(step, "halo") ? 2 : 1;
    bool sends = is(step, "send") || is(step, "ssend");
    op->in = take_buffer(op->id, is(step, "receive") ? 0 : blocks * count);
    op->out = take_buffer(op->id, sends ? 0 : blocks * count);
    uint64_t *in = op->in.words, *out = op->out.words;
    if (torn == OUTPUT) tear(op->out);
    if (is(step, "receive"))
        return field.words ? start_in_field(step, comm, op) : MPI_Irecv(out, count, MPI_DOUBLE, step->peer, step->tag, comm, &op->request);
    if (is(step, "allreduce")) {
        fill_operands(in, count, step->seed, rank);
        seal(op->in);
        if (torn == INPUT) tear(op->in);
        return MPI_Iallreduce(in, out, count, MPI_DOUBLE, MPI_SUM, comm, &op->request);
    }
    for (int to = 0; to < blocks; to++) fill_block(in + to * count, count, step->seed, rank, sends ? step->peer : to);
    seal(op->in);
    if (torn == INPUT) tear(op->in);
    if (field.words) return start_in_field(step, comm, op);
    if (sends)
        return (is(step, "send") ? MPI_Isend : MPI_Issend)(in, count, MPI_DOUBLE, step->peer, step->tag, comm, &op->request);
    return (is(step, "halo") ? MPI_Ineighbor_alltoall : MPI_Ialltoall)(in, count, MPI_DOUBLE, out, count, MPI_DOUBLE, comm,
                                                                      &op->request);
}

/* Records the result, and takes the buffers back. */
static void conclude(Operation *op, const char *result) {
    char flag[16];
    if (op->in_column) {
        move_from_column(op->in_column, op->in, true);
        move_from_column(op->out_column, op->out, false);
        result = digest(op->out.words, op->out.count);
    }
    sprintf(flag, "%d", op->flag);
    int error = record_exit(op->id, op->code, op->is_agreement ? flag : op->code ? "null" : result);
    give_back(op->in, error);
    give_back(op->out, error);
    if (op->made && error) comms[op->made] = MPI_COMM_NULL;
    else if (op->made) record_members(op->made);
    op->id = 0;
}

/* Records whose message a take has got, and returns its digest. */
static const char *taken(Operation *op, const MPI_Status *status) {
    int class, words, spilled = 0;
    MPI_Error_class(op->code, &class);
    if (class && class != MPI_ERR_TRUNCATE) return NULL;
    record("matched", "'id':%d,'source':%d,'tag':%d", op->id, status->MPI_SOURCE, status->MPI_TAG);
    op->code = 0;
    if (class) return "'truncated'";
    MPI_Get_count(status, MPI_DOUBLE, &words);
    for (int i = 0; i < (int)op->out.count; i++) spilled |= (i % op->stride || i >= words * op->stride) && op->out.words[i] != POISON;
    if (spilled) record("spilled", "'id':%d", op->id);
    for (int i = 0; i < words; i++) op->out.words[i] = op->out.words[i * op->stride];
    return digest(op->out.words, words);
}

static void await(Operation *op, bool cancels) {
    MPI_Status status;
    int was_cancelled = 0;
    record("waits", "'id':%d,'cancels':%d", op->id, cancels);
    if (!op->code && cancels) op->code = MPI_Cancel(&op->request);
    if (!op->code) op->code = MPI_Wait(&op->request, &status);
    if (!op->code && cancels) MPI_Test_cancelled(&status, &was_cancelled);
    conclude(op, was_cancelled ? "'cancelled'" : op->is_take ? taken(op, &status) : digest(op->out.words, op->out.count));
}

/* Receives whatever the peer has sent, up to its message with LAST_TAG. */
static void drain(const Step *step, MPI_Comm comm) {
    MPI_Status status = {.MPI_TAG = 0};
    for (int code = 0; !code && status.MPI_TAG != LAST_TAG;) {
        Operation op = {.id = enter(step)};
        int words = 0;
        op.out = take_buffer(op.id, step->count);
        code = op.code = MPI_Recv(op.out.words, step->count, MPI_DOUBLE, step->peer, MPI_ANY_TAG, comm, &status);
        if (!code) MPI_Get_count(&status, MPI_DOUBLE, &words);
        conclude(&op, digest(op.out.words, words));
    }
}

/* Lists the operations that are pending, and concludes those that could not start. */
static int list_pending(Operation **ops, MPI_Request *requests) {
    int count = 0;
    for (Operation *op = operations; op < operations + SLOTS; op++) {
        if (!op->id) continue;
        record("waits", "'id':%d,'cancels':0", op->id);
        if (op->code) conclude(op, "null");
        else ops[count] = op, requests[count++] = op->request;
    }
    return count;
}

/* Makes one call on a list of requests, and concludes those that it reports. Returns how many it did, or -1 if it lied. */
static int collect_some(int way, int count, Operation **ops, MPI_Request *requests, bool *has_failed) {
    enum { ALL, ONE, SOME };
    enum { WAIT, TEST, PEEK };
    static MPI_Status statuses[SLOTS];
    static int indices[SLOTS];
    int scope = way % 3, manner = way / 3, found = 0, is_done = 1, concluded = 0, code, class;
    if (scope == ALL) {
        code = manner == WAIT   ? MPI_Waitall(count, requests, statuses)
               : manner == TEST ? MPI_Testall(count, requests, &is_done, statuses)
                                : MPI_Request_get_status_all(count, requests, &is_done, statuses);
        for (; (is_done || code) && found < count; found++) indices[found] = found;
    } else if (scope == ONE) {
        code = manner == WAIT   ? MPI_Waitany(count, requests, indices, statuses)
               : manner == TEST ? MPI_Testany(count, requests, indices, &is_done, statuses)
                                : MPI_Request_get_status_any(count, requests, indices, &is_done, statuses);
        found = is_done;
    } else if (manner == PEEK) code = MPI_Request_get_status_some(count, requests, &found, indices, statuses);
    else code = (manner == WAIT ? MPI_Waitsome : MPI_Testsome)(count, requests, &found, indices, statuses);
    MPI_Error_class(code, &class);
    if (found < 0 || (code && scope != ONE && class != MPI_ERR_IN_STATUS)) return -1;
    for (int i = 0; i < found; i++) {
        int index = indices[i], own_code = code && scope != ONE ? statuses[i].MPI_ERROR : code;
        if (scope == ALL && (!ops[index]->id || own_code == MPI_ERR_PENDING)) continue;
        if (index < 0 || index >= count || !ops[index]->id) return -1;
        Operation *op = ops[index];
        op->code = manner == PEEK ? MPI_Wait(&requests[index], &statuses[i]) : own_code;
        if (!op->code != !own_code) return -1;
        *has_failed |= op->code != 0;
        conclude(op, op->is_take ? taken(op, &statuses[i]) : digest(op->out.words, op->out.count));
        concluded++;
    }
    return concluded;
}

/* Ends all pending requests, in one of the nine ways of taking several at once. */
static void collect(int way) {
    static Operation *ops[SLOTS];
    static MPI_Request requests[SLOTS];
    int count = list_pending(ops, requests);
    for (int left = count, found; left; left -= found)
        if ((found = collect_some(way, count, ops, requests, &(bool){false})) < 0) {
            record("miscollected", "'way':%d", way);
            return;
        }
}

/* Receives one message with the step's tag, if a probe finds any. Returns whether that failed. */
static bool take_if_there(const Step *step, MPI_Comm comm) {
    MPI_Message message;
    MPI_Status status;
    int is_found, claims = step->seed % 2;
    if (claims ? MPI_Improbe(MPI_ANY_SOURCE, step->tag, comm, &is_found, &message, &status)
               : MPI_Iprobe(MPI_ANY_SOURCE, step->tag, comm, &is_found, &status))
        return true;
    if (!is_found) return false;
    Step take = {"take", step->comm, BLOCKING, ANY, step->tag, 0, 0};
    MPI_Get_count(&status, MPI_DOUBLE, &take.count);
    Operation op = {.id = enter(&take), .stride = 1};
    op.out = take_buffer(op.id, take.count);
    op.code = claims ? MPI_Mrecv(op.out.words, take.count, MPI_DOUBLE, &message, &status)
                     : MPI_Recv(op.out.words, take.count, MPI_DOUBLE, status.MPI_SOURCE, step->tag, comm, &status);
    conclude(&op, taken(&op, &status));
    return op.code;
}

/* The sparse exchange of Hoefler, Siebert and Lumsdaine: receive until the pending synchronous sends are complete, and then
 * until a barrier is. Nobody knows what it is owed. A rank that meets an error revokes, since it receives no more. */
static void exchange(const Step *step, MPI_Comm comm) {
    enum { TEST_SOME = 5 };
    static Operation *ops[SLOTS];
    static MPI_Request requests[SLOTS];
    MPI_Request barrier = MPI_REQUEST_NULL;
    bool has_failed = false;
    for (int slot = 0; slot < SLOTS; slot++) has_failed |= operations[slot].id && operations[slot].code;
    int id = enter(step), count = list_pending(ops, requests), left = count, is_over = 0;
    while (!is_over && !(has_failed |= take_if_there(step, comm))) {
        if (left) left -= collect_some(TEST_SOME, count, ops, requests, &has_failed);
        else if (barrier == MPI_REQUEST_NULL) has_failed = MPI_Ibarrier(comm, &barrier);
        else has_failed = MPI_Test(&barrier, &is_over, MPI_STATUS_IGNORE);
    }
    record_exit(id, has_failed ? MPI_ERR_OTHER : MPI_SUCCESS, "null");
    if (!has_failed) return;
    id = enter(&(Step){.call = "revoke", .comm = step->comm});
    record_exit(id, MPIX_Comm_revoke(comm), "null");
    MPI_Wait(&barrier, MPI_STATUS_IGNORE);
    collect(0);
}

static void churn(int count) {
    MPI_Comm comm;
    while (count--) {
        MPI_Comm_dup(MPI_COMM_SELF, &comm);
        MPI_Comm_free(&comm);
    }
}

static void count_signal(int number) { signals_had[number]++; }

/* Without SA_RESTART, so that every system call of this thread may be interrupted. */
static void handle_signals(int tick_us) {
    struct sigaction action = {.sa_handler = count_signal};
    int numbers[] = {SIGALRM, SIGUSR1, SIGUSR2, SIGHUP, SIGTERM, SIGRTMIN + 1};
    for (int i = 0; i < 6; i++) sigaction(numbers[i], &action, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, tick_us}, {0, tick_us}}, NULL);
}

static void await_visit(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/visited", directory);
    while (access(path, F_OK)) sleep_until(now_s() + 0.05);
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

static void *play(void *);

/* An exit has moved the pending requests onto copies, so the program's inputs may vanish. */
static void play_in_a_handler(void) {
    is_exiting = true;
    for (int slot = 0; slot < SLOTS; slot++)
        if (operations[slot].id) {
            poison_and_unmap(operations[slot].in);
            operations[slot].in = (Buffer){0};
        }
    play(NULL);
}

/* The script goes on in the next exit handler. Returns if main or the present handler is to return. */
static void quit(int way, int status) {
    enum { BY_EXIT, BY_ERRX, BY_RETURN };
    if (is_exiting) return;
    atexit(play_in_a_handler);
    for (char *next = rest_of_script; (next = strstr(next, "quit ")); next++) atexit(play_in_a_handler);
    if (way == BY_EXIT) exit(status);
    if (way == BY_ERRX) errx(status, "the rest is played in handlers");
    main_status = status;
}

/* The script goes on in a new thread, and this one ends. */
static void move_to_a_thread(int stack_kib) {
    pthread_t thread;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, stack_kib << 10);
    if (pthread_create(&thread, &attributes, play, NULL)) abort();
    pthread_exit(NULL);
}

static void join(void) {
    int provided;
    has_stock_buffers = true;
    if (getenv("AUDIT_THREADS")) MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &provided);
    else MPI_Init(NULL, NULL);
    began_s = now_s();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int name = 0; name < COMMS; name++) comms[name] = name ? MPI_COMM_NULL : MPI_COMM_WORLD;
    record("joined", "'is_spare':0");
    record_shared_files();
    record_members(0);
}

static void play_alone(const Step *step) {
    Operation *op = &operations[step->slot == BLOCKING ? 0 : step->slot];
    if (is(step, "init")) join();
    else if (is(step, "guard")) is_guarded = true;
    else if (is(step, "open_field")) open_field(step->peer, step->count, directory);
    else if (is(step, "close_field")) close_field();
    else if (is(step, "move")) move_to_a_thread(step->count);
    else if (is(step, "limit_files")) setrlimit(RLIMIT_NOFILE, &(struct rlimit){step->count, step->count});
    else if (is(step, "until")) sleep_until(began_s + step->count * 1e-3);
    else if (is(step, "compute")) sleep_until(now_s() + step->count * 1e-3);
    else if (is(step, "churn")) churn(step->count);
    else if (is(step, "handle_signals")) handle_signals(step->count);
    else if (is(step, "collect")) collect(step->count);
    else if (is(step, "fork")) fork_child(step->count);
    else if (is(step, "await_visit")) await_visit();
    else if (is(step, "botch")) botched = step->count;
    else if (is(step, "count_signals")) record("signals", "'number':%d,'count':%d", step->count, signals_had[step->count]);
    else if (is(step, "desert")) {
        record("fault", "'kind':'finalize','delay_s':0");
        rest_of_script = NULL;
    } else if (is(step, "tear")) {
        record("fault", "'kind':'kill','delay_s':0");
        torn = step->count;
    } else if (is(step, "die") || is(step, "exit")) {
        record("fault", "'kind':'%s','delay_s':0", is(step, "die") ? "kill" : "exit");
        if (is(step, "die")) raise(SIGKILL);
        atexit(spoil_buffers);
        exit(1);
    } else if (!op->id) return;
    else if (is(step, "wait") || is(step, "cancel")) await(op, is(step, "cancel"));
    else if (is(step, "poll")) (void)(op->code || MPI_Request_get_status(op->request, &(int){0}, MPI_STATUS_IGNORE));
    else if (is(step, "free_request")) op->code = op->code ? op->code : MPI_Request_free(&op->request);
    else if (is(step, "inspect")) conclude(op, digest(op->out.words, op->out.count));
    else abort();
}

static void play_in_group(const Step *step, MPI_Comm *comm) {
    int rank, size;
    MPI_Comm_rank(*comm, &rank);
    MPI_Comm_size(*comm, &size);
    if (is(step, "split") || is(step, "ring") || is(step, "dup") || is(step, "shrink") || is_founding(step))
        make_group(step, *comm, size);
    else if (is(step, "drain")) drain(step, *comm);
    else if (is(step, "exchange")) exchange(step, *comm);
    else if (is(step, "agree") && step->slot == BLOCKING) {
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

static void *play(void *nothing) {
    for (char *line; (line = strsep(&rest_of_script, "\n")) && *line;) {
        Step step;
        if (sscanf(line, "%31s %d %d %d %d %d %" SCNu64, step.call, &step.comm, &step.slot, &step.peer, &step.tag, &step.count,
                   &step.seed) != 7)
            abort();
        if (is(&step, "quit")) {
            quit(step.peer, step.count);
            return nothing;
        }
        if (step.comm < 0) play_alone(&step);
        else if (comms[step.comm] != MPI_COMM_NULL) play_in_group(&step, &comms[step.comm]);
    }
    record("leave", "'outcome':'finished'");
    int error = MPI_Finalize(), length;
    char text[MPI_MAX_ERROR_STRING];
    if (error && MPI_Error_string(error, text, &length) == MPI_SUCCESS) fprintf(stderr, "process %d: %s\n", process, text);
    buffers_release_all();
    record("end", "'error':%d,'rounding_kept':1", error);
    return nothing;
}

int main(int argc, char **argv) {
    char path[4096];
    size_t bytes = 0;
    if (argc < 2) abort();
    process = record_open(directory = argv[1]);
    /* Read whole, since a child that exits would move the offset of an open file. */
    snprintf(path, sizeof path, "%s/%d.script", argv[1], process);
    FILE *script = fopen(path, "r");
    if (!script || getdelim(&rest_of_script, &bytes, 0, script) < 0) abort();
    fclose(script);
    play(NULL);
    return main_status;
}
