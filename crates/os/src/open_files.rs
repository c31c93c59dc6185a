//! The files that this process has open, whichever library or language has opened them.

use std::ffi::{OsStr, c_int};
use std::mem::ManuallyDrop;
use std::os::fd::{BorrowedFd, FromRawFd, RawFd};
use std::path::PathBuf;
use std::{fs, io};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};

use crate::exit::with_streams_of;
use crate::fortran_units::Units;

/// A descriptor of a regular file, other than the standard three.
#[derive(PartialEq)]
pub(crate) struct OpenFile {
    pub descriptor: RawFd,
    pub inode: u64,
    path: PathBuf,
    is_deleted: bool,
    /// Its size and the time of its last change.
    version: [i64; 3],
}

fn borrow<'a>(descriptor: RawFd) -> BorrowedFd<'a> {
    // SAFETY: it is only examined and synced. If another thread has closed it or used its number again, that harms nothing.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}

/// It touches none that lies in a folder with the name `spared`, whose disk may be stalled.
pub(crate) fn list(spared: &OsStr) -> io::Result<Vec<OpenFile>> {
    let describe = |entry: fs::DirEntry| {
        let descriptor = entry.file_name().to_str()?.parse().ok().filter(|&it| it > libc::STDERR_FILENO)?;
        let path = fs::read_link(entry.path()).ok()?;
        if !path.is_absolute() || path.iter().any(|name| name == spared) {
            return None;
        }
        let facts = fstat(borrow(descriptor)).ok()?;
        let is_regular = FileType::from_raw_mode(facts.st_mode) == FileType::RegularFile;
        let version = [facts.st_size, facts.st_mtime, facts.st_mtime_nsec as i64];
        is_regular.then_some(OpenFile {
            version,
            descriptor,
            inode: facts.st_ino,
            path,
            is_deleted: facts.st_nlink == 0,
        })
    };
    let entries = fs::read_dir("/proc/thread-self/fd").and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries =
        entries.map_err(|cause| io::Error::other(format!("cannot list the open files: {cause}")))?;
    Ok(entries.into_iter().filter_map(describe).collect())
}

fn check(status: c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The place that each of C's streams and Fortran's units has reached in its file.
pub struct Bookmarks(Vec<(OpenFile, i64)>);

impl Bookmarks {
    /// Notes them.
    pub fn take() -> io::Result<Self> {
        let (units, mut marks) = (Units::find(), Vec::new());
        for file in list(OsStr::new(""))? {
            let mut offset = units.and_then(|units| units.tell(&file));
            with_streams_of(file.descriptor, |stream, _| {
                // SAFETY: the stream is lent.
                offset = Some(unsafe { libc::ftello(stream) });
                Ok(())
            })?;
            marks.extend(offset.filter(|&offset| offset >= 0).map(|offset| (file, offset)));
        }
        Ok(Self(marks))
    }

    /// Goes back to them, in the files that are still open and have only been read. See [`sync_all`] for `spared`.
    pub fn go_back(&self, spared: &OsStr) -> io::Result<()> {
        let (units, files) = (Units::find(), list(spared)?);
        for &(ref file, offset) in self.0.iter().filter(|(file, _)| files.contains(file)) {
            // SAFETY: the stream is lent.
            with_streams_of(file.descriptor, |stream, _| unsafe {
                check(if libc::ftello(stream) == offset {
                    0
                } else {
                    libc::fseeko(stream, offset, libc::SEEK_SET)
                })
            })?;
            if let Some(units) = units.filter(|units| units.tell(file) != Some(offset)) {
                units.seek(file, offset)?;
            }
        }
        Ok(())
    }
}

/// Writes out what C's streams and Fortran's units hold for regular files, and syncs every such file that is open for writing.
/// Those in a folder with the name `spared` are left alone. An error names the file.
pub fn sync_all(spared: &OsStr) -> io::Result<()> {
    let units = Units::find();
    for file in list(spared)?.iter().filter(|file| !file.is_deleted) {
        let descriptor = borrow(file.descriptor);
        if !fcntl_getfl(descriptor).is_ok_and(|flags| flags.intersects(OFlags::WRONLY | OFlags::RDWR)) {
            continue;
        }
        // SAFETY: as in `borrow`, and it is never closed.
        let handle = ManuallyDrop::new(unsafe { fs::File::from_raw_fd(file.descriptor) });
        let sync = |()| match handle.sync_data() {
            // It has been closed meanwhile, or is one of the kernel's own.
            Err(cause) if matches!(cause.raw_os_error(), Some(libc::EBADF | libc::EINVAL)) => Ok(()),
            result => result,
        };
        with_streams_of(file.descriptor, |stream, is_writing| {
            // SAFETY: the stream is lent.
            check(if is_writing { unsafe { libc::fflush(stream) } } else { 0 })
        })
        .and_then(|()| units.map_or(Ok(()), |units| units.flush(file)))
        .and_then(sync)
        .map_err(|cause| io::Error::other(format!("cannot write {}: {cause}", file.path.display())))?;
    }
    Ok(())
}
