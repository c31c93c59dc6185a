//! An allocator that can stop using `malloc`, whose lists a program may have overwritten or whose lock it may hold.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crate::limits::{ERROR_HEAP_BYTES, SPARE_HEAP_BYTES};

static IS_ABANDONED: AtomicBool = AtomicBool::new(false);
/// How many reasons there are to take from the spare block.
static AVOIDERS: AtomicUsize = AtomicUsize::new(0);
static mut SPARE: [u8; SPARE_HEAP_BYTES] = [0; SPARE_HEAP_BYTES];
static USED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The system's allocator, with a spare block to take from when that is not to be trusted.
pub struct Heap;

/// Only for a process that is about to end, since memory is never freed again.
pub fn abandon_heap() {
    IS_ABANDONED.store(true, Relaxed);
    AVOIDERS.fetch_add(1, Relaxed);
}

/// For writing an error, which may turn out to be fatal. Once a part of the spare block is used up this has no effect.
pub fn avoiding_heap<T>(body: impl FnOnce() -> T) -> T {
    AVOIDERS.fetch_add(1, Relaxed);
    let result = body();
    AVOIDERS.fetch_sub(1, Relaxed);
    result
}

#[cold]
fn take_spare(layout: Layout) -> Option<*mut u8> {
    let bytes = layout.size() + layout.align();
    let limit_bytes = if IS_ABANDONED.load(Relaxed) { SPARE_HEAP_BYTES } else { ERROR_HEAP_BYTES };
    let take = |used: usize| used.checked_add(bytes).filter(|&used| used <= limit_bytes);
    let offset = USED_BYTES.fetch_update(Relaxed, Relaxed, take).ok()?;
    let start = (&raw mut SPARE).cast::<u8>().wrapping_add(offset);
    Some(start.map_addr(|address| address.next_multiple_of(layout.align())))
}

#[inline]
fn spare(layout: Layout) -> Option<*mut u8> {
    if AVOIDERS.load(Relaxed) > 0 { take_spare(layout) } else { None }
}

#[inline]
fn may_free(block: *mut u8) -> bool {
    block.addr().wrapping_sub((&raw const SPARE).addr()) >= SPARE_HEAP_BYTES && !IS_ABANDONED.load(Relaxed)
}

#[inline]
fn granted(block: *mut u8, bytes: usize) -> *mut u8 {
    if block.is_null() { run_out(bytes) } else { block }
}

/// Rust would abort, with no word of the library or the limit.
#[cold]
fn run_out(bytes: usize) -> ! {
    static HAS_RUN_OUT: AtomicBool = AtomicBool::new(false);
    const STATUS: i32 = 1;
    super::begin(STATUS);
    // What follows allocates too, and may use up the spare block.
    if !HAS_RUN_OUT.swap(true, Relaxed) {
        let line = format!(
            "shoal: out of memory: the library cannot get {bytes} more bytes; raise `ulimit -v` or `ulimit -d`, or use less\n"
        );
        let _ = rustix::io::write(std::io::stderr(), line.as_bytes());
        if super::own_watch().is_some() {
            super::save_output();
        }
    }
    shoal_os::process::exit_now(STATUS)
}

// SAFETY: each piece of the spare block is given out once, still zero, and none reaches the system's allocator.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract.
        spare(layout).unwrap_or_else(|| granted(unsafe { System.alloc(layout) }, layout.size()))
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract.
        spare(layout).unwrap_or_else(|| granted(unsafe { System.alloc_zeroed(layout) }, layout.size()))
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if may_free(block) {
            // SAFETY: the caller's contract.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller's contract, and the new block is apart from the old.
        unsafe {
            if may_free(block) {
                return granted(System.realloc(block, layout, bytes), bytes);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
            }
            moved
        }
    }
}
