//! What a process can measure of its own speed and its node's link, so that the resilient loop can find a node that limps.

use std::time::Duration;

use shoal_report::links::Path;
use shoal_wire::CommId;

use super::Communicator;
use crate::diagnose::profiler::links;
use crate::net::Losses;

/// Running totals since the process joined its job.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// All its time.
    pub age: Duration,
    /// Its time waiting in calls.
    pub inside: Duration,
    /// The time in which the whole process stood still, for a second or more at once.
    pub paused: Duration,
    /// Its calls, but for those that only polled.
    pub calls: u64,
    /// Those that did.
    pub polls: u64,
    /// Its packets to other nodes that were lost.
    pub losses: Losses,
}

impl Communicator<'_> {
    /// What this process has measured of itself.
    pub fn vitals(&self) -> Vitals {
        let (history, paused) = self
            .job
            .runtime
            .with(|engine| (engine.fabric().recorder().history(), engine.fabric().heartbeat().paused()));
        let Some(history) = history else { return Vitals::default() };
        let crate::diagnose::recorder::Totals { inside, calls, polls, losses, .. } = history.totals;
        Vitals { age: history.read.saturating_sub(history.started), inside, paused, calls, polls, losses }
    }

    /// The first process of each node times that node's paths to a few others, and the rest get none.
    pub fn time_paths(&self) -> Vec<Path> {
        let runtime = &self.job.runtime;
        let (me, layout) =
            runtime.with(|engine| (engine.config().me, engine.group(CommId::JOB).layout().clone()));
        let mut firsts = Vec::from_iter((0..layout.nodes()).map(|node| layout.rank_at(node, 0)));
        firsts.sort_unstable();
        links::time(runtime, &firsts, me)
    }
}
