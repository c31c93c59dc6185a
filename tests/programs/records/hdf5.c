/* Records in a compressed dataset that grows. The file's own id is closed at once.
 *
 *   latest    the file has the newest format, which marks it while it is open
 *   uncached  each record rewrites its chunk in the file, which moves that
 *   flushed   the same, and the program flushes each record. None of those may be undone
 *   namesake  a file of the same name is open in another folder
 */
#include <hdf5.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "records.h"

static hid_t level;
static int is_flushed;

void open_series(const char *variant, int step) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
    if (!strcmp(variant, "latest")) H5Pset_libver_bounds(access, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST);
    if (!strcmp(variant, "namesake")) {
        mkdir("other", 0700);
        MUST(!chdir("other") && H5Fcreate("series", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT) >= 0 && !chdir(".."));
    }
    is_flushed = !strcmp(variant, "flushed");
    if (is_flushed || !strcmp(variant, "uncached")) H5Pset_cache(access, 0, 0, 0, 1);
    H5Pset_chunk(creation, 1, (hsize_t[]){8}), H5Pset_deflate(creation, 1);
    hid_t space = H5Screate_simple(1, (hsize_t[]){0}, (hsize_t[]){H5S_UNLIMITED});
    hid_t file = step ? H5Fopen("series", H5F_ACC_RDWR, access) : H5Fcreate("series", H5F_ACC_TRUNC, H5P_DEFAULT, access);
    level = step ? H5Dopen2(file, "level", H5P_DEFAULT)
                 : H5Dcreate2(file, "level", H5T_NATIVE_INT, space, H5P_DEFAULT, creation, H5P_DEFAULT);
    MUST(level >= 0 && H5Fclose(file) >= 0);
    if (is_flushed && step) MUST(H5Sget_simple_extent_npoints(H5Dget_space(level)) >= 17);
}

static void write_record(hsize_t step) {
    hid_t place = H5Dget_space(level), one = H5Screate(H5S_SCALAR);
    H5Sselect_elements(place, H5S_SELECT_SET, 1, &step);
    MUST(H5Dwrite(level, H5T_NATIVE_INT, one, place, H5P_DEFAULT, (int[]){step + 1}) >= 0);
    H5Sclose(place), H5Sclose(one);
}

void put_record(int step) {
    MUST(H5Dset_extent(level, (hsize_t[]){step + 1}) >= 0);
    write_record(step);
    if (is_flushed) MUST(H5Fflush(level, H5F_SCOPE_LOCAL) >= 0);
}

void use_library(void) {
    write_record(0);
}

void close_series(void) {
    MUST(H5Dclose(level) >= 0);
}

void read_series(int records[STEPS]) {
    level = H5Dopen2(H5Fopen("series", H5F_ACC_RDONLY, H5P_DEFAULT), "level", H5P_DEFAULT);
    MUST(H5Dread(level, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, records) >= 0);
}
