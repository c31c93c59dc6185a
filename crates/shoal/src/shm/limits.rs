//! The bounds of a node's shared memory.

use std::time::Duration;

/// The size of the node's file. It is sparse, and segments are never reused, so it is simply vast.
pub const FILE_BYTES: u64 = 1 << 62;

/// The size of the System V memory that replaces the file under a limit on file sizes: an eighth of the
/// address space, and segments for 65,000 communicators.
pub const SYSTEM_V_BYTES: usize = 1 << 44;

/// The largest shared-memory window. It keeps an absurd request from using up the file.
pub const WINDOW_BYTES: usize = 1 << 45;

/// A multiple of every page size in use.
pub const PAGE_BYTES: usize = 64 << 10;

/// A cache line.
pub const LINE_BYTES: usize = 64;

/// What keeps two writers apart: two cache lines, since processors fetch them in pairs.
pub const APART_BYTES: usize = 2 * LINE_BYTES;

/// What a node's rings take if every pair of its processes fills both lanes. Beyond 65 processes even the
/// smallest would take more, so senders [share rings](super::shared_ring).
pub const ALL_RINGS_BYTES: usize = 50 << 20;

/// What a node's rings and its [pool](super::pool) take together, at most.
pub const RINGS_AND_POOL_BYTES: usize = 108 << 20;

/// The pool may have this much even on a node whose rings leave less.
pub const LEAST_POOL_BYTES: usize = 32 << 20;

/// What a shared ring takes beyond its bytes, since it begins and ends inside pages.
pub const RING_SLACK_BYTES: usize = 4 << 10;

/// The pool has no more than this for each process, which is about what a core's own cache holds.
pub const POOL_BYTES_A_PROCESS: usize = 2 << 20;

/// The largest payload inside a node, which is the longest eager message.
pub const FRAME_BYTES: usize = 64 << 10;

/// What stays unused after each buffer. A processor fetches beyond the end of what it copies, and would take the lines of the
/// next buffer from the two processes that use it.
pub const BUFFER_GAP_BYTES: usize = 4 << 10;

/// How much of its share of the pool a process may keep.
pub const KEPT_PERCENT: usize = 80;

/// How many buffers a process keeps for one other.
pub const KEPT_PAIR_BUFFERS: usize = 16;

/// How much the pooled payloads of one ring may hold. Their buffers take up to twice as much.
pub const POOLED_BYTES_A_RING: usize = 4 * FRAME_BYTES;

/// A fragment of a long message follows only while less than so many eighths of its ring are taken. It must be over two.
pub const AMPLE_EIGHTHS: u64 = 3;

/// In a stream that goes one way, a payload stays out of the pool if a lap of the ring holds so many like it.
pub const UNPOOLED_LAP_DIVISOR: usize = 8;

/// How many shared rings a receiver has. It is a prime, so that neighbours in a grid seldom begin on the same one.
pub const SHARED_RINGS: usize = 11;

/// The largest shared ring. Its records are no larger than those of the smallest ring.
pub const LARGEST_SHARED_RING_BYTES: usize = 16 << 10;

/// How often a sender looks at the lock of a shared ring before it gives up. That outlasts the push of a short frame.
pub const LOCK_TRIES: usize = 64;

/// How long it then sleeps at most before it looks again.
pub const LOCKED_OUT_SLEEP: Duration = Duration::from_millis(1);

/// How many segments of a node can have their [roll](super::roll) in its table. A key has room for fewer than [`PAGE_BYTES`].
pub const TABLED_ROLLS: usize = 2048;

/// The [staging memory](super::staging) that a node keeps for all its communicators.
pub const STAGING_BYTES: usize = 128 << 20;

/// Staging is leased in multiples of this.
pub const STAGING_CHUNK_BYTES: usize = 512 << 10;

/// The smallest ring.
pub const SMALLEST_RING_BYTES: usize = 4 << 10;

/// The largest ring, which still fits a core's own cache.
pub const LARGEST_RING_BYTES: usize = 512 << 10;

/// A record up to this size is pushed out to the shared cache. For long ones that costs the writer too much.
pub const SHARED_RECORD_BYTES: usize = 512;

/// The most that a writer takes into its cache for the next record. It fits the overhang of the smallest ring.
pub const CLAIMED_BYTES: usize = SMALLEST_RING_BYTES / 2;

/// A payload of this size may be written round the cache.
pub const LONG_PAYLOAD_BYTES: usize = 2 << 10;

/// Of so many long payloads, one is timed with cached stores and one with uncached ones.
pub const STORE_TRIAL_PERIOD: u32 = 64;

/// How much faster uncached stores must be, since their reader has to fetch the data from memory.
pub const UNCACHED_GAIN_PERCENT: u64 = 30;

/// How much of a payload is fetched all at once, before it is copied.
pub const PREFETCHED_BYTES: usize = 4 << 10;

/// A process with at most so many rings prefetches them all at the start of each pass.
pub const PREFETCHED_RINGS: usize = 32;

/// The most frames taken from one ring in one pass, so that a fast sender cannot starve the others.
pub const BURST_FRAMES: usize = 32;

/// The most receivers whose frames share one fence.
pub const UNFENCED_ADDRESSEES: usize = 16;

/// With fewer ranks than this to a core, even a yield that does not hand the core on beats a short sleep.
pub const SMALLEST_POLL_GROUP: usize = 4;

/// How often a rank with nothing else to do reads the counters that it waits for, in one pass. That loop sees a signal
/// sooner than the next pass would, and leaves more of the core to its other hardware thread.
pub const COUNTER_POLLS: usize = 12;
