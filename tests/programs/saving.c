/* Ends at awkward moments of its output. Its files go to $FOLDER, in the language that $WRITER names. */
#include "check.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>

enum { MAIN, BYSTANDER, MANY = 12 };

/* A language adds the line "line" to the file fort.N, and flushes that file. */
static void (*put)(int file), (*flush)(int file), (*read_for_ever)(void);
static void *library;

static FILE *streams[2];
static FILE *stream(int file) {
    if (!streams[file])
        streams[file] = fopen(file == MAIN ? "fort.10" : "fort.11", "w");
    return streams[file];
}
static void c_put(int file) { fputs("line\n", stream(file)); }
static void c_flush(int file) { fflush(stream(file)); }
static void unlocked_flush(int file) { fflush_unlocked(stream(file)); }
static void c_read(void) { getchar(); }

/* Other languages are loaded after MPI_Init and in a scope of their own, as Python does it. */
static void choose_writer(void) {
    const char *writer = getenv("WRITER");
    CHECK(chdir(getenv("FOLDER")) == 0, "no folder");
    put = c_put, flush = strcmp(writer, "unlocked") ? c_flush : unlocked_flush, read_for_ever = c_read;
    if (*writer == '/' || strcmp(writer, "linked") == 0) {
        library = dlopen(*writer == '/' ? writer : NULL, RTLD_NOW | RTLD_LOCAL);
        CHECK(library, "%s", dlerror());
        put = dlsym(library, "put"), flush = dlsym(library, "flush_file");
        read_for_ever = dlsym(library, "read_for_ever");
    }
    put(BYSTANDER);
}

static void call_abort(int signal) {
    (void)signal;
    MPI_Abort(WORLD, 7);
}

/* A stream whose address lingers where a write is under way would be taken to be in use. */
static __attribute__((noinline)) void wipe_stack(void) {
    char below[1 << 16];
    explicit_bzero(below, sizeof below);
}

/* The kernel sends the signal as the write returns, before the runtime has marked its buffer as written. */
static void flush_into(int signal) {
    put(MAIN);
    int watcher = inotify_init();
    CHECK(inotify_add_watch(watcher, "fort.10", IN_MODIFY | IN_ONESHOT) >= 0, "cannot watch");
    fcntl(watcher, F_SETFL, O_ASYNC);
    fcntl(watcher, F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, gettid()});
    fcntl(watcher, F_SETSIG, signal);
    wipe_stack();
    flush(MAIN);
    for (;;)
        pause();
}

static void aborts(void) {
    choose_writer();
    put(MAIN);
    call_abort(0);
}

static void signalled_in_a_write(void) {
    choose_writer();
    flush_into(SIGTERM);
}

static void handler_aborts_in_a_write(void) {
    choose_writer();
    signal(SIGUSR1, call_abort);
    flush_into(SIGUSR1);
}

static void *read_input(void *unused) {
    read_for_ever();
    return unused;
}

/* It blocks every signal that it can, as many a worker does. */
static void *keep_writing(void *barrier) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    for (int line = 0; line < 1000; line++)
        put(MAIN);
    flush(MAIN);
    pthread_barrier_wait(barrier);
    for (;;)
        usleep(1000), put(MAIN), flush(MAIN);
    return NULL;
}

/* For two ranks, since only then does a process stay for a while after it has saved its output. */
static void aborts_beside_a_reader_and_a_writer(void) {
    if (rank == 1)
        MPI_Barrier(WORLD);
    choose_writer();
    int ends[2];
    CHECK(pipe(ends) == 0 && dup2(ends[0], 0) == 0, "no pipe");
    pthread_t thread;
    pthread_barrier_t barrier;
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_create(&thread, NULL, read_input, NULL);
    pthread_create(&thread, NULL, keep_writing, &barrier);
    pthread_barrier_wait(&barrier);
    call_abort(0);
}

static int write_time_us = 30000;

/* As on a busy network file system: 30 ms, which no signal cuts short. */
static ssize_t write_slowly(void *cookie, const char *bytes, size_t count) {
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    usleep(write_time_us);
    ssize_t written = write(fileno(cookie), bytes, count);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return written;
}

