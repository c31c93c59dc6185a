/* One transpose of 128 KiB a pair, once the ports have been slowed. There is no fault. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { BYTES = 128 << 10, NAP_US = 20000 };

int main(void) {
    int size;
    MPI_Init(NULL, NULL);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Barrier(MPI_COMM_WORLD);
    fclose(fopen(getenv("READY"), "w"));
    while (access("/run/slowed", F_OK)) usleep(NAP_US);
    MPI_Alltoall(calloc(size, BYTES), BYTES, MPI_BYTE, calloc(size, BYTES), BYTES, MPI_BYTE, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    puts("success");
    return MPI_Finalize();
}
