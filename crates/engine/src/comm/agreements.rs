//! A communicator's record of its agrees, shrinks and rebuilds.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_agent::control::{Excuse, Purpose, SortedIndex};
use shoal_wire::{CommId, Fabric, Origin, RangeSet};

use super::Comm;
use super::creation::PendingCreate;
use super::futility::Futility;
use super::repeats::Repeats;
use crate::base::Request;

/// A communicator's agreements, which run one after another.
#[derive(Default)]
pub(crate) struct Agreements {
    pub futility: Futility,
    pub repeats: Repeats,
    /// Whether the first call waits for a broken link to come back.
    pub is_put_off: bool,
    /// The calls that have yet to end. The first has been entered, unless it is put off.
    pub calls: VecDeque<Call>,
    /// How many agreements have been decided, and the digest of the last decision.
    pub number: u64,
    pub last_digest: u32,
    /// The members that earlier decisions did without.
    pub excluded: RangeSet,
    /// How many spares the next rebuild is to add after the last rank.
    pub recruits: usize,
    /// Set while the next agreement waits for this member.
    pub awaited: Option<Lateness>,
    /// How many agreements have failed for this member's lateness, and have yet to be called here.
    pub missed: u64,
    /// The calls made since an agreement was entered as overdue. Only its decision shows whether the first has missed it.
    pub latecomers: Vec<Call>,
}

#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub request: Request,
    pub purpose: Purpose,
    pub flags: u32,
    pub made_at: Duration,
}

pub(crate) struct Lateness {
    pub since: Duration,
    pub has_warned: bool,
}

impl Agreements {
    pub fn is_pending(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Whether others have entered the next agreement, and this member has not.
    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some() && !self.is_pending()
    }

    /// Whether a decision has counted this member as missing. It is then among the communicator's failed
    /// already.
    pub fn has_done_without(&self, member: SortedIndex) -> bool {
        self.excluded.contains(member)
    }

    /// How many agreements have been decided, and the digest of the last decision.
    pub fn record(&self) -> (u64, u32) {
        (self.number, self.last_digest)
    }

    /// The communicators that the queued calls on `id` will create.
    pub fn pending_creates(&self, id: CommId) -> Vec<PendingCreate> {
        let numbered = (self.number..).zip(&self.calls);
        numbered.filter_map(|(number, call)| pending_create(call.purpose, id, number)).collect()
    }

    /// Why this member will not enter the agreement with this number, if it will not.
    pub fn excuse(&self, number: u64, has_left: bool) -> Option<Excuse> {
        if number < self.number {
            return Some(Excuse::Decided(self.last_digest));
        }
        (has_left && !self.is_pending()).then_some(Excuse::Departed)
    }
}

impl<F: Fabric> Comm<F> {
    /// Each side of an intercommunicator gets the AND of the other's flags.
    pub fn own_result(&self, flags: [u32; 2]) -> u32 {
        flags[usize::from(self.peer_table.group.peers_of(self.peer_table.rank).start > 0)]
    }
}

/// The communicator that this call creates, as the agreement of `parent` with this number.
pub(crate) fn pending_create(purpose: Purpose, parent: CommId, number: u64) -> Option<PendingCreate> {
    purpose.makes_comm().then(|| PendingCreate::Of(Origin::agreement(parent, number)))
}
