//! Deleting a file in a way that the others can cancel if the job leaves this rank out.
//!
//! A late `unlink` would hit whichever file had the name by then, and no lock on the old file could prevent it. So a rank makes a
//! hidden folder beside the file, its *trash*, then checks its [lease](Comm::await_lease), and then moves the file into the trash.
//! The others remove a left-out rank's trash before they use a name in that folder. A late move then has nowhere to go, and fails.

use std::os::unix::fs::symlink;
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use shoal::raw::Comm;

use crate::error::{Error, Result};
use crate::lock;

/// A process's threads share its trash, so they take turns.
static TURN: Mutex<()> = Mutex::new(());

/// Removes a file, unless the job has left this member of `comm` out.
pub fn delete(comm: &Comm, path: &Path) -> Result {
    let refused = |cause| Error::of_system(&cause, "delete", path);
    cancel_late_deletions(comm, path)?;
    if fs::symlink_metadata(path).map_err(refused)?.is_dir() {
        return Err(refused(rustix::io::Errno::ISDIR.into()));
    }
    let path = &path::absolute(path).map_err(refused)?;
    let unique_name = format!(".shoal-{:016x}", getrandom::u64().map_err(|cause| refused(cause.into()))?);
    let trash = trash_beside(path, comm, comm.group().process(comm.rank()));
    let [inside, outside] = [trash.join(&unique_name), path.with_file_name(&unique_name)];
    let discard = || {
        fs::rename(path, &inside)?;
        // NFS keeps an entry for a file that is still open, which would leave the trash behind.
        let moved = if fs::rename(&inside, &outside).is_ok() { &outside } else { &inside };
        ignore_absence(fs::remove_file(moved))
    };
    let _turn = lock(&TURN);
    make_trash(&trash).map_err(refused)?;
    let leased = comm.await_lease("deleting a file").map_err(Error::from);
    let deleted = leased.and_then(|()| discard().map_err(refused));
    // One that stays behind harms no data.
    let _ = fs::remove_dir(&trash).or_else(|_| fs::remove_file(&trash));
    deleted
}

/// Makes sure that no rank that is known to be left out can delete `path` from now on, nor the file that it links to.
pub fn cancel_late_deletions(comm: &Comm, path: &Path) -> Result {
    let left_out = comm.await_lapsed_leases();
    if left_out.is_empty() {
        return Ok(());
    }
    let target = path.is_symlink().then(|| fs::canonicalize(path).ok()).flatten();
    let names = [Some(path), target.as_deref()].into_iter().flatten();
    let trashes = names.flat_map(|name| left_out.iter().map(|&process| trash_beside(name, comm, process)));
    for trash in trashes.filter(|trash| fs::symlink_metadata(trash).is_ok()) {
        let remove = || ignore_absence(fs::remove_dir_all(&trash));
        // The first try fails if the late move comes in the middle of it.
        remove().or_else(|_| remove()).map_err(|cause| Error::of_system(&cause, "remove", &trash))?;
    }
    Ok(())
}

fn trash_beside(path: &Path, comm: &Comm, process: usize) -> PathBuf {
    path.with_file_name(format!(".shoal-{:016x}-{process}", comm.job_id()))
}

fn make_trash(trash: &Path) -> io::Result<()> {
    fs::create_dir(trash).or_else(|cause| match cause.kind() {
        // Deleting must work on a full disk. A link takes no block, and a path through it ends with it too.
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => symlink(".", trash),
        _ => Err(cause),
    })
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|cause| if cause.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}
