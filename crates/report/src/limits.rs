//! Every bound on what is kept and shown.

/// The calls of one series whose times are compared between ranks. Half of them go when there are more.
pub const SAMPLES: usize = 1024;

/// The samples in one summary, over all groups that it has heard only part of.
pub const OPEN_SAMPLES: usize = 1 << 18;

/// The series that one rank keeps. Calls of any others are counted, but not split into waiting and moving.
pub const SERIES: usize = 256;

/// The calls in a whole job's timeline, of about 100 bytes each in the file. Ranks get equal shares.
pub const SPANS: usize = 1 << 21;

/// How many trains of pings a node sends, to its partners by turns, for its link to be judged.
pub const PINGS: usize = 12;

/// Above this rate, pings time the processor that sends them and not the link.
pub const FASTEST_BYTES_PER_S: u64 = 1_000_000_000;

/// A link is slow if the median link's rate or delay is this many times better, and the delay by this much.
pub(crate) const SLOW_FACTOR: u64 = 4;
pub(crate) const NOTABLE_DELAY_NS: u64 = 100_000;

/// A busy machine may keep a rank from its core for this long, through no fault of the rank's. We have seen 200 ms.
pub(crate) const CHANCE_STALL_NS: u64 = 2_000_000_000;

/// The rows of a table.
pub(crate) const ROWS: usize = 10;

/// The rows of a table that only points at the worst.
pub(crate) const WORST_ROWS: usize = 5;

/// The columns of a chart. With more ranks or nodes than this, each stands for several.
pub(crate) const COLUMNS: usize = 256;
