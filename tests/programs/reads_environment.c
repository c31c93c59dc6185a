/* Keeps its place in the environment across MPI_Init, as another thread's getenv would, and fails if that list has been freed. */
#include <mpi.h>
#include <stdlib.h>

extern char **environ;

int main(void) {
    /* This moves the list to the heap, with its new text behind it, so that it cannot grow where it lies. */
    char text[4096] = {0};
    for (size_t i = 0; i + 1 < sizeof text; i++)
        text[i] = '~';
    setenv("TIDE", text, 1);
    char *volatile *list = environ, *first = list[0];
    MPI_Init(NULL, NULL);
    int is_right = list[0] == first && getenv("TIDE") && !getenv("FI_UNIVERSE_SIZE") && !setenv("EBB", "1", 1);
    return MPI_Finalize() || !is_right;
}
