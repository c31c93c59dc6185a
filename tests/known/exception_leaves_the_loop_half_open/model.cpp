// A C++ model that reports a bad state by an exception, and catches it in main. With CONTROL=1 it returns an error instead.
#include <mpi.h>
#include <csignal>
#include <cstdio>
#include <stdexcept>
#include <string>
static int rank, step;
static std::string mode;
static bool control;
static int model(void *) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    while (step < 10) {
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        if (step == 5 && (rank == 1 || mode == "all")) {
            if (control) return mode == "all" ? MPI_SUCCESS : MPI_ERR_OTHER;
            throw std::runtime_error("stop at step 5");
        }
    }
    return MPI_SUCCESS;
}
int main(int, char **argv) {
    MPI_Init(nullptr, nullptr);
    mode = argv[1], control = argv[2][0] == '1';
    try {
        MPIX_Run_resilient(model, nullptr);
    } catch (std::exception &error) {
        std::printf("rank %d caught: %s\n", rank, error.what());
    }
    if (mode == "all") { // a rank is lost after the loop
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) std::raise(SIGKILL);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (MPI_Finalize() == MPI_SUCCESS) std::printf("rank %d finalized at step %d\n", rank, step);
}
