//! The network in bad [`Weather`](super::Weather): every packet is on its own, and data and control share each queue.

use std::ops::Range;
use std::time::Duration;

use shoal_plan::Lane;

use super::network::Route;
use super::tcp::{Acknowledgement, CONNECT_SLACK, Flow, Transmission};
use super::world::{Happening, World};

/// Ethernet's, IP's and TCP's headers. UDP's, with Shoal's seal, come to about the same.
const PACKET_HEADER_BYTES: usize = 66;

const PAUSE_AFTER_DAMAGE: Duration = Duration::from_millis(100);

/// How long a new connection must work before parts of a frame count as progress, as in the production channel.
const PROBATION: Duration = Duration::from_millis(400);

/// A connection's flow, and what the network keeps for it.
pub struct Stream {
    /// Tells its packets from those of the route's earlier connections.
    id: u64,
    pub flow: Flow,
    /// When its latest packet reaches the switch. No later one gets there sooner.
    latest_at: Duration,
    /// When the agenda next looks at the flow's deadline.
    alarm_at: Option<Duration>,
    /// When its probation ends.
    trusted_at: Duration,
    /// Whether a packet has been lost at random since the last timeout.
    has_lost: bool,
}

/// What a packet of TCP is.
#[derive(Clone, Copy)]
pub enum Segment {
    Data(Transmission),
    Acknowledgement(Acknowledgement),
}

impl World {
    /// Hands a frame to the sender's kernel.
    pub fn write(&mut self, route: Route, bytes: usize, now: Duration) {
        if self.channel(route).stream.is_none() {
            let back = self.channels.get(&route.reversed()).and_then(|back| back.stream.as_ref());
            self.open(route, Flow::new(!back.is_some_and(|back| back.flow.is_established())));
        }
        self.stream(route).flow.write(bytes);
        self.note_stall(route);
        self.transmit(route, now);
    }

    /// Replaces a channel's connection, and sends again all that has not arrived.
    pub fn reconnect(&mut self, route: Route) {
        let (has_ended, channel) = (self.hosts[route.from].ended_at.is_some(), self.channel(route));
        if has_ended || (channel.wire.is_empty() && channel.unacknowledged.is_empty()) {
            channel.stream = None;
            return self.note_progress(route, false);
        }
        let mut flow = Flow::new(true);
        channel.wire.iter().for_each(|(_, frame)| flow.write(frame.bytes()));
        // A connection that damage ends is not replaced at once, or lasting damage would fill the link.
        let pause = if channel.is_damaged { PAUSE_AFTER_DAMAGE } else { Duration::ZERO };
        self.open(route, flow);
        let at = self.agenda.now() + pause;
        self.stream(route).alarm_at = Some(at);
        self.agenda.add(at, Happening::Deadline(route));
    }

    pub fn receive_segment(&mut self, route: Route, id: u64, segment: Segment) {
        let (now, is_refused) = (self.agenda.now(), self.hosts[route.to].ended_at.is_some());
        let channel = self.channel(route);
        let Some(stream) = channel.stream.as_mut().filter(|stream| stream.id == id) else { return };
        match segment {
            Segment::Data(_) if is_refused => {}
            Segment::Data(transmission) => {
                let (frames, answer) = stream.flow.receive(transmission);
                if self.carries(route.to, route.from) {
                    let at = self.leave(route.reversed(), 0, now);
                    let answer = Happening::Segment(route, id, Segment::Acknowledgement(answer));
                    self.send_packet(self.hosts[route.from].node, 0, at, answer);
                }
                for _ in 0..frames {
                    if self.damage_oldest(route).is_some() {
                        break;
                    }
                    self.deliver_oldest(route);
                }
            }
            Segment::Acknowledgement(answer) => {
                if !stream.flow.is_established() {
                    stream.trusted_at = now + PROBATION;
                }
                stream.flow.acknowledge(answer, now);
                let is_trusted = now >= stream.trusted_at || !channel.unacknowledged.is_empty();
                // A handshake is no progress, and nor are packets that only lead to another damaged frame.
                let is_progress = stream.flow.is_established() && is_trusted && !channel.is_damaged;
                let is_intact = !channel.is_damaged;
                self.transmit(route, now);
                let is_waiting = self.stream(route).flow.deadline.is_some();
                if is_progress || (is_intact && !is_waiting) {
                    self.note_transit(route);
                    self.note_progress(route, is_waiting);
                }
            }
        }
    }

    pub fn check_deadline(&mut self, route: Route) {
        let (now, has_ended) = (self.agenda.now(), self.hosts[route.from].ended_at.is_some());
        let has_work = self.channel(route).has_work();
        let Some(stream) = self.channels.get_mut(&route).and_then(|it| it.stream.as_mut()) else { return };
        if stream.alarm_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        if stream.flow.deadline.is_some_and(|deadline| deadline <= now) {
            if let Some(since) =
                stream.flow.silent_since.filter(|_| std::mem::take(&mut stream.has_lost) && has_work)
            {
                add_span(&mut self.hosts[route.from].timeouts, since..now);
            }
            if stream.flow.is_stuck(now) || (has_ended && !stream.flow.is_established()) {
                return self.reconnect(route);
            }
            stream.flow.time_out();
        }
        self.transmit(route, now);
        // What timed out may have been a needless copy of a packet that has been acknowledged.
        let channel = self.channel(route);
        if channel.wire.is_empty() && channel.stream.as_ref().is_some_and(|it| it.flow.deadline.is_none()) {
            self.note_progress(route, false);
        }
    }

