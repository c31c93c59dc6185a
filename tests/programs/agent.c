/* Signs of life, and the node's agent as the victim. */
#include "check.h"
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

/* Silence is a failure after about 7 s, so this is too long for a sign of life to wait. */
enum { BUSY_S = 9 };
/* An end that is noticed as such is reported long before that. */
enum { PROMPT_S = 4 };

static void fails_within(MPI_Comm comm, double seconds) {
    double start = MPI_Wtime();
    CHECK(MPI_Barrier(comm) != MPI_SUCCESS, "a barrier succeeded without all ranks");
    CHECK(MPI_Wtime() - start < seconds, "the error took %.1f s", MPI_Wtime() - start);
}

static MPI_Comm shrinks_to(MPI_Comm comm, int expected) {
    int one = 1, members = 0;
    MPI_Comm rest;
    CHECK(MPIX_Comm_shrink(comm, &rest) == MPI_SUCCESS, "could not shrink");
    CHECK(MPI_Allreduce(&one, &members, 1, MPI_INT, MPI_SUM, rest) == MPI_SUCCESS, "the rest cannot add");
    CHECK(members == expected, "%d go on", members);
    return rest;
}

/* Numbers the survivors anew, for the line by which each says that it has passed. */
static void go_on_in(MPI_Comm comm) {
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
}

/* All but the first `argument` ranks crash, and each leaves a child that has all its descriptors. */
static void most_crash_and_leave_children(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(WORLD);
    if (rank >= argument) {
        if (fork() == 0) {
            /* As a daemon it keeps the rank's sockets open, but does not hold up the launcher. */
            setsid(), close(STDOUT_FILENO), close(STDERR_FILENO);
            _exit(sleep(60));
        }
        raise(SIGKILL);
    }
    fails_within(WORLD, PROMPT_S);
    go_on_in(shrinks_to(WORLD, argument));
}

static void sleep_until_the_fault(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    sleep(rank < argument ? 2 : 60);
}

/* The launcher kills all but the first `argument` ranks within a second. */
static void most_are_killed(void) {
    sleep_until_the_fault();
    fails_within(WORLD, PROMPT_S);
    go_on_in(shrinks_to(WORLD, argument));
}

/* The same, but nobody can know whether they are dead. */
static void most_fall_silent(void) {
    MPI_Comm rest;
    sleep_until_the_fault();
    fails_within(WORLD, 10);
    CHECK(MPIX_Comm_shrink(WORLD, &rest) != MPI_SUCCESS, "a minority went on");
    finalize_class = MPIX_ERR_PROC_FAILED;
    size = argument;
}

/* They are killed while they are cut off, and the network heals. */
static void most_are_killed_in_a_cut(void) {
    MPI_Comm rest;
    int error;
    sleep_until_the_fault();
    double start = MPI_Wtime();
    while ((error = MPIX_Comm_shrink(WORLD, &rest)) == MPIX_ERR_NO_QUORUM)
        CHECK(MPI_Wtime() - start < 40, "the deaths are never confirmed");
    CHECK(error == MPI_SUCCESS, "code %d", error);
    go_on_in(rest);
}

/* The last rank is paused. Rank 0 probes for every rank in turn, between steps of its own. */
static void probes_find_a_silence(void) {
    int code = MPI_SUCCESS, is_waiting;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == size - 1)
        pause();
    /* A shrink would evict it, and so end the probes. */
    if (rank > 0)
        sleep(13);
    for (double start = MPI_Wtime(); rank == 0 && code == MPI_SUCCESS;) {
        CHECK(MPI_Wtime() - start < 12, "no probe has failed");
        MPI_Request request;
        MPI_Irecv(NULL, 0, MPI_INT, 0, 0, WORLD, &request);
        usleep(argument * 1000);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, WORLD);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        for (int source = 1; source < size && code == MPI_SUCCESS; source++)
            code = MPI_Iprobe(source, 0, WORLD, &is_waiting, MPI_STATUS_IGNORE);
    }
    go_on_in(shrinks_to(WORLD, size - 1));
}

/* Rank 1 has been respawned, and the link between the others is cut. */
static void a_respawned_process_relays(void) {
    static int words[100000];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 1)
        raise(SIGKILL);
    MPI_Comm pair = shrinks_to(WORLD, 2);
    sleep(5);
    CHECK(MPI_Allreduce(MPI_IN_PLACE, words, LENGTH(words), MPI_INT, MPI_SUM, pair) == MPI_SUCCESS, "no way round");
    go_on_in(pair);
}

