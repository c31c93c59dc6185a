//! The *set-up* is all that a program does before it enters the loop. Every pass runs it again, but its files must fare as if
//! it had run once. So it works on [drafts](super::drafts), and at the loop the ranks [settle](Setup::settle) which of those count.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use super::drafts::{Draft, Drafts, Origin, mend};
use super::formats::{self, Libraries};
use super::manifest::{self, HOME, Manifest, name_of, stamp};
use super::reconnect::{reconnect, remap};
use super::{changes, places, start, undo};
use crate::interception::unseen;
use crate::open_files::{OpenFile, cannot_write, list_regular};

/// What the ranks know of a file that a set-up has changed. The greatest counts.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// This job has not touched it.
    Unknown,
    /// It is as an earlier pass's set-up has left it.
    SetUp,
    /// The loop has written it.
    Output,
}

/// Tells the states of files apart, by their names.
pub type Stamps = BTreeMap<OsString, u64>;

/// A set-up that has ended.
pub struct Setup {
    drafts: Option<Drafts>,
    /// All that it has opened for writing, made or removed.
    touched: Vec<PathBuf>,
}

impl Setup {
    /// For a program that enters its loop. From now on its calls reach their files, and a commit covers those.
    pub fn end() -> io::Result<Self> {
        LazyLock::force(&HOME);
        changes::watch();
        // A header that is still in a buffer belongs to the set-up, and so perhaps to a draft.
        super::flush_all(&list_regular("".as_ref())?)?;
        super::cpp::forget();
        let drafts = start::take_drafts();
        let drafted = drafts.iter().flat_map(|drafts| drafts.all.keys().cloned());
        Ok(Self { touched: unseen(changes::take_paths).into_iter().chain(drafted).collect(), drafts })
    }

    /// The files whose [`Standing`] it needs to know.
    pub fn questions(&self) -> Vec<OsString> {
        self.drafts.iter().flat_map(|drafts| drafts.all.keys()).map(|path| name_of(path)).collect()
    }

    /// What this rank knows of files, from its `manifest` and from the stamps that its last set-up has `left`, if it has had one.
    pub fn standings(&self, manifest: Option<&Manifest>, left: Option<&Stamps>) -> Vec<(OsString, Standing)> {
        let judge = |(name, &then): (&OsString, &u64)| {
            (name.clone(), if stamp(HOME.join(name)) == then { Standing::SetUp } else { Standing::Output })
        };
        // One that clears a folder now finds files there that it did not find before.
        let removed = self.drafts.iter().flat_map(|drafts| &drafts.all).filter(|it| !it.1.path.exists());
        let newly_removed =
            removed.map(|it| name_of(it.0)).filter(|name| left.is_some_and(|it| !it.contains_key(name)));
        let outputs = manifest.into_iter().flat_map(Manifest::outputs).cloned().chain(newly_removed);
        left.into_iter().flatten().map(judge).chain(outputs.map(|name| (name, Standing::Output))).collect()
    }

    /// Adopts the drafts that count, and gives the program's descriptors their files. `manifest` is that of the pass's checkpoint, if
    /// it has one. `since_ns` is the earliest [`since`](start::since) of any rank.
    pub fn settle(
        &self,
        standing: impl Fn(&OsStr) -> Standing,
        manifest: Option<&Manifest>,
        since_ns: u64,
    ) -> io::Result<()> {
        let counts = |path: &Path, draft: &Draft| {
            let is_output = |path| standing(&name_of(path)) == Standing::Output;
            let first_name = draft.former_name.as_deref().unwrap_or(path);
            // What was added or moved once must not be added or moved again.
            let may_be_repeated = draft.origin == Origin::Nothing && draft.former_name.is_none();
            (manifest.is_none() || !is_output(path))
                && (may_be_repeated || standing(&name_of(first_name)) == Standing::Unknown)
        };
        unseen(|| {
            if let Some(manifest) = manifest {
                manifest.check_whole(UNIX_EPOCH + Duration::from_nanos(since_ns))?;
                let open = list_regular("".as_ref())?;
                let paths = manifest.outputs().map(|name| HOME.join(name));
                let mut closed = paths.filter(|path| open.iter().all(|file| file.path != *path));
                closed.try_for_each(|path| mend(&path).map_err(|cause| cannot_write(&path, cause)))?;
            }
            self.adopt(counts)
        })
    }

    pub(super) fn adopt_all(self) -> io::Result<()> {
        unseen(|| self.adopt(|_, _| true))
    }

    fn adopt(&self, counts: impl Fn(&Path, &Draft) -> bool) -> io::Result<()> {
        let Some(drafts) = self.drafts.as_ref().filter(|it| !it.all.is_empty()) else { return Ok(()) };
        let open = list_regular("".as_ref())?;
        drafts.all.iter().try_for_each(|(path, draft)| {
            let users = Vec::from_iter(open.iter().filter(|file| file.path == draft.path));
            leave(draft, counts(path, draft), path, &users).map_err(|cause| cannot_write(path, cause))
        })
    }

    /// For when all ranks have settled. Returns the stamps for the next pass. An output gets none that it could have.
    pub fn begin_loop(
        self,
        standing: impl Fn(&OsStr) -> Standing,
        manifest: Option<Manifest>,
    ) -> io::Result<Stamps> {
        let is_output = |name: &OsStr| manifest.is_some() && standing(name) == Standing::Output;
        let stamp_of =
            |path: &PathBuf| (name_of(path), if is_output(&name_of(path)) { u64::MAX } else { stamp(path) });
        let stamps = self.touched.iter().filter(|path| !path.is_dir()).map(stamp_of).collect();
        unseen(|| {
            let open = list_regular("".as_ref())?;
            let is_written = |name: &OsStr| {
                is_output(name) || manifest.as_ref().is_some_and(|it| it.outputs.contains_key(name))
            };
            places::begin_loop(&open, manifest.as_ref().map(|it| &it.places[..]), is_written)?;
            undo::watch();
            super::note_open(&open, false);
            *manifest::current() = manifest.clone().unwrap_or_default();
            drop(self.drafts);
            Ok(stamps)
        })
    }
}

/// Takes the `users` of a draft, and any mapping, to the file at `path`.
fn leave(draft: &Draft, is_adopted: bool, path: &Path, users: &[&OpenFile]) -> io::Result<()> {
    if is_adopted {
        draft.adopt(path)?;
    } else if draft.origin == Origin::Nothing
        && users.iter().any(|it| formats::format_of(it.descriptor).is_some())
    {
        // Its library takes the file for a new one, and would overwrite the records.
        return Libraries::find().open_again(path);
    }
    for file in users {
        places::before_reconnecting(file, path.metadata().map_or(0, |facts| facts.len()))?;
        reconnect(file, path)?;
    }
    remap(&draft.path, path)
}
