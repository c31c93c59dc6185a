//! Finding the processes that a rank has forked, at any remove, and that still have its memory.
//!
//! Each locks one byte of a file that the node shares, at an offset made of the rank's number and its own pid. A mapping keeps
//! the lock, so that lasts exactly until the process ends or runs another program, whatever descriptors it closes.
//! One that cannot open the file signs a [guest book](crate::guest_book) instead.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::{mem, process, ptr};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};
use rustix::process::Pid;
use shoal_os::range_lock::{RangeLock, find_lock, is_locked};

use crate::guest_book::GuestBook;

/// The list of one rank's offspring.
pub struct Offspring<'a> {
    /// A file that all the ranks of the node have open.
    pub file: BorrowedFd<'a>,
    /// The rank's number on its node.
    pub local: usize,
    /// The rank's guest book.
    pub guests: GuestBook,
}

impl Offspring<'_> {
    /// Lists this process, which has just been forked, and so must not allocate. It must have opened the file itself.
    /// Returns whether the list is still open, or `None` if the process could not be listed.
    pub(crate) fn enrol(&self) -> Option<bool> {
        mem::forget(RangeLock::try_new(self.file, self.byte_of(process::id())).ok()?);
        // SAFETY: the kernel chooses the address, and nothing touches the page.
        unsafe {
            let page =
                mm::mmap(ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::SHARED, self.file, 0).ok()?;
            mm::madvise(page, 1, Advice::LinuxDontFork).ok()?;
        }
        Some(!is_locked(self.file, self.byte_of(0)).ok()?)
    }

    /// Closes the list and reads it. Any process that it lacks finds it closed.
    pub(crate) fn close(self) -> Vec<Pid> {
        // This fails if another rank has closed it.
        _ = RangeLock::try_new(self.file, self.byte_of(0)).map(mem::forget);
        let (mut pids, mut unread) = (self.guests.close(), Vec::new());
        unread.push(self.byte_of(1).start..self.byte_of(u32::MAX).end);
        while let Some(bytes) = unread.pop() {
            if !bytes.is_empty()
                && let Ok(Some(found)) = find_lock(self.file, bytes.clone())
            {
                pids.extend(Pid::from_raw(found.start as i32));
                unread.extend([bytes.start..found.start, found.end..bytes.end]);
            }
        }
        pids
    }

    fn byte_of(&self, pid: u32) -> Range<u64> {
        let offset = (self.local as u64) << u32::BITS | u64::from(pid);
        offset..offset + 1
    }
}
