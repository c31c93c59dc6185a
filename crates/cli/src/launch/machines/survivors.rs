//! What a machine that has lost all its ranks knows of the others: whether any may yet say that the job has recovered.
//!
//! It [pings](Note::Ping) its neighbours, and gives one up when that leaves, falls silent, or says that no ranks are left on its side.
//! One that has answered may be silent for as long as the ranks would wait out an outage. One that never answers may be why they were lost.

use std::time::{Duration, Instant};

use super::{Note, Tree};
use crate::launch::limits::{PING_INTERVAL, STALL};

pub struct Survivors {
    /// For each link, how much longer it may stay silent. Zero if no word can come by it.
    time_left: Vec<Duration>,
    ping_at: Instant,
    outage_deadline: Duration,
}

impl Survivors {
    pub fn new(tree: &Tree, outage_deadline: Duration) -> Self {
        Self { time_left: vec![STALL; tree.links()], ping_at: Instant::now(), outage_deadline }
    }

    pub fn hear(&mut self, link: usize) {
        if !self.time_left[link].is_zero() {
            self.time_left[link] = STALL + self.outage_deadline;
        }
    }

    pub fn give_up(&mut self, link: usize) {
        self.time_left[link] = Duration::ZERO;
    }

    /// How many links may have running ranks beyond them.
    pub fn sides(&self) -> usize {
        self.time_left.iter().filter(|time_left| !time_left.is_zero()).count()
    }

    /// Counts time for which this supervisor has been waiting, and sends the pings that are due.
    pub fn advance(&mut self, step: Duration, tree: &Tree) {
        for time_left in &mut self.time_left {
            *time_left = time_left.saturating_sub(step);
        }
        if self.ping_at <= Instant::now() {
            self.ping_at = Instant::now() + PING_INTERVAL;
            for (link, time_left) in self.time_left.iter().enumerate() {
                tree.send_on(
                    link,
                    &Note::Ping { has_ranks: self.sides() > usize::from(!time_left.is_zero()) },
                );
            }
        }
    }
}
