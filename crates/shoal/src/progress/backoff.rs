//! What a waiter does between two fruitless passes: spin, then yield, then give up and sleep.
//!
//! Spinning is the fastest way to wait on a core of one's own and the slowest on a shared one. Nothing tells
//! a process which it has, since other nodes or jobs may be on the same cores. So it counts how many of its
//! yields really gave the core away. Where hops are long, it soon takes short sleeps instead.

use std::hint;
use std::time::{Duration, Instant};

use shoal_os::process::preemptions;
use shoal_wire::Sources;

use super::home::Home;
use super::limits::{
    LONG_HOP, LONGEST_YIELD_TIME, NETWORK_PASS_WEIGHT, SAMPLE_YIELDS, SPIN_PASSES, WAKEFUL_TIME, YIELD_TIME,
};

#[derive(Default)]
pub struct Backoff {
    /// These five are about the time since anything last moved.
    spins: u32,
    first_yield: Option<Instant>,
    waited: Duration,
    is_drowsy: bool,
    is_exhausted: bool,

    has_long_hops: bool,
    home: Option<Home>,
    is_crowded: bool,
    yields: u32,
    preemptions: u64,
}

impl Backoff {
    pub fn set_hop(&mut self, hop: Duration) {
        self.has_long_hops = hop >= LONG_HOP;
    }

    /// Says that no core need be shared.
    pub fn set_home(&mut self, home: Home) {
        self.home = Some(home);
        home.go();
    }

    /// Something has moved.
    #[inline]
    pub fn renew(&mut self) {
        (self.spins, self.first_yield, self.is_drowsy, self.is_exhausted) = (0, None, false, false);
        self.waited = Duration::ZERO;
    }

    /// A short sleep has run to its end and brought nothing.
    pub fn exhaust(&mut self) {
        self.is_exhausted = true;
    }

    /// One of a series of shorter sleeps has ended.
    pub fn tire(&mut self) {
        self.is_exhausted |= self.first_yield.is_some_and(|start| start.elapsed() >= YIELD_TIME);
    }

    /// A nap has ended. After many in a row it is time to sleep.
    pub fn count_nap(&mut self) {
        self.is_exhausted |=
            self.first_yield.get_or_insert_with(Instant::now).elapsed() >= LONGEST_YIELD_TIME;
    }

    /// Whether it is time for a short sleep, even with no poller.
    #[inline]
    pub fn is_drowsy(&self) -> bool {
        self.is_drowsy
    }

    /// Whether it has been yielding for `time`, or is drowsy.
    #[inline]
    pub fn has_waited(&self, time: Duration) -> bool {
        self.waited >= time || self.is_drowsy
    }

    /// Whether it is time to sleep.
    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    /// Whether yields have lately given the core away.
    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// A pass over `sources` has found nothing. Returns whether the caller should yield.
    #[inline]
    pub fn rest(&mut self, sources: Sources, may_sleep: bool) -> bool {
        if self.is_crowded || self.spins >= SPIN_PASSES {
            // A caller that polls may have work between its polls, and a yield costs several of them.
            if !may_sleep {
                self.spins = 0;
            }
            return self.give_way(may_sleep);
        }
        self.spins += if sources == Sources::Node { 1 } else { NETWORK_PASS_WEIGHT };
        hint::spin_loop();
        false
    }

    fn give_way(&mut self, may_sleep: bool) -> bool {
        let now = Instant::now();
        let waited = now - *self.first_yield.get_or_insert(now);
        self.waited = waited;
        self.is_drowsy = self.has_long_hops && waited >= WAKEFUL_TIME;
        if waited >= LONGEST_YIELD_TIME {
            self.is_exhausted = true;
            // A caller that polls goes on yielding instead, until a whole sample shows that the core is its
            // own.
            if may_sleep || !self.is_crowded && self.yields == 0 {
                return false;
            }
        }
        self.yields += 1;
        if self.yields == SAMPLE_YIELDS {
            let before = std::mem::replace(&mut self.preemptions, preemptions());
            self.is_crowded = self.preemptions.wrapping_sub(before) >= u64::from(SAMPLE_YIELDS / 8);
            self.is_exhausted = waited >= YIELD_TIME;
            self.yields = 0;
            if let Some(home) = self.home.filter(|_| self.is_crowded) {
                home.go();
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_long_wait(is_crowded: bool) -> Backoff {
        let first_yield = Some(Instant::now() - LONGEST_YIELD_TIME);
        Backoff { spins: SPIN_PASSES, first_yield, is_crowded, ..Backoff::default() }
    }

    /// Otherwise it is preempted inside the lock, and its service thread cannot drive the engine.
    #[test]
    fn a_poll_on_a_shared_core_never_stops_yielding() {
        let mut backoff = after_a_long_wait(true);
        assert!((0..SAMPLE_YIELDS).all(|_| backoff.rest(Sources::Node, false)));
    }

    #[test]
    fn a_poll_on_its_own_core_spins_again_after_each_yield() {
        let mut backoff = Backoff::default();
        let yields = (0..3 * SPIN_PASSES).filter(|_| backoff.rest(Sources::Node, false)).count();
        assert!((1..=2).contains(&yields), "{yields} yields");
    }

    #[test]
    fn a_poll_on_its_own_core_and_a_wait_that_may_sleep_do_stop() {
        assert!(!after_a_long_wait(false).rest(Sources::Node, false));
        let mut backoff = after_a_long_wait(true);
        assert!(!backoff.rest(Sources::Node, true) && backoff.is_exhausted());
    }
}
