//! Proving that a pass which starts from a checkpoint computes what the pass that made it went on to compute.
//! docs/design/proof.md has the protocol.
//!
//! After a commit, each rank *looks* at its protected arrays now and then, and leaves a *record* of their digests with
//! its keeper. A fresh pass from that checkpoint looks at the same moments. If it sees something else, and further fresh
//! passes see the same as it, the model has state that it has not protected.
//!
//! A fault that comes too early for a record is followed by a *rehearsal*: all start again on purpose after the next commit.
//! A job that resumes is held to the record that the earlier one has left on disk, and is never rehearsed unasked.
//! Nothing from before the latest commit is ever repeated.

mod budget;
mod check;
mod counters;
mod digest;
mod known;
mod limits;
mod record;
mod set_up;
mod shake;
mod verdict;
mod watch;

use std::collections::BTreeMap;

use shoal::init::settings::{Proving, Settings};
use shoal::link::moves::{self, Plan};
use shoal::{Communicator, Operation, Shipment, link};
use shoal_os::Region;

use self::budget::Budget;
use self::check::{Check, Stepping};
use self::counters::{Counter, Find};
use self::digest::Digest;
use self::known::Known;
use self::limits::{POSTPONEMENTS, REHEARSALS};
pub use self::record::record_for_disk;
use self::record::{Lessons, Look, Moment, Preface, Record, Records, Rehearsal};
use self::set_up::{SetUp, Sign};
use self::shake::Shaker;
use self::verdict::Verdict;
pub use self::watch::{is_watching, note_race};
use crate::checkpoints::Checkpoints;
use crate::disk::Disk;
use crate::error::{Error, ErrorKind, Result};
use crate::image::{Image, Label};
use crate::{announce, first_of, first_rank};

/// One rank's part in the proof, during one pass.
pub(crate) struct Proof<'job> {
    comm: Communicator<'job>,
    /// Ranks say that they are ready at no fixed place among their other calls, so that has a communicator to itself.
    aside: Communicator<'job>,
    /// Otherwise it only ends the pass for a move.
    pub is_on: bool,
    is_rehearsal_asked: bool,
    /// Why ranks are to move, at the next start. It is the same on all ranks.
    moving: Option<String>,
    records: Records,
    lessons: Lessons,
    budget: Budget,
    stage: Stage,
    /// The same on all ranks: the rehearsal that is under way or being checked, and the one that the next commit begins.
    rehearsal: Option<Rehearsal>,
    due: Option<Rehearsal>,
    /// Whether this rank has said that all may start again. It ends once all have said so.
    readiness: Option<Shipment<'job>>,
    shaker: Shaker,
    /// The program's calls since the pass began or last committed, while it has been watched.
    calls: u32,
    /// The checkpoint that was last committed or restored.
    number: u64,
    pub arrays: Known,
    counters: Vec<Counter>,
    /// The checkpoint that is being checked, until the pass's first commit. Only that can have the same state.
    restored: Option<Image>,
    /// The arrays, as they were committed, that a short rehearsal waits to see changed.
    awaited: BTreeMap<String, Digest>,
    /// How often the rehearsal may yet be put off for them.
    postponements: u32,
    /// Whether the record has just come to cover a whole step, and so is worth its place on disk.
    is_record_new: bool,
}

enum Stage {
    Idle,
    Recording {
        has_step: bool,
        /// For a short rehearsal.
        has_enough: bool,
    },
    Checking(Box<Check>),
    /// This commit has the same state as the checkpoint, as in a model that commits at the top of its loop.
    Recommitting(Box<Check>),
}

fn shelf_error(cause: std::io::Error) -> Error {
    Error::Final(ErrorKind::Io, format!("the keeper cannot hold what proves a recovery: {cause}"))
}

