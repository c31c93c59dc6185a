//! Sending a checkpoint to disk every so often, on threads, so that a commit never waits for that.
//!
//! ```text
//! due --> pending --+-- rank 0 has counted its files, and it is confirmed in memory --> saved; older ones are removed
//!                   +-- all writes have ended, and a file is missing -----------------> removed
//!                   +-- a recovery goes back beyond it -------------------------------> abandoned
//! ```

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use shoal::init::settings::{Resume, Settings};
use shoal::link::{self, shelf};
use shoal::{Communicator, InPlace, Operation, Rank};

use crate::disk::Disk;
use crate::error::{Result, fail};
use crate::files::course::Course;
use crate::image::{Image, Label};
use crate::ledger::{Desk, Doubt, Ledger, Record};
use crate::limits::{DISK_TURN, FIRST_COUNT_PAUSE, LONGEST_COUNT_PAUSE};
use crate::proof::record_for_disk;
use crate::rescue::label_of_rescue;
use crate::run::{Run, choose_origin, say_why_unfinished};
use crate::task::Task;
use crate::{announce, first_rank, program, share};

/// The name under which a keeper has the [hold](Disk::hold) on the run, so that it lasts between passes.
pub const HOLD: &str = "checkpoint-hold";

/// This process's work on the pending checkpoint.
#[derive(Default)]
struct Work {
    writing: Option<Task>,
    /// Rank 0's.
    counting: Option<Task>,
    /// Dropping it tells the count that no more files will come.
    hope: Option<Sender<()>>,
}

/// Which commit a wait needs on disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Demand {
    /// The last that was due.
    Due,
    Latest,
}

pub struct Saver {
    pub disk: Disk,
    resume: Resume,
    interval: Duration,
    /// It is `None` in each new pass, whose first commit is therefore due.
    last_start: Option<Instant>,
    ledger: Record<Ledger>,
    desk: Record<Desk>,
    work: Work,
    /// The pending write is of an earlier pass.
    was_interrupted: bool,
    /// The write of a record. Whatever leads to the removal of its folder waits for it.
    recording: Option<Task>,
    tidying: Option<Task>,
    /// Rank 0 takes the hold. So does the last rank, for while rank 0 is being replaced.
    holding: Arc<Once>,
}

impl Saver {
    pub fn new(settings: &Settings, job: u64) -> Result<Option<Self>> {
        let Some(directory) = settings.checkpoint_directory.clone() else { return Ok(None) };
        let mut desk = Record::<Desk>::open(Desk::NAME)?;
        desk.change(|desk| {
            *desk = Desk {
                directory: directory.into(),
                job,
                patience: settings.deadline,
                signed_in: None,
                ..*desk
            };
        })?;
        Ok(Some(Self {
            disk: desk.disk(),
            resume: settings.resume,
            interval: settings.checkpoint_interval,
            last_start: None,
            ledger: Record::open(Ledger::NAME)?,
            desk,
            work: Work::default(),
            was_interrupted: true,
            recording: None,
            tidying: None,
            holding: Arc::new(Once::new()),
        }))
    }

    fn run(&self) -> Run {
        self.desk.run(&self.ledger)
    }

    /// All ranks make the same changes, in the same order.
    fn change<T>(&mut self, edit: impl FnOnce(&mut Ledger) -> T) -> Result<T> {
        Ok(self.ledger.change(|ledger| {
            ledger.version += 1;
            edit(ledger)
        })?)
    }

    /// The number of the oldest checkpoint on disk to which the job could go back.
    pub fn oldest(&self) -> Option<u64> {
        self.ledger.saved.or(self.ledger.pending).map(|label| label.number)
    }

    /// Whether checkpoint `number`, or a later one, is on disk.
    pub fn has(&self, number: u64) -> bool {
        self.ledger.saved.map_or(0, |saved| saved.number) >= number
    }

    /// Gives all ranks the same ledger, and returns the number of the saved checkpoint, or 0. All ranks call it.
    ///
    /// Spares alone cannot begin a run, since they do not know how far the job had come.
    pub fn meet(&mut self, comm: &Communicator, any_founder: bool) -> Result<u64> {
        let newest = comm.allreduce_one(self.ledger.version, Operation::Max)?;
        let teller = first_rank(comm, self.ledger.version == newest)?.expect("some rank has the newest");
        let own = if newest == 0 && comm.rank() == teller {
            self.open(any_founder)?
        } else {
            Ledger::clone(&self.ledger)
        };
        let ledger = share(comm, &own, teller)?;
        // Once there is work to lose, a disk that has gone away must not end the job.
        if newest == 0
            && any_founder
            && ledger.saved.is_none()
            && !self.disk.run_folder(self.desk.job).is_dir()
        {
            fail!(Io, "SHOAL_CHECKPOINT_DIR is {}, which not all nodes share", self.disk.0.display());
        }
        self.ledger.change(|own| *own = ledger)?;
        Ok(self.ledger.saved.map_or(0, |label| label.number))
    }

