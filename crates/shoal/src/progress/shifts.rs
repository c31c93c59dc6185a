//! When a caller that waits for a small call does the bulk work that goes on beside it.
//!
//! A slab keeps a rank for as long as a hop takes, and a small call needs each rank several times. If ranks took up
//! slabs whenever they had a moment, the call would wait for one at each of those times. So all do their bulk work in
//! the same *shift*: once they have played their first part, while the call's messages are on their way.
//!
//! ```text
//! | SHIFT_DELAY at most | SHIFT_TIME | SHIFT_PAUSE | for as long as the call lasts
//! | small lane only     | both       | small only  | both
//! ```

use std::time::Instant;

use super::limits::{MISSED_SHIFTS, SHIFT_DELAY, SHIFT_PAUSE, SHIFT_TIME};

#[derive(Default)]
pub struct Shifts {
    /// The number of the small call, and when its shift begins at the latest, or has begun.
    call: Option<(u64, Instant)>,
    has_begun: bool,
    /// How many calls in a row have ended before their shifts.
    missed: u32,
}

impl Shifts {
    /// Whether bulk work must wait for a later pass. `is_on_network`: the call waits for another node.
    pub fn holds_bulk(&mut self, call: u64, is_on_network: bool, now: Instant) -> bool {
        let Some((_, start)) = self.call.as_mut().filter(|(known, _)| *known == call) else {
            let missed = if self.has_begun { 0 } else { self.missed % MISSED_SHIFTS + 1 };
            *self = Self { call: Some((call, now + SHIFT_DELAY)), has_begun: false, missed };
            return missed < MISSED_SHIFTS;
        };
        if !self.has_begun {
            self.has_begun = is_on_network || now >= *start;
            if self.has_begun {
                *start = now;
            }
            return !self.has_begun;
        }
        (SHIFT_TIME..SHIFT_TIME + SHIFT_PAUSE).contains(&(now - *start))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_call_that_lasts_holds_bulk_work_up_only_for_a_while() {
        let (mut shifts, start) = (Shifts::default(), Instant::now());
        let pause = SHIFT_DELAY + SHIFT_TIME;
        let times = [Duration::ZERO, SHIFT_DELAY / 2, SHIFT_DELAY, pause, pause + SHIFT_PAUSE];
        assert_eq!(
            times.map(|time| shifts.holds_bulk(0, false, start + time)),
            [true, true, false, true, false]
        );
    }

    #[test]
    fn calls_that_end_at_once_do_not_starve_it() {
        let (mut shifts, now) = (Shifts::default(), Instant::now());
        let turns = (0..10 * MISSED_SHIFTS).filter(|&call| !shifts.holds_bulk(call.into(), false, now));
        assert_eq!(turns.count(), 10);
    }
}
