/* What a rank may do without a lease. The argument is one of:
 *
 *   errors   by hand: the first three ranks are cut off, and wait, poll and compute. Each says that it has its error, rank 0 once its filter has ended
 *   waits    every rank waits in the C library through a suspension, beside a forked helper that cancels a thread
 *   orphan   a command of rank 1's kills that rank's keeper, and would write once a spare has taken over
 *   inflow   by hand: rank 1 crashes, and the others say whether a spare has taken its place
 */
#include <errno.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <threads.h>
#include <time.h>
#include <unistd.h>

enum { WAIT_S = 7, COMPUTING_S = 7 };

static int rank, is_replacement;

#define REQUIRE(holds) ((holds) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, strerror(errno)), abort()))

static void get_errors(void) {
    int is_done = 0, error = MPI_SUCCESS;
    MPI_Request request;
    FILE *filter = rank == 0 ? popen("cat", "w") : NULL;
    if (rank == 2)
        for (double end = MPI_Wtime() + COMPUTING_S; MPI_Wtime() < end;)
            usleep(1000);
    /* Nobody sends, so only a fault ends it. */
    if (rank == 1)
        for (MPI_Irecv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, &request); !is_done && !error; usleep(100000))
            error = MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
    else
        error = MPI_Recv(NULL, 0, MPI_INT, rank < 3 ? 3 : 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    /* It has been stopped meanwhile. */
    REQUIRE(!filter || pclose(filter) == 0);
    printf("rank %d has %s.\n", rank, error ? "its error" : "a message");
    pause();
}

static void *await_cancellation(void *unused) {
    for (;;)
        pause();
    return unused;
}

static void *sleep_through(void *unused) {
    REQUIRE(sleep(WAIT_S) == 0);
    return unused;
}

static void *thrd_sleep_through(void *unused) {
    REQUIRE(thrd_sleep(&(struct timespec){WAIT_S, 0}, NULL) == 0);
    return unused;
}

static void *nanosleep_through(void *unused) {
    struct timespec time = {WAIT_S, 0};
    REQUIRE(nanosleep(&time, &time) == 0);
    return unused;
}

static void wait_through_a_suspension(void) {
    pthread_t threads[3];
    int status;
    pid_t helper = fork();
    if (helper == 0) {
        pthread_create(threads, NULL, await_cancellation, NULL);
        sleep(WAIT_S), pthread_cancel(threads[0]), pthread_join(threads[0], NULL);
        _exit(0);
    }
    pthread_create(threads, NULL, sleep_through, NULL), pthread_create(threads + 1, NULL, nanosleep_through, NULL);
    pthread_create(threads + 2, NULL, thrd_sleep_through, NULL);
    double start = MPI_Wtime();
    REQUIRE(poll(NULL, 0, WAIT_S * 1000) == 0 && MPI_Wtime() - start >= WAIT_S);
    pthread_join(threads[0], NULL), pthread_join(threads[1], NULL), pthread_join(threads[2], NULL);
    REQUIRE(waitpid(helper, &status, 0) == helper && status == 0);
    /* Its own signals are not left blocked. */
    sigset_t blocked;
    REQUIRE(MPI_Barrier(MPI_COMM_WORLD) == MPI_SUCCESS);
    REQUIRE(sigprocmask(SIG_BLOCK, NULL, &blocked) == 0 && !sigismember(&blocked, SIGTERM));
}

/* The command has left its group and its variables, and lost its parent. It holds a lock for as long as it lives. */
static void leave_an_orphan(void) {
    char command[256];
    snprintf(command, sizeof command,
             "env -i setsid flock lock sh -c 'kill -KILL %d; until [ -e replaced ]; do sleep 0.05; done; touch stale' &", getppid());
    if (rank == 1 && !is_replacement)
        REQUIRE(system(command) == 0), pause();
    else if (rank == 1)
        REQUIRE(system("touch replaced; flock lock true") == 0);
    MPI_Barrier(MPI_COMM_WORLD);
}

static void replace_rank_1(void) {
    MPI_Comm rebuilt;
    char text[MPI_MAX_ERROR_STRING];
    int length;
    if (is_replacement)
        return;
    if (rank == 1)
        raise(SIGKILL);
    MPI_Barrier(MPI_COMM_WORLD);
    int error = MPIX_Comm_rebuild(MPI_COMM_WORLD, &rebuilt);
    MPI_Error_string(error, text, &length);
    puts(error ? text : "replaced");
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPIX_Is_replacement(&is_replacement);
    if (!getenv("SHOAL_RESTARTS"))
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (strcmp(argv[1], "errors") == 0)
        puts("ready"), get_errors();
    else if (strcmp(argv[1], "waits") == 0)
        wait_through_a_suspension();
    else if (strcmp(argv[1], "orphan") == 0)
        leave_an_orphan();
    else
        replace_rank_1();
    return MPI_Finalize();
}
