//! Sending a checkpoint to disk every so often, on threads, so that a commit never waits for that.
//!
//! ```text
//! due --> pending --+-- rank 0 has counted its files, and it is confirmed in memory --> saved; older ones are removed
//!                   +-- all writes have ended, and a file is missing -----------------> removed
//!                   +-- a recovery goes back beyond it -------------------------------> abandoned
//! ```

use std::fs::File;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal::init::settings::{Resume, Settings};
use shoal::{Communicator, InPlace, Operation, Rank};

use crate::disk::Disk;
use crate::error::{Error, ErrorKind, Result, fail};
use crate::image::{Image, Label};
use crate::limits::{DISK_TURN, FIRST_COUNT_PAUSE, LONGEST_COUNT_PAUSE};
use crate::rescue::{Holdings, Rescue, label_of_rescue};
use crate::run::{Run, choose_origin};
use crate::task::Task;
use crate::{announce, first_rank, program, share};

/// What all ranks know of the disk. It changes only after a collective, and each pass begins with the newest that is left.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Ledger {
    /// Counts the changes. It is 0 until the job has looked at the disk.
    version: u64,
    /// The [hash of the program](program::build), taken once since a script may be edited while it runs.
    build: Option<u64>,
    origin: Option<Label>,
    /// That of the job that wrote the origin, if it is known.
    origins_build: Option<u64>,
    /// The runs that had finished when this one began.
    finished: Vec<u64>,
    saved: Option<Label>,
    pending: Option<Label>,
    /// A recovery has begun to abandon the checkpoints with higher numbers, so none of them may be chosen.
    ceiling: Option<u64>,
    /// A commit was due, and a busy disk or a fault has kept it from being written.
    is_owed: bool,
    /// The last write that has ended failed.
    has_failed: bool,
}

/// This rank's work on the pending checkpoint.
#[derive(Default)]
struct Work {
    /// This process was there when the write was decided, so no other can have written its rank's file.
    is_own: bool,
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
    job: u64,
    resume: Resume,
    interval: Duration,
    patience: Duration,
    last_start: Option<Instant>,
    ledger: Ledger,
    work: Work,
    /// A fault has come since the pending write began.
    was_interrupted: bool,
    tidying: Option<Task>,
    /// The [hold](Disk::hold) on the run. The last rank has one too, for while rank 0 is being replaced.
    hold: Arc<OnceLock<Option<File>>>,
}

impl Saver {
    pub fn new(settings: &Settings, job: u64) -> Option<Self> {
        Some(Self {
            disk: Disk(settings.checkpoint_directory.clone()?),
            job,
            resume: settings.resume,
            interval: settings.checkpoint_interval,
            patience: settings.deadline,
            last_start: None,
            ledger: Ledger::default(),
            work: Work::default(),
            was_interrupted: false,
            tidying: None,
            hold: Arc::default(),
        })
    }

    fn run(&self) -> Run {
        let Ledger { origin, finished, .. } = self.ledger.clone();
        Run { disk: self.disk.clone(), id: self.job, origin, finished }
    }

    /// The number of the oldest checkpoint on disk to which the job could go back.
    pub fn oldest(&self) -> Option<u64> {
        self.ledger.saved.or(self.ledger.pending).map(|label| label.number)
    }

    /// Gives all ranks the same ledger, and returns the number of the saved checkpoint, or 0. All ranks call it.
    ///
    /// Spares alone cannot begin a run, since they do not know how far the job had come.
    pub fn meet(&mut self, comm: &Communicator, any_founder: bool) -> Result<u64> {
        let newest = comm.allreduce_one(self.ledger.version, Operation::Max)?;
        let teller = first_rank(comm, self.ledger.version == newest)?.expect("some rank has the newest");
        let own =
            if newest == 0 && comm.rank() == teller { self.open(any_founder)? } else { self.ledger.clone() };
        let ledger = share(comm, &own, teller)?;
        // Once there is work to lose, a disk that has gone away must not end the job.
        if newest == 0 && any_founder && ledger.saved.is_none() && !self.disk.run_folder(self.job).is_dir() {
            fail!(Io, "SHOAL_CHECKPOINT_DIR is {}, which not all nodes share", self.disk.0.display());
        }
        if ledger.pending != self.ledger.pending {
            self.work = Work::default();
        }
        (self.ledger, self.was_interrupted) = (ledger, true);
        Ok(self.ledger.saved.map_or(0, |label| label.number))
    }

