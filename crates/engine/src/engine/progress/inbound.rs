//! Routing what arrives to its communicator. Whatever belongs to no current communicator, or comes from a failed
//! process, stops here.

use shoal_plan::Lane;
use shoal_wire::{
    At, Buffer, CommId, Event, Fabric, FaultFrame, Frame, FromSender, Header, Process, Sources, Transfer,
};

use crate::comm::PendingCreate;
use crate::engine::Engine;
use crate::worker::{Answer, Landing, Recoded};

/// A frame for a communicator that this process has not finished making.
pub(crate) struct Premature<M> {
    from: Process,
    lane: Lane,
    header: Header,
    payload: Buffer<M>,
}

/// What the events of a pass have done.
pub(super) struct Intake {
    /// A view counts only if it has ended a request.
    pub has_moved: bool,
    pub has_view: bool,
}

impl<F: Fabric> Engine<F> {
    /// Handles the fabric's events.
    pub(super) fn take_events(&mut self, sources: Sources) -> Intake {
        let (mut has_other, mut has_view) = (false, false);
        let ended = self.worker.requests.ended;
        let is_for_requests = self.worker.requests.pending > 0 && sources != Sources::All;
        self.worker.fabric.gather(sources);
        if let Some(bytes) = self.worker.pacing.allowance.read_bytes {
            self.worker.fabric.limit_bulk(bytes);
        }
        // By reference. Moving an event that has just been written in pieces would stall the processor.
        while let Some(event) = &self.worker.fabric.next_event() {
            if matches!(event, Event::View(_)) && self.excluded.is_none() {
                has_view = true;
            } else {
                has_other = true;
            }
            let is_unexpected = self.handle(event);
            if self.worker.pacing.allowance.gives_way_to(event) {
                self.worker.fabric.limit_bulk(0);
            }
            // A message that is taken in now has no receive yet, and would be copied twice.
            if is_for_requests && self.worker.requests.pending == 0 {
                self.worker.fabric.cut_pass_short();
            }
            // The messages behind an unexpected one most likely have no receive either.
            if is_unexpected && is_for_requests {
                self.worker.fabric.cut_burst_short();
            }
        }
        let has_moved = has_other || ended != self.worker.requests.ended;
        Intake { has_moved: self.take_loopback() || has_moved, has_view }
    }

    /// Handles an event that has been taken from the fabric, and then those behind it.
    pub(crate) fn take_events_from(&mut self, first: Event<F::Region>) {
        self.handle(&first);
        drop(first);
        self.worker.fabric.cut_pass_short();
        self.take_events(Sources::Network);
        self.share_new_comm_errors();
        self.has_news = true;
    }

    #[inline]
    pub(crate) fn take_loopback(&mut self) -> bool {
        let any = !self.worker.loopback.is_empty();
        if any {
            self.drain_loopback();
        }
        any
    }

    #[inline(never)]
    fn drain_loopback(&mut self) {
        while let Some(event) = self.worker.loopback.pop_front() {
            self.handle(&event);
        }
    }

    /// Returns whether the event was a message that no receive waited for.
    #[inline(always)]
    fn handle(&mut self, event: &Event<F::Region>) -> bool {
        match *event {
            _ if self.excluded.is_some() => {}
            Event::Frame { from, lane, ref header, ref payload } if header.is_compressed() => {
                self.take_compressed(from, lane, header, At(&payload.0, payload.1))
            }
            Event::Frame { from, lane, ref header, ref payload } => {
                return self.route(from, lane, header, At(&payload.0, payload.1), Landing::Elsewhere);
            }
            Event::Received(transfer, ref header) => self.take_received(transfer, header),
            Event::Sent(transfer) => drop(self.worker.in_place.complete(transfer)),
            Event::Broken { peer, ref comms, is_damaged } => {
                self.take_broken_channel(peer, comms, is_damaged)
            }
            Event::View(ref bytes) => self.take_view(bytes),
        }
        false
    }

    #[inline(never)]
    fn take_received(&mut self, transfer: Transfer, header: &Header) {
        let (memory, offset) =
            self.worker.in_place.complete(transfer).expect("a cancelled receive has no event");
        if header.is_compressed() {
            return self.take_compressed(transfer.peer, transfer.lane, header, At(&memory, offset));
        }
        self.route(transfer.peer, transfer.lane, header, At(&memory, offset), Landing::InPlace);
    }

    #[inline(never)]
    fn take_compressed(&mut self, from: Process, lane: Lane, header: &Header, payload: At<F::Region>) {
        let original = self.worker.expand(header, payload);
        // One that cannot be expanded is a frame of no known kind, which its communicator takes for damage.
        let (header, at) =
            original.as_ref().map_or((header, payload), |it| (&it.header, At(&it.payload.memory, 0)));
        self.route(from, lane, header, at, Landing::Elsewhere);
        if let Some(Recoded { payload, .. }) = original {
            self.worker.recycle(payload);
        }
    }

    /// Returns whether the frame was a message that no receive waited for.
    #[inline(always)]
    fn route(
        &mut self,
        from: Process,
        lane: Lane,
        header: &Header,
        payload: At<F::Region>,
        landing: Landing,
    ) -> bool {
        let id = CommId::from_bits(header.comm);
        let Some(comm) = self.comms.get_mut(&id) else {
            if id == CommId::NONE {
                self.take_answer(from, lane, header, payload);
            } else if id == CommId::STALL_QUERIES {
                if let Some(Frame::Fault(FaultFrame::StallQuery { holds })) = Frame::decode(header) {
                    let mut question = vec![0; header.length()];
                    self.worker.fabric.read(payload, &mut question);
                    self.overflow.hear(&self.worker, from, holds, question);
                }
            } else if matches!(Frame::decode(header), Some(Frame::Sender(FromSender::Retract { .. })))
                && self.is_stranger_for_good(id, false)
            {
                self.worker.send_answer(from, id, &Answer::Departed);
            } else if !self.pending_creates.is_empty() {
                let payload = self.worker.keep(payload, header.length());
                self.premature.push(Premature { from, lane, header: *header, payload });
            }
            return false;
        };
        let Some(rank) = comm.peer_table.group.rank_of(from) else { return false };
        let is_unexpected = match comm.try_take(&mut self.worker, (rank, lane), header, payload) {
            Some(false) => return false,
            Some(true) => false,
            None => comm.deliver(&mut self.worker, rank, lane, header, payload, landing),
        };
        self.active_comms.enlist(comm);
        self.share_new_comm_errors();
        is_unexpected
    }

    /// One communicator less is being made, so the frames that were kept get another chance.
    pub(crate) fn stop_expecting(&mut self, pending_create: PendingCreate) {
        let index =
            self.pending_creates.iter().position(|&it| it == pending_create).expect("it was expected");
        self.pending_creates.remove(index);
        for Premature { from, lane, header, payload } in std::mem::take(&mut self.premature) {
            self.route(from, lane, &header, At(&payload.memory, 0), Landing::Elsewhere);
            self.worker.recycle(payload);
        }
    }
}
