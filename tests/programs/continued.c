/* A model whose set-up does one of these on rank 0. Rank 1 crashes once, after step 27.
 *
 *   logs     sends standard output and error to one file, and each step writes a line to both
 *   locks    locks a file that nothing writes and the series, and writes its process number. Step 35 runs the script `command`
 *   opens    makes a NetCDF-4 history, or in a job that resumes opens it. The first job aborts in place of the crash
 *   retitles the same for a classic one, to which the job that resumes adds an attribute
 */
#include <fcntl.h>
#include <mpi.h>
#include <netcdf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#define MUST(condition) (void)((condition) || (fprintf(stderr, "failed: %s\n", #condition), MPI_Abort(MPI_COMM_WORLD, 3)))

static const char *habit;
static int rank, file;

static int does(const char *habits) {
    return rank == 0 && strstr(habits, habit);
}

static void set_up(void) {
    int time, variable;
    if (does("logs locks"))
        file = open("series", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    if (does("logs"))
        dup2(file, 1), dup2(file, 2), close(file);
    if (does("locks")) {
        MUST(!flock(open("lock", O_RDWR | O_CREAT | O_CLOEXEC, 0600), LOCK_EX) && !flock(file, LOCK_EX));
        FILE *note = fopen("pid", "w");
        fprintf(note, "%d\n", getpid()), fclose(note);
    }
    if (does("opens retitles") && getenv("SHOAL_RESUME")) {
        MUST(!nc_open("series", NC_WRITE, &file));
        if (does("retitles"))
            MUST(!nc_redef(file) && !nc_put_att_text(file, NC_GLOBAL, "run", 4, "warm") && !nc_enddef(file));
    } else if (does("opens retitles")) {
        MUST(!nc_create("series", does("opens") ? NC_NETCDF4 : 0, &file) && !nc_def_dim(file, "time", NC_UNLIMITED, &time));
        MUST(!nc_def_var(file, "step", NC_INT, 1, &time, &variable) && !nc_enddef(file));
    }
}

static int model(void *unused) {
    (void)unused;
    int step = 0, record;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    while (step++ < 40) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (does("logs"))
            printf("%d\n", 2 * step - 1), fflush(stdout), fprintf(stderr, "%d\n", 2 * step);
        if (does("locks"))
            MUST(dprintf(file, "%d\n", step) > 0 && (step != 35 || !system("exec sh command")));
        if (does("opens retitles"))
            MUST(!nc_put_var1_int(file, 0, (size_t[]){step - 1}, &step));
        if (step == 27 && rank == 1 && mkdir("fault", 0700) == 0)
            strstr("logs locks", habit) ? raise(SIGKILL) : MPI_Abort(MPI_COMM_WORLD, 9);
        if (step % 10 == 0 && step < 40)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_sync();
    }
    for (step = 1; does("opens retitles") && step <= 40; step++)
        MUST(!nc_get_var1_int(file, 0, (size_t[]){step - 1}, &record) && record == step);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    habit = argv[1];
    set_up();
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
