//! The cost model: what is known of the hardware, and what an algorithm is predicted to need of it.

use crate::limits::MESSAGE_BYTES;

/// The parameters of links and cores. Every member of a group must hold the same ones.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Machine {
    /// From sending an empty message to its receipt on another node.
    pub hop_us: f64,
    /// The processor time that one more message costs its sender and its receiver together.
    pub message_us: f64,
    /// A node's link, each way.
    pub link_bytes_per_us: f64,
    /// What one core can checksum and push through a socket.
    pub socket_bytes_per_us: f64,
    /// What one core can copy to or from shared memory.
    pub copy_bytes_per_us: f64,
    /// From raising a counter to another core seeing it.
    pub signal_us: f64,
    /// Ranks to a core, or 1 if each has its own.
    pub crowding: f64,
}

impl Default for Machine {
    fn default() -> Self {
        Self {
            hop_us: 65.0,
            message_us: 8.0,
            link_bytes_per_us: 312.5,
            socket_bytes_per_us: 2000.0,
            copy_bytes_per_us: 6000.0,
            signal_us: 0.25,
            crowding: 1.0,
        }
    }
}

/// How many bandwidth-delay products of bulk data may be on their way to one node.
const WINDOW_ROUND_TRIPS: f64 = 5.0;

/// The window is cut into this many slabs, so that it never drains while one of them is being granted.
const SLABS_PER_WINDOW: usize = 4;

/// How many cache lines a core fetches at once.
const OVERLAPPED_MISSES: f64 = 5.0;

/// What a core spends on changing from one yielding process to the next.
const SWITCH_US: f64 = 2.0;

impl Machine {
    /// The bulk data that may be on its way to one node. Whatever exceeds one bandwidth-delay product
    /// stands in a switch's queue, where small messages wait behind it.
    pub(crate) fn window_bytes(&self) -> usize {
        let round_trip_bytes = 2.0 * self.hop_us * self.link_bytes_per_us;
        ((WINDOW_ROUND_TRIPS * round_trip_bytes) as usize).min(SLABS_PER_WINDOW * MESSAGE_BYTES)
    }

    /// The size of one message of a long stream.
    pub(crate) fn slab_bytes(&self) -> usize {
        (self.window_bytes() / SLABS_PER_WINDOW).max(1)
    }

    /// For one rank to notice the counters of `ranks` others on its node.
    pub(crate) fn meeting_us(&self, ranks: usize) -> f64 {
        if ranks == 0 {
            return 0.0;
        }
        let turn_us = (self.crowding - 1.0) * SWITCH_US;
        self.signal_us * (1.0 + (ranks - 1) as f64 / OVERLAPPED_MISSES) + turn_us
    }

    /// For each of `ranks` ranks of a node to do `each_us` of work, given that they may share cores.
    pub(crate) fn together_us(&self, ranks: usize, each_us: f64) -> f64 {
        each_us * self.crowding.min(ranks as f64)
    }

    pub(crate) fn copy_us(&self, bytes: usize) -> f64 {
        bytes as f64 / self.copy_bytes_per_us
    }

    pub(crate) fn link_us(&self, bytes: usize) -> f64 {
        bytes as f64 / self.link_bytes_per_us
    }

    /// For `leaders` ranks to share the sending and receiving of `messages` with `bytes` in all.
    pub(crate) fn socket_us(&self, messages: usize, bytes: usize, leaders: usize) -> f64 {
        let leaders = leaders.clamp(1, messages.max(1));
        let each_us = messages.div_ceil(leaders) as f64 * self.message_us
            + (bytes / leaders) as f64 / self.socket_bytes_per_us;
        self.together_us(leaders, each_us)
    }
}

/// The prediction for one call.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cost {
    /// Network hops on the critical path.
    pub hops: usize,
    /// What crosses the busiest link, one way.
    pub link_bytes: usize,
    /// From the last rank's entry to the last rank's return.
    pub time_us: f64,
}
