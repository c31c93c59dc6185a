//! Sharing a suspicion, so that a witness which fails just before it would accuse does not restart the clock.

use std::time::Duration;

use shoal_plan::Rank;

use super::{Probe, Vigil};
use crate::Fabric;
use crate::host::Host;
use crate::limits::{LAPSE, SILENCE, probe_period};
use crate::roster::Roster;

impl Vigil {
    /// The member that has been silent for longest beyond its allowance, if that is long, and for how long. Another's
    /// suspicion is passed on only when time runs short, and never back.
    pub fn suspect<F: Fabric>(
        &self,
        host: &Host<F>,
        roster: &Roster,
        asker: Rank,
    ) -> Option<(Rank, Duration)> {
        let silences =
            self.probes.iter().filter(|(_, probe)| !probe.is_survey).filter_map(|(&peer, probe)| {
                let since = probe.unanswered_since? + self.allowance(roster, probe);
                let patience = if probe.witness.is_some() { SILENCE - LAPSE } else { LAPSE };
                (probe.witness != Some(asker) && host.has_expired(since, patience)).then_some((since, peer))
            });
        silences.min().map(|(since, peer)| (peer, host.clock - since))
    }

    /// Joins in probing a member that another finds silent. The other's wait counts, so that the time to an error does
    /// not grow when witnesses fail one after another. But it still takes a [`LAPSE`] at first hand.
    pub(super) fn share_suspicion(&mut self, now: Duration, (suspect, silence): (Rank, Duration)) {
        let (probe, since) =
            (self.probes.entry(suspect).or_default(), now.saturating_sub(silence.min(SILENCE - LAPSE)));
        (probe.inherited, probe.is_survey) = (true, false);
        probe.unanswered_since = Some(probe.unanswered_since.map_or(since, |own| own.min(since)));
    }

    /// The same on many nodes, whose probes could be slow or bury the suspect. This runs a period behind the witness's
    /// and is dropped with it, so it convicts only if the witness has failed or is about to accuse.
    pub(super) fn second_suspicion(
        &mut self,
        now: Duration,
        roster: &Roster,
        witness: Rank,
        suspect: Option<(Rank, Duration)>,
    ) {
        let rank = suspect.map(|suspect| suspect.0);
        self.probes.retain(|&peer, probe| probe.witness != Some(witness) || Some(peer) == rank);
        if let Some((suspect, silence)) = suspect.filter(|suspect| !self.probes.contains_key(&suspect.0)) {
            self.share_suspicion(now, (suspect, silence.saturating_sub(probe_period(roster.size()))));
            self.probes.entry(suspect).or_default().witness = Some(witness);
        }
    }

    /// Only a witness's answer can withdraw its suspicion.
    pub(super) fn watch_witnesses(&mut self) {
        let seconded = self.probes.values().filter(|probe| probe.wanted);
        for witness in seconded.filter_map(|probe| probe.witness).collect::<Vec<_>>() {
            self.probes.entry(witness).or_default().wanted = true;
        }
    }

    pub(super) fn watch_suspect_nodes<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster) {
        let layout = roster.layout();
        let suspect = |probe: &Probe| {
            probe.wanted
                && !probe.is_shared
                && probe.unanswered_since.is_some_and(|since| host.has_expired(since, LAPSE))
        };
        let mut nodes: Vec<_> = self
            .probes
            .iter()
            .filter(|(_, probe)| suspect(probe))
            .map(|(&peer, _)| layout.node_of(peer))
            .collect();
        nodes.sort_unstable();
        nodes.dedup();
        for node in nodes.into_iter().filter(|&node| node != layout.node_of(roster.rank)) {
            layout.ranks_on(node).for_each(|rank| self.probes.entry(rank).or_default().wanted = true);
        }
    }
}
