//! The [undo](super::undo) log on the disk, and who may apply it.
//!
//! It is a series of records of one size: a checksum, the file's length when it was whole, an offset, a count and that many bytes.
//! The first record is a [`Head`]. Of several for one block, the earliest counts. An earlier release wrote no head and no padding.

use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr, c_int};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crc_fast::{CrcAlgorithm, checksum};
use rustix::fs::{Mode, OFlags};
use shoal_os::descriptor::above_standard;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::changes::sync_path;
use super::formats::format_of;
use super::{hdf5_mark, start};
use crate::limits::{UNDO_BLOCK_BYTES, UNDO_SAMPLES};
use crate::open_files::cannot_write;

const SUM_BYTES: usize = size_of::<u64>();
const FRAME_BYTES: usize = size_of::<[u64; 4]>();
const RECORD_BYTES: usize = FRAME_BYTES + UNDO_BLOCK_BYTES as usize;
/// In place of the offset.
const HEAD: u64 = u64::MAX;

/// Ties a log to its writer, and to one state of its file. That may be put back from a backup, or be made anew.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Head {
    /// The job and the pass.
    writer: [u64; 2],
    modified_s: i64,
    /// Some blocks' offsets and checksums. The offset 0 is none, since HDF5 marks that block as it opens the file.
    samples: [[u64; 2]; UNDO_SAMPLES],
}

fn own_writer() -> [u64; 2] {
    [start::get().store.job, start::get().store.pass]
}

fn log_of(path: &Path) -> PathBuf {
    let mut name = std::ffi::OsString::from(".");
    name.extend([path.file_name().unwrap_or_default(), ".shoal-undo".as_ref()]);
    path.with_file_name(name)
}

/// What a `file` of so many `bytes` has in the block at `offset`.
pub fn block_of(file: BorrowedFd, bytes: u64, offset: u64) -> io::Result<Vec<u8>> {
    let mut block = Vec::with_capacity(UNDO_BLOCK_BYTES as usize);
    rustix::io::pread(file, rustix::buffer::spare_capacity(&mut block), offset)?;
    block.truncate(bytes.saturating_sub(offset).min(UNDO_BLOCK_BYTES) as usize);
    Ok(block)
}

fn sum_of(bytes: &[u8]) -> u64 {
    checksum(CrcAlgorithm::Crc32Iscsi, bytes)
}

/// Opens and locks the log of the `file` at `path`, which has so many `bytes`. If it `is_shared`, other ranks take turns at it,
/// and change blocks that they do not log. It is `None` if the program may write the file, and not its folder.
pub fn open(path: &Path, file: BorrowedFd, bytes: u64, is_shared: bool) -> io::Result<Option<File>> {
    let mut options = File::options();
    options.append(true).create(true).create_new(!is_shared).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let mut log = match above_standard(|| options.open(log_of(path))) {
        Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
        log => log?,
    };
    // Not every file system has locks.
    let _ = log.lock();
    let facts = log.metadata()?;
    if is_shared
        && ![rustix::process::geteuid().as_raw(), rustix::fs::fstat(file)?.st_uid].contains(&facts.uid())
    {
        return Err(io::Error::other("its undo log is a stranger's"));
    }
    // A rank may have been killed in the middle of a record.
    log.write_all(&vec![0; (facts.len() as usize).next_multiple_of(RECORD_BYTES) - facts.len() as usize])?;
    if facts.len() == 0 {
        let mut head = Head {
            writer: own_writer(),
            modified_s: rustix::fs::fstat(file)?.st_mtime,
            samples: [[0; 2]; _],
        };
        for (index, sample) in (1..).zip(&mut head.samples).filter(|_| !is_shared) {
            let offset =
                bytes.saturating_sub(1) / UNDO_BLOCK_BYTES * index / UNDO_SAMPLES as u64 * UNDO_BLOCK_BYTES;
            *sample = [offset, sum_of(&block_of(file, bytes, offset)?)];
        }
        add(&log, bytes, HEAD, head.as_bytes())?;
        sync_path(&path.with_file_name(""))?;
    }
    Ok(Some(log))
}

/// Adds the `old` block at `offset` of a file of so many `bytes`.
pub fn add(mut log: &File, bytes: u64, offset: u64, old: &[u8]) -> io::Result<()> {
    let mut record = [[0, bytes, offset, old.len() as u64].as_bytes(), old].concat();
    let sum = sum_of(&record[SUM_BYTES..]);
    record[..SUM_BYTES].copy_from_slice(sum.as_bytes());
    record.resize(RECORD_BYTES, 0);
    log.write_all(&record)
}

/// The record at `place`, unless it is torn: the file's length, an offset, and the bytes.
fn record_at(log: &File, place: u64) -> Option<(u64, u64, Vec<u8>)> {
    let mut record = vec![0; RECORD_BYTES];
    log.read_at(&mut record, place).ok()?;
    let ([sum, bytes, offset, count], _) = <[u64; 4]>::read_from_prefix(&record).ok()?;
    record.truncate(FRAME_BYTES + count.min(UNDO_BLOCK_BYTES) as usize);
    (bytes > 0 && sum_of(&record[SUM_BYTES..]) == sum).then(|| (bytes, offset, record.split_off(FRAME_BYTES)))
}

/// For a file that is whole, and on the disk.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(log_of(path)) {
        Ok(()) => sync_path(&path.with_file_name("")),
        Err(_) if !log_of(path).exists() => Ok(()),
        Err(cause) => Err(cannot_write(&log_of(path), cause)),
    }
}

