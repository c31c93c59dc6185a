/* Halos among the first ranks of a dense node while its other ranks sleep.  usage: dense [ACTIVE=16] with
 * --layout 1x64
 *
 * A library sizes its buffers for the whole node, so this times a node of 64 ranks on a machine with fewer
 * cores. Each active rank has a core of its own, and the sleepers share the cores that are left. Otherwise it
 * is as halos.c. */
#define _GNU_SOURCE
#include "halo.h"
#include <sched.h>

static MPI_Comm awake;
static int active;

/* Called before MPI_Init, so that the library's threads are bound too. With no core left over, the sleepers
 * roam. */
static void take_cores(void) {
    const char *own = getenv("PMI_RANK") ?: getenv("OMPI_COMM_WORLD_RANK");
    cpu_set_t allowed, mine;
    sched_getaffinity(0, sizeof allowed, &allowed);
    if (!own || CPU_COUNT(&allowed) == 1)
        return; /* The launcher binds, or has bound. */
    if (CPU_COUNT(&allowed) < active)
        fprintf(stderr, "dense: %d active ranks need as many cores\n", active), exit(2);
    CPU_ZERO(&mine);
    for (int core = 0, place = 0, me = atoi(own); core < CPU_SETSIZE;
         place += !!CPU_ISSET(core, &allowed), core++)
        if (CPU_ISSET(core, &allowed) && (me < active ? place == me : place >= active))
            CPU_SET(core, &mine);
    if (CPU_COUNT(&mine))
        sched_setaffinity(0, sizeof mine, &mine);
}

static void exchange(int words) {
    exchange_among(awake, active, words);
}

int main(int argc, char **argv) {
    active = argc > 1 ? atoi(argv[1]) : 16;
    take_cores();
    /* Each library would count more ranks than cores, and take its ways for a crowd. These are their settings
     * for a core each. */
    setenv("SHOAL_MACHINE", "crowding=1", 0);
    setenv("OMPI_MCA_mpi_yield_when_idle", "0", 1), setenv("I_MPI_WAIT_MODE", "0", 1),
        setenv("I_MPI_SPIN_COUNT", "2000", 1);
    start(&argc, &argv);
    if (active < 1 || active > size)
        MPI_Abort(MPI_COMM_WORLD, 2);
    MPI_Comm_split(MPI_COMM_WORLD, rank < active, rank, &awake);
    static const int sizes[] = {8192, 32768, 65536};
    for (size_t i = 0; rank < active && i < sizeof sizes / sizeof *sizes; i++)
        time_exchanges("dense", exchange, sizes[i], 400, awake);
    MPI_Request end;
    MPI_Ibarrier(MPI_COMM_WORLD, &end);
    for (int is_over = 0; !is_over; MPI_Test(&end, &is_over, MPI_STATUS_IGNORE))
        usleep(100000);
    return finish();
}
