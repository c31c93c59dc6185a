/* Would a node's fan-in gain by following its caches? Groups the cores by the time of a round trip, which also works
 * where a virtual machine hides them, and times a bare 8-byte sum with one level and with two. It uses no MPI.
 * usage: cc -O2 -fopenmp fan_in.c -o fan_in && OMP_PROC_BIND=true ./fan_in */
#include <omp.h>
#include <stdatomic.h>
#include <stdio.h>

enum { MOST_CORES = 1024, TRIPS = 2000, SUMS = 200000 };

static struct {
    _Alignas(128) atomic_long count;
    double value;
} up[MOST_CORES], down[MOST_CORES];
static int cores, leader[MOST_CORES];
static long counted;

static void await(atomic_long *counter, long count) {
    while (atomic_load_explicit(counter, memory_order_acquire) < count)
        continue;
}

static void raise_to(atomic_long *counter, long count) { atomic_store_explicit(counter, count, memory_order_release); }

static double average_trip_ns(int first, int second) {
    double start_s = omp_get_wtime();
#pragma omp parallel
    for (long count = counted + 1, me = omp_get_thread_num(); count <= counted + TRIPS; count++)
        if (me == first)
            raise_to(&up[0].count, count), await(&down[0].count, count);
        else if (me == second)
            await(&up[0].count, count), raise_to(&down[0].count, count);
    counted += TRIPS;
    return (omp_get_wtime() - start_s) * 1e9 / TRIPS;
}

static double round_trip_ns(int first, int second) {
    double least_ns = 1e9;
    for (int turn = 0; turn < 5; turn++) {
        double trip_ns = average_trip_ns(first, second);
        least_ns = trip_ns < least_ns ? trip_ns : least_ns;
    }
    return least_ns;
}

static double sum_ns(int has_two_levels_up, int has_two_levels_down) {
    double start_s = omp_get_wtime();
#pragma omp parallel
    {
        int me = omp_get_thread_num(), children[MOST_CORES], child_count = 0;
        int source = has_two_levels_down && leader[me] != me ? leader[me] : 0;
        for (int core = 1; core < cores; core++)
            if (me == (has_two_levels_up && leader[core] != core ? leader[core] : 0))
                children[child_count++] = core;
        for (long count = counted + 1; count <= counted + SUMS; count++) {
            double sum = 1;
            for (int child = 0; child < child_count; child++)
                await(&up[children[child]].count, count), sum += up[children[child]].value;
            if (me != 0)
                up[me].value = sum, raise_to(&up[me].count, count), await(&down[source].count, count), sum = down[source].value;
            if (me == 0 || (has_two_levels_down && leader[me] == me))
                down[me].value = sum, raise_to(&down[me].count, count);
        }
    }
    counted += SUMS;
    return (omp_get_wtime() - start_s) * 1e9 / SUMS;
}

int main(void) {
    cores = omp_get_max_threads();
    double least_ns = 1e9, most_ns = 0;
    round_trip_ns(0, 1);
    for (int core = 1; core < cores; core++) {
        double trip_ns = round_trip_ns(0, core);
        least_ns = trip_ns < least_ns ? trip_ns : least_ns, most_ns = trip_ns > most_ns ? trip_ns : most_ns;
    }
    printf("round trips of %.0f to %.0f ns; leaders 0", least_ns, most_ns);
    for (int core = 1; core < cores; core++) {
        int other = 0;
        while (other < core && (leader[other] != other || round_trip_ns(other, core) > (least_ns + most_ns) / 2))
            other++;
        printf(" %d", leader[core] = other);
    }
    for (int turn = 0; turn < 3; turn++) {
        double flat_ns = sum_ns(0, 0), up_ns = sum_ns(1, 0), both_ns = sum_ns(1, 1);
        printf("\nflat %.0f ns, two levels up %.0f, both ways %.0f", flat_ns, up_ns, both_ns);
    }
    puts("");
}