/* The last rank is paused before the others send it their first messages. */
static void first_messages_meet_a_pause(void) {
    static char bytes[30000];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    sleep(rank == size - 1 ? 60 : 2);
    alarm(25);
    MPI_Send(bytes, sizeof bytes, MPI_CHAR, --size, 0, WORLD);
    finalize_class = MPIX_ERR_PROC_FAILED;
}

/* Another rank is paused meanwhile, and wakes. */
static void one_probe_is_no_wait(void) {
    sleep(9);
    MPI_Iprobe(MPI_ANY_SOURCE, 0, WORLD, &(int){0}, MPI_STATUS_IGNORE);
    sleep(5);
    MPI_Barrier(WORLD);
}

static char *slow_page;

static void be_busy(int signal) {
    sleep(BUSY_S);
    if (signal == SIGSEGV)
        mprotect(slow_page, 1, PROT_READ | PROT_WRITE);
}

/* The last rank's handler, as one that writes a checkpoint, interrupts a barrier. */
static void a_handler_takes_long(void) {
    signal(SIGALRM, be_busy);
    MPI_Barrier(WORLD);
    if (rank == size - 1)
        ualarm(100000, 0);
    double end = MPI_Wtime() + 1;
    for (int goes_on = 1; goes_on;) {
        goes_on = MPI_Wtime() < end;
        MPI_Allreduce(MPI_IN_PLACE, &goes_on, 1, MPI_INT, MPI_MIN, WORLD);
    }
}

/* The last rank's input takes long to read, as a vast or swapped one does. */
static void a_copy_takes_long(void) {
    int sum = -1;
    signal(SIGSEGV, be_busy);
    slow_page = mmap(NULL, 1, rank == size - 1 ? PROT_NONE : PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MPI_Allreduce(slow_page, &sum, 1, MPI_INT, MPI_SUM, WORLD);
    CHECK(sum == 0, "got %d", sum);
}

static void say_stuck_and_stay(int signal) {
    dprintf(2, "stuck by signal %d\n", signal);
    sleep(600);
}

/* The last rank never gets past its input, and so keeps its engine's lock. Rank 0 aborts after `argument` seconds. */
static void a_copy_never_ends(void) {
    int sum;
    signal(SIGSEGV, say_stuck_and_stay);
    slow_page = mmap(NULL, 1, rank == size - 1 ? PROT_NONE : PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (rank == 0) {
        sleep(argument);
        MPI_Abort(WORLD, 3);
    }
    MPI_Allreduce(slow_page, &sum, 1, MPI_INT, MPI_SUM, WORLD);
}

/* Every rank's standard error is a full pipe while the last is so late that it is warned of. */
static void nobody_reads_the_warning(void) {
    static char line[4096];
    int ends[2], errors = dup(2);
    CHECK(pipe2(ends, O_NONBLOCK) == 0, "no pipe");
    while (write(ends[1], line, sizeof line) > 0)
        continue;
    fcntl(ends[1], F_SETFL, 0);
    dup2(ends[1], 2);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == size - 1)
        sleep(argument);
    int error = MPI_Barrier(WORLD);
    dup2(errors, 2);
    CHECK(error == MPI_SUCCESS, "the barrier failed");
}

/* Many communicators wait for the last rank, and the sockets' queues have the size that is usual. */
static void many_communicators_wait(void) {
    enum { COUNT = 100 };
    MPI_Comm comms[COUNT];
    MPI_Request requests[COUNT];
    for (int file = 3; file < FILES; file++) {
        int protocol, stock_bytes = 212992;
        socklen_t length = sizeof protocol;
        if (getsockopt(file, SOL_SOCKET, SO_PROTOCOL, &protocol, &length) == 0 && protocol == IPPROTO_UDP)
            setsockopt(file, SOL_SOCKET, SO_RCVBUF, &stock_bytes, sizeof stock_bytes);
    }
    for (int i = 0; i < COUNT; i++)
        MPI_Comm_dup(WORLD, &comms[i]);
    if (rank == size - 1)
        sleep(argument);
    for (int i = 0; i < COUNT; i++)
        MPI_Ibarrier(comms[i], &requests[i]);
    MPI_Waitall(COUNT, requests, MPI_STATUSES_IGNORE);
}

/* A pulse thread sleeps on a futex, but on the agent's sockets while it holds the lease. */
static bool is_pulse_on_sockets(void) {
    bool is_on_sockets = false;
    DIR *threads = opendir("/proc/self/task");
    for (struct dirent *thread; (thread = readdir(threads));) {
        char lines[2][32] = {"", ""}, path[320];
        for (int i = 0; i < 2; i++) {
            snprintf(path, sizeof path, "/proc/self/task/%s/%s", thread->d_name, i ? "syscall" : "comm");
            FILE *file = fopen(path, "r");
            if (file && !fgets(lines[i], sizeof lines[i], file))
                lines[i][0] = 0;
            if (file)
                fclose(file);
        }
        is_on_sockets |= strcmp(lines[0], "shoal-pulse\n") == 0 && atoi(lines[1]) == SYS_ppoll;
    }
    closedir(threads);
    return is_on_sockets;
}

/* The rank in `comm` of the process that runs the agent of its last rank's node, and that process's pid. */
static int find_holder(MPI_Comm comm, int *pid) {
    char name[MPI_MAX_PROCESSOR_NAME], last_name[MPI_MAX_PROCESSOR_NAME];
    int me, members, length, holder = -1;
    MPI_Comm_rank(comm, &me);
    MPI_Comm_size(comm, &members);
    MPI_Get_processor_name(name, &length);
    strcpy(last_name, name);
    MPI_Bcast(last_name, sizeof last_name, MPI_CHAR, members - 1, comm);
    for (int attempt = 0; holder < 0; attempt++) {
        CHECK(attempt < 1000, "nobody holds the lease");
        usleep(10000);
        holder = strcmp(name, last_name) == 0 && is_pulse_on_sockets() ? me : -1;
        CHECK(MPI_Allreduce(MPI_IN_PLACE, &holder, 1, MPI_INT, MPI_MAX, comm) == MPI_SUCCESS, "a false alarm");
    }
    *pid = getpid();
    MPI_Bcast(pid, 1, MPI_INT, holder, comm);
    MPI_Barrier(comm);
    return holder;
}

/* `argument` holders in a row crash. Each successor must have kept what the agent knew. */
static void holders_crash(void) {
    MPI_Comm comm = WORLD;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int round = 0, pid; round < argument; round++) {
        if (find_holder(comm, &pid) == rank) {
            usleep(100000);
            raise(SIGKILL);
        }
        fails_within(comm, PROMPT_S);
        comm = shrinks_to(comm, size - 1);
        go_on_in(comm);
    }
}

