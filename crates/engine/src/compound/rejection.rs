//! Calls that make a group, which this process has left because its arguments were invalid.
//!
//! Calls match in order, so a rejected one must still use up one letter each way on each of its edges. To *play* it to a
//! peer is to take that peer's letter and send an empty one. It is played to whoever [reminds](super::reminder) this
//! process, and at the latest before this process makes a call that could be the same one again.
//!
//! That needs to know which call it was. If the invalid argument is one that names the call, any guess could put later calls
//! out of step. So the process *bars* every call that fits the valid arguments, for good: it refuses to make one, and plays a
//! rejection to whoever waits in one. Since none of them can succeed, their order no longer matters.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_plan::Rank;

use super::letter;
use super::roll::Title;
use crate::limits::REJECTIONS;
use crate::mailbox::{Pattern, founding_tag};
use crate::range_set::RangeSet;
use crate::{
    Engine, Error, ErrorKind, Fabric, GroupId, Members, Outcome, Process, Request, SendMode, Tag, hash,
};

/// Which call a letter belongs to. Only those of a muster go by the job's group.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Address {
    pub group: GroupId,
    /// The call's own, which a muster with a parent moves out of the way of connections.
    pub tag: Tag,
    /// Their digest, in a muster of the job. Not all need make a call that fails, and its letters must not reach the next,
    /// which has the same tag and fewer members.
    pub members: Option<u64>,
}

impl Address {
    pub fn letter_tag(self) -> Tag {
        founding_tag(self.members.map_or(self.tag, |members| hash((members, self.tag))))
    }

    /// What matches the letters of `peer`.
    pub fn pattern(self, peer: Rank) -> Pattern {
        Pattern { source: Some(peer), tag: Some(self.letter_tag()) }
    }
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
#[derive(Clone, Copy, PartialEq)]
struct Clues {
    /// Unknown only for a connection.
    group: Option<GroupId>,
    peer: Option<Rank>,
    tag: Option<Tag>,
    /// Known only for a muster.
    members: Option<u64>,
}

impl Clues {
    fn fit(&self, address: Address, peer: Rank) -> bool {
        self.group.map_or(address.group != GroupId::JOB, |group| group == address.group)
            && self.peer.is_none_or(|it| it == peer)
            && self.tag.is_none_or(|it| it == address.tag)
            && self.members.is_none_or(|it| Some(it) == address.members)
    }

    fn is_muster(&self) -> bool {
        self.group == Some(GroupId::JOB)
    }

    fn are_complete(&self) -> bool {
        self.tag.is_some() && (self.members.is_some() || self.group.is_some() && self.peer.is_some())
    }
}

struct Rejection {
    /// They are complete.
    clues: Clues,
    /// The positions of those to whom it is no longer owed.
    settled: RangeSet,
    /// The program never made this call, but a peer waited in it. Other members may not have made it either.
    is_presumed: bool,
    made_at: Duration,
}

#[derive(Default)]
pub(crate) struct Rejections {
    /// The latest last.
    list: VecDeque<Rejection>,
    bars: Vec<Clues>,
}

impl Rejection {
    fn is_muster_with(&self, title: Title) -> bool {
        (self.clues.members, self.clues.tag) == (Some(title.members), Some(title.tag))
    }
}

impl Rejections {
    /// For each rejected muster with this title, since the last that succeeded, to whom it is no longer owed and when it was made.
    pub(super) fn of_musters(&self, title: Title) -> impl Iterator<Item = (&RangeSet, Duration)> {
        self.list.iter().filter(move |it| it.is_muster_with(title)).map(|it| (&it.settled, it.made_at))
    }

    pub(super) fn forget_musters(&mut self, title: Title) {
        self.list.retain(|it| !it.is_muster_with(title));
    }

    /// None may be forgotten. So once there are too many, it bars all musters or all connections.
    fn bar(&mut self, clues: Clues) {
        let all =
            Clues { group: clues.group.filter(|_| clues.is_muster()), peer: None, tag: None, members: None };
        if !self.bars.contains(&clues) && !self.bars.contains(&all) {
            self.bars.push(if self.bars.len() < REJECTIONS { clues } else { all });
        }
    }
}

impl<F: Fabric> Engine<F> {
    /// Stands in for a [muster](Self::muster) of the whole job whose arguments were invalid here, so that whoever waits
    /// for this process in it gets an error. It is given those that were valid.
    pub fn reject_muster(&mut self, members: Option<&Members>, tag: Option<Tag>) {
        if members.is_none_or(|members| members.rank_of(self.job().me).is_some()) {
            let members = members.map(|members| members.digest(0));
            self.remember_rejection(Clues { group: Some(GroupId::JOB), peer: None, tag, members }, false);
        }
    }

