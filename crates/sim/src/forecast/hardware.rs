//! What things really cost, as opposed to what the cost model believes.
//!
//! The costs are those of single calls, timed inside the library and the testbed's wire while steps ran during a
//! transpose. None is fitted to the time of a step. journal/forecast.md has the traces.

use std::time::Duration;

use shoal_plan::Machine;

/// A cost for each call, and a rate.
#[derive(Clone, Copy, Debug)]
pub(super) struct Price {
    call_ns: usize,
    ps_per_byte: usize,
}

impl Price {
    const fn new(call_ns: usize, ps_per_byte: usize) -> Self {
        Self { call_ns, ps_per_byte }
    }

    pub fn of(self, bytes: usize) -> Duration {
        Duration::from_nanos((self.call_ns + bytes * self.ps_per_byte / 1000) as u64)
    }
}

/// A pass of the engine, apart from what it handles. This and the next are guesses.
pub(super) const PASS: Duration = Duration::from_nanos(50);

/// Raising or reading a counter.
pub(super) const TOUCH: Duration = Duration::from_nanos(50);

/// From raising a counter to another core seeing it.
pub(super) const SIGNAL: Duration = Duration::from_nanos(250);

/// A row of a copy to or from shared memory.
pub(super) const COPY: Price = Price::new(50, 140);

/// The checksum of what other cores have just written, and of what this one has just read.
pub(super) const COLD_CHECKSUM: Price = Price::new(0, 125);
pub(super) const WARM_CHECKSUM: Price = Price::new(0, 20);

/// Writing one packet's worth to a socket, and reading it.
pub(super) const WRITE: Price = Price::new(5_600, 340);
pub(super) const READ: Price = Price::new(2_900, 240);

/// Learning which sockets are ready, when any is.
pub(super) const POLL: Duration = Duration::from_nanos(1_100);

/// Work on sockets varies by this much either way, which keeps nodes from marching in step.
pub(super) const JITTER_PERCENT: u32 = 40;

/// What a core loses to the timer of a shaper that has had to hold a packet back.
pub(super) const SHAPER_TIMER: Duration = Duration::from_micros(10);

/// The testbed's wire taking a packet from a node, and giving it one. That includes the node's TCP.
const COLLECT: Price = Price::new(2_000, 140);
const DELIVER: Price = Price::new(6_000, 380);

/// What the kernel's TCP takes over a packet that has come in.
const STACK: Duration = Duration::from_nanos(3_200);

/// Linux gives a packet that has been read back to the core that made it, which frees so many at once. On the testbed that
/// core is the wire's, and it carries nothing meanwhile.
pub(super) const FREED_PACKETS: usize = 64;
pub(super) const FREE: Price = Price::new(200, 90);

/// The payload of one frame on the wire.
pub(super) const SEGMENT_BYTES: usize = 8_948;

/// The kinds of network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Network {
    /// Cards and a switch
    Switched,
    /// bench/testbed: the kernel's shaper, and a thread for each node that copies every packet in and out
    Testbed,
    /// bench/testbed with `--direct`: a kernel bridge, where the sender's core does the work of both ends' TCP
    Bridge,
}

/// What takes a core from its rank now and then: clock ticks, daemons and the library's own threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    /// How often each core is interrupted, at random times. 0 for never.
    pub per_second: u32,
    /// The mean length of an interruption. The lengths are uniform, from zero to twice that.
    pub length: Duration,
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
    /// What a card takes over each message that it receives. Sending takes half as long.
    pub card_time: Duration,
    /// Whether the switch lets the small lane pass its queues.
    pub has_priorities: bool,
    /// Whether a card sends in the order of writing, so that the small lane cannot pass bulk data there.
    pub has_one_queue: bool,
    /// The interruptions of each core.
    pub noise: Noise,
}

impl Hardware {
    /// What the gauge reads there, and so what plans are made for.
    pub fn machine(&self) -> Machine {
        Machine {
            hop_ns: self.latency.as_nanos() as usize + 13_000,
            message_ns: 6_300,
            link_bytes_per_ms: self.link_bytes_per_ms,
            socket_bytes_per_ms: 4_000_000,
            copy_bytes_per_ms: 8_000_000,
            ..Machine::default()
        }
    }

    /// The most that the network stack hands over at once: whole segments, within 64 KiB or the testbed's 32.
    pub(super) fn packet_bytes(&self) -> usize {
        SEGMENT_BYTES * if self.network == Network::Testbed { 3 } else { 7 }
    }

    /// How far a node may send ahead of its link's rate.
    pub(super) fn burst(&self) -> Duration {
        self.time_on_link(if self.network == Network::Testbed { 96 << 10 } else { 0 })
    }

    pub(super) fn time_on_link(&self, bytes: usize) -> Duration {
        Duration::from_nanos((bytes * 1_000_000 / self.link_bytes_per_ms) as u64)
    }

    /// What a packet takes of a node's one interface, on the way out and on the way in.
    pub(super) fn interface_times(&self, bytes: usize, starts_frame: bool) -> [Duration; 2] {
        match self.network {
            Network::Testbed => [COLLECT, DELIVER].map(|price| price.of(bytes)),
            Network::Switched if starts_frame => [self.card_time / 2, self.card_time],
            Network::Switched | Network::Bridge => [Duration::ZERO; 2],
        }
    }

    /// What TCP does for a packet that has come in, unless the interface has done it. The socket's owner pays.
    pub(super) fn stack_time(&self, starts_frame: bool) -> Duration {
        if self.network == Network::Bridge {
            return Duration::ZERO;
        }
        STACK.saturating_sub(self.interface_times(0, starts_frame)[1])
    }
}
