//! Whether the program has freed some memory, as far as the allocator lets on.

use shoal_os::Region;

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
    span.is_empty() || unsafe { libc::msync(start as *mut _, span.end - start, libc::MS_ASYNC) } == 0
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
