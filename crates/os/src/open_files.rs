//! The files that this process has open, whichever library or language has opened them.

use std::ffi::OsStr;
use std::mem::ManuallyDrop;
use std::os::fd::{BorrowedFd, FromRawFd, RawFd};
use std::path::PathBuf;
use std::{fs, io};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};

use crate::fortran_units::Units;

/// A descriptor of a regular file, other than the standard three.
pub(crate) struct OpenFile {
    pub descriptor: RawFd,
    pub inode: u64,
    path: PathBuf,
    is_deleted: bool,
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
        is_regular.then_some(OpenFile {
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
        crate::exit::flush_streams_of(file.descriptor)
            .and_then(|()| units.map_or(Ok(()), |units| units.flush(file)))
            .and_then(sync)
            .map_err(|cause| io::Error::other(format!("cannot write {}: {cause}", file.path.display())))?;
    }
    Ok(())
}
