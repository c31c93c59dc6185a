/* A resilient loop of three ranks, which loses one in the way that the argument names. */
#include "check.h"

#include <signal.h>

static volatile sig_atomic_t has_heard;

static void hear(int number) { has_heard = number; }

static int pass(void *way) {
    int is_replacement, has_replacement, pids[3];
    MPI_Comm_rank(WORLD, &rank);
    MPIX_Is_replacement(&is_replacement);
    int error = MPI_Allreduce(&is_replacement, &has_replacement, 1, MPI_INT, MPI_MAX, WORLD);
    if (is_replacement && strcmp(way, "exits") == 0)
        exit(2);
    if (rank == 0 && strcmp(way, "input-inside") == 0)
        getchar();
    while (!error && strcmp(way, "endless") == 0) {
        usleep(20000);
        error = MPI_Barrier(WORLD);
    }
    if (error || has_replacement)
        return error;
    MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, WORLD);
    if (rank != (strstr(way, "input") && !getenv("KEEP_FIRST") ? 0 : 1))
        return MPI_Barrier(WORLD);
    if (strcmp(way, "exit") == 0)
        exit(2);
    char command[200];
    if (strcmp(way, "signal") == 0) {
        /* Above a rank are its proxy, a guard and the launcher. */
        sprintf(command, "trap '' USR2 TERM; kill -${SIGNAL:-USR2} $(ps -o ppid= -p $(ps -o ppid= -p %d))", getppid());
        CHECK(system(command) == 0, "could not signal the launcher");
        while (!has_heard)
            usleep(1000);
        sleep(1);
        if (getenv("OBEY"))
            exit(atoi(getenv("OBEY")));
    } else if (strcmp(way, "all") == 0) {
        kill(pids[0], SIGKILL);
        kill(pids[2], SIGKILL);
    } else if (strcmp(way, "silence") == 0) {
        sprintf(command, "set %d %d; kill -STOP $@; (sleep 13; kill -CONT $@) &", pids[0], pids[2]);
        CHECK(system(command) == 0, "could not stop the others");
    }
    return raise(SIGKILL);
}

/* Rank 0 crashes, and the others rebuild with no loop. */
static void recover_by_hand(void) {
    int is_replacement;
    MPI_Comm comm = WORLD;
    MPI_Comm_rank(WORLD, &rank);
    MPIX_Is_replacement(&is_replacement);
    if (rank == 0)
        getchar();
    if (is_replacement)
        return;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 0)
        raise(SIGKILL);
    /* A respawned process may have yet to join. */
    while (MPIX_Comm_rebuild(WORLD, &comm) != MPI_SUCCESS)
        usleep(100000);
}

int main(int argc, char **argv) {
    if (strcmp(argv[1], "input-early") == 0)
        getchar();
    MPI_Init(&argc, &argv);
    CHECK(signal(SIGUSR2, hear) == SIG_DFL, "MPI_Init has left a signal ignored");
    if (getenv("SIGNAL"))
        signal(SIGTERM, hear);
    if (strcmp(argv[1], "input-before") == 0)
        getchar();
    if (strcmp(argv[1], "input-closed") == 0) {
        getchar();
        fclose(stdin);
    }
    if (strcmp(argv[1], "input-by-hand") == 0)
        recover_by_hand();
    else
        CHECK(MPIX_Run_resilient(pass, argv[1]) == MPI_SUCCESS, "the loop failed");
    if (getenv("LINGER_S"))
        sleep(atoi(getenv("LINGER_S")));
    puts("finished");
    return MPI_Finalize();
}
