/* Writes files in many ways, closes them, and checks that the next commit, or the end of the loop, syncs each with its folder.
 * With an argument, the sync of that file fails. */
#include "check.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

static struct stat synced[256];
static int count, whole_systems;
static const char *failing;

static bool is_same(const struct stat *facts, const char *name) {
    struct stat named;
    return name && stat(name, &named) == 0 && named.st_ino == facts->st_ino && named.st_dev == facts->st_dev;
}

int fsync(int file) {
    if (gettid() != getpid()) return syscall(SYS_fsync, file);
    fstat(file, &synced[count]);
    return is_same(&synced[count++], failing) ? (errno = EIO, -1) : 0;
}

int fdatasync(int file) { return fsync(file); }

int syncfs(int file) { return whole_systems++, file < 0; }

static void expect(const char *names) {
    for (char *rest = strdup(names), *name; (name = strsep(&rest, " "));) {
        int index = 0;
        while (index < count && !is_same(&synced[index], name)) index++;
        CHECK(index < count, "%s was not synced", name);
    }
    count = 0;
}

static void put(int file) { CHECK(write(file, "x", 1) == 1 && close(file) == 0, "%m"); }

static int early;

static int model(void *context) {
    put(early);
    mkdir("out", 0700), mkdir("out/day", 0700), mkdir("moved", 0700);
    FILE *stream = fopen("out/day/stream", "a");
    fputs("x", stream), fclose(stream);
    put(openat(open("out", O_RDONLY), "relative", O_WRONLY | O_CREAT, 0600));
    char temporary[] = "XXXXXX";
    put(mkstemp(temporary)), rename(temporary, "moved/renamed");
    put(creat("elsewhere/far", 0600));
    put(creat("gone", 0600)), unlink("gone");
    int kept = creat("kept", 0600);
    MPIX_Checkpoint_commit();
    expect("early . out out/day out/day/stream out/relative moved moved/renamed elsewhere elsewhere/far kept");
    put(kept);
    MPIX_Checkpoint_commit();
    expect("kept");
    MPIX_Checkpoint_commit();
    CHECK(count == 0 && whole_systems == 0, "%d files and %d file systems were synced for nothing", count, whole_systems);
    put(creat("out/day/late", 0600)), rename("out/day", "out/done");
    MPIX_Checkpoint_commit();
    CHECK(whole_systems == 1, "a renamed folder's files were not synced");
    put(creat("last", 0600));
    return context ? MPI_ERR_ARG : MPI_SUCCESS;
}

int main(int, char **arguments) {
    failing = arguments[1];
    MPI_Init(NULL, NULL);
    early = creat("early", 0600);
    MPIX_Run_resilient(model, NULL);
    expect("last");
    return MPI_Finalize() + size;
}
