//! The cost model: what is known of the hardware, and what an algorithm is predicted to need of it.
//!
//! It is all in integers. In floating point, ranks whose programs had set different rounding modes would break
//! a tie differently, run different algorithms and wait for each other for ever.

use crate::limits::{DIRECT_PEERS, LINE_BYTES, MESSAGE_BYTES, THRONG_RANKS, TRANSPOSE_RING_BYTES};

/// The parameters of links and cores. Every member of a communicator must hold the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Machine {
    /// The time from sending an empty message to its receipt on another node.
    pub hop_ns: usize,
    /// The processor time that one more message costs its sender and its receiver together.
    pub message_ns: usize,
    /// What one more peer adds to a round where software, such as a tunnel, carries the packets. 0 if it was not measured.
    pub tunnel_ns: usize,
    /// The bandwidth of a node's link, each way.
    pub link_bytes_per_ms: usize,
    /// What a node can send at once to several others, before its link's rate applies: a shaper's allowance.
    pub burst_bytes: usize,
    /// What one core can checksum and push through a socket.
    pub socket_bytes_per_ms: usize,
    /// What one core can copy to or from shared memory.
    pub copy_bytes_per_ms: usize,
    /// What one core can read from another process of its node, or 0 unless every process may do so.
    pub fetch_bytes_per_ms: usize,
    /// The time from raising a counter to another core seeing it.
    pub signal_ns: usize,
    /// Ranks to a core, or 1 if each has its own.
    pub crowding: usize,
    /// How many nodes in a row share each host, and so reach each other without the network.
    pub host_nodes: usize,
    /// The ranks of the job's fullest node. The engine fills this in.
    pub node_ranks: usize,
}

impl Default for Machine {
    fn default() -> Self {
        Self {
            hop_ns: 65_000,
            message_ns: 8_000,
            tunnel_ns: 0,
            link_bytes_per_ms: 312_500,
            burst_bytes: 0,
            socket_bytes_per_ms: 2_000_000,
            copy_bytes_per_ms: 6_000_000,
            fetch_bytes_per_ms: 0,
            signal_ns: 250,
            crowding: 1,
            host_nodes: 1,
            node_ranks: 1,
        }
    }
}

const NS_PER_MS: usize = 1_000_000;

/// How many bandwidth-delay products of bulk data may be on their way to one node.
const WINDOW_ROUND_TRIPS: usize = 6;

/// The least that a hop takes between ranks that are moving bulk data: each first finishes the slab that it is busy with.
const BUSY_HOP_NS: usize = 50_000;

/// The most that a network stack hands to an interface at once.
const LARGEST_PACKET_BYTES: usize = 64 << 10;

/// A packet of ordinary Ethernet. Interfaces are built to carry these at the link's rate.
const PACKET_BYTES: usize = 1500;

/// 8 Gbit/s: under any link of 10, and far under what start-up reads on a faster one, however noisy it is.
const FAST_LINK_BYTES_PER_MS: usize = 1_000_000;

/// The window is cut into this many slabs, so that it never drains while one of them is being granted.
const SLABS_PER_WINDOW: usize = 5;
const SHORT_SLABS_PER_WINDOW: usize = 9;

/// Slabs are not shortened below this. Each needs a grant, and on a lossy link the loss of a slab of a few packets, or of its
/// grant, is found only by a timer.
const LEAST_SHORT_SLAB_BYTES: usize = 12 << 10;

/// How much more slowly a rank writes slabs than the calibration's short message in its own cache. The write itself
/// takes three times as long, and the rank has packing to do besides. See journal/forecast.md.
const SLAB_SLOWDOWN: usize = 4;

/// At most this much of each message's cost falls on the node's one interface, however many ranks share the sending.
const INTERFACE_PERCENT: usize = 75;

/// How many messages of one round a node's interface takes side by side. Each further one counts for up to
/// [`INTERFACE_PERCENT`]. Wider rounds would also keep every rank from its bulk work, and give
/// each step many times as many packets to lose. This many cover 1,024 nodes in two rounds. See journal/two-hops.md.
const PARALLEL_MESSAGES: usize = 32;

/// No wire or switch of a cluster makes a hop longer than this. The rest is spent in software, such as a tunnel, which
/// takes a node's messages in turn. See journal/beside-peers-on-real-machines.md.
const HARDWARE_HOP_NS: usize = 100_000;

/// A tunnel that start-up found idle is busy in a step. So each message is charged at least one part in this many of the
/// software's time, up to [`HARDWARE_HOP_NS`].
const CARRIED_PER_HOP: usize = 16;

/// A plan with [too many peers](Cost::has_too_many_peers) wins only if it is so many times as quick as any other. Opening all
/// pairs among hundreds of nodes takes seconds, and every later stall sets off repairs on each. See journal/few-peers.md.
const ALL_PAIRS_WEIGHT: usize = 8;

