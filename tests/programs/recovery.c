/* Recovery as a program written for Open MPI does it, and through outages. */
#include "check.h"

#include <mpi-ext.h>
#include <signal.h>

/* The last rank dies, and the others return once they know. */
static void lose_the_last_rank(void) {
    int flag = 1;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPIX_Comm_agree(WORLD, &flag);
    if (rank == --size)
        raise(SIGKILL);
    int error = MPI_Recv(NULL, 0, MPI_BYTE, size, 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(error == MPIX_ERR_PROC_FAILED, "code %d", error);
}

static int acknowledged(void) {
    MPI_Group group;
    int count;
    MPIX_Comm_failure_get_acked(WORLD, &group);
    MPI_Group_size(group, &count);
    return count;
}

static void older_names(void) {
    int flag = 1, length;
    char text[MPI_MAX_ERROR_STRING];
    lose_the_last_rank();
    MPI_Error_string(MPIX_ERR_PROC_FAILED, text, &length);
    CHECK(strstr(text, "has died"), "%s", text);
    CHECK(acknowledged() == 0 && MPIX_Comm_agree(WORLD, &flag) == MPIX_ERR_PROC_FAILED, "before acknowledging");
    MPIX_Comm_failure_ack(WORLD);
    CHECK(acknowledged() == 1 && MPIX_Comm_agree(WORLD, &flag) == MPI_SUCCESS, "after acknowledging");
    MPIX_Comm_revoke(WORLD);
    CHECK(MPI_Barrier(WORLD) == MPIX_ERR_REVOKED, "after revoking");
}

static int create_group_of_the_first(int count, MPI_Comm *made) {
    MPI_Group all, first;
    MPI_Comm_group(WORLD, &all);
    MPI_Group_range_incl(all, 1, (int[][3]){{0, count - 1, 1}}, &first);
    return MPI_Comm_create_group(WORLD, first, 0, made);
}

static void survivors_make_a_group(void) {
    MPI_Comm made;
    int sum;
    lose_the_last_rank();
    MPIX_Comm_failure_ack(WORLD);
    for (int round = 0; round < 2; round++) {
        CHECK(create_group_of_the_first(size, &made) == MPI_SUCCESS, "round %d", round);
        CHECK(MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, made) == MPI_SUCCESS && sum == size * (size - 1) / 2, "sum %d", sum);
    }
    /* After a call that has failed for one rank, the next fails for all, and nobody hangs. */
    CHECK(rank > 0 || create_group_of_the_first(size + 1, &(MPI_Comm){0}) == MPIX_ERR_PROC_FAILED, "with the dead");
    CHECK(create_group_of_the_first(size, &(MPI_Comm){0}) == MPIX_ERR_PROC_FAILED, "after that");
    MPI_Barrier(made);
}

/* The launcher cuts the network. The spare takes no part. */
static void outage(void) {
    MPI_Comm rebuilt;
    int flag = 0, tries = 0, error, likeness;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    while (MPI_Barrier(WORLD) == MPI_SUCCESS)
        usleep(10000);
    MPIX_Comm_revoke(WORLD);
    error = MPIX_Comm_agree(WORLD, &flag);
    CHECK(error == MPIX_ERR_NO_QUORUM && class_of(error) == MPI_ERR_OTHER, "code %d", error);
    while ((error = MPIX_Comm_rebuild(WORLD, &rebuilt)) == MPIX_ERR_NO_QUORUM)
        tries++;
    CHECK(error == MPI_SUCCESS && tries > 0, "code %d after %d tries", error, tries);
    MPI_Comm_compare(WORLD, rebuilt, &likeness);
    CHECK(likeness == MPI_CONGRUENT && MPI_Barrier(rebuilt) == MPI_SUCCESS, "everybody goes on");
}

/* The launcher kills a node. */
static void shrink_and_step(void) {
    MPI_Comm rest;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    while (MPI_Barrier(WORLD) == MPI_SUCCESS)
        usleep(1000);
    MPIX_Comm_shrink(WORLD, &rest);
    fputs("stepping\n", stderr);
    while (MPI_Barrier(rest) == MPI_SUCCESS)
        usleep(1000);
}

static void votes_in_a_row(void) {
    for (int vote = 0; vote < 2000; vote++) {
        int flag = rank == vote % size ? vote : -1;
        MPIX_Comm_agree(WORLD, &flag);
        CHECK(flag == vote, "%d in vote %d", flag, vote);
    }
}

/* Rank 0 has another argument than the spare. Later the launcher cuts off the spare and rank 3. */
static void refused_rebuild(void) {
    MPI_Comm three, two;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank == 0)
        raise(SIGKILL);
    CHECK(class_of(MPIX_Comm_rebuild(WORLD, &three)) == MPI_ERR_SPAWN, "the spare took another program's rank");
    CHECK(MPIX_Comm_shrink(WORLD, &three) == MPI_SUCCESS, "cannot shrink");
    while (MPI_Barrier(three) == MPI_SUCCESS)
        usleep(10000);
    if (rank == 3)
        _exit(1);
    CHECK(MPIX_Comm_shrink(three, &two) == MPI_SUCCESS, "two ranks of three are no quorum");
}

static void work_briefly(void) {
    sleep(2);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(older_names), CASE(survivors_make_a_group), CASE(outage), CASE(shrink_and_step),
                          CASE(work_briefly), CASE(votes_in_a_row), CASE(refused_rebuild)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
