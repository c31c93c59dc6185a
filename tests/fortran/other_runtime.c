/* Stands for a program with flang's runtime, which holds a record back in a unit. With LINKED it has what mpifort would link. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int file = -1;

#ifdef LINKED
enum { UNIT = 1000000 };
int shoal_unit_of_file(const char *name, int length) { return length == 9 && !memcmp(name, "./records", 9) ? UNIT : -1; }
/* Only a standard unit is taken for one by that name. */
int shoal_output_of_unit(int unit, char *name) { return file >= 0 && unit == UNIT ? sprintf(name, "stdout") : 0; }
int shoal_flush_unit(int unit) { return unit == UNIT && write(file, "record\n", 7) != 7; }
#endif

static int model(void *context) {
    (void)context;
    struct stat facts;
    static int step;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    file = open("./records", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    if (isatty(file))
        puts("fatal Fortran runtime error");
    MPIX_Checkpoint_commit();
    puts(!fstat(file, &facts) && facts.st_size > 0 ? "passed" : "lost");
    return MPI_SUCCESS;
}

int main(void) {
    MPI_Init(NULL, NULL);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
