//! The node that calls the roll, proposes and announces. Its own vote reaches it like any other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::retry::{Retry, Transmitter};
use super::spares::Recruiter;
use super::{Ballot, Message, Tally, evict, is_quorum};
use crate::agent::Context;
use crate::agent::limits::EVICTION_MARGIN;
use crate::control::{AgreementKey, Decision, Participants, Purpose, digest};
use crate::limits::SILENCE;
use crate::range_set::RangeSet;

#[derive(Serialize, Deserialize)]
pub struct Proposer {
    ballot: Ballot,
    participants: Participants,
    phase: Phase,
    /// In ascending order of node.
    voters: Vec<Voter>,
    /// The highest proposal that any voter has accepted. It may have been chosen, so it must be proposed again.
    prior: Option<(Ballot, Decision)>,
    recruiter: Recruiter,
    /// Too few nodes are left that may yet answer.
    pub lacks_quorum: bool,
}

#[derive(Serialize, Deserialize)]
enum Phase {
    Prepare,
    Accept(Decision),
    Announce(u32),
}

#[derive(Serialize, Deserialize)]
struct Voter {
    node: Node,
    members: RangeSet,
    /// Whether it has promised, accepted or learned, as the phase requires.
    has_answered: bool,
    tally: Tally,
    retry: Retry,
}

/// How a phase stands.
struct Count {
    /// The members on the nodes that are not waited for.
    absentees: RangeSet,
    /// The processes that have been silent for long enough to be evicted.
    silent: RangeSet,
    /// The indices of the voters that are waited for.
    awaited: Vec<usize>,
}

impl Proposer {
    pub fn new(context: &Context, ballot: Ballot, participants: &Participants) -> Self {
        let nodes: Vec<_> = context.job.nodes_of(&participants.members).collect();
        let voter = |&node: &Node| Voter {
            node,
            members: participants.members.within(context.job.on(node)),
            has_answered: false,
            tally: Tally::EMPTY,
            retry: Retry::now(context.clock, nodes.len()),
        };
        Self {
            ballot,
            participants: participants.clone(),
            phase: Phase::Prepare,
            voters: nodes.iter().map(voter).collect(),
            prior: None,
            recruiter: Recruiter::default(),
            lacks_quorum: false,
        }
    }

