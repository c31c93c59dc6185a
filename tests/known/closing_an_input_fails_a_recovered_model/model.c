/* Reads its first state at step 0, after a rewind, and closes the input when it has finished. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
static FILE *input;
static int crashes;
static int model(void *unused) {
    long step = 0, state = 0;
    int rank, is_spare;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("state", &state, 1, MPI_LONG);
    if (step == 0 && (rewind(input), fscanf(input, "%ld", &state) != 1)) MPI_Abort(MPI_COMM_WORLD, 3);
    while (step < 20) {
        MPI_Allreduce(MPI_IN_PLACE, &state, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        if (++step % 5 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (crashes && step == 7 && rank == 1 && !is_spare) raise(SIGKILL);
    }
    if (input) fclose(input), input = NULL;
    if (rank == 0) printf("state %ld\n", state);
    return MPI_SUCCESS;
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    crashes = argv[1][0] == '0', input = fopen("input", "r");
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
