//! Routing what arrives to its group. Whatever belongs to no current group, or comes from a failed process, stops here.

use shoal_plan::{Lane, Rank};

use crate::agreement::{Availability, Origin};
use crate::closure::Verdict;
use crate::datagram::{Control, Datagram};
use crate::detour::Detour;
use crate::error::Cause;
use crate::host::Fate;
use crate::wire::Header;
use crate::{At, Buffer, Engine, Event, Fabric, GroupId, Notice, Process, Sources};

/// A frame for a group that this process has not finished making.
pub(crate) struct Premature<M> {
    from: Process,
    lane: Lane,
    header: Header,
    payload: Buffer<M>,
}

impl<F: Fabric> Engine<F> {
    /// Returns whether there was any but probes and their answers.
    pub(crate) fn take_events(&mut self, sources: Sources) -> bool {
        let mut events = 0;
        self.probes = 0;
        let is_for_requests = self.host.requests.pending > 0 && sources != Sources::All;
        self.host.fabric.gather(sources);
        while let Some(event) = self.host.fabric.next_event() {
            self.handle(event);
            events += 1;
            // A message that is taken in now has no receive yet, and would be copied twice.
            if is_for_requests && self.host.requests.pending == 0 {
                self.host.fabric.cut_pass_short();
            }
        }
        let more_than_probes = events > self.probes;
        self.take_loopback() || more_than_probes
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
            self.handle(event);
        }
    }

    #[inline(always)]
    fn handle(&mut self, event: Event<F::Memory>) {
        match event {
            _ if self.ousted.is_some() => {}
            Event::Frame { from, lane, header, payload } => {
                self.route(from, lane, &header, At(&payload.0, payload.1))
            }
            Event::Datagram(from, bytes) => {
                if let Some(datagram) = Datagram::decode(&bytes) {
                    self.probes += usize::from(matches!(
                        datagram,
                        Datagram::Group(
                            _,
                            Control::Ping(_) | Control::Pong(_) | Control::Inquiry(_) | Control::Report(..)
                        ) | Datagram::Hail { .. }
                            | Datagram::Here { .. }
                    ));
                    self.host.read_clock();
                    self.hear(from, datagram);
                }
            }
            Event::Broken(process) => {
                for group in self.groups.values_mut() {
                    let peer = group.roster.members.rank_of(process);
                    if let Some(peer) = peer.filter(|&peer| group.roster.channel(peer).is_some()) {
                        group.vigil.doubt(peer);
                    }
                }
            }
            Event::Gone(process) => self.mark_failed(process, Fate::Dead),
        }
    }

    #[inline(always)]
    fn route(&mut self, from: Process, lane: Lane, header: &Header, payload: At<F::Memory>) {
        let id = GroupId(header.group);
        let Some(group) = self.groups.get_mut(&id) else {
            if self.expecting > 0 {
                let payload = self.host.keep(payload, header.length());
                self.premature.push(Premature { from, lane, header: *header, payload });
            }
            return;
        };
        if let Some(rank) = group.roster.members.rank_of(from) {
            group.deliver(&mut self.host, rank, lane, header, payload);
            group.enlist_if_working(&mut self.working);
            self.share_new_verdicts();
        }
    }

    /// One group less is being made, so the frames that were kept get another chance.
    pub(crate) fn stop_expecting(&mut self) {
        self.expecting -= 1;
        for Premature { from, lane, header, payload } in std::mem::take(&mut self.premature) {
            self.route(from, lane, &header, At(&payload.memory, 0));
            self.host.recycle(payload);
        }
    }

    #[inline(never)]
    pub(crate) fn hear(&mut self, from: Process, datagram: Datagram) {
        match datagram {
            Datagram::YouAreOut if self.host.failed.contains_key(&from) => {}
            _ if self.host.turn_away(from) => {}
            Datagram::YouAreOut => self.oust(Cause::LeftOut),
            Datagram::YouAreMissed => self.host.contact.estrange(from, self.host.clock),
            Datagram::Hail { asked_at } => self.host.answer_hail(from, asked_at),
            Datagram::Here { asked_at, estranged } => self.host.hear_here(from, asked_at, &estranged),
            Datagram::Abort { code } => {
                self.spread_abort(code);
                self.host.notices.push_back(Notice::Abort { code, text: String::new() });
            }
            Datagram::Note(bytes) => self.host.notices.push_back(Notice::Note(from, bytes)),
            Datagram::Forward { to, bytes } => self.host.forward(from, &to, bytes),
            Datagram::Forwarded { origin, bytes } => {
                self.hear_forwarded(Detour { origin, go_between: from }, &bytes)
            }
            Datagram::AreYouIdle => self.host.post(from, &Datagram::Idle(self.idle_spare.is_some())),
            Datagram::Idle(idle) => {
                self.idle_spare.iter_mut().for_each(|spare| spare.hear(&self.host, from, idle));
                self.hear_spare(from, if idle { Availability::Idle } else { Availability::AtWork });
            }
            Datagram::Claim { group, sponsors } => {
                let holder =
                    self.idle_spare.as_mut().map(|spare| spare.promise(self.host.clock, group, sponsors));
                self.host.post(from, &holder.map_or(Datagram::Idle(false), Datagram::PromisedTo));
            }
            Datagram::PromisedTo(group) => self.hear_spare(from, Availability::PromisedTo(group)),
            Datagram::Recruit(summons) => self.enlist(&summons),
            Datagram::Group(id, control) => match self.groups.get(&id) {
                Some(group) => group
                    .roster
                    .members
                    .rank_of(from)
                    .into_iter()
                    .for_each(|rank| self.hear_member(id, rank, control.clone())),
                None => {
                    let asks = match control {
                        Control::Agreement { message, .. } => message.is_call(),
                        control => matches!(control, Control::Ping(_)),
                    };
                    if asks {
                        let (expecting, miscarriages) =
                            (self.may_yet_make(id), self.miscarriages.clone().into());
                        self.host
                            .post(from, &Datagram::Group(id, Control::Unknown { expecting, miscarriages }));
                    }
                }
            },
        }
    }

    fn hear_spare(&mut self, from: Process, availability: Availability) {
        let now = self.host.clock;
        self.groups.values_mut().for_each(|group| group.agreements.hear_spare(now, from, availability));
    }

    fn hear_member(&mut self, id: GroupId, from: Rank, control: Control) {
        match control {
            Control::Ping(ping) => self.with_group(id, |group, host| group.answer(host, from, ping)),
            Control::Pong(pong) => {
                self.host.contact.note_answer(self.members(id).process(from), self.host.clock);
                pong.verdict.inspect(|&verdict| self.adopt(id, verdict));
                self.with_group(id, |group, host| group.hear(host, from, pong));
            }
            Control::Inquiry(about) => {
                self.with_group(id, |group, host| group.vigil.report(host, &group.roster, from, about))
            }
            Control::Report(about, report) => {
                self.with_group(id, |group, host| group.vigil.hear_report(host, &group.roster, about, report))
            }
            Control::Unknown { expecting, miscarriages } => {
                let expecting = !self.hear_miscarriages(id, from, &miscarriages) && expecting;
                self.with_group(id, |group, host| {
                    group.vigil.hear(host, &group.roster, from, None, !expecting);
                    group.agreements.hear_stranger(host, &group.roster, from, expecting);
                });
                if expecting && self.groups[&id].recruits.contains(&from) {
                    self.recruit(id, from);
                }
            }
            Control::Closed { verdict, is_answer } => {
                self.adopt(id, verdict);
                self.with_group(id, |group, host| {
                    group.closure.hear(host, &group.roster, from, verdict, is_answer)
                });
            }
            Control::Agreement { number, message } => {
                self.hear_agreement(id, Origin::direct(from), number, message)
            }
            Control::Errand { number, errand } => self.hear_errand(id, from, number, errand),
        }
    }

    /// A death is a fact that concerns every group. Anything else closes only this one, and evicts nobody.
    fn adopt(&mut self, id: GroupId, verdict: Verdict) {
        let members = self.members(id).clone();
        if verdict.failure.fits(members.size()) {
            self.with_group(id, |group, host| group.adopt(host, verdict));
            if verdict.failure.cause == Cause::Dead {
                self.mark_failed(members.process(verdict.failure.culprit), Fate::Dead);
            }
        }
    }
}
