//! The constants of pacing. journal/pacing.md has the measurements.

/// A program that begins no wait for this long is not stepping. Its service thread may have taken over.
pub const LONGEST_GAP_NS: u64 = 2_000_000;

/// How many kinds of wait a rank remembers the length of.
pub const REMEMBERED_WAITS: usize = 32;

/// A pass in a wait starts no further step once it has done this much.
pub const PASS_BYTES: usize = 4 << 10;

/// The headers of a frame and of its packet.
pub const FRAMING_BYTES: usize = 128;

/// The share of the link's rate that is booked. The rest is for TCP's acknowledgements, and lets queues drain.
pub const BOOKED_PER_MILLE: u64 = 975;

/// The link is booked so many writes ahead, beyond the time for which the program will compute.
pub const LEAD_WRITES: u64 = 3;

/// A link that is booked for less than so many writes is about to run dry.
pub const DRY_WRITES: u64 = 3;

/// Credit covers a delay of so many writes, beyond the time for which the program computes.
pub const CREDIT_WRITES: u64 = 4;

/// A frame of up to this size is written or read at any time. Only a slow link has such frames, and there a step loses
/// more behind frames that have bunched up than it would to the write.
pub const URGENT_FRAME_BYTES: usize = 40 << 10;

/// A stage is taken to last at least its mean, less this much of its mean deviation.
pub const CAUTION_PERCENT: u64 = 100;

/// A slice of this length may start at any time. It is less than a step's messages vary by.
pub const HARMLESS_NS: u64 = 10_000;

/// A stage is overdue when it has lasted so many slices longer than it usually does.
pub const OVERDUE_SLICES: u64 = 4;

/// A rank works in shifts once so many waits in a row have left work undone,
pub const WAITS_BEFORE_SHIFTS: u64 = 4;

/// unless one part in this many of its time goes into bulk work anyway.
pub const FITTED_ONE_IN: u64 = 8;

/// A shift lasts this much of the time since the last one.
pub const SHIFT_PERCENT: u64 = 50;
