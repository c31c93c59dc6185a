//! What agents send each other. Any packet may be lost, repeated or overtaken, so each is safe to act on twice.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::JobMap;
use super::agreement::Message;
use super::error_broadcasts::Offer;
use super::fragments::{Outline, cut};
use super::gossip::{Ping, Pong};
use super::limits::{
    BUNDLE_BYTES, FINALIZING_PERIOD_PER_NODE, LONGEST_STALL_QUERY_PERIOD, MESSAGE_PERIOD_PER_NODE,
    PACKET_BYTES, Rate, SHORTEST_GOSSIP_BYTES, STALL_PERIOD,
};
use crate::control::{AgreementKey, FailureLog, StallQuery, decode};

#[derive(Debug, Serialize, Deserialize)]
pub struct Packet {
    pub route: Route,
    /// Merged before the body is read, so that the body never arrives ahead of what its author knew.
    pub failure_log: Option<FailureLog>,
    pub body: Body,
}

impl Packet {
    /// Whether the packet can wait for the next tick, at no loss. Stall queries are shown only then, and the
    /// start of a table of heartbeats is followed by its end.
    pub fn can_wait(&self, job: &JobMap) -> bool {
        let is_idle = match &self.body {
            Body::StallQueries(_) => true,
            Body::Pong(pong) => pong.has_sequel(job.nodes()),
            _ => false,
        };
        is_idle && self.failure_log.is_none() && !matches!(self.route, Route::To(_))
    }

    /// Whether the packet only asks for heartbeats, or brings them.
    pub fn is_routine(&self) -> bool {
        let has_no_news = match &self.body {
            Body::Ping(ping) => ping.is_routine(),
            Body::Pong(pong) => pong.is_routine(),
            _ => false,
        };
        has_no_news && self.failure_log.is_none() && matches!(self.route, Route::Direct)
    }
}

/// A packet may go round a broken link by way of one other node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Route {
    Direct,
    /// On its way to the relay, for this node.
    To(Node),
    /// On its way from the relay, written by this node.
    From(Node),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    Ping(Ping),
    Pong(Pong),
    StallQueries(Vec<StallQuery>),
    Agreement(AgreementKey, Message),
    /// The messages of several agreements.
    Bundle(Vec<(AgreementKey, Message)>),
    /// The parts of a [long packet](super::fragments).
    Fragment(Vec<u8>),
    Outline(Outline),
    /// For a node that the sender does not hear, so there is no answer.
    Revocations(Vec<Offer>),
    /// The sender has heard these processes [again](super::returns).
    Returned(RangeSet),
}

/// What one run of the agent sends, and when it wants the next.
#[derive(Default)]
pub struct Outbox {
    packets: Vec<(Node, Packet)>,
    /// By relay and receiver, the bundles that may yet take more messages.
    bundles: BTreeMap<(Option<Node>, Node), Bundle>,
    /// By receiver, the relay that this run's repeats try. They can then share packets.
    pub trial_relays: BTreeMap<Node, Option<Node>>,
    pub due: Option<Duration>,
}

#[derive(Default)]
struct Bundle {
    failure_log: Option<FailureLog>,
    messages: Vec<(AgreementKey, Message)>,
    bytes: usize,
}

impl Outbox {
    pub fn send(&mut self, to: Node, failure_log: Option<FailureLog>, body: Body) {
        self.send_by(None, to, failure_log, body);
    }

    pub fn send_by(&mut self, relay: Option<Node>, to: Node, failure_log: Option<FailureLog>, body: Body) {
        let (next_hop, route) = relay.map_or((to, Route::Direct), |relay| (relay, Route::To(to)));
        self.push(next_hop, Packet { route, failure_log, body });
    }

    /// Whether a message would probably fit in a packet that is leaving anyway.
    pub fn has_room(&self, relay: Option<Node>, to: Node, key: AgreementKey) -> bool {
        // Two messages about one agreement are often a repeat, which is meant to have a fate of its own.
        let is_alone = |bundle: &Bundle| matches!(bundle.messages[..], [(only, _)] if only == key);
        self.bundles.get(&(relay, to)).is_some_and(|bundle| bundle.bytes < BUNDLE_BYTES && !is_alone(bundle))
    }

    /// Sends a message together with those of other agreements. Returns whether that takes one more packet.
    pub fn bundle(
        &mut self,
        (relay, to): (Option<Node>, Node),
        failure_log: Option<&FailureLog>,
        (key, message): (AgreementKey, Message),
    ) -> bool {
        let bytes = size_of_encoded(&(key, &message));
        let fits = self.has_room(relay, to, key) && self.bundles[&(relay, to)].bytes + bytes <= PACKET_BYTES;
        if !fits {
            self.close_bundle(relay, to);
        }
        let bundle = self.bundles.entry((relay, to)).or_default();
        if failure_log.is_some() && bundle.failure_log.as_ref() != failure_log {
            bundle.failure_log = failure_log.cloned();
        }
        bundle.messages.push((key, message));
        bundle.bytes += bytes;
        !fits
    }

