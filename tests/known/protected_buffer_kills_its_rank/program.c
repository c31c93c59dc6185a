/* Rank 1 receives into a page that its handler of SIGSEGV makes writable. With an argument, it is so from the start. */
#include <mpi.h>
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>
#include <unistd.h>

static int *page;

static void unprotect(int signal) { mprotect(page, 1, PROT_READ | PROT_WRITE); }

int main(int argc, char **argv) {
    int rank, seven = 7;
    MPI_Request request;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    signal(SIGSEGV, unprotect);
    page = mmap(NULL, 1, PROT_READ | (argc > 1 ? PROT_WRITE : 0), MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (rank == 0) {
        usleep(200000);
        MPI_Send(&seven, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else {
        MPI_Irecv(page, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize() || (rank == 1 && *page != 7);
}
