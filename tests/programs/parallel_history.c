/* It does to a file what parallel HDF5 does. In each step the ranks add a record each, and in turn rewrite one index in place.
 * The file is whole only where all sync it. Rank 1 crashes once, between two such moments.
 * With an argument it is a file of PnetCDF's, which is defined again in each step. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>

enum { INDEX = 64, RECORDS = 40000, ENTRIES = 8 };

int ncmpi_redef(int id);

static int model(void *is_netcdf) {
    int step = 0, rank, size, index[ENTRIES];
    MPI_File file;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPI_File_open(MPI_COMM_WORLD, "history.h5", MPI_MODE_RDWR | (step ? 0 : MPI_MODE_CREATE), MPI_INFO_NULL, &file);
    if (step == 0 && rank == 0)
        MPI_File_write_at(file, 0, is_netcdf ? "CDF\5" : "\x89HDF", 4, MPI_CHAR, MPI_STATUS_IGNORE);
    if (step > 0 && rank == 0) {
        MPI_File_read_at(file, INDEX, index, ENTRIES, MPI_INT, MPI_STATUS_IGNORE);
        printf("index %d\n", index[0]);
    }
    while (step < 40) {
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        if (is_netcdf)
            ncmpi_redef(0);
        MPI_File_write_at_all(file, RECORDS + 4 * (size * step + rank), &step, 1, MPI_INT, MPI_STATUS_IGNORE);
        for (int entry = 0; entry < ENTRIES; entry++)
            index[entry] = step + entry;
        if (step % size == rank)
            MPI_File_write_at(file, INDEX, index, ENTRIES, MPI_INT, MPI_STATUS_IGNORE);
        if (step % 10 == 0)
            MPI_File_sync(file), MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (step == 27 && rank == 1 && mkdir("fault", 0700) == 0)
            raise(SIGKILL);
    }
    return MPI_File_close(&file);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
