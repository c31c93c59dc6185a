//! What a machine that has lost all its ranks knows of the others: whether any may yet say that the job has recovered.
//!
//! It [pings](Note::Ping) its neighbours, and gives one up when that leaves, falls silent, or says that no ranks are left on its side.

use std::time::{Duration, Instant};

use super::{Note, Tree};
use crate::launch::limits::{PING_INTERVAL, STALL};

pub struct Survivors {
    /// For each link, how much longer it may stay silent. Zero if no word can come by it.
    patience: Vec<Duration>,
    ping_at: Instant,
}

impl Survivors {
    pub fn new(tree: &Tree) -> Self {
        Self { patience: vec![STALL; tree.links()], ping_at: Instant::now() }
    }

    pub fn hear(&mut self, link: usize) {
        if !self.patience[link].is_zero() {
            self.patience[link] = STALL;
        }
    }

    pub fn give_up(&mut self, link: usize) {
        self.patience[link] = Duration::ZERO;
    }

    /// How many links may have running ranks beyond them.
    pub fn sides(&self) -> usize {
        self.patience.iter().filter(|patience| !patience.is_zero()).count()
    }

    /// Counts time for which this supervisor has been waiting, and sends the pings that are due.
    pub fn advance(&mut self, step: Duration, tree: &Tree) {
        for patience in &mut self.patience {
            *patience = patience.saturating_sub(step);
        }
        if self.ping_at <= Instant::now() {
            self.ping_at = Instant::now() + PING_INTERVAL;
            for (link, patience) in self.patience.iter().enumerate() {
                tree.send_on(
                    link,
                    &Note::Ping { has_ranks: self.sides() > usize::from(!patience.is_zero()) },
                );
            }
        }
    }
}
