//! What a stalled [muster](super::muster) asks all its members, since one that will never come may be hidden behind others
//! that compute.
//!
//! All may be asking all, and the question outlives the call. So only those answer that are the reason for the wait: one that
//! has left without making this call, or one that has [rejected](super::rejection) it. Musters have no numbers, so the
//! question names the call by the last like it that succeeded, and by how many have failed since.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::control::{Inquiry, Topic};
use crate::limits::REMEMBERED_MUSTERS;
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
}

/// A roll that this process is calling.
struct Calling {
    roll: Roll,
    inquiry: Inquiry,
    rejecter: Option<Rank>,
}

#[derive(Default)]
pub(crate) struct Rolls {
    /// For each parent and tag, the next muster if none is rejected, and how many rejections were made before the previous.
    next: VecDeque<(GroupId, Roll, u64)>,
    calling: Vec<Calling>,
}

impl Rolls {
    pub fn inquiries(&self) -> impl Iterator<Item = Inquiry> {
        self.calling.iter().map(|calling| calling.inquiry.clone())
    }

    pub fn hear_of_rejection(&mut self, roll: Roll, from: Rank) {
        self.calling.iter_mut().filter(|it| it.roll == roll).for_each(|it| it.rejecter = Some(from));
    }

    /// Whether this process has made the muster that is asked about, or cannot tell.
    pub fn has_made(&self, parent: GroupId, asked: Roll) -> bool {
        let (own, _) = self.next(parent, asked.tag);
        own.previous.is_some() && own.previous != asked.previous
            || own.previous == asked.previous && own.failed > asked.failed
    }

    fn next(&self, parent: GroupId, tag: Tag) -> (Roll, u64) {
        let known = self.next.iter().rfind(|it| (it.0, it.1.tag) == (parent, tag));
        known.map_or((Roll { tag, previous: None, failed: 0 }, 0), |it| (it.1, it.2))
    }
}

impl<F: Fabric> Engine<F> {
    /// Asks `members`, until the muster [ends](Self::end_roll). Returns one that has said that it has rejected the call.
    pub(super) fn call_roll(&mut self, parent: GroupId, members: &Members, tag: Tag) -> Option<Rank> {
        let is_it = |it: &&Calling| (it.inquiry.comm.id, it.roll.tag) == (parent, tag);
        if let Some(calling) = self.rolls.calling.iter().find(is_it) {
            return calling.rejecter;
        }
        let (mut roll, earlier) = self.rolls.next(parent, tag);
        if parent == GroupId::JOB {
            roll.failed += self.rejections.count_musters(tag, earlier);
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

    /// A muster has ended, with `name` if it has succeeded.
    pub(super) fn end_roll(&mut self, parent: GroupId, tag: Tag, name: Option<u64>) {
        let (rolls, rejections) = (&mut self.rolls, self.rejections.made);
        let (roll, earlier) = rolls.next(parent, tag);
        rolls.calling.retain(|it| (it.inquiry.comm.id, it.roll.tag) != (parent, tag));
        rolls.next.retain(|it| (it.0, it.1.tag) != (parent, tag));
        if rolls.next.len() == REMEMBERED_MUSTERS {
            rolls.next.pop_front();
        }
        rolls.next.push_back(match name {
            Some(_) => (parent, Roll { tag, previous: name, failed: 0 }, rejections),
            None => (parent, Roll { failed: roll.failed + 1, ..roll }, earlier),
        });
    }

    /// Whether this process has rejected that muster of the job. If its arguments had left a doubt, this settles it.
    pub(crate) fn has_rejected(&mut self, asked: Roll) -> bool {
        let (own, earlier) = self.rolls.next(GroupId::JOB, asked.tag);
        let skipped = asked.failed.checked_sub(own.failed).filter(|_| own.previous == asked.previous);
        skipped.is_some_and(|skipped| self.claim_rejection(asked.tag, earlier, skipped))
    }
}
