/* Rank 0 polls its standard input, a pipe, for commands, and counts them. Rank 1 crashes once, at step 35.
 * The arguments are the steps at which a command comes. With WAITS set, each pass begins by waiting for one. */
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int ends[2];

static void type_at(int step, char **steps) {
    for (; *steps; steps++)
        if (atoi(*steps) == step)
            dprintf(ends[1], "count\n");
}

static int model(void *steps) {
    int rank, is_spare, step = 0, commands = 0;
    char line[80];
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("commands", &commands, 1, MPI_INT);
    static int next_new_step;
    if (rank == 0 && next_new_step > 0 && getenv("WAITS") && fgets(line, sizeof line, stdin))
        commands++;
    while (step < 60) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && step == next_new_step)
            type_at(next_new_step++, steps);
        struct pollfd input = {STDIN_FILENO, POLLIN, 0};
        if (poll(&input, 1, 0) == 1 && fgets(line, sizeof line, stdin))
            commands++;
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (step == 35 && rank == 1 && !is_spare)
            raise(SIGKILL);
    }
    if (rank == 0)
        printf("commands %d\n", commands);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (pipe(ends) || dup2(ends[0], STDIN_FILENO))
        return 1;
    MPIX_Run_resilient(model, argv + 1);
    return MPI_Finalize();
}
