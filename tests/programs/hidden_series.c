/* Rank 0 writes a line to the file `series` in each step, and the first rank 0 crashes just after its second commit.
 * The lines go through descriptor 3, or with one argument to a child, or through the Fortran library and routine that two name. */
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

static FILE *filter;
static int has_child;

static void record_by_pipe(const int *step) {
    filter = filter ? filter : has_child ? popen("cat >> series", "w") : fdopen(3, "w");
    fprintf(filter, "%d\n", *step);
}

static void (*record)(const int *step) = record_by_pipe;

static int model(void *step_address) {
    int *step = step_address, rank, is_spare;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", step, 1, MPI_INT);
    while (*step < 40) {
        ++*step;
        if (rank == 0)
            record(step);
        if (*step % 10 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (rank == 0 && *step == 20 && !is_spare)
            raise(SIGKILL);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    has_child = argc == 2;
    if (argc > 2)
        *(void **)&record = dlsym(dlopen(argv[1], RTLD_NOW | RTLD_LOCAL), argv[2]);
    MPIX_Run_resilient(model, &(int){0});
    return MPI_Finalize();
}
