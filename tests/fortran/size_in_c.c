#include <mpi.h>

int size_in_c_(const MPI_Fint *datatype) {
    int bytes;
    MPI_Type_size(MPI_Type_f2c(*datatype), &bytes);
    return bytes;
}
