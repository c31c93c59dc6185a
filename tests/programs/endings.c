/* Ways for a C program to end. Rank 2 is at fault, and nothing here flushes. */
#include <pthread.h>
#include <signal.h>
#include <sys/wait.h>

#include "check.h"

enum { CULPRIT = 2 };

static void on_culprit(void (*mishap)(void)) {
    MPI_Barrier(WORLD);
    if (rank == CULPRIT) {
        printf("a whole line\nand half of one");
        mishap();
    }
    MPI_Barrier(WORLD);
}

static void follow_null(void) {
    volatile int *volatile nowhere = NULL;
    *nowhere = 1;
}
static void call_exit(void) { exit(argument); }
static void call_bare_exit(void) { _exit(argument); }
static void call_abort(void) { MPI_Abort(WORLD, 7); }

static void crash(void) { on_culprit(follow_null); }
static void exits(void) { on_culprit(call_exit); }
static void exits_barely(void) { on_culprit(call_bare_exit); }
static void nobody_finalizes(void) { exit(0); }

static void survivors_abort(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    crash();
    call_abort();
}

static void waits_for_ever(void) {
    MPI_Barrier(WORLD);
    if (rank == CULPRIT)
        printf("waiting\n");
    for (;;)
        pause();
}

static void (*in_handler)(void) = call_abort;
static void on_fault(int signal) {
    (void)signal;
    in_handler();
}

/* The copy faults while this thread holds the engine's lock. */
static void fault_inside_a_call(void) {
    signal(SIGSEGV, on_fault);
    int mine = 0;
    MPI_Sendrecv(&mine, 1, MPI_INT, rank, 0, (void *)(1 << 16), 1, MPI_INT, rank, 0, WORLD, MPI_STATUS_IGNORE);
}
static void aborts_in_a_handler(void) { on_culprit(fault_inside_a_call); }

static void *hold_stream(void *barrier) {
    flockfile(stdout);
    pthread_barrier_wait(barrier);
    for (;;)
        pause();
    return NULL;
}
static void abort_beside_a_stuck_thread(void) {
    pthread_t thread;
    pthread_barrier_t barrier;
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_create(&thread, NULL, hold_stream, &barrier);
    pthread_barrier_wait(&barrier);
    call_abort();
}
static void aborts_with_a_locked_stream(void) { on_culprit(abort_beside_a_stuck_thread); }

/* A child has the library's handlers, but is no rank. */
static void forks(void) {
    int status;
    if (fork() == 0)
        exit(0);
    CHECK(wait(&status) > 0 && status == 0, "the child ended with %d", status);
}

/* As libraries do that share a signal: call the handler from before, unless it was the default. */
static struct sigaction earlier;
static volatile sig_atomic_t is_asked_to_end;
static void note_and_pass_on(int signal) {
    is_asked_to_end = 1;
    if (earlier.sa_handler != SIG_DFL && earlier.sa_handler != SIG_IGN)
        earlier.sa_handler(signal);
}
static void chains_a_handler(void) {
    sigaction(SIGTERM, &(struct sigaction){.sa_handler = note_and_pass_on}, &earlier);
    raise(SIGTERM);
    CHECK(is_asked_to_end, "the handler did not run");
}

static void fails_later(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    exits();
    /* Until the launcher has surely heard of the culprit. */
    sleep(1);
    MPI_Finalize();
    exit(rank == 0 ? 5 : 0);
}

static bool finalizes_last;
static void finalize_if_asked(void) {
    if (finalizes_last)
        MPI_Finalize();
}
static void finalizes_at_exit(void) {
    finalizes_last = true;
    printf("rank %d of %d passed\n", rank, size);
    exit(0);
}

static void forks_a_child_that_finalizes(void) {
    finalizes_last = true;
    MPI_Barrier(WORLD);
    forks();
    finalizes_last = false;
    CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the child has left the job for its parent");
}

static void end_thread(void) { pthread_exit(NULL); }
static void ends_its_last_thread(void) { on_culprit(end_thread); }

/* Each thread starts the next and ends, and the process must outlive all but the last. */
static void *relay(void *left) {
    pthread_t next;
    pthread_detach(pthread_self());
    usleep(1000);
    if (left) {
        CHECK(pthread_create(&next, NULL, relay, (void *)((intptr_t)left - 1)) == 0, "no thread");
    } else {
        finalizes_last = true;
        printf("rank %d of %d passed\n", rank, size);
    }
    return NULL;
}
static void finalizes_after_its_last_thread(void) {
    relay((void *)500);
    end_thread();
}

static void finalize_and_exit(void) {
    printf(MPI_Finalize() == MPI_SUCCESS ? ", finalized" : ", not finalized");
    exit(7);
}
static void finalizes_in_a_handler(void) {
    in_handler = finalize_and_exit;
    on_culprit(fault_inside_a_call);
}
static void exits_in_a_handler_and_finalizes(void) {
    finalizes_last = rank == CULPRIT;
    in_handler = call_exit;
    on_culprit(fault_inside_a_call);
}
static void call_barrier(void) { MPI_Barrier(WORLD); }
static void calls_in_a_handler(void) {
    in_handler = call_barrier;
    on_culprit(fault_inside_a_call);
}
static void finalizes_in_a_handler_between_calls(void) {
    in_handler = finalize_and_exit;
    signal(SIGTERM, on_fault);
    raise(SIGTERM);
}

int main(int argc, char **argv) {
    atexit(finalize_if_asked);
    const Case cases[] = {CASE(crash), CASE(exits), CASE(exits_barely), CASE(nobody_finalizes),
                          CASE(survivors_abort), CASE(waits_for_ever), CASE(aborts_in_a_handler),
                          CASE(aborts_with_a_locked_stream), CASE(forks), CASE(finalizes_at_exit),
                          CASE(chains_a_handler), CASE(fails_later), CASE(finalizes_in_a_handler),
                          CASE(exits_in_a_handler_and_finalizes), CASE(finalizes_in_a_handler_between_calls),
                          CASE(forks_a_child_that_finalizes), CASE(ends_its_last_thread),
                          CASE(finalizes_after_its_last_thread), CASE(calls_in_a_handler)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
