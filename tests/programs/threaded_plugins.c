/* plugins.c, for libraries that have threads. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "plugins.c"