    pub fn hear(&mut self, context: &Context, from: Node, message: Message) {
        if let Message::Reserved { wanted, spares } = message {
            return self.recruiter.hear(context, from, wanted, spares);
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
            (Message::Promise { promised, accepted, tally }, Phase::Prepare) if promised == self.ballot => {
                voter.tally = tally;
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

    /// If this node is still waited for, it need not wait for its turn among the polls.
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
        abstainers: &RangeSet,
        decided: &mut Option<u32>,
    ) -> bool {
        loop {
            if let (Some(digest), Phase::Prepare | Phase::Accept(_)) = (*decided, &self.phase) {
                self.enter(context, Phase::Announce(digest), 0);
            }
            let count = self.count(context, abstainers);
            self.lacks_quorum = !is_quorum(context, &self.participants.members, &count.absentees);
            if !count.awaited.is_empty() {
                self.ask(context, transmitter, key, count.awaited);
                return true;
            }
            match &self.phase {
                Phase::Announce(_) => return false,
                Phase::Prepare if self.prior.is_none() && self.entrants(context).is_empty() => return false,
                _ if self.lacks_quorum => return true,
                Phase::Prepare => {
                    let prior = self.prior.as_ref().map(|(_, decision)| decision.clone());
                    let Some(decision) = prior.or_else(|| self.draft(context, transmitter, key, &count))
                    else {
                        return true;
                    };
                    self.enter(context, Phase::Accept(decision), 0);
                }
                Phase::Accept(decision) => {
                    evict(context, &self.participants.members, &decision.failed.union(&count.absentees));
                    *decided = Some(digest(decision));
                }
            }
        }
    }

    fn enter(&mut self, context: &Context, phase: Phase, waits: u32) {
        self.phase = phase;
        let crowd = self.voters.len();
        for voter in &mut self.voters {
            voter.has_answered = false;
            voter.retry.set_crowd(crowd);
            voter.retry.restart(context.clock, waits);
        }
    }

    fn count(&self, context: &Context, abstainers: &RangeSet) -> Count {
        let Context { job, clock, membership, .. } = context;
        let heard =
            self.voters.iter().filter(|voter| !membership.is_absent(job, voter.node, *clock, SILENCE));
        let stalest =
            heard.map(|voter| membership.silence(voter.node, *clock)).max().unwrap_or(Duration::ZERO);
        let limit = SILENCE.max(stalest + EVICTION_MARGIN);
        let silent = membership.silent(job, *clock, limit);
        // A member that an earlier proposal counted, and that is not here, has had the decision and will say so. To go on
        // without its word would evict the absent from a communicator that has been left behind.
        let calls_roll = matches!(self.phase, Phase::Prepare);
        let excused = self.prior.as_ref().map_or(silent.clone(), |(_, prior)| silent.union(&prior.failed));
        let (mut absentees, mut awaited) = (Vec::new(), Vec::new());
        for (index, voter) in self.voters.iter().enumerate() {
            let is_done = voter.has_answered
                && (!calls_roll || excused.covers(&voter.tally.missing_from(context, &voter.members)));
            // Answers count only from nodes that are still heard. A proposer that has been cut off would otherwise use
            // them to evict whoever was slowest.
            if is_done && matches!(self.phase, Phase::Announce(_)) {
                continue;
            }
            if membership.is_absent(job, voter.node, *clock, limit)
                || voter.retry.is_past_deadline(context)
                || abstainers.contains(voter.node)
            {
                absentees.extend(voter.members.ranges());
            } else if !is_done || membership.is_absent(job, voter.node, *clock, SILENCE) {
                awaited.push(index);
            }
        }
        Count { absentees: RangeSet::from_ranges(absentees), silent, awaited }
    }

    /// Sends the phase's message to those that are due for it. The fewer are left, the sooner it is repeated.
    fn ask(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        mut awaited: Vec<usize>,
    ) {
        awaited.sort_by_key(|&index| self.voters[index].retry.precedence());
        // Polls are too few to crowd anything.
        let crowd = awaited.iter().filter(|&&index| !self.voters[index].retry.is_polling).count();
        for index in awaited {
            let Voter { node, members, retry, .. } = &mut self.voters[index];
            if context.membership.is_absent(context.job, *node, context.clock, SILENCE) {
                retry.suspend();
                continue;
            }
            retry.set_crowd(crowd);
            transmitter.send(context, *node, key, retry, || match &self.phase {
                Phase::Prepare => Message::Prepare { ballot: self.ballot, members: members.clone() },
                Phase::Accept(decision) => Message::Accept(self.ballot, decision.clone()),
                Phase::Announce(digest) => Message::Decided(*digest),
            });
        }
    }

    fn entrants(&self, context: &Context) -> RangeSet {
        let entered = self.voters.iter().flat_map(|voter| voter.tally.entered.ranges());
        RangeSet::from_ranges(entered).without(context.membership.failed())
    }

    /// The result of the roll call. `None` while the answers of nodes with spares could still change it.
    fn draft(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        count: &Count,
    ) -> Option<Decision> {
        let Participants { members, excluded } = &self.participants;
        let failed =
            members.intersection(&context.membership.failed().union(&count.silent)).union(&count.absentees);
        let mut tally = Tally::EMPTY;
        for voter in self.voters.iter().filter(|voter| !failed.covers(&voter.members)) {
            tally.add(&voter.tally);
        }
        let departed = tally.departed.without(&failed);
        let spares = match tally.purposes[..] {
            [(_, Purpose::Rebuild)] => {
                let wanted = excluded.saturating_add(failed.len() + departed.len());
                self.recruiter.secure(context, transmitter, key, wanted)?
            }
            _ => RangeSet::default(),
        };
        let (flags, acknowledged, mismatch) =
            (tally.flags, tally.acknowledged, tally.purposes.first_chunk().copied());
        Some(Decision { flags, failed, departed, acknowledged, mismatch, spares })
    }
}
