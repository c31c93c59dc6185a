/* Adds a line to fort.10 and one to fort.11, and aborts. */
#include <mpi.h>

void put(int file);

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    put(0), put(1);
    return MPI_Abort(MPI_COMM_WORLD, 7);
}
