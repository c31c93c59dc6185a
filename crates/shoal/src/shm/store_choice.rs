//! Whether long payloads are written to a ring through the cache or round it.
//!
//! A cached store must first take its line from the reader's cache. That is cheap between cores that share a cache, and on
//! some processors takes twice as long as a write to memory otherwise. Nothing says which holds in a virtual machine, so
//! each writer times both now and then. See journal/long-halos.md.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;
use std::time::Instant;

use shoal_os::{Region, store_fence};

use super::limits::{STORE_TRIAL_PERIOD, UNCACHED_GAIN_PERCENT};

#[derive(Default)]
pub struct StoreChoice {
    writes: u32,
    /// What cached and uncached stores have lately cost, in picoseconds a byte.
    costs: [Option<u64>; 2],
}

impl StoreChoice {
    /// Copies a long payload into a ring.
    #[inline(never)]
    pub fn copy(&mut self, (from, start): (&Region, usize), (ring, offset): (&Region, usize), bytes: usize) {
        let turn = self.writes % STORE_TRIAL_PERIOD;
        self.writes = self.writes.wrapping_add(1);
        let began = (turn < 2).then(Instant::now);
        let is_uncached = if began.is_some() { turn == 1 } else { self.prefers_uncached() };
        if is_uncached {
            from.stream_to(start, ring, offset, bytes);
            store_fence();
        } else {
            from.copy_to(start, ring, offset, bytes);
        }
        if let Some(began) = began {
            fence(SeqCst);
            self.note(is_uncached, began.elapsed().as_nanos() as u64 * 1000 / bytes as u64);
        }
    }

    /// A slow trial counts little, since an interrupt may have fallen into it.
    fn note(&mut self, is_uncached: bool, ps_per_byte: u64) {
        let cost = self.costs[usize::from(is_uncached)].get_or_insert(ps_per_byte);
        *cost = u64::midpoint(*cost, ps_per_byte.min(*cost * 3 / 2 + 2));
    }

    fn prefers_uncached(&self) -> bool {
        matches!(self.costs, [Some(cached), Some(uncached)] if uncached * (100 + UNCACHED_GAIN_PERCENT) < cached * 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_choice_follows_a_lasting_change_and_not_one_slow_trial() {
        let mut choice = StoreChoice::default();
        choice.note(false, 50);
        choice.note(true, 60);
        choice.note(false, 100_000);
        assert!(!choice.prefers_uncached());
        (0..5).for_each(|_| choice.note(false, 300));
        assert!(choice.prefers_uncached());
        (0..5).for_each(|_| choice.note(false, 50));
        assert!(!choice.prefers_uncached());
    }
}
