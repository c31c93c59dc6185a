//! The files that this process has open, whichever library or language has opened them.

use std::ffi::{OsStr, c_int};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, fstat};
use rustix::io::Errno;

use crate::descriptor::above_standard;
use crate::exit::with_streams_of;

unsafe extern "C" {
    fn __fpurge(stream: *mut libc::FILE);
}

/// A descriptor, and its file.
#[derive(Clone)]
pub(crate) struct OpenFile {
    pub descriptor: RawFd,
    pub device: u64,
    pub inode: u64,
    pub path: PathBuf,
    is_deleted: bool,
    pub bytes: i64,
    /// In seconds and nanoseconds.
    pub changed_at: [i64; 2],
}

impl OpenFile {
    /// Whether it is open for writing, and has a name.
    pub fn is_output(&self) -> bool {
        !self.is_deleted && self.is_writable()
    }

    pub fn is_writable(&self) -> bool {
        is_writable(self.descriptor)
    }
}

fn is_writable(descriptor: RawFd) -> bool {
    fcntl_getfl(borrow(descriptor)).is_ok_and(|flags| flags.intersects(OFlags::WRONLY | OFlags::RDWR))
}

pub(crate) fn cannot_write(path: &Path, cause: io::Error) -> io::Error {
    io::Error::other(format!("cannot write {}: {cause}", path.display()))
}

pub(crate) fn borrow<'a>(descriptor: RawFd) -> BorrowedFd<'a> {
    // SAFETY: it is only examined and synced. If another thread has closed it or used its number again, that harms nothing.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}

/// The descriptors of regular files and of `/dev/null`, but for the standard three.
/// It touches none that lies in a folder with the name `spared`, whose disk may be stalled.
pub(crate) fn list(spared: &OsStr) -> io::Result<Vec<OpenFile>> {
    list_from(libc::STDERR_FILENO + 1, true, spared)
}

/// Those that are open for writing and have a name, the standard three included.
pub(crate) fn outputs(spared: &OsStr) -> io::Result<impl Iterator<Item = OpenFile>> {
    Ok(list_regular(spared)?.into_iter().filter(OpenFile::is_output))
}

pub(crate) fn list_regular(spared: &OsStr) -> io::Result<Vec<OpenFile>> {
    list_from(libc::STDIN_FILENO, false, spared)
}

fn list_from(first: RawFd, with_null: bool, spared: &OsStr) -> io::Result<Vec<OpenFile>> {
    let describe = |entry: fs::DirEntry| {
        let descriptor = entry.file_name().to_str()?.parse().ok().filter(|&it| it >= first)?;
        let path = fs::read_link(entry.path()).ok()?;
        if !path.is_absolute() || path.iter().any(|name| name == spared) {
            return None;
        }
        let facts = match fstat(borrow(descriptor)) {
            Ok(facts) => facts,
            Err(cause) if cause == Errno::BADF || !is_writable(descriptor) => return None,
            // Its file system has failed.
            Err(cause) => return Some(Err(cannot_write(&path, cause.into()))),
        };
        let kind = FileType::from_raw_mode(facts.st_mode);
        let is_null = kind == FileType::CharacterDevice && path == Path::new("/dev/null");
        (kind == FileType::RegularFile || with_null && is_null).then_some(Ok(OpenFile {
            bytes: facts.st_size,
            changed_at: [facts.st_mtime, facts.st_mtime_nsec as i64],
            descriptor,
            device: facts.st_dev,
            inode: facts.st_ino,
            path,
            is_deleted: facts.st_nlink == 0,
        }))
    };
    let entries = fs::read_dir("/proc/thread-self/fd").and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries =
        entries.map_err(|cause| io::Error::other(format!("cannot list the open files: {cause}")))?;
    entries.into_iter().filter_map(describe).collect()
}

pub(crate) fn check(status: c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Keeps what any language has buffered from reaching the regular files that are open now: each further use of them fails.
/// The standard streams stay usable for last words, and only lose what C holds. See [`sync_all`](crate::files::sync_all) for `spared`.
pub fn disconnect_all(spared: &OsStr) -> io::Result<()> {
    let dead_end =
        above_standard(|| rustix::fs::open(c"/dev/null", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()))?;
    let disconnect = |file: OpenFile| {
        if file.descriptor > libc::STDERR_FILENO {
            return redirect(file.descriptor, dead_end.as_fd());
        }
        with_streams_of(file.descriptor, |stream, _| {
            // SAFETY: the stream is lent.
            unsafe { __fpurge(stream) };
            Ok(())
        })
    };
    // One that fails must not spare the rest.
    outputs(spared)?.map(disconnect).fold(Ok(()), Result::and)
}

/// Makes a descriptor of the program's stand for the same as `target`.
pub(crate) fn redirect(descriptor: RawFd, target: BorrowedFd) -> io::Result<()> {
    // SAFETY: the number stays open, so its owner may still use and close it.
    check(unsafe { libc::dup3(target.as_raw_fd(), descriptor, libc::O_CLOEXEC) }.min(0))
}
