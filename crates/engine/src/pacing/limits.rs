//! The constants of pacing. journal/pacing.md has the measurements.

/// A program that begins no wait for this long is not stepping. Its service thread may have taken over.
pub const LONGEST_GAP_NS: u64 = 2_000_000;

/// How many kinds of wait a rank remembers the length of.
pub const REMEMBERED_WAITS: usize = 32;

/// A pass in a wait starts no further step once it has done this much.
pub const PASS_BYTES: usize = 4 << 10;

/// Where a hop is shorter than this, no slice fits into a wait, and every step loses a whole one. Long sends and fetches
/// are then cut into parts of this size, which with its headers fills a network stack's largest packet.
pub const SHORT_HOP_NS: usize = 30_000;
pub const PART_BYTES: usize = 61 << 10;

/// The headers of a frame and of its packet.
pub const FRAMING_BYTES: usize = 128;

/// The share of the link's rate that is booked. The rest is for TCP's acknowledgements, and lets queues drain.
pub const BOOKED_PER_MILLE: u64 = 975;

/// The link is booked so many writes ahead, beyond the time for which the program will compute.
pub const LEAD_WRITES: u64 = 2;

/// More where frames are long, since those are written only early in a wait.
pub const LONG_LEAD_WRITES: u64 = 8;

/// A burst begins this long before the wait's usual end: the time to write a few short frames.
pub const BURST_NS: u64 = 100_000;

/// A rank sends in bursts if the program computes for at least this much of the usual time from one wait to the next.
pub const BURST_COMPUTING_PERCENT: u64 = 50;

/// A large call was late if the program stopped stepping, and waited for it for one part in this many of its time.
pub const LATE_ONE_IN: u64 = 16;

/// A wait has left the link dry if that is booked for at most this much of the computing which follows.
pub const DRY_PERCENT: u64 = 80;

/// So many waits after such a one begin with a shift.
pub const HASTY_WAITS: u64 = 2;

/// Credit covers a delay of so many writes, beyond the lead.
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

/// Where frames are short, a rank works in shifts only once so many waits in a row have left work undone.
pub const WAITS_BEFORE_SHIFTS: u64 = 16;

/// A shift lasts at most this much of the usual time from one wait to the next.
pub const SHIFT_PERCENT: u64 = 33;
