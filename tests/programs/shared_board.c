/* Each process maps the file `board` before the loop, and counts itself there once its set-up has ended. Rank 1 crashes once. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static atomic_int *count;

static int model(void *context) {
    int rank;
    (void)context;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
    ++*count;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && !mkdir("crashed", 0700))
        raise(SIGKILL);
    return MPI_SUCCESS;
}

int main(void) {
    int file = open("board", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, sizeof(atomic_int)))
        return 1;
    count = mmap(NULL, sizeof *count, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    MPI_Init(NULL, NULL);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
