//! The bounds of the C interface.

use std::time::Duration;

/// A handle's bits that say where its object is: a process may hold four million objects of each kind.
pub const HANDLE_INDEX_BITS: u32 = 22;

/// How many objects take turns in one place before it rests. With the index this makes 31 bits, so that a handle is a
/// positive Fortran integer.
pub const HANDLE_GENERATIONS: u32 = 511;

/// The memory of one kind's resting places. The more there are, the later a stale handle can be mistaken for a live one.
pub const RESTING_SLOTS_BYTES: usize = 512 << 10;

/// An error code's bits that hold its class.
pub const ERROR_CLASS_BITS: u32 = 7;

/// How many different errors of one class keep their full text. With the class this stays within `MPI_ERR_LASTCODE`,
/// and leaves one code for `MPIX_ERR_NO_QUORUM`.
pub const ERROR_TEXTS: usize = 126;

/// No variable lies below this, so data that would is at a null pointer, and not relative to `MPI_BOTTOM`.
pub const LOWEST_ADDRESS: isize = 4096;

/// If one element of a datatype spans more, a reduction with a user's operation first asks the kernel whether it has the room.
pub const UNCHECKED_SPAN_BYTES: usize = 1 << 30;

/// The least alignment of what `MPI_Alloc_mem` gives: a cache line.
pub const ALLOCATION_ALIGNMENT_BYTES: usize = 64;

/// From this size on it asks for huge pages, whose size on x86-64 is the second. Aligning a shorter block would waste too much.
pub const HUGE_ALLOCATION_BYTES: usize = 4 << 20;
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// How long a process that is ending waits for the engine, or for room in standard error. A signal handler that calls
/// `MPI_Abort` would wait for ever for the call that it has interrupted.
pub const ENDING_TIMEOUT: Duration = Duration::from_secs(3);

/// How long an ending process looks for the address of its call, and then for the line.
pub const LINE_TIMEOUT: Duration = Duration::from_millis(500);

/// How long an ending process lets the job's report take. That has shorter limits of its own.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// For how long `MPI_Waitall` waits for its other requests once one has failed, and a test of all keeps that to itself.
pub const WAIT_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// Replaces [`WAIT_AFTER_FAILURE`] after a silence or a broken link. Finding those can take 9.8 of the 10 s
/// that are promised, and the other requests have had that time too.
pub const WAIT_AFTER_SLOW_FAILURE: Duration = Duration::from_millis(200);
