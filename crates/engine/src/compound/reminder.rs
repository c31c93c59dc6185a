//! Errors that a process has not told those who wait for it to make a group, since it does not know who they are.
//!
//! A muster of the job has no parent to close, and the leaders of a connection know of each other only by their
//! arguments. So whoever waits long for a letter sends *reminders*, which say where the letter is to go. Two kinds of
//! process act on one:
//!
//! - One that has *rejected* such a call, for its invalid arguments, now plays its part on that edge: it takes the
//!   waiter's letter, and sends bad news. Both have then used up one letter each way, so the next call starts level.
//! - A leader that has yet to come sends a *forecast*, if every group that it might bring has failed. The waiter gives
//!   up, and leaves its letters for the call that is still to be made.
//!
//! Calls match in order. So a rejection is owed to each peer until it has been played to that peer, or the two have met in a
//! later call. If both owe one, they rejected the same call.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_plan::Rank;

use super::{connection, letter, muster};
use crate::control::{decode, encode};
use crate::error::{Cause, Failure};
use crate::group::{Group, Tenure};
use crate::limits::{MUSTER_LETTER_BYTES, REJECTIONS, STALL, UNANSWERED_REMINDERS};
use crate::mailbox::Pattern;
use crate::range_set::RangeSet;
use crate::wire::{Frame, Reminder};
use crate::{Engine, Fabric, GroupId, Members, Process, SendMode, Tag};

/// The calls whose members cannot always be told of an invalid argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Founding {
    /// A [muster](Engine::muster) of the whole job.
    Muster,
    /// A [connection](Engine::connect).
    Connection,
}

impl Founding {
    /// The one whose letters go by `group`.
    fn on(group: GroupId) -> Self {
        if group == GroupId::JOB { Self::Muster } else { Self::Connection }
    }
}

struct Rejection {
    founding: Founding,
    /// Where the call's letters go, once a reminder has said so.
    address: Option<(GroupId, Tag)>,
    /// The positions of those to whom it is no longer owed.
    settled: RangeSet,
}

#[derive(Default)]
pub(crate) struct Reminders {
    /// The latest last.
    rejections: VecDeque<Rejection>,
    /// The last reminders of waiters that this process has had nothing to say to. One that has given up sends no more.
    unanswered: VecDeque<(GroupId, Rank, Reminder)>,
    /// The latest to arrive: the name that the waiting leader coined, and a failure among the job's processes.
    pub(super) forecast: Option<(u64, Failure)>,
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
    /// Stands in for a call whose arguments were invalid here, so that whoever waits for this process in it gets an error.
    pub fn reject_founding(&mut self, founding: Founding) {
        let rejections = &mut self.reminders.rejections;
        if rejections.len() == REJECTIONS {
            rejections.pop_front();
        }
        rejections.push_back(Rejection { founding, address: None, settled: RangeSet::default() });
        for (id, from, reminder) in self.reminders.unanswered.clone() {
            // It may be of a call that this process never made, so it does not settle the address.
            if Founding::on(id) == founding && self.is_unanswered(id, from, reminder) {
                self.play_if_owed(id, from, reminder);
            }
        }
    }

    /// This process has met `peer` in a call whose letters go by `group`, so it owes that one no earlier rejection.
    pub(super) fn settle_with(&mut self, group: GroupId, peer: Rank) {
        let position = self.host.position(self.members(group).process(peer));
        self.settle(Founding::on(group), &RangeSet::of(position));
    }

    /// The same for all members of a new group.
    pub(super) fn settle_among(&mut self, founding: Founding, members: &Members) {
        if !self.reminders.rejections.is_empty() {
            self.settle(founding, members.positions(&self.host.everybody));
        }
    }

    fn settle(&mut self, founding: Founding, positions: &RangeSet) {
        for rejection in self.reminders.rejections.iter_mut().filter(|it| it.founding == founding) {
            rejection.settled.add(positions);
        }
    }

    /// The rejections that may be owed to `peer` for a call with this address, oldest first.
    fn owed(&mut self, group: GroupId, peer: Rank, tag: Tag) -> impl Iterator<Item = &mut Rejection> {
        let position = self.host.position(self.members(group).process(peer));
        self.reminders.rejections.iter_mut().filter(move |rejection| {
            rejection.founding == Founding::on(group)
                && rejection.address.is_none_or(|address| address == (group, tag))
                && !rejection.settled.contains(position)
        })
    }

    /// Says that a letter with `tag` is awaited from `peer`. A leader that gives its `name` wants a forecast too.
    pub(super) fn remind(&mut self, id: GroupId, peer: Rank, tag: Tag, name: Option<u64>) {
        let owed = self.owed(id, peer, tag).count() as u32;
        self.with_group(id, |group, host| {
            let heard = group.roster.channel_mut(peer).frames_received();
            group.roster.tell(host, peer, Frame::Reminder(Reminder { tag, name, owed, heard }));
        });
    }

    /// Acts on the reminders and forecasts that have arrived.
    #[cold]
    pub(super) fn heed_reminders(&mut self) {
        for (id, from, frame) in std::mem::take(&mut self.host.reminders) {
            match frame {
                Frame::Reminder(reminder) if self.is_unanswered(id, from, reminder) => {
                    self.heed(id, from, reminder)
                }
                Frame::Forecast { name, failure } => {
                    let failure = decode::<Failure>(failure.map(u64::to_le_bytes).as_flattened());
                    let failure = failure.filter(|failure| failure.fits(self.job().nodes.len()));
                    self.reminders.forecast = failure.map(|failure| (name, failure));
                }
                _ => {}
            }
        }
    }

