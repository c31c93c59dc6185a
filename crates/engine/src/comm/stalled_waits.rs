//! A communicator's stalled waits: holding them against the agent's view, and asking and answering who is to
//! blame.
//!
//! A wait that has stalled fails if a process that it needs is silent, or if no route carries its data. If they all live, the
//! cause may be a member that has left, has made another call or is late. Only that member knows, so it is asked.

use std::cell::OnceCell;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_agent::control::{Age, OpenCall, StallQuery, Topic, ring_neighbours};
use shoal_plan::{Lane, Rank};
use shoal_wire::limits::{LINK_TIMEOUT, SILENCE};
use shoal_wire::{Cause, CommId, Fabric, FailedCreate, Failure, Origin, Process, RangeSet};

use super::creation::failure_of;
use super::{Comm, CommState};
use crate::base::limits::{
    FULLY_TESTED_NODES, LATE_WARNING, OVERDRAFTS, PROBE_GAP, SHORTEST_SEARCH, STALL, WILDCARD_QUERY_DELAY,
    WILDCARD_TURN,
};
use crate::base::{Group, Request};
use crate::worker::{Answer, FrameCounts, Worker};

#[derive(Default)]
pub(crate) struct Watch {
    /// The serial of the oldest stalled collective, and since when it has been the oldest. Likewise for
    /// messages.
    call: Option<(u64, Duration)>,
    messages: Option<(u64, Duration)>,
    /// A collective that another member is in, and that has not ended here.
    announced: Option<OpenCall>,
    /// The last call that this member was named for keeping waiting.
    warned_of: u64,
    /// The processes that have been told that this member is itself waiting.
    told_of_waiting: Vec<Process>,
    pub(crate) departures: usize,
    /// For each member that has said that it is at rest, this member's frame counts at which that holds.
    pub(crate) rests: FxHashMap<Rank, FrameCounts>,
    /// The last failed creation of each member that has left.
    failed_creates: FxHashMap<Rank, FailedCreate>,
    /// The frames that had come and gone by the last beat, once the process is finalizing.
    pub(crate) frames: Option<u64>,
    /// The members on this node and on its neighbours among the communicator's nodes.
    nearby: OnceCell<RangeSet>,
    empty_probes: EmptyProbes,
}

/// When nonblocking probes have found nothing.
#[derive(Default)]
struct EmptyProbes {
    last_at: Option<Duration>,
    frequent_since: Duration,
    in_silence_since: Option<Duration>,
}

/// Keeps in `oldest` the `serial` of the oldest wait, and since when it has been the oldest.
fn track_oldest(oldest: &mut Option<(u64, Duration)>, serial: Option<u64>, now: Duration) {
    *oldest = serial.map(|serial| oldest.filter(|old| old.0 == serial).unwrap_or((serial, now)));
}

fn has_lasted<F: Fabric>(worker: &Worker<F>, oldest: Option<(u64, Duration)>, time: Duration) -> bool {
    oldest.is_some_and(|(_, since)| worker.clock >= since + time)
}

impl<F: Fabric> Comm<F> {
    /// Whether the caller keeps looking for a message, which only its doing so again can show.
    pub fn is_seeking(&self) -> bool {
        self.sought.iter().any(|sought| !sought.is_empty())
    }

    pub fn needs_beats(&self) -> bool {
        self.watch.announced.is_some()
            || !self.watch.told_of_waiting.is_empty()
            || self.is_seeking()
            || self.agreements.is_put_off
            || self.state == CommState::Left
    }

