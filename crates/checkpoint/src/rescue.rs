//! Getting the confirmed checkpoint to disk when the job may be about to end.
//!
//! It takes no message, so it works without a quorum and through further faults. Each rank writes what it holds:
//!
//! 1. Its own image, and then each ward's whose file is still missing. So a lost rank's image comes from its partner.
//! 2. Whoever then finds every file there makes the mark, if some rank has *vouched* that the checkpoint was confirmed.
//!
//! A fault may leave some ranks knowing that a checkpoint is confirmed, and others only that their own copies of it are good.
//! Those write both it and the one before, and vouch for the one before.

use std::cell::OnceCell;
use std::time::{Duration, Instant};

use shoal::Rank;

use crate::announce;
use crate::error::Result;
use crate::image::{Image, Label};
use crate::run::Run;
use crate::task::Task;

/// What one rank can put on disk.
#[derive(Clone)]
pub struct Holdings {
    pub run: Run,
    pub build: Option<u64>,
    pub rank: Rank,
    /// The number of the latest checkpoint that this rank knows to be confirmed.
    pub confirmed: u64,
    /// Those of that checkpoint, and of any that another rank may know to be confirmed.
    pub images: Vec<Image>,
}

impl Holdings {
    fn write(mut self) -> Result {
        self.images.sort_by_key(|image| (image.number(), image.header.rank != self.rank));
        // The folder is missing only if the disk was full or has been emptied. Writing says so, if it stays missing.
        let _ = self.run.begin(self.build);
        let results = self.images.iter().map(|image| {
            // The holders of one image speak for all, since a full disk is full for every rank.
            self.write_image(image).inspect_err(|error| {
                if image.header.rank == 0 {
                    announce(format_args!("checkpoint {} is in memory only: {error}", image.number()));
                }
            })
        });
        results.fold(Ok(()), Result::and)
    }

    fn write_image(&self, image: &Image) -> Result {
        let (disk, label) = (&self.run.disk, label_of_rescue(image.header.label));
        for other in disk.labels(label.run)? {
            if other.number == label.number && disk.has(other)? {
                return Ok(());
            }
        }
        if label.number == self.confirmed {
            disk.vouch(label)?;
        }
        if !disk.has_file(label, image.header.rank)? {
            disk.write(label, image)?;
        }
        if disk.confirm_if_vouched_and_whole(label, image.header.rank)? {
            announce(format_args!(
                "checkpoint {} is saved in {}",
                label.number,
                disk.folder(label).display()
            ));
        }
        Ok(())
    }
}

/// All ranks come to the same, and it differs from the label of an ordinary write, which may be under way or be removed.
pub fn label_of_rescue(captured: Label) -> Label {
    Label { pass: !captured.pass, ..captured }
}

/// The writing of a rank's holdings, in the background. A stalled disk must not keep the job from going on.
#[derive(Default)]
pub struct Rescue {
    holdings: Option<Holdings>,
    patience: Duration,
    task: OnceCell<Task>,
}

impl Rescue {
    pub fn new(holdings: Holdings, patience: Duration) -> Self {
        Self { holdings: Some(holdings), patience, task: OnceCell::new() }
    }

    /// Only the first call does anything.
    pub fn start(&self) {
        if let Some(holdings) = self.holdings.clone().filter(|it| !it.images.is_empty()) {
            self.task.get_or_init(|| Task::spawn(move || holdings.write()));
        }
    }

    pub fn has_started(&self) -> bool {
        self.task.get().is_some()
    }

    /// Returns once this rank has done its part, or has waited for `SHOAL_DEADLINE`. Others may still be writing.
    pub fn finish(&self) {
        self.start();
        if let Some(task) = self.task.get() {
            task.wait_until(Instant::now() + self.patience);
        }
    }
}
