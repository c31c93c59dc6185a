//! How the runtime's times stretch where dozens of ranks share each core.
//!
//! A rank that is ready to run there waits for a *turn* of all the others. A timer that is shorter than that rings at every
//! step, finds the caller merely queueing for its core, and takes that core from a rank with work to do. So each is longer
//! by a turn, or by a part of one. See journal/turns-of-a-crowded-core.md.

use std::time::Duration;

use super::limits::{
    FIRST_SHORT_SLEEP, LARGE_CALL_TURNS, LAST_LOOK_TIME, LONG_HOP, LONGEST_TURN_RANKS, RANK_TURN_TIME,
    SHORTEST_TURN_RANKS, YIELD_TIME,
};

/// The time in which all ranks of a core run once. It is zero where they are too few to matter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn(Duration);

impl Turn {
    /// For so many ranks to a core, on nodes a `hop` apart. Where hops are short, a waiter would spend its longer wait on yields.
    /// Steps gain a third there too, but the tests that judge 1,024 ranks on one machine have not been tried with that.
    pub fn among(crowding: usize, hop: Duration) -> Self {
        let counts = crowding >= SHORTEST_TURN_RANKS && hop >= LONG_HOP;
        let ranks = if counts { crowding.min(LONGEST_TURN_RANKS) } else { 0 };
        Self(RANK_TURN_TIME * ranks as u32)
    }

    /// `time`, for something that has to queue for the core too.
    #[inline]
    pub fn after(self, time: Duration) -> Duration {
        time + self.0
    }

    /// A caller puts this alarm off only when it is near, and may have to queue for the core before that and after it.
    pub fn last_look_time(self) -> Duration {
        LAST_LOOK_TIME + 4 * self.0
    }

    /// Whether a yield or a needless wake-up takes the core from a queue of others, and finds the caches cold.
    #[inline]
    pub fn is_long(self) -> bool {
        !self.0.is_zero()
    }

    /// For how long a waiter takes short sleeps before it leaves its wait to the service thread, after which each piece of work
    /// wakes both. A large call has work for a rank only every few turns.
    pub fn restless_time(self, has_large_call: bool) -> Duration {
        YIELD_TIME + self.0 * if has_large_call { LARGE_CALL_TURNS } else { 1 }
    }

    /// Nothing may end this sleep early, so it stays well within a turn.
    pub fn first_short_sleep(self) -> Duration {
        FIRST_SHORT_SLEEP + self.0 / 8
    }

    /// How long a caller has to let go of the lock before the service thread, which it has called, takes its core.
    pub fn parking_time(self) -> Duration {
        self.0 / 512
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_ranks_to_a_core_stretch_nothing_and_thousands_little_of_the_ten_seconds() {
        assert_eq!(Turn::among(15, LONG_HOP).last_look_time(), LAST_LOOK_TIME);
        assert!(Turn::among(usize::MAX, LONG_HOP).last_look_time() < Duration::from_millis(300));
    }
}
