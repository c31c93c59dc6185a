/* To be preloaded into `shoal status`. It ends the process if that lists all of the machine's processes. */
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

DIR *opendir(const char *path) {
    if (strcmp(path, "/proc") == 0) {
        fputs("it has searched the whole machine\n", stderr);
        _Exit(1);
    }
    int directory = open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    return directory < 0 ? NULL : fdopendir(directory);
}
