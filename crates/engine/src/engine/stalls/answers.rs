//! What a rank says when it is [asked](StallQuery) why it keeps others waiting.
//!
//! A rank that is only computing says nothing. A rank that will never come to a collective closes the
//! communicator. The answers to a wait for messages go by the channel to the asker, so they arrive behind
//! every message that was sent.
//!
//! A process must also answer for a communicator that it has freed, however long ago. None of those answers
//! needs a record: it is enough that the process neither has the communicator nor is making it. What it says
//! by way of the agents may overtake its frames, so that ends no wait. It only has the asker [ask
//! again](Answer::Question) by the channel.
//!
//! The channel may in turn overtake the agents, which spread a communicator's error. So a process that has left
//! [says why it was closed](Answer::Closed) first, or a mismatch would be taken for a departure.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_agent::control::{AgreementKey, CommKey, Excuse, StallQuery, Topic, decode, digest};
use shoal_plan::Lane;
use shoal_wire::{At, CommId, Fabric, FailedCreate, Failure, Header, Process, RangeSet, RollCall};

use crate::base::limits::{REPORTED_STALLS, STALL_QUERY_TURN, STUCK_LIFE, TOMBSTONES};
use crate::comm::{Comm, CommState};
use crate::engine::Engine;
use crate::worker::{Answer, Worker};

/// What is remembered for a while of a communicator that has been freed. It saves questions, and a second run
/// of an agreement.
struct Tombstone {
    id: CommId,
    calls: u64,
    /// How many agreements were decided, and the digest of the last decision.
    agreements: (u64, u32),
    failure: Option<Failure>,
}

#[derive(Default)]
pub(crate) struct Answers {
    /// Oldest first.
    tombstones: VecDeque<Tombstone>,
    /// The checksum of each answer that has been given, for as long as its communicator is asked about.
    given: FxHashSet<(CommId, Process, u32)>,
    /// Like `given`, for rejections, but kept only while the asker's own question stands. A later call may
    /// have the same name.
    invalid_creates: FxHashSet<(CommId, Process, u32)>,
    /// The answers that go by way of the agents, because this process lacks the communicator.
    replies: Vec<StallQuery>,
    /// The peers that are to be told of [stuck frames](Topic::Stuck): whether those are damaged, and until when.
    stuck: BTreeMap<Process, (bool, Duration)>,
}

impl Answers {
    pub fn bury<F: Fabric>(&mut self, comm: &Comm<F>) {
        if comm.peer_table.size() == 1 {
            return;
        }
        if self.tombstones.len() == TOMBSTONES {
            self.tombstones.pop_front();
        }
        let (calls, agreements) = (comm.collectives.calls, comm.agreements.record());
        let failure = comm.undisputed_failure();
        self.tombstones.push_back(Tombstone { id: comm.peer_table.id, calls, agreements, failure });
    }

    fn tombstone(&self, id: CommId) -> Option<&Tombstone> {
        self.tombstones.iter().rfind(|tombstone| tombstone.id == id)
    }

    pub(super) fn note_stuck_frames(&mut self, peer: Process, is_damaged: bool, now: Duration) {
        self.stuck.insert(peer, (is_damaged, now + STUCK_LIFE));
    }

    pub fn has_stuck_frames(&self) -> bool {
        !self.stuck.is_empty()
    }

    /// Adds the replies that go by way of the agents to `stall_queries`, or to `overflow` where there is no
    /// room.
    pub(super) fn add_replies<F: Fabric>(
        &mut self,
        worker: &Worker<F>,
        stall_queries: &mut Vec<StallQuery>,
        overflow: &mut Vec<StallQuery>,
    ) {
        stall_queries.extend(self.replies.iter().take(REPORTED_STALLS).cloned());
        overflow.extend(self.replies.iter().skip(REPORTED_STALLS).cloned());
        self.stuck.retain(|_, (_, until)| worker.clock < *until);
        for is_damaged in [false, true] {
            let peers = self.stuck.iter().filter(|(_, stuck)| stuck.0 == is_damaged);
            let about: RangeSet = peers.map(|(&peer, _)| worker.sorted_index(peer)).collect();
            if !about.is_empty() {
                let comm = CommKey { id: CommId::JOB, first: worker.sorted_index(0) };
                let askers = RangeSet::of(worker.sorted_index(worker.config.me));
                stall_queries.push(StallQuery { comm, topic: Topic::Stuck { is_damaged }, askers, about });
            }
        }
    }
}

/// All of `items` if there are at most `most`, and otherwise so many, which change with every [`STALL_QUERY_TURN`].
pub(crate) fn in_turns<T>(items: &[T], most: usize, now: Duration) -> impl Iterator<Item = &T> {
    let turn = (now.as_secs() / STALL_QUERY_TURN.as_secs()) as usize;
    let first = if items.len() > most { turn * most % items.len() } else { 0 };
    items[first..].iter().chain(&items[..first]).take(most)
}

