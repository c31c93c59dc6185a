/* Loads the program late, as Python loads mpi4py. */
#include <dlfcn.h>

int main(int argc, char **argv) {
    int (*outlive)(int, char **) = dlsym(dlopen("./outlive.so", RTLD_NOW), "outlive");
    return outlive(argc, argv);
}
