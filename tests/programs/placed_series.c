/* Rank 0 writes a line in each step to a stream that the set-up has opened. Rank 1 crashes once, unless `fault` is there.
 * The first argument is a habit, and a second names another rank to crash.
 *
 *   flows      it never seeks, and flushes each line
 *   tells      it seeks to each line's place, behind the header whose end it has asked for before the protects
 *   reports    it writes only just after each commit, and never flushes
 *   trails     it writes each line after the step's commit, in the line's own place
 *   appends    it opens the file anew for each line, to append
 *   snapshots  it writes a file of its own just after each commit
 *   points     it writes by MPI, at its own pointer. With `orders` and `shares`, that is at the shared one
 */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

static const char *habit;
static int rank, victim;
static FILE *series;
static MPI_File file;

static int does(const char *habits) {
    return rank == 0 && strstr(habits, habit);
}

static void write_alone(const char *name, const char *mode, int step) {
    FILE *file = fopen(name, mode);
    fprintf(file, "%2d\n", step), fclose(file);
}

static int model(void *unused) {
    (void)unused;
    int step = 0;
    long header = series ? ftell(series) : 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    while (step < 40) {
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        if (does("tells trails"))
            fseek(series, header + 3 * (step - 1), SEEK_SET);
        if (does("flows tells"))
            fprintf(series, "%2d\n", step), fflush(series);
        if (does("points shares"))
            (does("points") ? MPI_File_write : MPI_File_write_shared)(file, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
        if (!strcmp(habit, "orders"))
            MPI_File_write_ordered(file, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
        if (does("appends"))
            write_alone("log", "a", step);
        if (step == 27 && rank == victim && mkdir("fault", 0700) == 0)
            raise(SIGKILL);
        if (step % 10 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (does("trails") || (does("reports") && step % 10 == 0))
            fprintf(series, "%2d\n", step);
        if (does("snapshots") && step % 10 == 0)
            write_alone((char[]){'0' + step / 10, 0}, "w", step);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    habit = argv[1], victim = argc > 2 ? atoi(argv[2]) : 1;
    if (strstr("points orders shares", habit))
        MPI_File_open(MPI_COMM_WORLD, "series", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    else if (rank == 0)
        series = fopen("series", "w"), fputs("head\n", series);
    MPIX_Run_resilient(model, NULL);
    if (file)
        MPI_File_close(&file);
    return MPI_Finalize();
}
