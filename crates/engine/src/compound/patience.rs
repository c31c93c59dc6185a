//! The warning and the deadline, for calls that wait for messages.
//!
//! A member that is late for a collective can see that from the call's number. These calls have none, so whoever waits
//! must speak up. It spares a peer that is in such a call itself, since that one knows better who is missing.

use std::time::Duration;

use shoal_plan::Rank;

use crate::Fabric;
use crate::error::{Cause, Failure};
use crate::host::Host;
use crate::limits::{BEAT, LATE_WARNING, SILENCE};
use crate::roster::Roster;

pub(super) struct Patience {
    call: &'static str,
    since: Duration,
    look_at: Duration,
    has_warned: bool,
}

impl Patience {
    pub fn new<F: Fabric>(host: &mut Host<F>, call: &'static str) -> Self {
        host.read_clock();
        let look_at = host.clock + LATE_WARNING.min(host.job.deadline);
        Self { call, since: host.clock, look_at, has_warned: false }
    }

    /// How long the call has lasted.
    pub fn waited<F: Fabric>(&self, host: &Host<F>) -> Duration {
        host.clock - self.since
    }

    /// Whether it is time for a warning.
    pub fn is_overdue<F: Fabric>(&self, host: &Host<F>) -> bool {
        self.waited(host) >= LATE_WARNING
    }

    /// Whether a [check](Self::check) would look at its peers.
    pub fn is_due<F: Fabric>(&self, host: &Host<F>) -> bool {
        host.clock >= self.look_at
    }

    /// The failure, once one of `awaited` has missed the deadline.
    pub fn check<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        awaited: impl IntoIterator<Item = Rank>,
    ) -> Option<Failure> {
        if !self.is_due(host) {
            return None;
        }
        self.look_at = host.clock + BEAT;
        let is_waiting = |peer| roster.channel(peer).is_some_and(|channel| channel.is_waiting);
        let peer = awaited.into_iter().min_by_key(|&peer| is_waiting(peer))?;
        let waited = self.waited(host);
        if self.is_overdue(host) && !is_waiting(peer) && !std::mem::replace(&mut self.has_warned, true) {
            host.warn_of_lateness(&roster.members, peer, self.call, waited);
        }
        let grace = if is_waiting(peer) { SILENCE } else { Duration::ZERO };
        host.has_expired(self.since, host.job.deadline.saturating_add(grace))
            .then(|| roster.blame(peer, Cause::Late))
    }
}
