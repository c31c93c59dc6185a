//! A job's folder on disk: which checkpoint the job starts from, and what it may remove.

use std::collections::BTreeMap;
use std::env;

use shoal::init::settings::Resume;

use crate::announce;
use crate::disk::{Disk, Record};
use crate::error::{Error, Result, fail};
use crate::image::Label;
use crate::ledger::{self, Desk, Ledger, Progress};

#[derive(Clone)]
pub struct Run {
    pub disk: Disk,
    pub id: u64,
    /// The checkpoint of an earlier job from which this one has started.
    pub origin: Option<Label>,
    /// The finished runs that this one replaces.
    pub finished: Vec<u64>,
}

type Removal = fn(&Disk, u64) -> Result;

fn batch_job() -> Option<String> {
    env::var("SLURM_JOB_ID").ok()
}

/// Each checkpoint at which one of the `runs` has stopped, and whether that was the same batch job as this. Any run may outdate those.
fn last_checkpoints(disk: &Disk, runs: &[u64]) -> Result<Vec<(Label, bool)>> {
    let (mut found, mut outdated, mut latests) = (BTreeMap::<Label, bool>::new(), Vec::new(), Vec::new());
    for run in disk.runs()?.into_iter().filter(|&run| runs.contains(&run) || disk.is_finished(run)) {
        let (latest, record) = (disk.latest(run)?, disk.record(run)?);
        outdated.extend(latest.and(record.clone()).into_iter().flat_map(Record::lineage));
        latests.extend(latest);
        let (origin, theirs) = record.map_or((None, None), |record| (record.origin, record.batch_job));
        if let Some(label) = latest.or(origin).filter(|_| runs.contains(&run))
            && disk.has(label)?
        {
            *found.entry(label).or_default() |= theirs.is_some() && theirs == batch_job();
        }
    }
    let is_outdated = |label: &Label| {
        let is_later = |it: &Label| it.run == label.run && it.number > label.number;
        outdated.contains(label) || outdated.iter().chain(&latests).any(is_later)
    };
    Ok(found.into_iter().filter(|(label, _)| !is_outdated(label)).collect())
}

/// The checkpoint from which a new job goes on, and the finished runs that it is to replace.
pub fn choose_origin(disk: &Disk, resume: Resume) -> Result<(Option<Label>, Vec<u64>)> {
    let (finished, unfinished): (Vec<_>, Vec<_>) =
        disk.runs()?.iter().partition(|&&run| disk.is_finished(run));
    for &run in &unfinished {
        for label in disk.labels(run)? {
            disk.complete_rescue(label).unwrap_or_else(|error| announce(format_args!("{error}")));
        }
    }
    let mut found = last_checkpoints(disk, &unfinished)?;
    if found.is_empty() && resume == Resume::Finished {
        found = last_checkpoints(disk, &finished)?;
    }
    let directory = disk.0.display();
    let origin = match (&*found, resume) {
        ([], Resume::Off) => None,
        ([], _) => {
            check_nothing_is_lost(disk, resume)?;
            announce(format_args!("{directory} has no checkpoint, so the run starts from the beginning"));
            None
        }
        (&[(label, _)], Resume::On | Resume::Finished) | (&[(label, true)], Resume::Own) => Some(label),
        ([_], _) => fail!(
            Checkpoint,
            "{directory} has the checkpoint of an earlier job; set SHOAL_RESUME=on to go on from it, or else remove it"
        ),
        _ => {
            let folders =
                Vec::from_iter(found.iter().map(|&(label, _)| disk.folder(label).display().to_string()));
            fail!(
                Checkpoint,
                "{directory} has checkpoints of {} runs; leave one at most: {}",
                found.len(),
                folders.join(", ")
            )
        }
    };
    // With `own`, a job that was queued again does what its first attempt would have.
    let is_fresh = resume == Resume::Off || resume == Resume::Own;
    Ok((origin, if is_fresh { finished } else { Vec::new() }))
}

/// For a job that was asked to resume, and has found nothing to go on from. Its set-up would empty an earlier job's output.
fn check_nothing_is_lost(disk: &Disk, resume: Resume) -> Result {
    if let Some(run) = disk.strangers_run()?.filter(|_| resume != Resume::Own) {
        let folder = disk.run_folder(run);
        fail!(
            Checkpoint,
            "{} belongs to another user; to go on from it, copy it to a directory of your own",
            folder.display()
        );
    }
    for run in disk.runs()? {
        let (folder, labels) = (disk.run_folder(run), disk.labels(run)?);
        let (origin, theirs) = disk.record(run)?.map_or((None, None), |it| (it.origin, it.batch_job));
        if resume == Resume::Own && (theirs.is_none() || theirs != batch_job()) {
            continue;
        } else if disk.is_finished(run) && resume != Resume::Finished && !labels.is_empty() {
            fail!(
                Checkpoint,
                "{} is of a job that has finished; set SHOAL_RESUME=finished to go on from it, or off to start afresh",
                folder.display()
            );
        } else if origin.is_some() || labels.iter().any(|label| label.number > 1) {
            fail!(
                Checkpoint,
                "{} is of a job that had confirmed steps, but has no whole checkpoint; put one back, or remove it to start afresh",
                folder.display()
            );
        }
    }
    Ok(())
}

