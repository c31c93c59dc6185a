/* early_files HABIT: does something to the file `out/series` before the loop, in which rank 0 then adds a line in each step.
 *
 *   empties, removes, truncates, replaces, removes_folder, drains, commands   all ranks do that before MPI_Init, and leave it closed
 *   rotates    rank 0 renames it to `out/old`
 *   heads      rank 0 writes it anew with a header, and closes it
 *   appends    rank 0 adds a header, and keeps its stream
 *   keeps      rank 0 writes it anew with a header, and keeps its stream. Each pass seeks
 *   publishes  the same, but it never seeks, and adds a line only after each confirmed commit
 *   maps       rank 0 makes it anew and maps it, and the loop stores its lines there
 *   clears     all ranks remove whatever `out` has. The loop adds its lines by MPI's own calls
 *   deletes, resizes, reopens   rank 0 empties it by MPI's own calls, or removes it, and writes a header by MPI
 *   shares, slices   the ranks write `out/grid` together, in turn or each at its own place
 *   claims     rank 0 makes the file by a call that fails if it is there
 *   runs       rank 0 runs the script `command`, which makes it anew with a header
 *   derives    it makes `input` from INPUT and reads that back, in its set-up and in the loop
 *
 * After step AT (17), the rank VICTIM (1) crashes once. With FATE=keeper its keeper dies too, and with FATE=abort the job ends.
 * With AGAIN, the next pass also crashes at the end of its set-up.
 */
#include "check.h"
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define SERIES "out/series"

static const char *habit;
static FILE *series;
static char *mapped;

static bool does(const char *name) { return !strcmp(habit, name); }
static const char *setting(const char *name, const char *otherwise) { return getenv(name) ? getenv(name) : otherwise; }

static void check_input(void) {
    char word[16] = "";
    FILE *input = fopen("input", "r");
    CHECK(fscanf(input, "%15s", word) == 1 && !strcmp(word, getenv("INPUT")) && !fclose(input), "%s", word);
}

