/* Plain external routines in place of the matrix's MPI calls. They copy the bytes at the addresses that they are given, and
 * know nothing of Fortran. A cell that is wrong with these is wrong before any library is called. */
#include <stdint.h>
#include <string.h>

enum { MOST_BYTES = 48, NOBODY = -3 };

static char in_transit[MOST_BYTES];
static void *receive_buffer, *persistent_buffer;
static int persistent_bytes;

void plain_init_(void) {}
void plain_finalize_(void) {}
void plain_wait_(void) {}
void plain_request_free_(void) {}

void plain_get_address_(void *buffer, int64_t *address) {
    *address = (intptr_t)buffer;
}

void plain_irecv_(void *buffer) {
    receive_buffer = buffer;
}

void plain_send_(void *buffer, int *bytes, int *type, int *rank) {
    if (*rank != NOBODY)
        memmove(receive_buffer, buffer, *bytes);
}

void plain_isend_(void *buffer, int *bytes) {
    memcpy(in_transit, buffer, *bytes);
}

void plain_recv_(void *buffer, int *bytes) {
    memcpy(buffer, in_transit, *bytes);
}

void plain_sendrecv_replace_(void *buffer, int *bytes) {
    plain_recv_(buffer, bytes);
}

void plain_sendrecv_(void *from, int *bytes, int *type, int *rank, int *tag, void *to) {
    memmove(to, from, *bytes);
}

void plain_send_init_(void *buffer, int *bytes) {
    persistent_buffer = buffer;
    persistent_bytes = *bytes;
}

void plain_start_(void) {
    plain_isend_(persistent_buffer, &persistent_bytes);
}
