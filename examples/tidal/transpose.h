/* The all-to-all of a spectral solver, at any size, without the solver.
 *
 * The block for each rank opens with a sample of the sender's sea level. The rest of it follows from
 * that sample, the step and the two ranks, so the receiver can check every word, and a block that is
 * stale or has gone astray cannot pass.
 */
#ifndef TIDAL_TRANSPOSE_H
#define TIDAL_TRANSPOSE_H

#include "ocean.h"

typedef struct {
    int rank, size;
    int block_words;
    uint64_t *outgoing, *incoming;
    MPI_Request request;
    int64_t step; /* at which the latest was packed */
    bool unchecked;
} Transpose;

/* The size is rounded up so that every block is a whole number of words, and at least two. */
Transpose transpose_create(int64_t bytes, int rank, int size);
void transpose_destroy(Transpose *transpose);

void transpose_pack(Transpose *transpose, const Ocean *ocean, int64_t step);

/* Checks what has arrived and folds its samples into the digest, unless that has been done. */
void transpose_unpack(Transpose *transpose, uint64_t *digest);

#endif
