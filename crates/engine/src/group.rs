//! One group: its collectives, its messages, and how a failure ends them.

use std::time::Duration;

use shoal_plan::{Lane, Rank};

use crate::agreement::{Agreements, Usher};
use crate::closure::{Closure, Verdict};
use crate::collective::{Collectives, ROOM_BYTES};
use crate::datagram::Control;
use crate::error::{Cause, Failure};
use crate::host::{Fate, Host};
use crate::limits::{LATE_WARNING, POLLED_SOURCES, RAISED_ALLOWANCE_BYTES, SOUNDING};
use crate::mailbox::{Claim, Incoming, Outgoing, Pattern};
use crate::miscarriage::Origin;
use crate::roster::Roster;
use crate::signature::Signature;
use crate::sounding::Soundings;
use crate::survey::{Outline, Survey};
use crate::vigil::{Awaited, Ping, Pong, Stall, Vigil, is_behind};
use crate::wire::{Frame, FromReceiver, FromSender, Header};
use crate::{At, Buffer, Envelope, Error, Fabric, GroupId, Invocation, Process, Request, SendMode, Tag};

/// How far this member is from being done with a group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tenure {
    InUse,
    /// It will start nothing more, but has requests to finish.
    Left,
    /// It only answers questions.
    Retired,
}

pub(crate) struct Group<F: Fabric> {
    pub roster: Roster,
    pub collectives: Collectives<F>,
    pub incoming: Incoming<F::Memory>,
    pub outgoing: Outgoing<F::Memory>,
    pub closure: Closure,
    pub vigil: Vigil,
    soundings: Soundings,
    survey: Survey,
    pub agreements: Agreements,
    pub usher: Usher,
    pub tenure: Tenure,
    /// The calls that made it and might have failed for others: one, or one for each side.
    pub origins: Vec<Origin>,
    /// Set if it is an [annex](crate::annex).
    pub parent: Option<GroupId>,
    /// The compound requests that are under way, and those of them that make a group of some members.
    pub compounds: usize,
    pub musters: usize,
    /// Whether the engine has it on its list of groups with work to do.
    pub listed: bool,
    /// Failed members in the order of discovery, and how many the program has acknowledged.
    pub failed: Vec<Rank>,
    pub acknowledged: usize,
    /// The ranks that spares took when the group was made.
    pub recruits: Vec<Rank>,
    /// How many collectives had been called when partners were last chosen.
    pub calls_at_last_round: u64,
    /// What makes receives from any rank fail, until it is acknowledged.
    unacknowledged: Option<Failure>,
    /// The sources that probes have tried in vain in this beat and in the one before.
    sought: [Vec<Option<Rank>>; 2],
    /// The stalled collective, and since when.
    stalled: Option<(Request, Duration)>,
    /// The last call that this member was named for keeping waiting.
    warned_of: u64,
}

impl<F: Fabric> Group<F> {
    pub fn new(host: &mut Host<F>, roster: Roster) -> Self {
        let mut group = Self {
            incoming: Incoming::new(roster.size()),
            roster,
            collectives: Collectives::new(),
            outgoing: Outgoing::new(),
            closure: Closure::default(),
            vigil: Vigil::default(),
            soundings: Soundings::default(),
            survey: Survey::default(),
            agreements: Agreements::default(),
            usher: Usher::default(),
            tenure: Tenure::InUse,
            origins: Vec::new(),
            parent: None,
            compounds: 0,
            musters: 0,
            listed: false,
            failed: Vec::new(),
            acknowledged: 0,
            recruits: Vec::new(),
            calls_at_last_round: 0,
            unacknowledged: None,
            sought: Default::default(),
            stalled: None,
            warned_of: 0,
        };
        let neighbours: Vec<_> = group.roster.neighbours().collect();
        if neighbours[0] == group.roster.rank {
            let key = host.fabric.reserve_room(ROOM_BYTES, neighbours.len());
            neighbours[1..].iter().for_each(|&rank| group.roster.tell(host, rank, Frame::Room { key }));
            group.enter_room(host, key);
        }
        group
    }

