/* What a wait costs. */
#include "check.h"

#include <glob.h>

static double processor_seconds(void) {
    struct timespec used;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
    return used.tv_sec + used.tv_nsec * 1e-9;
}

/* Each wait is for another node, or for a leader that waits for one. */
static void leaves_the_core_free(void) {
    double start = MPI_Wtime(), used = processor_seconds();
    for (int step = 0; step < 300; step++) {
        int mine = step + rank, least, heard, across = (rank + size / 2) % size;
        MPI_Allreduce(&mine, &least, 1, MPI_INT, MPI_MIN, WORLD);
        MPI_Sendrecv(&mine, 1, MPI_INT, across, 0, &heard, 1, MPI_INT, across, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(least == step && heard == step + across, "step %d gave %d and %d", step, least, heard);
    }
    double share = (processor_seconds() - used) / (MPI_Wtime() - start);
    CHECK(share < 0.5, "waiting took %.0f%% of a core", 100 * share);
}

/* How often this thread has lost its core: by sleeping, by yielding or by being preempted. */
static long own_switches(void) {
    struct rusage used;
    getrusage(RUSAGE_THREAD, &used);
    return used.ru_nvcsw + used.ru_nivcsw;
}

static long service_thread_sleeps(void) {
    glob_t paths;
    long sleeps = -1;
    glob("/proc/self/task/*/status", 0, NULL, &paths);
    for (size_t i = 0; i < paths.gl_pathc; i++) {
        FILE *status = fopen(paths.gl_pathv[i], "r");
        char line[256];
        if (status && fgets(line, sizeof line, status) && strcmp(line, "Name:\tshoal\n") == 0)
            while (fgets(line, sizeof line, status))
                sscanf(line, "voluntary_ctxt_switches: %ld", &sleeps);
        if (status)
            fclose(status);
    }
    globfree(&paths);
    CHECK(sleeps >= 0, "there is no service thread");
    return sleeps;
}

/* Timers ring by the clock, so a budget allows this much for each second that a loaded machine takes. */
enum { TIMER_WAKE_UPS = 40 };

/* A step computes and has two waits. The last rank arrives late. */
static void steps_in_a_throng(void) {
    enum { STEPS = 40 };
    double counts[2] = {0}, start = 0;
    for (int step = -5; step < STEPS; step++) {
        if (step == 0)
            counts[0] = -own_switches(), counts[1] = -service_thread_sleeps(), start = MPI_Wtime();
        int mine = step + rank, least, heard, across = (rank + size / 2) % size;
        for (double end = processor_seconds() + 200e-6; processor_seconds() < end;) {}
        if (rank == size - 1)
            usleep(15000);
        MPI_Allreduce(&mine, &least, 1, MPI_INT, MPI_MIN, WORLD);
        MPI_Sendrecv(&mine, 1, MPI_INT, across, 0, &heard, 1, MPI_INT, across, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(least == step && heard == step + across, "step %d gave %d and %d", step, least, heard);
    }
    counts[0] += own_switches(), counts[1] += service_thread_sleeps();
    double timers = TIMER_WAKE_UPS * (MPI_Wtime() - start);
    MPI_Allreduce(MPI_IN_PLACE, counts, 2, MPI_DOUBLE, MPI_SUM, WORLD);
    CHECK(counts[0] / size < 5 * STEPS + timers, "a rank lost its core %.0f times", counts[0] / size);
    CHECK(counts[1] / size < STEPS / 4 + timers, "its service thread woke %.0f times", counts[1] / size);
}

/* Each message comes when its receiver has long been asleep, and wakes no other thread. */
static void sleeps_between_messages(void) {
    enum { MESSAGES = 50 };
    MPI_Barrier(WORLD);
    double start = MPI_Wtime();
    long sleeps = -service_thread_sleeps();
    for (int message = 0, heard; message < MESSAGES; message++)
        if (rank == 0) {
            usleep(20000);
            for (int to = 1; to < size; to++)
                MPI_Send(&message, 1, MPI_INT, to, 0, WORLD);
        } else {
            MPI_Recv(&heard, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
            CHECK(heard == message, "message %d said %d", message, heard);
        }
    sleeps += service_thread_sleeps();
    CHECK(rank == 0 || sleeps < MESSAGES / 4 + TIMER_WAKE_UPS * (MPI_Wtime() - start), "the service thread woke %ld times", sleeps);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(leaves_the_core_free), CASE(steps_in_a_throng), CASE(sleeps_between_messages)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
