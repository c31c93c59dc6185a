//! Committing a checkpoint, and choosing the one from which a pass starts.

use std::collections::BTreeMap;
use std::ffi::OsString;

use shoal::init::settings::Settings;
use shoal::{Backlog, Communicator, InPlace, Operation};
use shoal_os::Region;

use crate::arrays::{Array, Arrays};
use crate::disk::run_name;
use crate::error::{Result, fail, is_fault};
use crate::image::Label;
use crate::memory::{Inventory, Memory};
use crate::partners::Partners;
use crate::rescue::Rescue;
use crate::saver::{Demand, Saver};
use crate::windows::WindowUse;
use crate::{announce, draw_id, first_rank, program};

/// Why the ranks meet.
#[derive(Clone, Copy)]
enum Occasion {
    Commit,
    Wait,
    Sync,
    End,
}

/// This rank's checkpoints, and its copies of others'.
pub struct Checkpoints<'job> {
    /// The loop's own communicator. The program has a duplicate.
    pub(crate) comm: Communicator<'job>,
    /// The latest checkpoint. Its `run` is 0 until this rank has learnt it, and its `number` until there is one.
    pub(crate) latest: Label,
    /// The number of the latest that this rank knows to be safe.
    pub(crate) confirmed: u64,
    /// That of the latest which another rank may know to be safe.
    checked: u64,
    partners: Partners,
    pub(crate) memory: Memory<'job>,
    pub(crate) saver: Option<Saver>,
    pub(crate) arrays: Arrays,
    /// The count of collectives when the pass began.
    pub(crate) first_collectives: u64,
    /// The same for the messages that this rank has sent.
    first_sent: i64,
    /// This rank's [balance of messages](Backlog::balance) when the pass began. Faults have lost some of those before.
    first_balance: i64,
    rack: Option<String>,
    /// The first error of a sync. The kernel reports a lost write only once.
    lost_output: Option<String>,
    /// For a binding that has windows to fill in.
    pub window_use: WindowUse,
    /// What marks the disk's checkpoint as finished, once the job has succeeded.
    clean_up: Option<Box<dyn FnOnce() + Send>>,
}

/// A pass in which any call has met a fault has failed, whatever the program has made of the error.
fn check_no_fault() -> Result {
    let fault = shoal::raw::returned_failures().iter().find(|failure| is_fault(failure)).cloned();
    fault.map_or(Ok(()), |fault| Err(fault.into()))
}

impl<'job> Checkpoints<'job> {
    pub(crate) fn new(comm: Communicator<'job>) -> Result<Self> {
        let settings = Settings::from_env().or_else(|error| -> Result<_> { fail!(Misuse, "{error}") })?;
        let rack = settings.rack_or_switches();
        let saver = Saver::new(&settings, comm.job_id());
        Ok(Self {
            comm,
            latest: Label::default(),
            confirmed: 0,
            checked: 0,
            partners: Partners::default(),
            memory: Memory::default(),
            saver,
            arrays: Arrays::default(),
            first_collectives: 0,
            first_sent: 0,
            first_balance: 0,
            rack,
            lost_output: None,
            window_use: WindowUse::default(),
            clean_up: None,
        })
    }

    /// The collectives and messages from now on are the program's. A binding that makes its own in a pass calls it after those.
    pub fn enter_program(&mut self) {
        self.first_collectives = self.comm.all_collectives_called();
        self.first_sent = self.comm.backlog().sent;
    }

    /// Whether this rank has sent another a message since the pass began.
    pub fn has_sent(&self) -> bool {
        self.comm.backlog().sent != self.first_sent
    }

    /// Makes a checkpoint of `arrays`, which may change as soon as it returns. All ranks call it, with no message on its way.
    ///
    /// Copies travel in the background. The checkpoint is confirmed when the next commit or [`wait`](Self::wait) returns.
    pub fn commit(&mut self, arrays: &[Array]) -> Result {
        shoal_os::scope(|scope| {
            let regions = BTreeMap::from_iter(arrays.iter().map(|it| (it.0.into(), scope.borrow(it.1))));
            if regions.len() < arrays.len() {
                fail!(Misuse, "two arrays have the same name");
            }
            self.commit_regions(&regions)
        })
    }

