//! Carrying the [queries](StallQuery) of stalled ranks to the nodes that they are about.
//!
//! All that this node asks of another shares a few packets, about once a second, so a thousand stalled
//! communicators cost no more than a hundred. Nothing is acknowledged: a stall query is repeated for as long
//! as it holds, and forgotten soon after.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::Context;
use super::limits::{
    FIRST_STALL_QUERY_HURRY, KEPT_STALL_QUERIES, Rate, SHOWING_TURN, STALL_PERIOD, STALL_QUERIES,
    STALL_QUERY_GRACE, STALL_QUERY_PACKETS, STALL_QUERY_RATE, THRIFTY_NODES,
};
use super::packet::{Body, Budget, Pace, fill};
use crate::control::{StallQuery, Topic};

#[derive(Default, Serialize, Deserialize)]
pub struct StallQueries {
    /// What the node's ranks are asking, by the node that it is about. `None` when that must be worked out anew.
    #[serde(skip)]
    outgoing: Option<BTreeMap<Node, Vec<StallQuery>>>,
    /// The nodes that are being asked.
    asked: BTreeMap<Node, Asked>,
    /// The stall queries about this node's processes, each with the time of its expiry. If the view cannot
    /// hold all, they queue for it in this order.
    received: Vec<(StallQuery, Duration)>,
    /// When the queries that are shown go to the back of that queue.
    turn_ends: Duration,
    /// What the view shows of `received`. It changes only at ticks, since a change may wake all the node's
    /// ranks.
    shown: Vec<StallQuery>,
    budget: Budget,
}

#[derive(Serialize, Deserialize)]
struct Asked {
    due: Duration,
    /// When the node is due to be asked the second time, if this is the first.
    second_due: Option<Duration>,
    /// Where the next packet starts among the urgent stall queries, and among the rest, if one cannot hold
    /// all. Nodes that ask the same start at different places.
    next: [usize; 2],
    /// Every other packet goes by a relay, in case the link is broken.
    uses_relay: bool,
    /// The node has itself asked all the same questions since the last relayed packet was due, so the next is
    /// left out.
    knows_all: bool,
}

impl StallQueries {
    pub fn shown(&self) -> &[StallQuery] {
        &self.shown
    }

    pub fn note_new_reports(&mut self) {
        self.outgoing = None;
        for asked in self.asked.values_mut() {
            asked.knows_all = false;
        }
    }

    /// A node that asks about a collective asks its own members too. So it needs no relay to bring it the same question.
    pub fn note_what_is_known(&mut self, context: &Context, node: Node, theirs: &[StallQuery]) {
        if THRIFTY_NODES.contains(&context.job.nodes())
            && let Some(ours) = self.outgoing.as_ref().and_then(|outgoing| outgoing.get(&node))
            && let Some(asked) = self.asked.get_mut(&node)
        {
            asked.knows_all = ours.iter().all(|query| is_known(query, theirs));
        }
    }

    pub fn hear(&mut self, context: &Context, queries: &[StallQuery]) {
        for query in queries {
            let pace =
                if is_urgent(query) { Pace::AMONG_NEIGHBOURS } else { Pace::towards_one_node(context.job) };
            let expiry = context.clock + 2 * pace.period + STALL_QUERY_GRACE;
            if let Some(known) = self.received.iter_mut().find(|known| is_same_question(&known.0, query)) {
                absorb(&mut known.0, query, context.detector.failed());
                // A process that lacks the communicator can only answer its askers, and any of them may be cut off.
                known.0.askers.add(&query.askers);
                known.1 = expiry;
            } else if self.received.len() < STALL_QUERIES {
                self.received.push((query.clone(), expiry));
            } else {
                // Most queries are answered the first time that they are shown, or never. So a new one goes
                // first.
                self.received.truncate(KEPT_STALL_QUERIES - 1);
                self.received.insert(0, (query.clone(), expiry));
            }
        }
    }