    fn enter_room(&mut self, host: &mut Host<F>, key: u64) {
        let occupants = self.roster.neighbours().len();
        match host.fabric.enter_room(key, ROOM_BYTES, occupants) {
            Ok(room) => self.collectives.room = Some(room).filter(|_| self.tenure != Tenure::Retired),
            Err(_) => self.close(host, self.roster.blame(self.roster.rank, Cause::Exhausted)),
        }
    }

    // Starting things.

    /// `sign` makes the signature from the call's number.
    pub fn call(
        &mut self,
        host: &mut Host<F>,
        invocation: Invocation<F>,
        sign: impl FnOnce(u64) -> Signature,
    ) -> Request {
        let lane = invocation.call.lane(self.roster.size());
        let request = self.enqueue(host, invocation, sign, false);
        self.advance(host, lane);
        request
    }

    /// Gives a call its place without running it.
    #[inline(always)]
    pub fn enqueue(
        &mut self,
        host: &mut Host<F>,
        invocation: Invocation<F>,
        sign: impl FnOnce(u64) -> Signature,
        is_held: bool,
    ) -> Request {
        let request = host.requests.open(self.roster.id, false);
        self.collectives.calls += 1;
        let signature = sign(self.collectives.calls);
        if let Some(verdict) = self.closure.verdict {
            let call = signature.describe(host.job.describe_operator);
            host.requests.complete(request, Err(self.roster.error(host, verdict.failure, &call)));
        } else if let Err(failure) =
            self.collectives.enqueue(host, &self.roster, request, signature, invocation, is_held)
        {
            self.close(host, failure);
        }
        request
    }

    pub fn release(&mut self, host: &mut Host<F>, call: Request) {
        if let Some(lane) = self.collectives.release(call) {
            self.advance(host, lane);
        }
    }

    /// Ends the pending collectives without a word to anybody. No more may be called.
    pub fn abandon_calls(&mut self, host: &mut Host<F>) {
        self.collectives.fail(host, &self.roster, self.roster.blame(self.roster.rank, Cause::Departed));
    }

    /// Also returns whether the message is held for lack of credit.
    #[inline(always)]
    pub fn send(
        &mut self,
        host: &mut Host<F>,
        address: (Rank, Tag, SendMode),
        data: Buffer<F::Memory>,
    ) -> (Request, bool) {
        let to = address.0;
        let request = host.requests.open(self.roster.id, host.is_remote(self.roster.members.process(to)));
        if let Some(failure) = self.obstacle(Some(to)) {
            host.requests.complete(
                request,
                Err(self.roster.message_error(host, failure, &format!("send to rank {to}"))),
            );
            return (request, false);
        }
        (request, self.outgoing.send(host, &mut self.roster, request, address, data))
    }

    #[inline(always)]
    pub fn receive(&mut self, host: &mut Host<F>, pattern: Pattern, buffer: Buffer<F::Memory>) -> Request {
        let request = host.requests.open(self.roster.id, self.may_be_remote(host, pattern.source));
        if let Some(buffer) = self.incoming.try_receive(host, &mut self.roster, request, pattern, buffer) {
            match self.obstacle(pattern.source) {
                Some(failure) => host
                    .requests
                    .complete(request, Err(self.roster.message_error(host, failure, &pattern.describe()))),
                None => self.incoming.post(host, &mut self.roster, request, pattern, buffer),
            }
        }
        request
    }

    pub fn receive_claimed(
        &mut self,
        host: &mut Host<F>,
        claim: Claim,
        buffer: Buffer<F::Memory>,
    ) -> Request {
        let pattern = claim.pattern();
        let request = host.requests.open(self.roster.id, self.may_be_remote(host, pattern.source));
        if !self.incoming.receive_claimed(host, &mut self.roster, request, claim, buffer) {
            let failure = self.obstacle(pattern.source).expect("only a failure drops a claimed message");
            host.requests
                .complete(request, Err(self.roster.message_error(host, failure, &pattern.describe())));
        }
        request
    }

    #[inline(always)]
    fn may_be_remote(&self, host: &Host<F>, source: Option<Rank>) -> bool {
        match source {
            Some(source) => host.is_remote(self.roster.members.process(source)),
            None => self.roster.layout().nodes() > 1,
        }
    }