static void aborts_with_slow_files(void) {
    choose_writer();
    for (int file = 0; file < MANY; file++)
        fputs("line\n", fopencookie(stream(MAIN), "w", (cookie_io_functions_t){.write = write_slowly}));
    call_abort(0);
}

/* One rank's disk takes 1.5 s. */
static void write_to_a_slow_disk(void) {
    choose_writer();
    write_time_us = 1500000;
    if (rank == 1)
        fputs("line\n", fopencookie(stream(MAIN), "w", (cookie_io_functions_t){.write = write_slowly}));
    MPI_Barrier(WORLD);
}

static void waits_with_a_slow_disk(void) {
    write_to_a_slow_disk();
    puts("waiting");
    for (;;)
        pause();
}

static void aborts_beside_a_slow_disk(void) {
    write_to_a_slow_disk();
    if (rank == 0)
        call_abort(0);
    for (;;)
        pause();
}

/* Has the program's own SIGALRM come many times during one flush. */
static ssize_t write_among_alarms(void *cookie, const char *bytes, size_t count) {
    for (int alarm = 0; alarm < 20; alarm++)
        raise(SIGALRM);
    return write(fileno(cookie), bytes, count);
}

static void ignore(int signal) { (void)signal; }

static void aborts_among_alarms(void) {
    choose_writer();
    signal(SIGALRM, ignore);
    fputs("line\n", fopencookie(stream(MAIN), "w", (cookie_io_functions_t){.write = write_among_alarms}));
    call_abort(0);
}

/* The write reaches the file, but does not return. */
static ssize_t write_and_stall(void *cookie, const char *bytes, size_t count) {
    for (ssize_t written = write(fileno(cookie), bytes, count); written > 0;)
        pause();
    return -1;
}

static void aborts_with_a_stalled_file(void) {
    choose_writer();
    fputs("line\n", fopencookie(stream(MAIN), "w", (cookie_io_functions_t){.write = write_and_stall}));
    call_abort(0);
}

static _Thread_local int is_next_write_slow, signal_in_write;
static _Thread_local void (*before_next_write)(void);
static atomic_int is_in_slow_write;

/* It replaces the C library's. A slow one outlasts the time that a thread has to finish an ordinary write. */
ssize_t write(int file, const void *bytes, size_t count) {
    void (*first)(void) = before_next_write;
    before_next_write = NULL;
    if (first)
        first();
    if (is_next_write_slow) {
        is_next_write_slow = 0;
        struct timespec until;
        clock_gettime(CLOCK_MONOTONIC, &until);
        until.tv_nsec += 300000000;
        until.tv_sec += until.tv_nsec / 1000000000, until.tv_nsec %= 1000000000;
        is_in_slow_write = 1;
        raise(signal_in_write);
        while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) != 0)
            continue;
    }
    return syscall(SYS_write, file, bytes, count);
}

/* gfortran flushes all units under the lock that it takes to find any. */
static void *flush_all_slowly(void *unused) {
    void (*flush_all)(void) = dlsym(library, "flush_all");
    put(MAIN);
    is_next_write_slow = 1;
    flush_all();
    for (;;)
        pause();
    return unused;
}

static void aborts_while_all_units_are_locked(void) {
    choose_writer();
    pthread_t thread;
    pthread_create(&thread, NULL, flush_all_slowly, NULL);
    while (!is_in_slow_write)
        usleep(1000);
    call_abort(0);
}

static void signalled_while_all_units_are_locked(void) {
    choose_writer();
    signal_in_write = SIGTERM;
    flush_all_slowly(NULL);
}

static void handler_aborts_while_all_units_are_locked(void) {
    choose_writer();
    signal(SIGUSR1, call_abort);
    flush = dlsym(library, "flush_all");
    flush_into(SIGUSR1);
}

static void unload(int file) {
    (void)file;
    dlclose(library);
}

/* gfortran's destructor holds the lock on all units, but not that of the one which it writes. */
static void handler_aborts_while_all_units_are_closed(void) {
    choose_writer();
    signal(SIGUSR1, call_abort);
    flush = unload;
    flush_into(SIGUSR1);
}

static int held_descriptor, held_file;

