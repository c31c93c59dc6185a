//! Getting an HDF5 or NetCDF file back to when it was last whole, after its writer has been killed.
//!
//! HDF5 changes a file in place, and gives the room of a compressed chunk to another before the index on the disk says so. So
//! between two flushes even the old records may be unreadable. Classic NetCDF moves all its records as it ends a definition that
//! has made the header grow. Before either overwrites anything, the old bytes go to an *undo log* beside the file. The log is
//! removed once the file is whole again, and applied by a recovery.
//!
//! A log is a series of records: a checksum, the file's length when it was whole, an offset, a count and that many bytes. The first
//! names the writer's job and pass instead. The writer keeps its log locked.

use std::cell::Cell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, OsStr, c_int};
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, Write};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Acquire;
use std::sync::{Mutex, MutexGuard};

use crc_fast::{CrcAlgorithm, checksum};
use rustix::fs::{Mode, OFlags, fdatasync, fstat, tell};
use shoal_os::descriptor::above_standard;
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use super::changes::sync_path;
use super::formats::{Libraries, format_of};
use super::{hdf5_mark, start};
use crate::interception::{Arguments, Import, imports, intercept, seen};
use crate::limits::{UNDO_BLOCK_BYTES, UNDO_FORESEEN_BLOCKS};
use crate::open_files::{borrow, cannot_write};

/// As the libraries themselves make them. A parallel file is written through MPI, and has no log.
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

/// The calls that may end a definition, and that which begins another. Each is there for two copies of the library.
static DEFINITIONS: &[&Import] = imports! {
    c"nc_enddef" => end_definition::<0>,
    c"nc_enddef" => end_definition::<1>,
    c"nc__enddef" => end_definition::<2>,
    c"nc__enddef" => end_definition::<3>,
    c"nc_close" => end_definition::<4>,
    c"nc_close" => end_definition::<5>,
    c"nc_redef" => begin_definition,
    c"nc_redef" => begin_definition,
};

thread_local! {
    /// It is inside one of the [`DEFINITIONS`].
    static IS_DEFINING: Cell<bool> = const { Cell::new(false) };
    /// The last file of either format that it has written.
    static WRITTEN: Cell<Option<RawFd>> = const { Cell::new(None) };
}

/// The offset of the record that names the writer.
const WRITER: u64 = u64::MAX;

/// A file that has been written since it was last whole.
#[derive(Default)]
struct Torn {
    path: PathBuf,
    /// Its length then.
    bytes: u64,
    is_classic: bool,
    /// It is made when the first old byte is overwritten.
    log: Option<File>,
    logged: BTreeSet<u64>,
    overwritten: BTreeSet<u64>,
}

struct State {
    torn: BTreeMap<RawFd, Torn>,
    /// The blocks that a file's last interval has overwritten. Most are again, so they are logged at once, with one sync.
    foreseen: BTreeMap<PathBuf, BTreeSet<u64>>,
    /// The classic files that have been begun since the last commit, and so have nothing to lose.
    young: BTreeSet<PathBuf>,
    /// NetCDF's ids of the files that are being defined again.
    redefined: BTreeSet<c_int>,
}

static STATE: Mutex<State> = Mutex::new(State {
    torn: BTreeMap::new(),
    foreseen: BTreeMap::new(),
    young: BTreeSet::new(),
    redefined: BTreeSet::new(),
});

fn state() -> MutexGuard<'static, State> {
    STATE.lock().expect("nothing panics under it")
}

/// For a moment at which all files are whole.
pub fn watch() {
    intercept(
        WRITES,
        if Libraries::is_hdf5_linked_in() { "libhdf5 libnetcdf ." } else { "libhdf5 libnetcdf" },
    );
    intercept(DEFINITIONS, "");
    intercept(FLUSHES, "");
}

