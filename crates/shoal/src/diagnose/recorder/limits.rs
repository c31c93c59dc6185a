//! The bounds of the flight recorder.

/// How many of a process's calls are kept.
pub const RECORDS: usize = 60;

/// How many of them are spared from being overwritten because their threads are still inside.
pub const SPARED_RECORDS: usize = RECORDS / 2;

/// What a process's records and totals take.
pub const SLOT_BYTES: usize = 4 << 10;

/// Tries at reading two clocks at once. The process may lose its core during one.
pub const CLOCK_TRIES: usize = 3;
