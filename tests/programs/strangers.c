/* A job that checks every result while strangers, or resets, go at its sockets. */
#include "stranger.h"

#include <math.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/wait.h>

enum { BLOCK_BYTES = 40000, MOST_RANKS = 16, LEAST_ATTACKS = 300 };

/* Shared between a rank and its stranger. */
static volatile struct {
    long attacks, answers;
    bool is_connected;
} *tally;

/* A sum, a ring and a transpose. Whatever succeeds must be right. */
static int take_step(MPI_Comm comm, int step) {
    static char out[MOST_RANKS][BLOCK_BYTES], in[MOST_RANKS][BLOCK_BYTES];
    CHECK(size <= MOST_RANKS, "too many ranks");
    int term = step + rank, sum, left = (rank + size - 1) % size, error;
    if ((error = MPI_Allreduce(&term, &sum, 1, MPI_INT, MPI_SUM, comm)))
        return error;
    CHECK(sum == size * step + size * (size - 1) / 2, "the sum of step %d is %d", step, sum);
    for (int peer = 0; peer < size; peer++)
        fill(out[peer], BLOCK_BYTES, mix3(step, rank, peer));
    if ((error = MPI_Sendrecv(out[rank], BLOCK_BYTES, MPI_BYTE, (rank + 1) % size, 0, in[0], BLOCK_BYTES,
                              MPI_BYTE, left, 0, comm, MPI_STATUS_IGNORE)))
        return error;
    CHECK(is_filled(in[0], BLOCK_BYTES, mix3(step, left, left)), "the message of step %d is wrong", step);
    if ((error = MPI_Alltoall(out, BLOCK_BYTES, MPI_BYTE, in, BLOCK_BYTES, MPI_BYTE, comm)))
        return error;
    for (int peer = 0; peer < size; peer++)
        CHECK(is_filled(in[peer], BLOCK_BYTES, mix3(step, peer, rank)), "transpose %d is wrong", step);
    return MPI_SUCCESS;
}

/* Takes `argument` steps, and more until every rank has had enough. */
static void work_until(bool (*has_had_enough)(void)) {
    int step = 0, done = false;
    double start_s = MPI_Wtime();
    while (!done) {
        take_step(WORLD, step++);
        done = step >= argument && has_had_enough();
        MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_MIN, WORLD);
    }
    if (rank == size - 1)
        fprintf(stderr, "%d steps in %.2f s, under %ld attacks\n", step, MPI_Wtime() - start_s, tally->attacks);
}

static bool is_attacked_enough(void) {
    return tally->attacks >= LEAST_ATTACKS;
}

static void dismiss(pid_t stranger) {
    kill(stranger, SIGKILL);
    waitpid(stranger, NULL, 0);
}

/* The attack starts before the job has made any connection of its own. */
static void garbage(void) {
    Victim victim = find_own_sockets();
    pid_t stranger = fork_stranger(&victim);
    for (uint64_t round = 0; stranger == 0; round++) {
        tally->attacks += pester(&victim, round);
        usleep(1000);
    }
    while (tally->attacks < HELD)
        usleep(1000);
    work_until(is_attacked_enough);
    dismiss(stranger);
}

/* Takes the next call from a victim that is stopped. One that says nothing only asked whether the victim exists. */
static int intercept(const Victim *victim) {
    for (char first;;) {
        poll(&(struct pollfd){.fd = victim->listener, .events = POLLIN}, 1, -1);
        int caller = accept(victim->listener, NULL, NULL);
        if (recv(caller, &first, 1, MSG_PEEK) == 1)
            return caller;
        close(caller);
    }
}

/* Takes a true call, records all that the caller says, and hangs up. It passes that on while the hello is still fresh.
 * Once the caller has got through by itself, it replays it again and again, also from the port that it came from. */
static _Noreturn void eavesdrop(const Victim *victim) {
    static char recording[4096];
    struct sockaddr_in source;
    int caller = intercept(victim), relay = call(&victim->address);
    getpeername(caller, (struct sockaddr *)&source, &(socklen_t){sizeof source});
    recv(caller, recording, HELLO_BYTES, MSG_PEEK | MSG_WAITALL);
    size_t recorded = recv(caller, recording, sizeof recording, 0);
    kill(getppid(), SIGCONT);
    tally->answers += is_answered(relay, recording, recorded);
    slam(caller);
    for (;; usleep(1000)) {
        if (!tally->is_connected)
            continue;
        int replay = call_from(tally->attacks % 2 ? &source : NULL, &victim->address);
        tally->answers += is_answered(replay, recording, tally->attacks % 4 < 2 ? sizeof recording : HELLO_BYTES);
        tally->attacks++;
    }
}

static bool has_last_rank_had_enough(void) {
    return rank != size - 1 || is_attacked_enough();
}

/* The last rank stops, so that its stranger can take the first call of the rank before it. They are on different
 * nodes, neither is first on its own, and the link's rate is given, so start-up has not connected them. Nobody else calls
 * meanwhile, since the wrong call would be taken. Every step's ring crosses the true connection. */
static void replay(void) {
    int callee = size - 1, caller = size - 2;
    if (rank == callee) {
        Victim victim = find_own_sockets();
        if (fork_stranger(&victim) == 0)
            eavesdrop(&victim);
        raise(SIGSTOP);
        MPI_Recv(NULL, 0, MPI_BYTE, caller, 0, WORLD, MPI_STATUS_IGNORE);
        tally->is_connected = true;
        for (int other = 0; other < callee; other++)
            MPI_Send(NULL, 0, MPI_BYTE, other, 0, WORLD);
    } else {
        if (rank == caller) {
            sleep(1);
            MPI_Send(NULL, 0, MPI_BYTE, callee, 0, WORLD);
        }
        MPI_Recv(NULL, 0, MPI_BYTE, callee, 0, WORLD, MPI_STATUS_IGNORE);
    }
    work_until(has_last_rank_had_enough);
    CHECK(tally->answers == 0, "%ld replays were answered", tally->answers);
}

