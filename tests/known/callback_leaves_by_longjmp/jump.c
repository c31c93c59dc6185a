/* An attribute's callback leaves by longjmp. */
#include <mpi.h>
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>

static jmp_buf back;

static int leave(MPI_Comm comm, int key, void *value, void *state) { longjmp(back, 1); }

int main(void) {
    int provided, key, state;
    MPI_Comm comm;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_dup(MPI_COMM_SELF, &comm);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, leave, &key, NULL);
    MPI_Comm_set_attr(comm, key, NULL);
    if (!setjmp(back))
        MPI_Comm_free(&comm);
    pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, &state);
    puts(state == PTHREAD_CANCEL_ENABLE ? "held" : "BUG: the thread cannot be cancelled");
    return MPI_Finalize();
}
