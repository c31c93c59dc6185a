//! The bounds of the protocol.

use std::time::Duration;

/// The longest name of a store, key and value, each with C's terminating zero. These are Hydra's and Slurm's.
pub(crate) const STORE_NAME_BYTES: usize = 256;
pub(crate) const KEY_BYTES: usize = 64;
pub(crate) const VALUE_BYTES: usize = 1024;

/// The longest line that either end accepts.
pub const LINE_BYTES: usize = 4096;

/// How much of such a line may be keys and values.
pub(crate) const LISTED_BYTES: usize = LINE_BYTES - 32;

/// The longest line that the client sends. Slurm takes each read of 1,024 bytes for one request.
pub(crate) const REQUEST_BYTES: usize = 1000;

/// How many runs of consecutive processes fit in such a line, at up to 18 bytes each.
pub(crate) const REQUEST_RUNS: usize = 50;

/// The largest job that the client believes in. Each process keeps a few bytes for every other.
pub const PROCESSES: usize = 1 << 24;

/// A rank that has finalized waits for its output to be written for as long as its launcher does, which is in effect for ever.
pub const FLUSH: Duration = Duration::from_secs(u32::MAX as u64);

/// How long a rank that is leaving waits for a launcher, which may be dead or cut off.
pub const FAREWELL: Duration = Duration::from_secs(2);

/// PMIx sets no limit. This holds the record of the largest node.
pub(crate) const PMIX_VALUE_BYTES: usize = 1 << 17;
