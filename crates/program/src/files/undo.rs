//! Getting an HDF5 file back to its last flush, after its writer has been killed.
//!
//! HDF5 changes a file in place, and gives the room of a compressed chunk to another before the index on the disk says so. So
//! between two flushes even the old records may be unreadable. Before it overwrites anything that the last flush has left, the
//! old bytes go to an *undo log* beside the file. The log is removed once the file is whole again, and applied by a recovery.
//!
//! A log is a series of records: a checksum, the file's length at the flush, an offset, a count and that many bytes.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Acquire;
use std::sync::{Mutex, MutexGuard};

use crc_fast::{CrcAlgorithm, checksum};
use rustix::fs::{fdatasync, fstat, tell};
use shoal_os::descriptor::above_standard;
use zerocopy::little_endian::U64;
use zerocopy::{FromZeros, IntoBytes};

use super::changes::sync_path;
use super::formats::format_of;
use crate::interception::{Arguments, Import, imports, intercept, seen};
use crate::limits::{UNDO_BLOCK_BYTES, UNDO_FORESEEN_BLOCKS};
use crate::open_files::{borrow, cannot_write};

/// As HDF5's own library makes them. A parallel file is written through MPI, and has no log.
static WRITES: &[&Import] = imports! {
    c"pwrite" => write_at,
    c"pwrite64" => write_at,
    c"write" => |&mut [descriptor, _, bytes, ..]| {
        write_at(&mut [descriptor, 0, bytes, tell(borrow(descriptor as RawFd)).ok()? as usize, 0, 0])
    },
    c"ftruncate" => truncate,
    c"ftruncate64" => truncate,
    c"close" => |&mut [descriptor, ..]| as_result(end_logs(|it| it == descriptor as RawFd)),
};

/// One for each copy of the library. What the program has flushed after a commit may never be written again, so it is not undone.
static FLUSHES: &[&Import] = imports! {
    c"H5Fflush" => flush::<0>,
    c"H5Fflush" => flush::<1>,
    c"H5Fflush" => flush::<2>,
    c"H5Fflush" => flush::<3>,
};

/// A file that has been written since it was last whole.
#[derive(Default)]
struct Torn {
    path: PathBuf,
    /// Its length then.
    bytes: u64,
    /// It is made when the first old byte is overwritten.
    log: Option<File>,
    logged: BTreeSet<u64>,
    overwritten: BTreeSet<u64>,
}

struct State {
    torn: BTreeMap<RawFd, Torn>,
    /// The blocks that a file's last interval has overwritten. Most are again, so they are logged at once, with one sync.
    foreseen: BTreeMap<PathBuf, BTreeSet<u64>>,
}

static STATE: Mutex<State> = Mutex::new(State { torn: BTreeMap::new(), foreseen: BTreeMap::new() });

fn state() -> MutexGuard<'static, State> {
    STATE.lock().expect("nothing panics under it")
}

/// For a moment at which all files are whole.
pub fn watch() {
    intercept(WRITES, "libhdf5");
    intercept(FLUSHES, "");
}

fn log_of(path: &Path) -> PathBuf {
    let mut name = std::ffi::OsString::from(".");
    name.extend([path.file_name().unwrap_or_default(), ".shoal-undo".as_ref()]);
    path.with_file_name(name)
}

pub fn is_logging() -> bool {
    state().torn.values().any(|file| file.log.is_some())
}

pub fn has_log(path: &Path) -> bool {
    log_of(path).exists()
}

fn write_at(&mut [descriptor, _, bytes, offset, ..]: &mut Arguments) -> Option<isize> {
    as_result(keep(descriptor as RawFd, offset as u64..offset.saturating_add(bytes) as u64))
}

fn truncate(&mut [descriptor, bytes, ..]: &mut Arguments) -> Option<isize> {
    as_result(keep(descriptor as RawFd, bytes as u64..u64::MAX))
}

/// A call whose log cannot be written fails, as if its own file could not.
fn as_result(logged: io::Result<()>) -> Option<isize> {
    logged.err().map(super::calls::fail)
}

unsafe fn flush<const COPY: usize>(&mut [id, scope, ..]: &mut Arguments) -> Option<isize> {
    // SAFETY: it is `H5Fflush`, with the program's arguments.
    let status = seen(|| unsafe {
        std::mem::transmute::<usize, unsafe extern "C" fn(usize, usize) -> c_int>(
            FLUSHES[COPY].real.load(Acquire),
        )(id, scope)
    });
    // SAFETY: the id was good just now.
    let path = (status >= 0)
        .then(|| unsafe { super::formats::hdf5_path(FLUSHES[COPY].real.load(Acquire), id as i64) });
    let flushed = Vec::from_iter(
        state()
            .torn
            .iter()
            .filter(|it| path.as_ref().is_some_and(|path| is_maybe(path, &it.1.path)))
            .map(|it| *it.0),
    );
    as_result(end_logs(|descriptor| flushed.contains(&descriptor))).or(Some(status as isize))
}

/// A name that leads nowhere, since the file or the program has moved, may be that of any file.
fn is_maybe(named: &Path, path: &Path) -> bool {
    named == path || !named.exists()
}