    /// Fails what began before the request numbered `fresh` and cannot end. If anything is left to ask about,
    /// returns the serial of the oldest request and the peers that messages wait for.
    pub fn beat(&mut self, worker: &mut Worker<F>, fresh: u64) -> Option<(u64, Vec<Rank>)> {
        self.drop_unwanted_sends(worker);
        if self.tasks == 0 {
            for process in std::mem::take(&mut self.watch.told_of_waiting) {
                worker.send_answer(process, self.peer_table.id, &Answer::Waiting(false));
            }
        }
        // Finalizing waits for as long as anybody has work to do, and does not depend on its barrier.
        let oldest = self.collectives.oldest().filter(|_| self.peer_table.id != CommId::JOB);
        track_oldest(
            &mut self.watch.call,
            oldest.map(|it| it.0.serial).filter(|&serial| serial < fresh),
            worker.clock,
        );
        self.examine_again(worker);
        if self.watch.call.is_some() {
            self.follow_up_departure(worker);
        }
        let (mut peers, any_source) = self.stalled_peers(worker, fresh);
        // A receive from any rank waits for the next that might yet send, so that it notices when none is left.
        peers.extend(self.hopes().take(any_source.into()));
        self.blame_the_silent(worker, &peers, any_source);
        let has_open_call = self.has_open_call(worker);
        peers.retain(|&peer| has_lasted(worker, self.watch.messages, STALL) && !self.has_taken_all(peer));
        if any_source && has_lasted(worker, self.watch.messages, STALL) {
            // The more have turned out to be gone, the more are asked at once.
            peers.extend(self.hopes().skip(1).take(4 * self.watch.departures));
            peers.extend(self.hopes_in_turn(worker));
        }
        if worker.health.is_finalizing {
            self.note_frames();
        }
        let serial = self.watch.call.into_iter().chain(self.watch.messages).map(|oldest| oldest.0).min();
        (has_open_call || !peers.is_empty()).then(|| (serial.unwrap_or(u64::MAX), peers))
    }

    /// The rank of a process of `group` that has said that it has left.
    pub fn first_to_have_left(&self, group: &Group) -> Option<Rank> {
        let has_left = |rank: &Rank| {
            self.peer_table.channel(*rank).is_some_and(|channel| channel.only_listens)
                || self.watch.rests.contains_key(rank)
        };
        let processes = group.processes().take_while(|_| self.watch.departures > 0);
        processes.filter_map(|process| self.peer_table.group.rank_of(process)).find(has_left)
    }

    /// The job's communicator is never left. Once a process finalizes, all that it receives there is
    /// unwanted.
    pub fn has_left(&self, worker: &Worker<F>) -> bool {
        if self.peer_table.id == CommId::JOB {
            worker.health.is_finalizing
        } else {
            self.state != CommState::InUse
        }
    }

    /// Why a member that has left has no part in the call of this origin. It may have taken part, and failed.
    pub fn blame_departed_member(&self, departed_member: Rank, origin: &Origin) -> Failure {
        let theirs = self
            .watch
            .failed_creates
            .get(&departed_member)
            .and_then(|it| failure_of(it, origin, &self.peer_table));
        theirs.unwrap_or(self.peer_table.blame(departed_member, Cause::Departed))
    }

    /// Whether the call that made the communicator can fail for some members only, and no collective has
    /// shown that all have it.
    pub fn may_be_missed(&self) -> bool {
        !self.origins.is_empty() && !self.collectives.has_finished_any()
    }

    /// A member that never got the communicator says so only when asked, and it may be the one that a receive
    /// from any rank really waits for. So a receive that waits long asks every node in turn, unless all are
    /// known to have it.
    fn hopes_in_turn(&self, worker: &Worker<F>) -> impl Iterator<Item = Rank> {
        let (layout, own) = (self.peer_table.layout(), self.peer_table.rank);
        // By the clock, so that a node's ranks share one packet.
        let turn = (worker.clock.as_secs() / WILDCARD_TURN.as_secs()) as usize;
        let is_due = self.may_be_missed() && has_lasted(worker, self.watch.messages, WILDCARD_QUERY_DELAY);
        let ranks = layout.ranks_on((layout.node_of(own) + turn) % layout.nodes());
        ranks.take_while(move |_| is_due).filter(move |&rank| rank != own && !self.has_sent_all(rank))
    }

    /// The peers that stalled sends, receives and probes wait for, and whether any waits for any rank.
    fn stalled_peers(&mut self, worker: &Worker<F>, fresh: u64) -> (Vec<Rank>, bool) {
        let [latest, earlier] = std::mem::take(&mut self.sought);
        if self.search.is_some_and(|search| search.goes_on(worker)) {
            self.sought[0].clone_from(&latest);
        }
        self.sought[1] = latest;
        // A probe has no request, so it counts as the oldest.
        let sought = self.sought[1].iter().filter(|_| !earlier.is_empty()).map(|&source| (source, 0));
        let sends = self.outgoing.waits().map(|(to, serial)| (Some(to), serial));
        let (mut peers, mut any_source, mut oldest) = (Vec::new(), false, None::<u64>);
        for (peer, serial) in self.incoming.waits().chain(sends).filter(|wait| wait.1 < fresh).chain(sought) {
            peers.extend(peer.filter(|&peer| peer != self.peer_table.rank));
            any_source |= peer.is_none();
            oldest = Some(oldest.map_or(serial, |oldest| oldest.min(serial)));
        }
        track_oldest(&mut self.watch.messages, oldest, worker.clock);
        peers.sort_unstable();
        peers.dedup();
        (peers, any_source)
    }

