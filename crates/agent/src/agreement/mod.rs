//! Agreement among agents: one run of Paxos for each agree, shrink or rebuild.
//!
//! The acceptors are the nodes that have a member which has not failed, and both phases need all of them. The
//! [proposer] is the first that is not silent, from a place that depends on the communicator. Its first phase
//! doubles as a roll call: a node's promise comes with its members' [`Votes`]. Among many nodes, [ushers] carry
//! the first try of each phase.
//!
//! So an agreement evicts nobody. To do without a member that is silent, it asks the job's [coordinator] for a vote, and waits
//! until the [`FailureLog`] shows that member as failed. docs/design/failures.md has the terms used below.
//!
//! # Why at most one side goes on
//!
//! The proof uses no clock. It rests on one fact: whoever knows that a process is dead or withdrawn knows all that its node knew
//! then, since only that node can say so, and logs travel whole.
//!
//! **Each term has one proposal.** Take two sets of ayes, A and B. If no process of A is in B or known to B's coordinator as gone,
//! then all of A count against B, so B is larger. That cannot also hold the other way round. So they share a node, or one coordinator
//! knows the end of a voter for the other, and with it that ballot and proposal. Either way Paxos holds, so all logs are stages of
//! one history, and evictions never cross.
//!
//! **Each agreement has one decision.** Take proposers P and Q, each with a member that its own log shows alive. Each needs the
//! other's node, unless its log shows all members there as failed. Suppose that both logs do. If Q's member is dead or withdrawn in
//! P's log, P knows all that Q knew, including the failure of P's own member: a contradiction. Otherwise each log evicts a process
//! that the other does not, which one history rules out.

mod coordinator;
mod proposer;
mod retry;
mod spares;
mod ushers;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::limits::SILENCE;
use shoal_wire::{CommId, RangeSet};

use self::coordinator::{Coordinator, EvictionRequest, VOTE};
use self::proposer::Proposer;
use self::retry::{Retry, Transmitter};
use self::spares::Reservations;
use self::ushers::{Answers, Request, Usher};
use super::limits::{
    DECISION_LIFE, PROMISE_LIFE, QUORUM_TIMEOUT, REMINDER_PERIOD_PER_NODE, STALL_PERIOD, TICK, USHER_WAIT,
};
use super::{Author, Context, JobMap};
use crate::control::{
    AgreementKey, Ballot, Decision, Entry, Excuse, FailureLog, Participants, Purpose, Report, SortedIndex,
    Stage, StallQuery, Topic, digest,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// From a node whose ranks have entered, to a proposer that has been quiet: it may not know of the
    /// agreement, or may have missed that the node `is_ready`, with all its members' votes.
    Reminder {
        participants: Participants,
        is_ready: bool,
    },
    /// The answer to a reminder, while the proposer waits for other nodes.
    Patience,
    /// `members`: those on the receiving node.
    Prepare {
        ballot: Ballot,
        members: RangeSet,
    },
    /// The answer to `Prepare`, and to a ballot that is too low. It is also sent unasked when the node's
    /// votes are complete.
    Promise {
        promised: Ballot,
        accepted: Option<(Ballot, Decision)>,
        votes: Box<Votes>,
    },
    Accept(Ballot, Decision),
    Accepted(Ballot),
    /// The decision with this digest has been chosen.
    Decided(u32),
    Learned,
    /// To a node with spares: keep so many for this agreement.
    Reserve {
        wanted: usize,
        sent_at: Duration,
    },
    /// `None` while other rebuilds hold spares that would be needed.
    Reserved {
        wanted: usize,
        spares: Option<RangeSet>,
        /// When the request that it answers was sent.
        asked_at: Duration,
    },
    /// To the coordinator, which answers with the request's digest.
    EvictionRequest(EvictionRequest),
    Noted(u32),
    /// From the coordinator, whose failure log holds its ballot and its proposal.
    BallotPhase,
    /// The answer: where the node's failure log stands now that it has the coordinator's.
    Vote(Stage),
    /// Asks a node of spares only whether it answers. It does so as if none were wanted.
    Hail,
    /// From the proposer to an [usher](ushers).
    Call {
        guests: RangeSet,
        request: Request,
    },
    /// From the usher to each guest.
    Relayed {
        proposer: Node,
        request: Request,
    },
    /// From a guest to its usher. A promise is not its last word while members have yet to enter.
    Answer {
        proposer: Node,
        answer: Answers,
        is_last_word: bool,
    },
    /// From the usher to the proposer.
    Gathered(Answers),
}

