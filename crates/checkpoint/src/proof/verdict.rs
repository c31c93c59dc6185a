//! Putting the ranks' findings together.

use std::collections::{BTreeMap, BTreeSet};

use shoal::{Communicator, InPlace, Operation, link};

use super::check::Check;
use super::digest::Digest;
use super::limits::{AGREEING_PASSES, AGREEING_PASSES_IN_A_RACE, CHANGES_IN_A_RACE};
use super::record::{Lessons, Rehearsal};
use crate::error::{Result, fail};
use crate::image::checksum;
use crate::{first_of, first_rank};

/// All ranks get the same.
pub enum Verdict {
    /// All that can be compared is the same.
    Proved,
    /// Too little has been compared. Some arrays can be only at a commit.
    Open { needs_commit: bool },
    /// Something differs, and more fresh passes must show whether that is by chance.
    Repeat,
    /// The model has forgotten something. The text says what differs.
    Refused(String),
}

fn missing_passes(lessons: &Lessons, is_race: bool) -> u32 {
    let needed = if is_race { AGREEING_PASSES_IN_A_RACE } else { AGREEING_PASSES };
    needed.saturating_sub(lessons.trial.as_ref().map_or(0, |it| it.passes))
}

/// Whether this rank wants another fresh pass, without running on to the commit first.
pub fn is_repeat_due(check: &Check, lessons: &Lessons, is_race: bool) -> bool {
    let runs_on = u32::from(is_race && check.depth() < CHANGES_IN_A_RACE);
    missing_passes(lessons, is_race) > runs_on
        && !check.finding(&lessons.varying, is_race).suspects.is_empty()
}

fn listed<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("`{name}`"))).join(", ")
}

fn key(name: &str) -> u64 {
    checksum(name.as_bytes())
}

/// Has all ranks `visit` the key of each name that any has in `names`, in the same order.
fn for_each_key(
    comm: &Communicator,
    names: &BTreeSet<String>,
    mut visit: impl FnMut(u64) -> Result,
) -> Result {
    let mut above = 0;
    loop {
        let own = names.iter().map(|name| key(name)).filter(|&it| it > above).min().unwrap_or(u64::MAX);
        above = comm.allreduce_one(own, Operation::Min)?;
        if above == u64::MAX {
            return Ok(());
        }
        visit(above)?;
    }
}

/// Those of the arrays that have `changed` in this interval which no check has seen changing, on any rank. All ranks call it.
pub fn untried(
    comm: &Communicator,
    lessons: &Lessons,
    mut changed: BTreeSet<String>,
) -> Result<BTreeSet<String>> {
    let tried = &lessons.exercised | &lessons.varying;
    changed.retain(|name| !tried.contains(name));
    for_each_key(comm, &changed.clone(), |wanted| {
        if first_rank(comm, tried.iter().any(|name| key(name) == wanted))?.is_some() {
            changed.retain(|name| key(name) != wanted);
        }
        Ok(())
    })?;
    Ok(changed)
}

/// Fails if an array that has been `freed` looks like another's memory: it stands still, or varies as a timer would.
/// Otherwise the model may have got the same block back, and the comparison decides. All ranks call it.
pub fn refuse_abandoned(
    comm: &Communicator,
    freed: BTreeSet<String>,
    check: &Check,
    arrays: &BTreeMap<String, Digest>,
    lessons: &Lessons,
) -> Result {
    let changed = check.changed(arrays);
    let abandoned = freed.into_iter().find(|name| !changed.contains(name) || lessons.varying.contains(name));
    match first_of(comm, abandoned.map(|name| (comm.rank(), name)))? {
        None => Ok(()),
        Some((rank, name)) => fail!(
            Checkpoint,
            "the protected array `{name}` of rank {rank} has been freed, so its checkpoints hold other memory; \
             protect it again before each commit, or in Fortran protect it with no count and no datatype"
        ),
    }
}

/// A halo gets what other cells have, and first values that overwrite results do not. The first rank whose set-up has changed a
/// field stands for all. All ranks call it.
pub fn excuse_only_copies(comm: &Communicator, check: &mut Check) -> Result {
    let Some(set_up) = &check.set_up else { return Ok(()) };
    let fields = check.undone.iter().filter(|it| !it.1.sample.is_empty()).map(|it| it.0.clone()).collect();
    for_each_key(comm, &fields, |wanted| {
        let own = fields.iter().find(|name| key(name) == wanted);
        let (name, sample) =
            first_of(comm, own.map(|name| (name.clone(), check.undone[name].sample.clone())))?
                .expect("some rank has given the key");
        let mut sources = set_up.find_sources(&name, &sample, &check.record.preface.originals);
        comm.allreduce(InPlace, &mut sources, Operation::Max)?;
        if sources.contains(&0) {
            check.undone.remove(&name);
        }
        Ok(())
    })
}

