//! The sizes that bound memory and choose between ways to reach the disk.

use std::time::Duration;

/// How much of the file an aggregator holds at a time, unless the hint `cb_buffer_size` says otherwise.
pub const BLOCK_BYTES: u64 = 4 << 20;

/// The most that a hint can make a block or a stripe. Offsets in a block must fit 32 bits.
pub const MAX_BLOCK_BYTES: u64 = 1 << 30;

/// A leader or an aggregator holds at most this many blocks' worth of other ranks' data and lists of runs.
pub const STAGED_BLOCKS: u64 = 16;

/// No aggregator is given less than a block divided by this, so a small collective call involves few of them.
pub const DOMAINS_PER_BLOCK: u64 = 4;

/// Nodes keep their own data if its stretches average a block divided by this: 256 KiB, which repays a request to a file server.
pub const STRETCHES_PER_BLOCK: u64 = 16;

/// A stretch goes on over holes of up to a block divided by this: 32 KiB.
pub const GAPS_PER_BLOCK: u64 = 128;

/// The most stretches that the ranks of a node list together, at 16 bytes each.
pub const MAX_STRETCHES: usize = 1 << 18;

/// At how many offsets nodes compare their stretches.
pub const OVERLAP_PROBES: usize = 125;

/// Nodes keep their own data only if fewer than one in so many of those offsets is in the stretches of a second node.
pub const PROBES_PER_OVERLAP: u64 = 4;

/// How many ranks of a node that keeps its own data go to the disk. They share the memory of one block.
pub const OWN_AGGREGATORS: usize = 4;

/// If every rank's runs are this long on average, aggregating would only add copies.
pub const LONG_RUN_BYTES: u64 = 1 << 20;

/// How much an independent access moves at a time. It bounds the copy of a scattered buffer.
pub const CHUNK_BYTES: usize = 4 << 20;

/// An independent read takes in holes of up to this size, which cost about as much as another system call.
pub const SIEVED_HOLE_BYTES: u64 = 8 << 10;

/// The most runs that one such read serves.
pub const SIEVED_RUNS: usize = 1 << 16;

/// A block goes through a mapping if it has so many runs, which pay for mapping it.
pub const MIN_MAPPED_RUNS: usize = 64;

/// Its runs must also start at most this far apart on average, since a page fault costs about as much as a write.
pub const MAX_MAPPED_STRIDE_BYTES: usize = 2 << 10;

/// How often the ranks open a file that another program replaces meanwhile, before they give up.
pub const OPEN_ATTEMPTS: usize = 8;

/// The first and the longest pause between two tries for a lock on a file.
pub const LOCK_PAUSES: [Duration; 2] = [Duration::from_micros(20), Duration::from_millis(10)];

/// How long a call tries again while the lock of a left-out rank, another job or a program bars the file. The last pause may be as long again.
pub const FENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a rank that finds a lock abandoned waits to hear who has failed. It is less than the promised 10 seconds.
pub const ABANDONED_LOCK_TIMEOUT: Duration = Duration::from_secs(9);

/// The stack of a file's thread, which drives the engine in a collective call.
pub const STACK_BYTES: usize = 2 << 20;

/// How long a writer keeps one lock of the fence before it takes another, which shows other jobs that it is not stalled.
pub const FENCE_RENEWAL: Duration = Duration::from_millis(250);

/// How long a rank that knows of a failure waits for the lock of atomic mode, which another survivor may hold.
pub const SURVIVORS_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
