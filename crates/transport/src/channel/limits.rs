//! The bounds on everything that channels hold or wait for. docs/design/channels.md has the protocol.

use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_agent::SILENCE_FOUND;
pub use shoal_wire::limits::LINK_TIMEOUT;
use shoal_wire::limits::{BEAT, ERROR_DEADLINE, end_before};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often channels are looked at while any has something unacknowledged. Ticks fall on multiples of this,
/// so that the ranks of a node are all disturbed at the same moment.
pub const TICK: Duration = ms(200);

/// The length of a tick while connections are open but idle. It is how long a frame can lie unread while the
/// caller computes.
pub const IDLE_TICK: Duration = ms(600);

/// The most running time that passes between two ticks. Any more means that this process was suspended.
pub const LONGEST_TICK: Duration = ms(1000);

/// How long an acknowledgement waits for a frame to ride on.
pub const ACK_DELAY: Duration = ms(1000);

/// How long frames lie unacknowledged in the peer's host before a probe checks that the stream still works. An
/// acknowledgement that is not lost comes sooner.
pub const PROBE_INTERVAL: Duration = ms(2000);

/// A channel that has been silent this long opens a standby connection, if the node's budget allows.
pub const STANDBY_DELAY: Duration = ms(1000);

/// [`STANDBY_DELAY`] if a frame of over [`CHEAP_FRAME_BYTES`] would have to start again. By then the kernel
/// has tried three times.
pub const DEAR_STANDBY_DELAY: Duration = ms(1600);

/// The time between standby connections once a channel has been stalled for `HURRY_AFTER`. With a tenth of
/// all packets lost, a fifth of all connects fail, and a large job needs a dozen tries for each of its
/// channels to be safe.
pub const HURRIED_STANDBY_DELAY: Duration = ms(400);
/// See [`HURRIED_STANDBY_DELAY`].
pub const HURRY_AFTER: Duration = ms(2400);

/// After this much silence a standby connection is overdue. That is fewer SYNs than the kernel sends for one connect.
pub const LONGEST_STANDBY_DELAY: Duration = ms(2400);

/// A link is reported only after so much of its stall has been [calm](super::calm). If a node is lost any sooner, its
/// silence gives the error in time.
pub const LEAST_CALM: Duration = ms(2400);

/// Once it has had that, a silence puts off the report until the whole stall has lasted this long.
pub const LONGEST_STALL: Duration = ms(9400);

/// A channel hurries and searches when it has only this long left, however little of its stall has been calm.
pub const LAST_CHANCE: Duration = ms(1400);

/// A channel that has made a signed connect gives up its connection this much later, in case that is the
/// slow, signed one.
pub const SIGNED_TIME: Duration = ms(20_000);

/// What a repair takes from the [budget](super::budget) of its node, and of its pair of nodes. So unless they work, a node
/// makes 25 a second, and 12 towards one other. A lone channel that searches makes 8.
pub const REPAIR_COSTS: [Duration; 2] = [ms(40), ms(80)];
/// What one takes from both before it is overdue, and what one that works gives back.
pub const EARLY_REPAIR_COST: Duration = ms(250);
/// How far ahead of the clock that budget may be spent.
pub const REPAIR_CREDIT: Duration = ms(2000);

/// The most connects that one channel has under way. The oldest is kept, in case the round trip takes
/// seconds.
pub const CONNECTS: usize = 3;

/// A frame longer than this is dear to send again, so its connection is replaced less readily.
pub const CHEAP_FRAME_BYTES: usize = 64 << 10;

/// After a failure, what a new connection delivers to the peer's host is progress only once it has lasted this long.
/// Otherwise a link that passes only the start of each connection would never be reported.
pub const PROBATION: Duration = ms(400);

/// Each failure beyond so many, with no frame acknowledged, lengthens the probation by as much again.
pub const TOLERATED_FAILURES: u32 = 8;

/// So many connections that the peer has replaced, or that a full link has starved, count as one failure.
pub const REPLACEMENTS_PER_FAILURE: u32 = 16;

/// After so many connections in a row have ended in damage, what the peer's host takes is no progress.
pub const TOLERATED_DAMAGE: u32 = 3;

/// Such bytes count as progress after all once they have lain there this long with no complaint, which is
/// longer than an idle tick. Then the peer is not reading.
pub const UNREAD_TIME: Duration = ms(1000);

