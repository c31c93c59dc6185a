/* The calls that safety makes dearer: a vote, a commit, a small file and a flood. Each prints its mean time in us.
 * usage: safety FILE */
#include "bench.h"

enum { STATE_WORDS = 1 << 17, SMALL_WORDS = 8 };

static const char *path;
static uint64_t small[SMALL_WORDS];

static void vote(void) {
    MPIX_Comm_agree(MPI_COMM_WORLD, &(int){1});
}

static void commit(void) {
    MPIX_Checkpoint_commit();
}

static void small_file(void) {
    MPI_File file;
    require(!MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) &&
                !MPI_File_write_at(file, rank * sizeof small, small, SMALL_WORDS, MPI_UINT64_T, MPI_STATUS_IGNORE) &&
                !MPI_File_close(&file),
            "cannot write the file");
}

static void flood(void) {
    fill(small, SMALL_WORDS, seed(rank, 0, 0));
    if (rank > 0)
        MPI_Send(small, SMALL_WORDS, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD);
    for (int from = 1; rank == 0 && from < size; from++) {
        MPI_Recv(small, SMALL_WORDS, MPI_UINT64_T, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        check(small, SMALL_WORDS, seed(from, 0, 0));
    }
}

static void print_mean(const char *name, void (*call)(void), int count) {
    call();
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int i = 0; i < count; i++)
        call();
    double seconds = slowest(MPI_Wtime() - start);
    if (rank == 0)
        printf("%s %.1f\n", name, 1e6 * seconds / count);
}

static int run_pass(void *state) {
    MPIX_Checkpoint_protect("state", state, STATE_WORDS, MPI_UINT64_T);
    print_mean("vote", vote, 300);
    print_mean("commit", commit, 300);
    print_mean("file", small_file, 200);
    print_mean("flood", flood, 20000);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    require(argc == 2, "name a file to write");
    path = argv[1];
    MPIX_Run_resilient(run_pass, allocate(STATE_WORDS));
    return MPI_Finalize();
}
