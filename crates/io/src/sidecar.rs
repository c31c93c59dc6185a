//! A hidden file beside the real one, by which ranks take turns without each other's help.
//!
//! It holds the shared file pointer, and its lock is the lock of atomic mode. The first rank that needs it makes it. A
//! rank that waits for the lock gives up once any member has failed or is silent.
//!
//! The kernel frees the lock of a rank that dies, perhaps before the others hear of the death, and its write may be half
//! done. So a holder also leaves a mark in the file, and nobody takes a lock that is still marked.
//!
//! Somebody may move the folder, or remove the hidden file. So it is only ever opened in the folder that first held the real one,
//! and a rank that has used it never makes it again.

use std::fs::{self, TryLockError};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use rustix::fs::{AtFlags, OFlags};
use shoal::raw::Comm;
use shoal_os::descriptor::above_standard;
use zerocopy::IntoBytes;

use crate::disk::{Disk, identity};
use crate::error::{Error, Result, fail};
use crate::limits::{ABANDONED_LOCK_TIMEOUT, LOCK_PAUSES, SURVIVORS_LOCK_TIMEOUT};

const CALL: &str = "locking a file";

/// The mark is one byte, after the pointer's epoch and value.
const MARK_OFFSET: u64 = size_of::<[u64; 2]>() as u64;

/// A full disk that copies on write cannot clear the mark. The holder then voids it by giving the file this date, until its next write.
const VOID: SystemTime = SystemTime::UNIX_EPOCH;

pub struct Sidecar {
    /// Where its folder was at first.
    folder: PathBuf,
    folder_identity: Option<(u64, u64)>,
    name: String,
    is_made: AtomicBool,
}

/// What one rank knows of the shared file pointer. Collective calls set the pointer here, and need no sidecar.
#[derive(Clone, Copy)]
pub struct SharedPointer {
    /// How often the pointer has been set. A value in the sidecar from an earlier epoch is void.
    epoch: u64,
    /// Where this rank last saw it, in etypes. In an epoch it only grows, so the largest of all ranks' is the truth.
    pub seen: u64,
    /// Where the epoch began.
    pub origin: u64,
    /// How far this rank alone has moved it since.
    pub taken: u64,
}

impl SharedPointer {
    pub fn new(etypes: u64) -> Self {
        Self { epoch: 1, seen: etypes, origin: etypes, taken: 0 }
    }

    /// All ranks must do this together.
    pub fn set(&mut self, etypes: u64) {
        *self = Self { epoch: self.epoch + 1, ..Self::new(etypes) };
    }
}

/// The sidecar, locked.
pub struct Locked(fs::File);

/// Closing would not be enough if the program has forked meanwhile.
impl Drop for Locked {
    fn drop(&mut self) {
        let _ = self.0.write_all_at(&[0], MARK_OFFSET).or_else(|_| self.0.set_modified(VOID));
        let _ = self.0.unlock();
    }
}

impl Sidecar {
    /// `token` tells this opening of the file from any other.
    pub fn beside(file: &Path, token: u64) -> Self {
        let mut folder = fs::canonicalize(file).unwrap_or_else(|_| file.to_owned());
        folder.pop();
        let folder_identity = fs::metadata(&folder).ok().as_ref().map(identity);
        Self { folder, folder_identity, name: format!(".shoal-{token:016x}"), is_made: false.into() }
    }

    /// Where it is, unless its folder has been moved.
    pub fn path(&self) -> PathBuf {
        self.folder.join(&self.name)
    }

