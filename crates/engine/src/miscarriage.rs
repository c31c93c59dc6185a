//! Groups that were made for some of their members only.
//!
//! A fault inside a call may fail it for some members and not for others. If the call makes a group, the lucky ones go on
//! to wait for members that will never have it, and that may not even know its name. So every group knows the call that
//! it came from, and a process that is asked about an unknown group answers with the calls that failed it, and why.
//!
//! A receive from any rank may name no such member. So after any fault, each member of a new group asks the next whether it has it.
//! If some have it and some do not, one of those questions finds that out.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::control::{Inquiry, Topic};
use crate::error::{Cause, Failure};
use crate::host::Host;
use crate::limits::{MISCARRIAGES, NEW_GROUP_DOUBT, REPORTED_DOUBTS, STRANGERS_LULL};
use crate::members::SERIAL_BITS;
use crate::range_set::RangeSet;
use crate::roster::Roster;
use crate::{Engine, Error, Fabric, GroupId};

/// Where a group's name shows the attempt, and the last that it tells apart.
const ATTEMPT_SHIFT: u32 = SERIAL_BITS + 2;
const LAST_ATTEMPT: u64 = 255;

/// A call that makes groups, as all who take part can name it beforehand.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Origin {
    call: GroupId,
    /// For calls without a number: more than that of any like it that has failed for a member.
    pub attempt: u32,
}

impl Origin {
    /// The collective with this number.
    pub fn collective(parent: GroupId, number: u64) -> Self {
        Self { call: parent.child([number, 0]), attempt: 0 }
    }

    /// The agreement with this number.
    pub fn agreement(parent: GroupId, number: u64) -> Self {
        Self { call: parent.successor(number), attempt: 0 }
    }

    /// A group of this call's. The name shows which call that is, so a process that is making one group can tell that
    /// it will never have another. `serial` is a colour, or a count of calls that are otherwise alike.
    pub fn name(self, serial: u64) -> GroupId {
        let offset = self.counted_attempt() << ATTEMPT_SHIFT | (serial % (1 << SERIAL_BITS));
        GroupId(self.call.0.wrapping_add(offset))
    }

    /// Whether this call, which other members may count as a later attempt, can make `id` or the whole that it is a side of.
    /// It errs towards yes, once in 65,536 times.
    pub fn may_name(self, id: GroupId) -> bool {
        (self.counted_attempt()..=LAST_ATTEMPT).contains(&(id.0.wrapping_sub(self.call.0) >> ATTEMPT_SHIFT))
    }

    fn counted_attempt(self) -> u64 {
        u64::from(self.attempt).min(LAST_ATTEMPT)
    }
}

/// A call that left this process without a group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Miscarriage {
    origin: Origin,
    /// With processes in place of ranks.
    failure: Option<Failure>,
}

impl Miscarriage {
    fn concerns(&self, origin: &Origin) -> bool {
        self.origin.call == origin.call && self.origin.attempt >= origin.attempt
    }

    /// In the ranks of `roster`, if it is of that call.
    pub fn failure_of(&self, origin: &Origin, roster: &Roster) -> Option<Failure> {
        let failure = self.failure.filter(|_| self.concerns(origin))?;
        let [culprit, witness] =
            [failure.culprit, failure.witness].map(|process| roster.members.rank_of(process));
        Some(Failure { culprit: culprit?, witness: witness?, ..failure })
    }
}

/// The groups that a member may lack without knowing their names.
#[derive(Default)]
pub(crate) struct NewGroups {
    groups: FxHashMap<GroupId, NewGroup>,
    added: u64,
    /// On the fabric's clock, which runs on while the process computes.
    doubted_until: Duration,
}

struct NewGroup {
    number: u64,
    /// The members that have said that they do not have it. As a rule they have forgotten it, and so ask nobody.
    strangers: RangeSet,
    /// Those of them that have no miscarriage to tell of. They never will have, so they need not be asked again.
    settled: RangeSet,
    /// They still are until then, while others keep answering. The fewer nodes an agent asks, the more slowly it does.
    lull_at: Duration,
}

impl NewGroups {
    pub fn add(&mut self, id: GroupId) {
        self.added += 1;
        let (strangers, settled, lull_at) = Default::default();
        self.groups.insert(id, NewGroup { number: self.added, strangers, settled, lull_at });
    }

    pub fn forget(&mut self, id: GroupId) {
        self.groups.remove(&id);
    }

    pub fn note_fault(&mut self, now: Duration) {
        self.doubted_until = now + NEW_GROUP_DOUBT;
    }

    /// The members beyond it are yet to be asked, so their time starts now.
    pub fn note_stranger(&mut self, id: GroupId, position: usize, is_settled: bool, now: Duration) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        if is_settled && !group.settled.contains(position) {
            group.settled.add(&RangeSet::of(position));
        }
        if !group.strangers.contains(position) {
            group.strangers.add(&RangeSet::of(position));
            group.lull_at = now + STRANGERS_LULL;
            if now < self.doubted_until {
                self.note_fault(now);
            }
        }
    }
}

