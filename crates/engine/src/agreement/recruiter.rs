//! How the coordinator of a rebuild finds spares, and makes sure that no other group is given them.
//!
//! It proposes only spares that have promised themselves to the new group. It claims them in ascending order and
//! renews no promise above one that it waits for, so groups cannot wait for each other in a circle.

use std::time::Duration;

use super::Decision;
use crate::datagram::Datagram;
use crate::host::Host;
use crate::limits::{ABSENCE, CLAIM_PERIOD, LAPSE};
use crate::roster::Roster;
use crate::runs::Runs;
use crate::{Fabric, GroupId, Process};

/// What a spare says of itself.
#[derive(Clone, Copy)]
pub(crate) enum Availability {
    Idle,
    PromisedTo(GroupId),
    AtWork,
}

struct Candidate {
    process: Process,
    has_answered: bool,
    /// The first question that it has not answered.
    asked_at: Option<Duration>,
    /// Its last answer to a claim, and when that came.
    promise: Option<(GroupId, Duration)>,
    claim_at: Duration,
}

impl Candidate {
    fn is_responsive(&self, now: Duration) -> bool {
        self.has_answered && self.asked_at.is_none_or(|then| now < then + LAPSE)
    }

    /// To whom it is promised, unless that may be about to lapse.
    fn holder(&self, now: Duration) -> Option<GroupId> {
        self.promise.filter(|&(_, then)| now < then + LAPSE).map(|(group, _)| group)
    }
}

pub(super) struct Recruiter {
    /// The group that the rebuild will make.
    group: GroupId,
    /// The spares that are not known to have failed or to be at work, in ascending order.
    candidates: Vec<Candidate>,
    enquire_at: Duration,
}

impl Recruiter {
    pub fn new(group: GroupId, spares: impl Iterator<Item = Process>) -> Self {
        let candidate = |process| Candidate {
            process,
            has_answered: false,
            asked_at: None,
            promise: None,
            claim_at: Duration::ZERO,
        };
        Self { group, candidates: spares.map(candidate).collect(), enquire_at: Duration::ZERO }
    }

    pub fn enquire<F: Fabric>(&mut self, host: &mut Host<F>) {
        if host.clock < self.enquire_at {
            return;
        }
        self.enquire_at = host.clock + CLAIM_PERIOD;
        self.candidates.retain(|candidate| !host.failed.contains_key(&candidate.process));
        for candidate in &mut self.candidates {
            candidate.asked_at.get_or_insert(host.clock);
            host.post(candidate.process, &Datagram::AreYouIdle);
        }
    }

    pub fn hear(&mut self, now: Duration, from: Process, availability: Availability) {
        let Some(index) = self.index_of(from) else { return };
        let candidate = &mut self.candidates[index];
        (candidate.has_answered, candidate.asked_at) = (true, None);
        match availability {
            Availability::Idle => {}
            Availability::PromisedTo(group) => candidate.promise = Some((group, now)),
            Availability::AtWork => drop(self.candidates.remove(index)),
        }
    }

    /// `count` spares that are promised to the group, or all that are left if those are fewer. `None` while that is
    /// not settled.
    pub fn secure<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, count: usize) -> Option<Runs> {
        let now = host.clock;
        let responsive = self.candidates.iter().filter(|candidate| candidate.is_responsive(now));
        let chosen: Vec<_> = responsive.take(count).collect();
        let patience = if chosen.len() == count { CLAIM_PERIOD } else { ABSENCE };
        let may_yet_answer = |candidate: &Candidate| {
            !candidate.is_responsive(now) && candidate.asked_at.is_none_or(|then| now < then + patience)
        };
        if count > 0 && self.candidates.iter().any(may_yet_answer) {
            return None;
        }
        let held = chosen.iter().take_while(|candidate| candidate.holder(now) == Some(self.group)).count();
        let spares = chosen.iter().map(|candidate| candidate.process);
        if chosen.len() < count || held == count {
            return Some(spares.collect());
        }
        // The first alone settles a race, so that the loser holds nothing.
        let is_refused =
            |candidate: &&Candidate| candidate.holder(now).is_some_and(|group| group != self.group);
        let last = if held == 0 { 0 } else { chosen.iter().position(is_refused).unwrap_or(count - 1) };
        self.claim(host, roster, spares.take(last + 1).collect());
        None
    }

    /// Keeps the spares of a proposal, which may be another coordinator's, until it is decided.
    pub fn renew<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, proposal: &Decision) {
        let spares: Vec<_> = proposal.spares.below(host.job.nodes.len()).collect();
        if !spares.is_empty() && spares.len() == proposal.missing(roster).count() {
            self.claim(host, roster, spares);
        }
    }

    fn claim<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, spares: Vec<Process>) {
        for process in spares {
            let Some(index) = self.index_of(process) else { continue };
            let claim_at = &mut self.candidates[index].claim_at;
            if host.clock >= *claim_at {
                *claim_at = host.clock + CLAIM_PERIOD;
                let sponsors = roster.overlay().into_iter().chain([roster.rank]);
                let sponsors = sponsors.map(|rank| roster.members.process(rank)).collect();
                host.post(process, &Datagram::Claim { group: self.group, sponsors });
            }
        }
    }

    fn index_of(&self, process: Process) -> Option<usize> {
        self.candidates.binary_search_by_key(&process, |candidate| candidate.process).ok()
    }
}
