//! Connections and datagrams, and what cuts, resets and deaths do to them.
//!
//! A connection behaves as TCP does: it keeps order, holds frames through a cut and delivers them after it,
//! and loses a suffix when it is reset. The rings within a node are connections that nothing can cut.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_engine::{Event, Process};
use shoal_plan::Lane;

use super::packets::Stream;
use super::world::{Happening, NODE_LATENCY, World};

/// The most that a healed connection waits for its next retransmission.
const RETRANSMISSION: Duration = Duration::from_millis(400);

/// How long an unused path between two nodes stays open.
const PATH_LIFE: Duration = Duration::from_secs(30);

/// The most frames that a connection carries while no acknowledgement comes back.
const UNACKNOWLEDGED_FRAMES: usize = 10;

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

pub struct Frame {
    pub header: Header,
    pub payload: Vec<u8>,
}

impl Frame {
    fn bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }
}

#[derive(Default)]
pub struct Connection {
    /// Still in the sending process, which has to run to move them on.
    backlog: VecDeque<Frame>,
    /// On their way, with the times at which they left the process.
    wire: VecDeque<(Duration, Frame)>,
    /// Of the frames that have left the sender and that the receiver has not read.
    unread_bytes: usize,
    /// How many frames of the wire would have arrived but for a cut.
    held: usize,
    /// How many more can arrive without an acknowledgement. Zero until it is established.
    window: usize,
    established: bool,
    /// In weather, the packets that carry the wire's frames.
    pub stream: Option<Box<Stream>>,
}

impl Connection {
    fn lose_all_but(&mut self, frames: usize) {
        self.backlog.clear();
        self.unread_bytes -= self.wire.drain(frames..).map(|(_, frame)| frame.bytes()).sum::<usize>();
    }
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

    pub fn send(&mut self, route: Route, frame: Frame) {
        self.connection(route).backlog.push_back(frame);
        self.flush(route);
    }

    /// Moves queued frames onto the wire while there is room.
    pub fn flush(&mut self, route: Route) {
        let (room_bytes, now) = (self.hardware.connection_bytes, self.hosts[route.from].clock);
        while let connection = self.connection(route)
            && connection.unread_bytes < room_bytes
            && let Some(frame) = connection.backlog.pop_front()
        {
            let bytes = frame.bytes();
            connection.unread_bytes += bytes;
            connection.wire.push_back((now, frame));
            self.launch(route, bytes, now);
        }
        let is_backlogged = !self.connection(route).backlog.is_empty();
        let backlogged = &mut self.hosts[route.from].backlogged;
        _ = if is_backlogged { backlogged.insert(route) } else { backlogged.remove(&route) };
    }

    pub fn switch(&mut self, route: Route, bytes: usize) {
        let length = self.time_on_link(self.hosts[route.to].node, bytes);
        let whole = self.nodes[self.hosts[route.to].node].link.enter(self.agenda.now(), length);
        self.agenda.add(whole, Happening::Arrival(route));
    }

    pub fn arrive(&mut self, route: Route) {
        let (forth, back) = (self.carries(route.from, route.to), self.carries(route.to, route.from));
        let connection = self.connection(route);
        if !forth || (!back && connection.window == 0) {
            connection.held += 1;
            self.held.insert(route);
            return;
        }
        connection.window = if back { UNACKNOWLEDGED_FRAMES } else { connection.window - 1 };
        self.deliver_oldest(route);
    }

    pub fn deliver_oldest(&mut self, route: Route) {
        let connection = self.connection(route);
        connection.established = true;
        if let Some((_, frame)) = connection.wire.pop_front() {
            self.deliver(route, frame);
        }
    }

    /// The receiver has read a frame, which makes room for the sender.
    pub fn consume(&mut self, route: Route, frame: &Frame) {
        let connection = self.connection(route);
        connection.unread_bytes -= frame.bytes();
        if !connection.backlog.is_empty() {
            self.nudge(route.from, self.hosts[route.to].clock);
        }
    }

