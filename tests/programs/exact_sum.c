/* Rank 0 prints the bits of the exact sum of each line of hexadecimal doubles in $TERMS. `argument` picks how the ranks divide them. */
#include "check.h"
#include <fenv.h>

enum { MOST_TERMS = 1 << 16 };

/* Each rank keeps its terms in every other element, in some divisions. */
static double sum_of(const double *terms, int count) {
    static double own[2 * MOST_TERMS];
    int kept = 0, stride = 1 + argument % 2;
    for (int index = 0; index < count; index++) {
        int owners[] = {(long)index * size / count, index % size, mix(argument, index) % size * (index % 3 > 0)};
        if (owners[argument % 3] == rank)
            own[stride * kept++] = terms[index];
    }
    MPI_Datatype spaced;
    MPI_Type_create_resized(MPI_DOUBLE, 0, stride * sizeof(double), &spaced);
    MPI_Type_commit(&spaced);
    double sum, first;
    fesetround(rank % 2 ? FE_UPWARD : FE_TONEAREST);
    MPIX_Exact_sum(own, kept, stride > 1 ? spaced : MPI_DOUBLE, &sum, WORLD);
    fesetround(FE_TONEAREST);
    MPI_Type_free(&spaced);
    first = sum;
    MPI_Bcast(&first, 1, MPI_DOUBLE, 0, WORLD);
    CHECK(memcmp(&first, &sum, sizeof sum) == 0, "%a, and rank 0 has %a", sum, first);
    return sum;
}

static void lines(void) {
    static double terms[MOST_TERMS];
    FILE *file = fopen(getenv("TERMS"), "r");
    char *line = NULL, *end;
    for (size_t room = 0; getline(&line, &room, file) > 0;) {
        int count = 0;
        for (char *next = line; terms[count] = strtod(next, &end), end != next; next = end)
            count++;
        double sum = sum_of(terms, count);
        unsigned long long bits;
        memcpy(&bits, &sum, sizeof bits);
        if (rank == 0)
            fprintf(stderr, "sum %016llx\n", bits);
    }
}

static void other_type(void) {
    float term = 1;
    double sum;
    MPI_Comm own;
    MPI_Comm_dup(MPI_COMM_SELF, &own);
    MPI_Comm_set_errhandler(own, MPI_ERRORS_RETURN);
    CHECK(class_of(MPIX_Exact_sum(&term, 1, MPI_FLOAT, &sum, own)) == MPI_ERR_TYPE, "a float was taken");
}

/* Rank 0 wants an exact sum, and the others a sum of about as many integers as that takes. */
static void mismatched(void) {
    for (int count = 64; count < 80; count++) {
        int64_t bins[80] = {0};
        double term = 1, sum;
        MPI_Comm comm;
        MPI_Comm_dup(WORLD, &comm);
        MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
        int code = rank == 0 ? MPIX_Exact_sum(&term, 1, MPI_DOUBLE, &sum, comm)
                             : MPI_Allreduce(MPI_IN_PLACE, bins, count, MPI_INT64_T, MPI_SUM, comm);
        CHECK(code != MPI_SUCCESS, "it matched a sum of %d integers", count);
        MPI_Comm_free(&comm);
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(lines), CASE(other_type), CASE(mismatched)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
