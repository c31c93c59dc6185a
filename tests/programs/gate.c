/* What the gate holds, and what it leaves alone. The argument is one of:
 *
 *   scribble  the first rank 1 appends to a file without end, from threads of every kind. Its replacement counts what still comes
 *   by_hand   the same without the loop: rank 0 counts, from the moment that its shrink has returned
 *   calm      every rank sleeps through several leases, and cancels a thread
 *   steps     all ranks step for 4 s of their own
 *
 * With HELPERS set, the scribbler has a command and the threads of a timer write too.
 */
#include <fcntl.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int scribbles;

static void require(bool holds) {
    if (!holds)
        abort();
}

static void write_one(int unused) {
    (void)unused;
    require(write(scribbles, "x", 1) == 1);
}

static void *write_for_ms(void *ms) {
    for (long left = (long)ms; left > 0; left--)
        write_one(0), usleep(1000);
    return NULL;
}

static void start(void *(*body)(void *), long ms) {
    pthread_t thread;
    require(pthread_create(&thread, NULL, body, (void *)ms) == 0 && pthread_detach(thread) == 0);
}

static void *write_with_signals_blocked(void *ms) {
    sigset_t all;
    sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, NULL);
    return write_for_ms(ms);
}

static void write_on_time(union sigval unused) {
    (void)unused;
    write_one(0);
}

static void start_helpers(void) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = write_on_time};
    require(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    require(timer_settime(timer, 0, &(struct itimerspec){{0, 10000000}, {0, 10000000}}, NULL) == 0);
    require(popen("while printf x >> scribbles; do sleep 0.01; done &", "r"));
}

/* Whenever the rank is paused, a few of its threads are only milliseconds old. */
static void scribble(void) {
    FILE *note = fopen("scribbler", "w");
    require(note && fprintf(note, "%d\n", getpid()) > 0 && fclose(note) == 0);
    scribbles = open("scribbles", O_CREAT | O_WRONLY | O_APPEND, 0600);
    start(write_for_ms, 1000000), start(write_with_signals_blocked, 1000000);
    if (getenv("HELPERS"))
        start_helpers();
    signal(SIGALRM, write_one);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL);
    for (;; usleep(10000))
        start(write_for_ms, 40), start(write_with_signals_blocked, 40);
}

static long length(void) {
    struct stat about;
    require(stat("scribbles", &about) == 0);
    return about.st_size;
}

static bool is_alive(int process) {
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/exe", process);
    return access(path, F_OK) == 0;
}

static void count_stale_writes(void) {
    long before = length();
    int scribbler;
    require(before > 0 && fscanf(fopen("scribbler", "r"), "%d", &scribbler) == 1);
    for (int left_ms = 20000; left_ms > 0 && is_alive(scribbler); left_ms -= 10)
        usleep(10000);
    printf("stale %ld\nscribbler %s\n", length() - before, is_alive(scribbler) ? "lives" : "ended");
}

static void recover_by_hand(int rank) {
    MPI_Comm survivors;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 1)
        scribble();
    require(MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS);
    double start = MPI_Wtime();
    require(MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors) == MPI_SUCCESS);
    if (rank == 0)
        printf("shrink %.1f\n", MPI_Wtime() - start), count_stale_writes();
    require(MPI_Barrier(survivors) == MPI_SUCCESS);
}

static void *await_cancellation(void *unused) {
    for (;;)
        pause();
    return unused;
}

static void stay_calm(void) {
    pthread_t thread;
    void *result;
    require(pthread_create(&thread, NULL, await_cancellation, NULL) == 0);
    require(sleep(4) == 0 && poll(NULL, 0, 4000) == 0);
    require(pthread_cancel(thread) == 0 && pthread_join(thread, &result) == 0 && result == PTHREAD_CANCELED);
    for (int number = SIGRTMIN; number <= SIGRTMAX; number++) {
        struct sigaction action;
        require(sigaction(number, NULL, &action) == 0 && action.sa_handler == SIG_DFL);
    }
}

static int model(void *mode) {
    int rank, is_replacement;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPIX_Is_replacement(&is_replacement);
    if (strcmp(mode, "calm") == 0)
        stay_calm();
    else if (strcmp(mode, "steps") == 0)
        for (int step = 0; step < 400; step++)
            usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
    else if (rank == 1)
        is_replacement ? count_stale_writes() : scribble();
    return MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (strcmp(argv[1], "by_hand") == 0)
        recover_by_hand(rank);
    else
        MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
