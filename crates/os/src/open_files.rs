//! The files that this process has open, whichever library or language has opened them.

use std::ffi::{OsStr, c_int};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};
use rustix::io::Errno;

use crate::exit::{descriptors_with_output, with_streams_of, with_unwritten_streams_of};
use crate::fortran_units::Units;

unsafe extern "C" {}

/// A descriptor, and its file.
#[derive(Clone)]
pub(crate) struct OpenFile {
    pub descriptor: RawFd,
    pub inode: u64,
    pub path: PathBuf,
    is_deleted: bool,
    pub bytes: i64,
    /// In seconds and nanoseconds.
    pub changed_at: [i64; 2],
}

impl OpenFile {
    pub fn is_writable(&self) -> bool {
        is_writable(self.descriptor)
    }
}

fn is_writable(descriptor: RawFd) -> bool {
    fcntl_getfl(borrow(descriptor)).is_ok_and(|flags| flags.intersects(OFlags::WRONLY | OFlags::RDWR))
}

fn cannot_write(path: &Path, cause: io::Error) -> io::Error {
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
fn outputs(spared: &OsStr) -> io::Result<impl Iterator<Item = OpenFile>> {
    Ok(list_regular(spared)?.into_iter().filter(|file| !file.is_deleted && file.is_writable()))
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

/// Writes out what C's streams and Fortran's units hold, and syncs every regular file that is open for writing.
/// Those in a folder with the name `spared` are left alone. An error names the file.
pub fn sync_all(spared: &OsStr) -> io::Result<()> {
    // The files whose names the last call has seen to.
    static NAMED: Mutex<Vec<(u64, PathBuf)>> = Mutex::new(Vec::new());
    let (units, mut named) = (Units::find(), NAMED.lock().expect("nothing panics under it"));
    let named_before = std::mem::take(&mut *named);
    for file in outputs(spared)? {
        // SAFETY: as in `borrow`, and it is never closed.
        let handle = ManuallyDrop::new(unsafe { fs::File::from_raw_fd(file.descriptor) });
        let name = (file.inode, file.path.clone());
        with_streams_of(file.descriptor, |stream, is_writing| {
            write_out(stream, is_writing)?;
            // SAFETY: the stream is lent. glibc drops a buffer that it could not write, so the flush says nothing of that.
            if unsafe { libc::ferror(stream) } != 0 {
                return Err(io::Error::other(
                    "its stream has had an error; call clearerr once that is handled",
                ));
            }
            Ok(())
        })
        .and_then(|()| units.as_ref().map_or(Ok(()), |units| units.flush(&file)))
        .and_then(|()| unless_pointless(handle.sync_data()))
        .and_then(|()| if named_before.contains(&name) { Ok(()) } else { sync_name(&file) })
        .map_err(|cause| cannot_write(&file.path, cause))?;
        named.push(name);
    }
    // What is left goes to pipes and the like, for which Fortran keeps nothing back.
    descriptors_with_output().into_iter().try_for_each(|descriptor| {
        // A reader that has gone is for the program to judge, as if its own flush had met that.
        let has_gone =
            |cause: &io::Error| matches!(cause.raw_os_error(), Some(libc::EPIPE | libc::ECONNRESET));
        with_unwritten_streams_of(descriptor, write_out)
            .or_else(|cause| if has_gone(&cause) { Ok(()) } else { Err(cause) })
            .map_err(|cause| cannot_write(format!("descriptor {descriptor}").as_ref(), cause))
    })
}

fn write_out(stream: *mut libc::FILE, is_writing: bool) -> io::Result<()> {
    // SAFETY: `with_streams_of` has lent the stream.
    check(if is_writing { unsafe { libc::fflush(stream) } } else { 0 })
}

/// Makes a descriptor of the program's stand for the same as `target`.
pub(crate) fn redirect(descriptor: RawFd, target: BorrowedFd) -> io::Result<()> {
    // SAFETY: the number stays open, so its owner may still use and close it.
    check(unsafe { libc::dup3(target.as_raw_fd(), descriptor, libc::O_CLOEXEC) }.min(0))
}

fn sync_name(file: &OpenFile) -> io::Result<()> {
    unless_pointless(match fs::File::open(file.path.with_file_name("")) {
        Ok(folder) => folder.sync_all(),
        // A folder may allow writing but not reading.
        Err(_) => rustix::fs::syncfs(borrow(file.descriptor)).map_err(Into::into),
    })
}

/// Passes a sync of a descriptor that has been closed meanwhile, or of one of the kernel's own files.
fn unless_pointless(synced: io::Result<()>) -> io::Result<()> {
    synced.or_else(|cause| {
        if matches!(cause.raw_os_error(), Some(libc::EBADF | libc::EINVAL)) { Ok(()) } else { Err(cause) }
    })
}
