//! Only the job evicts: one vote at a time, each by more than half of its electors.
//!
//! An agreement that must do without a process sends a [`Petition`] to the *chair*, which is the first node that is heard.
//! The chair puts all that it has been asked for into one motion. Each vote is a run of Paxos whose acceptors keep nothing
//! but their ledgers, where the [`Electorate`] holds the highest ballot and the latest motion. So whoever hears that an
//! elector has died also hears how it voted, and the dead need not be counted.
//!
//! Any node may take the chair, and one does if its petition leads to nothing. That costs time, and never safety.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::Message;
use super::retry::{Retry, Transmitter};
use crate::GroupId;
use crate::agent::Context;
use crate::agent::limits::{EVICTION_MARGIN, PETITION_LIFE, RETRY, RIVAL_PATIENCE};
use crate::control::{AgreementKey, Ballot, CommKey, Electorate, Ledger, Motion, Stage, digest};
use crate::limits::SILENCE;
use crate::range_set::RangeSet;

/// What the packets of the job's votes are about. No communicator has this name.
pub const VOTE: AgreementKey = AgreementKey { comm: CommKey { id: GroupId::NONE, first: 0 }, number: 0 };

/// What some agreements need of the job before they can decide.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Petition {
    /// Processes to evict if the chair finds them silent too.
    pub silent: RangeSet,
    /// Processes to evict since their nodes have heartbeats, but answer nothing by any route.
    pub mute: RangeSet,
    /// Spares that are about to get ranks, and so need votes.
    pub spares: RangeSet,
}

/// This node's part in the job's votes.
#[derive(Default, Serialize, Deserialize)]
pub struct Chair {
    own: Option<OwnPetition>,
    /// Those of other nodes, each with the time of its expiry.
    received: Vec<(Node, Petition, Duration)>,
    canvass: Option<Canvass>,
    /// The latest stage of a vote that has been seen here, and when it was first seen.
    seen: (Stage, Duration),
}

#[derive(Serialize, Deserialize)]
struct OwnPetition {
    chair: Node,
    /// Since when chairs have been waited for, with no vote carried by one that had the petition.
    since: Duration,
    term: u32,
    /// What was last sent. It is repeated until the chair has noted it.
    sent: Petition,
    retry: Option<Retry>,
}

/// One phase of this node's ballot.
#[derive(Serialize, Deserialize)]
struct Canvass {
    stage: Stage,
    /// The nodes whose ledgers have been at that stage.
    ayes: RangeSet,
    /// By node.
    retries: Vec<Retry>,
}

impl Petition {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn add(&mut self, other: &Self) {
        self.silent.add(&other.silent);
        self.mute.add(&other.mute);
        self.spares.add(&other.spares);
    }

    fn covers(&self, other: &Self) -> bool {
        self.silent.covers(&other.silent)
            && self.mute.covers(&other.mute)
            && self.spares.covers(&other.spares)
    }

    /// What is left to grant of it, if processes count as silent after `limit`.
    fn motion(&self, context: &Context, limit: Duration) -> Option<Motion> {
        let Context { job, clock, membership, .. } = context;
        let silent = self.silent.intersection(&membership.silent(job, *clock, limit));
        let evicted = silent.union(&self.mute).without(membership.failed());
        let enrolled = self.spares.without(&membership.ledger().electorate.enrolled);
        (!evicted.is_empty() || !enrolled.is_empty()).then_some(Motion { evicted, enrolled })
    }
}

