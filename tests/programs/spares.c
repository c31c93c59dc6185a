/* Spares that wait, that are too few, and that are left behind. */
#include "check.h"

#include <pthread.h>
#include <signal.h>
#include <sys/wait.h>

static volatile bool is_at_work;

static double cpu_s(void) {
    struct timespec used;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
    return used.tv_sec + 1e-9 * used.tv_nsec;
}

/* A spare never comes back from MPI_Init, so a thread watches it there, once start-up is over. */
static void *meter(void *unused) {
    enum { START_UP_S = 2, WATCHED_S = 4 };
    sleep(START_UP_S);
    double before_s = cpu_s();
    sleep(WATCHED_S);
    if (!is_at_work)
        fprintf(stderr, "idle at %.3f %% of a core\n", 100 * (cpu_s() - before_s) / WATCHED_S);
    return unused;
}

static void work_for_seconds(void) {
    is_at_work = true;
    for (int step = 0; step < 100 * argument; step++) {
        MPI_Barrier(WORLD);
        usleep(10000);
    }
}

static void all_crash(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    raise(SIGKILL);
}

/* The last `argument` ranks crash, which is more than there are spares. */
static void too_few(void) {
    int survivors = size - argument, one = 1, count, length;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank >= survivors)
        raise(SIGKILL);
    CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS, "a barrier succeeded without the dead");

    MPI_Comm next;
    int error = MPIX_Comm_rebuild(WORLD, &next);
    CHECK(error != MPI_SUCCESS, "rebuilt with too few spares");
    char text[MPI_MAX_ERROR_STRING];
    MPI_Error_string(error, text, &length);
    fprintf(stderr, "%s\n", text);

    CHECK(MPIX_Comm_shrink(WORLD, &next) == MPI_SUCCESS, "could not shrink");
    CHECK(MPI_Allreduce(&one, &count, 1, MPI_INT, MPI_SUM, next) == MPI_SUCCESS, "the survivors cannot add");
    CHECK(count == survivors, "%d are left", count);
    size = survivors;
}

/* Each half loses a rank, and both rebuild at once. A spare joins in at the sum. The argument is the number of spares. */
static void two_rebuilds(void) {
    int is_spare, one = 1, count;
    MPI_Comm half, next = WORLD;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPIX_Is_replacement(&is_spare);
    if (argument < 2)
        finalize_class = MPIX_ERR_PROC_FAILED;
    if (!is_spare) {
        MPI_Comm_split(WORLD, rank % 2, 0, &half);
        MPIX_Comm_agree(WORLD, &one);
        if (rank >= size - 2)
            raise(SIGKILL);
        MPIX_Comm_agree(WORLD, &one);
        if (MPIX_Comm_rebuild(half, &next) != MPI_SUCCESS) {
            fprintf(stderr, "not rebuilt\n");
            return;
        }
    }
    CHECK(MPI_Allreduce(&one, &count, 1, MPI_INT, MPI_SUM, next) == MPI_SUCCESS, "the new group cannot add");
    fprintf(stderr, "rebuilt with %d\n", count);
}

/* The launcher's child stays behind to say how the real process ended, which it could not if the launcher had
 * killed them both. */
static void report_ending(void) {
    int status;
    if (fork() == 0)
        return;
    wait(&status);
    if (WIFEXITED(status))
        fprintf(stderr, "exited with %d\n", WEXITSTATUS(status));
    _exit(0);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(work_for_seconds), CASE(all_crash), CASE(too_few), CASE(two_rebuilds)};
    pthread_t thread;
    report_ending();
    pthread_create(&thread, NULL, meter, NULL);
    return run_case(argc, argv, cases, LENGTH(cases));
}
