//! `MPI_Alloc_mem`. It is the C heap, with huge pages for large blocks. The kernel pins each page that it reads for another
//! rank or for a socket, so a transpose takes a quarter less time from those. See journal/huge-pages.md.

use std::ptr;

use crate::abi::*;
use crate::env::info;
use crate::error::{Result, fail};
use crate::limits::{ALLOCATION_ALIGNMENT_BYTES, HUGE_ALLOCATION_BYTES, HUGE_PAGE_BYTES};

pub fn alloc_mem(size: Aint, info: Info, base: Address) -> Result {
    let Ok(bytes) = usize::try_from(size) else { fail!(ERR_ARG, "the size {size} is negative") };
    let asked = info::hint(info, "mpi_minimum_memory_alignment")?.and_then(|text| text.parse().ok());
    let alignment = asked.filter(|&bytes| usize::is_power_of_two(bytes)).unwrap_or(1);
    let is_huge = bytes >= HUGE_ALLOCATION_BYTES;
    let alignment = alignment.max(if is_huge { HUGE_PAGE_BYTES } else { ALLOCATION_ALIGNMENT_BYTES });
    let mut block = ptr::null_mut();
    // SAFETY: `block` has room for the result.
    if unsafe { libc::posix_memalign(&mut block, alignment, bytes.max(1)) } != 0 {
        fail!(ERR_NO_MEM, "there is no memory for {bytes} bytes");
    }
    if is_huge {
        // SAFETY: the range lies in the block, and this advice changes no byte. A kernel that refuses it gives small pages.
        unsafe { libc::madvise(block, bytes - bytes % HUGE_PAGE_BYTES, libc::MADV_HUGEPAGE) };
    }
    base.store(block).or_else(|error| free_mem(Address::of(block)).and(Err(error)))
}

pub fn free_mem(base: Address) -> Result {
    // SAFETY: by the caller's contract it came from `alloc_mem`, and is no longer in use.
    unsafe { libc::free(base.pointer().cast()) };
    Ok(())
}