/// So much, delivered at once, shows that a link passes large packets.
pub const BULK_BYTES: usize = 1 << 10;

/// The most of one stall that is excused. A link that drops large packets can be full too.
pub const LONGEST_EXCUSE: Duration = ms(80_000);

/// The deepest queue that a silent stream is kept open for. Its peer may still be sending through it.
pub const LONGEST_ROUND_TRIP: Duration = ms(20_000);

/// A repair takes three round trips, and a link is owed four tries.
pub const OWED_ROUND_TRIPS: u32 = 12;
/// Beyond this, [`LINK_TIMEOUT`] does not hold them, so they are excused.
pub const SLOW_ROUND_TRIP: Duration = ms(LINK_TIMEOUT.as_millis() as u64 / OWED_ROUND_TRIPS as u64);

/// On a busy port, a silent connection is replaced only after this long. Its frames would fill the link further.
pub const CROWDED_TIMEOUT: Duration = ms(4000);

/// No standby replaces a connection that has had fewer round trips than this. The handshake and a frame take
/// two, and the kernel repeats a lost packet after three.
pub const YOUNG_ROUND_TRIPS: u32 = 5;

/// A packet has met a queue if its round trip took this much more than twice the shortest to the same node.
pub const QUEUE_DELAY: Duration = ms(20);

/// For how long what one of a node's processes has seen of its traffic is taken to be going on.
pub const FLOW_MEMORY: Duration = ms(1400);

/// The padding of a trial is as long as the MTU if that is in this range. Otherwise it is as near as it may be to
/// the bytes that wait.
pub const TRIAL_BYTES: RangeInclusive<usize> = 1500..=16 << 10;

/// A search begins with the last detour, the rails, and the two nodes that the agents know to work.
pub const LIKELY_RELAYS: usize = 3;

/// The most paths that a search skips at random. It is more than the few likely ones with which every search begins.
pub const LONGEST_SKIP: usize = 16;

/// A search has time for every node of a job of this size. In a larger one a node may need to sweep.
pub const SEARCHED_NODES: usize = 16;

/// A sweep begins after a stall of this length. Where relays are plenty, a search has found one by then.
pub const SWEEP_AFTER: Duration = ms(3200);

/// It tries every node within this time, if files allow. So there is time for two rounds.
pub const SWEEP_TIME: Duration = ms(2000);

/// While other channels wait for a relay, a busy tunnel keeps its place for this long.
pub const TUNNEL_TURN: Duration = ms(2000);
/// Its turn also takes in so many copies: the relay's proof, a hello, a welcome and the first frames.
pub const TUNNEL_ROUNDS: u32 = 4;

/// A channel on a detour tries the direct path this often. The time doubles, up to so many times, whenever that path
/// has come back.
pub const RETURN_DELAY: Duration = ms(4000);
/// See [`RETURN_DELAY`].
pub const RETURN_DOUBLINGS: u8 = 5;

/// While a wait is stalled, a node checks this often that it can exchange data with some other. It is cut off once so many
/// checks have begun in vain, which takes up to 0.8 s more. That and the silence which follows must fit in 10 s.
pub const CHECK_PERIOD: Duration = ms(800);
/// See [`CHECK_PERIOD`].
pub const CUT_OFF_CHECKS: u8 = 3;

/// After a check has failed, so many more share out the other nodes, each with at most [`SWEEP_WIDTH`] trials. They take 4 s,
/// so a node finds its last link before it is silent.
pub const SWEEP_CHECKS: usize = 10;
/// See [`SWEEP_CHECKS`].
pub const SWEEP_WIDTH: usize = 16;

/// A link is tested once a peer behind it has been awaited this long. The peers of a call that is moving change sooner.
pub const TEST_DELAY: Duration = ms(600);

/// It is tested again this long after it has passed. That and [`LINK_TIMEOUT`] must fit in 10 s.
pub const TEST_PERIOD: Duration = ms(1200);

/// The first [`CALM_TESTS`] trials of a link each have this long to pass, since more would crowd a slow link. Then there are two a tick.
pub const TEST_RETRY: Duration = ms(800);
/// See [`TEST_RETRY`].
pub const CALM_TESTS: u8 = 3;