impl Chair {
    /// Returns the answer.
    pub fn hear(&mut self, context: &Context, from: Node, message: Message) -> Option<Message> {
        match message {
            Message::Petition(petition) => {
                let noted = Message::Noted(digest(&petition));
                self.received.retain(|&(node, ..)| node != from);
                // A node that has been left out may not know it yet.
                if context.membership.living_nodes().contains(from) {
                    self.received.push((from, petition, context.clock + PETITION_LIFE));
                }
                return Some(noted);
            }
            Message::Noted(noted) => {
                if let Some(own) =
                    self.own.as_mut().filter(|it| it.chair == from && digest(&it.sent) == noted)
                {
                    own.retry = None;
                }
            }
            Message::Canvass => return Some(Message::Vote(context.membership.ledger().electorate.stage())),
            Message::Vote(stage) => {
                if let Some(canvass) = self.canvass.as_mut().filter(|canvass| canvass.stage == stage) {
                    canvass.ayes.add(&RangeSet::of(from));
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
        mut wanted: Petition,
    ) -> bool {
        let (clock, electorate) = (context.clock, &context.membership.ledger().electorate);
        let (stage, has_motion) = (electorate.stage(), electorate.motion.is_some());
        if self.seen.0 != stage {
            self.seen = (stage, clock);
        }
        self.received.retain(|&(.., expiry)| clock < expiry);
        self.forget_if_overtaken(context);
        let has_business = has_motion || !wanted.is_empty() || !self.received.is_empty();
        let Some(chair) = has_business.then(|| context.membership.chair(context.job, clock)).flatten() else {
            (self.own, self.canvass) = (None, None);
            return false;
        };
        let is_chair = chair == context.job.node;
        let is_impatient = self.petition(context, transmitter, chair, &wanted);
        self.received.iter().for_each(|(_, petition, _)| wanted.add(petition));
        // A motion that is under way is seen through, or it would evict somebody long after the fault.
        if !(is_chair || is_impatient) || !has_motion && wanted.motion(context, SILENCE).is_none() {
            self.canvass = None;
            return false;
        }
        if self.canvass.is_none() && self.may_open_ballot(context, is_chair) {
            let ballot = Ballot { round: stage.ballot.round.saturating_add(1), proposer: context.job.node };
            let electorate = Electorate { ballot, ..context.membership.ledger().electorate.clone() };
            self.begin_canvass(context, electorate);
        }
        self.count(context, transmitter, &wanted)
    }

    /// Sends the chair what this node needs. Returns whether it has waited for too long.
    fn petition(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        chair: Node,
        wanted: &Petition,
    ) -> bool {
        let (clock, term) = (context.clock, context.membership.ledger().electorate.term);
        if wanted.is_empty() || chair == context.job.node {
            self.own = None;
            return false;
        }
        let fresh = || OwnPetition { chair, since: clock, term, sent: Petition::default(), retry: None };
        let own = self.own.get_or_insert_with(fresh);
        if (own.term, own.chair) != (term, chair) {
            // Only a chair that has noted the petition and carried a vote earns more time.
            if own.term != term && own.retry.is_none() {
                own.since = clock;
            }
            (own.term, own.chair, own.sent) = (term, chair, Petition::default());
        }
        if !own.sent.covers(wanted) {
            (own.sent, own.retry) = (wanted.clone(), Some(Retry::now(clock, context.job.nodes())));
        }
        if let Some(retry) = own.retry.as_mut().filter(|_| !context.membership.is_suspect(chair, clock)) {
            transmitter.send(context, chair, VOTE, retry, || Message::Petition(own.sent.clone()));
        }
        clock >= own.since + PETITION_LIFE + stagger(context)
    }

    /// Another's ballot is given time to end. The chair gives the least.
    fn may_open_ballot(&self, context: &mut Context, is_chair: bool) -> bool {
        let (stage, seen_at) = self.seen;
        let patience = match is_chair {
            _ if stage.ballot == Ballot::default() => return true,
            true => RETRY,
            false => RIVAL_PATIENCE + stagger(context),
        };
        let is_due = context.clock >= seen_at + patience;
        if !is_due {
            context.outbox.wake_at(seen_at + patience);
        }
        is_due
    }

    fn begin_canvass(&mut self, context: &mut Context, electorate: Electorate) {
        let (stage, nodes) = (electorate.stage(), context.job.nodes());
        context.record(&Ledger { electorate, ..Ledger::default() });
        let (ayes, retries) = (RangeSet::of(context.job.node), vec![Retry::now(context.clock, nodes); nodes]);
        self.canvass = Some(Canvass { stage, ayes, retries });
        self.forget_if_overtaken(context);
    }

    /// A ballot ends when the ledger has a higher one, or the next term.
    fn forget_if_overtaken(&mut self, context: &Context) {
        self.canvass.take_if(|canvass| canvass.stage != context.membership.ledger().electorate.stage());
    }

    /// Takes this node's ballot as far as its ayes allow. Returns whether the motion has been carried.
    fn count(&mut self, context: &mut Context, transmitter: &mut Transmitter, wanted: &Petition) -> bool {
        let Some(canvass) = &mut self.canvass else { return false };
        let Context { job, clock, membership, .. } = context;
        // The ayes of nodes that have since fallen silent do not count: the chair may be the one that is cut off.
        let present = membership.present_nodes(job, *clock);
        let ayes = canvass.ayes.intersection(&present);
        if !membership.is_majority(job, &ayes) {
            let (electors, undecided) = (membership.electors(job), present.without(&ayes));
            let mut asked: Vec<_> =
                job.nodes_of(&electors).filter(|&node| undecided.contains(node)).collect();
            asked.sort_by_key(|&node| canvass.retries[node].due);
            for node in asked {
                transmitter.send(context, node, VOTE, &mut canvass.retries[node], || Message::Canvass);
            }
            return false;
        }
        let electorate = membership.ledger().electorate.clone();
        if canvass.stage.is_moved {
            context.record(&Ledger { electorate: electorate.carried(), ..Ledger::default() });
            self.forget_if_overtaken(context);
            return self.canvass.is_none();
        }
        let stalest = ayes.below(job.nodes()).map(|node| membership.silence(node, *clock)).max();
        let limit = SILENCE.max(stalest.unwrap_or_default() + EVICTION_MARGIN);
        // An earlier ballot's motion may have been carried, so it must be moved again.
        let earlier = electorate.motion.clone().map(|(_, motion)| motion);
        let Some(mut motion) = earlier.clone().or_else(|| wanted.motion(context, limit)) else {
            return false;
        };
        if earlier.is_none() {
            // These got their ranks where no majority could be asked.
            motion.enrolled.add(&context.membership.ledger().recruited.without(&electorate.enrolled));
        }
        self.begin_canvass(context, Electorate { motion: Some((electorate.ballot, motion)), ..electorate });
        self.count(context, transmitter, wanted)
    }
}

/// What this node adds to a wait, so that the nodes do not all take the chair at once.
fn stagger(context: &Context) -> Duration {
    RIVAL_PATIENCE * context.job.node as u32 / context.job.nodes() as u32
}