    /// The wait for progress that now ends was the network's doing.
    fn note_transit(&mut self, route: Route) {
        let channel = self.channel(route);
        let Some(since) = channel.stalled_since.filter(|_| channel.has_work()) else { return };
        let now = self.agenda.now();
        let start = now - (self.running_time(route.from) - since);
        add_span(&mut self.hosts[route.from].transits, start..now);
    }

    fn open(&mut self, route: Route, flow: Flow) {
        self.streams_opened += 1;
        let (latest_at, trusted_at) = Default::default();
        let stream =
            Stream { id: self.streams_opened, flow, latest_at, alarm_at: None, trusted_at, has_lost: false };
        self.channel(route).stream = Some(Box::new(stream));
    }

    /// Sends a packet, which unless it is lost reaches the queue in front of `node` at `at`.
    pub fn send_packet(&mut self, node: usize, payload_bytes: usize, at: Duration, what: Happening) {
        self.packets.sent += 1;
        if self.rng.f64() < self.hardware.weather.as_ref().map_or(0.0, |weather| weather.loss) {
            self.packets.lost += 1;
            if let Happening::Segment(route, ..) = what {
                self.stream(route).has_lost = true;
            }
        } else {
            self.agenda.add(at, Happening::Queue(node, PACKET_HEADER_BYTES + payload_bytes, Box::new(what)));
        }
    }

    /// A packet joins the queue in front of a node, unless that is full.
    pub fn enqueue(&mut self, node: usize, bytes: usize, what: Happening) {
        let weather = self.hardware.weather.as_ref().expect("packets exist only in weather");
        let slot = Duration::from_secs_f64(weather.packets_per_second.recip()) * self.nodes[node].slowness;
        let (now, length) = (self.agenda.now(), self.time_on_link(node, bytes).max(slot));
        let link = &mut self.nodes[node].link;
        if link.backlog(now) > weather.queue {
            self.packets.overflowed += 1;
            if self.tracing
                && let Happening::Segment(route, ..) = what
            {
                self.trace(
                    route.from,
                    format_args!("loses a packet of {route:?} to the queue of node {node}"),
                );
            }
        } else {
            self.agenda.add(link.enter(now, length), what);
        }
    }

    /// When a packet that is ready now will have left its node and reached the switch.
    pub fn leave(
        &mut self,
        Route { from, to, lane }: Route,
        payload_bytes: usize,
        now: Duration,
    ) -> Duration {
        let node = self.hosts[from].node;
        let length = self.time_on_link(node, PACKET_HEADER_BYTES + payload_bytes);
        let lane = if payload_bytes == 0 { Lane::Small } else { lane };
        self.nodes[node].link.depart(lane, now, length) + self.latency(from, to)
    }

    fn transmit(&mut self, route: Route, now: Duration) {
        while let Some((transmission, bytes)) = self.stream(route).flow.transmit(now) {
            if self.carries(route.from, route.to) {
                let at = self.leave(route, bytes, now);
                let stream = self.stream(route);
                stream.latest_at = stream.latest_at.max(at);
                let (at, data) =
                    (stream.latest_at, Happening::Segment(route, stream.id, Segment::Data(transmission)));
                self.send_packet(self.hosts[route.to].node, bytes, at, data);
            }
        }
        let stream = self.stream(route);
        let slack = if stream.flow.is_established() { Duration::ZERO } else { CONNECT_SLACK };
        if let Some(deadline) = stream.flow.deadline
            && stream.alarm_at.is_none_or(|alarm_at| deadline + slack < alarm_at)
        {
            let at = deadline + slack.mul_f64(self.rng.f64());
            self.stream(route).alarm_at = Some(at);
            self.agenda.add(at, Happening::Deadline(route));
        }
    }

    fn stream(&mut self, route: Route) -> &mut Stream {
        self.channel(route).stream.as_mut().expect("the route has a connection")
    }
}

/// Adds to disjoint spans one that ends after them all.
fn add_span(spans: &mut Vec<Range<Duration>>, mut span: Range<Duration>) {
    while let Some(last) = spans.pop_if(|last| last.end >= span.start) {
        span.start = span.start.min(last.start);
    }
    spans.push(span);
}

/// What became of the packets between nodes. They are counted only in [`Weather`](super::Weather).
#[derive(Clone, Copy, Debug, Default)]
pub struct Packets {
    /// Of all kinds.
    pub sent: u64,
    /// At random.
    pub lost: u64,
    /// Dropped by a full queue.
    pub overflowed: u64,
}
