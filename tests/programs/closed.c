/* Closes its standard descriptors, and goes on printing while it communicates. usage: closed before|after */
#include "check.h"

#include <errno.h>
#include <sys/stat.h>

enum { WORDS = 1 << 14 };

static void close_standard(void) {
    for (int number = 0; number < 3; number++)
        close(number);
}

/* Each must be closed still, or be a device that fails as a closed one does. */
static bool are_standard_harmless(void) {
    bool are_harmless = true;
    for (int number = 0; number < 3; number++) {
        struct stat about;
        char byte = 0;
        are_harmless = are_harmless && (fstat(number, &about) != 0 || S_ISCHR(about.st_mode)) &&
                       (number == 0 ? read(number, &byte, 1) : write(number, &byte, 1)) < 0 && errno == EBADF;
    }
    return are_harmless;
}

int main(int argc, char **argv) {
    int output = dup(1), errors = dup(2);
    bool is_early = strcmp(argv[1], "before") == 0;
    if (is_early)
        close_standard();
    MPI_Init(&argc, &argv);
    if (!is_early)
        close_standard();
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);

    /* Most of these pairs have no connection yet. */
    static int sent[WORDS], received[WORDS];
    bool is_right = true;
    for (int distance = 1; distance < size; distance++) {
        int from = (rank + size - distance) % size;
        sent[WORDS - 1] = rank;
        MPI_Sendrecv(sent, WORDS, MPI_INT, (rank + distance) % size, 0, received, WORDS, MPI_INT, from, 0, WORLD,
                     MPI_STATUS_IGNORE);
        is_right = is_right && received[WORDS - 1] == from && are_standard_harmless();
    }
    MPI_Finalize();
    dprintf(is_right ? output : errors, "rank %d of %d %s\n", rank, size, is_right ? "passed" : "failed");
    return !is_right;
}