fn log_of(path: &Path) -> PathBuf {
    let mut name = std::ffi::OsString::from(".");
    name.extend([path.file_name().unwrap_or_default(), ".shoal-undo".as_ref()]);
    path.with_file_name(name)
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

/// Makes the call of an `import` that leaves a file whole. Returns its status, and the file if it has written that.
unsafe fn call(import: &Import, [a, b, c, d, e, _]: Arguments) -> (c_int, Option<RawFd>) {
    type Function = unsafe extern "C" fn(usize, usize, usize, usize, usize) -> c_int;
    WRITTEN.set(None);
    // SAFETY: it gets the program's arguments, and ignores those that it does not have.
    let status =
        seen(|| unsafe { std::mem::transmute::<usize, Function>(import.real.load(Acquire))(a, b, c, d, e) });
    (status, WRITTEN.get())
}

unsafe fn flush<const COPY: usize>(arguments: &mut Arguments) -> Option<isize> {
    // SAFETY: they are those of `H5Fflush`.
    let (status, written) = unsafe { call(FLUSHES[COPY], *arguments) };
    if status < 0 {
        return Some(status as isize);
    }
    // With nothing left to write it is known only by its name, which may be that of files in several folders.
    let flushed = written.or_else(|| {
        // SAFETY: the id was good just now.
        let path =
            unsafe { super::formats::hdf5_path(FLUSHES[COPY].real.load(Acquire), arguments[0] as i64) };
        let state = state();
        let mut namesakes = state.torn.iter().filter(|it| it.1.path.file_name() == path.file_name());
        namesakes
            .next()
            .filter(|it| (it.1.path == path || !path.exists()) && namesakes.next().is_none())
            .map(|it| *it.0)
    });
    as_result(end_logs(|it| Some(it) == flushed)).or(Some(status as isize))
}

fn begin_definition(&mut [id, ..]: &mut Arguments) -> Option<isize> {
    state().redefined.insert(id as c_int);
    None
}

unsafe fn end_definition<const INDEX: usize>(arguments: &mut Arguments) -> Option<isize> {
    state().redefined.take(&(arguments[0] as c_int))?;
    let was_defining = IS_DEFINING.replace(true);
    // SAFETY: they are those of that function.
    let (status, written) = unsafe { call(DEFINITIONS[INDEX], *arguments) };
    IS_DEFINING.set(was_defining);
    let whole = written.filter(|it| state().torn.get(it).is_some_and(|file| file.is_classic));
    Some(end_logs(|it| Some(it) == whole).map_or(libc::EIO, |()| status) as isize)
}

/// Logs what the file has in `range`, as far as that is needed.
fn keep(descriptor: RawFd, range: Range<u64>) -> io::Result<()> {
    let State { torn, foreseen, young, .. } = &mut *state();
    let file = match torn.entry(descriptor) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => {
            let format = format_of(descriptor);
            let is_classic = format != Some("HDF5");
            // NetCDF writes a new file's header first, at its start.
            let is_young = format.is_none() && range.start == 0;
            if is_classic && !is_young && !(IS_DEFINING.get() && format.is_some()) {
                return Ok(());
            }
            let (facts, path) =
                (fstat(borrow(descriptor))?, fs::read_link(format!("/proc/thread-self/fd/{descriptor}"))?);
            if is_young {
                young.insert(path);
                return Ok(());
            }
            if facts.st_nlink == 0 || is_classic && young.contains(&path) {
                return Ok(());
            }
            entry.insert(Torn { path, bytes: facts.st_size as u64, is_classic, ..Torn::default() })
        }
    };
    WRITTEN.set(Some(descriptor));
    let end = range.end.min(file.bytes);
    let blocks =
        if range.start < end { range.start / UNDO_BLOCK_BYTES..end.div_ceil(UNDO_BLOCK_BYTES) } else { 0..0 };
    file.overwritten.extend(blocks.clone());
    if blocks.clone().all(|block| file.logged.contains(&block)) {
        return Ok(());
    }
    if file.is_classic {
        // Records move from the last to the first. Each miss logs twice as far, to save syncs.
        let reach = file.overwritten.len() as u64;
        return file.log(descriptor, blocks.start.saturating_sub(reach)..blocks.end + reach);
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
            match self.create_log() {
                // The program may write the file, and not its folder.
                Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied => {
                    self.bytes = 0;
                    return Ok(());
                }
                log => self.log = Some(log?),
            }
        }
        let (log, mut old) = (self.log.as_ref().expect("it is there"), vec![0; UNDO_BLOCK_BYTES as usize]);
        for block in blocks.filter(|block| block * UNDO_BLOCK_BYTES < self.bytes) {
            if self.logged.contains(&block) {
                continue;
            }
            let offset = block * UNDO_BLOCK_BYTES;
            let wanted = UNDO_BLOCK_BYTES.min(self.bytes - offset) as usize;
            let count = rustix::io::pread(borrow(descriptor), &mut old[..wanted], offset)?;
            add_record(log, self.bytes, offset, &old[..count])?;
            self.logged.insert(block);
        }
        log.sync_data()
    }

    /// It fails if another writer of the file is alive.
    fn create_log(&self) -> io::Result<File> {
        forget(&self.path)?;
        let log = above_standard(|| {
            File::options().write(true).create_new(true).mode(0o600).open(log_of(&self.path))
        })?;
        // Not every file system has locks.
        let _ = log.try_lock();
        add_record(&log, self.bytes, WRITER, [start::job(), start::pass()].map(U64::new).as_bytes())?;
        sync_path(&self.path.with_file_name(""))?;
        Ok(log)
    }
}

fn add_record(mut log: &File, length: u64, offset: u64, old: &[u8]) -> io::Result<()> {
    let mut record = [[0, length, offset, old.len() as u64].map(U64::new).as_bytes(), old].concat();
    let sum = checksum(CrcAlgorithm::Crc32Iscsi, &record[SUM_BYTES..]);
    record[..SUM_BYTES].copy_from_slice(&sum.to_le_bytes());
    log.write_all(&record)
}

