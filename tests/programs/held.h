/* How much memory the process holds, by counting allocations.
 *
 * Resident size is a poor judge of a leak or a copy. It includes freed blocks, which hide a new one, and it varies
 * with huge pages and with the thread that happened to allocate. So this file stands in for glibc's allocation
 * functions, for the library too. Include it after check.h, in one file of a program. */
#ifndef HELD_H
#define HELD_H

#include <errno.h>
#include <malloc.h>
#include <stdatomic.h>
#include <sys/mman.h>

void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t);
void *__libc_memalign(size_t, size_t), __libc_free(void *);

static atomic_long heap_bytes, peak_heap_bytes;

/* Counts `block`, which takes the place of one of `old_bytes`. */
static void *counted(void *block, long old_bytes) {
    if (!block)
        return NULL;
    long bytes = heap_bytes += (long)malloc_usable_size(block) - old_bytes, peak = peak_heap_bytes;
    while (bytes > peak && !atomic_compare_exchange_weak(&peak_heap_bytes, &peak, bytes)) {
    }
    return block;
}

void *malloc(size_t bytes) { return counted(__libc_malloc(bytes), 0); }
void *calloc(size_t count, size_t bytes) { return counted(__libc_calloc(count, bytes), 0); }
void *memalign(size_t alignment, size_t bytes) { return counted(__libc_memalign(alignment, bytes), 0); }
void *aligned_alloc(size_t alignment, size_t bytes) { return memalign(alignment, bytes); }
int posix_memalign(void **block, size_t alignment, size_t bytes) { return (*block = memalign(alignment, bytes)) ? 0 : ENOMEM; }

void *realloc(void *block, size_t bytes) {
    long old_bytes = malloc_usable_size(block);
    return counted(__libc_realloc(block, bytes ? bytes : 1), old_bytes);
}

void free(void *block) {
    heap_bytes -= malloc_usable_size(block);
    __libc_free(block);
}

/* Further arenas keep mappings that `mallinfo2` does not report, and which would pass for the library's own. */
__attribute__((constructor)) static void use_one_arena(void) { mallopt(M_ARENA_MAX, 1); }

/* What does not come from the allocator: private mappings in full, and the shared pages that the process has touched. */
static inline long outside_heap_bytes(void) {
    for (;;) {
        struct mallinfo2 before = mallinfo2();
        long bytes = 1024 * (status_kib("VmData:") + status_kib("RssShmem:"));
        struct mallinfo2 after = mallinfo2();
        /* Another thread may have resized the heap in between. */
        if (before.arena == after.arena && before.hblkhd == after.hblkhd)
            return bytes - after.arena - after.hblkhd;
    }
}

static inline long held_bytes(void) { return heap_bytes + outside_heap_bytes(); }

/* The most that the heap has ever held, plus what is outside it now. */
static inline long peak_bytes(void) { return peak_heap_bytes + outside_heap_bytes(); }

typedef struct {
    long bytes, heap_bytes, address_kib;
} Peak;

/* The kernel's peak of address space cannot be reset. So this pads the space up to it, and any new mapping raises it. */
static inline Peak mark_peak(void) {
    long address_kib = status_kib("VmPeak:"), padding_kib = address_kib - status_kib("VmSize:");
    if (padding_kib > 0)
        CHECK(mmap(NULL, 1024 * padding_kib, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED, "cannot pad");
    return (Peak){peak_bytes(), peak_heap_bytes, address_kib};
}

/* This includes mappings that have come and gone since `mark`. Some may be the heap's, which are counted already. */
static inline long peak_growth_bytes(Peak mark) {
    long size_kib = status_kib("VmSize:"), kept_kib = size_kib > mark.address_kib ? size_kib : mark.address_kib;
    long transient_bytes = 1024 * (status_kib("VmPeak:") - kept_kib) - (peak_heap_bytes - mark.heap_bytes);
    return peak_bytes() - mark.bytes + (transient_bytes > 0 ? transient_bytes : 0);
}

#endif