    /// Fails the stalled waits that need a silent member. Only a wait for messages gives up the channel to it.
    fn blame_the_silent(&mut self, worker: &mut Worker<F>, peers: &[Rank], any_source: bool) {
        if worker.health.view.silent.is_empty() {
            return;
        }
        let needs_everybody = self.watch.call.is_some() || self.creates_from_group > 0 && !peers.is_empty();
        if any_source || needs_everybody {
            match self.next_silent_member(worker) {
                Some(member) if any_source => self.lose_link(worker, member, Cause::LinkDown),
                Some(member) => self.close(worker, self.blame_unreachable(worker, member, Cause::LinkDown)),
                None => {}
            }
        }
        for &peer in peers {
            if worker.health.view.silent.contains(worker.sorted_index(self.peer_table.group.process(peer))) {
                self.lose_link(worker, peer, Cause::LinkDown);
            }
        }
    }

    /// Fails a loop of probes for a silent source. Beats watch only a few sources, and only while the caller does little else.
    /// One look is no wait, so probes must have been frequent for a while, or have gone on long into the silence.
    pub fn note_empty_probe(&mut self, worker: &mut Worker<F>, source: Option<Rank>) {
        let (now, probes) = (worker.clock, &mut self.watch.empty_probes);
        if probes.last_at.replace(now).is_none_or(|last_at| now > last_at + PROBE_GAP) {
            probes.frequent_since = now;
        }
        if worker.health.view.silent.is_empty() {
            return probes.in_silence_since = None;
        }
        let is_waiting = now >= *probes.in_silence_since.get_or_insert(now) + SILENCE
            || now >= probes.frequent_since + SHORTEST_SEARCH;
        if is_waiting && self.peer_table.id != CommId::JOB && source != Some(self.peer_table.rank) {
            self.blame_the_silent(worker, source.as_slice(), source.is_none());
        }
    }

    /// The first other member that is silent, and has not been given up yet.
    fn next_silent_member(&self, worker: &Worker<F>) -> Option<Rank> {
        let (group, layout) = (&self.peer_table.group, worker.everybody.layout());
        let silent = group.sorted_indices(&worker.everybody).intersection(&worker.health.view.silent);
        let mut ranks =
            silent.below(layout.size()).filter_map(|index| group.rank_of(layout.rank_at_sorted(index)));
        ranks.find(|&rank| rank != self.peer_table.rank && self.peer_table.broken(rank).is_none())
    }

    /// Stops all traffic with a peer that cannot be reached.
    pub fn lose_link(&mut self, worker: &mut Worker<F>, peer: Rank, cause: Cause) {
        if self.peer_table.broken(peer).is_none() {
            let failure = self.blame_unreachable(worker, peer, cause);
            self.fail_peer(worker, peer, failure);
            if self.peer_table.id == CommId::JOB && self.creates_from_group > 0 {
                self.lapses.insert(peer, (worker.clock, failure));
                worker.requests.wake_all();
            }
        }
    }

    /// If `peer` is silent, that is a better explanation than `cause`.
    pub fn blame_unreachable(&self, worker: &Worker<F>, peer: Rank, cause: Cause) -> Failure {
        let (layout, group) = (self.peer_table.layout(), &self.peer_table.group);
        let is_silent = |rank| worker.health.view.silent.contains(worker.sorted_index(group.process(rank)));
        let whole_node = layout.ranks_on(layout.node_of(peer)).all(is_silent);
        self.peer_table.blame(peer, if is_silent(peer) { Cause::Silent { whole_node } } else { cause })
    }

