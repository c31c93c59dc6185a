/* One-sided calls, on every flavour of window that may span nodes. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"
#include "core_waits.h"

#include <complex.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>

#define EXPECT(class, call)                                            \
    do {                                                               \
        int class_ = class_of(call);                                   \
        CHECK(class_ == (class), "%s gave class %d", #call, class_);   \
    } while (0)

typedef enum { CREATED, ALLOCATED, DYNAMIC, FLAVOURS } Flavour;

/* The one window that is open. Displacements count bytes, and each rank's part starts at its entry of `starts`. */
static MPI_Win window;
static MPI_Comm parent = WORLD;
static Flavour flavour;
static char *own;
static size_t own_bytes;
static MPI_Aint starts[256];

static void *map(size_t bytes) {
    return mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
}

/* Any later use of the memory ends the process. */
static void forbid(void *memory, size_t bytes) {
    mprotect(memory, bytes, PROT_NONE);
}

static void open_window(size_t bytes) {
    MPI_Aint start = 0;
    own_bytes = bytes;
    if (flavour == ALLOCATED) {
        MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, parent, &own, &window);
    } else if (flavour == CREATED) {
        MPI_Win_create(own = map(bytes), bytes, 1, MPI_INFO_NULL, parent, &window);
    } else {
        MPI_Win_create_dynamic(MPI_INFO_NULL, parent, &window);
        MPI_Win_attach(window, own = map(bytes), bytes / 2);
        MPI_Win_attach(window, own + bytes / 2, bytes - bytes / 2);
        MPI_Get_address(own, &start);
    }
    MPI_Allgather(&start, 1, MPI_AINT, starts, 1, MPI_AINT, WORLD);
}

static void free_window(int error_class) {
    EXPECT(error_class, MPI_Win_free(&window));
    if (flavour != ALLOCATED)
        forbid(own, own_bytes);
}

static void close_window(void) { free_window(MPI_SUCCESS); }

typedef enum { FENCE, START, LOCK, LOCK_ALL, EPOCHS } Epoch;

static MPI_Group group_of(int member) {
    MPI_Group all, one;
    MPI_Win_get_group(window, &all);
    MPI_Group_incl(all, 1, &member, &one);
    return one;
}

static void open_epoch(Epoch epoch, int origin, int target) {
    if (epoch == FENCE) {
        MPI_Win_fence(0, window);
    } else if (epoch == START) {
        MPI_Win_post(group_of(origin), 0, window);
        MPI_Win_start(group_of(target), 0, window);
    } else {
        MPI_Barrier(WORLD);
        epoch == LOCK ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window) : MPI_Win_lock_all(0, window);
    }
}

static void close_epoch(Epoch epoch, int target) {
    if (epoch == FENCE) {
        MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    } else if (epoch == START) {
        MPI_Win_complete(window);
        MPI_Win_wait(window);
    } else {
        epoch == LOCK ? MPI_Win_unlock(target, window) : MPI_Win_unlock_all(window);
        MPI_Barrier(WORLD);
    }
}

/* A datatype of `count` ints among three times as many: dense, strided or ragged. `places` gets the index of each. */
static MPI_Datatype random_type(uint64_t seed, int count, int *places) {
    MPI_Datatype type;
    for (int i = 0; i < count; i++)
        places[i] = seed % 3 == 0 ? count + i : seed % 3 == 1 ? 3 * (count - 1 - i) : 3 * i + (int)(mix(seed, i) % 3);
    MPI_Type_create_indexed_block(count, 1, places, MPI_INT, &type);
    MPI_Type_commit(&type);
    return type;
}

static int value(int round, int owner, int index) {
    return mix3(round, owner, index) % 1000000;
}

