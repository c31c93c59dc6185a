/* What a job must do under Slurm, which injects no faults: the ranks bring about their own. */
#include "check.h"

#include <signal.h>

enum { STEPS = 200, MAX_RANKS = 16, PROMISED_S = 10 };

static const char *slurm_node(void) {
    return getenv("SLURMD_NODENAME");
}

/* The inode of the memory that this rank shares with its node. */
static unsigned long node_memory(void) {
    char line[512];
    unsigned long inode = 0;
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, "memfd:shoal-node"))
            sscanf(line, "%*s %*s %*s %*s %lu", &inode);
    fclose(maps);
    CHECK(inode, "no memory is shared");
    return inode;
}

/* All of the nodes have one host name. `argument` is 1 if ranks were dealt to them cyclically. */
static void nodes(void) {
    char name[MPI_MAX_PROCESSOR_NAME];
    int length, count = atoi(getenv("SLURM_NNODES"));
    MPI_Get_processor_name(name, &length);
    CHECK(strcmp(name, slurm_node()) == 0, "%s is called %s", slurm_node(), name);

    unsigned long own = node_memory(), all[MAX_RANKS];
    MPI_Allgather(&own, 1, MPI_UNSIGNED_LONG, all, 1, MPI_UNSIGNED_LONG, WORLD);
    for (int other = 0; other < size; other++) {
        bool is_near = argument ? other % count == rank % count : other * count / size == rank * count / size;
        CHECK((all[other] == own) == is_near, "rank %d has file %lu, and this one %lu", other, all[other], own);
    }
}

static double reference_sum(int step, int first, int ranks) {
    if (ranks == 1)
        return awkward_double(mix(step, first));
    int left = left_ranks(ranks);
    return reference_sum(step, first, left) + reference_sum(step, first + left, ranks - left);
}

/* Takes steps until one fails. Those that succeed must have the reference's bits. */
static int take_steps(MPI_Comm comm) {
    int me, ranks, error = MPI_SUCCESS;
    MPI_Comm_rank(comm, &me);
    MPI_Comm_size(comm, &ranks);
    for (int step = 0; step < STEPS && !error; step++) {
        double term = awkward_double(mix(step, me)), sum;
        error = MPI_Allreduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, comm);
        CHECK(error || sum == reference_sum(step, 0, ranks), "step %d gave %a", step, sum);
    }
    return error;
}

/* Ends in an agreement, because that completes everywhere even if a victim leaves it first. */
static void step_in_peace(void) {
    CHECK(take_steps(WORLD) == MPI_SUCCESS, "a step failed before any fault");
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int ready = 1;
    MPIX_Comm_agree(WORLD, &ready);
}

static void meet_the_failure(void) {
    double began_s = MPI_Wtime();
    int error = take_steps(WORLD);
    CHECK(class_of(error) == MPIX_ERR_PROC_FAILED, "the class is %d", class_of(error));
    CHECK(MPI_Wtime() - began_s < PROMISED_S, "the error took %.1f s", MPI_Wtime() - began_s);
}

static void shrink_by(int lost) {
    MPI_Comm survivors;
    int before = size;
    CHECK(MPIX_Comm_shrink(WORLD, &survivors) == MPI_SUCCESS, "could not shrink");
    MPI_Comm_rank(survivors, &rank);
    MPI_Comm_size(survivors, &size);
    CHECK(size == before - lost, "%d of %d are left", size, before);
    CHECK(take_steps(survivors) == MPI_SUCCESS, "the survivors cannot step");
}

/* Rank `argument` is killed. The others outstay the site's WaitTime. */
static void killed_rank(void) {
    step_in_peace();
    if (rank == argument)
        raise(SIGKILL);
    meet_the_failure();
    sleep(3);
    shrink_by(1);
}

static void signal_from_rank_0(const int *pids, int count, int number) {
    for (int i = 0; i < count && rank == 0; i++)
        if (pids[i])
            kill(pids[i], number);
}

/* Rank 0 freezes node n1, slurmstepd and all. It thaws once the others have gone on, to find itself out. */
static void paused_node(void) {
    bool is_victim = strcmp(slurm_node(), "n1") == 0;
    int own[2] = {is_victim ? getpid() : 0, is_victim ? getppid() : 0}, pids[2 * MAX_RANKS], count = 2 * size;
    MPI_Allgather(own, 2, MPI_INT, pids, 2, MPI_INT, WORLD);
    step_in_peace();
    if (is_victim) {
        MPI_Comm rump;
        CHECK(take_steps(WORLD) != MPI_SUCCESS, "a node that was left out took steps");
        CHECK(MPIX_Comm_shrink(WORLD, &rump) != MPI_SUCCESS, "a minority shrank");
        fputs("left out\n", stderr);
        MPI_Finalize();
        exit(EXIT_SUCCESS);
    }
    signal_from_rank_0(pids, count, SIGSTOP);
    meet_the_failure();
    shrink_by(size / atoi(getenv("SLURM_NNODES")));
    signal_from_rank_0(pids, count, SIGCONT);
}

/* Rank `argument` is killed, and a spare takes its place. */
static void replaced_rank(void) {
    MPI_Comm whole = WORLD;
    int is_replacement;
    MPIX_Is_replacement(&is_replacement);
    if (is_replacement) {
        CHECK(rank == argument, "a spare took the wrong place");
    } else {
        step_in_peace();
        if (rank == argument)
            raise(SIGKILL);
        meet_the_failure();
        CHECK(MPIX_Comm_rebuild(WORLD, &whole) == MPI_SUCCESS, "could not rebuild");
    }
    CHECK(take_steps(whole) == MPI_SUCCESS, "the rebuilt world cannot step");
}

/* The others make no further call, and one cannot even hear: only Slurm can end that one. */
static void aborted(void) {
    step_in_peace();
    if (rank == 1)
        raise(SIGSTOP);
    if (rank == size - 1) {
        sleep(1);
        MPI_Abort(WORLD, 7);
    }
    for (;;)
        pause();
}

static void numbered(void) {
    int *program, is_found;
    MPI_Comm_get_attr(WORLD, MPI_APPNUM, &program, &is_found);
    CHECK(is_found && *program == argument, "MPI_APPNUM is %d", *program);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(nodes), CASE(killed_rank), CASE(paused_node), CASE(replaced_rank), CASE(aborted), CASE(numbered)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
