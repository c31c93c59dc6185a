//! The bounds of this crate.

/// How much of a scattered region is packed at a time on its way elsewhere. It stays in the nearest caches.
pub const STAGED_BYTES: usize = 16 << 10;

/// A shape this deep is copied into the next one rather than nested in it, unless it is repeated.
pub const NESTING_DEPTH: usize = 32;

/// No shape is deeper, since each repetition at least doubles its size.
pub const SHAPE_DEPTH: usize = NESTING_DEPTH + usize::BITS as usize;

/// How much of another process's memory is staged at a time. Each turn also pays for a system call.
pub const FETCHED_BYTES: usize = 128 << 10;

/// The widest gap between another process's runs that is read along with them. It is less than a page, so it
/// cannot be unmapped.
pub const BRIDGED_GAP_BYTES: usize = 2048;

/// The most spans that the kernel takes in one call, besides that of the [`Token`](crate::Token).
pub const SPANS_AT_ONCE: usize = libc::UIO_MAXIOV as usize - 1;

/// How many parts of another process's shape are read at a time.
pub const PARTS_AT_ONCE: usize = 256;

/// How many such windows on a shape one fetch keeps.
pub const WINDOWS: usize = 32;

/// From this length on, another process can read a run for about what it costs to copy it.
pub const LONG_RUN_BYTES: usize = 4096;

/// How many runs are looked at to judge a region's.
pub const SAMPLED_RUNS: usize = 16;
