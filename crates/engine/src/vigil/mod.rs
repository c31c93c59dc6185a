//! Noticing failures, only while somebody is kept waiting.
//!
//! A job that runs smoothly sends no heartbeat and wakes no thread. A member whose wait has stalled probes those
//! that it waits for, which finds a broken link. If the whole group matters to the wait, it also probes its
//! neighbours in a spanning tree and asks them to probe theirs, whether they are in the call or still computing.
//! Any silent member is then next to a live one on the path from the waiter, and so is found. The same probes carry
//! the stalled call's signature, and so find mismatched calls and members that will never come.
//!
//! However many wait, a member is probed by only a few on each other node: see [`crate::deputy`]. Links that
//! nobody waits across yet are left to a [survey](crate::survey).

mod judgement;
mod relay;
mod suspicion;

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::Fabric;
use crate::closure::Verdict;
use crate::datagram::Control;
use crate::deputy::{Clients, Report, deputy_for};
use crate::error::Failure;
use crate::host::Host;
use crate::limits::{CROWD, KNOCK, probe_period};
use crate::roster::{Counts, Roster};
use crate::signature::Signature;
use crate::survey::Outline;

/// A wait that concerns every member.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub rank: Rank,
    /// None for a receive from any rank.
    pub call: Option<Signature>,
    pub outline: Option<Outline>,
    pub waited: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ping {
    /// Asks the receiver to probe on along the tree.
    pub stall: Option<Stall>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pong {
    pub verdict: Option<Verdict>,
    /// The answerer's side of its channel to the prober.
    pub sent: Counts,
    pub received: Counts,
    pub broken: Option<Failure>,
    /// The frames that it has had from anybody.
    pub arrivals: u64,
    /// It has left the group, and has nothing unfinished with the prober.
    pub departed: bool,
    /// A member that has left the answerer's probes unanswered for long, and how long.
    pub suspect: Option<(Rank, Duration)>,
    /// All to whom it passes a stall on are answering.
    pub is_content: bool,
    /// It is in a call that is made of messages, so it may be keeping others waiting through no fault of its own.
    pub is_waiting: bool,
}

/// The members that a stalled one waits for.
#[derive(Default)]
pub(crate) struct Awaited {
    pub in_call: Vec<Rank>,
    pub for_messages: Vec<Rank>,
    /// Those of them that owe an answer to a frame. They may wait for nothing, or be paused, and so not miss it.
    pub for_answers: Vec<Rank>,
    /// Those that it only [surveys](crate::survey).
    pub for_links: Vec<Rank>,
}

#[derive(Default)]
struct Probe {
    /// Whether the last beat had a reason for it, and whether that was a wait for this very member.
    wanted: bool,
    awaited: bool,
    /// The only reason was a wait for its messages, which any number of members may have too.
    is_shared: bool,
    /// The only reason was a survey. That asks for an answer and no more: it judges no frames, and neither spreads
    /// suspicion nor takes any on, which among all pairs of nodes would never die out.
    is_survey: bool,
    has_answered: bool,
    /// See [`Awaited::for_answers`].
    owes_answer: bool,
    /// Since when inquiries about it have had no report.
    unreported_since: Option<Duration>,
    /// A connection has broken, and it is not yet known whether anything was lost.
    doubted: bool,
    /// It is probed in another's stead, and then until it answers, whatever becomes of the other.
    inherited: bool,
    /// The idle member in whose stead that began.
    stead: Option<Rank>,
    /// What its last answer said: see [`Pong::is_content`].
    is_content: bool,
    /// The only reason is the suspicion of this other member, and lasts no longer.
    witness: Option<Rank>,
    stall: Option<Stall>,
    ping_at: Duration,
    knock_at: Duration,
    unanswered_since: Option<Duration>,
    /// The longest recent silence, and when it ended.
    last_silence: (Duration, Duration),
    /// Since when it has passed on no stall, for being silent or for not having the group yet.
    idle_since: Option<Duration>,
    /// Another has found that to have lasted too long.
    is_bypassed: bool,
    /// For each lane, in and out: since when frames have been overdue, and the count that has stood still for as long.
    overdue: [[Option<(Duration, u32)>; 2]; 2],
    /// Since when it has said that it has no such group.
    absent_since: Option<Duration>,
}

impl Probe {
    /// Who is to be asked about `peer`, unless that is `peer` itself.
    fn deputy(&self, now: Duration, roster: &Roster, peer: Rank) -> Option<Rank> {
        let is_in_doubt = self.absent_since.is_some() || self.overdue.iter().flatten().any(Option::is_some);
        let unreported = self.unreported_since.map_or(Duration::ZERO, |since| now - since);
        deputy_for(roster, peer, unreported).filter(|_| self.is_shared && !is_in_doubt)
    }

    /// Ends the silence, which leaves a whole period until the next probe.
    fn reassure(&mut self, roster: &Roster) {
        if self.unanswered_since.take().is_some() {
            self.ping_at += probe_period(roster.size()) / 2;
        }
    }
}

#[derive(Default)]
pub(crate) struct Vigil {
    probes: FxHashMap<Rank, Probe>,
    /// The neighbours in the tree that have asked for probes to be passed on, and until when.
    askers: Vec<(Rank, Stall, Duration)>,
    clients: Clients,
    /// The group's arrivals at the last beat, and when that was.
    traffic: (u64, Duration),
}

impl Vigil {
    pub fn is_active(&self) -> bool {
        !self.probes.is_empty() || !self.askers.is_empty()
    }

    /// Whether `peer` is being probed for a collective, be it this member's or another's.
    pub fn is_needed_in_call(&self, peer: Rank) -> bool {
        self.probes.get(&peer).is_some_and(|probe| probe.stall.is_some_and(|stall| stall.call.is_some()))
    }

    /// Probes `peer` until it is clear whether frames were lost.
    pub fn doubt(&mut self, peer: Rank) {
        let probe = self.probes.entry(peer).or_default();
        (probe.doubted, probe.is_survey) = (true, false);
    }

    /// Answers an inquiry, as a deputy.
    pub fn report<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, to: Rank, about: Rank) {
        if about >= roster.size() {
            return;
        }
        let is_due = self.clients.admit(host.clock, roster, to, about);
        let probe = self.probes.entry(about).or_default();
        let silence = probe.unanswered_since.map_or(Duration::ZERO, |since| host.clock - since);
        let report = if roster.is_spent(about) || probe.absent_since.is_some() {
            Report::Spent
        } else if probe.has_answered {
            Report::Heard { silence, is_your_turn: is_due && silence < probe_period(roster.size()) }
        } else {
            Report::Pending
        };
        roster.post(host, to, Control::Report(about, report));
    }

    /// Takes a deputy's word for a member's silence.
    pub fn hear_report<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        about: Rank,
        report: Report,
    ) {
        let Some(probe) = self.probes.get_mut(&about).filter(|probe| probe.is_shared) else { return };
        probe.unreported_since = None;
        if let Report::Heard { silence, .. } = report {
            probe.has_answered = true;
            probe.reassure(roster);
            probe.unanswered_since = (!silence.is_zero()).then(|| host.clock.saturating_sub(silence));
        }
        if matches!(report, Report::Heard { is_your_turn: true, .. } | Report::Spent) {
            roster.post(host, about, Control::Ping(Ping { stall: None }));
        }
    }

    /// Probes the tree if `everybody` is awaited by this member or an asker, and besides each of `awaited`.
    /// Returns the members that have been silent, or whose frames have been overdue, for too long.
    pub fn beat<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        everybody: Option<Stall>,
        awaited: &Awaited,
        closed: bool,
    ) -> Vec<Failure> {
        self.allow_for_traffic(host.clock, roster);
        self.askers.retain(|asker| asker.2 > host.clock && !closed);
        let watching = !closed && (everybody.is_some() || !self.askers.is_empty());
        for probe in self.probes.values_mut() {
            probe.wanted = probe.doubted || probe.inherited && watching;
            (probe.awaited, probe.is_shared, probe.owes_answer, probe.stall) = (false, false, false, None);
            probe.is_survey = false;
        }
        self.watch_tree(roster, everybody.filter(|_| !closed));
        for &peer in &awaited.in_call {
            let probe = self.probes.entry(peer).or_default();
            (probe.wanted, probe.awaited) = (true, true);
        }
        self.bypass_the_idle(host, roster);
        self.watch_witnesses();
        for peer in self.clients.charges(host.clock) {
            self.probes.entry(peer).or_default().wanted = true;
        }
        for &peer in &awaited.for_messages {
            let probe = self.probes.entry(peer).or_default();
            probe.is_shared |= !probe.wanted && roster.size() > CROWD;
            (probe.wanted, probe.awaited) = (true, true);
        }
        for &peer in &awaited.for_answers {
            self.probes.entry(peer).and_modify(|probe| probe.owes_answer = true);
        }
        self.watch_suspect_nodes(host, roster);
        for &peer in &awaited.for_links {
            let probe = self.probes.entry(peer).or_default();
            probe.is_survey |= !probe.wanted;
            probe.wanted = true;
        }
        self.probes
            .retain(|&peer, probe| probe.wanted && peer != roster.rank && roster.broken(peer).is_none());
        self.ping(host, roster);
        self.probes
            .iter()
            .filter_map(|(&peer, probe)| Some(roster.blame(peer, self.judge(host, roster, peer, probe)?)))
            .collect()
    }

    fn ping<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster) {
        for (&peer, probe) in &mut self.probes {
            if host.clock < probe.ping_at {
                continue;
            }
            probe.ping_at = host.clock + probe_period(roster.size()) / 2;
            if let Some(deputy) = probe.deputy(host.clock, roster, peer) {
                probe.unanswered_since.get_or_insert(host.clock);
                probe.unreported_since.get_or_insert(host.clock);
                roster.post(host, deputy, Control::Inquiry(peer));
                continue;
            }
            if probe.unanswered_since.is_none() {
                (probe.unanswered_since, probe.knock_at) = (Some(host.clock), host.clock + KNOCK / 2);
            } else if host.clock >= probe.knock_at {
                probe.knock_at = host.clock + KNOCK;
                host.fabric.knock(roster.members.process(peer));
            }
            probe.unanswered_since.inspect(|&since| host.note_silence(roster.members.process(peer), since));
            probe.idle_since.get_or_insert(host.clock);
            roster.post(host, peer, Control::Ping(Ping { stall: probe.stall }));
        }
    }
}

/// Whether either lane has received less than was sent.
pub(crate) fn is_behind(received: Counts, sent: Counts) -> bool {
    received.iter().zip(sent).any(|(&received, sent)| lags(received, sent))
}

fn lags(received: u32, sent: u32) -> bool {
    sent.wrapping_sub(received).cast_signed() > 0
}