/* Each rank makes one access to another, and both check every int of their memory. */
static void transfers(void) {
    enum { MOST = 1 << 16, SPACE = 3 * MOST, PUT = 0, GET, ADD, FETCH_AND_ADD, VERBS };
    static int data[SPACE], got[SPACE], expected[SPACE], near[MOST], far[MOST];
    for (flavour = 0; flavour < FLAVOURS; flavour++) {
        open_window(sizeof data);
        int *part = (int *)own;
        for (int round = 0; round < 3 * VERBS * EPOCHS; round++) {
            uint64_t seed = mix3(size, flavour, round);
            int verb = round % VERBS, count = 1 + mix(seed, 1) % (MOST >> 6 * (round / VERBS / EPOCHS));
            int shift = mix(seed, 2) % size, target = (rank + shift) % size, origin = (rank + size - shift) % size;
            Epoch epoch = round / VERBS % EPOCHS;
            MPI_Datatype here = random_type(mix(seed, 3), count, near), there = random_type(mix(seed, 4), count, far);
            for (int i = 0; i < 3 * count; i++)
                expected[i] = part[i] = value(round, rank, i), data[i] = value(~round, rank, i), got[i] = -1;
            open_epoch(epoch, origin, target);
            MPI_Aint start = starts[target];
            if (verb == PUT) MPI_Put(data, 1, here, target, start, 1, there, window);
            if (verb == GET) MPI_Get(got, 1, here, target, start, 1, there, window);
            if (verb == ADD) MPI_Accumulate(data, 1, here, target, start, 1, there, MPI_SUM, window);
            if (verb == FETCH_AND_ADD)
                MPI_Get_accumulate(data, 1, here, got, 1, here, target, start, 1, there, MPI_SUM, window);
            MPI_Type_free(&here);
            MPI_Type_free(&there);
            close_epoch(epoch, target);
            for (int i = 0; i < count && verb != GET; i++)
                expected[far[i]] = (verb == PUT ? 0 : expected[far[i]]) + value(~round, origin, near[i]);
            CHECK(memcmp(part, expected, 3 * count * sizeof(int)) == 0, "flavour %d, round %d", flavour, round);
            memset(expected, -1, 3 * count * sizeof(int));
            for (int i = 0; i < count && (verb == GET || verb == FETCH_AND_ADD); i++)
                expected[near[i]] = value(round, target, far[i]);
            CHECK(memcmp(got, expected, 3 * count * sizeof(int)) == 0, "flavour %d, round %d", flavour, round);
        }
        close_window();
    }
}

/* A buffer is the program's again as soon as its request has ended. */
static void requests(void) {
    enum { BYTES = 3 << 20 };
    int next = (rank + 1) % size;
    for (flavour = 0; flavour < FLAVOURS; flavour++) {
        open_window(BYTES);
        MPI_Win_lock_all(0, window);
        for (int bytes = 3; bytes <= BYTES; bytes *= 32) {
            MPI_Request request;
            char *sent = map(bytes), *got = map(bytes);
            fill(sent, bytes, mix(rank, bytes));
            MPI_Rput(sent, bytes, MPI_BYTE, next, starts[next], bytes, MPI_BYTE, window, &request);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            forbid(sent, bytes);
            MPI_Win_flush(next, window);
            MPI_Rget(got, bytes, MPI_BYTE, next, starts[next], bytes, MPI_BYTE, window, &request);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            CHECK(is_filled(got, bytes, mix(rank, bytes)), "flavour %d, %d bytes", flavour, bytes);
            forbid(got, bytes);
        }
        MPI_Win_unlock_all(window);
        close_window();
    }
}

typedef struct {
    double complex wide;
    long fetched, swapped, guarded, tickets;
} Counters;

enum { INCREMENTS = 100, THREADS = 2 };
#define COUNTER(field) 0, starts[0] + offsetof(Counters, field)

static void *count_atomically(void *unused) {
    for (long round = 0, one = 1, ticket, seen = 0, guess; round < INCREMENTS; round++) {
        double complex step = 1 + 2 * I;
        MPI_Accumulate(&step, 1, MPI_C_DOUBLE_COMPLEX, COUNTER(wide), 1, MPI_C_DOUBLE_COMPLEX, MPI_SUM, window);
        MPI_Fetch_and_op(&one, &ticket, MPI_LONG, COUNTER(fetched), MPI_SUM, window);
        MPI_Win_flush_local(0, window);
        MPI_Accumulate(&ticket, 1, MPI_LONG, COUNTER(tickets), 1, MPI_LONG, MPI_SUM, window);
        do {
            long more = (guess = seen) + 1;
            MPI_Compare_and_swap(&more, &guess, &seen, MPI_LONG, COUNTER(swapped), window);
            MPI_Win_flush(0, window);
        } while (seen != guess);
    }
    return unused;
}

