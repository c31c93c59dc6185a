/* Derived datatypes. Each call is made twice, on plain arrays and on scattered ones, and must do the same. */
#include "check.h"
#include "held.h"

#include <stddef.h>
#include <sys/resource.h>

typedef enum { PLAIN, COLUMN, BACKWARDS, IRREGULAR, ROWS, SPARSE_ROWS, BOX, KINDS } Kind;
typedef enum { SEND, BCAST, REDUCE, ALLREDUCE, ALLGATHER, ALLTOALL, ALLTOALLW, CALLS } Call;

/* Some blocks of `count` doubles, each of which is one element of `type`. */
typedef struct {
    Kind kind;
    MPI_Datatype type;
    size_t count, extent, blocks;
    double *memory;
} Array;

/* Lengths of rows. Every count is a multiple of the narrow one. */
enum { WIDE = 300, NARROW = 6 };

static size_t row_length(size_t count) {
    return count % WIDE ? NARROW : WIDE;
}

static size_t place_in_block(Kind kind, size_t count, size_t i) {
    size_t row = row_length(count);
    switch (kind) {
    case COLUMN:
        return 3 * i;
    case BACKWARDS:
        return 2 * (count - 1 - i);
    case IRREGULAR:
        return 2 * (i - i % 3) + mix(i / 3, 0) % 4 + i % 3;
    case ROWS:
        return i / row * (row + 1) + i % row;
    case SPARSE_ROWS:
        return i / row * 3 * row + i % row;
    case BOX:
        return (i / 6 * 3 + i / 2 % 3) * 3 + i / 6 * 3 + 4 + i % 2;
    default:
        return i;
    }
}

static MPI_Datatype scattered_type(Kind kind, int count) {
    MPI_Datatype type, unit;
    int row = row_length(count), *places;
    switch (kind) {
    case COLUMN:
        MPI_Type_vector(count, 1, 3, MPI_DOUBLE, &type);
        break;
    case BACKWARDS:
        MPI_Type_create_hvector(count, 1, -16, MPI_DOUBLE, &unit);
        MPI_Type_create_struct(1, (int[]){1}, (MPI_Aint[]){16 * (count - 1L)}, &unit, &type);
        MPI_Type_free(&unit);
        break;
    case IRREGULAR:
        places = malloc(count * sizeof *places + 1);
        for (int i = 0; i < count / 3; i++)
            places[i] = place_in_block(kind, count, 3 * i);
        MPI_Type_create_indexed_block(count / 3, 3, places, MPI_DOUBLE, &type);
        free(places);
        break;
    case ROWS:
    case SPARSE_ROWS:
        MPI_Type_vector(count / row, row, kind == ROWS ? row + 1 : 3 * row, MPI_DOUBLE, &type);
        break;
    case BOX:
        MPI_Type_create_subarray(3, (int[]){3, 4, count / 6}, (int[]){2, 3, count / 6}, (int[]){1, 1, 0},
                                 MPI_ORDER_FORTRAN, MPI_DOUBLE, &type);
        break;
    default:
        MPI_Type_contiguous(count, MPI_DOUBLE, &type);
    }
    return type;
}

static double *at(const Array *array, size_t i) {
    size_t block = i / array->count;
    return array->memory + block * array->extent + place_in_block(array->kind, array->count, i % array->count);
}

static size_t memory_bytes(const Array *array) {
    return array->blocks * array->extent * sizeof(double);
}

static Array make_array(Kind kind, size_t count, size_t blocks, uint64_t seed) {
    Array array = {.kind = kind, .count = count, .extent = kind == PLAIN ? count : 3 * count, .blocks = blocks};
    MPI_Datatype unsized = scattered_type(kind, count);
    MPI_Type_create_resized(unsized, 0, array.extent * sizeof(double), &array.type);
    MPI_Type_free(&unsized);
    MPI_Type_commit(&array.type);
    array.memory = (double *)guarded(memory_bytes(&array));
    memset(array.memory, 0, memory_bytes(&array));
    for (size_t i = 0; i < count * blocks; i++)
        *at(&array, i) = awkward_double(mix3(seed, rank, i));
    return array;
}

