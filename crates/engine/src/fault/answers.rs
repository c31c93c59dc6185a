//! What a rank says when it is [asked](Inquiry) why it keeps others waiting.
//!
//! One that is only computing says nothing. One that will never come to a collective closes the group. The answers to
//! a wait for messages go by the channel to the asker, so they arrive behind every message that was sent.
//!
//! A process must also answer for a group that it has freed, however long ago. None of those answers needs a record: it
//! is enough that the process neither has the group nor is making it. What it says by way of the agents may overtake its
//! frames, so that ends no wait. It only has the asker [ask again](Answer::Question) by the channel.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shoal_plan::{Lane, Rank};

use super::SurveyName;
use crate::compound::{Reminder, Roll};
use crate::control::{AgreementKey, CommKey, Excuse, Inquiry, Topic, decode, digest, encode};
use crate::error::{Failure, Finding};
use crate::group::{Group, Tenure};
use crate::host::Host;
use crate::limits::{INQUIRY_TURN, REPORTED_STALLS, STUCK_LIFE, TOMBSTONES};
use crate::miscarriage::Miscarriage;
use crate::range_set::RangeSet;
use crate::roster::Tally;
use crate::wire::{Frame, Header};
use crate::{At, Engine, Fabric, GroupId, Lifetime, Process};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// It has left the group, and has nothing unfinished with the asker.
    Departed,
    /// It has stopped all traffic with the asker in this group.
    Severed(Failure),
    /// Whether it is in a call that is made of messages, and so may be late through no fault of its own.
    Waiting(bool),
    /// Have you forgotten this group? If a collective waits, then also a [deserter](crate::group::desertion), and how
    /// many collectives the asker has called.
    Question(Option<(Rank, u64)>),
    /// It has forgotten the group, or never had it, so nothing of that will follow on this lane.
    Drained,
    /// It has left the group with requests that the asker might match, and is [at rest](crate::group::stalemate).
    AtRest(Tally),
    /// It is finalizing and has sent the asker all that it will, but a receive of its own still waits.
    OnlyListening,
    /// It has long waited for a letter in a call that makes a group.
    Reminder(Reminder),
    /// To the leader that coined this name: the call is likely to end in this failure.
    Forecast(u64, Finding),
    /// To a leader: the group's [connection](crate::group::joining) with this number has failed for the sender, whose
    /// arguments may have named the other leader.
    NotJoined(u64, Option<Process>),
    /// That connection is bound to end in this failure.
    Doomed(u64, Finding),
    /// It is about to say that it has left, and this is its last call to make a group that failed.
    Miscarried(Miscarriage),
    /// It has rejected this muster of the job.
    Rejected(Roll),
    /// It is [stuck](super::deadlocks) waiting for the addressee. Is that stuck too?
    Query(SurveyName),
    /// It is, and so are all that it has had to ask.
    Stuck(SurveyName),
}

/// What is remembered for a while of a group that has been freed. It saves questions, and a second run of an agreement.
struct Tombstone {
    id: GroupId,
    calls: u64,
    /// How many agreements were decided, and the digest of the last decision.
    agreements: (u64, u32),
}

#[derive(Default)]
pub(crate) struct Answers {
    /// The latest last.
    tombstones: VecDeque<Tombstone>,
    /// The checksum of each answer that has been given, for as long as its group is asked about.
    given: FxHashSet<(GroupId, Process, u32)>,
    /// The same for rejections, but only while the asker's own question stands. A later call may come by the same name.
    rejections: FxHashSet<(GroupId, Process, u32)>,
    /// Those that are not sent by a channel, because this process lacks the group.
    replies: Vec<Inquiry>,
    /// The peers that are to be told of [stuck frames](Topic::Stuck): whether those are damaged, and until when.
    stuck: BTreeMap<Process, (bool, Duration)>,
}

impl Answers {
    pub fn bury<F: Fabric>(&mut self, group: &Group<F>) {
        if group.roster.size() == 1 {
            return;
        }
        if self.tombstones.len() == TOMBSTONES {
            self.tombstones.pop_front();
        }
        let (calls, agreements) = (group.collectives.calls, group.agreements.record());
        self.tombstones.push_back(Tombstone { id: group.roster.id, calls, agreements });
    }

