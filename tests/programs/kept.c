/* A model in the resilient loop that adds up a number from each rank in each step, and prints the sum.
 *
 *   HARM    a word for what VICTIM (1 unless given) does at step 28, once: segv, kill, keeper, stop, stop_keeper, thread, abort or exit
 *   WHEN    `always`, at the `start`, `before` the loop or `after` it, in place of that
 *   SHARE   the rank's number, 1 unless given
 *   READS   rank 0 reads its number from standard input: in `setup`, or in each of the `steps`, or in `some` that have a line.
 *           With `once`, it does so in step 7. With `all`, it is the input's size in MiB
 *   WAITS   after the harm, each pass waits for a line: in its `setup`, or as its `steps` begin
 *   ORPHAN  each rank leaves a process that appends to this file
 *   IDLE    the ranks say `ready` at step 25, and count SIGUSR2 until they get SIGUSR1
 *   SPARES  the program sets SHOAL_SPARES to this
 *   NO_LOOP the program never enters the loop
 * It leaves marks in the working directory. */
#define _GNU_SOURCE
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank, share = 1;
static volatile sig_atomic_t heard[NSIG];

static void hear(int number) { heard[number]++; }

static int is(const char *name, const char *word) { return getenv(name) && strcmp(getenv(name), word) == 0; }

static void do_harm(void) {
    if (!getenv("HARM") || rank != (getenv("VICTIM") ? atoi(getenv("VICTIM")) : 1))
        return;
    if (!is("WHEN", "always") && mkdir("harmed", 0700) != 0)
        return;
    if (is("HARM", "abort"))
        MPI_Abort(MPI_COMM_WORLD, 7);
    if (is("HARM", "exit"))
        exit(5);
    if (is("HARM", "stop_keeper")) {
        kill(getppid(), SIGSTOP);
        return;
    }
    if (is("HARM", "keeper"))
        kill(getppid(), SIGKILL), pause();
    raise(is("HARM", "segv") ? SIGSEGV : is("HARM", "stop") ? SIGSTOP : SIGKILL);
}

static void *add_up(void *number) {
    MPI_Allreduce(MPI_IN_PLACE, number, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return NULL;
}

static void read_share(void) {
    char line[80];
    if (rank == 0 && fgets(line, sizeof line, stdin))
        share = atoi(line);
}

static int model(void *unused) {
    (void)unused;
    int step = 0, sum = 0;
    if (is("READS", "setup") || (is("WAITS", "setup") && access("harmed", F_OK) == 0))
        read_share();
    if (is("READS", "all") && rank == 0)
        share = fread(malloc(1 << 28), 1 << 20, 1 << 8, stdin);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("sum", &sum, 1, MPI_INT);
    if (is("WAITS", "steps") && access("harmed", F_OK) == 0)
        read_share();
    while (step < 40) {
        if (is("READS", "some"))
            share = 0;
        if (is("READS", "once") && step == 7)
            read_share();
        if (is("READS", "steps") || (is("READS", "some") && poll(&(struct pollfd){0, POLLIN, 0}, 1, rank ? 0 : 20) == 1))
            read_share();
        int number = share;
        pthread_t thread;
        if (is("HARM", "thread"))
            pthread_create(&thread, NULL, add_up, &number), pthread_join(thread, NULL);
        else
            add_up(&number);
        sum += number;
        if (++step % 5 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (rank == 0 && is("READS", "some"))
            printf("at step %d\n", step);
        if (step == 25 && getenv("IDLE")) {
            MPI_Barrier(MPI_COMM_WORLD);
            printf("ready %d %d\n", getpid(), getppid());
            while (!heard[SIGUSR1])
                usleep(1000);
            printf("rank %d has heard %d.\n", rank, heard[SIGUSR2]);
        }
        if (step == 28 && (!getenv("WHEN") || is("WHEN", "always")))
            do_harm();
    }
    if (rank == 0)
        printf("sum %d\n", sum);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    if (argc > 1)
        return printf("usage: %s\n", argv[0]), atoi(argv[1]);
    signal(SIGUSR1, hear), signal(SIGUSR2, hear);
    if (getenv("SPARES"))
        setenv("SHOAL_SPARES", getenv("SPARES"), 1);
    if (is("WHEN", "start"))
        rank = atoi(getenv("PMI_RANK")), do_harm();
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &(int){0});
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0)
        puts("a start");
    if (getenv("SHARE"))
        share = atoi(getenv("SHARE"));
    if (getenv("ORPHAN") && system("(while [ ! -e done ]; do echo $PPID >> $ORPHAN; sleep 0.02; done) > /dev/null 2>&1 &") != 0)
        return 1;
    if (is("WHEN", "before"))
        do_harm();
    if (!getenv("NO_LOOP"))
        MPIX_Run_resilient(model, NULL);
    if (is("WHEN", "after"))
        do_harm();
    MPI_Barrier(MPI_COMM_WORLD);
    mkdir("done", 0700);
    return MPI_Finalize();
}
