//! Spreading the end of a long silence as quickly as news.
//!
//! Gossip takes over a second to cross a large job. So a node or a process that is back after 6 s would be condemned by those
//! that hear of it last. Whoever hears it again tells its neighbours, and each that has not asks for the teller's table at once.
//! Heartbeats so still travel only in answers.

use serde::{Deserialize, Serialize};
use shoal_wire::RangeSet;
use shoal_wire::limits::SILENCE;

use super::Context;
use super::failure_detector::time_to_cross;
use super::limits::{DISTRUST, RETURN_RATE};
use super::packet::{Body, Budget};

#[derive(Default, Serialize, Deserialize)]
pub struct Returns {
    /// The processes that were about to count as silent at the last run.
    overdue: RangeSet,
    /// Those that have been heard since, until the neighbours are told.
    untold: RangeSet,
    budget: Budget,
}

impl Returns {
    pub fn spread(&mut self, Context { job, clock, detector, outbox, .. }: &mut Context) {
        // Among a few nodes, each pings a suspect at every tick.
        if time_to_cross(job).is_zero() {
            return;
        }
        let unheard = detector.silent(job, *clock, DISTRUST);
        self.untold.add(&self.overdue.without(&unheard).without(detector.failed()));
        self.overdue = if unheard.is_empty() {
            unheard
        } else {
            unheard.without(&detector.silent(job, *clock, SILENCE))
        };
        if self.untold.is_empty() {
            return;
        }
        if !self.budget.spend(*clock, RETURN_RATE) {
            return outbox.wake_at(self.budget.allows_at(RETURN_RATE));
        }
        let returned = std::mem::take(&mut self.untold);
        for &neighbour in detector.neighbours() {
            outbox.send(neighbour, None, Body::Returned(returned.clone()));
        }
    }
}
