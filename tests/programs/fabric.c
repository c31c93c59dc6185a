/* What RDMA could break: the main job through faults, late transfers, signal handlers, children and memory. */
#include "trial.h"

#include <signal.h>
#include <sys/socket.h>
#include <sys/wait.h>

enum { BLOCK_BYTES = 400000, HALO_BYTES = 20000, STEPS_PER_LEG = 10, CALM_LEGS = 3, POISON = 0xbad, ERROR_S = 10 };

enum { SETTLING_S = 3 };

typedef struct {
    Trial transpose, step;
    char *halo_in, *halo_out;
} Leg;

static uint64_t digest;
static double cued_s;

static int take_step(MPI_Comm comm, Leg *leg, uint64_t seed) {
    int me = leg->transpose.rank, ranks = leg->transpose.size, from = (me + ranks - ranks / 2) % ranks;
    fill(leg->halo_out, HALO_BYTES, mix(seed, me));
    int code = MPI_Sendrecv(leg->halo_out, HALO_BYTES, MPI_BYTE, (me + ranks / 2) % ranks, 0, leg->halo_in, HALO_BYTES,
                            MPI_BYTE, from, 0, comm, MPI_STATUS_IGNORE);
    if (code)
        return code;
    CHECK(is_filled(leg->halo_in, HALO_BYTES, mix(seed, from)), "a wrong halo");
    leg->step = (Trial){.collective = ALLREDUCE, .comm = comm, .bytes = sizeof(double), .seed = seed};
    prepare(&leg->step);
    if ((code = call(&leg->step)))
        return code;
    digest = mix(digest, *(uint64_t *)leg->step.output);
    finish(&leg->step);
    return MPI_SUCCESS;
}

/* Gives the last rank a shell. Its fault comes after `cued_s`, since the barrier holds it until all have read their clocks. */
static FILE *cue_fault(MPI_Comm comm) {
    FILE *shell = rank == size - 1 ? popen("exec sh", "w") : NULL;
    MPI_Barrier(comm);
    cued_s = MPI_Wtime();
    MPI_Barrier(comm);
    return shell;
}

/* Checked steps beside a checked transpose. Once that has begun, the last rank runs `command`. Returns the first error. */
static int run_leg(MPI_Comm comm, Leg *leg, uint64_t seed, const char *command) {
    leg->transpose =
        (Trial){.collective = ALLTOALL, .comm = comm, .bytes = BLOCK_BYTES, .nonblocking = true, .seed = seed};
    leg->halo_in = guarded(HALO_BYTES), leg->halo_out = guarded(HALO_BYTES);
    prepare(&leg->transpose);
    FILE *shell = command ? cue_fault(comm) : NULL;
    int code = call(&leg->transpose);
    if (shell)
        CHECK(fputs(command, shell) >= 0 && pclose(shell) == 0, "%s", command);
    for (int step = 0; step < STEPS_PER_LEG && !code; step++)
        code = take_step(comm, leg, mix(seed, step));
    if (code)
        MPIX_Comm_revoke(comm);
    int waited = MPI_Wait(&leg->transpose.request, MPI_STATUS_IGNORE);
    if (code || waited)
        return code ? code : waited;
    finish(&leg->transpose);
    release(leg->halo_in, HALO_BYTES), release(leg->halo_out, HALO_BYTES);
    return MPI_SUCCESS;
}

static void check_success(int code) {
    char text[MPI_MAX_ERROR_STRING];
    MPI_Error_string(code, text, &(int){0});
    CHECK(!code, "%s", text);
}

static void run_calm_legs(MPI_Comm comm, const char *command) {
    for (int number = 0; number < CALM_LEGS; number++)
        check_success(run_leg(comm, &(Leg){0}, number, number == 1 ? command : NULL));
}

/* The shell command in FAULT, if there is one, must cost only time. */
static void main_job(void) {
    run_calm_legs(WORLD, getenv("FAULT"));
    if (rank == 0)
        fprintf(stderr, "digest %016llx\n", (unsigned long long)digest);
}

/* Checked transposes of `argument` bytes a pair, with a step after each. */
static void transposes(void) {
    for (int number = 0; number < CALM_LEGS; number++) {
        attempt((Trial){.collective = ALLTOALL, .comm = WORLD, .bytes = argument, .seed = number});
        attempt((Trial){.collective = ALLREDUCE, .comm = WORLD, .bytes = sizeof(double), .seed = number});
    }
}

