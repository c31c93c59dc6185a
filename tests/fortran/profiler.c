/* The C half of mixed.f90. */
#include <mpi.h>

static int allreduces, sizes;

int allreduces_seen(void) { return allreduces; }
int sizes_seen(void) { return sizes; }

int MPI_Allreduce(const void *in, void *out, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
    allreduces++;
    return PMPI_Allreduce(in, out, count, type, op, comm);
}

int MPI_Comm_size(MPI_Comm comm, int *size) {
    sizes++;
    return PMPI_Comm_size(comm, size);
}

void receive_in_c(MPI_Fint comm, MPI_F08_status *f08_status) {
    int value;
    MPI_Status status;
    MPI_Fint f_status[MPI_F_STATUS_SIZE];
    MPI_Recv(&value, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_Comm_f2c(comm), &status);
    MPI_Status_c2f(&status, f_status);
    if (f_status[MPI_F_TAG] == status.MPI_TAG && f08_status != MPI_F08_STATUS_IGNORE)
        MPI_Status_f2f08(f_status, f08_status);
}
