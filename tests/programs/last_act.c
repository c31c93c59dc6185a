/* What a program may do after MPI_Finalize. usage: last_act table|own_pipe|_exit|exec|lose_a_rank */
#include "check.h"

int main(int argc, char **argv) {
    const char *act = argv[1];
    int ends[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (strcmp(act, "lose_a_rank") == 0 && rank == 1)
        _exit(0);
    MPI_Finalize();
    for (int row = 0; strcmp(act, "table") == 0 && row < 1000000; row++)
        printf("row %d\n", row);
    if (strcmp(act, "own_pipe") == 0)
        return pipe(ends) || close(ends[0]) || write(ends[1], "result", 6);
    if (strcmp(act, "exec") == 0)
        return execlp("true", "true", NULL);
    _exit(0);
}
