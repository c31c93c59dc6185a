//! What a process knows of failures. It is plain data, and what acts on it is in the layers above.

mod answer;
mod deadlock_probes;
mod message_deadlines;
mod newcomers;
mod outages;
mod revocations;

use shoal_wire::{Fabric, Process};

pub(crate) use self::answer::{Answer, CreateQuery, CreateQuestion, Retraction};
pub(crate) use self::deadlock_probes::{DeadlockProbe, DeadlockProbeName, DeadlockProbes, Joined};
pub(crate) use self::message_deadlines::{Manner, MessageDeadlines, Subject};
pub(crate) use self::outages::Outages;
pub(crate) use self::revocations::Revocations;
use super::Worker;

/// How a process came to count as failed. Either is for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Dead,
    LeftOut,
}

impl<F: Fabric> Worker<F> {
    /// Excuses those of the `missing` that have failed. One that has only left a communicator still has work to finish.
    pub fn recover_from(&mut self, missing: impl Iterator<Item = Process>) {
        let failed = missing.filter(|process| self.failed.contains_key(process));
        let failed = failed.map(|process| self.sorted_index(process)).collect();
        self.report.recovered.add(&failed);
    }
}
