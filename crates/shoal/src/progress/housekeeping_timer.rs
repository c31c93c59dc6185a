//! The instants at which all processes of a job do their housekeeping.
//!
//! Housekeeping is a system call or two, and neighbours in a halo exchange or a collective wait for each
//! other. If each chose its own moments, all would pay for the pauses of every one. On a common beat they pay
//! once.

use std::time::{Duration, Instant, UNIX_EPOCH};

use super::limits::ROUND_INTERVAL;

/// Beats at the multiples of [`ROUND_INTERVAL`] on the wall clock, which the job's machines have in common.
pub struct HousekeepingTimer {
    /// An instant, and what that clock said then.
    origin: (Instant, Duration),
}

impl HousekeepingTimer {
    pub fn new() -> Self {
        Self { origin: (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default()) }
    }

    /// The first beat after `now`.
    pub fn next_beat(&self, now: Instant) -> Instant {
        let time = self.origin.1 + now.saturating_duration_since(self.origin.0);
        now + ROUND_INTERVAL - Duration::from_nanos((time.as_nanos() % ROUND_INTERVAL.as_nanos()) as u64)
    }
}
