/* Rank 0 adds a record to a NetCDF history in each step, and reads all back at the end. It does so at once and in place, as if the
 * records were too large for any cache. Each tenth step is committed. The argument is a habit:
 *
 *   plain    a compressed NetCDF-4 file, which it goes on with if that is there
 *   members  two such files with one name, each opened in its own folder
 *   grows    a classic file whose header grows at step 25. The writer dies once as NetCDF moves the records
 *   early    a classic file that the set-up makes, and leaves open
 *   defines  a classic file that the set-up leaves in define mode
 *
 * After the step in CRASH it dies once, and after that in ABORT it aborts. After that in RUN it runs the shell script `command`.
 * It makes those from FIRST to LAST, with so many CELLS. With LOOKS, its set-up opens any history for reading.
 */
#define _GNU_SOURCE
#include <mpi.h>
#include <netcdf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MUST(condition) (void)((condition) || (fprintf(stderr, "failed: %s\n", #condition), MPI_Abort(MPI_COMM_WORLD, 3)))

enum { MOST_CELLS = 4000 };

static const char *habit;
static int rank, files[2], members = 1, cells, row[MOST_CELLS], writes_to_live;

static int setting(const char *name, int otherwise) {
    return getenv(name) ? atoi(getenv(name)) : otherwise;
}

/* NetCDF's calls come here. */
ssize_t write(int descriptor, const void *bytes, size_t count) {
    struct stat own, history;
    if (writes_to_live > 0 && !fstat(descriptor, &own) && !stat("history.nc", &history))
        if (own.st_ino == history.st_ino && --writes_to_live == 0)
            raise(SIGKILL);
    return syscall(SYS_write, descriptor, bytes, count);
}

static int is_classic(void) {
    return strstr("grows early defines", habit) != NULL;
}

static void create(int *file) {
    int axes[2], variable;
    MUST(!nc_create("history.nc", is_classic() ? 0 : NC_NETCDF4, file));
    MUST(!nc_def_dim(*file, "time", NC_UNLIMITED, &axes[0]) && !nc_def_dim(*file, "cell", cells, &axes[1]));
    MUST(!nc_def_var(*file, "level", NC_INT, 2, axes, &variable));
    if (!is_classic())
        MUST(!nc_def_var_chunking(*file, variable, NC_CHUNKED, (size_t[]){8, cells / 4}) && !nc_def_var_deflate(*file, variable, 1, 1, 1));
}

static void open_history(int member, int step) {
    char folder[] = {'a' + member, 0};
    MUST(members == 1 || (mkdir(folder, 0700), chdir(folder)) == 0);
    if (step > 0)
        MUST(!nc_open("history.nc", NC_WRITE, &files[member]));
    else
        create(&files[member]), MUST(!nc_enddef(files[member]));
    MUST(members == 1 || chdir("..") == 0);
}

static int value(int step, int cell) {
    return (step + 1) * (cell + 7) * (cell + step) % 997;
}

static void after(int step) {
    if (step == 25 && !strcmp(habit, "grows")) {
        writes_to_live = mkdir("fault", 0700) == 0 ? 20 : 0;
        MUST(!nc_redef(files[0]) && !nc_put_att_text(files[0], NC_GLOBAL, "note", 19, "the spin-up is over") && !nc_enddef(files[0]));
    }
    if (step == setting("RUN", 0))
        MUST(system("sh command") == 0);
    if (step == setting("CRASH", 0) && mkdir("fault", 0700) == 0)
        raise(SIGKILL);
    if (step == setting("ABORT", 0))
        MPI_Abort(MPI_COMM_WORLD, 9);
}

static int model(void *unused) {
    (void)unused;
    int step = setting("FIRST", 0), last = setting("LAST", 40), own = rank == 0 ? members : 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    for (int member = 0; member < own && strcmp(habit, "early"); member++)
        open_history(member, step);
    while (step < last) {
        for (int cell = 0; cell < cells; cell++)
            row[cell] = value(step, cell);
        for (int member = 0; member < own; member++)
            MUST(!nc_put_vara_int(files[member], 0, (size_t[]){step, 0}, (size_t[]){1, cells}, row));
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (rank == 0)
            after(step);
    }
    for (int member = 0; member < own; member++) {
        for (step = 0; step < last; step++) {
            MUST(!nc_get_vara_int(files[member], 0, (size_t[]){step, 0}, (size_t[]){1, cells}, row));
            for (int cell = 0; cell < cells; cell++)
                MUST(row[cell] == value(step, cell));
        }
        MUST(!nc_close(files[member]));
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    int file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    cells = setting("CELLS", MOST_CELLS), habit = argv[1], members += !strcmp(habit, "members");
    nc_set_chunk_cache(20000, 7, 0.75);
    if (rank == 0 && setting("LOOKS", 0) && !nc_open("history.nc", NC_NOWRITE, &file))
        nc_close(file);
    if (rank == 0 && !strcmp(habit, "defines"))
        create(&file);
    if (rank == 0 && !strcmp(habit, "early"))
        open_history(0, 0);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
