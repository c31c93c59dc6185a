//! Only the job evicts: one vote at a time, each by more than half of its electors.
//!
//! An agreement that must do without a process sends an [`EvictionRequest`] to the *coordinator*, which is
//! the first node that is heard. The coordinator puts all that it has been asked for into one proposal. Each
//! vote is a run of Paxos whose acceptors keep nothing but their failure logs, where the [`EvictionState`]
//! holds the highest ballot and the latest proposal. So whoever hears that an elector has died also hears how
//! it voted, and the dead need not be counted.
//!
//! Any node may act as coordinator, and one does if its request leads to nothing. That costs time, and never
//! safety.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::limits::SILENCE;
use shoal_wire::{CommId, RangeSet};

use super::Message;
use super::retry::{Retry, Transmitter};
use crate::admission::admission;
use crate::control::{
    AgreementKey, Ballot, CommKey, EvictionProposal, EvictionState, FailureLog, Stage, digest,
};
use crate::limits::{EVICTION_MARGIN, EVICTION_REQUEST_LIFE, RETRY, RIVAL_TIMEOUT};
use crate::{Admission, Context, Newcomer};

/// What the packets of the job's votes are about. No communicator has this name.
pub const VOTE: AgreementKey = AgreementKey { comm: CommKey { id: CommId::NONE, first: 0 }, number: 0 };

/// What some agreements need of the job before they can decide.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EvictionRequest {
    /// Processes to evict if the coordinator finds them silent too.
    pub silent: RangeSet,
    /// Processes to evict since their nodes have heartbeats, but answer nothing by any route.
    pub mute: RangeSet,
    /// Spares that are about to get ranks, and so need votes.
    pub spares: RangeSet,
    /// Nodes that apply to join.
    pub newcomers: Vec<Newcomer>,
}

/// This node's part in the job's votes.
#[derive(Default, Serialize, Deserialize)]
pub struct Coordinator {
    own: Option<OwnEvictionRequest>,
    /// The requests of other nodes, each with the time of its expiry.
    received: Vec<(Node, EvictionRequest, Duration)>,
    phase: Option<BallotPhase>,
    /// The latest stage of a vote that has been seen here, and when it was first seen.
    seen: (Stage, Duration),
}

#[derive(Serialize, Deserialize)]
struct OwnEvictionRequest {
    coordinator: Node,
    /// Since when coordinators have been waited for, with no vote carried by one that had the eviction
    /// request.
    since: Duration,
    term: u32,
    /// What was last sent. It is repeated until the coordinator has noted it.
    sent: EvictionRequest,
    retry: Option<Retry>,
}

/// One phase of this node's ballot.
#[derive(Serialize, Deserialize)]
struct BallotPhase {
    stage: Stage,
    /// The nodes whose failure logs have been at that stage.
    ayes: RangeSet,
    /// By node.
    retries: Vec<Retry>,
}

impl EvictionRequest {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn add(&mut self, other: &Self) {
        self.silent.add(&other.silent);
        self.mute.add(&other.mute);
        self.spares.add(&other.spares);
        self.newcomers.extend_from_slice(&other.newcomers);
        self.newcomers.sort_by_key(|newcomer| newcomer.nonce);
        self.newcomers.dedup_by_key(|newcomer| newcomer.nonce);
    }

    fn covers(&self, other: &Self) -> bool {
        self.silent.covers(&other.silent)
            && self.mute.covers(&other.mute)
            && self.spares.covers(&other.spares)
            && other.newcomers.iter().all(|newcomer| self.newcomers.contains(newcomer))
    }

    /// What is left to grant of the request, if processes count as silent after `limit`.
    fn proposal(&self, context: &Context, limit: Duration) -> Option<EvictionProposal> {
        let Context { job, clock, detector, .. } = context;
        let silent = self.silent.intersection(&detector.silent(job, *clock, limit));
        let absent = silent.union(&self.mute).without(detector.failed());
        let evicted = absent.without(&detector.excused(job, *clock));
        let enrolled = self.spares.without(&detector.failure_log().eviction_state.enrolled);
        let is_pending = |it: &&Newcomer| admission(job, detector.failure_log(), it) == Admission::Pending;
        let vacancies = job.most_nodes() - job.nodes();
        let admitted = self.newcomers.iter().filter(is_pending).take(vacancies).cloned().collect();
        Some(EvictionProposal { evicted, enrolled, admitted }).filter(|it| *it != EvictionProposal::default())
    }
}