    fn tombstone(&self, id: GroupId) -> Option<&Tombstone> {
        self.tombstones.iter().rfind(|tombstone| tombstone.id == id)
    }

    pub(super) fn note_stuck_frames(&mut self, peer: Process, is_damaged: bool, now: Duration) {
        self.stuck.insert(peer, (is_damaged, now + STUCK_LIFE));
    }

    pub fn has_stuck_frames(&self) -> bool {
        !self.stuck.is_empty()
    }

    /// Adds what goes by way of the agents, and what those have no room for.
    pub(super) fn add_replies<F: Fabric>(
        &mut self,
        host: &Host<F>,
        inquiries: &mut Vec<Inquiry>,
        overflow: &mut Vec<Inquiry>,
    ) {
        inquiries.extend(self.replies.iter().take(REPORTED_STALLS).cloned());
        overflow.extend(self.replies.iter().skip(REPORTED_STALLS).cloned());
        self.stuck.retain(|_, (_, until)| host.clock < *until);
        for is_damaged in [false, true] {
            let peers = self.stuck.iter().filter(|(_, stuck)| stuck.0 == is_damaged);
            let about: RangeSet = peers.map(|(&peer, _)| host.position(peer)).collect();
            if !about.is_empty() {
                let comm = CommKey { id: GroupId::JOB, first: host.position(0) };
                let askers = RangeSet::of(host.position(host.job.me));
                inquiries.push(Inquiry { comm, topic: Topic::Stuck { is_damaged }, askers, about });
            }
        }
    }
}

/// All of `items` if there are at most `most`, and otherwise so many, which change with every [`INQUIRY_TURN`].
pub(super) fn in_turns<T>(items: &[T], most: usize, now: Duration) -> impl Iterator<Item = &T> {
    let turn = (now.as_secs() / INQUIRY_TURN.as_secs()) as usize;
    let first = if items.len() > most { turn * most % items.len() } else { 0 };
    items[first..].iter().chain(&items[..first]).take(most)
}

impl<F: Fabric> Host<F> {
    pub fn send_answer(&mut self, to: Process, group: GroupId, answer: &Answer) {
        self.send_answer_on(Lane::Small, to, group, answer);
    }

    fn send_answer_on(&mut self, lane: Lane, to: Process, group: GroupId, answer: &Answer) {
        if to == self.job.me || self.failed.contains_key(&to) {
            return;
        }
        let bytes = encode(&(group, answer));
        let memory = self.fabric.allocate(bytes.len());
        self.fabric.write(At(&memory, 0), &bytes);
        self.send_frame(
            to,
            lane,
            Header::new(GroupId::NONE, Frame::Answer, bytes.len(), 0),
            At(&memory, 0),
            Lifetime::Call,
        );
    }
}

impl<F: Fabric> Engine<F> {
    pub(crate) fn is_asked(&self) -> bool {
        let me = self.host.position(self.host.job.me);
        self.host.view.inquiries.iter().any(|inquiry| inquiry.about.contains(me))
    }

    /// Goes through the inquiries about this process. Any of them may have a new answer since the last time.
    pub(super) fn answer_inquiries(&mut self) {
        let me = self.host.position(self.host.job.me);
        let mut inquiries = self.host.view.inquiries.clone();
        inquiries.retain(|inquiry| inquiry.about.contains(me));
        inquiries.extend(self.overflow.standing().cloned());
        let asked_about: FxHashSet<_> = inquiries.iter().map(|inquiry| inquiry.comm.id).collect();
        self.answers.given.retain(|(id, ..)| asked_about.contains(id));
        self.host.report.excuses.clear();
        self.answers.replies.clear();
        let told = std::mem::take(&mut self.answers.rejections);
        for inquiry in inquiries {
            let answers = match inquiry.topic {
                Topic::Roll(roll) => self.answer_roll(&inquiry, roll),
                _ if self.groups.contains_key(&inquiry.comm.id) => self.answer_as_member(&inquiry),
                _ => self.answer_as_stranger(&inquiry),
            };
            for (asker, answer) in answers {
                let key = (inquiry.comm.id, asker, digest(&answer));
                let is_new = match answer {
                    Answer::Rejected(_) => self.answers.rejections.insert(key) && !told.contains(&key),
                    _ => self.answers.given.insert(key),
                };
                if is_new {
                    self.host.send_answer(asker, inquiry.comm.id, &answer);
                }
            }
        }
    }

