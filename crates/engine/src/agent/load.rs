//! How full the node's link is, by the answers to its pings. [Soundings](crate::fault::Soundings) are paced by that.
//!
//! A process cannot tell by itself: its stuck sounding may be on a broken link, or behind those of the node's other processes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::limits::{EASING_TICKS, MOST_STRAIN, STRAINING_TICKS};
use crate::limits::PROMPT_ECHO;

#[derive(Default, Serialize, Deserialize)]
pub struct Load {
    /// The shortest round trip so far, which is taken to have met no queue.
    shortest: Option<Duration>,
    /// The ticks since an answer was nearly as quick.
    slow_ticks: u32,
    /// It falls by one at each tick, and is [`EASING_TICKS`] for each halving.
    strain: u32,
}

impl Load {
    pub fn note_answer(&mut self, round_trip: Duration) {
        let shortest = self.shortest.insert(self.shortest.map_or(round_trip, |it| it.min(round_trip)));
        if round_trip < *shortest + PROMPT_ECHO {
            self.slow_ticks = 0;
        }
    }

    pub fn tick(&mut self) {
        self.slow_ticks = self.slow_ticks.saturating_add(1);
        self.strain = match self.slow_ticks > STRAINING_TICKS {
            true => (self.strain + EASING_TICKS).min(MOST_STRAIN * EASING_TICKS),
            false => self.strain.saturating_sub(1),
        };
    }

    /// Whether the last tick's ping, or a later one, has met no queue, and nor have several in a row for a while.
    pub fn has_room(&self) -> bool {
        self.slow_ticks <= 1 && self.strain == 0
    }

    /// How often the pace of soundings is to be halved.
    pub fn halvings(&self) -> u32 {
        self.strain.div_ceil(EASING_TICKS)
    }
}
