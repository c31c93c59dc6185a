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

static void crashes(void) {
    *(rank == 2 ? (volatile double *)8 : field) = 1; /* crash */
    MPI_Barrier(WORLD);
}

static void sends_unmapped_memory(void) {
    if (rank == 2)
        MPI_Send((void *)4096, 1, MPI_DOUBLE, 3, 0, WORLD); /* unmapped */
    MPI_Barrier(WORLD);
}

static void exits(void) {
    if (rank == 2)
        exit(3); /* exit */
    MPI_Barrier(WORLD);
}

static void never_waits(void) {
    MPI_Request request;
    if (rank == 2)
        MPI_Isend(field, 1, MPI_DOUBLE, 3, 7, WORLD, &request);
    if (rank == 3)
        MPI_Recv(field, 1, MPI_DOUBLE, 2, 7, WORLD, MPI_STATUS_IGNORE);
}

static void never_receives(void) {
    if (rank == 1)
        MPI_Send(field, 10, MPI_DOUBLE, 2, 7, WORLD);
    if (rank == 2)
        MPI_Probe(1, 7, WORLD, MPI_STATUS_IGNORE);
    if (rank == 0)
        sleep(argument);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(three_in_a_cycle), CASE(all_send_first), CASE(wrong_tag), CASE(wrong_rank), CASE(begin),
                          CASE(crashes), CASE(sends_unmapped_memory), CASE(exits), CASE(never_waits), CASE(never_receives)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
