/* Runs as in a sandbox that has no socket filters. No local socket may then have a name that another user can reach. */
#include "check.h"

#include <errno.h>
#include <libgen.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <dirent.h>

int main(int argc, char **argv) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SO_ATTACH_FILTER, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), "no sandbox");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);

    char folder[200] = "";
    DIR *descriptors = opendir("/proc/self/fd");
    for (struct dirent *entry; (entry = readdir(descriptors));) {
        struct sockaddr_un name = {0};
        struct stat about;
        if (getsockname(atoi(entry->d_name), (struct sockaddr *)&name, &(socklen_t){sizeof name}) || name.sun_family != AF_UNIX || !name.sun_path[1])
            continue;
        CHECK(name.sun_path[0], "%s is open to all", name.sun_path + 1);
        strcpy(folder, dirname(name.sun_path));
        CHECK(!stat(folder, &about) && (about.st_mode & 077) == 0, "%s is open to others", folder);
    }
    /* The others fall asleep, and must be woken. */
    usleep(rank == 0 ? 300000 : 0);
    MPI_Barrier(WORLD);
    MPI_Finalize();
    CHECK(folder[0] && access(folder, F_OK) != 0, "`%s` is left behind", folder);
    printf("rank %d of %d passed\n", rank, size);
}
