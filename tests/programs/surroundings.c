/* The library where it is the first process of a container, short of memory or unable to write, and what it holds between calls. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <malloc.h>
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096 };

/* Such a process does not die of a signal for which it has no handler. */
static int terminated_as_process_1(void) {
    int status;
    if (unshare(CLONE_NEWPID) && unshare(CLONE_NEWUSER | CLONE_NEWPID))
        return perror("unshare"), 2;
    if (fork() == 0) {
        MPI_Init(NULL, NULL);
        printf("saved");
        raise(SIGTERM);
        sleep(5);
        _exit(0);
    }
    wait(&status);
    return WEXITSTATUS(status);
}

/* The library has to keep a copy of each message, since no receive is posted. */
static int runs_out_of_memory(void) {
    static char message[60 << 10];
    MPI_Init(NULL, NULL);
    printf("saved");
    /* Linux takes 0 for no limit. */
    setrlimit(RLIMIT_DATA, &(struct rlimit){1, 1});
    for (int i = 0; i < 60; i++)
        MPI_Send(message, sizeof message, MPI_BYTE, 0, 0, MPI_COMM_SELF);
    return 0;
}

static int full_pipe[2];

/* Once the exiting thread is held up in its last words, this one crashes inside the engine. */
static void *crash_in_a_call(void *forbidden) {
    char room[PAGE];
    usleep(500000);
    MPI_Sendrecv(forbidden, PAGE, MPI_BYTE, 0, 0, room, PAGE, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    return NULL;
}

static void *drain(void *unused) {
    char bytes[PAGE];
    sleep(1);
    while (read(full_pipe[0], bytes, PAGE) > 0)
        continue;
    return unused;
}

static int exits_while_a_thread_crashes(void) {
    static char filling[PAGE];
    pthread_t thread;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    if (pipe(full_pipe) || fcntl(full_pipe[1], F_SETPIPE_SZ, PAGE) < 0 || write(full_pipe[1], filling, PAGE) < 0)
        return 2;
    dup2(full_pipe[1], STDERR_FILENO);
    pthread_create(&thread, NULL, crash_in_a_call, mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    pthread_create(&thread, NULL, drain, NULL);
    return 3;
}

static size_t heap_bytes(void) {
    struct mallinfo2 heap = mallinfo2();
    return heap.uordblks + heap.hblkhd;
}

static int heap_after_start_up(void) {
    MPI_Init(NULL, NULL);
    size_t bytes = heap_bytes();
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0)
        printf("KiB %zu\n", bytes >> 10);
    return MPI_Finalize();
}

static long anonymous_kib(void) {
    char line[256];
    long kib = 0;
    FILE *status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status))
        sscanf(line, "RssAnon: %ld", &kib);
    fclose(status);
    return kib;
}

static void print_most(const char *label, long figure) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Allreduce(MPI_IN_PLACE, &figure, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0)
        printf("%s %ld\n", label, figure);
}

/* Nobody begins the next stage before all have been weighed, and the second barrier carries the last acknowledgements. */
static void weigh(const char *stage, long own_kib) {
    MPI_Barrier(MPI_COMM_WORLD);
    sleep(1);
    MPI_Barrier(MPI_COMM_WORLD);
    print_most(stage, anonymous_kib() - own_kib);
}