/* Ranks on the target's node and on others count together, by atomics and then under a lock. */
static void counters(void) {
    for (flavour = 0; flavour < FLAVOURS; flavour++) {
        pthread_t other;
        open_window(2 * sizeof(Counters));
        MPI_Win_lock_all(0, window);
        pthread_create(&other, NULL, count_atomically, NULL);
        count_atomically(NULL);
        pthread_join(other, NULL);
        MPI_Win_unlock_all(window);
        for (long round = 0, count; round < THREADS * INCREMENTS; round++) {
            MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
            MPI_Get(&count, 1, MPI_LONG, COUNTER(guarded), 1, MPI_LONG, window);
            MPI_Win_flush(0, window);
            count++;
            MPI_Put(&count, 1, MPI_LONG, COUNTER(guarded), 1, MPI_LONG, window);
            MPI_Win_unlock(0, window);
        }
        MPI_Win_fence(0, window);
        Counters is = *(Counters *)own;
        long all = rank == 0 ? THREADS * INCREMENTS * size : 0;
        CHECK(is.fetched == all && is.swapped == all && is.guarded == all && is.tickets == all * (all - 1) / 2 &&
                  is.wide == all * (1 + 2 * I),
              "flavour %d: %ld %ld %ld %ld %g", flavour, is.fetched, is.swapped, is.guarded, is.tickets, creal(is.wide));
        close_window();
    }
}

/* The window is the middle third of some memory. Each stray put starts inside it, or just before. */
static void outside(void) {
    enum { WORDS = 1 << 14 };
    static long memory[3 * WORDS], zeroes[3 * WORDS], data[WORDS];
    MPI_Datatype backwards;
    MPI_Type_vector(2, 1, -2, MPI_LONG, &backwards);
    MPI_Type_commit(&backwards);
    memset(data, 1, sizeof data);
    for (int trial = 0; trial < 6 * size; trial++) {
        int is_dynamic = trial % 2, stray = trial / 2 % 3, target = trial / 6;
        MPI_Aint start = 0;
        if (is_dynamic) {
            MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
            MPI_Win_attach(window, memory + WORDS, sizeof data);
            MPI_Win_attach(window, memory + 2 * WORDS, sizeof data);
            MPI_Win_detach(window, memory + 2 * WORDS);
            MPI_Get_address(memory + WORDS, &start);
        } else {
            MPI_Win_create(memory + WORDS, sizeof data, 1, MPI_INFO_NULL, WORLD, &window);
        }
        MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
        MPI_Bcast(&start, 1, MPI_AINT, target, WORLD);
        if (rank == 0) {
            MPI_Win_lock(MPI_LOCK_SHARED, target, 0, window);
            int error = stray == 0   ? MPI_Put(data, 2, MPI_LONG, target, start + sizeof data - 8, 2, MPI_LONG, window)
                        : stray == 1 ? MPI_Put(data, WORDS, MPI_LONG, target, start + 1, WORDS, MPI_LONG, window)
                                     : MPI_Put(data, 2, MPI_LONG, target, start + 8, 1, backwards, window);
            EXPECT(is_dynamic ? MPI_SUCCESS : MPI_ERR_RMA_RANGE, error);
            EXPECT(is_dynamic ? MPI_ERR_RMA_RANGE : MPI_SUCCESS, MPI_Win_unlock(target, window));
        }
        EXPECT(is_dynamic ? MPI_ERR_RMA_RANGE : MPI_SUCCESS, MPI_Win_free(&window));
        CHECK(memcmp(memory, zeroes, sizeof memory) == 0, "trial %d has written", trial);
    }
}

