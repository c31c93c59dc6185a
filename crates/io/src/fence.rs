//! Fencing: keeping a rank that the job has left out from undoing what the others have saved since.
//!
//! A rank changes a file only under a [lease](Comm::await_lease), and the others wait until a left-out rank's has run out.
//!
//! But a rank can be paused between checking its lease and the system call that follows. So it first locks a byte of the
//! file that names it, then checks, then makes its change, and then unlocks. Whoever knows it to be left out looks for that lock.
//! If there is none, the rank has yet to check, and will find itself out. If there is one, the file is refused.
//!
//! A rank of an earlier job may be paused in the same place. So a file is not opened for writing while another job's lock stays.
//!
//! The locked bytes lie far beyond any data. An offset has, from the top: the job, the process, and a ticket, which keeps a
//! process's threads and handles from sharing a lock. So no writer ever waits for another.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use shoal::raw::Comm;
use shoal_os::range_lock::{RangeLock, find_lock, is_locked};

use crate::deleting;
use crate::error::{Error, ErrorKind, Result, fail};
use crate::file_system::has_global_locks;
use crate::limits::{FENCE_TIMEOUT, LOCK_PAUSES};

const TICKET_BITS: u32 = 12;
pub(crate) const PROCESS_BITS: u32 = 24;
const JOB_BITS: u32 = 25;
const ALL_JOBS: Range<u64> = 1 << 62..(1 << 62) + (1 << (JOB_BITS + PROCESS_BITS + TICKET_BITS));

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

    /// Waits for the changes that other jobs have begun. Fails if one of them does not end.
    pub fn await_other_jobs(&self) -> Result {
        let mut locks = self.find_locks(ALL_JOBS.start..self.first_byte(0))?;
        locks.extend(self.find_locks(self.first_byte(1 << PROCESS_BITS)..ALL_JOBS.end)?);
        retry_while_in_use(|| {
            locks.retain(|lock| !matches!(self.find_lock(lock), Ok(None)));
            if locks.is_empty() { Ok(()) } else { self.refuse("a rank of another job") }
        })
    }

    pub(crate) fn find_locks(&self, bytes: Range<u64>) -> Result<Vec<Range<u64>>> {
        let (mut unsearched, mut locks) = (vec![bytes], Vec::new());
        while let Some(bytes) = unsearched.pop() {
            // A longer lock is a program's own. No rank can have one under it.
            if let Some(lock) = self.find_lock(&bytes)?.filter(|lock| lock.end - lock.start == 1) {
                unsearched.extend([bytes.start..lock.start, lock.end..bytes.end]);
                locks.push(lock);
            }
        }
        Ok(locks)
    }

    /// A file system without locks has none to find.
    fn find_lock(&self, bytes: &Range<u64>) -> Result<Option<Range<u64>>> {
        if bytes.is_empty() {
            return Ok(None);
        }
        match find_lock(self.file, bytes.clone()) {
            Err(cause) if cause.kind() == io::ErrorKind::Unsupported || !has_global_locks(self.file) => {
                Ok(None)
            }
            found => found.map_err(|cause| Error::of_system(&cause, "look for other writers of", self.path)),
        }
    }

    /// `None` if the file system has no locks. `check` then meets the same.
    fn lock(&self) -> Result<Option<RangeLock<'a>>> {
        let ticket = self.counters.next_ticket.fetch_add(1, SeqCst) % (1 << TICKET_BITS);
        self.lock_byte(self.first_byte(self.comm.group().process(self.comm.rank())) + u64::from(ticket))
    }

    pub(crate) fn lock_byte(&self, byte: u64) -> Result<Option<RangeLock<'a>>> {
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
        self.check_stand_ins()?;
        let evictions = self.comm.evictions();
        if evictions == self.counters.fenced_evictions.load(SeqCst) {
            return Ok(());
        }
        deleting::cancel_late_deletions(self.comm, self.path)?;
        let can_tell = has_global_locks(self.file);
        let may_hold_lock = |run: &[usize]| {
            !can_tell
                || is_locked(self.file, self.first_byte(run[0])..self.first_byte(run[0] + run.len()))
                    .unwrap_or(true)
        };
        if self.comm.await_lapsed_leases().chunk_by(|one, next| one + 1 == *next).any(may_hold_lock) {
            return self.refuse("a rank that was left out");
        }
        self.counters.fenced_evictions.store(evictions, SeqCst);
        Ok(())
    }

    pub(crate) fn refuse(&self, writer: &str) -> Result {
        fail!(
            FileInUse,
            "{writer} may still write to the file, so delete it and create it again, \
             or use another name: cannot change {}",
            self.path.display()
        );
    }

    fn first_byte(&self, process: usize) -> u64 {
        let job = self.comm.job_id() % (1 << JOB_BITS);
        ALL_JOBS.start + (((job << PROCESS_BITS) + process as u64) << TICKET_BITS)
    }
}

pub fn retry_while_in_use<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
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
