/* Stands for a stub that takes a section with gaps for contiguous. */
#include <stddef.h>

struct descriptor {
    void *first;
    size_t element_bytes;
    int version;
    char rank, attribute, type, kind;
    ptrdiff_t lower, extent, stride_bytes;
};

void mpi_shoal_mend_strides(struct descriptor *);
int MPI_Init(int *, char ***), MPI_Finalize(void);

int main(void) {
    int cells[50];
    MPI_Init(NULL, NULL);
    mpi_shoal_mend_strides(&(struct descriptor){cells, sizeof(int), 1, 1, 2, 1, 4, 0, 5, 10 * sizeof(int)});
    return MPI_Finalize();
}
