#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t is_warned;
static void warn(int signal) { is_warned = signal; }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = warn, .sa_flags = SA_RESETHAND}, NULL);
    printf("%d\n", getpid());
    while (!is_warned)
        usleep(1000);
    sleep(2);
    puts("saved");
    return MPI_Finalize();
}
