//! New nodes, which join a running job as spares. docs/design/joining.md has the protocol, and why it is safe.
//!
//! A job starts with *vacancies*: numbers of nodes and processes that nobody has. A *newcomer* applies to any agent, its
//! *sponsor*, which asks for a vote of the job. The vote gives it the next vacancy, and no vacancy is used twice.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::control::FailureLog;
use super::limits::APPLICATION_LIFE;
use super::{Agent, JobMap};

/// A node that applies to join, or has been admitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newcomer {
    /// Drawn at random and kept only in memory, so a machine that starts again is another newcomer.
    pub nonce: [u8; 8],
    /// How many processes it has. They take the vacancy's first numbers.
    pub processes: usize,
    /// What errors call it. The failure log drops this and the address once the node has failed.
    pub name: String,
    /// Where it listens, in the fabric's own form.
    pub address: Vec<u8>,
}

/// A sponsor's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The job has yet to vote, so the newcomer must ask again.
    Pending,
    /// The newcomer is this node.
    Granted(Node),
    /// Every vacancy has been used, or the newcomer has too many processes for one.
    NoRoom,
    /// The job has finished or was aborted.
    TooLate,
}

/// The applications that this node sponsors, each with its expiry. They are not saved, since newcomers repeat them.
#[derive(Default)]
pub(super) struct Applications(Vec<(Newcomer, Duration)>);

impl Applications {
    /// Those that still need a vote.
    pub fn open(&mut self, job: &JobMap, failure_log: &FailureLog, clock: Duration) -> Vec<Newcomer> {
        self.0
            .retain(|(it, expiry)| clock < *expiry && admission(job, failure_log, it) == Admission::Pending);
        self.0.iter().map(|(newcomer, _)| newcomer.clone()).collect()
    }
}

impl Agent {
    /// Takes an application, for the next run to act on. A node that is no member gives no answer.
    pub fn sponsor(&mut self, newcomer: Newcomer) -> Option<Admission> {
        if self.has_node_failed(self.job.node) {
            return None;
        }
        let answer = admission(&self.job, self.state.detector.failure_log(), &newcomer);
        self.applications.0.retain(|(other, _)| other.nonce != newcomer.nonce);
        self.applications.0.push((newcomer, self.state.clock + APPLICATION_LIFE));
        Some(answer)
    }

    /// The newcomers that have not failed, with their addresses.
    pub fn newcomers(&self) -> impl Iterator<Item = (Node, &Newcomer)> {
        self.state.detector.failure_log().newcomers(self.job.founders)
    }
}

impl FailureLog {
    /// The newcomers that have not failed, in a job that began with `founders` nodes.
    pub fn newcomers(&self, founders: usize) -> impl Iterator<Item = (Node, &Newcomer)> {
        (founders..).zip(&self.eviction_state.admitted).filter(|(_, newcomer)| !newcomer.address.is_empty())
    }
}

/// How an application stands by this log.
pub(super) fn admission(job: &JobMap, failure_log: &FailureLog, newcomer: &Newcomer) -> Admission {
    let admitted = &failure_log.eviction_state.admitted;
    let next = job.founders + admitted.len();
    if failure_log.is_finished || failure_log.abort.is_some_and(|abort| !abort.is_in_doubt) {
        Admission::TooLate
    } else if let Some(place) = admitted.iter().position(|other| other.nonce == newcomer.nonce) {
        Admission::Granted(job.founders + place)
    } else if next >= job.most_nodes() || newcomer.processes > job.on(next).len() {
        Admission::NoRoom
    } else {
        Admission::Pending
    }
}

/// Brings `job` and the rest of the log in line with the log's admissions. Every node does the same, so logs stay equal.
pub(super) fn settle(job: &JobMap, failure_log: &mut FailureLog) {
    if failure_log.eviction_state.admitted.is_empty() {
        return;
    }
    let (failed, FailureLog { eviction_state, dead, .. }) = (failure_log.failed(), failure_log);
    for (node, newcomer) in (job.founders..job.most_nodes()).zip(&mut eviction_state.admitted) {
        let numbers = job.on(node);
        let end = numbers.start + newcomer.processes.min(numbers.len());
        // No process will ever have the rest of the vacancy's numbers.
        dead.add(&(end..numbers.end).into());
        if failed.covers_range(numbers.start..end) {
            (newcomer.name, newcomer.address) = Default::default();
        }
        job.nodes.set(job.nodes().max(node + 1));
    }
}
