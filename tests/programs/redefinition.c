/* Stands for PnetCDF, in parallel_history.c. */
int ncmpi_redef(int id) {
    return id;
}
