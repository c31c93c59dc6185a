//! Virtual time: what is to happen, and when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// Of a key in the queue, so many bits hold the slot, and the rest of its lower half the order of adding.
const SLOT_BITS: u32 = 28;

/// Things happen in order of time, and at the same time in the order in which they were added.
pub struct Agenda<T> {
    now: Duration,
    added: u64,
    /// The time in nanoseconds, the order of adding, and the slot. The things stay put, so the heap moves few bytes.
    queue: BinaryHeap<Reverse<u128>>,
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
        assert!(slot >> SLOT_BITS == 0 && self.added.leading_zeros() >= SLOT_BITS, "the agenda is full");
        self.queue.push(Reverse(u128::from(at_ns) << 64 | u128::from(self.added << SLOT_BITS | slot as u64)));
    }

    /// Moves on to the next entry, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Duration) -> Option<T> {
        let unpack = |key: u128| (Duration::from_nanos((key >> 64) as u64), key as usize % (1 << SLOT_BITS));
        let first = self.queue.peek().map(|&Reverse(key)| unpack(key));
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
