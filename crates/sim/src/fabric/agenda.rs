//! Virtual time: what is to happen, and when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// Things happen in order of time, and at the same time in the order in which they were added.
pub struct Agenda<T> {
    now: Duration,
    added: u64,
    /// The time in nanoseconds, the order of adding, and the slot. The things stay put, so the heap moves few bytes.
    queue: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self {
            now: Duration::ZERO,
            added: 0,
            queue: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
        }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn add(&mut self, at: Duration, what: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(what);
        self.added += 1;
        let at_ns = u64::try_from(at.max(self.now).as_nanos()).unwrap_or(u64::MAX);
        self.queue.push(Reverse((at_ns, self.added, slot)));
    }

    /// Moves on to the next entry, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Duration) -> Option<T> {
        let first = self.queue.peek().map(|&Reverse((at_ns, _, slot))| (Duration::from_nanos(at_ns), slot));
        let Some((at, slot)) = first.filter(|&(at, _)| at <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.queue.pop();
        self.now = at;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}
