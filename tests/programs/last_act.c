/* What a program may do after MPI_Finalize. usage: last_act table|own_pipe|own_filter|polite|_exit|exec|lose_a_rank */
#include "check.h"
#include <signal.h>

int main(int argc, char **argv) {
    const char *act = argv[1];
    int ends[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (strcmp(act, "lose_a_rank") == 0 && rank == 1)
        _exit(0);
    MPI_Finalize();
    bool has_filter = strcmp(act, "own_filter") == 0, is_polite = strcmp(act, "polite") == 0;
    if (has_filter)
        dup2(fileno(popen("exit 1", "w")), 1);
    if (is_polite) {
        struct sigaction old;
        sigaction(SIGPIPE, NULL, &old);
        if (old.sa_handler != SIG_DFL || signal(SIGPIPE, SIG_IGN) != SIG_DFL)
            abort();
        raise(SIGPIPE);
        sigaction(SIGPIPE, &old, NULL);
    }
    bool prints = has_filter || is_polite || strcmp(act, "table") == 0;
    for (int row = 0; prints && row < 1000000; row++)
        printf("row %d\n", row);
    if (strcmp(act, "own_pipe") == 0)
        return pipe(ends) || close(ends[0]) || write(ends[1], "result", 6);
    if (strcmp(act, "exec") == 0)
        return execlp("true", "true", NULL);
    _exit(0);
}
