/* Half of the threads abort, the rest go on writing, and SIGTERM comes after so many microseconds. The file "counts"
   has how many bytes each thread has written to its own file. */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 32 };
static volatile int *counts;
static FILE *files[THREADS];
static pthread_barrier_t barrier;

static void *work(void *argument) {
    long me = (long)argument;
    pthread_barrier_wait(&barrier);
    for (int line = 1; me % 2; line++) {
        counts[me] += fprintf(files[me], "%d\n", line);
        if (line % 64 == 0)
            usleep(50);
    }
    usleep(300);
    MPI_Abort(MPI_COMM_WORLD, 7);
    return NULL;
}

int main(int argc, char **argv) {
    int provided, file = open("counts", O_RDWR | O_CREAT | O_TRUNC, 0600);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    if (ftruncate(file, THREADS * sizeof *counts))
        return 2;
    counts = mmap(NULL, THREADS * sizeof *counts, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long index = 0; index < THREADS; index++) {
        char name[16];
        pthread_t thread;
        sprintf(name, "log.%ld", index);
        files[index] = fopen(name, "w");
        if (index)
            pthread_create(&thread, NULL, work, (void *)index);
    }
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000L * atoi(argv[1])}, NULL);
    work(0);
}
