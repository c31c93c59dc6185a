/* set_up_script: rank 0 writes the lines 1 to 30 to `series`, each at its place behind a header. There is a commit after every fifth.
 *
 * Rank 0 first does the words of BEFORE, before the loop, and then those of INSIDE, before its protect. It does those of AFTER behind
 * the protect. On rank 0, a word that ends in @N counts only in the Nth pass that the folder has seen.
 *
 *   open=MODE  opens the series as a stream       head    writes the header to that       close   closes it
 *   probe      opens it with r+, or else begins it          map     maps it for writing       count   adds one to the file `count`
 *   mpi        makes it by MPI, exclusively, and keeps that open          move=FROM,TO, remove=NAME, sh=SCRIPT, cd=FOLDER
 *   unlink=NAME, symlink=NAME (to ../series)   insist on that call       snapshot=NAME   writes its name to that, and links `latest` to it
 *   directory=PATH   every rank sets SHOAL_CHECKPOINT_DIR          meet (all ranks, in a barrier), crash, lose (its keeper), stop (the job), quit (by finalizing), hang
 *
 * After step AT (17), the rank VICTIM (1) does the word FATE (crash), once. Each step also writes PLOTS (0) files to the folder `plots`.
 * Rank 0 does the words of IN_N in step N, behind its line. Without SEEKS=0, the stream seeks to each line.
 */
#include "check.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { HEAD = 5, LINE = 3 };

static FILE *series;
static MPI_File shared = MPI_FILE_NULL;
static char marks[4000];
static int pass = 1;

static const char *setting(const char *name, const char *otherwise) { return getenv(name) ? getenv(name) : otherwise; }

static bool is_first(const char *name, int number) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s-%d", marks, name, number);
    return !mkdir(path, 0700);
}

static void count(void) {
    char text[16] = "";
    int file = open("count", O_RDWR | O_CREAT, 0644);
    CHECK(read(file, text, sizeof text - 1) > 0 && pwrite(file, text, sprintf(text, "%d", atoi(text) + 1), 0) > 0 && !close(file), "%m");
}

static void snapshot(const char *name) {
    FILE *file = fopen(name, "w");
    CHECK(file && fputs(name, file) >= 0 && !fclose(file), "%m");
    unlink("latest");
    CHECK(!link(name, "latest"), "%m");
}

static void act(char *word) {
    char *value = strchr(word, '=');
    if (value) *value++ = 0;
#define IS(name) !strcmp(word, name)
    if (IS("open")) CHECK((series = fopen("series", value)), "%m");
    if (IS("head") || (IS("probe") && !(series = fopen("series", "r+")) && (series = fopen("series", "w"))))
        CHECK(fputs("head\n", series) >= 0 && !fflush(series), "%m");
    if (IS("close")) fclose(series), series = NULL;
    if (IS("map")) CHECK(mmap(NULL, 1, PROT_WRITE, MAP_SHARED, open("series", O_RDWR), 0) != MAP_FAILED, "%m");
    if (IS("count")) count();
    if (IS("mpi")) {
        int mode = MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_WRONLY;
        CHECK(!MPI_File_open(MPI_COMM_SELF, "series", mode, MPI_INFO_NULL, &shared), "it cannot be made");
        MPI_File_write(shared, "head\n", HEAD, MPI_CHAR, MPI_STATUS_IGNORE);
    }
    if (IS("move")) rename(strndup(value, strcspn(value, ",")), strchr(value, ',') + 1);
    if (IS("remove")) remove(value);
    if (IS("unlink")) CHECK(!unlink(value), "%m");
    if (IS("symlink")) CHECK(!symlink("../series", value), "%m");
    if (IS("snapshot")) snapshot(value);
    if (IS("cd")) CHECK(!chdir(value), "%m");
    if (IS("directory")) setenv("SHOAL_CHECKPOINT_DIR", value, true);
    if (IS("sh")) CHECK(!setenv("SCRIPT", value, true) && !system("sh $SCRIPT"), "%s has failed", value);
    if (IS("stop")) MPI_Abort(WORLD, 7);
    if (IS("hang")) puts("hanging"), fflush(stdout);
    if (IS("crash") || IS("lose")) kill(IS("lose") ? getppid() : getpid(), SIGKILL);
    while (IS("lose") || IS("hang")) pause();
}

static void play(const char *variable) {
    char *rest = strdup(setting(variable, ""));
    for (char *word; (word = strsep(&rest, ";"));) {
        char *when = strchr(word, '@');
        if (when) *when++ = 0;
        if (when && atoi(when) != pass) continue;
        if (!strcmp(word, "quit")) exit(MPI_Finalize());
        if (!strcmp(word, "meet")) MPI_Barrier(WORLD);
        if (rank == 0 || !strncmp(word, "directory", 9)) act(word);
    }
}

static void write_step(int step) {
    char line[32];
    long place = HEAD + LINE * (step - 1);
    sprintf(line, "%02d\n", step);
    if (shared != MPI_FILE_NULL) {
        MPI_File_write_at(shared, place, line, LINE, MPI_CHAR, MPI_STATUS_IGNORE);
    } else if (series) {
        CHECK((getenv("SEEKS") || !fseek(series, place, SEEK_SET)) && fputs(line, series) >= 0 && !fflush(series), "%m");
    } else {
        int file = open("series", O_WRONLY | O_CREAT, 0644);
        CHECK(pwrite(file, line, LINE, place) == LINE && !close(file), "%m");
    }
    for (int plot = 0; plot < atoi(setting("PLOTS", "0")); plot++) {
        char name[256];
        sprintf(name, "plots/%d-%0200d", step, plot);
        CHECK(!close(creat(name, 0644)), "%m");
    }
}

static int model(void *context) {
    int step = 0;
    play("INSIDE");
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    play("AFTER");
    while (step < 30) {
        MPI_Barrier(WORLD);
        step++;
        if (rank == 0) write_step(step);
        char words[16];
        sprintf(words, "IN_%d", step);
        play(words);
        if (step % 5 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (step == atoi(setting("AT", "17")) && rank == atoi(setting("VICTIM", "1")) && is_first("fault", 0)) act(strdup(setting("FATE", "crash")));
    }
    return shared != MPI_FILE_NULL ? MPI_File_close(&shared) : context ? MPI_ERR_ARG : MPI_SUCCESS;
}

int main(void) {
    CHECK(realpath(setting("MARKS", ".."), marks), "%m");
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(WORLD, &rank);
    while (rank == 0 && !is_first("pass", pass)) pass++;
    play("BEFORE");
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