impl<F: Fabric> Engine<F> {
    pub(crate) fn is_asked(&self) -> bool {
        let me = self.worker.sorted_index(self.worker.config.me);
        self.worker.health.view.stall_queries.iter().any(|query| query.about.contains(me))
    }

    /// Goes through the stall queries about this process. Any of them may have a new answer since the last
    /// time.
    pub(super) fn answer_stall_queries(&mut self) {
        let me = self.worker.sorted_index(self.worker.config.me);
        let mut stall_queries = self.worker.health.view.stall_queries.clone();
        stall_queries.retain(|query| query.about.contains(me));
        stall_queries.extend(self.overflow.standing().cloned());
        let asked_about: FxHashSet<_> = stall_queries.iter().map(|query| query.comm.id).collect();
        self.answers.given.retain(|(id, ..)| asked_about.contains(id));
        self.worker.health.report.excuses.clear();
        self.answers.replies.clear();
        let told = std::mem::take(&mut self.answers.invalid_creates);
        for query in stall_queries {
            let answers = match query.topic {
                Topic::RollCall(roll_call) => self.answer_roll_call(&query, roll_call),
                _ if self.comms.contains_key(&query.comm.id) => self.answer_as_member(&query),
                _ => self.answer_as_stranger(&query),
            };
            for (asker, answer) in answers {
                let key = (query.comm.id, asker, digest(&answer));
                let is_new = match answer {
                    Answer::Rejected(_) => self.answers.invalid_creates.insert(key) && !told.contains(&key),
                    _ => self.answers.given.insert(key),
                };
                if is_new {
                    if answer.is_farewell() {
                        self.tell_why_closed(asker, query.comm.id);
                    }
                    self.worker.send_answer(asker, query.comm.id, &answer);
                }
            }
        }
    }

    /// Comes before each answer for which `asker` may blame this process's departure.
    fn tell_why_closed(&mut self, asker: Process, id: CommId) {
        let failure = match self.comms.get(&id) {
            Some(comm) => comm.undisputed_failure(),
            None => self.answers.tombstone(id).and_then(|tombstone| tombstone.failure),
        };
        if let Some(failure) = failure {
            self.worker.send_answer(asker, id, &Answer::Closed(failure));
        }
    }

    fn answer_roll_call(&mut self, query: &StallQuery, roll_call: RollCall) -> Vec<(Process, Answer)> {
        let id = query.comm.id;
        if self.roll_calls.is_left_over(id, roll_call, self.worker.clock) {
            return Vec::new();
        }
        if id == CommId::JOB {
            let owed = self.worker.processes(&self.owed_an_invalid_create(roll_call, &query.askers));
            if !owed.is_empty() {
                return owed.into_iter().map(|asker| (asker, Answer::Rejected(roll_call))).collect();
            }
        }
        let as_waiters = || StallQuery { topic: Topic::Messages { is_long: false }, ..query.clone() };
        match self.comms.get(&id).map(|comm| comm.has_left(&self.worker)) {
            Some(true) => {
                let mut answers = self.answer_as_member(&as_waiters());
                // `PeerFailed` ends a wait for messages, but this asker may be waiting for another member's.
                let failed_peers = answers.iter().filter(|it| matches!(it.1, Answer::PeerFailed(_)));
                answers.extend(failed_peers.map(|it| (it.0, Answer::Departed)).collect::<Vec<_>>());
                answers
            }
            Some(false) => Vec::new(),
            None => self.answer_as_stranger(&as_waiters()),
        }
    }

    fn answer_as_member(&mut self, query: &StallQuery) -> Vec<(Process, Answer)> {
        let (worker, id) = (&mut self.worker, query.comm.id);
        let comm = self.comms.get_mut(&id).expect("this process has the group");
        match query.topic {
            Topic::Collective(call) => comm.examine(worker, call),
            Topic::Messages { is_long } => {
                let answers = comm.answer_waiters(worker, &query.askers, is_long);
                // Without this, a rank that still waits in the failed creation would blame this process.
                let last = self.failed_creates.back().map(|&last| Answer::FailedCreate(last));
                let explain = |(asker, answer): (Process, Answer)| {
                    let last = last.filter(|_| answer.is_farewell());
                    last.into_iter().chain([answer]).map(move |answer| (asker, answer))
                };
                return answers.into_iter().flat_map(explain).collect();
            }
            Topic::Agreement { number } => {
                let excuse = comm.agreements.excuse(number, comm.state != CommState::InUse);
                worker
                    .health
                    .report
                    .excuses
                    .extend(excuse.map(|it| (AgreementKey { comm: query.comm, number }, it)));
                self.keep_agreement_waiting(id, number);
            }
            Topic::NoSuchComm { expecting, ref failed_creates } => {
                let mut strangers = worker.processes(&query.askers);
                strangers.retain(|&process| self.hear_of_stranger(id, process, expecting, failed_creates));
                return strangers.into_iter().map(|process| (process, Answer::Question(None))).collect();
            }
            Topic::Stuck { is_damaged } => {
                for process in worker.processes(&query.askers) {
                    self.give_up_on_link(process, is_damaged, |comm, worker, rank| {
                        comm.has_long_awaited(worker, rank)
                    });
                }
            }
            Topic::Welcome(_) | Topic::Overflow | Topic::RollCall(_) | Topic::Made => {}
        }
        Vec::new()
    }

