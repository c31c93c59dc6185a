/* Ways in which a program can pull the ground from under the library, which must then carry on, or end it, and not hang. */
#include "sandbox.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/membarrier.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

static void spoil_timers(void) {
    raise_file_limit();
    for (int file = 0; file < FILES; file++) {
        char path[32], target[32] = "";
        snprintf(path, sizeof path, "/proc/self/fd/%d", file);
        if (readlink(path, target, sizeof target - 1) > 0 && strstr(target, "timerfd"))
            dup2(open("/dev/null", O_RDONLY), file);
    }
}

/* Rank 0 panics when it next sets its alarm, which it has replaced, or with an argument may not set. No handler may let it go
 * on, and the others must see it fail. */
static void lost_timer(void) {
    int word = 1;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPIX_Comm_agree(WORLD, &word);
    if (rank == 0)
        argument ? forbid_call(SYS_timerfd_settime) : spoil_timers();
    int error = MPI_Recv(&word, 1, MPI_INT, rank == 0 ? size - 1 : 0, 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(rank != 0 && class_of(error) == MPIX_ERR_PROC_FAILED, "the class is %d", class_of(error));
    rank--, size--;
    finalize_class = MPIX_ERR_PROC_FAILED;
}

/* Refuses the command that fences other threads, in all threads, but not the registration for it. */
static void forbid_membarrier(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_membarrier, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[0])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    enter_sandbox((struct sock_fprog){LENGTH(rules), rules});
}

/* Earns the lock's bias, and leaves work for the service thread, which must end that bias. */
static void hand_over(void) {
    int word = 0, flag;
    MPI_Request request;
    MPI_Irecv(&word, 1, MPI_INT, rank, 0, WORLD, &request);
    for (int round = 0; round < 10; round++) {
        for (int turn = 0; turn < 10000; turn++)
            MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
        usleep(20000);
    }
    MPI_Send(&flag, 1, MPI_INT, rank, 0, WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void sandbox_before_init(void) {
    hand_over();
}

static void sandbox_after_init(void) {
    forbid_membarrier();
    hand_over();
}

/* Start-up has found that ranks can read each other's buffers, and large collectives count on it. */
static void sandbox_without_reading(void) {
    forbid_reading_other_processes();
    enum { BYTES = (1 << 20) + 77 };
    char *out = guarded(size * BYTES), *in = guarded(size * BYTES);
    for (int round = 0; round < 4; round++) {
        for (int peer = 0; peer < size; peer++)
            fill(out + peer * BYTES, BYTES, mix3(round, rank, peer));
        if (round % 2 == 0)
            MPI_Alltoall(out, BYTES, MPI_BYTE, in, BYTES, MPI_BYTE, WORLD);
        else
            MPI_Allgather(out, BYTES, MPI_BYTE, in, BYTES, MPI_BYTE, WORLD);
        for (int peer = 0; peer < size; peer++)
            CHECK(is_filled(in + peer * BYTES, BYTES, mix3(round, peer, round % 2 ? 0 : rank)), "round %d", round);
    }
    release(out, size * BYTES);
    release(in, size * BYTES);
}

int main(int argc, char **argv) {
    keep_descriptors_low();
    const Case cases[] = {CASE(lost_timer), CASE(sandbox_before_init), CASE(sandbox_after_init),
                          CASE(sandbox_without_reading)};
    if (argc > 1 && strcmp(argv[1], "sandbox_before_init") == 0)
        forbid_membarrier();
    return run_case(argc, argv, cases, LENGTH(cases));
}
