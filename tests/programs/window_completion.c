/* One-sided calls that must neither succeed without their effect nor wait for ever. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"

#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <wchar.h>

static MPI_Win window;

static void *allocate(MPI_Aint bytes) {
    void *base;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, WORLD, &base, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    return base;
}

static void tell(int to, int value) { MPI_Send(&value, 1, MPI_INT, to, 0, WORLD); }

static int hear(int from) {
    int value;
    CHECK(!MPI_Recv(&value, 1, MPI_INT, from, 0, WORLD, MPI_STATUS_IGNORE), "from rank %d", from);
    return value;
}

/* Rank 1 fails one window after another, while rank 0 gets from it in several commands. */
static void gets_while_the_window_fails(void) {
    enum { RUNS = 20000, ROUNDS = 30 };
    static int places[RUNS];
    static char source[4 * RUNS], copy[RUNS];
    MPI_Datatype scattered;
    for (int i = 0; i < RUNS; i++)
        places[i] = 4 * i + mix(0, i) % 3;
    MPI_Type_create_indexed_block(RUNS, 1, places, MPI_BYTE, &scattered);
    MPI_Type_commit(&scattered);
    memset(source, 1, sizeof source);
    for (int round = 0; round < ROUNDS; round++) {
        MPI_Comm comm;
        MPI_Request request;
        MPI_Comm_dup(WORLD, &comm);
        MPI_Win_create(source, sizeof source, 1, MPI_INFO_NULL, comm, &window);
        MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
        MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
        MPI_Barrier(WORLD);
        if (rank == 1)
            usleep(1000 + 37 * round), MPIX_Comm_revoke(comm);
        while (rank == 0 && !MPI_Rget(memset(copy, 0, RUNS), RUNS, MPI_BYTE, 1, 0, 1, scattered, window, &request) &&
               !MPI_Wait(&request, MPI_STATUS_IGNORE))
            CHECK(!memchr(copy, 0, RUNS), "a get succeeded without its data in round %d", round);
        CHECK(MPI_Win_free(&window) && window == MPI_WIN_NULL, "the window has failed");
    }
}

/* With an argument, the window's errors are fatal, but the program has already outlived the crash. */
static void free_without_a_member(void) {
    allocate(8);
    if (rank == 1)
        hear(0), raise(SIGKILL);
    tell(1, 0);
    if (argument) {
        MPI_Win_set_errhandler(window, MPI_ERRORS_ARE_FATAL);
        CHECK(MPI_Barrier(WORLD), "rank 1 is dead");
    }
    CHECK(class_of(MPI_Win_free(&window)) == MPIX_ERR_PROC_FAILED && window == MPI_WIN_NULL, "it never came");
    size--, finalize_class = MPIX_ERR_PROC_FAILED;
}

static void free_of_a_shared_window_waits(void) {
    MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, WORLD, &(void *){NULL}, &window);
    int has_left = false;
    for (double start = MPI_Wtime(); rank == 1 && MPI_Wtime() < start + 0.3;) {
        MPI_Iprobe(0, 0, WORLD, &has_left, MPI_STATUS_IGNORE);
        CHECK(!has_left, "rank 0 has left the call before this rank entered it");
    }
    MPI_Win_free(&window);
    rank == 0 ? tell(1, 0) : (void)hear(0);
}

static volatile sig_atomic_t is_woken;

static void note_waking(int signal) { is_woken = signal; }

/* The sleeper spins, so that it is under way again before the library's own thread. */
static void tickets_after_being_left_out(void) {
    allocate(sizeof(long));
    MPI_Win_lock_all(0, window);
    finalize_class = MPIX_ERR_PROC_FAILED;
    if (rank == 1) {
        signal(SIGCONT, note_waking);
        tell(0, getpid());
        raise(SIGSTOP);
        while (!is_woken) {}
        MPI_Request get;
        CHECK(!argument || MPI_Rget(&(long){0}, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window, &get) || MPI_Wait(&get, MPI_STATUS_IGNORE),
              "a rank that was left out has read the window");
        CHECK(MPI_Fetch_and_op(&(long){1}, &(long){0}, MPI_LONG, 0, 0, MPI_SUM, window) || MPI_Win_flush(0, window),
              "a rank that was left out has drawn a ticket");
    } else {
        pid_t sleeper = rank == 0 ? hear(1) : 0;
        MPIX_Comm_agree(WORLD, &(int){1});
        if (sleeper)
            kill(sleeper, SIGCONT);
    }
}