/// No link is broken by fewer trials than this, however long a process with few files takes to make them.
pub const LEAST_FAILED_TESTS: u8 = 10;
/// The same once a way round has been needed, or packets have been lost. Tests are repeated for hours, so chance must almost never fail one.
pub const LEAST_FAILED_RETESTS: u8 = 36;

/// If there is no room for both, a test makes way for the next after two ticks and so many round trips. One through a relay takes four.
pub const TEST_ROUND_TRIPS: u32 = 8;

/// The most that the time between two looks counts against a link that is being tested. A process that lacks a core begins no trials.
pub const LONGEST_TEST_GAP: Duration = ms(500);

/// The most tests that a process begins at one beat of the engine.
pub const TESTS_PER_BEAT: usize = 6;

/// How often a broken link is reported again, to the nearest tick before.
pub const REPORT_INTERVAL: Duration = ms(400);

/// The pause after a connect has failed or been put off doubles from the first of these to the second.
pub const FIRST_RECONNECT_PAUSE: Duration = ms(1);
/// See [`FIRST_RECONNECT_PAUSE`].
pub const LAST_RECONNECT_PAUSE: Duration = ms(400);

/// A frame may be lost if it is unacknowledged after so many round trips.
pub const LOSS_ROUND_TRIPS: u32 = 4;

/// Where a round trip takes [`LONG_ROUND_TRIP`], ranks are many of them apart, and needless copies load whatever makes it
/// so long. So a process that has never lost a packet waits this many. See journal/beside-peers-on-real-machines.md.
pub const LOSSLESS_ROUND_TRIPS: u32 = 32;
/// See [`LOSSLESS_ROUND_TRIPS`].
pub const LONG_ROUND_TRIP: Duration = Duration::from_micros(600);
/// The most that those may take: half of the kernel's own timeout.
pub const LONGEST_LOSSLESS_TIMEOUT: Duration = ms(100);

/// The least loss timeout. Ranks are often this much apart for no fault of the network.
pub const LEAST_LOSS_TIMEOUT: Duration = Duration::from_micros(400);

/// The kernel's own least timeout on a short connection that has lost packets. Losses shrink its congestion window, so
/// if a probe or a repair is lost too, no further probe can leave.
pub const LOSSY_RESEND_TIMEOUT: Duration = ms(12);

/// The bulk lane's loss timeout is so many times as long, since its frames stand in queues.
pub const BULK_LOSS_FACTOR: u32 = 8;

/// How often the loss timer runs out for one frame. After that the kernel's own timer has to do.
pub const LOSS_PROBES: u32 = 3;

/// Each further loss timeout for one frame is so many times as long as the last.
pub const LOSS_BACKOFF: u64 = 3;

/// Each copy of a datagram that nobody has missed doubles its connection's loss timeout, at most so many times. Each tick halves it again.
pub const MOST_PATIENCE: u32 = 3;

/// Beyond this round trip there is no loss timer, and so no datagram. The kernel's timer comes as soon.
pub const LONGEST_PROBED_ROUND_TRIP: Duration = ms(50);

/// A process that polls again within this time has not been away.
pub const POLL_GAP: Duration = Duration::from_micros(100);

/// A shorter absence counts towards a loss timeout only as [`POLL_GAP`]. After a longer one, a needless copy costs little.
pub const COUNTED_ABSENCE: Duration = ms(10);

/// A frame goes as a datagram only within so many loss timeouts of the frame before.
pub const RECENT_TIMEOUTS: u64 = 4;

/// Messages go as a datagram only while their channel's unacknowledged frames would fill fewer than so many like it.
pub const DIALOGUE_DATAGRAMS: u32 = 8;

/// The most that the records of messages may come to in one datagram. Beyond it, the cipher costs what the datagram saves.
pub const DIALOGUE_BYTES: usize = 6 << 10;

/// A neighbourhood call makes bundles only if it begins this soon after the last. After more computing than this a send
/// is no great part of a step, and a porter may be far behind.
pub const BUNDLED_CALL_GAP: Duration = ms(1);

/// The longest that a process waits for the rest of its crew before it sends, and how often it looks meanwhile at most.
/// It waits no longer than a send takes.
pub const CREW_PATIENCE: Duration = Duration::from_micros(16);
/// See [`CREW_PATIENCE`].
pub const CREW_LOOKS: u32 = 512;

