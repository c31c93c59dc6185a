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
        Self::try_sparse(bytes).unwrap_or_else(|| Self::zeroed(bytes))
    }

    /// The same, unless the kernel refuses, as it does for no bytes or beyond `ulimit -v`.
    pub fn try_sparse(bytes: usize) -> Option<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let mapped = unsafe { mm::mmap_anonymous(ptr::null_mut(), bytes, protection, MapFlags::PRIVATE) };
        let start = mapped.ok()?;
        // SAFETY: this advice does not change the contents.
        let _ = unsafe { mm::madvise(start, bytes, mm::Advice::LinuxNoHugepage) };
        // SAFETY: the range is the mapping, which only the keeper undoes.
        Some(unsafe { Self::new(start.cast(), bytes, true, Some(Arc::new(Mapping { start, bytes }))) })
    }

    /// Maps part of a file, shared with whoever else maps it. `offset` is a multiple of the page size.
    pub fn map(file: impl AsFd, offset: u64, bytes: usize) -> io::Result<Self> {
        let (protection, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start = unsafe { mm::mmap(ptr::null_mut(), bytes, protection, flags, file, offset) }?;
        // SAFETY: the range is the mapping, which has just been made.
        Ok(unsafe { Self::own_mapping(start, bytes) })
    }

    /// A new, sparse System V segment, and the identifier by which this user's processes may [attach](Self::attach) it.
    /// It goes when the last of them lets go.
    pub fn system_v(bytes: usize) -> io::Result<(u32, Self)> {
        // SAFETY: it takes no pointer.
        let id = unsafe { libc::shmget(libc::IPC_PRIVATE, bytes, libc::SHM_NORESERVE | 0o600) };
        let id = u32::try_from(id).map_err(|_| io::Error::last_os_error())?;
        let region = Self::attach(id);
        // SAFETY: this command ignores the pointer.
        unsafe { libc::shmctl(id.cast_signed(), libc::IPC_RMID, ptr::null_mut()) };
        Ok((id, region?))
    }

    /// Maps a whole System V segment.
    pub fn attach(id: u32) -> io::Result<Self> {
        // SAFETY: all zeroes is a valid status, which the kernel fills in. It also chooses the address, so nothing is
        // replaced, and the range is the new mapping.
        unsafe {
            let mut status: libc::shmid_ds = std::mem::zeroed();
            if libc::shmctl(id.cast_signed(), libc::IPC_STAT, &mut status) != 0 {
                return Err(io::Error::last_os_error());
            }
            match libc::shmat(id.cast_signed(), ptr::null(), 0) {
                libc::MAP_FAILED => Err(io::Error::last_os_error()),
                start => Ok(Self::own_mapping(start, status.shm_segsz)),
            }
        }
    }

    /// # Safety
    /// The range is a shared, writable mapping that nothing else will remove.
    pub(crate) unsafe fn own_mapping(start: *mut std::ffi::c_void, bytes: usize) -> Self {
        // A core dump would fill in every page of a sparse file.
        // SAFETY: this advice does not change the contents.
        let _ = unsafe { mm::madvise(start, bytes, mm::Advice::LinuxDontDump) };
        // SAFETY: the range is the mapping, which only the keeper removes.
        unsafe { Self::new(start.cast(), bytes, true, Some(Arc::new(Mapping { start, bytes }))) }
    }

    /// Gives back whole pages of shared memory, which all processes then read as zeroes.
    pub fn discard(&self) -> io::Result<()> {
        assert!(self.is_writable() && self.len().is_multiple_of(rustix::param::page_size()));
        let start = self.source(0, self.len()).cast_mut();
        // SAFETY: this is like another process's writing zeroes to the range, and the kernel refuses private memory.
        Ok(unsafe { mm::madvise(start.cast(), self.len(), mm::Advice::LinuxRemove) }?)
    }

    /// Gives back the whole pages of private memory whose contents nobody needs. It changes no mapping.
    pub fn give_back_pages(&self) {
        // SAFETY: this is like another handle's writing to the range.
        unsafe { give_back(self.target(0, self.len()), self.len()) }
    }
}

/// Drops a buffer and gives back its whole pages, which the allocator might keep.
pub fn drop_with_pages(mut buffer: Vec<u8>) {
    // SAFETY: the range is the buffer's, which is not read again.
    unsafe { give_back(buffer.as_mut_ptr(), buffer.capacity()) }
}

/// # Safety
/// The range must be the caller's to overwrite.
unsafe fn give_back(start: *mut u8, bytes: usize) {
    let page_bytes = rustix::param::page_size();
    let skipped = start.addr().wrapping_neg() % page_bytes;
    let whole_bytes = bytes.saturating_sub(skipped) / page_bytes * page_bytes;
    if whole_bytes > 0 {
        // SAFETY: the pages lie within the range.
        let _ = unsafe { mm::madvise(start.add(skipped).cast(), whole_bytes, mm::Advice::LinuxDontNeed) };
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
            assert!(region.to_vec(0, bytes) == vec![0; bytes]);
        }
    }
}
