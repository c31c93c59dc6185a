//! Channels and datagrams, and what cuts, resets, damage and deaths do to them.
//!
//! A channel keeps every frame until it has arrived. A reset or a damaged frame costs it a new connection. While
//! nothing gets through it waits, and after [`LINK_TIMEOUT`] it tells the sender so. The rings within a node are channels
//! that nothing can cut.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_engine::limits::{LINK_TIMEOUT, LINK_WARNING};
use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_engine::{CommId, Event, Process};
use shoal_plan::Lane;

use super::packets::Stream;
use super::world::{Damage, Happening, NODE_LATENCY, World};

/// The most that a healed channel waits for its next attempt.
const RETRY: Duration = Duration::from_secs(1);

/// How often a link that stays broken is reported.
const REMINDER: Duration = Duration::from_millis(500);

/// One-way trips from a reset until frames arrive again: the news, TCP's handshake, the greeting and the frame.
const REPAIR_TRIPS: u32 = 6;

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
    /// By its sender's running time.
    pub queued_at: Duration,
}

impl Frame {
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }

    fn receipt(&self) -> Receipt {
        (self.queued_at, CommId::from_bits(self.header.comm))
    }
}

/// When a frame was queued, and its group.
type Receipt = (Duration, CommId);

/// One direction of one lane between two processes.
#[derive(Default)]
pub struct Channel {
    /// Still in the sending process, which has to run to move them on.
    backlog: VecDeque<Frame>,
    /// On their way, with the times at which they left the process.
    pub wire: VecDeque<(Duration, Frame)>,
    /// The frames that have arrived, though their sender has not heard so.
    pub unacknowledged: Vec<Receipt>,
    /// Of the frames that have left the sender and that the receiver has not read.
    unread_bytes: usize,
    /// How many frames of the wire would have arrived but for a fault.
    held: usize,
    /// How many more can arrive without an acknowledgement. Zero until there is a connection.
    window: usize,
    /// Nothing arrives until then, since the connection is being replaced.
    resumes_at: Duration,
    /// Since when, by the sender's running time, it has waited for any progress.
    pub stalled_since: Option<Duration>,
    /// Whether the agenda will look at that.
    is_watched: bool,
    /// Whether its frames keep arriving damaged.
    pub is_damaged: bool,
    /// In weather, the packets that carry the wire's frames.
    pub stream: Option<Box<Stream>>,
}

impl Channel {
    fn lose_all_but(&mut self, frames: usize) {
        self.backlog.clear();
        self.unread_bytes -= self.wire.drain(frames..).map(|(_, frame)| frame.bytes()).sum::<usize>();
        (self.held, self.stalled_since) = (self.held.min(frames), None);
        self.unacknowledged.clear();
    }

    /// Whether it has frames other than soundings that the sender is not rid of.
    pub fn has_work(&self) -> bool {
        let receipts =
            self.unacknowledged.iter().copied().chain(self.wire.iter().map(|(_, frame)| frame.receipt()));
        receipts.chain(self.backlog.iter().map(Frame::receipt)).any(|(_, comm)| comm != CommId::SOUNDINGS)
    }