/// Whether this rank's record ends before one of its `arrays` has changed. One that is the same on all ranks, at this commit and
/// at the checkpoint, has been compared on another. All ranks call it.
fn has_lagged(
    comm: &Communicator,
    check: &Check,
    arrays: &BTreeMap<String, Digest>,
    lessons: &Lessons,
) -> Result<bool> {
    let tried = &(&lessons.exercised | &lessons.varying) | &check.touched();
    let mut untried = &check.changed(arrays) - &tried;
    for_each_key(comm, &untried.clone(), |wanted| {
        let values =
            arrays.iter().find(|it| key(it.0) == wanted).map(|(name, now)| (check.committed.get(name), now));
        let own = checksum(&postcard::to_allocvec(&values).expect("it is plain data"));
        let mut extremes = [own, !own];
        comm.allreduce(InPlace, &mut extremes, Operation::Max)?;
        untried.retain(|name| key(name) != wanted || extremes[0] != !extremes[1]);
        Ok(())
    })?;
    Ok(!untried.is_empty() && check.record.preface.rehearsal.is_none())
}

/// For a check that has found nothing, by a commit of `arrays`. A spare has no record, and a rank that lagged has too short a
/// one. Either may be the only one to forget something. So one check in a job's life must be without such a rank, or be a
/// rehearsal. All ranks call it.
pub fn has_tried_all_ranks(
    comm: &Communicator,
    check: &Check,
    arrays: &BTreeMap<String, Digest>,
    lessons: &mut Lessons,
) -> Result<bool> {
    // A commit at the top of the loop gives even an empty record a label, but leaves its origin alone.
    let has_lost_record = link::has_spare_keeper() && check.record.preface.origin.number == 0;
    let has_lagged = has_lagged(comm, check, arrays, lessons)?;
    let mut any = [lessons.has_tried_all_ranks, has_lost_record || has_lagged].map(u8::from);
    comm.allreduce(InPlace, &mut any, Operation::Max)?;
    lessons.has_tried_all_ranks = any != [0, 1];
    Ok(lessons.has_tried_all_ranks)
}

/// All ranks call it. Beside the verdict it returns a warning, if one is due.
pub fn reach(
    comm: &Communicator,
    check: &Check,
    lessons: &mut Lessons,
    names: &BTreeSet<String>,
    is_race: bool,
) -> Result<(Verdict, Option<String>)> {
    // An array that varies on one rank may be the same on another by chance.
    for_each_key(comm, &lessons.varying.clone(), |varying| {
        lessons.varying.extend(names.iter().filter(|name| key(name) == varying).cloned());
        Ok(())
    })?;
    let mut any = [is_race, lessons.has_warned].map(u8::from);
    comm.allreduce(InPlace, &mut any, Operation::Max)?;
    let is_race;
    [is_race, lessons.has_warned] = any.map(|it| it == 1);

    let finding = check.finding(&lessons.varying, is_race);
    let has_suspects = !finding.suspects.is_empty();
    let is_sure = has_suspects && missing_passes(lessons, is_race) == 0;
    if let Some(text) = first_of(comm, is_sure.then(|| refusal(comm, check, &finding.suspects, names)))? {
        return Ok((Verdict::Refused(text), None));
    }
    let mut any =
        [has_suspects, finding.is_enough, finding.is_doubtful, !check.record.preface.moved.is_empty()]
            .map(u8::from);
    comm.allreduce(InPlace, &mut any, Operation::Max)?;
    let verdict = match any {
        [1, ..] => return Ok((Verdict::Repeat, None)),
        [_, 1, 0, _] => Verdict::Proved,
        [.., is_doubtful, has_moved] => Verdict::Open { needs_commit: is_doubtful + has_moved > 0 },
    };
    let is_due = !finding.excused.is_empty() && !lessons.has_warned;
    let warning = first_of(comm, is_due.then(|| warning(comm, &finding.excused)))?;
    lessons.has_warned |= warning.is_some();
    Ok((verdict, warning))
}

fn warning(comm: &Communicator, excused: &[String]) -> String {
    format!(
        "warning: the model is not deterministic: from the same checkpoint, rank {} computes other bits in {}. Timers, \
         padding, sums over threads and wildcards do that; recoveries are checked only by the arrays that do not vary",
        comm.rank(),
        listed(excused)
    )
}

fn refusal(comm: &Communicator, check: &Check, suspects: &[String], names: &BTreeSet<String>) -> String {
    let preface = &check.record.preface;
    let damage = match preface.rehearsal {
        Some(Rehearsal::Short(recovery) | Rehearsal::Whole(recovery)) => {
            format!(
                " All that it has computed since it went on from checkpoint {recovery} may be wrong, so no later checkpoint counts."
            )
        }
        _ if Some(preface.origin.run) != link::job_id() => {
            " The first time was in the job that saved the checkpoint, so other inputs or another build do this too.".into()
        }
        _ => String::new(),
    };
    format!(
        "the model has state that its checkpoints lack. When it starts again from checkpoint {}, rank {} has other values in {} \
         {} than it had the first time. That rank protects {}. Protect all that a step takes over from the one before, \
         name a swapped or moved array again before each commit, set the position of each file, change no protected array \
         between a commit and the next step, and copy no unset memory or padding into one.{damage} \
         If the difference is meant, set SHOAL_PROOF=off",
        preface.origin.number,
        comm.rank(),
        listed(suspects),
        check.whereabouts(),
        listed(names)
    )
}
