/* Adds a line to a file, and flushes it one instruction at a time. The handler of that trap aborts as glibc's function
 * that writes the buffer begins. For x86-64. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

enum { TRAP_FLAG = 0x100 };
static void *writer;

static void step(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    registers[REG_EFL] &= ~TRAP_FLAG;
    if (registers[REG_RIP] == (greg_t)writer)
        MPI_Abort(MPI_COMM_WORLD, 7);
    registers[REG_EFL] |= TRAP_FLAG;
}

int main(void) {
    MPI_Init(NULL, NULL);
    FILE *log = fopen("log", "w");
    fputs("line\n", log);
    writer = dlsym(RTLD_DEFAULT, "_IO_do_write");
    sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = step, .sa_flags = SA_SIGINFO}, NULL);
    raise(SIGTRAP);
    return fflush(log);
}