    /// The groups that have had undelivered frames since some time or before.
    fn comms_since(&self, time: Duration) -> Vec<CommId> {
        let frames = self.wire.iter().map(|(_, frame)| frame).chain(&self.backlog);
        let receipts = self.unacknowledged.iter().copied().chain(frames.map(Frame::receipt));
        let mut comms: Vec<_> = receipts.filter(|&(at, _)| at <= time).map(|(_, comm)| comm).collect();
        comms.sort_unstable();
        comms.dedup();
        comms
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

    pub fn send(&mut self, route: Route, header: Header, payload: Vec<u8>) {
        let queued_at = self.running_time(route.from);
        self.channel(route).backlog.push_back(Frame { header, payload, queued_at });
        self.flush(route);
        if self.hosts[route.to].ended_at.is_some() && !self.is_local(route.from, route.to) {
            self.note_stall(route);
        }
    }

    /// Moves queued frames onto the wire while there is room.
    pub fn flush(&mut self, route: Route) {
        let (room_bytes, now) = (self.hardware.connection_bytes, self.hosts[route.from].clock);
        while let channel = self.channel(route)
            && channel.unread_bytes < room_bytes
            && let Some(frame) = channel.backlog.pop_front()
        {
            let bytes = frame.bytes();
            channel.unread_bytes += bytes;
            channel.wire.push_back((now, frame));
            self.launch(route, bytes, now);
        }
        let is_backlogged = !self.channel(route).backlog.is_empty();
        let backlogged = &mut self.hosts[route.from].backlogged;
        _ = if is_backlogged { backlogged.insert(route) } else { backlogged.remove(&route) };
    }

    pub fn switch(&mut self, route: Route, bytes: usize) {
        let node = self.hosts[route.to].node;
        let length = self.time_on_link(node, bytes);
        let whole = self.nodes[node].link.enter(self.agenda.now(), length);
        self.agenda.add(whole, Happening::Arrival(route));
    }

    pub fn arrive(&mut self, route: Route) {
        if self.is_local(route.from, route.to) {
            return self.deliver_oldest(route);
        }
        let (forth, back) = (self.is_taken_in(route), self.carries(route.to, route.from));
        let (now, channel) = (self.agenda.now(), self.channel(route));
        if channel.wire.is_empty() {
            return;
        }
        if let resumes_at = channel.resumes_at
            && now < resumes_at
        {
            return self.agenda.add(resumes_at, Happening::Arrival(route));
        }
        if !forth || (!back && channel.window == 0) {
            return self.hold(route);
        }
        channel.window = if back { UNACKNOWLEDGED_FRAMES } else { channel.window - 1 };
        match self.damage_oldest(route) {
            None => {
                self.deliver_oldest(route);
                self.acknowledge(route);
            }
            Some(Damage::OneFrame) => self.agenda.add(now, Happening::Arrival(route)),
            Some(_) => self.hold(route),
        }
    }

    /// The receiver tells the sender what has arrived, if that can get through.
    pub fn acknowledge(&mut self, route: Route) {
        if self.channel(route).unacknowledged.is_empty() {
            return;
        }
        if self.is_taken_in(route) && self.carries(route.to, route.from) {
            let is_waiting = self.channel(route).held > 0;
            self.note_progress(route, is_waiting);
        } else {
            self.held.insert(route);
            self.note_stall(route);
        }
    }

    /// Whether packets get to the receiver, and it has not ended.
    pub fn is_taken_in(&self, route: Route) -> bool {
        self.carries(route.from, route.to) && self.hosts[route.to].ended_at.is_none()
    }

    /// If the oldest frame of the wire is damaged as it arrives, the receiver drops it and the connection.
    pub fn damage_oldest(&mut self, route: Route) -> Option<Damage> {
        let (to_node, damage) = (self.hosts[route.to].node, &mut self.hosts[route.from].damage);
        let damage = match damage.take_if(|damage| *damage == Damage::OneFrame).or(*damage) {
            Some(Damage::EveryFrameTo(node)) => (node == to_node).then_some(Damage::EveryFrame),
            damage => damage,
        };
        self.channel(route).is_damaged = damage == Some(Damage::EveryFrame);
        if damage.is_some() {
            self.break_connection(route);
        }
        damage
    }

    pub fn deliver_oldest(&mut self, route: Route) {
        let is_remote = !self.is_local(route.from, route.to);
        let channel = self.channel(route);
        let Some((_, frame)) = channel.wire.pop_front() else { return };
        if is_remote {
            channel.unacknowledged.push(frame.receipt());
        }
        // The ring of a process that has ended just fills up.
        if self.hosts[route.to].ended_at.is_none() {
            self.hosts[route.to].inboxes[usize::from(is_remote)].push_back((route, frame));
            self.nudge(route.to, self.agenda.now());
        }
    }

    /// The receiver has read a frame, which makes room for the sender.
    pub fn consume(&mut self, route: Route, frame: &Frame) {
        let channel = self.channel(route);
        channel.unread_bytes -= frame.bytes();
        if !channel.backlog.is_empty() {
            self.nudge(route.from, self.hosts[route.to].clock);
        }
    }

    /// The sender has heard from the receiver's kernel.
    pub fn note_progress(&mut self, route: Route, is_waiting: bool) {
        let channel = self.channel(route);
        channel.unacknowledged.clear();
        channel.stalled_since = None;
        if is_waiting {
            self.note_stall(route);
        }
    }

    /// The sender waits for progress from now on, unless it already did.
    pub fn note_stall(&mut self, route: Route) {
        let now = self.running_time(route.from);
        let channel = self.channel(route);
        channel.stalled_since.get_or_insert(now);
        if !std::mem::replace(&mut channel.is_watched, true) {
            self.agenda.add(self.agenda.now() + LINK_TIMEOUT, Happening::Watch(route));
        }
    }

    /// Real channels leave out the links that they know to be full. These do not, which can only add false alarms.
    pub fn stuck_peers(&self, process: Process) -> Vec<(Process, Duration)> {
        let routes = self.hosts[process].routes.iter().filter(|route| route.from == process);
        let stall = |route: &Route| {
            Some((route.to, self.running_time(process) - self.channels[route].stalled_since?))
        };
        routes.filter_map(stall).filter(|&(_, time)| time >= LINK_WARNING).collect()
    }

    /// Tells the sender if a channel has made no progress for too long, and plans the next look.
    pub fn watch(&mut self, route: Route) {
        let (now, sender) = (self.running_time(route.from), &self.hosts[route.from]);
        let (is_paused, has_ended) = (sender.paused_at.is_some(), sender.ended_at.is_some());
        let channel = self.channel(route);
        let Some(since) = channel.stalled_since.filter(|_| !has_ended) else {
            channel.is_watched = false;
            return;
        };
        let left = (since + LINK_TIMEOUT).saturating_sub(now);
        if left.is_zero() && !is_paused {
            let (comms, is_damaged) = (channel.comms_since(now - LINK_TIMEOUT), channel.is_damaged);
            self.tell(route.from, Event::Broken { peer: route.to, comms, is_damaged });
        }
        let delay = if left.is_zero() || is_paused { REMINDER } else { left };
        self.agenda.add(self.agenda.now() + delay, Happening::Watch(route));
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
        let loss = self.hardware.datagram_loss;
        let copies = usize::from(self.rng.f64() >= loss) + usize::from(self.rng.f64() < loss);
        for _ in 0..copies * usize::from(self.reaches(from, to)) {
            if self.hardware.weather.is_some() && !self.is_local(from, to) {
                let at = self.leave(Route { from, to, lane: Lane::Small }, bytes, at);
                self.send_packet(self.hosts[to].node, bytes, at, what());
            } else {
                let at = at + self.latency(from, to) + self.hardware.datagram_delay.mul_f64(self.rng.f64());
                self.agenda.add(at, what());
            }
        }
    }

    pub fn forget(&mut self, from: Process, to: Process) {
        let is_local = self.is_local(from, to);
        for route in routes(from, to) {
            let Some(channel) = self.channels.get_mut(&route) else { continue };
            // What is in a ring cannot be taken back.
            channel.lose_all_but(if is_local { channel.wire.len() } else { 0 });
            (channel.window, channel.stream) = (0, None);
            self.hosts[from].backlogged.remove(&route);
        }
    }

    /// Resets the connections between two processes of different nodes.
    pub fn reset(&mut self, a: Process, b: Process) {
        for route in routes(a, b).into_iter().chain(routes(b, a)) {
            if self.channels.contains_key(&route) {
                self.break_connection(route);
            }
        }
    }

    /// What a process sent before it ended still arrives. What waits for it to read waits for ever.
    pub fn close_channels(&mut self, ended: Process, at: Duration) {
        for route in std::mem::take(&mut self.hosts[ended].routes) {
            let (is_local, channel) = (self.is_local(route.from, route.to), self.channel(route));
            if route.from == ended {
                channel.lose_all_but(channel.wire.partition_point(|&(sent_at, _)| sent_at <= at));
            } else if !is_local && !channel.backlog.is_empty() {
                self.note_stall(route);
            }
        }
    }

    pub fn set_damage(&mut self, process: Process, damage: Option<Damage>) {
        self.hosts[process].damage = damage;
        if damage.is_none() {
            self.retry();
        }
    }

    pub fn cut(&mut self, from_node: usize, to_node: usize) {
        *self.cuts.entry((from_node, to_node)).or_default() += 1;
    }

    pub fn heal(&mut self, from_node: usize, to_node: usize) {
        *self.cuts.get_mut(&(from_node, to_node)).expect("only a cut is healed") -= 1;
        self.retry();
    }

    pub fn open_black_hole(&mut self, from_node: usize, to_node: usize) {
        *self.black_holes.entry((from_node, to_node)).or_default() += 1;
    }

    pub fn close_black_hole(&mut self, from_node: usize, to_node: usize) {
        *self.black_holes.get_mut(&(from_node, to_node)).expect("only an open one is closed") -= 1;
        self.retry();
    }

    /// Whether packets get from the node of one process to that of another.
    fn reaches(&self, from: Process, to: Process) -> bool {
        let (from, to) = (self.hosts[from].node, self.hosts[to].node);
        let is_cut = self.cuts.get(&(from, to)).is_some_and(|&cuts| cuts > 0);
        !(is_cut || self.nodes[from].powered_off || self.nodes[to].powered_off)
    }

    /// Whether those of TCP do.
    pub fn carries(&self, from: Process, to: Process) -> bool {
        let link = (self.hosts[from].node, self.hosts[to].node);
        self.reaches(from, to) && self.black_holes.get(&link).is_none_or(|&holes| holes == 0)
    }

    fn hold(&mut self, route: Route) {
        self.channel(route).held += 1;
        self.held.insert(route);
        self.note_stall(route);
    }

    /// Something has healed, so every channel that is held up soon tries again.
    fn retry(&mut self) {
        for route in std::mem::take(&mut self.held) {
            let at = self.agenda.now() + RETRY.mul_f64(self.rng.f64());
            self.agenda.add(at, Happening::Acknowledgement(route));
            for _ in 0..std::mem::take(&mut self.channel(route).held) {
                self.agenda.add(at, Happening::Arrival(route));
            }
        }
    }

    fn break_connection(&mut self, route: Route) {
        let resumes_at = self.agenda.now() + REPAIR_TRIPS * self.latency(route.from, route.to);
        let channel = self.channel(route);
        (channel.window, channel.resumes_at) = (0, resumes_at);
        if channel.stream.is_some() {
            self.reconnect(route);
        }
    }

    fn launch(&mut self, route: Route, bytes: usize, now: Duration) {
        let node = self.hosts[route.from].node;
        if self.is_local(route.from, route.to) {
            self.agenda.add(now + NODE_LATENCY, Happening::Arrival(route));
        } else if self.hardware.weather.is_some() {
            self.write(route, bytes, now);
        } else {
            let (latency, length) = (self.latency(route.from, route.to), self.time_on_link(node, bytes));
            let start = self.nodes[node].link.depart(route.lane, now, length);
            self.agenda.add(start + latency, Happening::Switch(route, bytes));
        }
    }

    pub fn channel(&mut self, route: Route) -> &mut Channel {
        self.channels.entry(route).or_insert_with(|| {
            [route.from, route.to].into_iter().for_each(|end| self.hosts[end].routes.push(route));
            Channel::default()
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
