//! A short message that does not fit a ring's frame, to a rank of this node that is about to send one back.
//!
//! In such a *trade*, as in a halo exchange, the receive is near, and so the message is exposed without being copied first.
//! But a standard send of this size must not wait for its receive. So one that stalls is buffered after all, and then
//! the guess was wrong, and the communicator abstains for long enough to make up for the wait.

use shoal_plan::Rank;
use shoal_wire::{At, Buffer, BufferGuard, Fabric, Frame, FromSender, Tag};

use super::{Message, Outgoing};
use crate::base::Request;
use crate::base::limits::{EAGER_BYTES, ENVELOPE_BYTES, TRADE_ABSTENTIONS, TRADED_BYTES};
use crate::p2p::SendMode;
use crate::worker::{PeerTable, Worker};

impl<M: Clone> Outgoing<M> {
    /// Whether a message of this size may be traded. If only an abstention rules it out, that abstention is used up.
    #[inline(always)]
    pub fn may_trade(&mut self, bytes: usize, frame_bytes: impl FnOnce() -> usize) -> bool {
        (TRADED_BYTES..=EAGER_BYTES).contains(&bytes)
            && bytes > frame_bytes()
            && self.abstentions.checked_sub(1).inspect(|&left| self.abstentions = left).is_none()
    }

    /// Exposes a standard message and sends its RTS, unless it is better sent in the usual way.
    pub fn try_trade<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        request: Request,
        (to, tag): (Rank, Tag),
        data: &Buffer<M>,
        guard: Option<BufferGuard>,
    ) -> Option<()> {
        let is_nearby = to != peer_table.rank && !worker.is_remote(peer_table.group.process(to));
        let is_worthwhile =
            is_nearby && worker.config.machine.crowding == 1 && !worker.fabric.is_scattered(&data.memory);
        let outbox = self.outboxes.get_mut(&to).filter(|outbox| is_worthwhile && outbox.held.is_empty())?;
        let left_bytes = outbox.credit_bytes.checked_sub(ENVELOPE_BYTES)?;
        let (exposed_buffer, number) = (worker.fabric.expose(At(&data.memory, 0))?, outbox.next_number);
        (outbox.credit_bytes, outbox.next_number) = (left_bytes, number + 1);
        for frame in [
            FromSender::ExposedBuffer(exposed_buffer, guard),
            FromSender::Rts { number, tag, bytes: data.bytes, asked: None },
        ] {
            peer_table.tell(worker, to, Frame::Sender(frame));
        }
        outbox
            .announced
            .insert(number, Message::new(number, tag, SendMode::Standard, data.clone(), guard, request));
        outbox.last_traded = Some(number);
        worker.messages_sent += crate::p2p::weight(tag, [peer_table.rank, to]);
        worker.requests.note_message(request, to, number);
        Some(())
    }

    /// Buffers the traded messages that were sent before the request numbered `fresh`.
    pub fn end_stalled_trades<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, fresh: u64) {
        let endings = worker.requests.ended;
        for outbox in self.outboxes.values_mut() {
            let Some(last) = outbox.last_traded else { continue };
            let stalled =
                outbox.announced.range_mut(..=last).filter(|(_, message)| message.request.serial < fresh);
            stalled.for_each(|(_, message)| message.buffer(worker));
        }
        if worker.requests.ended != endings {
            self.abstentions = TRADE_ABSTENTIONS;
            worker.single_copy.recall(&mut worker.fabric);
        }
    }
}
