/* A program that minds its own children. usage: own_children filter|signal */
#include "check.h"

#include <signal.h>

static volatile sig_atomic_t signals;

static void count_signal(int unused) {
    (void)unused;
    signals++;
}

int main(int argc, char **argv) {
    FILE *filter = strcmp(argv[1], "filter") == 0 ? popen("cat", "w") : NULL;
    if (filter)
        dup2(fileno(filter), 1);
    MPI_Init(&argc, &argv);
    if (!filter)
        signal(SIGCHLD, count_signal);
    MPI_Finalize();
    printf("%d signals\n", (int)signals);
    fclose(stdout);
    return filter && pclose(filter) != 0;
}