/// The stages of a pipeline: packing, combining or sending, unpacking, and the news that the slot is free.
const PIPELINE_STAGES: usize = 4;

/// The most of an all-to-all's ring that one rank can keep busy. A deeper ring only falls out of the caches.
const RANK_RING_BYTES: usize = 1 << 20;

/// From 150 Gbit/s on, an all-to-all needs a deeper ring for what comes in. See journal/largest-job.md.
const FASTEST_LINK_BYTES_PER_MS: usize = 18_750_000;

/// On a larger node, the counters leave shared space no room for that ring.
const DEEP_RING_RANKS: usize = 384;

/// How many cache lines a core fetches at once.
const OVERLAPPED_MISSES: usize = 5;

/// What a core spends on changing from one yielding process to the next.
const SWITCH_NS: usize = 2_000;

/// What each rank adds to the time in which credit should come back, where ranks queue for cores. See journal/credit-in-turns.md.
const RANK_CREDIT_NS: usize = 300_000;

/// There, a slab has this much for each rank of its node, since it costs several wake-ups whatever its size.
const RANK_SLAB_BYTES: usize = 6 << 10;
const QUEUED_SLAB_BYTES: [usize; 2] = [48 << 10, 384 << 10];

/// There, so many ranks for each core share a node's slabs. With more, each finds its caches cold, and has sockets to watch
/// in every step.
const QUEUED_CORE_LEADERS: usize = 4;

/// The most peers for each of those ranks, which needs two connections to each.
const QUEUED_LEADER_PEERS: usize = 64;

/// What a read of another process's memory costs before its first byte.
const FETCH_NS: usize = 1_500;

fn transfer_ns(bytes: usize, bytes_per_ms: usize) -> usize {
    (bytes as u128 * NS_PER_MS as u128 / bytes_per_ms.max(1) as u128) as usize
}

/// A slab that begins in the middle of a double could not be compressed.
fn whole_words(bytes: usize) -> usize {
    (bytes - bytes % size_of::<f64>()).max(1)
}

/// What counts of the *tail* of a broadcast or a reduce: the time for which its data is still on the way after the
/// sources have returned. They may be one call ahead, so two calls in a row wait for one tail.
pub(crate) fn overlapped_ns(tail_ns: usize) -> usize {
    tail_ns / 2
}

/// The time of a call that keeps both the link and the cores busy. The lesser counts a little, so that of two plans
/// which the link holds to one pace, the one with less work wins.
pub(crate) fn side_by_side_ns(link_ns: usize, cores_ns: usize) -> usize {
    link_ns.max(cores_ns) + link_ns.min(cores_ns) / 64
}

impl Machine {
    /// What each message takes of its node's one interface.
    pub fn interface_ns(&self) -> usize {
        // The interface takes no longer over a short packet than over a full one.
        (self.message_ns * INTERFACE_PERCENT / 100).min(self.link_ns(PACKET_BYTES))
    }

    /// The time for an interface to take more messages than it does [side by side](PARALLEL_MESSAGES).
    fn queue_ns(&self, messages: usize) -> usize {
        let each_ns = (self.message_ns * INTERFACE_PERCENT / 100).min(self.link_ns(LARGEST_PACKET_BYTES));
        messages.saturating_sub(PARALLEL_MESSAGES) * each_ns
    }

    /// The machine as nodes of one host see each other: a message costs only its sender's and its receiver's time.
    pub(crate) fn within_host(&self) -> Self {
        Self {
            hop_ns: self.message_ns.min(self.hop_ns),
            link_bytes_per_ms: self.socket_bytes_per_ms.max(self.link_bytes_per_ms),
            ..*self
        }
    }

    /// The part of a hop that is too long to be hardware's.
    pub fn software_hop_ns(hop_ns: usize) -> usize {
        hop_ns.saturating_sub(HARDWARE_HOP_NS)
    }

    /// What each message takes of the software that makes a hop long. A hop passes through two nodes' software, so
    /// whatever was measured beyond half of it is a wait for the slowest peer, which no plan avoids.
    fn carrier_ns(&self) -> usize {
        let software_ns = Self::software_hop_ns(self.hop_ns);
        self.tunnel_ns.min(software_ns / 2).max((software_ns / CARRIED_PER_HOP).min(HARDWARE_HOP_NS))
    }

    /// The bulk data that may be on its way to one node. Whatever exceeds one bandwidth-delay product
    /// stands in a switch's queue, where small messages wait behind it.
    pub(crate) fn window_bytes(&self) -> usize {
        let busy = Self { hop_ns: self.hop_ns.max(BUSY_HOP_NS), ..*self };
        busy.round_trips_bytes().min(SLABS_PER_WINDOW * MESSAGE_BYTES)
    }

