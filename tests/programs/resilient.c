/* A model in the resilient loop, whose state at each step is known. Its halos go over a grid, and its sums over rows.
 *
 * The environment has the script, so that every job has the same command line:
 *   VICTIMS  the ranks whose keepers and models get SIGNAL (SIGKILL unless given) at step AT of the first pass, as a mask of bits
 *   OUTPUT   a file in which each rank writes a byte at each step
 *   TWIST    something unusual to do; see `has_twist` below
 */
#include "victims.h"

enum { STEPS = 50, COMMIT_EVERY = 10, HALO_BYTES = 300000, MOST_BYTES = 1 << 20 };

/* They are set before the loop. */
static int step, count;
static char field[MOST_BYTES];
static MPI_Win early_window;

static long setting(const char *name, long otherwise) {
    return getenv(name) ? strtol(getenv(name), NULL, 0) : otherwise;
}

static bool has_twist(const char *name) {
    return getenv("TWIST") && strcmp(getenv("TWIST"), name) == 0;
}

static int field_bytes(void) {
    return rank == 1 ? 0 : MOST_BYTES / (rank + 1);
}

static void meet_fate(void) {
    if (step != setting("AT", -1) || has_restarted())
        return;
    if (!has_twist("unconfirmed"))
        MPIX_Checkpoint_wait();
    if (has_twist("idles") && !getenv("SLURM_RESTART_COUNT"))
        MPI_Barrier(WORLD), puts("ready"), pause();
    signal_ranks(setting("VICTIMS", 0), setting("SIGNAL", SIGKILL));
}

static void take_step(MPI_Comm grid, MPI_Comm row, MPI_Win window) {
    char outgoing[HALO_BYTES], incoming[HALO_BYTES];
    int halo_bytes = has_twist("unconfirmed") ? 8 : HALO_BYTES; /* that twist needs a slow link */
    int west, east, echo = -1, least = -1;
    MPI_Request requests[4] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    MPI_Cart_shift(grid, 0, 1, &west, &east);
    fill(outgoing, halo_bytes, mix(rank, step));
    MPI_Irecv(&echo, 1, MPI_INT, 0, 0, MPI_COMM_SELF, &requests[0]);
    MPI_Irecv(incoming, halo_bytes, MPI_BYTE, west, 0, grid, &requests[1]);
    meet_fate();
    /* The odd rank of each row waits only for the even one, and so meets no fault itself. */
    if (window != MPI_WIN_NULL && rank % 2 == 0)
        MPI_Sendrecv(NULL, 0, MPI_INT, (rank + 2) % size, 2, NULL, 0, MPI_INT, (rank + size - 2) % size, 2, grid, MPI_STATUS_IGNORE);
    if (window != MPI_WIN_NULL)
        MPI_Win_fence(0, window);
    MPI_Isend(outgoing, halo_bytes, MPI_BYTE, east, 0, grid, &requests[2]);
    MPI_Iallreduce(&step, &least, 1, MPI_INT, MPI_MIN, row, &requests[3]);
    MPI_Waitall(3, requests + 1, MPI_STATUSES_IGNORE);
    if (!has_twist("ignores_codes"))
        MPI_Send(&step, 1, MPI_INT, 0, 0, MPI_COMM_SELF);
    else
        echo = step, MPI_Cancel(&requests[0]);
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
    bool is_right = is_filled(field, field_bytes(), mix(rank, step)) &&
                    is_filled(incoming, halo_bytes, mix(west, step)) && echo == step && least == step;
    CHECK(is_right || has_twist("ignores_codes"), "at step %d", step);
    fill(field, field_bytes(), mix(rank, ++step) + !is_right);
}