static void wide_characters_are_replaced_whole(void) {
    allocate(sizeof(wchar_t));
    MPI_Datatype one;
    MPI_Type_contiguous(1, MPI_WCHAR, &one);
    MPI_Type_commit(&one);
    MPI_Win_lock_all(0, window);
    wchar_t own = rank ? -1 : 0, old;
    for (double start = MPI_Wtime(); MPI_Wtime() < start + 0.5;) {
        MPI_Get_accumulate(&own, 1, one, &old, 1, one, 0, 0, 1, one, MPI_REPLACE, window);
        MPI_Win_flush(0, window);
        CHECK(old == 0 || old == (wchar_t)-1, "it holds %#x", (unsigned)old);
    }
    MPI_Win_free(&window);
}

static void *put_to_rank_1(void *unused) {
    MPI_Put(&rank, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
    return unused;
}

/* Rank 1 keeps its own lock until rank 0 has reached rank 2. */
static void threads_wait_for_locks_apart(void) {
    allocate(sizeof rank);
    if (rank == 1) {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
        tell(0, 0), hear(0);
        MPI_Win_unlock(1, window);
    } else if (rank == 0) {
        pthread_t thread;
        hear(1);
        MPI_Win_lock_all(0, window);
        pthread_create(&thread, NULL, put_to_rank_1, NULL);
        usleep(200000);
        CHECK(!MPI_Put(&rank, 1, MPI_INT, 2, 0, 1, MPI_INT, window), "rank 2 is not locked");
        tell(1, 0);
        pthread_join(thread, NULL);
    }
    CHECK(!MPI_Win_free(&window), "nothing has failed");
}

/* Ranks 1 and 2 hold a shared lock, and rank 2 is paused. */
static void paused_second_reader(void) {
    allocate(8);
    if (rank > 0) {
        MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
        tell(0, getpid()), hear(0);
    } else {
        pid_t paused = (hear(1), hear(2));
        kill(paused, SIGSTOP);
        double start = MPI_Wtime();
        int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
        CHECK(class_of(error) == MPIX_ERR_PROC_FAILED && MPI_Wtime() - start < 10, "after %.1f s", MPI_Wtime() - start);
        kill(paused, SIGKILL);
        tell(1, 0);
    }
    size--, finalize_class = MPIX_ERR_PROC_FAILED;
}

/* Rank 1 holds the first lock that is in the way of all, and rank 2, which is paused, holds a later one. */
static void paused_later_holder(void) {
    allocate(8);
    if (rank > 0) {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window);
        tell(0, getpid()), hear(0);
    } else {
        pid_t paused = (hear(1), hear(2));
        kill(paused, SIGSTOP);
        double start = MPI_Wtime();
        int error = MPI_Win_lock_all(0, window);
        CHECK(class_of(error) == MPIX_ERR_PROC_FAILED && MPI_Wtime() - start < 10, "after %.1f s", MPI_Wtime() - start);
        kill(paused, SIGKILL);
        tell(1, 0);
    }
    size--, finalize_class = MPIX_ERR_PROC_FAILED;
}

static void put_of_structs_takes_no_memory(void) {
    enum { CELLS = 1 << 19, CELL_BYTES = 24, MOST_KIB = 16 << 10 };
    memset(allocate(CELLS * CELL_BYTES), 0, CELLS * CELL_BYTES);
    char *cells = guarded(CELLS * CELL_BYTES);
    MPI_Datatype cell;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 12}, (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &cell);
    MPI_Type_create_resized(cell, 0, CELL_BYTES, &cell);
    MPI_Type_commit(&cell);
    MPI_Win_fence(0, window);
    long before_kib = status_kib("VmHWM:");
    CHECK(!MPI_Put(cells, CELLS, cell, rank, 0, CELLS, cell, window), "it fits");
    CHECK(status_kib("VmHWM:") - before_kib < MOST_KIB, "it took %ld KiB", status_kib("VmHWM:") - before_kib);
    MPI_Win_free(&window);
}

static volatile int *table;

static void *keep_storing(void *unused) {
    for (;;)
        table[1] = -1;
    return unused;
}