/* The holder is deposed while it is stopped, and wakes before anybody misses it. */
static void the_holder_pauses_briefly(void) {
    int pid, next_pid, flag = 1, holder = find_holder(WORLD, &pid);
    if (rank == 0) {
        usleep(100000);
        kill(pid, SIGSTOP);
        sleep(2);
        kill(pid, SIGCONT);
    }
    MPI_Barrier(WORLD);
    usleep(300000);
    CHECK(find_holder(WORLD, &next_pid) != holder, "rank %d has kept the lease", holder);
    MPIX_Comm_agree(WORLD, &flag);
    shrinks_to(WORLD, size);
}

/* The holder is left out while it is stopped. When it wakes it gets errors, and the others get none. */
static void the_holder_wakes_too_late(void) {
    int pid, flag = 1, holder = find_holder(WORLD, &pid);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == holder) {
        MPI_Comm rest;
        usleep(100000);
        raise(SIGSTOP);
        CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS && MPIX_Comm_shrink(WORLD, &rest) != MPI_SUCCESS, "it went on");
        MPI_Finalize();
        exit(0);
    }
    fails_within(WORLD, 10);
    MPI_Comm rest = shrinks_to(WORLD, size - 1);
    go_on_in(rest);
    if (rank == 0)
        kill(pid, SIGCONT);
    for (int round = 0; round < 20; round++) {
        usleep(50000);
        CHECK(MPIX_Comm_agree(rest, &flag) == MPI_SUCCESS && MPI_Barrier(rest) == MPI_SUCCESS, "a false alarm");
    }
}

/* Like a firewall: it refuses whatever is sent to an IPv4 address, and TCP gives its address elsewhere. */
static void block_udp(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendto, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[5])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, sizeof(struct sockaddr_in), 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {LENGTH(rules), rules};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter))
        abort();
}

static void udp_is_blocked(void) {}

int main(int argc, char **argv) {
    keep_descriptors_low();
    const Case cases[] = {CASE(most_crash_and_leave_children), CASE(most_are_killed), CASE(most_fall_silent),
                          CASE(a_handler_takes_long), CASE(a_copy_takes_long), CASE(nobody_reads_the_warning),
                          CASE(many_communicators_wait), CASE(holders_crash), CASE(the_holder_pauses_briefly),
                          CASE(the_holder_wakes_too_late), CASE(a_copy_never_ends), CASE(udp_is_blocked),
                          CASE(most_are_killed_in_a_cut), CASE(probes_find_a_silence),
                          CASE(a_respawned_process_relays), CASE(first_messages_meet_a_pause),
                          CASE(one_probe_is_no_wait)};
    if (argc > 1 && strcmp(argv[1], "udp_is_blocked") == 0)
        block_udp();
    return run_case(argc, argv, cases, LENGTH(cases));
}
