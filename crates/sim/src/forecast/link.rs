//! A node's link to the switch: a queue each way, served a packet at a time.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_engine::Process;
use shoal_plan::{Lane, Machine};

use super::port::Arrival;

/// The most that a network stack hands to an interface at once.
pub const PACKET_BYTES: usize = 64 << 10;

/// The headers of Ethernet, IP and TCP.
const FRAMING_BYTES: usize = 66;

/// A piece of a frame. Only the last has anything to deliver.
pub struct Packet {
    pub to: Process,
    pub lane: Lane,
    pub bytes: usize,
    pub is_first: bool,
    pub arrival: Option<Box<Arrival>>,
}

pub struct Link {
    machine: Machine,
    /// What waits to leave, by lane.
    outgoing: [VecDeque<Packet>; 2],
    is_sending: bool,
    interface_free_at: Duration,
    port_free_at: Duration,
}

/// The time for `bytes` at one of a [`Machine`]'s rates.
pub fn time_for(bytes: usize, bytes_per_ms: usize) -> Duration {
    Duration::from_nanos((bytes * 1_000_000 / bytes_per_ms) as u64)
}

/// From leaving one node to reaching the switch's port for another: all of a hop that is not work.
pub fn flight(machine: &Machine) -> Duration {
    let flight_ns = machine.hop_ns.saturating_sub(machine.message_ns + machine.interface_ns());
    assert!(flight_ns > 0, "a hop takes longer than the work on its message");
    Duration::from_nanos(flight_ns as u64)
}

impl Link {
    pub fn new(machine: Machine) -> Self {
        let (outgoing, interface_free_at, port_free_at) = Default::default();
        Self { machine, outgoing, is_sending: false, interface_free_at, port_free_at }
    }

    /// When a packet will have passed the node's interface, which handles one message at a time.
    pub fn pass_interface(&mut self, packet: &Packet, now: Duration) -> Duration {
        let work_ns = if packet.is_first { self.machine.interface_ns() } else { 0 };
        self.interface_free_at = self.interface_free_at.max(now) + Duration::from_nanos(work_ns as u64);
        self.interface_free_at
    }

    /// Queues a packet to leave. True if the link was idle.
    pub fn enqueue(&mut self, packet: Packet) -> bool {
        self.outgoing[packet.lane as usize].push_back(packet);
        !self.is_sending
    }

    /// The next packet to leave, and how long it holds the link. The small lane's sockets have priority.
    pub fn depart(&mut self) -> Option<(Packet, Duration)> {
        let packet = self.outgoing.iter_mut().find_map(VecDeque::pop_front);
        self.is_sending = packet.is_some();
        let length = self.length(packet.as_ref()?);
        Some((packet?, length))
    }

    /// When a packet that reaches the switch now will have come in. The switch knows no lanes.
    pub fn enter(&mut self, packet: &Packet, now: Duration) -> Duration {
        self.port_free_at = self.port_free_at.max(now) + self.length(packet);
        self.port_free_at
    }

    fn length(&self, packet: &Packet) -> Duration {
        time_for(FRAMING_BYTES + packet.bytes, self.machine.link_bytes_per_ms)
    }
}
