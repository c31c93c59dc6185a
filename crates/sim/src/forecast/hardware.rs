//! The cluster that is simulated: its network, and what its cores' work costs.

use std::time::Duration;

use shoal_plan::Machine;

use super::Costs;

/// What a core loses to the timer of a shaper that has had to hold a packet back.
pub(super) const SHAPER_TIMER: Duration = Duration::from_micros(28);

/// The testbed's wire taking a packet from a node, and giving it one: nanoseconds, and picoseconds a byte.
const WIRE_PRICES: [(usize, usize); 2] = [(1_500, 190), (3_200, 270)];

/// What a card's driver takes of a core for each packet that comes in. It is a guess: the wire's price for an empty one.
const INTERRUPT: Duration = Duration::from_nanos(3_200);

/// What one of Ethernet's jumbo frames holds.
pub(super) const SEGMENT_BYTES: usize = 8_948;

/// The kinds of network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Network {
    /// Cards and a switch
    Switched,
    /// bench/testbed: the kernel's shaper, and a thread for each node that copies every packet in and out
    Testbed,
    /// bench/testbed with --direct: a bridge with no delay or limit. The link's rate is only what plans are made for
    Direct,
}

/// A cluster whose cores are those of the machine that the journal describes.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// What joins the nodes.
    pub network: Network,
    /// From leaving one node to reaching the switch's port for another.
    pub latency: Duration,
    /// Each node's link, each way.
    pub link_bytes_per_ms: usize,
    /// Whether the switch lets the small lane pass its queues.
    pub has_priorities: bool,
    /// What a card spends on each message, in or out, one at a time.
    pub card_time: Duration,
    /// What the cores' work costs.
    pub costs: Costs,
}

impl Hardware {
    /// What the gauge reads there, and so what plans are made for.
    pub fn machine(&self) -> Machine {
        let ends_ns = if self.network == Network::Direct { 6_000 } else { 13_000 };
        Machine {
            hop_ns: self.flight().as_nanos() as usize + ends_ns,
            message_ns: 6_300,
            link_bytes_per_ms: self.link_bytes_per_ms,
            socket_bytes_per_ms: 4_000_000,
            copy_bytes_per_ms: 8_000_000,
            ..Machine::default()
        }
    }

    /// How long a packet is on its way. Nodes run that far by themselves, so it cannot be zero.
    pub(super) fn flight(&self) -> Duration {
        if self.network == Network::Direct { Duration::from_nanos(500) } else { self.latency }
    }

    /// The most that the network stack hands over at once: whole segments, within 64 KiB or the wire's 32.
    pub(super) fn packet_bytes(&self) -> usize {
        SEGMENT_BYTES * if self.network == Network::Testbed { 3 } else { 7 }
    }

    /// How far a node may send ahead of its link's rate.
    pub(super) fn burst(&self) -> Duration {
        self.time_on_link(if self.network == Network::Testbed { 96 << 10 } else { 0 })
    }

    pub(super) fn time_on_link(&self, bytes: usize) -> Duration {
        let time_ns = bytes * 1_000_000 / self.link_bytes_per_ms;
        if self.network == Network::Direct { Duration::ZERO } else { Duration::from_nanos(time_ns as u64) }
    }

    /// What a packet takes of a node's one interface, on the way out and on the way in.
    pub(super) fn interface_times(&self, bytes: usize, starts_frame: bool) -> [Duration; 2] {
        WIRE_PRICES.map(|(call_ns, ps_per_byte)| match self.network {
            Network::Testbed => Duration::from_nanos((call_ns + bytes * ps_per_byte / 1000) as u64),
            Network::Switched if starts_frame => self.card_time,
            Network::Switched | Network::Direct => Duration::ZERO,
        })
    }

    /// What a packet that has come in takes of the core of its socket's owner.
    pub(super) fn interrupt_time(&self) -> Duration {
        if self.network == Network::Switched { INTERRUPT } else { Duration::ZERO }
    }
}
