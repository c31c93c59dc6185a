//! The bounds on everything that the network holds or waits for.

use std::time::Duration;

/// The largest datagram that may be sent.
pub const DATAGRAM_BYTES: usize = 60 << 10;

/// Room for a burst of datagrams. The kernel may grant less, and uses it only as they queue.
pub const DATAGRAM_QUEUE_BYTES: usize = 4 << 20;

/// The most questions from the job's owner that wait for an answer. Any more are dropped, and will be asked again.
pub(crate) const WAITING_QUESTIONS: usize = 8;

/// The most sockets that one `gather` learns of.
pub(crate) const READY_SOCKETS: usize = 256;

/// The most new connections that one `gather` takes.
pub(crate) const BATCH: usize = 32;

/// The most datagrams. Each costs far less, and a process that falls behind with them is taken for failed.
pub(crate) const DATAGRAM_BATCH: usize = 512;

/// Once a lane has moved this much, its other connections wait for the next `gather`.
pub(crate) const TURN_BYTES: usize = 256 << 10;

/// What any turn counts as, so that empty ones are bounded too.
pub(crate) const LEAST_TURN_BYTES: usize = 1 << 10;

/// How much is read before the size of a frame is known.
pub(crate) const READ_AHEAD_BYTES: usize = 64 << 10;

/// A frame of up to this size is copied aside if it has to wait, rather than hold a whole buffer.
pub(crate) const COPIED_FRAME_BYTES: usize = 16 << 10;

/// How many receive buffers are kept for reuse. Only the pages that frames have touched exist.
pub(crate) const KEPT_BUFFERS: usize = 32;

/// How many emptied backlogs are kept for reuse, and the largest that is.
pub(crate) const KEPT_BACKLOGS: usize = 4;
pub(crate) const KEPT_BACKLOG_BYTES: usize = 1 << 20;

/// How long a knock waits for the peer's kernel, whose own retries would back off for minutes.
pub(crate) const KNOCK_PATIENCE: Duration = Duration::from_secs(1);

/// The same for a dial, which spans the kernel's first retry. Where a round trip takes longer, no dial ever succeeds.
pub(crate) const CONNECT_PATIENCE: Duration = Duration::from_secs(2);

/// How many dials to one process may be under way in the whole job, unless that leaves a node less than one a lane.
pub(crate) const CALLERS: usize = 1024;
pub(crate) const LEAST_TURNSTILE_WIDTH: usize = 2;

/// How long dials that are under way count against their node's share.
pub(crate) const TURNSTILE_PERIOD_MS: u64 = 2000;

/// How long either end waits for the other's first message. A dial that gives up loses its place in the
/// listener's queue, so this is longer.
pub(crate) const GREETING_PATIENCE: Duration = Duration::from_secs(5);

/// The pause after a dial is turned away doubles from the first of these to the second.
pub(crate) const FIRST_REDIAL_PAUSE: Duration = Duration::from_millis(1);
pub(crate) const LAST_REDIAL_PAUSE: Duration = Duration::from_millis(500);

/// When to knock again after a break: a dying process may close its listener later than its connections.
pub(crate) const KNOCK_ECHOES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];

/// How long a full table waits for goodbyes to be answered before it retires more.
pub(crate) const STALL_PATIENCE: Duration = Duration::from_millis(100);

/// How often, and how many times, TCP probes a connection that the peer seems to have forgotten.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const PROBES: u32 = 120;

/// The datagrams of the longest train of pings, and how many of them each train has, from the shortest.
pub(crate) const CAR_BYTES: [usize; 5] = [0, 8 << 10, DATAGRAM_BYTES, DATAGRAM_BYTES, DATAGRAM_BYTES];
pub(crate) const TRAIN_CARS: [usize; 3] = [2, 3, 5];

/// A train that takes less than the first may be followed by a longer one. Less than the second is not the link's time.
pub(crate) const QUICK_TRAIN_NS: i64 = 2_000_000;
pub(crate) const TELLING_TRAIN_NS: i64 = 190_000;

/// How many trains count, and for how long. Clocks drift apart by some microseconds a second.
pub(crate) const KEPT_TRAINS: usize = shoal_report::limits::PINGS;
pub(crate) const TRAIN_LIFE: Duration = Duration::from_secs(10);

/// The most files that the network takes, however many are allowed.
const FILES: usize = 4096;

/// A job of more processes than that cannot be connected to one in any case, and needs the memory. There it takes
/// enough for both lanes to every node, and no less than the second figure.
const FILES_PER_NODE: usize = 3;
const LEAST_FILES: usize = 1536;

/// The listener, the UDP socket, two epolls, a timer, and a visitor on its way in.
const FIXED_FILES: usize = 6;

/// How many sockets of each kind may be open.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caps {
    /// Connections to peers, from dial or hello to goodbye.
    pub connections: usize,
    /// Accepted connections that have not said who they are.
    pub visitors: usize,
    pub knocks: usize,
}

impl Caps {
    /// Shares out half of the files that the process may open.
    pub fn within(file_limit: Option<u64>, processes: usize, nodes: usize) -> Self {
        let wanted =
            if processes > FILES { (FILES_PER_NODE * nodes).clamp(LEAST_FILES, FILES) } else { FILES };
        let files = file_limit.map_or(wanted, |limit| wanted.min((limit / 2) as usize));
        let (visitors, knocks) = ((files / 8).max(1), (files / 16).max(1));
        Self { connections: files.saturating_sub(visitors + knocks + FIXED_FILES).max(2), visitors, knocks }
    }

    /// A dial ends only when its peer accepts. If dials could fill two tables, neither would ever accept.
    pub fn dials(&self) -> usize {
        self.connections / 2
    }

    /// How many connections are retired at a time.
    pub fn retirements(&self) -> usize {
        self.connections.div_ceil(8)
    }
}
