//! How long `shoal status` looks, what it takes for a finding, and how much it shows.

use std::time::Duration;

/// A look is so many samples, this far apart.
pub const SAMPLES: usize = 4;
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(400);

/// It goes on, up to so many samples, while a job that moves has made fewer collectives than this.
pub const MOST_SAMPLES: usize = 12;
pub const TELLING_COLLECTIVES: f64 = 4.0;

/// The most questions under way, which the answers' queue must be able to hold.
pub const OPEN_QUESTIONS: usize = 32;
pub const ANSWER_QUEUE_BYTES: usize = 4 << 20;

/// A question is asked again after this long, of twice as many neighbours, and given up after so many tries.
pub const RETRY_PAUSE: Duration = Duration::from_millis(250);
pub const TRIES: u32 = 8;

/// The longest that one round of questions takes, however many go unanswered.
pub const ROUND_PATIENCE: Duration = Duration::from_secs(5);

/// A collective or any other call has stalled once somebody has waited in it for this long.
pub const STALL: Duration = Duration::from_secs(1);

/// A straggler computes for longer than its group's median by at least this time for each collective, this share of
/// that median, and this share of the time from one collective to the next.
pub const LATE_NS: f64 = 50e3;
pub const LATE_SHARE_OF_COMPUTING: f64 = 0.1;
pub const LATE_SHARE_OF_STEP: f64 = 0.001;

/// Where a look sees too few collectives, a habit takes this many since the job began.
pub const HABIT_COLLECTIVES: u64 = 8;

/// A link is slow if the median node's is this many times faster.
pub const SLOW_FACTOR: f64 = 4.0;

/// The most lines in a section of the screen, and the most ranges in a list of ranks.
pub const SHOWN_ROWS: usize = 4;
pub const SHOWN_RANGES: usize = 4;
