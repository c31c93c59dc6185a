/* What a process without the job's secret can do to a rank. Each stranger is forked from its victim, which is
 * how it knows where that listens. Forked from a process with threads, it keeps to system calls. */
#ifndef STRANGER_H
#define STRANGER_H

#include "check.h"

#include <netinet/in.h>
#include <poll.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/un.h>

enum { HELLO_BYTES = 32, HELD = 150 };

typedef struct {
    int listener, datagrams;
    /* The rank's listener, and the socket of its node's agent. */
    struct sockaddr_in address, agent;
    struct sockaddr_un doorbell;
    socklen_t doorbell_bytes;
} Victim;

static inline int socket_option(int file, int name) {
    int value = 0;
    getsockopt(file, SOL_SOCKET, name, &value, &(socklen_t){sizeof value});
    return value;
}

static inline Victim find_own_sockets(void) {
    Victim victim = {0};
    for (int file = 0; file < FILES; file++) {
        int domain = socket_option(file, SO_DOMAIN), type = socket_option(file, SO_TYPE);
        if (domain == AF_INET && socket_option(file, SO_ACCEPTCONN)) {
            /* The last is the one for plain calls. */
            victim.listener = file;
            getsockname(file, (struct sockaddr *)&victim.address, &(socklen_t){sizeof victim.address});
        } else if (domain == AF_UNIX && type == SOCK_DGRAM && !victim.doorbell_bytes) {
            victim.doorbell_bytes = sizeof victim.doorbell;
            getsockname(file, (struct sockaddr *)&victim.doorbell, &victim.doorbell_bytes);
        }
    }
    /* The agent's socket is the one that does not share the listener's port. */
    for (int file = 0; file < FILES; file++) {
        struct sockaddr_in own;
        if (socket_option(file, SO_DOMAIN) == AF_INET && socket_option(file, SO_TYPE) == SOCK_DGRAM &&
            !getsockname(file, (struct sockaddr *)&own, &(socklen_t){sizeof own}) && own.sin_port != victim.address.sin_port)
            victim.datagrams = file, victim.agent = own;
    }
    CHECK(victim.listener && victim.datagrams && victim.doorbell_bytes > sizeof(sa_family_t), "a socket is missing");
    CHECK(victim.address.sin_addr.s_addr == htonl(INADDR_LOOPBACK), "this is for loopback alone");
    return victim;
}

/* Returns 0 in the stranger, which ends with its victim and holds none of its connections open. */
static inline pid_t fork_stranger(const Victim *victim) {
    pid_t child = fork();
    CHECK(child >= 0, "cannot fork");
    if (child == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        signal(SIGPIPE, SIG_IGN);
        raise_file_limit();
        for (int file = 0; file < FILES; file++)
            if (file != victim->listener && file != victim->datagrams)
                close(file);
    }
    return child;
}

/* Returns -1 if another program's socket has that port. */
static inline int socket_at(const struct sockaddr_in *source) {
    int file = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(file, SOL_SOCKET, SO_REUSEADDR, &(int){true}, sizeof(int));
    if (bind(file, (const struct sockaddr *)source, sizeof *source) == 0)
        return file;
    close(file);
    return -1;
}

/* From `source`, if there is one, and from nowhere else. Returns -1 if the call was not made. */
static inline int call_from(const struct sockaddr_in *source, const struct sockaddr_in *address) {
    int file = source ? socket_at(source) : socket(AF_INET, SOCK_STREAM, 0);
    if (connect(file, (const struct sockaddr *)address, sizeof *address) == 0)
        return file;
    close(file);
    return -1;
}

static inline int call(const struct sockaddr_in *address) {
    return call_from(NULL, address);
}

/* With a reset, so that thousands of calls leave no ports waiting. */
static inline void slam(int file) {
    setsockopt(file, SOL_SOCKET, SO_LINGER, &(struct linger){.l_onoff = 1}, sizeof(struct linger));
    close(file);
}

static inline void post(const void *address, socklen_t address_bytes, const void *data, size_t bytes) {
    int file = socket(((const struct sockaddr *)address)->sa_family, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    sendto(file, data, bytes, 0, address, address_bytes);
    close(file);
}

/* One round of garbage at each socket. Of two connections, one is left half open, with less than a hello said.
 * Returns whether both were made. */
static inline bool pester(const Victim *victim, uint64_t round) {
    static char garbage[65000];
    static int held[HELD];
    size_t bytes = mix(round, 1) % (round % 8 ? 200 : sizeof garbage);
    fill(garbage, bytes, round);
    post(&victim->agent, sizeof victim->agent, garbage, bytes);
    post(&victim->doorbell, victim->doorbell_bytes, garbage, bytes);

    int noisy = call(&victim->address);
    send(noisy, garbage, bytes, MSG_DONTWAIT);
    slam(noisy);
    int *silent = &held[round % HELD];
    if (round >= HELD)
        slam(*silent);
    *silent = call(&victim->address);
    send(*silent, garbage, round % 2 ? 0 : bytes % HELLO_BYTES, MSG_DONTWAIT);
    return noisy >= 0 && *silent >= 0;
}

/* Says a recording again, on a new call. Returns whether the victim answered, rather than hang up. */
static inline bool is_answered(int file, const char *recording, size_t bytes) {
    char answer;
    send(file, recording, bytes, 0);
    bool answered = recv(file, &answer, 1, 0) > 0;
    slam(file);
    return answered;
}

#endif
