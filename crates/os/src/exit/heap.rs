//! An allocator that can stop using `malloc`, whose lists a program may have overwritten or whose lock it may hold.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crate::limits::SPARE_HEAP_BYTES;

static IS_ABANDONED: AtomicBool = AtomicBool::new(false);
static mut SPARE: [u8; SPARE_HEAP_BYTES] = [0; SPARE_HEAP_BYTES];
static USED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The system's allocator until [`abandon_heap`]. After that it frees nothing, and takes from a spare block.
pub struct Heap;

/// Only for a process that is about to end, since memory is never freed again.
pub fn abandon_heap() {
    IS_ABANDONED.store(true, Relaxed);
}

#[cold]
fn take_spare(layout: Layout) -> Option<*mut u8> {
    let bytes = layout.size() + layout.align();
    let take = |used: usize| used.checked_add(bytes).filter(|&used| used <= SPARE_HEAP_BYTES);
    let start =
        (&raw mut SPARE).cast::<u8>().wrapping_add(USED_BYTES.fetch_update(Relaxed, Relaxed, take).ok()?);
    Some(start.map_addr(|address| address.next_multiple_of(layout.align())))
}

#[inline]
fn spare(layout: Layout) -> Option<*mut u8> {
    if IS_ABANDONED.load(Relaxed) { take_spare(layout) } else { None }
}

// SAFETY: each piece of the spare block is given out once, still zero. None reaches the system's allocator, since
// whoever holds one has seen the flag, which is never cleared.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract.
        spare(layout).unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract.
        spare(layout).unwrap_or_else(|| unsafe { System.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !IS_ABANDONED.load(Relaxed) {
            // SAFETY: the caller's contract.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller's contract, and the new block is apart from the old.
        unsafe {
            if !IS_ABANDONED.load(Relaxed) {
                return System.realloc(block, layout, bytes);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
            }
            moved
        }
    }
}
