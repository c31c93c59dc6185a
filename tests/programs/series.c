/* Rank 0 appends a line to the file `series` in each step, and cuts it back to its protected length when a pass begins.
 * The argument says what befalls the first rank 0 after step 25:
 *
 *   failed_disk      its file can no longer be examined, as when a file system has shut down
 *   lost_write       one write fails, unnoticed
 *   lost_end         nothing, but a write after the last commit fails likewise
 *   reopened_stdout  it crashes, and its stream is `stdout`
 *   pause            it stops, with its keeper, until its replacement has reached step 35
 *   pause_and_close  the same, and it asks for error codes and closes its stream at the first
 *   revoke_pause_and_close  the same, and that error is from before the pause
 *   pause_and_flush  it stops likewise, and flushes as soon as it wakes
 *   pause_and_flush_at_exit  it stops likewise, and buffers a line in a new stream
 *   pause_and_recreate  it stops likewise, and creates the series anew
 *   pause_and_commit  it stops likewise, and commits
 *
 * Any pause asks for error codes if `_and_close` follows.
 */
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void require(bool holds) {
    if (!holds)
        abort();
}

static void fail_fstat(int descriptor) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fstat, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, descriptor, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    require(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    require(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
}

static void lose_buffer(FILE *file) {
    int kept = dup(fileno(file));
    dup2(fileno(fopen("/dev/full", "w")), fileno(file));
    require(fflush(file) != 0);
    dup2(kept, fileno(file));
}

static void fall_asleep(const char *fate, FILE *file) {
    FILE *note = fopen("sleeper", "w");
    fprintf(note, "%d %d\n", getpid(), getppid());
    fclose(note);
    kill(getppid(), SIGSTOP);
    if (strstr(fate, "revoke"))
        MPIX_Comm_revoke(MPI_COMM_WORLD);
    raise(SIGSTOP);
    if (strstr(fate, "flush"))
        require((strstr(fate, "at_exit") ? fputs("stale\n", fopen("series", "a")) : fflush(file)) != EOF);
    else if (strstr(fate, "recreate"))
        fopen("series", "w");
    else if (strstr(fate, "commit"))
        fputs("the sleeper commits\n", stderr), MPIX_Checkpoint_commit();
}

/* The sleeper gets a head start on its keeper, which ends it. */
static void see_sleeper_out(void) {
    int sleeper, keeper;
    require(fscanf(fopen("sleeper", "r"), "%d %d", &sleeper, &keeper) == 2 && kill(sleeper, SIGCONT) == 0);
    usleep(500000);
    require(kill(keeper, SIGCONT) == 0);
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/exe", sleeper);
    while (access(path, F_OK) == 0)
        usleep(1000);
}

static int model(void *fate) {
    long step = 0, length = 0;
    int rank, is_spare;
    FILE *file = NULL;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    if (strstr(fate, "close"))
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("length", &length, 1, MPI_LONG);
    if (rank == 0) {
        file = strstr(fate, "stdout") ? freopen("series", "a", stdout) : fopen("series", "a");
        require(file && ftruncate(fileno(file), length) == 0);
    }
    while (step < 40 && MPI_Barrier(MPI_COMM_WORLD) == MPI_SUCCESS) {
        step++;
        if (rank == 0)
            length += fprintf(file, "%ld\n", step);
        if (step % 10 == 0 && MPIX_Checkpoint_commit() != MPI_SUCCESS)
            break;
        if (rank == 0 && step == 25 && !is_spare) {
            if (strstr(fate, "failed_disk"))
                fail_fstat(fileno(file));
            else if (strstr(fate, "lost_write"))
                lose_buffer(file);
            else if (strstr(fate, "pause"))
                fall_asleep(fate, file);
            else
                raise(SIGKILL);
        }
        if (rank == 0 && step == 35 && strstr(fate, "pause") && mkdir("woken", 0700) == 0)
            see_sleeper_out();
    }
    if (file && strstr(fate, "lost_end"))
        fputs("end", file), lose_buffer(file);
    else if (file)
        fclose(file);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
