//! What a process knows of failures. It is plain data, and what acts on it is in the layers above.

mod answer;
mod deadlock_probes;
mod message_deadlines;
mod newcomers;
mod outages;
mod revocations;

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_agent::control::{ErrorBroadcast, Report, View, encode};
use shoal_plan::Rank;
use shoal_wire::{CommId, Fabric, Process, RangeSet};

pub(crate) use self::answer::{Answer, CreateQuery, CreateQuestion, Retraction};
pub(crate) use self::deadlock_probes::{Clues, DeadlockProbe, DeadlockProbeName, DeadlockProbes, Joined};
pub(crate) use self::message_deadlines::{Manner, MessageDeadlines, Subject};
pub(crate) use self::outages::Outages;
pub(crate) use self::revocations::Revocations;
use super::Worker;
use crate::base::limits::REPORTED_ERRORS;

/// How a process came to count as failed. Either is for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Dead,
    LeftOut,
}

#[derive(Default)]
pub(crate) struct Health {
    /// The create queries and forecasts that have arrived in this pass, each with its communicator and sender.
    pub create_queries: Vec<(CommId, Rank, Answer)>,
    pub failed: FxHashMap<Process, Fate>,
    /// The agent's latest view.
    pub view: View,
    pub report: Report,
    /// The report as the agent last got it.
    published: Report,
    /// The errors that this process has found, and that the view does not show yet.
    pub unreported_errors: Vec<ErrorBroadcast>,
    pub revocations: Revocations,
    pub message_deadlines: MessageDeadlines,
    pub deadlock_probes: DeadlockProbes,
    /// Whether the process has gone for an [`ABSENCE`](crate::base::limits::ABSENCE) without reading the clock since its membership was last asked
    /// for.
    pub was_away: bool,
    /// Whether the job began with timeouts. Without them it admits nobody, but a suspension does not change that.
    pub admits_newcomers: bool,
    /// How many processes are known to have been left out, and the fabric's time when the latest became known.
    pub evictions: usize,
    pub evicted_at: Duration,
    /// Whether any member of any communicator is known to have nothing more to say. Until then no wait is hopeless.
    pub anybody_spent: bool,
    /// The processes whose leaving has closed a communicator, and that have been in no new one since.
    pub departed_members: Vec<Process>,
    /// The spares to which this process's rebuilds have given ranks, whether or not they have heard of that.
    pub summoned: RangeSet,
    /// The processes that have no part in the end of the work, as far as the program has said so.
    pub outsiders: RangeSet,
    /// How many of this process's shrinks and rebuilds have succeeded.
    pub recoveries: u64,
    pub outages: Outages,
    /// Whether a communicator has been closed or revoked, and its shadows or its parent have yet to hear.
    pub has_new_comm_error: bool,
    pub is_finalizing: bool,
}

impl Health {
    pub fn new(admits_newcomers: bool) -> Self {
        Self { admits_newcomers, ..Self::default() }
    }
}

impl<F: Fabric> Worker<F> {
    /// Hands the agent the report, if that has changed.
    pub fn publish_report(&mut self) {
        self.health.report.errors =
            self.health.unreported_errors.iter().take(REPORTED_ERRORS).cloned().collect();
        self.health.report.recovered =
            self.health.report.recovered.without(&self.health.view.failure_log.recovered);
        let Health { report, published, .. } = &mut self.health;
        if report == published {
            return;
        }
        // The agent acts on stalls only at its ticks, and on crowded cores every step has some.
        (published.stall, published.waits) = (report.stall, report.waits.clone());
        if report == published {
            self.fabric.leave_report(&encode(report));
        } else {
            published.clone_from(report);
            self.fabric.publish_report(&encode(report));
        }
    }

    /// Publishes the report, and has the view say when the agent has read it.
    pub fn request_receipt(&mut self) {
        self.health.report.receipt = self.health.report.receipt.wrapping_add(1);
        self.publish_report();
    }

    /// Excuses those of the `missing` that have failed. One that has only left a communicator still has work to finish.
    pub fn recover_from(&mut self, missing: impl Iterator<Item = Process>) {
        let failed = missing.filter(|process| self.health.failed.contains_key(process));
        let failed = failed.map(|process| self.sorted_index(process)).collect();
        self.health.report.recovered.add(&failed);
    }
}
