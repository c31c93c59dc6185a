/* A user's operation leaves by longjmp. Its rank goes on, and so does the wait of the other. */
#include <mpi.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static jmp_buf back;

static void leave(void *input, void *inout, int *count, MPI_Datatype *type) { longjmp(back, 1); }

static void give_up(int signal) {
    static const char TEXT[] = "BUG: no error after 15 s\n";
    _exit(write(STDOUT_FILENO, TEXT, sizeof TEXT - 1) < 0);
}

int main(void) {
    static int value = 1, sum;
    MPI_Op op;
    MPI_Init(NULL, NULL);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Op_create(leave, 1, &op);
    signal(SIGALRM, give_up), alarm(15);
    if (!setjmp(back)) MPI_Allreduce(&value, &sum, 1, MPI_INT, op, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    puts("held");
    MPI_Finalize();
}
