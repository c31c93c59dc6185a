//! One process's view of its node's port on the emulated switch.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use shoal_engine::Process;
use shoal_engine::wire::HEADER_BYTES;
use shoal_plan::Lane;

use super::limits::{INTERLEAVED_BYTES, PACKET_BYTES};
use super::switchboard::{Field, Link, Switchboard};
use crate::directory::Directory;

/// Books time on a node's link. Times are arguments, so that the arithmetic is tested without waiting.
pub(crate) struct Port {
    board: Switchboard,
    link: Link,
    directory: Arc<Directory>,
    /// Where each of the directory's nodes is on the switchboard.
    indices: Vec<Option<usize>>,
    own: usize,
}

impl Port {
    /// `None` if the node of `me` is not on the switchboard.
    pub fn new(board: Switchboard, directory: Arc<Directory>, me: Process) -> Option<Self> {
        let indices = board.find(directory.nodes().iter().map(|node| node.name.as_str()));
        Some(Self { own: indices[directory.node_of(me)]?, link: board.link(), board, directory, indices })
    }

    /// Whether the way to `peer` crosses the switch. Both ends give the same answer.
    pub fn leads_to(&self, peer: Process) -> bool {
        self.index_of(peer).is_some()
    }

    pub fn is_cut_to(&self, peer: Process) -> bool {
        self.index_of(peer).is_some_and(|other| self.board.is_cut(self.own, other))
    }

    pub fn is_cut_from(&self, peer: Process) -> bool {
        self.index_of(peer).is_some_and(|other| self.board.is_cut(other, self.own))
    }

    /// How much longer than the switch's latency the way to `peer` has been made.
    pub fn detour_ns(&self, peer: Process) -> u64 {
        let of = |node| self.board.field(node, Field::DetourNs).load(Relaxed);
        self.index_of(peer).map_or(0, |other| of(self.own) + of(other))
    }

    /// How long so many bytes take from `peer` if nothing else is on the way.
    pub fn transit_ns(&self, peer: Process, bytes: usize) -> u64 {
        self.index_of(peer).map_or(0, |other| {
            let wire_ns = self.wire_ns(self.own, bytes).max(self.wire_ns(other, bytes));
            self.link.latency.as_nanos() as u64 + self.detour_ns(peer) + wire_ns
        })
    }

    /// Books the egress, and returns the frame's stamp: when its last bit reaches the receiver's port.
    pub fn depart(&self, lane: Lane, bytes: usize, now_ns: u64) -> u64 {
        let wire_ns = self.wire_ns(self.own, bytes);
        let book = |field| self.advance(field, |free_ns| free_ns.max(now_ns) + wire_ns);
        let left_ns = match lane {
            _ if wire_ns == 0 => now_ns,
            Lane::Bulk => book(Field::BulkEgressNs),
            Lane::Small => {
                // It overtakes the bulk data, which waits that much longer.
                book(Field::BulkEgressNs);
                book(Field::SmallEgressNs)
            }
        };
        left_ns + self.link.latency.as_nanos() as u64
    }

    /// Books the ingress, first come first served, and returns when the frame has come in.
    ///
    /// A frame streams in during the time before its stamp, so an idle port adds nothing. A lone packet must
    /// leave that time unspent: a large frame, not yet booked, may be streaming in around it.
    pub fn arrive(&self, bytes: usize, stamp_ns: u64) -> u64 {
        let wire_ns = self.wire_ns(self.own, bytes);
        if wire_ns == 0 {
            return stamp_ns;
        }
        let unspent_ns = if bytes <= PACKET_BYTES { self.wire_ns(self.own, INTERLEAVED_BYTES) } else { 0 };
        let earliest_ns = stamp_ns.saturating_sub(unspent_ns);
        self.advance(Field::IngressNs, |free_ns| earliest_ns.max(free_ns + wire_ns)).max(stamp_ns)
    }

    /// Which byte of the next frame to damage, counting from its header, if the launcher has asked for that.
    pub fn byte_to_corrupt(&self, payload_bytes: usize) -> Option<usize> {
        let frames = self.board.field(self.own, Field::FramesToCorrupt);
        let turn = frames.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).ok()? as usize;
        let in_payload = turn % 2 == 1 && payload_bytes > 0;
        Some(if in_payload { HEADER_BYTES + turn % payload_bytes } else { turn / 2 % HEADER_BYTES })
    }

    fn index_of(&self, peer: Process) -> Option<usize> {
        self.indices[self.directory.node_of(peer)].filter(|&index| index != self.own)
    }

    fn wire_ns(&self, node: usize, bytes: usize) -> u64 {
        match self.board.field(node, Field::BitsPerSecond).load(Relaxed) {
            0 => 0,
            rate => (bytes as u64 * 8_000_000_000).div_ceil(rate),
        }
    }

    /// Moves one of the node's clocks, and returns its new time.
    fn advance(&self, clock: Field, next: impl Fn(u64) -> u64) -> u64 {
        let clock = self.board.field(self.own, clock);
        let (Ok(before) | Err(before)) = clock.fetch_update(Relaxed, Relaxed, |time| Some(next(time)));
        next(before)
    }
}