/// How long the carrier of a bundle waits in its call before it sends the datagrams singly. It is the most that a late porter
/// costs others, and no more than a lost packet does.
pub const PORTER_PATIENCE: Duration = LEAST_LOSS_TIMEOUT;

/// How many calls go without bundles after a first miss, and after many.
pub const UNBUNDLED_CALLS: [u32; 2] = [32, 1 << 16];

/// A sender asks for an acknowledgement once so many of its datagrams have none. A step's copies then fit one packet.
pub const DATAGRAMS_PER_ACK: u32 = 16;

/// How many datagrams of one channel may wait for an earlier frame.
pub const EARLY_DATAGRAMS: usize = 8;

/// Datagrams go on while fewer than one in this many are missed, give or take [`TOLERATED_MISSES`].
pub const DATAGRAMS_PER_MISS: u32 = 4;
/// See [`DATAGRAMS_PER_MISS`].
pub const TOLERATED_MISSES: u32 = 4;

/// How long a connection then goes without datagrams.
pub const DATAGRAM_PAUSE: Duration = ms(10_000);

/// The most datagrams that one `gather` takes in.
pub const DATAGRAM_BATCH: usize = 256;

/// After so many datagrams have been read without asking, the link stops announcing them. Each announcement costs about
/// 1 us, and so do stopping and starting again.
pub const UNASKED_DATAGRAMS: u32 = 8;

/// While a datagram is expected, so many gathers in a row may look for nothing else.
pub const DATAGRAM_STREAK: u32 = 3;

/// A sender asks for an acknowledgement at once each time that it has sent this much.
pub const ACK_BYTES: usize = 512 << 10;

/// It asks after this much of a collective's data that it keeps in place. Copying more when the call ends would cost more than
/// the acknowledgement does.
pub const IN_PLACE_ACK_BYTES: usize = 64 << 10;

/// While a process keeps more than this for resending, it asks after every [`LARGE_FRAME_BYTES`] instead.
pub const KEPT_BYTES: usize = 2 << 20;

/// A channel that keeps this much is congested. At 100 Gbit/s it is a round trip of 330 us.
pub const WINDOW_BYTES: usize = 4 << 20;

/// With RDMA all streams share one small pool, and a frame that finds it full is copied. So once this many bulk channels
/// have a backlog, all are congested. Each that moves nothing admits as many more, so paused peers hold up nobody for long.
pub const RDMA_BACKLOGS: u32 = 4;

/// A frame longer than this has a buffer from a pool, on its way in and while it is kept for resending.
pub const LARGE_FRAME_BYTES: usize = 16 << 10;

/// How much the pool of buffers for resending holds. The largest frame fits.
pub const POOLED_BYTES: usize = 1056 << 10;

/// How many receive buffers are kept for reuse. Only the pages that frames have touched exist.
pub const KEPT_BUFFERS: usize = 32;

/// How much is read before the size of a frame is known.
pub const READ_AHEAD_BYTES: usize = 64 << 10;

/// The alarm for [held](super::batch) frames rings at most this long after the last send.
pub const HOLD_TIME: Duration = Duration::from_micros(48);
/// It is put off once the burst's next send might come less than this before it.
pub const ALARM_MARGIN: Duration = Duration::from_micros(4);
/// Frames are held only if one of the latest bursts could have saved so many writes.
pub const LEAST_SAVED_WRITES: u8 = 3;
/// The longest pause between two sends of a burst. A write costs about as much.
pub const BURST_GAP: Duration = Duration::from_micros(15);
/// No frame is held for longer than this, however many sends follow it.
pub const LONGEST_HOLD: Duration = Duration::from_micros(200);
/// The largest frame that is held. For a larger one the copy takes longer than the rest of the write.
pub const HELD_FRAME_BYTES: usize = 32 << 10;

/// The kernel may merge the writes that follow so many in a row to one peer.
pub const RUN_FRAMES: u32 = 16;
/// The longest pause between two writes of such a run. A program that takes longer is computing.
pub const RUN_GAP: Duration = Duration::from_micros(5);
/// The largest frame of a run. Two of them fit a jumbo packet.
pub const MERGED_FRAME_BYTES: usize = 4 << 10;
/// A batch leaves once it has so many frames, or its records come to this much.
pub const BATCH_FRAMES: u32 = 128;
/// See [`BATCH_FRAMES`].
pub const BATCH_BYTES: usize = 128 << 10;
/// All batches leave once there are so many. A cell of a grid in three dimensions has 26 neighbours.
pub const OPEN_BATCHES: usize = 32;

