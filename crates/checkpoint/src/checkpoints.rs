//! Committing a checkpoint, and choosing the one from which a pass starts.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;

use shoal::init::settings::Settings;
use shoal::{Backlog, Communicator, Data, InPlace, Operation};
use shoal_os::Region;
use zerocopy::IntoBytes;

use crate::disk::run_name;
use crate::error::{Result, fail, is_fault};
use crate::image::{Header, Image, Label};
use crate::memory::Memory;
use crate::partners::Partners;
use crate::saver::Saver;
use crate::seeds::Seeds;
use crate::windows::WindowUse;
use crate::{announce, draw_id, first_rank, program};

/// The type of an array that a pass has named, but only with no elements. It is in users' checkpoints.
const NEVER_FILLED: &str = "none";

/// Begins the name under which an image has an array's first value. No name in C can begin so.
const FIRST_VALUE_OF: &str = "\0first value of ";

/// Part of a rank's state, under its name.
pub struct Array<'a>(&'a str, &'a [u8]);

impl<'a> Array<'a> {
    /// Names `values`.
    pub fn new<T: Data>(name: &'a str, values: &'a [T]) -> Self {
        Self(name, values.as_bytes())
    }
}

/// Why the ranks meet.
#[derive(Clone, Copy)]
enum Occasion {
    Commit,
    Wait,
    End,
}

/// What an array held when it was first named.
struct FirstValue {
    bytes: Vec<u8>,
    /// The number of the first checkpoint that has the array.
    since: Option<u64>,
    /// The array was then restored, so the program may not have set it.
    is_doubtful: bool,
}

