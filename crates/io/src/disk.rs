//! One rank's descriptor of a file. Every transfer is whole or an error, and every error names the file.

use std::fs::{self, Metadata};
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::fs::{FallocateFlags, OFlags};
use shoal::raw::Comm;
use shoal_os::descriptor::{Checked, above_standard};
use shoal_os::{MappedFile, Region};

use crate::error::{Error, Result, fail};
use crate::fence::{Counters, Fence};
use crate::file_system::FileSystem;
use crate::lock;

/// How a file is opened.
#[derive(Clone, Copy, Debug, Default, Hash)]
#[expect(missing_docs, reason = "each is one of MPI's modes")]
pub struct Mode {
    pub read: bool,
    pub write: bool,
    pub create: bool,
    pub exclusive: bool,
    pub append: bool,
    pub sequential: bool,
    pub delete_on_close: bool,
}

pub struct Disk {
    file: Checked<fs::File>,
    /// Absolute, since the program may change its directory.
    pub path: PathBuf,
    pub file_system: FileSystem,
    /// Whether this rank has changed the file since its last sync.
    is_dirty: AtomicBool,
    /// Whether this rank may have made the file's name, and has yet to sync the directory.
    is_new: AtomicBool,
    /// The kernel reports a lost write once, and then calls its pages clean. So a failed sync fails all later ones.
    last_sync: Mutex<Result>,
    fencing: Counters,
}

impl Disk {
    pub fn open(path: &Path, mode: Mode, permissions: u32) -> Result<Self> {
        let mut flags = match mode {
            Mode { read: true, write: true, sequential: false, .. } => OFlags::RDWR,
            Mode { read: false, write: true, .. } => OFlags::WRONLY,
            Mode { read: true, write: false, create: false, exclusive: false, .. } => OFlags::RDONLY,
            _ => fail!(AccessMode, "the modes for {} contradict each other", path.display()),
        };
        flags.set(OFlags::CREATE, mode.create);
        flags.set(OFlags::EXCL, mode.create && mode.exclusive);
        let open = || {
            let open = || rustix::fs::open(path, flags | OFlags::CLOEXEC, permissions.into());
            let file = fs::File::from(above_standard(|| rustix::io::retry_on_intr(open))?);
            if file.metadata()?.is_dir() {
                return Err(rustix::io::Errno::ISDIR.into());
            }
            let [is_dirty, is_new] = [mode.create; 2].map(AtomicBool::new);
            let (path, file_system) = (path::absolute(path)?, FileSystem::of(&file)?);
            let (file, fencing) = (Checked::keeping_locks(file), Counters::new()?);
            Ok(Self { file, path, file_system, is_dirty, is_new, last_sync: Mutex::new(Ok(())), fencing })
        };
        open().map_err(|cause| Error::of_system(&cause, "open", path))
    }

    pub fn fence<'a>(&'a self, comm: &'a Comm) -> Fence<'a> {
        Fence { comm, file: self.descriptor(), path: &self.path, counters: &self.fencing }
    }

    /// Only for locks.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.file.unchecked()
    }

    pub fn metadata(&self) -> Result<Metadata> {
        self.named("measure", self.file()?.metadata())
    }

    /// Writes all of a dense region.
    pub fn write(&self, offset: u64, data: &Region) -> Result {
        let write = |done| data.write_to_file(self.file.get()?, offset + done as u64, done);
        let written = repeat(data.len(), write);
        self.is_dirty.store(true, SeqCst);
        match self.named("write", written)? {
            bytes if bytes < data.len() => self.named("write", Err(io::ErrorKind::WriteZero.into())),
            _ => Ok(()),
        }
    }

    /// Has `write` change a stretch of the file through a mapping. Returns false if it cannot be mapped, or if `write` does.
    /// Only a local file is mapped, since any other file system writes whole pages back, holes and all.
    pub fn write_mapped(
        &self,
        offsets: Range<u64>,
        write: impl FnOnce(&MappedFile) -> Result<bool>,
    ) -> Result<bool> {
        if !matches!(self.file_system, FileSystem::Local(_)) || !self.metadata()?.is_file() {
            return Ok(false);
        }
        // The program may have opened it only for writing.
        let link = format!("/proc/self/fd/{}", self.file()?.as_raw_fd());
        let reopened = above_standard(|| fs::File::options().read(true).write(true).open(link));
        let Ok(mapped) = reopened.and_then(|file| MappedFile::new(file, offsets)) else { return Ok(false) };
        let written = write(&mapped);
        self.is_dirty.store(true, SeqCst);
        written
    }

    /// Fills a dense region, or as much of it as lies before the end of the file. Returns the bytes read.
    pub fn read(&self, offset: u64, space: &Region) -> Result<usize> {
        let read = |done| space.read_from_file(self.file.get()?, offset + done as u64, done);
        self.named("read", repeat(space.len(), read))
    }

    pub fn set_size(&self, bytes: u64) -> Result {
        self.is_dirty.store(true, SeqCst);
        self.named("resize", self.file()?.set_len(bytes))
    }

    pub fn preallocate(&self, bytes: u64) -> Result {
        if bytes == 0 {
            return Ok(());
        }
        self.is_dirty.store(true, SeqCst);
        let file = self.file()?;
        let allocate = || rustix::fs::fallocate(file, FallocateFlags::empty(), 0, bytes);
        self.named("allocate space for", rustix::io::retry_on_intr(allocate).map_err(Into::into))
    }

    /// Makes this rank's changes survive a loss of power.
    pub fn sync(&self) -> Result {
        let mut last_sync = lock(&self.last_sync);
        if last_sync.is_ok() && self.is_dirty.swap(false, SeqCst) {
            *last_sync = self.named("sync", self.file.get().and_then(sync).and_then(|()| self.sync_name()));
        }
        last_sync.clone()
    }

    fn sync_name(&self) -> io::Result<()> {
        let Some(directory) = self.path.parent().filter(|_| self.is_new.swap(false, SeqCst)) else {
            return Ok(());
        };
        match fs::File::open(directory) {
            Ok(directory) => sync(&directory),
            // The directory has been moved, or may be written but not read.
            Err(_) => Ok(rustix::fs::syncfs(self.file.get()?)?),
        }
    }

    fn file(&self) -> Result<&fs::File> {
        self.named("use", self.file.get())
    }

    fn named<T>(&self, verb: &str, result: io::Result<T>) -> Result<T> {
        result.map_err(|cause| Error::of_system(&cause, verb, &self.path))
    }
}

/// A device such as /dev/null has nothing to sync, and says so with `EINVAL`.
fn sync(file: &fs::File) -> io::Result<()> {
    file.sync_all()
        .or_else(|cause| if cause.kind() == io::ErrorKind::InvalidInput { Ok(()) } else { Err(cause) })
}

/// Calls `transfer` with the bytes done so far, until that is all of them or it moves none.
fn repeat(bytes: usize, transfer: impl Fn(usize) -> io::Result<usize>) -> io::Result<usize> {
    let mut done = 0;
    while done < bytes {
        match transfer(done) {
            Ok(0) => break,
            Ok(moved) => done += moved,
            Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
            Err(cause) => return Err(cause),
        }
    }
    Ok(done)
}
