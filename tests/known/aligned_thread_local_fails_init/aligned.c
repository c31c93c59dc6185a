/* Each thread has a work array that begins on a huge page. */
#include <mpi.h>

static _Thread_local _Alignas(2 << 20) volatile double work[1000];

int main(int argc, char **argv) {
    work[0] = 1;
    MPI_Init(&argc, &argv);
    return MPI_Finalize();
}
