/* A spectral solver's blocking transposes, in rows and in columns.  usage: pencils [ROW_RANKS=4]
 * [MIB_PER_RANK=24] [DATA=noise|ocean]
 *
 * A row is ROW_RANKS ranks in sequence, so it lies inside a host that has that many. All rows transpose at
 * once, and so do all columns. Each figure is the median time of one call on the slowest rank. Every word is
 * checked. */
#include "data.h"

enum { CALLS = 9, WARM = 2 };

static uint64_t *outgoing, *incoming, round_number;
static size_t words;
static Data data;

/* Among the world's ranks `first`, `first + stride` and so on. */
static void time_transposes(const char *name, int first, int stride) {
    MPI_Comm comm;
    int members;
    double times[CALLS];
    MPI_Comm_split(MPI_COMM_WORLD, first, rank, &comm);
    MPI_Comm_size(comm, &members);
    size_t block = words / members;
    for (int call = 0; call < CALLS; call++, round_number++) {
        for (int to = 0; to < members; to++)
            data.fill(outgoing + to * block, block, block_key(round_number, rank, first + to * stride));
        MPI_Barrier(MPI_COMM_WORLD);
        double began = now();
        MPI_Alltoall(outgoing, block, MPI_DOUBLE, incoming, block, MPI_DOUBLE, comm);
        times[call] = now() - began;
        MPI_Barrier(MPI_COMM_WORLD);
        for (int from = 0; from < members; from++)
            wrong += data.differs(incoming + from * block, block,
                                  block_key(round_number, first + from * stride, rank));
    }
    take_slowest(times, CALLS);
    if (rank == 0)
        printf("%s seconds=%.5f\n", name, quantile(times + WARM, CALLS - WARM, 0.5));
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    int row_ranks = argc > 1 ? atoi(argv[1]) : 4;
    if (row_ranks < 1)
        MPI_Abort(MPI_COMM_WORLD, 2);
    words = (argc > 2 ? atof(argv[2]) : 24) * (1 << 20) / 8;
    data = data_named(argc > 3 ? argv[3] : "noise");
    outgoing = malloc(8 * words), incoming = malloc(8 * words);
    time_transposes("rows", rank - rank % row_ranks, 1);
    time_transposes("columns", rank % row_ranks, row_ranks);
    return finish();
}
