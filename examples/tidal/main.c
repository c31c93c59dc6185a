/* A small tidal model that uses MPI as a large one does. README.md beside this file is the tour. */
#include <stdio.h>

#include "forecast.h"
#include "output.h"
#include "survive.h"

/* MPI's default handler ends the job at the first error, so there are no codes to look at. Files must ask for it. */
static void run(Forecast *forecast, Summary *summary) {
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Barrier(forecast->comm);
    forecast->started_s = MPI_Wtime();
    forecast_advance(forecast, forecast->options.steps);
    forecast_summarise(forecast, summary);
    output_write(forecast);
    forecast_print(forecast, summary);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    setvbuf(stdout, NULL, _IOLBF, BUFSIZ);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);

    Forecast forecast = forecast_create(options_parse(argc, argv, rank), MPI_COMM_WORLD);
    Summary summary;
    if (forecast.options.checkpoints)
        survive(&forecast, &summary);
    else
        run(&forecast, &summary);

    forecast_destroy(&forecast);
    return MPI_Finalize() != MPI_SUCCESS;
}
