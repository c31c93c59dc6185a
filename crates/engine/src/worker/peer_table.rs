//! The peer table: a communicator's state for each peer. It sends frames by rank, and numbers every one.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_agent::control::CommKey;
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_plan::{Lane, Layout, Rank};
use shoal_wire::{At, Cause, CommId, Event, Fabric, Failure, Frame, FromSender, Header, PeerMap};

use super::Worker;
use super::in_place::Lifetime;
use crate::base::{Error, Finding, Group};

/// Frames so far on each lane. They wrap.
type Counts = [u32; 2];

/// The traffic with one other member.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Channel {
    sent: Counts,
    received: Counts,
    /// Once set, nothing more passes either way, so what was delivered is a prefix without gaps.
    is_broken: bool,
    /// Some point-to-point frame has been sent to the member.
    pub has_had_messages: bool,
    /// The member has left the communicator, and everything that it sent on the small lane has arrived.
    pub departed: bool,
    /// The member will send no more messages, but a receive of its own may yet take one.
    pub only_listens: bool,
    /// The member has said that it is [itself waiting](super::Answer::Waiting).
    pub is_waiting: bool,
}

/// The frames that have passed between two members, as one of them counts them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FrameCounts {
    sent: Counts,
    received: Counts,
}

impl FrameCounts {
    /// The counts as the other member has them, once no frame is on its way.
    pub fn mirrored(self) -> Self {
        Self { sent: self.received, received: self.sent }
    }
}

impl Channel {
    pub fn frame_counts(&self) -> FrameCounts {
        FrameCounts { sent: self.sent, received: self.received }
    }

    /// The frames sent on both lanes together. The count wraps.
    pub fn frames_sent(&self) -> u32 {
        self.sent[0].wrapping_add(self.sent[1])
    }

    /// The frames received on both lanes together. The count wraps.
    pub fn frames_received(&self) -> u32 {
        self.received[0].wrapping_add(self.received[1])
    }
}

/// What a frame carries.
pub(crate) struct Payload<'a, M> {
    pub at: At<'a, M>,
    pub bytes: usize,
    /// Its checksum, if the sender has that already.
    pub checksum: Option<u32>,
}

pub(crate) struct PeerTable {
    pub id: CommId,
    pub group: Arc<Group>,
    pub rank: Rank,
    /// Only for members that have been talked to.
    channels: PeerMap<Option<Channel>>,
    /// What broke each broken channel, as runs of peers: the first, then the end and the failure. Its culprit is stored
    /// XORed with the peer, so that the ranks of a lost node make one run.
    breaks: BTreeMap<Rank, (Rank, Failure)>,
    /// How many point-to-point frames have been sent to all members together, and received from them.
    pub posted_frames: u64,
    pub taken_frames: u64,
    pub is_revoked: bool,
    /// Set for a window, whose program may store in memory while an access moves it.
    pub has_volatile_data: bool,
    /// Whether the caller knows of the revocation. Until then collectives fail with the class of the first cause, so
    /// that it does not depend on how soon another member revokes.
    pub is_forewarned: Cell<bool>,
}

impl PeerTable {
    pub fn new(id: CommId, group: Arc<Group>, rank: Rank) -> Self {
        Self {
            id,
            group,
            rank,
            channels: PeerMap::default(),
            breaks: BTreeMap::new(),
            posted_frames: 0,
            taken_frames: 0,
            is_revoked: false,
            has_volatile_data: false,
            is_forewarned: Cell::new(false),
        }
    }

    pub fn size(&self) -> usize {
        self.group.size()
    }

    pub fn layout(&self) -> &Arc<Layout> {
        self.group.layout()
    }

    /// The members on this node, by local number.
    pub fn neighbours(&self) -> impl ExactSizeIterator<Item = Rank> + Clone {
        self.layout().ranks_on(self.layout().node_of(self.rank))
    }

    /// This member's neighbours in a binary tree of the ranks.
    pub fn tree_neighbours(&self) -> impl Iterator<Item = Rank> {
        (2 * self.rank + 1..self.size()).take(2).chain(self.rank.checked_sub(1).map(|rank| rank / 2))
    }

    pub fn channel(&self, peer: Rank) -> Option<Channel> {
        self.channels.get(peer)
    }

