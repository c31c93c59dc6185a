/* audit-storage DIRECTORY [NAME=VALUE]...: writes and reads files or windows, leg after leg, and shrinks after each failure.
 * It records what it gave and got, and judges nothing. */
#define _GNU_SOURCE
/* The headers that the audit's programs share have more than this one needs. */
#pragma GCC diagnostic ignored "-Wunused-function"

#include "files.h"
#include "windows.h"

/* The bits of the agreement that ends a leg. */
enum { NO_FAILURE = 1, NAME_IS_FREE = 2, TIME_IS_UP = 4 };
/* After a recovery the job only waits for the lost to come back, so it takes its time. */
enum { REST_US = 100000 };

static void join(Leg *leg, MPI_Comm comm) {
    MPI_Group world, group;
    int members[CELLS];
    MPI_Comm_rank(leg->comm = comm, &leg->rank);
    MPI_Comm_size(comm, &leg->size);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Comm_group(comm, &group);
    for (int rank = 0; rank < leg->size; rank++) MPI_Group_translate_ranks(group, 1, &rank, world, &members[rank]);
    record("members", "'group':%d,'members':%s", leg->group, as_json(members, leg->size));
}

static int shrink(Leg *leg) {
    MPI_Comm survivors;
    int id = next_id();
    record("enter", "'id':%d,'group':%d,'call':'shrink','slot':%d", id, leg->group, leg->group + 1);
    int error = record_exit(id, MPIX_Comm_shrink(leg->comm, &survivors), "null");
    if (!error) leg->group++, join(leg, survivors);
    return error;
}

/* Returns how it ended. */
static const char *work(bool in_files) {
    Leg leg = {0};
    for (join(&leg, MPI_COMM_WORLD);; leg.number++, leg.collectives = 0) {
        int error = (in_files ? use_file : use_window)(&leg);
        int flags = (error == MPI_ERR_FILE_IN_USE ? NO_FAILURE : error ? NAME_IS_FREE : NO_FAILURE | NAME_IS_FREE);
        if (is_past("until_ms") && leg.number > number("trap_leg") + 1) flags |= TIME_IS_UP;
        int id = enter(&leg, "commit", "", false, NULL, 0);
        if (record_exit(id, MPIX_Comm_agree(leg.comm, &flags), "null") || !(flags & NO_FAILURE)) {
            if (shrink(&leg)) return "left out";
            /* The survivors go back to the file that the fault has hit. */
            if (in_files) continue;
        } else if (flags == (NO_FAILURE | NAME_IS_FREE | TIME_IS_UP)) {
            return "finished";
        }
        if (!in_files || !(flags & NAME_IS_FREE) || leg.number % LEGS_PER_FILE == 0) {
            /* From the first fault on, files stay, since a rank that was left out might yet change them. */
            if (in_files && leg.rank == 0 && leg.group == 0) unlink(path_of(leg.store));
            leg.store++;
        }
        if (leg.group) usleep(REST_US);
    }
}

int main(int argc, char **argv) {
    if (argc < 2) abort();
    process = record_open(directory = argv[1]);
    settings = argv + 2;
    is_guarded = true;
    MPI_Init(NULL, NULL);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    began_s = now_s();
    record("leave", "'outcome':'%s'", work(!strcmp(setting("stores"), "files")));
    record("end", "'error':%d", MPI_Finalize());
}
