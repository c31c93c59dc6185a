/* Records in a NetCDF file. A variant's name may have several words. With PARALLEL, NetCDF must have been built with this MPI. */
#include <netcdf.h>
#include <string.h>
#ifdef PARALLEL
#include <mpi.h>
#include <netcdf_par.h>
#define nc_create(name, mode, id) nc_create_par(name, mode, MPI_COMM_WORLD, MPI_INFO_NULL, id)
#define nc_open(name, mode, id) nc_open_par(name, mode, MPI_COMM_WORLD, MPI_INFO_NULL, id)
#endif

#include "records.h"

static const char *kind;
static int file, level, is_defining;

void open_series(const char *variant, int step) {
    kind = variant, is_defining = 0;
    int time, input, mode = strstr(kind, "netcdf4") ? NC_NETCDF4 : NC_64BIT_OFFSET;
    if (strstr(kind, "diskless")) mode |= NC_DISKLESS | NC_PERSIST;
    /* A file that is only read is open too, under the lower id. */
    MUST(!nc_create("input", mode & NC_NETCDF4, &input) && !nc_close(input) && !nc_open("input", NC_NOWRITE, &input));
    if (step > 0) {
        MUST(!nc_open("series", NC_WRITE, &file) && !nc_inq_varid(file, "level", &level));
    } else {
        MUST(!nc_create(strstr(kind, "renamed") ? "new" : "series", mode, &file));
        MUST(!nc_def_dim(file, "time", NC_UNLIMITED, &time) && !nc_def_var(file, "level", NC_INT, 1, &time, &level));
        MUST(!nc_enddef(file));
        if (strstr(kind, "early")) MUST(!nc_close(input));
        if (strstr(kind, "renamed")) MUST(!rename("new", "series"));
    }
#ifdef PARALLEL
    MUST(!nc_var_par_access(file, level, NC_COLLECTIVE));
#endif
}

static void stop_defining(void) {
    if (is_defining) MUST(!nc_put_att_text(file, NC_GLOBAL, "after", 1, "a") && !nc_enddef(file));
    is_defining = 0;
}

void put_record(int step) {
    stop_defining();
    MUST(!nc_put_var1_int(file, level, (size_t[]){step}, (int[]){step + 1}));
    is_defining = strstr(kind, "defining") != NULL;
    if (is_defining) MUST(!nc_redef(file) && !nc_put_att_text(file, NC_GLOBAL, "before", 1, "b"));
}

void use_library(void) {
    MUST(!nc_put_var1_int(file, level, (size_t[]){0}, (int[]){1}));
}

void close_series(void) {
    stop_defining();
    MUST(!nc_close(file));
}

void read_series(int records[STEPS]) {
    MUST(!nc_open("series", NC_NOWRITE, &file));
    MUST(!nc_get_vara_int(file, level, (size_t[]){0}, (size_t[]){STEPS}, records) && !nc_close(file));
}