    /// Keeping the folder open would take another descriptor for each file, and most files never need a sidecar.
    fn open_folder(&self, disk: &Disk) -> io::Result<fs::File> {
        let open = |path: &Path| {
            let folder = fs::File::from(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, 0.into())?);
            if Some(identity(&folder.metadata()?)) != self.folder_identity {
                return Err(io::Error::other("the file's folder has been replaced"));
            }
            Ok(folder)
        };
        open(&self.folder).or_else(|_| open(&disk.current_folder()?))
    }

    fn open(&self, disk: &Disk) -> io::Result<fs::File> {
        let mut flags = OFlags::RDWR | OFlags::CLOEXEC;
        flags.set(OFlags::CREATE, !self.is_made.load(SeqCst));
        let file =
            fs::File::from(rustix::fs::openat(self.open_folder(disk)?, &self.name, flags, 0o666.into())?);
        self.is_made.store(true, SeqCst);
        Ok(file)
    }

    pub fn lock(&self, comm: &Comm, disk: &Disk) -> Result<Locked> {
        comm.check_members(CALL)?;
        self.lock_despite_failures(comm, disk)
    }

    /// Succeeds after a member has failed, too, if the lock is free and unmarked. No write is then half done.
    pub fn lock_despite_failures(&self, comm: &Comm, disk: &Disk) -> Result<Locked> {
        let start = Instant::now();
        let file = above_standard(|| self.open(disk)).map_err(|cause| self.error(&cause))?;
        let [mut pause, longest_pause] = LOCK_PAUSES;
        let mut abandoned_since = None;
        let patience = if comm.check_members(CALL).is_ok() { Duration::ZERO } else { SURVIVORS_LOCK_TIMEOUT };
        loop {
            match file.try_lock() {
                Ok(()) if is_unmarked_or_unlock(&file).map_err(|cause| self.error(&cause))? => {
                    // Even a write that fails changes the date, so the mark must then be voided again.
                    let locked = Locked(file);
                    return locked
                        .0
                        .write_all_at(&[1], MARK_OFFSET)
                        .map(|()| locked)
                        .map_err(|cause| self.error(&cause));
                }
                Ok(())
                    if abandoned_since.get_or_insert_with(Instant::now).elapsed()
                        > ABANDONED_LOCK_TIMEOUT =>
                {
                    fail!(Io, "a rank has abandoned the lock in {}", self.path().display());
                }
                Ok(()) | Err(TryLockError::WouldBlock) => thread::sleep(pause),
                Err(TryLockError::Error(cause)) => return Err(self.error(&cause)),
            }
            if start.elapsed() >= patience {
                comm.check_none_silent(CALL)?;
                comm.check_members(CALL)?;
            }
            pause = longest_pause.min(2 * pause);
        }
    }

    /// Moves the shared pointer on, and returns where it was.
    pub fn advance(&self, comm: &Comm, disk: &Disk, pointer: &mut SharedPointer, etypes: u64) -> Result<u64> {
        let (locked, mut record) = (self.lock(comm, disk)?, [0u64; 2]);
        locked.0.read_exact_at(record.as_mut_bytes(), 0).map_err(|cause| self.error(&cause))?;
        let [epoch, value] = record;
        let start = if epoch == pointer.epoch { value } else { pointer.origin };
        if epoch > pointer.epoch || start < pointer.seen {
            return Err(self.error(&io::Error::other("the pointer is not where this rank left it")));
        }
        let end = start.saturating_add(etypes);
        locked.0.write_all_at([pointer.epoch, end].as_bytes(), 0).map_err(|cause| self.error(&cause))?;
        (pointer.seen, pointer.taken) = (end, pointer.taken + (end - start));
        Ok(start)
    }

    /// Most files never have one, and one that stays behind harms no data.
    pub fn remove(&self, disk: &Disk) {
        if let Ok(folder) = self.open_folder(disk) {
            let _ = rustix::fs::unlinkat(folder, &self.name, AtFlags::empty());
        }
    }

    /// For a close that has failed. A rank that has yet to enter it would make a new one, and start the pointer again.
    pub fn remove_after_finalizing(&self) {
        let path = self.path();
        shoal::raw::after_finalizing(Box::new(move || drop(fs::remove_file(path))));
    }

    fn error(&self, cause: &io::Error) -> Error {
        let path = self.path();
        Error::of_system(cause, "keep the shared file pointer or the lock of atomic mode in", &path)
    }
}

/// Whether a file that has just been locked is unmarked. If not, it is unlocked.
fn is_unmarked_or_unlock(file: &fs::File) -> io::Result<bool> {
    let mut mark = [0];
    if file.read_at(&mut mark, MARK_OFFSET)? == 1 && mark == [1] && file.metadata()?.modified()? != VOID {
        return file.unlock().map(|()| false);
    }
    Ok(true)
}
