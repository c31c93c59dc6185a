//! What answers, and the lack of them, say of a member and of the connections to it.

use std::time::Duration;

use shoal_plan::{Lane, Rank};

use super::{Pong, Probe, Vigil, lags};
use crate::Fabric;
use crate::error::Cause;
use crate::host::Host;
use crate::limits::{
    CROWD, LAPSE, SILENCE, SILENCE_AFTER_RESET, SURVEY_GRACE, WAKING, cold_start, first_answer,
};
use crate::roster::Roster;
use crate::tree::first_on_node;

impl Vigil {
    /// What is added to a silence that may be only a path opening. A probe in another's stead has started late, and
    /// can afford that only if the other is back and misses nobody.
    pub(super) fn allowance(&self, roster: &Roster, probe: &Probe) -> Duration {
        let is_cold =
            !probe.has_answered && probe.witness.is_none() && (probe.stall.is_none() || probe.inherited);
        let stead = probe.stead.and_then(|stead| self.probes.get(&stead));
        if is_cold && stead.is_none_or(|stead| stead.is_content) {
            first_answer(roster.layout().nodes())
        } else {
            Duration::ZERO
        }
    }

    /// While other frames of the group arrive, a member's may only be queueing for a connection, so that time does not
    /// count against it. The time before still does, or a stray frame every few seconds would hide a dead link.
    pub(super) fn allow_for_traffic(&mut self, now: Duration, roster: &Roster) {
        let (arrivals, then) = std::mem::replace(&mut self.traffic, (roster.arrivals, now));
        if arrivals != roster.arrivals {
            for probe in self.probes.values_mut().filter(|probe| !probe.doubted) {
                probe
                    .overdue
                    .as_flattened_mut()
                    .iter_mut()
                    .flatten()
                    .for_each(|(since, _)| *since = now.min(*since + (now - then)));
            }
        }
    }

    pub(super) fn judge<F: Fabric>(
        &self,
        host: &Host<F>,
        roster: &Roster,
        peer: Rank,
        probe: &Probe,
    ) -> Option<Cause> {
        let silent_for =
            |probe: &Probe, limit| probe.unanswered_since.is_some_and(|since| host.has_expired(since, limit));
        let grace = if probe.is_survey { SURVEY_GRACE } else { Duration::ZERO };
        if silent_for(probe, SILENCE + self.allowance(roster, probe).max(grace)) {
            let mut node = roster.layout().ranks_on(roster.layout().node_of(peer));
            let limit = SILENCE - LAPSE - Duration::from_secs(1);
            let whole_node =
                node.all(|rank| self.probes.get(&rank).is_some_and(|probe| silent_for(probe, limit)));
            return Some(Cause::Silent { whole_node });
        }
        let patience = if probe.doubted { SILENCE_AFTER_RESET } else { SILENCE };
        let overdue = probe
            .overdue
            .as_flattened()
            .iter()
            .flatten()
            .any(|&(since, _)| host.has_expired(since, patience));
        if overdue && probe.unanswered_since.is_none() {
            return Some(Cause::LinkDown);
        }
        let needed = probe.awaited || self.is_needed_in_call(peer);
        probe
            .absent_since
            .filter(|&since| needed && host.has_expired(since, SILENCE_AFTER_RESET))
            .map(|_| Cause::Departed)
    }

    /// Notes a sign of life. `pong` is missing if the member does not know the group.
    pub fn hear<F: Fabric>(
        &mut self,
        host: &Host<F>,
        roster: &Roster,
        from: Rank,
        pong: Option<&Pong>,
        gone: bool,
    ) {
        let is_survey = self.probes.get(&from).is_some_and(|probe| probe.is_survey);
        // Of a crowd, one on each node is enough to join in. All would bury a member that is merely slow.
        if !is_survey
            && (roster.size() <= CROWD || roster.rank == first_on_node(roster.layout(), roster.rank))
        {
            let suspect = pong.and_then(|pong| pong.suspect).filter(|suspect| suspect.0 < roster.size());
            if roster.size() > CROWD && !cold_start(roster.layout().nodes()).is_zero() {
                self.second_suspicion(host.clock, roster, from, suspect);
            } else if let Some(suspect) = suspect {
                self.share_suspicion(host.clock, suspect);
            }
        }
        let Some(probe) = self.probes.get_mut(&from) else { return };
        (probe.inherited, probe.witness, probe.has_answered, probe.unreported_since) =
            (false, None, true, None);
        let silence = probe.unanswered_since.map_or(Duration::ZERO, |since| host.clock - since);
        probe.reassure(roster);
        probe.absent_since = gone.then(|| probe.absent_since.unwrap_or(host.clock));
        let Some(pong) = pong else {
            (probe.overdue, probe.doubted) = Default::default();
            return;
        };
        (probe.idle_since, probe.is_bypassed, probe.is_content) = (None, false, pong.is_content);
        let channel = roster.channel(from).unwrap_or_default();
        // The silence that has just ended counts, or it would hide a dead connection for as long.
        // A member that wakes may answer before it sends, so that holds for its next answers too.
        if silence >= probe.last_silence.0 || host.clock > probe.last_silence.1 + WAKING {
            probe.last_silence = (silence, host.clock);
        }
        let fresh_since = host.clock - probe.last_silence.0.min(SILENCE - SILENCE_AFTER_RESET);
        for (lane, overdue) in probe.overdue.iter_mut().enumerate() {
            let inbound = (channel.received[lane], pong.sent[lane]);
            // The way out is left to the other end, unless that may not be watching. As that would, it allows for other
            // traffic there, by moving both counts with it.
            let shift = if probe.doubted { 0 } else { pong.arrivals as u32 };
            let is_unwatched = probe.doubted || probe.owes_answer && lane == Lane::Small as usize;
            let outbound = is_unwatched
                .then_some((pong.received[lane].wrapping_add(shift), channel.sent[lane].wrapping_add(shift)));
            let stuck_at = [Some(inbound), outbound]
                .map(|way| way.filter(|&(received, sent)| lags(received, sent)).map(|way| way.0));
            for (overdue, stuck_at) in overdue.iter_mut().zip(stuck_at) {
                *overdue = stuck_at
                    .map(|count| overdue.filter(|old| old.1 == count).unwrap_or((fresh_since, count)));
            }
        }
        if is_survey {
            probe.overdue = Default::default();
        }
        probe.doubted &= probe.overdue.iter().flatten().any(Option::is_some);
    }
}
