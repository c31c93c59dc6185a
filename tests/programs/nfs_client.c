/* nfs_client SERVER MOUNT COMMAND...: runs the command in MOUNT/run, with the folder SERVER mounted there for it alone. It needs root.
 *
 * It imitates these rules of NFS version 3:
 *   - The server does not know which files are open. One that another client removes or replaces is stale.
 *   - A file that this client removes while it has it open is renamed to .nfsNUMBER instead, until it is closed.
 *   - A client trusts each name that it has looked up, or not found, until it opens that folder.
 *   - The server's clock is its own. Here it is 100 s behind.
 * With NO_LINKS set, it has no hard links.
 */
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MOST = 1 << 16, SKEW_S = 100 };

static struct node {
    struct file_handle handle;
    char room[MAX_HANDLE_SZ], silly[32];
    fuse_ino_t silly_folder;
    int opens;
} nodes[MOST];

/* A node of 0 stands for a name that was not found. */
static struct name {
    fuse_ino_t folder, node;
    char *text;
} names[MOST];

static int server, node_count = FUSE_ROOT_ID, name_count;

static void close_it(int *descriptor) {
    int error = errno;
    close(*descriptor), errno = error;
}

/* Opens a node for the rest of the block, or fails the request. */
#define OPEN(descriptor, node, flags)                                                   \
    __attribute__((cleanup(close_it))) int descriptor = reach(node, flags);             \
    if (descriptor < 0) return (void)fuse_reply_err(request, errno)

static int reach(fuse_ino_t node, int flags) {
    struct stat facts;
    int file = open_by_handle_at(server, &nodes[node].handle, flags);
    return file >= 0 && !fstat(file, &facts) && facts.st_nlink == 0 ? close(file), errno = ESTALE, -1 : file;
}

static fuse_ino_t node_at(int folder, const char *name) {
    struct node *next = &nodes[node_count];
    int mount, node = FUSE_ROOT_ID;
    next->handle.handle_bytes = MAX_HANDLE_SZ;
    if (name_to_handle_at(folder, name, &next->handle, &mount, 0)) return 0;
    while (memcmp(&nodes[node].handle, &next->handle, sizeof next->handle + next->handle.handle_bytes)) node++;
    node_count += node == node_count;
    return node;
}

static struct name *cached(fuse_ino_t folder, const char *text) {
    for (struct name *each = names; each < names + name_count; each++)
        if (each->folder == folder && !strcmp(each->text, text)) return each;
    return NULL;
}

static fuse_ino_t look_again(fuse_ino_t folder, int descriptor, const char *text) {
    struct name *name = cached(folder, text);
    if (!name) *(name = &names[name_count++]) = (struct name){folder, 0, strdup(text)};
    return name->node = node_at(descriptor, text);
}

static int describe(fuse_ino_t node, struct stat *facts) {
    __attribute__((cleanup(close_it))) int file = reach(node, O_PATH);
    if (file < 0 || fstat(file, facts)) return -1;
    facts->st_mtime -= SKEW_S, facts->st_ctime -= SKEW_S;
    return 0;
}

static void look_up(fuse_req_t request, fuse_ino_t folder, const char *text) {
    OPEN(at, folder, O_PATH);
    struct name *name = cached(folder, text);
    struct fuse_entry_param entry = {.ino = name ? name->node : 0};
    if (!name || (entry.ino && describe(entry.ino, &entry.attr))) entry.ino = look_again(folder, at, text);
    entry.ino && !describe(entry.ino, &entry.attr) ? fuse_reply_entry(request, &entry) : fuse_reply_err(request, ENOENT);
}

static void get_facts(fuse_req_t request, fuse_ino_t node, struct fuse_file_info *file) {
    struct stat facts;
    describe(node, &facts) ? fuse_reply_err(request, errno) : fuse_reply_attr(request, &facts, 0);
}

static void set_facts(fuse_req_t request, fuse_ino_t node, struct stat *facts, int which, struct fuse_file_info *file) {
    OPEN(own, node, which & FUSE_SET_ATTR_SIZE ? O_WRONLY : O_RDONLY);
    if ((which & FUSE_SET_ATTR_SIZE && ftruncate(own, facts->st_size)) || (which & FUSE_SET_ATTR_MODE && fchmod(own, facts->st_mode)))
        return (void)fuse_reply_err(request, errno);
    get_facts(request, node, file);
}

