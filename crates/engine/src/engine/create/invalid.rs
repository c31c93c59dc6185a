//! Invalid creations: calls that make a communicator, which this process has *rejected* because its arguments were
//! invalid.
//!
//! Calls match in order, so a rejected one must still use up one control message each way on each of its edges. To
//! *play* it to a peer is to take that peer's message and send an empty one. It is played to whoever
//! [queries](super::query) this process, and at the latest before this process makes a call that could be the same one
//! again.
//!
//! That needs to know which call it was. If the invalid argument is one that names the call, any guess could put later calls
//! out of step. So the process *bars* every call that fits the valid arguments, for good: it refuses to make one, and plays a
//! rejection to whoever waits in one. Since none of them can succeed, their order no longer matters.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_plan::Rank;
use shoal_wire::{CommId, Fabric, Process, RangeSet, Tag, Title, create_tag, hash};

use crate::base::limits::INVALID_CREATES;
use crate::base::{Error, ErrorKind, Group, Outcome, Request};
use crate::engine::Engine;
use crate::engine::task::control_message;
use crate::p2p::{Pattern, SendMode};
use crate::worker::Guarding;

/// Which call a control message belongs to. Only those of a from-group creation go by the job's communicator.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Address {
    pub comm: CommId,
    /// The call's tag. A from-group creation with a parent moves it out of the range that connections use.
    pub tag: Tag,
    /// A digest of the members and their generation, in a from-group creation on the job's communicator. Not all members
    /// need make a call that fails, and its messages must not reach the next call, which has the same tag and fewer members.
    pub members: Option<u64>,
}

impl Address {
    pub fn control_message_tag(self) -> Tag {
        create_tag(self.members.map_or(self.tag, |members| hash((members, self.tag))))
    }

    /// The pattern that matches the control messages of `peer`.
    pub fn pattern(self, peer: Rank) -> Pattern {
        Pattern { source: Some(peer), tag: Some(self.control_message_tag()) }
    }
}

/// The parts of a [`PeerComm`](super::PeerComm) that were valid.
#[derive(Clone, Copy, Debug, Default)]
pub struct PartialPeerComm {
    /// A communicator that both leaders are in.
    pub comm: Option<CommId>,
    /// The other leader's rank, counted within its own group if `comm` is an intercommunicator.
    pub peer: Option<Rank>,
    /// The call's tag.
    pub tag: Option<Tag>,
}

/// What is known of a rejected call.
#[derive(Clone, Copy, PartialEq)]
struct Clues {
    /// Unknown only for a connection.
    comm: Option<CommId>,
    peer: Option<Rank>,
    tag: Option<Tag>,
    /// The members' digest. Known only for a from-group creation.
    members: Option<u64>,
}

impl Clues {
    fn fit(&self, address: Address, peer: Rank) -> bool {
        self.comm.map_or(address.comm != CommId::JOB, |comm| comm == address.comm)
            && self.peer.is_none_or(|it| it == peer)
            && self.tag.is_none_or(|it| it == address.tag)
            && self.members.is_none_or(|it| Some(it) == address.members)
    }

    fn is_create_from_group(&self) -> bool {
        self.comm == Some(CommId::JOB)
    }

    fn are_complete(&self) -> bool {
        self.tag.is_some() && (self.members.is_some() || self.comm.is_some() && self.peer.is_some())
    }
}

struct InvalidCreate {
    /// Which call it was. These clues are complete.
    clues: Clues,
    /// The sorted indices of the peers to which the rejection is no longer owed.
    settled: RangeSet,
    /// The program never made this call, but a peer waited in it. Other members may not have made it either.
    is_presumed: bool,
    made_at: Duration,
}

#[derive(Default)]
pub(crate) struct InvalidCreates {
    /// Oldest first.
    list: VecDeque<InvalidCreate>,
    bars: Vec<Clues>,
}

impl InvalidCreate {
    fn is_create_from_group_with(&self, title: Title) -> bool {
        (self.clues.members, self.clues.tag) == (Some(title.members), Some(title.tag))
    }
}

impl InvalidCreates {
    /// For each rejected from-group creation with this title, since the last that succeeded, to whom it is no longer
    /// owed and when it was made.
    pub(crate) fn of_creates_from_group(&self, title: Title) -> impl Iterator<Item = (&RangeSet, Duration)> {
        self.list
            .iter()
            .filter(move |it| it.is_create_from_group_with(title))
            .map(|it| (&it.settled, it.made_at))
    }

    pub(crate) fn forget_creates_from_group(&mut self, title: Title) {
        self.list.retain(|it| !it.is_create_from_group_with(title));
    }

    /// Bars the calls that fit `clues`. No bar may be forgotten, so once there are too many, this bars all from-group
    /// creations or all connections.
    fn bar(&mut self, clues: Clues) {
        let all = Clues {
            comm: clues.comm.filter(|_| clues.is_create_from_group()),
            peer: None,
            tag: None,
            members: None,
        };
        if !self.bars.contains(&clues) && !self.bars.contains(&all) {
            self.bars.push(if self.bars.len() < INVALID_CREATES { clues } else { all });
        }
    }
}

impl<F: Fabric> Engine<F> {
    /// Stands in for a [from-group creation](Self::create_from_group) on the job's communicator whose arguments were
    /// invalid here, so that whoever waits for this process in it gets an error. It is given the arguments that were
    /// valid.
    pub fn reject_create_from_group(&mut self, group: Option<&Group>, tag: Option<Tag>) {
        if group.is_none_or(|group| group.rank_of(self.config().me).is_some()) {
            let members = group.map(|group| self.digest_of_generation(group));
            if let Some(group) = group {
                self.note_unsettled(group, []);
            }
            self.remember_invalid_create(Clues { comm: Some(CommId::JOB), peer: None, tag, members }, false);
        }
    }