/// The most that a channel keeps while its frames are forwarded. More is worth a connection of its own.
pub const FORWARDED_BYTES: usize = 16 << 10;

/// While a process has this much on its way in envelopes, its other channels wait. So the gateways of 192 busy processes have room.
pub const FORWARD_WINDOW_BYTES: usize = 96 << 10;

/// While so many channels of an overflowing process have frames on their way, further envelopes wait for its next poll.
pub const BURST_CHANNELS: usize = 8;

/// The most acknowledgements that share an envelope.
pub const LISTED_ACKS: usize = 512;

/// While a gateway keeps this much of envelopes, it drops those for any channel that keeps over [`FORWARDED_BYTES`].
/// There is room for the most that each of 256 processes may forward to one peer.
pub const ENVELOPES_BYTES: usize = 4 << 20;

/// A channel whose forwarded frames have had no acknowledgement for this long connects. It outlasts an [`IDLE_TICK`].
pub const FORWARD_TIMEOUT: Duration = ms(1000);

/// A gateway is passed over while it has left an envelope unacknowledged for this long. One that runs needs at most
/// [`ACK_DELAY`] and an [`IDLE_TICK`].
pub const GATEWAY_TIMEOUT: Duration = ms(2400);

/// How many of a node's processes share the forwarding. Each has a connection to every process of its node that it serves.
pub const GATEWAYS: usize = 32;

/// A channel asks for an acknowledgement after this much of envelopes, so that hundreds of such channels keep little.
pub const ENVELOPE_ACK_BYTES: usize = 2 << 10;

/// After so many forwarded exchanges with few other peers between them, a peer gets a connection of its own.
pub const REGULAR_VISITS: u8 = 32;

/// After so many, a flood no longer wipes out its count. One message takes up to three.
pub const PROMISING_VISITS: u8 = 4;

/// The most frames in one write.
pub const WRITTEN_FRAMES: usize = 256;

/// The most new connections that one `gather` takes.
pub const ACCEPT_BATCH: usize = 32;

/// Once a lane has moved this much, its other connections wait for the next `gather`.
pub const TURN_BYTES: usize = 256 << 10;

/// What any turn counts as, so that empty ones are bounded too.
pub const LEAST_TURN_BYTES: usize = 1 << 10;

/// How many connects to one process, or to one node, may be under way in the whole job, unless that leaves a
/// node less than one a lane.
pub const CALLERS: usize = 1024;
/// See [`CALLERS`].
pub const LEAST_CONNECT_LIMIT_WIDTH: usize = 2;

/// How many connects to one process, or to one node, each of the job's `nodes` may have unanswered.
pub fn connect_limit_width(nodes: usize) -> usize {
    (CALLERS / nodes.max(1)).max(LEAST_CONNECT_LIMIT_WIDTH)
}

/// The most listeners over which a process spreads its plain callers.
const ACCEPT_QUEUES: usize = 32;

/// How many listeners it takes to hold every connect that the connect limits admit, if each holds `length`.
/// They hold twice as many, since callers fall to them by chance. If that is too many listeners, the error is
/// a length for which one would do.
pub fn accept_queues(length: usize, processes: usize, nodes: usize) -> Result<usize, usize> {
    let places = 2 * (nodes.saturating_sub(1) * connect_limit_width(nodes)).min(2 * processes);
    let queues = places.div_ceil(length.max(1)).max(1);
    if queues <= ACCEPT_QUEUES { Ok(queues) } else { Err(places.next_power_of_two()) }
}

/// How long connects count against their node's share while nothing is heard of their peer.
pub const CONNECT_LIMIT_PERIOD: Duration = ms(2000);

/// A connect that has not opened after this long has been lost, or is in a deep queue, or its port is
/// blocked.
pub const MISSED_CONNECT_TIME: Duration = ms(600);

/// How much of its wait for a node's connect limit counts against a channel whose own connects then never
/// open. The channel waits no longer than this while only some connects are answered, on a link with no
/// queue.
pub const LONGEST_COUNTED_WAIT: Duration = ms(1800);

