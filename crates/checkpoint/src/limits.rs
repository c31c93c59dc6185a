//! The bounds of the loop and of its checkpoints.

/// An array is copied this much at a time, so that its checksum reads it from the cache.
pub const COPY_BYTES: usize = 128 << 10;

/// An image goes to its file this much at a time, which is a whole stripe on most parallel file systems.
pub const WRITE_BYTES: usize = 1 << 20;

/// The stack of a thread that writes or removes files.
pub const STACK_BYTES: usize = 256 << 10;

/// A rank waits this long for its disk before it meets the others again, and so hears of any fault.
pub const DISK_TURN: std::time::Duration = std::time::Duration::from_millis(100);

/// How often a keeper tells its launcher that it is still saving.
pub const SAVING_BEAT: std::time::Duration = std::time::Duration::from_millis(500);

/// Rank 0 counts a checkpoint's files until all are there. Its pauses double, since each count lists the folder.
pub const FIRST_COUNT_PAUSE: std::time::Duration = std::time::Duration::from_millis(1);
pub const LONGEST_COUNT_PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

/// The most that the loop reduces in one call. A call's scratch is twice its size, and a much longer one may connect every node to
/// every other. See journal/few-connections.md.
pub const REDUCED_BYTES: usize = 16 << 10;

/// How long a job that resumes waits for the end of the one before, whose processes may still be dying.
pub const DYING_JOB_TIME: std::time::Duration = std::time::Duration::from_secs(5);

/// How long a rank that shares a window waits for the others to restore their arrays, and how often it looks.
pub const RESTORES_WAIT: std::time::Duration = std::time::Duration::from_secs(5);
pub const RESTORES_POLL: std::time::Duration = std::time::Duration::from_millis(1);
