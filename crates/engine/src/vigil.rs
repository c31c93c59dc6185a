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

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::{Lane, Rank};

use crate::Fabric;
use crate::closure::Verdict;
use crate::datagram::Control;
use crate::deputy::{Clients, Report, deputy_for};
use crate::error::{Cause, Failure};
use crate::host::Host;
use crate::limits::{
    BEAT, CROWD, HEIRS, KNOCK, LAPSE, SILENCE, SILENCE_AFTER_RESET, SURVEY_GRACE, WAKING, cold_start,
    first_answer, probe_period,
};
use crate::roster::{Counts, Roster};
use crate::signature::Signature;
use crate::survey::Outline;
use crate::tree::{first_on_node, tree_neighbours};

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

    /// The longest stalled of the other members' collectives that are being passed on.
    pub fn relayed_call(&self, now: Duration) -> Option<Stall> {
        let calls = self.askers.iter().filter(|&&(_, stall, until)| stall.call.is_some() && until > now);
        calls.map(|asker| asker.1).max_by_key(|stall| stall.waited)
    }

    /// Probes `peer` until it is clear whether frames were lost.
    pub fn doubt(&mut self, peer: Rank) {
        let probe = self.probes.entry(peer).or_default();
        (probe.doubted, probe.is_survey) = (true, false);
    }

    /// Whether all to whom a stall is passed on are answering.
    pub fn is_content(&self, now: Duration) -> bool {
        let mut relays = self.probes.values().filter(|probe| probe.stall.is_some());
        relays.all(|probe| probe.unanswered_since.is_none_or(|since| now < since + 2 * BEAT))
    }

    /// What is added to a silence that may be only a path opening. A probe in another's stead has started late, and
    /// can afford that only if the other is back and misses nobody.
    fn allowance(&self, roster: &Roster, probe: &Probe) -> Duration {
        let is_cold =
            !probe.has_answered && probe.witness.is_none() && (probe.stall.is_none() || probe.inherited);
        let stead = probe.stead.and_then(|stead| self.probes.get(&stead));
        if is_cold && stead.is_none_or(|stead| stead.is_content) {
            first_answer(roster.layout().nodes())
        } else {
            Duration::ZERO
        }
    }

    /// The member that has been silent for longest beyond its allowance, if that is long, and for how long. Another's
    /// suspicion is passed on only when time runs short, and never back.
    pub fn suspect<F: Fabric>(
        &self,
        host: &Host<F>,
        roster: &Roster,
        asker: Rank,
    ) -> Option<(Rank, Duration)> {
        let silences =
            self.probes.iter().filter(|(_, probe)| !probe.is_survey).filter_map(|(&peer, probe)| {
                let since = probe.unanswered_since? + self.allowance(roster, probe);
                let patience = if probe.witness.is_some() { SILENCE - LAPSE } else { LAPSE };
                (probe.witness != Some(asker) && host.has_expired(since, patience)).then_some((since, peer))
            });
        silences.min().map(|(since, peer)| (peer, host.clock - since))
    }

    /// Joins in probing a member that another finds silent. The other's wait counts, so that the time to an error does
    /// not grow when witnesses fail one after another. But it still takes a [`LAPSE`] at first hand.
    fn share_suspicion(&mut self, now: Duration, (suspect, silence): (Rank, Duration)) {
        let (probe, since) =
            (self.probes.entry(suspect).or_default(), now.saturating_sub(silence.min(SILENCE - LAPSE)));
        (probe.inherited, probe.is_survey) = (true, false);
        probe.unanswered_since = Some(probe.unanswered_since.map_or(since, |own| own.min(since)));
    }

    /// The same on many nodes, whose probes could be slow or bury the suspect. This runs a period behind the witness's
    /// and is dropped with it, so it convicts only if the witness has failed or is about to accuse.
    fn second_suspicion(
        &mut self,
        now: Duration,
        roster: &Roster,
        witness: Rank,
        suspect: Option<(Rank, Duration)>,
    ) {
        let rank = suspect.map(|suspect| suspect.0);
        self.probes.retain(|&peer, probe| probe.witness != Some(witness) || Some(peer) == rank);
        if let Some((suspect, silence)) = suspect.filter(|suspect| !self.probes.contains_key(&suspect.0)) {
            self.share_suspicion(now, (suspect, silence.saturating_sub(probe_period(roster.size()))));
            self.probes.entry(suspect).or_default().witness = Some(witness);
        }
    }

    /// Takes on a neighbour's stall, and passes it on at once so that it crosses a deep tree quickly.
    pub fn relay<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, from: Rank, stall: Stall) {
        self.askers.retain(|asker| asker.0 != from);
        self.askers.push((from, stall, host.clock + 3 * probe_period(roster.size())));
        if self.probes.is_empty() {
            self.watch_tree(roster, None);
            self.ping(host, roster);
        }
        // One that goes round this node's first has found it idle, and may be leaving the rest to its heirs.
        let first = first_on_node(roster.layout(), roster.rank);
        if from != first
            && first_on_node(roster.layout(), from) == first
            && roster.size() > CROWD
            && roster.neighbours().skip(1).take(HEIRS).any(|heir| heir == roster.rank)
            && let Some(probe) = self.probes.get_mut(&first)
        {
            probe.is_bypassed = true;
        }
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

    /// While other frames of the group arrive, a member's may only be queueing for a connection, so that time does not
    /// count against it. The time before still does, or a stray frame every few seconds would hide a dead link.
    fn allow_for_traffic(&mut self, now: Duration, roster: &Roster) {
        let (arrivals, then) = std::mem::replace(&mut self.traffic, (roster.arrivals, now));
        if arrivals != roster.arrivals {
            for probe in self.probes.values_mut().filter(|probe| !probe.doubted) {
                probe
                    .overdue
                    .as_flattened_mut()
                    .iter_mut()
                    .flatten()
                    .for_each(|(since, _)| *since = now.min(*since + (now - then)));
            }
        }
    }

    fn watch_tree(&mut self, roster: &Roster, own: Option<Stall>) {
        if own.is_none() && self.askers.is_empty() {
            return;
        }
        for neighbour in tree_neighbours(roster.layout(), roster.rank) {
            // A stall is never handed back to where it came from, so it dies out once nobody waits.
            let relayed = self.askers.iter().filter(|asker| asker.0 != neighbour).map(|asker| asker.1);
            if let Some(stall) = relayed.chain(own).max_by_key(|stall| (stall.call.is_some(), stall.waited)) {
                let probe = self.probes.entry(neighbour).or_default();
                (probe.wanted, probe.stall) = (true, Some(stall));
            }
        }
    }

    /// Takes over the neighbours of those that pass nothing on. Otherwise a pause that is too short to be a failure
    /// would hide, for as long, any failure behind it.
    fn bypass_the_idle<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster) {
        let is_idle = |probe: &Probe| {
            probe.is_bypassed || probe.idle_since.is_some_and(|since| host.has_expired(since, LAPSE))
        };
        let idle = self.probes.iter().filter(|(_, probe)| is_idle(probe));
        let mut idle: Vec<_> = idle.filter_map(|(&peer, probe)| Some((peer, probe.stall?))).collect();
        while let Some((peer, stall)) = idle.pop() {
            let heirs = self.heirs(roster, peer, is_idle);
            for neighbour in heirs.unwrap_or_else(|| tree_neighbours(roster.layout(), peer)) {
                let probe = self.probes.entry(neighbour).or_default();
                if probe.stall.is_none() {
                    (probe.wanted, probe.inherited, probe.stall) = (true, true, Some(stall));
                    probe.stead.get_or_insert(peer);
                    idle.extend(is_idle(probe).then_some((neighbour, stall)));
                }
            }
        }
    }

    /// Those that go round this node's idle first rank for this member. If all its ranks went round, a first rank
    /// that is merely slow would bring their probes down on the next, and make that slow too.
    fn heirs(&self, roster: &Roster, idle: Rank, is_idle: impl Fn(&Probe) -> bool) -> Option<Vec<Rank>> {
        let heirs: Vec<_> = roster.neighbours().skip(1).take(HEIRS).collect();
        let can_defer = roster.size() > CROWD
            && idle == first_on_node(roster.layout(), roster.rank)
            && !heirs.contains(&roster.rank)
            && heirs.iter().any(|heir| !self.probes.get(heir).is_some_and(&is_idle));
        can_defer.then_some(heirs)
    }

    /// Only a witness's answer can withdraw its suspicion.
    fn watch_witnesses(&mut self) {
        let seconded = self.probes.values().filter(|probe| probe.wanted);
        for witness in seconded.filter_map(|probe| probe.witness).collect::<Vec<_>>() {
            self.probes.entry(witness).or_default().wanted = true;
        }
    }

    fn watch_suspect_nodes<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster) {
        let layout = roster.layout();
        let suspect = |probe: &Probe| {
            probe.wanted
                && !probe.is_shared
                && probe.unanswered_since.is_some_and(|since| host.has_expired(since, LAPSE))
        };
        let mut nodes: Vec<_> = self
            .probes
            .iter()
            .filter(|(_, probe)| suspect(probe))
            .map(|(&peer, _)| layout.node_of(peer))
            .collect();
        nodes.sort_unstable();
        nodes.dedup();
        for node in nodes.into_iter().filter(|&node| node != layout.node_of(roster.rank)) {
            layout.ranks_on(node).for_each(|rank| self.probes.entry(rank).or_default().wanted = true);
        }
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

    fn judge<F: Fabric>(&self, host: &Host<F>, roster: &Roster, peer: Rank, probe: &Probe) -> Option<Cause> {
        let silent_for =
            |probe: &Probe, limit| probe.unanswered_since.is_some_and(|since| host.has_expired(since, limit));
        let grace = if probe.is_survey { SURVEY_GRACE } else { Duration::ZERO };
        if silent_for(probe, SILENCE + self.allowance(roster, probe).max(grace)) {
            let mut node = roster.layout().ranks_on(roster.layout().node_of(peer));
            let limit = SILENCE - LAPSE - Duration::from_secs(1);
            let whole_node =
                node.all(|rank| self.probes.get(&rank).is_some_and(|probe| silent_for(probe, limit)));
            return Some(Cause::Silent { whole_node });
        }
        let patience = if probe.doubted { SILENCE_AFTER_RESET } else { SILENCE };
        let overdue = probe
            .overdue
            .as_flattened()
            .iter()
            .flatten()
            .any(|&(since, _)| host.has_expired(since, patience));
        if overdue && probe.unanswered_since.is_none() {
            return Some(Cause::LinkDown);
        }
        let needed = probe.awaited || self.is_needed_in_call(peer);
        probe
            .absent_since
            .filter(|&since| needed && host.has_expired(since, SILENCE_AFTER_RESET))
            .map(|_| Cause::Departed)
    }

    /// Notes a sign of life. `pong` is missing if the member does not know the group.
    pub fn hear<F: Fabric>(
        &mut self,
        host: &Host<F>,
        roster: &Roster,
        from: Rank,
        pong: Option<&Pong>,
        gone: bool,
    ) {
        let is_survey = self.probes.get(&from).is_some_and(|probe| probe.is_survey);
        // Of a crowd, one on each node is enough to join in. All would bury a member that is merely slow.
        if !is_survey
            && (roster.size() <= CROWD || roster.rank == first_on_node(roster.layout(), roster.rank))
        {
            let suspect = pong.and_then(|pong| pong.suspect).filter(|suspect| suspect.0 < roster.size());
            if roster.size() > CROWD && !cold_start(roster.layout().nodes()).is_zero() {
                self.second_suspicion(host.clock, roster, from, suspect);
            } else if let Some(suspect) = suspect {
                self.share_suspicion(host.clock, suspect);
            }
        }
        let Some(probe) = self.probes.get_mut(&from) else { return };
        (probe.inherited, probe.witness, probe.has_answered, probe.unreported_since) =
            (false, None, true, None);
        let silence = probe.unanswered_since.map_or(Duration::ZERO, |since| host.clock - since);
        probe.reassure(roster);
        probe.absent_since = gone.then(|| probe.absent_since.unwrap_or(host.clock));
        let Some(pong) = pong else {
            (probe.overdue, probe.doubted) = Default::default();
            return;
        };
        (probe.idle_since, probe.is_bypassed, probe.is_content) = (None, false, pong.is_content);
        let channel = roster.channel(from).unwrap_or_default();
        // The silence that has just ended counts, or it would hide a dead connection for as long.
        // A member that wakes may answer before it sends, so that holds for its next answers too.
        if silence >= probe.last_silence.0 || host.clock > probe.last_silence.1 + WAKING {
            probe.last_silence = (silence, host.clock);
        }
        let fresh_since = host.clock - probe.last_silence.0.min(SILENCE - SILENCE_AFTER_RESET);
        for (lane, overdue) in probe.overdue.iter_mut().enumerate() {
            let inbound = (channel.received[lane], pong.sent[lane]);
            // The way out is left to the other end, unless that may not be watching. As that would, it allows for other
            // traffic there, by moving both counts with it.
            let shift = if probe.doubted { 0 } else { pong.arrivals as u32 };
            let is_unwatched = probe.doubted || probe.owes_answer && lane == Lane::Small as usize;
            let outbound = is_unwatched
                .then_some((pong.received[lane].wrapping_add(shift), channel.sent[lane].wrapping_add(shift)));
            let stuck_at = [Some(inbound), outbound]
                .map(|way| way.filter(|&(received, sent)| lags(received, sent)).map(|way| way.0));
            for (overdue, stuck_at) in overdue.iter_mut().zip(stuck_at) {
                *overdue = stuck_at
                    .map(|count| overdue.filter(|old| old.1 == count).unwrap_or((fresh_since, count)));
            }
        }
        if is_survey {
            probe.overdue = Default::default();
        }
        probe.doubted &= probe.overdue.iter().flatten().any(Option::is_some);
    }
}

/// Whether either lane has received less than was sent.
pub(crate) fn is_behind(received: Counts, sent: Counts) -> bool {
    received.iter().zip(sent).any(|(&received, sent)| lags(received, sent))
}

fn lags(received: u32, sent: u32) -> bool {
    sent.wrapping_sub(received).cast_signed() > 0
}
