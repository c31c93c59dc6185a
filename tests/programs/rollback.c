/* Small models in the resilient loop, each with one kind of state beside its arrays. They work in the current directory.
 *
 * The first argument names the model. Each takes six steps, and commits and waits after the even ones. In the environment:
 *   VICTIMS  the ranks that are lost in the middle of step 5 of the first pass, as a mask of bits
 *   STOP     the step after whose wait the job is aborted
 */
#include "victims.h"

#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

enum { STEPS = 6, FATAL_STEP = 5 };

static long step;
static const long one = 1;

static long setting(const char *name) {
    return getenv(name) ? atol(getenv(name)) : 0;
}

static void lose_victims(void) {
    if (!has_restarted())
        signal_ranks(setting("VICTIMS"), SIGKILL);
}

static void meet_fate(void) {
    if (step == FATAL_STEP)
        lose_victims();
    MPI_Barrier(WORLD);
}

/* Ends any step, and begins the next. */
static long first_step;
static bool next_step(void) {
    if (step > first_step) {
        meet_fate();
        if (step % 2 == 0) {
            MPIX_Checkpoint_commit();
            int code = MPIX_Checkpoint_wait();
            if (rank == 0)
                printf("%s %ld\n", code == MPI_SUCCESS ? "saved" : "failed", step);
            MPI_Barrier(WORLD);
        }
        if (step == setting("STOP"))
            MPI_Abort(WORLD, 9);
    }
    return step < STEPS && ++step;
}

static void run_on_rank_0(const char *command) {
    if (rank == 0)
        CHECK(system(command) == 0, "%s", command);
    MPI_Barrier(WORLD);
}

static MPI_File open_file(const char *name, int mode) {
    MPI_File file;
    MPI_File_open(WORLD, name, MPI_MODE_RDWR | mode, MPI_INFO_NULL, &file);
    return file;
}

/* Rank 0 runs the command IN_BETWEEN in step 3. */
static void plain(void) {
    while (next_step())
        if (step == 3 && getenv("IN_BETWEEN"))
            run_on_rank_0(getenv("IN_BETWEEN"));
}

static void late_array(void) {
    static long sum;
    for (bool is_protected = false; next_step(); is_protected = step >= 3) {
        if (step >= 3 && !is_protected)
            MPIX_Checkpoint_protect("sum", &sum, 1, MPI_LONG);
        sum += step >= 3;
    }
    CHECK(sum == 4, "the sum is %ld", sum);
}

/* A rank is lost between a commit and its wait. */
static void lost_before_the_wait(void) {
    if (step == 0) {
        step = 1;
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_commit();
        lose_victims();
        MPI_Barrier(WORLD);
    }
    CHECK(class_of(MPIX_Checkpoint_wait()) == MPI_ERR_IO, "the wait has succeeded");
}

/* Ranks are lost once the first commit is on disk, but before it is confirmed. */
static void lost_after_the_first_commit(void) {
    if (step++ > 0)
        return;
    MPIX_Checkpoint_commit();
    run_on_rank_0("for try in $(seq 3000); do [ -e saved/*/1-*/confirmed ] && break; sleep 0.01; done");
    lose_victims();
    MPI_Barrier(WORLD);
}

/* The disk is stalled until the next pass. */
static void lost_during_the_wait(void) {
    if (has_restarted()) {
        run_on_rank_0("> go");
        return;
    }
    MPIX_Checkpoint_commit();
    if (rank == 1)
        alarm(1);
    MPIX_Checkpoint_wait();
}

/* On a slow link, checkpoint 2 is on disk long before its copies arrive. A rank is lost in between. */
static void abandoned(void) {
    static char field[8 << 20];
    if (has_restarted())
        MPI_Barrier(WORLD), MPI_Abort(WORLD, 9);
    if (step > 0)
        return;
    step = 1, MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait(), MPIX_Checkpoint_wait();
    MPIX_Checkpoint_protect("field", field, sizeof field, MPI_BYTE);
    step = 2, MPIX_Checkpoint_commit();
    if (rank == 1 && system("until [ -e saved/*/2-*/rank-0 -a -e saved/*/2-*/rank-1 ]; do sleep 0.01; done") == 0)
        lose_own_rank();
    MPI_Barrier(WORLD);
}

/* Only the last rank's MPI_Finalize fails. See `main`. */
static void fails_after_the_loop(void) {
    plain();
}

