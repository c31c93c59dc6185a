//! `MPI_Alloc_mem`. No memory is faster to send from than any other, so this is the C heap.

use std::ptr;

use crate::abi::*;
use crate::env::info;
use crate::error::{Result, fail};
use crate::limits::ALLOCATION_ALIGNMENT_BYTES;

pub fn alloc_mem(size: Aint, info: Info, base: Address) -> Result {
    let Ok(bytes) = usize::try_from(size) else { fail!(ERR_ARG, "the size {size} is negative") };
    let asked = info::hint(info, "mpi_minimum_memory_alignment")?.and_then(|text| text.parse().ok());
    let alignment = asked.filter(|&bytes| usize::is_power_of_two(bytes)).unwrap_or(1);
    let mut block = ptr::null_mut();
    // SAFETY: `block` has room for the result.
    if unsafe { libc::posix_memalign(&mut block, alignment.max(ALLOCATION_ALIGNMENT_BYTES), bytes.max(1)) }
        != 0
    {
        fail!(ERR_NO_MEM, "there is no memory for {bytes} bytes");
    }
    base.store(block).or_else(|error| free_mem(Address::of(block)).and(Err(error)))
}

pub fn free_mem(base: Address) -> Result {
    // SAFETY: by the caller's contract it came from `alloc_mem`, and is no longer in use.
    unsafe { libc::free(base.pointer().cast()) };
    Ok(())
}
