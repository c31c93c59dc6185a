/* What the resilient loop costs a model's steps, with the commits among them. A step is a halo, a stencil and an allreduce.
 * usage: resilient_steps STEPS STEPS_IN_AN_INTERVAL STATE_KIB    Compare SHOAL_PROOF=on with off. */
#include "bench.h"

enum { CELLS = 4096, HALO_CELLS = 64 };

static int steps, interval, state_words;

static int model(void *state) {
    static uint64_t cells[CELLS], halo[HALO_CELLS];
    int step = 0, before = (rank + size - 1) % size, after = (rank + 1) % size;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("state", state, state_words, MPI_DOUBLE);
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    while (step < steps) {
        MPI_Request requests[2];
        fill(cells, CELLS, seed(rank, step, 0));
        MPI_Irecv(halo, HALO_CELLS, MPI_UINT64_T, before, 0, MPI_COMM_WORLD, &requests[0]);
        MPI_Isend(cells, HALO_CELLS, MPI_UINT64_T, after, 0, MPI_COMM_WORLD, &requests[1]);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        check(halo, HALO_CELLS, seed(before, step, 0));
        require(slowest(rank + step) == size - 1 + step, "a wrong maximum");
        ((double *)state)[step % state_words] += step;
        if (++step % interval == 0)
            MPIX_Checkpoint_commit();
    }
    double seconds = slowest(MPI_Wtime() - start);
    if (rank == 0)
        printf("step_us %.3f\n", 1e6 * seconds / steps);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    require(argc == 4, "give the steps, the steps in an interval and the state's KiB");
    steps = atoi(argv[1]), interval = atoi(argv[2]), state_words = atoi(argv[3]) * 128;
    MPIX_Run_resilient(model, allocate(state_words));
    return MPI_Finalize();
}