    /// Whether something has long been waiting for `peer`, perhaps to send behind another communicator's
    /// frames.
    pub fn is_held_up_by(&self, worker: &Worker<F>, peer: Rank) -> bool {
        let mut is_called_for = false;
        self.collectives.awaited(&self.peer_table, |rank| is_called_for |= rank == peer);
        let has_messages =
            self.outgoing.has_any_for(peer) || self.incoming.waits().any(|wait| wait.0 == Some(peer));
        is_called_for && has_lasted(worker, self.watch.call, LINK_TIMEOUT)
            || has_messages && has_lasted(worker, self.watch.messages, LINK_TIMEOUT)
    }

    /// Whether [`Self::is_held_up_by`] holds, or a probe or a receive from any rank has long been waiting for
    /// what `peer` may have sent.
    pub fn has_long_awaited(&self, worker: &Worker<F>, peer: Rank) -> bool {
        let mut sources =
            self.incoming.waits().map(|wait| wait.0).chain(self.sought.iter().flatten().copied());
        self.is_held_up_by(worker, peer)
            || has_lasted(worker, self.watch.messages, LINK_TIMEOUT)
                && sources.any(|source| source.is_none_or(|source| source == peer))
    }

    pub(crate) fn is_late(&self) -> bool {
        self.watch.announced.is_some_and(|call| call.signature.is_beyond(self.collectives.calls))
    }

    /// The number of the collective that `request` stands for, if that is the only one that has not ended.
    pub(crate) fn sole_call(&self, request: Request) -> Option<u64> {
        let (oldest, signature, _) = self.collectives.oldest()?;
        let is_latest =
            !signature.is_beyond(self.collectives.calls) && signature.is_beyond(self.collectives.calls - 1);
        (oldest == request && is_latest).then_some(self.collectives.calls)
    }

    /// A member that waits in a collective which this one has not entered, and the number of that.
    pub(crate) fn kept_waiting(&self) -> Option<(Process, u64)> {
        let call = self.watch.announced.filter(|_| self.is_late())?;
        Some((self.peer_table.group.process(call.rank), self.collectives.calls + 1))
    }

    pub fn has_open_call(&self, worker: &Worker<F>) -> bool {
        self.open_call(worker).is_some()
    }

    /// The collective to ask the others about: this member's own, or one that it is passing on.
    fn open_call(&self, worker: &Worker<F>) -> Option<OpenCall> {
        let own = self.collectives.oldest().filter(|_| has_lasted(worker, self.watch.call, STALL));
        let own = own.map(|(_, signature, _)| {
            let age = match () {
                () if worker.config.timeouts
                    && has_lasted(worker, self.watch.call, worker.config.deadline) =>
                {
                    Age::PastDeadline
                }
                () if has_lasted(worker, self.watch.call, LATE_WARNING) => Age::PastWarning,
                () => Age::Stalled,
            };
            OpenCall { signature, rank: self.peer_table.rank, age }
        });
        let call = self.watch.announced.into_iter().chain(own).max_by_key(|call| call.age);
        call.filter(|_| self.error_state.comm_error.is_none())
    }

    /// Every member that has an open call asks those nearby, so the question spreads to all in a few hops.
    pub fn stall_queries(&self, worker: &Worker<F>, peers: &[Rank]) -> impl Iterator<Item = StallQuery> {
        let (group, layout) = (&self.peer_table.group, self.peer_table.layout());
        let (comm, askers) =
            (self.peer_table.key(worker), RangeSet::of(worker.sorted_index(worker.config.me)));
        let sorted_indices = |ranks: &mut dyn Iterator<Item = Rank>| {
            ranks.map(|it| worker.sorted_index(group.process(it))).collect()
        };
        let about_call = self.open_call(worker).map(|call| {
            let nearby = self.watch.nearby.get_or_init(|| {
                let own = layout.node_of(self.peer_table.rank);
                let nodes = ring_neighbours(own, layout.nodes()).into_iter().chain([own]);
                sorted_indices(&mut nodes.flat_map(|node| layout.ranks_on(node)))
            });
            (Topic::Collective(call), nearby.clone())
        });
        let about_messages = (!peers.is_empty()).then(|| {
            let is_long = self.tasks > 0
                && has_lasted(worker, self.watch.messages, LATE_WARNING.min(worker.config.deadline) / 2);
            (Topic::Messages { is_long }, sorted_indices(&mut peers.iter().copied()))
        });
        about_call.into_iter().chain(about_messages).map(move |(topic, about)| StallQuery {
            comm,
            topic,
            askers: askers.clone(),
            about,
        })
    }

