/* What the libraries share that stand between Shoal and libfabric. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Points an object at a copy of one of its tables, in which one function is replaced. */
#define PATCH(table, member, name)                                                                                     \
    do {                                                                                                               \
        static __typeof__(*(table)) copy;                                                                              \
        copy = *(table), real_##name = copy.member, copy.member = name, (table) = &copy;                               \
    } while (0)
