/* usage: adopt PROGRAM [ARGUMENT...]
 * Runs the program, and waits for all that it has started. */
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    if (argc > 1 && fork() == 0)
        return execvp(argv[1], argv + 1);
    while (wait(NULL) > 0)
        continue;
    return 0;
}
