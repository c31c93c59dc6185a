//! The bounds of the loop and of its checkpoints.

/// The loop gives up after this many passes in a row that neither confirmed a checkpoint nor lost a rank. Their
/// fault is then one that rebuilding does not mend.
pub const FUTILE_PASSES: usize = 10;

/// An array is copied this much at a time, so that its checksum reads it from the cache.
pub const COPY_BYTES: usize = 128 << 10;

/// An image goes to its file this much at a time, which is a whole stripe on most parallel file systems.
pub const WRITE_BYTES: usize = 1 << 20;

/// The stack of a thread that writes or removes files.
pub const STACK_BYTES: usize = 256 << 10;

/// While the loop waits for new spares: how often a rank looks whether a node has joined, and how often all try to rebuild
/// anyway, since a silent spare may answer again.
pub const NEWCOMER_POLL: std::time::Duration = std::time::Duration::from_millis(20);
pub const REBUILD_PERIOD: std::time::Duration = std::time::Duration::from_secs(5);

/// A rank waits this long for its disk before it meets the others again, and so hears of any fault.
pub const DISK_TURN: std::time::Duration = std::time::Duration::from_millis(100);

/// Rank 0 counts a checkpoint's files until all are there. Its pauses double, since each count lists the folder.
pub const FIRST_COUNT_PAUSE: std::time::Duration = std::time::Duration::from_millis(1);
pub const LONGEST_COUNT_PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

/// The largest array whose first value is compared among the ranks. The state of a generator of random numbers fits.
pub const SEED_BYTES: usize = 64 << 10;