    #[inline(always)]
    pub fn channel_mut(&mut self, peer: Rank) -> &mut Channel {
        self.channels.entry(peer).get_or_insert_default()
    }

    /// The members that have been sent a point-to-point frame, and whose channels are not broken.
    pub fn receivers(&self) -> impl Iterator<Item = Rank> {
        self.channels.keys_where(|channel| channel.is_some_and(|it| it.has_had_messages && !it.is_broken))
    }

    pub fn broken(&self, peer: Rank) -> Option<Failure> {
        let (_, &(end, stored)) = self.breaks.range(..=peer).next_back()?;
        (peer < end).then_some(Failure { culprit: stored.culprit ^ peer, ..stored })
    }

    /// The channel must not be broken already.
    pub fn break_channel(&mut self, peer: Rank, failure: Failure) {
        debug_assert!(self.broken(peer).is_none());
        self.channel_mut(peer).is_broken = true;
        let stored = Failure { culprit: failure.culprit ^ peer, ..failure };
        match self.breaks.range_mut(..peer).next_back() {
            Some((_, run)) if *run == (peer, stored) => run.0 += 1,
            _ => _ = self.breaks.insert(peer, (peer + 1, stored)),
        }
    }

    /// Whether nothing more will come from `peer`.
    pub fn is_spent(&self, peer: Rank) -> bool {
        self.channel(peer).is_some_and(|channel| channel.departed || channel.is_broken)
    }

    /// The peers whose channels were broken before they were known to have failed.
    pub fn cut_off_peers(&self) -> impl Iterator<Item = Rank> {
        let runs =
            self.breaks.iter().filter(|(_, (_, it))| !matches!(it.cause, Cause::Dead | Cause::LeftOut));
        runs.flat_map(|(&first, &(end, _))| first..end)
    }

    /// Whether no more messages will come from `peer`, though it may yet take some.
    pub fn has_sent_all(&self, peer: Rank) -> bool {
        self.is_spent(peer) || self.channel(peer).is_some_and(|channel| channel.only_listens)
    }

    /// A failure that this member has seen for itself.
    pub fn blame(&self, culprit: Rank, cause: Cause) -> Failure {
        Failure { cause, culprit, witness: self.rank }
    }

    pub fn error<F: Fabric>(&self, worker: &Worker<F>, failure: Failure, call: &str) -> Error {
        let error = Finding::among(&self.group, failure).to_error(&worker.config, call);
        if self.is_forewarned.get() { error.after_revocation() } else { error }
    }

    /// Like [`error`](Self::error), for point to point, which a revocation ends though its peers live.
    pub fn message_error<F: Fabric>(&self, worker: &Worker<F>, failure: Failure, call: &str) -> Error {
        let error = self.error(worker, failure, call);
        if self.is_revoked { error.after_revocation() } else { error }
    }

    #[inline(always)]
    pub fn frame_bytes<F: Fabric>(&self, worker: &Worker<F>, to: Rank) -> usize {
        if to == self.rank { MESSAGE_BYTES } else { worker.fabric.frame_bytes(self.group.process(to)) }
    }

    pub fn is_congested<F: Fabric>(&self, worker: &mut Worker<F>, to: Rank, lane: Lane) -> bool {
        to != self.rank && worker.fabric.is_congested(self.group.process(to), lane)
    }

    pub fn key<F: Fabric>(&self, worker: &Worker<F>) -> CommKey {
        CommKey { id: self.id, first: worker.sorted_index(self.group.process(0)) }
    }

    /// Sends a frame without payload.
    pub fn tell<F: Fabric>(&mut self, worker: &mut Worker<F>, to: Rank, frame: Frame) {
        let nothing = worker.nothing.clone();
        self.send(worker, to, Lane::Small, frame, At(&nothing, 0), 0);
    }

