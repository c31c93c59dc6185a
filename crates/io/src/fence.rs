//! Fencing: keeping a rank that the job has left out from undoing what the others have saved since.
//!
//! A rank changes a file only under a [lease](Comm::await_lease), and the others wait until a left-out rank's has run out.
//!
//! But a rank can be paused between checking its lease and the system call that follows. So it first locks a byte of the
//! file that names it, then checks, then makes its change, and then unlocks. Whoever knows it to be left out looks for that lock.
//! If there is none, the rank has yet to check, and will find itself out. If there is one, the file is refused.
//!
//! The locked bytes lie far beyond any data. An offset has the process above a 32-bit ticket, which keeps a process's threads
//! and handles, and other jobs, from sharing a lock. So no writer ever waits for another.

use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use shoal::raw::Comm;
use shoal_os::range_lock::{RangeLock, is_locked};

use crate::deleting;
use crate::error::{Error, ErrorKind, Result, fail};
use crate::file_system::has_global_locks;
use crate::limits::{FENCE_TIMEOUT, LOCK_PAUSES};

/// One rank's part in fencing one file.
pub struct Fence<'a> {
    pub comm: &'a Comm,
    pub file: BorrowedFd<'a>,
    pub path: &'a Path,
    pub counters: &'a Counters,
}

/// What a [`Fence`] keeps while its file is open.
pub struct Counters {
    next_ticket: AtomicU32,
    /// How many processes had been left out when none of them was last found to hold a lock. Those can never change the file again.
    fenced_evictions: AtomicUsize,
}

impl Counters {
    pub fn new() -> io::Result<Self> {
        Ok(Self { next_ticket: getrandom::u32()?.into(), fenced_evictions: 0.into() })
    }
}

impl<'a> Fence<'a> {
    /// Begins some writes. The caller checks its lease before each, and keeps the result until they have ended.
    pub fn enter(&self) -> Result<Option<RangeLock<'a>>> {
        // A rank that is cut off must not bar the file while it waits for a lease.
        self.comm.await_lease("changing a file")?;
        self.check()?;
        retry_while_in_use(|| self.lock())
    }

    /// For a file that has just been opened for writing. It gives a rank that is only cut off the time to end its call.
    /// The first `earlier_evictions` processes to be left out had lost their leases before the file was made.
    pub fn admit(&self, earlier_evictions: usize) -> Result {
        self.counters.fenced_evictions.store(earlier_evictions, SeqCst);
        retry_while_in_use(|| self.check())
    }

    /// `None` if the file system has no locks. `check` then meets the same.
    fn lock(&self) -> Result<Option<RangeLock<'a>>> {
        let ticket = self.counters.next_ticket.fetch_add(1, SeqCst);
        let byte = first_byte(self.comm.group().process(self.comm.rank())) + u64::from(ticket);
        match RangeLock::try_new(self.file, byte..byte + 1) {
            Ok(lock) => Ok(Some(lock)),
            Err(cause)
                if matches!(cause.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::PermissionDenied) =>
            {
                fail!(FileInUse, "a program has locked the whole file: cannot change {}", self.path.display())
            }
            Err(_) if !has_global_locks(self.file) || is_locked(self.file, byte..byte + 1).is_err() => {
                Ok(None)
            }
            Err(cause) => Err(Error::of_system(&cause, "lock", self.path)),
        }
    }

    /// Fails if a process that was left out holds a lock, or if the file system cannot tell.
    fn check(&self) -> Result {
        let evictions = self.comm.evictions();
        if evictions == self.counters.fenced_evictions.load(SeqCst) {
            return Ok(());
        }
        deleting::cancel_late_deletions(self.comm, self.path)?;
        let can_tell = has_global_locks(self.file);
        let may_hold_lock = |run: &[usize]| {
            !can_tell
                || is_locked(self.file, first_byte(run[0])..first_byte(run[0] + run.len())).unwrap_or(true)
        };
        if self.comm.await_lapsed_leases().chunk_by(|one, next| one + 1 == *next).any(may_hold_lock) {
            fail!(
                FileInUse,
                "a rank that was left out may still write to the file, so delete it and create it again, \
                 or use another name: cannot change {}",
                self.path.display()
            );
        }
        self.counters.fenced_evictions.store(evictions, SeqCst);
        Ok(())
    }
}

fn first_byte(process: usize) -> u64 {
    1 << 62 | (process as u64) << u32::BITS
}

pub fn retry_while_in_use<T>(attempt: impl Fn() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(Error::File(ErrorKind::FileInUse, _)) if start.elapsed() < FENCE_TIMEOUT => {
                thread::sleep(start.elapsed().max(LOCK_PAUSES[1]))
            }
            result => return result,
        }
    }
}
