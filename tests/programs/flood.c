/* Far more is sent than the receivers have asked for. Those say on standard error how much they grew. */
#include "check.h"

enum { LONGEST_BYTES = 8192, SHIFTS = 1024, BROADCAST_BYTES = 16384 };

static void report_growth(long before_kib) {
    fprintf(stderr, "grew by %ld KiB\n", status_kib("VmHWM:") - before_kib);
}

/* Every message is a stretch of these bytes, which all ranks know. Its tag is its number. */
static char stock[SHIFTS + LONGEST_BYTES];

static int length_of(int sender, int number) {
    return mix3(1, sender, number) % (LONGEST_BYTES + 1);
}

static const char *content_of(int sender, int number) {
    return stock + mix3(2, sender, number) % SHIFTS;
}

static void receive(int source, int tag, int *taken) {
    static char buffer[LONGEST_BYTES];
    MPI_Status status;
    int bytes;
    MPI_Recv(buffer, sizeof buffer, MPI_BYTE, source, tag, WORLD, &status);
    MPI_Get_count(&status, MPI_BYTE, &bytes);
    int sender = status.MPI_SOURCE, number = tag == MPI_ANY_TAG ? taken[sender]++ : tag;
    CHECK(status.MPI_TAG == number, "rank %d's message %d came in place of %d", sender, status.MPI_TAG, number);
    CHECK(bytes == length_of(sender, number) && memcmp(buffer, content_of(sender, number), bytes) == 0,
          "rank %d's message %d is damaged", sender, number);
}

static void report_stage(const char *stage, double *since_s) {
    fprintf(stderr, "%s took %.1f s\n", stage, MPI_Wtime() - *since_s);
    *since_s = MPI_Wtime();
}

/* Takes each sender's last tenth backwards, then one more by its tag alone, then the rest as they come. */
static void receive_everything(int messages) {
    int *taken = calloc(size, sizeof *taken), rest = messages - messages / 10 - 1;
    double since_s = MPI_Wtime();
    for (int sender = size - 1; sender > 0; sender--)
        for (int number = messages - 1; number > rest; number--)
            receive(sender, number, taken);
    report_stage("reverse order", &since_s);
    for (int sender = 1; sender < size; sender++)
        receive(MPI_ANY_SOURCE, rest, taken);
    report_stage("any source", &since_s);
    for (long left = (long)rest * (size - 1); left > 0; left--)
        receive(MPI_ANY_SOURCE, MPI_ANY_TAG, taken);
    report_stage("any source and tag", &since_s);
    for (int sender = 1; sender < size; sender++)
        CHECK(taken[sender] == rest, "took %d from rank %d", taken[sender], sender);
    free(taken);
}

/* Every other rank starts `argument` sends to rank 0, which receives none until all have been started. */
static void many_senders(void) {
    int messages = argument;
    long before_kib = status_kib("VmRSS:");
    fill(stock, sizeof stock, 0);
    MPI_Barrier(WORLD);
    if (rank == 0) {
        sleep(1);
        MPI_Barrier(WORLD);
        receive_everything(messages);
        report_growth(before_kib);
        return;
    }
    MPI_Request *requests = calloc(messages, sizeof *requests);
    for (int number = 0; number < messages; number++)
        MPI_Isend(content_of(rank, number), length_of(rank, number), MPI_BYTE, 0, number, WORLD,
                  &requests[number]);
    MPI_Barrier(WORLD);
    MPI_Waitall(messages, requests, MPI_STATUSES_IGNORE);
    free(requests);
}

/* The root starts `argument` broadcasts, and then waits for them. The others sleep, and join one at a time. */
static void root_runs_ahead(void) {
    int calls = argument;
    long before_kib = status_kib("VmRSS:");
    char *data = malloc(BROADCAST_BYTES + (rank == 0 ? (size_t)calls * BROADCAST_BYTES : 0));
    MPI_Request *requests = calloc(rank == 0 ? calls : 1, sizeof *requests);
    MPI_Barrier(WORLD);
    if (rank != 0)
        sleep(2);
    for (int call = 0; call < calls; call++) {
        int bytes = call % 2 ? BROADCAST_BYTES : BROADCAST_BYTES / 8;
        if (rank == 0) {
            char *own = data + (size_t)call * BROADCAST_BYTES;
            fill(own, bytes, call);
            MPI_Ibcast(own, bytes, MPI_BYTE, 0, WORLD, &requests[call]);
        } else {
            MPI_Ibcast(data, bytes, MPI_BYTE, 0, WORLD, requests);
            MPI_Wait(requests, MPI_STATUS_IGNORE);
            CHECK(is_filled(data, bytes, call), "broadcast %d is wrong", call);
        }
    }
    if (rank == 0)
        MPI_Waitall(calls, requests, MPI_STATUSES_IGNORE);
    else
        report_growth(before_kib);
    free(requests);
    free(data);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(many_senders), CASE(root_runs_ahead)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
