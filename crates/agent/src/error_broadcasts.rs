//! The errors that a node holds, and whom it has yet to tell of each.
//!
//! An error broadcast goes only among its communicator's nodes: each tells its neighbours on a ring of those.
//! So what a node is sent depends on its own communicators, and not on the job's. If one of them cannot be
//! reached, the broadcast is *widened* to the whole job, which takes it round the broken link. It then
//! crosses any link that heartbeats do.
//!
//! A broken link leaves its news the least time, and on full links each hop takes long. So among many nodes its finder also tells
//! nodes all round the ring, and those tell the ones between. That is two hops, where the neighbours alone need up to six.
//!
//! A revocation accuses nobody, so it also crosses a cut that goes one way. No answer can show that it has.
//! So each node repeats it to those of its neighbours among all the broadcast's nodes that it does not hear,
//! for as long as it holds the broadcast.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::Context;
use super::limits::{
    AWAITED_ERROR_BROADCASTS, ERROR_BROADCAST_LIFE, ERROR_BROADCASTS, FAR_RECEIVERS,
    HURRIED_ERROR_BROADCASTS, KEPT_ERROR_BROADCASTS, SHORTEST_ERROR_BROADCAST_LIFE, UNANSWERED_RATE,
};
use super::packet::{Body, Budget, Pace, fill};
use crate::control::{CommKey, ErrorBroadcast, Report, Subject, ring_neighbours};

/// An error broadcast as it travels.
#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    /// The broadcast's number at the sender, which the answer lists.
    pub number: usize,
    broadcast: ErrorBroadcast,
    life_ms: u32,
}

