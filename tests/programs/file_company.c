/* Files that are written beside other work: another job's, or the program's own. */
#include "check.h"

#include <fcntl.h>

/* One member of an ensemble, which writes its own part of a file that all share, until each member has done so for 3 s. */
static void member_of_an_ensemble(void) {
    static char field[1 << 19];
    char own[32], other[32];
    MPI_File file;
    snprintf(own, sizeof own, "done.%lld", argument);
    snprintf(other, sizeof other, "done.%lld", 1 - argument);
    CHECK(!chdir(getenv("FOLDER")), "no folder");
    CHECK(!MPI_File_open(WORLD, "shared", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file), "open");
    MPI_Offset place = (argument * size + rank) * sizeof field;
    double start = MPI_Wtime();
    for (int has_ended = 0; !has_ended; MPI_Bcast(&has_ended, 1, MPI_INT, 0, WORLD)) {
        CHECK(!MPI_File_write_at_all(file, place, field, sizeof field, MPI_BYTE, MPI_STATUS_IGNORE), "write");
        if (MPI_Wtime() - start > 3) {
            close(creat(own, 0600));
            has_ended = !access(other, F_OK);
        }
    }
    MPI_File_close(&file);
}

/* Rank 0 computes beside a pending write for longer than it takes to suspect a deadlock. Rank 1 waits for it before its own. */
static void computes_beside_a_write(void) {
    MPI_File files[100];
    MPI_Request request;
    CHECK(!chdir(getenv("FOLDER")), "no folder");
    for (int i = 0; i < argument; i++) {
        char name[32];
        snprintf(name, sizeof name, "variable.%d", i);
        CHECK(!MPI_File_open(WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &files[i]), "open");
        MPI_File_iwrite_at_all(files[i], 4 * rank, &rank, 1, MPI_INT, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    if (rank == 1)
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_File_iwrite_at_all(files[argument - 1], 8 + 4 * rank, &rank, 1, MPI_INT, &request);
    if (rank == 0) {
        sleep(28);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
    }
    CHECK(!MPI_Wait(&request, MPI_STATUS_IGNORE), "write");
    for (int i = 0; i < argument; i++)
        MPI_File_close(&files[i]);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(member_of_an_ensemble), CASE(computes_beside_a_write)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
