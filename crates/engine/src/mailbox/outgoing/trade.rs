//! Lending a message that could have travelled whole, to a neighbour that is about to send one back.
//!
//! In such a *trade*, as in a halo exchange, both cores are at work, so two copies cannot overlap and one is faster. But a
//! standard send of this size must not wait for its receive. So one that stalls is buffered after all, and then the
//! guess was wrong, and the group abstains for long enough to make up for the wait.

use shoal_plan::Rank;

use super::{Message, Outgoing};
use crate::host::Host;
use crate::limits::{EAGER_BYTES, ENVELOPE_BYTES, TRADE_ABSTENTIONS, TRADED_BYTES};
use crate::mailbox::Seal;
use crate::roster::Roster;
use crate::wire::{Frame, FromSender};
use crate::{At, Buffer, Fabric, Request, SendMode, Tag};

impl<M: Clone> Outgoing<M> {
    /// A message that only an abstention rules out counts towards its end.
    #[inline(always)]
    pub fn may_trade(&mut self, bytes: usize) -> bool {
        (TRADED_BYTES..=EAGER_BYTES).contains(&bytes)
            && self.abstentions.checked_sub(1).inspect(|&left| self.abstentions = left).is_none()
    }

    /// Lends a standard message, unless it is better sent in the usual way.
    pub fn try_trade<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        request: Request,
        (to, tag): (Rank, Tag),
        data: &Buffer<M>,
        seal: Option<Seal>,
    ) -> Option<()> {
        let is_nearby = to != roster.rank && !host.is_remote(roster.members.process(to));
        let is_worthwhile =
            is_nearby && host.job.machine.crowding == 1 && !host.fabric.is_scattered(&data.memory);
        let outbox = self.outboxes.get_mut(&to).filter(|outbox| is_worthwhile && outbox.held.is_empty())?;
        let left_bytes = outbox.credit_bytes.checked_sub(ENVELOPE_BYTES)?;
        let (loan, number) = (host.fabric.lend(At(&data.memory, 0))?, outbox.next_number);
        (outbox.credit_bytes, outbox.next_number) = (left_bytes, number + 1);
        for frame in
            [FromSender::Loan(loan, seal), FromSender::Offer { number, tag, bytes: data.bytes, asked: None }]
        {
            roster.tell(host, to, Frame::Sender(frame));
        }
        outbox
            .offered
            .insert(number, Message::new(number, tag, SendMode::Standard, data.clone(), seal, request));
        outbox.last_traded = Some(number);
        host.requests.note_message(request, to, number);
        Some(())
    }

    /// Buffers the traded messages that were sent before the request numbered `fresh`.
    pub fn end_stalled_trades<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, fresh: u64) {
        let endings = host.requests.ended;
        for outbox in self.outboxes.values_mut() {
            let Some(last) = outbox.last_traded else { continue };
            let stalled =
                outbox.offered.range_mut(..=last).filter(|(_, message)| message.request.serial < fresh);
            stalled.for_each(|(_, message)| message.buffer(host));
        }
        if host.requests.ended != endings {
            self.abstentions = TRADE_ABSTENTIONS;
            host.loans.recall(&mut host.fabric);
        }
    }
}
