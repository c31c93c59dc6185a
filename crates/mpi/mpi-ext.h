/* For programs written for Open MPI's ULFM. The MPIX_ calls themselves are in mpi.h. */
#ifndef SHOAL_MPI_EXT_H
#define SHOAL_MPI_EXT_H

#include <mpi.h>

#define OMPI_HAVE_MPI_EXT 1
#define OMPI_HAVE_MPI_EXT_FTMPI 1

/* Such programs compare an error code with its class, which the standard does not promise to work. */
__attribute__((constructor)) static void shoal_use_classes_as_codes(void) {
    MPIX_Use_classes_as_codes();
}

#endif
