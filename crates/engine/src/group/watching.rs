//! A group's part in a [vigil](crate::vigil): saying what it waits for, answering probes, and acting on the answers.

use std::time::Duration;

use shoal_plan::{Lane, Rank};

use super::{Group, Tenure};
use crate::datagram::Control;
use crate::error::{Cause, Failure};
use crate::host::Host;
use crate::limits::{LATE_WARNING, SOUNDING};
use crate::survey::Outline;
use crate::vigil::{Awaited, Ping, Pong, Stall, is_behind};
use crate::{Fabric, GroupId};

impl<F: Fabric> Group<F> {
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
        self.outgoing.end_stalled_trades(host, fresh);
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
