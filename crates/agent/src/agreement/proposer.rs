//! An agreement's proposer: the node that calls the roll, proposes and announces. Its own vote reaches it
//! like any other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;
use shoal_wire::limits::SILENCE;

use super::coordinator::EvictionRequest;
use super::retry::{Retry, Transmitter};
use super::spares::Recruiter;
use super::ushers::Request;
use super::{Message, Votes};
use crate::Context;
use crate::control::{AgreementKey, Ballot, Decision, Participants, Purpose, digest};
use crate::limits::VOTE_DEADLINE;

#[derive(Serialize, Deserialize)]
pub struct Proposer {
    ballot: Ballot,
    participants: Participants,
    phase: Phase,
    /// In ascending order of node.
    voters: Vec<Voter>,
    /// The highest proposal that any voter has accepted. It may have been chosen, so it must be proposed again.
    prior: Option<(Ballot, Decision)>,
    /// A member has had the decision and has forgotten it since, and this ballot is later than the news of that.
    is_settled: bool,
    /// The digest of that decision.
    recalled: Option<u32>,
    recruiter: Recruiter,
    /// What the proposer needs of the job, and since when it has needed anything.
    pub eviction_request: EvictionRequest,
    eviction_requests_since: Option<Duration>,
    /// Too few nodes answer, in the communicator or in the job.
    pub lacks_quorum: bool,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    Prepare,
    Accept(Decision),
    Announce(u32),
}