impl<'job> Checkpoints<'job> {
    pub(crate) fn prove(&mut self, work: impl FnOnce(&mut Proof<'job>) -> Result) -> Result {
        // A program that has ignored a fault may have anything in its arrays.
        self.proof.as_mut().filter(|_| !link::is_doomed()).map_or(Ok(()), work)
    }

    /// For a meeting of all ranks that may end a check. What the disk had before a recovery stays until that is proved,
    /// and a refusal withdraws all that has been saved since.
    pub(crate) fn hear_proof(&mut self, meet: impl FnOnce(&mut Proof<'job>) -> Result) -> Result {
        link::stop_if_doomed();
        let outcome = self.prove(meet);
        match (&outcome, &mut self.saver) {
            (Ok(()), Some(saver)) => saver.doubt(self.proof.as_ref().and_then(Proof::unproved_recovery))?,
            (Err(Error::Final(ErrorKind::Checkpoint, _)), _) => self.withdraw_doubted()?,
            _ => {}
        }
        outcome
    }

    /// For a binding, before each `call` that communicates, while [`is_watching`] holds. `find` gives a protected array by its name,
    /// if that can be read. `is_quiet` says whether only this thread can be writing to the arrays.
    pub fn before_call(&mut self, call: &str, find: Find, is_quiet: &dyn Fn() -> bool) -> Result {
        self.prove(|proof| proof.before_call(call, find, is_quiet))?;
        if let (Some(proof), Some(saver)) = (&mut self.proof, &mut self.saver)
            && std::mem::take(&mut proof.is_record_new)
        {
            saver.write_record(self.latest.number, self.comm.rank());
        }
        Ok(())
    }

    /// For a binding that has named an array, and takes it to stay at `address`. Without one, it asks where the array is.
    pub fn note_place(&mut self, name: &str, address: Option<usize>) {
        if let Some(proof) = &mut self.proof
            && matches!(proof.stage, Stage::Checking(_))
        {
            proof.arrays.watch_place(name, address);
        }
    }

    /// For a binding, before [`commit_regions`](Self::commit_regions), unless another rank may still be writing to those.
    pub fn before_commit(&mut self, regions: &BTreeMap<String, Region>) {
        if let Some(proof) = self.proof.as_mut().filter(|_| !link::is_doomed()) {
            proof.enter_commit(&|name| regions.get(name).cloned());
        }
    }
}

impl<'job> Proof<'job> {
    /// For a pass that starts from `image`, if any. An earlier job may have left its record on `disk`. All ranks call it.
    pub fn begin(comm: &Communicator<'job>, image: Option<&Image>, disk: Option<&Disk>) -> Result<Self> {
        let proving = Settings::from_env().map_or(Proving::On, |settings| settings.proving);
        let mut lessons = Lessons::load().map_err(shelf_error)?;
        let records = Records::open().map_err(shelf_error)?;
        let record = image.map_or(Ok(None), |it| records.find(it.header.label)).map_err(shelf_error)?;
        let trial = lessons
            .trial
            .as_ref()
            .filter(|it| record.as_ref().is_some_and(|r| r.preface.origin == it.origin));
        let suspects = trial.map(|it| it.suspects.clone()).unwrap_or_default();
        let is_resuming = link::pass() == 0 || lessons.is_resuming && link::was_on_purpose();
        let flags = [proving == Proving::Off, proving == Proving::Rehearse, !is_resuming].map(u32::from);
        let mut most = [flags[0], flags[1], flags[2], lessons.rehearsals, trial.map_or(0, |it| it.passes)]
            .map(u64::from);
        crate::maxima(comm, &mut most)?;
        let [is_off, is_asked, is_recovering, rehearsals, earlier_passes] = most.map(|it| it as u32);
        let is_on = is_off == 0;
        lessons.rehearsals = rehearsals;
        lessons.is_resuming = image.is_some() && is_recovering == 0;

        let mut proof = Self {
            comm: comm.clone(),
            aside: comm.duplicate()?,
            is_on,
            is_rehearsal_asked: is_on && is_asked == 1,
            moving: None,
            records,
            lessons,
            budget: Budget::new(),
            stage: Stage::Idle,
            rehearsal: None,
            due: None,
            readiness: None,
            shaker: Shaker::new(earlier_passes, comm),
            calls: 0,
            number: image.map_or(0, Image::number),
            arrays: Known::default(),
            counters: Vec::new(),
            restored: None,
            awaited: BTreeMap::new(),
            postponements: 0,
            is_record_new: false,
        };
        if let Some(cause) = link::cause().filter(|_| link::was_on_purpose()) {
            proof.say(&format!("starting again from checkpoint {}, {cause}", proof.number));
        }
        let Some(image) = image.filter(|_| is_on) else { return Ok(proof) };
        if link::pass() > 0 {
            let set_up = (earlier_passes > 0).then(|| SetUp::new(image, suspects));
            proof.begin_check(record.unwrap_or_default(), image, set_up)?;
            return Ok(proof);
        }
        // Without a record the earlier job may have ended at its commit, and then its user expects no step to be repeated.
        let mut record =
            disk.and_then(|disk| Record::from_disk(&disk.read_steps(image.header.label, comm.rank())?));
        if let Some(record) = &mut record {
            record.preface.label = image.header.label;
            proof.records.copy(record);
        }
        proof.lessons.is_resuming = first_rank(comm, record.is_some())?.is_some();
        if proof.lessons.is_resuming {
            proof.begin_check(record.unwrap_or_default(), image, None)?;
        }
        Ok(proof)
    }

    /// There is a `set_up` on all ranks if an earlier fresh pass has been held to the `record`.
    fn begin_check(&mut self, record: Record, image: &Image, set_up: Option<SetUp>) -> Result {
        self.lessons.store().map_err(shelf_error)?;
        self.rehearsal = first_of(&self.comm, record.preface.rehearsal)?;
        (self.counters, self.restored) = (record.preface.counters.clone(), Some(image.clone()));
        let check = Check::new(record, known::digests_of(image), set_up);
        self.stage = Stage::Checking(Box::new(check));
        watch::set(true);
        self.get_ready_if_done()
    }

    /// Adds a look to the record, if there is time for it.
    fn record(&mut self, moment: Moment, find: Find) {
        if self.rehearsal.is_none() && !self.budget.pay_for_look() {
            return self.stop();
        }
        let look = Look { moment, arrays: self.arrays.digests(find) };
        self.awaited.retain(|name, then| look.arrays.get(name) == Some(then));
        if let Stage::Recording { has_step, has_enough } = &mut self.stage
            && look.moment.is_enough()
        {
            self.is_record_new = !std::mem::replace(has_step, true);
            *has_enough |= self.awaited.is_empty();
        }
        self.records.add(&look);
    }

    fn stop(&mut self) {
        self.stage = Stage::Idle;
        watch::set(false);
    }

    /// For a commit that this rank enters, if no other can be writing to its arrays. The others may never come.
    fn enter_commit(&mut self, find: Find) {
        if matches!(self.stage, Stage::Recording { .. }) && self.rehearsal.is_none() {
            self.record_commit(find);
        }
    }

    fn record_commit(&mut self, find: Find) {
        counters::read(&mut self.counters, find);
        let changed = self.counters.iter().filter(|it| it.value_in(&self.arrays.heads) != Some(&it.value));
        self.record(Moment::Commit(changed.cloned().collect()), find);
    }

    /// For when all ranks are in a commit, and before it saves anything.
    pub fn meet_in_commit(&mut self, find: Find) -> Result {
        self.arrays.note_moves(find);
        match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Checking(mut check) => {
                counters::read(&mut self.counters, find);
                let digests = self.arrays.digests(find);
                let restored = self.restored.take();
                let own =
                    if restored.is_some() { check.stepping(&self.counters, &digests) } else { Stepping::Yes };
                let stepping = self.comm.allreduce_one(own as u8, Operation::Max)?;
                let has_stepped = ![Stepping::No as u8, Stepping::LikelyNot as u8].contains(&stepping);
                if let Some(image) = restored.filter(|_| !has_stepped) {
                    link::note_repeated_commit(self.number + 1);
                    let changed = check.changed(&digests);
                    set_up::note_originals(
                        &mut check.record.preface.originals,
                        &image,
                        changed,
                        &self.arrays,
                        find,
                    );
                    if let Some(set_up) = &mut check.set_up {
                        set_up.note(Sign::Recommit, &self.arrays, find);
                    }
                    self.stage = Stage::Recommitting(check);
                    return Ok(());
                }
                link::note_repeated_commit(0);
                if let Some(pairing) = check.reach_commit(&self.counters) {
                    check.compare(pairing, digests.clone(), find);
                }
                self.judge(*check, Some(digests))
            }
            _ if self.rehearsal.is_some() => {
                self.record_commit(find);
                self.rehearse()
            }
            _ => Ok(()),
        }
    }

    /// For a commit of `regions` that has become checkpoint `label`.
    pub fn leave_commit(&mut self, label: Label, regions: &BTreeMap<String, Region>) -> Result {
        (self.number, self.calls, self.is_record_new) = (label.number, 0, false);
        if let Stage::Recommitting(mut check) = std::mem::replace(&mut self.stage, Stage::Idle) {
            check.record.preface.label = label;
            self.records.copy(&check.record);
            self.stage = Stage::Checking(check);
            return Ok(());
        }
        let before = self.arrays.note_commit(regions);
        let is_asked = self.is_rehearsal_asked && self.lessons.rehearsals < REHEARSALS;
        if !matches!(self.due, Some(Rehearsal::Short(_))) {
            self.awaited.clear();
        }
        self.rehearsal = self.due.take().or(is_asked.then_some(Rehearsal::Asked));
        self.rehearsal = self.rehearsal.or(self.moving.is_some().then_some(Rehearsal::Move));
        let has_time = self.is_on && self.budget.grant(label.number, regions.values().map(Region::len).sum());
        if self.rehearsal.is_none() && !has_time {
            self.stop();
            return Ok(());
        }
        self.counters = counters::choose(&self.arrays.heads, &before);
        self.stage = Stage::Recording { has_step: false, has_enough: false };
        watch::set(!self.counters.is_empty());
        let (counters, moved) = (self.counters.clone(), self.arrays.moved.clone());
        // The pass after a move is checked like that after a fault.
        let rehearsal = self.rehearsal.filter(|it| *it != Rehearsal::Move);
        let preface = Preface { label, origin: label, rehearsal, counters, moved, ..Preface::default() };
        self.records.begin(&preface);
        Ok(())
    }

    /// For when the model has returned on all ranks.
    pub fn meet_at_end(&mut self) -> Result {
        watch::set(false);
        match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Checking(check) => self.judge(*check, None)?,
            Stage::Recording { has_enough, .. }
                if self.rehearsal == Some(Rehearsal::Asked)
                    && first_rank(&self.comm, has_enough)?.is_some() =>
            {
                self.rehearse()?
            }
            _ => {}
        }
        // All that the model writes at its end would be written twice.
        if let Some(Rehearsal::Short(recovery) | Rehearsal::Whole(recovery)) = self.due.or(self.rehearsal) {
            self.say(&format!(
                "warning: the run has ended before the recovery from checkpoint {recovery} could be checked; see --rehearse"
            ));
        } else if self.is_rehearsal_asked && self.lessons.rehearsals == 0 {
            self.say("warning: nothing was rehearsed, since no step followed a commit");
        }
        self.get_ready();
        self.readiness.take().expect("this rank is ready").wait()?;
        Ok(())
    }

