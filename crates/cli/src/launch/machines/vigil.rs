//! What a supervisor knows of its neighbours until start-up is over: whether they run, and whether ranks beyond them wait.
//!
//! Neighbours send each other a [beat](Note::Beat) at intervals. A machine's kernel answers for a frozen launcher, so
//! nothing else would show that. Each beat says anew whether anybody on its side of the link waits, so none can go stale.

use std::time::{Duration, Instant};

use super::{Note, Tree};
use crate::launch::limits::{BEAT, LINK_TIMEOUT, STALL};

pub struct Vigil {
    neighbours: Vec<Neighbour>,
    beat_at: Instant,
}

#[derive(Clone)]
struct Neighbour {
    /// How much longer the neighbour may stay silent.
    time_left: Duration,
    has_waiters: bool,
    /// What the neighbour was last told: whether ranks on this side of the link wait.
    is_awaited: bool,
}

impl Vigil {
    pub fn new(tree: &Tree) -> Self {
        // A neighbour's first beat comes only once its own children have attached.
        let neighbour = Neighbour { time_left: LINK_TIMEOUT, has_waiters: false, is_awaited: false };
        Self { neighbours: vec![neighbour; tree.links()], beat_at: Instant::now() }
    }

    /// Counts time for which this supervisor has been running.
    pub fn advance(&mut self, step: Duration) {
        for neighbour in &mut self.neighbours {
            neighbour.time_left = neighbour.time_left.saturating_sub(step);
        }
    }

    pub fn hear(&mut self, link: usize, has_waiters: bool) {
        self.neighbours[link] = Neighbour { time_left: STALL, has_waiters, ..self.neighbours[link] };
    }

    /// Sends the beats that are due, or have news. `is_waiting` speaks of this machine's own ranks.
    pub fn beat(&mut self, tree: &Tree, is_waiting: bool) {
        let is_due = self.beat_at <= Instant::now();
        if is_due {
            self.beat_at = Instant::now() + BEAT;
        }
        let sides = self.neighbours.iter().filter(|neighbour| neighbour.has_waiters).count()
            + usize::from(is_waiting);
        for (link, neighbour) in self.neighbours.iter_mut().enumerate() {
            let has_waiters = sides > usize::from(neighbour.has_waiters);
            if std::mem::replace(&mut neighbour.is_awaited, has_waiters) != has_waiters || is_due {
                tree.send_on(link, &Note::Beat { has_waiters });
            }
        }
    }

    /// Whether ranks of other machines wait at the barrier.
    pub fn has_waiters(&self) -> bool {
        self.neighbours.iter().any(|neighbour| neighbour.has_waiters && !neighbour.time_left.is_zero())
    }

    /// The link to a neighbour that has been silent for too long.
    pub fn silent_link(&self) -> Option<usize> {
        self.neighbours.iter().position(|neighbour| neighbour.time_left.is_zero())
    }
}
