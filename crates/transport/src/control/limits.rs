//! The bounds of a node's control block and of its agent's sockets.

use std::time::Duration;

/// How often the lease may double while holder after holder loses it in the middle of a turn.
pub const LEASE_DOUBLINGS: u64 = 3;

/// The smallest buffer. Sizes are powers of two, so every offset is a multiple of this.
pub const SMALLEST_BUFFER_BYTES: usize = 256;

/// The size of the arena. It is sparse, and its offsets fit 28 bits. A process usually takes 512 bytes of it, and about
/// 1 KiB more for each agreement that is open on its node at once.
pub const ARENA_BYTES: usize = SMALLEST_BUFFER_BYTES << 28;

/// How much of the arena every process keeps mapped: this much, and the second figure for each process of the node. A
/// buffer that lies beyond is mapped while it is read.
pub const MAPPED_BYTES: usize = 1 << 20;
pub const MAPPED_BYTES_PER_PROCESS: usize = 4 << 10;

/// Under a limit on the size of files, the arena is mapped whole. It then has this size, and the second figure for each
/// process of the node, but takes no more than the third figure's share of a limited address space.
pub const SYSTEM_V_BYTES: usize = 256 << 20;
pub const SYSTEM_V_BYTES_PER_PROCESS: usize = 1 << 20;
pub const SYSTEM_V_SHARE: usize = 32;

/// A multiple of every page size in use.
pub const PAGE_BYTES: usize = 64 << 10;

/// The largest UDP payload.
pub const PACKET_BYTES: usize = u16::MAX as usize;

/// How many control messages a queue keeps. Older ones that have not been read are lost.
pub const QUEUE_MESSAGES: usize = 32;

/// Room for a packet from every node at once. The kernel may grant less, and uses it only as packets queue.
pub const RECEIVE_QUEUE_BYTES: usize = 4 << 20;

/// The most packets that are read between two turns of the agent.
pub const PACKETS_PER_TURN: usize = 1024;

/// The datagrams of the longest train of pings, and how many of them the trains to one node have, by turns.
pub const CAR_BYTES: [usize; 5] = [0, 8 << 10, 60 << 10, 60 << 10, 60 << 10];
pub const TRAIN_CARS: [usize; 4] = [2, 3, 5, 2];

/// A train that takes less than the first may be followed by a longer one. Less than the second is not the link's time.
pub const QUICK_TRAIN_NS: i64 = 2_000_000;
pub const TELLING_TRAIN_NS: i64 = 190_000;

/// How many trains count, and for how long. Clocks drift apart by some microseconds a second.
pub const KEPT_TRAINS: usize = shoal_report::limits::PINGS;
pub const TRAIN_LIFE: Duration = Duration::from_secs(10);

/// No more than [`KEPT_TRAINS`] leave in this time, however often they are asked for. They and their echoes are about 620
/// packets of 1,500 bytes, and the budget for control packets is 1,000 in any 5 s.
pub const TRAIN_WINDOW: Duration = Duration::from_secs(6);

/// An emulated link holds a packet back only if its delay is at least this. The agent could not tell a shorter one.
pub const LEAST_EMULATED_DELAY: Duration = Duration::from_millis(1);

/// A gap between two heartbeats counts as a pause from this length on. Waiting for a core hardly makes one.
pub const LEAST_PAUSE: Duration = Duration::from_secs(1);

/// The stack of the heartbeat thread.
pub const STACK_BYTES: usize = 256 << 10;

/// What the agent can allocate while the program has the address space locked.
pub const HEAP_BYTES: usize = 2 << 20;

/// The heartbeat thread's time slice. A short one lets it preempt a computing rank as soon as it wakes.
pub const TIME_SLICE: Duration = Duration::from_micros(500);

/// How long the agent of a node whose processes have all ended tells its neighbours so, in one try.
pub const LAST_WORD_TIME: Duration = Duration::from_secs(2);

/// It is tried again for this much longer than ranks wait for a quorum, since their wait begins only after an error.
pub const LAST_WORD_GRACE: Duration = Duration::from_secs(30);

/// How often a newcomer repeats its application. Its sponsor spends a tenth of its budget of packets on that.
pub const APPLICATION_PERIOD: Duration = Duration::from_millis(50);

/// After how long without an answer a newcomer also asks its sponsors' hosts whether they have ended.
pub const APPLICATION_SUSPICION: Duration = Duration::from_millis(500);

/// After how long without an answer a newcomer that was started by hand gives up.
pub const APPLICATION_SILENCE: Duration = Duration::from_secs(10);
