//! Whether this process still belongs to its job, which it must know before it acts on its own authority.
//!
//! Nobody is left out without seconds of silence, so the answer is yes unless the process has been suspended or has
//! lost [contact](crate::contact). Then it asks a sample of each of its groups. It takes a majority to leave a member
//! out, so any half of a group includes somebody who would know, and who would answer `YouAreOut`.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::datagram::Datagram;
use crate::group::Tenure;
use crate::host::Host;
use crate::limits::{HAIL_RETRY, LAPSE, MEMBERSHIP_SAMPLE};
use crate::roster::Roster;
use crate::{Engine, Fabric, GroupId, Process};

/// What a process knows of its own place in the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// Nobody has gone on without it.
    Member,
    /// It has been out of touch, and too few have answered since to rule that out.
    InDoubt,
    /// It takes no further part.
    LeftOut,
}

#[derive(Default)]
pub(crate) struct Confirmations {
    /// For each process that has answered a hail, when that hail was sent.
    answered: FxHashMap<Process, Duration>,
    /// When the last suspension ended, unless membership has been confirmed since.
    woke_at: Option<Duration>,
    asked_at: Option<Duration>,
}

impl Confirmations {
    pub fn note_suspension(&mut self, now: Duration) {
        (self.woke_at, self.asked_at) = (Some(now), None);
    }

    pub fn note_answer(&mut self, from: Process, asked_at: Duration) {
        let latest = self.answered.entry(from).or_default();
        *latest = asked_at.max(*latest);
    }

    fn is_fresh(&self, process: Process, now: Duration) -> bool {
        let is_fresh = |&asked_at: &Duration| Some(asked_at) >= self.woke_at && now < asked_at + LAPSE;
        self.answered.get(&process).is_some_and(is_fresh)
    }
}

impl<F: Fabric> Engine<F> {
    /// Goes by the datagrams taken in so far. When in doubt it asks others, so the caller should make progress and
    /// call again.
    pub fn membership(&mut self) -> Membership {
        if self.ousted.is_some() {
            return Membership::LeftOut;
        }
        let Self { host, groups, .. } = self;
        host.read_clock();
        let has_lost_touch = host.confirmations.woke_at.is_some()
            || host.contact.estranged().any(|process| !host.failed.contains_key(&process));
        if !(has_lost_touch && host.job.timeouts) {
            return Membership::Member;
        }
        let in_use =
            groups.values().filter(|group| group.tenure == Tenure::InUse && group.roster.id != GroupId::JOB);
        let unheard: FxHashSet<_> = in_use.flat_map(|group| host.unheard_majority(&group.roster)).collect();
        if unheard.is_empty() {
            host.confirmations.woke_at = None;
            return Membership::Member;
        }
        host.ask_for_confirmation(unheard);
        Membership::InDoubt
    }
}

impl<F: Fabric> Host<F> {
    /// Those of a group's sample who have not answered lately, if they are most of it.
    fn unheard_majority(&self, roster: &Roster) -> Vec<Process> {
        // Evenly spaced in the order of nodes, from this process on, so that each node counts by its size.
        let (layout, size) = (roster.layout(), roster.size());
        let (count, first) = (size.min(MEMBERSHIP_SAMPLE), layout.seat_of(roster.rank));
        let mut others: Vec<_> = (1..count)
            .map(|index| roster.members.process(layout.rank_in_seat((first + index * size / count) % size)))
            .filter(|process| !self.failed.contains_key(process))
            .collect();
        let voters = others.len() + 1;
        others.retain(|&process| !self.confirmations.is_fresh(process, self.clock));
        if 2 * others.len() > voters { others } else { Vec::new() }
    }

    fn ask_for_confirmation(&mut self, unheard: FxHashSet<Process>) {
        let since_last = self.confirmations.asked_at.map(|then| self.clock - then);
        if since_last.is_some_and(|time| time < HAIL_RETRY) {
            return;
        }
        self.confirmations.asked_at = Some(self.clock);
        for process in unheard {
            self.post(process, &Datagram::Hail { asked_at: self.clock });
            // One that did not answer the last time may be dead, and the dead do not count.
            if since_last.is_some_and(|time| time < LAPSE) {
                self.fabric.knock(process);
            }
        }
    }
}
