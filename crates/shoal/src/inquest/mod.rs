//! One report for a job that ends in an error, however many of its ranks have one.
//!
//! The failing ranks of a node choose a *speaker* in shared memory. Speakers ask the same few nodes, the *clerks*, for
//! the floor, which goes to the first. That one asks every node what its ranks were doing, prints, and ends the job.
//! Every right is a [lease](lease) and every wait has an end, so deaths and partitions can add a report but not lose one.

mod lease;
mod limits;
mod report;
mod speaker;
mod testimony;
mod witness;

pub(crate) use self::lease::Leases;
pub(crate) use self::speaker::hold;
pub(crate) use self::witness::Witness;
use crate::Failure;

/// Why a process ends.
pub struct Complaint<'a> {
    /// The report's first line.
    pub headline: &'a str,
    /// What the engine found, unless the mistake or the decision is the process's own.
    pub failure: Option<&'a Failure>,
}
