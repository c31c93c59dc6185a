//! How long `shoal status` looks, what it takes for a finding, and how much it shows.

use std::time::Duration;

/// A look is so many samples, this far apart.
pub const SAMPLES: usize = 4;
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(400);

/// The pause after each node has been asked to ping a partner, and how long that may put off the next sample.
pub const PING_INTERVAL: Duration = Duration::from_millis(70);
pub const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// A look goes on, up to so many samples, while a job that moves has made fewer collectives than the first of these,
/// or than the second if a rank seems late.
pub const MOST_SAMPLES: usize = 12;
pub const TELLING_COLLECTIVES: f64 = 4.0;
pub const CONVINCING_COLLECTIVES: f64 = 32.0;

/// A collective or any other call has stalled once somebody has waited in it for this long.
pub const STALL: Duration = Duration::from_secs(1);

/// A straggler computes for longer than its communicator's median by at least this time for each collective,
/// and this share of that median.
pub const LATE_NS: f64 = 50e3;
pub const LATE_SHARE_OF_COMPUTING: f64 = 0.1;

/// It must also be late by the first of these shares of the time from one collective to the next. The second is enough
/// if it computes for twice the median, and is so many times later than any rank that is not named.
pub const LATE_SHARE_OF_STEP: f64 = 0.1;
pub const LEAST_SHARE_OF_STEP: f64 = 0.001;
pub const OUTLIER_FACTOR: f64 = 3.0;

/// No more than one rank in so many is an outlier.
pub const RANKS_PER_OUTLIER: usize = 16;

/// A rank that polls this many times more often than its communicator's median, plus one, is waiting and not
/// late.
pub const POLLING_FACTOR: f64 = 2.0;

/// Where a look sees too few collectives, a habit takes this many since the job began.
pub const HABIT_COLLECTIVES: u64 = 8;

/// A node is a hub if its traffic is this many times the median node's, and this share of what the median link carries.
pub const HUB_FACTOR: f64 = 2.0;
pub const HUB_SHARE_OF_LINK: f64 = 0.25;

/// A link is lossy if so many of its packets are lost during a look.
pub const TELLING_LOSSES: u64 = 6;

/// A look goes on, up to so many samples, while it is unclear where packets are being lost.
pub const MOST_SAMPLES_OF_LOSSES: usize = 9;

/// If this share of a node's losses is with one other node, either of the two may be at fault.
pub const PARTNERS_SHARE_OF_LOSSES: f64 = 0.9;

/// How often a node that is being drained is asked how that stands.
pub const DRAIN_POLL: Duration = Duration::from_millis(100);

/// How often all other nodes are asked whether they have lost it. The drain is given up once most have missed so many rounds.
pub const CENSUS_PERIOD: Duration = Duration::from_secs(5);
pub const UNHEARD_CENSUSES: u32 = 4;

/// The most lines in a section of the screen, and the most ranges in a list of ranks.
pub const SHOWN_ROWS: usize = 4;
pub const SHOWN_RANGES: usize = 4;

/// How many descriptors of a process are read in the search for ranks, unless it shows another sign of being one.
pub const FEW_DESCRIPTORS: usize = 64;
