/* A program that minds its own children. usage: own_children filter|signal|tool */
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
    if (strcmp(argv[1], "tool") == 0) {
        setenv("SELF", argv[0], 1);
        printf("the tool has %s\n", system(getenv("TOOL")) ? "failed" : "succeeded");
        MPI_Barrier(WORLD);
    }
    if (!filter)
        signal(SIGCHLD, count_signal);
    MPI_Finalize();
    printf("%d signals\n", (int)signals);
    fclose(stdout);
    return filter && pclose(filter) != 0;
}