    fn open(&self, any_founder: bool) -> Result<Ledger> {
        let build = program::build();
        let (origin, finished, latest) = if any_founder {
            let (origin, finished) = choose_origin(&self.disk, self.resume)?;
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
                self.disk.record(self.job)?.and_then(|record| record.origin),
                Vec::new(),
                self.disk.latest(self.job)?,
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
        self.ledger.saved = share(comm, &choice, 0)?;
        self.ledger.version += 1;
        if self.ledger.pending == self.ledger.saved {
            (self.ledger.pending, self.ledger.has_failed, self.work) = (None, false, Work::default());
        }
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
        self.ledger.ceiling = Some(number);
        self.ledger.version += 1;
        comm.barrier()?;
        if comm.rank() == 0 {
            abandon(&self.disk)?;
        }
        Ok(comm.barrier()?)
    }

    /// For a pass that starts from checkpoint `number`, and may undo what the program did after that. So no later one may ever
    /// be resumed. All ranks call it.
    pub fn begin_pass(&mut self, comm: &Communicator, number: u64) -> Result {
        match self.ledger.pending {
            Some(label) if label.number > number => {
                if first_rank(comm, self.work.is_own && self.work.writing.is_none())?.is_none() {
                    let has_failed = self.work.writing.as_ref().and_then(Task::error).is_some();
                    let lacks_a_file = first_rank(comm, has_failed)?.is_some();
                    self.abandon_beyond(comm, number, |disk| {
                        disk.abandon(label).or_else(|error| if lacks_a_file { Ok(()) } else { Err(error) })
                    })?;
                } else if comm.rank() == 0 {
                    // A write never began, so it can never be whole. This only frees its room, and the recovery needs no disk.
                    let disk = self.disk.clone();
                    self.queue_tidying(move || disk.abandon(label));
                }
                self.ledger.version += 1;
                (self.ledger.pending, self.last_start, self.work.hope) = (None, None, None);
            }
            Some(label) if comm.rank() == 0 && self.work.counting.is_none() => self.start_count(label),
            _ => {}
        }
        if self.ledger.ceiling.take().is_some() {
            self.ledger.version += 1;
        }
        self.start_tidying(comm, None);
        Ok(())
    }

    /// Decides whether the commit that will have `label` goes to disk. All ranks call it, with the commit before confirmed.
    pub fn plan(&mut self, comm: &Communicator, label: Label) -> Result {
        let is_due = self.last_start.is_none_or(|start| start.elapsed() >= self.interval);
        self.ledger.is_owed |= self.review(comm, is_due)?.any_flag;
        self.take_on_if_owed(label);
        Ok(())
    }

    fn take_on_if_owed(&mut self, label: Label) -> bool {
        let takes_on = self.ledger.is_owed && self.ledger.pending.is_none();
        if takes_on {
            (self.ledger.pending, self.ledger.is_owed) = (Some(label), false);
            (self.work, self.was_interrupted, self.last_start) =
                (Work { is_own: true, ..Work::default() }, false, Some(Instant::now()));
        }
        takes_on
    }

    /// Starts to write `image`, if `label` is pending. A collective since that was decided must have shown that all know of it.
    pub fn write_if_pending(&mut self, label: Label, image: &Image) {
        if self.ledger.pending == Some(label) {
            let (disk, copy) = (self.disk.clone(), image.clone());
            self.work.writing = Some(Task::spawn(move || disk.write(label, &copy)));
            if image.header.rank == 0 {
                self.start_count(label);
            }
        }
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
        let [is_writing, is_counting, is_tidying] =
            [writing, counting, &self.tidying].map(|task| task.as_ref().is_some_and(Task::is_busy).into());
        let (is_counted, error) =
            (counting.as_ref().is_some_and(Task::has_succeeded), writing.as_ref().and_then(Task::error));
        let ranks_from_here = comm.size() - comm.rank();
        let ranks_from_error = if error.is_some() { ranks_from_here } else { 0 };
        let mut facts =
            [is_writing, is_counting, is_tidying, is_counted.into(), flag.into(), ranks_from_error];
        comm.allreduce(InPlace, &mut facts, Operation::Max)?;
        let [is_writing, is_counting, is_tidying, is_counted, any_flag, any_error] = facts.map(|it| it > 0);
        let [.., ranks_from_first_error] = facts;

        self.ledger.version += 1;
        if !is_writing {
            self.work.hope = None;
        }
        let Some(label) = self.ledger.pending.take_if(|_| !is_writing && !is_counting) else {
            return Ok(Review { is_idle: !(is_writing || is_counting || is_tidying), any_flag });
        };
        if is_counted {
            (self.ledger.saved, self.ledger.has_failed) = (Some(label), false);
        } else if self.was_interrupted && !any_error {
            self.ledger.is_owed = true;
        } else {
            self.ledger.has_failed = true;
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
        if !is_counted && first_rank(comm, !comm.is_replacement())? == Some(comm.rank()) && comm.rank() > 0 {
            let disk = self.disk.clone();
            self.queue_tidying(move || disk.remove_unconfirmed(label));
        }
        Ok(Review { is_idle: false, any_flag })
    }

    /// Has rank 0 remove what is not needed, and make the run's folder again if the disk has come back empty.
    fn start_tidying(&mut self, comm: &Communicator, failed: Option<Label>) {
        let (run, ledger, hold) = (self.run(), self.ledger.clone(), self.hold.clone());
        if comm.rank() > 0 {
            if comm.rank() == comm.size() - 1 && hold.get().is_none() {
                self.queue_tidying(move || {
                    hold.get_or_init(|| run.disk.hold(run.id));
                    Ok(())
                });
            }
            return;
        }
        let tidy = move || {
            failed.map_or(Ok(()), |label| run.disk.remove(label))?;
            run.begin(ledger.build)?;
            hold.get_or_init(|| run.disk.hold(run.id));
            run.tidy(ledger.saved)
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
        // A write that fails is not tried again.
        let mut wanted = latest.map(|(label, _)| label.number).filter(|_| demand == Demand::Latest);
        let since = Instant::now();
        loop {
            let end_of_turn = Instant::now() + DISK_TURN;
            let counting = self.work.counting.as_ref().filter(|_| self.work.hope.is_none());
            for task in [self.work.writing.as_ref(), counting, self.tidying.as_ref()].into_iter().flatten() {
                task.wait_until(end_of_turn);
            }
            match (self.review(comm, since.elapsed() >= self.patience && comm.has_timeouts())?, latest) {
                (Review { is_idle: false, any_flag: false }, _) => {}
                (Review { is_idle: false, .. }, _) => {
                    fail!(Checkpoint, "a write to {} has not ended by SHOAL_DEADLINE", self.disk.0.display())
                }
                (_, Some((label, image))) => {
                    if let Some(number) = wanted.take() {
                        self.ledger.is_owed |= self.ledger.saved.is_none_or(|saved| saved.number < number);
                    }
                    if !self.take_on_if_owed(label) {
                        return Ok(());
                    }
                    comm.barrier()?;
                    self.write_if_pending(label, image);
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

    /// What this rank could write of `images`, should the job be about to end.
    pub fn rescue(&self, rank: Rank, confirmed: u64, mut images: Vec<Image>) -> Rescue {
        images.retain(|image| self.ledger.saved.is_none_or(|saved| saved.number < image.number()));
        let holdings = Holdings { run: self.run(), build: self.ledger.build, rank, confirmed, images };
        Rescue::new(holdings, self.patience)
    }

    /// Makes the next commit due. Its tidying removes what a rescue has written.
    pub fn note_rescue(&mut self) {
        self.last_start = None;
    }

    /// For the pass of `label`, which has succeeded here. Its last commit goes to disk, since the program may have stopped short.
    ///
    /// Returns what this rank must do if the loop ends with it, and finalizing then succeeds. The last rank to do that finishes
    /// the run. All ranks call it.
    pub fn end_pass(
        &mut self,
        comm: &Communicator,
        label: Label,
        image: Option<&Image>,
    ) -> Result<impl FnOnce() + Send + use<>> {
        self.start_tidying(comm, None);
        self.settle(comm, image.map(|image| (label, image)), Demand::Latest)?;
        let (run, rank) = (self.run(), comm.rank());
        let error = run.disk.sign_in(label, rank).err();
        let first_absent = first_rank(comm, error.is_some())?;
        Ok(move || {
            let error = match first_absent {
                Some(absent) => error.filter(|_| absent == rank),
                None if !shoal::progress::ending::await_output() => {
                    let reason = "it was asked to end, or its output may be lost";
                    (rank == 0).then(|| Error::Final(ErrorKind::Io, reason.into()))
                }
                None => run.disk.sign_out(label, rank).then(|| run.finish().err()).flatten(),
            };
            if let Some(error) = error {
                announce(format_args!(
                    "the job's checkpoints stay on disk, as those of an unfinished job: {error}"
                ));
            }
        })
    }
}

struct Review {
    /// No checkpoint is pending, and no rank is at work on the disk.
    is_idle: bool,
    /// Some rank has raised the flag that the caller gave.
    any_flag: bool,
}