static void send_early(char *buffer, int bytes, int messages, int size) {
    for (int i = 0; i < messages * size; i++)
        MPI_Send(buffer, bytes, MPI_BYTE, i % size, 0, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < messages * size; i++)
        MPI_Recv(buffer, bytes, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* Prints the most private memory that the library holds in any rank after each stage, in KiB. */
static int memory_between_calls(void) {
    enum { BYTES = 4 << 20 };
    static char out[BYTES], in[BYTES];
    int size;
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    memset(out, 1, BYTES), memset(in, 1, BYTES);
    long own_kib = anonymous_kib();
    MPI_Init(NULL, NULL);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int round = 0; round < 16; round++)
        MPI_Alltoall(out, BYTES / size, MPI_BYTE, in, BYTES / size, MPI_BYTE, MPI_COMM_WORLD);
    weigh("transposes", own_kib);
    for (int i = 0; i < 4; i++) {
        MPI_Comm copy;
        MPI_Comm_dup(MPI_COMM_WORLD, &copy);
        MPI_Allreduce(out, in, BYTES / sizeof(double), MPI_DOUBLE, MPI_SUM, copy);
    }
    weigh("sums", own_kib);
    send_early(in, 32 << 10, 16, size);
    weigh("long_messages", own_kib);
    send_early(in, 1 << 10, 400, size);
    weigh("short_messages", own_kib);
    return MPI_Finalize();
}

static long page_faults(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_minflt;
}

/* Prints the page faults of the best of many large sums, and the KiB that are held once such sums have stopped. */
static int repeated_sums(void) {
    enum { COUNT = 2 << 20, SHORTER = COUNT / 16, SUMS = 20 };
    double *values = malloc(COUNT * sizeof *values);
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    memset(values, 1, COUNT * sizeof *values);
    long own_kib = anonymous_kib(), fewest = 0;
    MPI_Init(NULL, NULL);
    for (int i = 0; i < SUMS; i++) {
        long before = page_faults();
        MPI_Allreduce(MPI_IN_PLACE, values, SHORTER, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        long faults = page_faults() - before;
        fewest = i == 0 || faults < fewest ? faults : fewest;
    }
    print_most("faults", fewest);
    for (int i = 0; i < 4; i++) {
        MPI_Comm copy;
        MPI_Comm_dup(MPI_COMM_WORLD, &copy);
        MPI_Allreduce(MPI_IN_PLACE, values, COUNT, MPI_DOUBLE, MPI_SUM, copy);
    }
    /* No call comes between the last sum and the weighing. */
    sleep(2);
    print_most("KiB", anonymous_kib() - own_kib);
    return MPI_Finalize();
}

/* The most that any rank's heap has grown by since `before`. */
static void weigh_heap(const char *stage, size_t before, MPI_Comm comm) {
    int rank;
    long most, bytes = heap_bytes() - before;
    MPI_Allreduce(&bytes, &most, 1, MPI_LONG, MPI_MAX, comm);
    MPI_Comm_rank(comm, &rank);
    if (rank == 0)
        printf("%s %ld\n", stage, most / 1024);
}

/* A sum among scattered ranks has a step for most of them. Many plans of a few ranks stand in for one of thousands. */
static int memory_of_plans(void) {
    enum { PLANS = 200, SHRINKS = 3 };
    static double values[PLANS];
    MPI_Comm comm = MPI_COMM_WORLD;
    MPI_Init(NULL, NULL);
    MPI_Allreduce(MPI_IN_PLACE, values, PLANS, MPI_DOUBLE, MPI_SUM, comm);
    size_t before = heap_bytes();
    for (int turn = 0; turn <= SHRINKS; turn++) {
        for (int count = 1; count <= PLANS; count++)
            MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_SUM, comm);
        if (turn == 0 || turn == SHRINKS)
            weigh_heap(turn == 0 ? "first" : "shrunk", before, comm);
        /* Nobody revokes before all have their results. */
        MPIX_Comm_agree(comm, &(int){1});
        MPIX_Comm_revoke(comm);
        MPIX_Comm_shrink(comm, &comm);
    }
    return MPI_Finalize();
}

/* Rank 0 computes, as it were, and the others wait. Prints the largest share of a core that any has used, in percent. */
static int waits_with_few_files(int files) {
    enum { SECONDS = 4 };
    struct rlimit usual;
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (getrlimit(RLIMIT_NOFILE, &usual) || setrlimit(RLIMIT_NOFILE, &(struct rlimit){files, usual.rlim_max}))
        return 2;
    clock_t start = clock();
    if (rank == 0)
        sleep(SECONDS);
    MPI_Barrier(MPI_COMM_WORLD);
    long percent = (clock() - start) * 100 / (SECONDS * CLOCKS_PER_SEC);
    MPI_Allreduce(MPI_IN_PLACE, &percent, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0)
        printf("percent %ld\n", percent);
    return MPI_Finalize();
}

int main(int argc, char **argv) {
    if (argc == 2 && !strcmp(argv[1], "terminated_as_process_1"))
        return terminated_as_process_1();
    if (argc == 2 && !strcmp(argv[1], "runs_out_of_memory"))
        return runs_out_of_memory();
    if (argc == 2 && !strcmp(argv[1], "exits_while_a_thread_crashes"))
        return exits_while_a_thread_crashes();
    if (argc == 2 && !strcmp(argv[1], "memory_between_calls"))
        return memory_between_calls();
    if (argc == 2 && !strcmp(argv[1], "repeated_sums"))
        return repeated_sums();
    if (argc == 2 && !strcmp(argv[1], "memory_of_plans"))
        return memory_of_plans();
    if (argc == 3 && !strcmp(argv[1], "waits_with_few_files"))
        return waits_with_few_files(atoi(argv[2]));
    return heap_after_start_up();
}
