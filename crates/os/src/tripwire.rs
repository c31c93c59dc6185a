//! Evidence that a C stream was read before its place was set.
//!
//! The stream's own flag for the end of the file is wiped out by `rewind` and `fclose`. So the stream is given one byte of input,
//! in a page that is not mapped in. A read touches the page, which the kernel remembers. A seek or a close only drops the pointer.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::ptr;

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use crate::descriptor::above_standard;

const IS_PRESENT: u64 = 1 << 63;

unsafe extern "C" {
    fn __fwritable(stream: *mut libc::FILE) -> libc::c_int;
    fn fwide(stream: *mut libc::FILE, mode: libc::c_int) -> libc::c_int;
}

/// The start of `struct _IO_FILE`, which is part of glibc's ABI.
#[repr(C)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReadArea {
    pub flags: libc::c_int,
    pub next: usize,
    pub end: usize,
    pub start: usize,
}

/// Its pages are never unmapped, since the stream may keep a pointer.
pub(crate) struct Tripwire {
    page: usize,
    /// One that only something like `mlockall` touches, after which the other says nothing.
    decoy: usize,
}

impl Tripwire {
    /// `None` where it could not work, as for a stream that would put its output in the same place.
    ///
    /// # Safety
    /// The stream is open, and locked by this thread.
    pub unsafe fn set(stream: *mut libc::FILE) -> Option<Self> {
        // SAFETY: the page is new. The flush empties the buffer, and keeps the next seek from looking for its place in there.
        unsafe {
            if __fwritable(stream) != 0 || fwide(stream, 0) > 0 || libc::fflush(stream) != 0 {
                return None;
            }
            let access = ProtFlags::READ | ProtFlags::WRITE;
            let new_page = || mm::mmap_anonymous(ptr::null_mut(), 1, access, MapFlags::SHARED).ok();
            let (page, decoy) = (new_page()?, new_page()?.addr());
            // `scanf` skips this, and would stop for ever at most other bytes.
            page.cast::<u8>().write(b'\n');
            mm::madvise(page, 1, Advice::LinuxDontNeed).ok()?;
            let start = page.expose_provenance();
            if is_present(start)? {
                return None;
            }
            let area = stream.cast::<ReadArea>();
            *area = ReadArea { next: start, end: start + 1, start, ..*area };
            Some(Self { page: start, decoy })
        }
    }

    /// Also true if the kernel does not say.
    pub fn is_tripped(&self) -> bool {
        is_present(self.page) != Some(false) && is_present(self.decoy) != Some(true)
    }
}

fn is_present(address: usize) -> Option<bool> {
    let (page, mut entry) = (address / rustix::param::page_size(), [0; size_of::<u64>()]);
    let map = above_standard(|| File::open("/proc/thread-self/pagemap")).ok()?;
    map.read_exact_at(&mut entry, (page * size_of::<u64>()) as u64).ok()?;
    Some(u64::from_ne_bytes(entry) & IS_PRESENT != 0)
}