    /// False if this process is in the call, or has sent anything since, which may be the very letter.
    fn is_unanswered(&self, id: GroupId, from: Rank, Reminder { tag, heard, .. }: Reminder) -> bool {
        self.groups.get(&id).is_some_and(|group| {
            group.tenure != Tenure::Retired
                && group.roster.channel(from).is_some_and(|channel| channel.frames_sent() == heard)
                && !group.incoming.is_posted(Pattern { source: Some(from), tag: Some(tag) })
        })
    }

    fn heed(&mut self, id: GroupId, from: Rank, reminder: Reminder) {
        if let Some(rejection) = self.play_if_owed(id, from, reminder) {
            rejection.address = Some((id, reminder.tag));
            return;
        }
        let unanswered = &mut self.reminders.unanswered;
        unanswered.retain(|&(group, waiter, _)| (group, waiter) != (id, from));
        if unanswered.len() == UNANSWERED_REMINDERS {
            unanswered.pop_front();
        }
        unanswered.push_back((id, from, reminder));
        if let Some(name) = reminder.name
            && let Some(failure) = self.forecast_for(self.members(id).process(from))
        {
            self.with_group(id, |group, host| {
                group.roster.tell(host, from, Frame::Forecast { name, failure: in_two_words(failure) })
            });
        }
    }

    /// Returns the rejection that it has played to the waiter, if it owed one.
    fn play_if_owed(
        &mut self,
        id: GroupId,
        from: Rank,
        Reminder { tag, owed, .. }: Reminder,
    ) -> Option<&mut Rejection> {
        self.owed(id, from, tag).nth(owed as usize)?;
        self.play_rejection(id, from, tag);
        let waiter = RangeSet::of(self.host.position(self.members(id).process(from)));
        let rejection = self.owed(id, from, tag).nth(owed as usize)?;
        rejection.settled.add(&waiter);
        Some(rejection)
    }

    fn play_rejection(&mut self, id: GroupId, to: Rank, tag: Tag) {
        let pattern = Pattern { source: Some(to), tag: Some(tag) };
        let roster = &self.groups[&id].roster;
        let failure = roster.blame(roster.rank, Cause::InvalidArgument);
        let ours = match Founding::on(id) {
            Founding::Muster => letter::of(self, &muster::News::Err(failure)),
            Founding::Connection => {
                let error = roster.error(&self.host, failure, connection::CALL);
                letter::of(self, &connection::News::Err(error.to_complaint()))
            }
        };
        // It is never read, so it may be cut short.
        let theirs = letter::blank(self, MUSTER_LETTER_BYTES);
        let requests = self.with_group(id, |group, host| {
            [group.receive(host, pattern, theirs), group.send(host, (to, tag, SendMode::Standard), ours).0]
        });
        for request in requests {
            self.detach(request);
        }
    }

    /// What has befallen the groups that this process might bring to a connection with `waiter`, in processes, unless one is
    /// healthy. Those of itself alone do not count, since every process has one.
    fn forecast_for(&self, waiter: Process) -> Option<Failure> {
        let sides: Vec<_> = self.groups.keys().map(|&id| self.side(id)).collect();
        let may_be_brought = |group: &&Group<F>| {
            let members = &group.roster.members;
            group.tenure == Tenure::InUse
                && group.parent.is_none()
                && members.size() > 1
                && members.boundary() == 0
                && members.rank_of(waiter).is_none()
                && !sides.contains(&group.roster.id)
        };
        let candidates = self.groups.values().map(Box::as_ref).filter(may_be_brought);
        let is_healthy =
            |group: &Group<F>| group.closure.verdict.is_none() && self.trouble_in(group).is_none();
        if candidates.clone().any(is_healthy) {
            return None;
        }
        let troubled = candidates.filter_map(|group| Some((group, self.trouble_in(group)?)));
        let (group, failure) = troubled.min_by_key(|(group, _)| group.roster.id)?;
        let [culprit, witness] =
            [failure.culprit, failure.witness].map(|rank| group.roster.members.process(rank));
        Some(Failure { culprit, witness, ..failure })
    }

    /// A failure is none of the waiter's concern once the program has moved on: it is recovering, or has made a group since.
    fn trouble_in(&self, group: &Group<F>) -> Option<Failure> {
        if group.agreements.is_pending() || group.roster.is_forewarned.get() {
            return None;
        }
        match group.closure.verdict {
            Some(verdict) => {
                (group.closure.closed_at >= self.reminders.founded_at).then_some(verdict.failure)
            }
            None => {
                let culprit = group.roster.members.rank_of(self.first_silent(&group.roster.members)?)?;
                Some(group.roster.blame(culprit, Cause::Silent { whole_node: false }))
            }
        }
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

/// Only a mismatch is too long, with its two calls spelt out.
fn in_two_words(failure: Failure) -> [u64; 2] {
    let mut bytes = encode(&failure);
    if bytes.len() > size_of::<[u64; 2]>() {
        bytes = encode(&Failure { cause: Cause::OtherArguments, ..failure });
    }
    bytes.resize(size_of::<[u64; 2]>(), 0);
    let (words, _) = bytes.as_chunks();
    [words[0], words[1]].map(u64::from_le_bytes)
}