/* Prints the variables of libfabric and its libraries that a child inherits. */
static void variables(void) {
    CHECK(system("env | grep -E '^(FI|RDMAV|HFI|IPATH)_' >&2; true") == 0, "no shell");
}

static void poison(Leg *leg) {
    fill(leg->transpose.input, leg->transpose.input_bytes, POISON);
    fill(leg->transpose.output, leg->transpose.output_bytes, POISON);
    fill(leg->halo_in, HALO_BYTES, POISON);
}

static void check_poison(Leg *leg) {
    CHECK(is_filled(leg->transpose.input, leg->transpose.input_bytes, POISON) &&
              is_filled(leg->transpose.output, leg->transpose.output_bytes, POISON) &&
              is_filled(leg->halo_in, HALO_BYTES, POISON),
          "a buffer was written after its call had failed");
}

/* The shell command in FAULT must give errors in time, and then `argument` survivors go on. */
static void recovers(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    run_calm_legs(WORLD, NULL);
    Leg leg;
    CHECK(run_leg(WORLD, &leg, CALM_LEGS, getenv("FAULT")), "the fault gave no error");
    double error_s = MPI_Wtime() - cued_s;
    poison(&leg);
    MPI_Comm survivors;
    if (MPIX_Comm_shrink(WORLD, &survivors)) {
        check_poison(&leg);
        fprintf(stderr, "rank %d had its error after %.1f s, and cannot go on\n", rank, error_s);
        _exit(EXIT_FAILURE);
    }
    fprintf(stderr, "rank %d had its error after %.1f s\n", rank, error_s);
    CHECK(error_s <= ERROR_S, "the error was late");
    MPI_Comm_rank(survivors, &rank);
    MPI_Comm_size(survivors, &size);
    CHECK(size == argument, "%lld ranks should have survived", argument);
    run_calm_legs(survivors, NULL);
    check_poison(&leg);
}

/* The last rank dies, and the job goes on with the process that its launcher starts in its place. */
static void rebuilds(void) {
    MPI_Comm comm = WORLD;
    int is_replacement;
    MPIX_Is_replacement(&is_replacement);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (!is_replacement) {
        CHECK(run_leg(WORLD, &(Leg){0}, 0, "kill -KILL $PPID"), "the fault gave no error");
        /* That process may have yet to join. */
        while (MPIX_Comm_rebuild(WORLD, &comm))
            usleep(100000);
    }
    run_calm_legs(comm, NULL);
}

/* Everybody lives, so all that was in flight at a revocation arrives afterwards. */
static void poisoned_buffers(void) {
    int errors = 0;
    for (int round = 0; round < argument; round++) {
        MPI_Comm comm;
        MPI_Comm_dup(WORLD, &comm);
        MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
        Leg leg = {.halo_in = guarded(HALO_BYTES)};
        leg.transpose = (Trial){.collective = ALLTOALL, .comm = comm, .bytes = 10 * BLOCK_BYTES, .nonblocking = true};
        prepare(&leg.transpose);
        /* Rank 0 revokes once the last rank's block has begun to arrive. */
        volatile uint64_t *watched = (uint64_t *)(leg.transpose.output + (size - 1) * leg.transpose.bytes);
        uint64_t unwritten = *watched;
        MPI_Barrier(WORLD);
        int code = call(&leg.transpose);
        while (rank == 0 && *watched == unwritten)
            check_success(MPI_Test(&leg.transpose.request, &(int){0}, MPI_STATUS_IGNORE));
        if (rank == 0)
            MPIX_Comm_revoke(comm);
        errors += MPI_Wait(&leg.transpose.request, MPI_STATUS_IGNORE) || code;
        poison(&leg);
        attempt((Trial){.collective = ALLTOALL, .comm = WORLD, .bytes = BLOCK_BYTES, .seed = round});
        check_poison(&leg);
        release(leg.transpose.input, leg.transpose.input_bytes);
        release(leg.transpose.output, leg.transpose.output_bytes);
        MPI_Comm_free(&comm);
    }
    MPI_Allreduce(MPI_IN_PLACE, &errors, 1, MPI_INT, MPI_SUM, WORLD);
    CHECK(errors > 0, "no transpose was cut short");
}

static struct sigaction actions_before[SIGSYS + 1];

static void ignore(int number) {
    (void)number;
}

