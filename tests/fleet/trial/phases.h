/* The phases. Each takes its numbers from the command line and leaves its figures, as rank 0 saw them. */
#pragma once

#include "memory.h"

enum { STEPS_PER_VOTE = 10, PINGS = 101, ANNOUNCEMENT_GAP_S = 10 };

static char figures[400];
static double launch_s, initialised_s, phase_began_s, announced_s;

#define FIGURES(...) snprintf(figures, sizeof figures, __VA_ARGS__)

static int ascending(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

static double quantile(double *values, int count, double share) {
    qsort(values, count, sizeof *values, ascending);
    return values[(int)ceil(share * count) - 1];
}

static bool time_is_up(double seconds) {
    return now_s() - phase_began_s > seconds;
}

/* A barrier that leaves the cores to those who work, even in a library that spins. */
static void doze_until_all_arrive(void) {
    MPI_Request request;
    CALL(MPI_Ibarrier(group.comm, &request));
    for (int done = 0; !done; usleep(50000)) CALL(MPI_Test(&request, &done, MPI_STATUS_IGNORE));
}

static void init_phase(const double *unused) {
    (void)unused;
    double last_s = reduced(launch_s, MPI_MAX), first_s = reduced(launch_s, MPI_MIN);
    double ready_s = reduced(initialised_s, MPI_MAX), going_s = reduced(phase_began_s, MPI_MAX);
    FIGURES("after_last_launch_s=%.2f first_collective_s=%.2f launches_spread_s=%.2f", ready_s - last_s,
            going_s - ready_s, last_s - first_s);
}

/* Rank 0 sends the words to the last rank, which answers with one. */
static double round_trip_s(uint64_t *words, int count) {
    int peer = group.size - 1 - group.rank;
    double began_s = now_s();
    if (!group.rank) CALL(MPI_Send(words, count, MPI_UINT64_T, peer, LINK_TAG, group.comm));
    CALL(MPI_Recv(words, count, MPI_UINT64_T, peer, LINK_TAG, group.comm, MPI_STATUS_IGNORE));
    if (group.rank) CALL(MPI_Send(words, 1, MPI_UINT64_T, peer, LINK_TAG, group.comm));
    return now_s() - began_s;
}

static void link_phase(const double *numbers) {
    int count = numbers[0] / 8;
    if (group.size > 1 && (group.rank == 0 || group.rank == group.size - 1)) {
        uint64_t *words = hold_buffer(count);
        double first_s = round_trip_s(words, 1), trips_s[PINGS];
        for (int i = 0; i < PINGS; i++) trips_s[i] = round_trip_s(words, 1);
        double bulk_s = fmin(round_trip_s(words, count), round_trip_s(words, count));
        FIGURES("hop_us=%.1f first_trip_ms=%.1f one_stream_mbit=%.0f", quantile(trips_s, PINGS, .5) * 5e5,
                first_s * 1e3, count * 64e-6 / bulk_s);
    }
    doze_until_all_arrive();
}

static void steps_phase(const double *numbers) {
    int wanted = numbers[0], count = 0;
    double *took_s = (double *)hold_buffer(wanted), total_s = 0;
    do {
        /* Votes grow rarer: they add little to fast steps, and soon end slow ones. */
        for (int batch = 2 + count / 4; batch-- && count < wanted;) {
            step();
            total_s += took_s[count++] = call.exit_s - call.entry_s;
        }
    } while (count < wanted && !anybody(time_is_up(numbers[1])));
    FIGURES("count=%d mean_us=%.1f p50_us=%.1f p99_us=%.1f max_us=%.1f", count, total_s / count * 1e6,
            quantile(took_s, count, .5) * 1e6, quantile(took_s, count, .99) * 1e6,
            quantile(took_s, count, 1) * 1e6);
}

static void sum_phase(const double *unused) {
    (void)unused;
    int telling = 0;
    sum(SUM_COUNT);
    for (int i = 0; i < SUM_COUNT && !group.rank; i++) {
        double in_a_row = 0;
        for (int rank = 0; rank < group.size; rank++) in_a_row += addend(rank, i);
        telling += in_a_row != group.reference[i];
    }
    sum(1);
    FIGURES("reference=%a order_sensitive=%d/%d one_double_us=%.1f", group.reference[0], telling, SUM_COUNT,
            (call.exit_s - call.entry_s) * 1e6);
}

static void transpose_phase(const double *numbers) {
    struct transpose t = prepare_transpose(numbers[0]);
    COLLECTIVE(MPI_Barrier(group.comm));
    run_transpose(t);
    sample_private_kib();
    double took_s = reduced(call.exit_s - call.entry_s, MPI_MAX);
    check_transpose(t);
    FIGURES("bytes_a_rank=%zu took_s=%.3f", buffer.bytes / 2, took_s);
}

/* One checked transpose, with steps during it until the phase is this old. */
static void overlap(size_t bytes, double seconds) {
    struct transpose t = prepare_transpose(bytes);
    int count = t.block_words, done = 0, steps = 0;
    COLLECTIVE(MPI_Barrier(group.comm));
    double began_s = now_s(), slowest_s = 0;
    CALL(MPI_Ialltoall(t.out, count, MPI_UINT64_T, t.in, count, MPI_UINT64_T, group.comm, &transposing));
    transposing_since_s = call.entry_s;
    if (!group.rank && call.entry_s > announced_s + ANNOUNCEMENT_GAP_S)
        printf("%.3f transposing epoch=%d ranks=%d\n", announced_s = call.entry_s, group.epoch, group.size);
    do {
        for (int i = 0; i < STEPS_PER_VOTE; i++, steps++) {
            step();
            slowest_s = fmax(slowest_s, call.exit_s - call.entry_s);
        }
        sample_private_kib();
        CALL(MPI_Test(&transposing, &done, MPI_STATUS_IGNORE));
        if (done) transposing_since_s = 0;
    } while (anybody(!done && !time_is_up(seconds)));
    double stepped_s = now_s() - began_s;
    CALL(MPI_Wait(&transposing, MPI_STATUS_IGNORE));
    transposing_since_s = 0;
    double took_s = reduced(now_s() - began_s, MPI_MAX);
    check_transpose(t);
    FIGURES("bytes_a_rank=%zu took_s=%.3f steps=%d steps_a_second=%.1f slowest_step_ms=%.1f", buffer.bytes / 2,
            took_s, steps, steps / stepped_s, slowest_s * 1e3);
}

static void overlap_phase(const double *numbers) {
    overlap(numbers[0], numbers[1]);
}

/* Entered again after each shrink. It ends only after a whole transpose, so the last group is checked too. */
static void overlaps_phase(const double *numbers) {
    do overlap(numbers[0], INFINITY);
    while (!anybody(time_is_up(numbers[1]) || (numbers[2] && group.epoch >= numbers[2])));
}

/* The squarest grid of the group's ranks, row by row. It wraps round, and for a prime size it is a ring. */
struct grid {
    int rows, columns, row, column;
};

static struct grid grid_of_group(void) {
    int columns = sqrt(group.size);
    while (group.size % columns) columns--;
    return (struct grid){group.size / columns, columns, group.rank / columns, group.rank % columns};
}

/* Sides 0 and 1 face each other, as do 2 and 3. */
static int neighbour(struct grid grid, int side) {
    int row = grid.row + (side == 1) - (side == 0), column = grid.column + (side == 3) - (side == 2);
    return (row + grid.rows) % grid.rows * grid.columns + (column + grid.columns) % grid.columns;
}

static void exchange_halos(struct grid grid, int words, int round) {
    uint64_t *out = hold_buffer(2 * SIDES * words), *in = out + SIDES * words;
    for (int side = 0; side < SIDES; side++) {
        int peer = neighbour(grid, side);
        fill(out + side * words, words, message_key(group.rank, round * SIDES + side));
        CALL(MPI_Irecv(in + side * words, words, MPI_UINT64_T, peer, GRID_TAG + (side ^ 1), group.comm,
                       new_request()));
        CALL(MPI_Isend(out + side * words, words, MPI_UINT64_T, peer, GRID_TAG + side, group.comm,
                       new_request()));
    }
    wait_for_pending();
    for (int side = 0; side < SIDES; side++) {
        uint64_t key = message_key(neighbour(grid, side), round * SIDES + (side ^ 1));
        check(is_filled(in + side * words, words, key), "message");
    }
}

static void halos_phase(const double *numbers) {
    struct grid grid = grid_of_group();
    int wanted = numbers[0], words = (numbers[1] + 7) / 8, rounds = 0;
    double first_s = 0, total_s = 0;
    do {
        for (int batch = 1 + rounds / 4; batch-- && rounds < wanted; rounds++) {
            double began_s = now_s();
            exchange_halos(grid, words, rounds);
            *(rounds ? &total_s : &first_s) += now_s() - began_s;
        }
    } while (rounds < wanted && !anybody(time_is_up(numbers[2])));
    first_s = reduced(first_s, MPI_MAX);
    total_s = reduced(total_s, MPI_MAX);
    FIGURES("grid=%dx%d bytes_a_side=%d rounds=%d first_ms=%.1f later_mean_ms=%.2f", grid.rows, grid.columns,
            words * 8, rounds, first_s * 1e3, total_s / fmax(rounds - 1, 1) * 1e3);
}

/* Splits off this rank's row or column, in which it has this place. Returns how long the slowest took. */
static double split_line(MPI_Comm *line, int colour, int place, int length) {
    int rank, size;
    COLLECTIVE(MPI_Comm_split(group.comm, colour, place, line));
    double took_s = call.exit_s - call.entry_s;
    MPI_Comm_rank(*line, &rank);
    MPI_Comm_size(*line, &size);
    check(rank == place && size == length, "split");
    return reduced(took_s, MPI_MAX);
}

/* Each line has data of its own, so a block that strays into another is noticed. */
static double transpose_line(MPI_Comm line, int colour, int place, int length, size_t bytes) {
    struct transpose t = prepare_transpose_among(place, length, mix(fresh_key(), colour), bytes);
    COLLECTIVE(MPI_Barrier(group.comm));
    CALL(MPI_Alltoall(t.out, t.block_words, MPI_UINT64_T, t.in, t.block_words, MPI_UINT64_T, line));
    sample_private_kib();
    double took_s = reduced(call.exit_s - call.entry_s, MPI_MAX);
    check_transpose(t);
    return took_s;
}

static void pencils_phase(const double *numbers) {
    struct grid grid = grid_of_group();
    double splits_s = split_line(&lines[0], grid.row, grid.column, grid.columns);
    splits_s += split_line(&lines[1], grid.column, grid.row, grid.rows);
    double rows_s = transpose_line(lines[0], grid.row, grid.column, grid.columns, numbers[0]);
    double columns_s = transpose_line(lines[1], grid.column, grid.row, grid.rows, numbers[0]);
    for (int i = 0; i < 2; i++) MPI_Comm_free(&lines[i]);
    FIGURES("grid=%dx%d bytes_a_rank=%zu two_splits_s=%.3f rows_s=%.3f columns_s=%.3f", grid.rows,
            grid.columns, buffer.bytes / 2, splits_s, rows_s, columns_s);
}

static void receive_flood(uint32_t each, int words) {
    uint64_t *message = hold_buffer(words + group.size), *next = message + words;
    int count, more;
    MPI_Status status;
    sleep(2);
    sample_private_kib();
    double began_s = now_s();
    long total = (long)each * (group.size - 1);
    for (long i = 0; i < total; i++) {
        CALL(MPI_Recv(message, words, MPI_UINT64_T, MPI_ANY_SOURCE, FLOOD_TAG, group.comm, &status));
        MPI_Get_count(&status, MPI_UINT64_T, &count);
        uint64_t key = message_key(status.MPI_SOURCE, next[status.MPI_SOURCE]++);
        check(count == words && is_filled(message, words, key), "message");
        if (i % 256 == 0) sample_private_kib();
    }
    FIGURES("senders=%d messages=%ld bytes=%d took_s=%.3f", group.size - 1, total, words * 8,
            now_s() - began_s);
    for (int rank = 1; rank < group.size; rank++) check(next[rank] == each, "message");
    CALL(MPI_Iprobe(MPI_ANY_SOURCE, FLOOD_TAG, group.comm, &more, MPI_STATUS_IGNORE));
    check(!more, "message");
}

static void flood_phase(const double *numbers) {
    int each = numbers[0], words = numbers[1] / 8, sends = group.rank ? each : 0;
    uint64_t *messages = hold_buffer((size_t)sends * words + 1);
    for (int i = 0; i < sends; i++, messages += words) {
        fill(messages, words, message_key(group.rank, i));
        CALL(MPI_Isend(messages, words, MPI_UINT64_T, 0, FLOOD_TAG, group.comm, new_request()));
    }
    COLLECTIVE(MPI_Barrier(group.comm));
    if (!group.rank) {
        release_buffer();
        receive_flood(each, words);
    }
    wait_for_pending();
    doze_until_all_arrive();
}

/* Entered again after each shrink. */
static void endure_phase(const double *numbers) {
    int rounds = 0;
    if (!group.rank) printf("%.3f enduring epoch=%d ranks=%d\n", now_s(), group.epoch, group.size);
    do {
        for (int i = 0; i < STEPS_PER_VOTE; i++) step();
        sum(rounds++ % 2 ? 1 : SUM_COUNT);
        halo();
        if (numbers[1]) {
            struct transpose t = prepare_transpose(numbers[1]);
            run_transpose(t);
            check_transpose(t);
        }
    } while (!anybody(time_is_up(numbers[0]) || (numbers[2] && group.epoch >= numbers[2])));
    FIGURES("epoch=%d rounds_in_it=%d", group.epoch, rounds);
}
