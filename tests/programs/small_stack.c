/* Runs a whole job on a thread that has 32 KiB of stack. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

static void *count_ranks(void *count) {
    MPI_Init(NULL, NULL);
    MPI_Allreduce(MPI_IN_PLACE, count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    MPI_Finalize();
    return NULL;
}

int main(void) {
    pthread_attr_t attributes;
    pthread_t thread;
    int count = 1;
    pthread_attr_init(&attributes);
    if (pthread_attr_setstacksize(&attributes, 32 << 10) || pthread_create(&thread, &attributes, count_ranks, &count))
        return 1;
    pthread_join(thread, NULL);
    printf("%d\n", count);
}
