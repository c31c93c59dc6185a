//! Measuring a wait that must not end sooner because the launcher has been suspended along with its job.

use std::time::{Duration, Instant};

use super::limits::TICK;

pub struct Clock {
    last_step: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { last_step: Instant::now() }
    }

    /// The time since the last step. Whoever waits for a time must take one every [`TICK`].
    pub fn step(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.last_step, Instant::now());
        (self.last_step - before).min(2 * TICK)
    }
}
