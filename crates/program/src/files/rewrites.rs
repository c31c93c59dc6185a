//! A model that empties a series after its protects may write all of it again, or may lose it. The next commit tells which.

use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::{fs, io};

use super::changes::{Change, sync_path};
use super::manifest::{Manifest, path_of, read_end};
use super::setup::{format_at, refuse};
use super::stamp::Stamp;
use super::store::{identity, with_suffix};
use crate::open_files::cannot_write;

/// One that the checkpoint has, and that this pass has yet to open or has emptied.
struct Series {
    path: PathBuf,
    identity: Option<(u64, u64)>,
    /// As the steps began.
    stamp: Stamp,
    committed_bytes: u64,
    is_copied: bool,
}

static ALL: Mutex<Vec<Series>> = Mutex::new(Vec::new());

fn all() -> MutexGuard<'static, Vec<Series>> {
    ALL.lock().expect("nothing panics under it")
}

impl Series {
    fn copy(&self) -> PathBuf {
        with_suffix(&self.path, ".before-recovery")
    }

    fn save(&mut self) -> io::Result<()> {
        let (copy, unfinished) = (self.copy(), with_suffix(&self.copy(), ".new"));
        fs::copy(&self.path, &unfinished).inspect_err(|_| _ = fs::remove_file(&unfinished))?;
        sync_path(&unfinished).and_then(|()| fs::rename(&unfinished, &copy))?;
        self.is_copied = true;
        sync_path(&copy.with_file_name(""))
    }
}

/// For a recovery from the checkpoint that has this `manifest`.
pub fn watch(manifest: &Manifest) {
    let listed =
        manifest.series.iter().filter_map(|name| Some((path_of(name), *manifest.outputs.get(name)?)));
    for (path, committed_bytes) in listed {
        let mut series = Series {
            identity: identity(&path),
            stamp: Stamp::of(&path),
            path,
            committed_bytes,
            is_copied: false,
        };
        // An earlier pass may have been cut short.
        series.is_copied = series.copy().exists();
        all().push(series);
    }
}

/// For any `open` for writing. It allocates only to make a copy.
pub fn before_writing(path: &CStr, change: Change) {
    let mut all = all();
    let own = if all.is_empty() { None } else { identity(Path::new(OsStr::from_bytes(path.to_bytes()))) };
    if let Some(index) = all.iter().position(|it| own.is_some() && it.identity == own && !it.is_copied) {
        match change {
            Change::Empty if !Stamp::of(path).differs_from(all[index].stamp) => {
                all[index].save().unwrap_or_else(|it| super::give_up(cannot_write(&all[index].copy(), it)))
            }
            _ => all[index].identity = None,
        }
    }
}

/// For a commit, once all is synced. A series that has not got its records again gets its copy back.
pub fn check() -> io::Result<()> {
    for series in std::mem::take(&mut *all()).into_iter().filter(|it| it.is_copied) {
        let [new, old] =
            [&series.path, &series.copy()].map(|it| read_end(it, 0..series.committed_bytes).ok());
        if new == old || old.is_none() || new.is_some() && format_at(&series.path).is_some() {
            fs::remove_file(series.copy())?;
        } else {
            fs::rename(series.copy(), &series.path)?;
            let advice = "the model empties it after its protects, and does not write its records again; do that only at step 0";
            return Err(refuse(&series.path, advice));
        }
    }
    Ok(())
}
