//! Broken links, as one process has seen them.

use std::time::Duration;

use shoal_wire::limits::LINK_TIMEOUT;

/// What one process has seen of broken links.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outages {
    /// How many communicators broken links have closed.
    pub closed_comms: u64,
    /// The first and the last time of the latest spell in which frames were reported as stuck.
    stuck: Option<(Duration, Duration)>,
}

impl Outages {
    /// Channels repeat such a report for as long as it holds. One that has recovered makes none for a whole timeout.
    pub fn note_stuck_frames(&mut self, now: Duration) {
        self.stuck = Some((self.stuck_since(now).unwrap_or(now), now));
    }

    pub fn stuck_since(&self, now: Duration) -> Option<Duration> {
        self.stuck.filter(|&(_, last)| now < last + LINK_TIMEOUT).map(|(first, _)| first)
    }
}
