//! One report for a job that ends in an error, however many of its ranks have one.
//!
//! The failing ranks of a node choose a *reporter* in shared memory, which turns to the node's agent. Agents
//! ask the lowest node that they hear from, the *arbiter*, for the *floor*: the right to report. The first to
//! ask gets it, and then asks every node's agent what its ranks were doing, and its reporter prints and ends
//! the job. So each node sends two packets, and gets four. Every right is a [lease] and every wait has
//! an end, so deaths and partitions can add a report but not lose one.

mod collector;
pub(crate) mod last_line;
mod lease;
mod limits;
mod rank_state;
mod report;
mod reporter;

use serde::{Deserialize, Serialize};
use shoal_wire::Process;

pub(crate) use self::collector::Collector;
pub(crate) use self::lease::Leases;
pub(crate) use self::reporter::hold;
use crate::Failure;

/// Why a process ends.
pub struct Complaint<'a> {
    /// The report's first line.
    pub headline: &'a str,
    /// What the engine found, unless the mistake or the decision is the process's own.
    pub failure: Option<&'a Failure>,
}

/// A reporter's request to its agent, with what it knows of the failure.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Plea {
    culprit: Option<Process>,
    /// Whether the culprit has died or fallen silent.
    is_absent: bool,
    /// What the limits on time are multiplied by.
    leisure: u32,
}
