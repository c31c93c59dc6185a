//! A group's members as this one reaches them: by rank, with every frame numbered and checked.

use std::cell::Cell;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_plan::{Lane, Layout, Rank};

use crate::datagram::{Control, Datagram};
use crate::error::{Cause, Failure};
use crate::host::Host;
use crate::tree::tree_neighbours;
use crate::wire::{Frame, Header};
use crate::{At, Error, Event, Fabric, GroupId, Members, Pages};

/// Frames so far on each lane. They wrap.
pub(crate) type Counts = [u32; 2];

/// The traffic with one other member.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Channel {
    pub sent: Counts,
    pub received: Counts,
    /// Once set, nothing more passes either way, so what was delivered is a prefix without gaps.
    is_broken: bool,
    /// The member has left the group, and everything that it sent has arrived.
    pub departed: bool,
    /// What its last answer said: see [`Pong::is_waiting`](crate::vigil::Pong::is_waiting).
    pub is_waiting: bool,
}

pub(crate) struct Roster {
    pub id: GroupId,
    pub members: Arc<Members>,
    pub rank: Rank,
    /// Only for members that have been talked to.
    channels: Pages<Option<Channel>>,
    /// What broke each broken one.
    breaks: FxHashMap<Rank, Failure>,
    /// Frames received from anybody, soundings apart.
    pub arrivals: u64,
    pub is_revoked: bool,
    /// Whether the caller knows that too. Until then collectives fail with the class of the first cause, so that it does
    /// not depend on how soon another member revokes.
    pub is_forewarned: Cell<bool>,
}

impl Roster {
    pub fn new(id: GroupId, members: Arc<Members>, rank: Rank) -> Self {
        Self {
            id,
            members,
            rank,
            channels: Pages::default(),
            breaks: FxHashMap::default(),
            arrivals: 0,
            is_revoked: false,
            is_forewarned: Cell::new(false),
        }
    }

    pub fn size(&self) -> usize {
        self.members.size()
    }

    pub fn layout(&self) -> &Arc<Layout> {
        self.members.layout()
    }

    /// The members on this node, by local number.
    pub fn neighbours(&self) -> impl ExactSizeIterator<Item = Rank> + Clone {
        self.layout().ranks_on(self.layout().node_of(self.rank))
    }

    pub fn channel(&self, peer: Rank) -> Option<Channel> {
        self.channels.get(peer)
    }

    #[inline(always)]
    pub fn channel_mut(&mut self, peer: Rank) -> &mut Channel {
        self.channels.entry(peer).get_or_insert_default()
    }

    pub fn broken(&self, peer: Rank) -> Option<Failure> {
        self.breaks.get(&peer).copied()
    }

    pub fn break_channel(&mut self, peer: Rank, failure: Failure) {
        self.channel_mut(peer).is_broken = true;
        self.breaks.insert(peer, failure);
    }

    /// Whether nothing more will come from `peer`.
    pub fn is_spent(&self, peer: Rank) -> bool {
        self.channel(peer).is_some_and(|channel| channel.departed || channel.is_broken)
    }

    /// A failure that this member has seen for itself.
    pub fn blame(&self, culprit: Rank, cause: Cause) -> Failure {
        Failure { cause, culprit, witness: self.rank }
    }

    pub fn error<F: Fabric>(&self, host: &Host<F>, failure: Failure, call: &str) -> Error {
        let error = failure.to_error(&host.job, &self.members, self.rank, call);
        if self.is_forewarned.get() { error.after_revocation() } else { error }
    }

    /// The same for point to point, which a revocation ends though its peers live.
    pub fn message_error<F: Fabric>(&self, host: &Host<F>, failure: Failure, call: &str) -> Error {
        let error = self.error(host, failure, call);
        if self.is_revoked { error.after_revocation() } else { error }
    }

    #[inline(always)]
    pub fn frame_bytes<F: Fabric>(&self, host: &Host<F>, to: Rank) -> usize {
        if to == self.rank { MESSAGE_BYTES } else { host.fabric.frame_bytes(self.members.process(to)) }
    }

