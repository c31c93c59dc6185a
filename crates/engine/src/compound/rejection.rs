//! Calls that make a group, which this process has left because its arguments were invalid.
//!
//! Calls match in order, so a rejected one must still use up one letter each way on each of its edges. To *play* it to a
//! peer is to take that peer's letter and send an empty one. It is played to whoever [reminds](super::reminder) this
//! process, and at the latest before this process makes a call that could be the same one again.
//!
//! The arguments that were valid say which calls those are. If they leave a doubt, the first peer that answers with a
//! real letter settles it. Two that have both rejected a call swap empty letters, which settles nothing.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_plan::Rank;

use super::{letter, muster};
use crate::limits::{REJECTION_HEARING, REJECTIONS};
use crate::mailbox::{Pattern, founding_tag};
use crate::range_set::RangeSet;
use crate::{Engine, Fabric, GroupId, Members, Outcome, Process, Request, SendMode, Tag};

/// Where a call's letters go. Only those of a muster go by the job's group.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Address {
    pub group: GroupId,
    pub tag: Tag,
}

/// The parts of a [`Bridge`](super::Bridge) that were valid.
#[derive(Clone, Copy, Debug, Default)]
pub struct PartialBridge {
    /// A group that both leaders are in.
    pub group: Option<GroupId>,
    /// The other's rank, counted within its side if that group has two.
    pub peer: Option<Rank>,
    /// The call's tag.
    pub tag: Option<Tag>,
}

/// What is known of a rejected call.
#[derive(Clone, Copy)]
struct Clues {
    /// Unknown only for a connection.
    group: Option<GroupId>,
    peer: Option<Rank>,
    tag: Tag,
    known_tag_bits: Tag,
}

impl Clues {
    fn fit(&self, address: Address, peer: Rank) -> bool {
        self.group.map_or(address.group != GroupId::JOB, |group| group == address.group)
            && self.peer.is_none_or(|it| it == peer)
            && (self.tag ^ address.tag) & self.known_tag_bits == 0
    }

    fn is_muster(&self) -> bool {
        self.group == Some(GroupId::JOB)
    }

    fn are_complete(&self) -> bool {
        self.known_tag_bits == Tag::MAX && (self.is_muster() || self.group.is_some() && self.peer.is_some())
    }
}

struct Rejection {
    clues: Clues,
    made_at: Duration,
    /// How many were made before it.
    number: u64,
    /// The tag with which it was first played.
    played_as: Option<Tag>,
    /// The positions of those to whom it is no longer owed.
    settled: RangeSet,
    /// The receives of plays whose letters may yet complete the clues, each with the clues that it would give.
    replies: Vec<(Request, Clues)>,
}

#[derive(Default)]
pub(crate) struct Rejections {
    /// The latest last.
    list: VecDeque<Rejection>,
    /// The calls of this process that have been put off, so that those who wait in any other may speak first.
    put_off: Vec<Address>,
    pub(super) made: u64,
}

impl Rejection {
    fn may_be_muster(&self, tag: Tag, earlier: u64) -> bool {
        self.number >= earlier
            && self.clues.fit(Address { group: GroupId::JOB, tag }, 0)
            && self.played_as.is_none_or(|it| it == tag)
    }
}

impl Rejections {
    /// How many may be of musters whose letters have `tag`, not counting the first `earlier` that were made.
    pub(super) fn count_musters(&self, tag: Tag, earlier: u64) -> usize {
        self.list.iter().filter(|it| it.may_be_muster(tag, earlier)).count()
    }
}

impl<F: Fabric> Engine<F> {
    /// Stands in for a [muster](Self::muster) of the whole job whose arguments were invalid here, so that whoever waits
    /// for this process in it gets an error. It is given those that were valid.
    pub fn reject_muster(&mut self, members: Option<&Members>, tag: Option<Tag>) {
        if members.is_none_or(|members| members.rank_of(self.job().me).is_some()) {
            let (tag, known_tag_bits) = muster::tag_in_job(members, tag);
            self.remember_rejection(Clues { group: Some(GroupId::JOB), peer: None, tag, known_tag_bits });
        }
    }

    /// The same for a [connection](Self::connect) that this process leads, or might have been meant to.
    pub fn reject_connection(&mut self, PartialBridge { group, peer, tag }: PartialBridge) {
        let known_tag_bits = if tag.is_some() { Tag::MAX } else { 0 };
        self.remember_rejection(Clues { group, peer, tag: founding_tag(tag.unwrap_or(0)), known_tag_bits });
    }

    /// A call of this process has failed for being crossed. Whichever other calls `peers` wait in, it will not make.
    pub(super) fn reject_crossed_calls(&mut self, own: Address, peers: &[Process]) {
        let mut rejected = vec![own];
        for (address, waiter) in self.unanswered_waiters() {
            if peers.contains(&self.members(address.group).process(waiter)) && !rejected.contains(&address) {
                rejected.push(address);
                self.remember_rejection(self.complete_clues(address, waiter));
            }
        }
    }

    fn complete_clues(&self, Address { group, tag }: Address, peer: Rank) -> Clues {
        let peer = (group != GroupId::JOB).then(|| self.rank_in_side(group, peer));
        Clues { group: Some(group), peer, tag, known_tag_bits: Tag::MAX }
    }

