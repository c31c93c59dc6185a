//! What the agent does for ranks whose waits have stalled: it carries their inquiries, and probes their links.
//!
//! Both share one budget, so a thousand stalled communicators cost no more packets than one. Neither judges whether a
//! process lives, which is for [membership](super::membership).
//!
//! A channel finds a broken link only once there is something to send across it. If the rank that would send is still
//! computing, nothing is. So while any rank is late for a collective, each link among its nodes is probed.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::Context;
use super::limits::{
    FEW_NODES, INQUIRIES, INQUIRY_LIFE, MESSAGE_PERIOD_PER_NODE, PROBE_PERIOD_PER_NODE, PROBE_RETRY,
    PROBE_TIMEOUT, PROBE_TRIES, STALL_PERIOD, STALL_RATE,
};
use super::packet::{Body, Budget, fill};
use crate::control::{Inquiry, Topic};
use crate::range_set::RangeSet;

#[derive(Default, Serialize, Deserialize)]
pub struct Stalls {
    /// The inquiries about this node's processes, each with the time of its expiry.
    received: Vec<(Inquiry, Duration)>,
    /// What the view shows of them. It changes only at ticks, since every change wakes all the node's ranks.
    shown: Vec<Inquiry>,
    /// The nodes that are being asked: when each is next due, and where among its inquiries the next packet starts.
    asked: BTreeMap<Node, (Duration, usize)>,
    links: BTreeMap<Node, Link>,
    broken_links: RangeSet,
    budget: Budget,
}

#[derive(Default, Serialize, Deserialize)]
struct Link {
    /// When the next probe is due if the last was answered.
    due: Duration,
    /// The probes since the last answer: how many, the time of the first, and that of the latest.
    unanswered: Option<(u32, Duration, Duration)>,
}

enum Errand {
    Ask(Node),
    Probe(Node),
}

impl Stalls {
    pub fn inquiries(&self) -> &[Inquiry] {
        &self.shown
    }

    pub fn broken_links(&self) -> &RangeSet {
        &self.broken_links
    }

    pub fn probe_answered(&mut self, node: Node) {
        if let Some(link) = self.links.get_mut(&node) {
            link.unanswered = None;
        }
    }

    pub fn hear(&mut self, context: &Context, inquiries: impl IntoIterator<Item = Inquiry>) {
        let expiry = context.clock + INQUIRY_LIFE;
        for inquiry in inquiries {
            if let Some(known) = self.received.iter_mut().find(|known| is_same_question(&known.0, &inquiry)) {
                absorb(&mut known.0, &inquiry, context.membership.failed());
                known.1 = expiry;
            } else if self.received.len() < INQUIRIES {
                self.received.push((inquiry, expiry));
            }
        }
    }

    /// Sends what is due, longest overdue first. Returns the nodes to probe.
    pub fn tick(&mut self, context: &mut Context, agreements: Vec<Inquiry>) -> Vec<Node> {
        let mut outgoing = sort_by_node(context);
        self.received.retain(|&(_, expiry)| context.clock < expiry);
        self.hear(context, outgoing.remove(&context.job.node).unwrap_or_default());
        self.shown = self.received.iter().map(|(inquiry, _)| inquiry.clone()).chain(agreements).collect();

        let is_heard = |node: &Node| !context.membership.is_suspect(*node, context.clock);
        outgoing.retain(|node, _| is_heard(node));
        let mut wanted_links = wanted_links(context);
        wanted_links.retain(|node, _| is_heard(node));
        self.asked.retain(|node, (due, _)| outgoing.contains_key(node) || context.clock < *due);
        self.links.retain(|node, link| {
            let is_wanted = wanted_links.contains_key(node);
            link.unanswered.take_if(|_| !is_wanted);
            is_wanted || context.clock < link.due
        });
        self.broken_links =
            self.links.iter().filter(|(_, link)| link.is_broken(context)).map(|it| *it.0).collect();

        let mut errands = Vec::new();
        for (&node, inquiries) in &outgoing {
            let due = self
                .asked
                .entry(node)
                .or_insert((first_due(context, ask_period(context, inquiries)), context.job.node))
                .0;
            errands.push((due, Errand::Ask(node)));
        }
        for (&node, &period) in &wanted_links {
            let first =
                if period == message_period(context) { first_due(context, period) } else { context.clock };
            let link = self.links.entry(node).or_insert(Link { due: first, unanswered: None });
            // A link that has not answered goes first, since the error is due within a fixed time of its breaking.
            match link.unanswered {
                Some((_, _, latest)) if context.clock < latest + PROBE_RETRY => {}
                Some(_) => errands.push((Duration::ZERO, Errand::Probe(node))),
                None => errands.push((link.due, Errand::Probe(node))),
            }
        }
        errands.retain(|&(due, _)| due <= context.clock);
        errands.sort_by_key(|&(due, _)| due);

        let (clock, mut probes) = (context.clock, Vec::new());
        for (_, errand) in errands.into_iter().take_while(|_| self.budget.spend(clock, STALL_RATE)) {
            match errand {
                Errand::Ask(node) => {
                    let (inquiries, sent) = (&outgoing[&node], self.asked[&node].1);
                    let in_turn = inquiries.iter().cycle().skip(sent % inquiries.len()).take(inquiries.len());
                    let packet = fill(&mut in_turn.cloned());
                    self.asked.insert(node, (clock + ask_period(context, inquiries), sent + packet.len()));
                    context.outbox.send(node, None, Body::Inquiries(packet));
                }
                Errand::Probe(node) => {
                    let link = self.links.entry(node).or_default();
                    let (tries, since, _) = link.unanswered.unwrap_or((0, clock, clock));
                    *link = Link {
                        due: clock + wanted_links[&node],
                        unanswered: Some((tries + 1, since, clock)),
                    };
                    probes.push(node);
                }
            }
        }
        probes
    }
}

