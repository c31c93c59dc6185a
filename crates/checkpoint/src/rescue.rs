//! Getting the confirmed checkpoint to disk when the job may be about to end. The keepers do that, whether their models live or not.
//!
//! It takes no message, so it works without a quorum and through further faults. Each rank writes what it holds:
//!
//! 1. Its own image, and then each ward's whose file is still missing. So a lost rank's image comes from its partner.
//! 2. Whoever then finds every file there makes the mark, if some rank has *vouched* that the checkpoint was confirmed.
//!
//! A fault may leave some ranks knowing that a checkpoint is confirmed, and others only that their own copies of it are good.
//! Those write both it and the one before, and vouch for the one before.

use std::fs::File;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use shoal::Rank;
use shoal_os::slot::{self, Tag};

use crate::error::{Result, fail};
use crate::image::{Image, Label};
use crate::ledger::{Desk, Ledger, Progress, Record};
use crate::limits::SAVING_BEAT;
use crate::proof::record_for_disk;
use crate::run::Run;
use crate::task::Task;
use crate::{announce, memory};

/// The last attempt, and the images that it was for.
static ATTEMPT: Mutex<Option<(Task, Vec<Tag>)>> = Mutex::new(None);

/// Begins to write in the background, since a stalled disk must not keep the job from going on.
pub fn start_saving() {
    start(false).unwrap_or_else(|error| announce(format_args!("{error}")));
}

/// Returns once this keeper has done its part, or has waited for `SHOAL_DEADLINE`. Others may still be writing.
pub fn finish_saving() {
    let mut patience = Record::<Desk>::read(Desk::NAME).unwrap_or_default().patience;
    // A suspension uses none of the time.
    let mut await_attempt = || {
        let attempt = ATTEMPT.lock().expect("nothing panics under it").clone();
        while let Some((task, _)) = attempt.as_ref().filter(|it| it.0.is_busy() && !patience.is_zero()) {
            shoal::progress::ending::tell_of_saving();
            task.wait_until(Instant::now() + SAVING_BEAT);
            patience = patience.saturating_sub(SAVING_BEAT);
        }
    };
    await_attempt();
    // The disk may have room by now, and a living model may have been in the way.
    start(true).unwrap_or_else(|error| announce(format_args!("{error}")));
    await_attempt();
}

/// For a keeper of a job that has ended, once all have [done their part](finish_saving).
pub fn check_saved() -> std::result::Result<(), String> {
    let check = || -> Result {
        let Some(Holdings { run, confirmed, .. }) = Holdings::find()? else { return Ok(()) };
        let saved = run.choose(None)?.0.map_or(0, |label| label.number);
        if saved < confirmed {
            fail!(Io, "the last checkpoint, {confirmed}, could not be saved in {}", run.disk.0.display());
        }
        Ok(())
    };
    check().map_err(|error| error.to_string())
}

fn start(repeats: bool) -> Result {
    let mut attempt = ATTEMPT.lock().expect("nothing panics under it");
    let Some(holdings) = Holdings::find()? else { return Ok(()) };
    let tags = Vec::from_iter(holdings.slots.iter().map(|(tag, _)| *tag));
    if attempt.as_ref().is_none_or(|(task, tried)| !task.is_busy() && (repeats || *tried != tags)) {
        *attempt = Some((Task::spawn(move || holdings.write()), tags));
    }
    Ok(())
}

/// What one rank can put on disk.
struct Holdings {
    run: Run,
    rank: Rank,
    build: Option<u64>,
    /// What the disk has, unless it has come back from an old snapshot.
    saved: Option<Label>,
    /// The number of the latest checkpoint that this rank knows to be confirmed.
    confirmed: u64,
    /// The images of that checkpoint, and of any that another rank may know to be confirmed, in the order of writing.
    slots: Vec<(Tag, File)>,
}

impl Holdings {
    /// `None` if this rank holds nothing, or if the job has no disk.
    fn find() -> Result<Option<Self>> {
        let Progress { rank, confirmed, checked, .. } = Record::read(Progress::NAME)?;
        let (ledger, desk): (Ledger, Desk) = (Record::read(Ledger::NAME)?, Record::read(Desk::NAME)?);
        let wanted = confirmed.max(1)..=checked.min(ledger.ceiling.unwrap_or(u64::MAX));
        let mut slots = Vec::new();
        for (_, file) in memory::slots()? {
            slots.extend(
                slot::peek(&file)?.filter(|(_, tag)| wanted.contains(&tag[0])).map(|it| (it.1, file)),
            );
        }
        slots.sort_by_key(|&([number, owner], _)| (number, owner != rank as u64, owner));
        let holdings =
            Self { run: desk.run(&ledger), rank, build: ledger.build, saved: ledger.saved, confirmed, slots };
        Ok((ledger.version > 0 && !holdings.slots.is_empty()).then_some(holdings))
    }

    fn write(mut self) -> Result {
        let saved = self.saved.filter(|&it| self.run.disk.has(it).unwrap_or(false)).map_or(0, |it| it.number);
        self.slots.retain(|&([number, _], _)| number > saved);
        if self.slots.is_empty() || self.run.disk.was_removed(self.run.id) {
            return Ok(());
        }
        // The folder is missing only if the disk was full or has been emptied. Writing says so, if it stays missing.
        let _ = self.run.begin(self.build);
        for (tag, file) in &self.slots {
            // The holders of rank 0's image speak for all, since a full disk is full for every rank.
            if let (Err(error), [number, 0]) = (self.write_image(*tag, file), tag) {
                announce(format_args!("checkpoint {number} is in memory only: {error}"));
            }
        }
        Ok(())
    }

    fn write_image(&self, tag: Tag, file: &File) -> Result {
        let (disk, [number, owner]) = (&self.run.disk, tag);
        for other in disk.labels(self.run.id)? {
            if other.number == number && disk.has(other)? {
                self.write_record(other, owner as Rank);
                return Ok(());
            }
        }
        // A copy may not have come whole, and a living model may have gone on and used the slot again.
        let Some(Ok(image)) = slot::read(file, tag)?.map(|bytes| Image::open(Arc::new(bytes))) else {
            return Ok(());
        };
        let (label, owner) = (label_of_rescue(image.header.label), owner as Rank);
        if number == self.confirmed {
            disk.vouch(label)?;
        }
        if !disk.has_file(label, owner)? {
            disk.write(label, &image)?;
        }
        self.write_record(label, owner);
        if disk.confirm_if_vouched_and_whole(label, owner)? {
            announce(format_args!("checkpoint {number} is saved in {}", disk.folder(label).display()));
        }
        Ok(())
    }

    /// A rank has the record of its own image only.
    fn write_record(&self, label: Label, owner: Rank) {
        if let Some(record) = record_for_disk(label.number).filter(|_| owner == self.rank) {
            self.run.disk.write_steps(label, owner, record);
        }
    }
}

/// All ranks come to the same, and it differs from the label of an ordinary write, which may be under way or be removed.
pub fn label_of_rescue(captured: Label) -> Label {
    Label { pass: !captured.pass, ..captured }
}
