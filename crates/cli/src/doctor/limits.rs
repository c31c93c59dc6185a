//! What the doctor expects a job to need.

use std::time::Duration;

/// What a rank takes of a machine's memory in a job that does next to nothing.
pub const LEAST_RANK_MIB: usize = 1;

/// What Shoal allows itself: 4 MiB of private memory a rank, and 256 MiB shared by a node of 64.
pub const AMPLE_RANK_MIB: usize = 8;

/// More nodes than any one machine could emulate.
pub const DEALT_NODES: usize = 8192;

/// How long a datagram may take from this machine to itself.
pub const ECHO_TIMEOUT: Duration = Duration::from_secs(2);

/// How long the trial job may take to start, and to make a call.
pub const TRIAL_TIMEOUT: &str = "30s";

/// A short datagram, as the kernel charges it to a socket's queue.
pub const QUEUED_BYTES_PER_NODE: usize = 1 << 10;

/// A limit on the size of files that is enough for 400 ranks on a node, and 100,000 in the job.
pub const LEAST_FILE_MIB: usize = 2;

/// A higher limit on open files gives a rank no more connections.
pub const MOST_USEFUL_FILES: usize = 8192;