/* Puts a full pipe in the place of the file, so that the signal comes before anything is written. */
static void flush_into_a_wait(void (*handler)(int), int flags) {
    struct stat wanted, found;
    int ends[2];
    put(MAIN);
    CHECK(stat("fort.10", &wanted) == 0 && pipe2(ends, O_NONBLOCK) == 0, "no file or no pipe");
    while (fstat(held_descriptor, &found) != 0 || found.st_ino != wanted.st_ino || found.st_dev != wanted.st_dev)
        held_descriptor++;
    while (write(ends[1], &(char[4096]){0}, 4096) > 0)
        continue;
    fcntl(ends[1], F_SETFL, 0);
    held_file = dup(held_descriptor), dup2(ends[1], held_descriptor);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_RESTART | flags}, NULL);
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    wipe_stack();
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 100000}, NULL);
    flush(MAIN);
    /* The program must not go on after its abort. */
    put(MAIN), flush(MAIN);
}

static void release_and_abort(int signal) { dup2(held_file, held_descriptor), call_abort(signal); }
static void release_and_crash(int signal) { (void)signal, dup2(held_file, held_descriptor), abort(); }
static void release_flush_and_abort(int signal) { dup2(held_file, held_descriptor), flush(MAIN), call_abort(signal); }

/* The interrupted write has three lines, of which the handler's own covers only the first. */
static void release_flush_add_and_abort(int signal) {
    dup2(held_file, held_descriptor), flush(MAIN), put(MAIN), call_abort(signal);
}
static void release_add_and_abort(int signal) { dup2(held_file, held_descriptor), put(MAIN), call_abort(signal); }

static void handler_flushes_and_adds(void) {
    choose_writer();
    put(MAIN), put(MAIN), flush_into_a_wait(release_flush_add_and_abort, 0);
}

static void handler_adds(void) { choose_writer(), flush_into_a_wait(release_add_and_abort, 0); }
static void handler_aborts_before_a_write(void) { choose_writer(), flush_into_a_wait(release_and_abort, 0); }
static void handler_crashes_before_a_write(void) { choose_writer(), flush_into_a_wait(release_and_crash, 0); }
static void handler_aborts_on_its_own_stack(void) { choose_writer(), flush_into_a_wait(release_and_abort, SA_ONSTACK); }
static void handler_flushes_before_a_write(void) { choose_writer(), flush_into_a_wait(release_flush_and_abort, 0); }
static void handler_aborts_in_an_endless_write(void) { choose_writer(), flush_into_a_wait(call_abort, 0); }

/* The bystander's file gets the address, the buffer and the descriptor of the interrupted stream, and a line in that buffer. */
static void reopen_and_abort(int signal) {
    fclose(streams[MAIN]), streams[MAIN] = fopen("fort.11", "a");
    flush(BYSTANDER), put(MAIN), call_abort(signal);
}

static char *unreadable;
static void reveal_reopen_and_abort(int signal) { mprotect(unreadable, 5, PROT_READ), reopen_and_abort(signal); }
static void release_reopen_and_abort(int signal) { dup2(held_file, held_descriptor), reopen_and_abort(signal); }

static void copy_into_a_fault(void (*handler)(int)) {
    choose_writer();
    put(MAIN);
    unreadable = mmap(NULL, 5, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(unreadable, "junk\n", 5), mprotect(unreadable, 5, PROT_NONE);
    signal(SIGSEGV, handler);
    fwrite(unreadable, 1, 5, stream(MAIN));
}

static void handler_aborts_in_a_copy(void) { copy_into_a_fault(call_abort); }
static void handler_reopens_in_a_copy(void) { copy_into_a_fault(reveal_reopen_and_abort); }

/* The middle of the text cannot be read. */
static void handler_aborts_deep_in_a_copy(void) {
    enum { PAGE_BYTES = 4096 };
    static char buffer[16 * PAGE_BYTES];
    choose_writer();
    setvbuf(streams[MAIN] = fopen("fort.10", "w+"), buffer, _IOFBF, sizeof buffer);
    put(MAIN);
    char *text = mmap(NULL, 3 * PAGE_BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect(text + PAGE_BYTES, PAGE_BYTES, PROT_NONE);
    signal(SIGSEGV, call_abort);
    fwrite(text, 1, 3 * PAGE_BYTES, stream(MAIN));
}

/* The processor traps after each instruction, up to the first of the function `goal`. */
#ifdef __x86_64__
static void *goal;
static void step_to_the_goal(int signal, siginfo_t *info, void *context) {
    enum { TRAP_FLAG = 0x100 };
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    (void)info;
    registers[REG_EFL] &= ~TRAP_FLAG;
    if (registers[REG_RIP] == (greg_t)goal)
        call_abort(signal);
    registers[REG_EFL] |= TRAP_FLAG;
}
#endif

static void handler_aborts_before_a_copy(void) {
    choose_writer();
    put(MAIN);
#ifdef __x86_64__
    goal = dlsym(RTLD_DEFAULT, "_IO_file_xsputn");
    sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = step_to_the_goal, .sa_flags = SA_SIGINFO}, NULL);
    raise(SIGTRAP);
    put(MAIN);
#endif
    call_abort(0);
}

