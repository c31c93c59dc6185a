//! Whether the program has freed some memory, as far as the allocator lets on.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use shoal_os::Region;
use shoal_os::memcheck::unreported;

use crate::interception::{Arguments, Import, imports, intercept, release};

/// glibc gives a longer block back to the kernel, so a use of that crashes.
const LONGEST_BYTES: usize = 32 << 20;

/// The block that was freed last comes back first, so several are asked for, within this sum.
const ALL_BLOCKS_BYTES: usize = 1 << 20;
const MOST_BLOCKS: usize = 8;

/// Whether a region that may have been freed can still be read. It says no if there is a hole between its runs.
pub fn is_mapped(region: &Region) -> bool {
    let span = region.span();
    let start = span.start - span.start % rustix::param::page_size();
    // SAFETY: with this flag the kernel only looks the range up.
    let look_up = || unsafe { libc::msync(start as *mut _, span.end - start, libc::MS_ASYNC) };
    // memcheck takes that for a read of whole pages. `mincore` would take time for each page.
    span.is_empty() || unreported(look_up) == 0
}

/// True if `malloc` hands out some of the region, which proves it. False proves nothing, since the block may have a new owner.
pub fn is_surely_freed(region: &Region) -> bool {
    let bytes = region.len();
    if region.is_scattered() || !(1..=LONGEST_BYTES).contains(&bytes) {
        return false;
    }
    let mut blocks = [std::ptr::null_mut(); MOST_BLOCKS];
    let blocks = &mut blocks[..(ALL_BLOCKS_BYTES / bytes).clamp(1, MOST_BLOCKS)];
    // SAFETY: each block is freed once, and never used. The compiler would otherwise assume that a new block overlaps nothing.
    unsafe {
        blocks.fill_with(|| std::hint::black_box(libc::malloc(bytes)));
        let is_freed =
            blocks.iter().any(|block| !block.is_null() && block.addr().abs_diff(region.address()) < bytes);
        blocks.iter().rev().for_each(|&block| libc::free(block));
        is_freed
    }
}

/// The addresses that are [watched](Watch), by their hashes. It takes no lock, since a thread can be held inside `free`.
static WATCHED: [AtomicUsize; 1 << 12] = [const { AtomicUsize::new(0) }; _];

/// Set in such an address once its block has been freed. No block begins at an odd one.
const FREED: usize = 1;

/// An address has one of so many places.
const PROBES: usize = 32;

static FREES: &[&Import] = imports! {
    c"free" => note_free,
    c"realloc" => resize,
};

fn places_of(address: usize) -> impl Iterator<Item = &'static AtomicUsize> {
    let hash = address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (usize::BITS - WATCHED.len().ilog2());
    (hash..hash + PROBES).map(|place| &WATCHED[place % WATCHED.len()])
}

/// The place that has `address`, or else the empty one that would.
fn place_of(address: usize) -> Option<&'static AtomicUsize> {
    places_of(address).find(|place| [0, address].contains(&(place.load(Relaxed) & !FREED)))
}

fn note_free(&mut [block, ..]: &mut Arguments) -> Option<isize> {
    if block != 0 {
        let _ = place_of(block)?.compare_exchange(block, block | FREED, Relaxed, Relaxed);
    }
    None
}

/// A block that stays in its place has not been freed, which only the result shows.
unsafe fn resize(arguments: &mut Arguments) -> Option<isize> {
    let [block, bytes, ..] = *arguments;
    place_of(block).filter(|place| block != 0 && place.load(Relaxed) == block)?;
    // SAFETY: this is the program's own call.
    let result =
        unsafe { libc::realloc(std::ptr::with_exposed_provenance_mut(block), bytes) }.expose_provenance();
    if ![0, block].contains(&result) {
        note_free(arguments);
    }
    Some(result.cast_signed())
}

/// Sees blocks being freed even if they get a new owner at once. It slows each `free` of the program's, so it is for short spells.
/// A process has one at a time.
pub struct Watch(());

impl Watch {
    /// It watches no block yet.
    pub fn begin() -> Self {
        intercept(FREES, "");
        Self(())
    }

    /// For a block that is in use at this moment.
    pub fn add(&self, address: usize) {
        if let Some(place) = place_of(address).filter(|_| address & FREED == 0) {
            place.store(address, Relaxed);
        }
    }

    /// Since it was last added.
    pub fn has_seen_freed(&self, address: usize) -> bool {
        place_of(address).is_some_and(|place| place.load(Relaxed) & FREED != 0)
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        release(FREES);
        WATCHED.iter().for_each(|place| place.store(0, Relaxed));
    }
}