    /// Whom this member asks about a collective when the query goes by the channels: its neighbours in a
    /// binary tree of the ranks.
    pub fn tree_sorted_indices(&self, worker: &Worker<F>) -> RangeSet {
        self.peer_table
            .tree_neighbours()
            .map(|rank| worker.sorted_index(self.peer_table.group.process(rank)))
            .collect()
    }

    /// Looks again at the call that another member has asked about. It may have ended, or this member may
    /// have left.
    pub fn examine_again(&mut self, worker: &mut Worker<F>) {
        if let Some(call) = self.watch.announced.take() {
            self.examine(worker, call);
        }
    }

    /// Finds out whether this member is the reason why another's collective has stalled.
    pub fn examine(&mut self, worker: &mut Worker<F>, call: OpenCall) {
        if self.error_state.comm_error.is_some() {
            return self.announce(worker);
        }
        if call.rank >= self.peer_table.size() {
            return;
        }
        let is_late = call.signature.is_beyond(self.collectives.calls);
        let confession = |cause| Failure { cause, culprit: self.peer_table.rank, witness: call.rank };
        let failure = match (is_late, call.age) {
            (false, _) => self.collectives.compare(&self.peer_table, call.rank, call.signature).err(),
            _ if self.state != CommState::InUse => Some(confession(Cause::Departed)),
            (true, Age::PastDeadline) => Some(confession(Cause::Late)),
            (true, _) => None,
        };
        if let Some(failure) = failure {
            return self.close(worker, failure);
        }
        if is_late && call.age == Age::PastWarning && self.watch.warned_of != call.signature.number() {
            self.watch.warned_of = call.signature.number();
            let name = call.signature.describe(worker.config.describe_operator);
            worker.warn_of_lateness(&self.peer_table.group, self.peer_table.rank, &name, LATE_WARNING);
        }
        let is_in_it = self.collectives.oldest().is_some_and(|(_, oldest, _)| oldest == call.signature);
        let known = self.watch.announced.map(|known| (self.is_late(), known.age));
        if (is_late || is_in_it && call.age > Age::Stalled) && known < Some((is_late, call.age)) {
            self.watch.announced = Some(call);
        }
    }

    /// What there is to say to those that wait for this member's messages.
    pub fn answer_waiters(
        &mut self,
        worker: &mut Worker<F>,
        askers: &RangeSet,
        is_long: bool,
    ) -> Vec<(Process, Answer)> {
        self.announce(worker);
        self.answer_if_freeing(worker, askers);
        let (is_job, has_left) = (self.peer_table.id == CommId::JOB, self.has_left(worker));
        let is_waiting = is_long && self.tasks > 0;
        let mut answers = Vec::new();
        if !has_left && !is_waiting && self.error_state.comm_error.is_none_or(|comm_error| comm_error.revoked)
        {
            return answers;
        }
        for asker in worker.processes(askers) {
            let Some(rank) = self.peer_table.group.rank_of(asker) else { continue };
            let is_expected =
                || !is_job && self.incoming.waits().any(|(source, _)| source.is_none_or(|it| it == rank));
            if let Some(failure) = self.peer_table.broken(rank) {
                answers.push((asker, Answer::PeerFailed(failure)));
            } else if has_left && self.serves_window() {
                answers.extend((!self.outgoing.has_any_for(rank)).then_some((asker, Answer::OnlyListening)));
            } else if has_left && !self.outgoing.has_any_for(rank) && !is_expected() {
                answers.push((asker, Answer::Departed));
            } else if has_left {
                if worker.health.is_finalizing && self.tasks == 0 && !self.outgoing.has_any_for(rank) {
                    answers.push((asker, Answer::OnlyListening));
                }
                answers.extend(self.report_rest(worker, rank).map(|answer| (asker, answer)));
            }
            if is_waiting && !self.watch.told_of_waiting.contains(&asker) {
                self.watch.told_of_waiting.push(asker);
                worker.send_answer(asker, self.peer_table.id, &Answer::Waiting(true));
            }
        }
        answers
    }

