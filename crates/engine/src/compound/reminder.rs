//! Errors that a process has not told those who wait for it to make a group, since it does not know who they are.
//!
//! A muster of the job has no parent to close, and the leaders of a connection know of each other only by their
//! arguments. So whoever waits long for a letter sends *reminders*, which say where the letter is to go. Two kinds of
//! process act on one:
//!
//! - One that has [rejected](super::rejection) such a call, for its invalid arguments, now plays its part on that edge.
//! - A leader that has yet to come sends a *forecast*, if members have [told it](crate::group::joining) that their call
//!   has failed. The waiter gives up, and leaves its letters for the call that is still to be made.
//!
//! Reminders also show two that have long waited for each other in different calls, as when they give different tags.
//! Unless either has another thread, these calls are *crossed* for good. Both fail, and each rejects the other's.
//! A muster is also crossed with a blocking collective of its parent, and that closes the parent.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use super::Work;
use super::muster::CALL;
use super::rejection::{Address, is_rejection};
use crate::error::{Cause, Failure, Finding};
use crate::fault::Answer;
use crate::group::{Group, Tenure};
use crate::limits::{CROSSED_AFTER, LATE_WARNING, STALL, UNANSWERED_REMINDERS};
use crate::{Engine, Fabric, GroupId, Members, Process, Request, Tag};

/// It is no frame of the group's, so two that cross do not make each other look out of date.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reminder {
    /// With the group that it is sent by, these are the call's [`Address`].
    tag: Tag,
    members: Option<u64>,
    plea: Plea,
    /// How many such calls the sender has given up on before this one, which the receiver has yet to make too.
    earlier: usize,
    /// How many of the group's frames the sender has had from the receiver.
    heard: u32,
    /// How many collectives the sender has started in the group.
    calls: u64,
}

impl Reminder {
    fn address(self, group: GroupId) -> Address {
        Address { group, tag: self.tag, members: self.members }
    }
}

/// What a waiter says of its call.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Plea {
    /// What one that wants a forecast has coined.
    pub name: Option<u64>,
    /// A member of its muster that has left. If the receiver has yet to enter the call, that one cannot have taken part.
    pub deserter: Option<Process>,
    /// It has waited for [`CROSSED_AFTER`], and its program can make no other call meanwhile.
    pub is_stuck: bool,
    /// It has waited for [`LATE_WARNING`].
    pub is_overdue: bool,
    /// An error closes the group that the letters go by, so no rejection is kept of such a call.
    pub has_parent: bool,
}

/// The last reminder of one that this process has had nothing to say to.
#[derive(Clone, Copy)]
struct Waiter {
    group: GroupId,
    rank: Rank,
    reminder: Reminder,
    heard_at: Duration,
}

#[derive(Default)]
pub(crate) struct Reminders {
    /// One that has given up sends no more reminders.
    unanswered: VecDeque<Waiter>,
    /// The latest to arrive: the name that the waiting leader coined, and the failure.
    pub(super) forecast: Option<(u64, Finding)>,
    /// How many requests had been made when this process last got a new group.
    pub founded_at: u64,
}

/// When a call is to send its next reminders.
pub(super) struct Schedule {
    due: Duration,
    interval: Duration,
}

impl Schedule {
    pub fn new(now: Duration, interval: Duration) -> Self {
        Self { due: now + STALL, interval }
    }

    pub fn take_turn(&mut self, now: Duration) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.due = now + self.interval;
        }
        is_due
    }
}

impl<F: Fabric> Engine<F> {
    /// Those who are known to have waited for this process in vain, and to whom a rejection can be played.
    pub(super) fn unanswered_waiters(&self) -> Vec<(Address, Rank)> {
        let is_owed =
            |it: &&Waiter| !it.reminder.plea.has_parent && self.is_awaited(it.group, it.rank, it.reminder);
        let waiters = self.reminders.unanswered.iter().filter(is_owed);
        waiters.map(|it| (it.reminder.address(it.group), it.rank)).collect()
    }

    /// For a call that has `waited` so long.
    pub(super) fn is_stuck(&self, waited: Duration) -> bool {
        waited >= CROSSED_AFTER && !self.host.fabric.has_other_callers()
    }