    pub fn probe(
        &mut self,
        host: &mut Host<F>,
        pattern: Pattern,
        insist: bool,
    ) -> Result<Option<Envelope>, Error> {
        let found = self.incoming.probe(host, &mut self.roster, pattern);
        host.is_seeking_afar = found.is_none() && self.may_be_remote(host, pattern.source);
        if found.is_some() {
            self.sought.iter_mut().for_each(|sought| sought.retain(|&source| source != pattern.source));
            return Ok(found);
        }
        if !self.sought[0].contains(&pattern.source) && (insist || self.sought[0].len() < POLLED_SOURCES) {
            self.sought[0].push(pattern.source);
        }
        let hopeless = || insist.then(|| self.hopelessness(host, pattern.source)).flatten();
        let failure = self.obstacle(pattern.source).or_else(hopeless);
        failure.map_or(Ok(None), |failure| Err(self.roster.message_error(host, failure, &pattern.describe())))
    }

    /// Why no message can pass to or from `peer`, or from any rank.
    fn obstacle(&self, peer: Option<Rank>) -> Option<Failure> {
        let verdict = self.closure.verdict?;
        if verdict.revoked {
            Some(verdict.failure)
        } else {
            peer.map_or(self.unacknowledged, |peer| self.roster.broken(peer))
        }
    }

    /// Why waiting for `peer`, or for any rank, would last for ever although nothing has failed.
    fn hopelessness(&self, host: &Host<F>, peer: Option<Rank>) -> Option<Failure> {
        let last = match peer {
            Some(peer) => Some(peer).filter(|&peer| self.roster.is_spent(peer)),
            None if self.hope().is_some() => None,
            None => {
                self.roster.members.peers_of(self.roster.rank).rev().find(|&rank| rank != self.roster.rank)
            }
        }?;
        if peer.is_none() && host.fabric.has_other_callers() {
            return None;
        }
        Some(self.roster.broken(last).unwrap_or(self.roster.blame(last, Cause::Departed)))
    }

    /// The next member that might yet send something.
    fn hope(&self) -> Option<Rank> {
        let Roster { rank, .. } = self.roster;
        let peers = self.roster.members.peers_of(rank);
        (1..self.roster.size())
            .map(|distance| (rank + distance) % self.roster.size())
            .find(|&peer| peers.contains(&peer) && !self.roster.is_spent(peer))
    }

    /// Why a pending request can never complete, if that is so.
    pub fn prognosis(&self, host: &Host<F>, request: Request) -> Option<Failure> {
        match self.incoming.pattern_of(request) {
            Some(pattern) => self.hopelessness(host, pattern.source),
            None => self
                .hopelessness(host, Some(self.outgoing.receiver_of(request, |to| self.roster.is_spent(to))?)),
        }
    }

    pub fn give_up(&mut self, host: &mut Host<F>, request: Request, failure: Failure) {
        if self.incoming.pattern_of(request).is_some() {
            self.incoming.fail_posted(host, &self.roster, failure, |posted, _| posted == request);
        } else {
            self.outgoing.fail(host, &self.roster, failure, |to| to == failure.culprit);
        }
    }

    // Moving on.

    pub fn has_work(&self) -> bool {
        !self.collectives.is_idle() || self.outgoing.is_streaming() || self.incoming.has_work()
    }

    pub fn advance(&mut self, host: &mut Host<F>, lane: Lane) -> bool {
        let mut moved = self.collectives.advance(host, &mut self.roster, lane).unwrap_or_else(|failure| {
            self.close(host, failure);
            true
        });
        if lane == Lane::Bulk {
            moved |=
                self.outgoing.advance(host, &mut self.roster) | self.incoming.advance(host, &mut self.roster);
        }
        moved
    }

