#include "meter.h"

#include <math.h>
#include <stdio.h>

static const double FIRST_BUCKET_S = 1e-8;
static const double BUCKET_RATIO = 1.02;

void meter_allreduce(Meter *meter, Phase phase, double seconds) {
    double bucket = ceil(log(fmax(seconds / FIRST_BUCKET_S, 1)) / log(BUCKET_RATIO));
    meter->sum.allreduces[phase][(int)fmin(bucket, BUCKETS - 1)]++;
    meter->longest.allreduce_s[phase] = fmax(meter->longest.allreduce_s[phase], seconds);
}

void meter_transpose(Meter *meter, double seconds) {
    meter->sum.transposes++;
    meter->sum.transpose_s += seconds;
    meter->longest.transpose_s = fmax(meter->longest.transpose_s, seconds);
}

void meter_gather(const Meter *meter, Meter *total, MPI_Comm comm) {
    int sums = sizeof meter->sum / sizeof(double), maxima = sizeof meter->longest / sizeof(double);
    MPI_Reduce(&meter->sum, &total->sum, sums, MPI_DOUBLE, MPI_SUM, 0, comm);
    MPI_Reduce(&meter->longest, &total->longest, maxima, MPI_DOUBLE, MPI_MAX, 0, comm);
}

/* There is one allreduce a step, so this counts steps too. */
static double calls_in(const Meter *meter, Phase phase) {
    double calls = 0;
    for (int bucket = 0; bucket < BUCKETS; bucket++)
        calls += meter->sum.allreduces[phase][bucket];
    return calls;
}

static double percentile_s(const Meter *meter, Phase phase, double percent) {
    double wanted = calls_in(meter, phase) * percent / 100, seen = 0;
    int bucket = 0;
    while ((seen += meter->sum.allreduces[phase][bucket]) < wanted)
        bucket++;
    return fmin(FIRST_BUCKET_S * pow(BUCKET_RATIO, bucket), meter->longest.allreduce_s[phase]);
}

static void print_allreduce(const Meter *meter, Phase phase, const char *label) {
    if (calls_in(meter, phase) > 0)
        printf("%-22s p50 %.1f us, p99 %.1f us, max %.1f us\n", label, 1e6 * percentile_s(meter, phase, 50),
               1e6 * percentile_s(meter, phase, 99), 1e6 * meter->longest.allreduce_s[phase]);
}

void meter_print(const Meter *total, int64_t steps) {
    printf("%-22s %.0f\n", "steps a second", steps / total->longest.run_s);
    if (calls_in(total, IN_TRANSPOSE) > 0)
        printf("%-22s %.0f\n", "  during transposes", calls_in(total, IN_TRANSPOSE) / total->sum.transpose_s);
    print_allreduce(total, ALONE, "allreduce");
    print_allreduce(total, IN_TRANSPOSE, "  during transposes");
    if (total->sum.transposes > 0)
        printf("%-22s mean %.2f ms, max %.2f ms\n", "transpose",
               1e3 * total->sum.transpose_s / total->sum.transposes, 1e3 * total->longest.transpose_s);
}