    /// The part of the credit window that the links need, as opposed to the ranks at their ends.
    pub(crate) fn round_trips_bytes(&self) -> usize {
        WINDOW_ROUND_TRIPS * (2 * self.hop_ns * self.link_bytes_per_ms / NS_PER_MS)
    }

    /// By how many halves a window must grow if ranks compute for `absence_ns` between their calls. A grant and its
    /// slab may each wait that long, so the window has to last twice as long.
    pub fn widening(&self, absence_ns: usize) -> usize {
        let window_ns = self.link_ns(self.window_bytes()).max(1);
        (4 * absence_ns / window_ns).saturating_sub(2)
    }

    /// Whether ranks queue for their cores. An all-to-all then goes by nothing that start-up has read of the link.
    pub fn has_core_queues(&self) -> bool {
        self.crowding >= THRONG_RANKS
    }

    /// How long credit should take to come back where ranks queue for their cores: about a turn of them all, if each
    /// has little to do.
    pub fn credit_ns(&self) -> usize {
        2 * self.hop_ns + self.crowding * RANK_CREDIT_NS
    }

    /// The size of an all-to-all's slabs there, among nodes of `locals` ranks.
    pub(crate) fn queued_slab_bytes(locals: usize) -> usize {
        (locals * RANK_SLAB_BYTES).clamp(QUEUED_SLAB_BYTES[0], QUEUED_SLAB_BYTES[1])
    }

    /// How many of a node's `locals` ranks carry those slabs to so many `peers`.
    pub(crate) fn queued_leaders(&self, locals: usize, peers: usize) -> usize {
        (QUEUED_CORE_LEADERS * locals.div_ceil(self.crowding))
            .max(peers.div_ceil(QUEUED_LEADER_PEERS))
            .min(locals)
    }

    /// The size of one message of a long stream.
    pub(crate) fn slab_bytes(&self) -> usize {
        whole_words(self.window_bytes() / SLABS_PER_WINDOW)
    }

    /// The same for a stream that steps often run beside. A small message may wait for a whole slab, so each takes
    /// little longer than a hop.
    pub(crate) fn short_slab_bytes(&self) -> usize {
        whole_words(self.window_bytes() / SHORT_SLABS_PER_WINDOW)
            .max(self.slab_bytes().min(LEAST_SHORT_SLAB_BYTES))
    }

    /// The most slots in a ring of an all-to-all between nodes. A communicator with `locals` of a node's ranks gets that share
    /// of the memory, since the other ranks are likely to be transposing in communicators of their own.
    pub(crate) fn transpose_slots(&self, locals: usize, slot_bytes: usize) -> usize {
        let share_bytes = locals * RANK_RING_BYTES.min(TRANSPOSE_RING_BYTES / self.node_ranks.max(locals));
        (share_bytes / slot_bytes.next_multiple_of(LINE_BYTES)).max(PIPELINE_STAGES)
    }

    /// Like [`transpose_slots`](Self::transpose_slots), for the outgoing and the incoming ring. The incoming one bounds the
    /// credit, which must last while ranks compute, so on the fastest links it takes what shared space has left. In bands only half
    /// of it is credit, so it takes half of the outgoing one.
    pub(crate) fn outgoing_and_incoming_slots(
        &self,
        locals: usize,
        slot_bytes: usize,
        is_banded: bool,
    ) -> [usize; 2] {
        let slots = self.transpose_slots(locals, slot_bytes);
        if self.link_bytes_per_ms >= FASTEST_LINK_BYTES_PER_MS && locals <= DEEP_RING_RANKS {
            [(slots * 3 / 4).max(PIPELINE_STAGES), slots * 9 / 5]
        } else if is_banded {
            [(slots / 2).max(PIPELINE_STAGES), slots * 3 / 2]
        } else {
            [slots; 2]
        }
    }

    /// Whether the link is so fast that a copy of each byte is worth saving.
    pub fn has_fast_link(&self) -> bool {
        self.link_bytes_per_ms >= FAST_LINK_BYTES_PER_MS
    }

    /// Whether a message arrives before a send that began with it has ended, and a [free rank](crate::roster) could take it.
    pub(crate) fn has_slow_sends(&self) -> bool {
        self.hop_ns <= self.message_ns && self.crowding == 1
    }

    /// How many ranks must write to sockets at once to fill the link, given that they may have to wait for a core.
    pub(crate) fn writers(&self) -> usize {
        self.writing_cores() * self.crowding
    }

    /// How many ranks must share a node's slabs to fill the link. Each spends about as long again on reading as on
    /// writing, and must be free when its turn comes.
    pub(crate) fn carriers(&self) -> usize {
        3 * self.writing_cores()
    }

    fn writing_cores(&self) -> usize {
        (SLAB_SLOWDOWN * self.link_bytes_per_ms).div_ceil(self.socket_bytes_per_ms.max(1)).max(1)
    }