    #[inline(always)]
    pub fn deliver(
        &mut self,
        host: &mut Host<F>,
        from: Rank,
        lane: Lane,
        header: &Header,
        payload: At<F::Memory>,
    ) {
        let frame = match self.roster.admit(host, from, lane, header, payload) {
            Ok(Some(frame)) => frame,
            Ok(None) => return,
            Err(cause) => return self.sever(host, from, self.roster.blame(from, cause)),
        };
        let (verdict, bytes) = (self.closure.verdict, header.length());
        match frame {
            Frame::Sounding => {}
            Frame::Room { key } => self.enter_room(host, key),
            // Its allowance has been lowered, and it has no use for any of what it was lent.
            Frame::Receiver(FromReceiver::Credit { bytes: 0, allowance_bytes })
                if self.tenure == Tenure::Retired =>
            {
                let bytes = RAISED_ALLOWANCE_BYTES.saturating_sub(allowance_bytes);
                self.roster.tell(host, from, Frame::Sender(FromSender::Refund { bytes }));
            }
            Frame::Sender(FromSender::Retract { number }) if self.tenure == Tenure::Retired => {
                self.roster.tell(host, from, Frame::Receiver(FromReceiver::Retracted { number }));
            }
            _ if self.tenure == Tenure::Retired || verdict.is_some_and(|verdict| verdict.revoked) => {}
            Frame::Collective { .. } if verdict.is_some() => {}
            Frame::Collective { signature, tag } => {
                if let Err(failure) =
                    self.collectives.deliver(host, &self.roster, (from, signature, tag), payload, bytes)
                {
                    self.close(host, failure);
                }
            }
            Frame::Sender(frame) => self.incoming.hear(host, &mut self.roster, from, frame, payload, bytes),
            Frame::Receiver(frame) => self.outgoing.hear(host, &mut self.roster, from, frame),
        }
    }

    /// Gives back a left group's memory if nothing is unfinished. Returns whether it did.
    pub fn try_retire(&mut self) -> bool {
        let unfinished = self.incoming.waits().next().is_some() || self.outgoing.waits().next().is_some();
        let done = self.tenure == Tenure::Left
            && self.compounds == 0
            && self.collectives.is_idle()
            && !self.agreements.is_pending()
            && !unfinished;
        if done {
            self.collectives.retire();
            (self.incoming, self.outgoing, self.tenure) =
                (Incoming::new(self.roster.size()), Outgoing::new(), Tenure::Retired);
        }
        done
    }

    // Failing.

    /// Refuses collectives from now on, here and everywhere.
    pub fn close(&mut self, host: &mut Host<F>, failure: Failure) {
        self.adopt(host, Verdict { failure, revoked: false });
    }

    pub fn adopt(&mut self, host: &mut Host<F>, verdict: Verdict) {
        if self.closure.record(host, &self.roster, verdict) {
            self.enforce(host, verdict.failure);
        }
        // Both ends of a link must stop using it, whichever of them found the fault.
        let Failure { cause, culprit, witness } = verdict.failure;
        if matches!(cause, Cause::LinkDown | Cause::Damaged) && culprit == self.roster.rank {
            self.break_channel(host, witness, verdict.failure);
        }
    }

    /// Ends what the verdict forbids.
    fn enforce(&mut self, host: &mut Host<F>, news: Failure) {
        let Some(verdict) = self.closure.verdict else { return };
        self.collectives.fail(host, &self.roster, verdict.failure);
        if verdict.revoked {
            self.roster.is_revoked = true;
            self.incoming.fail(host, &self.roster, verdict.failure);
            self.outgoing.fail(host, &self.roster, verdict.failure, |_| true);
        } else if news.cause.loses_messages() {
            self.fail_wildcards(host, news);
        }
    }

    /// Takes note that a process has failed for good, if it is a member.
    pub fn lose(&mut self, host: &mut Host<F>, process: Process, fate: Fate) {
        if let Some(rank) = self.roster.members.rank_of(process) {
            self.failed.push(rank);
            let failure =
                self.roster.blame(rank, if fate == Fate::Dead { Cause::Dead } else { Cause::LeftOut });
            self.sever(host, rank, failure);
            self.fail_wildcards(host, failure);
        }
    }

    /// Refuses everything, because this process itself is out.
    pub fn seal(&mut self, host: &mut Host<F>, cause: Cause) {
        let failure = self.roster.blame(self.roster.rank, cause);
        self.closure.seal(failure);
        self.enforce(host, failure);
    }

    /// Stops all traffic with `peer`, which also closes the group.
    pub fn sever(&mut self, host: &mut Host<F>, peer: Rank, failure: Failure) {
        self.close(host, failure);
        self.break_channel(host, peer, failure);
    }

    fn break_channel(&mut self, host: &mut Host<F>, peer: Rank, failure: Failure) {
        if self.roster.broken(peer).is_none() {
            self.roster.break_channel(peer, failure);
            host.anybody_spent = true;
            self.incoming.fail_sender(host, &self.roster, peer, failure);
            self.outgoing.fail(host, &self.roster, failure, |to| to == peer);
            self.fail_wildcards(host, failure);
        }
    }