/// A channel that has waited this long for a node's connect limit, with nobody vouching, connects regardless.
/// The connects under way may be failing for reasons of their own, and its link must not be reported untried.
pub const NODE_CONNECT_LIMIT_TIMEOUT: Duration = ms(4000);

/// How long one initiator's word that the peer's host answers is good for those that wait behind it.
pub const VOUCHED_TIME: Duration = ms(600);

/// How long an accepted connection has to say who it is.
pub const HELLO_TIMEOUT: Duration = ms(5000);

/// While others wait for room in the table, a channel that has moved nothing, or has been stuck, for this long loses its place.
pub const EVICTION_TIMEOUT: Duration = ms(3000);

/// The most files that the network takes, however many are allowed.
const FILES: usize = 4096;

/// A job of more processes than [`FILES`] cannot be connected to one in any case, and needs the memory. There
/// the network takes enough files for both lanes to every node, and no less than `LEAST_FILES`.
const FILES_PER_NODE: usize = 3;
const LEAST_FILES: usize = 1536;

/// The listener, the node's UDP socket, two epolls, a timer, and a pending accept on its way in.
const FIXED_FILES: usize = 6;

/// How many streams of each kind may be open.
#[derive(Clone, Copy, Debug)]
pub struct Caps {
    /// One for each channel that is connecting or connected.
    pub connections: usize,
    /// Accepted connections that have not said who they are.
    pub pending_accepts: usize,
    /// Connects beside a channel's first stream.
    pub standbys: usize,
}

impl Caps {
    /// Shares out half of the files that the process may open.
    pub fn within(file_limit: Option<u64>, processes: usize, nodes: usize) -> Self {
        let wanted =
            if processes > FILES { (FILES_PER_NODE * nodes).clamp(LEAST_FILES, FILES) } else { FILES };
        let files = file_limit.map_or(wanted, |limit| wanted.min((limit / 2) as usize));
        let (pending_accepts, standbys) = ((files / 8).max(1), (files / 16).max(1));
        Self {
            connections: files.saturating_sub(pending_accepts + standbys + FIXED_FILES).max(2),
            pending_accepts,
            standbys,
        }
    }

    /// A connect ends only when its peer accepts. If connects could fill two tables, neither would ever
    /// accept.
    pub fn connects(&self) -> usize {
        self.connections / 2
    }

    /// How many of the connections' places the tunnels of other processes may take.
    pub fn tunnel_streams(&self) -> usize {
        self.connections / 3
    }

    /// How many trials a process has under way for itself. They take the places of standbys.
    pub fn trials(&self) -> usize {
        self.standbys.div_ceil(2)
    }

    /// Among how many of its latest peers an overflowing process looks for those that deserve a connection.
    pub fn regulars(&self) -> usize {
        self.connections.div_ceil(4)
    }

    /// How many connections are retired at a time.
    pub fn retirements(&self) -> usize {
        self.connections.div_ceil(8)
    }
}

// The timeouts must leave room within the promises. The time that packets take comes on top.
const _: () = {
    // No path carries a channel's frames, and the last had reached the peer's kernel.
    assert!(end_before(ERROR_DEADLINE, &[PROBE_INTERVAL, LINK_TIMEOUT, TICK]));
    // A link breaks, and then the node at its other end is paused or lost.
    assert!(end_before(ERROR_DEADLINE, &[LONGEST_STALL, TICK]));
    assert!(end_before(ERROR_DEADLINE, &[LEAST_CALM, SILENCE_FOUND]));
    // No path leads to a peer that still computes.
    assert!(end_before(ERROR_DEADLINE, &[TEST_PERIOD, LINK_TIMEOUT, BEAT, BEAT]));
    // A node passes heartbeats but no data. The checks that follow a failed one begin two ticks apart, and the agent
    // waits as long again if round trips are slow.
    assert!(end_before(
        ERROR_DEADLINE,
        &[CHECK_PERIOD, TICK.saturating_mul(4 * (CUT_OFF_CHECKS as u32 - 1)), SILENCE_FOUND]
    ));
};

/// A packet counts as lost once it has been missing at so many ticks in a row. On crowded cores one lies unread for longer than a tick.
pub(super) const LOSS_TICKS: usize = 4;
