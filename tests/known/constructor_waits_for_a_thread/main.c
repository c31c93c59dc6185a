#include <dlfcn.h>
#include <mpi.h>
#include <stddef.h>

int main(void) {
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    return !dlopen("./library.so", RTLD_NOW);
}