    /// Like [`commit`](Self::commit), for memory that is no slice.
    pub fn commit_regions(&mut self, regions: &BTreeMap<String, Region>) -> Result {
        check_no_fault()?;
        self.check_names(regions)?;
        self.check_no_input_missed()?;
        self.sync_output()?;
        self.comm.flush_all_windows()?;
        // Between this collective and that of the check, all ranks are in the commit. So none sends, or writes to another's window.
        self.confirm(Occasion::Commit)?;
        let label = Label { number: self.latest.number + 1, ..self.latest };
        if let Some(saver) = &mut self.saver {
            saver.plan(&self.comm, label)?;
        }
        let backlog = self.comm.backlog();
        let image = self.capture(label, regions);
        self.check_no_messages(backlog)?;
        self.latest.number += 1;
        if let Some(saver) = &mut self.saver {
            saver.write_if_pending(label, &image);
        }
        self.arrays.note_commit(label.number, regions);
        self.memory.add(&self.comm, &self.partners, image)
    }

    /// Waits until the last commit is confirmed, and the last that was due for the disk is there. All ranks call it.
    pub fn wait(&mut self) -> Result {
        self.wait_for(Occasion::Wait, Demand::Due)
    }

    /// Like [`wait`](Self::wait), but the last commit goes to disk whether it is due or not. All ranks call it.
    pub fn sync(&mut self) -> Result {
        self.wait_for(Occasion::Sync, Demand::Latest)?;
        if self.saver.is_none() {
            let lack = "no checkpoint can go to disk without SHOAL_CHECKPOINT_DIR";
            self.announce_first(Some(lack.into()))?;
            fail!(Io, "{lack}");
        }
        Ok(())
    }

    fn wait_for(&mut self, occasion: Occasion, demand: Demand) -> Result {
        check_no_fault()?;
        self.confirm(occasion)?;
        let latest =
            self.memory.image(self.latest.number, self.comm.rank()).map(|image| (self.latest, image));
        self.saver.as_mut().map_or(Ok(()), |saver| saver.wait(&self.comm, latest, demand))
    }

    /// What this rank can save without the others. No copy may be able to arrive any more.
    pub(crate) fn rescue(&mut self) -> Rescue {
        let _ = self.memory.finish_copies();
        let images = self.memory.images().iter();
        let images =
            images.filter(|image| (self.confirmed..=self.checked).contains(&image.number())).cloned();
        let rescue = |saver: &Saver| saver.rescue(self.comm.rank(), self.confirmed, images.collect());
        self.saver.as_ref().map(rescue).unwrap_or_default()
    }

    /// A program that meets the end of its input at once may go on with its defaults.
    pub(crate) fn check_no_input_missed(&self) -> Result {
        if self.comm.rank() == 0 && self.comm.is_replacement() && shoal_os::missing_input::has_been_read() {
            fail!(Misuse, "{}", shoal_os::missing_input::COMPLAINT);
        }
        Ok(())
    }

    /// What was written before a commit, or in the last pass, will never be written again.
    fn sync_output(&mut self) -> Result {
        if let Err(cause) = shoal_os::files::sync_all(&self.folder_name()) {
            self.lost_output.get_or_insert(cause.to_string());
        }
        self.lost_output.as_ref().map_or(Ok(()), |cause| fail!(Io, "{cause}"))
    }

    /// Prints the `notice` of the first rank that has one. All ranks call it.
    pub fn announce_first(&self, notice: Option<String>) -> Result {
        let is_first = first_rank(&self.comm, notice.is_some())? == Some(self.comm.rank());
        if let Some(notice) = notice.filter(|_| is_first) {
            announce(format_args!("{notice}"));
        }
        Ok(())
    }

    /// The number of the checkpoint that was last committed or restored, or else 0.
    pub fn latest_number(&self) -> u64 {
        self.latest.number
    }

    /// The name of the folder in which this job writes its checkpoints.
    pub fn folder_name(&self) -> OsString {
        run_name(self.comm.job_id())
    }

