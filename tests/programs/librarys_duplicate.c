/* A library sets an attribute to its context, and then duplicates the communicator into that. */
#include "check.h"

static void outlives_its_revoked_parent(void) {
    int key;
    MPI_Comm parent, context, shrunk;
    MPI_Comm_dup(WORLD, &parent);
    MPI_Comm_set_errhandler(parent, MPI_ERRORS_RETURN);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, NULL);
    MPI_Comm_set_attr(parent, key, &context);
    MPI_Comm_dup(parent, &context);
    MPI_Barrier(WORLD);
    MPIX_Comm_revoke(parent);
    MPIX_Comm_shrink(parent, &shrunk);
    CHECK(!MPI_Barrier(context), "nobody has revoked the duplicate");
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(outlives_its_revoked_parent)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
