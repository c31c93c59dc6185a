//! Virtual time: what is to happen, and when.

use std::collections::BTreeMap;
use std::time::Duration;

/// Things happen in order of time, and at the same time in the order in which they were added.
pub struct Agenda<T> {
    now: Duration,
    added: u64,
    entries: BTreeMap<(Duration, u64), T>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { now: Duration::ZERO, added: 0, entries: BTreeMap::new() }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn add(&mut self, at: Duration, what: T) {
        self.added += 1;
        self.entries.insert((at.max(self.now), self.added), what);
    }

    /// Moves on to the next entry, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Duration) -> Option<T> {
        let entry = self.entries.first_entry().filter(|entry| entry.key().0 <= limit);
        self.now = entry.as_ref().map_or(limit.max(self.now), |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }
}