/* Only the first call does anything. */
static void abort_at_the_next_write(void) {
    static int calls;
    if (calls++)
        return;
#ifdef __x86_64__
    goal = dlsym(RTLD_DEFAULT, "write");
    sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = step_to_the_goal, .sa_flags = SA_SIGINFO}, NULL);
    raise(SIGTRAP);
#else
    call_abort(0);
#endif
}

static void handler_aborts_after_a_conversion(void) {
    choose_writer();
    void (*put_through_a_facet)(void (*)(void)) = dlsym(library, "put_through_a_facet");
    put_through_a_facet(abort_at_the_next_write);
    _exit(EXIT_FAILURE);
}

/* The first line is written before the rest is copied. */
static void put_more_than_a_line(int file) {
    flush = c_flush;
    fputs("line\njunk", stream(file));
}

static void handler_reopens_after_a_line(void) {
    choose_writer();
    setvbuf(stream(MAIN), NULL, _IOLBF, 0);
    flush = put_more_than_a_line;
    flush_into_a_wait(release_reopen_and_abort, 0);
}

static void handler_aborts_before_all_units_are_closed(void) {
    choose_writer();
    flush = unload;
    flush_into_a_wait(release_and_abort, 0);
}

static void aborts_with_no_descriptor_left(void) {
    choose_writer();
    put(MAIN);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){256, 256});
    while (open("/dev/null", O_RDONLY) >= 0)
        continue;
    call_abort(0);
}

static void crashes_in_a_swap(void) {
    choose_writer();
    void (*crash_in_swap)(void) = dlsym(library, "crash_in_swap");
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    wipe_stack();
    crash_in_swap();
}

/* With little room beyond the kernel's own frame, above pages that cannot be written. */
static void give_small_signal_stack(void) {
    size_t page = sysconf(_SC_PAGESIZE), bytes = sysconf(_SC_MINSIGSTKSZ) + 1024;
    char *memory = mmap(NULL, 64 * page + bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 64 * page;
    mprotect(memory, bytes, PROT_READ | PROT_WRITE);
    if (sigaltstack(&(stack_t){.ss_sp = memory, .ss_size = bytes}, NULL) != 0)
        exit(EXIT_FAILURE);
}

static void crashes_on_a_small_signal_stack(void) {
    choose_writer();
    put(MAIN);
    abort();
}

static void *crash_on_a_small_stack(void *unused) {
    give_small_signal_stack();
    abort();
    return unused;
}

static void a_thread_with_little_room_crashes(void) {
    pthread_t thread;
    choose_writer();
    put(MAIN);
    pthread_create(&thread, NULL, crash_on_a_small_stack, NULL), pthread_join(thread, NULL);
}

static void *idle_on_a_small_stack(void *barrier) {
    give_small_signal_stack();
    pthread_barrier_wait(barrier);
    for (;;)
        pause();
    return NULL;
}

static void a_thread_with_little_room_is_halted(void) {
    pthread_t thread;
    pthread_barrier_t barrier;
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_create(&thread, NULL, idle_on_a_small_stack, &barrier), pthread_barrier_wait(&barrier);
    aborts();
}

static int abort_for_an_item(void) {
    call_abort(0);
    return 0;
}

static void aborts_in_a_statement(void) {
    choose_writer();
    put(MAIN);
    void (*put_item)(int (*)(void)) = dlsym(library, "put_item");
    put_item(abort_for_an_item);
}

static void aborts_with_wide_streams(void) {
    choose_writer();
    void (*put_wide)(void) = dlsym(library, "put_wide");
    put_wide();
    call_abort(0);
}

/* The library halts threads with this signal, which the C library's functions neither block nor show. */
static const uint64_t HALT = 1ULL << (33 - 1), ALL = UINT64_MAX, NONE = 0;
static atomic_int is_ready;

static void set_mask(const uint64_t *mask) { syscall(SYS_rt_sigprocmask, SIG_SETMASK, mask, NULL, sizeof *mask); }

static int is_asked_to_halt(void) {
    uint64_t pending;
    syscall(SYS_rt_sigpending, &pending, sizeof pending);
    return (pending & HALT) != 0;
}

static void start_and_await(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL);
    while (!is_ready)
        usleep(1000);
}

