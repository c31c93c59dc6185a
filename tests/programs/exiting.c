/* Rank 0 exits with a request pending, and its clean-up spoils the buffer or sees the request through.
 * The others come to the call only once the clean-up has begun. Arguments: a case, and the kind of request. */
#include <err.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

/* What C++ uses for the destructor of a thread_local. */
int __cxa_thread_atexit_impl(void (*destructor)(void *), void *object, void *library);
extern void *__dso_handle;

#ifndef COUNT
#define COUNT 300000
#endif

enum { MOST_RANKS = 4 };
/* More than an exit ever copies. */
enum { VAST_COUNT = (1 << 28) + 1 };

static const char *kind;
static int rank, size, pids[MOST_RANKS];
static int field[MOST_RANKS * COUNT], result[MOST_RANKS * COUNT];
/* The first `count` of `result`, or every second one, must come to be `expected`. */
static int count = COUNT, stride = 1, expected = 1;
static int *vast;
static MPI_Comm sides;
static MPI_Request request;

static int is(const char *name) { return strcmp(kind, name) == 0; }

static void start(void) {
    static const int CONSTANT[COUNT] = {1, 1, 1};
    MPI_Datatype gaps;
    if (is("sum")) {
        expected = size;
        MPI_Iallreduce(field, result, COUNT, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    } else if (is("in_place")) {
        expected = size, memcpy(result, field, sizeof field);
        MPI_Iallreduce(MPI_IN_PLACE, result, COUNT, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    } else if (is("persistent")) {
        expected = size;
        MPI_Start(&request);
    } else if (is("transpose")) {
        count = size * COUNT;
        MPI_Ialltoall(field, COUNT, MPI_INT, result, COUNT, MPI_INT, MPI_COMM_WORLD, &request);
    } else if (is("gaps")) {
        stride = 2;
        MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &gaps), MPI_Type_commit(&gaps);
        MPI_Iallgather(field, COUNT / size, gaps, result, COUNT / size, gaps, MPI_COMM_WORLD, &request);
    } else if (is("constant")) {
        count = rank == 0 ? 0 : 3;
        MPI_Ibcast(rank == 0 ? (int *)CONSTANT : result, COUNT, MPI_INT, 0, MPI_COMM_WORLD, &request);
    } else if (is("sides")) {
        MPI_Comm_remote_size(sides, &expected);
        MPI_Iallreduce(field, result, COUNT, MPI_INT, MPI_SUM, sides, &request);
    } else if (is("rooted")) {
        count = rank == 0 ? COUNT : 0, expected = size / 2;
        int root = rank == 0 ? MPI_ROOT : rank % 2 ? 0 : MPI_PROC_NULL;
        MPI_Ireduce(field, result, COUNT, MPI_INT, MPI_SUM, root, sides, &request);
    } else if (is("ring")) {
        memcpy(result, field, sizeof field);
        MPI_Isendrecv_replace(result, COUNT, MPI_INT, !rank, 0, !rank, 0, MPI_COMM_WORLD, &request);
    } else if (is("receive")) {
        if (rank == 0)
            MPI_Irecv(result, COUNT, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
        else
            count = 0, MPI_Issend(field, COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    } else if (rank > 1) {
        count = 0, request = MPI_REQUEST_NULL;
    } else if (is("partitioned")) {
        count = rank == 0 ? 0 : COUNT;
        if (rank == 0)
            MPI_Psend_init(field, 1, COUNT, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
        else
            MPI_Precv_init(result, 1, COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
        MPI_Start(&request);
        if (rank == 0)
            MPI_Pready(0, request);
    } else if (rank == 1) {
        MPI_Irecv(result, COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    } else {
        count = 0;
        MPI_Isend(field, COUNT, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    }
}

static void report(int error) {
    int wrong = 0, class;
    for (int index = 0; index < count; index++)
        wrong += result[index * stride] != expected;
    MPI_Error_class(error, &class);
    printf("%s\n", error && class != MPI_ERR_TRUNCATE ? "an error" : wrong ? "wrong data" : "the data"), fflush(stdout);
}

static void finish(void) { report(MPI_Wait(&request, MPI_STATUS_IGNORE)); }

static void wake_the_others(void) {
    for (int other = 1; other < size; other++)
        kill(pids[other], SIGUSR1);
}

/* It makes no call, and lasts until the others have their results. */
static void spoil_and_linger(void) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1);
    memset(field, 0xff, sizeof field), memset(result, 0xff, sizeof result), wake_the_others();
    sigtimedwait(&signals, NULL, &(struct timespec){.tv_sec = 30});
}

static void use_mpi(void) { MPI_Barrier(MPI_COMM_SELF); }

static void spoil(void) {
    memset(field, 0xff, sizeof field), memset(result, 0xff, sizeof result);
    if (vast)
        memset(vast, 0xff, COUNT * sizeof(int));
    wake_the_others();
    usleep(200000);
}

static void spoil_local(void *unused) { (void)unused, spoil(); }
static void spoil_at_rank_0(void *unused) { (void)unused, rank == 0 ? spoil() : (void)0; }
static void spoil_between_calls(void) { use_mpi(), spoil(), MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize(); }
static void spoil_and_finalize(void) { spoil(), MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize(); }
static void meet_and_finish(void) { wake_the_others(), MPI_Barrier(MPI_COMM_WORLD), finish(), MPI_Finalize(); }
static void finish_and_meet(void) { wake_the_others(), finish(), MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize(); }

static void finish_at_rank_0(void *unused) { (void)unused, rank == 0 ? meet_and_finish() : (void)0; }

static void meet(void) { wake_the_others(), MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize(); }

static void free_and_meet(void) { MPI_Request_free(&request), meet(), report(MPI_SUCCESS); }

/* The buffer of the receive has been freed, and now holds something else. */
static void reuse_and_meet(void) { memset(result, 0, sizeof result), expected = 0, meet(), report(MPI_SUCCESS); }

static void peek_and_meet(void) {
    wake_the_others(), use_mpi();
    int error = MPI_SUCCESS;
    for (int is_complete = 0; !is_complete && !error;)
        error = MPI_Request_get_status(request, &is_complete, MPI_STATUS_IGNORE);
    report(error), MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize();
}

/* The receiver takes only the start of it. */
static void start_vast_send(int vast_count) {
    vast = mmap(NULL, vast_count * sizeof(int), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    memcpy(vast, field, COUNT * sizeof(int)), count = 0;
    MPI_Isend(vast, vast_count, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
}

/* Of 200 MB, with half as much address space left. */
static void start_large_send(void) {
    start_vast_send(50000000);
    rlim_t pages = 0;
    FILE *sizes = fopen("/proc/self/statm", "r");
    if (fscanf(sizes, "%lu", &pages) != 1)
        abort();
    rlim_t bytes = pages * getpagesize() + 100000000;
    setrlimit(RLIMIT_AS, &(struct rlimit){bytes, bytes});
}

static void *outlive_main(void *thread) {
    pthread_join((pthread_t)thread, NULL);
    finish_and_meet();
    exit(0);
}

static void *give_up(void *unused) { (void)unused, errx(1, "giving up"); }

int main(int argc, char **argv) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, NULL);
    if (strcmp(argv[1], "has_an_old_thread_local") == 0)
        __cxa_thread_atexit_impl(spoil_at_rank_0, NULL, &__dso_handle);
    if (strcmp(argv[1], "finishes_in_an_old_thread_local") == 0)
        __cxa_thread_atexit_impl(finish_at_rank_0, NULL, &__dso_handle);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &(int){0});
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    const char *name = argv[1];
    kind = argv[2];
    MPI_Comm half;
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
    MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 0, &sides);
    if (is("persistent"))
        MPI_Allreduce_init(field, result, COUNT, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
    for (int index = 0; index < MOST_RANKS * COUNT; index++)
        field[index] = 1;
    if (rank > 0) {
        sigwait(&signals, &(int){0});
        start(), finish();
        if (!strcmp(name, "lingers") || !strcmp(name, "exits_quickly") || !strcmp(name, "another_thread_gives_up"))
            kill(pids[0], SIGUSR1);
        MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize();
        return 0;
    }
    if (strcmp(name, "starts_in_a_handler") == 0)
        atexit(spoil_and_finalize), atexit(start), exit(0);
    is("vast") ? start_vast_send(VAST_COUNT) : is("large") ? start_large_send() : start();
    if (strcmp(name, "returns") == 0)
        return __cxa_thread_atexit_impl(spoil_local, NULL, &__dso_handle), 1;
    if (strcmp(name, "has_a_local") == 0) {
        __attribute__((cleanup(spoil_local))) int local;
        return 1;
    }
    if (strcmp(name, "gives_up") == 0)
        __cxa_thread_atexit_impl(spoil_local, NULL, &__dso_handle), errx(1, "giving up");
    if (strcmp(name, "exits_quickly") == 0)
        at_quick_exit(spoil_and_linger), quick_exit(1);
    if (strcmp(name, "another_thread_gives_up") == 0)
        atexit(spoil_and_linger), pthread_create(&(pthread_t){0}, NULL, give_up, NULL), pause();
    if (strcmp(name, "has_an_old_thread_local") == 0)
        exit(1);
    if (strcmp(name, "finishes_in_an_old_thread_local") == 0)
        exit(0);
    if (strcmp(name, "ends_quietly") == 0)
        __cxa_thread_atexit_impl(free, NULL, &__dso_handle), atexit(meet_and_finish), errx(0, "done");
    if (strcmp(name, "spoils_and_exits") == 0)
        memset(field, 0xff, sizeof field), atexit(meet), exit(1);
    if (strcmp(name, "lingers") == 0)
        atexit(spoil_and_linger), exit(0);
    if (strcmp(name, "reuses") == 0)
        atexit(reuse_and_meet), exit(0);
    if (strcmp(name, "frees_the_request") == 0)
        atexit(free_and_meet), exit(0);
    if (strcmp(name, "spoils_between_calls") == 0)
        atexit(spoil_between_calls), exit(0);
    if (strcmp(name, "meets_and_finishes") == 0)
        atexit(meet_and_finish), exit(is("send") || is("partitioned"));
    if (strcmp(name, "fails_meets_and_finishes") == 0)
        atexit(meet_and_finish), exit(1);
    if (strcmp(name, "fails_and_peeks") == 0)
        atexit(peek_and_meet), exit(1);
    if (strcmp(name, "returns_meets_and_finishes") == 0)
        return atexit(meet_and_finish), 1;
    if (strcmp(name, "finishes_and_meets") == 0)
        atexit(finish_and_meet), exit(1);
    if (strcmp(name, "peeks") == 0)
        atexit(peek_and_meet), exit(0);
    pthread_create(&(pthread_t){0}, NULL, outlive_main, (void *)pthread_self());
    pthread_exit(NULL);
}