static void mistakes(void) {
    long word = 0;
    flavour = DYNAMIC;
    open_window(16);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    EXPECT(MPI_ERR_RMA_SYNC, MPI_Put(&word, 1, MPI_LONG, 0, starts[0], 1, MPI_LONG, window));
    EXPECT(MPI_ERR_RMA_SYNC, MPI_Win_complete(window));
    EXPECT(MPI_ERR_RMA_SYNC, MPI_Win_wait(window));
    EXPECT(MPI_ERR_RMA_ATTACH, MPI_Win_attach(window, own + 15, 2));
    EXPECT(MPI_ERR_BASE, MPI_Win_detach(window, &word));
    MPI_Win_fence(0, window);
    MPI_Win_lock_all(0, window);
    EXPECT(MPI_ERR_RMA_SYNC, MPI_Win_start(MPI_GROUP_EMPTY, 0, window));
    EXPECT(MPI_ERR_RANK, MPI_Put(&word, 1, MPI_LONG, size, 0, 1, MPI_LONG, window));
    EXPECT(MPI_ERR_DISP, MPI_Put(&word, 1, MPI_LONG, 0, -8, 1, MPI_LONG, window));
    EXPECT(MPI_ERR_TRUNCATE, MPI_Get(&word, 1, MPI_LONG, 0, starts[0], 2, MPI_LONG, window));
    EXPECT(MPI_ERR_TYPE, MPI_Accumulate(&word, 1, MPI_LONG, 0, starts[0], 1, MPI_DOUBLE, MPI_SUM, window));
    EXPECT(MPI_ERR_OP, MPI_Accumulate(&word, 1, MPI_DOUBLE, 0, starts[0], 1, MPI_DOUBLE, MPI_BOR, window));
    EXPECT(MPI_ERR_TYPE, MPI_Compare_and_swap(&word, &word, &word, MPI_DOUBLE, 0, starts[0], window));
    EXPECT(MPI_SUCCESS, MPI_Win_unlock_all(window));
    EXPECT(MPI_ERR_RMA_SYNC, MPI_Get(&word, 1, MPI_LONG, 0, starts[0], 1, MPI_LONG, window));
    close_window();
}

/* All ranks pour accesses into the last, with no flush. That is stopped for the first second. */
static void flood(void) {
    enum { WORDS = 256, ACCESSES = 50000, BUDGET_KIB = 16 << 10 };
    static long ones[WORDS], got[ACCESSES];
    int last = size - 1;
    for (int i = 0; i < WORDS; i++)
        ones[i] = 1;
    open_window(2 * sizeof ones);
    MPI_Win_fence(0, window);
    long before_kib = status_kib("VmHWM:");
    if (rank == last)
        CHECK(system("kill -STOP $PPID; sleep 1; kill -CONT $PPID") == 0, "no pause");
    for (int i = 0; i < ACCESSES; i++)
        MPI_Accumulate(ones, WORDS, MPI_LONG, last, 0, WORDS, MPI_LONG, MPI_SUM, window);
    for (int i = 0; i < ACCESSES; i++)
        MPI_Get(&got[i], 1, MPI_LONG, last, sizeof ones, 1, MPI_LONG, window);
    MPI_Win_fence(0, window);
    CHECK(rank != last || *(long *)own == (long)ACCESSES * size, "the sum is %ld", *(long *)own);
    CHECK(status_kib("VmHWM:") - before_kib < BUDGET_KIB, "grown by %ld KiB", status_kib("VmHWM:") - before_kib);
    close_window();
}

enum { GETS = 100 };

typedef struct {
    int counted, quick;
} Tally;

/* With an argument, a get is left out if the job waited over so many microseconds for cores during it, be it quick or slow. */
static void time_get(Tally *tally) {
    long word;
    double earlier_waits = seconds_without_a_core(), start = MPI_Wtime();
    MPI_Get(&word, 1, MPI_LONG, size - 1, 0, 1, MPI_LONG, window);
    MPI_Win_flush(size - 1, window);
    bool is_quick = MPI_Wtime() - start < 1e-3;
    bool had_cores = argument == 0 || seconds_without_a_core() - earlier_waits <= 1e-6 * argument;
    if (had_cores && tally->counted < GETS)
        tally->counted++, tally->quick += is_quick;
}

/* After each barrier the last rank computes until rank 0 has put the round's number. Most gets must take under a millisecond
 * meanwhile: both of those that come at once, and of those that find the target's service thread asleep. */
