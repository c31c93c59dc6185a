/* The forecast runs in legs. A leg takes some steps, saves a checkpoint, and ends in a vote:
 *
 *     +--> [restore] -> step -> save -> did all succeed? -- yes --> the checkpoint counts --+
 *     |                                        | no                                         |
 *     +----------- rebuild, with spares <------+                                            |
 *     +-------------------------------------------------------------------------------------+
 *
 * An error may reach only some ranks of a collective, but the vote gives all of them one answer.
 * Every path leads to it, so all make the same calls in the same order. Restoring is part of a leg,
 * so a failure during recovery is just another leg that failed. So is printing the result: the last
 * checkpoint goes only once that is out, and if rank 0 is lost just then the result may come twice.
 *
 * Spares take over the numbers of the failed ranks. The group keeps its size and the sums their
 * order, so the forecast ends on the same bits as one that met no trouble.
 */
#include "survive.h"

#ifdef SHOAL_MPI_H

#include <errno.h>
#include <inttypes.h>
#include <stdio.h>

#include "checkpoint.h"
#include "output.h"

/* A rebuild mends nothing but lost ranks. After so many in a row that replaced nobody, the forecast gives up. */
enum { MOST_IDLE_REBUILDS = 5 };

/* What the survivors know and a spare must be told. */
typedef struct {
    CheckpointName committed;
    CheckpointName attempted; /* the latest, whether or not it was committed */
    char cause[MPI_MAX_ERROR_STRING];
} Ledger;

typedef struct {
    Ledger ledger;
    bool informed;   /* false on a spare until it has the ledger */
    bool recovering; /* from an error until the forecast steps again */
    double failed_s; /* when that began */
    int idle_rebuilds;
} Survivor;

/* Everyone takes the ledger of the lowest rank that has one. If none has, all hold an empty one. */
static int share_ledger(const Forecast *f, Survivor *s) {
    int candidate = s->informed ? f->rank : f->size - 1, keeper;
    Ledger ledger = s->ledger; /* a broadcast that fails may leave half of one */
    TRY(MPI_Allreduce(&candidate, &keeper, 1, MPI_INT, MPI_MIN, f->comm));
    TRY(MPI_Bcast(&ledger, sizeof ledger, MPI_BYTE, keeper, f->comm));
    s->ledger = ledger;
    s->informed = true;
    return MPI_SUCCESS;
}

static int restore(Forecast *f, Survivor *s) {
    const Ledger *ledger = &s->ledger;
    TRY(share_ledger(f, s));
    if (f->rank == 0)
        printf("recovering from: %s\n", ledger->cause);
    if (ledger->attempted.nonce != ledger->committed.nonce)
        checkpoint_remove(f, ledger->attempted);
    checkpoint_load(f, ledger->committed);

    double own_s = MPI_Wtime() - s->failed_s, longest_s;
    TRY(MPI_Allreduce(&own_s, &longest_s, 1, MPI_DOUBLE, MPI_MAX, f->comm));
    if (f->rank == 0)
        printf("stepping again from step %" PRId64 ", %.3f s after the error\n", f->step, longest_s);
    s->recovering = false;
    return MPI_SUCCESS;
}

static int save(const Forecast *f, Ledger *ledger) {
    CheckpointName name = checkpoint_fresh_name(f->step);
    TRY(MPI_Bcast(&name, sizeof name, MPI_BYTE, 0, f->comm));
    ledger->attempted = name;
    checkpoint_save(f, name);
    return MPI_SUCCESS;
}

static int run_leg(Forecast *f, Survivor *s, Summary *summary) {
    if (s->recovering)
        TRY(restore(f, s));
    int64_t last = f->step + f->options.checkpoint_every;
    if (last < f->options.steps) {
        TRY(forecast_advance(f, last));
        return save(f, &s->ledger);
    }
    TRY(forecast_advance(f, f->options.steps));
    TRY(forecast_summarise(f, summary));
    TRY(output_write(f));
    forecast_print(f, summary);
    if (f->rank == 0 && (fflush(stdout) != 0 || ferror(stdout)))
        drop_out("cannot print the result: %s", strerror(errno));
    return MPI_SUCCESS;
}

static void note_error(Survivor *s, int error) {
    if (s->recovering)
        return;
    int length;
    MPI_Error_string(error, s->ledger.cause, &length);
    s->recovering = true;
    s->failed_s = MPI_Wtime();
}

/* True on every rank that goes on, or on none. */
static bool all_succeeded(Forecast *f, Survivor *s, int error) {
    if (error != MPI_SUCCESS) {
        note_error(s, error);
        MPIX_Comm_revoke(f->comm); /* frees the ranks that wait for our halo */
        forecast_abandon_transpose(f);
    }
    int succeeded = error == MPI_SUCCESS;
    error = MPIX_Comm_agree(f->comm, &succeeded);
    if (error == MPI_SUCCESS && succeeded)
        return true;
    note_error(s, error == MPI_SUCCESS ? MPIX_ERR_REVOKED : error);
    return false;
}

static void rebuild(Forecast *f, Survivor *s) {
    if (s->idle_rebuilds == MOST_IDLE_REBUILDS)
        drop_out("rank %d gives up, since rebuilding does not help: %s", f->rank, s->ledger.cause);
    MPI_Comm rebuilt;
    int error = MPIX_Comm_rebuild(f->comm, &rebuilt);
    if (error != MPI_SUCCESS) {
        char text[MPI_MAX_ERROR_STRING];
        int length;
        MPI_Error_string(error, text, &length);
        drop_out("rank %d cannot go on: %s", f->rank, text);
    }
    int likeness;
    MPI_Comm_compare(f->comm, rebuilt, &likeness);
    s->idle_rebuilds = likeness == MPI_CONGRUENT ? s->idle_rebuilds + 1 : 0;
    if (f->comm != MPI_COMM_WORLD)
        MPI_Comm_free(&f->comm);
    f->comm = rebuilt;
    MPI_Comm_set_errhandler(f->comm, MPI_ERRORS_RETURN);
}

void survive(Forecast *f, Summary *summary) {
    MPI_Comm_set_errhandler(f->comm, MPI_ERRORS_RETURN);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    int replacement;
    MPIX_Is_replacement(&replacement);
    Survivor s = {.informed = !replacement, .recovering = replacement, .failed_s = MPI_Wtime()};

    for (bool finished = false; !finished;) {
        if (all_succeeded(f, &s, run_leg(f, &s, summary))) {
            checkpoint_remove(f, s.ledger.committed);
            s.ledger.committed = s.ledger.attempted;
            s.idle_rebuilds = 0;
            finished = f->step == f->options.steps;
        } else {
            rebuild(f, &s);
        }
    }
}

#else

void survive(Forecast *forecast, Summary *summary) {
    (void)forecast, (void)summary;
    fail("--checkpoints needs MPIX_Comm_rebuild, which this MPI library lacks");
}

#endif
