//! The network in bad [`Weather`](super::Weather): every packet is on its own, and data and control share each queue.

use std::time::Duration;

use shoal_plan::Lane;

use super::network::Route;
use super::tcp::{Acknowledgement, Flow, Transmission};
use super::world::{Happening, World};

/// Ethernet's, IP's and TCP's headers. UDP's, with Shoal's seal, come to about the same.
const PACKET_HEADER_BYTES: usize = 66;

/// A connection's flow, and what the network keeps for it.
pub struct Stream {
    /// Tells its packets from those of the route's earlier connections.
    id: u64,
    pub flow: Flow,
    /// When its latest packet reaches the switch. No later one gets there sooner.
    latest_at: Duration,
    /// When the agenda next looks at the flow's deadline.
    alarm_at: Option<Duration>,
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
        if self.connection(route).stream.is_none() {
            let back = self.connections.get(&route.reversed()).and_then(|back| back.stream.as_ref());
            let flow = Flow::new(!back.is_some_and(|back| back.flow.is_established()));
            self.streams_opened += 1;
            let stream = Stream { id: self.streams_opened, flow, latest_at: now, alarm_at: None };
            self.connection(route).stream = Some(Box::new(stream));
        }
        self.stream(route).flow.write(bytes);
        self.transmit(route, now);
    }

    pub fn receive_segment(&mut self, route: Route, id: u64, segment: Segment) {
        let now = self.agenda.now();
        let Some(stream) = self.connection(route).stream.as_mut().filter(|stream| stream.id == id) else {
            return;
        };
        match segment {
            Segment::Data(transmission) => {
                let (frames, answer) = stream.flow.receive(transmission);
                if self.carries(route.to, route.from) {
                    let at = self.leave(route.reversed(), 0, now);
                    let answer = Happening::Segment(route, id, Segment::Acknowledgement(answer));
                    self.send_packet(self.hosts[route.from].node, 0, at, answer);
                }
                (0..frames).for_each(|_| self.deliver_oldest(route));
            }
            Segment::Acknowledgement(answer) => {
                stream.flow.acknowledge(answer, now);
                self.transmit(route, now);
            }
        }
    }

    pub fn check_deadline(&mut self, route: Route) {
        let now = self.agenda.now();
        let Some(stream) = &mut self.connection(route).stream else { return };
        if stream.alarm_at.take_if(|at| *at <= now).is_some() {
            if stream.flow.deadline.is_some_and(|deadline| deadline <= now) {
                stream.flow.time_out();
            }
            self.transmit(route, now);
        }
    }

    /// Sends a packet, which unless it is lost reaches the queue in front of `node` at `at`.
    pub fn send_packet(&mut self, node: usize, payload_bytes: usize, at: Duration, what: Happening) {
        self.packets.sent += 1;
        if self.rng.f64() < self.hardware.weather.as_ref().map_or(0.0, |weather| weather.loss) {
            self.packets.lost += 1;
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
        if let Some(deadline) = stream.flow.deadline
            && stream.alarm_at.is_none_or(|alarm_at| deadline < alarm_at)
        {
            stream.alarm_at = Some(deadline);
            self.agenda.add(deadline, Happening::Deadline(route));
        }
    }

    fn stream(&mut self, route: Route) -> &mut Stream {
        self.connection(route).stream.as_mut().expect("the route has a connection")
    }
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