    fn close_bundle(&mut self, relay: Option<Node>, to: Node) {
        let Some(Bundle { failure_log, messages, .. }) = self.bundles.remove(&(relay, to)) else { return };
        let body = match <[_; 1]>::try_from(messages) {
            Ok([(key, message)]) => Body::Agreement(key, message),
            Err(messages) => Body::Bundle(messages),
        };
        self.send_by(relay, to, failure_log, body);
    }

    pub fn push(&mut self, to: Node, packet: Packet) {
        self.packets.push((to, packet));
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.due = Some(self.due.map_or(time, |due| due.min(time)));
    }

    pub fn take_for(&mut self, node: Node) -> impl Iterator<Item = Packet> {
        self.close_bundle(None, node);
        self.packets.extract_if(.., move |(to, _)| *to == node).map(|(_, packet)| packet)
    }

    pub fn encode(mut self) -> Vec<(Node, Vec<u8>)> {
        while let Some(&(relay, to)) = self.bundles.keys().next() {
            self.close_bundle(relay, to);
        }
        let mut datagrams = Vec::new();
        for (to, packet) in &self.packets {
            let is_gossip = matches!(packet.body, Body::Ping(_) | Body::Pong(_));
            for mut bytes in cut(packet) {
                if is_gossip && bytes.len() < SHORTEST_GOSSIP_BYTES {
                    bytes.resize(SHORTEST_GOSSIP_BYTES, 0);
                }
                datagrams.push((*to, bytes));
            }
        }
        datagrams
    }
}

/// A token bucket, kept as the time at which it will be full again.
#[derive(Default, Serialize, Deserialize)]
pub struct Budget(Duration);

impl Budget {
    /// Takes one packet's worth, if there is that much.
    pub fn spend(&mut self, clock: Duration, rate: Rate) -> bool {
        let is_allowed = clock >= self.allows_at(rate);
        if is_allowed {
            self.0 = self.0.max(clock) + Duration::from_secs(1) / rate.per_second;
        }
        is_allowed
    }

    /// Gives back so many packets' worth.
    pub fn refund(&mut self, packets: u32, rate: Rate) {
        self.0 = self.0.saturating_sub(Duration::from_secs(1) / rate.per_second * packets);
    }

    pub fn allows_at(&self, rate: Rate) -> Duration {
        self.0.saturating_sub(Duration::from_secs(1) / rate.per_second * (rate.burst - 1))
    }
}

/// How often something is sent to one node while ranks are stalled.
#[derive(Clone, Copy)]
pub struct Pace {
    /// The wait before the first is sent.
    pub delay: Duration,
    pub period: Duration,
}

impl Pace {
    /// The pace where each node hears from only a few.
    pub const AMONG_NEIGHBOURS: Self = Self { delay: Duration::ZERO, period: STALL_PERIOD };

    /// The pace where all the job's nodes may begin to wait for the same one at once, and so take turns.
    pub fn towards_one_node(job: &JobMap) -> Self {
        Self::in_turns(job, MESSAGE_PERIOD_PER_NODE).at_most(LONGEST_STALL_QUERY_PERIOD)
    }

    /// Like [`Self::towards_one_node`], where each node will need to ask only once.
    pub fn for_a_last_answer(job: &JobMap) -> Self {
        Self::in_turns(job, FINALIZING_PERIOD_PER_NODE)
    }

    fn at_most(self, period: Duration) -> Self {
        if self.period <= period {
            return self;
        }
        Self { delay: self.delay.mul_f64(period.div_duration_f64(self.period)), period }
    }

    fn in_turns(job: &JobMap, turn: Duration) -> Self {
        let period = STALL_PERIOD.max(turn * job.nodes() as u32);
        Self { delay: (period - STALL_PERIOD) * job.node as u32 / job.nodes() as u32, period }
    }
}

/// As many of the next items as fill one packet.
pub fn fill<T: Serialize>(items: &mut impl Iterator<Item = T>) -> Vec<T> {
    let (mut taken, mut bytes) = (Vec::with_capacity(items.size_hint().0.min(PACKET_BYTES)), 0);
    while bytes < PACKET_BYTES
        && let Some(item) = items.next()
    {
        bytes += size_of_encoded(&item);
        taken.push(item);
    }
    taken
}

pub fn size_of_encoded(item: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(item).expect("plain data has an encoding")
}

/// Spells out a packet, for a trace.
pub fn describe_packet(bytes: &[u8]) -> String {
    decode::<Packet>(bytes).map_or_else(|| format!("{bytes:x?}"), |packet| format!("{packet:?}"))
}