    pub fn send_datagram(&mut self, from: Process, to: Process, bytes: &[u8]) {
        self.datagrams_sent += 1;
        self.hosts[to].datagrams += 1;
        let (sent_at, loss) = (self.hosts[from].clock, self.hardware.datagram_loss);
        let copies = usize::from(self.rng.f64() >= loss) + usize::from(self.rng.f64() < loss);
        for _ in 0..copies * usize::from(self.reaches(from, to)) {
            let datagram = Happening::Datagram { from, to, sent_at, bytes: bytes.to_vec() };
            if self.hardware.weather.is_some() && !self.is_local(from, to) {
                let at = self.leave(Route { from, to, lane: Lane::Small }, bytes.len(), sent_at);
                self.send_packet(self.hosts[to].node, bytes.len(), at, datagram);
            } else {
                let at =
                    sent_at + self.latency(from, to) + self.hardware.datagram_delay.mul_f64(self.rng.f64());
                self.agenda.add(at, datagram);
            }
        }
    }

    pub fn knock(&mut self, at: Process, peer: Process) {
        if let Some(ended_at) = self.hosts[peer].ended_at
            && self.carries(at, peer)
            && self.carries(peer, at)
        {
            let answered =
                self.hosts[at].clock.max(self.agenda.now()).max(ended_at) + 2 * self.latency(at, peer);
            self.agenda.add(answered, Happening::Gone { at, peer });
        }
    }

    pub fn report_end(&mut self, at: Process, peer: Process) {
        // All that the dead process got out comes before the news of its death.
        for route in routes(peer, at) {
            while let Some(connection) = self.connections.get_mut(&route)
                && let Some((_, frame)) = connection.wire.pop_front()
            {
                self.deliver(route, frame);
            }
        }
        self.tell(at, Event::Gone(peer));
    }

    pub fn forget(&mut self, from: Process, to: Process) {
        for route in routes(from, to) {
            self.connections.entry(route).and_modify(|connection| connection.backlog.clear());
            self.hosts[from].backlogged.remove(&route);
        }
        if !self.is_local(from, to) && self.tear_down(from, to) && self.carries(from, to) {
            self.announce_break(to, from);
        }
    }

    /// Resets the connections between two processes of different nodes.
    pub fn reset(&mut self, a: Process, b: Process) {
        if self.tear_down(a, b) {
            self.announce_break(a, b);
            self.announce_break(b, a);
        }
    }

    /// What a process sent before it ended still arrives, and then its peers see the connections close.
    pub fn close_connections(&mut self, ended: Process, at: Duration) {
        let mut peers = Vec::new();
        self.hosts[ended].routes.sort_unstable();
        for route in &self.hosts[ended].routes {
            let connection = self.connections.get_mut(route).expect("a listed route has a connection");
            if route.from == ended {
                connection.lose_all_but(connection.wire.partition_point(|&(sent_at, _)| sent_at <= at));
            }
            if connection.established && (route.from == ended || route.to == ended) {
                peers.push(route.from + route.to - ended);
            }
        }
        peers.retain(|&peer| !self.is_local(peer, ended));
        peers.into_iter().for_each(|peer| self.refuse(peer, ended));
    }

    pub fn cut(&mut self, from_node: usize, to_node: usize) {
        *self.cuts.entry((from_node, to_node)).or_default() += 1;
    }

    pub fn heal(&mut self, from_node: usize, to_node: usize) {
        *self.cuts.get_mut(&(from_node, to_node)).expect("only a cut is healed") -= 1;
        self.retransmit();
    }

    pub fn open_black_hole(&mut self, from_node: usize, to_node: usize) {
        *self.black_holes.entry((from_node, to_node)).or_default() += 1;
    }

    pub fn close_black_hole(&mut self, from_node: usize, to_node: usize) {
        *self.black_holes.get_mut(&(from_node, to_node)).expect("only an open one is closed") -= 1;
        self.retransmit();
    }

