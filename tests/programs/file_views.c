/* Random views, buffers, hints and ways of calling, against a file that each rank works out by itself.
 *
 * The reference knows nothing of datatypes: each filetype is made together with the plain list of its bytes. Where ranks
 * overlap they write the same value, since a byte's value depends only on the case and its offset. */
#include "check.h"

#include <fcntl.h>
#include <sys/syscall.h>

enum { MOST_BYTES = 1 << 20, BACKGROUND = 0xee, UNREAD = 0xdd };

typedef struct {
    MPI_Datatype type;
    long extent, bytes, *offsets;
} Pattern;

/* One rank's view, and the part of it that the rank moves, in bytes of the view's data. */
typedef struct {
    Pattern pattern;
    long unit, displacement, first, bytes;
} Part;

static uint64_t state;

/* If set, the first rank of each rank's node. Each node's data then starts at a place of its own. */
static int *leaders;

static int below(int bound) { return (state = mix(state, 1)) % bound; }

static unsigned char value(uint64_t seed, long offset) { return mix(seed, offset) % 200; }

static void place(Pattern *outer, const Pattern *inner, long index) {
    outer->offsets = realloc(outer->offsets, (outer->bytes + inner->bytes + 1) * sizeof(long));
    for (long byte = 0; byte < inner->bytes; byte++)
        outer->offsets[outer->bytes++] = index * inner->extent + inner->offsets[byte];
}

static void forget(Pattern *pattern) { MPI_Type_free(&pattern->type), free(pattern->offsets); }

static Pattern draw_pattern(int depth, long unit, bool may_descend) {
    Pattern outer = {0};
    if (depth == 0) {
        for (outer.extent = 0; outer.extent < unit; outer.extent++)
            place(&outer, &(Pattern){.extent = 1, .bytes = 1, .offsets = &(long){0}}, outer.extent);
        MPI_Type_contiguous(unit, MPI_BYTE, &outer.type), MPI_Type_commit(&outer.type);
        return outer;
    }
    Pattern inner = draw_pattern(depth - 1, unit, may_descend);
    MPI_Datatype bare;
    int slots = 0, kind = below(3);
    if (kind == 0) {
        int count = 1 + below(4), length = 1 + below(3), stride = length + below(3);
        for (int index = 0; index < count * length; index++)
            place(&outer, &inner, index / length * stride + index % length);
        MPI_Type_vector(count, length, stride, inner.type, &bare), slots = count * stride;
    } else if (kind == 1) {
        int count = 1 + below(5), lengths[5], starts[5], descends = may_descend && below(2);
        for (int index = 0; index < count; index++) {
            int block = descends ? count - 1 - index : index;
            starts[block] = slots + below(3), lengths[block] = below(4), slots = starts[block] + lengths[block];
        }
        for (int block = 0; block < count; block++)
            for (int index = 0; index < lengths[block]; index++)
                place(&outer, &inner, starts[block] + index);
        MPI_Type_indexed(count, lengths, starts, inner.type, &bare);
    } else {
        int sizes[2], lengths[2], starts[2];
        for (int axis = 0; axis < 2; axis++) {
            sizes[axis] = 1 + below(5), starts[axis] = below(sizes[axis]);
            lengths[axis] = 1 + below(sizes[axis] - starts[axis]);
        }
        for (int row = 0; row < lengths[0]; row++)
            for (int column = 0; column < lengths[1]; column++)
                place(&outer, &inner, (starts[0] + row) * sizes[1] + starts[1] + column);
        MPI_Type_create_subarray(2, sizes, lengths, starts, MPI_ORDER_C, inner.type, &bare);
        slots = sizes[0] * sizes[1];
    }
    outer.extent = slots * inner.extent;
    MPI_Type_create_resized(bare, 0, outer.extent, &outer.type), MPI_Type_commit(&outer.type);
    MPI_Type_free(&bare), forget(&inner);
    return outer;
}

static Part draw_any_part(uint64_t seed, int owner, bool may_be_illegal) {
    state = mix(seed, 0);
    bool is_common = below(8) == 0, may_descend = below(16) == 0 && may_be_illegal, is_spread = below(4) == 0;
    Part part = {.unit = 1 << below(4)};
    state = mix(seed, is_common ? 1 : 1 + owner);
    part.pattern = draw_pattern(below(4), part.unit, may_descend);
    part.displacement = below(is_spread ? 100000 : 300);
    if (leaders)
        part.displacement = part.displacement % 30 + 2000 * leaders[owner];
    long units = part.pattern.bytes / part.unit, most = part.pattern.extent < 50 ? 40 * units : 2 * units;
    part.first = below(units + 1) * part.unit, part.bytes = below(most + 1) * part.unit;
    return part;
}

