/* Rank 0 lends a buffer and then ceases to be the process that its pid names. Rank 1, which comes to its call later,
 * must get the bytes that were sent or an error. */
#include "check.h"

#include <signal.h>
#include <sys/mman.h>

enum { BYTES = 1 << 20, WARM_UP = 1, SENT = 2 };

/* The program that rank 0 becomes has memory here too, which lets a read of it succeed. */
static char *const PLACE = (char *)0x200000000;

static void map_place(void) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
    if (mmap(PLACE, BYTES, PROT_READ | PROT_WRITE, flags, -1, 0) != PLACE)
        abort();
}

/* It ends once rank 1 has. */
static int linger(pid_t reader) {
    map_place();
    kill(reader, SIGUSR1);
    while (kill(reader, 0) == 0)
        usleep(10000);
    return 0;
}

int main(int argc, char **argv) {
    if (argc > 1)
        return linger(atoi(argv[1]));
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGUSR1);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    map_place();
    char *received = malloc(BYTES), reader[16], never;
    snprintf(reader, sizeof reader, "%d", getpid());
    MPI_Bcast(reader, sizeof reader, MPI_CHAR, 1, WORLD);

    /* A sender with nothing else to do would copy through a ring instead of lending. */
    MPI_Request request, other;
    MPI_Irecv(&never, 1, MPI_CHAR, 1 - rank, 1, WORLD, &other);
    fill(PLACE, BYTES, WARM_UP);
    if (rank == 0)
        MPI_Send(PLACE, BYTES, MPI_BYTE, 1, 0, WORLD);
    else
        MPI_Recv(received, BYTES, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(WORLD);

    fill(PLACE, BYTES, SENT);
    if (rank == 0) {
        MPI_Isend(PLACE, BYTES, MPI_BYTE, 1, 0, WORLD, &request);
        execl(argv[0], argv[0], reader, NULL);
        abort();
    }
    int signal;
    sigwait(&signals, &signal);
    if (MPI_Recv(received, BYTES, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS)
        puts("the reader got an error");
    else
        printf("the reader got %s\n", is_filled(received, BYTES, SENT) ? "the data" : "other bytes");
    fflush(stdout);
    _exit(0);
}