static int model(void *context) {
    long step = 0, length = strstr("heads appends keeps deletes resizes reopens claims runs", habit) ? strlen("head\n") : 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("length", &length, 1, MPI_LONG);
    if (does("derives")) check_input();
    CHECK(!strstr(setting("LD_PRELOAD", ""), "libmpi"), "the loop's commands would load the library");
    if (rank == 0 && does("keeps")) fseek(series, length, SEEK_SET);
    else if (rank == 0 && !does("publishes") && !does("clears") && !mapped) CHECK(!truncate(SERIES, length) || step == 0, "%m");
    while (step < 30) {
        MPI_Barrier(WORLD);
        step++;
        char line[8];
        int bytes = sprintf(line, "%d\n", (int)step % 100);
        if (mapped) {
            memcpy(mapped + length, line, bytes), length += bytes;
        } else if (rank == 0 && does("clears")) {
            MPI_File file;
            MPI_File_open(MPI_COMM_SELF, SERIES, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
            MPI_File_write_at(file, length, line, bytes, MPI_CHAR, MPI_STATUS_IGNORE), MPI_File_close(&file), length += bytes;
        } else if (rank == 0 && !does("publishes")) {
            FILE *file = series ? series : fopen(SERIES, "a");
            length += fprintf(file, "%ld\n", step);
            series ? fflush(file) : fclose(file);
        }
        if (step % 5 == 0) {
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
            if (rank == 0 && does("publishes")) fprintf(series, "%ld\n", step), fflush(series);
        }
        if (step != atoi(setting("AT", "17")) || rank != atoi(setting("VICTIM", "1")) || mkdir("fault", 0700)) continue;
        if (!strcmp(setting("FATE", ""), "abort")) MPI_Abort(WORLD, 7);
        kill(getenv("FATE") ? getppid() : getpid(), SIGKILL), pause();
    }
    return context ? MPI_ERR_ARG : MPI_SUCCESS;
}

static void head_by_mpi(void) {
    MPI_File file;
    if (does("deletes")) MPI_File_delete(SERIES, MPI_INFO_NULL);
    if (does("reopens")) remove(SERIES);
    int mode = MPI_MODE_CREATE | MPI_MODE_WRONLY | (does("resizes") ? 0 : MPI_MODE_EXCL);
    CHECK(!MPI_File_open(MPI_COMM_SELF, SERIES, mode, MPI_INFO_NULL, &file), "it cannot be opened");
    if (does("resizes")) MPI_File_set_size(file, 0);
    MPI_File_write(file, "head\n", 5, MPI_CHAR, MPI_STATUS_IGNORE), MPI_File_close(&file);
}

static bool remove_one(void) {
    DIR *folder = opendir("out");
    struct dirent *entry = NULL;
    while (folder && (entry = readdir(folder)) && entry->d_name[0] == '.') {}
    if (entry) CHECK(!unlinkat(dirfd(folder), entry->d_name, 0) || errno == ENOENT, "%m");
    if (folder) closedir(folder);
    return entry;
}

static void write_grid(void) {
    for (int turn = 0; turn < size; turn++, MPI_Barrier(WORLD)) {
        if (turn != rank) continue;
        FILE *grid = fopen("out/grid", rank == 0 ? "w" : does("shares") ? "a" : "r+");
        fseek(grid, rank, SEEK_SET), fputc('a' + rank, grid), fclose(grid);
    }
}

int main(int argc, char **argv) {
    char name[32];
    habit = argv[1];
    if (does("commands")) CHECK(system("rm -rf out; mkdir -p out") != -1, "%m");
    if (does("removes") || does("removes_folder")) unlink(SERIES);
    if (does("removes_folder")) rmdir("out");
    /* As C++'s remove_all does, it lists the folder again until that is empty. */
    while (does("drains") && remove_one()) {}
    glob_t found;
    if (does("clears") && !glob("out/*", 0, NULL, &found))
        for (char **each = found.gl_pathv; *each; each++) remove(*each);
    if (!does("claims")) mkdir("out", 0700);
    if (does("empties")) fclose(fopen(SERIES, "w"));
    if (does("truncates")) {
        int file = open(SERIES, O_RDWR | O_CREAT, 0600);
        CHECK(!ftruncate(file, 0) && !close(file), "%m");
    }
    snprintf(name, sizeof name, "new.%d", getpid());
    if (does("replaces")) fclose(fopen(name, "w")), rename(name, SERIES);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    if (!does("claims")) mkdir("out", 0700);
    if (rank == 0 && does("claims")) {
        FILE *file = mkdir("out", 0700) && errno != EEXIST ? NULL : fopen(SERIES, "wx");
        CHECK(file && fputs("head\n", file) >= 0 && !fclose(file), "%m");
        CHECK(mkdir("out", 0700) && !fopen(SERIES, "wx"), "made twice");
    }
    if (rank == 0 && does("rotates")) CHECK(!rename(SERIES, "out/old") && access(SERIES, F_OK) && !access("out/old", F_OK), "%m");
    if (rank == 0 && strstr("heads appends keeps publishes", habit)) fputs("head\n", series = fopen(SERIES, does("appends") ? "a" : "w"));
    if (series && does("heads")) fclose(series), series = NULL;
    if (series && does("appends")) fflush(series);
    if (rank == 0 && does("maps")) {
        int file = open(SERIES, O_RDWR | O_CREAT, 0600), bytes = 9 * 2 + 21 * 3;
        CHECK(!ftruncate(file, bytes) && (mapped = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED, "%m");
        memset(mapped, ' ', bytes), close(file);
    }
    if (rank == 0 && strstr("deletes resizes reopens", habit)) head_by_mpi();
    if (rank == 0 && does("runs")) CHECK(!system("echo head > head; sh command"), "it has failed");
    if (does("shares") || does("slices")) write_grid();
    if (rank == 0 && does("derives")) {
        FILE *input = fopen("input", "w");
        fputs(getenv("INPUT"), input), fclose(input), check_input();
    }
    if (rank == 0 && getenv("AGAIN") && !access("fault", F_OK) && !mkdir("again", 0700)) kill(getppid(), SIGKILL), pause();
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
