/* Adds a line to a file. The text of the next cannot be read, and the handler of that fault aborts. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>

static void call_abort(int signal) { MPI_Abort(MPI_COMM_WORLD, 7); }

int main(void) {
    MPI_Init(NULL, NULL);
    signal(SIGSEGV, call_abort);
    FILE *log = fopen("log", "w");
    fputs("line\n", log);
    fwrite(mmap(NULL, 100, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 100, log);
    return 0;
}