    /// `agreements` are the queries that the agent makes itself.
    pub fn tick(&mut self, context: &mut Context, agreements: Vec<StallQuery>) {
        let outgoing = self.outgoing.take().unwrap_or_else(|| sort_by_node(context));
        self.received.retain(|&(_, expiry)| context.clock < expiry);
        self.hear(context, outgoing.get(&context.job.node).map_or(&[], Vec::as_slice));
        let (first, rest) = self.received.split_at(self.received.len().min(STALL_QUERIES));
        let urgent = rest.iter().filter(|(query, _)| is_urgent(query)).take(STALL_QUERIES);
        self.shown = first.iter().chain(urgent).map(|(query, _)| query.clone()).chain(agreements).collect();
        if !rest.is_empty() && context.clock >= self.turn_ends {
            self.received.rotate_left(STALL_QUERIES);
            self.turn_ends = context.clock + SHOWING_TURN;
        }
        self.send_what_is_due(context, &outgoing);
        self.outgoing = Some(outgoing);
    }

    fn send_what_is_due(&mut self, context: &mut Context, outgoing: &BTreeMap<Node, Vec<StallQuery>>) {
        let (job, clock) = (context.job, context.clock);
        self.asked.retain(|node, asked| clock < asked.due || outgoing.contains_key(node));
        let mut due = [Vec::new(), Vec::new()];
        for (&node, queries) in outgoing.iter().filter(|&(&node, _)| context.is_worth_asking(node)) {
            let finalizing = context.detector.finalizing(job, node);
            let has_urgent = queries.iter().any(is_urgent);
            let pace = if has_urgent {
                Pace::AMONG_NEIGHBOURS
            } else if queries.iter().any(|query| !query.about.intersection(&finalizing).is_empty()) {
                Pace::for_a_last_answer(job)
            } else if queries.iter().any(says_forgotten) {
                // The asker's next questions wait for this answer.
                Pace { delay: Duration::ZERO, ..Pace::towards_one_node(job) }
            } else {
                Pace::towards_one_node(job)
            };
            let first = || Asked {
                due: clock + pace.delay / FIRST_STALL_QUERY_HURRY,
                second_due: Some(clock + pace.delay + STALL_PERIOD),
                next: [job.node; 2],
                uses_relay: false,
                knows_all: false,
            };
            let asked = self.asked.entry(node).or_insert_with(first);
            asked.due = asked.due.min(clock + pace.period);
            if asked.due <= clock {
                due[usize::from(!has_urgent)].push((asked.due, node, pace.period));
            }
        }
        due.iter_mut().for_each(|kind| kind.sort_unstable());
        // Urgent queries get every other packet, so that no number of idle receives puts an error off.
        let in_turns =
            (0..outgoing.len()).flat_map(|place| due.iter().filter_map(move |kind| kind.get(place)));
        let per_second = STALL_QUERY_RATE.per_second.max(outgoing.len() as u32 / 2);
        let rate = Rate { per_second, burst: per_second };
        for &(_, node, period) in in_turns.take_while(|_| self.budget.spend(clock, rate)) {
            let (queries, asked) = (&outgoing[&node], self.asked.get_mut(&node).expect("it is due"));
            let detector = &mut context.detector;
            let pick_relay =
                || detector.known_relay(job, node).or_else(|| detector.next_relay(job, node, clock));
            let is_needless = asked.uses_relay && std::mem::take(&mut asked.knows_all);
            let relay = (asked.uses_relay && !is_needless).then(pick_relay).flatten();
            asked.due =
                asked.second_due.take().filter(|&due| due > clock + STALL_PERIOD).unwrap_or(clock + period);
            asked.uses_relay = !asked.uses_relay;
            if is_needless {
                continue;
            }
            for packet in asked.next_packets(queries) {
                context.outbox.send_by(relay, node, None, Body::StallQueries(packet));
            }
        }
    }
}

