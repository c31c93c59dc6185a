/* Loads each of the Fortran libraries in $PLUGINS into a scope of its own, as Python does. */
#include "check.h"

#include <dlfcn.h>

static void sums_in_place(void) {
    for (char *path = strtok(getenv("PLUGINS"), ":"); path; path = strtok(NULL, ":")) {
        void *library = dlopen(path, RTLD_NOW | RTLD_LOCAL);
        CHECK(library, "%s", dlerror());
        void (*add_up)(double *) = dlsym(library, "add_up");
        double x = 1;
        add_up(&x);
        CHECK(x == size * size, "%g in %s", x, path);
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(sums_in_place)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