    pub fn is_congested<F: Fabric>(&self, host: &mut Host<F>, to: Rank, lane: Lane) -> bool {
        to != self.rank && host.fabric.is_congested(self.members.process(to), lane)
    }

    pub fn post<F: Fabric>(&self, host: &mut Host<F>, to: Rank, control: Control) {
        host.post(self.members.process(to), &Datagram::Group(self.id, control));
    }

    /// Sends a frame without payload.
    pub fn tell<F: Fabric>(&mut self, host: &mut Host<F>, to: Rank, frame: Frame) {
        let nothing = host.nothing.clone();
        self.send(host, to, Lane::Small, frame, At(&nothing, 0), 0);
    }

    #[inline(always)]
    pub fn send<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        to: Rank,
        lane: Lane,
        frame: Frame,
        payload: At<F::Memory>,
        bytes: usize,
    ) {
        let (process, (kind, words)) = (self.members.process(to), frame.encode());
        let channel = self.channel_mut(to);
        if channel.is_broken {
            return;
        }
        let sequence = channel.sent[lane as usize];
        channel.sent[lane as usize] = sequence.wrapping_add(1);
        let kind_and_length = u32::from(kind) << 24 | bytes as u32;
        let mut header = Header { group: self.id.0, words, sequence, kind_and_length, ..Header::default() };
        if to == self.rank {
            let payload = (host.keep(payload, bytes).memory, 0);
            return host.loopback.push_back(Event::Frame { from: process, lane, header, payload });
        }
        if !host.is_remote(process) {
            return host.fabric.send(process, lane, &header, payload);
        }
        // The checksum and the socket would each pack it.
        let packed = host.fabric.is_fragmented(payload.0).then(|| host.keep(payload, bytes));
        let payload = packed.as_ref().map_or(payload, |packed| At(&packed.memory, 0));
        header.payload_checksum = if bytes > 0 { host.fabric.checksum(payload, bytes) } else { 0 };
        host.fabric.send(process, lane, &header.sealed(), payload);
        packed.into_iter().for_each(|packed| host.recycle(packed));
    }

    /// Lets a frame in if it is the next one, and intact. `Ok(None)` if the channel is broken already.
    #[inline(always)]
    pub fn admit<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        from: Rank,
        lane: Lane,
        header: &Header,
        payload: At<F::Memory>,
    ) -> Result<Option<Frame>, Cause> {
        let checked = header.length() > 0 && host.is_remote(self.members.process(from));
        let channel = self.channel_mut(from);
        if channel.is_broken {
            return Ok(None);
        }
        if header.sequence != channel.received[lane as usize] {
            return Err(Cause::LinkDown);
        }
        if checked && host.fabric.checksum(payload, header.length()) != header.payload_checksum {
            return Err(Cause::Damaged);
        }
        channel.received[lane as usize] = header.sequence.wrapping_add(1);
        let frame = Frame::decode(header).ok_or(Cause::Damaged)?;
        self.arrivals += u64::from(!matches!(frame, Frame::Sounding));
        Ok(Some(frame))
    }

    /// Those to whom news is passed: the [overlay](Self::overlay), and before it the neighbours in the tree, to whom
    /// probes have already opened a path.
    pub fn confidants(&self) -> Vec<Rank> {
        let (mut ranks, mut overlay) = (tree_neighbours(self.layout(), self.rank), self.overlay());
        overlay.retain(|rank| !ranks.contains(rank));
        ranks.append(&mut overlay);
        ranks
    }

    /// The members 1, 2, 4, ... seats away on either side. News that each passes to these reaches everybody in a
    /// logarithmic number of hops, round any but a very unlucky set of failures.
    pub fn overlay(&self) -> Vec<Rank> {
        let (layout, size) = (self.layout(), self.size());
        let seat = layout.seat_of(self.rank);
        let distances =
            std::iter::successors(Some(1), |distance| Some(distance * 2)).take_while(|&d| d < size);
        let seats =
            distances.flat_map(|distance| [(seat + distance) % size, (seat + size - distance) % size]);
        let mut ranks: Vec<_> = seats.map(|seat| layout.rank_in_seat(seat)).collect();
        ranks.sort_unstable();
        ranks.dedup();
        ranks
    }
}
