/* Records in independent mode, in which PnetCDF keeps their count back. Each rank also has a file of its own, which the odd
 * ones open first. So the ranks' ids differ. */
#include <mpi.h>
#include <pnetcdf.h>
#include <string.h>

#include "records.h"

static int rank, file, own, level, is_posting;

static void open_own(void) {
    char name[32];
    snprintf(name, sizeof name, "%s.%d", rank % 2 ? "a" : "z", rank);
    MUST(!ncmpi_create(MPI_COMM_SELF, name, NC_CLOBBER, MPI_INFO_NULL, &own) && !ncmpi_enddef(own));
}

void open_series(const char *variant, int step) {
    int time;
    is_posting = strstr(variant, "posting") != NULL;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank % 2) open_own();
    if (step > 0) {
        MUST(!ncmpi_open(MPI_COMM_WORLD, "series", NC_WRITE, MPI_INFO_NULL, &file) && !ncmpi_inq_varid(file, "level", &level));
    } else {
        MUST(!ncmpi_create(MPI_COMM_WORLD, "series", NC_CLOBBER, MPI_INFO_NULL, &file));
        MUST(!ncmpi_def_dim(file, "time", NC_UNLIMITED, &time) && !ncmpi_def_var(file, "level", NC_INT, 1, &time, &level));
        MUST(!ncmpi_enddef(file));
    }
    if (rank % 2 == 0) open_own();
    MUST(!ncmpi_begin_indep_data(file));
}

void put_record(int step) {
    static int record;
    record = step + 1;
    if (is_posting) MUST(!ncmpi_iput_var1_int(file, level, (MPI_Offset[]){step}, &record, NULL));
    else if (rank == step % 2) MUST(!ncmpi_put_var1_int(file, level, (MPI_Offset[]){step}, &record));
    MPI_Offset count;
    if (step % 5 == 0) MUST(!ncmpi_inq_dimlen(file, 0, &count) && count >= step);
}

void use_library(void) {}

void close_series(void) {
    MUST(!ncmpi_close(file) && !ncmpi_close(own));
}

void read_series(int records[STEPS]) {
    MUST(!ncmpi_open(MPI_COMM_WORLD, "series", NC_NOWRITE, MPI_INFO_NULL, &file));
    MUST(!ncmpi_get_vara_int_all(file, level, (MPI_Offset[]){0}, (MPI_Offset[]){STEPS}, records) && !ncmpi_close(file));
}
