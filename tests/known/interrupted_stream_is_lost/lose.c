/* Adds a line to a file. The middle of the next text cannot be read, and the handler of that fault aborts. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>

enum { PAGE_BYTES = 4096 };

static void call_abort(int signal) { MPI_Abort(MPI_COMM_WORLD, 7); }

int main(void) {
    MPI_Init(NULL, NULL);
    signal(SIGSEGV, call_abort);
    FILE *log = fopen("log", "w");
    static char buffer[16 * PAGE_BYTES];
    setvbuf(log, buffer, _IOFBF, sizeof buffer);
    fputs("line\n", log);
    char *text = mmap(NULL, 3 * PAGE_BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect(text + PAGE_BYTES, PAGE_BYTES, PROT_NONE);
    fwrite(text, 1, 3 * PAGE_BYTES, log);
    return 0;
}