    /// Whether a rehearsal that the user has asked for is under way, or is being checked.
    pub fn is_rehearsing(&self) -> bool {
        self.rehearsal == Some(Rehearsal::Asked)
    }

    /// The checkpoint of a recovery whose check has been put off.
    fn unproved_recovery(&self) -> Option<u64> {
        match self.due.or(self.rehearsal)? {
            Rehearsal::Short(recovery) | Rehearsal::Whole(recovery) => Some(recovery),
            Rehearsal::Asked | Rehearsal::Move => None,
        }
    }

    /// For a commit that all ranks have met in. Whether nothing is left to prove of this pass's start.
    pub fn is_done(&self) -> bool {
        self.unproved_recovery().is_none() && self.may_move()
    }

    /// Likewise, whether a move can follow this commit.
    pub fn may_move(&self) -> bool {
        self.moving.is_none() && !matches!(self.stage, Stage::Recommitting(_))
    }

    /// Has all ranks start again after this commit, as soon as they have a record of two steps to hold the next pass to.
    pub fn end_pass_for_move(&mut self, why: String) {
        self.moving = Some(why);
    }

    fn get_ready(&mut self) {
        self.readiness.get_or_insert_with(|| self.aside.start_barrier());
    }

    /// Once a rank has reached all the looks of its record, any may have the pass repeated.
    fn get_ready_if_done(&mut self) -> Result {
        if let Stage::Checking(check) = &mut self.stage
            && check.has_seen_all()
            && self.readiness.is_none()
        {
            check.teach(&mut self.lessons);
            self.lessons.store().map_err(shelf_error)?;
            self.get_ready();
        }
        Ok(())
    }