    /// The same for a [connection](Self::connect) that this process leads, or might have been meant to.
    pub fn reject_connection(&mut self, PartialBridge { group, peer, tag }: PartialBridge) {
        self.remember_rejection(Clues { group, peer, tag, members: None }, false);
    }

    /// A call of this process has failed for being crossed. Whichever other calls `peers` wait in, it will not make.
    pub(super) fn reject_crossed_calls(&mut self, own: Address, peers: &[Process]) {
        let mut rejected = vec![own];
        for (address, waiter) in self.unanswered_waiters() {
            if peers.contains(&self.members(address.group).process(waiter)) && !rejected.contains(&address) {
                rejected.push(address);
                self.remember_rejection(self.complete_clues(address, waiter), true);
            }
        }
    }

    fn complete_clues(&self, Address { group, tag, members }: Address, peer: Rank) -> Clues {
        let peer = (group != GroupId::JOB).then(|| self.rank_in_side(group, peer));
        Clues { group: Some(group), peer, tag: Some(tag), members }
    }

    fn remember_rejection(&mut self, clues: Clues, is_presumed: bool) {
        if clues.are_complete() {
            if self.rejections.list.len() == REJECTIONS
                && let Some(oldest) = self.rejections.list.pop_front()
            {
                self.rejections.bar(oldest.clues);
            }
            self.host.read_clock();
            self.rejections.list.push_back(Rejection {
                clues,
                settled: RangeSet::default(),
                is_presumed: false,
                made_at: self.host.clock,
            });
        } else {
            self.rejections.bar(clues);
        }
        for (address, waiter) in self.unanswered_waiters() {
            if self.is_barred(address, waiter) {
                self.play(address, waiter);
            } else {
                self.play_if_owed(address, waiter);
            }
        }
        // Those who were waiting have made the call for certain.
        if is_presumed && let Some(rejection) = self.rejections.list.back_mut() {
            rejection.is_presumed = true;
        }
    }

    /// Whether this process takes no part in such calls with `peer`. One that another thread had begun is left to end.
    pub(super) fn is_barred(&self, address: Address, peer: Rank) -> bool {
        self.rejections.bars.iter().any(|bar| bar.fit(address, self.rank_in_side(address.group, peer)))
            && !self.is_in_call(address, peer)
    }

    /// A request on `group` that has failed, in place of a call that is barred. The error says to give another `argument`.
    pub(super) fn refuse_barred(&mut self, group: GroupId, call: &str, argument: &str) -> Request {
        let reason = format!(
            "the other ranks could take it for an earlier call whose arguments were wrong, so it needs another {argument}"
        );
        let request = self.host.requests.open(group, false);
        self.host.requests.complete(request, Err(Error::new(ErrorKind::InvalidArgument, call, &reason)));
        request
    }

    /// Plays what is owed to `peer`, before a call with it.
    pub(super) fn clear_rejections(&mut self, address: Address, peer: Rank) {
        while self.play_if_owed(address, peer) {}
    }

    /// This process has mustered `members`. So those who have not asked for a presumed rejection never made that call.
    pub(super) fn settle_among(&mut self, members: &Members) {
        for rejection in self.rejections.list.iter_mut().filter(|it| it.is_presumed) {
            rejection.settled.add(members.positions(&self.host.everybody));
        }
    }

    /// Plays the oldest rejection that is owed to `peer` for a call with this address. Returns whether there was one.
    pub(super) fn play_if_owed(&mut self, address: Address, peer: Rank) -> bool {
        let position = self.host.position(self.members(address.group).process(peer));
        let rank = self.rank_in_side(address.group, peer);
        let is_owed = |it: &&mut Rejection| it.clues.fit(address, rank) && !it.settled.contains(position);
        let Some(rejection) = self.rejections.list.iter_mut().find(is_owed) else { return false };
        rejection.settled.add(&RangeSet::of(position));
        // The peer may have been late for that call, or be in a later one.
        if let Rejection { clues, is_presumed: true, .. } = *rejection {
            self.rejections.bar(clues);
        }
        self.play(address, peer);
        true
    }

    fn rank_in_side(&self, group: GroupId, rank: Rank) -> Rank {
        rank - self.members(group).side_of(rank).start
    }

    pub(super) fn play(&mut self, address: Address, to: Rank) {
        let (pattern, empty) = (address.pattern(to), letter::blank(self, 0));
        let (receive, (send, _)) = self.with_group(address.group, |group, host| {
            let receive = group.receive(host, pattern, empty.clone());
            (receive, group.send(host, (to, address.letter_tag(), SendMode::Standard), empty))
        });
        self.detach(send);
        self.detach(receive);
    }
}

/// Whether the letter that a receive has got says that its sender rejected the call.
pub(super) fn is_rejection(received: &Outcome) -> bool {
    matches!(received, Outcome::Received(envelope) if envelope.bytes == 0)
}