    fn open(&self, any_founder: bool) -> Result<Ledger> {
        let build = program::build();
        let (origin, finished, latest) = if any_founder {
            let (origin, finished) = match Record::<Course>::read(Course::NAME)?.choice {
                Some(choice) => choice,
                None => choose_origin(&self.disk, self.resume)?,
            };
            if let Err(error) = self.disk.remove_half_written() {
                announce(format_args!("{error}"));
            }
            let begun = Run { origin, ..self.run() }.begin(build);
            // A full disk must not keep a job from resuming. Tidying tries again, and reports it.
            if origin.is_none() {
                begun?;
            }
            (origin, finished, None)
        } else {
            announce(format_args!("every rank that had a checkpoint in memory has been lost"));
            (
                self.disk.record(self.desk.job)?.and_then(|record| record.origin),
                Vec::new(),
                self.disk.latest(self.desk.job)?,
            )
        };
        let record = origin.map_or(Ok(None), |origin| self.disk.record(origin.run))?;
        let origins_build = record.and_then(|record| record.build);
        Ok(Ledger {
            version: 1,
            build,
            origin,
            origins_build,
            finished,
            saved: latest.or(origin),
            ..Ledger::default()
        })
    }

    /// For an array that checkpoint `number` lacks. The build that wrote that may name an array late, but another has added it.
    pub fn check_new_array(&self, number: u64, name: &str) -> Result {
        let Some(origin) = self.ledger.origin.filter(|origin| origin.number == number) else { return Ok(()) };
        let lack = format!("{} has no array `{name}`", self.disk.folder(origin).display());
        match self.ledger.origins_build {
            None => announce(format_args!("{lack}, which therefore starts from its first value")),
            theirs if theirs == self.ledger.build => {}
            _ => fail!(Checkpoint, "{lack}, and is of another build of the program"),
        }
        Ok(())
    }

    /// Chooses the latest checkpoint on disk, in place of the one that was captured as `lost`. All ranks call it.
    pub fn go_back(&mut self, comm: &Communicator, lost: Option<Label>) -> Result<Option<Label>> {
        let (choice, later) =
            if comm.rank() == 0 { self.run().choose(self.ledger.ceiling)? } else { (None, Vec::new()) };
        let saved = share(comm, &choice, 0)?;
        self.change(|ledger| {
            ledger.saved = saved;
            if ledger.pending == saved {
                (ledger.pending, ledger.has_failed) = (None, false);
            }
        })?;
        if let Some(saved) = self.ledger.saved {
            self.abandon_beyond(comm, saved.number, |disk| {
                // A rank that was cut off may yet begin to rescue it. A disk that refuses this will refuse that too.
                if let Some(lost) = lost.filter(|lost| lost.number > saved.number) {
                    let _ = disk.abandon(label_of_rescue(lost));
                }
                later.into_iter().try_for_each(|label| disk.abandon(label))
            })?;
        }
        Ok(self.ledger.saved)
    }

    /// Has rank 0 `abandon` checkpoints beyond `number`, which it has picked already. All ranks call it.
    ///
    /// Rank 0 may be paused, and act long after the job has left it out. So all ranks first give up those checkpoints.
    fn abandon_beyond(
        &mut self,
        comm: &Communicator,
        number: u64,
        abandon: impl FnOnce(&Disk) -> Result,
    ) -> Result {
        self.change(|ledger| ledger.ceiling = Some(number))?;
        comm.barrier()?;
        if comm.rank() == 0 {
            abandon(&self.disk)?;
        }
        Ok(comm.barrier()?)
    }

    /// Says which `recovery` has yet to be proved, if any. A doubt lasts until none has. All ranks call it.
    pub fn doubt(&mut self, recovery: Option<u64>) -> Result {
        if recovery.is_some() != self.ledger.doubt.is_some() {
            self.change(|it| it.doubt = recovery.map(|recovery| Doubt { recovery, saved: it.saved }))?;
        }
        Ok(())
    }

