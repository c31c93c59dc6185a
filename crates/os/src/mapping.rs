//! Regions that own their memory.

use std::alloc::{self, Layout};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::{io, ptr};

use rustix::mm::{self, MapFlags, ProtFlags};

use crate::Region;

const CACHE_LINE_BYTES: usize = 64;

impl Region {
    /// New private memory, zeroed and aligned to a cache line. The pages of a large one exist once touched.
    pub fn zeroed(bytes: usize) -> Self {
        // Aligning by hand lets the allocator use `calloc`, which does not touch fresh pages.
        let layout = Layout::array::<u8>(bytes.saturating_add(CACHE_LINE_BYTES)).expect("a possible size");
        // SAFETY: the layout is not empty.
        let start = unsafe { alloc::alloc_zeroed(layout) };
        if start.is_null() {
            alloc::handle_alloc_error(layout);
        }
        let aligned = start.wrapping_add(start.addr().wrapping_neg() % CACHE_LINE_BYTES);
        // SAFETY: the range lies within the allocation, which only the keeper frees.
        unsafe { Self::new(aligned, bytes, true, Some(Arc::new(Allocation { start, layout }))) }
    }

    /// Private zeroes of which only the pages that are touched exist, and none once it is dropped. The allocator
    /// promises neither.
    pub fn sparse(bytes: usize) -> Self {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let mapped = unsafe { mm::mmap_anonymous(ptr::null_mut(), bytes, protection, MapFlags::PRIVATE) };
        let Ok(start) = mapped else { return Self::zeroed(bytes) };
        // SAFETY: this advice does not change the contents.
        let _ = unsafe { mm::madvise(start, bytes, mm::Advice::LinuxNoHugepage) };
        // SAFETY: the range is the mapping, which only the keeper undoes.
        unsafe { Self::new(start.cast(), bytes, true, Some(Arc::new(Mapping { start, bytes }))) }
    }

    /// Maps part of a file, shared with whoever else maps it. `offset` is a multiple of the page size.
    pub fn map(file: impl AsFd, offset: u64, bytes: usize) -> io::Result<Self> {
        let (protection, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mm::mmap(ptr::null_mut(), bytes, protection, flags, file, offset) }?;
        let mapping = Arc::new(Mapping { start, bytes });
        // A core dump would fill in every page of a sparse file.
        // SAFETY: this advice does not change the contents.
        let _ = unsafe { mm::madvise(start, bytes, mm::Advice::LinuxDontDump) };
        // SAFETY: the range is the mapping, which only the keeper removes.
        Ok(unsafe { Self::new(start.cast(), bytes, true, Some(mapping)) })
    }
}

struct Allocation {
    start: *mut u8,
    layout: Layout,
}

// SAFETY: any thread may free it.
unsafe impl Send for Allocation {}
// SAFETY: it has no methods.
unsafe impl Sync for Allocation {}

impl Drop for Allocation {
    fn drop(&mut self) {
        // SAFETY: it was allocated with this layout, and its last handle is gone.
        unsafe { alloc::dealloc(self.start, self.layout) }
    }
}

struct Mapping {
    start: *mut std::ffi::c_void,
    bytes: usize,
}

// SAFETY: any thread may unmap it.
unsafe impl Send for Mapping {}
// SAFETY: it has no methods.
unsafe impl Sync for Mapping {}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and its last handle is gone.
        let _ = unsafe { mm::munmap(self.start, self.bytes) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn private_memory_is_zeroed_and_aligned() {
        for bytes in [0, 1, 63, 4096, 1 << 20] {
            let region = Region::zeroed(bytes);
            assert_eq!(region.address() % CACHE_LINE_BYTES, 0);
            assert!(region.with_bytes(0, bytes, |bytes| bytes.iter().all(|&byte| byte == 0)));
        }
    }
}
