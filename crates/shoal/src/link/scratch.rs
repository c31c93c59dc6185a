//! Files that a model would have removed as it closed them. If a fault ends it first, its keeper removes them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::SystemTime;
use std::{ffi, fs, io};

use super::Record;

const NAME: &str = "scratch";

/// Tells a file from a later one of the same name.
type Identity = (u64, Option<SystemTime>);

/// A file that did not exist when it was noted has no identity, so its name must be one that no other will have.
type Files = Vec<(ffi::OsString, Option<Identity>)>;

fn identity(path: &Path) -> Option<Identity> {
    fs::symlink_metadata(path).ok().map(|about| (about.ino(), about.created().ok()))
}

fn change(edit: impl FnOnce(&mut Files)) -> io::Result<()> {
    static FILES: Mutex<Option<Record<Files>>> = Mutex::new(None);
    if !super::is_kept() {
        return Ok(());
    }
    match &mut *FILES.lock().unwrap_or_else(PoisonError::into_inner) {
        Some(files) => files.change(edit),
        place => place.insert(Record::open(NAME)?).change(edit),
    }
}

/// `path` is absolute.
pub fn note(path: &Path) -> io::Result<()> {
    change(|files| files.push((path.into(), identity(path))))
}

/// For a file that has been closed.
pub fn forget(path: &Path) -> io::Result<()> {
    change(|files| files.retain(|(noted, _)| noted != path))
}

/// For a keeper whose model is dead. All do so before any starts another, and the first to come removes the file.
pub fn remove_all() -> io::Result<()> {
    for (path, noted) in Record::<Files>::open(NAME)?.change(std::mem::take)? {
        let path = PathBuf::from(path);
        if (noted.is_none() || identity(&path) == noted)
            && let Err(cause) = fs::remove_file(&path)
            && cause.kind() != io::ErrorKind::NotFound
            && noted.is_some()
        {
            return Err(io::Error::other(format!("cannot delete {}: {cause}", path.display())));
        }
    }
    Ok(())
}
