/* Revokes a group in the middle of a transpose and shrinks it. Nobody has failed, so nobody may be lost.
 * usage: rebuild [WORDS_PER_PAIR=64] */
#define _GNU_SOURCE
#include "common.h"
#include <dlfcn.h>

int main(int argc, char **argv) {
    start(&argc, &argv);
    int (*revoke)(MPI_Comm) = dlsym(RTLD_DEFAULT, "MPIX_Comm_revoke");
    int (*shrink)(MPI_Comm, MPI_Comm *) = dlsym(RTLD_DEFAULT, "MPIX_Comm_shrink");
    int block = argc > 1 ? atoi(argv[1]) : 64, one = 1, members = 0;
    uint64_t *outgoing = calloc((size_t)block * size, 8), *incoming = calloc((size_t)block * size, 8);
    MPI_Comm old, new;
    MPI_Request transpose;
    MPI_Comm_dup(MPI_COMM_WORLD, &old);
    MPI_Comm_set_errhandler(old, MPI_ERRORS_RETURN);
    int code = MPI_Ialltoall(outgoing, block, MPI_UINT64_T, incoming, block, MPI_UINT64_T, old, &transpose);
    if (rank == size / 2)
        sleep(2), revoke(old);
    if (code == MPI_SUCCESS)
        MPI_Wait(&transpose, MPI_STATUS_IGNORE);
    double began = now();
    if (shrink(old, &new) != MPI_SUCCESS)
        fprintf(stderr, "rank %d was left out\n", rank), MPI_Abort(MPI_COMM_WORLD, 1);
    wrong += MPI_Allreduce(&one, &members, 1, MPI_INT, MPI_SUM, new) != MPI_SUCCESS || members != size;
    if (rank == 0)
        printf("rebuild members=%d seconds=%.2f\n", members, now() - began);
    return finish();
}
