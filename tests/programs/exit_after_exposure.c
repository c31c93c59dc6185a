/* Targets leave main straight after MPI_Win_wait. An exit handler frees the window, as a static destructor would. */
#include "check.h"

static MPI_Win window;
static int cell;

static void finish(void) {
    MPI_Win_free(&window);
    MPI_Finalize();
    printf("rank %d of %d passed\n", rank, size);
}

int main(void) {
    int origin = 0, value = 42;
    MPI_Group all, partners;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    MPI_Comm_group(WORLD, &all);
    (rank == origin ? MPI_Group_excl : MPI_Group_incl)(all, 1, &origin, &partners);
    MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, WORLD, &window);
    atexit(finish);
    if (rank == origin) {
        MPI_Win_start(partners, 0, window);
        for (int target = 1; target < size; target++)
            MPI_Put(&value, 1, MPI_INT, target, 0, 1, MPI_INT, window);
        return MPI_Win_complete(window);
    }
    MPI_Win_post(partners, 0, window);
    MPI_Win_wait(window);
    CHECK(cell == value, "the put has arrived");
    return 0;
}
