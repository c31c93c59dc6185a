//! A hidden file beside the real one, by which ranks take turns without each other's help.
//!
//! It holds the shared file pointer, and its lock is the lock of atomic mode. The first rank that needs it makes it. A
//! rank that waits for the lock gives up once any member has failed or is silent.
//!
//! The kernel frees the lock of a rank that dies, perhaps before the others hear of the death, and its write may be half
//! done. So a holder also leaves a mark in the file, and nobody takes a lock that is still marked.

use std::fs::{self, TryLockError};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{io, thread};

use shoal::raw::Comm;
use shoal_os::descriptor::above_standard;
use zerocopy::IntoBytes;

use crate::error::{Error, Result, fail};
use crate::limits::{ABANDONED_LOCK_TIMEOUT, LOCK_PAUSES};

const CALL: &str = "locking a file";

/// The mark is one byte, after the pointer's epoch and value.
const MARK_OFFSET: u64 = size_of::<[u64; 2]>() as u64;

pub struct Sidecar {
    path: PathBuf,
}

/// What one rank knows of the shared file pointer. Collective calls set the pointer here, and need no sidecar.
#[derive(Clone, Copy)]
pub struct SharedPointer {
    /// How often the pointer has been set. A value in the sidecar from an earlier epoch is void.
    epoch: u64,
    /// Where this rank last saw it, in etypes. In an epoch it only grows, so the largest of all ranks' is the truth.
    pub seen: u64,
}

impl SharedPointer {
    pub fn new(etypes: u64) -> Self {
        Self { epoch: 1, seen: etypes }
    }

    /// All ranks must do this together.
    pub fn set(&mut self, etypes: u64) {
        *self = Self { epoch: self.epoch + 1, seen: etypes };
    }
}

/// The sidecar, locked.
pub struct Locked(fs::File);

/// Closing would not be enough if the program has forked meanwhile.
impl Drop for Locked {
    fn drop(&mut self) {
        let _ = self.0.write_all_at(&[0], MARK_OFFSET);
        let _ = self.0.unlock();
    }
}

impl Sidecar {
    /// `token` tells this opening of the file from any other.
    pub fn beside(file: &Path, token: u64) -> Self {
        let file = fs::canonicalize(file).unwrap_or_else(|_| file.to_owned());
        Self { path: file.with_file_name(format!(".shoal-{token:016x}")) }
    }

    pub fn lock(&self, comm: &Comm) -> Result<Locked> {
        let open =
            || fs::File::options().read(true).write(true).create(true).truncate(false).open(&self.path);
        let file = above_standard(open).map_err(|cause| self.error(&cause))?;
        let [mut pause, longest_pause] = LOCK_PAUSES;
        let mut abandoned_since = None;
        loop {
            comm.check_members(CALL)?;
            match file.try_lock() {
                Ok(()) if mark_or_unlock(&file).map_err(|cause| self.error(&cause))? => {
                    return Ok(Locked(file));
                }
                Ok(())
                    if abandoned_since.get_or_insert_with(Instant::now).elapsed()
                        > ABANDONED_LOCK_TIMEOUT =>
                {
                    fail!(Io, "a rank has abandoned the lock in {}", self.path.display());
                }
                Ok(()) | Err(TryLockError::WouldBlock) => thread::sleep(pause),
                Err(TryLockError::Error(cause)) => return Err(self.error(&cause)),
            }
            comm.check_none_silent(CALL)?;
            pause = longest_pause.min(2 * pause);
        }
    }

    /// Moves the shared pointer on, and returns where it was.
    pub fn advance(&self, comm: &Comm, pointer: &mut SharedPointer, etypes: u64) -> Result<u64> {
        let (locked, mut record) = (self.lock(comm)?, [0u64; 2]);
        let start = match locked.0.read_exact_at(record.as_mut_bytes(), 0) {
            Ok(()) if record[0] == pointer.epoch => record[1],
            Err(cause) if cause.kind() != io::ErrorKind::UnexpectedEof => return Err(self.error(&cause)),
            _ => pointer.seen,
        };
        let end = start.saturating_add(etypes);
        locked.0.write_all_at([pointer.epoch, end].as_bytes(), 0).map_err(|cause| self.error(&cause))?;
        pointer.seen = end;
        Ok(start)
    }

    /// Most files never have one, and one that stays behind harms no data.
    pub fn remove(&self) {
        let _ = fs::remove_file(&self.path);
    }

    fn error(&self, cause: &io::Error) -> Error {
        Error::of_system(cause, "keep the shared file pointer or the lock of atomic mode in", &self.path)
    }
}

/// Marks a file that has just been locked, and returns true. If it is marked already, unlocks it instead.
fn mark_or_unlock(file: &fs::File) -> io::Result<bool> {
    let mut mark = [0];
    if file.read_at(&mut mark, MARK_OFFSET)? == 1 && mark == [1] {
        return file.unlock().map(|()| false);
    }
    file.write_all_at(&[1], MARK_OFFSET).map(|()| true)
}
