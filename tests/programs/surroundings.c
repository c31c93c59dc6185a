/* The library where it is the first process of a container, or short of memory, and what it holds after start-up. */
#define _GNU_SOURCE
#include <malloc.h>
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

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

static int heap_after_start_up(void) {
    MPI_Init(NULL, NULL);
    struct mallinfo2 heap = mallinfo2();
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0)
        printf("KiB %zu\n", (heap.uordblks + heap.hblkhd) >> 10);
    return MPI_Finalize();
}

int main(int argc, char **argv) {
    if (argc == 2 && !strcmp(argv[1], "terminated_as_process_1"))
        return terminated_as_process_1();
    if (argc == 2 && !strcmp(argv[1], "runs_out_of_memory"))
        return runs_out_of_memory();
    return heap_after_start_up();
}