    fn fail_wildcards(&mut self, host: &mut Host<F>, failure: Failure) {
        self.unacknowledged = Some(failure);
        self.incoming.fail_posted(host, &self.roster, failure, |_, pattern| pattern.source.is_none());
    }

    pub fn acknowledge(&mut self, count: usize) -> usize {
        self.acknowledged = self.acknowledged.max(count.min(self.failed.len()));
        if count > 0 && self.acknowledged == self.failed.len() {
            self.unacknowledged = None;
        }
        self.acknowledged
    }

    // Watching.

    /// Whether the caller keeps looking for a message, which only its doing so again can show.
    pub fn is_seeking(&self) -> bool {
        self.sought.iter().any(|sought| !sought.is_empty())
    }

    pub fn needs_beats(&self) -> bool {
        self.vigil.is_active()
            || self.closure.is_spreading()
            || !self.sought[0].is_empty()
            || self.tenure == Tenure::Left
    }

    /// Probes for whatever began before the request numbered `fresh`.
    pub fn beat(&mut self, host: &mut Host<F>, fresh: u64) {
        self.closure.spread(host, &self.roster);
        let mut awaited = Awaited::default();
        let mut everybody = self.stalled_call(host, fresh);
        let is_in_call = everybody.is_some();
        if is_in_call {
            self.collectives.awaited(&self.roster, |rank| awaited.in_call.push(rank));
        }
        let surveyed =
            everybody.or(self.vigil.relayed_call(host.clock)).filter(|_| self.closure.verdict.is_none());
        self.survey.update(host, &self.roster, &self.collectives, surveyed);
        awaited.for_links.extend(self.survey.peers());
        let [latest, earlier] = std::mem::take(&mut self.sought);
        self.sought[1] = latest;
        let sought = self.sought[1].iter().copied().filter(|_| !earlier.is_empty());
        let receives = self.incoming.waits().filter(|&(_, serial)| serial < fresh).map(|(source, _)| source);
        let mut any_source = false;
        for source in receives.chain(sought) {
            any_source |= source.is_none();
            awaited.for_messages.extend(source);
        }
        if any_source || self.musters > 0 && !awaited.for_messages.is_empty() {
            everybody = everybody.or(Some(Stall {
                rank: self.roster.rank,
                call: None,
                outline: None,
                waited: Duration::ZERO,
            }));
        }
        if any_source {
            awaited.for_messages.extend(self.hope());
        }
        let sends = self.outgoing.waits().filter(|&(_, serial)| serial < fresh);
        awaited.for_messages.extend(sends.map(|(to, _)| to));
        awaited.for_answers.extend(self.outgoing.retractions().chain(self.incoming.pulls()));
        for failure in
            self.vigil.beat(host, &self.roster, everybody, &awaited, self.closure.verdict.is_some())
        {
            match failure.cause {
                Cause::Departed if !is_in_call && !self.vigil.is_needed_in_call(failure.culprit) => {
                    self.see_off(host, failure.culprit)
                }
                _ => self.sever(host, failure.culprit, failure),
            }
        }
    }

    fn stalled_call(&mut self, host: &Host<F>, fresh: u64) -> Option<Stall> {
        let (request, signature, call) =
            self.collectives.oldest().filter(|(request, ..)| request.serial < fresh)?;
        let since =
            self.stalled.filter(|stalled| stalled.0 == request).map_or(host.clock, |stalled| stalled.1);
        self.stalled = Some((request, since));
        // Finalizing waits for as long as anybody has work to do.
        let waited = if self.roster.id == GroupId::JOB { Duration::ZERO } else { host.clock - since };
        Some(Stall { rank: self.roster.rank, call: Some(signature), outline: Outline::of(call), waited })
    }

