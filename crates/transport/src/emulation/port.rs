//! One process's view of its node's port on the emulated switch.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::{HEADER_BYTES, Process};

use super::limits::{DATAGRAM_QUEUE_NS, INTERLEAVED_BYTES, PACKET_BYTES, RTO_NS, SYN_BYTES};
use super::network::{Conditions, EmulatedNetwork, Field, Way};
use super::now_ns;
use crate::directory::Directory;

/// Books time on a node's link. Times are arguments, so that the arithmetic is tested without waiting.
pub struct Port {
    network: EmulatedNetwork,
    link: Conditions,
    directory: Arc<Directory>,
    /// Where each of the directory's nodes is on the emulated network.
    indices: Vec<Option<usize>>,
    own: usize,
    pub(super) me: Process,
    /// The state of the generator that decides which packets are lost.
    dice: AtomicU64,
}

impl Port {
    /// `None` if the node of `me` is not on the emulated network.
    pub fn new(network: EmulatedNetwork, directory: Arc<Directory>, me: Process) -> Option<Self> {
        let indices = network.find(directory.nodes().iter().map(|node| node.name.as_str()));
        let dice = AtomicU64::new(getrandom::u64().unwrap_or(me as u64));
        Some(Self {
            me,
            dice,
            own: indices[directory.node_of(me)]?,
            link: network.link(),
            network,
            directory,
            indices,
        })
    }

    /// Whether the job has such a process.
    pub(super) fn knows(&self, process: Process) -> bool {
        process < self.directory.size()
    }

    /// Whether the way to `peer` crosses the switch. Both ends give the same answer.
    pub(crate) fn leads_to(&self, peer: Process) -> bool {
        self.index_of(peer).is_some()
    }

    /// Whether a ping to one of the directory's nodes is lost. Pings are not delayed.
    pub(crate) fn drops_datagram_to(&self, node: usize) -> bool {
        let drops = |other| !self.network.way(self.own, other).passes_datagrams() || self.loses_packet();
        self.index_of_node(node).is_some_and(drops)
    }

    pub(crate) fn is_cut_from(&self, peer: Process) -> bool {
        !self.way_from(peer).passes_connections()
    }

    pub(super) fn way_to(&self, peer: Process) -> Way {
        self.index_of(peer).map_or_else(Way::default, |other| self.network.way(self.own, other))
    }

    pub(super) fn way_from(&self, peer: Process) -> Way {
        self.index_of(peer).map_or_else(Way::default, |other| self.network.way(other, self.own))
    }

    /// Books a datagram to one of the directory's nodes on both links. The sender holds it back for as long as this
    /// says, and drops it if this is `None`. The receiver has nothing to do.
    pub fn datagram_delay(&self, node: usize, bytes: usize) -> Option<Duration> {
        let Some(other) = self.index_of_node(node) else { return Some(Duration::ZERO) };
        self.network.way(self.own, other).passes_datagrams().then_some(())?;
        self.carry(self.own, other, bytes, now_ns()).map(Duration::from_nanos)
    }

    /// Like [`Self::datagram_delay`], for a SYN and its answer together, which a black hole stops too.
    pub fn probe_delay(&self, node: usize) -> Option<Duration> {
        let Some(other) = self.index_of_node(node) else { return Some(Duration::ZERO) };
        let leg_ns = |from, to| {
            self.network.way(from, to).passes_connections().then_some(())?;
            self.carry(from, to, SYN_BYTES, now_ns())
        };
        Some(Duration::from_nanos(leg_ns(self.own, other)? + leg_ns(other, self.own)?))
    }

