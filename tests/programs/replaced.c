/* Puts a file of its own on the numbers of one kind of the library's descriptors, and goes on calling MPI.
 * Arguments: a part of their name in /proc, and any word for an event counter in place of the file. */
#include "check.h"

#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { COUNT = 300000, MOST_DESCRIPTORS = 1024, EVENTS = 1000 };

static int field[COUNT];

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    int file = memfd_create("results", 0), replaced = 0;
    if (ftruncate(file, 1L << 40))
        return 2;
    int counter = argc > 2 ? eventfd(EVENTS, EFD_NONBLOCK) : -1;
    raise_file_limit();
    for (int number = 3; number < MOST_DESCRIPTORS; number++) {
        char path[64], name[256] = "";
        snprintf(path, sizeof path, "/proc/self/fd/%d", number);
        if (number != counter && readlink(path, name, sizeof name - 1) > 0 && strstr(name, argv[1]))
            replaced += dup2(argc > 2 ? counter : file, number) == number;
    }
    /* A new group needs shared memory, and a revocation rings the agent's bell. Each may fail. */
    MPI_Comm copy;
    if (MPI_Comm_dup(MPI_COMM_WORLD, &copy) == MPI_SUCCESS) {
        MPI_Allreduce(MPI_IN_PLACE, field, COUNT, MPI_INT, MPI_SUM, copy);
        MPIX_Comm_revoke(copy);
    }
    MPI_Finalize();
    struct stat about;
    fstat(file, &about);
    eventfd_t events = 0;
    int is_touched = argc > 2 ? eventfd_read(counter, &events) || events != EVENTS : about.st_blocks || lseek(file, 0, SEEK_CUR);
    puts(!replaced ? "not staged" : is_touched ? "touched" : "untouched");
}