/// For a keeper whose model has succeeded. The last to come finishes the run.
pub fn finish_run() {
    let attempt = || -> Result {
        let (desk, progress): (Desk, Progress) =
            (ledger::Record::read(Desk::NAME)?, ledger::Record::read(Progress::NAME)?);
        let run = desk.run(&ledger::Record::read(Ledger::NAME)?);
        if desk.signed_in.is_some_and(|label| run.disk.sign_out(label, progress.rank)) {
            run.finish()
        } else {
            Ok(())
        }
    };
    attempt().unwrap_or_else(say_why_unfinished);
}

pub fn say_why_unfinished(error: Error) {
    announce(format_args!("the job's checkpoints stay on disk, as those of an unfinished job: {error}"));
}

impl Run {
    /// Makes the folder, unless it is there.
    pub fn begin(&self, build: Option<u64>) -> Result {
        let record =
            Record { build, batch_job: batch_job(), origin: self.origin, ancestors: self.ancestors()? };
        self.disk.begin_run(self.id, &record)
    }

    fn ancestors(&self) -> Result<Vec<Label>> {
        let Some(origin) = self.origin else { return Ok(Vec::new()) };
        if let Some(own) = self.disk.record(self.id)? {
            return Ok(own.ancestors);
        }
        // One that is gone can only come back from a backup, and is then the user's.
        let (lineage, runs) = (self.disk.record(origin.run)?.map(Record::lineage), self.disk.runs()?);
        Ok(lineage.into_iter().flatten().filter(|label| runs.contains(&label.run)).collect())
    }

    /// The latest checkpoint up to `ceiling` that this job has written or started from, and all folders that are later.
    pub fn choose(&self, ceiling: Option<u64>) -> Result<(Option<Label>, Vec<Label>)> {
        let latest = self.disk.latest_up_to(self.id, ceiling.unwrap_or(u64::MAX))?;
        let Some(choice) = latest.or(self.origin) else { return Ok((None, Vec::new())) };
        let later = self.disk.labels(self.id)?.into_iter().filter(|label| label.number > choice.number);
        Ok((Some(choice), later.collect()))
    }

    /// Removes what can never be chosen again, now that `saved` is confirmed in memory and on disk.
    ///
    /// It spares all that is later, since this rank may have been paused while the job went on.
    pub fn tidy(&self, saved: Option<Label>) -> Result {
        let Self { disk, id, .. } = self;
        // The disk may have come back from an old snapshot.
        let saved = saved.filter(|&saved| disk.has(saved).unwrap_or(false));
        for label in disk.labels(*id)? {
            if saved.is_some_and(|saved| label.number < saved.number) || disk.is_abandoned(label)? {
                disk.remove(label)?;
            }
        }
        let Some(saved) = saved else { return Ok(()) };
        if saved.run == *id {
            for &id in &self.finished {
                // What it has outdated must not outlive it.
                let origin = disk.record(id)?.and_then(|it| it.origin);
                Self { id, origin, ..self.clone() }.remove_origin(Disk::remove_run)?;
                disk.remove_run(id)?;
            }
        }
        match self.idle_origin() {
            Some(origin) if saved == origin => {
                self.remove_ancestors()?;
                let mut older = disk.labels(origin.run)?.into_iter().filter(|label| *label < origin);
                older.try_for_each(|label| disk.remove(label))
            }
            _ => self.remove_origin(Disk::remove_run),
        }
    }

    /// For when the write of `failed` may have lacked room. The ledger knows nothing of [rescues](crate::rescue), so this removes the
    /// earlier checkpoints that are not whole, and returns the latest that is.
    pub fn clear_below(&self, failed: Label) -> Result<Option<Label>> {
        let mut latest = None;
        for label in self.disk.labels(self.id)?.into_iter().filter(|label| label.number < failed.number) {
            self.disk.remove_unconfirmed(label)?;
            if self.disk.has(label)? {
                latest = Some(label);
            }
        }
        Ok(latest)
    }

    /// A job that still runs keeps its files.
    fn idle_origin(&self) -> Option<Label> {
        self.origin.filter(|origin| !self.disk.is_in_use(origin.run))
    }

    /// The oldest go first, so that a crash leaves none without the one that outdates it.
    /// `last` is for the origin itself.
    fn remove_origin(&self, last: Removal) -> Result {
        let Some(origin) = self.idle_origin() else { return Ok(()) };
        self.remove_ancestors()?;
        self.remove_runs_up_to(origin, last)
    }

    fn remove_ancestors(&self) -> Result {
        let runs = self.disk.runs()?;
        let mut idle =
            self.ancestors()?.into_iter().filter(|it| runs.contains(&it.run) && !self.disk.is_in_use(it.run));
        idle.try_for_each(|label| self.remove_runs_up_to(label, Disk::remove_run))
    }

    /// Removes the run of `origin`, and those that started from there, unless they have saved a later checkpoint.
    fn remove_runs_up_to(&self, origin: Label, remove: Removal) -> Result {
        let disk = &self.disk;
        for run in disk.runs()?.into_iter().filter(|&run| run != self.id) {
            let is_related =
                run == origin.run || disk.record(run)?.is_some_and(|it| it.origin == Some(origin));
            let has_gone_on = |label: &Label| *label > origin && disk.has(*label).unwrap_or(true);
            if is_related && !disk.is_in_use(run) && !disk.labels(run)?.iter().any(has_gone_on) {
                remove(disk, run)?;
            }
        }
        Ok(())
    }

    /// For a job whose ranks have all finalized. One that has saved nothing of its own leaves the checkpoint that it started from.
    fn finish(&self) -> Result {
        self.remove_origin(Disk::finish_run).and(self.disk.finish_run(self.id))
    }
}