static void write_to_a_full_disk(void) {
    MPI_File file;
    MPI_File_open(MPI_COMM_SELF, "/dev/full", MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write(file, &one, 1, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}

static void failed_write(void) {
    while (next_step())
        if (step == 1 && rank == 1)
            write_to_a_full_disk();
}

static void freed_writes(void) {
    enum { WRITES = 2000 };
    MPI_File file = open_file("records", MPI_MODE_CREATE);
    MPI_Offset bytes;
    for (int index = 0; index < WRITES && rank == 1; index++) {
        MPI_Request request;
        MPI_File_iwrite_at(file, index, "x", 1, MPI_CHAR, &request);
        MPI_Request_free(&request);
    }
    MPIX_Checkpoint_commit();
    MPI_File_get_size(file, &bytes);
    CHECK(bytes == WRITES, "the file has %lld bytes", (long long)bytes);
    MPI_File_close(&file);
}

static void scratch_file(void) {
    while (next_step()) {
        MPI_File file = open_file("scratch", MPI_MODE_CREATE | MPI_MODE_DELETE_ON_CLOSE);
        MPI_Offset bytes;
        MPI_File_get_size(file, &bytes);
        CHECK(bytes == 0, "the scratch file has %lld bytes", (long long)bytes);
        MPI_Barrier(WORLD);
        MPI_File_write_shared(file, &one, 1, MPI_LONG, MPI_STATUS_IGNORE);
        meet_fate();
        MPI_File_close(&file);
    }
}

static MPI_Group first_group;
static void kept_group(void) {
    MPI_Group group;
    int likeness;
    MPI_Comm_group(WORLD, &group);
    MPI_Group_compare(group, first_group, &likeness);
    CHECK(likeness == MPI_IDENT, "the group from before the loop is no longer the world's");
    plain();
}

/* With BARRIER set, this is a valid program. */
static void window(void) {
    long *count;
    MPI_Win counter;
    MPI_Win_allocate(sizeof(long), sizeof(long), MPI_INFO_NULL, WORLD, &count, &counter);
    *count = 0;
    MPI_Win_lock_all(0, counter);
    MPI_Barrier(WORLD);
    MPIX_Checkpoint_protect("count", count, rank == 0, MPI_LONG);
    if (setting("BARRIER"))
        MPI_Barrier(WORLD);
    while (next_step())
        MPI_Accumulate(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_SUM, counter);
    CHECK(rank > 0 || *count == STEPS * size, "the count is %ld", *count);
    MPI_Win_unlock_all(counter);
    MPI_Win_free(&counter);
}

/* Programs with no collective before their first access. Each orders it after the restore in its own WAY, but an older message does not. */
static void ordered_access(void) {
    static long count, table;
    MPI_Win counter, tables;
    char way = *getenv("WAY");
    MPI_Win_create(&count, sizeof count, 1, MPI_INFO_NULL, WORLD, &counter);
    MPI_Win_create(&table, sizeof table, 1, MPI_INFO_NULL, WORLD, &tables);
    if (way == 'o')
        MPI_Send(NULL, 0, MPI_INT, rank ^ 1, 0, WORLD);
    MPIX_Checkpoint_protect("count", &count, 1, MPI_LONG);
    if (way == 'o')
        MPI_Recv(NULL, 0, MPI_INT, rank ^ 1, 0, WORLD, MPI_STATUS_IGNORE);
    if (way == 'm')
        MPI_Sendrecv(NULL, 0, MPI_INT, rank ^ 1, 0, NULL, 0, MPI_INT, rank ^ 1, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Win used = way == 't' ? tables : counter;
    way == 'f' ? MPI_Win_fence(MPI_MODE_NOPRECEDE, used) : MPI_Win_lock(MPI_LOCK_SHARED, rank ^ 1, 0, used);
    MPI_Put(&one, 1, MPI_LONG, rank ^ 1, 0, 1, MPI_LONG, used);
    way == 'f' ? MPI_Win_fence(MPI_MODE_NOSUCCEED, used) : MPI_Win_unlock(rank ^ 1, used);
    plain();
    MPI_Win_free(&counter), MPI_Win_free(&tables);
}

/* Only the target protects anything once the window is there. With BARRIER set, this is a valid program. */
static void lone_restore(void) {
    static long count, zero;
    MPI_Win counter;
    MPI_Comm side;
    MPI_Request overlapping = MPI_REQUEST_NULL;
    MPI_Comm_dup(WORLD, &side);
    MPI_Win_create(&count, sizeof count, 1, MPI_INFO_NULL, WORLD, &counter);
    MPI_Win_lock_all(0, counter);
    if (setting("SETS_UP")) {
        if (rank == 0)
            MPI_Put(&(long){0}, 1, MPI_LONG, 2, 0, 1, MPI_LONG, counter), MPI_Win_flush(2, counter);
        MPI_Barrier(WORLD);
    }
    if (rank == 2 && setting("OVERLAPS"))
        MPI_Ibarrier(side, &overlapping);
    if (rank == 2)
        MPIX_Checkpoint_protect("count", &count, 1, MPI_LONG);
    if (setting("BARRIER"))
        MPI_Barrier(WORLD);
    if (rank != 2 && setting("OVERLAPS"))
        MPI_Accumulate(&zero, 1, MPI_LONG, 2, 0, 1, MPI_LONG, MPI_SUM, counter), MPI_Ibarrier(side, &overlapping);
    MPI_Wait(&overlapping, MPI_STATUS_IGNORE);
    while (next_step())
        if (rank == 0)
            MPI_Accumulate(&one, 1, MPI_LONG, 2, 0, 1, MPI_LONG, MPI_SUM, counter);
    CHECK(rank != 2 || count == STEPS, "the count is %ld", count);
    MPI_Win_unlock_all(counter);
    MPI_Win_free(&counter);
}

/* Reads each record once, and keeps it. The file is renamed on the way. See `main`. */
static FILE *forcing;
static void kept_records(void) {
    static int records[STEPS + 1], count;
    while (next_step()) {
        while (count < step)
            if ((records[++count] = forcing ? getc(forcing) : EOF) == EOF && forcing && setting("CLOSES"))
                fclose(forcing), forcing = NULL;
        CHECK(records[step] == '0' + step, "step %ld has record %c", step, records[step]);
        if (step == 1)
            run_on_rank_0("mv forcing old && ln -s old forcing");
    }
}

/* Each pass finds its own place, and closes the stream before its last commit. */
static void placed_records(void) {
    if (setting("REOPENS"))
        fclose(forcing), forcing = fopen("forcing", "r");
    fseek(forcing, step, SEEK_SET);
    while (next_step()) {
        CHECK(getc(forcing) == '0' + step, "step %ld has another's record", step);
        if (step == STEPS && !setting("REOPENS"))
            fclose(forcing);
    }
}

static void seed_of_each_pass(void) {
    int seed = getpid(), least;
    MPI_Bcast(&seed, 1, MPI_INT, 0, WORLD);
    MPIX_Checkpoint_protect("seed", &seed, 1, MPI_INT);
    lose_victims();
    plain();
    MPI_Allreduce(&seed, &least, 1, MPI_INT, MPI_MIN, WORLD);
    CHECK(least == seed, "the ranks have two seeds");
}

static void *take_steps(void *unused) {
    plain();
    return unused;
}

/* Another thread makes all the calls, the commits too. */
static void calls_on_a_thread(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, take_steps, NULL), pthread_join(thread, NULL);
}

/* In step 5 of the first pass a call returns a fault, which no keeper has seen. The program then does as REACTION says. */
static void returned_fault(void) {
    const char *reaction = getenv("REACTION");
    MPI_Comm side;
    MPI_Comm_dup(WORLD, &side);
    MPI_Comm_set_errhandler(side, MPI_ERRORS_RETURN);
    while (next_step()) {
        if (step != FATAL_STEP || rank != 1 || has_restarted())
            continue;
        MPIX_Comm_revoke(side);
        if (class_of(MPI_Barrier(side)) == MPIX_ERR_REVOKED)
            puts("the call has returned"), fflush(stdout);
        step = -1;
        if (strcmp(reaction, "return") == 0)
            return;
        if (strcmp(reaction, "abort") == 0)
            MPI_Abort(WORLD, 9);
        if (strcmp(reaction, "exit") == 0)
            exit(3);
        if (strcmp(reaction, "commit") == 0)
            MPIX_Checkpoint_commit();
        for (;;)
            pause();
    }
}

/* Rank 0 has asked for codes, and waits for a rank that is lost. */
static void told_of_a_loss(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (has_restarted())
        return;
    MPI_Barrier(WORLD);
    if (rank == 1)
        usleep(300000), lose_own_rank();
    if (MPI_Barrier(WORLD) != MPI_SUCCESS && rank == 0)
        puts("the call has returned"), fflush(stdout);
}

/* As by `killall -9`. */
static void all_killed(void) {
    while (next_step())
        if (step == FATAL_STEP && getenv("KILLS")) {
            int pids[size];
            MPI_Gather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, 0, WORLD);
            for (int victim = size - 1; rank == 0 && victim >= 0; victim--)
                kill(pids[victim], SIGKILL);
        }
}

/* Only the model of rank 1 dies. */
static void crash(void) {
    while (next_step())
        if (step == FATAL_STEP && rank == 1 && !has_restarted())
            raise(setting("SIGNAL"));
}

/* The array is there in steps 3 and 6, and has a count of 0 in between. */
static void seasonal_array(void) {
    static long ice;
    while (next_step()) {
        ice = step;
        if (step == 3 || step == 4 || step == 6)
            MPIX_Checkpoint_protect("ice", &ice, step != 4, MPI_LONG);
        CHECK(ice == step, "step %ld has the ice of step %ld", step, ice);
    }
}

/* Once rank 1's spare has restored the late array, ranks 0 and 2 are lost. They are partners. */
static void late_array_of_a_spare(void) {
    static long sum;
    if (step == 4)
        MPIX_Checkpoint_protect("sum", &sum, 1, MPI_LONG);
    if (step == 4 && access("lost", F_OK)) {
        MPI_Barrier(WORLD);
        run_on_rank_0("> lost");
        signal_ranks(1 << 0 | 1 << 2, SIGKILL);
        MPI_Barrier(WORLD);
    }
    while (next_step())
        if (step == 3) {
            MPIX_Checkpoint_protect("sum", &sum, 1, MPI_LONG);
            CHECK(sum++ == 0, "the sum is from the future");
        }
}

static pthread_barrier_t handover;
static void *hold_stream(void *log) {
    flockfile(log), pthread_barrier_wait(&handover), usleep(300000), funlockfile(log);
    return NULL;
}

static void stream_of_a_thread(void) {
    pthread_t thread;
    FILE *log = fopen((char[]){'0' + rank, 0}, "w");
    fputc('x', log), pthread_barrier_init(&handover, NULL, 2);
    pthread_create(&thread, NULL, hold_stream, log), pthread_barrier_wait(&handover);
    MPIX_Checkpoint_commit();
    CHECK(lseek(fileno(log), 0, SEEK_END) == 1, "the record is still in the buffer");
    pthread_join(thread, NULL);
}

static void unready_partition(void) {
    MPI_Request send;
    if (step == 0) {
        MPI_Psend_init(&one, 1, 1, MPI_LONG, rank ^ 2, 0, WORLD, MPI_INFO_NULL, &send);
        step = 1, MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        MPI_Start(&send), lose_victims(), MPI_Barrier(WORLD);
    }
}

static void own_message_beside_a_fault(void) {
    long note = 0;
    MPI_Request receive;
    MPI_Irecv(&note, 1, MPI_LONG, 0, 0, MPI_COMM_SELF, &receive);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    lose_victims(), MPI_Barrier(WORLD);
    MPI_Send(&one, 1, MPI_LONG, 0, 0, MPI_COMM_SELF);
    CHECK(!MPI_Wait(&receive, MPI_STATUS_IGNORE) && note == 1, "the note has not come");
}

/* Only rank 0 needs the victim, and the others go on to the agreement. */
static void own_agreement(void) {
    int flags = 16 | 1 << rank;
    if (rank == 1 && !has_restarted())
        usleep(500000), lose_own_rank();
    if (rank < 2)
        MPI_Sendrecv(NULL, 0, MPI_INT, !rank, 0, NULL, 0, MPI_INT, !rank, 0, WORLD, MPI_STATUS_IGNORE);
    MPIX_Comm_agree(WORLD, &flags);
    CHECK(flags == 16, "the flags are %d", flags);
}

/* The failed pass has left the victim's first value on all ranks. */
static void value_of_the_victim(void) {
    static int value = -1;
    if (value < 0)
        value = rank;
    MPIX_Checkpoint_protect("value", &value, 1, MPI_INT);
    MPI_Bcast(&value, 1, MPI_INT, 1, WORLD);
    lose_victims();
    plain();
}

static void probed_note(void) {
    MPI_Send(&one, 1, MPI_LONG, rank, 0, WORLD);
    MPI_Mprobe(rank, 0, WORLD, &(MPI_Message){0}, MPI_STATUS_IGNORE);
    plain();
}

static void buffered_sends(void) {
    static char space[1 << 20], halo[300000];
    MPI_Buffer_attach(space, sizeof space);
    while (next_step()) {
        MPI_Bsend(halo, sizeof halo, MPI_BYTE, (rank + 1) % size, 0, WORLD);
        meet_fate();
        MPI_Recv(halo, sizeof halo, MPI_BYTE, (rank + size - 1) % size, 0, WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Buffer_detach(&(void *){0}, &(int){0});
}

static void kept_comm_of_one(void) {
    static MPI_Comm own = MPI_COMM_NULL;
    if (own == MPI_COMM_NULL)
        MPI_Comm_dup(MPI_COMM_SELF, &own);
    while (next_step())
        MPI_Barrier(own);
}

/* Each step ends with a round of the ring that `main` has set up. */
static MPI_Request ring[2];
static long received_step;
static void early_request(void) {
    while (next_step()) {
        MPI_Startall(2, ring), MPI_Waitall(2, ring, MPI_STATUSES_IGNORE);
        CHECK(received_step == step, "step %ld has the message of step %ld", step, received_step);
    }
    MPI_Request_free(&ring[0]), MPI_Request_free(&ring[1]);
}

/* Rank 1 is lost, and its spare kills rank 0's keeper before it enters the loop. See `main`. */
static void only_spares(void) {
    if (rank == 0 && !has_restarted()) {
        FILE *file = fopen("pid", "w");
        fprintf(file, "%d\n", getppid()), fclose(file);
    }
    plain();
}

/* Once step 4 is saved, a rank that frail_disk.c has paused runs to its end. Then the job is aborted. */
static void woken_rank(void) {
    while (next_step())
        if (step == 5 && getenv("PAUSE_ON")) {
            run_on_rank_0("read keeper model < paused && kill -CONT $model && sleep 1 && kill -CONT $keeper && "
                          "while [ -e /proc/$model/exe ] || [ -e /proc/$keeper/exe ]; do sleep 0.01; done");
            MPI_Abort(WORLD, 9);
        }
}

/* With GROWS set, the array is first named with a count of 0. */
static void tracers(void) {
    static long tracer;
    if (setting("GROWS"))
        MPIX_Checkpoint_protect("tracers", &tracer, 0, MPI_LONG);
    MPIX_Checkpoint_protect("tracers", &tracer, setting("TRACERS"), MPI_LONG);
    plain();
}

static void *print_in_vain(void *unused) {
    for (;;)
        CHECK(write(STDOUT_FILENO, "x", 1) < 0, "the text has gone into a file of the library's");
    return unused;
}

static void closed_output(void) {
    static char field[8 << 20];
    pthread_t thread;
    int output = dup(STDOUT_FILENO);
    MPIX_Checkpoint_protect("field", field, sizeof field, MPI_BYTE);
    fflush(stdout), close(STDOUT_FILENO);
    pthread_create(&thread, NULL, print_in_vain, NULL);
    for (int count = 0; count < STEPS; count++)
        MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
    pthread_cancel(thread), pthread_join(thread, NULL);
    dup2(output, STDOUT_FILENO), close(output);
}

/* The others get the time to plan the write. */
static void die_slowly(int signal) {
    (void)signal, usleep(300000), lose_own_rank();
}

/* Rank 1 is lost as it copies its arrays. A stalled disk comes back only after the recovery. */
static void lost_in_a_commit(void) {
    if (has_restarted()) {
        run_on_rank_0("> go");
        return;
    }
    char *field = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MPIX_Checkpoint_protect("field", field, 1, MPI_BYTE);
    if (rank == 1)
        signal(SIGSEGV, die_slowly), mprotect(field, 1, PROT_NONE);
    MPIX_Checkpoint_commit();
}

/* This unwinds the pass as an exception does. */
static void unwound(void) {
    if (rank == 1 && !has_restarted())
        pthread_exit(NULL);
    plain();
}

/* It prints nothing before its result. See `run_pass`. */
static void late_result(void) {
    MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
    puts("result");
}

static void *await_command(void *commands) {
    flockfile(commands), pthread_barrier_wait(&handover), getc(commands), funlockfile(commands);
    return NULL;
}

/* One monitor has gone, and a thread waits for a command from the other. */
static void monitored(void) {
    int gone[2], live[2];
    pthread_t thread;
    signal(SIGPIPE, SIG_IGN), pthread_barrier_init(&handover, NULL, 2);
    socketpair(AF_UNIX, SOCK_STREAM, 0, gone), socketpair(AF_UNIX, SOCK_STREAM, 0, live), close(gone[1]);
    pthread_create(&thread, NULL, await_command, fdopen(live[0], "r")), pthread_barrier_wait(&handover);
    fputc('x', fdopen(gone[0], "w")), fputc('x', fdopen(live[0], "w"));
    MPIX_Checkpoint_commit();
    close(live[1]), pthread_join(thread, NULL);
}

/* It prints more than a pipe holds, and then the start of a line that `main` ends. */
static void long_result(void) {
    for (int line = 0; line < 5000; line++)
        puts("a long line");
    MPIX_Checkpoint_commit();
    fputs("at last, ", stdout);
}

static int run_pass(void *model) {
    MPIX_Checkpoint_protect("step", &step, 1, setting("RETYPED") ? MPI_DOUBLE : MPI_LONG);
    first_step = step;
    if (rank == 0 && ((Case *)model)->run != late_result)
        printf("from %ld\n", step);
    ((Case *)model)->run();
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    Case models[] = {
        CASE(plain),        CASE(late_array),     CASE(lost_before_the_wait), CASE(abandoned),     CASE(fails_after_the_loop),
        CASE(failed_write), CASE(freed_writes),   CASE(scratch_file),         CASE(kept_group),    CASE(window),
        CASE(probed_note),  CASE(buffered_sends), CASE(kept_comm_of_one),     CASE(early_request), CASE(only_spares),
        CASE(lost_during_the_wait), CASE(lost_after_the_first_commit), CASE(ordered_access), CASE(kept_records),
        CASE(seed_of_each_pass), CASE(calls_on_a_thread), CASE(returned_fault), CASE(told_of_a_loss), CASE(all_killed), CASE(crash),
        CASE(seasonal_array), CASE(late_array_of_a_spare),
        CASE(stream_of_a_thread), CASE(unready_partition), CASE(own_agreement), CASE(own_message_beside_a_fault),
        CASE(value_of_the_victim), CASE(placed_records), CASE(woken_rank), CASE(tracers), CASE(closed_output),
        CASE(lost_in_a_commit), CASE(unwound), CASE(lone_restore), CASE(late_result), CASE(monitored), CASE(long_result),
    }, *model = models;
    strtok(argv[1], "=");
    MPI_Init_thread(&argc, &argv, strstr(argv[1], "thread") ? MPI_THREAD_SERIALIZED : MPI_THREAD_SINGLE, &(int){0});
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    MPI_Comm_group(WORLD, &first_group);
    while (strcmp(model->name, argv[1]) != 0)
        CHECK(++model < models + LENGTH(models), "name one of this program's models");

    if (setting("DOTTED_NAMES")) {
        char address[32];
        snprintf(address, sizeof address, "top.%c.n%d.site", "ab"[rank % 2], rank);
        setenv("SLURM_TOPOLOGY_ADDR", address, true);
        setenv("SLURMD_NODENAME", address + strlen("top.a."), true);
    }
    CHECK(!getenv("LIBRARY") || dlopen(getenv("LIBRARY"), RTLD_NOW), "%s", dlerror());
    forcing = fopen("forcing", "r");
    if (model->run == early_request) {
        MPI_Send_init(&step, 1, MPI_LONG, (rank + 1) % size, 0, WORLD, &ring[0]);
        MPI_Recv_init(&received_step, 1, MPI_LONG, (rank + size - 1) % size, 0, WORLD, &ring[1]);
    }
    if (model->run == only_spares && has_restarted() && rank == 1 && mkdir("killed", 0700) == 0)
        CHECK(system("kill -9 $(cat pid)") == 0, "rank 0 has gone");
    if (setting("OTHER_DISK") && has_restarted() && setting("VICTIMS") >> rank & 1) {
        CHECK(system("[ -e old-copy ] || cp -r saved old-copy") == 0, "no copy");
        setenv("SHOAL_CHECKPOINT_DIR", "old-copy", true);
    }
    MPIX_Run_resilient(run_pass, model);
    if (model->run == fails_after_the_loop && rank == size - 1 && first_step == 0)
        write_to_a_full_disk();
    MPI_Finalize();
    printf("rank %d of %d passed\n", rank, size);
}
