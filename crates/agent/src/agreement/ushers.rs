//! Carrying a phase of a large agreement along a tree of two levels.
//!
//! The proposer parts its *n* voters into about √*n* groups, and sends its request to one node of each, the *usher*.
//! That passes it on to its *guests*, itself among them, and sends their answers back in one message, equal answers once.
//!
//! ```text
//! proposer --Call--> usher --Relayed--> each guest --Answer--> usher --Gathered--> proposer
//! ```
//!
//! Each guest acts on the message that the proposer would have sent it, and the proposer on the one that each guest would
//! have sent back. So to Paxos the tree is a network that may lose and delay. It is tried once in a phase and repeats
//! nothing: whoever has not answered in time is asked directly, and only those tries count towards a deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::retry::Transmitter;
use super::{Message, Votes};
use crate::control::{AgreementKey, Ballot, Decision};
use crate::limits::USHER_WAIT;
use crate::{Context, JobMap};

/// What a phase asks of a group of voters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// With the members on all their nodes.
    Prepare(Ballot, RangeSet),
    Accept(Ballot, Decision),
    Decided(u32),
}

impl Request {
    /// The request as the proposer would send it to `node` itself.
    pub fn addressed_to(self, job: &JobMap, node: Node) -> Message {
        match self {
            Self::Prepare(ballot, members) => {
                Message::Prepare { ballot, members: members.within(job.on(node)) }
            }
            Self::Accept(ballot, decision) => Message::Accept(ballot, decision),
            Self::Decided(digest) => Message::Decided(digest),
        }
    }
}

/// A voter's answer, with nothing left in it that tells which node gave it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Answer {
    Promise { promised: Ballot, accepted: Option<(Ballot, Decision)>, votes: Box<Votes> },
    Accepted(Ballot),
    Decided(u32),
    Learned,
}

/// Nodes that have given the same answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Chorus {
    answer: Answer,
    nodes: RangeSet,
    /// What their promises said of their own members.
    entered: RangeSet,
    departed: RangeSet,
}

/// At most one answer of each of some nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answers(Vec<Chorus>);

impl Answers {
    /// The answer of one node. It is empty if `message` answers no request.
    pub fn of(node: Node, message: Message) -> Self {
        let (mut entered, mut departed) = Default::default();
        let answer = match message {
            Message::Promise { promised, accepted, mut votes } => {
                (entered, departed) =
                    (std::mem::take(&mut votes.entered), std::mem::take(&mut votes.departed));
                // The first to have entered with the first purpose is the first to have entered.
                if let Some((first, _)) = votes.purposes.first_mut() {
                    *first = 0;
                }
                Answer::Promise { promised, accepted, votes }
            }
            Message::Accepted(ballot) => Answer::Accepted(ballot),
            Message::Decided(digest) => Answer::Decided(digest),
            Message::Learned => Answer::Learned,
            _ => return Self::default(),
        };
        Self(vec![Chorus { answer, nodes: RangeSet::of(node), entered, departed }])
    }

    /// Each node, with the message that it gave to [`Self::of`].
    pub fn messages(&self, job: &JobMap) -> impl Iterator<Item = (Node, Message)> {
        let nodes = job.nodes();
        self.0.iter().flat_map(move |it| it.nodes.below(nodes).map(move |node| (node, it.message(job, node))))
    }

    pub fn need_failure_log(&self) -> bool {
        self.0.iter().any(|chorus| chorus.answer != Answer::Learned)
    }

    /// Adds the answer that `node` has just sent, in place of any that it sent before.
    fn replace(&mut self, job: &JobMap, node: Node, answers: Self) {
        let (nodes, processes) = (RangeSet::of(node), job.on(node).into());
        for chorus in self.0.iter_mut().filter(|chorus| chorus.nodes.contains(node)) {
            chorus.nodes = chorus.nodes.without(&nodes);
            chorus.entered = chorus.entered.without(&processes);
            chorus.departed = chorus.departed.without(&processes);
        }
        self.0.retain(|chorus| !chorus.nodes.is_empty());
        for new in answers.0 {
            let Some(chorus) = self.0.iter_mut().find(|chorus| chorus.answer == new.answer) else {
                self.0.push(new);
                continue;
            };
            chorus.nodes.add(&new.nodes);
            chorus.entered.add(&new.entered);
            chorus.departed.add(&new.departed);
        }
    }
}

impl Chorus {
    fn message(&self, job: &JobMap, node: Node) -> Message {
        match self.answer.clone() {
            Answer::Promise { promised, accepted, mut votes } => {
                votes.entered = self.entered.within(job.on(node));
                votes.departed = self.departed.within(job.on(node));
                if let Some((first, _)) = votes.purposes.first_mut() {
                    *first = votes.entered.first().unwrap_or_default();
                }
                Message::Promise { promised, accepted, votes }
            }
            Answer::Accepted(ballot) => Message::Accepted(ballot),
            Answer::Decided(digest) => Message::Decided(digest),
            Answer::Learned => Message::Learned,
        }
    }
}

