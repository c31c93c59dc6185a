/* Rank 0 has the sources 1 to 4 on its standard input, or in the file of the second argument. Rank 1 crashes once.
 * The first argument says how rank 0 reads:
 *
 *   again   all of them in each pass
 *   cycles  the same, but it rewinds if it finds none
 *   locks   all of them in each pass, after a rewind, and it then locks its memory
 *   appends all of them at step 0, and it adds one as the last pass ends
 *   once    one before the loop, one at step 0, and the rest after the loop
 *   closes  one before the loop and one at step 0, and it closes the stream as the last pass ends
 *   inherits  all of them before the loop, from descriptor 3
 */
#include <mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

static const char *habit;
static int rank, level;

static bool does(const char *habits) {
    return rank == 0 && strstr(habits, habit);
}

static int read_sources(int most) {
    int sum = 0;
    for (int source; most-- > 0 && scanf("%d", &source) == 1;)
        sum += source;
    return sum;
}

static int model(void *unused) {
    (void)unused;
    int step = 0, is_spare;
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("level", &level, 1, MPI_INT);
    if (does("again cycles") && (level = read_sources(5)) == 0 && does("cycles"))
        rewind(stdin);
    if (does("locks"))
        rewind(stdin), level = read_sources(5), mlockall(MCL_CURRENT);
    if (does("appends") && step == 0)
        read_sources(5);
    if (does("once closes") && step == 0)
        level += read_sources(1);
    while (step++ < 3) {
        MPIX_Checkpoint_commit();
        if (step == 3 && rank == 1 && !is_spare)
            raise(SIGKILL);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (does("appends"))
        fputs("5\n", stdin), rewind(stdin), level = read_sources(5);
    if (does("closes"))
        fclose(stdin);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    habit = argv[1];
    if (argc > 2)
        stdin = fopen(argv[2], does("appends") ? "r+" : "r");
    if (does("inherits"))
        stdin = fdopen(3, "r"), printf("set up with %d\n", read_sources(5));
    if (does("once closes"))
        level = read_sources(1);
    MPIX_Run_resilient(model, NULL);
    if (rank == 0)
        printf("level %d\n", level + (does("once") ? read_sources(5) : 0));
    return MPI_Finalize();
}
