//! The constants of pacing. journal/pacing.md and journal/even-pace.md have the measurements.

/// A program that begins no wait for this long is not stepping. Its service thread may have taken over.
pub const LONGEST_GAP_NS: u64 = 2_000_000;

/// Bulk work gets at least one part in so many of a rank's time. That is less than a shift, so steps that leave any room lose nothing.
pub const SHARE_DIVISOR: u64 = 16;

/// An absence of the program counts for at most this much, which bounds the turn that follows it.
pub const MOST_OWED_NS: u64 = 64_000_000;

/// How many kinds of wait a rank remembers the length of.
pub const REMEMBERED_WAITS: usize = 32;

/// A pass in a wait starts no further step once it has done this much.
pub const PASS_BYTES: usize = 4 << 10;

/// Where a hop is shorter than this, no slice fits into a wait, and every step loses a whole one. Long sends
/// are then cut into parts of this size, which with its headers fills a network stack's largest packet.
pub const SHORT_HOP_NS: usize = 30_000;
pub const PART_BYTES: usize = 61 << 10;

/// A long copy or fetch in a wait is cut into parts of this size, which take about 10 us.
pub const COPY_PART_BYTES: usize = 32 << 10;

/// The headers of a frame and of its packet.
pub const FRAMING_BYTES: usize = 128;

/// Pacing counts on frames shrinking at most so many times. The next ones may not shrink at all, and would then stand in a queue.
pub const MOST_SHRINKING: u64 = 2;

/// The share of the link's rate that is booked, as a rule and by a rank with time to spare. The rest is for TCP's
/// acknowledgements, and lets queues drain.
pub const BOOKED_PER_MILLE: [u64; 2] = [975, 950];

/// The link is booked so many writes ahead, beyond the time for which the program will compute.
pub const LEAD_WRITES: u64 = 2;

/// More where frames are long, since those are written only early in a wait.
pub const LONG_LEAD_WRITES: u64 = 8;

/// The credit of a rank with time to spare covers the program's computing so many times.
pub const CREDIT_ABSENCES: u64 = 3;

/// A program that is never away from its waits for this long does not compute.
pub const LEAST_COMPUTING_NS: u64 = 50_000;

/// A wait has left the link dry if that is booked for at most this much of the computing which follows.
pub const DRY_PERCENT: u64 = 80;

/// So many waits after such a one begin with a shift.
pub const HASTY_WAITS: u64 = 2;

/// Where ranks queue for their cores, credit may take so many times as long if no step waits behind it.
pub const LONE_CREDIT_TIMES: usize = 2;

/// Credit covers a delay of so many writes, beyond the lead.
pub const CREDIT_WRITES: u64 = 4;

/// A frame of up to this size is written or read at any time, unless the program computes. Only a slow link has such
/// frames, and there a step loses more behind frames that have bunched up than it would to the write.
pub const URGENT_FRAME_BYTES: usize = 40 << 10;

/// A stage is taken to last at least its mean, less this much of its mean deviation.
pub const CAUTION_PERCENT: u64 = 30;

/// A slice of this length may start at any time. It is less than a step's messages vary by.
pub const HARMLESS_NS: u64 = 10_000;

/// A stage is overdue when it has lasted this much longer than it usually does. Until then its end is likely to come at any
/// moment, and a slice would hold up a step that is late already.
pub const OVERDUE_NS: u64 = 500_000;

/// Where frames are short, a rank works in shifts only once so many waits in a row have left work undone.
pub const WAITS_BEFORE_SHIFTS: u64 = 16;

/// A shift lasts at most this much of the usual time from one wait to the next.
pub const SHIFT_PERCENT: u64 = 10;

/// The same where hops are short and the program does not compute. No slice fits into such a wait, so the rank works to the
/// end of its shift even if the wait ends first.
pub const HELD_SHIFT_PERCENT: u64 = 33;