static Part draw_part(uint64_t seed, int owner) { return draw_any_part(seed, owner, false); }

/* A view is refused on all ranks if the bytes of any rank's filetype do not ascend. */
static void check_refusal(MPI_File file, uint64_t seed) {
    Pattern pattern = draw_any_part(seed, rank, true).pattern;
    int descends = 0;
    for (long byte = 1; byte < pattern.bytes; byte++)
        descends |= pattern.offsets[byte] < pattern.offsets[byte - 1];
    MPI_Allreduce(MPI_IN_PLACE, &descends, 1, MPI_INT, MPI_LOR, WORLD);
    MPI_File_set_errhandler(file, MPI_ERRORS_RETURN);
    int class = class_of(MPI_File_set_view(file, 0, MPI_BYTE, pattern.type, "native", MPI_INFO_NULL));
    CHECK(class == (descends ? MPI_ERR_IO : MPI_SUCCESS), "seed %lu: class %d", seed, class);
    MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
    forget(&pattern);
}

static long offset_of(const Part *part, long byte) {
    const Pattern *pattern = &part->pattern;
    long position = part->first + byte;
    return part->displacement + position / pattern->bytes * pattern->extent + pattern->offsets[position % pattern->bytes];
}

/* Tiny blocks give small files many rounds, several steps, and more overlap than an aggregator has room for. */
static MPI_Info draw_hints(void) {
    static const char *BLOCKS[] = {"16", "64", "250", "1000", "4096", "4194304"}, *STRIPES[] = {"1", "7", "16", "512"},
                      *NODES[] = {"1", "2", "3", "99", "99", "99"};
    MPI_Info hints;
    MPI_Info_create(&hints);
    MPI_Info_set(hints, "cb_buffer_size", BLOCKS[below(LENGTH(BLOCKS))]);
    MPI_Info_set(hints, "striping_unit", STRIPES[below(LENGTH(STRIPES))]);
    MPI_Info_set(hints, "cb_nodes", NODES[below(LENGTH(NODES))]);
    return hints;
}

#define MOVE(verb)                                                                                    \
    switch (below(8)) {                                                                               \
    case 0: MPI_File_##verb##_at(file, at, buffer, count, type, &status); break;                      \
    case 1: MPI_File_i##verb(file, buffer, count, type, &request), MPI_Wait(&request, &status); break; \
    case 2: MPI_File_i##verb##_at_all(file, at, buffer, count, type, &request), MPI_Wait(&request, &status); break; \
    case 3: MPI_File_##verb##_all_begin(file, buffer, count, type), MPI_File_##verb##_all_end(file, buffer, &status); break; \
    case 4: MPI_File_##verb##_all(file, buffer, count, type, &status); break;                         \
    default: MPI_File_##verb##_at_all(file, at, buffer, count, type, &status);                        \
    }

/* The buffer has a byte of data every `pitch` bytes. Returns how many were moved. */
static int move(MPI_File file, uint64_t seed, const Part *part, bool writes, void *buffer, int pitch) {
    MPI_Datatype etype, type;
    MPI_Request request;
    MPI_Status status;
    MPI_Offset at = part->first / part->unit;
    int count = part->bytes;
    state = mix(seed, -1);
    MPI_Info hints = draw_hints();
    MPI_Type_contiguous(part->unit, MPI_BYTE, &etype), MPI_Type_commit(&etype);
    MPI_Type_create_resized(MPI_BYTE, 0, pitch, &type), MPI_Type_commit(&type);
    MPI_File_set_view(file, part->displacement, etype, part->pattern.type, "native", hints);
    MPI_File_seek(file, at, MPI_SEEK_SET);
    if (writes) {
        MOVE(write)
    } else {
        MOVE(read)
    }
    MPI_Get_count(&status, MPI_BYTE, &count);
    MPI_Type_free(&etype), MPI_Type_free(&type), MPI_Info_free(&hints);
    return count;
}

static unsigned char expected[MOST_BYTES], found[MOST_BYTES], buffer[3 * MOST_BYTES];

