/* A job that checks every result while strangers, or resets, go at its sockets. */
#include "stranger.h"

#include <math.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/wait.h>

enum { BLOCK_BYTES = 40000, MOST_RANKS = 16, LEAST_ATTACKS = 300, RECORDED_BYTES = 4096, NOTE_BYTES = 512 };

/* Shared between a rank and its stranger. */
static volatile struct {
    long attacks, answers;
    bool has_relayed, is_connected, is_recorded;
    char recording[RECORDED_BYTES];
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

/* A node whose ranks wait checks itself by a trial with any process. Such a hello has a path above the low five bits of its third word. */
static bool is_trial(const char *hello) {
    uint32_t words[3];
    memcpy(words, hello, sizeof words);
    return words[2] >> 5;
}

/* The port whose callers this process records, or 0, and how many bytes it has read from them. */
static volatile in_port_t tapped_port;
static size_t tapped_bytes;

/* A tap on the wire, which takes the place of the C library's function for Shoal too. It keeps the start of the first
 * call that says enough: a hello, a proof and frames. */
ssize_t recv(int file, void *buffer, size_t room_bytes, int flags) {
    static struct {
        in_port_t source;
        size_t bytes;
        char said[RECORDED_BYTES];
    } calls[FILES];
    ssize_t bytes = recvfrom(file, buffer, room_bytes, flags, NULL, NULL);
    struct sockaddr_in own, source;
    if (bytes <= 0 || !tapped_port || tally->is_recorded || file >= FILES ||
        getsockname(file, (struct sockaddr *)&own, &(socklen_t){sizeof own}) || own.sin_port != tapped_port ||
        getpeername(file, (struct sockaddr *)&source, &(socklen_t){sizeof source}))
        return bytes;
    size_t earlier = calls[file].source == source.sin_port ? calls[file].bytes : 0;
    size_t kept = earlier + bytes < RECORDED_BYTES ? (size_t)bytes : RECORDED_BYTES - earlier;
    memcpy(calls[file].said + earlier, buffer, kept);
    calls[file].source = source.sin_port;
    calls[file].bytes = earlier + kept;
    tapped_bytes += bytes;
    if (calls[file].bytes == RECORDED_BYTES && !is_trial(calls[file].said)) {
        memcpy((char *)tally->recording, calls[file].said, RECORDED_BYTES);
        atomic_thread_fence(memory_order_release);
        tally->is_recorded = true;
    }
    return bytes;
}

/* Takes a channel's next call, and keeps the caller's port from others. If some other program shares that port, it waits for the next call. */
static int intercept_with_port(const Victim *victim, struct sockaddr_in *source) {
    for (;;) {
        int caller = intercept(victim);
        char hello[HELLO_BYTES];
        if (recv(caller, hello, HELLO_BYTES, MSG_PEEK | MSG_WAITALL) == HELLO_BYTES && !is_trial(hello) &&
            !getpeername(caller, (struct sockaddr *)source, &(socklen_t){sizeof *source}) && socket_at(source) >= 0)
            return caller;
        slam(caller);
    }
}

/* Takes a true call, passes its hello on while that is still fresh, and hangs up. Once the caller has got through by itself,
 * it replays by turns the tap's recording, and the same with the stolen hello and from that one's port: whole, or the hello alone. */
static _Noreturn void eavesdrop(const Victim *victim) {
    static char tapped[RECORDED_BYTES], stolen[RECORDED_BYTES];
    struct sockaddr_in source;
    int caller = intercept_with_port(victim, &source), relay = call(&victim->address);
    bool has_hello = recv(caller, stolen, HELLO_BYTES, MSG_WAITALL) == HELLO_BYTES;
    kill(getppid(), SIGCONT);
    tally->has_relayed = has_hello && relay >= 0;
    tally->answers += is_answered(relay, stolen, HELLO_BYTES);
    slam(caller);
    while (!tally->is_connected || !tally->is_recorded)
        usleep(1000);
    atomic_thread_fence(memory_order_acquire);
    memcpy(tapped, (char *)tally->recording, RECORDED_BYTES);
    memcpy(stolen + HELLO_BYTES, tapped + HELLO_BYTES, RECORDED_BYTES - HELLO_BYTES);
    for (;; usleep(1000)) {
        bool is_stolen = tally->attacks % 2, is_whole = tally->attacks % 4 < 2;
        int replay = call_from(is_stolen ? &source : NULL, &victim->address);
        if (replay < 0)
            continue;
        tally->answers += is_answered(replay, is_stolen ? stolen : tapped, is_whole ? RECORDED_BYTES : HELLO_BYTES);
        tally->attacks++;
    }
}

static bool has_last_rank_had_enough(void) {
    return rank != size - 1 || is_attacked_enough();
}

/* The last rank stops, so that its stranger can take the first call of the rank before it. They are on different
 * nodes, neither is first on its own, and the link's rate is given, so start-up has not connected them. No other channel calls
 * meanwhile, since the wrong call would be taken. Every step's ring crosses the true connection. */
static void replay(void) {
    int callee = size - 1, caller = size - 2;
    char note[NOTE_BYTES];
    if (rank == callee) {
        Victim victim = find_own_sockets();
        if (fork_stranger(&victim) == 0)
            eavesdrop(&victim);
        tapped_port = victim.address.sin_port;
        raise(SIGSTOP);
        for (int sent = 0; sent < RECORDED_BYTES; sent += NOTE_BYTES)
            MPI_Recv(note, NOTE_BYTES, MPI_BYTE, caller, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(tapped_bytes > 0, "the tap hears nothing");
        tally->is_connected = true;
        for (int other = 0; other < callee; other++)
            MPI_Send(NULL, 0, MPI_BYTE, other, 0, WORLD);
    } else {
        if (rank == caller) {
            sleep(1);
            fill(note, NOTE_BYTES, rank);
            for (int sent = 0; sent < RECORDED_BYTES; sent += NOTE_BYTES)
                MPI_Send(note, NOTE_BYTES, MPI_BYTE, callee, 0, WORLD);
        }
        MPI_Recv(NULL, 0, MPI_BYTE, callee, 0, WORLD, MPI_STATUS_IGNORE);
    }
    work_until(has_last_rank_had_enough);
    CHECK(rank != callee || tally->has_relayed, "no fresh hello was passed on");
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
    keep_descriptors_low();
    const Case cases[] = {CASE(garbage), CASE(replay), CASE(first_job), CASE(second_job), CASE(resets),
                          CASE(weather)};
    tally = mmap(NULL, sizeof *tally, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    return run_case(argc, argv, cases, LENGTH(cases));
}