    fn remember_rejection(&mut self, clues: Clues) {
        if self.rejections.list.len() == REJECTIONS
            && let Some(oldest) = self.rejections.list.pop_front()
        {
            oldest.replies.into_iter().for_each(|(receive, _)| self.detach(receive));
        }
        self.host.read_clock();
        self.rejections.list.push_back(Rejection {
            clues,
            made_at: self.host.clock,
            number: self.rejections.made,
            played_as: None,
            settled: RangeSet::default(),
            replies: Vec::new(),
        });
        self.rejections.made += 1;
        for (address, waiter) in self.unanswered_waiters() {
            // It may have waited in a call that this process never made, so its letter is no clue.
            if let Some(index) = self.first_owed(address, waiter) {
                let receive = self.play(index, address, waiter);
                self.detach(receive);
            }
        }
    }

    pub(super) fn is_put_off(&self, address: Address) -> bool {
        self.rejections.put_off.contains(&address)
    }

    /// Plays what is owed to `peers`, before a call with them. Returns false if the call is to try again later: others may
    /// be waiting in the rejected call, and have not had the time to say so.
    pub(super) fn clear_rejections(&mut self, address: Address, peers: &[Rank]) -> bool {
        self.rejections.put_off.retain(|&other| other != address);
        for &peer in peers {
            let Some(index) = self.first_owed(address, peer) else { continue };
            let Rejection { clues, made_at, .. } = &self.rejections.list[index];
            if !clues.are_complete() && self.host.clock < *made_at + REJECTION_HEARING {
                self.rejections.put_off.push(address);
                return false;
            }
        }
        for &peer in peers {
            while self.play_if_owed(address, peer) {}
        }
        true
    }

    /// This process has made a group with `members`, by a muster of the job or else by a connection. So it owes them
    /// no earlier rejection of that kind.
    pub(super) fn settle_among(&mut self, members: &Members, is_muster: bool) {
        for rejection in self.rejections.list.iter_mut().filter(|it| it.clues.is_muster() == is_muster) {
            rejection.settled.add(members.positions(&self.host.everybody));
        }
    }

    /// Returns whether it has rejected over `skipped` of those [musters](Rejections::count_musters) since it last made any.
    /// The next of them is then known to have this tag, so its neighbours in that call will get the error too.
    pub(super) fn claim_rejection(&mut self, tag: Tag, earlier: u64, skipped: usize) -> bool {
        self.read_replies();
        let me = self.host.position(self.job().me);
        let is_open = |it: &&mut Rejection| it.may_be_muster(tag, earlier) && !it.settled.contains(me);
        let claimed = self.rejections.list.iter_mut().filter(is_open).nth(skipped);
        claimed.map(|it| it.clues = Clues { tag, known_tag_bits: Tag::MAX, ..it.clues }).is_some()
    }

    /// Returns whether it owed that one a rejection.
    pub(super) fn play_if_owed(&mut self, address: Address, peer: Rank) -> bool {
        let Some(index) = self.first_owed(address, peer) else { return false };
        let receive = self.play(index, address, peer);
        let clues = self.complete_clues(address, peer);
        self.rejections.list[index].replies.push((receive, clues));
        true
    }

    /// The place of the oldest rejection that may be owed to `peer` for a call with this address.
    fn first_owed(&mut self, address: Address, peer: Rank) -> Option<usize> {
        self.read_replies();
        let position = self.host.position(self.members(address.group).process(peer));
        let peer = self.rank_in_side(address.group, peer);
        self.rejections
            .list
            .iter()
            .position(|it| it.clues.fit(address, peer) && !it.settled.contains(position))
    }

    fn rank_in_side(&self, group: GroupId, rank: Rank) -> Rank {
        rank - self.members(group).side_of(rank).start
    }

    fn read_replies(&mut self) {
        for Rejection { clues, replies, .. } in &mut self.rejections.list {
            replies.retain(|&(receive, complete_clues)| {
                let reply = self.host.requests.take(receive);
                if matches!(reply, Some(Ok(Outcome::Truncated(_)))) && !clues.are_complete() {
                    *clues = complete_clues;
                }
                reply.is_none()
            });
        }
    }

    /// Returns the receive, which has room only for an empty letter.
    fn play(&mut self, index: usize, Address { group, tag }: Address, to: Rank) -> Request {
        let position = self.host.position(self.members(group).process(to));
        let rejection = &mut self.rejections.list[index];
        rejection.settled.add(&RangeSet::of(position));
        rejection.played_as.get_or_insert(tag);
        let (pattern, empty) = (Pattern { source: Some(to), tag: Some(tag) }, letter::blank(self, 0));
        let (receive, (send, _)) = self.with_group(group, |group, host| {
            let receive = group.receive(host, pattern, empty.clone());
            (receive, group.send(host, (to, tag, SendMode::Standard), empty))
        });
        self.detach(send);
        receive
    }
}

/// Whether the letter that a receive has got says that its sender rejected the call.
pub(super) fn is_rejection(received: &Outcome) -> bool {
    matches!(received, Outcome::Received(envelope) if envelope.bytes == 0)
}
