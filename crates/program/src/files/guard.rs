//! Helping a set-up that runs again to succeed, while the run's files are in the [store](super::store). Every call is real. One
//! that needs the old file gets that, but only for reading until the first protect.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, RawFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use libc::{O_ACCMODE, O_CREAT, O_RDONLY, O_RDWR, O_WRONLY};
use rustix::fs::{OFlags, fcntl_getfl};

use super::changes::Change;
use super::setup::{format_at, refuse};
use super::stamp::Stamp;
use super::store::{Part, Root, is_of_a_store, is_same};
use super::{give_up, start};
use crate::interception::{Import, imports, intercept, release};
use crate::limits::COPIED_FILE_BYTES;
use crate::open_files::{borrow, cannot_write};

static IS_IN_SET_UP: AtomicBool = AtomicBool::new(true);

/// Flags that mean nothing for a regular file. They mark a descriptor that is to be written later, and its copies.
const HELD_BACK: c_int = libc::O_NONBLOCK | libc::O_ASYNC;

/// These fail for a descriptor that cannot be written, though all but the last few write nothing.
static DEMANDS: &[&Import] = imports! {
    c"fdopen" => |&mut [descriptor, ..]| allow_writing(descriptor),
    c"lockf" => |&mut [descriptor, ..]| allow_writing(descriptor),
    c"lockf64" => |&mut [descriptor, ..]| allow_writing(descriptor),
    c"fcntl" => lock,
    c"fcntl64" => lock,
    c"mmap" => map,
    c"mmap64" => map,
    c"write" => refuse_writing,
    c"pwrite" => refuse_writing,
    c"pwrite64" => refuse_writing,
};

/// A hold on a root, and the files that this process has added to it.
type Added = (Option<File>, Vec<PathBuf>);

pub(super) static ADDED: Mutex<BTreeMap<Root, Added>> = Mutex::new(BTreeMap::new());

/// The names that the set-up has given to kept files, with those files' own.
pub(super) static ALIASES: Mutex<BTreeMap<PathBuf, PathBuf>> = Mutex::new(BTreeMap::new());

pub fn watch() {
    if start::get().is_guarded() {
        intercept(DEMANDS, "");
    }
}

pub fn is_in_set_up() -> bool {
    IS_IN_SET_UP.load(Relaxed)
}

pub fn is_on() -> bool {
    is_in_set_up() && start::get().is_guarded()
}

pub fn end() {
    IS_IN_SET_UP.store(false, Relaxed);
    release(DEMANDS);
}

/// The flags with which a kept file is opened in place of `flags`. HDF5 marks a file as it opens it.
pub fn flags_for(kept: &Path, flags: c_int) -> c_int {
    let is_harmless = flags & O_ACCMODE == O_RDONLY || format_at(kept) == Some("HDF5");
    if is_harmless { flags & !O_CREAT } else { flags & !(O_CREAT | O_ACCMODE) | HELD_BACK }
}

pub fn is_held_back(descriptor: RawFd) -> bool {
    fcntl_getfl(borrow(descriptor)).is_ok_and(|it| it.bits() as c_int & (HELD_BACK | O_ACCMODE) == HELD_BACK)
}

/// The flags that the program has asked for.
pub fn wanted_flags(descriptor: RawFd) -> io::Result<c_int> {
    let flags = fcntl_getfl(borrow(descriptor))?.bits() as c_int;
    Ok(if is_held_back(descriptor) { flags & !HELD_BACK | O_RDWR } else { flags })
}

/// Gives a descriptor's number to the file at `path`.
pub fn open_on(descriptor: RawFd, path: &Path, flags: c_int) -> io::Result<()> {
    let flags = OFlags::from_bits_retain(flags as u32) | OFlags::CLOEXEC;
    let new =
        shoal_os::descriptor::above_standard(|| rustix::fs::open(path, flags, rustix::fs::Mode::empty()))?;
    if let Ok(place) = rustix::fs::tell(borrow(descriptor)) {
        rustix::fs::seek(&new, rustix::fs::SeekFrom::Start(place))?;
    }
    shoal_os::descriptor::replace(borrow(descriptor), new.as_fd())
}

fn allow_writing(descriptor: usize) -> Option<isize> {
    let descriptor = descriptor as RawFd;
    if descriptor >= 0 && is_held_back(descriptor) {
        let path = PathBuf::from(format!("/proc/thread-self/fd/{descriptor}"));
        open_on(descriptor, path.is_file().then_some(&path)?, wanted_flags(descriptor).ok()?).ok()?;
    }
    None
}

/// The kernel's `EBADF` would not say why.
fn refuse_writing(&mut [descriptor, ..]: &mut [usize; 6]) -> Option<isize> {
    (descriptor as RawFd >= 0 && is_held_back(descriptor as RawFd)).then_some(())?;
    let path = fs::read_link(format!("/proc/thread-self/fd/{}", descriptor as RawFd))
        .ok()
        .filter(|it| it.is_file())?;
    give_up(refuse(&start::get().store.first_name(&path).unwrap_or(path), super::deeds::EDITED))
}

