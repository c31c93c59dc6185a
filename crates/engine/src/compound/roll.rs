//! What a stalled [muster](super::muster) asks all its members, since one that will never come may be hidden behind others
//! that compute.
//!
//! All may be asking all, and the question outlives the call. So only those answer that are the reason for the wait: one that
//! has left without making this call, or one that has [rejected](super::rejection) it. Musters have no numbers, so the
//! question names the call by the last like it that succeeded, and by how many have failed since.
//!
//! Members may remember that differently. So in a small job a name excuses a process only for a [while](ROLL_LIFE).

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use super::rejection::Address;
use crate::control::{Inquiry, Topic};
use crate::error::Cause;
use crate::limits::{REMEMBERED_MUSTERS, ROLL_LIFE, ROLL_LIFE_NODES};
use crate::range_set::RangeSet;
use crate::{Engine, Fabric, GroupId, Members, Tag};

/// One muster, as all its members can name it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// What its letters' tag is in the job's group. It stands for the members and the call's tag.
    pub(super) tag: Tag,
    /// What was coined for the last such muster that succeeded.
    previous: Option<u64>,
    /// How many have failed since, or been rejected.
    failed: usize,
    /// How many of those came up to the last that may have succeeded for others. The rest are known to have been rejected.
    doubtful: usize,
}

impl Roll {
    fn after(tag: Tag, previous: Option<u64>) -> Self {
        Self { tag, previous, failed: 0, doubtful: 0 }
    }
}

/// A roll that this process is calling.
struct Calling {
    roll: Roll,
    inquiry: Inquiry,
    rejecter: Option<Rank>,
}

#[derive(Default)]
pub(crate) struct Rolls {
    /// For each parent and tag, the next muster if none is rejected, and until when the roll of an earlier one may be heard.
    next: VecDeque<(GroupId, Roll, Duration)>,
    calling: Vec<Calling>,
}

impl Rolls {
    pub fn inquiries(&self) -> impl Iterator<Item = Inquiry> {
        self.calling.iter().map(|calling| calling.inquiry.clone())
    }

    pub fn hear_of_rejection(&mut self, roll: Roll, from: Rank) {
        self.calling.iter_mut().filter(|it| it.roll == roll).for_each(|it| it.rejecter = Some(from));
    }

    /// Whether the question may be left over from a muster that this process has just made.
    pub fn is_left_over(&self, parent: GroupId, asked: Roll, now: Duration) -> bool {
        let (own, until) = self.next(parent, asked.tag);
        let has_made =
            if own.previous == asked.previous { own.failed > asked.failed } else { own.previous.is_some() };
        has_made && now < until
    }

    fn next(&self, parent: GroupId, tag: Tag) -> (Roll, Duration) {
        let known = self.next.iter().rfind(|it| (it.0, it.1.tag) == (parent, tag));
        known.map_or((Roll::after(tag, None), Duration::ZERO), |it| (it.1, it.2))
    }
}

impl<F: Fabric> Engine<F> {
    /// Asks `members`, until the muster [ends](Self::end_roll). Returns one that has said that it has rejected the call.
    pub(super) fn call_roll(&mut self, parent: GroupId, members: &Members, tag: Tag) -> Option<Rank> {
        let is_it = |it: &&Calling| (it.inquiry.comm.id, it.roll.tag) == (parent, tag);
        if let Some(calling) = self.rolls.calling.iter().find(is_it) {
            return calling.rejecter;
        }
        let (mut roll, _) = self.rolls.next(parent, tag);
        if parent == GroupId::JOB {
            roll.failed += self.rejections.of_musters(tag).count();
        }
        let inquiry = Inquiry {
            comm: self.groups[&parent].roster.key(&self.host),
            topic: Topic::Roll(roll),
            askers: RangeSet::of(self.host.position(self.job().me)),
            about: members.positions(&self.host.everybody).clone(),
        };
        self.rolls.calling.push(Calling { roll, inquiry, rejecter: None });
        None
    }

    /// A muster has ended, with the name that was coined for it or the cause of its failure.
    pub(super) fn end_roll(&mut self, parent: GroupId, tag: Tag, end: Result<u64, Cause>) {
        if parent == GroupId::JOB && end.is_ok() {
            self.rejections.forget_musters(tag);
        }
        self.host.read_clock();
        let is_small = self.host.everybody.layout().nodes() <= ROLL_LIFE_NODES;
        let (rolls, until) =
            (&mut self.rolls, if is_small { self.host.clock + ROLL_LIFE } else { Duration::MAX });
        let (roll, _) = rolls.next(parent, tag);
        rolls.calling.retain(|it| (it.inquiry.comm.id, it.roll.tag) != (parent, tag));
        rolls.next.retain(|it| (it.0, it.1.tag) != (parent, tag));
        if rolls.next.len() == REMEMBERED_MUSTERS {
            // To forget a failure would make a later rejection seem to be of an earlier call.
            let mut older = rolls.next.iter().take(REMEMBERED_MUSTERS / 2);
            let place = older.position(|it| it.0 != GroupId::JOB || it.1.failed == 0);
            rolls.next.remove(place.unwrap_or(0));
        }
        let failed = roll.failed + 1;
        let next = match end {
            Ok(name) => Roll::after(tag, Some(name)),
            Err(cause) if cause == Cause::InvalidArgument || parent != GroupId::JOB => {
                Roll { failed, ..roll }
            }
            Err(_) => Roll { failed, doubtful: failed + self.rejections.of_musters(tag).count(), ..roll },
        };
        rolls.next.push_back((parent, next, until));
    }

    /// Those of `askers` who are to be told that this process has rejected that muster of the job. If they remember the last
    /// success differently, only their latest rejected calls are certain to have come after it.
    pub(crate) fn owed_a_rejection(&self, asked: Roll, askers: &RangeSet) -> RangeSet {
        if self.is_barred(Address { group: GroupId::JOB, tag: asked.tag }, self.job().me) {
            return askers.clone();
        }
        let (own, _) = self.rolls.next(GroupId::JOB, asked.tag);
        let doubtful = if own.previous == asked.previous { 0 } else { asked.doubtful };
        let skipped = asked.failed.saturating_sub(doubtful).saturating_sub(own.failed);
        let rejections = self.rejections.of_musters(asked.tag).skip(skipped);
        rejections.fold(RangeSet::default(), |owed, settled| owed.union(&askers.without(settled)))
    }
}
