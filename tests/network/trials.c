/* trials DIRECTORY TRIAL [NUMBER]...: small programs that each meet a fault in one way. They judge nothing.
 *
 * Ranks append lines of "EVENT RANK ENTRY_S EXIT_S CLASS VALUE TEXT" to DIRECTORY/log. When all are in place, rank 0
 * makes DIRECTORY/ready. The test then applies its fault, and makes DIRECTORY/go. */
#define _GNU_SOURCE
#include "stock_buffers.h"
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>

enum { LEG_WORDS = 2000, LEGS_AFTER_GO = 20, MOST_SHRINKS = 2, NAP_US = 20000, LATE_S = 12, MOST_FILES = 256 };
enum { BLOCK_WORDS = 1 << 16, HALO_WORDS = 256, TIMED_STEPS = 3000 };

static MPI_Comm comm;
static int log_file, process, processes;
static double entry_s;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

/* Records the call that began at entry_s, and returns its code. */
static int record(const char *event, int code, int value) {
    char text[MPI_MAX_ERROR_STRING] = "", line[MPI_MAX_ERROR_STRING + 100];
    int class = MPI_SUCCESS, length;
    if (code) MPI_Error_class(code, &class), MPI_Error_string(code, text, &length);
    for (char *end; (end = strchr(text, '\n'));) *end = ' ';
    length = sprintf(line, "%s %d %.3f %.3f %d %d %s\n", event, process, entry_s, now_s(), class, value, text);
    if (write(log_file, line, length) != length) abort();
    return code;
}

#define TIMED(call) (entry_s = now_s(), (call))

static bool exists(const char *name) {
    return !access(name, F_OK);
}

static void await(const char *name) {
    while (!exists(name)) usleep(5 * NAP_US);
}

static void announce_ready(void) {
    MPI_Barrier(comm);
    if (!process) close(creat("ready", 0666));
}

static int size_of(MPI_Comm group) {
    int size;
    MPI_Comm_size(group, &size);
    return size;
}

/* A sum that takes several packets. Its last word counts the ranks that have seen the file. */
static int leg(const char *file, bool *is_seen) {
    static int words[LEG_WORDS];
    for (int i = 0; i < LEG_WORDS; i++) words[i] = i;
    words[LEG_WORDS - 1] = exists(file);
    int code = TIMED(MPI_Allreduce(MPI_IN_PLACE, words, LEG_WORDS, MPI_INT, MPI_SUM, comm)), size = size_of(comm);
    for (int i = 0; i < LEG_WORDS - 1 && !code; i++)
        if (words[i] != i * size) record("wrong", code, i), exit(1);
    *is_seen = !code && words[LEG_WORDS - 1];
    return code;
}

/* Makes legs through any failures, until a group has made some after the fault. */
static void legs(void) {
    int shrinks = 0;
    for (int after_go = 0; after_go < LEGS_AFTER_GO; usleep(NAP_US)) {
        bool is_seen;
        int code = leg("go", &is_seen), flag = 1;
        after_go += is_seen;
        /* So that nobody finishes while another has an error. */
        if (after_go == LEGS_AFTER_GO) code = TIMED(MPIX_Comm_agree(comm, &flag));
        if (!code) continue;
        record("error", code, shrinks);
        if (shrinks++ == MOST_SHRINKS) return;
        MPIX_Comm_revoke(comm);
        MPI_Comm survivors;
        if (record("shrink", TIMED(MPIX_Comm_shrink(comm, &survivors)), shrinks)) return;
        MPI_Comm_set_errhandler(comm = survivors, MPI_ERRORS_RETURN);
        after_go = 0;
    }
    record("finished", MPI_SUCCESS, size_of(comm));
}

static void warm_up(void) {
    bool is_seen;
    int code = leg("go", &is_seen);
    if (code) record("error", code, 0);
    announce_ready();
}

/* Waits for a collective while it exchanges messages with its neighbour, on the same node. It is too long for
 * datagrams, so it needs a connection. */
