//! Until when a process may act on its own authority, though it hears nothing more.
//!
//! No process is evicted before a majority of the electors hold that proposal in their failure logs, and a failure log travels with
//! every heartbeat. So take heartbeats of half the electors, of which the oldest is from time *t*. If no such proposal has come
//! with them, nobody had evicted the process at *t*, and its lease runs until *t* + [`LEASE_TERM`]. Whoever knows of an eviction
//! thus need only wait for that long.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_wire::RangeSet;

use super::control::FailureLog;
use super::limits::{LEASE_TERM, LONGEST_LEASE};
use super::{Agent, State};

/// What the agent's last run has found for one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grant {
    /// A lease until this time on the node's clock, which may have passed. A later end that was granted before still holds.
    Until(Duration),
    /// The job has gone on without the process.
    Evicted,
}

/// How many processes are known to have been left out, and the clock when the last of them became known.
#[derive(Default, Serialize, Deserialize)]
pub struct LeftOut {
    count: usize,
    known_at: Duration,
}

impl LeftOut {
    /// Takes the latest failure log. Returns whether a process that it leaves out may still have a lease.
    pub fn may_have_lease(&mut self, failure_log: &FailureLog, clock: Duration) -> bool {
        let left_out = failure_log.evicted().union(&failure_log.withdrawn);
        if left_out.len() > self.count {
            *self = Self { count: left_out.len(), known_at: clock };
        }
        clock < self.known_at + LONGEST_LEASE && !failure_log.dead.covers(&left_out)
    }
}

impl Agent {
    /// Whether the node's ranks get no agreement's decision while a process that was left out may still have a lease.
    pub fn set_awaits_leases(&mut self, awaits_leases: bool) {
        self.awaits_leases = awaits_leases;
    }

    /// The lease of each process, by index on the node.
    pub fn leases(&self) -> impl Iterator<Item = Grant> {
        let State { detector, ran_at, .. } = &self.state;
        let votes = &detector.failure_log().eviction_state;
        let proposal = votes.proposal.as_ref().map(|(_, proposal)| proposal);
        let age =
            detector.electorates(&self.job).map(|it| self.age_of_half(&it)).max().unwrap_or(Duration::MAX);
        let is_admitted = self.job.node < self.job.nodes();
        let end = ran_at
            .filter(|_| is_admitted)
            .map_or(Duration::ZERO, |now| (now + LEASE_TERM).saturating_sub(age));
        self.job.own().map(move |process| {
            if votes.evicted.contains(process) {
                Grant::Evicted
            } else if detector.failed().contains(process)
                || proposal.is_some_and(|it| it.evicted.contains(process))
            {
                Grant::Until(Duration::ZERO)
            } else {
                Grant::Until(end)
            }
        })
    }

    /// The processes that are known here to have been evicted, each as its node and its index on that.
    pub fn evicted(&self) -> impl Iterator<Item = (usize, usize)> {
        let evicted = &self.state.detector.failure_log().eviction_state.evicted;
        self.job.nodes_of(evicted).flat_map(move |node| {
            let residents = self.job.on(node).enumerate();
            residents.filter(|&(_, process)| evicted.contains(process)).map(move |(local, _)| (node, local))
        })
    }

    /// How far back one must go to find heartbeats of half of these electors.
    fn age_of_half(&self, electors: &RangeSet) -> Duration {
        let State { detector, clock, .. } = &self.state;
        let age = |(node, votes)| (detector.true_age(&self.job, node, *clock).as_nanos() as u64, votes);
        let mut ages = Vec::with_capacity(self.job.nodes());
        ages.extend(self.job.shares(electors).map(age));
        least_with(&mut ages, electors.len().div_ceil(2)).map_or(Duration::MAX, Duration::from_nanos)
    }
}

/// The least age up to which there are so many votes. Every run of the agent comes here, so it does not sort.
fn least_with(ages: &mut [(u64, usize)], needed: usize) -> Option<u64> {
    if ages.is_empty() {
        return None;
    }
    let (younger, &mut (age, votes), older) =
        ages.select_nth_unstable_by_key((ages.len() - 1) / 2, |it| it.0);
    match needed.checked_sub(younger.iter().map(|it| it.1).sum()) {
        None | Some(0) => least_with(younger, needed),
        Some(lacking) if lacking <= votes => Some(age),
        Some(lacking) => least_with(older, lacking - votes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selecting_finds_the_same_age_as_sorting() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in (0..40).cycle().take(4000) {
            let mut ages = Vec::from_iter((0..count).map(|_| (rng.u64(..12), rng.usize(1..5))));
            let mut each_vote = Vec::from_iter(ages.iter().flat_map(|&(age, votes)| vec![age; votes]));
            each_vote.sort_unstable();
            let needed = rng.usize(1..each_vote.len() + 3);
            assert_eq!(least_with(&mut ages, needed), each_vote.get(needed - 1).copied());
        }
    }
}
