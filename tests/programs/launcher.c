/* Ranks that are stopped, killed or signalled, for the sake of what their launcher then does. */
#include "check.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

/* Stops this process, and has a child wake it so many seconds later. */
static void pause_for(int seconds) {
    pid_t sleeper = getpid(), waker = fork();
    if (waker == 0)
        for (sleep(seconds); kill(sleeper, SIGCONT) == 0;)
            usleep(100000);
    raise(SIGSTOP);
    kill(waker, SIGKILL);
    waitpid(waker, NULL, 0);
}

/* The ranks from `first` on raise `signal`, and the others go on without them. */
static MPI_Comm outlive(int first, int signal) {
    MPI_Comm rest;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank >= first)
        raise(signal);
    CHECK(MPIX_Comm_shrink(WORLD, &rest) == MPI_SUCCESS, "the shrink failed");
    MPI_Comm_size(rest, &size); /* the survivors report as a job of their own */
    CHECK(size == first, "%d are left", size);
    return rest;
}

static void pauses_after_a_crash(void) {
    MPI_Comm rest = outlive(size - 1, SIGKILL);
    MPI_Barrier(rest);
    pause_for(2);
    CHECK(MPI_Barrier(rest) == MPI_SUCCESS, "the pause was an error");
}

/* Rank `argument` crashes, and the others try to replace it. If they cannot, they say why and shrink. */
static void one_is_replaced(void) {
    int is_replacement, length;
    MPIX_Is_replacement(&is_replacement);
    if (is_replacement)
        return;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank == argument)
        raise(SIGKILL);
    MPI_Comm rest;
    char text[MPI_MAX_ERROR_STRING];
    int code = MPIX_Comm_rebuild(WORLD, &rest);
    if (code == MPI_SUCCESS)
        return;
    MPI_Error_string(code, text, &length);
    fprintf(stderr, "%s\n", text);
    CHECK(MPIX_Comm_shrink(WORLD, &rest) == MPI_SUCCESS, "the shrink failed");
    MPI_Comm_rank(rest, &rank);
    MPI_Comm_size(rest, &size);
}

static void pause_long(void) {
    pause_for(10);
    puts("the result");
}

static void pauses_after_finalizing(void) {
    if (rank == 0)
        atexit(pause_long);
}

static void one_crashes(void) {
    outlive(size - 1, SIGKILL);
}

static void crash(void) {
    raise(SIGKILL);
}

static void another_crashes_after_finalizing(void) {
    one_crashes();
    if (rank == 0)
        atexit(crash);
}

/* The others neither recover nor look at what MPI_Finalize returns. */
static void a_crash_is_ignored(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank == size - 1)
        sleep(argument), crash();
    MPI_Finalize();
    exit(0);
}

static void one_stays_stopped(void) {
    outlive(size - 1, SIGSTOP);
}

/* The survivors are no majority, so they can go on only if the deaths are confirmed. */
static void half_crash(void) {
    setrlimit(RLIMIT_CORE, &(struct rlimit){0});
    MPI_Comm rest = outlive(size / 2, argument);
    /* A launcher that kills survivors has done so by the end of this. */
    sleep(2);
    CHECK(MPI_Barrier(rest) == MPI_SUCCESS, "they cannot go on");
}

static void never_finishes(void) {
    for (;;)
        sleep(1);
}

static void one_fails_in_the_end(void) {
    sleep(2);
    MPI_Finalize();
    exit(rank == 0 ? 5 : 0);
}

static volatile sig_atomic_t is_warned;

static void warn(int signal) {
    is_warned = signal;
}

static void stay_behind(void) {
    sleep(argument ? argument : 1);
    puts(is_warned ? "warned of a failure" : "left in peace");
}

static void one_outlasts_the_others(void) {
    signal(SIGUSR1, warn);
    if (rank == 0)
        atexit(stay_behind);
}

