//! Messages that come in order to a posted receive, as most do. They go straight from their frames, and need no record.

use shoal_plan::Rank;
use shoal_wire::{At, Envelope, Fabric};

use super::Incoming;
use super::posted_queue::Posted;
use crate::base::Outcome;
use crate::base::limits::RIDDEN_BYTES;
use crate::p2p::{eager_cost_bytes, weight};
use crate::worker::{PeerTable, Worker};

/// What is left to do about the credit of a message that has been taken directly.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Credit {
    /// It has been added to what its sender is owed, and nothing is due.
    Booked,
    /// It must be [freed](Incoming::free_credit_of).
    InUse,
}

impl<M: Clone> Incoming<M> {
    /// Copies an eager message into its receive, at the rank `me`. `None` if that takes more than a match, and then nothing
    /// has changed.
    #[inline(always)]
    pub fn take_directly<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        me: Rank,
        (number, envelope @ Envelope { source, tag, bytes }): (u64, Envelope),
        payload: At<M>,
    ) -> Option<Credit> {
        if !self.retracted.is_empty() || self.transfers.contains_key(&source) {
            return None;
        }
        let inbox = self.inboxes.entry(source);
        if (inbox.turn, inbox.seen) != (number, number) {
            return None;
        }
        let (place, Posted { request, buffer, .. }) =
            self.posted.find(&envelope).filter(|(_, posted)| bytes <= posted.buffer.bytes)?;
        let next = number.wrapping_add(1);
        (inbox.turn, inbox.seen) = (next, next);
        let is_booked = bytes <= RIDDEN_BYTES && inbox.try_book(eager_cost_bytes(bytes), self.first_bytes);
        worker.messages_received = worker.messages_received.wrapping_add(weight(tag, [source, me]));
        worker.copy(payload, At(&buffer.memory, 0), bytes);
        worker.requests.complete(*request, Ok(Outcome::Received(envelope)));
        self.posted.remove(place);
        Some(if is_booked { Credit::Booked } else { Credit::InUse })
    }

    /// Frees the credit of such a message of `bytes`.
    pub fn free_credit_of<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        (source, bytes): (Rank, usize),
    ) {
        // Each such message would otherwise make a frame of credit due.
        if bytes > (self.first_bytes / 8).max(RIDDEN_BYTES) {
            self.raise_allowance_if_ample(worker, peer_table, (source, bytes));
        }
        self.free_credit(worker, peer_table, source, eager_cost_bytes(bytes));
    }
}
