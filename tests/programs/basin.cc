// A model that knows nothing of Shoal. It learns its size from rank 0, allocates after that, calls MPI inside OpenMP, and saves
// restart files of its own, in place. It starts at the step in the file `start`, which basin_hook.sh writes.
//
// With an argument, rank 0 meets that mishap halfway through writing the restart file of step 60: `crash` once, and `crashes`, `abort`, `throw` or `exit` each time.
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mpi.h>
#include <string>
#include <unistd.h>
#include <vector>

namespace {

constexpr int STEPS = 200, STEPS_PER_FILE = 10, STEP_US = 10000;

void meet(const std::string &mishap) {
    if (mishap == "crashes" || (mishap == "crash" && std::filesystem::create_directory("crashed")))
        raise(SIGSEGV);
    if (mishap == "abort")
        MPI_Abort(MPI_COMM_WORLD, 7);
    if (mishap == "throw")
        std::terminate();
    if (mishap == "exit")
        std::exit(9);
}

std::string restart_file(int step, int rank) {
    return "state." + std::to_string(step) + "." + std::to_string(rank);
}

} // namespace

int main(int argc, char **argv) {
    int provided, rank, ranks, step = 0, cells = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (rank == 0) {
        cells = 1000;
        std::ifstream("start") >> step;
        std::ofstream("events", std::ios::app) << "start\n";
    }
    MPI_Bcast(&cells, 1, MPI_INT, 0, MPI_COMM_WORLD), MPI_Bcast(&step, 1, MPI_INT, 0, MPI_COMM_WORLD);
    MPI_Comm ring;
    MPI_Comm_dup(MPI_COMM_WORLD, &ring);
    std::vector<double> now(cells, rank + 1), next(cells);
    const auto bytes = [&] { return reinterpret_cast<char *>(now.data()); };
    const std::streamsize half = cells * sizeof(double) / 2;
    if (step > 0 && !std::ifstream(restart_file(step, rank)).read(bytes(), 2 * half))
        MPI_Abort(MPI_COMM_WORLD, 2);
    while (step < STEPS) {
        double sum, halo;
#pragma omp parallel num_threads(2)
        {
#pragma omp master
            {
                MPI_Sendrecv(now.data(), 1, MPI_DOUBLE, (rank + ranks - 1) % ranks, 0, &halo, 1, MPI_DOUBLE,
                             (rank + 1) % ranks, 0, ring, MPI_STATUS_IGNORE);
                MPI_Allreduce(&now[step], &sum, 1, MPI_DOUBLE, MPI_SUM, ring);
            }
#pragma omp barrier
#pragma omp for
            for (int i = 0; i < cells; i++)
                next[i] = 0.99 * (i + 1 < cells ? now[i + 1] : halo) + sum / (700 + i);
        }
        now.swap(next);
        usleep(STEP_US);
        if (++step % STEPS_PER_FILE == 0) {
            std::ofstream file(restart_file(step, rank));
            file.write(bytes(), half).flush();
            if (rank == 0 && step == 60 && argc > 1)
                meet(argv[1]);
            file.write(bytes() + half, half);
        }
    }
    return MPI_Finalize();
}
