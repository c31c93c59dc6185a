/* To be preloaded into `shoal status`. It ends the process if that reads very many descriptors of the file MARKED. */
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t count_link(const char *path, char *target, size_t room) __asm__("readlink");
ssize_t count_link(const char *path, char *target, size_t room) {
    static int count;
    ssize_t bytes = readlinkat(AT_FDCWD, path, target, room);
    const char *marked = getenv("MARKED");
    if (bytes == (ssize_t)strlen(marked) && memcmp(target, marked, bytes) == 0 && ++count > 400)
        _Exit(77);
    return bytes;
}