impl Offer {
    pub fn is_revocation(&self) -> bool {
        self.broadcast.comm_error.revoked
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct ErrorBroadcasts {
    /// The broadcasts, numbered in the order in which they came.
    held: BTreeMap<usize, Held>,
    numbers: BTreeMap<Subject, usize>,
    last_number: usize,
    /// Broadcasts with lower numbers have made way in the view. They are still passed on.
    first_shown: usize,
    /// Broadcasts that have made way take further turns in the view, for ranks that were paused. The present
    /// turn begins at this number, and ends at this time.
    first_replayed: usize,
    replay_ends: Duration,
    /// The numbers of the broadcasts that each node is still to be told of. No set is empty.
    owed: BTreeMap<Node, RangeSet>,
    /// The nodes that were heard when `owed` was worked out.
    ring: RangeSet,
    /// The revocations that go to a node unanswered while it is a suspect.
    rounds: BTreeMap<Node, Round>,
    budget: Budget,
}

#[derive(Default, Serialize, Deserialize)]
struct Round {
    /// Never empty.
    numbers: RangeSet,
    /// The revocations from this number on are yet to be sent in this round.
    next: usize,
    sent_at: Duration,
    /// Every other round goes by a third node, in case the link is broken too.
    count: usize,
}

#[derive(Serialize, Deserialize)]
struct Held {
    broadcast: ErrorBroadcast,
    shown_at: Option<Duration>,
    expiry: Duration,
    /// The nodes that are known to have the broadcast.
    holders: RangeSet,
    /// The broadcast is about a broken link, and came while few others were held.
    is_hurried: bool,
    /// A rank has reported the error again since it made way in the view. So it is announced anew when it
    /// lapses.
    is_still_needed: bool,
}

impl ErrorBroadcasts {
    /// The broadcasts for the view: those whose first turn it is, and some that have had it. Ahead of their
    /// turn come those about the communicators in which ranks are stalled, and those that a rank has reported
    /// again.
    pub fn shown(&self, reports: &[Report]) -> Vec<ErrorBroadcast> {
        let mut in_turn = self.held.range(self.first_shown..).map(|(&number, _)| number);
        let mut shown: Vec<_> = in_turn.by_ref().take(ERROR_BROADCASTS).collect();
        if shown.len() < self.held.len() {
            let first_waiting = in_turn.next().unwrap_or(usize::MAX);
            let has_made_way = |number: &usize| *number < self.first_shown;
            let stall_queries = reports.iter().flat_map(|report| &report.waits.stall_queries);
            let stalled: BTreeSet<_> = stall_queries.map(|stall_query| stall_query.comm).collect();
            let awaited = || stalled.iter().flat_map(|&comm| self.numbers_about(comm));
            let unseen = awaited().filter(|&number| number >= first_waiting);
            shown.extend(unseen.chain(awaited().filter(has_made_way)).take(AWAITED_ERROR_BROADCASTS));
            let reported = reports.iter().flat_map(|report| &report.errors);
            let reported = reported.filter_map(|broadcast| self.numbers.get(&broadcast.subject()).copied());
            shown.extend(reported.filter(has_made_way).take(AWAITED_ERROR_BROADCASTS));
            shown.extend(self.replays().take(ERROR_BROADCASTS));
            shown.sort_unstable();
            shown.dedup();
        }
        shown.iter().map(|number| self.held[number].broadcast.clone()).collect()
    }

    /// The numbers of the broadcasts that have made way in the view, from the first that is now shown again.
    fn replays(&self) -> impl Iterator<Item = usize> {
        self.held.range(self.first_replayed..self.first_shown).map(|(&number, _)| number)
    }

    fn numbers_about(&self, comm: CommKey) -> impl Iterator<Item = usize> {
        let later = self.numbers.range((comm, None, false)..);
        later.take_while(move |(subject, _)| subject.0 == comm).map(|(_, &number)| number)
    }

    /// The nodes that are still to be told of any error.
    pub fn creditors(&self) -> impl Iterator<Item = Node> {
        self.owed.keys().copied()
    }

    pub fn owes(&self, node: Node) -> bool {
        self.owed.contains_key(&node)
    }

    pub fn offers(&self, node: Node, clock: Duration) -> impl Iterator<Item = Offer> {
        let numbers = self.owed.get(&node).into_iter().flat_map(|owed| owed.below(usize::MAX));
        numbers.map(move |number| self.held[&number].offer(number, clock))
    }

    /// Sends revocations to the nodes that may hear this one though it does not hear them.
    pub fn tell_the_unheard(&mut self, context: &mut Context) {
        let Context { job, clock, detector, outbox, .. } = context;
        let period = Pace::towards_one_node(job).period;
        let is_due = |(node, round): &(&Node, &mut Round)| {
            detector.is_suspect(**node, *clock)
                && !detector.failure_log().dead.covers_range(job.on(**node))
                && (round.numbers.first_from(round.next).is_some() || *clock >= round.sent_at + period)
        };
        let mut due: Vec<_> = self.rounds.iter_mut().filter(is_due).collect();
        due.sort_by_key(|(_, round)| round.sent_at);
        for (&node, round) in due.into_iter().take_while(|_| self.budget.spend(*clock, UNANSWERED_RATE)) {
            if round.numbers.first_from(round.next).is_none() {
                (round.next, round.count) = (0, round.count + 1);
            }
            let rest = round.numbers.within(round.next..self.last_number + 1);
            let offers = fill(&mut rest.below(usize::MAX).map(|it| self.held[&it].offer(it, *clock)));
            (round.next, round.sent_at) = (offers.last().map_or(0, |last| last.number + 1), *clock);
            // A deaf node cannot tell which others run.
            let others = detector.living_nodes().without(&[node, job.node].into_iter().collect());
            let relay = others.below(job.nodes()).nth((job.node + round.count / 2) % others.len().max(1));
            outbox.send_by(relay.filter(|_| round.count % 2 == 1), node, None, Body::Revocations(offers));
        }
    }

    /// Takes the errors that the node's own ranks have found. Returns whether any is new.
    pub fn take_reported(&mut self, context: &Context) -> bool {
        let known = self.last_number;
        for broadcast in context.reports.iter().flat_map(|report| &report.errors) {
            self.add(context, context.job.node, (broadcast, ERROR_BROADCAST_LIFE));
        }
        self.last_number > known
    }

    /// Takes in offered errors. Returns the numbers of those that need not be offered again.
    pub fn take_offers(&mut self, context: &Context, from: Node, offers: &[Offer]) -> RangeSet {
        let is_taken = |offer: &&Offer| {
            let life = ERROR_BROADCAST_LIFE.min(Duration::from_millis(offer.life_ms.into()));
            self.add(context, from, (&offer.broadcast, life))
        };
        offers.iter().filter(is_taken).map(|offer| offer.number.min(u32::MAX as usize)).collect()
    }

    /// Holds a broadcast. Returns false if it must be offered again, for want of room.
    fn add(&mut self, context: &Context, from: Node, (broadcast, life): (&ErrorBroadcast, Duration)) -> bool {
        let (subject, expiry) = (broadcast.subject(), context.clock + life);
        if context.detector.failure_log().eviction_state.evicted.contains(broadcast.author) {
            return true;
        }
        if let Some(&number) = self.numbers.get(&subject) {
            let held = self.held.get_mut(&number).expect("it is held");
            if from == context.job.node {
                // A rank cannot tell a broadcast that has made way from one that has lapsed. To pass it on
                // anew would push out another.
                held.is_still_needed |= number < self.first_shown;
            } else if expiry >= held.expiry + ERROR_BROADCAST_LIFE / 2 {
                self.remove(number);
            }
        }
        if let Some(&number) = self.numbers.get(&subject) {
            let nodes = &self.held[&number].broadcast.nodes;
            let (is_as_wide, is_wider) = (broadcast.nodes.covers(nodes), !nodes.covers(&broadcast.nodes));
            let number = if is_wider { self.widen_one(context, number, &broadcast.nodes) } else { number };
            if is_as_wide {
                self.note_holder(from, &RangeSet::of(number));
            }
            return true;
        }
        if self.held.len() == KEPT_ERROR_BROADCASTS {
            return false;
        }
        let (broadcast, holders) = (broadcast.clone(), RangeSet::of(from));
        let is_hurried = broadcast.link.is_some() && self.held.len() < HURRIED_ERROR_BROADCASTS;
        self.insert(
            context,
            Held { broadcast, shown_at: None, expiry, holders, is_hurried, is_still_needed: false },
        );
        true
    }

    /// Holds a new broadcast, notes who is owed it, and returns its number.
    fn insert(&mut self, context: &Context, held: Held) -> usize {
        self.last_number += 1;
        self.numbers.insert(held.broadcast.subject(), self.last_number);
        for node in held.receivers(context) {
            self.owed.entry(node).or_default().add(&RangeSet::of(self.last_number));
        }
        for node in held.receivers_if_unheard(context) {
            self.rounds.entry(node).or_default().numbers.add(&RangeSet::of(self.last_number));
        }
        self.held.insert(self.last_number, held);
        self.last_number
    }

    fn remove(&mut self, number: usize) -> Held {
        let keeps_any = |numbers: &mut RangeSet| {
            if numbers.contains(number) {
                *numbers = numbers.without(&RangeSet::of(number));
            }
            !numbers.is_empty()
        };
        self.owed.retain(|_, owed| keeps_any(owed));
        self.rounds.retain(|_, round| keeps_any(&mut round.numbers));
        let held = self.held.remove(&number).expect("it is held");
        self.numbers.remove(&held.broadcast.subject());
        held
    }

    /// Notes that a node has the broadcasts with these numbers. Returns whether it was owed any.
    pub fn note_holder(&mut self, node: Node, numbers: &RangeSet) -> bool {
        for range in numbers.ranges() {
            for (_, held) in self.held.range_mut(range) {
                held.holders.add(&RangeSet::of(node));
            }
        }
        if let Some(mut round) = self.rounds.remove(&node) {
            round.numbers = round.numbers.without(numbers);
            self.rounds.extend((!round.numbers.is_empty()).then_some((node, round)));
        }
        let Some(owed) = self.owed.remove(&node) else { return false };
        let rest = owed.without(numbers);
        let was_owed = rest != owed;
        self.owed.extend((!rest.is_empty()).then_some((node, rest)));
        was_owed
    }

    /// Owes a node that is no neighbour the broadcasts that the whole job carries. Its link may be the last
    /// between the two sides of a cut.
    pub fn include(&mut self, context: &Context, node: Node) {
        let is_due =
            |held: &Held| held.broadcast.nodes.len() >= context.job.nodes() && !held.holders.contains(node);
        let due: RangeSet =
            self.held.iter().filter(|(_, held)| is_due(held)).map(|(&number, _)| number).collect();
        if !due.is_empty() {
            self.owed.entry(node).or_default().add(&due);
        }
    }

    /// Has the whole job carry the broadcasts that a node is owed, since it does not answer this one.
    pub fn widen(&mut self, context: &Context, node: Node) {
        let all = RangeSet::from(0..context.job.nodes());
        for number in self.owed.get(&node).cloned().unwrap_or_default().below(usize::MAX) {
            if !self.held[&number].broadcast.nodes.covers(&all) {
                self.widen_one(context, number, &all);
            }
        }
    }

    /// Adds `nodes` to a broadcast, and returns its new number. An answer to an offer of the old one says
    /// nothing of the wider one.
    fn widen_one(&mut self, context: &Context, number: usize, nodes: &RangeSet) -> usize {
        let mut held = self.remove(number);
        held.broadcast.nodes.add(nodes);
        self.insert(context, Held { holders: RangeSet::EMPTY, shown_at: None, ..held })
    }

    /// Works out anew who is owed what, if nodes have fallen silent or come back.
    pub fn follow_ring(&mut self, context: &Context) {
        if self.ring == *context.detector.ring() {
            return;
        }
        let mut owed = BTreeMap::<Node, Vec<usize>>::new();
        for (&number, held) in &self.held {
            for node in held.receivers(context) {
                owed.entry(node).or_default().push(number);
            }
        }
        self.owed = owed.into_iter().map(|(node, numbers)| (node, numbers.into_iter().collect())).collect();
        self.ring = context.detector.ring().clone();
    }

    pub fn tick(&mut self, context: &Context) {
        let was_full = self.held.len() == KEPT_ERROR_BROADCASTS;
        let expired = self.held.iter().filter(|(_, held)| context.clock >= held.expiry);
        for number in expired.map(|(&number, _)| number).collect::<Vec<_>>() {
            let Held { broadcast, is_still_needed, .. } = self.remove(number);
            if is_still_needed {
                self.add(context, context.job.node, (&broadcast, ERROR_BROADCAST_LIFE));
            }
        }
        let excess = self.held.range(self.first_shown..).count().saturating_sub(ERROR_BROADCASTS);
        let is_seen = |held: &Held| {
            held.shown_at.is_some_and(|then| context.clock >= then + SHORTEST_ERROR_BROADCAST_LIFE)
        };
        let seen = self.held.range(self.first_shown..).take(excess).take_while(|(_, held)| is_seen(held));
        self.first_shown = seen.last().map_or(self.first_shown, |(number, _)| number + 1);
        for (_, held) in self.held.range_mut(self.first_shown..).take(ERROR_BROADCASTS) {
            held.shown_at.get_or_insert(context.clock);
        }
        if context.clock >= self.replay_ends {
            let next = self.replays().nth(ERROR_BROADCASTS).unwrap_or(0);
            (self.first_replayed, self.replay_ends) = (next, context.clock + SHORTEST_ERROR_BROADCAST_LIFE);
        }
        if was_full {
            let is_spent = |number: &usize| self.owed.values().all(|owed| !owed.contains(*number));
            let spent = self.held.range(..self.first_shown).map(|(&number, _)| number).filter(is_spent);
            for number in spent.take(ERROR_BROADCASTS).collect::<Vec<_>>() {
                self.remove(number);
            }
            self.take_reported(context);
        }
    }
}

impl Held {
    fn offer(&self, number: usize, clock: Duration) -> Offer {
        let life_ms = self.expiry.saturating_sub(clock).as_millis() as u32;
        Offer { number, broadcast: self.broadcast.clone(), life_ms }
    }

    /// For a revocation: this node's neighbours among all the broadcast's nodes, unless they have it.
    fn receivers_if_unheard(&self, Context { job, .. }: &Context) -> Vec<Node> {
        if !self.broadcast.comm_error.revoked {
            return Vec::new();
        }
        let nodes: Vec<_> = self.broadcast.nodes.union(&RangeSet::of(job.node)).below(job.nodes()).collect();
        let neighbours = ring_neighbours(nodes.partition_point(|&node| node < job.node), nodes.len());
        neighbours.into_iter().map(|index| nodes[index]).filter(|&it| !self.holders.contains(it)).collect()
    }

    /// This node's neighbours among the broadcast's nodes that are heard, unless they have it.
    fn receivers(&self, context: &Context) -> Vec<Node> {
        let Context { job, detector, .. } = context;
        let heard = self.broadcast.nodes.intersection(detector.ring()).union(&RangeSet::of(job.node));
        let nodes: Vec<_> = heard.below(job.nodes()).collect();
        let (own, count) = (nodes.partition_point(|&node| node < job.node), nodes.len());
        let mut neighbours = ring_neighbours(own, count);
        if self.is_hurried && count > FAR_RECEIVERS {
            let stride = count.div_ceil(FAR_RECEIVERS);
            let near = (1..=stride / 2).flat_map(|step| [step, count - step]);
            let far = (stride..count).step_by(stride).filter(|_| job.own().contains(&self.broadcast.author));
            neighbours.extend(near.chain(far).map(|step| (own + step) % count));
            neighbours.sort_unstable();
            neighbours.dedup();
        }
        neighbours
            .into_iter()
            .map(|index| nodes[index])
            .filter(|&node| !self.holders.contains(node))
            .collect()
    }
}
