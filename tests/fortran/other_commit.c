/* For other_units.f90: the loop and its commit, as a driver in C calls them. */
#include <mpi.h>

static int pass(void *model) {
    (*(void (**)(void))model)();
    return MPI_SUCCESS;
}

void run_from_c(void (*model)(void)) { MPIX_Run_resilient(pass, &model); }
void commit_from_c(void) { MPIX_Checkpoint_commit(); }