    /// All ranks call it.
    fn rehearse(&mut self) -> Result {
        self.get_ready();
        self.readiness.take().expect("this rank is ready").wait()?;
        if self.postponements > 0 && first_rank(&self.comm, !self.awaited.is_empty())?.is_some() {
            (self.due, self.postponements) = (self.rehearsal.take(), self.postponements - 1);
        } else if first_rank(&self.comm, link::is_asked_to_end())?.is_none() {
            // Otherwise the model, started again, would not know of the signal.
            self.start_rehearsal()
        }
        Ok(())
    }

    fn start_rehearsal(&self) -> ! {
        if let Some(why) = &self.moving {
            link::start_again(why)
        }
        link::start_again(&match self.rehearsal {
            Some(Rehearsal::Short(recovery) | Rehearsal::Whole(recovery)) => {
                format!("to check the recovery from checkpoint {recovery}")
            }
            _ => "as a rehearsal".into(),
        })
    }

    fn repeat(&self) -> ! {
        link::start_again("to see whether a difference from the first time has come by chance")
    }

    /// A node may compute other bits than the one whose ranks it has taken. Only if they differ on that too is the model at fault.
    fn go_back(&mut self) -> Result {
        self.lessons.trial = None;
        self.lessons.store().map_err(shelf_error)?;
        moves::plan(Plan::Back);
        self.comm.barrier()?;
        link::start_again("back on the old node, since the new one computes other values")
    }

