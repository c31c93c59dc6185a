//! What a rehearsal shows of the program's output.
//!
//! It makes the steps between two commits twice. A file that grows both times has its records twice. One that gets less the second
//! time is written between a commit and the next step, which no pass repeats. Neither can be seen in a single pass.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};
use shoal::link::Record;
use shoal_program::files::manifest::path_of;
use shoal_program::files::setup::format_at;
use shoal_program::files::{Manifest, take_writes};

use crate::checkpoints::Checkpoints;
use crate::error::Result;
use crate::proof::Proof;

const TWICE: &str = "it has added the repeated steps' records again; write each record in its own place";
const SKIPPED: &str =
    "it is written between a commit and the next step, which a recovery skips; write it before the commit";

/// One output at a commit.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Facts {
    bytes: u64,
    modified: (i64, i64),
    /// How many calls have written to it since the last commit, as far as they are counted.
    writes: u64,
}

/// The outputs that the first time round has changed, as they were before and after it.
type FirstRound = BTreeMap<OsString, [Facts; 2]>;

/// One rank's part, in a pass of a job that rehearses.
pub(crate) struct Repeats {
    first: Record<FirstRound>,
    /// The outputs at this pass's last commit, if it has had one that counts.
    last: Option<BTreeMap<OsString, Facts>>,
}

impl Repeats {
    pub fn open() -> Result<Self> {
        // That begins the count.
        take_writes();
        Ok(Self { first: Record::open("checkpoint-first-round")?, last: None })
    }
}

fn look<'a>(names: impl Iterator<Item = &'a OsString>) -> BTreeMap<OsString, Facts> {
    let writes = take_writes();
    let facts_of = |name: &OsString| {
        let (file, writes) = (path_of(name).metadata().ok()?, writes.get(name).copied().unwrap_or(0));
        Some((name.clone(), Facts { bytes: file.len(), modified: (file.mtime(), file.mtime_nsec()), writes }))
    };
    names.filter_map(facts_of).collect()
}

/// What is wrong with a file that was so `before` the steps, after them `once`, and after them `again`.
fn mistake(name: &OsString, [before, once]: [Facts; 2], again: Facts) -> Option<&'static str> {
    // Records need not be equally long both times, and HDF5 may find other room for the same ones.
    let has_grown_again =
        again.bytes.saturating_sub(once.bytes) > once.bytes.saturating_sub(before.bytes) / 2;
    // Some file systems count whole seconds.
    let is_untouched = again.modified == once.modified && once.modified.1 != 0;
    if once.bytes > before.bytes && has_grown_again && format_at(&path_of(name)) != Some("HDF5") {
        Some(TWICE)
    } else {
        (is_untouched || again.writes < once.writes).then_some(SKIPPED)
    }
}

impl Checkpoints<'_> {
    /// For a commit that all ranks are in, and that has synced these `files`. `meet` is the proof's part, which may end the pass.
    pub(crate) fn compare_repeats(
        &mut self,
        files: &Manifest,
        meet: impl FnOnce(&mut Self) -> Result,
    ) -> Result {
        let is_rehearsing = |it: &Self| it.proof.as_ref().is_some_and(Proof::is_rehearsing);
        let was_rehearsing = is_rehearsing(self);
        let mut now = BTreeMap::new();
        if let Some(Repeats { first, last }) = &mut self.repeats {
            now = look(BTreeSet::from_iter(files.outputs.keys().chain(first.keys())).into_iter());
            if let Some(last) = last.take().filter(|_| was_rehearsing) {
                let both = now
                    .iter()
                    .map(|(name, it)| (name.clone(), [last.get(name).copied().unwrap_or_default(), *it]));
                let outputs = both.filter(|(_, [before, after])| before.modified != after.modified).collect();
                first.change(|it| *it = outputs)?;
            }
        }
        meet(self)?;
        // A commit that only repeats the checkpoint's state does not count.
        if is_rehearsing(self) {
            return Ok(());
        }
        let first = self.repeats.iter().flat_map(|it| it.first.iter()).filter(|_| was_rehearsing);
        let found = Vec::from_iter(
            first.filter_map(|(name, &facts)| Some((name, mistake(name, facts, *now.get(name)?)?))),
        );
        let warnings = [TWICE, SKIPPED].map(|advice| {
            let mut names = found.iter().filter(|it| it.1 == advice);
            let path = path_of(names.next()?.0);
            let others = Some(names.count()).filter(|&it| it > 0).map(|it| format!(" (and {it} more)"));
            Some(format!(
                "warning: the rehearsal has found a mistake in {}{}: {advice}",
                path.display(),
                others.unwrap_or_default()
            ))
        });
        if let Some(repeats) = &mut self.repeats {
            repeats.first.change(|it| it.clear())?;
            repeats.last = Some(now);
        }
        warnings.into_iter().filter(|_| was_rehearsing).try_for_each(|it| self.announce_first(it))
    }
}
