/* Gives the library the socket buffers of a machine that nobody has tuned. Their limit, net.core.rmem_max, is the
 * whole machine's, so a test must not change it. This stands in for the C library's setsockopt in one program. */
#pragma once

#include <stdbool.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool has_stock_buffers;

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    static const int STOCK_BYTES = 212992;
    bool is_size = name == SO_RCVBUF || name == SO_SNDBUF || name == SO_RCVBUFFORCE || name == SO_SNDBUFFORCE;
    if (has_stock_buffers && level == SOL_SOCKET && is_size && *(const int *)value > STOCK_BYTES)
        value = &STOCK_BYTES;
    return syscall(SYS_setsockopt, socket, level, name, value, length);
}