/* Returns the length of the file. */
static long check_write(MPI_File file, int descriptor, uint64_t seed) {
    long length = mix(seed, 77) % 2000;
    int pitch = 1 + mix3(seed, 78, rank) % 2;
    memset(expected, 0, sizeof expected), memset(expected, BACKGROUND, length);
    MPI_File_set_size(file, 0);
    CHECK(rank != 0 || pwrite(descriptor, expected, length, 0) == length, "no background");
    for (int owner = 0; owner < size; owner++) {
        Part part = draw_part(seed, owner);
        for (long byte = 0; byte < part.bytes; byte++) {
            long offset = offset_of(&part, byte);
            expected[offset] = value(seed, offset), length = offset < length ? length : offset + 1;
            if (owner == rank)
                buffer[byte * pitch] = expected[offset];
        }
        forget(&part.pattern);
    }
    Part own = draw_part(seed, rank);
    CHECK(move(file, seed, &own, true, buffer, pitch) == own.bytes, "seed %lu: the count of the write", seed);
    MPI_Barrier(WORLD);
    CHECK(pread(descriptor, found, sizeof found, 0) == length, "seed %lu: the length is not %ld", seed, length);
    CHECK(memcmp(found, expected, length) == 0, "seed %lu: the file differs", seed);
    forget(&own.pattern);
    return length;
}

/* Other views than those that wrote, so they cross holes and the end of the file. */
static void check_read(MPI_File file, long length, uint64_t seed) {
    Part own = draw_part(seed, rank);
    int pitch = 1 + mix3(seed, 78, rank) % 3, readable = 0;
    while (readable < own.bytes && offset_of(&own, readable) < length)
        readable++;
    memset(buffer, UNREAD, (own.bytes + 8) * pitch);
    int count = move(file, seed, &own, false, buffer, pitch);
    CHECK(count == readable, "seed %lu: read %d bytes of %d", seed, count, readable);
    for (long at = 0; at < (own.bytes + 8) * pitch; at++) {
        bool is_read = at % pitch == 0 && at / pitch < readable;
        CHECK(buffer[at] == (is_read ? expected[offset_of(&own, at / pitch)] : UNREAD), "seed %lu: byte %ld", seed, at);
    }
    forget(&own.pattern);
}

/* The argument is the first of 125 cases. */
static void random_views(void) {
    MPI_File file;
    CHECK(chdir(getenv("FOLDER")) == 0, "no folder");
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    int descriptor = open("field", O_RDWR);
    for (long number = argument; number < argument + 125; number++) {
        check_refusal(file, 2 * number), check_refusal(file, 2 * number + 1);
        check_read(file, check_write(file, descriptor, 2 * number), 2 * number + 1);
    }
    MPI_File_close(&file);
}

static MPI_Comm find_leaders(void) {
    MPI_Comm node;
    int leader = rank;
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Bcast(&leader, 1, MPI_INT, 0, node);
    MPI_Allgather(&leader, 1, MPI_INT, leaders = malloc(size * sizeof(int)), 1, MPI_INT, WORLD);
    return node;
}

static void views_by_node(void) { find_leaders(), random_views(); }

static long written_bytes;

/* This takes the place of the C library's function. */
ssize_t pwrite(int file, const void *data, size_t bytes, off_t at) {
    written_bytes += bytes;
    return syscall(SYS_pwrite64, file, data, bytes, at);
}

/* In each level a node has one band, whose rows its ranks share. It must write just those bytes. */
static void bands(void) {
    enum { RUN = 1000, ROWS = 600, LEVELS = 3, BYTES = RUN * ROWS * LEVELS };
    MPI_Comm node = find_leaders();
    MPI_Datatype column, level;
    MPI_File file;
    int locals, local = rank - leaders[rank];
    MPI_Comm_size(node, &locals);
    MPI_Type_vector(ROWS, RUN, locals * RUN, MPI_BYTE, &column);
    MPI_Type_create_resized(column, 0, size * RUN * ROWS, &level), MPI_Type_commit(&level);
    CHECK(chdir(getenv("FOLDER")) == 0, "no folder");
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    long start = (leaders[rank] * ROWS + local) * RUN;
    MPI_File_set_view(file, start, MPI_BYTE, level, "native", MPI_INFO_NULL);
    fill(buffer, BYTES, rank);
    MPI_File_write_at_all(file, 0, buffer, BYTES, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_Allreduce(MPI_IN_PLACE, &written_bytes, 1, MPI_LONG, MPI_SUM, node);
    CHECK(written_bytes == locals * BYTES, "the node wrote %ld bytes", written_bytes);
    int descriptor = open("field", O_RDONLY);
    for (long row = 0; row < ROWS * LEVELS; row++) {
        long offset = start + (row / ROWS * size * ROWS + row % ROWS * locals) * RUN;
        CHECK(pread(descriptor, found, RUN, offset) == RUN && !memcmp(found, buffer + row * RUN, RUN), "row %ld", row);
    }
    memset(buffer, 0, BYTES);
    MPI_File_read_at_all(file, 0, buffer, BYTES, MPI_BYTE, MPI_STATUS_IGNORE);
    CHECK(is_filled(buffer, BYTES, rank), "read other data");
    MPI_File_close(&file);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(random_views), CASE(views_by_node), CASE(bands)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