impl Coordinator {
    /// Takes a message about the job's votes, and returns the answer.
    pub fn hear(&mut self, context: &Context, from: Node, message: Message) -> Option<Message> {
        match message {
            Message::EvictionRequest(request) => {
                let noted = Message::Noted(digest(&request));
                self.received.retain(|&(node, ..)| node != from);
                // A node that has been left out may not know it yet.
                if context.detector.living_nodes().contains(from) {
                    self.received.push((from, request, context.clock + EVICTION_REQUEST_LIFE));
                }
                return Some(noted);
            }
            Message::Noted(noted) => {
                if let Some(own) =
                    self.own.as_mut().filter(|it| it.coordinator == from && digest(&it.sent) == noted)
                {
                    own.retry = None;
                }
            }
            Message::BallotPhase => {
                return Some(Message::Vote(context.detector.failure_log().eviction_state.stage()));
            }
            Message::Vote(stage) => {
                if let Some(phase) = self.phase.as_mut().filter(|phase| phase.stage == stage) {
                    phase.ayes.add(&RangeSet::of(from));
                }
            }
            _ => {}
        }
        None
    }

    /// `wanted` is what this node's proposers need. Returns whether a vote has been carried.
    pub fn advance(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        mut wanted: EvictionRequest,
    ) -> bool {
        let (clock, eviction_state) = (context.clock, &context.detector.failure_log().eviction_state);
        let (stage, has_proposal) = (eviction_state.stage(), eviction_state.proposal.is_some());
        if self.seen.0 != stage {
            self.seen = (stage, clock);
        }
        self.received.retain(|&(.., expiry)| clock < expiry);
        self.forget_if_overtaken(context);
        let has_business = has_proposal || !wanted.is_empty() || !self.received.is_empty();
        let Some(coordinator) =
            has_business.then(|| context.detector.coordinator(context.job, clock)).flatten()
        else {
            (self.own, self.phase) = (None, None);
            return false;
        };
        let is_coordinator = coordinator == context.job.node;
        let is_impatient = self.send_request(context, transmitter, coordinator, &wanted);
        self.received.iter().for_each(|(_, request, _)| wanted.add(request));
        // A proposal that is under way is seen through, or it would evict somebody long after the fault.
        if !(is_coordinator || is_impatient) || !has_proposal && wanted.proposal(context, SILENCE).is_none() {
            self.phase = None;
            return false;
        }
        if self.phase.is_none() && self.may_open_ballot(context, is_coordinator) {
            let ballot = Ballot { round: stage.ballot.round.saturating_add(1), proposer: context.job.node };
            let eviction_state =
                EvictionState { ballot, ..context.detector.failure_log().eviction_state.clone() };
            self.begin_ballot_phase(context, eviction_state);
        }
        self.count(context, transmitter, &wanted)
    }

    /// Sends the coordinator what this node needs. Returns whether it has waited for too long.
    fn send_request(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        coordinator: Node,
        wanted: &EvictionRequest,
    ) -> bool {
        let (clock, term) = (context.clock, context.detector.failure_log().eviction_state.term);
        if wanted.is_empty() || coordinator == context.job.node {
            self.own = None;
            return false;
        }
        let fresh = || OwnEvictionRequest {
            coordinator,
            since: clock,
            term,
            sent: EvictionRequest::default(),
            retry: None,
        };
        let own = self.own.get_or_insert_with(fresh);
        if (own.term, own.coordinator) != (term, coordinator) {
            // Only a coordinator that has noted the eviction request and carried a vote earns more time.
            if own.term != term && own.retry.is_none() {
                own.since = clock;
            }
            (own.term, own.coordinator, own.sent) = (term, coordinator, EvictionRequest::default());
        }
        if !own.sent.covers(wanted) {
            (own.sent, own.retry) = (wanted.clone(), Some(Retry::now(clock, context.job.nodes())));
        }
        if let Some(retry) = own.retry.as_mut().filter(|_| !context.detector.is_suspect(coordinator, clock)) {
            transmitter
                .send(context, coordinator, VOTE, retry, || Message::EvictionRequest(own.sent.clone()));
        }
        clock >= own.since + EVICTION_REQUEST_LIFE + stagger(context)
    }

