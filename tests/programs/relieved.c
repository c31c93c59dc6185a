/* Three ranks, which lose one in the way that the argument names. They recover by the resilient loop, or else `by-hand`. */
#include "check.h"

#include <signal.h>

static volatile sig_atomic_t has_heard;

static void hear(int number) { has_heard = number; }

static int pass(void *way) {
    int is_replacement, has_replacement, keepers[3];
    MPI_Comm_rank(WORLD, &rank);
    MPIX_Is_replacement(&is_replacement);
    int error = MPI_Allreduce(&is_replacement, &has_replacement, 1, MPI_INT, MPI_MAX, WORLD);
    if (is_replacement && strcmp(way, "exits") == 0)
        exit(2);
    while (!error && strcmp(way, "endless") == 0) {
        usleep(20000);
        error = MPI_Barrier(WORLD);
    }
    if (error || has_replacement)
        return error;
    MPI_Allgather(&(int){getppid()}, 1, MPI_INT, keepers, 1, MPI_INT, WORLD);
    if (rank != 1)
        return MPI_Barrier(WORLD);
    char command[200];
    if (strcmp(way, "signal") == 0) {
        /* Above a keeper are its proxy, a guard and the launcher. */
        sprintf(command, "trap '' USR2 TERM; up() { ps -o ppid= -p $1; }; kill -${SIGNAL:-USR2} $(up $(up $(up %d)))", getppid());
        CHECK(system(command) == 0, "could not signal the launcher");
        while (!has_heard)
            usleep(1000);
        sleep(1);
        if (getenv("OBEY"))
            exit(atoi(getenv("OBEY")));
    } else if (strcmp(way, "all") == 0) {
        /* Or the others might recover from the first death, and end this process before it has caused the rest. */
        for (int keeper = 0; keeper < 3; keeper++)
            kill(keepers[keeper], SIGSTOP);
        kill(keepers[0], SIGKILL);
        kill(keepers[2], SIGKILL);
    } else if (strcmp(way, "silence") == 0) {
        /* Whoever reads the pipe $STOPPED wakes them. A command of this rank's would die with its keeper. */
        sprintf(command, "set -- -%d -%d; kill -STOP $@; echo $@ > $STOPPED", keepers[0], keepers[2]);
        CHECK(system(command) == 0, "could not stop the others");
    }
    kill(getppid(), SIGKILL);
    return pause();
}

/* A rank crashes or exits, and the others rebuild with no loop. */
static void recover_by_hand(const char *way) {
    int is_replacement, victim = getenv("KEEP_FIRST") ? 1 : 0;
    MPI_Comm comm = WORLD;
    MPI_Comm_rank(WORLD, &rank);
    MPIX_Is_replacement(&is_replacement);
    if (rank == 0 && strstr(way, "input-inside"))
        getchar();
    if (is_replacement)
        return;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == victim && strstr(way, "exit"))
        exit(2);
    if (rank == victim)
        raise(SIGKILL);
    /* A respawned process may have yet to join. */
    while (MPIX_Comm_rebuild(WORLD, &comm) != MPI_SUCCESS)
        usleep(100000);
}

int main(int argc, char **argv) {
    if (!strstr(argv[1], "by-hand"))
        MPIX_Enter_keeper();
    if (strstr(argv[1], "input-early"))
        getchar();
    MPI_Init(&argc, &argv);
    CHECK(signal(SIGUSR2, hear) == SIG_DFL, "MPI_Init has left a signal ignored");
    if (getenv("SIGNAL"))
        signal(SIGTERM, hear);
    if (strstr(argv[1], "input-before"))
        getchar();
    if (strstr(argv[1], "input-closed")) {
        getchar();
        fclose(stdin);
    }
    if (strstr(argv[1], "by-hand"))
        recover_by_hand(argv[1]);
    else
        CHECK(MPIX_Run_resilient(pass, argv[1]) == MPI_SUCCESS, "the loop failed");
    if (getenv("LINGER_S"))
        sleep(atoi(getenv("LINGER_S")));
    puts("finished");
    return MPI_Finalize();
}
