//! A region's bytes on their way to and from sockets, without a copy and without a reference to them.

use std::collections::VecDeque;
use std::os::fd::{AsFd, AsRawFd};
use std::{io, mem, slice};

use crate::{Region, racy};

impl Region {
    /// Writes `prefix` and then a range to a socket, in one call that raises no SIGPIPE. Returns how many bytes left.
    #[inline]
    pub fn send(&self, socket: impl AsFd, prefix: &[u8], offset: usize, bytes: usize) -> io::Result<usize> {
        self.with_packed(offset, bytes, |start| {
            let mut parts = [(prefix.as_ptr(), prefix.len()), (start, bytes)]
                .map(|(start, iov_len)| libc::iovec { iov_base: start.cast_mut().cast(), iov_len });
            // SAFETY: zeroes are a valid `msghdr`, and the kernel only reads the two parts, which are valid.
            byte_count(unsafe {
                let mut message: libc::msghdr = mem::zeroed();
                (message.msg_iov, message.msg_iovlen) = (parts.as_mut_ptr(), parts.len() as _);
                libc::sendmsg(socket.as_fd().as_raw_fd(), &message, libc::MSG_NOSIGNAL)
            })
        })
    }

    /// Reads once from a socket into a range of a dense region. Returns how many bytes came.
    #[inline]
    pub fn receive(&self, socket: impl AsFd, offset: usize, bytes: usize) -> io::Result<usize> {
        let start = self.target(offset, bytes);
        // SAFETY: the range is checked and writable.
        byte_count(unsafe { libc::recv(socket.as_fd().as_raw_fd(), start.cast(), bytes, 0) })
    }

    /// One `pwrite` of a dense region's bytes from `offset` on. Returns how many were written.
    pub fn write_to_file(&self, file: impl AsFd, file_offset: u64, offset: usize) -> io::Result<usize> {
        let (file, bytes) = (file.as_fd().as_raw_fd(), self.len() - offset);
        // SAFETY: `source` checks the range.
        let written =
            unsafe { libc::pwrite(file, self.source(offset, bytes).cast(), bytes, file_offset as i64) };
        usize::try_from(written).map_err(|_| io::Error::last_os_error())
    }

    /// One `pread` into a dense region from `offset` on. Returns how many bytes were read.
    pub fn read_from_file(&self, file: impl AsFd, file_offset: u64, offset: usize) -> io::Result<usize> {
        let (file, bytes) = (file.as_fd().as_raw_fd(), self.len() - offset);
        // SAFETY: `target` checks the range, and that it may be written.
        let read = unsafe { libc::pread(file, self.target(offset, bytes).cast(), bytes, file_offset as i64) };
        usize::try_from(read).map_err(|_| io::Error::last_os_error())
    }

    /// Copies a range to the end of a queue.
    pub fn append_to(&self, offset: usize, bytes: usize, queue: &mut VecDeque<u8>) {
        unsafe fn extend(queue: &mut VecDeque<u8>, start: *const u8, bytes: usize) {
            // SAFETY: the caller's range, which only this routine sees.
            queue.extend(unsafe { slice::from_raw_parts(start, bytes) });
        }
        let extend = racy::opaque::<unsafe fn(&mut VecDeque<u8>, *const u8, usize)>(extend);
        // The allocator is the program's, so it must not run while there is a slice.
        queue.reserve(bytes);
        // SAFETY: the range is valid during the closure.
        self.with_packed(offset, bytes, |start| unsafe { extend(queue, start, bytes) });
    }

    /// Tells `look` where a range lies, or a copy of it if it is scattered.
    #[inline(always)]
    fn with_packed<T>(&self, offset: usize, bytes: usize, look: impl FnOnce(*const u8) -> T) -> T {
        let packed;
        look(match self.run(offset, bytes) {
            Some(start) => start,
            None => {
                packed = self.to_vec(offset, bytes);
                packed.as_ptr()
            }
        })
    }
}

/// What a system call's result says.
#[inline]
fn byte_count(result: isize) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
