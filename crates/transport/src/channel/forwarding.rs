//! Short frames to and from a process that has more peers than it may have connections.
//!
//! Such a process is *overflowing*, and tells the nodes that it talks to. From then on, a channel to or from it that has no
//! connection does not open one for a short frame. It puts the record in an *envelope*, which travels as a frame of other channels:
//!
//! ```text
//!        sender's node                 receiver's node
//! sender ----> gateway ==============> gateway ----> receiver
//! ```
//! So two nodes need one connection between them, whatever their ranks. The record keeps its number and checksums, and its
//! acknowledgement comes back the same way. A gateway confirms nothing and may drop an envelope. A sender that has heard
//! nothing for [`FORWARD_TIMEOUT`] connects after all, and that time counts as a stall.
//!
//! An overflowing process gives its gateway many acknowledgements in one envelope, and the gateway makes one for each.
//! It would otherwise keep an envelope for each sender of a flood, since the gateway's own acknowledgements queue behind that.
//!
//! A peer that keeps coming back, as a halo's neighbour does, is a *regular*, and gets a connection of its own again.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use rustc_hash::FxHashMap;
use shoal_os::Region;
use shoal_plan::Lane;
use shoal_wire::{CommId, Header, Process};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::deframer::Record;
use super::limits::{
    BURST_CHANNELS, ENVELOPE_ACK_BYTES, ENVELOPES_BYTES, FORWARD_TIMEOUT, FORWARD_WINDOW_BYTES,
    FORWARDED_BYTES, GATEWAY_TIMEOUT, GATEWAYS, LISTED_ACKS, PROMISING_VISITS, REGULAR_VISITS,
};
use super::record::{BARE, OVERFLOWING, PREFIX_BYTES, Prefix, is_before};
use super::state::{Channel, Wait, Writing};
use super::{Arrival, Channels, Context, Route};
use crate::link::{Clock, Link, Span};

/// What an envelope has in front of its record.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Address {
    from: u32,
    to: u32,
    /// [`OVERFLOWING`], [`VISIT`], [`INVITATION`], [`BULK`] and [`ACK_LIST`].
    flags: u32,
}

/// No frame before this one is unacknowledged.
const VISIT: u32 = 1;
/// The sender takes the receiver for a regular.
const INVITATION: u32 = 2;
/// The record is of the bulk lane.
const BULK: u32 = 4;
/// The envelope has [`Ack`]s in place of a record, and is addressed to the gateway that is to pass them on.
const ACK_LIST: u32 = 8;

/// How many frames of the small lane have been received from a peer.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Ack {
    peer: u32,
    received: u32,
}

const ADDRESS_BYTES: usize = size_of::<Address>();

#[derive(Default)]
pub(super) struct Forwarding {
    /// How many frames with [`VISIT`] have gone to or come from each of the latest peers.
    visits: FxHashMap<Route, u8>,
    /// The channels that wait for room in the process's window.
    deferred: VecDeque<Route>,
    /// The channels with envelopes that wait to leave in one write.
    unwritten: Vec<Route>,
    /// The acknowledgements that wait to leave with them, by gateway.
    acks: BTreeMap<Process, Vec<Ack>>,
}

impl Forwarding {
    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty() || !self.acks.is_empty()
    }

    /// Counts a visit, and remembers at most `most` peers. In a flood, each is forgotten before it comes again.
    fn count_visit(&mut self, peer: Route, most: usize) {
        if self.visits.len() > most {
            self.visits.retain(|_, visits| *visits >= PROMISING_VISITS);
            if self.visits.len() > most / 2 {
                self.visits.clear();
            }
        }
        let visits = self.visits.entry(peer).or_default();
        *visits = visits.saturating_add(1);
    }

    /// Whether `peer` has become a regular. If so, its count starts again.
    fn take_regular(&mut self, peer: Route) -> bool {
        self.visits.get(&peer).is_some_and(|&visits| visits >= REGULAR_VISITS)
            && self.visits.remove(&peer).is_some()
    }
}

