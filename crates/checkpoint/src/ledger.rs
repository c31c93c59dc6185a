//! What a rank must still know when its model has died. Each of these is a [`Record`] in its keeper's memory.
//!
//! A change is made before the rank acts on it, so a death is no worse than a collective that fails on some ranks only.

use std::ffi::OsString;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal::Rank;

use crate::disk::Disk;
use crate::image::Label;
use crate::run::Run;

pub use shoal::link::Record;

/// How far the checkpoints in memory have come.
#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    /// Whether this rank has met the others in some pass. A spare has not, and knows nothing.
    pub has_met: bool,
    pub rank: Rank,
    /// The number of the latest checkpoint that this rank knows to be safe.
    pub confirmed: u64,
    /// That of the latest which another rank may know to be safe.
    pub checked: u64,
}

impl Progress {
    pub const NAME: &str = "checkpoint-progress";
}

/// What all ranks know of the disk. It changes only after a collective, and each pass begins with the newest that is left.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Counts the changes. It is 0 until the job has looked at the disk.
    pub version: u64,
    /// The [hash of the program](crate::program::build), taken once since a script may be edited while it runs.
    pub build: Option<u64>,
    pub origin: Option<Label>,
    /// That of the job that wrote the origin, if it is known.
    pub origins_build: Option<u64>,
    /// The finished runs that this one replaces.
    pub finished: Vec<u64>,
    pub saved: Option<Label>,
    pub pending: Option<Label>,
    /// A recovery has begun to abandon the checkpoints with higher numbers, so none of them may be chosen.
    pub ceiling: Option<u64>,
    pub doubt: Option<Doubt>,
    /// A commit was due, and a busy disk or a fault has kept it from being written.
    pub is_owed: bool,
    /// The last write that has ended failed.
    pub has_failed: bool,
}

/// A recovery that has yet to be [proved](crate::proof).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Doubt {
    /// The number of the checkpoint that it went on from.
    pub recovery: u64,
    /// What the disk had at that time.
    pub saved: Option<Label>,
}

impl Ledger {
    pub const NAME: &str = "checkpoint-ledger";
}

/// What this rank alone knows of the disk.
#[derive(Default, Serialize, Deserialize)]
pub struct Desk {
    /// The program may have set it, so the keeper's environment does not tell.
    pub directory: OsString,
    pub job: u64,
    /// `SHOAL_DEADLINE`
    pub patience: Duration,
    /// The last write that was decided with this keeper's model there, so that no other can have written its rank's file.
    pub decided: Option<Label>,
    /// The last that it has begun.
    pub begun: Option<Label>,
    /// The pass that all ranks have [signed in](Disk::sign_in) for.
    pub signed_in: Option<Label>,
}

impl Desk {
    pub const NAME: &str = "checkpoint-desk";

    pub fn disk(&self) -> Disk {
        Disk(self.directory.clone().into())
    }

    pub fn run(&self, ledger: &Ledger) -> Run {
        Run { disk: self.disk(), id: self.job, origin: ledger.origin, finished: ledger.finished.clone() }
    }
}