    /// The failure, if `peer` is stuck waiting for this process, which is stuck waiting for it in `receive`.
    pub(super) fn crossing_with(
        &self,
        address: Address,
        peer: Rank,
        receive: Request,
        waited: Duration,
    ) -> Option<Failure> {
        let id = address.group;
        let (stuck_for, process) = (waited.checked_sub(CROSSED_AFTER)?, self.members(id).process(peer));
        let is_crossed = |waiter: &Waiter| {
            waiter.reminder.plea.is_stuck
                && waiter.heard_at + stuck_for >= self.host.clock
                && self.members(waiter.group).process(waiter.rank) == process
                && self.is_unanswered(waiter.group, waiter.rank, waiter.reminder)
        };
        // A long letter may take any time to arrive, once it has been matched.
        let incoming = &self.groups[&id].incoming;
        let is_unmatched = || incoming.count_posted(address.pattern(peer)) > 0 && !incoming.awaits_window();
        // The peer may have noticed first, and rejected this call.
        let is_rejected =
            self.host.requests.peek(receive).is_some_and(|it| it.as_ref().is_ok_and(is_rejection));
        (self.reminders.unanswered.iter().any(is_crossed)
            && (is_rejected || is_unmatched())
            && self.is_stuck(waited))
        .then(|| self.groups[&id].roster.blame(peer, Cause::Crossed))
    }

    /// Whether `from` is stuck waiting for this process, which is blocked in a collective that `from` has yet to enter.
    fn crosses_collective(&self, id: GroupId, from: Rank, reminder: Reminder) -> bool {
        let (group, Some(blocking)) = (&self.groups[&id], self.host.requests.blocking) else { return false };
        let compound = self.compounds.get(&blocking.index).filter(|compound| compound.request == blocking);
        let is_latest = |request| group.collectives.is_latest(request);
        let needs_latest = match compound.map(|compound| &compound.work) {
            Some(Work::Sequel(barrier, _)) => is_latest(*barrier),
            Some(Work::Sequence(sequence)) => sequence.parts().any(is_latest),
            _ => is_latest(blocking),
        };
        reminder.plea.is_stuck
            && reminder.plea.has_parent
            && reminder.calls < group.collectives.calls
            && needs_latest
            && self.is_unanswered(id, from, reminder)
            && !group.outgoing.has_any_for(from)
            && !self.host.fabric.has_other_callers()
    }

    /// Says that a letter of this call is awaited from `peer`, unless one has come or is coming.
    pub(super) fn remind(&mut self, address: Address, peer: Rank, plea: Plea) {
        let Address { group: id, tag, members } = address;
        self.with_group(id, |group, host| {
            let posted = group.incoming.count_posted(address.pattern(peer));
            let Some(earlier) = posted.checked_sub(1) else { return };
            let heard = group.roster.channel_mut(peer).frames_received();
            let calls = group.collectives.calls;
            host.send_answer(
                group.roster.members.process(peer),
                id,
                &Answer::Reminder(Reminder { tag, members, plea, earlier, heard, calls }),
            );
        });
    }

    /// Acts on the reminders and forecasts that have arrived.
    #[cold]
    pub(super) fn heed_reminders(&mut self) {
        for (id, from, answer) in std::mem::take(&mut self.host.reminders) {
            match answer {
                Answer::Reminder(reminder) if self.is_awaited(id, from, reminder) => {
                    self.heed(id, from, reminder)
                }
                Answer::Forecast(name, finding) if finding.failure.fits(self.job().nodes.len()) => {
                    self.reminders.forecast = Some((name, finding));
                }
                _ => {}
            }
        }
    }

    /// False if this process is in the call, or has sent anything since, which may be the very letter.
    fn is_unanswered(&self, id: GroupId, from: Rank, reminder: Reminder) -> bool {
        self.groups.get(&id).is_some_and(|group| {
            group.tenure != Tenure::Retired
                && group.roster.channel(from).unwrap_or_default().frames_sent() == reminder.heard
                && group.incoming.count_posted(reminder.address(id).pattern(from)) == 0
        })
    }

    /// Whether `from` has made a call with this address that this process has yet to make, whatever else they have exchanged.
    fn has_letter(&self, address: Address, from: Rank) -> bool {
        let pattern = address.pattern(from);
        self.groups
            .get(&address.group)
            .is_some_and(|it| it.tenure != Tenure::Retired && it.incoming.has_early(pattern))
    }

    fn is_awaited(&self, id: GroupId, from: Rank, reminder: Reminder) -> bool {
        self.is_unanswered(id, from, reminder) || self.has_letter(reminder.address(id), from)
    }

