//! Getting an HDF5 or NetCDF file back to when it was last whole, after its writer has been killed.
//!
//! HDF5 changes a file in place, and gives the room of a compressed chunk to another before the index on the disk says so. So
//! between two flushes even the old records may be unreadable. Classic NetCDF moves all its records as it ends a definition that
//! has made the header grow. Before either overwrites anything, the old bytes go to an [undo log](super::undo_log) beside the file. The log is
//! removed once the file is whole again, and applied by a recovery.

use std::cell::Cell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Mutex, MutexGuard};

use rustix::fs::{fdatasync, fstat, tell};

use super::formats::{Libraries, format_of};
use super::undo_log;
use crate::interception::{Arguments, Import, imports, intercept, seen};
pub use crate::limits::UNDO_BLOCK_BYTES;
use crate::limits::UNDO_FORESEEN_BLOCKS;
use crate::open_files::{borrow, cannot_write};

/// As the libraries themselves make them. A parallel file is written through MPI, which keeps its log.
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
    c"ncmpi_redef" => |_| {
        IS_REDEFINED.store(true, Release);
        None
    },
};

thread_local! {
    /// It is inside one of the [`DEFINITIONS`].
    static IS_DEFINING: Cell<bool> = const { Cell::new(false) };
    /// The last file of either format that it has written.
    static WRITTEN: Cell<Option<RawFd>> = const { Cell::new(None) };
}

static IS_REDEFINED: AtomicBool = AtomicBool::new(false);
static IS_WATCHED: AtomicBool = AtomicBool::new(false);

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
pub(super) fn watch() {
    IS_WATCHED.store(true, Release);
    intercept(
        WRITES,
        if Libraries::is_hdf5_linked_in() { "libhdf5 libnetcdf ." } else { "libhdf5 libnetcdf" },
    );
    intercept(DEFINITIONS, "");
    intercept(FLUSHES, "");
}

/// Whether the steps of a resilient loop have begun.
pub fn is_watched() -> bool {
    IS_WATCHED.load(Acquire)
}

/// Whether PnetCDF may have moved a file's records since the last commit.
pub fn is_redefined() -> bool {
    IS_REDEFINED.load(Acquire)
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
        let file = borrow(descriptor);
        if self.log.is_none() {
            undo_log::forget(&self.path)?;
            // It fails if another writer of the file is alive.
            self.log = undo_log::open(&self.path, file, self.bytes, false)?;
        }
        let Some(log) = &self.log else {
            self.bytes = 0;
            return Ok(());
        };
        for block in blocks.filter(|block| block * UNDO_BLOCK_BYTES < self.bytes) {
            if !self.logged.contains(&block) {
                let offset = block * UNDO_BLOCK_BYTES;
                undo_log::add(log, self.bytes, offset, &undo_log::block_of(file, self.bytes, offset)?)?;
                self.logged.insert(block);
            }
        }
        log.sync_data()
    }
}

/// For a commit, which has flushed all files.
pub(super) fn end_interval() -> io::Result<()> {
    IS_REDEFINED.store(false, Release);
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
            undo_log::remove(&file.path)?;
        }
        if !file.is_classic && file.overwritten.len() <= UNDO_FORESEEN_BLOCKS {
            foreseen.insert(file.path, file.overwritten);
        }
    }
    Ok(())
}
