/* The corners of floating point. Values travel as bit patterns, so that this program's own arithmetic,
 * in whatever mode, cannot touch them. */
#include "check.h"

#include <fenv.h>

typedef struct {
    MPI_Datatype type;
    size_t bytes;
    uint64_t sign, one, half_ulp, infinity, quiet_nan;
} Format;

static const Format FORMATS[] = {
    {MPI_FLOAT, 4, 0x80000000, 0x3f800000, 0x33800000, 0x7f800000, 0x7fc00000},
    {MPI_DOUBLE, 8, 0x8000000000000000, 0x3ff0000000000000, 0x3ca0000000000000, 0x7ff0000000000000,
     0x7ff8000000000000},
};

/* The caller's mode: flush-to-zero, denormals-are-zero and the rounding direction, without the sticky flags.
 */
#if defined(__x86_64__)
static const unsigned FLUSH = 0x8040;
static unsigned read_mode(void) {
    return __builtin_ia32_stmxcsr() & ~0x3fu;
}
#define write_mode __builtin_ia32_ldmxcsr
#else
static const unsigned FLUSH = 1 << 24;
#define read_mode __builtin_aarch64_get_fpcr
#define write_mode __builtin_aarch64_set_fpcr
#endif

static void check_count(const Format *f, MPI_Op op, uint64_t mine, uint64_t expected, int count) {
    char *input = guarded(count * f->bytes), *output = guarded(count * f->bytes);
    for (int i = 0; i < count; i++)
        memcpy(input + i * f->bytes, &mine, f->bytes);
    unsigned mode = read_mode();
    int rounding = fegetround();

    /* The pause leaves the arithmetic to whatever works in the background. */
    MPI_Request request;
    MPI_Iallreduce(input, output, count, f->type, op, WORLD, &request);
    usleep(count > 1000 ? 1000 : 0);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, input, count, f->type, op, WORLD);

    CHECK(read_mode() == mode && fegetround() == rounding, "the mode went from %x to %x", mode, read_mode());
    CHECK(memcmp(input, output, count * f->bytes) == 0, "blocking and nonblocking calls differ");
    for (int i = 0; i < count; i++) {
        uint64_t got = 0;
        memcpy(&got, output + i * f->bytes, f->bytes);
        CHECK(got == expected, "%lx for %lx, at %d of %d", got, expected, i, count);
    }
    release(input, count * f->bytes);
    release(output, count * f->bytes);
}

static void check(const Format *f, MPI_Op op, uint64_t mine, uint64_t expected) {
    check_count(f, op, mine, expected, 1);
    check_count(f, op, mine, expected, 37);
    check_count(f, op, mine, expected, 20011);
}

#define EACH_FORMAT(f) for (const Format *f = FORMATS; f < FORMATS + LENGTH(FORMATS); f++)

static void nans(void) {
    const MPI_Op ops[] = {MPI_SUM, MPI_PROD, MPI_MIN, MPI_MAX};
    EACH_FORMAT(f) {
        for (int odd = 0; odd < size; odd++) {
            /* Negative with a payload, or signalling. */
            uint64_t nan = odd % 2 ? f->sign | f->quiet_nan | 0x123 : f->infinity | 1;
            for (size_t i = 0; i < LENGTH(ops); i++)
                check(f, ops[i], rank == odd ? nan : f->one, f->quiet_nan);
        }
        if (size > 1) {
            check(f, MPI_SUM, rank == 0 ? f->sign | f->infinity : f->infinity, f->quiet_nan);
            check(f, MPI_PROD, rank == 0 ? 0 : f->infinity, f->quiet_nan);
        }
    }
}

static void signed_zeros(void) {
    EACH_FORMAT(f) {
        check(f, MPI_SUM, f->sign, f->sign);
        check(f, MPI_MAX, f->sign, f->sign);
        for (int odd = 0; odd < size; odd++) {
            check(f, MPI_MIN, rank == odd ? f->sign : 0, f->sign);
            check(f, MPI_MAX, rank == odd ? 0 : f->sign, 0);
            check(f, MPI_SUM, rank == odd ? 0 : f->sign, 0);
        }
    }
}

/* The bits of a subnormal are its multiple of the smallest one. */
static void subnormals(void) {
    EACH_FORMAT(f) {
        check(f, MPI_SUM, rank + 1, size * (size + 1) / 2);
        check(f, MPI_PROD, rank == size - 1 ? 5 : f->one, 5);
        check(f, MPI_MIN, size - rank, 1);
        check(f, MPI_MAX, rank + 1, size);
    }
}

/* Both sums are ties. Round to even takes one down and the other up, which no directed rounding does. */
static void ties(void) {
    EACH_FORMAT(f) {
        uint64_t rest = rank == size - 1 ? f->half_ulp : 0;
        check(f, MPI_SUM, rank == 0 ? f->one : rest, f->one);
        check(f, MPI_SUM, rank == 0 ? f->one + 1 : rest, f->one + 2);
    }
}

static void callers_mode(void) {
    static const int ROUNDINGS[] = {FE_TONEAREST, FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO};
    for (size_t i = 0; i < LENGTH(ROUNDINGS); i++) {
        fesetround(ROUNDINGS[i]);
        subnormals();
        ties();
    }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(nans), CASE(signed_zeros), CASE(subnormals), CASE(callers_mode)};
    /* Set before MPI starts, as -ffast-math does it, so that the library's threads inherit it. */
    if (argc > 1 && strcmp(argv[1], "callers_mode") == 0) {
        write_mode(read_mode() | FLUSH);
        fesetround(FE_UPWARD);
    }
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
