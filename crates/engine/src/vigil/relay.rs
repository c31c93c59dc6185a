//! Passing a stall along the tree, and round members that do not pass it on.

use std::time::Duration;

use shoal_plan::Rank;

use super::{Probe, Stall, Vigil};
use crate::Fabric;
use crate::host::Host;
use crate::limits::{BEAT, CROWD, HEIRS, LAPSE, probe_period};
use crate::roster::Roster;
use crate::tree::{first_on_node, tree_neighbours};

impl Vigil {
    /// The longest stalled of the other members' collectives that are being passed on.
    pub fn relayed_call(&self, now: Duration) -> Option<Stall> {
        let calls = self.askers.iter().filter(|&&(_, stall, until)| stall.call.is_some() && until > now);
        calls.map(|asker| asker.1).max_by_key(|stall| stall.waited)
    }

    /// Whether all to whom a stall is passed on are answering.
    pub fn is_content(&self, now: Duration) -> bool {
        let mut relays = self.probes.values().filter(|probe| probe.stall.is_some());
        relays.all(|probe| probe.unanswered_since.is_none_or(|since| now < since + 2 * BEAT))
    }

    /// Takes on a neighbour's stall, and passes it on at once so that it crosses a deep tree quickly.
    pub fn relay<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, from: Rank, stall: Stall) {
        self.askers.retain(|asker| asker.0 != from);
        self.askers.push((from, stall, host.clock + 3 * probe_period(roster.size())));
        if self.probes.is_empty() {
            self.watch_tree(roster, None);
            self.ping(host, roster);
        }
        // One that goes round this node's first has found it idle, and may be leaving the rest to its heirs.
        let first = first_on_node(roster.layout(), roster.rank);
        if from != first
            && first_on_node(roster.layout(), from) == first
            && roster.size() > CROWD
            && roster.neighbours().skip(1).take(HEIRS).any(|heir| heir == roster.rank)
            && let Some(probe) = self.probes.get_mut(&first)
        {
            probe.is_bypassed = true;
        }
    }

    pub(super) fn watch_tree(&mut self, roster: &Roster, own: Option<Stall>) {
        if own.is_none() && self.askers.is_empty() {
            return;
        }
        for neighbour in tree_neighbours(roster.layout(), roster.rank) {
            // A stall is never handed back to where it came from, so it dies out once nobody waits.
            let relayed = self.askers.iter().filter(|asker| asker.0 != neighbour).map(|asker| asker.1);
            if let Some(stall) = relayed.chain(own).max_by_key(|stall| (stall.call.is_some(), stall.waited)) {
                let probe = self.probes.entry(neighbour).or_default();
                (probe.wanted, probe.stall) = (true, Some(stall));
            }
        }
    }

    /// Takes over the neighbours of those that pass nothing on. Otherwise a pause that is too short to be a failure
    /// would hide, for as long, any failure behind it.
    pub(super) fn bypass_the_idle<F: Fabric>(&mut self, host: &Host<F>, roster: &Roster) {
        let is_idle = |probe: &Probe| {
            probe.is_bypassed || probe.idle_since.is_some_and(|since| host.has_expired(since, LAPSE))
        };
        let idle = self.probes.iter().filter(|(_, probe)| is_idle(probe));
        let mut idle: Vec<_> = idle.filter_map(|(&peer, probe)| Some((peer, probe.stall?))).collect();
        while let Some((peer, stall)) = idle.pop() {
            let heirs = self.heirs(roster, peer, is_idle);
            for neighbour in heirs.unwrap_or_else(|| tree_neighbours(roster.layout(), peer)) {
                let probe = self.probes.entry(neighbour).or_default();
                if probe.stall.is_none() {
                    (probe.wanted, probe.inherited, probe.stall) = (true, true, Some(stall));
                    probe.stead.get_or_insert(peer);
                    idle.extend(is_idle(probe).then_some((neighbour, stall)));
                }
            }
        }
    }

    /// Those that go round this node's idle first rank for this member. If all its ranks went round, a first rank
    /// that is merely slow would bring their probes down on the next, and make that slow too.
    fn heirs(&self, roster: &Roster, idle: Rank, is_idle: impl Fn(&Probe) -> bool) -> Option<Vec<Rank>> {
        let heirs: Vec<_> = roster.neighbours().skip(1).take(HEIRS).collect();
        let can_defer = roster.size() > CROWD
            && idle == first_on_node(roster.layout(), roster.rank)
            && !heirs.contains(&roster.rank)
            && heirs.iter().any(|heir| !self.probes.get(heir).is_some_and(&is_idle));
        can_defer.then_some(heirs)
    }
}