/* Rank 2 is paused while one thread stores, with all signals blocked, and another is about to. */
static void stores_after_being_left_out(void) {
    int unit, pid = getpid();
    MPI_Aint bytes;
    MPI_Comm rest;
    allocate(rank ? 0 : 3 * sizeof(int));
    MPI_Win_shared_query(window, 0, &bytes, &unit, &table);
    table[2] = 7;
    CHECK(!setgid(getgid()), "glibc's own use of the signal must go on working");
    MPI_Bcast(&pid, 1, MPI_INT, 2, WORLD);
    if (rank == 2) {
        sigset_t all;
        pthread_t thread;
        sigfillset(&all);
        pthread_sigmask(SIG_BLOCK, &all, NULL);
        pthread_create(&thread, NULL, keep_storing, NULL);
        raise(SIGSTOP);
        table[0] = -1;
        usleep(100000);
        if (table[2] == 7 && MPI_Win_sync(window) != MPI_SUCCESS)
            printf("rank 2 of 3 passed\n");
        exit(0);
    }
    CHECK(!MPIX_Comm_shrink(WORLD, &rest), "two are left");
    if (rank == 0)
        table[0] = table[1] = 10, kill(pid, SIGCONT);
    MPI_Barrier(rest);
    while (!kill(pid, 0))
        usleep(10000);
    CHECK(table[0] == 10 && table[1] == 10, "it has %d and %d", table[0], table[1]);
    MPI_Win_free(&window);
}

/* After this, a child of a rank that may not be traced can reach none of that rank's descriptors. */
static void become_a_stranger(void) {
    enum { NOBODY = 65534 };
    if (getuid() == 0 && setuid(NOBODY))
        _exit(1);
    closefrom(3);
}

/* Rank 2 leaves an orphan that has closed all its descriptors, and is then paused, or with an argument killed. */
static void stores_of_an_orphan(bool is_a_strangers) {
    int unit, pid = getpid();
    MPI_Aint bytes;
    MPI_Comm rest;
    allocate(rank ? 0 : 2 * sizeof(int));
    MPI_Win_shared_query(window, 0, &bytes, &unit, &table);
    if (rank == 2 && !fork()) {
        if (is_a_strangers)
            become_a_stranger();
        if (fork())
            _exit(0);
        closefrom(0), alarm(60);
        for (table[0] = getpid();; usleep(100))
            table[1] = -1;
    }
    while (!table[1])
        usleep(1000);
    MPI_Bcast(&pid, 1, MPI_INT, 2, WORLD);
    if (rank == 2)
        hear(0), hear(1), raise(argument ? SIGKILL : SIGSTOP);
    tell(2, 0);
    CHECK(!MPIX_Comm_shrink(WORLD, &rest), "two are left");
    MPI_Barrier(rest);
    if (rank == 0) {
        table[1] = 10;
        usleep(300000);
        CHECK(!kill(table[0], SIGKILL) && (argument || !kill(pid, SIGKILL)), "nobody has ended them");
        CHECK(table[1] == 10, "it has %d", table[1]);
    }
    MPI_Win_free(&window);
    size--;
}

static void stores_of_a_failed_ranks_offspring(void) { stores_of_an_orphan(false); }

static void stores_of_a_strangers_orphan(void) { prctl(PR_SET_DUMPABLE, 0), stores_of_an_orphan(true); }

/* Whether a child can store `value`, and the parent sees it. */
static bool child_stores(volatile int *word, int value) {
    int status;
    pid_t child = fork();
    if (!child)
        *word = value, _exit(0);
    return waitpid(child, &status, 0) == child && status == 0 && *word == value;
}

static void forks_without_descriptors(void) {
    int *word = allocate(sizeof(int)), status, files[1024], count = 0;
    if (!fork())
        closefrom(3), _exit(!child_stores(word, 1));
    CHECK(wait(&status) > 0 && status == 0 && *word == 1, "with all descriptors closed");
    for (int value = 2; value <= 3; value++) {
        struct rlimit limit;
        while ((files[count] = dup(2)) >= 0)
            count++;
        CHECK(child_stores(word, value), "at the %s limit", value == 2 ? "soft" : "hard");
        getrlimit(RLIMIT_NOFILE, &limit);
        setrlimit(RLIMIT_NOFILE, &(struct rlimit){limit.rlim_max, limit.rlim_max});
    }
    while (count)
        close(files[--count]);
    MPI_Win_free(&window);
}