static int model(void *context) {
    CHECK(context == &step, "the context is %p", context);
    MPI_Comm grid, row;
    MPI_Cart_create(WORLD, 1, &size, (int[]){true}, false, &grid);
    MPI_Comm_split(grid, rank / 2, 0, &row);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (has_twist("forgets"))
        MPIX_Checkpoint_commit();
    else
        MPIX_Checkpoint_protect(has_twist("same_name") ? "step" : "field", field,
                                field_bytes() / (has_twist("shrinks") ? 2 : 1), MPI_BYTE);
    if (has_twist("early_window")) {
        MPI_Barrier(WORLD);
        if (rank == 2)
            MPIX_Checkpoint_protect("count", &count, 1, MPI_INT);
        if (rank == 0)
            MPI_Put(&size, 1, MPI_INT, 2, 0, 1, MPI_INT, early_window);
    }
    if (rank == 0)
        printf("from %d\n", step);
    if (has_twist("pending"))
        MPI_Irecv(NULL, 0, MPI_INT, 0, 1, grid, &(MPI_Request){0});
    if (has_twist("revokes") && rank == 0)
        MPIX_Comm_revoke(grid);
    if (has_twist("gives_up") && rank == 2)
        return 7;
    if (has_twist("unreceived") && rank == 0)
        MPI_Send(NULL, 0, MPI_INT, 5, 1, grid);
    MPI_File file = MPI_FILE_NULL;
    if (getenv("OUTPUT"))
        MPI_File_open(WORLD, getenv("OUTPUT"), MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_Win window = MPI_WIN_NULL;
    if (has_twist("fences"))
        MPI_Win_create(&step, sizeof step, 1, MPI_INFO_NULL, row, &window);
    while (step < STEPS) {
        MPI_Request writing;
        int note = step;
        if (has_twist("notes"))
            MPI_Send(&note, 1, MPI_INT, 0, 1, MPI_COMM_SELF);
        /* Rank 3 comes late, so the others' writes are pending if it is lost. */
        if (file != MPI_FILE_NULL && rank != 3)
            MPI_File_iwrite_at_all(file, step * size + rank, &note, 1, MPI_BYTE, &writing);
        take_step(grid, row, window);
        if (file != MPI_FILE_NULL && rank == 3)
            MPI_File_iwrite_at_all(file, note * size + rank, &note, 1, MPI_BYTE, &writing);
        if (file != MPI_FILE_NULL)
            MPI_Wait(&writing, MPI_STATUS_IGNORE);
        if (has_twist("notes"))
            MPI_Recv(&note, 1, MPI_INT, 0, 1, MPI_COMM_SELF, MPI_STATUS_IGNORE);
        CHECK(note == step - 1, "the note is of step %d", note);
        if (step % COMMIT_EVERY == 0 && !(has_twist("commits_less") && rank == 2 && step == STEPS))
            MPIX_Checkpoint_commit();
        if (has_twist("waits"))
            MPIX_Checkpoint_wait();
    }
    if (window != MPI_WIN_NULL)
        MPI_Win_free(&window);
    return file == MPI_FILE_NULL ? MPI_SUCCESS : MPI_File_close(&file);
}

static void loop(void) {
    /* Without racks, partners would be half-way round, and so in the same one. */
    if (has_twist("racks"))
        setenv("SHOAL_RACK", rank / 2 % 2 ? "odd" : "even", true);
    if (has_twist("ignores_codes"))
        MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (has_twist("early"))
        MPI_Barrier(WORLD);
    if (has_twist("early_window"))
        MPI_Win_create(&count, sizeof count, 1, MPI_INFO_NULL, WORLD, &early_window), MPI_Win_lock_all(0, early_window);
    fill(field, field_bytes(), mix(rank, 0));
    CHECK(MPIX_Run_resilient(model, &step) == MPI_SUCCESS, "the loop failed");
    CHECK(step == STEPS && is_filled(field, field_bytes(), mix(rank, STEPS)), "at the end");
    CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the world is closed");
}

int main(int argc, char **argv) {
    return run_case(argc, argv, (Case[]){CASE(loop)}, 1);
}