    /// The checkpoint of a recovery that is in doubt, unless the disk had it then. It must stay in memory.
    pub fn unsaved_recovery(&self) -> Option<u64> {
        let Doubt { recovery, saved } = self.ledger.doubt?;
        saved.is_none_or(|it| it.number < recovery).then_some(recovery)
    }

    /// For a job that ends because a proof has failed. No checkpoint from after a doubted recovery may count. All ranks call it.
    pub fn withdraw_doubted(&mut self, comm: &Communicator) -> Result {
        let (Some(Doubt { recovery, saved }), pending, job) =
            (self.ledger.doubt, self.ledger.pending, self.desk.job)
        else {
            return Ok(());
        };
        self.change(|ledger| ledger.saved = saved)?;
        self.abandon_beyond(comm, recovery, |disk| {
            let mut later =
                disk.labels(job)?.into_iter().chain(pending).filter(|label| label.number > recovery);
            later.try_for_each(|label| disk.abandon(label))
        })
    }

    /// For a pass that starts from checkpoint `number`, and may undo what the program did after that. So no later one may ever
    /// be resumed. All ranks call it.
    pub fn begin_pass(&mut self, comm: &Communicator, number: u64) -> Result {
        match self.ledger.pending {
            Some(label) if label.number > number => {
                // The models of that pass are dead on all the ranks that have stayed, so a file that one has not written never comes.
                let has_stayed = self.desk.decided == Some(label);
                if first_rank(comm, has_stayed && self.desk.begun != Some(label))?.is_none() {
                    let is_missing = has_stayed && self.disk.has_file(label, comm.rank()).ok() != Some(true);
                    let lacks_a_file = first_rank(comm, is_missing)?.is_some();
                    self.abandon_beyond(comm, number, |disk| {
                        disk.abandon(label).or_else(|error| if lacks_a_file { Ok(()) } else { Err(error) })
                    })?;
                } else if comm.rank() == 0 {
                    // A write never began, so it can never be whole. This only frees its room, and the recovery needs no disk.
                    let disk = self.disk.clone();
                    self.queue_tidying(move || disk.abandon(label));
                }
                self.change(|ledger| ledger.pending = None)?;
            }
            Some(label) if comm.rank() == 0 => self.start_count(label),
            _ => {}
        }
        self.change(|ledger| ledger.ceiling = None)?;
        self.start_tidying(comm, None);
        Ok(())
    }

    /// Decides whether the commit that will have `label` goes to disk. All ranks call it, with the commit before confirmed.
    pub fn plan(&mut self, comm: &Communicator, label: Label) -> Result {
        let is_due = self.last_start.is_none_or(|start| start.elapsed() >= self.interval);
        if self.review(comm, is_due || link::is_asked_to_end())?.any_flag {
            self.change(|ledger| ledger.is_owed = true)?;
        }
        if !self.take_on_if_owed(label)? {
            self.write_record(label.number - 1, comm.rank());
        }
        Ok(())
    }

    /// If this pass has sent checkpoint `number` to disk, sends the record of the steps since after it, for a job that resumes.
    pub fn write_record(&mut self, number: u64, rank: Rank) {
        let label = self.ledger.pending.or(self.ledger.saved).filter(|it| it.number == number);
        if let (Some(label), Some(writing)) = (label, &self.work.writing)
            && let Some(record) = record_for_disk(number)
        {
            let (disk, earlier) = (self.disk.clone(), self.recording.take());
            let earlier = [Some(writing.clone()), earlier];
            self.recording = Some(Task::spawn(move || {
                earlier.iter().flatten().for_each(Task::wait);
                disk.write_steps(label, rank, record);
                Ok(())
            }));
        }
    }

    fn take_on_if_owed(&mut self, label: Label) -> Result<bool> {
        let takes_on = self.ledger.is_owed && self.ledger.pending.is_none();
        if takes_on {
            self.change(|ledger| (ledger.pending, ledger.is_owed) = (Some(label), false))?;
            self.desk.change(|desk| desk.decided = Some(label))?;
            (self.work, self.was_interrupted, self.last_start) =
                (Work::default(), false, Some(Instant::now()));
        }
        Ok(takes_on)
    }