static void chatter(void) {
    enum { WORDS = 2048 };
    static int terms[WORDS], sums[WORDS];
    MPI_Request request;
    int done = 0, word = 0, is_waiting;
    int code = TIMED(MPI_Iallreduce(terms, sums, WORDS, MPI_INT, MPI_SUM, comm, &request));
    while (!code && !done) {
        MPI_Send(&word, 1, MPI_INT, process ^ 1, 0, comm);
        while (!MPI_Iprobe(process ^ 1, 0, comm, &is_waiting, MPI_STATUS_IGNORE) && is_waiting)
            MPI_Recv(&word, 1, MPI_INT, process ^ 1, 0, comm, MPI_STATUS_IGNORE);
        usleep(NAP_US);
        code = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    }
    record("outcome", code, 0);
}

/* Rank 1 serves any rank. The last sends it a request of several packets, and all then meet in a barrier. */
static void serve(void) {
    static int words[LEG_WORDS];
    int code = TIMED(MPI_SUCCESS), client = processes - 1;
    if (process == 1) {
        code = MPI_Recv(words, LEG_WORDS, MPI_INT, MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE);
        if (!code) code = MPI_Send(words, 1, MPI_INT, client, 0, comm);
    } else if (process == client) {
        code = MPI_Send(words, LEG_WORDS, MPI_INT, 1, 0, comm);
        if (!code) code = MPI_Recv(words, 1, MPI_INT, 1, 0, comm, MPI_STATUS_IGNORE);
    }
    if (record("outcome", code ? code : MPI_Barrier(comm), 0)) MPIX_Comm_revoke(comm);
}

/* Checked transposes of large blocks, until so many are made, or one fails and the group shrinks. With a count of 0
 * they go on until the test has applied its fault. The value is the longest, in milliseconds. */
static void transposes(int count) {
    int *sent = calloc(processes, BLOCK_WORDS * sizeof(int)), *received = calloc(processes, BLOCK_WORDS * sizeof(int));
    int code = MPI_SUCCESS, is_over = 0;
    double longest_s = 0;
    for (int round = 0; (count ? round < count : !is_over) && !code; round++) {
        for (int i = 0; i < processes * BLOCK_WORDS; i++) sent[i] = round + process + i;
        code = TIMED(MPI_Alltoall(sent, BLOCK_WORDS, MPI_INT, received, BLOCK_WORDS, MPI_INT, comm));
        for (int i = 0; i < processes * BLOCK_WORDS && !code; i++)
            if (received[i] != round + i / BLOCK_WORDS + process * BLOCK_WORDS + i % BLOCK_WORDS)
                record("wrong", code, i), exit(1);
        if (!count && !code) code = MPI_Allreduce(&(int){exists("go")}, &is_over, 1, MPI_INT, MPI_MAX, comm);
        if (now_s() - entry_s > longest_s) longest_s = now_s() - entry_s;
    }
    if (!record("outcome", code, 1000 * longest_s)) return;
    MPI_Comm survivors;
    code = TIMED(MPIX_Comm_shrink(comm, &survivors));
    record("shrink", code, code ? 0 : size_of(survivors));
}

/* For two hosts of two interfaces. Each rank of the first waits for a partner on the second, in a communicator of
 * their own. Even places on a host are on the first interface, and odd ones on the second.
 *
 *   places 0, 1   a receive. The partner computes first
 *   places 2, 3   a barrier. The partner computes first
 *   places 4, 5   a receive. The partner sends at once
 *   places 6, 7   a receive, from the partner in the other of these places, which computes first
 *
 * A partner computes for longer than any error may take. */
static void pairs(void) {
    int each = processes / 2, is_partner = process >= each, place = process % each, word = 0;
    MPI_Comm pair;
    MPI_Comm_split(comm, is_partner && place >= 6 ? place ^ 1 : place, 0, &pair);
    announce_ready();
    await("go");
    if (is_partner && place / 2 != 2) sleep(LATE_S);
    int code = TIMED(place / 2 == 1 ? MPI_Barrier(pair)
                     : is_partner   ? MPI_Ssend(&word, 1, MPI_INT, 0, 0, pair)
                                    : MPI_Recv(&word, 1, MPI_INT, 1, 0, pair, MPI_STATUS_IGNORE));
    record("outcome", code, 0);
}