    fn retransmit(&mut self) {
        for route in std::mem::take(&mut self.held) {
            let at = self.agenda.now() + RETRANSMISSION.mul_f64(self.rng.f64());
            (0..std::mem::take(&mut self.connection(route).held))
                .for_each(|_| self.agenda.add(at, Happening::Arrival(route)));
        }
    }

    /// Whether packets get from the node of one process to that of another.
    pub fn reaches(&self, from: Process, to: Process) -> bool {
        let (from, to) = (self.hosts[from].node, self.hosts[to].node);
        let is_cut = self.cuts.get(&(from, to)).is_some_and(|&cuts| cuts > 0);
        !(is_cut || self.nodes[from].powered_off || self.nodes[to].powered_off)
    }

    /// Whether those of TCP do.
    pub fn carries(&self, from: Process, to: Process) -> bool {
        let link = (self.hosts[from].node, self.hosts[to].node);
        self.reaches(from, to) && self.black_holes.get(&link).is_none_or(|&holes| holes == 0)
    }

    fn launch(&mut self, route: Route, bytes: usize, now: Duration) {
        if self.hardware.weather.is_some() && !self.is_local(route.from, route.to) {
            return self.write(route, bytes, now);
        }
        let latency = self.latency(route.from, route.to);
        if self.is_local(route.from, route.to) {
            self.agenda.add(now + latency, Happening::Arrival(route));
        } else {
            let length = self.time_on_link(self.hosts[route.from].node, bytes);
            let start = self.nodes[self.hosts[route.from].node].link.depart(route.lane, now, length);
            self.agenda.add(start + latency, Happening::Switch(route, bytes));
        }
    }

    fn deliver(&mut self, route: Route, mut frame: Frame) {
        let is_remote = !self.is_local(route.from, route.to);
        if self.hosts[route.to].ended_at.is_some() {
            // A closed port refuses the frame. A ring just fills up.
            if is_remote {
                self.consume(route, &frame);
                self.refuse(route.from, route.to);
            }
            return;
        }
        if is_remote && std::mem::take(&mut self.hosts[route.from].garbles) {
            let bit = self.rng.usize(..8 * frame.bytes());
            let Some(byte) = frame.payload.get_mut(bit / 8) else {
                // The header is hit. A fabric notices that itself, and gives up on the stream.
                self.consume(route, &frame);
                return self.reset(route.from, route.to);
            };
            *byte ^= 1 << (bit % 8);
        }
        self.hosts[route.to].inboxes[usize::from(is_remote)].push_back((route, frame));
        self.nudge(route.to, self.agenda.now());
    }

    /// Loses all that is on its way between two processes. False if there was no connection.
    fn tear_down(&mut self, a: Process, b: Process) -> bool {
        let mut existed = false;
        for route in routes(a, b).into_iter().chain(routes(b, a)) {
            let Some(connection) = self.connections.get_mut(&route) else { continue };
            existed |= std::mem::take(&mut connection.established) || !connection.wire.is_empty();
            (connection.window, connection.stream) = (0, None);
            connection.lose_all_but(0);
            self.hosts[route.from].backlogged.remove(&route);
        }
        existed
    }

    /// A connection to a process that has ended breaks, and the fabric knocks to find out why.
    fn refuse(&mut self, at: Process, ended: Process) {
        if self.carries(ended, at) {
            self.announce_break(at, ended);
            self.knock(at, ended);
        }
    }

    fn announce_break(&mut self, at: Process, peer: Process) {
        let noticed = self.agenda.now() + self.latency(peer, at);
        self.agenda.add(noticed, Happening::Broken { at, peer });
    }

    pub fn connection(&mut self, route: Route) -> &mut Connection {
        self.connections.entry(route).or_insert_with(|| {
            [route.from, route.to].into_iter().for_each(|end| self.hosts[end].routes.push(route));
            Connection::default()
        })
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

fn routes(from: Process, to: Process) -> [Route; 2] {
    [Lane::Small, Lane::Bulk].map(|lane| Route { from, to, lane })
}