/* For a call that has tried to make a name. */
static void reply_made(fuse_req_t request, int status, fuse_ino_t folder, int at, const char *text) {
    int error = errno;
    look_again(folder, at, text);
    status < 0 ? (void)fuse_reply_err(request, error) : look_up(request, folder, text);
}

static void make_folder(fuse_req_t request, fuse_ino_t folder, const char *text, mode_t mode) {
    OPEN(at, folder, O_PATH);
    reply_made(request, mkdirat(at, text, mode), folder, at, text);
}

static void make_link(fuse_req_t request, fuse_ino_t node, fuse_ino_t folder, const char *text) {
    OPEN(at, folder, O_PATH);
    OPEN(own, node, O_PATH);
    reply_made(request, getenv("NO_LINKS") ? errno = EPERM, -1 : linkat(own, "", at, text, AT_EMPTY_PATH), folder, at, text);
}

static void make_symbolic_link(fuse_req_t request, const char *target, fuse_ino_t folder, const char *text) {
    OPEN(at, folder, O_PATH);
    reply_made(request, symlinkat(target, at, text), folder, at, text);
}

static void read_link(fuse_req_t request, fuse_ino_t node) {
    OPEN(own, node, O_PATH);
    char target[4096] = "";
    readlinkat(own, "", target, sizeof target - 1) < 0 ? fuse_reply_err(request, errno) : fuse_reply_readlink(request, target);
}

static void create(fuse_req_t request, fuse_ino_t folder, const char *text, mode_t mode, struct fuse_file_info *file) {
    OPEN(at, folder, O_PATH);
    __attribute__((cleanup(close_it))) int own = openat(at, text, file->flags & (O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC), mode);
    struct fuse_entry_param entry = {.ino = own < 0 ? 0 : look_again(folder, at, text)};
    if (own < 0 || describe(entry.ino, &entry.attr)) return (void)fuse_reply_err(request, errno);
    nodes[entry.ino].opens++;
    fuse_reply_create(request, &entry, file);
}

/* Returns whether the name was that of an open file, which now has another. */
static int spare_if_open(fuse_ino_t folder, int at, const char *text) {
    fuse_ino_t node = node_at(at, text);
    if (!node || !nodes[node].opens) return 0;
    if (!strcmp(text, nodes[node].silly)) return errno = EBUSY, -1;
    if (nodes[node].silly_folder) return 0;
    sprintf(nodes[node].silly, ".nfs%x-%lx", getpid(), node), nodes[node].silly_folder = folder;
    return renameat(at, text, at, nodes[node].silly) ? -1 : 1;
}

static void reply_changed(fuse_req_t request, int status, fuse_ino_t folder, int at, const char *text) {
    int error = status < 0 ? errno : 0;
    look_again(folder, at, text);
    fuse_reply_err(request, error);
}

static void remove_file(fuse_req_t request, fuse_ino_t folder, const char *text) {
    OPEN(at, folder, O_PATH);
    reply_changed(request, spare_if_open(folder, at, text) ?: unlinkat(at, text, 0), folder, at, text);
}

static void remove_folder(fuse_req_t request, fuse_ino_t folder, const char *text) {
    OPEN(at, folder, O_PATH);
    reply_changed(request, unlinkat(at, text, AT_REMOVEDIR), folder, at, text);
}

static void move(fuse_req_t request, fuse_ino_t from, const char *old, fuse_ino_t to, const char *new, unsigned flags) {
    OPEN(source, from, O_PATH);
    OPEN(target, to, O_PATH);
    if (flags) return (void)fuse_reply_err(request, EINVAL);
    fuse_ino_t node = node_at(source, old);
    if (node && node != node_at(target, new)) spare_if_open(to, target, new);
    int status = renameat(source, old, target, new), error = errno;
    look_again(from, source, old), errno = error;
    reply_changed(request, status, to, target, new);
}