impl Message {
    /// A node forgets a decision once its ranks have it. Its votes on that agreement then count again, so
    /// they must bring the decision's failures with them. And who proposes follows from the failure log.
    fn needs_failure_log(&self) -> bool {
        match self {
            Self::Prepare { .. }
            | Self::Learned
            | Self::Reserve { .. }
            | Self::Reserved { .. }
            | Self::Hail => false,
            Self::Call { request, .. } | Self::Relayed { request, .. } => {
                !matches!(request, Request::Prepare(..))
            }
            Self::Answer { answer: answers, .. } | Self::Gathered(answers) => answers.need_failure_log(),
            _ => true,
        }
    }
}

/// What the members on one node have brought to an agreement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Votes {
    entered: RangeSet,
    departed: RangeSet,
    flags: [u32; 2],
    followers: Vec<[u32; 2]>,
    acknowledged: usize,
    is_unclaimed: bool,
    shares: i64,
    starts_generation: bool,
    /// The first member to have entered with each purpose.
    purposes: Vec<(SortedIndex, Purpose)>,
}

/// Which of the node's processes have entered each agreement, and which never will. It follows from the reports, in which
/// each of thousands of agreements would otherwise have to search.
#[derive(Default)]
pub struct Attendance(BTreeMap<AgreementKey, Vec<(SortedIndex, Option<usize>)>>);

impl Attendance {
    /// Each process comes with the index of its entry, or with none if it has departed.
    pub fn new(job: &JobMap, reports: &[Report]) -> Self {
        let mut attendance = Self::default();
        for (process, report) in job.own().zip(reports) {
            let entries = report.entries.iter().enumerate().map(|(index, entry)| (entry.key, Some(index)));
            let departures = report.excuses.iter().filter(|(_, excuse)| *excuse == Excuse::Departed);
            for (key, index) in entries.chain(departures.map(|&(key, _)| (key, None))) {
                let attendants = attendance.0.entry(key).or_default();
                if attendants.last().is_none_or(|&(last, _)| last != process) {
                    attendants.push((process, index));
                }
            }
        }
        attendance
    }