    /// Stands in for a [connection](Self::connect) with invalid arguments that this process leads, or might have been
    /// meant to.
    pub fn reject_connection(&mut self, PartialPeerComm { comm, peer, tag }: PartialPeerComm) {
        self.remember_invalid_create(Clues { comm, peer, tag, members: None }, false);
    }

    /// Rejects the other calls in which `peers` wait, after a call of this process has failed for being crossed.
    pub(crate) fn reject_crossed_calls(&mut self, own: Address, peers: &[Process]) {
        let mut rejected = vec![own];
        for (address, waiter) in self.unanswered_waiters() {
            if peers.contains(&self.group(address.comm).process(waiter)) && !rejected.contains(&address) {
                rejected.push(address);
                self.remember_invalid_create(self.complete_clues(address, waiter), true);
            }
        }
    }

    fn complete_clues(&self, Address { comm, tag, members }: Address, peer: Rank) -> Clues {
        let peer = (comm != CommId::JOB).then(|| self.rank_in_side(comm, peer));
        Clues { comm: Some(comm), peer, tag: Some(tag), members }
    }

    fn remember_invalid_create(&mut self, clues: Clues, is_presumed: bool) {
        if clues.are_complete() {
            if self.invalid_creates.list.len() == INVALID_CREATES
                && let Some(oldest) = self.invalid_creates.list.pop_front()
            {
                self.invalid_creates.bar(oldest.clues);
            }
            self.worker.read_clock();
            self.invalid_creates.list.push_back(InvalidCreate {
                clues,
                settled: RangeSet::default(),
                is_presumed: false,
                made_at: self.worker.clock,
            });
        } else {
            self.invalid_creates.bar(clues);
        }
        for (address, waiter) in self.unanswered_waiters() {
            if self.is_barred(address, waiter) {
                self.play(address, waiter);
            } else {
                self.play_if_owed(address, waiter);
            }
        }
        // The peers that were waiting have made the call for certain.
        if is_presumed && let Some(invalid_create) = self.invalid_creates.list.back_mut() {
            invalid_create.is_presumed = true;
        }
    }

    /// Whether this process takes no part in such calls with `peer`. A call that another thread had begun is left to
    /// end.
    pub(crate) fn is_barred(&self, address: Address, peer: Rank) -> bool {
        self.invalid_creates.bars.iter().any(|bar| bar.fit(address, self.rank_in_side(address.comm, peer)))
            && !self.is_in_call(address, peer)
    }

    /// A request on `comm` that has failed, in place of a call that is barred. The error says to give another
    /// `argument`.
    pub(crate) fn refuse_barred(&mut self, comm: CommId, call: &str, argument: &str) -> Request {
        let reason = format!(
            "the other ranks could take it for an earlier call whose arguments were wrong, so it needs another {argument}"
        );
        let request = self.worker.requests.open(comm, false);
        self.worker.requests.complete(request, Err(Error::new(ErrorKind::InvalidArgument, call, &reason)));
        request
    }

    /// Sends `peer` an empty message for each creation that this process rejected, so that later ones match.
    pub(crate) fn clear_invalid_creates(&mut self, address: Address, peer: Rank) {
        while self.play_if_owed(address, peer) {}
    }

    /// This process has created a communicator of `group`. So its members that have not asked for a presumed rejection
    /// never made that call.
    pub(crate) fn settle_among(&mut self, group: &Group) {
        for invalid_create in self.invalid_creates.list.iter_mut().filter(|it| it.is_presumed) {
            invalid_create.settled.add(group.sorted_indices(&self.worker.everybody));
        }
    }

    /// Plays the oldest rejection that is owed to `peer` for a call with this address. Returns whether there was one.
    pub(crate) fn play_if_owed(&mut self, address: Address, peer: Rank) -> bool {
        let sorted_index = self.worker.sorted_index(self.group(address.comm).process(peer));
        let rank = self.rank_in_side(address.comm, peer);
        let is_owed =
            |it: &&mut InvalidCreate| it.clues.fit(address, rank) && !it.settled.contains(sorted_index);
        let Some(invalid_create) = self.invalid_creates.list.iter_mut().find(is_owed) else { return false };
        invalid_create.settled.add(&RangeSet::of(sorted_index));
        // The peer may have been late for that call, or be in a later one.
        if let InvalidCreate { clues, is_presumed: true, .. } = *invalid_create {
            self.invalid_creates.bar(clues);
        }
        self.play(address, peer);
        true
    }

    fn rank_in_side(&self, comm: CommId, rank: Rank) -> Rank {
        rank - self.group(comm).side_of(rank).start
    }

    pub(crate) fn play(&mut self, address: Address, to: Rank) {
        let (pattern, empty) = (address.pattern(to), control_message::blank(self, 0));
        let (receive, (send, _)) = self.with_comm(address.comm, |comm, worker| {
            let receive = comm.receive(worker, pattern, empty.clone());
            (
                receive,
                comm.send(
                    worker,
                    (to, address.control_message_tag(), SendMode::Standard),
                    empty,
                    Guarding::Off,
                ),
            )
        });
        self.detach(send);
        self.detach(receive);
    }
}

/// Whether a received control message says that its sender rejected the call.
pub(crate) fn is_invalid_create(received: &Outcome) -> bool {
    matches!(received, Outcome::Received(envelope) if envelope.bytes == 0)
}
