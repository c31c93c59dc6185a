/* One rank gives an invalid argument to a call that closing its communicator would not end for the others. */
#include "check.h"

static MPI_Comm made;

static void expect_error(int error, const char *what) {
    CHECK(error != MPI_SUCCESS && class_of(error) != MPI_ERR_OTHER, "%s gave class %d", what, class_of(error));
    CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the world is closed after %s", what);
}

static void return_errors(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
}

static int from_group(MPI_Group group, MPI_Info info, MPI_Comm *result) {
    return MPI_Comm_create_from_group(group, "tide", info, MPI_ERRORS_RETURN, result);
}

static void without_a_parent(void) {
    MPI_Group all;
    MPI_Info info;
    return_errors();
    MPI_Comm_group(WORLD, &all);
    MPI_Info_create(&info);
    MPI_Info freed = info;
    MPI_Info_free(&info);
    expect_error(from_group(rank == 3 ? MPI_GROUP_NULL : all, MPI_INFO_NULL, &made), "no group");
    CHECK(from_group(all, MPI_INFO_NULL, &made) == MPI_SUCCESS, "the call after that failed");
    expect_error(from_group(all, rank == 0 ? freed : MPI_INFO_NULL, &made), "a freed info");
    CHECK(from_group(all, MPI_INFO_NULL, &made) == MPI_SUCCESS, "the call after that failed");
}

static void between_leaders(void) {
    return_errors();
    for (int flaw = 0; flaw < 5; flaw++) {
        MPI_Comm half;
        MPI_Comm_split(WORLD, rank % 2, 0, &half);
        MPI_Barrier(WORLD);
        int own = rank == 0 ? flaw : -1;
        int error = MPI_Intercomm_create(half, own == 0 ? 99 : 0, own == 1 ? MPI_COMM_NULL : WORLD,
                                         own == 2 ? 99 : 1 - rank % 2, 0, own == 3 ? NULL : &made);
        if (flaw < 4) expect_error(error, "a leader's argument");
        else CHECK(error == MPI_SUCCESS, "the valid call gave class %d", class_of(error));
    }
}

static void agreements(void) {
    MPI_Comm comm;
    int flag = 1;
    return_errors();
    MPI_Comm_dup(WORLD, &comm);
    MPI_Barrier(WORLD);
    int error = MPIX_Comm_agree(comm, rank == 1 ? NULL : &flag);
    CHECK(rank == 1 ? error != MPI_SUCCESS : error == MPI_SUCCESS && flag == 0, "flag %d", flag);
    expect_error(MPI_Barrier(comm), "the barrier after an agreement");
    error = MPIX_Comm_shrink(comm, rank == 1 ? NULL : &made);
    expect_error(error != MPI_SUCCESS ? error : MPI_Barrier(made), "a shrink");
    CHECK(MPIX_Comm_shrink(comm, &made) == MPI_SUCCESS && MPI_Barrier(made) == MPI_SUCCESS, "the next shrink failed");
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(without_a_parent), CASE(between_leaders), CASE(agreements)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