const SUM_BYTES: usize = size_of::<u64>();
const HEAD_BYTES: usize = size_of::<[u64; 4]>();

/// For a commit, which has flushed all files.
pub fn end_interval() -> io::Result<()> {
    state().young.clear();
    end_logs(|_| true)
}

/// For files that are whole again. A log goes only once its file is on the disk.
fn end_logs(is_whole: impl Fn(RawFd) -> bool) -> io::Result<()> {
    let State { torn, foreseen, .. } = &mut *state();
    for descriptor in Vec::from_iter(torn.keys().copied().filter(|&it| is_whole(it))) {
        let file = torn.remove(&descriptor).expect("it is there");
        if let Some(log) = file.log {
            fdatasync(borrow(descriptor)).map_err(|cause| cannot_write(&file.path, cause.into()))?;
            // NFS would keep an open file under another name.
            drop(log);
            remove_log(&file.path)?;
        }
        if !file.is_classic && file.overwritten.len() <= UNDO_FORESEEN_BLOCKS {
            foreseen.insert(file.path, file.overwritten);
        }
    }
    Ok(())
}

fn remove_log(path: &Path) -> io::Result<()> {
    match fs::remove_file(log_of(path)) {
        Ok(()) => sync_path(&path.with_file_name("")),
        Err(_) if !log_of(path).exists() => Ok(()),
        Err(cause) => Err(cannot_write(&log_of(path), cause)),
    }
}

/// A log that is found beside a file.
struct Found {
    log: File,
    /// The job and the pass. An earlier release's log has none.
    writer: Option<[u64; 2]>,
    /// Its writer lives. One of an earlier pass of this job has been left out, and is held.
    is_locked: bool,
}

impl Found {
    /// Another user's log could have anything in it, and is not found.
    fn beside(path: &Path) -> Option<Self> {
        let log = above_standard(|| File::open(log_of(path))).ok()?;
        (log.metadata().ok()?.uid() == rustix::process::geteuid().as_raw()).then_some(())?;
        let is_locked = matches!(log.try_lock_shared(), Err(fs::TryLockError::WouldBlock));
        let first = next_record(&mut &log).filter(|([_, offset], _)| *offset == WRITER);
        let writer =
            first.and_then(|(_, ids)| <[U64; 2]>::read_from_bytes(&ids).ok()).map(|it| it.map(U64::get));
        Some(Self { log, writer, is_locked })
    }

    fn is_of(&self, job: u64) -> bool {
        self.writer.is_some_and(|it| it[0] == job)
    }

    /// Several ranks may do it at once, but none may write the file meanwhile.
    fn apply(mut self, path: &Path) -> io::Result<()> {
        self.log.rewind()?;
        let (mut log, file, mut length) =
            (BufReader::new(self.log), File::options().write(true).open(path)?, None);
        // The last record may be torn. Its block had then not been overwritten.
        while let Some(([bytes, offset], old)) = next_record(&mut log) {
            if offset != WRITER {
                file.write_all_at(&old, offset)?;
            }
            length = Some(bytes);
        }
        length.map_or(Ok(()), |bytes| file.set_len(bytes))?;
        file.sync_data()?;
        drop(log);
        remove_log(path)
    }
}

/// For a file that the program has written. A log that a dead writer has left under its name no longer fits it.
pub fn forget(path: &Path) -> io::Result<()> {
    let is_stale = |it: Found| match it.writer {
        Some([job, pass]) if job == start::job() => pass != start::pass(),
        _ => !it.is_locked,
    };
    if Found::beside(path).is_some_and(is_stale) { remove_log(path) } else { Ok(()) }
}

/// For a keeper of the `job`, while none of its models runs, and a file that its run has written.
pub fn mend(path: &Path, job: u64) -> io::Result<()> {
    match Found::beside(path).filter(|_| path.exists()) {
        Some(found) if found.is_locked && !found.is_of(job) => {
            Err(io::Error::other("another job is writing it"))
        }
        Some(found) => found.apply(path),
        None => Ok(()),
    }
    .and_then(|()| hdf5_mark::clear(path))
    .map_err(|cause| cannot_write(path, cause))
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
    let path = &fs::canonicalize(OsStr::from_bytes(path.to_bytes()))?;
    match Found::beside(path) {
        Some(found) if found.writer == Some([start::job(), start::pass()]) => Ok(()),
        Some(found) if found.is_of(start::job()) || !found.is_locked && start::has_resumed() => {
            mend(path, start::job())
        }
        Some(_) => forget(path),
        None if start::is_first_pass() => Ok(()),
        None => mend(path, start::job()),
    }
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
