//! What counts as limping, and how often a job moves for it. journal/moves.md says how these were chosen.

use std::time::Duration;

/// The ranks compare their measurements at the first commit that comes this long after the last comparison.
pub const WINDOW: Duration = Duration::from_secs(1);

/// A node is moved from once it has been blamed for so long, and in so many windows. One stall fills only one.
pub const LIMPING_TIME: Duration = Duration::from_secs(15);
pub const LIMPING_WINDOWS: u32 = 2;

/// A job's usual pace is the median of so many of its last windows in which no node was blamed.
pub const USUAL_WINDOWS: usize = 5;

/// A job has slowed down if its calls take this many times as long as usual.
pub const SLOWDOWN: f64 = 1.3;

/// A node's cores are blamed if its lead in computing over every other node has grown by this factor.
pub const LEAD_GROWTH: f64 = 1.5;

/// No lead counts as greater than this, since that over a node which hardly computes is mostly noise.
pub const GREATEST_LEAD: f64 = 16.0;

/// A node's pauses are blamed if they take this share of the time, and are this many times as long as any other's.
pub const PAUSED_SHARE: f64 = 1.0 / 3.0;
pub const PAUSED_LEAD: f64 = 4.0;

/// A link is blamed for losses if it has a part in so many of a window's, which are this share of all, and no other link has that share.
pub const TELLING_LOSSES: u64 = 20;
pub const SHARE_OF_LOSSES: f64 = 0.9;

/// A rank that polls so many times for each call waits by polling, so its time between calls is no computing.
pub const POLLS_IN_A_WAIT: u64 = 10;

/// A move has helped if, in one of the windows that follow it within this time, calls take no more than this share of what they did.
pub const TRIAL_TIME: Duration = Duration::from_secs(5);
pub const HELPED_SHARE: f64 = 0.85;

/// After a move that has not helped, or that more work could have caused, the job is left alone for so long.
pub const REST: Duration = Duration::from_secs(600);

/// After so many that have not helped, it is left alone for good.
pub const FUTILE_MOVES: u32 = 3;
