//! Sending held messages of one tag ahead of the others, on credit that their receiver has lent for that.

use shoal_wire::{Fabric, Frame, FromSender, Tag};

use super::Outbox;
use crate::base::Outcome;
use crate::p2p::{SendMode, eager_cost_bytes};
use crate::worker::{PeerTable, Worker};

impl<M: Clone> Outbox<M> {
    /// Sends the first held messages with `tag` eagerly, up to one that cannot go so, and refunds the rest of the loan.
    #[cold]
    pub(super) fn spend_loan<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        tag: Tag,
        loan_bytes: usize,
    ) {
        let own_bytes = std::mem::replace(&mut self.credit_bytes, loan_bytes);
        let first = self.held.keys().next().copied();
        while let Some(&(_, number)) = self.held_by_tag.range((tag, 0)..=(tag, u64::MAX)).next() {
            let message = self.held.remove(&number).expect("it is listed by its tag");
            let bytes = message.data.bytes;
            let may_leave = message.mode != SendMode::Synchronous
                && bytes <= self.eager_bytes
                && eager_cost_bytes(bytes) <= self.credit_bytes;
            if !(may_leave && self.send_whole_if_intact(worker, peer_table, &message)) {
                self.held.insert(number, message);
                break;
            }
            self.held_by_tag.remove(&(tag, number));
            message.end(worker, Ok(Outcome::Done));
        }
        let bytes = std::mem::replace(&mut self.credit_bytes, own_bytes);
        peer_table.tell(worker, self.to, Frame::Sender(FromSender::Refund { bytes }));
        if self.held.keys().next().copied() != first {
            self.report_backlog(worker, peer_table);
        }
    }
}
