/* Eight ranks make a communicator that cannot be made. Rank 5 watches: it must have its error within 10 s. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#define IS(name) (!strcmp(argv[1], name))

static void give_up(int signal) {
    (void)signal;
    (void)!write(1, "BUG: still waiting after 12 s\n", 30);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
    int rank, error;
    MPI_Comm world = MPI_COMM_WORLD, half, pair, made;
    MPI_Group all;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_rank(world, &rank);
    MPI_Comm_group(world, &all);
    MPI_Comm_split(world, rank / 4, rank, &half);
    if (IS("leader_has_a_choice")) MPI_Comm_split(world, rank / 2, rank, &pair);
    MPI_Barrier(world);
    usleep(500000);
    if ((IS("death_and_own_member") || IS("leader_has_a_choice")) && rank == 3) raise(SIGKILL);
    if ((IS("death_and_own_member") || IS("invalid_and_own_member")) && rank == 6) sleep(60);
    if (IS("leader_has_a_choice") && rank == 0) sleep(60);
    if (IS("invalid_behind_members") && rank != 5 && rank != 7) sleep(60);
    if (rank == 5) signal(SIGALRM, give_up), alarm(12);
    if (IS("invalid_behind_members") || IS("other_label"))
        error = MPI_Comm_create_from_group(IS("invalid_behind_members") && rank == 7 ? MPI_GROUP_NULL : all,
                                           IS("other_label") && rank == 7 ? "ebb" : "flood", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
    else
        error = MPI_Intercomm_create(half, 0, IS("invalid_and_own_member") && rank == 0 ? MPI_COMM_NULL : world, rank < 4 ? 4 : 0,
                                     IS("other_tag") ? rank : 0, &made);
    if (rank != 5) sleep(60);
    puts(error ? "fine" : "it succeeded"), fflush(stdout);
    MPI_Abort(world, 0);
}
