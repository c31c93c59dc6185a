/* One rank revokes a communicator two seconds into a transpose, and all shrink it. No rank has failed, so the
 * new communicator must have them all.
 *
 * usage: rebuild [WORDS_PER_PAIR=64] */
#define _GNU_SOURCE
#include "common.h"
#include <dlfcn.h>

static void give_up(const char *why) {
    fprintf(stderr, "rebuild: rank %d %s\n", rank, why);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

/* The standard ABI's header does not declare ULFM's calls. */
static void *look_up(const char *name) {
    void *function = dlsym(RTLD_DEFAULT, name);
    if (!function)
        give_up("has a library without ULFM");
    return function;
}

static void revoke_during_transpose(MPI_Comm comm, size_t words) {
    int (*revoke_comm)(MPI_Comm) = look_up("MPIX_Comm_revoke");
    uint64_t *sent = calloc(words * size, sizeof *sent), *received = calloc(words * size, sizeof *received);
    MPI_Request request;
    int error = MPI_Ialltoall(sent, words, MPI_UINT64_T, received, words, MPI_UINT64_T, comm, &request);
    if (rank == size / 2) {
        sleep(2);
        revoke_comm(comm);
    }
    if (error == MPI_SUCCESS)
        MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    int (*shrink)(MPI_Comm, MPI_Comm *) = look_up("MPIX_Comm_shrink");
    MPI_Comm revoked, shrunk;
    MPI_Comm_dup(MPI_COMM_WORLD, &revoked);
    MPI_Comm_set_errhandler(revoked, MPI_ERRORS_RETURN);
    revoke_during_transpose(revoked, argc > 1 ? atoi(argv[1]) : 64);

    double began = now();
    if (shrink(revoked, &shrunk) != MPI_SUCCESS)
        give_up("was left out");
    int members = 0;
    wrong += MPI_Allreduce(&(int){1}, &members, 1, MPI_INT, MPI_SUM, shrunk) != MPI_SUCCESS;
    wrong += members != size;
    if (rank == 0)
        printf("rebuild members=%d seconds=%.2f\n", members, now() - began);
    return finish();
}
