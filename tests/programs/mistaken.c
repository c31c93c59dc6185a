/* Common mistakes. The tests find the line at fault by the comment that ends it. */
#include "check.h"

static double field[1 << 20];

static void begin(void) {
    MPI_Barrier(WORLD);
    if (rank == 0)
        puts("troubled");
}

static void three_in_a_cycle(void) {
    begin();
    int next = rank == 5 ? 613 : rank == 613 ? 900 : rank == 900 ? 5 : MPI_PROC_NULL;
    MPI_Recv(NULL, 0, MPI_INT, next, 7, WORLD, MPI_STATUS_IGNORE); /* cycle */
    MPI_Barrier(WORLD);
}

/* The communicator's ranks are the reverse of the world's. */
static void all_send_first(void) {
    MPI_Comm reversed;
    MPI_Comm_split(WORLD, 0, -rank, &reversed);
    begin();
    MPI_Send(field, LENGTH(field), MPI_DOUBLE, (size - rank) % size, 7, reversed); /* send */
    MPI_Barrier(WORLD);
}

static void wrong_tag(void) {
    MPI_Request requests[2];
    begin();
    MPI_Issend(field, 10, MPI_DOUBLE, rank == 1 ? MPI_PROC_NULL : (rank + 1) % size, 7, WORLD, &requests[0]);
    if (rank == 1)
        MPI_Send(field, 10, MPI_DOUBLE, 2, 7, WORLD);
    MPI_Irecv(field + 10, 10, MPI_DOUBLE, (rank + size - 1) % size, rank == 2 ? 8 : 7, WORLD, &requests[1]);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE); /* tag */
    MPI_Barrier(WORLD);                            /* barrier */
    puts("ended");
}

static void wrong_rank(void) {
    if (rank == 2)
        MPI_Send(NULL, 0, MPI_INT, size, 0, WORLD); /* rank */
    MPI_Barrier(WORLD);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(three_in_a_cycle), CASE(all_send_first), CASE(wrong_tag), CASE(wrong_rank)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
