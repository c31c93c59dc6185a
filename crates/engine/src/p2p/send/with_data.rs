//! Messages for another node that travel with their RTS, so that only their sender waits for the CTS.
//!
//! A short synchronous message saves its receiver a round trip in this way. A long one saves its sender every copy: it is
//! written from the program's buffer while that is in the cache, and the CTS that ends the send also acknowledges the frame.
//! Either takes credit as an eager message does, and without that goes by a plain rendezvous.

use shoal_plan::{Lane, Rank};
use shoal_wire::{At, Buffer, Fabric, Frame, FromSender, Tag};

use super::{Message, Outbox, Outgoing};
use crate::base::Request;
use crate::base::limits::{SHORT_RENDEZVOUS_BYTES, WITH_RTS_BYTES};
use crate::p2p::buffer_guard::guard_from;
use crate::p2p::{SendMode, eager_cost_bytes, weight};
use crate::worker::{Guarding, Lifetime, Payload, PeerTable, Worker};

impl<M: Clone> Outbox<M> {
    pub(super) fn is_short_and_synchronous(&self, message: &Message<M>) -> bool {
        let bytes = message.data.bytes;
        message.mode == SendMode::Synchronous
            && message.is_remote
            && (1..=SHORT_RENDEZVOUS_BYTES.min(self.eager_bytes)).contains(&bytes)
            && eager_cost_bytes(bytes) <= self.credit_bytes.min(self.allowance_bytes / 2)
    }

    /// A `checksum` says that the program is in the call that starts the send, and that the data may be sent in place.
    pub(super) fn rts_with_data<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        message: Message<M>,
        checksum: Option<u32>,
    ) {
        let Message { number, tag, guard, request, data: Buffer { bytes, .. }, .. } = message;
        self.credit_bytes -= eager_cost_bytes(bytes);
        let at = At(&message.data.memory, 0);
        let lifetime = if checksum.is_some() { Lifetime::Request(request, at) } else { Lifetime::Call };
        let frame = Frame::Sender(FromSender::RtsWithData { number, tag, guard });
        peer_table.send_for(lifetime, worker, (self.to, Lane::Small), frame, Payload { at, bytes, checksum });
        self.announced.insert(number, Message { head_bytes: bytes, ..message });
    }
}

impl<M: Clone> Outgoing<M> {
    /// Whether a message that is too long to be eager can go with its RTS now.
    pub fn may_send_with_rts<F: Fabric>(
        &self,
        worker: &Worker<F>,
        peer_table: &PeerTable,
        to: Rank,
        bytes: usize,
    ) -> bool {
        // The program may store in a window at any time.
        !peer_table.has_volatile_data
            && bytes <= WITH_RTS_BYTES.min(peer_table.frame_bytes(worker, to))
            && self
                .outboxes
                .get(&to)
                .is_some_and(|it| it.held.is_empty() && eager_cost_bytes(bytes) <= it.credit_bytes)
    }

    /// Starts a send that [may](Self::may_send_with_rts) go so. One pass over the data gives both its checksum and its guard.
    pub fn send_with_rts<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        request: Request,
        (to, tag, mode): (Rank, Tag, SendMode),
        data: Buffer<M>,
        guarding: Guarding,
    ) {
        let outbox = self.outboxes.get_mut(&to).expect("it has credit");
        let number = outbox.next_number;
        outbox.next_number += 1;
        worker.messages_sent += weight(tag, [peer_table.rank, to]);
        worker.requests.note_message(request, to, number);
        let checksum = worker.fabric.checksum(At(&data.memory, 0), data.bytes);
        let guard = (guarding == Guarding::On).then(|| guard_from(checksum));
        let message = Message { is_remote: true, ..Message::new(number, tag, mode, data, guard, request) };
        outbox.rts_with_data(worker, peer_table, message, Some(checksum));
    }
}
