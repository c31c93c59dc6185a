/* Every predefined operation on every C type that it is defined for. */
#include "check.h"

#include <complex.h>
#include <math.h>

enum { COUNT = 67 }; /* enough for a vector loop and its tail */

/* Reduces `value`, an expression in `hash`, over the world, and compares the result with `combine`, an
 * expression in `a` and `b`, applied along the reference tree. The tree is built bottom up: pairs, then
 * pairs of pairs. */
#define TRIAL(T, type, op, value, combine, same)                                        \
    do {                                                                                \
        T mine[COUNT], got[COUNT], expected[COUNT], x[size];                            \
        for (int i = 0; i < COUNT; i++) {                                               \
            for (int from = 0; from < size; from++) {                                   \
                uint64_t hash = mix3(sizeof(T), from, i);                               \
                x[from] = value;                                                        \
            }                                                                           \
            mine[i] = x[rank];                                                          \
            for (int half = 1; half < size; half *= 2) {                                \
                for (int low = 0; low + half < size; low += 2 * half) {                 \
                    T a = x[low], b = x[low + half];                                    \
                    x[low] = combine;                                                   \
                }                                                                       \
            }                                                                           \
            expected[i] = x[0];                                                         \
        }                                                                               \
        MPI_Allreduce(mine, got, COUNT, type, op, WORLD);                               \
        for (int i = 0; i < COUNT; i++)                                                 \
            CHECK(same(got[i], expected[i]), "allreduce, %s on %s, at %d", #op, #T, i); \
        memset(got, 0, sizeof got);                                                     \
        MPI_Reduce(mine, got, COUNT, type, op, size - 1, WORLD);                        \
        for (int i = 0; i < COUNT && rank == size - 1; i++)                             \
            CHECK(same(got[i], expected[i]), "reduce, %s on %s, at %d", #op, #T, i);    \
    } while (0)

#define EQUAL(a, b) ((a) == (b))

/* True once in `size` times, so that results over all ranks come out both ways. */
#define RARELY (hash % size == 0)
#define ONE_BIT (UINT64_C(1) << hash % 64)

#define LOGICAL(T, type)                                                 \
    TRIAL(T, type, MPI_LAND, RARELY ? 0 : (T)(hash | 2), a && b, EQUAL); \
    TRIAL(T, type, MPI_LOR, RARELY ? (T)(hash | 2) : 0, a || b, EQUAL);  \
    TRIAL(T, type, MPI_LXOR, hash % 2 ? (T)(hash | 2) : 0, !a != !b, EQUAL)

#define BITWISE(T, type)                                   \
    TRIAL(T, type, MPI_BAND, (T)~ONE_BIT, (a & b), EQUAL); \
    TRIAL(T, type, MPI_BOR, (T)ONE_BIT, a | b, EQUAL);     \
    TRIAL(T, type, MPI_BXOR, (T)hash, a ^ b, EQUAL)

#define EXTREMES(T, type, value)                          \
    TRIAL(T, type, MPI_MIN, value, a < b ? a : b, EQUAL); \
    TRIAL(T, type, MPI_MAX, value, a > b ? a : b, EQUAL)

/* Sums and products wrap round. */
#define COUNTING(T, type)                                                           \
    TRIAL(T, type, MPI_SUM, (T)hash, (T)((uint64_t)a + (uint64_t)b), EQUAL);        \
    TRIAL(T, type, MPI_PROD, (T)(hash | 1), (T)((uint64_t)a * (uint64_t)b), EQUAL); \
    EXTREMES(T, type, (T)hash);                                                     \
    BITWISE(T, type)

#define INTEGER(T, type) \
    COUNTING(T, type);   \
    LOGICAL(T, type)

static void integers(void) {
    INTEGER(signed char, MPI_SIGNED_CHAR);
    INTEGER(unsigned char, MPI_UNSIGNED_CHAR);
    INTEGER(short, MPI_SHORT);
    INTEGER(unsigned short, MPI_UNSIGNED_SHORT);
    INTEGER(int, MPI_INT);
    INTEGER(unsigned, MPI_UNSIGNED);
    INTEGER(long, MPI_LONG);
    INTEGER(unsigned long, MPI_UNSIGNED_LONG);
    INTEGER(long long, MPI_LONG_LONG);
    INTEGER(unsigned long long, MPI_UNSIGNED_LONG_LONG);
    INTEGER(int8_t, MPI_INT8_T);
    INTEGER(uint8_t, MPI_UINT8_T);
    INTEGER(int16_t, MPI_INT16_T);
    INTEGER(uint16_t, MPI_UINT16_T);
    INTEGER(int32_t, MPI_INT32_T);
    INTEGER(uint32_t, MPI_UINT32_T);
    INTEGER(int64_t, MPI_INT64_T);
    INTEGER(uint64_t, MPI_UINT64_T);
    COUNTING(MPI_Aint, MPI_AINT);
    COUNTING(MPI_Offset, MPI_OFFSET);
    COUNTING(MPI_Count, MPI_COUNT);
    LOGICAL(bool, MPI_C_BOOL);
    BITWISE(unsigned char, MPI_BYTE);
}

/* The division fills the mantissa of a long double too. */
#define REAL(T, hash) ((T)awkward_double(hash) / 3)

#define FLOATING(T, type)                                    \
    TRIAL(T, type, MPI_SUM, REAL(T, hash), a + b, EQUAL);    \
    TRIAL(T, type, MPI_PROD, REAL(T, hash), (a * b), EQUAL); \
    EXTREMES(T, type, REAL(T, hash))

#define COMPLEX(T, type)                                                                      \
    TRIAL(T complex, type, MPI_SUM, REAL(T, hash) + I * REAL(T, mix(hash, 1)), a + b, EQUAL); \
    TRIAL(T complex, type, MPI_PROD, REAL(T, hash) + I * REAL(T, mix(hash, 1)), (a * b), EQUAL)

static void floats(void) {
    FLOATING(float, MPI_FLOAT);
    FLOATING(double, MPI_DOUBLE);
    FLOATING(long double, MPI_LONG_DOUBLE);
    COMPLEX(float, MPI_C_FLOAT_COMPLEX);
    COMPLEX(double, MPI_C_DOUBLE_COMPLEX);
    COMPLEX(long double, MPI_C_LONG_DOUBLE_COMPLEX);
}

/* Few distinct values, so that ties are common. The lower index wins them. */
#define PAIR(Pair) ((Pair){(int)(hash % 5) - 2, (int)(hash / 5 % 1000)})
#define BETTER(order) (a.value order b.value || (a.value == b.value && a.index < b.index) ? a : b)
#define SAME_PAIR(a, b) ((a).value == (b).value && (a).index == (b).index)

#define LOCATING(T, Pair, type)                                      \
    typedef struct {                                                 \
        T value;                                                     \
        int index;                                                   \
    } Pair;                                                          \
    TRIAL(Pair, type, MPI_MINLOC, PAIR(Pair), BETTER(<), SAME_PAIR); \
    TRIAL(Pair, type, MPI_MAXLOC, PAIR(Pair), BETTER(>), SAME_PAIR)

static void pairs(void) {
    LOCATING(short, ShortInt, MPI_SHORT_INT);
    LOCATING(int, IntInt, MPI_2INT);
    LOCATING(long, LongInt, MPI_LONG_INT);
    LOCATING(float, FloatInt, MPI_FLOAT_INT);
    LOCATING(double, DoubleInt, MPI_DOUBLE_INT);
    LOCATING(long double, LongDoubleInt, MPI_LONG_DOUBLE_INT);
}

#define PAIR_OF(T, Pair, type)                                       \
    typedef struct {                                                 \
        T value, index;                                              \
    } Pair;                                                          \
    TRIAL(Pair, type, MPI_MINLOC, PAIR(Pair), BETTER(<), SAME_PAIR); \
    TRIAL(Pair, type, MPI_MAXLOC, PAIR(Pair), BETTER(>), SAME_PAIR)

#define COMPLEX_QUAD(hash) __builtin_complex(REAL(_Float128, hash), REAL(_Float128, mix(hash, 1)))
#define WIDE ((__int128)hash * (int32_t)mix(hash, 1))

/* As gfortran lays them out. Its true is 1. */
static void fortran_types(void) {
    COUNTING(int, MPI_INTEGER);
    COUNTING(int8_t, MPI_INTEGER1);
    COUNTING(int16_t, MPI_INTEGER2);
    COUNTING(int32_t, MPI_INTEGER4);
    COUNTING(int64_t, MPI_INTEGER8);
    TRIAL(__int128, MPI_INTEGER16, MPI_SUM, WIDE, a + b, EQUAL);
    EXTREMES(__int128, MPI_INTEGER16, WIDE);
    LOGICAL(int, MPI_LOGICAL);
    LOGICAL(int8_t, MPI_LOGICAL1);
    LOGICAL(int16_t, MPI_LOGICAL2);
    LOGICAL(int64_t, MPI_LOGICAL8);
    LOGICAL(__int128, MPI_LOGICAL16);
    FLOATING(float, MPI_REAL);
    FLOATING(double, MPI_DOUBLE_PRECISION);
    COMPLEX(float, MPI_COMPLEX);
    COMPLEX(double, MPI_DOUBLE_COMPLEX);
#ifdef __FLT128_MANT_DIG__
    FLOATING(_Float128, MPI_REAL16);
    TRIAL(_Complex _Float128, MPI_COMPLEX32, MPI_SUM, COMPLEX_QUAD(hash), a + b, EQUAL);
    TRIAL(_Complex _Float128, MPI_COMPLEX32, MPI_PROD, COMPLEX_QUAD(hash), (a * b), EQUAL);
#endif
    PAIR_OF(int, Integers, MPI_2INTEGER);
    PAIR_OF(float, Reals, MPI_2REAL);
    PAIR_OF(double, Doubles, MPI_2DOUBLE_PRECISION);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(integers), CASE(floats), CASE(pairs), CASE(fortran_types)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