    /// Fails on all ranks if any message is unfinished, wherever it is. A recovery would lose it.
    fn check_no_messages(&self, own: Backlog) -> Result {
        let mut sums = [own.balance - self.first_balance, own.has_unreceived.into(), own.is_receiving.into()];
        self.comm.allreduce(InPlace, &mut sums, Operation::Sum)?;
        if sums == [0; 3] {
            return Ok(());
        }
        if let Some(rank) = first_rank(&self.comm, own.is_receiving)? {
            fail!(
                Misuse,
                "rank {rank} has a receive under way, and a checkpoint cannot save it; complete it first"
            );
        }
        let message = match first_rank(&self.comm, self.comm.backlog().has_unreceived)? {
            Some(rank) => format!("a message waits for rank {rank}"),
            None => "a message has been sent and not received".into(),
        };
        fail!(Misuse, "{message}, and a checkpoint cannot save it; receive it first")
    }

    /// Waits until every copy of the latest checkpoint has arrived and been checked. Only then do the earlier ones go.
    fn confirm(&mut self, occasion: Occasion) -> Result {
        self.finish_copies(occasion)?;
        self.confirmed = self.latest.number;
        self.memory.keep_only(|number| number == self.confirmed);
        let oldest = self.saver.as_ref().and_then(Saver::oldest).unwrap_or(self.confirmed);
        self.arrays.note_oldest(oldest);
        Ok(())
    }

    /// Returns once all ranks have their copies.
    fn finish_copies(&mut self, occasion: Occasion) -> Result {
        self.memory.finish_copies()?;
        self.checked = self.latest.number;
        let mut ranks_at = [
            0,
            0,
            0,
            0,
            (self.window_use.restored != 0).into(),
            self.window_use.has_doubtful_access().into(),
            self.arrays.seeds.is_any_overwritten().into(),
        ];
        ranks_at[occasion as usize] = 1;
        self.comm.allreduce(InPlace, &mut ranks_at, Operation::Sum)?;
        let [commit, wait, sync, end, restorers, early_origins, overwriters] = ranks_at;
        let seeds = std::mem::take(&mut self.arrays.seeds);
        if overwriters > 0 {
            seeds.check(&self.comm)?;
        }
        if restorers > 0 && early_origins > 0 {
            self.window_use.check(&self.comm)?;
        }
        self.window_use.young.clear();
        if ranks_at[occasion as usize] != self.comm.size() {
            fail!(
                Misuse,
                "ranks disagree on when to commit: {commit} commit, {wait} wait, {sync} sync and {end} have finished"
            );
        }
        Ok(())
    }

    /// Leaves nothing under way, after a pass that has succeeded here.
    pub(crate) fn end_pass(&mut self) -> Result {
        check_no_fault()?;
        self.check_all_restored()?;
        self.sync_output()?;
        self.confirm(Occasion::End)?;
        if let Some(saver) = &mut self.saver {
            let image = self.memory.image(self.latest.number, self.comm.rank());
            self.clean_up = Some(Box::new(saver.end_pass(&self.comm, self.latest, image)?));
        }
        Ok(())
    }

    /// For when all have agreed that the loop is finished. The job may yet fail, so the run is finished only once all have finalized.
    pub(crate) fn end_run(&mut self) {
        self.comm.become_world();
        if let Some(clean_up) = self.clean_up.take() {
            shoal::raw::after_finalizing(clean_up);
        }
    }

    /// Gives every rank its image of one checkpoint, and returns the number of that, or 0. All ranks call it.
    ///
    /// The caller must finish another collective before it commits. That shows that no rank still has an image with a later number.
    pub(crate) fn begin_pass(&mut self) -> Result<u64> {
        self.arrays.begin_pass();
        self.window_use = WindowUse::default();
        self.first_balance = self.comm.backlog().balance;
        self.meet()?;
        // Any of them may be chosen, and so be confirmed.
        self.checked = u64::MAX;
        let inventory = self.memory.take_inventory(&self.comm)?.filter(|it| it.number() >= self.confirmed);
        let of_confirmed = self.memory.images().iter().find(|image| image.number() == self.confirmed);
        let lost_pass = of_confirmed.map_or(0, |image| image.header.label.pass);
        self.latest.number = inventory.as_ref().map_or(0, |it| it.number());
        self.memory.keep_only(|number| number <= self.latest.number);
        self.checked = self.latest.number;
        match inventory {
            Some(inventory) => self.adopt(&inventory)?,
            None if self.confirmed > 0 || self.saver.as_ref().and_then(Saver::oldest).is_some() => {
                self.load(lost_pass)?
            }
            None => {}
        }
        self.inherit_first_values();
        let number = self.latest.number;
        self.arrays.note_start(number);
        if let Some(saver) = &mut self.saver {
            saver.begin_pass(&self.comm, number)?;
        }
        Ok(number)
    }