/* Prints the signals whose handlers MPI_Init has changed. */
static void changed_handlers(void) {
    for (int number = 1; number <= SIGSYS && rank == 0; number++) {
        struct sigaction action;
        sigaction(number, NULL, &action);
        if (action.sa_handler != actions_before[number].sa_handler)
            fprintf(stderr, "%s\n", strsignal(number));
    }
}

static void children(void) {
    for (int round = 0; round < argument; round++) {
        Trial transpose = {.collective = ALLTOALL, .comm = WORLD, .bytes = BLOCK_BYTES, .nonblocking = true, .seed = round};
        begin(&transpose);
        pid_t child = fork();
        if (child == 0) {
            check_input_is_unchanged(&transpose);
            exit(7);
        }
        CHECK(system("true") == 0, "no shell");
        finish(&transpose);
        int status;
        CHECK(waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) == 7, "status %d", status);
    }
    run_calm_legs(WORLD, "true");
}

/* Rank 0 trades short and long messages with all others at once. */
static void trade_with_all(void) {
    for (int bytes = 8; bytes <= 1 << 18; bytes *= 8) {
        char *data = guarded(bytes);
        MPI_Request sends[size];
        for (int peer = 1; peer < size && rank == 0; peer++)
            MPI_Isend(data, bytes, MPI_BYTE, peer, 0, WORLD, &sends[peer - 1]);
        MPI_Waitall(rank == 0 ? size - 1 : 0, sends, MPI_STATUSES_IGNORE);
        for (int count = rank == 0 ? size - 1 : 1; count > 0; count--)
            MPI_Recv(data, bytes, MPI_BYTE, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
        if (rank > 0)
            MPI_Send(data, bytes, MPI_BYTE, 0, 0, WORLD);
        release(data, bytes);
    }
}

/* Prints rank 0's memory straight after its trades, and once idle buffers have been given back. RssAnon includes VmPin. */
static void memory(void) {
    trade_with_all();
    const char *command = "echo $(grep -E 'RssAnon|VmPin' /proc/$PPID/status) >&2";
    if (rank == 0) {
        CHECK(system(command) == 0, "no figures");
        for (double end_s = MPI_Wtime() + SETTLING_S; MPI_Wtime() < end_s; usleep(10000))
            MPI_Iprobe(MPI_ANY_SOURCE, 0, WORLD, &(int){0}, MPI_STATUS_IGNORE);
        CHECK(system(command) == 0, "no figures");
    }
    /* The peers keep their connections until now. */
    MPI_Barrier(WORLD);
}

/* However many peers it has, the program can still open a quarter of its limit on files. */
static void spare_files(void) {
    trade_with_all();
    long count = rank == 0 ? sysconf(_SC_OPEN_MAX) / 4 : 1;
    int files[count];
    for (long i = 0; i < count; i++)
        CHECK((files[i] = dup(STDERR_FILENO)) >= 0, "only %ld files could be opened", i);
    for (long i = 0; i < count; i++)
        close(files[i]);
    MPI_Barrier(WORLD);
}

/* Only short messages follow one that takes two of libfabric's. The flaw notes a message in stage 1, and repeats it in stage 2. */
static void one_halo(void) {
    static char halo[HALO_BYTES];
    *getenv("STAGE") = '1';
    MPI_Barrier(WORLD);
    MPI_Sendrecv_replace(halo, HALO_BYTES, MPI_BYTE, 1 - rank, 0, 1 - rank, 0, WORLD, MPI_STATUS_IGNORE);
    *getenv("STAGE") = '2';
    for (int i = 0; i < 10; i++)
        MPI_Barrier(WORLD);
}

/* No connection is on a number that a program may take for its own. */
static void high_connections(void) {
    trade_with_all();
    for (int number = 3; number < 256; number++) {
        struct sockaddr peer;
        CHECK(getpeername(number, &peer, &(socklen_t){sizeof peer}) || peer.sa_family != AF_INET, "%d is one", number);
    }
    MPI_Barrier(WORLD);
}

int main(int argc, char **argv) {
    signal(SIGINT, ignore);
    for (int number = 1; number <= SIGSYS; number++)
        sigaction(number, NULL, &actions_before[number]);
    const Case cases[] = {CASE(main_job),         CASE(recovers), CASE(poisoned_buffers),
                          CASE(changed_handlers), CASE(children), CASE(memory), CASE(spare_files), CASE(one_halo), CASE(high_connections),
                          CASE(transposes),       CASE(variables), CASE(rebuilds)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
