/* Operations that the program defines. This one hashes its operands, so no two trees give the same result. */
#include "check.h"

#include <pthread.h>
#include <sys/resource.h>

/* An element has `words` of data, each between two that are not part of it if the type has gaps. */
static MPI_Datatype type;
static size_t words, stride;
static pthread_t main_thread;
static int delay_s;

static uint64_t *word_at(void *buffer, size_t index) {
    return (uint64_t *)buffer + index * stride + stride / 2;
}

static void hash_wide(void *input, void *inout, MPI_Count *count, MPI_Datatype *handle) {
    MPI_Aint lower, extent;
    int own_rank;
    CHECK(pthread_equal(pthread_self(), main_thread), "called on the library's thread");
    CHECK(*handle == type, "called with another handle");
    MPI_Type_get_extent(*handle, &lower, &extent);
    MPI_Comm_rank(WORLD, &own_rank);
    CHECK((size_t)extent == words * stride * sizeof(uint64_t) && own_rank == rank, "an extent of %ld",
          (long)extent);
    for (size_t index = 0; index < *count * words; index++)
        *word_at(inout, index) = mix(*word_at(input, index), *word_at(inout, index));
    sleep(delay_s);
    delay_s = 0;
}

static void hash(void *input, void *inout, int *count, MPI_Datatype *handle) {
    hash_wide(input, inout, &(MPI_Count){*count}, handle);
}

static uint64_t tree(int first, int ranks, size_t index) {
    int left = left_ranks(ranks);
    return ranks == 1 ? mix3(7, first, index)
                      : mix(tree(first, left, index), tree(first + left, ranks - left, index));
}

static void define(size_t element_words, bool has_gaps) {
    words = element_words, stride = has_gaps ? 3 : 1, main_thread = pthread_self();
    MPI_Datatype inner, word;
    MPI_Type_create_indexed_block(1, 1, &(int){stride / 2}, MPI_UINT64_T, &inner);
    MPI_Type_create_resized(inner, 0, stride * sizeof(uint64_t), &word);
    MPI_Type_contiguous(words, word, &type);
    MPI_Type_commit(&type);
    MPI_Type_free(&inner);
    MPI_Type_free(&word);
}

static uint64_t *given(int from, size_t count) {
    uint64_t *buffer = calloc(count * words * stride + 1, sizeof *buffer);
    for (size_t index = 0; index < count * words; index++)
        *word_at(buffer, index) = tree(from, 1, index);
    return buffer;
}

static void expect(uint64_t *buffer, size_t count, int ranks, size_t offset, const char *call) {
    for (size_t index = 0; ranks > 0 && index < count * words; index++) {
        uint64_t *word = word_at(buffer, index);
        CHECK(*word == tree(0, ranks, offset * words + index), "word %zu of %zu in %s", index, count * words,
              call);
        CHECK(stride == 1 || (word[-1] == 0 && word[1] == 0), "a gap was written in %s", call);
    }
}

static void reduce_in_every_way(MPI_Op op, int count) {
    uint64_t *input = given(rank, count), *output = given(rank, count);
    MPI_Allreduce(MPI_IN_PLACE, output, count, type, op, WORLD);
    expect(output, count, size, 0, "allreduce");
    MPI_Scan(input, output, count, type, op, WORLD);
    expect(output, count, rank + 1, 0, "scan");
    MPI_Reduce(input, output, count, type, op, size / 2, WORLD);
    expect(output, count, rank == size / 2 ? size : 0, 0, "reduce");
    MPI_Exscan(input, output, count, type, op, WORLD);
    expect(output, count, rank, 0, "exscan");
    int counts[size];
    for (int to = 0; to < size; to++)
        counts[to] = (to + 1) * count / size - to * count / size;
    MPI_Reduce_scatter(input, output, counts, type, op, WORLD);
    expect(output, counts[rank], size, rank * count / size, "reduce-scatter");
    free(input);
    free(output);
}

static void small_elements(void) {
    for (int variant = 0; variant < 4; variant++) {
        MPI_Op op;
        variant / 2 ? MPI_Op_create_c(hash_wide, true, &op) : MPI_Op_create(hash, false, &op);
        define(1 + variant, variant % 2);
        const int counts[] = {0, 1, 50, 12001};
        for (size_t each = 0; each < LENGTH(counts); each++)
            reduce_in_every_way(op, counts[each]);
        int commutes;
        MPI_Op_commutative(op, &commutes);
        CHECK(commutes == variant / 2, "commutativity is forgotten");
        MPI_Op_free(&op);
        MPI_Type_free(&type);
    }
}