/// A log that lies beside a file.
struct Found {
    log: File,
    head: Option<Head>,
    /// Its writer lives. One of an earlier pass of this job has been left out, and is held.
    is_locked: bool,
}

impl Found {
    /// A log that a stranger has made could have anything in it, and is not found.
    fn beside(path: &Path) -> Option<Self> {
        let log = above_standard(|| File::open(log_of(path))).ok()?;
        let owners = [rustix::process::geteuid().as_raw(), path.metadata().ok()?.uid()];
        owners.contains(&log.metadata().ok()?.uid()).then_some(())?;
        let is_locked = matches!(log.try_lock_shared(), Err(fs::TryLockError::WouldBlock));
        let head =
            record_at(&log, 0).filter(|it| it.1 == HEAD).and_then(|it| Head::read_from_bytes(&it.2).ok());
        Some(Self { log, head, is_locked })
    }

    fn is_of(&self, job: u64) -> bool {
        self.head.as_ref().is_some_and(|it| it.writer[0] == job)
    }

    fn is_of_this_pass(&self) -> bool {
        self.head.as_ref().is_some_and(|it| it.writer == own_writer())
    }

    /// The block of a record that is torn had not been overwritten.
    fn records(&self) -> impl Iterator<Item = (u64, u64, Vec<u8>)> {
        let (mut place, end) = (0, self.log.metadata().map_or(0, |it| it.len()));
        let next = move || {
            let record = (place < end).then(|| record_at(&self.log, place))?;
            let unpadded = record.as_ref().filter(|_| self.head.is_none()).map(|it| FRAME_BYTES + it.2.len());
            place += unpadded.unwrap_or(RECORD_BYTES) as u64;
            Some(record)
        };
        std::iter::from_fn(next).flatten()
    }

    /// Returns false, and changes nothing, if the file is not the one that the log was written for. Several ranks may do it at once.
    fn apply(self, path: &Path) -> io::Result<bool> {
        let Some((bytes, ..)) = self.records().next() else { return Ok(true) };
        let (file, mut due) = (
            File::options().read(true).write(true).open(path)?,
            BTreeSet::from_iter(self.records().map(|it| it.1)),
        );
        let facts = file.metadata()?;
        let is_cut = facts.len() < bytes && !due.contains(&(facts.len() - facts.len() % UNDO_BLOCK_BYTES));
        let is_changed = |&[offset, sum]: &[u64; 2]| {
            offset > 0
                && !due.contains(&offset)
                && !block_of(file.as_fd(), bytes, offset).is_ok_and(|it| sum_of(&it) == sum)
        };
        if is_cut
            || self
                .head
                .as_ref()
                .is_some_and(|it| facts.mtime() < it.modified_s || it.samples.iter().any(is_changed))
        {
            return Ok(false);
        }
        for (_, offset, old) in self.records().filter(|it| it.1 != HEAD && due.remove(&it.1)) {
            file.write_all_at(&old, offset)?;
        }
        file.set_len(bytes).and_then(|()| file.sync_data()).map(|()| true)
    }
}

/// For a file that the program has written. A log that a dead writer has left under its name no longer fits it.
pub fn forget(path: &Path) -> io::Result<()> {
    let is_stale = |it: Found| !it.is_of_this_pass() && (it.is_of(own_writer()[0]) || !it.is_locked);
    if Found::beside(path).is_some_and(is_stale) { remove(path) } else { Ok(()) }
}

/// For a file of the run that the `job` goes on with, while none of its models writes it. Takes it back to when it was last whole.
pub fn mend(path: &Path, job: u64) -> io::Result<()> {
    mend_as(path, job, true)
}

/// A file that is on no checkpoint's list may be made anew between two jobs.
fn mend_as(path: &Path, job: u64, is_listed: bool) -> io::Result<()> {
    if let Some(found) = Found::beside(path) {
        let is_own = found.is_of(job);
        if found.is_locked && !is_own {
            return Err(cannot_write(path, io::Error::other("another job is writing it")));
        }
        if !found.apply(path).map_err(|cause| cannot_write(path, cause))? && !is_own && is_listed {
            let advice = "if the file is whole, as from a backup, remove that log";
            let cause = format!("{} is of another state of it; {advice}", log_of(path).display());
            return Err(cannot_write(path, io::Error::other(cause)));
        }
        remove(path)?;
    }
    hdf5_mark::clear(path).map_err(|cause| cannot_write(path, cause))
}

/// For any `open` of the program's. A file that was first written after the last commit is on no list, and so is mended here.
/// It allocates only for NetCDF's and HDF5's files.
pub fn before_opening(path: &CStr, flags: c_int) -> io::Result<()> {
    let has_format = || {
        let is_file = rustix::fs::stat(path).is_ok_and(|it| it.st_mode & libc::S_IFMT == libc::S_IFREG);
        let file =
            is_file.then(|| rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok());
        file.flatten().is_some_and(|it| matches!(format_of(it.as_raw_fd()), Some("HDF5" | "NetCDF")))
    };
    // Both libraries open an old file so.
    if flags & (libc::O_ACCMODE | libc::O_CREAT) != libc::O_RDWR || !has_format() {
        return Ok(());
    }
    let (path, start) = (&fs::canonicalize(OsStr::from_bytes(path.to_bytes()))?, start::get());
    match Found::beside(path)
        .map(|it| (it.is_of_this_pass(), it.is_of(start.store.job) || !it.is_locked && start.may_resume))
    {
        Some((false, false)) => forget(path),
        Some((false, true)) => mend_as(path, start.store.job, false),
        None if start.is_guarded() => mend_as(path, start.store.job, false),
        _ => Ok(()),
    }
}