impl Link {
    fn is_broken(&self, context: &Context) -> bool {
        self.unanswered
            .is_some_and(|(tries, since, _)| tries >= PROBE_TRIES && context.clock >= since + PROBE_TIMEOUT)
    }
}

/// The ranks' inquiries, cut up by the nodes that they are about, with each question put once.
fn sort_by_node(context: &Context) -> BTreeMap<Node, Vec<Inquiry>> {
    let merge_into = |all: &mut Vec<Inquiry>, inquiry: &Inquiry| match all
        .iter_mut()
        .find(|known| is_same_question(known, inquiry))
    {
        Some(known) => absorb(known, inquiry, context.membership.failed()),
        None => all.push(inquiry.clone()),
    };
    let mut distinct = Vec::new();
    for inquiry in context.live_reports().flat_map(|(_, report)| &report.waits.inquiries) {
        merge_into(&mut distinct, inquiry);
    }
    let mut by_node = BTreeMap::new();
    for inquiry in &distinct {
        for node in context.job.nodes_of(&inquiry.about.without(context.membership.failed())) {
            let (about, askers) = (inquiry.about.within(context.job.on(node)), inquiry.askers.clone());
            merge_into(
                by_node.entry(node).or_default(),
                &Inquiry { about, askers, comm: inquiry.comm, topic: inquiry.topic.clone() },
            );
        }
    }
    by_node
}

fn is_same_question(a: &Inquiry, b: &Inquiry) -> bool {
    let is_same_topic = match (&a.topic, &b.topic) {
        (Topic::Collective(a), Topic::Collective(b)) => a.signature == b.signature,
        (a, b) => a == b,
    };
    a.comm == b.comm && is_same_topic && a.about == b.about
}

/// A collective needs only one asker, since any answer closes the communicator for all. Messages need each.
fn absorb(known: &mut Inquiry, other: &Inquiry, failed: &RangeSet) {
    match (&known.topic, &other.topic) {
        (Topic::Collective(old), Topic::Collective(new)) => {
            if new.age > old.age || failed.covers(&known.askers) {
                *known = other.clone();
            }
        }
        _ => known.askers.add(&other.askers),
    }
}

/// The links to probe, each with the time between its probes.
fn wanted_links(context: &Context) -> BTreeMap<Node, Duration> {
    let Context { job, membership, .. } = context;
    let (mut in_collectives, mut for_messages) = (RangeSet::default(), RangeSet::default());
    for (_, report) in context.live_reports().filter(|_| job.timeouts) {
        in_collectives.add(&report.waits.collective_nodes);
        for_messages.add(&report.waits.message_nodes);
    }
    let mut links: BTreeMap<_, _> =
        for_messages.below(job.nodes()).map(|node| (node, message_period(context))).collect();
    if in_collectives.below(job.nodes()).any(|node| membership.has_late_rank(node)) {
        let period = STALL_PERIOD.max(PROBE_PERIOD_PER_NODE * in_collectives.len().min(job.nodes()) as u32);
        // Among many nodes, each link is probed only by the end that has the other less than half the ring ahead of it.
        let is_few = in_collectives.len() <= FEW_NODES;
        let is_ours =
            |node: &Node| is_few || 2 * ((node + job.nodes() - job.node) % job.nodes()) <= job.nodes();
        links.extend(in_collectives.below(job.nodes()).filter(is_ours).map(|node| (node, period)));
    }
    links.retain(|&node, _| node != job.node && membership.living_nodes().contains(node));
    links
}

fn message_period(context: &Context) -> Duration {
    STALL_PERIOD.max(MESSAGE_PERIOD_PER_NODE * context.job.nodes() as u32)
}

fn ask_period(context: &Context, inquiries: &[Inquiry]) -> Duration {
    let has_collective = inquiries.iter().any(|inquiry| matches!(inquiry.topic, Topic::Collective(_)));
    if has_collective { STALL_PERIOD } else { message_period(context) }
}

/// Nodes that all begin to wait for the same one at once spread their first packets over the period.
fn first_due(context: &Context, period: Duration) -> Duration {
    context.clock + (period - STALL_PERIOD) * context.job.node as u32 / context.job.nodes() as u32
}