/* For longer than the launcher waits for what is merely left running. */
static void saves_slowly(void) {
    signal(SIGTERM, warn);
    MPI_Barrier(WORLD);
    puts("ready");
    while (!is_warned)
        usleep(10000);
    for (int second = 0; second < 17; second++)
        sleep(1);
    puts("saved");
}

static void aborts(void) {
    puts("last words");
    MPI_Barrier(WORLD);
    if (rank == 0)
        MPI_Abort(WORLD, 7);
    never_finishes();
}

/* Output that nobody reads makes it slow to tell the launcher. */
static void exits_at_once(void) {
    int ends[2];
    CHECK(pipe(ends) == 0 && dup2(ends[1], 1) == 1 && write(1, "\n", 1) == 1, "there is no pipe");
    exit(3);
}

/* The last answer that start-up gets from the launcher is the list of the machine's figures. */
static void stay_in_start_up(int signal) {
    char reply[256] = "";
    recv(atoi(getenv("PMI_FD")), reply, sizeof reply - 1, MSG_PEEK | MSG_DONTWAIT);
    while (signal == SIGIO && strstr(reply, "get_result") && strchr(reply, ','))
        pause();
}

/* As a profiler may, this waits for all that the rank starts. It then makes the folder, and returns only in the rank. */
static void supervise(const char *folder) {
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    if (fork() == 0)
        return;
    while (wait(NULL) > 0)
        continue;
    _exit(mkdir(folder, 0700));
}

/* The same, but it adopts nobody, and waits until the rank's process group has no living member. */
static void watch_group(const char *folder) {
    pid_t group = fork();
    if (group == 0) {
        setpgid(0, 0);
        return;
    }
    char command[100];
    snprintf(command, sizeof command, "grep -qs ') [^Z] [0-9]* %d ' /proc/[0-9]*/stat", (int)group);
    waitpid(group, NULL, 0);
    while (system(command) == 0)
        usleep(100000);
    _exit(mkdir(folder, 0700));
}

/* As `strace -f` does, this follows all that the rank starts, until that has ended. It returns only in the rank. */
static void trace(void) {
    pid_t child = fork();
    if (child == 0) {
        if (ptrace(PTRACE_TRACEME, 0, NULL, NULL) != 0)
            _exit(1);
        raise(SIGSTOP);
        return;
    }
    const long follow = PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC;
    for (int status; (child = waitpid(-1, &status, __WALL)) > 0;) {
        long signal = WSTOPSIG(status);
        ptrace(PTRACE_SETOPTIONS, child, NULL, follow);
        ptrace(PTRACE_CONT, child, NULL, signal == SIGSTOP || signal == SIGTRAP ? 0 : signal);
    }
    _exit(0);
}

int main(int argc, char **argv) {
    if (getenv("TRACED"))
        trace();
    if (getenv("WATCHED"))
        watch_group(getenv("WATCHED"));
    if (getenv("DETACHED")) {
        if (fork() != 0)
            _exit(0);
        supervise(getenv("DETACHED"));
    }
    if (getenv("SUPERVISED"))
        supervise(getenv("SUPERVISED"));
    if (getenv("SLOW_TO_START") && atoi(getenv("PMI_RANK")) > 0) {
        int pmi = atoi(getenv("PMI_FD"));
        signal(SIGIO, stay_in_start_up);
        fcntl(pmi, F_SETOWN, getpid());
        fcntl(pmi, F_SETFL, fcntl(pmi, F_GETFL) | O_ASYNC);
    }
    const Case cases[] = {CASE(pauses_after_a_crash), CASE(pauses_after_finalizing), CASE(one_stays_stopped),
                          CASE(never_finishes),       CASE(one_fails_in_the_end),    CASE(saves_slowly),
                          CASE(aborts),               CASE(half_crash),              CASE(exits_at_once),
                          CASE(one_outlasts_the_others), CASE(one_is_replaced), CASE(one_crashes),
                          CASE(another_crashes_after_finalizing), CASE(a_crash_is_ignored), CASE(crash)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