    /// Mends the checkpoint that was chosen. It takes the place of the confirmed one, whose lost copies are not made again.
    fn adopt(&mut self, inventory: &Inventory) -> Result {
        self.memory.repair(&self.comm, &self.partners, inventory)?;
        if (1..self.latest.number).contains(&self.confirmed) {
            if inventory.lacks_copies {
                self.memory.finish_copies()?;
            }
            self.comm.barrier()?;
            self.confirmed = self.latest.number;
        }
        Ok(())
    }

    /// Tells the spares what the others know, and chooses partners.
    fn meet(&mut self) -> Result {
        let (has_disk, has_rack) = (self.saver.is_some(), self.rack.is_some());
        let mut any = [!self.comm.is_replacement(), has_disk, !has_disk, has_rack, !has_rack].map(u8::from);
        self.comm.allreduce(InPlace, &mut any, Operation::Max)?;
        let any_founder = match any {
            [_, 1, 1, ..] => fail!(Misuse, "only some processes have SHOAL_CHECKPOINT_DIR"),
            [.., 1, 1] => fail!(Misuse, "only some processes have SHOAL_RACK"),
            [any_founder, ..] => any_founder == 1,
        };
        let mut known = [self.latest.run, self.confirmed, draw_id()];
        self.comm.allreduce(InPlace, &mut known, Operation::Max)?;
        let [known_run, confirmed, pass] = known;
        let saved = self.saver.as_mut().map_or(Ok(0), |saver| saver.meet(&self.comm, any_founder))?;
        if known_run == 0 && !any_founder && saved == 0 {
            fail!(Checkpoint, "every rank that knew of the checkpoints has been lost");
        }
        self.confirmed = confirmed.max(saved);
        self.latest = Label { run: self.comm.job_id(), pass, ranks: self.comm.size() as u64, ..self.latest };
        self.partners = Partners::choose(&self.comm, self.rack.as_deref())?;
        Ok(())
    }

    /// Goes back to the disk's checkpoint, since memory lacks some of the last that was confirmed.
    /// `lost_pass` is the pass that captured that, or 0 if this rank has none of it.
    fn load(&mut self, lost_pass: u64) -> Result {
        let (lost, ranks) = (self.confirmed, self.latest.ranks);
        let pass = self.comm.allreduce_one(lost_pass, Operation::Max)?;
        let captured = (pass != 0).then_some(Label { number: lost, pass, ..self.latest });
        let choice = self.saver.as_mut().map_or(Ok(None), |saver| saver.go_back(&self.comm, captured))?;
        let (Some(Saver { disk, .. }), Some(label)) = (&self.saver, choice) else {
            if lost == 0 {
                return Ok(());
            }
            fail!(
                Checkpoint,
                "checkpoint {lost} was lost with a rank and its partner, and none is on disk (SHOAL_CHECKPOINT_DIR)"
            );
        };
        let folder = disk.folder(label);
        if label.ranks != ranks {
            fail!(Checkpoint, "{} is of {} ranks, and this job has {ranks}", folder.display(), label.ranks);
        }
        let image = disk.read(label, self.comm.rank(), self.memory.buffer())?;
        if !program::is_command(&image.header.command, disk.record(label.run)?.as_ref()) {
            let [theirs, ours] = [&image.header.command, &program::command()].map(|words| words.join(" "));
            fail!(Checkpoint, "{} is of `{theirs}`, and this job runs `{ours}`", folder.display());
        }
        // Older checkpoints may go only once every rank has found its file whole.
        self.comm.barrier()?;
        if self.comm.rank() == 0 {
            let loss = format!("checkpoint {lost} is not whole in memory, so ");
            let reason = if label.number < lost { &loss } else { "" };
            announce(format_args!("{reason}checkpoint {} is read from {}", label.number, folder.display()));
        }
        (self.latest.number, self.confirmed) = (label.number, label.number);
        self.memory.add(&self.comm, &self.partners, image)
    }
}