    /// Another node's ballot is given time to end. The coordinator gives the least.
    fn may_open_ballot(&self, context: &mut Context, is_coordinator: bool) -> bool {
        let (stage, seen_at) = self.seen;
        let timeout = match is_coordinator {
            _ if stage.ballot == Ballot::default() => return true,
            true => RETRY,
            false => RIVAL_TIMEOUT + stagger(context),
        };
        let is_due = context.clock >= seen_at + timeout;
        if !is_due {
            context.outbox.wake_at(seen_at + timeout);
        }
        is_due
    }

    fn begin_ballot_phase(&mut self, context: &mut Context, eviction_state: EvictionState) {
        let (stage, nodes) = (eviction_state.stage(), context.job.nodes());
        context.record(&FailureLog { eviction_state, ..FailureLog::default() });
        let (ayes, retries) = (RangeSet::of(context.job.node), vec![Retry::now(context.clock, nodes); nodes]);
        self.phase = Some(BallotPhase { stage, ayes, retries });
        self.forget_if_overtaken(context);
    }

    /// A ballot ends when the failure log has a higher one, or the next term.
    fn forget_if_overtaken(&mut self, context: &Context) {
        self.phase.take_if(|phase| phase.stage != context.detector.failure_log().eviction_state.stage());
    }

    /// Takes this node's ballot as far as its ayes allow. Returns whether the proposal has been carried.
    fn count(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        wanted: &EvictionRequest,
    ) -> bool {
        let Some(phase) = &mut self.phase else { return false };
        let Context { job, clock, detector, .. } = context;
        // The ayes of nodes that have since fallen silent do not count: the coordinator may be the one that
        // is cut off.
        let present = detector.present_nodes(job, *clock);
        let ayes = phase.ayes.intersection(&present);
        if !detector.is_majority(job, &ayes) {
            let (electors, undecided) = (detector.electors(job), present.without(&ayes));
            let mut asked: Vec<_> =
                job.nodes_of(&electors).filter(|&node| undecided.contains(node)).collect();
            asked.sort_by_key(|&node| phase.retries[node].due);
            for node in asked {
                transmitter.send(context, node, VOTE, &mut phase.retries[node], || Message::BallotPhase);
            }
            return false;
        }
        let eviction_state = detector.failure_log().eviction_state.clone();
        if phase.stage.is_moved {
            context.record(&FailureLog { eviction_state: eviction_state.carried(), ..FailureLog::default() });
            self.forget_if_overtaken(context);
            return self.phase.is_none();
        }
        let stalest = ayes.below(job.nodes()).map(|node| detector.silence(node, *clock)).max();
        let limit = SILENCE.max(stalest.unwrap_or_default() + EVICTION_MARGIN);
        // An earlier ballot's proposal may have been carried, so it must be moved again.
        let earlier = eviction_state.proposal.clone().map(|(_, proposal)| proposal);
        let Some(mut proposal) = earlier.clone().or_else(|| wanted.proposal(context, limit)) else {
            return false;
        };
        if earlier.is_none() {
            // These spares got their ranks where no majority could be asked.
            proposal
                .enrolled
                .add(&context.detector.failure_log().recruited.without(&eviction_state.enrolled));
        }
        self.begin_ballot_phase(
            context,
            EvictionState { proposal: Some((eviction_state.ballot, proposal)), ..eviction_state },
        );
        self.count(context, transmitter, wanted)
    }
}

/// What this node adds to a wait, so that the nodes do not all become coordinator at once.
fn stagger(context: &Context) -> Duration {
    RIVAL_TIMEOUT * context.job.node as u32 / context.job.nodes() as u32
}
