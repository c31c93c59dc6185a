// What a model's files add to a commit. Link it with -fopenmp -lnetcdf.
// usage: commit_files KIND [THREADS=1] [MIB=0]
//
// Each of 100 intervals writes a little to files of that kind, and commits. It prints the mean time of an interval, in µs.
// The other threads are OpenMP's, and idle. MIB is memory in use, which a search for a new C++ stream may have to cross.
#include <fstream>
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string>
#include <vector>

enum { INTERVALS = 100, VARIABLES = 20, VALUES = 1024, CLOSED_FILES = 10 };

static std::string kind;
static int threads = 1;

static int make_history(const std::string &name) {
    int file, dimensions[2], variable;
    if (nc_create(name.c_str(), kind == "classic" ? NC_64BIT_OFFSET : NC_NETCDF4, &file)) abort();
    nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]), nc_def_dim(file, "x", VALUES, &dimensions[1]);
    for (int index = 0; index < VARIABLES; index++)
        nc_def_var(file, ("v" + std::to_string(index)).c_str(), NC_INT, 2, dimensions, &variable);
    nc_enddef(file);
    return file;
}

static int model(void *) {
    int rank, step = 0, record[VALUES] = {};
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    std::string name = kind + std::to_string(rank);
    bool is_netcdf = kind == "classic" || kind == "netcdf4" || kind == "netcdf4_synced";
    int history = is_netcdf ? make_history(name) : 0;
    FILE *stream = kind == "c" ? fopen(name.c_str(), "w") : NULL;
    std::ofstream cpp;
    MPIX_Checkpoint_commit();
    double start_s = MPI_Wtime();
    for (; step < INTERVALS; step++) {
#pragma omp parallel num_threads(threads)
        asm("");
        if (kind == "new_cpp" || kind == "unused_c" || (kind == "cpp" && step == 0)) {
            std::string next = name + "." + std::to_string(step);
            if (stream) fclose(stream);
            if (kind == "unused_c") stream = fopen(next.c_str(), "w");
            else cpp.close(), cpp.open(next);
        }
        if (cpp.is_open()) cpp << step << '\n';
        if (kind == "c") fprintf(stream, "%d\n", step);
        for (int index = 0; kind == "closed" && index < CLOSED_FILES; index++)
            std::ofstream(name + "." + std::to_string(index), std::ios::app) << step << '\n';
        size_t start[] = {size_t(step), 0}, count[] = {1, VALUES};
        for (int index = 0; is_netcdf && index < VARIABLES; index++) nc_put_vara_int(history, index, start, count, record);
        if (kind == "netcdf4_synced") nc_sync(history);
        MPIX_Checkpoint_commit();
    }
    if (rank == 0) printf("%.0f\n", (MPI_Wtime() - start_s) / INTERVALS * 1e6);
    return is_netcdf ? nc_close(history) : MPI_SUCCESS;
}

int main(int argc, char **argv) {
    kind = argv[1];
    if (argc > 2) threads = atoi(argv[2]);
    std::vector<char> memory(argc > 3 ? size_t(atoi(argv[3])) << 20 : 0, 1);
    asm("" : : "r"(memory.data()) : "memory");
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
