/* A forked helper stores its result in a shared window. Without an argument, the rank has all its files open as it forks. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int *part, status, files[300], count = 0;
    MPI_Win win;
    MPI_Init(0, 0), MPI_Win_allocate_shared(4096, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &win);
    *part = 0;
    while (argc == 1 && (files[count] = open("/dev/null", O_RDONLY)) >= 0) count++;
    if (!fork()) *part = 7, _exit(0);
    wait(&status);
    while (count) close(files[--count]);
    printf("child's status %d, value %d\n", status, *part);
    MPI_Win_free(&win);
    return MPI_Finalize();
}
