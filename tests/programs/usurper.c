/* A program that puts a file of its own on descriptors that it does not own. It never writes to that file. */
#include "check.h"

#include <fcntl.h>
#include <libgen.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

static int own;

static void transpose(void) {
    static char out[1 << 18], in[1 << 18];
    MPI_Alltoall(out, sizeof out / size, MPI_CHAR, in, sizeof in / size, MPI_CHAR, MPI_COMM_WORLD);
}

static bool is_local_socket(int number) {
    int domain = 0;
    getsockopt(number, SOL_SOCKET, SO_DOMAIN, &domain, &(socklen_t){sizeof domain});
    return domain == AF_UNIX;
}

/* libfabric wakes itself by writing to such sockets. The launcher's is left alone. */
static void replace_local_sockets(int first, int end) {
    transpose();
    own = open(getenv("OWN"), O_RDWR);
    for (int number = first; number < end; number++)
        if (is_local_socket(number) && number != atoi(getenv("PMI_FD") ? getenv("PMI_FD") : "0"))
            dup2(own, number);
}

static void takes_low_numbers(void) {
    replace_local_sockets(6, 100);
    transpose();
}

static void takes_the_providers_numbers(void) {
    replace_local_sockets(6, 600);
}

/* The provider has to connect again, and may neither write to the program's socket, read from it, nor close it. */
static void takes_the_providers_connections(void) {
    int pair[2], taken[1024], count = 0;
    char byte = 0;
    transpose();
    MPI_Barrier(MPI_COMM_WORLD);
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair);
    send(pair[1], &byte, 1, 0);
    for (int number = 3; rank == 0 && number < 1024; number++) {
        struct sockaddr peer;
        if (!getpeername(number, &peer, &(socklen_t){sizeof peer}) && peer.sa_family == AF_INET)
            taken[count++] = dup2(pair[0], number);
    }
    CHECK(rank != 0 || count > 0, "the provider has no connection");
    for (int round = 0; round < 10; round++)
        MPI_Barrier(MPI_COMM_WORLD), transpose();
    CHECK(recv(pair[1], &byte, 1, 0) == -1, "the socket was written to, or shut down");
    CHECK(recv(pair[0], &byte, 1, 0) == 1, "the socket was read");
    for (int i = 0; i < count; i++)
        CHECK(is_local_socket(taken[i]), "%d was closed", taken[i]);
}

static char path[4096];
static volatile int replacements;

static void replace_new_descriptor(int signal) {
    struct stat named, opened;
    for (int number = 3; signal && number < 100; number++)
        if (!stat(path, &named) && !fstat(number, &opened) && named.st_ino == opened.st_ino)
            replacements += dup2(own, number) == number;
}

/* The signal for a new file in the folder comes just as `open` returns, where a thread would need luck. */
static void races_with_an_open(void) {
    snprintf(path, sizeof path, "%s.tide", getenv("OWN"));
    own = open(getenv("OWN"), O_RDWR);
    signal(SIGIO, replace_new_descriptor);
    fcntl(open(dirname(strdup(path)), O_RDONLY), F_NOTIFY, DN_CREATE);
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_SELF, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write_at(file, 0, "tide", 4, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    CHECK(replacements == 1, "%d descriptors were replaced", replacements);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(takes_low_numbers), CASE(takes_the_providers_numbers),
                          CASE(takes_the_providers_connections), CASE(races_with_an_open)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
