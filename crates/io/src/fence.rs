//! Fencing: keeping a rank that the job has left out from undoing what the others have saved since.
//!
//! A rank can be paused between any check of its membership and the system call that follows. So it first locks a byte of the
//! file that names it, then checks, then makes its change, and then unlocks. Whoever knows it to be left out looks for that lock.
//! If there is none, the rank has yet to check, and will find itself out. If there is one, the file is refused.
//!
//! The locked bytes lie far beyond any data. An offset has, from the top: the [`Change`], the process, and a 32-bit ticket that
//! keeps a process's threads and handles, and other jobs, from sharing a lock. So no writer ever waits for another.

use std::fs;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use shoal::raw::Comm;
use shoal_os::range_lock::{RangeLock, is_locked};

use crate::disk::{Disk, Mode};
use crate::error::{Error, Result, fail};
use crate::limits::{FENCE_TIMEOUT, LOCK_PAUSES};

/// What the holder of a lock is about to do.
#[derive(Clone, Copy, PartialEq)]
enum Change {
    /// To the data or the size. That cannot reach a new file of the same name.
    Write = 2,
    /// To the name, whichever file has it by then.
    Delete = 3,
}

impl Change {
    fn first_byte(self, process: usize) -> u64 {
        (self as u64) << 61 | (process as u64) << u32::BITS
    }
}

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
    /// How many processes had failed when none of them was last found to hold a lock. Those can never change the file again.
    fenced_failures: AtomicUsize,
}

impl Counters {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self { next_ticket: getrandom::u32()?.into(), fenced_failures: 0.into() })
    }
}

/// Removes a file, unless the job has left this member of `comm` out.
pub fn delete(comm: &Comm, path: &Path) -> Result {
    let refused = |cause| Error::of_system(&cause, "delete", path);
    // A name that is free has nothing to lock, and others may take it before the call below.
    fs::symlink_metadata(path).map_err(refused)?;
    let open = || Disk::open(path, Mode { read: true, ..Mode::default() }, 0).ok();
    let disk = path.is_file().then(open).flatten();
    let fence = disk.as_ref().map(|disk| disk.fence(comm));
    let _lock = fence.as_ref().and_then(|fence| fence.lock(Change::Delete));
    comm.check_own_membership("deleting a file")?;
    if let Some(fence) = &fence {
        // The file has to stay, since its lock is all that warns others off the name.
        fence.check(Change::Delete, false)?;
    }
    fs::remove_file(path).map_err(refused)
}

impl<'a> Fence<'a> {
    /// Begins some writes. The caller then checks its membership, and keeps the result until they have ended.
    pub fn enter(&self) -> Result<Option<RangeLock<'a>>> {
        self.check_new_failures(|| !self.comm.failed().is_empty())?;
        Ok(self.lock(Change::Write))
    }

    /// For a file that has just been opened for writing. It gives a rank that is only cut off the time to end its call.
    pub fn admit(&self, has_existed: bool) -> Result {
        let start = Instant::now();
        loop {
            match self.check_new_failures(|| has_existed) {
                Err(_) if start.elapsed() < FENCE_TIMEOUT => {
                    thread::sleep(start.elapsed().max(LOCK_PAUSES[1]))
                }
                result => return result,
            }
        }
    }

    /// `None` if the file system has no locks, or the program has locked the whole file. `check` then meets the same.
    fn lock(&self, change: Change) -> Option<RangeLock<'a>> {
        let ticket = self.counters.next_ticket.fetch_add(1, SeqCst);
        let byte = change.first_byte(self.comm.group().process(self.comm.rank())) + u64::from(ticket);
        RangeLock::try_new(self.file, byte..byte + 1).ok()
    }

    fn check_new_failures(&self, is_suspect: impl Fn() -> bool) -> Result {
        let failures = self.comm.failures_in_job();
        if failures != self.counters.fenced_failures.load(SeqCst) {
            self.check(Change::Delete, false)?;
            self.check(Change::Write, is_suspect())?;
            self.counters.fenced_failures.store(failures, SeqCst);
        }
        Ok(())
    }

    /// Fails if a process that was left out holds a lock for `change`. If the file system cannot tell, `is_suspect` decides.
    fn check(&self, change: Change, is_suspect: bool) -> Result {
        let holds_lock = |run: &[usize]| {
            let bytes = change.first_byte(run[0])..change.first_byte(run[0] + run.len());
            is_locked(self.file, bytes).unwrap_or(is_suspect)
        };
        if self.comm.left_out_of_job().chunk_by(|one, next| one + 1 == *next).any(holds_lock) {
            let danger = match change {
                Change::Write => "write to the file, so delete it and create it again, or use another name",
                Change::Delete => "delete the file, so use another name",
            };
            fail!(
                FileInUse,
                "a rank that was left out may still {danger}: cannot change {}",
                self.path.display()
            );
        }
        Ok(())
    }
}
