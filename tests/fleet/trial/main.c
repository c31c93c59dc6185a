/* trial DIRECTORY PHASE...: runs the phases in order, through any failures. See ../README.md. */
#define _GNU_SOURCE
#include "phases.h"
#include <signal.h>

/* Other libraries lack these, and must still load the program. */
#pragma weak MPIX_Comm_revoke
#pragma weak MPIX_Comm_shrink

/* A job that shrinks more often than this is going round in circles, and its record would grow without end. */
enum { MOST_SHRINKS = 12, DEFAULT_LIMIT_S = 120 };

struct phase {
    const char *name;
    void (*run)(const double *numbers);
    double numbers[3], limit_s;
};

static const struct {
    const char *name;
    void (*run)(const double *numbers);
    double numbers[3];
} DEFAULTS[] = {
    {"limit", NULL, {DEFAULT_LIMIT_S}},
    {"init", init_phase, {0}},
    {"link", link_phase, {16 << 20}},
    {"steps", steps_phase, {1000, 60}},
    {"sum", sum_phase, {0}},
    {"transpose", transpose_phase, {1 << 20}},
    {"overlap", overlap_phase, {1 << 20, 60}},
    {"overlaps", overlaps_phase, {1 << 20, 60, 0}},
    {"halos", halos_phase, {100, 4096, 20}},
    {"pencils", pencils_phase, {1 << 20}},
    {"flood", flood_phase, {4, 256}},
    {"endure", endure_phase, {60, 0, 0}},
};

static struct phase *phases;
static int phase_count, current;

/* NAME or NAME=NUMBER,NUMBER..., where a number may end in K or M. */
static struct phase parse_phase(char *text) {
    size_t length = strcspn(text, "=");
    for (size_t known = 0; known < sizeof DEFAULTS / sizeof *DEFAULTS; known++) {
        struct phase phase = {.name = DEFAULTS[known].name, .run = DEFAULTS[known].run};
        memcpy(phase.numbers, DEFAULTS[known].numbers, sizeof phase.numbers);
        if (strlen(phase.name) != length || strncmp(phase.name, text, length)) continue;
        char *rest = text + length;
        for (int i = 0; i < 3 && *rest == (i ? ',' : '='); i++) {
            phase.numbers[i] = strtod(rest + 1, &rest);
            if (*rest == 'K' || *rest == 'M') phase.numbers[i] *= *rest++ == 'K' ? 1 << 10 : 1 << 20;
        }
        if (!*rest) return phase;
    }
    fprintf(stderr, "trial: %s is not a phase\n", text);
    exit(2);
}

/* Those that are taken up again after a shrink last for their seconds by design. */
static double planned_s(const struct phase *phase) {
    return phase->run == endure_phase ? phase->numbers[0] : phase->run == overlaps_phase ? phase->numbers[1] : 0;
}

static bool is_resumed(const struct phase *phase) {
    return phase->run == endure_phase || phase->run == overlaps_phase;
}

/* Also a signal handler, since no limit may depend on the library under test. */
static void give_up(int signal) {
    const char *phase = current < phase_count ? phases[current].name : "end";
    const char *inside = !signal ? "too_many_shrinks" : call.text ? call.text : "no_call";
    record("overdue %d %d %s %.*s", process, group.epoch, phase, (int)strcspn(inside, "("), inside);
    _exit(3);
}

static void adopt(MPI_Comm comm, int epoch) {
    group = (struct group){.comm = comm, .epoch = epoch};
    slot->entered = slot->sent = 0;
    slot->epoch = epoch;
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Comm_rank(comm, &group.rank);
    MPI_Comm_size(comm, &group.size);
    record("group %d %d %d %d %.3f", process, epoch, group.rank, group.size, now_s());
    announced_s = 0;
}

static void take_roll(void) {
    uint32_t members = mix(process, group.rank);
    COLLECTIVE(MPI_Allreduce(MPI_IN_PLACE, &members, 1, MPI_UINT32_T, MPI_SUM, group.comm));
    group.members = members;
    step();
    record("going %d %d %.3f", process, group.epoch, call.exit_s);
}

static void record_tally(void) {
    record("tally %d %d %u %u %u %u %x %x %x", process, group.epoch, slot->entered, group.completed,
           slot->sent, group.received, group.members, group.results, group.sum);
}

static void record_error(const char *event, int code, double entry_s, double exit_s) {
    char text[MPI_MAX_ERROR_STRING];
    int class, length;
    MPI_Error_class(code, &class);
    MPI_Error_string(code, text, &length);
    for (char *end; (end = strchr(text, '\n'));) *end = ' ';
    record("%s %d %d %.3f %.3f %d %x %d", event, process, group.epoch, entry_s, exit_s - entry_s, class,
           record_text(text), call.collective);
    if (!group.rank) printf("%.3f %s after %.2f s: %s\n", exit_s, event, exit_s - entry_s, text);
}

