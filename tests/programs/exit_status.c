/* A small model, for the rule that status 0 means a right result. usage: exit_status RESULT [STAGE HARM [RANK]]
 *
 * Ranks add up steps, and shrink when one is lost. The first of those left writes the sum after MPI_Finalize.
 * At STAGE, the rank does itself HARM: it raises that signal, or exits with the negative of it. VICTIMS is how many ranks do so.
 * A rank that stops is woken when the others have long given it up. The harm FREEZE stops it for good.
 * CUT cuts its node off for good, and OUTAGE for 20 s. */
#include "check.h"

#include <arpa/inet.h>
#include <mpi-ext.h>
#include <signal.h>
#include <sys/syscall.h>

enum { STEPS = 20, FREEZE = 99, CUT = 100, OUTAGE = 101 };

static const char *stage = "";
static int harm, victim;

static int is_victim(void) {
    return rank >= victim && rank < victim + (getenv("VICTIMS") ? atoi(getenv("VICTIMS")) : 1);
}

/* Only under launch_apart.sh. Each pair of ranks is then a node, with an address that a firewall can tell. */
static void take_address(void) {
    char address[32];
    sprintf(address, "127.0.1.%d", 1 + rank / 2);
    setenv("SHOAL_ADDRESS", address, 1);
    setenv("SHOAL_NODE", address, 0);
}

/* A host's connections come from its own address. On loopback they would all come from 127.0.0.1, and pass the cut. */
int connect_from_own_address(int socket, const struct sockaddr_in *peer, socklen_t bytes) __asm__("connect");
int connect_from_own_address(int socket, const struct sockaddr_in *peer, socklen_t bytes) {
    if (getenv("OWN_NETWORK") && peer->sin_family == AF_INET && ntohl(peer->sin_addr.s_addr) >> 8 == 0x7f0001) {
        struct sockaddr_in own = {.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(getenv("SHOAL_ADDRESS"))};
        bind(socket, (struct sockaddr *)&own, sizeof own);
    }
    return syscall(SYS_connect, socket, peer, bytes);
}

static void cut_off(void) {
    CHECK(getenv("OWN_NETWORK"), "this network is not the job's own");
    setenv("LIMIT", harm == OUTAGE ? "timeout 20s;" : "", 1);
    const char *command = "nft \"table ip cut { set node { type ipv4_addr; $LIMIT elements = { $SHOAL_ADDRESS }; };"
                          "chain entry { type filter hook input priority 0;"
                          "ip saddr @node ip daddr != @node drop; ip saddr != @node ip daddr @node drop; }; }\"";
    CHECK(system(command) == 0, "no cut");
}

static void reach(const char *now) {
    if (strcmp(now, stage) != 0 || !is_victim())
        return;
    stage = "";
    if (harm >= CUT)
        cut_off();
    CHECK(write(1, "the fault strikes\n", 18) == 18, "no output");
    if (harm <= 0)
        exit(-harm);
    if (harm == FREEZE) {
        raise(SIGSTOP);
        return;
    }
    timer_t alarm_clock;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT}, &alarm_clock);
    timer_settime(alarm_clock, 0, &(struct itimerspec){.it_value.tv_sec = 20}, NULL);
    if (harm < CUT)
        raise(harm);
}

static void reach_finalize(int unused) {
    (void)unused;
    reach("finalize");
}

/* The victim leaves a communicator, alive and well, and the others do without it there. */
static void leave_a_duplicate(const char *remedy) {
    MPI_Comm copy, rest;
    int flag = 1, count;
    MPI_Comm_dup(WORLD, &copy);
    if (rank != victim && strcmp(remedy, "shrink") == 0) {
        CHECK(MPIX_Comm_shrink(copy, &rest) == MPI_SUCCESS, "no shrink");
    } else if (rank != victim) {
        MPIX_Comm_agree(copy, &flag);
        MPIX_Comm_ack_failed(copy, size, &count);
        CHECK(count == 1, "%d", count);
    }
    MPI_Comm_free(&copy);
    MPI_Barrier(WORLD);
}

int main(int argc, char **argv) {
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    if (argc > 3)
        stage = argv[2], harm = atoi(argv[3]), victim = argc > 4 ? atoi(argv[4]) : 0;
    const char *launched_as = getenv("PMI_RANK") ? getenv("PMI_RANK") : getenv("PMIX_RANK");
    rank = launched_as ? atoi(launched_as) : 0;
    if (getenv("OWN_NETWORK"))
        take_address();
    reach("start");
    MPI_Init(&argc, &argv);
    MPI_Comm_size(WORLD, &size);
    if (!getenv("FATAL"))
        MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (getenv("LEAVE"))
        leave_a_duplicate(getenv("LEAVE"));
    if (getenv("IDLE_MS"))
        usleep(1000 * atoi(getenv("IDLE_MS")));

    MPI_Comm comm = WORLD;
    int sum = 0, place;
    for (int step = 1; step <= STEPS;) {
        if (step == STEPS / 2)
            reach("step");
        int term, is_done = MPI_Allreduce(&step, &term, 1, MPI_INT, MPI_MAX, comm) == MPI_SUCCESS;
        if (MPIX_Comm_agree(comm, &is_done) == MPI_SUCCESS && is_done)
            sum += term, step++;
        else if (MPIX_Comm_shrink(comm, &comm) != MPI_SUCCESS)
            return 1;
    }
    MPI_Comm_rank(comm, &place);
    if (getenv("ABORT") && place == 0)
        MPI_Abort(comm, atoi(getenv("ABORT")));

    reach("end");
    if (strcmp(stage, "finalize") == 0 && is_victim()) {
        signal(SIGALRM, reach_finalize);
        ualarm(200000, 0);
    } else if (strcmp(stage, "finalize") == 0) {
        sleep(1);
    }
    MPI_Finalize();
    /* On a busy machine the others may have been quicker than the alarm. */
    reach("finalize");
    reach("after");
    /* If both sides of a cut went on, the result would be there twice. */
    FILE *result = place == 0 ? fopen(argv[1], "a") : NULL;
    return place == 0 && (!result || fprintf(result, "%d", sum) < 0 || fclose(result) != 0);
}