/* Holds that the two have the same data, and that the second's gaps are still zero. Frees both. */
static void compare(Array plain, Array array, Call call) {
    for (size_t i = 0; i < array.count * array.blocks; i++) {
        CHECK(*at(&array, i) == plain.memory[i], "call %d, kind %d, at %zu of %zu", call, array.kind, i, array.count);
        *at(&array, i) = 0;
    }
    for (size_t i = 0; i < array.extent * array.blocks; i++)
        CHECK(array.memory[i] == 0, "call %d wrote a gap of kind %d", call, array.kind);
    release(plain.memory, memory_bytes(&plain));
    release(array.memory, memory_bytes(&array));
}

/* Frees the types while the call is under way, which the standard allows. */
static void perform(Call call, Array *in, Array *out, bool in_place, int root) {
    MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    void *from = in_place && (call != REDUCE || rank == root) ? MPI_IN_PLACE : in->memory, *to = out->memory;
    int ones[size], starts[2][size];
    MPI_Datatype types[2][size];
    for (int i = 0; i < size; i++) {
        ones[i] = 1;
        starts[0][i] = i * in->extent * sizeof(double), types[0][i] = in->type;
        starts[1][i] = i * out->extent * sizeof(double), types[1][i] = out->type;
    }
    if (call == SEND) {
        MPI_Isend(in->memory, 1, in->type, (rank + root) % size, 0, WORLD, requests);
        MPI_Irecv(to, 1, out->type, (rank + size - root) % size, 0, WORLD, requests + 1);
    } else if (call == BCAST)
        MPI_Ibcast(to, 1, out->type, root, WORLD, requests);
    else if (call == REDUCE)
        MPI_Ireduce(from, to, 1, out->type, MPI_SUM, root, WORLD, requests);
    else if (call == ALLREDUCE)
        MPI_Iallreduce(from, to, 1, out->type, MPI_SUM, WORLD, requests);
    else if (call == ALLGATHER)
        MPI_Iallgather(from, 1, in->type, to, 1, out->type, WORLD, requests);
    else if (call == ALLTOALL)
        MPI_Ialltoall(from, 1, in->type, to, 1, out->type, WORLD, requests);
    else
        MPI_Ialltoallw(from, ones, starts[0], types[0], to, ones, starts[1], types[1], WORLD, requests);
    MPI_Type_free(&in->type);
    MPI_Type_free(&out->type);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

static void trial(Call call, size_t count, uint64_t seed) {
    Kind out_kind = mix3(seed, rank, 1) % KINDS;
    Kind in_kind = call == REDUCE || call == ALLREDUCE ? out_kind : mix3(seed, rank, 2) % KINDS;
    Array in[2], out[2];
    for (int scattered = 0; scattered < 2; scattered++) {
        in[scattered] = make_array(scattered ? in_kind : PLAIN, count, call >= ALLTOALL ? size : 1, seed);
        out[scattered] = make_array(scattered ? out_kind : PLAIN, count, call >= ALLGATHER ? size : 1, ~seed);
        perform(call, in + scattered, out + scattered, mix(seed, 3) % 3 == 0, mix(seed, 4) % size);
    }
    compare(in[0], in[1], call);
    compare(out[0], out[1], call);
}

/* Every call, up to `argument` bytes a buffer, with each rank choosing its own types. */
static void every_call(void) {
    uint64_t seed = 0;
    for (size_t count = 0; count * sizeof(double) <= (size_t)argument; count = count < 100 ? 7 * count + NARROW : 3 * count)
        for (Call call = 0; call < CALLS; call++) {
            size_t share = call >= ALLGATHER && count > 20 * WIDE ? count / size / WIDE * WIDE : count;
            trial(call, share, ++seed);
            trial(call, share + NARROW, ++seed);
        }
}

/* Plain arrays go first, so that the library's fixed pools are counted already. Calls take turns in those, so it
 * takes two rounds. */
static void no_second_buffer(void) {
    enum { COUNT = 6 << 20 };
    double *memory[2] = {(double *)guarded(2L * COUNT * sizeof(double)), (double *)guarded(2L * COUNT * sizeof(double))};
    Peak before = {0};
    for (int round = 0; round < 3; round++) {
        int stride = round < 2 ? 1 : 2;
        before = mark_peak();
        for (Call call = 0; call < CALLS; call++) {
            Array arrays[2];
            for (int i = 0; i < 2; i++) {
                int count = call >= ALLGATHER ? COUNT / size : COUNT;
                arrays[i] = (Array){.extent = stride * (count - 1) + 1, .memory = memory[i]};
                MPI_Type_vector(count, 1, stride, MPI_DOUBLE, &arrays[i].type);
                MPI_Type_commit(&arrays[i].type);
            }
            perform(call, arrays, arrays + 1, false, 1);
        }
    }
    long grown = peak_growth_bytes(before);
    CHECK(grown < COUNT * (long)sizeof(double) / 8, "strided calls took %ld bytes more", grown);
}

typedef struct {
    short value;
    int index;
} Pair;

/* A pair matches a struct of its members, from MPI_BOTTOM too, and its padding is left alone. */
static void pairs(void) {
    Pair sent[3] = {{1, 2}, {3, 4}, {5, 6}}, received[3];
    MPI_Aint addresses[2];
    MPI_Datatype type;
    MPI_Status status;
    int count, values;
    MPI_Get_address(&sent[1].value, addresses);
    MPI_Get_address(&sent[1].index, addresses + 1);
    MPI_Type_create_struct(2, (int[]){1, 1}, addresses, (MPI_Datatype[]){MPI_SHORT, MPI_INT}, &type);
    MPI_Type_commit(&type);
    memset(received, 0x55, sizeof received);
    MPI_Sendrecv(MPI_BOTTOM, 2, type, (rank + 1) % size, 0, received, 3, MPI_SHORT_INT, MPI_ANY_SOURCE, 0, WORLD, &status);
    MPI_Get_count(&status, MPI_SHORT_INT, &count);
    MPI_Get_elements(&status, MPI_SHORT_INT, &values);
    CHECK(count == 2 && values == 4 && received[0].value == 3 && received[1].index == 6, "%d, %d", count, values);
    CHECK(((char *)received)[sizeof(short)] == 0x55 && received[2].value == 0x5555, "written outside the data");
    MPI_Status_set_elements(&status, type, 3);
    MPI_Get_count(&status, type, &count);
    MPI_Get_elements(&status, type, &values);
    CHECK(count == MPI_UNDEFINED && values == 3, "%d, %d", count, values);

    for (int i = 0; i < 3; i++)
        sent[i] = (Pair){rank == i % size, rank};
    MPI_Type_contiguous(3, MPI_SHORT_INT, &type);
    MPI_Type_commit(&type);
    MPI_Allreduce(sent, received, 1, type, MPI_MAXLOC, WORLD);
    for (int i = 0; i < 3; i++)
        CHECK(received[i].value == 1 && received[i].index == i % size, "pair %d", i);
}

static void packing(void) {
    /* Rank 3 of a 2 by 2 grid: the lower rows of 3 by 5, and every other column. */
    int whole[15], part[2], position = 0, bytes;
    unsigned char packed[12];
    MPI_Datatype type;
    for (int i = 0; i < 15; i++)
        whole[i] = i;
    MPI_Type_create_darray(4, 3, 2, (int[]){3, 5}, (int[]){MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC},
                           (int[]){MPI_DISTRIBUTE_DFLT_DARG, 1}, (int[]){2, 2}, MPI_ORDER_C, MPI_INT, &type);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    CHECK(class_of(MPI_Pack(whole, 1, type, packed, 12, &position, WORLD)) == MPI_ERR_TYPE, "not committed");
    MPI_Type_commit(&type);
    CHECK(class_of(MPI_Pack(whole, 1, type, packed, 7, &position, WORLD)) == MPI_ERR_TRUNCATE, "no room");
    CHECK(class_of(MPI_Pack(NULL, 1, type, packed, 12, &position, WORLD)) == MPI_ERR_BUFFER, "no buffer");
    MPI_Pack_size(1, type, WORLD, &bytes);
    MPI_Pack(whole, 1, type, packed, sizeof packed, &position, WORLD);
    MPI_Sendrecv(packed, position, MPI_PACKED, rank, 0, part, 2, MPI_INT, rank, 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(bytes == 8 && position == 8 && part[0] == 11 && part[1] == 13, "%d and %d", part[0], part[1]);
    MPI_Aint external = 4;
    MPI_Pack_external("external32", whole, 1, type, packed, sizeof packed, &external);
    CHECK(external == 12 && memcmp(packed + 4, "\0\0\0\13\0\0\0\15", 8) == 0, "not big-endian");
}

/* Any error would end the job. */
static void typeless(void) {
    const MPI_Datatype none = MPI_DATATYPE_NULL;
    MPI_Status status;
    MPI_Sendrecv(NULL, 0, none, (rank + 1) % size, 7, NULL, 0, none, MPI_ANY_SOURCE, 7, WORLD, &status);
    CHECK(status.MPI_SOURCE == (rank + size - 1) % size, "from %d", status.MPI_SOURCE);
    MPI_Bcast(NULL, 0, none, 0, WORLD);
    MPI_Gather(NULL, 0, none, NULL, 0, none, 0, WORLD);
    MPI_Alltoall(NULL, 0, none, NULL, 0, none, WORLD);

    int *counts = calloc(size, sizeof *counts), *places = calloc(size, sizeof *places), value = 0;
    counts[0] = 1;
    MPI_Allgatherv(&size, counts[rank], rank ? none : MPI_INT, &value, counts, places, MPI_INT, WORLD);
    CHECK(value == size, "%d", value);
}

/* A struct that has grown by one field at a time, until it has more levels than the stack has room for frames. */
static void deep(void) {
    enum { FIELDS = 100000, STACK_BYTES = 1 << 20 };
    struct rlimit stack;
    getrlimit(RLIMIT_STACK, &stack);
    stack.rlim_cur = STACK_BYTES;
    setrlimit(RLIMIT_STACK, &stack);

    static uint64_t sent[FIELDS], received[FIELDS], packed[FIELDS];
    MPI_Datatype type = MPI_CHAR, longer;
    sent[0] = 'a';
    for (int field = 1; field < FIELDS; field++) {
        MPI_Datatype members[] = {type, field % 2 ? MPI_INT : MPI_CHAR};
        MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, field * sizeof *sent}, members, &longer);
        if (field > 1)
            MPI_Type_free(&type);
        type = longer;
        sent[field] = field % 2 ? field : field % 101;
    }
    MPI_Type_commit(&type);
    if (argument) {
        MPI_Aint written = 0, read = 0;
        MPI_Pack_external("external32", sent, 1, type, packed, sizeof packed, &written);
        MPI_Unpack_external("external32", packed, written, &read, received, 1, type);
        CHECK(memcmp(sent, received, sizeof sent) == 0, "external32 has changed the data");
        memset(received, 0, sizeof received);
    }
    MPI_Request request;
    MPI_Isendrecv(sent, 1, type, (rank + 1) % size, 0, received, 1, type, MPI_ANY_SOURCE, 0, WORLD, &request);
    MPI_Type_free(&type);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(memcmp(sent, received, sizeof sent) == 0, "a message has changed the data");
}

int main(int argc, char **argv) {
    static const Case cases[] = {CASE(every_call), CASE(no_second_buffer), CASE(pairs), CASE(packing),
                                 CASE(typeless),   CASE(deep)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
