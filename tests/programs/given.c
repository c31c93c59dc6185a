/* usage: given HABIT...    A model of 40 steps, with a commit after every tenth, that adds up what rank 0 is given.
 *
 *   settings  the set-up reads a flood from the file SETTINGS or `settings`, and it acts in step 35.
 *             With `protects_first`, it does so after its first protect
 *   inherits  it reads the flood from descriptor 7
 *   overwrites in step 3, rank 1 writes that file anew
 *   reads     each step reads on in standard input. With `skips`, the set-up first skips the records that are done
 *   seeks     each step seeks to its record of 50,000 bytes there
 *   renames   before the loop, rank 0 moves `result` aside and opens a new one. With `commands`, a command does that
 *   peeks     before the loop, rank 0 reads a number from standard input
 *   enters    the program enters its keeper first
 *   forks     it forks first, and goes on in the child
 *   sets      it sets SHOAL_JOIN_DIR itself
 *   depends   it names the file `forcing` to MPIX_Checkpoint_depend_on
 *   retypes   after a fault, the level is protected as a real
 *
 * STOP names a step after whose commit the model returns. After step 25, rank 0 once runs the command MIDWAY,
 * which kills $model or $keeper.
 * Built with -DBY_HAND=CALL the program also names that call, which can keep its keeper from taking over before `main`. */
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static char **habits;
static int rank, first_number;
#ifdef BY_HAND
void *volatile named = (void *)BY_HAND;
#endif

static bool has(const char *habit) {
    for (char **given = habits; *given; given++)
        if (!strcmp(*given, habit))
            return true;
    return false;
}

static int read_from(FILE *file) {
    int number = -1000;
    return file && fscanf(file, "%d", &number) == 1 ? number : -1000;
}

static int model(void *unused) {
    (void)unused;
    int step = 0, level = first_number, flood = 0;
    if (has("protects_first"))
        MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (has("settings") && rank == 0) {
        FILE *settings = fopen(getenv("SETTINGS") ? getenv("SETTINGS") : "settings", "r");
        flood = read_from(settings);
        if (settings)
            fclose(settings);
    }
    if (has("inherits") && rank == 0)
        flood = read_from(fdopen(7, "r"));
    if (has("depends"))
        MPIX_Checkpoint_depend_on("forcing");
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("level", &level, 1, has("retypes") && step ? MPI_FLOAT : MPI_INT);
    for (int done = 0; has("skips") && rank == 0 && done < step; done++)
        read_from(stdin);
    while (step < 40) {
        int forcing = step == 35 ? flood : 0;
        if (has("seeks") && rank == 0 && fseek(stdin, step * 50000L, SEEK_SET))
            break;
        if ((has("reads") || has("seeks")) && rank == 0)
            forcing = read_from(stdin);
        MPI_Allreduce(MPI_IN_PLACE, &forcing, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        level += forcing;
        FILE *settings = has("overwrites") && rank == 1 && step == 3 ? fopen("settings", "w") : NULL;
        if (settings)
            fputs("01000\n", settings), fclose(settings);
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (getenv("STOP") && step == atoi(getenv("STOP")))
            break;
        if (step == 25 && rank == 0 && getenv("MIDWAY") && mkdir("meanwhile", 0700) == 0) {
            char command[1000];
            snprintf(command, sizeof command, "model=%d keeper=%d; %s", getpid(), getppid(), getenv("MIDWAY"));
            if (system(command) != 0)
                return MPI_ERR_OTHER;
            pause();
        }
    }
    if (rank == 0)
        printf("level %d\n", level);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    habits = argv + 1;
    int status;
    if (has("forks") && fork() > 0)
        return wait(&status) > 0 && WIFEXITED(status) ? WEXITSTATUS(status) : 1;
    if (has("sets"))
        setenv("SHOAL_JOIN_DIR", "join", 0);
    if (has("enters"))
        MPIX_Enter_keeper();
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (has("renames") && rank == 0) {
        rename("result", "result.old");
        FILE *result = fopen("result", "w");
        fputs("this run\n", result), fclose(result);
    }
    if (has("commands") && rank == 0 && system("mv result result.old; echo this run > result") != 0)
        return 1;
    if (has("peeks") && rank == 0)
        first_number = read_from(stdin);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
