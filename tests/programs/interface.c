/* What the C interface adds to the engine: handles, error codes, completion calls and profiling. */
#include "check.h"

#define EXPECT(expected, call) CHECK(class_of(call) == expected, "%s", #call)

static void stale_handles(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm comm, successor;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm stale = comm;
    MPI_Comm_free(&comm);
    MPI_Comm_dup(WORLD, &successor);
    EXPECT(MPI_ERR_COMM, MPI_Send(NULL, 0, MPI_INT, 0, 0, stale));
    EXPECT(MPI_ERR_COMM, MPI_Comm_free(&stale));
    EXPECT(MPI_ERR_COMM, MPI_Send(NULL, 0, MPI_INT, 0, 0, (MPI_Comm)&comm));
    EXPECT(MPI_SUCCESS, MPI_Barrier(MPI_Comm_fromint(MPI_Comm_toint(successor))));

    MPI_Request request;
    MPI_Ibarrier(successor, &request);
    MPI_Request finished = request;
    MPI_Comm_free(&successor);
    EXPECT(MPI_SUCCESS, MPI_Wait(&request, MPI_STATUS_IGNORE));
    EXPECT(MPI_ERR_REQUEST, MPI_Wait(&finished, MPI_STATUS_IGNORE));
}

static void unsupported(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    char text[MPI_MAX_ERROR_STRING];
    MPI_Comm joined;
    int length, code = MPI_Comm_connect("tide", MPI_INFO_NULL, 0, WORLD, &joined);
    EXPECT(MPI_ERR_UNSUPPORTED_OPERATION, code);
    MPI_Error_string(code, text, &length);
    CHECK(strstr(text, "MPI_Comm_connect") && length == (int)strlen(text), "%s", text);
}

static void error_in_status(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int sent[2] = {7, 8}, received[2] = {0, 0}, count;
    MPI_Request requests[4] = {MPI_REQUEST_NULL};
    MPI_Status statuses[4];
    MPI_Irecv(received, 1, MPI_INT, (rank + size - 1) % size, 0, WORLD, &requests[1]);
    MPI_Irecv(received, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD, &requests[2]);
    MPI_Isend(sent, 2, MPI_INT, (rank + 1) % size, 0, WORLD, &requests[3]);
    CHECK(MPI_Waitall(4, requests, statuses) == MPI_ERR_IN_STATUS, "the truncation was lost");
    for (int i = 0; i < 4; i++) {
        EXPECT((i == 1 ? MPI_ERR_TRUNCATE : MPI_SUCCESS), statuses[i].MPI_ERROR);
        CHECK(requests[i] == MPI_REQUEST_NULL, "request %d", i);
    }
    MPI_Get_count(&statuses[2], MPI_INT, &count);
    CHECK(statuses[2].MPI_SOURCE == MPI_PROC_NULL && count == 0, "from %d", statuses[2].MPI_SOURCE);
    CHECK(received[0] == 7 && received[1] == 0, "%d %d", received[0], received[1]);
}

static int allgathers_seen;

int MPI_Allgather(const void *in, int in_count, MPI_Datatype in_type, void *out, int out_count,
                  MPI_Datatype out_type, MPI_Comm comm) {
    allgathers_seen++;
    return PMPI_Allgather(in, in_count, in_type, out, out_count, out_type, comm);
}

static void profiling(void) {
    MPI_Comm alone;
    int gathered = -1;
    MPI_Comm_split(WORLD, rank, 0, &alone); /* an allgather inside */
    MPI_Allgather(&rank, 1, MPI_INT, &gathered, 1, MPI_INT, alone);
    CHECK(allgathers_seen == 1 && gathered == rank, "%d calls gathered %d", allgathers_seen, gathered);
}

static void removed_names(void) {
    MPI_Datatype padded, parts[] = {MPI_LB, MPI_INT, MPI_UB};
    MPI_Aint lb, ub, extent, places[] = {-8, 0, 24};
    MPI_Type_struct(3, (int[]){1, 1, 1}, places, parts, &padded);
    MPI_Type_lb(padded, &lb);
    MPI_Type_ub(padded, &ub);
    MPI_Type_extent(padded, &extent);
    CHECK(lb == -8 && ub == 24 && extent == 32, "%ld to %ld, extent %ld", lb, ub, extent);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(stale_handles), CASE(unsupported), CASE(error_in_status),
                                 CASE(profiling), CASE(removed_names)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
