//! Taking a message out of matching: for a matched probe (`MPI_Mprobe`), or because its sender cancels it.

use shoal_wire::{Buffer, Envelope, Fabric, Frame, FromReceiver, Tag};

use super::posted_queue::Posted;
use super::unexpected_queue::Key;
use super::unexpected_store::UnexpectedStore;
use super::{Incoming, Pattern};
use crate::base::Request;
use crate::worker::{PeerTable, Worker};

/// A message that a probe has matched, and that has no receive buffer yet: an `MPI_Message`.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The envelope as it was sent.
    pub envelope: Envelope,
    number: u64,
    /// The probe's tag, which decides what the message must not overtake.
    tag: Option<Tag>,
}

impl Claim {
    pub(crate) fn pattern(self) -> Pattern {
        Pattern { source: Some(self.envelope.source), tag: self.tag }
    }
}

impl<M: Clone> Incoming<M> {
    /// Claims the message that a probe has just found. It keeps its credit until it is received, so claims are bounded
    /// like any unexpected messages.
    pub fn claim(&mut self, pattern: Pattern) -> Claim {
        let key = self.choose(pattern).expect("a probe has just found it");
        let envelope = self.unexpected.envelope(key);
        self.unexpected.set_aside(key);
        Claim { envelope, number: key.1, tag: pattern.tag }
    }

    /// Receives a claimed message. False if a failure has dropped the message.
    pub fn receive_claimed<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        request: Request,
        claim: Claim,
        buffer: Buffer<M>,
    ) -> bool {
        let key = (claim.envelope.source, claim.number);
        let is_there = self.unexpected.is_set_aside(key);
        if is_there {
            self.match_unexpected(
                worker,
                peer_table,
                key,
                Posted { request, pattern: claim.pattern(), buffer },
            );
        }
        is_there
    }

    /// Answers a sender's `Retract`. If a receive has matched the RTS, its CTS is the answer.
    #[cold]
    pub(super) fn answer_retraction<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        key @ (source, number): Key,
    ) {
        if self.unexpected.is_set_aside(key) {
            peer_table.tell(worker, source, Frame::Receiver(FromReceiver::Claimed { number }));
        } else if self.unexpected.range(key..=key).next().is_some() {
            self.retracted.insert(key);
            peer_table.tell(worker, source, Frame::Receiver(FromReceiver::Retracted { number }));
        }
    }

    /// Whether a message is retracted, or behind one that is.
    #[inline(always)]
    pub(super) fn is_barred(&self, key: Key) -> bool {
        !self.retracted.is_empty() && self.retracted.range((key.0, 0)..=key).next().is_some()
    }

    /// Drops a retracted RTS, now that its sender knows.
    #[cold]
    pub(super) fn forget<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        key: Key,
    ) {
        if !self.retracted.remove(&key) {
            return;
        }
        let ((source, number), unexpected) = (key, self.unexpected.take(key));
        let cost_bytes =
            UnexpectedStore::view(key, &unexpected, self.unexpected.cell_of(&unexpected).as_ref()).cost_bytes;
        self.unexpected.release(worker, unexpected);
        self.free_credit(worker, peer_table, source, cost_bytes);
        self.settle(worker, peer_table, source, number);
    }
}
