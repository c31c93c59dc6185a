/* For any MPI library, on two ranks: sums `long double` by the datatype for reals of its size, buffers a line, and crashes.
 * MPICH 5.0.2 and Open MPI 5.0.11 both print 1.5 for 3, and leave `log` empty. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

int main(void) {
    long double x = 1.5;
    MPI_Datatype datatype;
    MPI_Init(NULL, NULL);
    MPI_Type_match_size(MPI_TYPECLASS_REAL, sizeof x, &datatype);
    MPI_Allreduce(MPI_IN_PLACE, &x, 1, datatype, MPI_SUM, MPI_COMM_WORLD);
    printf("%Lg for 3\n", x);
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    fputs("line\n", fopen("log", "w"));
    return raise(SIGSEGV);
}