static void computing(void) {
    int last = size - 1;
    Tally prompt = {0}, late = {0};
    bool is_over = false;
    open_window(sizeof(long));
    MPI_Win_lock_all(0, window);
    watch_core_waits();
    for (long round = 1; !is_over; round++) {
        MPI_Barrier(WORLD);
        while (rank == last && *(volatile long *)own != round) {}
        if (rank == 0) {
            usleep(round % 2 ? 5000 : 50);
            time_get(round % 2 ? &late : &prompt);
            MPI_Put(&round, 1, MPI_LONG, last, 0, 1, MPI_LONG, window);
            MPI_Win_flush(last, window);
        }
        is_over = prompt.counted == GETS && late.counted == GETS;
        MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_C_BOOL, MPI_LOR, WORLD);
    }
    CHECK(rank != 0 || (prompt.quick > GETS / 2 && late.quick > GETS / 2), "%d and %d were quick", prompt.quick, late.quick);
    MPI_Win_unlock_all(window);
    close_window();
}

/* Waits for `victim` in one of seven ways, until that fails. It holds the lock of rank 0, and rank 4 has posted to it. */
static int depend_on(int victim, char *buffer, int bytes) {
    int error = MPI_SUCCESS;
    MPI_Request request;
    if (rank < 2 || rank == 6)
        return rank == 1 ? MPI_Win_fence(0, window) : MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    if (rank == 4 || rank == 5)
        return rank == 4 ? MPI_Win_wait(window) : MPI_Win_start(group_of(victim), 0, window);
    error = MPI_Win_lock(MPI_LOCK_SHARED, victim, 0, window);
    while (!error && rank == 2)
        if (!(error = MPI_Put(buffer, bytes, MPI_BYTE, victim, starts[victim], bytes, MPI_BYTE, window)))
            error = MPI_Win_flush(victim, window);
    while (!error && rank == 3)
        if (!(error = MPI_Rget(buffer, bytes, MPI_BYTE, victim, starts[victim] + bytes, bytes, MPI_BYTE, window, &request)))
            error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    return error;
}

/* The last of eight ranks raises the signal `argument / FLAVOURS` in its epochs. If that is 0, its node is cut off at 2 s. */
static void fault(void) {
    enum { BYTES = 1 << 20 };
    int victim = size - 1, signal = argument / FLAVOURS, pid = getpid();
    double fault_at = MPI_Wtime() + 2;
    char *buffer = map(BYTES);
    flavour = argument % FLAVOURS;
    open_window(2 * BYTES);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    if (rank == 4)
        MPI_Win_post(group_of(victim), 0, window);
    if (rank == victim)
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Bcast(&pid, 1, MPI_INT, victim, WORLD);
    if (signal)
        fault_at = MPI_Wtime();
    if (rank == victim) {
        usleep(300000);
        raise(signal);
        pause();
    }
    EXPECT(MPIX_ERR_PROC_FAILED, depend_on(victim, buffer, BYTES));
    forbid(buffer, BYTES);
    free_window(MPIX_ERR_PROC_FAILED);
    CHECK(MPI_Wtime() - fault_at < 10, "the error took %.1f s", MPI_Wtime() - fault_at);
    kill(pid, SIGKILL);

    MPI_Comm survivors;
    MPIX_Comm_shrink(WORLD, &survivors);
    MPI_Comm_size(survivors, &size);
    MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, survivors, &own, &window);
    MPI_Win_fence(0, window);
    MPI_Accumulate(&(int){1}, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
    MPI_Win_fence(0, window);
    CHECK(rank > 0 || *(int *)own == victim, "%d survivors were counted", *(int *)own);
    MPI_Win_free(&window);
}

/* Rank 0 frees the window with a lock held, as on its way to recover from some other error. */
static void freed_in_epoch(void) {
    open_window(8);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    if (rank == 0)
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
    MPI_Barrier(WORLD);
    if (rank > 0)
        EXPECT(MPIX_ERR_PROC_FAILED, MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window));
    free_window(MPIX_ERR_PROC_FAILED);
}

/* Rank 0 frees the window without the post that the others wait for. */
static void freed_early(void) {
    open_window(8);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    if (rank > 0)
        EXPECT(MPIX_ERR_PROC_FAILED, MPI_Win_start(group_of(0), 0, window));
    free_window(MPIX_ERR_PROC_FAILED);
}