static void huge_elements(void) {
    MPI_Op op;
    MPI_Op_create(hash, false, &op);
    define(argument / sizeof(uint64_t), false);
    reduce_in_every_way(op, 2);
}

static void freed_while_in_use(void) {
    MPI_Op op;
    MPI_Request request;
    MPI_Op_create(hash, false, &op);
    define(2, true);
    uint64_t *buffer = given(rank, 100);
    MPI_Datatype copy = type;
    MPI_Iallreduce(MPI_IN_PLACE, buffer, 100, type, op, WORLD, &request);
    MPI_Op_free(&op);
    MPI_Type_free(&copy);
    /* Meanwhile only the library's thread is at work. */
    usleep(200000);
    for (int is_done = 0; !is_done;)
        MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
    expect(buffer, 100, size, 0, "iallreduce");
    free(buffer);
}

static void slow_function(void) {
    MPI_Op op;
    MPI_Op_create(hash, false, &op);
    define(1, false);
    delay_s = rank == 0 ? argument : 0;
    reduce_in_every_way(op, 1);
}

static void local(void) {
    MPI_Op op, sum = MPI_SUM;
    MPI_Op_create(hash, false, &op);
    define(3, true);
    uint64_t *left = given(0, 5), *right = given(1, 5);
    MPI_Reduce_local(left, right, 5, type, op);
    expect(right, 5, 2, 0, "reduce-local");
    struct {
        double value;
        int index;
    } pairs[] = {{1, 4}, {2, 5}, {1, 3}, {3, 1}};
    MPI_Reduce_local(pairs, pairs + 2, 2, MPI_DOUBLE_INT, MPI_MINLOC);
    CHECK(pairs[2].index == 3 && pairs[3].index == 5, "MINLOC gives %d and %d", pairs[2].index,
          pairs[3].index);

    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    const struct {
        MPI_Datatype type;
        MPI_Op op;
    } invalid[] = {{MPI_BYTE, MPI_SUM},    {MPI_LOGICAL, MPI_MAX}, {MPI_DOUBLE, MPI_BAND},
                   {MPI_COMPLEX, MPI_MIN}, {MPI_INT, MPI_MINLOC},  {MPI_2INT, MPI_SUM},
                   {MPI_REAL16, MPI_LOR},  {MPI_PACKED, MPI_SUM},  {MPI_INT, MPI_REPLACE},
                   {MPI_INT, MPI_OP_NULL}};
    for (size_t each = 0; each < LENGTH(invalid); each++) {
        int error = MPI_Reduce_local(left, right, 1, invalid[each].type, invalid[each].op);
        CHECK(class_of(error) == MPI_ERR_OP, "pair %zu is allowed", each);
    }
    CHECK(class_of(MPI_Op_free(&sum)) == MPI_ERR_OP, "MPI_SUM was freed");
    free(left);
    free(right);
}

static void do_nothing(void *input, void *inout, int *count, MPI_Datatype *handle) {
    (void)input, (void)inout, (void)count, (void)handle;
}

/* One element reaches from a static variable to the stack. The limit is for machines that would grant any amount. */
static void far_apart(void) {
    static int low;
    int high = 0;
    MPI_Aint addresses[2];
    MPI_Op op;
    MPI_Get_address(&low, &addresses[0]);
    MPI_Get_address(&high, &addresses[1]);
    rlim_t half_bytes = labs(addresses[1] - addresses[0]) / 2;
    setrlimit(RLIMIT_DATA, &(struct rlimit){half_bytes, half_bytes});
    MPI_Type_create_hindexed_block(2, 1, addresses, MPI_INT, &type);
    MPI_Type_commit(&type);
    MPI_Op_create(do_nothing, 1, &op);
    /* These need no copies. */
    MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, type, op, MPI_COMM_SELF);
    MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 0, type, op, WORLD);

    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    int error = MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, type, op, comm);
    CHECK(class_of(error) == MPI_ERR_NO_MEM, "class %d", class_of(error));
    MPI_Barrier(WORLD);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(small_elements), CASE(huge_elements), CASE(freed_while_in_use),
                          CASE(slow_function), CASE(local), CASE(far_apart)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
