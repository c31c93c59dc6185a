/* The skeleton of a model that outlives its ranks: it steps in legs, and repeats a leg that failed.
 *
 * usage: model [LEGS]
 *
 * This is the ./model of the documentation's commands. examples/tidal adds checkpoints and spares.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { DEFAULT_LEGS = 10, LEG_STEPS = 100 };

/* Stands for a step's arithmetic. Returns the longest step that this rank could take next. */
static double compute(void) {
    nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
    return 0.5;
}

static int run_leg(MPI_Comm comm) {
    int error = MPI_SUCCESS;
    for (int step = 0; step < LEG_STEPS && error == MPI_SUCCESS; step++) {
        double step_size = compute();
        error = MPI_Allreduce(MPI_IN_PLACE, &step_size, 1, MPI_DOUBLE, MPI_MIN, comm);
    }
    return error;
}

/* Replaces the communicator by one of its survivors. It fails on a rank that the others have left out, and on all if
 * a broken link spoils one new communicator after another. */
static int shrink(MPI_Comm *comm) {
    MPI_Comm survivors;
    int error;
    do error = MPIX_Comm_shrink(*comm, &survivors);
    while (error == MPIX_ERR_NO_QUORUM);
    if (error != MPI_SUCCESS) {
        char text[MPI_MAX_ERROR_STRING];
        int length;
        MPI_Error_string(error, text, &length);
        fprintf(stderr, "model: giving up: %s\n", text);
        return error;
    }
    if (*comm != MPI_COMM_WORLD)
        MPI_Comm_free(comm);
    *comm = survivors;
    return MPI_Comm_set_errhandler(*comm, MPI_ERRORS_RETURN);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm comm = MPI_COMM_WORLD;
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);

    int legs = 0, goal = argc > 1 ? atoi(argv[1]) : DEFAULT_LEGS;
    while (legs < goal) {
        int error, succeeded = run_leg(comm) == MPI_SUCCESS;
        if (!succeeded)
            MPIX_Comm_revoke(comm);
        do error = MPIX_Comm_agree(comm, &succeeded);
        while (error == MPIX_ERR_NO_QUORUM); /* wait for the network */
        if (error == MPI_SUCCESS && succeeded)
            legs++; /* on every survivor, or on none */
        else if (shrink(&comm) != MPI_SUCCESS)
            break; /* say why, and end with a failure */
    }

    int rank, size;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    if (legs == goal && rank == 0)
        printf("the model finished on %d ranks\n", size);
    return MPI_Finalize() != MPI_SUCCESS || legs != goal;
}
