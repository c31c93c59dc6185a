//! The bounds of the C interface.

use std::time::Duration;

/// A handle's bits that say where its object is: a process may hold four million objects of each kind.
pub const HANDLE_INDEX_BITS: u32 = 22;

/// A table refuses objects once fewer places than this are left. They are for threads that have just been promised one.
pub const SPARE_HANDLES: u32 = 1 << 16;

/// How many objects take turns in one place before a stale handle can be mistaken for a live one. With the
/// index this makes 31 bits, so that a handle is a positive Fortran integer.
pub const HANDLE_GENERATIONS: u32 = 511;

/// An error code's bits that hold its class.
pub const ERROR_CLASS_BITS: u32 = 7;

/// How many different errors keep their full text. With the class this stays within `MPI_ERR_LASTCODE`.
pub const ERROR_TEXTS: usize = 127;

/// In a list of more requests than this, `MPI_Waitany` does not search from the top.
pub const WATCHED_REQUESTS: usize = 64;

/// No variable lies below this, so data that would is at a null pointer, and not relative to `MPI_BOTTOM`.
pub const LOWEST_ADDRESS: isize = 4096;

/// The least alignment of what `MPI_Alloc_mem` gives: a cache line.
pub const ALLOCATION_ALIGNMENT_BYTES: usize = 64;

/// How long a process that is ending waits for the engine, or for room in standard error. A signal handler that calls
/// `MPI_Abort` would wait for ever for the call that it has interrupted.
pub const ENDING_PATIENCE: Duration = Duration::from_secs(3);

/// How long it lets the job's report take. That has shorter limits of its own.
pub const REPORT_PATIENCE: Duration = Duration::from_secs(10);