/* The last grandchild runs another program, which the failure of its rank must leave alone. */
static void forks_of_a_stranger(void) {
    int *word = allocate(sizeof(int)), status, pid, ends[2];
    MPI_Comm rest;
    prctl(PR_SET_DUMPABLE, 0);
    if (rank == 1 && !fork()) {
        become_a_stranger();
        for (int value = 1; value <= 100; value++)
            if (!child_stores(word, value))
                _exit(1);
        if (!pipe2(ends, O_CLOEXEC) && !fork())
            *word = getpid(), close(1), close(2), execlp("sleep", "sleep", "60", NULL), _exit(1);
        close(ends[1]), _exit(read(ends[0], &pid, 1));
    }
    if (rank == 1) {
        CHECK(wait(&status) > 0 && status == 0, "all have stored");
        tell(0, *word), hear(0), raise(SIGKILL);
    }
    pid = hear(1), tell(1, 0);
    CHECK(!MPIX_Comm_shrink(WORLD, &rest), "one is left");
    usleep(300000);
    char path[32];
    snprintf(path, sizeof path, "/proc/%d/cmdline", pid);
    CHECK(read(open(path, O_RDONLY), path, 1) == 1 && !kill(pid, SIGKILL), "the other program still runs");
    MPI_Win_free(&window);
    size--;
}

static pthread_mutex_t programs_mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_bool is_forking;

static void lock_for_fork(void) { is_forking = true, pthread_mutex_lock(&programs_mutex); }

static void unlock(void) { pthread_mutex_unlock(&programs_mutex); }

static void *fork_a_helper(void *word) {
    CHECK(child_stores(word, 1), "after the wait for the mutex");
    return NULL;
}

/* A thread waits for the program's mutex inside `fork`, while the holder makes and frees a window. */
static void window_under_a_mutex_that_fork_takes(void) {
    pthread_t thread;
    pthread_atfork(lock_for_fork, unlock, unlock);
    int *word = allocate(sizeof(int));
    MPI_Win first = window;
    pthread_mutex_lock(&programs_mutex);
    pthread_create(&thread, NULL, fork_a_helper, word);
    while (!is_forking)
        usleep(1000);
    allocate(sizeof(int));
    MPI_Win_free(&window);
    unlock();
    pthread_join(thread, NULL);
    MPI_Win_free(&first);
}

static atomic_bool is_over;

static void *keep_clearing(void *first_word) {
    while (!is_over)
        *(volatile long *)first_word = 0;
    return NULL;
}

/* MPI leaves that word undefined, but the put's own buffer has not changed. */
static void store_beside_a_long_put(void) {
    enum { WORDS = 16384 };
    static long letter[WORDS] = {1}, box[WORDS];
    pthread_t thread;
    MPI_Win_create(box, sizeof box, 1, MPI_INFO_NULL, WORLD, &window);
    MPI_Win_lock_all(0, window);
    if (rank == 1)
        pthread_create(&thread, NULL, keep_clearing, box);
    for (double end = MPI_Wtime() + 1; rank == 0 && MPI_Wtime() < end; MPI_Win_flush(1, window))
        MPI_Put(letter, WORDS, MPI_LONG, 1, 0, WORDS, MPI_LONG, window);
    MPI_Barrier(WORLD);
    is_over = true;
    if (rank == 1)
        pthread_join(thread, NULL);
    MPI_Win_unlock_all(window);
    CHECK(!MPI_Win_free(&window), "nothing has failed");
}