    pub fn hear_answer(&mut self, worker: &mut Worker<F>, from: Rank, lane: Lane, answer: Answer) {
        match answer {
            Answer::PeerFailed(failure) if failure.fits(self.peer_table.size()) => {
                self.fail_peer(worker, from, failure)
            }
            Answer::Closed(failure) if failure.fits(self.peer_table.size()) => self.close(worker, failure),
            Answer::Waiting(is_waiting) => self.peer_table.channel_mut(from).is_waiting = is_waiting,
            // All that a process still waits for once it has finalized is a report's figures, which are yet to be sent.
            Answer::Departed if self.peer_table.id == CommId::JOB && worker.health.is_finalizing => {}
            Answer::Departed => self.see_off(worker, from),
            Answer::OnlyListening => self.expect_no_more(worker, from),
            Answer::Question(Some((departed_member, calls))) if departed_member < self.peer_table.size() => {
                self.hear_of_departed_member(worker, departed_member, calls);
                self.announce(worker);
            }
            Answer::Drained => self.note_drained(from, lane),
            Answer::AtRest(frame_counts) => self.hear_of_rest(worker, from, frame_counts),
            Answer::FailedCreate(last) => _ = self.watch.failed_creates.insert(from, last),
            Answer::NotJoined(number, named) => self.hear_of_failed_connection(worker, number, named),
            Answer::Doomed(number, finding) => self.spread_doom(worker, number, finding),
            Answer::CreateQuery(_) | Answer::Forecast(..) => {
                if !self.peer_table.is_revoked && self.peer_table.broken(from).is_none() {
                    worker.health.create_queries.push((self.peer_table.id, from, answer));
                    worker.requests.wake_all();
                }
            }
            Answer::PeerFailed(_)
            | Answer::Closed(_)
            | Answer::Question(_)
            | Answer::Rejected(_)
            | Answer::Query(..)
            | Answer::Stuck { .. } => {}
        }
    }

    /// Notes that nothing more will come from `peer`. That is no failure until somebody insists on waiting for it.
    pub(crate) fn see_off(&mut self, worker: &mut Worker<F>, peer: Rank) {
        self.expect_no_more(worker, peer);
        self.peer_table.channel_mut(peer).departed = true;
        self.outgoing.end_retractions(worker, &self.peer_table, peer);
        self.drop_unwanted_sends(worker);
    }

    /// Notes that `peer` will send no more messages, though it may still receive.
    fn expect_no_more(&mut self, worker: &mut Worker<F>, peer: Rank) {
        let was_known = std::mem::replace(&mut self.peer_table.channel_mut(peer).only_listens, true);
        self.watch.departures += usize::from(!was_known);
        worker.health.anybody_spent = true;
        worker.requests.wake_all();
    }

    /// Drops sends to members that have left, so that a communicator which this member has left too can
    /// retire, or to make room for more [copies](OVERDRAFTS). A send that the program still holds may yet be
    /// cancelled.
    fn drop_unwanted_sends(&mut self, worker: &mut Worker<F>) {
        if self.state == CommState::InUse && worker.overdrafts < OVERDRAFTS || self.watch.departures == 0 {
            return;
        }
        for (peer, _) in self.outgoing.waits().collect::<Vec<_>>() {
            if !self.peer_table.is_spent(peer) {
                continue;
            }
            if !worker.health.is_finalizing && self.outgoing.is_attended(&worker.requests, peer) {
                self.outgoing.drop_copies(worker, peer);
            } else {
                self.outgoing.fail(
                    worker,
                    &self.peer_table,
                    self.peer_table.blame(peer, Cause::Departed),
                    |to| to == peer,
                );
            }
        }
    }
}

impl<F: Fabric> Comm<F> {
    /// The members whose links this one tests for a collective that is open here or elsewhere.
    pub fn needed_by_call(&self, worker: &Worker<F>) -> Vec<Rank> {
        let (layout, own, mut ranks) = (self.peer_table.layout(), self.peer_table.rank, Vec::new());
        if self.has_open_call(worker) {
            self.collectives.awaited(&self.peer_table, |rank| ranks.push(rank));
            if layout.local_of(own) == 0 {
                let (node, nodes) = (layout.node_of(own), layout.nodes());
                let farthest = if nodes <= FULLY_TESTED_NODES { nodes / 2 } else { 1 };
                ranks.extend((1..=farthest).map(|step| layout.rank_at((node + step) % nodes, 0)));
            }
        }
        ranks
    }
}