/* So many barriers wait for the last rank, until the test ends the job. The value is how many failed. */
static void stall(int count) {
    MPI_Comm *copies = calloc(count, sizeof *copies);
    MPI_Request *requests = calloc(count, sizeof *requests);
    for (int i = 0; i < count; i++)
        if (MPI_Comm_dup(comm, &copies[i])) MPI_Abort(comm, 1);
    announce_ready();
    if (process == processes - 1) return;
    for (int i = 0; i < count; i++) MPI_Ibarrier(copies[i], &requests[i]);
    record("stalled", TIMED(MPI_SUCCESS), count);
    for (int i = 0, failed = 0; i < count; i++) {
        int code = MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
        if (code && !failed++) record("error", code, i);
    }
}

/* So many communicators shrink at once, and the last rank comes so late. The value is the least size, or 0 for an error. */
static void shrink_all(int count, int late_s) {
    MPI_Comm *copies = calloc(count, sizeof *copies), *shrunk = calloc(count, sizeof *shrunk);
    MPI_Request *requests = calloc(count, sizeof *requests);
    for (int i = 0; i < count; i++)
        if (MPI_Comm_dup(comm, &copies[i])) MPI_Abort(comm, 1);
    announce_ready();
    await("go");
    if (process == processes - 1) sleep(late_s);
    int code = TIMED(MPI_SUCCESS), least = processes;
    for (int i = 0; i < count && !code; i++) code = MPIX_Comm_ishrink(copies[i], &shrunk[i], &requests[i]);
    for (int i = 0; i < count && !code; i++) code = MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    for (int i = 0; i < count && !code; i++)
        if (size_of(shrunk[i]) < least) least = size_of(shrunk[i]);
    record("shrink", code, code ? 0 : least);
}

/* The others use up their descriptors, and wait for the last rank, which may do so too. Their connections are open already. */
static void wait_without_files(bool has_last_none) {
    struct rlimit limit = {MOST_FILES, MOST_FILES};
    bool is_last = process == processes - 1;
    if ((!is_last || has_last_none) && !setrlimit(RLIMIT_NOFILE, &limit))
        while (dup(log_file) >= 0) continue;
    if (is_last) sleep(LATE_S);
    bool is_seen;
    record("outcome", leg("go", &is_seen), 0);
}

static void step_for_ever(void) {
    announce_ready();
    record("stepping", TIMED(MPI_SUCCESS), 0);
    int code = MPI_SUCCESS;
    for (double least = process; !code;) code = MPI_Allreduce(MPI_IN_PLACE, &least, 1, MPI_DOUBLE, MPI_MIN, comm);
    record("error", code, 0);
}

/* On three nodes of two, rank 3 waits for rank 5, which computes. Neither has a connection to give up, and no process of
 * their nodes has a descriptor left. */
static void receive_without_files(int most_files) {
    enum { PER_NODE = 2, RECEIVER = 3, SENDER = 5 };
    struct rlimit limit = {most_files, most_files};
    if (process == RECEIVER) close(creat("ready", 0666));
    if (process >= PER_NODE && !setrlimit(RLIMIT_NOFILE, &limit))
        while (dup(log_file) >= 0) continue;
    if (process == RECEIVER) record("outcome", TIMED(MPI_Recv(NULL, 0, MPI_BYTE, SENDER, 0, comm, MPI_STATUS_IGNORE)), 0);
}

/* How long this thread has waited for a core since the last call. */
static double starved_s(void) {
    static double total_ns;
    double before_ns = total_ns;
    FILE *file = fopen("/proc/thread-self/schedstat", "r");
    if (!file) return 0;
    if (fscanf(file, "%*f %lf", &total_ns) != 1) abort();
    fclose(file);
    return (total_ns - before_ns) * 1e-9;
}

/* How many steps took as long as the kernel's timer for a lost packet. A wait for a core can make a step as long, and taking
 * that off can hide a stall. So the steps that hardly waited are also judged as they are, and stand for all. */
static int count_stalls(const double *took_s, const double *waited_s) {
    const double STALL_S = 0.15, CALM_S = 0.05;
    int sure = 0, calm = 0, calm_stalls = 0;
    for (int step = 1; step <= TIMED_STEPS; step++) {
        double wait_s = waited_s[step] + waited_s[step - 1];
        sure += took_s[step] - wait_s > STALL_S;
        calm += wait_s < CALM_S;
        calm_stalls += wait_s < CALM_S && took_s[step] > STALL_S;
    }
    int scaled = calm ? calm_stalls * TIMED_STEPS / calm : 0;
    return scaled > sure ? scaled : sure;
}

