//! How full the node's link is, by the answers to its pings. [Soundings](crate::fault::Soundings) are paced by that.
//!
//! A process cannot tell by itself: its stuck sounding may be on a broken link, or behind those of the node's other processes.
//! Nor can the nodes of a crowd tell that together they are too much for one. So a node whose link is *swamped* says so in its heartbeat.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::limits::{DEEP_QUEUE, EASING_TICKS, MOST_STRAIN, STRAINING_TICKS, SWAMPED_TICKS, SWAMPING_TICKS};
use crate::limits::PROMPT_ECHO;

#[derive(Default, Serialize, Deserialize)]
pub struct Load {
    /// The shortest round trip so far, which is taken to have met no queue.
    shortest: Option<Duration>,
    /// The ticks since an answer was nearly as quick as `shortest`.
    slow_ticks: u32,
    /// [`EASING_TICKS`] for each halving of the pace of soundings. It falls by one at each tick.
    strain: u32,
    /// An answer has met a deep queue since the last tick.
    is_deep: bool,
    /// In how many ticks an answer has met a deep queue, since an answer last met no queue.
    deep_ticks: u32,
    /// For how many more ticks the link counts as swamped.
    swamped_ticks: u32,
}

impl Load {
    pub fn note_answer(&mut self, round_trip: Duration) {
        let shortest = self.shortest.insert(self.shortest.map_or(round_trip, |it| it.min(round_trip)));
        if round_trip < *shortest + PROMPT_ECHO {
            (self.slow_ticks, self.deep_ticks) = (0, 0);
        }
        self.is_deep |= round_trip >= *shortest + DEEP_QUEUE;
    }

    pub fn tick(&mut self) {
        self.slow_ticks = self.slow_ticks.saturating_add(1);
        self.swamped_ticks = self.swamped_ticks.saturating_sub(1);
        // Ticks are counted, and not answers, since a node that was paused gives many old ones at once.
        if std::mem::take(&mut self.is_deep) {
            self.deep_ticks = self.deep_ticks.saturating_add(1);
            if self.deep_ticks >= SWAMPING_TICKS {
                self.swamped_ticks = SWAMPED_TICKS;
            }
        }
        self.strain = match self.slow_ticks > STRAINING_TICKS || self.is_swamped() {
            true => (self.strain + EASING_TICKS).min(MOST_STRAIN * EASING_TICKS),
            false => self.strain.saturating_sub(1),
        };
    }

    /// Whether the link's queue has lately been deep.
    pub fn is_swamped(&self) -> bool {
        self.swamped_ticks > 0
    }

    /// Whether the last tick's ping, or a later one, has met no queue, and the pace of soundings is not
    /// halved.
    pub fn has_room(&self) -> bool {
        self.slow_ticks <= 1 && self.strain == 0
    }

    /// How many times the pace of soundings is to be halved.
    pub fn halvings(&self) -> u32 {
        self.strain.div_ceil(EASING_TICKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After one quick answer, `answers` gives the round trips in ms of those that come in each tick.
    fn is_ever_swamped(answers: impl Fn(u64) -> Vec<u64>) -> bool {
        let mut load = Load::default();
        load.note_answer(Duration::from_millis(1));
        (0..100).any(|tick| {
            load.tick();
            answers(tick).into_iter().for_each(|ms| load.note_answer(Duration::from_millis(ms)));
            load.is_swamped()
        })
    }

    #[test]
    fn only_a_deep_queue_of_its_own_swamps_a_link() {
        assert!(is_ever_swamped(|tick| if tick % 2 == 0 { vec![500] } else { vec![] }));
        assert!(!is_ever_swamped(|_| vec![300]), "a shorter queue");
        assert!(!is_ever_swamped(|tick| if tick % 6 == 0 { vec![1] } else { vec![] }), "losses");
        assert!(!is_ever_swamped(|tick| vec![if tick % 2 == 0 { 500 } else { 1 }]), "a slow neighbour");
        let pause = |tick| match tick {
            20..50 => vec![],
            50 => (1..=30).rev().map(|ticks| 100 * ticks).collect(),
            _ => vec![1],
        };
        assert!(!is_ever_swamped(pause), "a neighbour that was paused");
    }
}