    /// Ends a check, at a commit of these `arrays` or else at the end. All ranks call it.
    fn judge(&mut self, mut check: Check, arrays: Option<BTreeMap<String, Digest>>) -> Result {
        watch::set(false);
        check.record.preface.moved.extend(self.arrays.moved.iter().cloned());
        if self.readiness.is_none() {
            check.teach(&mut self.lessons);
            self.get_ready();
        }
        self.readiness.take().expect("this rank is ready").wait()?;
        let freed = self.arrays.take_freed();
        // At its end a model may free what it likes.
        if let Some(arrays) = &arrays {
            check.teach_at_commit(&mut self.lessons, &self.counters, arrays.clone());
            verdict::refuse_abandoned(&self.comm, freed, &check, arrays, &self.lessons)?;
        }
        verdict::excuse_only_copies(&self.comm, &mut check)?;
        let (names, is_race) = (self.arrays.names(), watch::is_race(&self.lessons));
        let (mut verdict, warning) = verdict::reach(&self.comm, &check, &mut self.lessons, &names, is_race)?;
        let is_cleared = matches!(verdict, Verdict::Proved | Verdict::Open { .. });
        if is_cleared && std::mem::take(&mut self.lessons.is_resuming) {
            // No fault has come, so nothing is repeated for want of a longer record.
            verdict = Verdict::Proved;
        } else if is_cleared {
            self.lessons.exercised.extend(check.exercised());
            let arrays = arrays.unwrap_or_default();
            let untried = verdict::untried(&self.comm, &self.lessons, check.changed(&arrays))?;
            self.awaited = arrays.clone();
            self.awaited.retain(|name, _| untried.contains(name));
            if first_rank(&self.comm, !untried.is_empty())?.is_some() && matches!(verdict, Verdict::Proved) {
                (verdict, self.postponements) = (Verdict::Open { needs_commit: false }, POSTPONEMENTS);
            }
            if matches!(verdict, Verdict::Proved)
                && !verdict::has_tried_all_ranks(&self.comm, &check, &arrays, &mut self.lessons)?
            {
                verdict = Verdict::Open { needs_commit: false };
            }
        }
        let rehearsal = self.rehearsal.take();
        // After a fault in a rehearsal, its record may end early.
        let is_complete = link::was_on_purpose();
        if rehearsal == Some(Rehearsal::Asked) && is_complete && !matches!(verdict, Verdict::Repeat) {
            self.lessons.rehearsals += 1;
        }
        self.lessons.store().map_err(shelf_error)?;
        warning.iter().for_each(|text| self.say(text));
        match (verdict, rehearsal) {
            (Verdict::Refused(_), None) if first_rank(&self.comm, !moves::has_way_back())?.is_none() => self.go_back()?,
            (Verdict::Refused(text), _) => return Err(Error::Final(ErrorKind::Checkpoint, text)),
            (Verdict::Repeat, _) => {
                self.comm.barrier()?;
                self.repeat()
            }
            (Verdict::Proved, Some(Rehearsal::Asked)) => {
                self.say(&format!("the rehearsal from checkpoint {} has found nothing forgotten", self.number))
            }
            (Verdict::Proved, _) => {}
            (Verdict::Open { .. }, Some(Rehearsal::Whole(_) | Rehearsal::Asked)) if is_complete => self.say(&format!(
                "warning: the rehearsal from checkpoint {} could compare nothing; protect the step's number, as an integer",
                self.number
            )),
            (Verdict::Open { .. }, Some(Rehearsal::Short(recovery) | Rehearsal::Whole(recovery))) => {
                self.due = Some(Rehearsal::Whole(recovery))
            }
            (Verdict::Open { needs_commit: true }, _) => self.due = Some(Rehearsal::Whole(self.number)),
            (Verdict::Open { needs_commit: false }, _) => self.due = Some(Rehearsal::Short(self.number)),
        }
        Ok(())
    }

    fn say(&self, text: &str) {
        if self.comm.rank() == 0 {
            announce(format_args!("{text}"));
        }
    }
}