    /// Takes the news that `process` lacks the communicator. Returns whether it must still be asked by the
    /// channel.
    fn hear_of_stranger(
        &mut self,
        id: CommId,
        process: Process,
        expecting: bool,
        failed_creates: &[FailedCreate],
    ) -> bool {
        let Some(rank) = self.group(id).rank_of(process) else { return false };
        let (sorted_index, now) = (self.worker.sorted_index(process), self.worker.fabric.now());
        self.new_comms.note_stranger(id, sorted_index, failed_creates.is_empty(), now);
        !self.hear_failed_creates(id, rank, failed_creates)
            && !expecting
            && self.with_comm(id, |comm, worker| {
                comm.hear_of_departed_member(worker, rank, 0);
                !comm.peer_table.is_spent(rank)
            })
    }

    /// Whether this process, which does not have the communicator, never will. See
    /// [`may_yet_make`](Self::may_yet_make).
    pub(crate) fn is_stranger_for_good(&self, id: CommId, is_in_first_call: bool) -> bool {
        !self.may_yet_make(id, is_in_first_call) || self.answers.tombstone(id).is_some()
    }

    fn answer_as_stranger(&mut self, query: &StallQuery) -> Vec<(Process, Answer)> {
        let (comm, me) = (query.comm, self.worker.sorted_index(self.worker.config.me));
        let is_in_first_call = matches!(query.topic, Topic::Collective(call) if !call.signature.is_beyond(1));
        let expecting = !self.is_stranger_for_good(comm.id, is_in_first_call);
        let tombstone = self.answers.tombstone(comm.id);
        let create_may_have_failed = tombstone.is_none() && !self.failed_creates.is_empty();
        match query.topic {
            Topic::Messages { .. } if !expecting && !create_may_have_failed => {
                let askers = self.worker.processes(&query.askers);
                return askers.into_iter().map(|asker| (asker, Answer::Departed)).collect();
            }
            Topic::Collective(call) if tombstone.is_some_and(|it| !call.signature.is_beyond(it.calls)) => {}
            Topic::Collective(_) | Topic::Messages { .. } | Topic::Made
                if !expecting || create_may_have_failed =>
            {
                // An asker that waits for nothing is told of no departure, and of no failed creation by a
                // member that has had the communicator.
                let is_idle = query.topic == Topic::Made;
                let failed_creates =
                    self.failed_creates.iter().filter(|_| create_may_have_failed || !is_idle);
                let (expecting, failed_creates) = (expecting || is_idle, failed_creates.copied().collect());
                let topic = Topic::NoSuchComm { expecting, failed_creates };
                let about = query.askers.clone();
                self.answers.replies.push(StallQuery { comm, topic, askers: RangeSet::of(me), about });
            }
            Topic::Agreement { number } if !expecting => {
                let decided = tombstone.map(|it| it.agreements).filter(|&(count, _)| number < count);
                let excuse = decided.map_or(Excuse::Departed, |(_, digest)| Excuse::Decided(digest));
                self.worker.health.report.excuses.push((AgreementKey { comm, number }, excuse));
            }
            Topic::Welcome(ref list) => self.take_welcome(comm.id, list),
            _ => {}
        }
        Vec::new()
    }

    #[cold]
    pub(crate) fn take_answer(&mut self, from: Process, lane: Lane, header: &Header, payload: At<F::Region>) {
        let mut bytes = vec![0; header.length()];
        self.worker.fabric.read(payload, &mut bytes);
        let Some((id, answer)) = decode::<(CommId, Answer)>(&bytes) else { return };
        match (self.comms.get(&id).map(|comm| comm.peer_table.group.rank_of(from)), answer) {
            (_, Answer::Query(name, clues)) => {
                self.worker.read_clock();
                self.worker.health.deadlock_probes.hear_query(from, name, clues, self.worker.clock);
            }
            (_, Answer::Stuck { name, is_certain }) => {
                self.worker.health.deadlock_probes.hear_confirmation(from, name, is_certain)
            }
            (Some(Some(rank)), Answer::Rejected(roll_call)) => {
                self.roll_calls.hear_of_invalid_create(roll_call, rank);
                self.worker.requests.wake_all();
            }
            (Some(Some(rank)), _) => {
                self.with_comm(id, |comm, worker| comm.hear_answer(worker, rank, lane, answer))
            }
            (None, Answer::Question(None)) if self.is_stranger_for_good(id, false) => {
                self.tell_why_closed(from, id);
                self.worker.send_answer(from, id, &Answer::Departed);
            }
            (None, Answer::Question(Some((_, calls)))) if self.is_stranger_for_good(id, calls == 1) => {
                self.tell_why_closed(from, id);
                for lane in [Lane::Small, Lane::Bulk] {
                    self.worker.send_answer_on(lane, from, id, &Answer::Drained);
                }
            }
            _ => {}
        }
    }
}
