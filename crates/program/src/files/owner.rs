//! A job that is to resume, but has been given the wrong directory, finds what the first job of a chain finds: nothing. Only its
//! output shows the difference. So a file that a set-up begins and the steps write gets an extended attribute, if it can have
//! one, which says where its checkpoints are.

use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::{XattrFlags, getxattr, setxattr};

use super::calls::resolve;
use super::changes::Change;
use super::manifest::HOME;
use super::start;
use super::store::is_same;

/// It has the file's own path, a zero, and the directory. A copy of the file then belongs to nobody.
const ATTRIBUTE: &CStr = c"user.shoal.checkpoints";

pub(super) fn mark(path: &Path) {
    if let Some(disk) = &start::get().store.disk {
        let value = [path.as_os_str().as_bytes(), disk.as_bytes()].join(&0);
        let _ = setxattr(path, ATTRIBUTE, &value, XattrFlags::empty());
    }
}

/// For a call of the set-up, in a job that has found nothing to resume. It allocates only for a marked file.
pub(super) fn check_free(path: &CStr, change: Change) -> io::Result<()> {
    if !matches!(change, Change::Create | Change::Empty | Change::Remove | Change::MoveHere) {
        return Ok(());
    }
    let mut value = [0; libc::PATH_MAX as usize];
    let length = getxattr(path, ATTRIBUTE, &mut value[..]).unwrap_or(0);
    let mut parts = value[..length].split(|&byte| byte == 0).map(|it| Path::new(OsStr::from_bytes(it)));
    let (Some(file), Some(theirs), Some(ours)) = (parts.next(), parts.next(), &start::get().store.disk)
    else {
        return Ok(());
    };
    // A run that has finished has nothing to resume.
    let is_run = |entry: fs::DirEntry| {
        let name = entry.file_name();
        !name.as_bytes().starts_with(b".") && !name.as_bytes().starts_with(b"finished-")
    };
    let has_runs = fs::read_dir(theirs).into_iter().flatten().flatten().any(is_run);
    // To remove a link to the file does no harm. Fortran opens another run's output, for input, as if to create it.
    let is_at_risk = resolve(OsStr::from_bytes(path.to_bytes()).as_ref(), change.is_write())
        .is_some_and(|it| it == file && (change != Change::Create || it.starts_with(&*HOME)));
    if has_runs && is_at_risk && !is_same(theirs, ours.as_ref()) {
        return Err(io::Error::other(format!(
            "{} has no checkpoint, and the set-up would overwrite {}, whose checkpoints are in {}; \
             set SHOAL_CHECKPOINT_DIR to that, or SHOAL_RESUME=off to start afresh",
            ours.display(),
            file.display(),
            theirs.display()
        )));
    }
    Ok(())
}