    #[inline(always)]
    pub fn send<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        to: Rank,
        lane: Lane,
        frame: Frame,
        payload: At<F::Region>,
        bytes: usize,
    ) {
        self.send_for(
            Lifetime::Call,
            worker,
            (to, lane),
            frame,
            Payload { at: payload, bytes, checksum: None },
        );
    }

    /// Like [`send`](Self::send), for a payload that may stay as it is for longer.
    #[inline(always)]
    pub fn send_for<F: Fabric>(
        &mut self,
        lifetime: Lifetime<F::Region>,
        worker: &mut Worker<F>,
        (to, lane): (Rank, Lane),
        frame: Frame,
        Payload { at: payload, bytes, checksum }: Payload<F::Region>,
    ) {
        debug_assert!(lane == Lane::Small || frame.may_be_overtaken(), "{frame:?} must keep its place");
        let process = self.group.process(to);
        let channel = self.channel_mut(to);
        if channel.is_broken {
            return;
        }
        let sequence = channel.sent[lane as usize];
        channel.sent[lane as usize] = sequence.wrapping_add(1);
        channel.has_had_messages |= frame.is_point_to_point();
        self.posted_frames = self.posted_frames.wrapping_add(frame.is_point_to_point().into());
        let mut header = Header::new(self.id, frame, bytes, sequence);
        header.payload_checksum = checksum.unwrap_or(0);
        if to == self.rank {
            let payload = (worker.keep(payload, bytes).memory, 0);
            return worker.loopback.push_back(Event::Frame { from: process, lane, header, payload });
        }
        if !worker.is_remote(process) {
            return worker.fabric.send(process, lane, &header, payload);
        }
        if bytes > 0 && checksum.is_none() && self.may_change_under(frame) {
            return worker.send_snapshot(process, lane, header, payload, bytes);
        }
        worker.send_frame(process, lane, header, payload, lifetime);
    }

    /// Whether the program may store in a frame's payload while it is being sent. A fragment has no guard only if its
    /// sender is blocked in the call.
    #[inline(always)]
    fn may_change_under(&self, frame: Frame) -> bool {
        match frame {
            Frame::Sender(FromSender::Fragment { guard: None, .. }) => self.has_volatile_data,
            Frame::Sender(_) => true,
            Frame::Coll(_) | Frame::Receiver(_) | Frame::Rma(_) | Frame::Fault(_) => false,
        }
    }

    /// Lets a point-to-point frame in if it is the next of an unbroken channel, and `take` then gives something.
    #[inline(always)]
    pub fn admit_if<T>(
        &mut self,
        (from, lane): (Rank, Lane),
        header: &Header,
        take: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        let Channel { received, is_broken: false, .. } = self.channels.entry(from).as_mut()? else {
            return None;
        };
        let sequence = &mut received[lane as usize];
        let taken = (header.sequence == *sequence).then(take)??;
        *sequence = sequence.wrapping_add(1);
        self.taken_frames = self.taken_frames.wrapping_add(1);
        Some(taken)
    }

    /// Lets a frame in. `Ok(None)` if the channel is broken already. Channels lose nothing, so an error is a bug or
    /// damage that no checksum caught: the numbers are a last check that must never fail.
    #[inline(always)]
    pub fn admit(&mut self, from: Rank, lane: Lane, header: &Header) -> Result<Option<Frame>, Cause> {
        let channel = self.channel_mut(from);
        if channel.is_broken {
            return Ok(None);
        }
        if header.sequence != channel.received[lane as usize] {
            return Err(Cause::LinkDown);
        }
        channel.received[lane as usize] = header.sequence.wrapping_add(1);
        let frame = Frame::decode(header).ok_or(Cause::Damaged)?;
        self.taken_frames += u64::from(frame.is_point_to_point());
        Ok(Some(frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_thousand_lost_peers_take_little_memory() {
        let nodes = (0..32_768).map(|process| process / 64).collect();
        let mut table = PeerTable::new(CommId::WORLD, Arc::new(Group::new(0..32_768, &nodes)), 3);
        let lost = 20_000..30_000;
        let heap = allocation_counter::measure(|| {
            table.break_channel(5, table.blame(3, Cause::Departed));
            lost.clone().for_each(|peer| table.break_channel(peer, table.blame(peer, Cause::LeftOut)));
        });
        assert!(heap.bytes_max < 200 << 10, "{} bytes", heap.bytes_max);
        assert!(lost.into_iter().all(|peer| table.broken(peer) == Some(table.blame(peer, Cause::LeftOut))));
        assert_eq!(table.broken(5), Some(table.blame(3, Cause::Departed)));
        assert_eq!(table.broken(30_000), None);
    }
}