/* Two jobs meet through this file. It holds the first one's addresses, and is removed when the second has ended. */
static const char *notice(void) {
    CHECK(getenv("NOTICE"), "name a file in NOTICE");
    return getenv("NOTICE");
}

static bool is_notice_gone(void) {
    return access(notice(), F_OK) != 0;
}

static void first_job(void) {
    if (rank == 0) {
        Victim victim = find_own_sockets();
        FILE *file = fopen(notice(), "w");
        CHECK(file && fwrite(&victim, sizeof victim, 1, file) && !fclose(file), "cannot write");
    }
    work_until(is_notice_gone);
}

/* For two or three seconds, every call and datagram for the stopped victim goes to `target` instead. */
static _Noreturn void misdirect(const Victim *victim, const Victim *target) {
    static char buffer[65536];
    for (time_t end = time(NULL) + 3; time(NULL) < end;) {
        struct pollfd ready[] = {{.fd = victim->listener, .events = POLLIN},
                                 {.fd = victim->datagrams, .events = POLLIN}};
        poll(ready, 2, 100);
        int caller = ready[0].revents ? accept(victim->listener, NULL, NULL) : -1;
        if (caller >= 0 && recv(caller, buffer, HELLO_BYTES, MSG_WAITALL) == HELLO_BYTES) {
            tally->answers += is_answered(call(&target->address), buffer, HELLO_BYTES);
            tally->attacks++;
        }
        close(caller);
        ssize_t bytes = recv(victim->datagrams, buffer, sizeof buffer, MSG_DONTWAIT);
        if (bytes > 0)
            post(&target->agent, sizeof target->agent, buffer, bytes);
    }
    kill(getppid(), SIGCONT);
    _exit(0);
}

/* What the others send to rank 0 reaches the first job's rank 0 instead: calls, probes, and the news that the
 * world is revoked. The last rank is sure to call: start-up has not connected it, and nobody revokes before it. */
static void second_job(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    Victim target;
    FILE *file = fopen(notice(), "r");
    CHECK(file && fread(&target, sizeof target, 1, file), "the first job has left no address");
    if (rank != 0) {
        sleep(1);
        MPI_Send(NULL, 0, MPI_BYTE, 0, 0, WORLD);
        if (rank == size - 1)
            MPIX_Comm_revoke(WORLD);
        return;
    }
    Victim victim = find_own_sockets();
    if (fork_stranger(&victim) == 0)
        misdirect(&victim, &target);
    raise(SIGSTOP);
    fprintf(stderr, "%ld calls were misdirected\n", tally->attacks);
    CHECK(tally->attacks > 0 && tally->answers == 0, "the first job answered %ld", tally->answers);
}

static volatile bool is_over;

/* Connecting to nothing aborts a connection as a firewall would: what it holds is lost, and the peer is reset. */
static void *reset_connections(void *unused) {
    for (uint64_t round = 0; !is_over; round++) {
        usleep(mix3(3, rank, round) % 200000);
        for (int file = 0; file < FILES; file++)
            if (socket_option(file, SO_PROTOCOL) == IPPROTO_TCP && !socket_option(file, SO_ACCEPTCONN) &&
                mix3(rank, round, file) % 2)
                tally->attacks += !connect(file, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr));
    }
    return unused;
}

/* Rank 0's connections are reset for the first `argument` seconds. That must cost no error. If it does, all go
 * on in a new communicator, so that the errors can be counted. */
static void resets(void) {
    MPI_Comm comm = WORLD;
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    pthread_t thread;
    if (rank == 0)
        pthread_create(&thread, NULL, reset_connections, NULL);
    int errors = 0, step = 0, members;
    double start_s = MPI_Wtime(), slowest_s = 0;
    for (int flags = 0; flags != 3;) {
        is_over = MPI_Wtime() - start_s > argument;
        double entered_s = MPI_Wtime();
        int error = take_step(comm, step++);
        slowest_s = fmax(slowest_s, MPI_Wtime() - entered_s);
        if (error)
            MPIX_Comm_revoke(comm);
        flags = !error | is_over << 1;
        CHECK(MPIX_Comm_agree(comm, &flags) == MPI_SUCCESS, "could not agree");
        if (flags & 1)
            continue;
        errors++;
        CHECK(MPIX_Comm_shrink(comm, &comm) == MPI_SUCCESS, "could not shrink");
        MPI_Comm_size(comm, &members);
        CHECK(members == size, "a reset has cost %d members", size - members);
    }
    CHECK(errors == 0, "%d steps failed", errors);
    CHECK(slowest_s < 10, "a step took %.1f s", slowest_s);
    if (rank == 0) {
        pthread_join(thread, NULL);
        CHECK(tally->attacks > 0, "no connection could be reset");
        fprintf(stderr, "%ld resets and %d errors in %d steps, the slowest of %.2f s\n", tally->attacks, errors,
                step, slowest_s);
    }
}

static bool has_run_long_enough(void) {
    static double start_s;
    start_s = start_s ? start_s : MPI_Wtime();
    return MPI_Wtime() - start_s > 2;
}

/* The launcher does the harm, within two seconds. Any error ends the job. */
static void weather(void) {
    work_until(has_run_long_enough);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(garbage), CASE(replay), CASE(first_job), CASE(second_job), CASE(resets),
                          CASE(weather)};
    tally = mmap(NULL, sizeof *tally, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    return run_case(argc, argv, cases, LENGTH(cases));
}
