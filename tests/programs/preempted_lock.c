/* To be preloaded into saving.c. The first time that gfortran gets a lock in a process that is ending, it stays in the locking
 * function until a signal comes, as if it had lost its core there. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>

static int is_fortran_ending(void *caller) {
    sigset_t blocked;
    Dl_info object;
    pthread_sigmask(SIG_BLOCK, NULL, &blocked);
    return sigismember(&blocked, SIGTERM) && dladdr(caller, &object) && strstr(object.dli_fname, "libgfortran");
}

int pthread_mutex_lock(pthread_mutex_t *mutex) {
    static int has_paused;
    int should_pause = !has_paused && is_fortran_ending(__builtin_return_address(0));
    int result = pthread_mutex_timedlock(mutex, &(struct timespec){.tv_sec = 1L << 33});
    if (should_pause) {
        has_paused = 1;
#ifdef __x86_64__
        long call = SYS_pause; /* Not by a function, so that the signal interrupts this one. */
        __asm__ volatile("syscall" : "+a"(call) : : "rcx", "r11", "memory");
#endif
    }
    return result;
}
