/* Loads the library, which adds up x twice in place. With two ranks that makes 4. */
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    void (*add_up)(double *) = dlsym(dlopen(argv[1], RTLD_NOW), "add_up");
    double x = 1;
    add_up(&x);
    printf("sum %g\n", x);
    return MPI_Finalize();
}
