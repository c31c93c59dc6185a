//! Files: their handles, their errors, and the calls that open, close and size them.

pub mod access;
pub mod hints;
pub mod unchecked;
pub mod view;

use std::cell::Cell;
use std::ffi::{OsStr, OsString, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use shoal_io::{ErrorKind, Mode};

use self::access::Split;
use self::view::Described;
use crate::abi::*;
use crate::comm::group;
use crate::env::info;
use crate::error::errhandler::{Handled, Slot};
use crate::error::{Error, Result, fail};
use crate::guard::lock;
use crate::handle::Table;
use crate::{argument, comm, guard};

/// ROMIO takes these before a name as a choice of driver, and programs are written for that.
const DRIVER_PREFIXES: [&str; 4] = ["ufs:", "nfs:", "lustre:", "gpfs:"];

/// What an `MPI_File` stands for. Requests and errors share it, so it outlasts `MPI_File_close` for them.
pub struct OpenFile {
    raw: Arc<shoal_io::File>,
    pub handle: File,
    pub errhandler: Slot,
    /// The name as the program gave it.
    name: PathBuf,
    access_mode: c_int,
    view: Mutex<Described>,
    split: Mutex<Option<Split>>,
}

pub static FILES: Table<File, Arc<OpenFile>> = Table::new(ERR_FILE);
static UNCLOSED: Mutex<Vec<Arc<shoal_io::File>>> = Mutex::new(Vec::new());

pub fn get<'call>(file: File) -> Result<&'call Arc<OpenFile>> {
    // SAFETY: by the caller's contract no other thread closes it, and no call keeps the reference.
    unsafe { FILES.get(file) }
}

/// The same for a collective call. Not for `MPI_File_close`, which programs also call after an open that has failed.
fn get_for_collective<'call>(file: File) -> Result<&'call Arc<OpenFile>> {
    get(file).map_err(guard::out_of_step)
}

impl OpenFile {
    /// Passes on the checked arguments of a collective call. If they are invalid, the other ranks' calls fail too.
    fn or_decline<T>(&self, arguments: Result<T>) -> Result<T> {
        if let Err(error) = &arguments {
            self.raw.decline(for_other_ranks(error));
        }
        arguments
    }
}

const CLASSES: [(ErrorKind, c_int); 16] = [
    (ErrorKind::Access, ERR_ACCESS),
    (ErrorKind::AccessMode, ERR_AMODE),
    (ErrorKind::Argument, ERR_ARG),
    (ErrorKind::BadFile, ERR_BAD_FILE),
    (ErrorKind::Conversion, ERR_CONVERSION),
    (ErrorKind::FileExists, ERR_FILE_EXISTS),
    (ErrorKind::FileInUse, ERR_FILE_IN_USE),
    (ErrorKind::Io, ERR_IO),
    (ErrorKind::NoSpace, ERR_NO_SPACE),
    (ErrorKind::NoSuchFile, ERR_NO_SUCH_FILE),
    (ErrorKind::NotSame, ERR_NOT_SAME),
    (ErrorKind::Quota, ERR_QUOTA),
    (ErrorKind::ReadOnly, ERR_READ_ONLY),
    (ErrorKind::Type, ERR_TYPE),
    (ErrorKind::UnsupportedOperation, ERR_UNSUPPORTED_OPERATION),
    (ErrorKind::UnsupportedRepresentation, ERR_UNSUPPORTED_DATAREP),
];

/// NetCDF reads `errno` after an error of such a class, on every rank.
pub fn set_errno(class: c_int) {
    let number = match class {
        ERR_ACCESS => libc::EACCES,
        ERR_FILE_EXISTS => libc::EEXIST,
        ERR_IO => libc::EIO,
        ERR_NO_SPACE => libc::ENOSPC,
        ERR_NO_SUCH_FILE => libc::ENOENT,
        ERR_QUOTA => libc::EDQUOT,
        ERR_READ_ONLY => libc::EROFS,
        _ => return,
    };
    // SAFETY: it is this thread's own.
    unsafe { *libc::__errno_location() = number };
}

impl From<shoal_io::Error> for Error {
    fn from(error: shoal_io::Error) -> Self {
        match error {
            shoal_io::Error::Failure(failure) => failure.into(),
            shoal_io::Error::File(kind, text) => {
                Self::new(CLASSES.iter().find(|pair| pair.0 == kind).map_or(ERR_IO, |pair| pair.1), text)
            }
        }
    }
}

fn for_other_ranks(error: &Error) -> shoal_io::Error {
    let kind = CLASSES.iter().find(|pair| pair.1 == error.class()).map_or(ErrorKind::Argument, |pair| pair.0);
    shoal_io::Error::File(kind, error.text().to_owned())
}

fn path(name: Text) -> Result<PathBuf> {
    let name = name.bytes()?;
    let bare = DRIVER_PREFIXES.iter().find_map(|prefix| name.strip_prefix(prefix.as_bytes()));
    Ok(OsStr::from_bytes(bare.unwrap_or(&name)).into())
}

fn mode(bits: c_int) -> Result<Mode> {
    let options =
        MODE_APPEND | MODE_CREATE | MODE_DELETE_ON_CLOSE | MODE_EXCL | MODE_SEQUENTIAL | MODE_UNIQUE_OPEN;
    if !matches!(bits & !options, MODE_RDONLY | MODE_RDWR | MODE_WRONLY) {
        fail!(ERR_AMODE, "the mode {bits} is not one of MPI_MODE_RDONLY, _RDWR and _WRONLY, with options");
    }
    let has = |any| bits & any != 0;
    Ok(Mode {
        read: !has(MODE_WRONLY),
        write: !has(MODE_RDONLY),
        create: has(MODE_CREATE),
        exclusive: has(MODE_EXCL),
        append: has(MODE_APPEND),
        sequential: has(MODE_SEQUENTIAL),
        delete_on_close: has(MODE_DELETE_ON_CLOSE),
    })
}

/// Checks a size or an offset.
fn unsigned(number: Offset, name: &str) -> Result<u64> {
    u64::try_from(number).or_else(|_| fail!(ERR_ARG, "the {name} {number} is negative"))
}

pub fn file_open(
    comm: Comm,
    name: Text,
    access_mode: c_int,
    info: Info,
    handle: Option<&Cell<File>>,
) -> Result {
    if let Some(handle) = handle {
        handle.set(FILE_NULL);
    }
    guard::check_communicator(comm)?;
    let arguments = path(name).and_then(|path| {
        Ok((path, mode(access_mode)?, hints::read(info)?, argument::present(handle, "fh")?))
    });
    let given = arguments.as_ref().map(|(path, mode, hints, _)| (&**path, *mode, *hints));
    let opened = shoal_io::File::open(comm::get_intra(comm)?, given.map_err(for_other_ranks));
    let (name, .., handle) = arguments?;
    let (raw, errhandler) = (Arc::new(opened?), Slot::new(FILE_NULL.slot()?.get()));
    let (view, split) = (Mutex::new(Described::of_new_file()?), Mutex::default());
    lock(&UNCLOSED).push(raw.clone());
    let make = |handle| Arc::new(OpenFile { raw, handle, errhandler, name, access_mode, view, split });
    handle.set(FILES.insert_named(make)?);
    Ok(())
}

/// The handle is freed even if the call fails.
pub fn file_close(handle: Option<&Cell<File>>) -> Result {
    let handle = argument::present(handle, "fh").map_err(guard::out_of_step)?;
    let file = FILES.remove(handle.get())?;
    handle.set(FILE_NULL);
    if shoal_os::fork::is_child() {
        std::mem::forget(file);
        return Ok(());
    }
    lock(&UNCLOSED).retain(|other| !Arc::ptr_eq(other, &file.raw));
    file.raw.close().map_err(|error| Error::from(error).on_file(file))
}

/// Succeeds if all that this rank has begun to write is durable. After a commit, nothing would write it again.
pub fn check_written() -> Result {
    let files = lock(&UNCLOSED).clone();
    files.iter().try_for_each(|file| file.flush())?;
    unchecked::check()
}

/// The files that the set-up of a resilient loop has left open.
static EARLY: OnceLock<Vec<Weak<shoal_io::File>>> = OnceLock::new();

type Pointers = Vec<(OsString, [Option<u64>; 2])>;

fn last_name(file: &shoal_io::File) -> OsString {
    file.path().file_name().unwrap_or_default().into()
}

/// For the end of a set-up. Its files' pointers go back to where they were at the checkpoint. Only the first call counts.
pub fn restore_pointers(saved: &mut Pointers) -> Result {
    let files = lock(&UNCLOSED).clone();
    if EARLY.set(files.iter().map(Arc::downgrade).collect()).is_ok() {
        for file in files {
            let own = saved.iter().position(|it| it.0 == last_name(&file)).map(|index| saved.remove(index).1);
            file.restore_pointers(own.unwrap_or_default())?;
        }
    }
    Ok(())
}

/// For a commit.
pub fn pointers() -> Pointers {
    let files = EARLY.get().into_iter().flatten().filter_map(Weak::upgrade);
    files.map(|file| (last_name(&file), file.write_pointers())).collect()
}

/// For `MPI_Finalize`. Sees this rank's writes to the files that are still open onto the disk, and returns the first error.
pub fn flush_unclosed() -> Result {
    let files = std::mem::take(&mut *lock(&UNCLOSED));
    let flushed: Vec<_> = files.iter().map(|file| file.flush().and_then(|()| file.check_closing())).collect();
    Ok(flushed.into_iter().collect::<shoal_io::Result>()?)
}

pub fn file_delete(name: Text, hints: Info) -> Result {
    info::check(hints)?;
    let path = path(name)?;
    Ok(shoal_io::delete(comm::get(COMM_SELF)?, &path)?)
}

pub fn file_sync(file: File) -> Result {
    Ok(get_for_collective(file)?.raw.sync()?)
}

pub fn file_get_size(file: File, bytes: &Cell<Offset>) -> Result {
    bytes.set(get(file)?.raw.size()? as Offset);
    Ok(())
}

pub fn file_set_size(file: File, bytes: Offset) -> Result {
    let file = get_for_collective(file)?;
    Ok(file.raw.set_size(file.or_decline(unsigned(bytes, "size"))?)?)
}

pub fn file_preallocate(file: File, bytes: Offset) -> Result {
    let file = get_for_collective(file)?;
    Ok(file.raw.preallocate(file.or_decline(unsigned(bytes, "size"))?)?)
}

pub fn file_get_amode(file: File, access_mode: &Cell<c_int>) -> Result {
    access_mode.set(get(file)?.access_mode);
    Ok(())
}

pub fn file_get_group(file: File, group: &Cell<Group>) -> Result {
    group.set(group::share(get(file)?.raw.comm().group())?);
    Ok(())
}

pub fn file_set_atomicity(file: File, flag: c_int) -> Result {
    Ok(get_for_collective(file)?.raw.set_atomic(flag != 0)?)
}

pub fn file_get_atomicity(file: File, flag: &Cell<c_int>) -> Result {
    flag.set(get(file)?.raw.is_atomic().into());
    Ok(())
}