    /// The time for one rank to notice the counters of `ranks` others on its node.
    pub(crate) fn node_barrier_ns(&self, ranks: usize) -> usize {
        let turn_ns = (self.crowding - 1) * SWITCH_NS;
        ranks
            .checked_sub(1)
            .map_or(0, |more| self.signal_ns + self.signal_ns * more / OVERLAPPED_MISSES + turn_ns)
    }

    /// The time for each of `ranks` ranks of a node to do `each_ns` of work, given that they may share cores.
    pub(crate) fn together_ns(&self, ranks: usize, each_ns: usize) -> usize {
        each_ns * self.crowding.min(ranks)
    }

    pub(crate) fn copy_ns(&self, bytes: usize) -> usize {
        transfer_ns(bytes, self.copy_bytes_per_ms)
    }

    /// The time for `fetches` of `bytes` in all, if they are allowed.
    pub(crate) fn fetch_ns(&self, fetches: usize, bytes: usize) -> Option<usize> {
        // A fetch is a copy and the pinning of its pages, whatever a noisy measurement may say.
        let bytes_ns = transfer_ns(bytes, self.fetch_bytes_per_ms).max(self.copy_ns(bytes) * 4 / 3);
        (self.fetch_bytes_per_ms > 0).then_some(fetches * FETCH_NS + bytes_ns)
    }

    /// The time for which `bytes` occupy a link.
    pub fn link_ns(&self, bytes: usize) -> usize {
        transfer_ns(bytes, self.link_bytes_per_ms)
    }

    /// The time for a node to be rid of `bytes` that go to several others.
    pub(crate) fn fan_out_ns(&self, bytes: usize) -> usize {
        if bytes <= self.burst_bytes { 0 } else { self.link_ns(bytes) }
    }

    /// The time for `locals` ranks to hand a chunk down a pipeline, each stage of which has a counter to raise and see.
    pub(crate) fn chunk_ns(&self, locals: usize) -> usize {
        PIPELINE_STAGES * self.node_barrier_ns(locals - 1)
    }

    /// The time for a link to carry the streams of several `peers`. They never quite keep step, so it idles at either
    /// end.
    pub(crate) fn shared_link_ns(&self, peers: usize, bytes: usize) -> usize {
        self.link_ns(bytes + if peers > 1 { (bytes / 8).min(self.window_bytes()) } else { 0 })
    }

    /// The time for `leaders` ranks to share the sending and receiving of `messages` with `bytes` in all.
    pub(crate) fn socket_ns(&self, messages: usize, bytes: usize, leaders: usize) -> usize {
        let leaders = leaders.clamp(1, messages.max(1));
        let each_ns = messages.div_ceil(leaders) * self.message_ns
            + transfer_ns(bytes / leaders, self.socket_bytes_per_ms);
        self.together_ns(leaders, each_ns)
            .max(messages * self.interface_ns().max(self.carrier_ns()))
            .max(self.queue_ns(messages))
    }

    /// The time for one round of a small call, in which `leaders` ranks trade messages with `peers` nodes, `bytes` each
    /// way.
    pub(crate) fn round_ns(&self, peers: usize, bytes: usize, leaders: usize) -> usize {
        self.lopsided_round_ns(peers, bytes, bytes, leaders)
    }

    /// Like [`round_ns`](Self::round_ns), where the busiest sender and the busiest receiver differ.
    pub(crate) fn lopsided_round_ns(
        &self,
        peers: usize,
        sent_bytes: usize,
        received_bytes: usize,
        leaders: usize,
    ) -> usize {
        let link_ns = self.fan_out_ns(sent_bytes).max(self.link_ns(received_bytes));
        // The hop includes one message.
        let sockets_ns =
            self.socket_ns(peers, sent_bytes.max(received_bytes), leaders).saturating_sub(self.message_ns);
        self.hop_ns + link_ns.max(sockets_ns) + self.node_barrier_ns(leaders - 1)
    }
}

/// The prediction for one call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// Network hops on the critical path.
    pub hops: usize,
    /// What crosses the busiest link, one way.
    pub link_bytes: usize,
    /// How many other nodes a node talks to. The root's may talk to more.
    pub peers: usize,
    /// From the last rank's entry to the last rank's return, less what the next call would overlap.
    pub time_ns: usize,
}

impl Cost {
    /// Whether nodes need so many connections that this counts against the plan.
    pub fn has_too_many_peers(self) -> bool {
        self.peers > DIRECT_PEERS
    }

    /// What the choice goes by: the time, or a multiple of it for a plan with too many peers.
    pub(crate) fn weight(self) -> usize {
        self.time_ns.saturating_mul(if self.has_too_many_peers() { ALL_PAIRS_WEIGHT } else { 1 })
    }
}
