#include "transpose.h"

#include <inttypes.h>
#include <stdlib.h>

Transpose transpose_create(int64_t bytes, int rank, int size) {
    int64_t row_bytes = (int64_t)sizeof(uint64_t) * size, words = (bytes + row_bytes - 1) / row_bytes;
    int block_words = words < 2 ? 2 : (int)words;
    return (Transpose){
        .rank = rank,
        .size = size,
        .block_words = block_words,
        .outgoing = allocate(block_words, row_bytes),
        .incoming = allocate(block_words, row_bytes),
        .request = MPI_REQUEST_NULL,
    };
}

void transpose_destroy(Transpose *transpose) {
    free(transpose->outgoing);
    free(transpose->incoming);
}

/* Word i of a block is i times this. It is odd, so no two of the words are alike. */
static uint64_t stride_of(uint64_t sample, int64_t step, int from, int to) {
    return mix(mix(mix(sample, step), from), to) | 1;
}

void transpose_pack(Transpose *transpose, const Ocean *ocean, int64_t step) {
    for (int to = 0; to < transpose->size; to++) {
        uint64_t *block = transpose->outgoing + (size_t)to * transpose->block_words;
        block[0] = bits_of(ocean_cell(ocean, to)->level_m);
        uint64_t stride = stride_of(block[0], step, transpose->rank, to);
        for (int i = 1; i < transpose->block_words; i++)
            block[i] = i * stride;
    }
    transpose->step = step;
    transpose->unchecked = true;
}

void transpose_unpack(Transpose *transpose, uint64_t *digest) {
    if (!transpose->unchecked)
        return;
    for (int from = 0; from < transpose->size; from++) {
        const uint64_t *block = transpose->incoming + (size_t)from * transpose->block_words;
        uint64_t stride = stride_of(block[0], transpose->step, from, transpose->rank);
        for (int i = 1; i < transpose->block_words; i++)
            if (block[i] != i * stride)
                fail("the transpose of step %" PRId64 " is wrong at word %d from rank %d to rank %d",
                     transpose->step, i, from, transpose->rank);
        /* Added, not mixed, so that it does not matter at which step the blocks were unpacked. */
        *digest += stride;
    }
    transpose->unchecked = false;
}
