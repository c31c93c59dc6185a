/* Traffic whose cost must grow with the nodes, and not with the ranks. Rank 0 prints each figure as `LABEL VALUE`. */
#include "node_memory.h"

enum { ROUNDS = 10, WARM_ROUNDS = 2, MOST_FILES = 4096 };

static double processor_s(void) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

/* How many of this process's sockets it did not have at the last call. One that came and went between two calls is missed. */
static long new_sockets(void) {
    static ino_t known[MOST_FILES];
    static int known_count;
    ino_t present[MOST_FILES];
    int count = 0, fresh = 0;
    DIR *files = opendir("/proc/self/fd");
    CHECK(files, "cannot list the open files");
    struct stat status;
    for (struct dirent *file; count < MOST_FILES && (file = readdir(files));)
        if (!fstat(atoi(file->d_name), &status) && S_ISSOCK(status.st_mode)) {
            present[count++] = status.st_ino;
            fresh += !memmem(known, known_count * sizeof *known, &status.st_ino, sizeof status.st_ino);
        }
    closedir(files);
    memcpy(known, present, (known_count = count) * sizeof *known);
    return fresh;
}

/* Runs some rounds to warm up, and then prints what rank 0 spends on each further one. */
static void measure(void (*run)(int round)) {
    long sockets = 0;
    double spent_s = 0, wall_s = 0;
    for (int round = 0; round < WARM_ROUNDS + ROUNDS; round++) {
        if (round == WARM_ROUNDS)
            sockets = spent_s = wall_s = 0;
        MPI_Barrier(WORLD);
        spent_s -= processor_s(), wall_s -= MPI_Wtime();
        run(round);
        spent_s += processor_s(), wall_s += MPI_Wtime();
        sockets += rank == 0 ? new_sockets() : 0;
    }
    MPI_Barrier(WORLD);
    if (rank == 0)
        printf("new sockets %ld\nprocessor ms %.2f\nwall ms %.2f\nprivate KiB %ld\nshared KiB %ld\n", sockets / ROUNDS,
               1e3 * spent_s / ROUNDS, 1e3 * wall_s / ROUNDS, status_kib("RssAnon:"), shared_kib());
}

static void flood_once(int round) {
    char message[argument];
    fill(message, sizeof message, mix(round, rank));
    if (rank > 0)
        MPI_Send(message, sizeof message, MPI_BYTE, 0, 0, WORLD);
    for (int from = 1; rank == 0 && from < size; from++) {
        MPI_Recv(message, sizeof message, MPI_BYTE, from, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(is_filled(message, sizeof message, mix(round, from)), "from %d", from);
    }
}

/* Every rank sends rank 0 a message of so many bytes. */
static void flood(void) {
    measure(flood_once);
}

static MPI_Comm part;

/* Sends each rank of `part` a block, by a collective or else by messages. */
static void exchange(int round, bool is_collective) {
    int me, peers;
    MPI_Comm_rank(part, &me), MPI_Comm_size(part, &peers);
    char *out = guarded(peers * argument), *in = guarded(peers * argument);
    int counts[peers], places[peers];
    MPI_Request requests[2 * peers];
    for (int peer = 0; peer < peers; peer++) {
        counts[peer] = argument, places[peer] = peer * argument;
        fill(out + places[peer], argument, mix3(round, me, peer));
        if (!is_collective) {
            MPI_Irecv(in + places[peer], argument, MPI_BYTE, peer, 0, part, &requests[peer]);
            MPI_Isend(out + places[peer], argument, MPI_BYTE, peer, 0, part, &requests[peers + peer]);
        }
    }
    if (is_collective)
        MPI_Alltoallv(out, counts, places, MPI_BYTE, in, counts, places, MPI_BYTE, part);
    else
        MPI_Waitall(2 * peers, requests, MPI_STATUSES_IGNORE);
    for (int peer = 0; peer < peers; peer++)
        CHECK(is_filled(in + places[peer], argument, mix3(round, peer, me)), "from %d", peer);
    release(out, peers * argument), release(in, peers * argument);
}

static void exchange_messages(int round) {
    exchange(round, false);
}

static void transpose(int round) {
    exchange(round, true);
}

/* Each two ranks of a node trade a message of so many bytes. */
static void local_pairs(void) {
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &part);
    measure(exchange_messages);
}

/* Each column, which has one rank of every node, transposes so many bytes a pair. */
static void columns(void) {
    int local;
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &part);
    MPI_Comm_rank(part, &local);
    MPI_Comm_split(WORLD, local, 0, &part);
    measure(transpose);
}

static int row(int of) {
    return of / 100;
}

static int column(int of) {
    return of % 100;
}

static int scattered(int of) {
    return mix(of, 1) % 7;
}

/* Splits the world by regular colours and by irregular ones, in the reverse order, and checks each part's members. */
static void splits(void) {
    int (*colours[])(int) = {row, column, scattered};
    MPI_Group world, members;
    MPI_Comm_group(WORLD, &world);
    for (size_t kind = 0; kind < LENGTH(colours); kind++) {
        MPI_Comm_split(WORLD, colours[kind](rank), -rank, &part);
        MPI_Comm_group(part, &members);
        for (int other = size - 1, count = 0, found; other >= 0; other--) {
            MPI_Group_translate_ranks(world, 1, &other, members, &found);
            CHECK(found == (colours[kind](other) == colours[kind](rank) ? count++ : MPI_UNDEFINED), "rank %d", other);
        }
        MPI_Group_free(&members), MPI_Comm_free(&part);
    }
}

/* Makes a window whose parts differ in size, and puts a word at the end of the next rank's. */
static void window(void) {
    int *words, next = (rank + 1) % size;
    MPI_Win handle;
    MPI_Win_allocate((1 + row(rank)) * sizeof *words, sizeof *words, MPI_INFO_NULL, WORLD, &words, &handle);
    MPI_Win_fence(0, handle);
    MPI_Put(&rank, 1, MPI_INT, next, row(next), 1, MPI_INT, handle);
    MPI_Win_fence(0, handle);
    CHECK((words[row(rank)] + 1) % size == rank, "got %d", words[row(rank)]);
    MPI_Win_free(&handle);
}

int main(int argc, char **argv) {
    static const Case cases[] = {CASE(flood), CASE(local_pairs), CASE(columns), CASE(splits), CASE(window)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
