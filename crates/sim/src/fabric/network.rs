//! The way of a packet from one node to another: links, queues, losses and cuts.
//!
//! In bad [`Weather`](super::Weather) every packet is on its own, and data and control share each queue.

use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::Process;

use super::world::{Happening, NODE_LATENCY, World};

/// Ethernet's, IP's and TCP's headers. UDP's, with Shoal's seal, come to about the same.
const PACKET_HEADER_BYTES: usize = 66;

/// A packet with no more data than this passes the bulk lane's queue in its own node, as that of a sparse flow does under
/// `fq_codel`. Those of a handshake, and acknowledgements, are that short.
const SPARSE_BYTES: usize = 80;

/// The most data in a packet that passes a link with a size limit.
const LIMITED_BYTES: usize = 1400;

/// How long an unused path between two nodes stays open.
const PATH_LIFE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Route {
    pub from: Process,
    pub to: Process,
    pub lane: Lane,
}

impl Route {
    pub fn reversed(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

/// What became of the packets between nodes. They are counted only in [`Weather`](super::Weather).
#[derive(Clone, Copy, Debug, Default)]
pub struct Packets {
    /// Of all kinds.
    pub sent: u64,
    /// What those carried.
    pub bytes: u64,
    /// At random.
    pub lost: u64,
    /// Dropped by a full queue.
    pub overflowed: u64,
    /// How many connections have been begun, in any weather.
    pub connects: u64,
}

/// A node's link to the switch, as the times at which each of its queues will be empty.
#[derive(Default)]
pub struct Link {
    small_out: Duration,
    bulk_out: Duration,
    all_in: Duration,
}

impl Link {
    /// When a frame starts to leave. The small lane goes first, and pushes the bulk lane back.
    pub fn depart(&mut self, lane: Lane, ready: Duration, length: Duration) -> Duration {
        let start = ready.max(if lane == Lane::Small { self.small_out } else { self.bulk_out });
        self.bulk_out = self.bulk_out.max(start) + length;
        if lane == Lane::Small {
            self.small_out = start + length;
        }
        start
    }

    /// When a frame has come in whole. The switch knows no lanes.
    pub fn enter(&mut self, ready: Duration, length: Duration) -> Duration {
        self.all_in = self.all_in.max(ready) + length;
        self.all_in
    }

    /// How long it will take for all that is queued to come in.
    pub fn backlog(&self, now: Duration) -> Duration {
        self.all_in.saturating_sub(now)
    }
}

impl World {
    pub fn is_local(&self, a: Process, b: Process) -> bool {
        self.hosts[a].node == self.hosts[b].node
    }

    /// Sends a packet that nothing repeats. It may be lost or doubled, and `what` happens for each copy that arrives.
    pub fn post(
        &mut self,
        from: Process,
        to: Process,
        bytes: usize,
        at: Duration,
        what: impl Fn() -> Happening,
    ) {
        self.post_within(
            self.hardware.datagram_delay,
            Route { from, to, lane: Lane::Small },
            bytes,
            at,
            what,
        );
    }

    /// Like [`post`](Self::post), for a packet that is at most `lateness` late.
    pub fn post_within(
        &mut self,
        lateness: Duration,
        route: Route,
        bytes: usize,
        at: Duration,
        what: impl Fn() -> Happening,
    ) {
        let Route { from, to, .. } = route;
        let loss = self.hardware.datagram_loss;
        let copies = usize::from(self.rng.f64() >= loss) + usize::from(self.rng.f64() < loss);
        for _ in 0..copies * usize::from(self.reaches(from, to)) {
            if self.hardware.weather.is_some() && !self.is_local(from, to) {
                let at = self.leave(route, bytes, at) + self.latency(from, to);
                self.send_packet(self.hosts[to].node, bytes, at, what());
            } else {
                let at = at + self.latency(from, to) + lateness.mul_f64(self.rng.f64());
                self.agenda.add(at, what());
            }
        }
    }

    /// Sends a packet, which reaches the queue in front of `node` at `at`. False if it is lost on the way.
    pub fn send_packet(&mut self, node: usize, payload_bytes: usize, at: Duration, what: Happening) -> bool {
        if let Some(weather) = &self.hardware.weather {
            self.packets.sent += 1;
            self.packets.bytes += payload_bytes as u64;
            if self.rng.f64() < weather.loss {
                self.packets.lost += 1;
                return false;
            }
        }
        self.agenda.add(at, Happening::Queue(node, PACKET_HEADER_BYTES + payload_bytes, Box::new(what)));
        true
    }

    /// A packet joins the queue in front of a node, unless that is full.
    pub fn enqueue(&mut self, node: usize, bytes: usize, what: Happening) {
        let (now, mut length) = (self.agenda.now(), self.time_on_link(node, bytes));
        let node = &mut self.nodes[node];
        if let Some(weather) = &self.hardware.weather {
            if node.link.backlog(now) > weather.queue {
                self.packets.overflowed += 1;
                return;
            }
            length = length.max(Duration::from_secs_f64(weather.packets_per_second.recip()) * node.slowness);
        }
        self.agenda.add(node.link.enter(now, length), what);
    }

    /// When a packet that is ready now starts to leave its node.
    pub fn leave(
        &mut self,
        Route { from, lane, .. }: Route,
        payload_bytes: usize,
        now: Duration,
    ) -> Duration {
        let node = self.hosts[from].node;
        let length = self.time_on_link(node, PACKET_HEADER_BYTES + payload_bytes);
        let lane = if payload_bytes <= SPARSE_BYTES { Lane::Small } else { lane };
        self.nodes[node].link.depart(lane, now, length)
    }

    pub fn cut(&mut self, from_node: usize, to_node: usize) {
        *self.cuts.entry((from_node, to_node)).or_default() += 1;
    }

    pub fn heal(&mut self, from_node: usize, to_node: usize) {
        *self.cuts.get_mut(&(from_node, to_node)).expect("only a cut is healed") -= 1;
    }

    pub fn open_black_hole(&mut self, from_node: usize, to_node: usize) {
        *self.black_holes.entry((from_node, to_node)).or_default() += 1;
    }

    pub fn close_black_hole(&mut self, from_node: usize, to_node: usize) {
        *self.black_holes.get_mut(&(from_node, to_node)).expect("only an open one is closed") -= 1;
    }

    /// Begins or ends the loss of TCP's full packets from one node to another.
    pub fn set_size_limit(&mut self, from_node: usize, to_node: usize, is_limited: bool) {
        let limits = self.size_limits.entry((from_node, to_node)).or_default();
        *limits = if is_limited { *limits + 1 } else { *limits - 1 };
    }

    /// Whether a link loses a packet for its size.
    pub fn is_too_large(&self, Route { from, to, .. }: Route, payload_bytes: usize) -> bool {
        let link = (self.hosts[from].node, self.hosts[to].node);
        payload_bytes > LIMITED_BYTES && self.size_limits.get(&link).is_some_and(|&limits| limits > 0)
    }

    /// Whether packets get from the node of one process to that of another.
    pub fn reaches(&self, from: Process, to: Process) -> bool {
        let (from, to) = (self.hosts[from].node, self.hosts[to].node);
        let is_cut = self.cuts.get(&(from, to)).is_some_and(|&cuts| cuts > 0);
        let is_down = |node: usize| self.nodes[node].powered_off || self.nodes[node].is_stalled;
        !(is_cut || is_down(from) || is_down(to))
    }

    /// Whether those of TCP do.
    pub fn carries(&self, from: Process, to: Process) -> bool {
        let link = (self.hosts[from].node, self.hosts[to].node);
        self.reaches(from, to) && self.black_holes.get(&link).is_none_or(|&holes| holes == 0)
    }

    pub fn latency(&mut self, from: Process, to: Process) -> Duration {
        if self.is_local(from, to) {
            return NODE_LATENCY;
        }
        self.hardware.latency + self.hardware.jitter.mul_f64(self.rng.f64().powi(3)) + self.opening(from, to)
    }

    /// How long a packet waits for its path to open.
    fn opening(&mut self, from: Process, to: Process) -> Duration {
        let (now, most) = (self.agenda.now(), self.hardware.first_packet_delay);
        if most.is_zero() {
            return most;
        }
        let (opens_at, closes_at) =
            self.paths.entry((self.hosts[from].node, self.hosts[to].node)).or_default();
        if now >= *closes_at {
            *opens_at = now + most.mul_f64(self.rng.f64());
        }
        *closes_at = now + PATH_LIFE;
        opens_at.saturating_sub(now)
    }

    pub fn time_on_link(&self, node: usize, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.hardware.link_bytes_per_second)
            * self.nodes[node].slowness
    }
}
