/* Rank 1 puts something of its own on the numbers of the library's descriptors, and goes on calling MPI.
 * Argument: "connections" or "sockets" for a socket on those, "timerfd" for a timer, or "eventpoll" for an epoll set. */
#include "check.h"

#include <glob.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { MOST_DESCRIPTORS = 1024, ROUNDS = 20 };

static int taken[MOST_DESCRIPTORS], count, pair[2], decoy[2];

static void find(const char *kind) {
    for (int number = 3; number < MOST_DESCRIPTORS; number++) {
        char path[64], name[256] = "";
        struct sockaddr_storage peer;
        snprintf(path, sizeof path, "/proc/self/fd/%d", number);
        int is_own = number == pair[0] || number == pair[1] || number == decoy[0] || number == decoy[1];
        if (is_own || readlink(path, name, sizeof name - 1) < 0)
            continue;
        int is_connection = !getpeername(number, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}) && peer.ss_family != AF_UNIX;
        if (!strcmp(kind, "connections") ? is_connection : !!strstr(name, strcmp(kind, "sockets") ? kind : "socket:"))
            taken[count++] = number;
    }
}

static void put(int descriptor) {
    for (int index = 0; index < count; index++)
        dup2(descriptor, taken[index]);
}

/* One of them may have checked a number and not used it yet. Once it sleeps, it has. */
static void see_each_library_thread_asleep(void) {
    glob_t threads;
    glob("/proc/self/task/*/stat", 0, NULL, &threads);
    for (size_t index = 0; index < threads.gl_pathc;) {
        char name[32] = "", state = 0;
        FILE *about = fopen(threads.gl_pathv[index], "r");
        int is_running = about && fscanf(about, "%*d %31s %c", name, &state) == 2 && strstr(name, "shoal-") && state != 'S';
        if (about)
            fclose(about);
        index += !is_running;
    }
}

static int exchange(int rank, int rounds) {
    for (int round = 0; round < rounds; round++) {
        int value = round;
        if (MPI_Sendrecv_replace(&value, 1, MPI_INT, !rank, 0, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) || value != round)
            return 1;
    }
    return 0;
}

static int are_all_on(int descriptor) {
    struct stat ours, about;
    fstat(descriptor, &ours);
    for (int index = 0; index < count; index++)
        if (fstat(taken[index], &about) || about.st_ino != ours.st_ino)
            return 0;
    return 1;
}

int main(int argc, char **argv) {
    int rank;
    char bytes[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    exchange(rank, 1);
    if (rank == 0)
        return exchange(rank, ROUNDS) || MPI_Finalize();

    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair);
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, decoy);
    send(pair[1], "x", 1, 0);
    raise_file_limit();
    find(argv[1]);
    if (!strcmp(argv[1], "timerfd")) {
        put(timerfd_create(CLOCK_MONOTONIC, 0));
    } else if (!strcmp(argv[1], "eventpoll")) {
        int set = epoll_create1(0);
        epoll_ctl(set, EPOLL_CTL_ADD, pair[0], &(struct epoll_event){.events = EPOLLIN});
        put(set);
    } else {
        put(decoy[0]);
        see_each_library_thread_asleep();
        put(pair[0]);
    }
    int has_failed = exchange(rank, ROUNDS) || MPI_Finalize();
    puts(!count                             ? "not staged"
         : has_failed                       ? "failed"
         : recv(pair[1], bytes, 1, 0) != -1 ? "written or shut down"
         : recv(pair[0], bytes, 2, 0) != 1  ? "read"
         : !are_all_on(pair[0])             ? "closed"
                                            : "untouched");
}