static void open_file(fuse_req_t request, fuse_ino_t node, struct fuse_file_info *file) {
    OPEN(own, node, file->flags & (O_ACCMODE | O_TRUNC));
    nodes[node].opens++;
    fuse_reply_open(request, file);
}

static void close_file(fuse_req_t request, fuse_ino_t node, struct fuse_file_info *file) {
    if (--nodes[node].opens == 0 && nodes[node].silly_folder) {
        __attribute__((cleanup(close_it))) int at = reach(nodes[node].silly_folder, O_PATH);
        unlinkat(at, nodes[node].silly, 0), nodes[node].silly_folder = 0;
    }
    fuse_reply_err(request, 0);
}

static void read_at(fuse_req_t request, fuse_ino_t node, size_t bytes, off_t offset, struct fuse_file_info *file) {
    OPEN(own, node, O_RDONLY);
    char data[bytes];
    fuse_reply_buf(request, data, pread(own, data, bytes, offset));
}

static void write_at(fuse_req_t request, fuse_ino_t node, const char *data, size_t bytes, off_t offset, struct fuse_file_info *file) {
    OPEN(own, node, O_WRONLY);
    fuse_reply_write(request, pwrite(own, data, bytes, offset));
}

static void open_folder(fuse_req_t request, fuse_ino_t folder, struct fuse_file_info *file) {
    int own = reach(folder, O_RDONLY);
    if (own < 0) return (void)fuse_reply_err(request, errno);
    for (int index = name_count - 1; index >= 0; index--)
        if (names[index].folder == folder) names[index] = names[--name_count];
    file->fh = (uintptr_t)fdopendir(own);
    fuse_reply_open(request, file);
}

static void read_folder(fuse_req_t request, fuse_ino_t folder, size_t bytes, off_t offset, struct fuse_file_info *file) {
    char data[bytes];
    seekdir((DIR *)file->fh, offset);
    struct dirent *entry = readdir((DIR *)file->fh);
    if (!entry) return (void)fuse_reply_buf(request, NULL, 0);
    struct stat facts = {.st_ino = entry->d_ino, .st_mode = DTTOIF(entry->d_type)};
    fuse_reply_buf(request, data, fuse_add_direntry(request, data, bytes, entry->d_name, &facts, entry->d_off));
}

static void close_folder(fuse_req_t request, fuse_ino_t folder, struct fuse_file_info *file) {
    closedir((DIR *)file->fh), fuse_reply_err(request, 0);
}

static void *serve(void *session) { return fuse_session_loop(session), NULL; }

int main(int argc, char **argv) {
    struct fuse_lowlevel_ops operations = {
        .lookup = look_up, .getattr = get_facts, .setattr = set_facts, .mkdir = make_folder, .link = make_link, .create = create,
        .unlink = remove_file, .rmdir = remove_folder, .rename = move, .open = open_file, .release = close_file, .read = read_at,
        .write = write_at, .opendir = open_folder, .readdir = read_folder, .releasedir = close_folder,
        .symlink = make_symbolic_link, .readlink = read_link};
    struct fuse_args arguments = FUSE_ARGS_INIT(1, argv);
    struct fuse_session *session = fuse_session_new(&arguments, &operations, sizeof operations, NULL);
    pthread_t thread;
    int status;
    if (argc < 4 || (server = open(argv[1], O_RDONLY | O_CLOEXEC)) < 0 || !node_at(server, ".") || unshare(CLONE_NEWNS) ||
        mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) || fuse_session_mount(session, argv[2]))
        return perror("nfs_client"), 2;
    pthread_create(&thread, NULL, serve, session);
    pid_t child = fork();
    if (child == 0 && (chdir(argv[2]) || chdir("run") || execvp(argv[3], argv + 3))) perror(argv[3]), _exit(2);
    waitpid(child, &status, 0);
    /* The kernel closes a file only some time after its last user has. */
    for (int node = FUSE_ROOT_ID; node < node_count; node++)
        if (nodes[node].silly_folder) unlinkat(reach(nodes[node].silly_folder, O_PATH), nodes[node].silly, 0);
    if (WIFSIGNALED(status)) raise(WTERMSIG(status));
    _exit(WEXITSTATUS(status));
}