    fn of(&self, key: AgreementKey) -> impl Iterator<Item = (SortedIndex, Option<usize>)> {
        self.0.get(&key).into_iter().flatten().copied()
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Agreements {
    instances: BTreeMap<AgreementKey, Instance>,
    reservations: Reservations,
    coordinator: Coordinator,
    transmitter: Transmitter,
    usher: Usher,
    /// The highest round in any agreement that has been forgotten here, and that some member may still be in.
    forgotten_round: u32,
}

/// This node's part in one agreement.
#[derive(Default, Serialize, Deserialize)]
struct Instance {
    promised: Ballot,
    accepted: Option<(Ballot, Decision)>,
    /// When that was, until the decision shows that the packets up to then have left.
    accepted_at: Option<Duration>,
    /// This node may have used the rounds up to this one, and forgotten it. Old answers must not count for a new ballot.
    spent_round: u32,
    /// The digest of the decision, once that is known to have been chosen.
    decided: Option<u32>,
    opened_at: Duration,
    /// When a message last came for the agreement, or a rank of this node was last in it.
    used_at: Duration,
    /// From the latest `Prepare`: the members here that the proposer waits for.
    awaited: RangeSet,
    /// The usher that brought it, if one did, and until when that waits for their votes.
    usher: Option<(Node, Duration)>,
    /// Known from an entry or a reminder.
    participants: Option<Participants>,
    proposer: Option<Proposer>,
    /// The proposer that is being reminded.
    reminder: Option<(Node, Retry)>,
    /// The agreement needs a vote of the job, and no majority is heard.
    is_in_outage: bool,
    without_quorum_since: Option<Duration>,
    /// The sum of its earlier spells without a quorum. A network that keeps flapping must not hold its calls for ever.
    earlier_spells: Duration,
}

impl Agreements {
    /// The decisions that ranks of this node have yet to take.
    pub fn decisions(&self, attendance: &Attendance) -> Vec<(AgreementKey, Decision)> {
        let is_awaited = |key| attendance.of(key).any(|(_, entry)| entry.is_some());
        let decided = self.instances.iter().filter_map(|(&key, instance)| Some((key, instance.decision()?)));
        decided.filter(|&(key, _)| is_awaited(key)).map(|(key, decision)| (key, decision.clone())).collect()
    }

    /// The agreements whose calls are to fail, though they stay open.
    pub fn without_quorum(&self, clock: Duration) -> Vec<AgreementKey> {
        let is_stuck = |it: &Instance| {
            it.without_quorum_since.is_some_and(|since| clock + it.earlier_spells >= since + QUORUM_TIMEOUT)
        };
        self.instances.iter().filter(|(_, instance)| is_stuck(instance)).map(|(&key, _)| key).collect()
    }

    /// Asks the members that keep an agreement waiting whether they will ever come.
    pub fn stall_queries(&self, clock: Duration) -> Vec<StallQuery> {
        let is_stalled = |instance: &Instance| {
            instance.decided.is_none()
                && !instance.awaited.is_empty()
                && clock >= instance.opened_at + TICK / 2
        };
        let stall_query = |(key, instance): (&AgreementKey, &Instance)| StallQuery {
            comm: key.comm,
            topic: Topic::Agreement { number: key.number },
            askers: RangeSet::EMPTY,
            about: instance.awaited.clone(),
        };
        self.instances.iter().filter(|(_, instance)| is_stalled(instance)).map(stall_query).collect()
    }

    pub fn hear(&mut self, context: &mut Context, author: &Author, key: AgreementKey, message: Message) {
        let (from, is_reminder) = (author.node, matches!(message, Message::Reminder { .. }));
        let is_repeat = self.transmitter.note_packet(from, author.relay, key, context.clock);
        let answer = match message {
            _ if key == VOTE => self.coordinator.hear(context, from, message),
            Message::Hail => Some(Message::Reserved { wanted: 0, spares: None, asked_at: Duration::ZERO }),
            Message::Reserve { wanted, sent_at } => {
                let spares = self.reservations.reserve(context, key, wanted, (from, sent_at));
                Some(Message::Reserved { wanted, spares, asked_at: sent_at })
            }
            Message::Call { guests, request } => {
                self.usher.call(context, (key, from), &guests, request);
                None
            }
            Message::Relayed { proposer, request } if proposer < context.job.nodes() => {
                self.answer_usher(context, from, key, proposer, request)
            }
            Message::Answer { proposer, answer, is_last_word } if proposer < context.job.nodes() => {
                if let Some(late) = self.usher.gather(context, (key, proposer), from, answer, is_last_word) {
                    self.transmitter.send_once(context, proposer, key, Message::Gathered(late));
                }
                None
            }
            Message::Gathered(answers) => {
                for (voter, answer) in answers.messages(context.job) {
                    self.transmitter.note_talk(voter, key, context.clock);
                    self.pass_to_instance(context, voter, key, answer);
                }
                None
            }
            _ => self.pass_to_instance(context, from, key, message),
        };
        // A node that wakes to a queue of reminders answers each sender only once.
        if let Some(answer) = answer.filter(|_| !(is_repeat && is_reminder)) {
            self.transmitter.send_once(context, from, key, answer);
        }
    }

    /// Returns the answer. Only a request opens an agreement.
    fn pass_to_instance(
        &mut self,
        context: &mut Context,
        from: Node,
        key: AgreementKey,
        message: Message,
    ) -> Option<Message> {
        let instance = match message {
            Message::Reminder { .. }
            | Message::Prepare { .. }
            | Message::Accept(..)
            | Message::Decided(_) => self.open(context, key),
            _ => self.instances.get_mut(&key)?,
        };
        instance.hear(context, from, key, message)
    }

    /// Takes a request that `usher` has relayed as if it had come from the proposer.
    fn answer_usher(
        &mut self,
        context: &mut Context,
        usher: Node,
        key: AgreementKey,
        proposer: Node,
        request: Request,
    ) -> Option<Message> {
        self.transmitter.note_talk(proposer, key, context.clock);
        let instance = self.open(context, key);
        let answer =
            instance.hear(context, proposer, key, request.addressed_to(context.job, context.job.node))?;
        let is_last_word = !matches!(answer, Message::Promise { .. }) || instance.awaited.is_empty();
        if instance.promised.proposer == proposer {
            instance.usher = Some((usher, context.clock + USHER_WAIT));
        }
        Some(Message::Answer { proposer, answer: Answers::of(context.job.node, answer), is_last_word })
    }

    pub fn advance(&mut self, context: &mut Context, newcomers: &[super::Newcomer]) {
        let mut entrants = BTreeMap::<AgreementKey, RangeSet>::new();
        for (process, report) in context.live_reports() {
            for entry in &report.entries {
                entrants.entry(entry.key).or_default().add(&RangeSet::of(process));
                let instance = self.open(context, entry.key);
                instance.participants.get_or_insert_with(|| entry.participants.clone());
            }
        }
        for (key, excuse) in context.reports.iter().flat_map(|report| &report.excuses) {
            if let (Some(instance), Excuse::Decided(digest)) = (self.instances.get_mut(key), excuse) {
                instance.decided.get_or_insert(*digest);
            }
        }
        // A vote that is carried here lets the agreements go on in the same run.
        loop {
            let mut wanted = EvictionRequest { newcomers: newcomers.to_vec(), ..EvictionRequest::default() };
            for (&key, instance) in &mut self.instances {
                let entrants =
                    entrants.get(&key).unwrap_or(&RangeSet::EMPTY).without(context.detector.failed());
                instance.advance(context, &mut self.transmitter, key, entrants);
                if let Some(proposer) = &instance.proposer {
                    wanted.add(&proposer.eviction_request);
                }
            }
            if !self.coordinator.advance(context, &mut self.transmitter, wanted) {
                break;
            }
        }
        self.usher.advance(context, &mut self.transmitter);
        self.transmitter.forget_the_past(context);
        self.forget_the_past(context.clock);
    }

    pub fn is_empty(&self) -> bool {
        self.instances.is_empty()
    }

    fn forget_the_past(&mut self, clock: Duration) {
        // Whoever has not had one decision by the time of the next has been evicted.
        let superseded = self.instances.iter().filter(|(_, instance)| instance.decided.is_some());
        let superseded: Vec<_> =
            superseded.map(|(key, _)| AgreementKey { number: key.number.wrapping_sub(1), ..*key }).collect();
        self.instances.retain(|key, instance| {
            let life = match (instance.decided, &instance.accepted) {
                _ if superseded.binary_search(key).is_ok() && instance.used_at < clock => return false,
                _ if instance.proposer.is_some() => return true,
                (Some(_), _) => DECISION_LIFE,
                (None, None) => PROMISE_LIFE,
                (None, Some(_)) => return true,
            };
            let is_kept = clock < instance.used_at + life;
            if !is_kept {
                self.forgotten_round = self.forgotten_round.max(instance.promised.round);
            }
            is_kept
        });
    }

    fn open(&mut self, context: &Context, key: AgreementKey) -> &mut Instance {
        let (opened_at, spent_round) = (context.clock, self.forgotten_round);
        let fresh = || Instance { opened_at, spent_round, ..Instance::default() };
        let instance = self.instances.entry(key).or_insert_with(fresh);
        instance.used_at = context.clock;
        instance
    }
}

impl Instance {
    fn decision(&self) -> Option<&Decision> {
        let decided = self.decided?;
        self.accepted.as_ref().map(|(_, decision)| decision).filter(|decision| digest(decision) == decided)
    }

    /// Takes a message about this agreement, and returns the answer.
    fn hear(
        &mut self,
        context: &mut Context,
        from: Node,
        key: AgreementKey,
        message: Message,
    ) -> Option<Message> {
        if let Some((_, retry)) = self.reminder.as_mut().filter(|(proposer, _)| *proposer == from) {
            retry.note_answer(context.clock, matches!(message, Message::Patience));
        }
        match (message, self.decided) {
            (Message::Decided(digest), _) => {
                self.decided.get_or_insert(digest);
                Some(Message::Learned)
            }
            (Message::Reminder { .. } | Message::Prepare { .. } | Message::Accept(..), Some(digest)) => {
                Some(Message::Decided(digest))
            }
            (Message::Reminder { participants, is_ready }, None) => {
                self.participants.get_or_insert(participants);
                if let Some(proposer) = self.proposer.as_mut().filter(|_| is_ready) {
                    proposer.hurry(from);
                }
                self.proposer.as_ref().is_none_or(|it| !it.lacks_quorum).then_some(Message::Patience)
            }
            (Message::Prepare { ballot, members }, None) => {
                self.promised = self.promised.max(ballot);
                (self.awaited, self.usher) = (members, None);
                Some(self.promise(context, key))
            }
            (Message::Accept(ballot, decision), None) if ballot >= self.promised => {
                (self.promised, self.accepted) = (ballot, Some((ballot, decision)));
                (self.awaited, self.accepted_at) = (RangeSet::default(), Some(context.clock));
                Some(Message::Accepted(ballot))
            }
            (Message::Accept(..), None) => Some(self.promise(context, key)),
            (answer, _) => {
                self.proposer.as_mut()?.hear(context, from, answer);
                None
            }
        }
    }

    /// Makes this node's promise. The members whose votes it carries are no longer awaited.
    fn promise(&mut self, context: &Context, key: AgreementKey) -> Message {
        let votes = Votes::of(context, key);
        self.awaited = votes.missing_from(context, &self.awaited);
        Message::Promise { promised: self.promised, accepted: self.accepted.clone(), votes: Box::new(votes) }
    }

    fn advance(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        entrants: RangeSet,
    ) {
        if self.decided.is_none() {
            let is_complete = !self.awaited.is_empty()
                && Votes::of(context, key).missing_from(context, &self.awaited).is_empty();
            let proposer = self.promised.proposer;
            let usher = self.usher.filter(|&(_, until)| context.clock < until);
            let to = usher.map_or(proposer, |(usher, _)| usher);
            if is_complete && proposer < context.job.nodes() && transmitter.admits(context, to, key) {
                let mut promise = self.promise(context, key);
                if usher.is_some() {
                    let answer = Answers::of(context.job.node, promise);
                    promise = Message::Answer { proposer, answer, is_last_word: true };
                }
                transmitter.send_once(context, to, key, promise);
                // Nothing acknowledges that, so the reminders begin afresh.
                self.reminder = None;
            }
            self.note_outage(context);
            self.follow_or_propose(context, transmitter, key, !entrants.is_empty());
        }
        if let Some(proposer) = &mut self.proposer
            && !proposer.advance(context, transmitter, key, &mut self.decided)
        {
            (self.proposer, self.participants) = (None, None);
        }
        if let Some(accepted_at) = self.accepted_at.take_if(|_| self.decided.is_some()) {
            transmitter.note_arrival(accepted_at);
        }
        let since = self.without_quorum_since.unwrap_or(context.clock);
        self.without_quorum_since = (!entrants.is_empty() && self.lacks_quorum(context)).then_some(since);
        if self.without_quorum_since.is_none() {
            self.earlier_spells += context.clock - since;
        }
        if !entrants.is_empty() && self.is_hopeless(context) {
            context.record(&FailureLog { withdrawn: entrants, ..FailureLog::default() });
        }
    }

    fn follow_or_propose(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        has_entrants: bool,
    ) {
        let Some(participants) = &self.participants else { return };
        let Context { job, clock, detector, .. } = context;
        let candidates = participants.members.without(detector.failed());
        let later = candidates.within(first_candidate(key, &participants.members)..job.size());
        let mut in_turn = job.nodes_of(&later).chain(job.nodes_of(&candidates));
        let leader = in_turn.find(|&node| !detector.is_absent(job, node, *clock, SILENCE));
        if leader == Some(job.node) {
            let round = self.promised.round.max(self.spent_round).saturating_add(1);
            let ballot = Ballot { round, proposer: job.node };
            self.proposer.get_or_insert_with(|| Proposer::new(context, ballot, participants));
            self.reminder = None;
            return;
        }
        self.proposer = None;
        let Some(leader) = leader.filter(|_| has_entrants) else { return self.reminder = None };
        self.reminder.take_if(|(reminded, _)| *reminded != leader);
        let (_, retry) = self.reminder.get_or_insert_with(|| {
            let nodes = job.nodes_of(&participants.members).count();
            (
                leader,
                Retry::when_quiet(*clock, nodes, STALL_PERIOD.max(REMINDER_PERIOD_PER_NODE * nodes as u32)),
            )
        });
        if !detector.is_suspect(leader, *clock) {
            let is_ready = self.awaited.is_empty();
            let reminder = || Message::Reminder { participants: participants.clone(), is_ready };
            transmitter.send(context, leader, key, retry, reminder);
        }
    }

    fn note_outage(&mut self, context: &Context) {
        let Context { job, clock, detector, .. } = context;
        let needs_vote =
            |it: &Participants| !it.members.intersection(&detector.silent(job, *clock, SILENCE)).is_empty();
        let is_in_outage =
            self.participants.as_ref().is_some_and(needs_vote) && detector.coordinator(job, *clock).is_none();
        if std::mem::replace(&mut self.is_in_outage, is_in_outage) && !is_in_outage {
            // The roll is called anew, with fresh deadlines. Calls may have failed since their votes were taken.
            (self.proposer, self.reminder) = (None, None);
        }
    }

    fn lacks_quorum(&self, context: &Context) -> bool {
        let is_stuck = self.is_in_outage
            || self.proposer.as_ref().is_some_and(|proposer| proposer.lacks_quorum)
            || self.reminder.as_ref().is_some_and(|(_, retry)| retry.is_past_deadline(context));
        is_stuck && self.decided.is_none() && context.job.timeouts
    }

    /// Whether the ranks of this node that have entered are to wait no longer for a decision.
    fn is_hopeless(&self, context: &Context) -> bool {
        let deadline = QUORUM_TIMEOUT.max(context.job.outage_deadline);
        self.without_quorum_since.is_some_and(|since| context.clock - since >= deadline)
            || self.decided.is_some() && self.decision().is_none()
    }
}

/// Where the search for a proposer starts. Communicators that share nodes, as a grid's columns do, must not all load one.
fn first_candidate(key: AgreementKey, members: &RangeSet) -> SortedIndex {
    let mut skipped = match key.comm.id {
        CommId::WORLD => 0,
        _ => digest(&key.comm) as usize % members.len().max(1),
    };
    for range in members.ranges() {
        if skipped < range.len() {
            return range.start + skipped;
        }
        skipped -= range.len();
    }
    0
}

impl Votes {
    const EMPTY: Self = Self {
        entered: RangeSet::EMPTY,
        departed: RangeSet::EMPTY,
        flags: [u32::MAX; 2],
        followers: Vec::new(),
        acknowledged: usize::MAX,
        is_unclaimed: false,
        shares: 0,
        starts_generation: false,
        purposes: Vec::new(),
    };

    /// The votes of this node's members.
    fn of(context: &Context, key: AgreementKey) -> Self {
        let mut votes = Self::EMPTY;
        for (process, entry) in context.attendance.of(key) {
            if context.detector.failed().contains(process) {
                continue;
            }
            let Some(index) = entry else {
                votes.departed.add(&RangeSet::of(process));
                continue;
            };
            let report = &context.reports[process - context.job.own().start];
            let Entry { purpose, flags, acknowledged, is_unclaimed, shares, starts_generation, .. } =
                report.entries[index];
            let (entered, purposes) = (RangeSet::of(process), vec![(process, purpose)]);
            let followers = report.entries[index].followers.clone();
            votes.add(&Self {
                followers,
                entered,
                flags,
                acknowledged,
                is_unclaimed,
                shares,
                starts_generation,
                purposes,
                ..Self::EMPTY
            });
        }
        votes
    }

    fn add(&mut self, other: &Self) {
        let and = |a: &[u32; 2], b: &[u32; 2]| [a[0] & b[0], a[1] & b[1]];
        if self.entered.is_empty() {
            self.followers.clone_from(&other.followers);
        } else if !other.entered.is_empty() {
            self.followers = self.followers.iter().zip(&other.followers).map(|(a, b)| and(a, b)).collect();
        }
        self.entered.add(&other.entered);
        self.departed.add(&other.departed);
        self.flags = and(&self.flags, &other.flags);
        self.acknowledged = self.acknowledged.min(other.acknowledged);
        self.is_unclaimed |= other.is_unclaimed;
        self.shares = self.shares.wrapping_add(other.shares);
        self.starts_generation |= other.starts_generation;
        for &(process, purpose) in &other.purposes {
            if self.purposes.iter().all(|&(_, known)| known != purpose) {
                self.purposes.push((process, purpose));
            }
        }
    }

    /// Those of `members` that have not failed, and have neither entered nor departed.
    fn missing_from(&self, context: &Context, members: &RangeSet) -> RangeSet {
        members.without(&self.entered).without(&self.departed).without(context.detector.failed())
    }
}
