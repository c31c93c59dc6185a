//! A node's link to the switch. A packet passes four stations, and waits at each for those before it:
//!
//! ```text
//! sender     queue by lane -> interface -> flight
//! receiver                                   -> the switch's port -> interface
//! ```

use std::collections::VecDeque;
use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::Process;

use super::hardware::{FREE, FREED_PACKETS, SEGMENT_BYTES};
use super::port::Arrival;
use super::{Hardware, Network};

/// The headers of Ethernet, IP and TCP.
const FRAMING_BYTES: usize = 66;

/// A piece of a frame, or TCP's acknowledgement of one, which has no bytes. Only the last piece has anything to deliver.
pub struct Packet {
    pub from: Process,
    pub to: Process,
    pub lane: Lane,
    pub bytes: usize,
    pub is_first: bool,
    pub arrival: Option<Arrival>,
}

impl Packet {
    /// On the small lane, the next frame the other way mostly carries it.
    pub fn acknowledgement(&self) -> Option<Self> {
        let (from, to, lane) = (self.to, self.from, self.lane);
        (lane == Lane::Bulk && self.bytes > 0).then_some(Self {
            from,
            to,
            lane,
            bytes: 0,
            is_first: false,
            arrival: None,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Out,
    In,
}

pub struct Link {
    hardware: Hardware,
    /// What waits to leave, by lane.
    outgoing: [VecDeque<Box<Packet>>; 2],
    /// When all that has left would have left at the link's rate.
    paid_until: Duration,
    /// What waits for the interface, by way, and the way that it served last.
    waiting: [VecDeque<Box<Packet>>; 2],
    last_way: Way,
    port_free_at: Duration,
    express_free_at: Duration,
    /// What it will take to free each of the packets that have come in lately.
    unfreed: Vec<Duration>,
}

impl Link {
    pub fn new(hardware: Hardware) -> Self {
        let (outgoing, paid_until, waiting, port_free_at, express_free_at, unfreed) = Default::default();
        Self {
            hardware,
            outgoing,
            paid_until,
            waiting,
            last_way: Way::In,
            port_free_at,
            express_free_at,
            unfreed,
        }
    }

    pub fn enqueue(&mut self, packet: Box<Packet>) {
        let queue = if self.hardware.has_one_queue { 0 } else { packet.lane as usize };
        self.outgoing[queue].push_back(packet);
    }

    /// Lets go all that the rate allows, the small lane first. If any is left, returns when the next may go.
    pub fn release(&mut self, now: Duration) -> Option<Duration> {
        loop {
            let lane = self.outgoing.iter().position(|queue| !queue.is_empty())?;
            let length = self.length(&self.outgoing[lane][0]);
            let due = self.paid_until.saturating_sub(self.hardware.burst().saturating_sub(length));
            if due > now {
                return Some(due);
            }
            self.paid_until = self.paid_until.max(now) + length;
            self.waiting[Way::Out as usize].extend(self.outgoing[lane].pop_front());
        }
    }

    /// When a packet that reaches the switch now will have come in. With priorities, one of the small lane waits only
    /// for its like, and for the frame that is on the wire.
    pub fn enter(&mut self, packet: &Packet, now: Duration) -> Duration {
        let (length, is_busy) = (self.length(packet), self.port_free_at > now);
        self.port_free_at = self.port_free_at.max(now) + length;
        if !self.hardware.has_priorities || packet.lane == Lane::Bulk {
            return self.port_free_at;
        }
        let start = now + self.hardware.time_on_link(if is_busy { SEGMENT_BYTES / 2 } else { 0 });
        self.express_free_at = self.express_free_at.max(start) + length;
        self.express_free_at
    }

    pub fn receive(&mut self, packet: Box<Packet>) {
        self.waiting[Way::In as usize].push_back(packet);
    }

    /// The interface's next packet, and how long it takes. The two ways take turns.
    pub fn serve(&mut self) -> Option<(Way, Box<Packet>, Duration)> {
        let ways = if self.last_way == Way::In { [Way::Out, Way::In] } else { [Way::In, Way::Out] };
        let (way, packet) =
            ways.into_iter().find_map(|way| Some((way, self.waiting[way as usize].pop_front()?)))?;
        self.last_way = way;
        let mut time = self.hardware.interface_times(packet.bytes, packet.is_first)[way as usize];
        if self.hardware.network == Network::Testbed && way == Way::In && packet.bytes > 0 {
            self.unfreed.push(FREE.of(packet.bytes));
            if self.unfreed.len() == FREED_PACKETS {
                time += self.unfreed.drain(..).sum();
            }
        }
        Some((way, packet, time))
    }

    fn length(&self, packet: &Packet) -> Duration {
        self.hardware.time_on_link(FRAMING_BYTES + packet.bytes)
    }
}
