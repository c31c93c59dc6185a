/* Duplicating, splitting and freeing. */
#include "trial.h"
#include "held.h"

#include <dirent.h>

static void exercise(MPI_Comm comm, uint64_t seed, int calls) {
    for (int i = 0; i < calls; i++)
        attempt(random_trial(comm, mix(seed, i), 17));
}

static int colour_of(int round, int world_rank) {
    uint64_t hash = mix3(round, world_rank, 0);
    return hash % 7 == 0 ? MPI_UNDEFINED : (int)(hash / 7 % (1 + round % 4)) * 1000003;
}

/* Few distinct keys, some negative, so that ties have to be broken by the old rank. */
static int key_of(int round, int world_rank) {
    return (int)(mix3(round, world_rank, 1) % 5) - 2;
}

static void check_membership(MPI_Comm part, int round) {
    int members = 0, before = 0, key = key_of(round, rank), part_rank, part_size;
    for (int other = 0; other < size; other++) {
        if (colour_of(round, other) == colour_of(round, rank)) {
            members++;
            before += key_of(round, other) < key || (key_of(round, other) == key && other < rank);
        }
    }
    MPI_Comm_rank(part, &part_rank);
    MPI_Comm_size(part, &part_size);
    CHECK(part_rank == before && part_size == members, "%d of %d, not %d of %d", part_rank, part_size, before,
          members);
}

static void splits(void) {
    for (int round = 0; round < 12; round++) {
        MPI_Comm part, half;
        MPI_Comm_split(WORLD, colour_of(round, rank), key_of(round, rank), &part);
        CHECK((part == MPI_COMM_NULL) == (colour_of(round, rank) == MPI_UNDEFINED), "round %d", round);
        if (part == MPI_COMM_NULL)
            continue;
        check_membership(part, round);
        exercise(part, mix(round, colour_of(round, rank)), 20);
        MPI_Comm_split(part, rank % 2, -rank, &half);
        MPI_Comm_free(&part);
        CHECK(part == MPI_COMM_NULL, "free leaves the handle");
        exercise(half, mix3(round, colour_of(round, rank), rank % 2), 10);
        MPI_Comm_free(&half);
    }
    exercise(MPI_COMM_SELF, rank, 30);
}

/* Order counts only within one communicator, so neighbours start these calls in opposite orders. */
static void duplicates(void) {
    enum { COPIES = 6 };
    MPI_Comm copies[COPIES];
    for (int i = 0; i < COPIES; i++)
        MPI_Comm_dup(i ? copies[i - 1] : WORLD, &copies[i]);
    for (int round = 0; round < 20; round++) {
        Trial trials[COPIES];
        for (int turn = 0; turn < COPIES; turn++) {
            int i = rank % 2 ? turn : COPIES - 1 - turn;
            trials[i] = random_trial(copies[i], mix3(round, i, 0), 17);
            trials[i].nonblocking = true;
            begin(&trials[i]);
        }
        for (int i = 0; i < COPIES; i++)
            finish(&trials[i]);
    }
    for (int i = 0; i < COPIES; i++)
        MPI_Comm_free(&copies[i]);
}

static void free_while_pending(void) {
    for (int round = 0; round < 30; round++) {
        MPI_Comm copy;
        MPI_Comm_dup(WORLD, &copy);
        Trial trial = random_trial(copy, round, 19);
        trial.nonblocking = true;
        begin(&trial);
        MPI_Comm_free(&copy);
        finish(&trial);
    }
}

static int open_descriptors(void) {
    int count = 0;
    DIR *directory = opendir("/proc/self/fd");
    while (readdir(directory))
        count++;
    closedir(directory);
    return count;
}

static void make_use_and_free(int rounds) {
    for (int round = 0; round < rounds; round++) {
        MPI_Comm copy, part;
        MPI_Comm_dup(WORLD, &copy);
        MPI_Comm_split(copy, (rank + round) % size < size / 2, rank, &part);
        attempt(random_trial(copy, round % 100, 12));
        attempt(random_trial(part, round % 100, 12));
        MPI_Comm_free(&copy);
        MPI_Comm_free(&part);
    }
    MPI_Barrier(WORLD);
}

/* The first rounds open the connections and touch the pools. A leak of 512 bytes a communicator then shows.
 */
static void churn(void) {
    enum { ROUNDS = 2000, SLACK_BYTES = 2 * ROUNDS * 512 };
    make_use_and_free(ROUNDS / 2);
    long bytes = held_bytes();
    int descriptors = open_descriptors();
    make_use_and_free(ROUNDS);
    CHECK(held_bytes() - bytes < SLACK_BYTES, "grew by %ld bytes", held_bytes() - bytes);
    CHECK(open_descriptors() <= descriptors, "from %d descriptors to %d", descriptors, open_descriptors());
}

static long mapped_bytes(void) {
    long pages = 0;
    FILE *statm = fopen("/proc/self/statm", "r");
    CHECK(statm && fscanf(statm, "%ld", &pages) == 1, "cannot read /proc/self/statm");
    fclose(statm);
    return pages * sysconf(_SC_PAGESIZE);
}

/* Every communicator and persistent collective runs small and large calls, and then lies idle. Its second turn finds
 * its memory given back. */
static void idle(void) {
    enum { EACH = 100, LARGE = 1 << 17 };
    static double ones[LARGE], sums[LARGE];
    MPI_Comm copies[EACH];
    MPI_Request requests[EACH];
    for (int i = 0; i < LARGE; i++)
        ones[i] = 1;
    MPI_Allreduce(ones, sums, LARGE, MPI_DOUBLE, MPI_SUM, WORLD);
    long before = mapped_bytes();
    for (int i = 0; i < EACH; i++) {
        MPI_Comm_dup(WORLD, &copies[i]);
        MPI_Allreduce_init(ones, sums, LARGE, MPI_DOUBLE, MPI_SUM, WORLD, MPI_INFO_NULL, &requests[i]);
    }
    for (int turn = 0; turn < 2 * EACH; turn++) {
        exercise(copies[turn % EACH], turn, 2);
        sums[LARGE - 1] = 0;
        MPI_Allreduce(ones, sums, LARGE, MPI_DOUBLE, MPI_SUM, copies[turn % EACH]);
        CHECK(sums[LARGE - 1] == size, "turn %d", turn);
        sums[LARGE - 1] = 0;
        MPI_Start(&requests[turn % EACH]);
        MPI_Wait(&requests[turn % EACH], MPI_STATUS_IGNORE);
        CHECK(sums[LARGE - 1] == size, "persistent, turn %d", turn);
    }
    long each_bytes = (mapped_bytes() - before) / (2 * EACH);
    CHECK(each_bytes < 1 << 20, "each takes %ld bytes of address space", each_bytes);
    for (int i = 0; i < EACH; i++) {
        MPI_Request_free(&requests[i]);
        MPI_Comm_free(&copies[i]);
    }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(splits), CASE(duplicates), CASE(free_while_pending), CASE(churn),
                                 CASE(idle)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