    fn answer_roll(&mut self, inquiry: &Inquiry, roll: Roll) -> Vec<(Process, Answer)> {
        let id = inquiry.comm.id;
        if self.rolls.is_left_over(id, roll, self.host.clock) {
            return Vec::new();
        }
        if id == GroupId::JOB {
            let owed = self.host.processes(&self.owed_a_rejection(roll, &inquiry.askers));
            if !owed.is_empty() {
                return owed.into_iter().map(|asker| (asker, Answer::Rejected(roll))).collect();
            }
        }
        let as_waiters = || Inquiry { topic: Topic::Messages { is_long: false }, ..inquiry.clone() };
        match self.groups.get(&id).map(|group| group.has_left(&self.host)) {
            Some(true) => {
                let mut answers = self.answer_as_member(&as_waiters());
                // A severed channel ends a wait for messages, but this asker may be waiting for another member's.
                let severed = answers.iter().filter(|it| matches!(it.1, Answer::Severed(_)));
                answers.extend(severed.map(|it| (it.0, Answer::Departed)).collect::<Vec<_>>());
                answers
            }
            Some(false) => Vec::new(),
            None => self.answer_as_stranger(&as_waiters()),
        }
    }

    fn answer_as_member(&mut self, inquiry: &Inquiry) -> Vec<(Process, Answer)> {
        let (host, id) = (&mut self.host, inquiry.comm.id);
        let group = self.groups.get_mut(&id).expect("this process has the group");
        match inquiry.topic {
            Topic::Collective(call) => group.examine(host, call),
            Topic::Messages { is_long } => {
                group.note_askers(host, inquiry);
                let answers = group.answer_waiters(host, &inquiry.askers, is_long);
                // Or one that still waits in that call would take this process for its cause.
                let last = self.miscarriages.back().map(|&last| Answer::Miscarried(last));
                let explain = |(asker, answer)| {
                    let has_left =
                        matches!(answer, Answer::Departed | Answer::OnlyListening | Answer::AtRest(_));
                    last.filter(|_| has_left).into_iter().chain([answer]).map(move |answer| (asker, answer))
                };
                return answers.into_iter().flat_map(explain).collect();
            }
            Topic::Agreement { number } => {
                let excuse = group.agreements.excuse(number, group.tenure != Tenure::InUse);
                host.report
                    .excuses
                    .extend(excuse.map(|it| (AgreementKey { comm: inquiry.comm, number }, it)));
                self.keep_agreement_waiting(id, number);
            }
            Topic::NoSuchComm { expecting, ref miscarriages } => {
                let mut strangers = host.processes(&inquiry.askers);
                strangers.retain(|&process| self.hear_of_stranger(id, process, expecting, miscarriages));
                return strangers.into_iter().map(|process| (process, Answer::Question(None))).collect();
            }
            Topic::Stuck { is_damaged } => {
                for process in host.processes(&inquiry.askers) {
                    self.give_up_on_link(process, is_damaged, |group, host, rank| {
                        group.has_long_awaited(host, rank)
                    });
                }
            }
            Topic::Welcome(_) | Topic::Overflow | Topic::Roll(_) | Topic::Made => {}
        }
        Vec::new()
    }

    /// Returns whether it is yet to be asked for its last word.
    fn hear_of_stranger(
        &mut self,
        id: GroupId,
        process: Process,
        expecting: bool,
        miscarriages: &[Miscarriage],
    ) -> bool {
        let Some(rank) = self.members(id).rank_of(process) else { return false };
        let (position, now) = (self.host.position(process), self.host.fabric.now());
        self.new_groups.note_stranger(id, position, miscarriages.is_empty(), now);
        !self.hear_miscarriages(id, rank, miscarriages)
            && !expecting
            && self.with_group(id, |group, host| {
                group.hear_of_deserter(host, rank, 0);
                !group.roster.is_spent(rank)
            })
    }