    /// Starts to write `image`, if `label` is pending. A collective since that was decided must have shown that all know of it.
    pub fn write_if_pending(&mut self, label: Label, image: &Image) -> Result {
        if self.ledger.pending == Some(label) {
            self.desk.change(|desk| desk.begun = Some(label))?;
            let (disk, copy, recording) = (self.disk.clone(), image.clone(), self.recording.take());
            self.work.writing = Some(Task::spawn(move || {
                recording.iter().for_each(Task::wait);
                disk.write(label, &copy)
            }));
            if image.header.rank == 0 {
                self.start_count(label);
            }
        }
        Ok(())
    }

    fn start_count(&mut self, label: Label) {
        let (disk, writing, (hope, until_dropped)) =
            (self.disk.clone(), self.work.writing.clone(), mpsc::channel());
        let mut pause = FIRST_COUNT_PAUSE;
        let await_more = move || {
            let outcome = until_dropped.recv_timeout(pause);
            pause = (2 * pause).min(LONGEST_COUNT_PAUSE);
            outcome == Err(RecvTimeoutError::Timeout)
        };
        self.work.hope = Some(hope);
        self.work.counting = Some(Task::spawn(move || {
            if let Some(writing) = writing {
                writing.wait();
            }
            disk.confirm(label, await_more)
        }));
    }

    /// Finds out what has become of the pending checkpoint, which must be confirmed in memory. All ranks call it.
    fn review(&mut self, comm: &Communicator, flag: bool) -> Result<Review> {
        let Work { writing, counting, .. } = &self.work;
        // A task that is seen to have ended has its result, so these come first.
        let [is_writing, is_recording, is_counting, is_tidying] =
            [writing, &self.recording, counting, &self.tidying]
                .map(|task| task.as_ref().is_some_and(Task::is_busy).into());
        let (is_counted, error) =
            (counting.as_ref().is_some_and(Task::has_succeeded), writing.as_ref().and_then(Task::error));
        let ranks_from_here = comm.size() - comm.rank();
        let ranks_from_error = if error.is_some() { ranks_from_here } else { 0 };
        let mut facts = [
            is_writing,
            is_recording,
            is_counting,
            is_tidying,
            is_counted.into(),
            flag.into(),
            ranks_from_error,
        ];
        comm.allreduce(InPlace, &mut facts, Operation::Max)?;
        let [is_writing, is_recording, is_counting, is_tidying, is_counted, any_flag, any_error] =
            facts.map(|it| it > 0);
        let [.., ranks_from_first_error] = facts;

        if !is_writing {
            self.work.hope = None;
        }
        let is_decided = !is_writing && !is_counting && (is_counted || !is_recording);
        let Some(label) = self.ledger.pending.filter(|_| is_decided) else {
            return Ok(Review {
                is_idle: !(is_writing || is_recording || is_counting || is_tidying),
                any_flag,
            });
        };
        let has_failed = !is_counted && (any_error || !self.was_interrupted);
        self.change(|ledger| {
            ledger.pending = None;
            match (is_counted, has_failed) {
                (true, _) => (ledger.saved, ledger.has_failed) = (Some(label), false),
                (_, true) => ledger.has_failed = true,
                _ => ledger.is_owed = true,
            }
        })?;
        if has_failed {
            let reason = match any_error {
                true => error.filter(|_| ranks_from_first_error == ranks_from_here),
                false => self.work.counting.as_ref().and_then(Task::error),
            };
            if let Some(reason) = reason {
                announce(format_args!("checkpoint {} is in memory only: {reason}", label.number));
            }
        }
        self.start_tidying(comm, (!is_counted).then_some(label));
        // Only the job's first ranks are known to share the disk, and a new rank 0 may tidy another.
        if !is_counted && first_rank(comm, !link::has_spare_keeper())? == Some(comm.rank()) && comm.rank() > 0
        {
            let disk = self.disk.clone();
            self.queue_tidying(move || disk.remove_unconfirmed(label));
        }
        Ok(Review { is_idle: false, any_flag })
    }

    /// Has rank 0 remove what is not needed, and make the run's folder again if the disk has come back empty.
    fn start_tidying(&mut self, comm: &Communicator, failed: Option<Label>) {
        let (run, Ledger { build, saved, doubt, .. }, holding) =
            (self.run(), Ledger::clone(&self.ledger), self.holding.clone());
        let hold = move |run: &Run| {
            holding.call_once(|| drop(run.disk.hold(run.id).map(|file| shelf::put(HOLD, &file))))
        };
        if comm.rank() > 0 {
            if comm.rank() == comm.size() - 1 && !self.holding.is_completed() {
                self.queue_tidying(move || {
                    hold(&run);
                    Ok(())
                });
            }
            return;
        }
        let tidy = move || {
            let removed = failed.map_or(Ok(()), |label| run.disk.remove(label));
            run.begin(build)?;
            hold(&run);
            let latest = failed.map_or(Ok(None), |label| run.clear_below(label))?.or(saved);
            run.tidy(doubt.map_or(latest, |doubt| doubt.saved)).and(removed)
        };
        self.queue_tidying(move || tidy().inspect_err(|error| announce(format_args!("{error}"))));
    }