/* Like a thread that waits for a core, it could run but takes no signal. That outlasts the time for finishing a write. */
static void go_without_a_core(void) {
    for (double start = MPI_Wtime(); MPI_Wtime() < start + 0.15;)
        continue;
    set_mask(&NONE);
}

static void starve_once_asked(void) {
    set_mask(&ALL);
    is_ready = 1;
    while (!is_asked_to_halt())
        continue;
    go_without_a_core();
}

static void starve_once_signalled(void) {
    set_mask(&ALL);
    raise(SIGTERM);
    syscall(SYS_rt_sigsuspend, &NONE, sizeof NONE);
    go_without_a_core();
}

static void flush_after(void (*first)(void)) {
    put(MAIN);
    before_next_write = first;
    flush(MAIN);
    for (;;)
        pause();
}

static void *flush_without_a_core(void *unused) { return flush_after(starve_once_asked), unused; }
static void aborts_while_a_writer_has_no_core(void) { choose_writer(), start_and_await(flush_without_a_core), call_abort(0); }
static void signalled_while_it_has_no_core(void) { choose_writer(), flush_after(starve_once_signalled); }

static void *take_signals(void *unused) {
    for (is_ready = 1;;)
        pause();
    return unused;
}

/* It replaces the C library's, which the library calls on an attempt's stack. */
static _Thread_local void (*before_next_listing)(void);
int dl_iterate_phdr(int (*visit)(struct dl_phdr_info *, size_t, void *), void *argument) {
    static typeof(dl_iterate_phdr) *real;
    void (*first)(void) = before_next_listing;
    before_next_listing = NULL;
    if (first)
        first();
    if (!real)
        real = dlsym(RTLD_NEXT, "dl_iterate_phdr");
    return real(visit, argument);
}

/* It stays in the abort's report, with the signals blocked that it had there, until it is halted. */
static void report_for_ever(void) {
    sigset_t others;
    sigemptyset(&others), sigaddset(&others, SIGTERM), sigaddset(&others, SIGALRM);
    pthread_sigmask(SIG_BLOCK, &others, NULL);
    kill(getpid(), SIGTERM);
    for (;;)
        pause();
}

static void signalled_in_an_abort(void) {
    choose_writer();
    put(MAIN);
    start_and_await(take_signals);
    before_next_write = report_for_ever;
    call_abort(0);
}

/* It replaces the C library's, which the library calls as an attempt starts. */
static _Thread_local void (*before_next_attempt)(void);
void makecontext(ucontext_t *context, void (*run)(void), int count, ...) {
    static typeof(makecontext) *real;
    void (*first)(void) = before_next_attempt;
    before_next_attempt = NULL;
    if (first)
        first();
    if (!real)
        real = dlsym(RTLD_NEXT, "makecontext");
    real(context, run, count);
}

/* Another thread gets SIGTERM and begins the ending. Then this one gets it too. */
static void take_a_second_sigterm(void) {
    for (is_ready = 1; !is_asked_to_halt();)
        continue;
    raise(SIGTERM);
}

static void *terminate_when_ready(void *unused) {
    while (!is_ready)
        usleep(1000);
    return raise(SIGTERM), unused;
}

