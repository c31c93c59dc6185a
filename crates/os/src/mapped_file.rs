//! Many short writes to a file for the price of a few system calls.

use std::ffi::c_void;
use std::ops::Range;
use std::os::fd::AsFd;
use std::{io, ptr};

use rustix::mm::{self, MapFlags, ProtFlags};

use crate::process::Span;

/// A stretch of a file, in a shared mapping. Only the kernel stores to it, so a full disk is an error and not a `SIGBUS`.
pub struct MappedFile {
    address: *mut c_void,
    /// The offsets in the file that are mapped.
    offsets: Range<u64>,
}

impl MappedFile {
    /// The most runs in one write.
    pub const MAX_RUNS: usize = libc::UIO_MAXIOV as usize;

    /// The file must be open for reading and writing.
    pub fn new(file: impl AsFd, Range { start, end }: Range<u64>) -> io::Result<Self> {
        let start = start - start % rustix::param::page_size() as u64;
        // SAFETY: the kernel picks an unused address, and no reference to the mapping is ever made.
        let address = unsafe {
            mm::mmap(ptr::null_mut(), (end - start) as usize, ProtFlags::WRITE, MapFlags::SHARED, file, start)
        }?;
        // Reading ahead makes large folios, and the fault on each of their pages then prepares the whole folio for writing.
        // SAFETY: this is the whole mapping, and the advice changes none of its bytes.
        let _ = unsafe { mm::madvise(address, (end - start) as usize, mm::Advice::Random) };
        Ok(Self { address, offsets: start..end })
    }

    /// Spreads `packed` over the `runs` of offsets, which must lie before the end of the file. After an error, any part is written.
    pub fn write(&self, runs: &[Range<u64>], packed: &[u8]) -> io::Result<()> {
        let in_mapping = |run: &Range<u64>| {
            assert!(self.offsets.start <= run.start && run.start <= run.end && run.end <= self.offsets.end);
            let address = self.address.expose_provenance() + (run.start - self.offsets.start) as usize;
            Span { address, bytes: (run.end - run.start) as usize }
        };
        let to: Vec<_> = runs.iter().map(in_mapping).collect();
        let from = [Span { address: packed.as_ptr().expose_provenance(), bytes: packed.len() }];
        // SAFETY: the spans that are written lie in the mapping, and the one that is read is a slice.
        let copied = unsafe {
            libc::process_vm_readv(
                libc::getpid(),
                to.as_ptr().cast(),
                to.len() as _,
                from.as_ptr().cast(),
                1,
                0,
            )
        };
        match usize::try_from(copied) {
            Ok(bytes) if bytes == packed.len() => Ok(()),
            Ok(_) => Err(io::ErrorKind::WriteZero.into()),
            Err(_) => Err(io::Error::last_os_error()),
        }
    }
}

impl Drop for MappedFile {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing refers to it.
        let _ = unsafe { mm::munmap(self.address, (self.offsets.end - self.offsets.start) as usize) };
    }
}
