/* A small tidal model that uses MPI as a large one does. README.md beside this file is the tour. */
#include <stdio.h>

#include "forecast.h"
#include "survive.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    /* Under MPI's default handler there are no codes to look at. Files must ask for it. */
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);

    Forecast forecast = forecast_create(options_parse(argc, argv, rank), MPI_COMM_WORLD);
    if (forecast.options.survive) {
        survive(&forecast);
    } else {
        MPI_Barrier(forecast.comm);
        forecast.started_s = MPI_Wtime();
        forecast_finish(&forecast);
    }

    forecast_destroy(&forecast);
    return MPI_Finalize() != MPI_SUCCESS;
}