/* Rank 0 revokes the window's communicator, while each of four others waits for it in another way. */
static void revoked(void) {
    for (flavour = 0; flavour < FLAVOURS; flavour++) {
        MPI_Comm_dup(WORLD, &parent);
        open_window(8);
        MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
        if (rank == 0)
            MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
        if (rank == 4)
            MPI_Win_post(group_of(0), 0, window), MPI_Comm_free(&parent);
        MPI_Barrier(WORLD);
        if (rank == 0)
            usleep(20000), MPIX_Comm_revoke(parent);
        EXPECT(MPIX_ERR_REVOKED, rank == 0   ? MPI_Win_flush(1, window)
                                 : rank == 1 ? MPI_Win_fence(0, window)
                                 : rank == 2 ? MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window)
                                 : rank == 3 ? MPI_Win_start(group_of(0), 0, window)
                                             : MPI_Win_wait(window));
        MPI_Barrier(WORLD);
        free_window(MPIX_ERR_REVOKED);
    }
}

/* The last rank keeps storing in memory that rank 0 gets and puts. MPI allows that, and each byte is then an old or a new one. */
static void racing(void) {
    enum { BYTES = 1 << 20 };
    static char got[BYTES];
    int last = size - 1;
    open_window(BYTES + 1);
    MPI_Win_lock_all(0, window);
    memset(own, 1, BYTES);
    MPI_Barrier(WORLD);
    for (int round = 0; rank == last && !((volatile char *)own)[BYTES]; round++)
        memset(own, 1 + round % 100, BYTES);
    for (int round = 0; rank == 0 && round < 100; round++) {
        int bytes = BYTES >> round % 10;
        memset(got, 0, bytes);
        MPI_Get(got, bytes, MPI_BYTE, last, 0, bytes, MPI_BYTE, window);
        MPI_Win_flush(last, window);
        CHECK(!memchr(got, 0, bytes), "round %d", round);
        MPI_Put(got, bytes, MPI_BYTE, last, 0, bytes, MPI_BYTE, window);
        MPI_Win_flush(last, window);
    }
    if (rank == 0)
        MPI_Put("!", 1, MPI_BYTE, last, BYTES, 1, MPI_BYTE, window);
    MPI_Win_unlock_all(window);
    close_window();
}

typedef enum { NO_CALL, FINALIZES, FAILS_AND_CALLS, CALLS, CALLS_FIRST, FREES_WINDOW, HANDLERS } Handler;

/* Every handler reuses the window's memory, as an allocator would. */
static void handle_exit(void) {
    Handler handler = argument % HANDLERS;
    if (handler == CALLS_FIRST)
        MPI_Iprobe(0, 0, WORLD, &(int){0}, MPI_STATUS_IGNORE);
    fill(own, own_bytes, UNWRITTEN);
    if (handler == FAILS_AND_CALLS || handler == CALLS)
        MPI_Iprobe(0, 0, WORLD, &(int){0}, MPI_STATUS_IGNORE);
    usleep(200000);
    if (handler == FREES_WINDOW)
        MPI_Win_free(&window);
    if (handler == FINALIZES || handler == FREES_WINDOW)
        MPI_Finalize();
    printf("untouched: %d\n", is_filled(own, own_bytes, UNWRITTEN));
}

/* Rank 0 exits, while rank 1 keeps putting and getting the same `argument / HANDLERS` bytes. */
static void exiting(void) {
    int bytes = argument / HANDLERS, error = MPI_SUCCESS;
    char *got = map(bytes);
    open_window(2 * bytes);
    fill(own, bytes, 1);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    if (rank == 1)
        MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Barrier(WORLD);
    if (rank == 0) {
        usleep(20000);
        atexit(handle_exit);
        exit(argument % HANDLERS == FAILS_AND_CALLS ? 3 : 0);
    }
    for (double end = MPI_Wtime() + 10; !error && MPI_Wtime() < end;) {
        if ((error = MPI_Get(got, bytes, MPI_BYTE, 0, 0, bytes, MPI_BYTE, window)) || (error = MPI_Win_flush(0, window)))
            break;
        CHECK(is_filled(got, bytes, 1), "a get has read reused memory");
        if (bytes % 2 && !(error = MPI_Put(got, bytes, MPI_BYTE, 0, bytes, bytes, MPI_BYTE, window)))
            error = MPI_Win_flush(0, window);
    }
    EXPECT(MPIX_ERR_PROC_FAILED, error);
    puts("accessed: rightly");
    MPI_Win_unlock(0, window);
    free_window(MPIX_ERR_PROC_FAILED);
    MPI_Finalize();
    exit(0);
}

