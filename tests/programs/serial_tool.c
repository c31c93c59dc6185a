/* Is linked with the library, never starts MPI, and is stopped by a signal. */
#include <mpi.h>
#include <signal.h>

int main(void) {
    int major, minor;
    MPI_Get_version(&major, &minor);
    MPI_Initialized(&(int){0});
    return raise(SIGTERM);
}