/* Pairs of words, forwards and backwards, from an array that is attached in two parts. One pair lies across the cut. */
static void strided_get_over_two_attachments(void) {
    enum { PAIRS = 1 << 20, STRIDE = 3, CUT = STRIDE * 1000 + 1, MOST_KIB = 16 << 10 };
    static int array[STRIDE * PAIRS], got[PAIRS][2];
    MPI_Aint address = (MPI_Aint)array;
    for (int i = 0; i < STRIDE * PAIRS; i++)
        array[i] = i;
    MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
    MPI_Win_attach(window, array, CUT * sizeof(int));
    MPI_Win_attach(window, array + CUT, sizeof array - CUT * sizeof(int));
    long before_kib = status_kib("VmHWM:");
    MPI_Bcast(&address, 1, MPI_AINT, 1, WORLD);
    for (int way = -1; way <= 1 && rank == 0; way += 2) {
        MPI_Datatype pairs;
        int first = way < 0 ? STRIDE * (PAIRS - 1) : 0;
        MPI_Type_vector(PAIRS, 2, way * STRIDE, MPI_INT, &pairs);
        MPI_Type_commit(&pairs);
        MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
        MPI_Get(got, 2 * PAIRS, MPI_INT, 1, address + first * sizeof(int), 1, pairs, window);
        MPI_Win_unlock(1, window);
        for (int i = 0; i < PAIRS; i++)
            CHECK(got[i][0] == first + way * STRIDE * i && got[i][1] == got[i][0] + 1, "pair %d", i);
    }
    MPI_Win_free(&window);
    CHECK(rank == 0 || status_kib("VmHWM:") - before_kib < MOST_KIB, "it took %ld KiB", status_kib("VmHWM:") - before_kib);
}

static void swap_of_an_f90_integer(void) {
    int64_t *cell = allocate(sizeof *cell), next = 2, expected = 1, former = 0;
    MPI_Datatype integer, real;
    MPI_Type_create_f90_integer(15, &integer);
    MPI_Type_create_f90_real(15, MPI_UNDEFINED, &real);
    *cell = 1;
    MPI_Win_fence(0, window);
    CHECK(class_of(MPI_Compare_and_swap(&next, &expected, &former, real, 0, 0, window)) == MPI_ERR_TYPE, "it is a real");
    CHECK(!MPI_Compare_and_swap(&next, &expected, &former, integer, 0, 0, window), "it is predefined");
    MPI_Win_fence(0, window);
    CHECK(former == 1 && *cell == 2, "it was not swapped");
    MPI_Win_free(&window);
}

/* The program has outlived one crash. The next is in a later window, whose errors are fatal. */
static void free_after_a_second_crash(void) {
    MPI_Comm rest;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 2)
        raise(SIGKILL);
    CHECK(MPI_Barrier(WORLD) && !MPIX_Comm_shrink(WORLD, &rest), "rank 2 has died");
    MPI_Win_create(NULL, 0, 1, MPI_INFO_NULL, rest, &window);
    if (rank == 1)
        hear(0), raise(SIGKILL);
    tell(1, 0);
    MPI_Win_free(&window);
    puts("went on");
}

/* MPI does not demand this, but programs rely on it. */
static void test_after_a_barrier(void) {
    MPI_Group all, peers;
    allocate(8);
    MPI_Comm_group(WORLD, &all);
    (rank ? MPI_Group_incl : MPI_Group_excl)(all, 1, (int[]){0}, &peers);
    for (int round = 0, has_ended; round < argument; round++) {
        rank ? MPI_Win_post(peers, 0, window) : (MPI_Win_start(peers, 0, window), MPI_Win_complete(window));
        MPI_Barrier(WORLD);
        CHECK(rank == 0 || (!MPI_Win_test(window, &has_ended) && has_ended), "in round %d", round);
    }
    MPI_Win_free(&window);
}

/* Each holds the lock for long enough that the others ask for it at their slowest, and leaves at once. */
static void holders_finalize(void) {
    allocate(8);
    CHECK(!MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window), "the last holder had unlocked");
    usleep(400000 + 7001 * rank);
    MPI_Win_unlock(0, window);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(stores_after_being_left_out), CASE(store_beside_a_long_put),
                          CASE(strided_get_over_two_attachments), CASE(swap_of_an_f90_integer),
                          CASE(free_after_a_second_crash), CASE(stores_of_a_failed_ranks_offspring),
                          CASE(gets_while_the_window_fails), CASE(free_without_a_member),
                          CASE(free_of_a_shared_window_waits), CASE(tickets_after_being_left_out),
                          CASE(wide_characters_are_replaced_whole), CASE(threads_wait_for_locks_apart),
                          CASE(test_after_a_barrier), CASE(forks_without_descriptors),
                          CASE(window_under_a_mutex_that_fork_takes), CASE(forks_of_a_stranger),
                          CASE(stores_of_a_strangers_orphan), CASE(holders_finalize),
                          CASE(paused_second_reader), CASE(paused_later_holder), CASE(put_of_structs_takes_no_memory)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