static void announce_and_free_window(void) {
    MPI_Send(NULL, 0, MPI_BYTE, 1, 0, WORLD);
    MPI_Win_free(&window);
    MPI_Finalize();
}

/* Rank 0 frees the window in an exit handler, which leaves its memory alone. Rank 1 gets from it meanwhile. */
static void served_at_exit(void) {
    char got[8];
    open_window(sizeof got);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    fill(own, sizeof got, 1);
    if (rank == 0) {
        atexit(announce_and_free_window);
        exit(0);
    }
    MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    bool is_served = !MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window) &&
                     !MPI_Get(got, sizeof got, MPI_BYTE, 0, 0, sizeof got, MPI_BYTE, window) && !MPI_Win_unlock(0, window);
    CHECK(is_served, "a valid access has failed");
    CHECK(is_filled(got, sizeof got, 1), "wrong data");
    close_window();
}

static char pending[1 << 20];

/* With an `argument`, it first reuses the buffer of a pending get. */
static void free_window_at_exit(void) {
    fill(pending, sizeof pending, UNWRITTEN);
    int error = MPI_Win_fence(0, window);
    CHECK(argument || !error, "the fence has failed");
    free_window(argument ? MPIX_ERR_PROC_FAILED : MPI_SUCCESS);
    MPI_Finalize();
    printf("untouched: %d\n", is_filled(pending, sizeof pending, UNWRITTEN));
}

/* Rank 0 leaves the last fence to an exit handler, and nobody accesses its part. */
static void freed_at_exit(void) {
    open_window(sizeof pending);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    MPI_Win_fence(0, window);
    if (rank == 0) {
        if (argument)
            MPI_Get(pending, sizeof pending, MPI_BYTE, 1, 0, sizeof pending, MPI_BYTE, window);
        atexit(free_window_at_exit);
        exit(0);
    }
    MPI_Win_fence(0, window);
    free_window(argument ? MPIX_ERR_PROC_FAILED : MPI_SUCCESS);
    MPI_Finalize();
    exit(0);
}

/* Nobody frees the window. The others finalize at once, the last with a lock if `argument` is 1. */
static void never_freed(void) {
    enum { BYTES = 1 << 20 };
    char *data = map(BYTES);
    open_window(BYTES);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    if (argument == 1 && rank == size - 1)
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window);
    MPI_Barrier(WORLD);
    if (rank == 0) {
        for (int round = 1; round <= 2; round++) {
            sleep(1);
            MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
            fill(data, BYTES, round);
            MPI_Put(data, BYTES, MPI_BYTE, 1, starts[1], BYTES, MPI_BYTE, window);
            EXPECT(MPI_SUCCESS, MPI_Win_flush(1, window));
            fill(data, BYTES, UNWRITTEN);
            MPI_Get(data, BYTES, MPI_BYTE, 1, starts[1], BYTES, MPI_BYTE, window);
            EXPECT(MPI_SUCCESS, MPI_Win_unlock(1, window));
            CHECK(is_filled(data, BYTES, round), "a get from a rank that is finalizing");
        }
        /* What needs the program of such a rank must still fail. */
        int error;
        if (argument == 2) {
            MPI_Group all, other;
            MPI_Comm_group(WORLD, &all);
            MPI_Group_incl(all, 1, (int[]){1}, &other);
            MPI_Win_post(other, 0, window);
            error = MPI_Win_wait(window);
        } else {
            error = argument ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, size - 1, 0, window) : MPI_Win_fence(0, window);
        }
        CHECK(error != MPI_SUCCESS, "a call succeeded without a rank that it needs");
    }
    EXPECT(MPI_SUCCESS, MPI_Finalize());
    puts("served");
    exit(0);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(transfers), CASE(requests),  CASE(counters), CASE(outside),        CASE(mistakes),
                                 CASE(flood),     CASE(computing), CASE(fault),    CASE(freed_in_epoch), CASE(freed_early),
                                 CASE(revoked),   CASE(racing),    CASE(exiting), CASE(served_at_exit),  CASE(freed_at_exit),  CASE(never_freed)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
