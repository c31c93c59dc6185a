//! What agents send each other. Any packet may be lost, repeated or overtaken, so each is safe to act on twice.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::JobMap;
use super::agreement::Message;
use super::gossip::{Ping, Pong};
use super::limits::{
    FINALIZING_PERIOD_PER_NODE, LONGEST_INQUIRY_PERIOD, MESSAGE_PERIOD_PER_NODE, MOST_HURRY, PACKET_BYTES,
    PROBE_PERIOD_PER_LINK, Rate, STALL_PERIOD, TIMELY_PROBE_PERIOD,
};
use crate::control::{AgreementKey, Inquiry, Ledger, decode, encode};

#[derive(Debug, Serialize, Deserialize)]
pub struct Packet {
    pub route: Route,
    /// Merged before the body is read, so that the body never arrives ahead of what its author knew.
    pub ledger: Option<Ledger>,
    pub body: Body,
}

/// A packet may go round a broken link by way of one other node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Route {
    Direct,
    /// On its way to the relay, for this node.
    To(Node),
    /// On its way from the relay, by this node.
    From(Node),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    Ping(Ping),
    Pong(Pong),
    Inquiries(Vec<Inquiry>),
    Agreement(AgreementKey, Message),
}

/// What one turn sends, and when it wants the next.
#[derive(Default)]
pub struct Outbox {
    packets: Vec<(Node, Packet)>,
    pub due: Option<Duration>,
}

impl Outbox {
    pub fn send(&mut self, to: Node, ledger: Option<Ledger>, body: Body) {
        self.send_by(None, to, ledger, body);
    }

    pub fn send_by(&mut self, relay: Option<Node>, to: Node, ledger: Option<Ledger>, body: Body) {
        let (next_hop, route) = relay.map_or((to, Route::Direct), |relay| (relay, Route::To(to)));
        self.push(next_hop, Packet { route, ledger, body });
    }

    pub fn push(&mut self, to: Node, packet: Packet) {
        self.packets.push((to, packet));
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.due = Some(self.due.map_or(time, |due| due.min(time)));
    }

    pub fn take_for(&mut self, node: Node) -> impl Iterator<Item = Packet> {
        self.packets.extract_if(.., move |(to, _)| *to == node).map(|(_, packet)| packet)
    }

    pub fn encode(self) -> Vec<(Node, Vec<u8>)> {
        self.packets.iter().map(|(to, packet)| (*to, encode(packet))).collect()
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

    pub fn allows_at(&self, rate: Rate) -> Duration {
        self.0.saturating_sub(Duration::from_secs(1) / rate.per_second * (rate.burst - 1))
    }
}

/// How often something is sent to one node while ranks are stalled.
#[derive(Clone, Copy)]
pub struct Pace {
    /// Before the first time.
    pub delay: Duration,
    pub period: Duration,
}

impl Pace {
    /// Where each node hears from only a few.
    pub const AMONG_NEIGHBOURS: Self = Self { delay: Duration::ZERO, period: STALL_PERIOD };

    /// Where all the job's nodes may begin to wait for the same one at once, and so take turns.
    pub fn towards_one_node(job: &JobMap) -> Self {
        Self::in_turns(job, MESSAGE_PERIOD_PER_NODE).at_most(LONGEST_INQUIRY_PERIOD)
    }

    /// The same for probes, of which each node sends one on every rail.
    pub fn towards_one_node_on_all_rails(job: &JobMap) -> Self {
        Self::in_turns(job, MESSAGE_PERIOD_PER_NODE * job.rails as u32)
    }

    /// The same, where each will need to ask only once.
    pub fn for_a_last_answer(job: &JobMap) -> Self {
        Self::in_turns(job, FINALIZING_PERIOD_PER_NODE)
    }

    /// The pace of probes that finds a broken link in time.
    pub fn hurried(self) -> Self {
        self.at_most(TIMELY_PROBE_PERIOD.max(self.period / MOST_HURRY))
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

    /// Where every node probes about so many others.
    pub fn over_links(links: usize) -> Self {
        Self { delay: Duration::ZERO, period: STALL_PERIOD.max(PROBE_PERIOD_PER_LINK * links as u32) }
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
