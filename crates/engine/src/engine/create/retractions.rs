//! Taking back the report of a [from-group creation](super::from_group) that has failed.
//!
//! A member that gives up may already have reported up the tree. One that comes later would take that report for a member
//! in the call, and succeed alone. So the last [query](super::query) of a call that has failed retracts it.

use std::collections::VecDeque;

use shoal_plan::Rank;
use shoal_wire::Failure;

use super::invalid::Address;
use crate::base::limits::UNANSWERED_CREATE_QUERIES;
use crate::worker::Retraction;

/// The latest retraction of each peer for each address. To forget one costs only a communicator that fails at its first use.
#[derive(Default)]
pub(super) struct Retractions(VecDeque<((Address, Rank), Retraction)>);

impl Retractions {
    pub fn note(&mut self, address: Address, from: Rank, retraction: Retraction) {
        self.0.retain(|(edge, _)| *edge != (address, from));
        self.0.truncate(UNANSWERED_CREATE_QUERIES - 1);
        self.0.push_front(((address, from), retraction));
    }

    /// Why the report with this name no longer stands, if so. A call whose report is unread cannot have succeeded, so a
    /// retraction holds for the earlier ones too.
    pub fn of(&self, address: Address, from: Rank, name: u64) -> Option<Failure> {
        let (_, latest) = self.0.iter().find(|(edge, _)| *edge == (address, from))?;
        (name <= latest.name).then_some(latest.failure)
    }
}