/// The requests for which this node is an usher, by agreement and proposer.
#[derive(Default, Serialize, Deserialize)]
pub struct Usher(BTreeMap<(AgreementKey, Node), Gathering>);

#[derive(Serialize, Deserialize)]
struct Gathering {
    request: Request,
    /// The guests that the budget has not yet let it reach, and those whose last word has not come.
    unasked: RangeSet,
    awaited: RangeSet,
    answers: Answers,
    /// When the answers leave, whoever is missing.
    ends_at: Duration,
}

impl Usher {
    /// Takes a proposer's call, in place of any earlier one.
    pub fn call(
        &mut self,
        context: &Context,
        call: (AgreementKey, Node),
        guests: &RangeSet,
        request: Request,
    ) {
        let (guests, ends_at) = (guests.within(0..context.job.nodes()), context.clock + USHER_WAIT);
        let answers = Answers::default();
        self.0
            .insert(call, Gathering { request, unasked: guests.clone(), awaited: guests, answers, ends_at });
    }

    /// Keeps a guest's answer for the proposer, or returns it if it is not waited for.
    pub fn gather(
        &mut self,
        context: &Context,
        call: (AgreementKey, Node),
        guest: Node,
        answers: Answers,
        is_last_word: bool,
    ) -> Option<Answers> {
        let Some(gathering) = self.0.get_mut(&call).filter(|it| it.awaited.contains(guest)) else {
            return Some(answers);
        };
        gathering.answers.replace(context.job, guest, answers);
        if is_last_word {
            gathering.awaited = gathering.awaited.without(&RangeSet::of(guest));
        }
        None
    }

    /// Passes requests on, and sends back the answers that are complete or have waited long enough.
    pub fn advance(&mut self, context: &mut Context, transmitter: &mut Transmitter) {
        self.0.retain(|&(key, proposer), gathering| {
            if gathering.awaited.is_empty() || context.clock >= gathering.ends_at {
                let answers = std::mem::take(&mut gathering.answers);
                transmitter.send_once(context, proposer, key, Message::Gathered(answers));
                return false;
            }
            for guest in std::mem::take(&mut gathering.unasked).below(context.job.nodes()) {
                if transmitter.admits(context, guest, key) {
                    let request = gathering.request.clone();
                    transmitter.send_once(context, guest, key, Message::Relayed { proposer, request });
                } else {
                    gathering.unasked.add(&RangeSet::of(guest));
                }
            }
            context.outbox.wake_at(gathering.ends_at);
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::AgentConfig;
    use crate::control::{Purpose, encode};

    /// One of a few answers, so that many are equal but for the members that they name.
    fn random_answer(job: &JobMap, node: Node, rng: &mut Rng) -> Message {
        let (promised, mut votes) = (Ballot { round: rng.u32(1..3), proposer: 0 }, Votes::EMPTY);
        for process in job.on(node) {
            let (own, purpose) =
                (RangeSet::of(process), [Purpose::Agree, Purpose::Shrink][rng.usize(..9) / 8]);
            match rng.u8(..4) {
                0 => {}
                1 => votes.departed.add(&own),
                _ => votes.add(&Votes {
                    entered: own,
                    purposes: vec![(process, purpose)],
                    shares: rng.i64(0..9) / 8,
                    ..Votes::EMPTY
                }),
            }
        }
        match rng.u8(..8) {
            0 => Message::Accepted(promised),
            1 => Message::Decided(promised.round),
            2 => Message::Learned,
            _ => Message::Promise { promised, accepted: None, votes: Box::new(votes) },
        }
    }

    #[test]
    fn merged_answers_give_back_each_nodes_latest_to_the_bit() {
        let job = JobMap::new(&AgentConfig::new(0, (0..36).map(|process| process / 3).collect()));
        for seed in 0..1000 {
            let (mut rng, mut answers, mut latest) =
                (Rng::with_seed(seed), Answers::default(), BTreeMap::new());
            for _ in 0..20 {
                let node = rng.usize(..job.nodes());
                let message = random_answer(&job, node, &mut rng);
                latest.insert(node, encode(&message));
                answers.replace(&job, node, Answers::of(node, message));
            }
            let mut expanded: Vec<_> = answers.messages(&job).map(|(node, it)| (node, encode(&it))).collect();
            expanded.sort();
            assert_eq!(expanded, Vec::from_iter(latest), "seed {seed}");
        }
    }
}
