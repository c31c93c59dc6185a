//! How much the benchmark does.

use std::time::Duration;

/// How long a batch of calls should last, by the model's prediction.
pub const BATCH_NS: usize = 2_000_000;

/// The most calls in a batch.
pub const BATCH_CALLS: usize = 200;

/// The sweep has this many batches a round, so that its tail has samples enough.
pub const SWEEP_BATCHES: usize = 4;

/// The elements in a buffer, or in all of a rank's blocks. Most are primes, so that nothing divides evenly.
pub const ELEMENTS: [usize; 4] = [1, 509, 8_191, 131_101];

/// A candidate predicted to take more than this many times the cheapest is not tried.
pub const HOPELESS_RATIO: usize = 6;

/// A choice that takes no more than this many times the best is a good one.
pub const GOOD_RATIO: f64 = 1.1;

/// The main job asks whether its transpose has ended once in this many steps.
pub const STEPS_PER_POLL: usize = 32;

/// The length of the progress bar.
pub const BAR_COLUMNS: usize = 24;

/// How long the launcher and the terminal are given to draw the bar, before anything is timed.
pub const DRAWING_TIME: Duration = Duration::from_millis(5);

/// The messages with which the link is timed.
pub const LINK_MESSAGE_BYTES: [usize; 4] = [8, 4 << 10, 64 << 10, 1 << 20];

/// A batch of their round trips has at most so many, and so many bytes each way.
pub const LINK_TRIPS: usize = 500;
pub const LINK_BATCH_BYTES: usize = 16 << 20;