impl<F: Fabric> Engine<F> {
    /// The questions to the next member of each new group, while a fault is recent. That is on this node or the group's next.
    /// The more have turned out not to have the group, the more are asked at once. Each comes with the number of its group.
    /// In a large job, a further question to the same node waits for seconds. So from then on other nodes are asked whole,
    /// and one answer from a node is enough to go on beyond it, provided that all the members before have forgotten the group.
    /// Otherwise one forgetful member on each node would have every node ask the whole job.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = (u64, Inquiry)> {
        let (host, NewGroups { groups, doubted_until, .. }) = (&self.host, &self.new_groups);
        let is_recent = !doubted_until.is_zero() && host.fabric.now() < *doubted_until;
        groups.iter().take_while(move |_| is_recent).filter_map(
            move |(id, NewGroup { number, strangers, settled, lull_at })| {
                let group =
                    self.groups.get(id).filter(|it| it.closure.verdict.is_none() && it.may_be_missed())?;
                let (me, members) =
                    (host.position(host.job.me), group.roster.members.positions(&host.everybody));
                let next = |&position: &usize| members.first_from(position + 1).or(members.first());
                let others = std::iter::successors(next(&me), next).take_while(|&other| other != me);
                let widen = |set: &RangeSet| with_their_neighbours(host, set).intersection(members);
                let in_a_row = others.clone().take_while(|&other| strangers.contains(other)).collect();
                let passed = widen(&in_a_row).union(strangers).len();
                let mut about: RangeSet = others.take(1 + passed + 3 * strangers.len()).collect();
                if !strangers.is_empty() {
                    about = widen(&about);
                }
                if !settled.is_empty() && host.fabric.now() >= *lull_at {
                    about = about.without(settled);
                }
                let (comm, askers) = (group.roster.key(host), RangeSet::of(me));
                (!about.is_empty()).then_some((*number, Inquiry { comm, topic: Topic::Made, askers, about }))
            },
        )
    }

    /// The agents carry a few, and the channels the rest. Those whose channel is stuck come first, and then the latest.
    pub(crate) fn share_out_doubts(&self, reported: &mut Vec<Inquiry>, overflow: &mut Vec<Inquiry>) {
        let mut doubts: Vec<_> = self.doubts().collect();
        if doubts.len() > REPORTED_DOUBTS {
            let stuck = self.host.fabric.stuck_peers().into_iter().map(|(peer, _)| self.host.position(peer));
            let stuck: RangeSet = stuck.collect();
            doubts.sort_by_cached_key(|(number, it)| {
                (it.about.intersection(&stuck).is_empty(), Reverse(*number))
            });
        }
        let mut inquiries = doubts.into_iter().map(|(_, inquiry)| inquiry);
        reported.extend(inquiries.by_ref().take(REPORTED_DOUBTS));
        overflow.extend(inquiries);
    }

    /// The next call on `parent` that has no number, and in its place this digest.
    pub(crate) fn next_attempt(&self, parent: GroupId, digest: u64) -> Origin {
        let call = parent.child([0, digest]);
        let failed = self.miscarriages.iter().filter(|failed| failed.origin.call == call);
        Origin { call, attempt: failed.map(|failed| failed.origin.attempt + 1).max().unwrap_or(0) }
    }

    pub(crate) fn miscarry(&mut self, origin: Origin, error: &Error) {
        if self.miscarriages.len() == MISCARRIAGES {
            self.miscarriages.pop_front();
        }
        self.miscarriages.push_back(Miscarriage { origin, failure: error.failure() });
    }

    /// A duplicate's name and members are known beforehand, so a member that does not get it need not wait to be asked.
    pub(crate) fn tell_of_lost_duplicate(&mut self, parent: GroupId, call: u64, error: &Error) {
        if let Some(parent) = self.groups.get_mut(&parent).filter(|_| self.ousted.is_none()) {
            let failure = explain(&parent.roster, parent.roster.rank, error.failure());
            parent.close_lost_duplicate(&mut self.host, call, failure);
            // This may be the last that the engine does before the program computes.
            self.share_new_verdicts();
        }
    }

    /// Closes a group that this member has but its program will not get, since the rest of the call has failed.
    pub fn disown(&mut self, group: GroupId, error: &Error) {
        self.with_group(group, |group, host| {
            group.close(host, explain(&group.roster, group.roster.rank, error.failure()))
        });
    }

    /// Takes in the miscarriages of a member that does not have the group. Returns whether one is the reason.
    pub(crate) fn hear_miscarriages(&mut self, id: GroupId, from: Rank, theirs: &[Miscarriage]) -> bool {
        let origins = &self.groups[&id].origins;
        let reason = theirs.iter().find(|failed| origins.iter().any(|origin| failed.concerns(origin)));
        let Some(&Miscarriage { failure, .. }) = reason else { return false };
        self.with_group(id, |group, host| group.sever(host, from, explain(&group.roster, from, failure)));
        true
    }
}

/// Some positions, and all that share another node than this one with any of them.
fn with_their_neighbours<F: Fabric>(host: &Host<F>, positions: &RangeSet) -> RangeSet {
    let beside = |position| host.positions_on(host.node_of(host.everybody.layout().rank_in_seat(position)));
    let nodes = positions.ranges().map(|range| beside(range.start).start..beside(range.end - 1).end);
    let own = RangeSet::from_ranges([beside(host.position(host.job.me))]);
    RangeSet::from_ranges(nodes).without(&own).union(positions)
}

/// Why `member` does not have the group. A fault among the group's members is its own, and anything else is hearsay.
fn explain(roster: &Roster, member: Rank, failure: Option<Failure>) -> Failure {
    let own = failure.filter(|failure| failure.cause.loses_messages()).and_then(|failure| {
        let [culprit, witness] =
            [failure.culprit, failure.witness].map(|process| roster.members.rank_of(process));
        Some(Failure { culprit: culprit?, witness: witness?, ..failure })
    });
    own.unwrap_or(roster.blame(member, Cause::Unmade { blamed: failure.map(|failure| failure.culprit) }))
}
