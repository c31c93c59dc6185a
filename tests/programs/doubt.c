/* Ranks that cannot know what has become of the rest of the job. The argument names one of the four scenes below. */
#include "check.h"

#include <signal.h>

enum { MOST_RANKS = 8, CODE = 42, POLL_US = 10000, LOOKS = 30 };
/* Far longer than any of these jobs takes. */
enum { LONG_S = 60 };

static pid_t processes[MOST_RANKS];

/* Its state in /proc, or 'Z' once it has ended. */
static char state_of(int other) {
    char path[64], state = 'Z';
    snprintf(path, sizeof path, "/proc/%d/stat", processes[other]);
    FILE *stat = fopen(path, "r");
    if (stat) {
        if (fscanf(stat, "%*d (%*[^)]) %c", &state) != 1)
            state = 'Z';
        fclose(stat);
    }
    return state;
}

static void await_state(int other, char state) {
    while (state_of(other) != state)
        usleep(POLL_US);
}

/* The last rank stops before a call, and the launcher cuts its node off. It is woken once the others have shrunk. */
static void wake_behind_a_cut(const char *call) {
    MPI_Comm alone, made, rest;
    MPI_Group everybody;
    int victim = size - 1;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(WORLD, rank == victim, 0, &alone);
    MPI_Comm_group(WORLD, &everybody);
    /* As the new group's first rank, the victim needs no answer. */
    MPI_Group_range_incl(everybody, 1, (int[][3]){{victim, 0, -1}}, &everybody);
    MPI_Barrier(WORLD);
    if (rank == victim) {
        /* It takes in the others' parts of the call first, since an emulated cut would hold back what is still unread. */
        for (int looks = 0, found; looks < LOOKS; looks++, usleep(POLL_US))
            MPI_Iprobe(0, 0, WORLD, &found, MPI_STATUS_IGNORE);
        raise(SIGSTOP);
    }
    int error = !strcmp(call, "barrier") ? MPI_Barrier(WORLD) : MPI_Comm_create_group(WORLD, everybody, 0, &made);
    CHECK(error != MPI_SUCCESS, "the %s succeeded", call);
    if (rank == victim) {
        CHECK(MPI_Barrier(alone) == MPI_SUCCESS, "a group on its own side does not carry on");
        return;
    }
    CHECK(MPIX_Comm_shrink(WORLD, &rest) == MPI_SUCCESS, "the others are a majority");
    if (rank == 0) {
        await_state(victim, 'T');
        kill(processes[victim], SIGCONT);
    }
    /* A launcher may end a rank that is left behind. */
    await_state(victim, 'Z');
}

/* The launcher stops the node that has most ranks. Of the first three ranks, two only compute. */
static void end_in_a_minority(const char *how) {
    MPI_Comm part;
    MPI_Comm_split(WORLD, rank == 1 || rank == 2, 0, &part);
    if (rank == 1 || rank == 2) {
        sleep(LONG_S);
        printf("rank %d outlived the job\n", rank);
        return;
    }
    if (!strcmp(how, "abort"))
        MPI_Comm_set_errhandler(part, MPI_ERRORS_RETURN);
    while (MPI_Barrier(part) == MPI_SUCCESS)
        usleep(POLL_US);
    MPI_Abort(WORLD, CODE);
}

/* Rank 0 crashes beside rank 1, which is stopped. Rank 2 is the only other member of its team, and half of what is left. */
static void crash_beside_a_stopped_rank(void) {
    MPI_Comm team, rest;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(WORLD, rank == 1, 0, &team);
    MPI_Barrier(WORLD);
    if (rank == 1) {
        raise(SIGSTOP);
    } else if (rank == 0) {
        await_state(1, 'T');
        raise(SIGKILL);
    } else {
        CHECK(MPIX_Comm_shrink(team, &rest) == MPI_SUCCESS, "the death of rank 0 was never confirmed");
        kill(processes[1], SIGCONT);
    }
}

/* The launcher cuts the last rank off. A wait for its membership would take 0.3 s, and come every 2 s. */
static void refuse_behind_a_cut(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    while (MPI_Barrier(WORLD) == MPI_SUCCESS)
        usleep(POLL_US);
    int waits = 0;
    for (double end_s = MPI_Wtime() + 5, start_s; (start_s = MPI_Wtime()) < end_s; usleep(POLL_US)) {
        CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS, "a closed communicator took a barrier");
        waits += MPI_Wtime() - start_s > 0.25;
    }
    CHECK(waits < 2, "%d refusals were put off", waits);
}

int main(int argc, char **argv) {
    setlinebuf(stdout);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    CHECK(argc == 3 && size <= MOST_RANKS, "give a scene and its detail");
    pid_t own = getpid();
    MPI_Allgather(&own, sizeof own, MPI_BYTE, processes, sizeof own, MPI_BYTE, WORLD);
    if (!strcmp(argv[1], "wake"))
        wake_behind_a_cut(argv[2]);
    else if (!strcmp(argv[1], "end"))
        end_in_a_minority(argv[2]);
    else if (!strcmp(argv[1], "refuse"))
        refuse_behind_a_cut();
    else
        crash_beside_a_stopped_rank();
    printf("rank %d is through\n", rank);
    MPI_Finalize();
    return 0;
}