    /// It replaces that one's earlier reminders, except those whose letters are still here.
    fn remember_waiter(&mut self, group: GroupId, rank: Rank, reminder: Reminder) {
        self.host.read_clock();
        let mut waiters = std::mem::take(&mut self.reminders.unanswered);
        waiters.retain_mut(|old| {
            let is_same = (old.group, old.rank) == (group, rank);
            old.reminder.plea.is_stuck &= !is_same;
            let address = old.reminder.address(group);
            !is_same || address != reminder.address(group) && self.has_letter(address, rank)
        });
        if waiters.len() == UNANSWERED_REMINDERS {
            waiters.pop_front();
        }
        waiters.push_back(Waiter { group, rank, reminder, heard_at: self.host.clock });
        self.reminders.unanswered = waiters;
    }

    /// Whether this process has entered the call in which `peer` waits, and has not ended it.
    pub(super) fn is_in_call(&self, address: Address, peer: Rank) -> bool {
        self.compounds.values().any(|compound| match &compound.work {
            Work::Connection(connection) => connection.swaps_with(address, peer),
            Work::Muster(muster) => muster.address == address,
            _ => false,
        })
    }

    /// A waiter [spares](super::patience) one that waits itself. So in a ring of different calls nobody would be named.
    fn confess_lateness(&mut self, address: Address, waiter: Rank) {
        let is_known = |old: &Waiter| {
            (old.reminder.address(old.group), old.rank) == (address, waiter) && old.reminder.plea.is_overdue
        };
        let group = &self.groups[&address.group];
        if group.compounds > 0
            && !self.reminders.unanswered.iter().any(is_known)
            && !self.is_in_call(address, waiter)
        {
            self.host.warn_of_lateness(&group.roster.members, group.roster.rank, CALL, LATE_WARNING);
        }
    }

    fn heed(&mut self, id: GroupId, from: Rank, reminder: Reminder) {
        if self.crosses_collective(id, from, reminder) {
            return self
                .with_group(id, |group, host| group.close(host, group.roster.blame(from, Cause::Crossed)));
        }
        let address = reminder.address(id);
        if !reminder.plea.has_parent && self.is_barred(address, from) {
            for _ in 0..=reminder.earlier {
                self.play(address, from);
            }
            return;
        }
        while !reminder.plea.has_parent && self.play_if_owed(address, from) {
            if !self.has_letter(address, from) {
                return;
            }
        }
        if reminder.plea.is_overdue {
            self.confess_lateness(address, from);
        }
        self.remember_waiter(id, from, reminder);
        let waiter = self.members(id).process(from);
        let forecast = || match reminder.plea.deserter {
            Some(culprit) => {
                let failure = Failure { cause: Cause::Departed, culprit, witness: waiter };
                (self.groups[&id].musters == 0 && failure.fits(self.job().nodes.len()))
                    .then(|| failure.found_among(&self.host.everybody))
            }
            None if self.is_in_call(address, from) => None,
            None => self.forecast_for(waiter, reminder.earlier),
        };
        if let Some(name) = reminder.plea.name
            && let Some(finding) = forecast()
        {
            self.host.send_answer(waiter, id, &Answer::Forecast(name, finding));
        }
    }

    /// The failure of a connection that this process has yet to lead, and that may be with `waiter` after
    /// so many `earlier` ones. It is none of the waiter's concern once the program has moved on: it is recovering, or has made a
    /// group since.
    fn forecast_for(&self, waiter: Process, earlier: usize) -> Option<Finding> {
        let is_owed = |group: &&Group<F>| {
            group.joining.count_failed_calls(waiter, self.reminders.founded_at) > earlier
                && group.tenure == Tenure::InUse
                && group.roster.members.rank_of(waiter).is_none()
                && !group.agreements.is_pending()
                && !group.roster.is_forewarned.get()
        };
        let group =
            self.groups.values().map(Box::as_ref).filter(is_owed).min_by_key(|group| group.roster.id)?;
        Some(group.closure.verdict?.failure.found_among(&group.roster.members))
    }

    /// One of `members`, other than this process, that has not been heard of for too long.
    pub(super) fn first_silent(&self, members: &Members) -> Option<Process> {
        if self.host.view.silent.is_empty() {
            return None;
        }
        let silent = members.positions(&self.host.everybody).intersection(&self.host.view.silent);
        self.host.processes(&silent).into_iter().find(|&process| process != self.job().me)
    }
}
