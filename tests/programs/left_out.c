/* The last ranks, the victims, are paused or cut off. The others shrink without them and go on. Then the victims come
 * back and act, and the survivors must notice nothing.
 *
 *     left_out FAULT VICTIMS ACT
 *
 * FAULT is `pause`, which the program does itself so that it works under any launcher; `cut`, for which the launcher
 * cuts the victims off and heals them at HEAL_S, or never; or `pause_only`, after which nobody shrinks.
 * The ACT `gated` is for victims that their gate holds, and never comes about. */
#include "check.h"

#include <signal.h>

/* As in suite/failures/left_out.rs. By then the survivors have shrunk. */
enum { HEAL_S = 18 };
/* Longer than the silence after which a rank may be left out. */
enum { LONG_PAUSE_S = 7 };
enum { MOST_RANKS = 64, CODE = 42, POLL_US = 10000 };

/* The launcher's clock for faults starts between these two. */
static double before_init, after_init;
static MPI_Comm all, side; /* both return errors; a side is the victims, or the survivors */

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void sleep_until(double time) {
    while (now() < time)
        usleep(POLL_US);
}

static void must_fail(const char *call, int error) {
    printf("victim's %s %s\n", call, error == MPI_SUCCESS ? "SUCCEEDED" : "failed");
}

/* Each is the victim's first call after it has come back, so it has had no error to warn it. */
static void act(const char *what) {
    int one = 1, sum;
    MPI_Request request;
    if (!strcmp(what, "abort")) {
        MPI_Abort(all, CODE);
    } else if (!strcmp(what, "fatal_mistake")) {
        MPI_Send(&one, 1, MPI_INT, size, 0, WORLD);
    } else if (!strcmp(what, "fatal_collective")) {
        MPI_Barrier(WORLD);
    } else if (!strcmp(what, "exit")) {
        exit(CODE);
    } else if (!strcmp(what, "error_then_abort")) {
        while (MPI_Barrier(all) == MPI_SUCCESS) {}
        MPI_Abort(all, CODE);
    } else if (!strcmp(what, "allreduce")) {
        MPI_Iallreduce(&one, &sum, 1, MPI_INT, MPI_SUM, all, &request);
        must_fail(what, MPI_Wait(&request, MPI_STATUS_IGNORE));
        exit(CODE);
    } else if (!strcmp(what, "own_barrier")) {
        must_fail(what, MPI_Barrier(side));
        exit(CODE);
    }
    printf("victim's %s SUCCEEDED\n", what);
    exit(CODE);
}

/* The signal that wakes a process goes to one of its threads first. A victim that spins when it is stopped is under way
 * again before the library's own thread has looked at anything. */
static volatile sig_atomic_t is_woken;

static void note_waking(int signal) {
    is_woken = signal;
}

static void be_victim(const char *fault, const char *what) {
    /* One that is cut off stops briefly, across the healing. Otherwise it would hear its fate before it acts. */
    if (!strcmp(fault, "cut"))
        sleep_until(before_init + HEAL_S - 0.1);
    else
        usleep(200000); /* The survivors' part of the allreduce arrives meanwhile. */
    signal(SIGCONT, note_waking);
    raise(SIGSTOP);
    while (!is_woken) {}
    act(what);
}

static bool is_stopped(pid_t process) {
    char path[64], state = 0;
    snprintf(path, sizeof path, "/proc/%d/stat", process);
    FILE *stat = fopen(path, "r");
    CHECK(stat && fscanf(stat, "%*d (%*[^)]) %c", &state) == 1, "cannot read %s", path);
    fclose(stat);
    return state == 'T';
}

static void wake(const pid_t *victims, int count) {
    for (int i = 0; i < count; i++) {
        while (!is_stopped(victims[i]))
            usleep(POLL_US);
        kill(victims[i], SIGCONT);
    }
}

static bool is_any_alive(const pid_t *victims, int count) {
    for (int i = 0; i < count; i++) {
        char path[64], target[8];
        /* A zombie has no executable. */
        snprintf(path, sizeof path, "/proc/%d/exe", victims[i]);
        if (readlink(path, target, sizeof target) > 0)
            return true;
    }
    return false;
}

static void survive(const char *fault, const pid_t *victims, int count, bool are_held) {
    int one = 1, sum, left, is_awaited = 1;
    MPI_Comm rest;
    MPI_Request request;
    MPI_Iallreduce(&one, &sum, 1, MPI_INT, MPI_SUM, all, &request);
    CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS, "the victims never entered");
    CHECK(MPIX_Comm_shrink(all, &rest) == MPI_SUCCESS, "the survivors are a majority");
    MPI_Comm_size(rest, &left);
    CHECK(left == size - count, "%d ranks are left", left);
    CHECK(MPI_Barrier(rest) == MPI_SUCCESS, "the new communicator works");
    if (rank == 0) {
        if (!strcmp(fault, "cut"))
            sleep_until(after_init + HEAL_S + 0.5);
        if (!are_held)
            wake(victims, count);
    }
    /* Until the victims have ended, and for as long again as a launcher takes to act on that. */
    for (int steps_after = 0; steps_after < 150; steps_after += !is_awaited) {
        usleep(POLL_US);
        /* One that is never healed cannot know that it is to end. */
        is_awaited = is_any_alive(victims, count) && (!are_held || now() < after_init + HEAL_S + 3);
        CHECK(MPI_Allreduce(MPI_IN_PLACE, &is_awaited, 1, MPI_INT, MPI_LOR, rest) == MPI_SUCCESS, "a step failed");
    }
    CHECK(MPI_Finalize() == MPI_SUCCESS, "finalize failed");
    printf("rank %d of %d passed\n", rank, left);
}

/* The others only compute, so nothing but the victim's abort can end them. */
static void compute_through_pause(const pid_t *victims, int count) {
    sleep(LONG_PAUSE_S);
    if (rank == 0)
        wake(victims, count);
    sleep(30);
    printf("rank %d outlived the abort\n", rank);
}

int main(int argc, char **argv) {
    setlinebuf(stdout);
    before_init = now();
    MPI_Init(&argc, &argv);
    after_init = now();
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    CHECK(argc == 4 && size <= MOST_RANKS, "see the head of this file");
    const char *fault = argv[1];
    int count = atoi(argv[2]), first_victim = size - count;

    pid_t own = getpid(), processes[MOST_RANKS];
    MPI_Allgather(&own, sizeof own, MPI_BYTE, processes, sizeof own, MPI_BYTE, WORLD);
    MPI_Comm_dup(WORLD, &all);
    MPI_Comm_set_errhandler(all, MPI_ERRORS_RETURN);
    MPI_Comm_split(all, rank >= first_victim, 0, &side);
    /* Opens the connections and makes the plans, so that the later calls find nothing to wait for. */
    int one = 1, sum;
    MPI_Barrier(side);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, all);

    if (rank >= first_victim)
        be_victim(fault, argv[3]);
    else if (!strcmp(fault, "pause_only"))
        compute_through_pause(processes + first_victim, count);
    else
        survive(fault, processes + first_victim, count, !strcmp(fault, "cut") && !strcmp(argv[3], "gated"));
    return 0;
}
