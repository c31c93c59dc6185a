/* The result: the whole bay in one file. */
#ifndef TIDAL_OUTPUT_H
#define TIDAL_OUTPUT_H

#include "forecast.h"

/* Collective. Writes every rank's cells to the file of --output, if there is one. */
void output_write(const Forecast *forecast);

#endif