    fn queue_tidying(&mut self, work: impl FnOnce() -> Result + Send + 'static) {
        let earlier = self.tidying.take();
        self.tidying = Some(Task::spawn(move || {
            if let Some(earlier) = earlier {
                earlier.wait();
            }
            work()
        }));
    }

    /// Waits until no rank has anything more to do on the disk, or a fault comes. If a commit is owed or demanded, `latest` is
    /// written under the label beside it. All ranks call it, with the last commit confirmed.
    fn settle(&mut self, comm: &Communicator, latest: Option<(Label, &Image)>, demand: Demand) -> Result {
        // A write that fails is tried once more, since its tidying may have made room.
        let wanted = latest.map(|(label, _)| label.number).filter(|_| demand == Demand::Latest);
        let mut tries = [wanted; 2].into_iter().flatten();
        if let Some(saved) = self.ledger.saved.filter(|it| Some(it.number) == wanted)
            && first_rank(comm, comm.rank() == 0 && self.disk.has(saved).ok() == Some(false))?.is_some()
        {
            // The disk has come back empty, or from an old snapshot.
            self.change(|ledger| ledger.saved = None)?;
            self.start_tidying(comm, None);
        }
        let (mut waited, mut looked_at) = (Duration::ZERO, Instant::now());
        loop {
            // A suspension uses none of the time.
            waited += std::mem::replace(&mut looked_at, Instant::now()).elapsed().min(10 * DISK_TURN);
            let end_of_turn = Instant::now() + DISK_TURN;
            let counting = self.work.counting.as_ref().filter(|_| self.work.hope.is_none());
            let tasks =
                [self.work.writing.as_ref(), self.recording.as_ref(), counting, self.tidying.as_ref()];
            for task in tasks.into_iter().flatten() {
                task.wait_until(end_of_turn);
            }
            match (self.review(comm, waited >= self.desk.patience && comm.has_timeouts())?, latest) {
                (Review { is_idle: false, any_flag: false }, _) => {}
                (Review { is_idle: false, .. }, _) => {
                    fail!(Checkpoint, "a write to {} has not ended by SHOAL_DEADLINE", self.disk.0.display())
                }
                (_, Some((label, image))) => {
                    if tries.next().is_some_and(|number| !self.has(number)) {
                        self.change(|ledger| ledger.is_owed = true)?;
                    }
                    if !self.take_on_if_owed(label)? {
                        return Ok(());
                    }
                    comm.barrier()?;
                    self.write_if_pending(label, image)?;
                }
                _ => return Ok(()),
            }
        }
    }

    /// Succeeds once the commit that is demanded, or a later one, is on disk. See [`settle`](Self::settle).
    pub fn wait(&mut self, comm: &Communicator, latest: Option<(Label, &Image)>, demand: Demand) -> Result {
        self.settle(comm, latest, demand)?;
        if self.ledger.has_failed {
            fail!(Io, "cannot write a checkpoint to {}", self.disk.0.display());
        }
        Ok(())
    }

    /// For the pass of `label`, which has succeeded here. Its last commit goes to disk, since the program may have stopped short.
    /// The job may yet fail, so the keepers [finish the run](crate::run::finish_run) as their models exit. All ranks call it.
    pub fn end_pass(&mut self, comm: &Communicator, label: Label, image: Option<&Image>) -> Result {
        self.doubt(None)?;
        self.start_tidying(comm, None);
        self.settle(comm, image.map(|image| (label, image)), Demand::Latest)?;
        let error = self.disk.sign_in(label, comm.rank()).err();
        match (first_rank(comm, error.is_some())?, error) {
            (None, _) => self.desk.change(|desk| desk.signed_in = Some(label))?,
            (Some(first), Some(error)) if first == comm.rank() => say_why_unfinished(error),
            _ => {}
        }
        Ok(shelf::remove(HOLD)?)
    }
}

struct Review {
    /// No checkpoint is pending, and no rank is at work on the disk.
    is_idle: bool,
    /// Some rank has raised the flag that the caller gave.
    any_flag: bool,
}