static void try_closed_group(void) {
    double entry_s = now_s();
    int code = MPI_Barrier(group.comm);
    record("retry %d %d %d %.3f", process, group.epoch, code != MPI_SUCCESS, now_s() - entry_s);
}

static void revoke_all(void) {
    call.text = "MPIX_Comm_revoke";
    for (int i = 0; i < 2; i++) {
        if (lines[i] == MPI_COMM_NULL) continue;
        MPIX_Comm_revoke(lines[i]);
        MPI_Comm_free(&lines[i]);
        /* The error may have been a line's, which leaves the group open. */
        MPIX_Comm_revoke(group.comm);
    }
    try_closed_group();
    MPIX_Comm_revoke(group.comm);
    MPI_Wait(&transposing, MPI_STATUS_IGNORE);
    transposing = MPI_REQUEST_NULL;
    transposing_since_s = 0;
    while (pending_count) MPI_Wait(&pending[--pending_count], MPI_STATUS_IGNORE);
}

/* Returns whether this rank is in the new group. */
static bool recover(void) {
    record_error("error", call.code, call.entry_s, call.exit_s);
    record_tally();
    if (transposing_since_s) record("transposing %d %d %.3f", process, group.epoch, transposing_since_s);
    if (!MPIX_Comm_shrink) MPI_Abort(MPI_COMM_WORLD, 1);
    if (group.epoch == MOST_SHRINKS) give_up(0);
    revoke_all();
    MPI_Comm survivors;
    double entry_s = now_s();
    call.text = "MPIX_Comm_shrink";
    int code = MPIX_Comm_shrink(group.comm, &survivors);
    record("shrink %d %d %.3f %.3f", process, group.epoch, entry_s, now_s() - entry_s);
    if (code != MPI_SUCCESS) {
        record_error("refused", code, entry_s, now_s());
        try_closed_group();
        return false;
    }
    if (group.epoch) MPI_Comm_free(&group.comm);
    adopt(survivors, group.epoch + 1);
    return true;
}

/* An error can find ranks in neighbouring phases. They take the later, and give it up unless it is resumed. */
static void resume(void) {
    int latest = reduced(current, MPI_MAX);
    if (latest != current) phase_began_s = 0;
    current = latest;
    if (is_resumed(&phases[current])) return;
    if (!group.rank) record("abandoned %s", phases[current].name);
    phase_began_s = 0;
    current++;
}

static void run_phase(const struct phase *phase) {
    char memory[200], line[800];
    if (!phase_began_s) {
        phase_began_s = now_s();
        alarm(planned_s(phase) + phase->limit_s);
    }
    int wrong_before = wrong_results;
    phase->run(phase->numbers);
    describe_memory(memory, sizeof memory);
    bool wrong = anybody(wrong_results > wrong_before);
    snprintf(line, sizeof line, "%.3f %s %s ranks=%d %s | %s", now_s(), phase->name, wrong ? "WRONG" : "exact",
             group.size, figures, memory);
    phase_began_s = 0;
    if (group.rank) return;
    record("phase %s", line);
    puts(line);
}

static void run_phases(void) {
    if (setjmp(on_error)) {
        if (!recover()) return;
    }
    take_roll();
    if (group.epoch) resume();
    for (; current < phase_count; current++) run_phase(&phases[current]);
    record_tally();
}

int main(int argc, char **argv) {
    if (argc < 3) return fputs("usage: trial DIRECTORY PHASE...\n", stderr), 2;
    launch_s = getenv("TRIAL_LAUNCH_S") ? atof(getenv("TRIAL_LAUNCH_S")) : now_s();
    setvbuf(stdout, NULL, _IOLBF, 0);
    directory = argv[1];
    phases = calloc(argc, sizeof *phases);
    double limit_s = DEFAULT_LIMIT_S;
    for (int i = 2; i < argc; i++) {
        struct phase phase = parse_phase(argv[i]);
        if (!phase.run) limit_s = phase.numbers[0];
        phase.limit_s = limit_s;
        if (phase.run) phases[phase_count++] = phase;
    }

    /* There is no record yet, so an overdue start just dies of the signal. */
    alarm(phase_count ? phases[0].limit_s : limit_s);
    MPI_Init(NULL, NULL);
    initialised_s = now_s();
    char node[MPI_MAX_PROCESSOR_NAME];
    int length;
    MPI_Get_processor_name(node, &length);
    MPI_Comm_rank(MPI_COMM_WORLD, &process);
    begin_record(process, node);
    record("init %d %s %.3f", process, node, initialised_s);
    signal(SIGALRM, give_up);
    adopt(MPI_COMM_WORLD, 0);
    run_phases();
    alarm(limit_s);
    call.text = "MPI_Finalize";
    MPI_Finalize();
    record("done %d", process);
    return wrong_results != 0;
}
