//! An idle spare makes sure, now and then, that there is still a job to wait for, promises itself to one
//! rebuild at a time, and listens for its group.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::datagram::{Control, Datagram};
use crate::host::Host;
use crate::limits::{CLAIM_PERIOD, SPARE_PATIENCE, SPARE_PERIOD, SUMMONS_MEMBERS};
use crate::runs::Runs;
use crate::{Fabric, GroupId, Notice, Process};

/// How many processes are asked at once when the last one known to be at work has stopped answering.
const SEARCH_WIDTH: usize = 64;

/// One of the datagrams that tell a spare of its group. A large group in no simple order would not fit a single one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Summons {
    pub group: GroupId,
    pub failed: Runs,
    part: usize,
    parts: usize,
    processes: Runs,
}

impl Summons {
    pub fn for_group(
        group: GroupId,
        mut processes: impl ExactSizeIterator<Item = Process>,
        failed: &Runs,
    ) -> impl Iterator<Item = Self> {
        let parts = processes.len().div_ceil(SUMMONS_MEMBERS);
        (0..parts).map(move |part| {
            let processes = processes.by_ref().take(SUMMONS_MEMBERS).collect();
            Self { group, failed: failed.clone(), part, parts, processes }
        })
    }
}

/// It lapses unless it is renewed, since nobody may be left to say that the rebuild has failed.
struct Promise {
    group: GroupId,
    sponsors: Runs,
    claimed_at: Duration,
}

#[derive(Default)]
pub(crate) struct IdleSpare {
    /// The process last heard to be at work, or where the search for one goes on.
    worker: Process,
    heard_at: Duration,
    ask_at: Duration,
    other_idlers: Vec<Process>,
    promise: Option<Promise>,
    /// The parts of groups that have come so far.
    parts: BTreeMap<(GroupId, usize), Runs>,
}

impl IdleSpare {
    /// The group's processes, in a job of `size`, once every part has come.
    pub fn collect(&mut self, summons: &Summons, size: usize) -> Option<Vec<Process>> {
        self.parts.insert((summons.group, summons.part), summons.processes.clone());
        let parts = self.parts.range((summons.group, 0)..(summons.group, summons.parts));
        (parts.clone().count() == summons.parts)
            .then(|| parts.flat_map(|(_, runs)| runs.below(size)).collect())
    }

    /// Takes a claim. Returns the group that it is now promised to.
    pub fn promise(&mut self, now: Duration, group: GroupId, sponsors: Runs) -> GroupId {
        self.promise.take_if(|promise| promise.group == group);
        self.promise.get_or_insert(Promise { group, sponsors, claimed_at: now }).group
    }

    /// Once the claims have stopped, the group may have been made and its summons lost. A member that is told that
    /// this process does not know the group repeats it.
    pub fn follow_up<F: Fabric>(&mut self, host: &mut Host<F>, term: Duration) {
        self.promise.take_if(|promise| host.clock >= promise.claimed_at + term);
        let is_overdue = |promise: &&Promise| host.clock >= promise.claimed_at + 2 * CLAIM_PERIOD;
        if let Some(Promise { group, sponsors, .. }) = self.promise.as_ref().filter(is_overdue) {
            let reminder =
                Datagram::Group(*group, Control::Unknown { expecting: true, miscarriages: Vec::new() });
            sponsors.below(host.job.nodes.len()).for_each(|sponsor| host.post(sponsor, &reminder));
        }
    }

    pub fn hear<F: Fabric>(&mut self, host: &Host<F>, from: Process, idle: bool) {
        self.other_idlers.retain(|&process| process != from);
        if idle {
            self.other_idlers.push(from);
        } else {
            (self.worker, self.heard_at) = (from, host.clock);
        }
    }

    pub fn tick<F: Fabric>(&mut self, host: &mut Host<F>) {
        if host.clock < self.ask_at {
            return;
        }
        self.ask_at = host.clock + SPARE_PERIOD;
        let (size, me) = (host.job.nodes.len(), host.job.me);
        let searching = host.clock > self.heard_at + SPARE_PERIOD * 3 / 2;
        let living = (0..size)
            .map(|step| (self.worker + step) % size)
            .filter(|p| *p != me && !host.failed.contains_key(p));
        let candidates: Vec<_> = living.collect();
        if candidates.iter().all(|process| self.other_idlers.contains(process))
            || host.has_expired(self.heard_at, SPARE_PATIENCE)
        {
            return host.notices.push_back(Notice::Dismissed);
        }
        for &process in candidates.iter().take(if searching { SEARCH_WIDTH } else { 1 }) {
            host.post(process, &Datagram::AreYouIdle);
            if searching {
                host.fabric.knock(process);
                self.worker = process;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_shuffled_group_reaches_a_spare_in_datagrams_that_fit_and_come_in_any_order() {
        const SIZE: usize = 1 << 16;
        let processes = (0..SIZE / 2).map(|rank| rank * 40_503 % SIZE);
        let failed = (0..SIZE).step_by(3).collect();
        let parts: Vec<_> = Summons::for_group(GroupId::WORLD, processes.clone(), &failed).collect();
        assert!(parts.iter().all(|part| Datagram::Recruit(part.clone()).encode().len() <= 60 << 10));
        let mut spare = IdleSpare::default();
        let stray = Summons { group: GroupId::ALONE, ..parts[0].clone() };
        for part in parts[1..].iter().rev().chain([&parts[1], &stray]) {
            assert_eq!(spare.collect(part, SIZE), None);
        }
        assert_eq!(spare.collect(&parts[0], SIZE), Some(processes.collect()));
    }
}