    pub fn answer(&mut self, host: &mut Host<F>, from: Rank, ping: Ping) {
        if let Some(stall) =
            ping.stall.filter(|stall| stall.rank < self.roster.size() && self.closure.verdict.is_none())
        {
            match self.examine(host, stall) {
                Ok(()) => self.vigil.relay(host, &self.roster, from, stall),
                Err(failure) => self.close(host, failure),
            }
        }
        // The job's group is never left. Once a process finalizes, all that it receives there is unwanted.
        let has_left = match self.roster.id {
            GroupId::JOB => host.is_finalizing,
            _ => {
                self.tenure != Tenure::InUse
                    && self.incoming.waits().all(|(source, _)| source.is_some_and(|source| source != from))
            }
        };
        let departed = has_left && !self.outgoing.has_any_for(from);
        let channel = self.roster.channel(from).unwrap_or_default();
        let (sent, received, broken) = (channel.sent, channel.received, self.roster.broken(from));
        let (verdict, suspect) = (self.closure.verdict, self.vigil.suspect(host, &self.roster, from));
        self.roster.post(
            host,
            from,
            Control::Pong(Pong {
                verdict,
                sent,
                received,
                broken,
                departed,
                suspect,
                is_content: self.vigil.is_content(host.clock),
                is_waiting: self.compounds > 0,
                arrivals: self.roster.arrivals,
            }),
        );
    }

    /// Finds out whether this member is the reason for another's stall.
    fn examine(&mut self, host: &mut Host<F>, stall: Stall) -> Result<(), Failure> {
        let Some(call) = stall.call else { return Ok(()) };
        if !call.is_beyond(self.collectives.calls) {
            return self.collectives.compare(&self.roster, stall.rank, call);
        }
        let confess = |cause| Failure { cause, culprit: self.roster.rank, witness: stall.rank };
        if self.tenure != Tenure::InUse {
            return Err(confess(Cause::Departed));
        }
        if host.job.timeouts && stall.waited >= host.job.deadline {
            return Err(confess(Cause::Late));
        }
        if stall.waited >= LATE_WARNING
            && std::mem::replace(&mut self.warned_of, call.number()) != call.number()
        {
            let call = call.describe(host.job.describe_operator);
            host.warn_of_lateness(&self.roster.members, self.roster.rank, &call, stall.waited);
        }
        Ok(())
    }

    pub fn hear(&mut self, host: &mut Host<F>, from: Rank, pong: Pong) {
        self.vigil.hear(host, &self.roster, from, Some(&pong), false);
        if let Some(failure) = pong.broken.filter(|failure| failure.fits(self.roster.size())) {
            self.sever(host, from, failure);
        }
        let received = self.roster.channel(from).map_or([0; 2], |channel| channel.received);
        if self.compounds > 0 {
            self.roster.channel_mut(from).is_waiting = pong.is_waiting;
        }
        let minds_departure = self.roster.id != GroupId::JOB || self.musters > 0;
        if pong.departed && minds_departure && !is_behind(received, pong.sent) {
            self.see_off(host, from);
        }
        for lane in [Lane::Small, Lane::Bulk] {
            if self.is_held_up_by(host, from, lane)
                && self.soundings.sound(host, &mut self.roster, (from, lane), &pong)
            {
                self.sever(host, from, self.roster.blame(from, Cause::LinkDown));
            }
        }
    }

    /// Whether a stalled call, or a long message, is waiting on a connection or will be.
    fn is_held_up_by(&self, host: &mut Host<F>, peer: Rank, lane: Lane) -> bool {
        let oldest = self.collectives.oldest().map(|(request, ..)| request);
        let has_stalled = self
            .stalled
            .is_some_and(|(request, since)| Some(request) == oldest && host.has_expired(since, SOUNDING));
        let is_called_for = has_stalled && self.collectives.awaits(&self.roster, peer, lane)
            || self.survey.sounds(host, peer, lane);
        host.is_remote(self.roster.members.process(peer))
            && (is_called_for
                || lane == Lane::Bulk
                    && self.outgoing.has_any_for(peer)
                    && self.roster.is_congested(host, peer, lane))
    }

    /// Notes that nothing more will come from `peer`. That is no failure until somebody insists on waiting for it.
    fn see_off(&mut self, host: &mut Host<F>, peer: Rank) {
        self.roster.channel_mut(peer).departed = true;
        host.anybody_spent = true;
        if self.tenure != Tenure::InUse {
            self.outgoing.fail(host, &self.roster, self.roster.blame(peer, Cause::Departed), |to| to == peer);
        }
    }
}
