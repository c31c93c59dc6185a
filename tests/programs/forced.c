/* A resilient model that reads `forcing`, appends to `log` and writes `records` through MPI-IO. It never flushes or syncs.
 * tests/fortran/forced.F90 is its twin. In the first pass, rank VICTIM crashes before its call number CRASH_AT. With WITH_KEEPER, so does its keeper.
 * With HAS_HEADER, it opens `forcing` before the loop, and reads a line of it there.
 */
#include "victims.h"

static void count_call(void) {
    static int calls;
    if (getenv("CRASH_AT") && ++calls == atoi(getenv("CRASH_AT")) && rank == atoi(getenv("VICTIM")) && !has_restarted())
        getenv("WITH_KEEPER") ? lose_own_rank() : (void)raise(SIGKILL);
}

#define CALL(call) (count_call(), call)

static int model(void *early_forcing) {
    int step = 0, level = rank, wind, sum;
    long log_bytes = 0;
    MPI_File records;
    CALL(MPIX_Checkpoint_protect("step", &step, 1, MPI_INT));
    CALL(MPIX_Checkpoint_protect("level", &level, 1, MPI_INT));
    CALL(MPIX_Checkpoint_protect("log", &log_bytes, 1, MPI_LONG));
    if (rank == 0)
        printf("from %d\n", step);
    FILE *forcing = early_forcing ? early_forcing : fopen("forcing", "r"), *log = rank == 0 ? fopen("log", "a") : NULL;
    if (getenv("REWINDS"))
        rewind(forcing);
    for (int skipped = getenv("REWINDS") ? -1 : 0; skipped < step; skipped++)
        CHECK(fscanf(forcing, "%d", &wind) == 1 || early_forcing, "no wind");
    CHECK(!log || ftruncate(fileno(log), log_bytes) == 0, "no log");
    CALL(MPI_File_open(WORLD, "records", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &records));
    while (step < 7) {
        CHECK(fscanf(forcing, "%d", &wind) == 1 || early_forcing, "no wind");
        CALL(MPI_Allreduce(&level, &sum, 1, MPI_INT, MPI_SUM, WORLD));
        level += sum + wind;
        CALL(MPI_File_write_at_all(records, (step * size + rank) * sizeof level, &level, 1, MPI_INT, MPI_STATUS_IGNORE));
        step++;
        if (log)
            log_bytes += fprintf(log, "%d\n", sum);
        if (step % 2 == 0)
            CALL(MPIX_Checkpoint_commit());
        if (step == 4 && CALL(MPIX_Checkpoint_wait()) == MPI_SUCCESS)
            printf("saved %d\n", step);
    }
    CALL(MPI_File_close(&records));
    CHECK((early_forcing || fclose(forcing) == 0) && (!log || fclose(log) == 0), "cannot close");
    count_call();
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    FILE *forcing = getenv("HAS_HEADER") ? fopen("forcing", "r") : NULL;
    CHECK(!forcing || fscanf(forcing, "%d", &(int){0}) == 1, "no header");
    MPIX_Run_resilient(model, forcing);
    puts("finished");
    return MPI_Finalize();
}