static void signalled_as_an_abort_begins(void) {
    pthread_t thread;
    choose_writer();
    put(MAIN);
    pthread_create(&thread, NULL, terminate_when_ready, NULL);
    before_next_attempt = take_a_second_sigterm;
    call_abort(0);
}

/* The end of the signal stack has the frames of the handler that this thread is in. */
static void watch_signal_stack(void) {
    enum { WATCHED_BYTES = 4096 };
    sigset_t ticks;
    stack_t stack;
    char before[WATCHED_BYTES];
    sigemptyset(&ticks), sigaddset(&ticks, SIGALRM), pthread_sigmask(SIG_BLOCK, &ticks, NULL);
    sigaltstack(NULL, &stack);
    char *frames = (char *)stack.ss_sp + stack.ss_size - WATCHED_BYTES;
    memcpy(before, frames, WATCHED_BYTES);
    for (is_ready = 1; !is_asked_to_halt();)
        if (memcmp(before, frames, WATCHED_BYTES) != 0)
            _exit(EXIT_FAILURE);
    /* Nor may an attempt's tick come there, once the halting has begun. */
    raise(SIGALRM), pthread_sigmask(SIG_UNBLOCK, &ticks, NULL);
    if (memcmp(before, frames, WATCHED_BYTES) != 0)
        _exit(EXIT_FAILURE);
}

static void *abort_when_ready(void *unused) {
    while (!is_ready)
        usleep(1000);
    return call_abort(0), unused;
}

static void aborts_while_a_crash_is_handled(void) {
    pthread_t thread;
    choose_writer();
    put(MAIN);
    pthread_create(&thread, NULL, abort_when_ready, NULL);
    before_next_listing = watch_signal_stack;
    abort();
}

static int keep_the_lock(struct dl_phdr_info *object, size_t bytes, void *unused) {
    (void)object, (void)bytes;
    return take_signals(unused) != NULL;
}

static void *list_for_ever(void *unused) { return dl_iterate_phdr(keep_the_lock, NULL), unused; }

static void aborts_while_the_loader_is_locked(void) {
    choose_writer();
    put(MAIN);
    start_and_await(list_for_ever);
    call_abort(0);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(aborts), CASE(signalled_in_a_write), CASE(handler_aborts_in_a_write),
                          CASE(aborts_beside_a_reader_and_a_writer), CASE(aborts_with_slow_files),
                          CASE(aborts_among_alarms), CASE(aborts_with_a_stalled_file), CASE(waits_with_a_slow_disk),
                          CASE(aborts_beside_a_slow_disk),
                          CASE(aborts_while_all_units_are_locked), CASE(signalled_while_all_units_are_locked),
                          CASE(handler_aborts_while_all_units_are_locked), CASE(handler_aborts_while_all_units_are_closed),
                          CASE(aborts_with_no_descriptor_left), CASE(crashes_in_a_swap),
                          CASE(crashes_on_a_small_signal_stack), CASE(a_thread_with_little_room_crashes),
                          CASE(a_thread_with_little_room_is_halted), CASE(aborts_in_a_statement),
                          CASE(aborts_with_wide_streams), CASE(handler_aborts_before_a_write),
                          CASE(handler_crashes_before_a_write), CASE(handler_aborts_on_its_own_stack),
                          CASE(handler_flushes_before_a_write), CASE(handler_aborts_in_an_endless_write),
                          CASE(handler_aborts_before_all_units_are_closed), CASE(handler_flushes_and_adds),
                          CASE(handler_adds), CASE(handler_aborts_in_a_copy), CASE(handler_reopens_in_a_copy),
                          CASE(handler_reopens_after_a_line), CASE(aborts_while_a_writer_has_no_core),
                          CASE(signalled_while_it_has_no_core), CASE(signalled_in_an_abort),
                          CASE(aborts_while_a_crash_is_handled), CASE(aborts_while_the_loader_is_locked),
                          CASE(handler_aborts_deep_in_a_copy), CASE(handler_aborts_before_a_copy),
                          CASE(signalled_as_an_abort_begins), CASE(handler_aborts_after_a_conversion)};
    if (argc > 1 && strstr(argv[1], "small_signal_stack"))
        give_small_signal_stack();
    return run_case(argc, argv, cases, LENGTH(cases));
}