impl<L, C> Context<L, C> {
    /// [`OVERFLOWING`] if this process is, and otherwise zero.
    pub(super) fn overflow_flag(&self) -> u32 {
        if self.directory.is_overflowing(self.me) { OVERFLOWING } else { 0 }
    }
}

impl<S> Channel<S> {
    /// Whether all that it keeps is envelopes, which nobody relies on.
    pub(super) fn has_only_envelopes(&self) -> bool {
        !self.outbox.is_empty() && self.outbox.comms_sent_by(std::time::Duration::MAX).is_empty()
    }

    /// Takes a record that has come in an envelope.
    fn take_forwarded(&mut self, cx: &mut Context<impl Link<Stream = S>, impl Clock>, record: Record) {
        let Prefix { number, ack, flags, .. } = record.prefix;
        if is_before(self.outbox.end(), ack) {
            return;
        }
        if self.connection.is_some() {
            self.take_ack(cx, ack, false);
        } else if is_before(self.outbox.first, ack) {
            self.outbox.release(ack, &mut cx.store);
            self.watchdog = Default::default();
            if self.outbox.is_empty() {
                self.abort(cx);
            }
        }
        let is_next = flags & BARE == 0 && number == self.received;
        if is_next && self.connection.as_ref().is_none_or(|open| open.is_between_records()) {
            self.received = self.received.wrapping_add(1);
            cx.inbox.push_back(Arrival::Frame(self.route, record));
        }
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Sends the new frames of a channel that has no stream in envelopes. False if it has to connect instead.
    pub(super) fn try_forward(&mut self, route: Route) -> bool {
        let (me, directory) = (self.cx.me, &self.cx.directory);
        let is_overflowing = directory.is_overflowing(me);
        if !is_overflowing && !directory.is_overflowing(route.peer) {
            return false;
        }
        let hop = self.next_hop(me, route.peer);
        let channel = self.channels.get_mut(&route).expect("it has frames");
        channel.must_connect |= channel.outbox.bytes > FORWARDED_BYTES
            || channel.watchdog.stall >= FORWARD_TIMEOUT
            || self.forwarding.take_regular(route);
        let Some(hop) = hop.filter(|&hop| hop != route.peer && !channel.must_connect) else { return false };

        let (earlier_end, first) = (channel.forwarded_end(), channel.outbox.first);
        if earlier_end.is_none() && self.counts.forwarded_bytes as usize >= FORWARD_WINDOW_BYTES {
            if mem::replace(&mut channel.wait, Wait::Forwarded { end: first }) != channel.wait {
                self.forwarding.deferred.push_back(route);
            }
            return true;
        }
        channel.wait = Wait::Forwarded { end: channel.outbox.end() };
        let (next, mut flags) = earlier_end.map_or((first, VISIT), |end| (end, 0));
        if is_overflowing && flags == VISIT {
            self.forwarding.count_visit(route, self.caps.regulars());
        }
        channel.outbox.copy_payloads(&mut self.cx.store);
        for record in channel.outbox.records(next).map(<[u8]>::to_vec).collect::<Vec<_>>() {
            self.enclose(hop, route, &record, mem::take(&mut flags));
        }
        // A write costs as much as many envelopes. So in a flood they wait for the next poll, as the frames of a burst do.
        if !is_overflowing || (self.counts.backlogs as usize) < BURST_CHANNELS {
            self.write_envelopes();
        }
        true
    }

    /// Where this process passes an envelope on to. `None` if a node has no gateway left.
    fn next_hop(&self, from: Process, to: Process) -> Option<Process> {
        let [own, theirs] = [self.cx.me, to].map(|process| self.cx.directory.node_of(process));
        if own == theirs {
            return Some(to);
        }
        if from == self.cx.me
            && let gateway = self.gateway(own, theirs)?
            && gateway != from
        {
            return Some(gateway);
        }
        self.gateway(theirs, own)
    }

    /// The process of `node` that forwards to and from node `other`. Gateways are a node's last processes, since its first
    /// lead the collectives. Processes need not agree on them.
    fn gateway(&self, node: usize, other: usize) -> Option<Process> {
        let residents = self.cx.directory.residents(node).rev();
        let (count, first) = (residents.len(), other.checked_rem(residents.len().min(GATEWAYS))?);
        let is_failing = |it: &Channel<_>| {
            it.watchdog.was_refused
                || it.outbox.oldest_sent_at().is_some_and(|time| time + GATEWAY_TIMEOUT <= self.cx.running)
        };
        let living = residents.cycle().skip(first).take(count).filter(|&peer| !self.forgotten.get(peer));
        // If a second fails too, the fault is more likely the link's, and each further try would leave a stuck channel.
        living.take(2).find(|&peer| {
            !self.channels.get(&Route { peer, lane: Lane::Small }).is_some_and(|it| is_failing(it))
        })
    }

    /// Puts a record of this process's in an envelope.
    fn enclose(&mut self, hop: Process, Route { peer: to, lane }: Route, record: &[u8], flags: u32) {
        let flags = flags | if lane == Lane::Bulk { BULK } else { 0 };
        let address =
            Address { from: self.cx.me as u32, to: to as u32, flags: flags | self.cx.overflow_flag() };
        self.seal(hop, address, record);
    }

    /// Makes an envelope, and gives it to the channel to `hop`.
    fn seal(&mut self, hop: Process, address: Address, contents: &[u8]) {
        let envelope = [address.as_bytes(), contents].concat();
        let region = &Region::zeroed(envelope.len());
        region.write(0, &envelope);
        let header = Header::bare_for(&envelope, CommId::ENVELOPES.to_bits(), 0);
        let is_passing = address.from as Process != self.cx.me;
        self.queue_envelope(hop, &header, Span { region, offset: 0, bytes: envelope.len() }, is_passing);
    }

    /// Gives an envelope to the channel to `hop`, unless too much is kept already.
    fn queue_envelope(&mut self, hop: Process, header: &Header, envelope: Span, is_passing: bool) {
        if self.forgotten.get(hop) {
            return;
        }
        let route = Route { peer: hop, lane: Lane::Small };
        self.open(route);
        self.update(route, |channel, cx| {
            if cx.store.envelope_bytes <= ENVELOPES_BYTES || channel.outbox.bytes <= FORWARDED_BYTES {
                // An answer will come back by the same channel.
                channel.expects_envelopes |= is_passing;
                channel.must_connect = true;
                channel.outbox.ask_after(ENVELOPE_ACK_BYTES);
                channel.send(cx, header, envelope, None, Writing::Later);
            }
        });
        if !self.forwarding.unwritten.contains(&route) {
            self.forwarding.unwritten.push(route);
        }
    }

    #[inline]
    pub(super) fn write_envelopes(&mut self) {
        if !self.forwarding.acks.is_empty() {
            self.seal_acks();
        }
        while let Some(route) = self.forwarding.unwritten.pop() {
            self.update(route, |channel, cx| {
                channel.flush(cx);
                channel.watch(cx);
            });
        }
    }

    #[cold]
    fn seal_acks(&mut self) {
        for (hop, acks) in mem::take(&mut self.forwarding.acks) {
            let address = Address { from: self.cx.me as u32, to: hop as u32, flags: ACK_LIST };
            for list in acks.chunks(LISTED_ACKS) {
                self.seal(hop, address, list.as_bytes());
            }
        }
    }

    /// Puts each acknowledgement of a list from a process of this node in an envelope of its own.
    fn pass_on_acks(&mut self, route: Route, envelope: &Record) {
        let count = (envelope.prefix.header.length() - ADDRESS_BYTES) / size_of::<Ack>();
        let mut acks = vec![Ack::new_zeroed(); count];
        envelope.buffer.read(envelope.offset + ADDRESS_BYTES, acks.as_mut_bytes());
        self.expect_envelopes(route);
        for Ack { peer, received } in acks {
            if self.is_living(peer as Process)
                && let Some(hop) = self.next_hop(route.peer, peer as Process)
            {
                let address = Address { from: route.peer as u32, to: peer, flags: OVERFLOWING };
                self.seal(hop, address, Prefix::bare(received, 0).as_bytes());
            }
        }
    }

    fn is_living(&self, process: Process) -> bool {
        process < self.cx.directory.size() && !self.forgotten.get(process)
    }

    fn expect_envelopes(&mut self, route: Route) {
        self.update(route, |channel, cx| {
            channel.expects_envelopes = true;
            channel.watch(cx);
        });
    }

    /// Passes an envelope on, or opens it if it is for this process.
    #[cold]
    pub(super) fn take_envelope(&mut self, route: Route, envelope: Record) {
        let (header, mut address) = (&envelope.prefix.header, Address::new_zeroed());
        let Some(record_bytes) = header.length().checked_sub(ADDRESS_BYTES) else { return };
        envelope.buffer.read(envelope.offset, address.as_mut_bytes());
        if address.flags & ACK_LIST != 0 {
            return self.pass_on_acks(route, &envelope);
        }
        let Some(payload_bytes) = record_bytes.checked_sub(PREFIX_BYTES) else { return };
        let [from, to] = [address.from, address.to].map(|process| process as Process);
        if !self.is_living(from) || !self.is_living(to) {
            return;
        }
        let mut prefix = [0; PREFIX_BYTES];
        envelope.buffer.read(envelope.offset + ADDRESS_BYTES, &mut prefix);
        let Some(prefix) = Prefix::parse(&prefix).filter(|it| it.header.length() == payload_bytes) else {
            return;
        };
        // An acknowledgement can wait until the program has finished computing.
        if to != self.cx.me || prefix.flags & BARE == 0 {
            self.expect_envelopes(route);
        }
        if to == self.cx.me {
            let offset = envelope.offset + ADDRESS_BYTES + PREFIX_BYTES;
            self.open_envelope(address, Record { prefix, buffer: envelope.buffer, offset });
        } else if let Some(hop) = self.next_hop(from, to) {
            let span = Span { region: &envelope.buffer, offset: envelope.offset, bytes: header.length() };
            self.queue_envelope(hop, header, span, true);
        }
    }

    /// Gives a record to its channel, and acknowledges a frame at once. So neither end has to keep the channel in its table.
    fn open_envelope(&mut self, address: Address, record: Record) {
        let (peer, Prefix { flags, header, .. }) = (address.from as Process, record.prefix);
        if header.length() > 0
            && record.buffer.checksum(record.offset, header.length()) != header.payload_checksum
        {
            return;
        }
        if address.flags & OVERFLOWING != 0 {
            self.cx.directory.note_overflowing(peer);
        }
        let route = Route { peer, lane: if address.flags & BULK != 0 { Lane::Bulk } else { Lane::Small } };
        if address.flags & INVITATION != 0 {
            self.forwarding.visits.insert(route, REGULAR_VISITS);
        }
        if address.flags & VISIT != 0 && self.cx.directory.is_overflowing(self.cx.me) {
            self.forwarding.count_visit(route, self.caps.regulars());
        }
        self.open(route);
        let received = self.update(route, |channel, cx| {
            channel.take_forwarded(cx, record);
            channel.received
        });
        if flags & BARE == 0
            && let Some((received, hop)) = received.zip(self.next_hop(self.cx.me, peer))
        {
            let flags = if self.forwarding.take_regular(route) { INVITATION } else { 0 };
            if flags == 0
                && route.lane == Lane::Small
                && self.cx.overflow_flag() != 0
                && self.cx.is_local(hop)
            {
                self.forwarding.acks.entry(hop).or_default().push(Ack { peer: address.from, received });
            } else {
                self.enclose(hop, route, Prefix::bare(received, 0).as_bytes(), flags);
            }
        }
        while (self.counts.forwarded_bytes as usize) < FORWARD_WINDOW_BYTES
            && let Some(deferred) = self.forwarding.deferred.pop_front()
        {
            self.update(deferred, |_, _| ());
        }
    }
}
