//! Delaying the calls of a repeated pass, so that a model which depends on timing computes something else.

use std::time::Duration;

use shoal::Communicator;

use super::limits::{
    AGREEING_PASSES, AGREEING_PASSES_IN_A_RACE, COARSE_TICK, GENTLE_SHAKE, HARD_SHAKES_IN_ALL, HARDEST_SHAKE,
    SHAKE_GROWTH, SHAKEN_CALLS,
};
use crate::draw_id;

pub struct Shaker {
    /// How many fresh passes have been held to the record before this one.
    earlier_passes: u32,
    /// This rank's place among the ranks, from 0 for the first to 1 for the last.
    place: f64,
    slept: Duration,
}

impl Shaker {
    pub fn new(earlier_passes: u32, comm: &Communicator) -> Self {
        let place = comm.rank() as f64 / (comm.size() - 1).max(1) as f64;
        Self { earlier_passes, place, slept: Duration::ZERO }
    }

    /// Sleeps before the program's call of that number, which counts from 1. Returns whether that call is among the shaken.
    pub fn shake(&mut self, call: u32) -> bool {
        if self.earlier_passes == 0 || call > SHAKEN_CALLS {
            return false;
        }
        let is_tick = call == 1 && self.earlier_passes == AGREEING_PASSES - 1;
        let delay = if is_tick { COARSE_TICK } else { self.longest().mul_f64(self.share()) };
        self.slept += delay;
        std::thread::sleep(delay);
        true
    }

    /// Random delays may leave a few ranks in one order by chance. So two passes line them up, once each way.
    /// Those come before the two that run on, which may write the results of the model.
    fn share(&self) -> f64 {
        match AGREEING_PASSES_IN_A_RACE.saturating_sub(self.earlier_passes) {
            4 => self.place,
            3 => 1.0 - self.place,
            _ => (draw_id() % 1000) as f64 / 1000.0,
        }
    }

    /// Only a race has more than [`AGREEING_PASSES`]. There a rank that is always first must be held back until another passes it.
    fn longest(&self) -> Duration {
        if self.slept >= HARD_SHAKES_IN_ALL {
            return GENTLE_SHAKE;
        }
        let growth = SHAKE_GROWTH.saturating_pow((self.earlier_passes + 1).saturating_sub(AGREEING_PASSES));
        GENTLE_SHAKE.saturating_mul(growth).min(HARDEST_SHAKE)
    }
}
