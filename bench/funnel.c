/* Every other rank streams to rank 0. The figure is the time for one message, as the median of the batches.
 *
 * Rank 0 posts a window of receives for each sender ("posted"), or takes messages one by one from any ("any").
 */
#include "bench.h"

enum { WINDOW = 64, WINDOWS = 8, BATCHES = 21, LONGEST_BYTES = 32 << 10 };
static const size_t SIZES[] = {8, 1 << 10, LONGEST_BYTES};

static uint64_t *data;
static MPI_Request *requests;
static MPI_Status *statuses;

static void window(int is_posted, int words) {
    int count = rank ? WINDOW : WINDOW * (size - 1);
    for (int i = 0; i < count; i++)
        if (rank)
            MPI_Isend(data + i * words, words, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, &requests[i]);
        else if (is_posted)
            MPI_Irecv(data + i * words, words, MPI_UINT64_T, 1 + i / WINDOW, 0, MPI_COMM_WORLD, &requests[i]);
        else
            MPI_Recv(data + i * words, words, MPI_UINT64_T, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank || is_posted)
        MPI_Waitall(count, requests, statuses);
}

static double batch_us(int is_posted, int words) {
    static int round;
    round++;
    if (rank)
        fill(data, WINDOW * words, seed(rank, round, 0));
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int i = 0; i < WINDOWS; i++)
        window(is_posted, words);
    double seconds = slowest(MPI_Wtime() - start);
    for (int sender = 1; rank == 0 && is_posted && sender < size; sender++)
        check(data + (sender - 1) * WINDOW * words, WINDOW * words, seed(sender, round, 0));
    return seconds * 1e6 / (WINDOWS * WINDOW * (size - 1));
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    data = allocate((size_t)size * WINDOW * LONGEST_BYTES / 8);
    requests = calloc(size * WINDOW, sizeof *requests), statuses = calloc(size * WINDOW, sizeof *statuses);
    for (size_t i = 0; i < sizeof SIZES / sizeof *SIZES; i++) {
        double posted_us[BATCHES], any_us[BATCHES];
        for (int batch = 0; batch < BATCHES; batch++)
            posted_us[batch] = batch_us(1, SIZES[i] / 8), any_us[batch] = batch_us(0, SIZES[i] / 8);
        if (rank == 0)
            printf("funnel-%zu posted_us=%.3f any_us=%.3f\n", SIZES[i], median(posted_us, BATCHES),
                   median(any_us, BATCHES));
    }
    return MPI_Finalize();
}
