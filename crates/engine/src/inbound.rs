//! Routing what arrives to its group. Whatever belongs to no current group, or comes from a failed process, stops here.

use shoal_plan::Lane;

use crate::fault::Answer;
use crate::founding::Prospect;
use crate::wire::{Frame, FromSender, Header};
use crate::{At, Buffer, Engine, Event, Fabric, GroupId, Process, Sources};

/// A frame for a group that this process has not finished making.
pub(crate) struct Premature<M> {
    from: Process,
    lane: Lane,
    header: Header,
    payload: Buffer<M>,
}

impl<F: Fabric> Engine<F> {
    /// Returns whether there was any but views that changed nothing here.
    pub(crate) fn take_events(&mut self, sources: Sources) -> bool {
        let mut events = 0;
        self.views = 0;
        let ended = self.host.requests.ended;
        let is_for_requests = self.host.requests.pending > 0 && sources != Sources::All;
        self.host.fabric.gather(sources);
        if self.host.holds_bulk {
            self.host.fabric.hold_bulk();
        }
        while let Some(event) = self.host.fabric.next_event() {
            self.handle(&event);
            events += 1;
            // A message that is taken in now has no receive yet, and would be copied twice.
            if is_for_requests && self.host.requests.pending == 0 {
                self.host.fabric.cut_pass_short();
            }
            // Nor, most likely, have those behind an early one.
            if std::mem::take(&mut self.host.has_early_message) && is_for_requests {
                self.host.fabric.cut_burst_short();
            }
        }
        let has_moved = events > self.views || ended != self.host.requests.ended;
        self.take_loopback() || has_moved
    }

    #[inline]
    pub(crate) fn take_loopback(&mut self) -> bool {
        let any = !self.host.loopback.is_empty();
        if any {
            self.drain_loopback();
        }
        any
    }

    #[inline(never)]
    fn drain_loopback(&mut self) {
        while let Some(event) = self.host.loopback.pop_front() {
            self.handle(&event);
        }
    }

    #[inline(always)]
    fn handle(&mut self, event: &Event<F::Memory>) {
        match *event {
            _ if self.ousted.is_some() => {}
            Event::Frame { from, lane, ref header, ref payload } => {
                self.route(from, lane, header, At(&payload.0, payload.1))
            }
            Event::Broken { peer, ref groups, is_damaged } => {
                self.take_broken_channel(peer, groups, is_damaged)
            }
            Event::View(ref bytes) => {
                self.views += 1;
                self.take_view(bytes);
            }
        }
    }

    #[inline(always)]
    fn route(&mut self, from: Process, lane: Lane, header: &Header, payload: At<F::Memory>) {
        let id = GroupId(header.group);
        let Some(group) = self.groups.get_mut(&id) else {
            if id == GroupId::NONE {
                self.take_answer(from, lane, header, payload);
            } else if id == GroupId::SOUNDINGS {
                match Frame::decode(header) {
                    Some(Frame::Inquiry { holds }) => {
                        let mut question = vec![0; header.length()];
                        self.host.fabric.read(payload, &mut question);
                        self.overflow.hear(&self.host, from, holds, question);
                    }
                    Some(frame) => self.soundings.hear(&mut self.host, from, frame),
                    None => {}
                }
            } else if matches!(Frame::decode(header), Some(Frame::Sender(FromSender::Retract { .. })))
                && self.is_stranger_for_good(id, false)
            {
                self.host.send_answer(from, id, &Answer::Departed);
            } else if !self.prospects.is_empty() {
                let payload = self.host.keep(payload, header.length());
                self.premature.push(Premature { from, lane, header: *header, payload });
            }
            return;
        };
        if let Some(rank) = group.roster.members.rank_of(from) {
            group.deliver(&mut self.host, rank, lane, header, payload);
            self.working.enlist(group);
            self.share_new_verdicts();
        }
    }

    /// One group less is being made, so the frames that were kept get another chance.
    pub(crate) fn stop_expecting(&mut self, prospect: Prospect) {
        let index = self.prospects.iter().position(|&it| it == prospect).expect("it was expected");
        self.prospects.remove(index);
        for Premature { from, lane, header, payload } in std::mem::take(&mut self.premature) {
            self.route(from, lane, &header, At(&payload.memory, 0));
            self.host.recycle(payload);
        }
    }
}