    /// How long packets that nobody will send again take from one node to another, unless one of them is lost.
    ///
    /// The emulator queues whatever streams write, where a real sender would be made to wait. So a datagram waits
    /// behind them only for as long as a real port's buffer lasts, and is dropped once datagrams alone fill that.
    fn carry(&self, from: usize, to: usize, bytes: usize, now_ns: u64) -> Option<u64> {
        if (0..bytes.div_ceil(PACKET_BYTES)).any(|_| self.loses_packet()) {
            return None;
        }
        let pass = |node, datagrams, all| {
            let wire_ns = self.wire_ns(node, bytes);
            if wire_ns == 0 {
                return Some(0);
            }
            let book = |free_ns: u64| free_ns.max(now_ns) + wire_ns;
            let admit = |free_ns| (free_ns <= now_ns + DATAGRAM_QUEUE_NS).then(|| book(free_ns));
            self.network.field(node, datagrams).fetch_update(Relaxed, Relaxed, admit).ok()?;
            Some((self.advance(node, all, book) - now_ns).min(DATAGRAM_QUEUE_NS + wire_ns))
        };
        let egress_ns = pass(from, Field::DatagramEgressNs, Field::SmallEgressNs)?;
        let ingress_ns = pass(to, Field::DatagramIngressNs, Field::IngressNs)?;
        let detour_ns = |node| self.network.field(node, Field::DetourNs).load(Relaxed);
        Some(egress_ns + ingress_ns + self.link.latency.as_nanos() as u64 + detour_ns(from) + detour_ns(to))
    }

    pub(super) fn handshake_delay(&self, peer: Process) -> Option<Duration> {
        self.probe_delay(self.directory.node_of(peer))
    }

    pub(super) fn is_lossy(&self) -> bool {
        self.link.loss_ppm > 0
    }

    /// How much longer TCP takes over so many bytes, for the packets that it loses. The packets behind a lost one have
    /// it sent again in a round trip. The last has to wait for a timeout, as has any that is lost again, and that doubles.
    pub(super) fn retransmission_ns(&self, bytes: usize) -> u64 {
        let packets = if self.is_lossy() { bytes.div_ceil(PACKET_BYTES) } else { 0 };
        let delay_ns = |packet| {
            let losses = std::iter::from_fn(|| self.loses_packet().then_some(())).take(10).count() as u32;
            let quick = losses.min(u32::from(packet + 1 < packets));
            u64::from(quick) * 2 * self.link.latency.as_nanos() as u64
                + RTO_NS * ((1 << (losses - quick)) - 1)
        };
        (0..packets).map(delay_ns).sum()
    }

    /// Draws the fate of one packet, with SplitMix64.
    pub(super) fn loses_packet(&self) -> bool {
        self.link.loss_ppm > 0 && {
            let mut bits = self.dice.fetch_add(0x9e37_79b9_7f4a_7c15, Relaxed);
            bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            (bits ^ bits >> 31) % 1_000_000 < self.link.loss_ppm.into()
        }
    }

    /// How much longer than the switch's latency the way to `peer` has been made.
    pub(crate) fn detour_ns(&self, peer: Process) -> u64 {
        let of = |node| self.network.field(node, Field::DetourNs).load(Relaxed);
        self.index_of(peer).map_or(0, |other| of(self.own) + of(other))
    }

    /// How long so many bytes take from one of the directory's nodes if nothing else is on the way.
    pub(crate) fn transit_ns(&self, node: usize, bytes: usize) -> u64 {
        let detour_ns = |node| self.network.field(node, Field::DetourNs).load(Relaxed);
        self.index_of_node(node).map_or(0, |other| {
            let wire_ns = self.wire_ns(self.own, bytes).max(self.wire_ns(other, bytes));
            self.link.latency.as_nanos() as u64 + detour_ns(self.own) + detour_ns(other) + wire_ns
        })
    }

    /// The round trip to `peer` if nothing else is on the way.
    pub(super) fn round_trip(&self, peer: Process) -> Duration {
        Duration::from_nanos(2 * self.transit_ns(self.directory.node_of(peer), PACKET_BYTES))
    }

