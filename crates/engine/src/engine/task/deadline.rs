//! The warning and the deadline, for calls that wait for messages.
//!
//! A member that is late for a collective can see that from the call's number. These calls have none, so whoever waits
//! must speak up. It spares a peer that is in such a call itself, since that one knows better who is missing.

use std::time::Duration;

use shoal_plan::Rank;
use shoal_wire::limits::{BEAT, SILENCE};
use shoal_wire::{Cause, Fabric, Failure};

use crate::base::limits::LATE_WARNING;
use crate::worker::{PeerTable, Worker};

pub(crate) struct StallDeadline {
    call: &'static str,
    since: Duration,
    look_at: Duration,
    has_warned: bool,
}

impl StallDeadline {
    pub fn new<F: Fabric>(worker: &mut Worker<F>, call: &'static str) -> Self {
        worker.read_clock();
        let look_at = worker.clock + LATE_WARNING.min(worker.config.deadline);
        Self { call, since: worker.clock, look_at, has_warned: false }
    }

    /// How long the call has lasted.
    pub fn waited<F: Fabric>(&self, worker: &Worker<F>) -> Duration {
        worker.clock - self.since
    }

    /// Whether it is time for a warning.
    pub fn is_overdue<F: Fabric>(&self, worker: &Worker<F>) -> bool {
        self.waited(worker) >= LATE_WARNING
    }

    /// Whether a [check](Self::check) would look at its peers.
    pub fn is_due<F: Fabric>(&self, worker: &Worker<F>) -> bool {
        worker.clock >= self.look_at
    }

    /// The failure, once one of `awaited` has missed the deadline.
    pub fn check<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        awaited: impl IntoIterator<Item = Rank>,
    ) -> Option<Failure> {
        if !self.is_due(worker) {
            return None;
        }
        self.look_at = worker.clock + BEAT;
        let is_waiting = |peer| peer_table.channel(peer).is_some_and(|channel| channel.is_waiting);
        let peer = awaited.into_iter().min_by_key(|&peer| is_waiting(peer))?;
        let waited = self.waited(worker);
        if self.is_overdue(worker) && !is_waiting(peer) && !std::mem::replace(&mut self.has_warned, true) {
            worker.warn_of_lateness(&peer_table.group, peer, self.call, waited);
        }
        let grace = if is_waiting(peer) { SILENCE } else { Duration::ZERO };
        worker
            .has_expired(self.since, worker.config.deadline.saturating_add(grace))
            .then(|| peer_table.blame(peer, Cause::Late))
    }
}
