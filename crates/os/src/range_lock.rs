//! Locks on ranges of a file's bytes. They belong to an open file description, so closing another descriptor does not free them.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, c_int};

/// A lock, which is held until it is dropped.
pub struct RangeLock<'a> {
    file: BorrowedFd<'a>,
    bytes: Range<u64>,
}

impl<'a> RangeLock<'a> {
    /// Takes a write lock, or a read lock if the file is open only for reading. It fails rather than wait.
    pub fn try_new(file: BorrowedFd<'a>, bytes: Range<u64>) -> io::Result<Self> {
        let take = |kind| control(file, F_OFD_SETLK, kind, &bytes);
        match take(F_WRLCK) {
            Err(cause) if cause.raw_os_error() == Some(libc::EBADF) => take(F_RDLCK)?,
            taken => taken?,
        };
        Ok(Self { file, bytes })
    }
}

impl Drop for RangeLock<'_> {
    fn drop(&mut self) {
        let _ = control(self.file, F_OFD_SETLK, F_UNLCK, &self.bytes);
    }
}

/// Whether any of the bytes is locked through another opening of the file.
pub fn is_locked(file: BorrowedFd, bytes: Range<u64>) -> io::Result<bool> {
    Ok(find_lock(file, bytes)?.is_some())
}

/// All the bytes of one such lock. The kernel chooses which.
pub fn find_lock(file: BorrowedFd, bytes: Range<u64>) -> io::Result<Option<Range<u64>>> {
    let found = control(file, F_OFD_GETLK, F_WRLCK, &bytes)?;
    let start = found.l_start as u64;
    let end = if found.l_len == 0 { u64::MAX } else { start + found.l_len as u64 };
    Ok((c_int::from(found.l_type) != F_UNLCK).then_some(start..end))
}

/// Returns the request as the kernel leaves it.
fn control(file: BorrowedFd, command: c_int, kind: c_int, bytes: &Range<u64>) -> io::Result<libc::flock> {
    let mut request = libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: bytes.start as _,
        l_len: (bytes.end - bytes.start) as _,
        l_pid: 0,
    };
    // SAFETY: both commands take a `flock`, and touch nothing else.
    while unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut request) } < 0 {
        let cause = io::Error::last_os_error();
        if cause.kind() != io::ErrorKind::Interrupted {
            return Err(cause);
        }
    }
    Ok(request)
}