    /// Books the egress, and returns the frame's stamp: when its last bit reaches the receiver's port.
    pub(crate) fn depart(&self, lane: Lane, bytes: usize, now_ns: u64) -> u64 {
        let wire_ns = self.wire_ns(self.own, bytes);
        let book = |field| self.advance(self.own, field, |free_ns| free_ns.max(now_ns) + wire_ns);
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

    /// Whether streams have queued more on the way to `peer` than a real port's buffer holds.
    pub(super) fn is_overfull(&self, peer: Process, now_ns: u64) -> bool {
        let is_full =
            |node, clock| self.network.field(node, clock).load(Relaxed) > now_ns + DATAGRAM_QUEUE_NS;
        is_full(self.own, Field::BulkEgressNs)
            || self.index_of(peer).is_some_and(|other| is_full(other, Field::IngressNs))
    }

    /// Like [`Self::depart`], for a flow's first packet. Like the SYN before it, that is not behind what
    /// other flows have written and a real host would still hold.
    pub(super) fn depart_first(&self, lane: Lane, bytes: usize, now_ns: u64) -> u64 {
        let latest_ns = now_ns + DATAGRAM_QUEUE_NS + self.link.latency.as_nanos() as u64;
        self.depart(lane, bytes, now_ns).min(latest_ns)
    }

    /// Books the ingress, first come first served, and returns when the frame has come in.
    ///
    /// A frame streams in during the time before its stamp, so an idle port adds nothing. A lone packet must
    /// leave that time unspent: a large frame, not yet booked, may be streaming in around it.
    pub(crate) fn arrive(&self, bytes: usize, stamp_ns: u64) -> u64 {
        let wire_ns = self.wire_ns(self.own, bytes);
        if wire_ns == 0 {
            return stamp_ns;
        }
        let unspent_ns = if bytes <= PACKET_BYTES { self.wire_ns(self.own, INTERLEAVED_BYTES) } else { 0 };
        let earliest_ns = stamp_ns.saturating_sub(unspent_ns);
        self.advance(self.own, Field::IngressNs, |free_ns| earliest_ns.max(free_ns + wire_ns)).max(stamp_ns)
    }

    /// Which byte of the next write to damage, if the launcher has asked for that: near its start or its end, by turns.
    pub(crate) fn byte_to_corrupt(&self, bytes: usize) -> Option<usize> {
        let (frames, span) = (self.network.field(self.own, Field::FramesToCorrupt), bytes.min(HEADER_BYTES));
        let take = |left: u64| left.checked_sub(1).filter(|_| bytes > 0);
        let turn = frames.fetch_update(Relaxed, Relaxed, take).ok()? as usize;
        Some(if turn % 2 == 1 { bytes - 1 - turn / 2 % span } else { turn / 2 % span })
    }

    fn index_of(&self, peer: Process) -> Option<usize> {
        self.index_of_node(self.directory.node_of(peer))
    }

    fn index_of_node(&self, node: usize) -> Option<usize> {
        self.indices[node].filter(|&index| index != self.own)
    }

    /// How long so many bytes keep a node's link busy, by whichever of its two limits is the tighter.
    fn wire_ns(&self, node: usize, bytes: usize) -> u64 {
        let by_bits = match self.network.field(node, Field::BitsPerSecond).load(Relaxed) {
            0 => 0,
            rate => (bytes as u64 * 8_000_000_000).div_ceil(rate),
        };
        let by_packets = |rate| bytes.div_ceil(PACKET_BYTES) as u64 * 1_000_000_000 / rate;
        by_bits.max(self.link.packets_per_second.map_or(0, by_packets))
    }

    /// Moves one of a node's clocks, and returns its new time.
    fn advance(&self, node: usize, clock: Field, next: impl Fn(u64) -> u64) -> u64 {
        let clock = self.network.field(node, clock);
        let (Ok(before) | Err(before)) = clock.fetch_update(Relaxed, Relaxed, |time| Some(next(time)));
        next(before)
    }
}