    /// Whether this process, which does not have the group, never will. See [`may_yet_make`](Self::may_yet_make).
    pub(crate) fn is_stranger_for_good(&self, id: GroupId, is_in_first_call: bool) -> bool {
        !self.may_yet_make(id, is_in_first_call) || self.answers.tombstone(id).is_some()
    }

    fn answer_as_stranger(&mut self, inquiry: &Inquiry) -> Vec<(Process, Answer)> {
        let (comm, me) = (inquiry.comm, self.host.position(self.host.job.me));
        let is_in_first_call =
            matches!(inquiry.topic, Topic::Collective(call) if !call.signature.is_beyond(1));
        let expecting = !self.is_stranger_for_good(comm.id, is_in_first_call);
        let tombstone = self.answers.tombstone(comm.id);
        let may_have_miscarried = tombstone.is_none() && !self.miscarriages.is_empty();
        match inquiry.topic {
            Topic::Messages { .. } if !expecting && !may_have_miscarried => {
                let askers = self.host.processes(&inquiry.askers);
                return askers.into_iter().map(|asker| (asker, Answer::Departed)).collect();
            }
            Topic::Collective(call) if tombstone.is_some_and(|it| !call.signature.is_beyond(it.calls)) => {}
            Topic::Collective(_) | Topic::Messages { .. } | Topic::Made
                if !expecting || may_have_miscarried =>
            {
                // One that waits for nothing is told of no departure, and of no miscarriage by a member that has had the group.
                let is_idle = inquiry.topic == Topic::Made;
                let miscarriages = self.miscarriages.iter().filter(|_| may_have_miscarried || !is_idle);
                let (expecting, miscarriages) = (expecting || is_idle, miscarriages.copied().collect());
                let topic = Topic::NoSuchComm { expecting, miscarriages };
                let about = inquiry.askers.clone();
                self.answers.replies.push(Inquiry { comm, topic, askers: RangeSet::of(me), about });
            }
            Topic::Agreement { number } if !expecting => {
                let decided = tombstone.map(|it| it.agreements).filter(|&(count, _)| number < count);
                let excuse = decided.map_or(Excuse::Departed, |(_, digest)| Excuse::Decided(digest));
                self.host.report.excuses.push((AgreementKey { comm, number }, excuse));
            }
            Topic::Welcome(ref list) => self.take_welcome(comm.id, list),
            _ => {}
        }
        Vec::new()
    }

    #[cold]
    pub(crate) fn take_answer(&mut self, from: Process, lane: Lane, header: &Header, payload: At<F::Memory>) {
        let mut bytes = vec![0; header.length()];
        self.host.fabric.read(payload, &mut bytes);
        let Some((id, answer)) = decode::<(GroupId, Answer)>(&bytes) else { return };
        match (self.groups.get(&id).map(|group| group.roster.members.rank_of(from)), answer) {
            (_, Answer::Query(name)) => {
                self.host.read_clock();
                self.host.surveys.hear_query(from, name, self.host.clock);
            }
            (_, Answer::Stuck(name)) => self.host.surveys.hear_confirmation(from, name),
            (Some(Some(rank)), Answer::Rejected(roll)) => {
                self.rolls.hear_of_rejection(roll, rank);
                self.host.requests.wake_all();
            }
            (Some(Some(rank)), _) => {
                self.with_group(id, |group, host| group.hear_answer(host, rank, lane, answer))
            }
            (None, Answer::Question(None)) if self.is_stranger_for_good(id, false) => {
                self.host.send_answer(from, id, &Answer::Departed);
            }
            (None, Answer::Question(Some((_, calls)))) if self.is_stranger_for_good(id, calls == 1) => {
                for lane in [Lane::Small, Lane::Bulk] {
                    self.host.send_answer_on(lane, from, id, &Answer::Drained);
                }
            }
            _ => {}
        }
    }
}