/// Logs what the file has in `range`, as far as that is needed.
fn keep(descriptor: RawFd, range: Range<u64>) -> io::Result<()> {
    let State { torn, foreseen } = &mut *state();
    let file = match torn.entry(descriptor) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => {
            let facts = fstat(borrow(descriptor))?;
            if facts.st_nlink == 0 || format_of(descriptor) != Some("HDF5") {
                return Ok(());
            }
            let path = fs::read_link(format!("/proc/thread-self/fd/{descriptor}"))?;
            entry.insert(Torn { path, bytes: facts.st_size as u64, ..Torn::default() })
        }
    };
    let end = range.end.min(file.bytes);
    let blocks =
        if range.start < end { range.start / UNDO_BLOCK_BYTES..end.div_ceil(UNDO_BLOCK_BYTES) } else { 0..0 };
    file.overwritten.extend(blocks.clone());
    if blocks.clone().all(|block| file.logged.contains(&block)) {
        return Ok(());
    }
    // A model that fills in a dataset goes on from block to block. So each miss logs ahead, as far as it has come.
    let behind = (0..blocks.start).rev().take_while(|block| file.overwritten.contains(block));
    let ahead = behind.take(UNDO_FORESEEN_BLOCKS).count() as u64;
    let wanted = (blocks.start..blocks.end + ahead).chain(foreseen.remove(&file.path).into_iter().flatten());
    file.log(descriptor, wanted)
}

impl Torn {
    fn log(&mut self, descriptor: RawFd, blocks: impl Iterator<Item = u64>) -> io::Result<()> {
        if self.log.is_none() {
            match above_standard(|| File::create(log_of(&self.path))) {
                // The program may write the file, and not its folder.
                Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied => {
                    self.bytes = 0;
                    return Ok(());
                }
                log => self.log = Some(log?),
            }
            sync_path(&self.path.with_file_name(""))?;
        }
        let (mut log, mut record) =
            (self.log.as_ref().expect("it is there"), vec![0; HEAD_BYTES + UNDO_BLOCK_BYTES as usize]);
        for block in blocks.filter(|block| block * UNDO_BLOCK_BYTES < self.bytes) {
            if self.logged.contains(&block) {
                continue;
            }
            let offset = block * UNDO_BLOCK_BYTES;
            let wanted = UNDO_BLOCK_BYTES.min(self.bytes - offset) as usize;
            let count = rustix::io::pread(borrow(descriptor), &mut record[HEAD_BYTES..][..wanted], offset)?;
            let record = &mut record[..HEAD_BYTES + count];
            record[SUM_BYTES..HEAD_BYTES]
                .copy_from_slice([self.bytes, offset, count as u64].map(U64::new).as_bytes());
            let sum = checksum(CrcAlgorithm::Crc32Iscsi, &record[SUM_BYTES..]);
            record[..SUM_BYTES].copy_from_slice(&sum.to_le_bytes());
            log.write_all(record)?;
            self.logged.insert(block);
        }
        log.sync_data()
    }
}

const SUM_BYTES: usize = size_of::<u64>();
const HEAD_BYTES: usize = size_of::<[u64; 4]>();

/// For files that have just been flushed. A log goes only once its file is on the disk.
pub fn end_logs(is_flushed: impl Fn(RawFd) -> bool) -> io::Result<()> {
    let State { torn, foreseen } = &mut *state();
    for descriptor in Vec::from_iter(torn.keys().copied().filter(|&it| is_flushed(it))) {
        let file = torn.remove(&descriptor).expect("it is there");
        if file.log.is_some() {
            fdatasync(borrow(descriptor)).map_err(|cause| cannot_write(&file.path, cause.into()))?;
            forget(&file.path)?;
        }
        if file.overwritten.len() <= UNDO_FORESEEN_BLOCKS {
            foreseen.insert(file.path, file.overwritten);
        }
    }
    Ok(())
}

/// Removes any log of this file, for good.
pub fn forget(path: &Path) -> io::Result<()> {
    match fs::remove_file(log_of(path)) {
        Ok(()) => sync_path(&path.with_file_name("")),
        Err(_) if !has_log(path) => Ok(()),
        Err(cause) => Err(cannot_write(&log_of(path), cause)),
    }
}

/// Applies any log that a killed process has left. Several ranks may do it at once, but none may write the file meanwhile.
pub fn roll_back(path: &Path) -> io::Result<()> {
    let (Ok(log), true) = (File::open(log_of(path)), path.exists()) else { return Ok(()) };
    let (mut log, file, mut length) = (BufReader::new(log), File::options().write(true).open(path)?, None);
    // The last record may be torn. Its block had then not been overwritten.
    while let Some(([bytes, offset], old)) = next_record(&mut log) {
        file.write_all_at(&old, offset)?;
        length = Some(bytes);
    }
    length.map_or(Ok(()), |bytes| file.set_len(bytes))?;
    file.sync_data()?;
    forget(path)
}

fn next_record(log: &mut impl Read) -> Option<([u64; 2], Vec<u8>)> {
    let mut head = <[U64; 4]>::new_zeroed();
    log.read_exact(head.as_mut_bytes()).ok()?;
    let [sum, bytes, offset, count] = head.map(U64::get);
    let mut record = head.as_bytes()[SUM_BYTES..].to_vec();
    log.take(count.min(UNDO_BLOCK_BYTES)).read_to_end(&mut record).ok()?;
    (checksum(CrcAlgorithm::Crc32Iscsi, &record) == sum)
        .then(|| ([bytes, offset], record.split_off(HEAD_BYTES - SUM_BYTES)))
}