impl Asked {
    /// Urgent queries get every other place in the first packet, so that no number of idle receives puts an
    /// error off. Any more packets are for the rest alone, since ranks spread the urgent by the channels
    /// where there are many.
    fn next_packets(&mut self, queries: &[StallQuery]) -> Vec<Vec<StallQuery>> {
        let kinds: [Vec<_>; 2] =
            [true, false].map(|kind| queries.iter().filter(|it| is_urgent(it) == kind).collect());
        let places = (0..queries.len()).flat_map(|place| [(0, place), (1, place)]);
        let mut places = places.filter(|&(kind, place)| place < kinds[kind].len()).map(|(kind, _)| kind);
        let packets = (0..STALL_QUERY_PACKETS).map(|packet| {
            fill(&mut places.by_ref().filter(|&kind| packet == 0 || kind == 1).map(|kind| {
                self.next[kind] += 1;
                kinds[kind][self.next[kind] % kinds[kind].len()].clone()
            }))
        });
        packets.take_while(|packet| !packet.is_empty()).collect()
    }
}

/// Whether `query` is about a collective, and tells nothing to whoever asks `theirs`, being stalled in the same call.
pub fn is_known(query: &StallQuery, theirs: &[StallQuery]) -> bool {
    theirs.iter().any(|it| match (&it.topic, &query.topic) {
        (Topic::Collective(a), Topic::Collective(b)) => {
            it.comm == query.comm && a.signature == b.signature && a.age >= b.age
        }
        _ => false,
    })
}

/// Whether a collective's error may depend on this query. No node gets many of these: they go to neighbours,
/// or to who asked.
fn is_urgent(query: &StallQuery) -> bool {
    matches!(query.topic, Topic::Collective(_) | Topic::NoSuchComm { .. } | Topic::Stuck { .. })
        && !says_forgotten(query)
}

/// Whether the query only tells a member, which asked whether a communicator was made, that it has been
/// forgotten. Every node may say so to one.
fn says_forgotten(query: &StallQuery) -> bool {
    matches!(&query.topic, Topic::NoSuchComm { expecting: true, failed_creates } if failed_creates.is_empty())
}

/// The ranks' stall queries, cut up by the nodes that they are about, with each question put once.
fn sort_by_node(context: &Context) -> BTreeMap<Node, Vec<StallQuery>> {
    let merge_into = |all: &mut Vec<StallQuery>, query: &StallQuery| match all
        .iter_mut()
        .find(|known| is_same_question(known, query))
    {
        Some(known) => absorb(known, query, context.detector.failed()),
        None => all.push(query.clone()),
    };
    let mut distinct = Vec::new();
    for query in context.live_reports().flat_map(|(_, report)| &report.waits.stall_queries) {
        merge_into(&mut distinct, query);
    }
    let mut by_node = BTreeMap::new();
    for StallQuery { comm, topic, askers, about } in distinct {
        for node in context.job.nodes_of(&about) {
            let part = StallQuery {
                comm,
                topic: topic.clone(),
                askers: askers.clone(),
                about: about.within(context.job.on(node)),
            };
            merge_into(by_node.entry(node).or_default(), &part);
        }
    }
    by_node
}

fn is_same_question(a: &StallQuery, b: &StallQuery) -> bool {
    a.comm == b.comm
        && a.about == b.about
        && match (&a.topic, &b.topic) {
            (Topic::Collective(a), Topic::Collective(b)) => a.signature == b.signature,
            (a, b) => a == b,
        }
}

/// A collective needs only one asker on each node, since any answer closes the communicator for all. Messages need each.
fn absorb(known: &mut StallQuery, other: &StallQuery, failed: &RangeSet) {
    match (&known.topic, &other.topic) {
        (Topic::Collective(old), Topic::Collective(new)) => {
            if new.age > old.age || failed.covers(&known.askers) {
                *known = other.clone();
            }
        }
        _ => known.askers.add(&other.askers),
    }
}