/// This rank's checkpoints, and its copies of others'.
pub struct Checkpoints<'job> {
    /// The loop's own communicator. The program has a duplicate.
    pub(crate) comm: Communicator<'job>,
    /// The latest checkpoint. Its `run` is 0 until this rank has learnt it, and its `number` until there is one.
    latest: Label,
    /// The number of the latest that this rank knows to be safe.
    pub(crate) confirmed: u64,
    partners: Partners,
    memory: Memory<'job>,
    saver: Option<Saver>,
    /// The names that this pass has restored.
    restored: BTreeSet<String>,
    /// The types of their elements, where those are known.
    types: BTreeMap<String, String>,
    /// The arrays that were empty when this pass began, and that it has yet to name.
    unnamed: BTreeSet<String>,
    /// What each array held when it was first named, until every checkpoint that could be chosen has it. A program may set its
    /// arrays before the loop, and would otherwise start again with what a failed pass had made of them.
    first_values: BTreeMap<String, FirstValue>,
    /// The names that any pass has restored.
    ever_restored: BTreeSet<String>,
    seeds: Seeds,
    /// The count of collectives when the pass began.
    first_collectives: u64,
    /// The same for the messages that this rank has sent.
    first_sent: i64,
    /// This rank's [balance of messages](Backlog::balance) when the pass began. Faults have lost some of those before.
    first_balance: i64,
    rack: Option<String>,
    /// The first error of a sync. The kernel reports a lost write only once.
    lost_output: Option<String>,
    /// For a binding that has windows to fill in.
    pub window_use: WindowUse,
    /// What removes the checkpoints from the disk, once the job has succeeded.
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
            partners: Partners::default(),
            memory: Memory::default(),
            saver,
            restored: BTreeSet::new(),
            types: BTreeMap::new(),
            unnamed: BTreeSet::new(),
            first_values: BTreeMap::new(),
            ever_restored: BTreeSet::new(),
            seeds: Seeds::default(),
            first_collectives: 0,
            first_sent: 0,
            first_balance: 0,
            rack,
            lost_output: None,
            window_use: WindowUse::default(),
            clean_up: None,
        })
    }

    /// Fills `values` from the checkpoint from which this pass starts. If that lacks the name, or there is none, they get
    /// what they held when the name was first given. Each pass calls it for each array, before it commits that.
    pub fn restore<T: Data>(&mut self, name: &str, values: &mut [T]) -> Result {
        // Only the names of the built-in types are the same in every build.
        let element = Some(std::any::type_name::<T>()).filter(|name| !name.contains("::"));
        shoal_os::scope(|scope| {
            self.restore_region(name, element.map(String::from), &scope.borrow_mut(values))
        })
    }

    /// Like [`restore`](Self::restore), for memory that is no slice. `element` names the type of its values, if they have one.
    pub fn restore_region(&mut self, name: &str, element: Option<String>, region: &Region) -> Result {
        if self.restored.contains(name) {
            fail!(Misuse, "two arrays have the name `{name}`");
        }
        let image = self.memory.image(self.latest.number, self.comm.rank());
        if let (Some(saver), Some(image)) = (&self.saver, image)
            && image.array(name).is_none()
            && !region.is_empty()
        {
            saver.check_new_array(self.latest.number, name)?;
        }
        if let Some(ours) = element {
            let foreign =
                image.map(|image| &image.header).filter(|header| header.label.run != self.latest.run);
            if let Some(theirs) =
                foreign.and_then(|header| header.types.get(name)).filter(|&theirs| *theirs != ours)
            {
                fail!(
                    Checkpoint,
                    "the array `{name}` has the type {ours}, but had {theirs} when it was saved"
                );
            }
            self.types.insert(name.into(), ours);
        } else if region.is_empty() {
            self.types.insert(name.into(), NEVER_FILLED.into());
        }
        let (saved, first) =
            (image.and_then(|image| image.array(name)), self.first_values.get(name).map(|it| &*it.bytes));
        if saved.is_none() {
            if self
                .first_values
                .get(name)
                .is_some_and(|it| it.is_doubtful && it.bytes != region.to_vec(0, region.len()))
            {
                fail!(
                    Checkpoint,
                    "a former spare does not know the first value of `{name}`; a new job can go on from the disk"
                );
            }
            if self.comm.all_collectives_called() != self.first_collectives {
                self.seeds.note(name, region, first);
            }
        }
        // A spare may yet have to go back to a checkpoint that lacks the array.
        let is_new = self.ever_restored.insert(name.into());
        let found = is_new.then(|| FirstValue {
            bytes: region.to_vec(0, region.len()),
            since: saved.map(|_| self.latest.number),
            is_doubtful: saved.is_some(),
        });
        match saved.or(first) {
            Some(saved) if saved.len() == region.len() => region.write(0, saved),
            Some(saved) => {
                fail!(
                    Misuse,
                    "the array `{name}` has {} bytes, but had {} when it was saved",
                    region.len(),
                    saved.len()
                )
            }
            None => {}
        }
        self.first_values.extend(found.map(|first| (name.into(), first)));
        self.restored.insert(name.into());
        Ok(())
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

    /// Restores the arrays that the checkpoint has with no bytes, and returns their names.
    pub fn restore_empty_arrays(&mut self) -> Vec<String> {
        let image = self.memory.image(self.latest.number, self.comm.rank());
        let empty = image.iter().flat_map(|image| &image.header.arrays).filter(|(_, bytes)| *bytes == 0);
        let names = Vec::from_iter(empty.map(|(name, _)| name.clone()));
        let types = image.iter().flat_map(|image| &image.header.types);
        self.types
            .extend(types.filter(|it| it.1 == NEVER_FILLED).map(|(name, it)| (name.clone(), it.clone())));
        self.restored.extend(names.iter().cloned());
        self.unnamed = names.iter().cloned().collect();
        names
    }

    /// For a restored name that now stands for `region`. An array that was saved empty, and is first named with elements, is a new one.
    /// But if an earlier job has only ever named it empty, the two jobs differ in its size.
    pub fn check_move(&mut self, name: &str, region: &Region) -> Result {
        let is_first = self.unnamed.remove(name);
        if region.is_empty() {
            return Ok(());
        }
        let was_never_filled = self.types.get(name).is_some_and(|it| it == NEVER_FILLED);
        if was_never_filled {
            self.types.remove(name);
        }
        if let Some(saver) = self.saver.as_ref().filter(|_| is_first) {
            saver.check_new_array(self.latest.number, name)?;
            let image = self.memory.image(self.latest.number, self.comm.rank());
            if was_never_filled && image.is_some_and(|image| image.header.label.run != self.latest.run) {
                fail!(Misuse, "the array `{name}` has {} bytes, but had 0 when it was saved", region.len());
            }
        }
        Ok(())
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
        for (_, first) in self.first_values.iter_mut().filter(|(name, _)| regions.contains_key(*name)) {
            first.since.get_or_insert(label.number);
        }
        self.memory.add(&self.comm, &self.partners, image)
    }

    /// The image also has the first values of the arrays that the disk's checkpoint lacks, since a spare may have to go back to that.
    fn capture(&mut self, label: Label, regions: &BTreeMap<String, Region>) -> Image {
        let on_disk = self.saver.as_ref().and_then(Saver::oldest).unwrap_or(u64::MAX);
        let late = self.first_values.iter().filter(|(name, first)| {
            !first.is_doubtful && regions.contains_key(*name) && first.since.unwrap_or(label.number) > on_disk
        });
        shoal_os::scope(|scope| {
            let first_values =
                BTreeMap::from_iter(late.map(|(name, first)| {
                    (format!("{FIRST_VALUE_OF}{name}"), scope.borrow(&first.bytes[..]))
                }));
            let all = || regions.iter().chain(&first_values);
            let header = Header {
                label,
                rank: self.comm.rank(),
                command: program::command(),
                types: self.types.clone(),
                arrays: all().map(|(name, region)| (name.clone(), region.len())).collect(),
            };
            Image::capture(header, all().map(|(_, region)| region), self.memory.buffer())
        })
    }

    /// Takes over the first values that the image has, unless this process has named those arrays itself.
    fn inherit_first_values(&mut self) {
        let Some(image) = self.memory.image(self.latest.number, self.comm.rank()) else { return };
        for (entry, _) in &image.header.arrays {
            if let Some(name) = entry.strip_prefix(FIRST_VALUE_OF)
                && let Some(bytes) = image.array(entry)
                && self.ever_restored.insert(name.into())
            {
                let first =
                    FirstValue { bytes: bytes.into(), since: Some(image.number()), is_doubtful: false };
                self.first_values.insert(name.into(), first);
            }
        }
    }

    /// Waits until the last commit is confirmed, and the last that was due for the disk is there. All ranks call it.
    pub fn wait(&mut self) -> Result {
        check_no_fault()?;
        self.confirm(Occasion::Wait)?;
        let latest =
            self.memory.image(self.latest.number, self.comm.rank()).map(|image| (self.latest, image));
        self.saver.as_mut().map_or(Ok(()), |saver| saver.wait(&self.comm, latest))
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
        if let Err(cause) = shoal_os::open_files::sync_all(&self.folder_name()) {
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

    /// An array that is saved and not restored, or the other way round, would change the result after a fault.
    fn check_names(&self, regions: &BTreeMap<String, Region>) -> Result {
        if let Some(name) = regions.keys().find(|&name| !self.restored.contains(name)) {
            fail!(Misuse, "the array `{name}` is committed, but this pass has not restored it");
        }
        if let Some(name) = self.restored.iter().find(|&name| !regions.contains_key(name)) {
            fail!(Misuse, "the array `{name}` was restored, but is not committed");
        }
        self.check_all_restored()
    }

    pub(crate) fn check_all_restored(&self) -> Result {
        let Some(image) = self.memory.image(self.latest.number, self.comm.rank()) else { return Ok(()) };
        let mut arrays = image.header.arrays.iter().filter(|(name, _)| !name.starts_with(FIRST_VALUE_OF));
        match arrays.find(|(name, bytes)| *bytes > 0 && !self.restored.contains(name)) {
            Some((name, _)) => {
                fail!(Misuse, "the checkpoint has an array `{name}`, which this pass has not named")
            }
            None => Ok(()),
        }
    }

    /// Waits until every copy of the latest checkpoint has arrived and been checked. Only then do the earlier ones go.
    fn confirm(&mut self, occasion: Occasion) -> Result {
        self.finish_copies(occasion)?;
        self.confirmed = self.latest.number;
        self.memory.keep_only(|number| number == self.confirmed);
        let oldest = self.saver.as_ref().and_then(Saver::oldest).unwrap_or(self.confirmed);
        self.first_values.retain(|_, first| first.since.is_none_or(|since| since > oldest));
        Ok(())
    }

    /// Returns once all ranks have their copies.
    fn finish_copies(&mut self, occasion: Occasion) -> Result {
        self.memory.finish_copies()?;
        let mut ranks_at = [
            0,
            0,
            0,
            (self.window_use.restored != 0).into(),
            self.window_use.has_doubtful_access().into(),
            self.seeds.is_any_overwritten().into(),
        ];
        ranks_at[occasion as usize] = 1;
        self.comm.allreduce(InPlace, &mut ranks_at, Operation::Sum)?;
        let [commit, wait, end, restorers, early_origins, overwriters] = ranks_at;
        let seeds = std::mem::take(&mut self.seeds);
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
                "ranks disagree on when to commit: {commit} commit, {wait} wait and {end} have finished"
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
            self.clean_up = Some(Box::new(saver.end_pass(&self.comm, self.latest)?));
        }
        Ok(())
    }

    /// For when all have agreed that the loop is finished. The job may yet fail, so the disk's checkpoint stays until all have finalized.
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
        self.restored.clear();
        self.types.clear();
        self.seeds = Seeds::default();
        self.window_use = WindowUse::default();
        self.first_balance = self.comm.backlog().balance;
        self.meet()?;
        let inventory = self.memory.take_inventory(&self.comm)?.filter(|it| it.number() >= self.confirmed);
        self.latest.number = inventory.as_ref().map_or(0, |it| it.number());
        self.memory.keep_only(|number| number <= self.latest.number);
        match inventory {
            Some(inventory) => self.memory.repair(&self.comm, &self.partners, &inventory)?,
            None if self.confirmed > 0 || self.saver.as_ref().and_then(Saver::oldest).is_some() => {
                self.load()?
            }
            None => {}
        }
        self.inherit_first_values();
        let number = self.latest.number;
        for first in self.first_values.values_mut() {
            first.since.take_if(|since| *since > number);
        }
        if let Some(saver) = &mut self.saver {
            saver.begin_pass(&self.comm, number)?;
        }
        Ok(number)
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
    fn load(&mut self) -> Result {
        let (lost, ranks) = (self.confirmed, self.latest.ranks);
        let choice = self.saver.as_mut().map_or(Ok(None), |saver| saver.go_back(&self.comm))?;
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