/* Checked steps, with or without a halo. Records how many stalled. */
static void steps(int count, bool has_halo) {
    static double took_s[TIMED_STEPS + 1], waited_s[TIMED_STEPS + 1];
    static long sent[HALO_WORDS], received[HALO_WORDS];
    int next = (process + 1) % processes, previous = (process + processes - 1) % processes, code = MPI_SUCCESS;
    for (long step = 0; step < count && !code; step++) {
        long own = sent[HALO_WORDS - 1] = step + process, sum;
        entry_s = now_s();
        if (has_halo)
            code = MPI_Sendrecv(sent, HALO_WORDS, MPI_LONG, next, 0, received, HALO_WORDS, MPI_LONG, previous, 0, comm,
                                MPI_STATUS_IGNORE);
        if (!code) code = MPI_Allreduce(&own, &sum, 1, MPI_LONG, MPI_SUM, comm);
        if (!code && has_halo && received[HALO_WORDS - 1] != step + previous) record("wrong", code, step);
        if (!code && sum != step * processes + processes * (processes - 1) / 2) record("wrong", code, step);
        if (step < TIMED_STEPS) took_s[step + 1] = now_s() - entry_s, waited_s[step + 1] = starved_s();
    }
    if (!code) code = MPI_Allreduce(MPI_IN_PLACE, waited_s, TIMED_STEPS + 1, MPI_DOUBLE, MPI_SUM, comm);
    record("outcome", code, count_stalls(took_s, waited_s));
}

int main(int argc, char **argv) {
    if (argc < 3 || chdir(argv[1])) return fputs("usage: trials DIRECTORY TRIAL [NUMBER]...\n", stderr), 2;
    const char *trial = argv[2];
    log_file = open("log", O_WRONLY | O_CREAT | O_APPEND, 0666);
    has_stock_buffers = true;
    MPI_Init(NULL, NULL);
    MPI_Comm_set_errhandler(comm = MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(comm, &process);
    processes = size_of(comm);
    record("joined", TIMED(MPI_SUCCESS), 0);

    if (!strcmp(trial, "stall")) {
        stall(atoi(argv[3]));
    } else if (!strcmp(trial, "shrink")) {
        shrink_all(atoi(argv[3]), atoi(argv[4]));
    } else if (!strcmp(trial, "no-files") || !strcmp(trial, "no-files-anywhere")) {
        warm_up();
        wait_without_files(!strcmp(trial, "no-files-anywhere"));
    } else if (!strcmp(trial, "no-files-or-connections")) {
        receive_without_files(MOST_FILES);
    } else if (!strcmp(trial, "lowered-limit")) {
        receive_without_files(atoi(argv[3]));
    } else if (!strcmp(trial, "step")) {
        step_for_ever();
    } else if (!strcmp(trial, "steps") || !strcmp(trial, "steps-with-halos")) {
        warm_up();
        await("go");
        steps(atoi(argv[3]), strcmp(trial, "steps"));
    } else if (!strcmp(trial, "pairs")) {
        pairs();
    } else if (!strcmp(trial, "transposes-until-go")) {
        /* Only so many of the first ranks take part. */
        if (argc > 3) processes = atoi(argv[3]);
        MPI_Comm_split(MPI_COMM_WORLD, process < processes, 0, &comm);
        if (process < processes) announce_ready(), transposes(0);
    } else if (!strcmp(trial, "transposes")) {
        announce_ready();
        transposes(atoi(argv[3]));
    } else {
        warm_up();
        /* All but `legs` compute while the fault is applied. */
        if (strcmp(trial, "legs")) await("go");
        (!strcmp(trial, "chatter") ? chatter : !strcmp(trial, "serve") ? serve : legs)();
    }
    /* The test ends the job: an exit would tell the others what they should find out for themselves. */
    record("done", TIMED(MPI_SUCCESS), 0);
    for (;;) pause();
}