impl Phase {
    fn request(&self, ballot: Ballot, members: &RangeSet) -> Request {
        match self {
            Self::Prepare => Request::Prepare(ballot, members.clone()),
            Self::Accept(decision) => Request::Accept(ballot, decision.clone()),
            Self::Announce(digest) => Request::Decided(*digest),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Voter {
    node: Node,
    members: RangeSet,
    /// Whether the node has promised, accepted or learned, as the phase requires.
    has_answered: bool,
    votes: Votes,
    retry: Retry,
}

/// How a phase stands.
struct Count {
    /// The members that the phase cannot end with, unless they are evicted.
    obstacles: EvictionRequest,
    /// The indices of the voters that are heard, and have yet to answer.
    awaited: Vec<usize>,
}

impl Proposer {
    pub fn new(context: &Context, ballot: Ballot, participants: &Participants) -> Self {
        let nodes: Vec<_> = context.job.nodes_of(&participants.members).collect();
        let voter = |&node: &Node| Voter {
            node,
            members: participants.members.within(context.job.on(node)),
            has_answered: false,
            votes: Votes::EMPTY,
            retry: Retry::now(context.clock, nodes.len()),
        };
        Self {
            ballot,
            participants: participants.clone(),
            phase: Phase::Prepare,
            voters: nodes.iter().map(voter).collect(),
            prior: None,
            is_settled: false,
            recalled: None,
            recruiter: Recruiter::default(),
            eviction_request: EvictionRequest::default(),
            eviction_requests_since: None,
            lacks_quorum: false,
        }
    }

    pub fn hear(&mut self, context: &Context, from: Node, message: Message) {
        if let Message::Reserved { wanted, spares, asked_at } = message {
            return self.recruiter.hear(context, from, (wanted, asked_at), spares);
        }
        let Ok(index) = self.voters.binary_search_by_key(&from, |voter| voter.node) else { return };
        let voter = &mut self.voters[index];
        match (message, &self.phase) {
            (Message::Promise { promised, .. }, Phase::Prepare | Phase::Accept(_))
                if promised > self.ballot =>
            {
                // The pause lets a rival that is about to stand down do so.
                self.ballot.round = promised.round.saturating_add(1);
                return self.enter(context, Phase::Prepare, 1);
            }
            (Message::Promise { promised, accepted, votes }, Phase::Prepare) if promised == self.ballot => {
                // A node where a member still waits has forgotten nothing, and has accepted whatever was decided.
                if self.is_settled && !context.detector.failed().covers(&votes.entered) {
                    self.recalled = self.recalled.or(accepted.as_ref().map(|(_, decision)| digest(decision)));
                }
                voter.votes = *votes;
                if accepted.as_ref().map(|accepted| accepted.0) > self.prior.as_ref().map(|prior| prior.0) {
                    self.prior = accepted;
                }
            }
            (Message::Accepted(ballot), Phase::Accept(_)) if ballot == self.ballot => {}
            (Message::Learned, Phase::Announce(_)) => {}
            _ => return,
        }
        voter.has_answered = true;
        voter.retry.note_answer(context.clock, false);
    }

    /// If `node` is still waited for, it need not wait for its turn among the polls.
    pub fn hurry(&mut self, node: Node) {
        if let Ok(index) = self.voters.binary_search_by_key(&node, |voter| voter.node) {
            self.voters[index].retry.is_polling = false;
        }
    }

    /// Goes as far as it can, and sets `decided` when it gets there. Returns whether it has more to do.
    pub fn advance(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        decided: &mut Option<u32>,
    ) -> bool {
        // Standbys stay in the request while their reservations are renewed, or the wait for the coordinator
        // would start afresh each time.
        let spares =
            self.eviction_request.spares.without(&context.detector.failure_log().eviction_state.enrolled);
        self.eviction_request = EvictionRequest { spares, ..EvictionRequest::default() };
        let has_more = self.run_phases(context, transmitter, key, decided);
        let since = self.eviction_requests_since.unwrap_or(context.clock);
        self.eviction_requests_since = (!self.eviction_request.is_empty()).then_some(since);
        self.lacks_quorum |=
            self.eviction_requests_since.is_some_and(|since| context.clock >= since + VOTE_DEADLINE);
        has_more
    }

    fn run_phases(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        decided: &mut Option<u32>,
    ) -> bool {
        // To have that decision accepted once more would evict the silent from a communicator that has been left behind.
        if matches!(self.phase, Phase::Prepare) && !self.is_settled && self.has_anybody_left_since_prior() {
            (self.is_settled, self.ballot.round) = (true, self.ballot.round.saturating_add(1));
            self.enter(context, Phase::Prepare, 0);
        }
        *decided = decided.or(self.recalled);
        loop {
            if let (Some(digest), Phase::Prepare | Phase::Accept(_)) = (*decided, &self.phase) {
                self.enter(context, Phase::Announce(digest), 0);
            }
            let Count { obstacles, awaited } = self.count(context);
            // If most do not answer, the fault is more likely here.
            let living = self.participants.members.without(context.detector.failed());
            self.lacks_quorum = !obstacles.mute.is_empty() && 2 * obstacles.mute.len() >= living.len();
            let is_waiting = awaited.iter().any(|&index| !self.voters[index].retry.is_past_deadline(context));
            self.ask(context, transmitter, key, awaited);
            match &self.phase {
                _ if is_waiting => return true,
                Phase::Announce(_) => return false,
                Phase::Prepare if self.is_needless(context) => return false,
                _ if self.lacks_quorum => return true,
                _ if !obstacles.is_empty() => {
                    self.eviction_request = obstacles;
                    return true;
                }
                Phase::Prepare => {
                    let prior = self.prior.as_ref().map(|(_, decision)| decision.clone());
                    let Some(decision) = prior.or_else(|| self.draft(context, transmitter, key)) else {
                        return true;
                    };
                    self.enter(context, Phase::Accept(decision), 0);
                }
                Phase::Accept(decision) => *decided = Some(digest(decision)),
            }
        }
    }

    /// Whether nobody is known to wait, and no proposal is left half accepted. Whoever does wait will send a reminder.
    fn is_needless(&self, context: &Context) -> bool {
        (self.prior.is_none() || self.is_settled) && self.entrants(context).is_empty()
    }

    /// A member that a proposal counted had entered, and so can have left only with a decision.
    fn has_anybody_left_since_prior(&self) -> bool {
        self.prior.as_ref().is_some_and(|(_, prior)| {
            let uncounted = prior.failed.union(&prior.departed);
            self.voters.iter().any(|voter| !uncounted.covers(&voter.votes.departed))
        })
    }

    fn enter(&mut self, context: &Context, phase: Phase, waits: u32) {
        (self.phase, self.eviction_request) = (phase, EvictionRequest::default());
        let crowd = self.voters.len();
        for voter in &mut self.voters {
            voter.has_answered = false;
            voter.retry.set_crowd(crowd);
            voter.retry.restart(context.clock, waits);
        }
    }

    fn count(&mut self, context: &Context) -> Count {
        let Context { job, clock, detector, .. } = context;
        let silent = detector.silent(job, *clock, SILENCE);
        // A member that an earlier proposal counted, and that is not here, has had the decision and will say so. To go on
        // without its word would evict the absent from a communicator that has been left behind.
        let excused = self.prior.as_ref().map_or(silent.clone(), |(_, prior)| silent.union(&prior.failed));
        let (mut absent, mut mute, mut awaited) = (Vec::new(), Vec::new(), Vec::new());
        for (index, voter) in self.voters.iter_mut().enumerate() {
            if detector.is_absent(job, voter.node, *clock, SILENCE) {
                // The node is not being asked, so its deadline starts afresh if it comes back.
                voter.retry.suspend();
                absent.extend(voter.members.ranges());
                continue;
            }
            let is_done = match self.phase {
                Phase::Announce(_) => voter.has_answered,
                _ if detector.failed().covers(&voter.members) => true,
                Phase::Accept(_) => voter.has_answered,
                Phase::Prepare => {
                    voter.has_answered && excused.covers(&voter.votes.missing_from(context, &voter.members))
                }
            };
            if is_done {
                voter.retry.suspend();
                continue;
            }
            // A node that is past its deadline is still asked, since it may answer before it is evicted.
            awaited.push(index);
            if voter.retry.is_past_deadline(context) {
                mute.extend(voter.members.ranges());
            }
        }
        let [absent, mute] = [absent, mute].map(|it| RangeSet::from_ranges(it).without(detector.failed()));
        let is_drafting = matches!(self.phase, Phase::Prepare) && self.prior.is_none();
        let silent = if is_drafting { silent.intersection(&self.participants.members) } else { absent };
        Count { obstacles: EvictionRequest { silent, mute, ..EvictionRequest::default() }, awaited }
    }

    /// Sends the phase's message to the voters that are due for it. The fewer are left, the sooner it is
    /// repeated.
    fn ask(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        mut awaited: Vec<usize>,
    ) {
        let may_usher = |&index: &usize| {
            let Voter { node, retry, .. } = &self.voters[index];
            transmitter.may_usher(context, *node, retry)
        };
        let guests: Vec<_> = awaited.iter().copied().filter(may_usher).collect();
        if guests.len() > context.job.direct_voters {
            self.call_ushers(context, transmitter, key, &guests);
            awaited.retain(|index| guests.binary_search(index).is_err());
        }
        awaited.sort_by_key(|&index| self.voters[index].retry.precedence());
        // Polls are too few to crowd anything.
        let crowd = awaited.iter().filter(|&&index| !self.voters[index].retry.is_polling).count();
        for index in awaited {
            let (job, Voter { node, members, retry, .. }) = (context.job, &mut self.voters[index]);
            retry.set_crowd(crowd);
            let message = || self.phase.request(self.ballot, members).addressed_to(job, *node);
            transmitter.send(context, *node, key, retry, message);
        }
    }

    /// Parts these voters into groups, and calls the first of each as far as the budget allows.
    fn call_ushers(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        voters: &[usize],
    ) {
        let size = (voters.len() - 1).isqrt() + 1;
        for group in voters.chunks(size) {
            let usher = self.voters[group[0]].node;
            if !transmitter.admits(context, usher, key) {
                return;
            }
            let guests: RangeSet = group.iter().map(|&index| self.voters[index].node).collect();
            let members = self.participants.members.intersection(&context.job.on_all(&guests));
            let request = self.phase.request(self.ballot, &members);
            transmitter.send_once(context, usher, key, Message::Call { guests, request });
            for &index in group {
                self.voters[index].retry.note_usher(context.clock, 2 * size);
            }
            context.outbox.wake_at(self.voters[group[0]].retry.due);
        }
    }

    fn entrants(&self, context: &Context) -> RangeSet {
        let entered = self.voters.iter().flat_map(|voter| voter.votes.entered.ranges());
        RangeSet::from_ranges(entered).without(context.detector.failed())
    }

    /// The result of the roll call. `None` while its spares are not settled.
    fn draft(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
    ) -> Option<Decision> {
        let Participants { members, excluded, other_programs } = &self.participants;
        let failed = members.intersection(context.detector.failed());
        let mut votes = Votes::EMPTY;
        for voter in self.voters.iter().filter(|voter| !failed.covers(&voter.members)) {
            votes.add(&voter.votes);
        }
        let departed = votes.departed.without(&failed);
        // A rebuild that is bound to fail must make no spare an elector, since nothing could evict that.
        let are_replaceable =
            votes.entered.without(&failed).covers(&other_programs.without(&context.job.spares));
        let spares = match votes.purposes[..] {
            [(_, Purpose::Rebuild)] if are_replaceable && !votes.is_unclaimed => {
                let wanted = excluded.saturating_add(failed.len() + departed.len());
                self.recruiter.secure(context, transmitter, key, wanted)?
            }
            _ => RangeSet::default(),
        };
        // They get their votes before their ranks, or a fault just after the rebuild could leave the new
        // communicator no majority.
        let voteless = spares.without(&context.detector.failure_log().eviction_state.enrolled);
        let is_enough = spares.len() >= excluded.saturating_add(failed.len() + departed.len());
        if is_enough
            && spares.intersection(other_programs).is_empty()
            && !voteless.is_empty()
            && context.detector.coordinator(context.job, context.clock).is_some()
        {
            self.eviction_request.spares = voteless;
            return None;
        }
        let (flags, acknowledged, mismatch) =
            (votes.flags, votes.acknowledged, votes.purposes.first_chunk().copied());
        Some(Decision {
            flags,
            followers: if votes.is_unclaimed { Vec::new() } else { votes.followers },
            failed,
            departed,
            acknowledged,
            is_unclaimed: votes.is_unclaimed,
            shares: votes.shares,
            starts_generation: votes.starts_generation,
            mismatch,
            spares,
        })
    }
}
