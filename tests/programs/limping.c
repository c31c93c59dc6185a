/* usage: limping [NAME=VALUE...]    A model that steps, with a commit after every twentieth step, until the file `stop` exists.
 * Each rank says where it is whenever it starts. At the end each computes all steps again by itself, and compares.
 *
 *   state=BYTES    how much more it protects
 *   interval=STEPS a commit comes after so many
 *   forecast=yes   steps take 20 ms and an alltoall, a commit comes after every 250th, and rank 0 prints the time of each
 *   strange=NODE   on that node it computes other bits
 *   forgets=yes    each step needs a count that is not protected
 *   settings=FILE  the set-up opens that file
 *   reads=yes      each step of rank 0 reads a line of standard input
 *   hostile=NODE   on that node it aborts
 *   shifts=STEPS   one node in turn has three times the work, for so many steps in twice as many
 * A step takes three times as long on a node for which the file `slow-NODE` exists. */
#define _DEFAULT_SOURCE
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { BLOCK_BYTES = 32 << 10 };

static char **words, node[MPI_MAX_PROCESSOR_NAME];
static int rank, size, ranks_on_node, interval = 20, step_us = 4000;

static const char *option(const char *name) {
    for (char **word = words; *word; word++)
        if (!strncmp(*word, name, strlen(name)))
            return *word + strlen(name);
    return "";
}

static uint64_t stir(uint64_t own, uint64_t left, uint64_t sum) {
    uint64_t word = (own ^ left << 1 ^ sum) * 0x9e3779b97f4a7c15;
    return word ^ word >> 29;
}

static uint64_t expected_after(long steps) {
    uint64_t now[size], before[size];
    for (int i = 0; i < size; i++)
        now[i] = i + 1;
    while (steps--) {
        uint64_t sum = 0;
        for (int i = 0; i < size; i++)
            sum += before[i] = now[i];
        for (int i = 0; i < size; i++)
            now[i] = stir(before[i], before[(i + size - 1) % size], sum);
    }
    return now[rank];
}

static void compute(long step) {
    char mark[sizeof node + 8];
    snprintf(mark, sizeof mark, "slow-%s", node);
    long spell = atol(option("shifts=")), turn = spell ? step / spell : 0;
    int is_heavy = turn % 2 && turn / 2 % (size / ranks_on_node) == rank / ranks_on_node;
    usleep(step_us * (is_heavy || !access(mark, F_OK) ? 3 : 1));
}

static int model(void *context) {
    (void)context;
    long step = 0, cells = atol(option("state=")) / 8 + 1;
    uint64_t own = rank + 1, *field = calloc(cells, 8), total = 0;
    if (*option("settings="))
        fclose(fopen(option("settings="), "r"));
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("own", &own, 1, MPI_UINT64_T);
    MPIX_Checkpoint_protect("field", field, cells, MPI_UINT64_T);
    printf("rank %d is on %s from step %ld as %d under %d\n", rank, node, step, getpid(), getppid()), fflush(stdout);
    long steps_here = 0;
    struct timespec now;
    char *blocks = *option("forecast=") ? calloc(2 * size, BLOCK_BYTES) : NULL;
    if (*option("interval="))
        interval = atoi(option("interval="));
    if (blocks)
        interval = 250, step_us = 20000;
    if (!strcmp(node, option("hostile=")))
        MPI_Abort(WORLD, 7);
    for (int stop = 0, commits = 0; !stop;) {
        uint64_t left, sum;
        compute(step);
        if (*option("reads=") && rank == 0 && !fgets((char[80]){0}, 80, stdin))
            return MPI_ERR_IO;
        MPI_Sendrecv(&own, 1, MPI_UINT64_T, (rank + 1) % size, 0, &left, 1, MPI_UINT64_T, (rank + size - 1) % size, 0, WORLD,
                     MPI_STATUS_IGNORE);
        MPI_Allreduce(&own, &sum, 1, MPI_UINT64_T, MPI_SUM, WORLD);
        own = stir(own, left, sum) + !strcmp(node, option("strange="));
        own += *option("forgets=") ? step - steps_here++ : 0;
        step++;
        field[step * 7919 % cells] += step;
        if (blocks)
            MPI_Alltoall(blocks, BLOCK_BYTES, MPI_BYTE, blocks + size * BLOCK_BYTES, BLOCK_BYTES, MPI_BYTE, WORLD);
        if (blocks && rank == 0 && clock_gettime(CLOCK_MONOTONIC, &now) == 0)
            printf("step %ld at %.4f\n", step, now.tv_sec + 1e-9 * now.tv_nsec), fflush(stdout);
        if (step % interval == 0) {
            MPIX_Checkpoint_commit();
            if (++commits == 2 && rank == 0)
                printf("under way at step %ld\n", step), fflush(stdout);
            stop = commits >= 2 && !access("stop", F_OK);
            MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
        }
    }
    while (cells--)
        total += field[cells];
    printf("rank %d is %s\n", rank, own == expected_after(step) && total == (uint64_t)step * (step + 1) / 2 ? "right" : "WRONG");
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Comm local;
    MPI_Init(&argc, &argv);
    words = argv + 1;
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    MPI_Get_processor_name(node, &(int){0});
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &local);
    MPI_Comm_size(local, &ranks_on_node);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
