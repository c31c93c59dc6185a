/* caching_mount FOLDER 3<> FILE: shows the file under any name in the folder. Like an NFS client, it writes whole pages back, and keeps its locks to itself. */
#define FUSE_USE_VERSION 31
#include <fuse.h>
#include <unistd.h>

enum { SERVED = 3 };

static void *start(struct fuse_conn_info *connection, struct fuse_config *config) {
    connection->want |= FUSE_CAP_WRITEBACK_CACHE;
    return NULL;
}

static int describe(const char *path, struct stat *facts, struct fuse_file_info *file) {
    return path[1] ? fstat(SERVED, facts) : stat("/", facts);
}

static int read_at(const char *path, char *space, size_t bytes, off_t offset, struct fuse_file_info *file) {
    return pread(SERVED, space, bytes, offset);
}

static int write_at(const char *path, const char *data, size_t bytes, off_t offset, struct fuse_file_info *file) {
    return pwrite(SERVED, data, bytes, offset);
}

static int set_times(const char *path, const struct timespec times[2], struct fuse_file_info *file) {
    return 0;
}

int main(int argc, char **argv) {
    struct fuse_operations operations = {.init = start, .getattr = describe, .read = read_at, .write = write_at, .utimens = set_times};
    return fuse_main(argc, argv, &operations, NULL);
}