fn lock(&mut [descriptor, command, ..]: &mut [usize; 6]) -> Option<isize> {
    let commands = [libc::F_SETLK, libc::F_SETLKW, libc::F_OFD_SETLK, libc::F_OFD_SETLKW];
    allow_writing(commands.contains(&(command as c_int)).then_some(descriptor)?)
}

fn map(&mut [_, _, access, flags, descriptor, _]: &mut [usize; 6]) -> Option<isize> {
    let may_write = access as c_int & libc::PROT_WRITE != 0 && flags as c_int & libc::MAP_SHARED != 0;
    allow_writing(may_write.then_some(descriptor)?)
}

/// For an `open` of the set-up. With `Some`, it is to have that file instead, and [other flags](flags_for).
pub fn before_opening(path: &Path, flags: c_int) -> Option<PathBuf> {
    let change = Change::of_open(flags);
    if start::get().is_blind && change == Change::Empty && Stamp::of(path).bytes > 0 {
        keep_if_old(path);
    }
    let (part, kept) = start::get().store.find(path)?;
    let is_real = is_same(&kept, path);
    if !is_real && path.exists() || part <= Part::Missed || change == Change::Claim {
        return None;
    }
    let is_small = Stamp::of(&kept).bytes <= COPIED_FILE_BYTES;
    let is_anew = change == Change::Empty
        || change == Change::Append && (flags & O_ACCMODE == O_WRONLY || part != Part::Linked)
        || change == Change::Create && matches!(part, Part::Begun | Part::Extended);
    // HDF5 also looks at the name of a file that it has opened.
    let is_real =
        is_real || !is_anew && format_at(&kept) == Some("HDF5") && fs::hard_link(&kept, path).is_ok();
    if !is_anew {
        return (change != Change::Read || !is_real).then(|| if is_real { path.into() } else { kept });
    }
    // It gets a new file, like any other process that looks.
    if is_real {
        let _ = fs::remove_file(path);
    }
    let is_read =
        part == Part::Extended && change != Change::Empty && flags & O_ACCMODE == O_RDWR && is_small;
    // A private file stays so.
    let mode = kept.metadata().ok()?.mode() & 0o666 | 0o600;
    let mut new = File::options().write(true).create_new(true).mode(mode).open(path).ok()?;
    if is_read {
        io::copy(&mut File::open(kept).ok()?, &mut new)
            .unwrap_or_else(|cause| give_up(cannot_write(path, cause)));
    }
    None
}

/// For a set-up that cuts a file to some length other than 0, by its name.
pub fn before_cutting(path: &Path) {
    if start::get().store.kept(path).is_some_and(|it| is_same(&it, path)) {
        give_up(refuse(path, super::deeds::EDITED));
    }
}

/// A file that the steps have written since the last commit is on no list.
pub fn before_removing(path: &Path) {
    let start = start::get();
    if is_of_a_store(path) && path.parent().is_some_and(is_of_a_store) {
        give_up(refuse(
            path,
            "the set-up clears the folder in which the run's files wait; put them in a folder below it",
        ));
    }
    // The set-up may have opened the file, and may insist on taking its name.
    if let Some((_, kept)) = start.store.find(path).filter(|it| it.0 > Part::Missed) {
        let _ = fs::hard_link(kept, path);
    }
    if start.is_blind || start.has_checkpoint && start.has_stepped {
        keep_if_old(path);
    }
}

/// An earlier set-up may have made the same move, so that `to` is all that is left of an older run.
pub fn before_renaming(from: &Path, to: &Path) {
    before_removing(from);
    let start = start::get();
    let is_kept = start.store.kept(from).is_some_and(|it| is_same(&it, from));
    let was_cut_short =
        start.is_repeated && !start.has_stepped && Stamp::of(to).changed_ns >= start.job_began_ns;
    if is_kept {
        ALIASES.lock().expect("nothing panics under it").insert(to.into(), from.into());
    }
    if is_kept || was_cut_short || start.is_blind || start.has_checkpoint && start.has_stepped {
        keep_if_old(to);
    }
}

fn keep_if_old(path: &Path) {
    let start = start::get();
    let is_old =
        path.symlink_metadata().is_ok_and(|it| it.is_file()) && Stamp::of(path).changed_ns < start.began_ns;
    if !is_old || is_of_a_store(path) || start.store.find(path).is_some() {
        return;
    }
    let keep = || {
        let Some(root) = start.store.admit(path, true)? else { return Ok(()) };
        let mut added = ADDED.lock().expect("nothing panics under it");
        if !added.contains_key(&root) {
            root.put_in_force([])?;
        }
        if start.is_blind && root.find(path).is_none() {
            return Err(io::Error::other(super::setup::UNLISTED));
        }
        added.entry(root).or_insert_with_key(|it| (it.hold(), Vec::new())).1.push(path.into());
        Ok(())
    };
    keep().unwrap_or_else(|cause| give_up(refuse(path, &io::Error::to_string(&cause))));
}
