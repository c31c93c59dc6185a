/* What a large job adds to a rank's memory and to a node's, and how soon it gets over a paused node.
 * Rank 0 prints the worst figure of any rank, as `LABEL VALUE`. */
#include "node_memory.h"
#include "trial.h"

#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>

enum { STEPS = 20, TRANSPOSES = 2, EARLY_BYTES = 64 };

static MPI_Comm comm = WORLD;
static long own_kib, most_private_kib;
static bool is_flooded; /* from then on, this rank's memory is reported apart */
static double began_s;

static long anonymous_kib(void) {
    char text[4096] = "";
    int status = open("/proc/self/status", O_RDONLY);
    CHECK(read(status, text, sizeof text - 1) > 0 && strstr(text, "RssAnon:"), "cannot read /proc/self/status");
    close(status);
    return atol(strstr(text, "RssAnon:") + strlen("RssAnon:"));
}

static void weigh(void) {
    long kib = anonymous_kib() - own_kib;
    most_private_kib = kib > most_private_kib ? kib : most_private_kib;
}

static void report(const char *stage, const char *figure, double own) {
    double most;
    CHECK(MPI_Reduce(&own, &most, 1, MPI_DOUBLE, MPI_MAX, 0, comm) == MPI_SUCCESS, "%s", stage);
    if (rank == 0)
        printf("%s %s %.6g\n", stage, figure, most);
}

static void report_stage(const char *stage) {
    weigh();
    report(stage, "time s", MPI_Wtime() - began_s);
    report(stage, "private KiB", is_flooded ? 0 : most_private_kib);
    report(stage, "shared KiB", shared_kib());
    began_s = MPI_Wtime();
}

static void step(uint64_t seed) {
    for (int i = 0; i < STEPS; i++)
        attempt((Trial){.collective = ALLREDUCE, .comm = comm, .bytes = sizeof(double), .seed = seed + i});
}

/* Steps go on meanwhile. The buffers are mapped, so that they leave the allocator's habits alone. */
static void transpose(long bytes) {
    long block_bytes = bytes / size, both_bytes = 2 * block_bytes * size;
    char *out = mmap(NULL, both_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    CHECK(out != MAP_FAILED, "no memory for the transpose");
    char *in = out + both_bytes / 2;
    own_kib += both_bytes / 1024;
    for (int turn = 0; turn < TRANSPOSES; turn++) {
        for (int to = 0; to < size; to++)
            fill(out + to * block_bytes, block_bytes, mix3(turn, rank, to));
        MPI_Request request;
        MPI_Ialltoall(out, block_bytes, MPI_BYTE, in, block_bytes, MPI_BYTE, comm, &request);
        for (int done = false; !done; weigh()) {
            MPI_Test(&request, &done, MPI_STATUS_IGNORE);
            MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_MIN, comm);
        }
        for (int from = 0; from < size; from++)
            CHECK(is_filled(in + from * block_bytes, block_bytes, mix3(turn, from, rank)), "from %d", from);
    }
    munmap(out, both_bytes);
    own_kib -= both_bytes / 1024;
}

/* Everybody sends to the last rank before it receives. */
static void flood(void) {
    char message[EARLY_BYTES];
    fill(message, sizeof message, rank);
    is_flooded = rank == size - 1;
    if (!is_flooded)
        MPI_Send(message, sizeof message, MPI_BYTE, size - 1, 0, comm);
    MPI_Barrier(comm);
    for (int from = 0; is_flooded && from < rank; from++) {
        MPI_Recv(message, sizeof message, MPI_BYTE, from, 0, comm, MPI_STATUS_IGNORE);
        CHECK(is_filled(message, sizeof message, from), "from %d", from);
        if (from % 256 == 0)
            weigh();
    }
    report("flood", "receiver KiB", is_flooded ? most_private_kib : 0);
}

static bool shares_a_node_with(int other) {
    char own[MPI_MAX_PROCESSOR_NAME] = "", theirs[MPI_MAX_PROCESSOR_NAME] = "";
    int length;
    MPI_Get_processor_name(own, &length);
    MPI_Get_processor_name(theirs, &length);
    MPI_Bcast(theirs, sizeof theirs, MPI_BYTE, other, comm);
    return strcmp(own, theirs) == 0;
}

/* The node of the middle rank stops itself, and is killed once the others have gone on without it. */
static void lose_a_node(void) {
    int pid = shares_a_node_with(size / 2) ? getpid() : 0, *pids = malloc(size * sizeof pid);
    MPI_Allgather(&pid, 1, MPI_INT, pids, 1, MPI_INT, comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    double paused_s = MPI_Wtime();
    if (MPI_Barrier(comm) == MPI_SUCCESS && pid)
        raise(SIGSTOP);
    CHECK(MPI_Barrier(comm) != MPI_SUCCESS, "a barrier passed without a node");
    double failed_s = MPI_Wtime();
    CHECK(MPIX_Comm_shrink(WORLD, &comm) == MPI_SUCCESS, "the shrink failed");
    double shrunk_s = MPI_Wtime();
    int survivors, paused = 0;
    MPI_Comm_size(comm, &survivors);
    for (int other = 0; other < size; other++)
        paused += pids[other] && (rank != 0 || kill(pids[other], SIGKILL) == 0);
    CHECK(survivors == size - paused, "%d ranks were paused, and %d go on", paused, survivors);
    free(pids);
    report("pause", "error s", failed_s - paused_s);
    report("pause", "shrink s", shrunk_s - failed_s);
}

/* scale TRANSPOSE_BYTES [pause], with the time of day of the launch in LAUNCHED_S. */
int main(int argc, char **argv) {
    CHECK(argc >= 2 && getenv("LAUNCHED_S"), "too few arguments, or no LAUNCHED_S");
    own_kib = anonymous_kib();
    MPI_Init(&argc, &argv);
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    setlinebuf(stdout);
    report("start", "time s", now.tv_sec + now.tv_nsec / 1e9 - atof(getenv("LAUNCHED_S")));
    began_s = MPI_Wtime();
    step(100);
    report_stage("steps");
    transpose(atol(argv[1]));
    report_stage("transpose");
    flood();
    report_stage("flood");
    if (argc > 2) {
        lose_a_node();
        step(200);
        report_stage("shrink");
    }
    CHECK(MPI_Finalize() == MPI_SUCCESS, "finalize failed");
    return 0;
}
