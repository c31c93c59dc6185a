//! What a set-up has done to files, and so will do again.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::path::Path;
use std::sync::OnceLock;

use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use super::calls::resolve;
use super::changes::{self, Change};
use super::manifest::{HOME, name_of, path_of};
use super::places::Place;
use super::setup::{format_at, refuse};
use super::stamp::{Stamp, await_tick, now_ns};

/// What became of the contents that a begun file had before the set-up.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Origin {
    /// There was no such file.
    Made,
    /// They are gone.
    Emptied,
    /// It may still have them, or has been renamed to its name.
    Extended,
    /// The model's function has added to it, and closed it. Each pass does so again, unless the steps write it too.
    Noted,
}

/// One rank's. It is in users' checkpoints.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Deeds {
    /// The files that it has made, emptied, appended to or renamed to.
    pub begun: BTreeMap<OsString, Origin>,
    /// The files that another process has made for it or for the steps.
    pub found: BTreeSet<OsString>,
    /// The names that it has tried to open, and not found, before they were made.
    pub missed: BTreeSet<OsString>,
    /// The names from which it has removed or moved an older file.
    pub cleared: BTreeSet<OsString>,
    /// The older files that it has changed in place.
    pub(super) edited: BTreeSet<OsString>,
    /// It has waited for another process, whose deeds are unknown.
    pub has_run_commands: bool,
    /// Where it has left its open outputs.
    pub(super) places: Vec<Place>,
}

pub(super) const EDITED: &str =
    "the set-up changes it in place; make it anew there, or change it after the protects";

/// Whether this process has waited for a child.
pub(super) fn has_run_commands() -> bool {
    // SAFETY: zeroes are valid, and the kernel fills them in.
    unsafe {
        let mut usage = std::mem::zeroed::<libc::rusage>();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage) == 0 && usage.ru_minflt > 0
    }
}

/// The time until which no keeper could have guarded the files.
static UNGUARDED_UNTIL_NS: OnceLock<i64> = OnceLock::new();

const UNGUARDED: &str = "the set-up writes it, and only then sets SHOAL_CHECKPOINT_DIR or SHOAL_RESUME; set those in the job's script";

impl Deeds {
    /// Those of this process so far. Shoal's own lie in folders with the name `spared`.
    pub fn so_far(spared: &OsStr) -> io::Result<Self> {
        crate::interception::unseen(|| Self::of_log(&changes::copy(false), spared, |_| true))
    }

    /// Those that a log of [changes] has. It refuses what could not be done again. What is appended to a file that `is_headed`
    /// counts only once.
    pub fn of_log(log: &[u8], spared: &OsStr, is_headed: impl Fn(&Path) -> bool) -> io::Result<Self> {
        let (mut own, mut tried) = (Self::default(), BTreeSet::new());
        // Python's compiled modules may be other jobs' too.
        let is_spared = |path: &Path| path.iter().any(|name| name == spared || name == "__pycache__");
        for (change, spelt, before) in changes::entries(log).filter(|it| !is_spared(it.1)) {
            let Some(path) = resolve(spelt, change < Change::Add) else { continue };
            // A move that has failed for want of its folder would succeed the next time.
            if change >= Change::MoveAway && path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
                return Err(refuse(&path, "the set-up renames this folder; do that in the job's script"));
            }
            if !path.symlink_metadata().is_ok_and(|it| it.is_file())
                || ["/proc", "/sys"].iter().any(|it| path.starts_with(it))
            {
                continue;
            }
            let (name, is_changed) = (name_of(&path), Stamp::of(&path).differs_from(before));
            let is_new = !own.begun.contains_key(&name);
            let origin = match change {
                Change::Read | Change::Update if !before.exists() => {
                    // HDF5 tries to open each file that it is about to create.
                    let is_meant = change == Change::Read || format_at(&path) != Some("HDF5");
                    if is_meant {
                        own.missed.insert(name)
                    } else {
                        tried.insert(name)
                    };
                    continue;
                }
                Change::Remove | Change::MoveAway if before.exists() && is_new => {
                    own.cleared.insert(name);
                    continue;
                }
                Change::Append if !is_headed(&path) => Origin::Noted,
                Change::Create | Change::Claim | Change::Append | Change::Empty if !before.exists() => {
                    own.missed.extend(tried.take(&name).filter(|_| change == Change::Claim));
                    Origin::Made
                }
                Change::Empty => Origin::Emptied,
                Change::Append => Origin::Extended,
                Change::Create | Change::MoveHere if is_changed => Origin::Extended,
                Change::Create | Change::Update if is_new && before.is_recent(&path) => {
                    own.found.insert(name);
                    continue;
                }
                Change::Update if is_new && is_changed => {
                    own.edited.insert(name);
                    continue;
                }
                _ => continue,
            };
            if origin < Origin::Extended && access(path.with_file_name(""), Access::WRITE_OK).is_err() {
                return Err(refuse(
                    &path,
                    "the set-up empties it, and its folder cannot be written; put it in another",
                ));
            }
            let known = own.begun.entry(name.clone()).or_insert(origin);
            if origin == Origin::Emptied && *known >= Origin::Extended {
                *known = origin;
            }
            own.edited.remove(&name);
        }
        Ok(own)
    }

    /// Adds what a `later` set-up has done besides. That one has not seen the files as they first were.
    pub fn add(&mut self, later: Self) {
        for (name, origin) in later.begun {
            self.begun.entry(name).or_insert(origin);
        }
        self.found.extend(later.found);
        self.missed.extend(later.missed);
        self.cleared.extend(later.cleared);
        self.has_run_commands |= later.has_run_commands;
        self.edited = later.edited;
        self.places = later.places;
    }

    /// Forgets the files that are gone.
    pub(super) fn prune(&mut self) {
        self.begun.retain(|name, _| path_of(name).is_file());
        self.found.retain(|name| path_of(name).is_file());
        for names in [&mut self.missed, &mut self.cleared] {
            names.retain(|name| path_of(name).is_file());
        }
    }

    pub(super) fn renamed<I: Iterator<Item = OsString>>(self, names: impl Fn(OsString) -> I) -> Self {
        let [found, missed] = [self.found, self.missed].map(|all| all.into_iter().flat_map(&names).collect());
        let begun =
            self.begun.into_iter().flat_map(|(name, it)| names(name).map(move |name| (name, it))).collect();
        Self { begun, found, missed, ..Self::default() }
    }

    /// For a set-up that has run so far with no knowledge of the checkpoints. It must have left all outputs alone.
    pub fn check_unguarded(&self) -> io::Result<()> {
        await_tick([&*HOME].into_iter());
        UNGUARDED_UNTIL_NS.get_or_init(now_ns);
        let is_output = |name: &&OsString| {
            self.begun.get(*name) != Some(&Origin::Extended) || self.cleared.contains(*name)
        };
        self.begun.keys().find(is_output).map_or(Ok(()), |name| Err(refuse(&path_of(name), UNGUARDED)))
    }

    /// For a file that it has not begun, and that had the stamp `before` when the steps first wrote it.
    pub(super) fn note_first_write(&mut self, path: &Path, before: Stamp) -> io::Result<()> {
        let name = name_of(path);
        if self.edited.contains(&name) && format_at(path) != Some("HDF5") {
            return Err(refuse(path, EDITED));
        }
        if before.is_recent(path) {
            if UNGUARDED_UNTIL_NS.get().is_some_and(|&it| before.changed_ns < it) {
                return Err(refuse(path, UNGUARDED));
            }
            self.found.insert(name);
        }
        Ok(())
    }
}
