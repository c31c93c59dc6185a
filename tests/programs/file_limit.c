/* Programs that close, use up or limit their descriptors. They are run with a soft limit of 1,024 and a higher hard one. */
#include "check.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { SOFT = 1024, ROUNDS = 20 };

static int pair[2];
static atomic_bool is_armed, is_done;

static struct rlimit limit(void) {
    struct rlimit now;
    getrlimit(RLIMIT_NOFILE, &now);
    return now;
}

static void set_limit(rlim_t soft) {
    CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){soft, limit().rlim_max}) == 0, "the limit cannot be set");
}

static void use_up_descriptors(int file) {
    while (dup(file) >= 0)
        continue;
}

/* It replaces the C library's, and does what another thread could do just before the call. */
ssize_t sendmsg(int number, const struct msghdr *message, int flags) {
    if (atomic_exchange(&is_armed, false)) {
        int soft = limit().rlim_cur;
        close(number), use_up_descriptors(pair[0]), dup2(pair[0], number), close_range(soft / 2, soft - 1, 0);
    }
    return syscall(SYS_sendmsg, number, message, flags);
}

/* The message is too long for a datagram, so that it takes the connection. */
static void shift(int distance) {
    enum { VALUES = 2048 };
    int values[VALUES] = {rank}, from = (rank + size - distance) % size;
    MPI_Sendrecv_replace(values, VALUES, MPI_INT, (rank + distance) % size, 0, from, 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(values[0] == from, "got %d from rank %d", values[0], from);
}

static void exchange(void) {
    for (int round = 0; round < ROUNDS; round++)
        shift(1);
}

static void meet_everybody(void) {
    for (int distance = 1; distance < size; distance++)
        shift(distance);
}

static bool is_connection(int number) {
    struct sockaddr_storage peer;
    return !getpeername(number, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}) && peer.ss_family != AF_UNIX;
}

static void close_connections(void) {
    int closed = 0;
    for (int number = 3, end = limit().rlim_max; number < end; number++)
        closed += is_connection(number) && close(number) == 0;
    CHECK(closed > 0, "there was no connection");
}

static void open_pair(void) { CHECK(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair), "no sockets"); }

static void check_pair(void) { CHECK(read(pair[1], &(char){0}, 1) < 0, "the library wrote to the program's socket"); }

static void reopens_just_before_a_send(void) {
    open_pair(), exchange();
    is_armed = rank == 1;
    exchange(), check_pair();
    CHECK(!is_armed, "nothing was sent");
}

static void closes_its_connections(void) {
    meet_everybody();
    if (rank == 1)
        close_connections();
    meet_everybody(), meet_everybody();
}

static void raises_its_limit_and_reopens(void) {
    open_pair(), exchange();
    if (rank == 1)
        set_limit(limit().rlim_max), close_connections(), use_up_descriptors(pair[0]), close_range(SOFT / 2, SOFT, 0);
    exchange(), check_pair();
}

static void uses_up_its_descriptors(void) {
    exchange();
    use_up_descriptors(STDERR_FILENO);
    meet_everybody();
}

static void connect_beside(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL);
    meet_everybody();
    is_done = true;
    pthread_join(thread, NULL);
    CHECK(limit().rlim_cur == SOFT, "the limit has changed");
}

static void *ask_for_a_high_number(void *unused) {
    while (!is_done)
        CHECK(fcntl(STDERR_FILENO, F_DUPFD, SOFT - 1) < 0, "got a number that is too high for select");
    return unused;
}

static void opens_at_its_limit(void) {
    use_up_descriptors(STDERR_FILENO), close_range(SOFT / 4, SOFT / 2, 0);
    connect_beside(ask_for_a_high_number);
}

static void *keep_forking(void *unused) {
    for (int status; !is_done;) {
        pid_t child = fork();
        if (child == 0)
            _exit(limit().rlim_cur != SOFT);
        CHECK(waitpid(child, &status, 0) == child && status == 0, "a child has another limit");
    }
    return unused;
}

static void forks(void) { connect_beside(keep_forking); }

static int own_port(int number, int type) {
    struct sockaddr_in own = {0};
    int its_type = 0;
    getsockopt(number, SOL_SOCKET, SO_TYPE, &its_type, &(socklen_t){sizeof its_type});
    getsockname(number, (struct sockaddr *)&own, &(socklen_t){sizeof own});
    return its_type == type && own.sin_family == AF_INET ? own.sin_port : 0;
}

/* It has the port of a listener. */
static bool is_for_datagrams(int number) {
    for (int other = 3, port = own_port(number, SOCK_DGRAM); port && other < 8192; other++)
        if (own_port(other, SOCK_STREAM) == port)
            return true;
    return false;
}

/* This one is run with both limits at 8,192. */
static void steps_with_equal_limits(void) {
    CHECK(limit().rlim_cur == 7680, "the soft limit is %d", (int)limit().rlim_cur);
    for (int step = 0; step < 500; step++)
        MPI_Barrier(WORLD);
    open_pair(), set_limit(limit().rlim_max), usleep(1000);
    int taken = 0;
    for (int number = 7680; number < 8192; number++)
        taken += is_for_datagrams(number) && dup2(pair[0], number) == number;
    CHECK(taken > 0 && write(pair[1], "x", 1) == 1, "no socket was above the limit");
    for (int step = 0; step < 500; step++)
        MPI_Barrier(WORLD);
    check_pair();
    CHECK(read(pair[0], &(char){0}, 1) == 1, "the library read from the program's socket");
}

/* This one is run with both limits at 256. */
static void connects_with_equal_limits(void) {
    meet_everybody();
    int soft = limit().rlim_cur;
    CHECK(soft >= 128, "the soft limit is %d", soft);
    for (int number = 3; number < soft; number++)
        if (is_connection(number)) {
            /* It may be one that is just being accepted. */
            sleep(1);
            CHECK(!is_connection(number), "a connection has the number %d, below the limit of %d", number, soft);
        }
}

/* This one is run with both limits at 48. */
static void connects_with_few_files(void) {
    meet_everybody();
    int free_numbers = 0;
    for (int number = 0; number < (int)limit().rlim_cur; number++)
        free_numbers += fcntl(number, F_GETFD) < 0 || is_connection(number);
    CHECK(free_numbers >= 6, "only %d numbers are left below %d", free_numbers, (int)limit().rlim_cur);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(reopens_just_before_a_send), CASE(closes_its_connections),
                          CASE(raises_its_limit_and_reopens), CASE(uses_up_its_descriptors),
                          CASE(opens_at_its_limit), CASE(forks), CASE(steps_with_equal_limits),
                          CASE(connects_with_equal_limits), CASE(connects_with_few_files)};
    for (int files = getenv("OWN_FILES") ? atoi(getenv("OWN_FILES")) : 0; files > 0; files--)
        if (open("/dev/null", O_RDONLY) < 0)
            return EXIT_FAILURE;
    return run_case(argc, argv, cases, LENGTH(cases));
}
