//! Finds the frames in the bytes that sockets carry, in order to damage them and to time them for the oracles.
//! The channels learn nothing from it.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use shoal_transport::channel::record::{BARE, PREFIX_BYTES, Prefix};
use shoal_transport::link::{DATAGRAM_BYTES, HELLO_BYTES};
use shoal_wire::{CommId, Header, Process};

use super::network::Route;
use super::sockets::SocketId;
use super::world::{Damage, World};

/// The frames that a socket has begun to send, and that have not arrived whole: their numbers and places in its stream.
#[derive(Default)]
pub struct Wiretap {
    frames: VecDeque<(u32, Range<u64>)>,
    /// The two ends of the channel that the socket carries, by its latest hello. On a detour the socket joins only one of them.
    ends: Option<[Process; 2]>,
}

/// Bytes that are no frame, such as a trial's padding, are damaged if so many arrive together.
const DAMAGED_PADDING_BYTES: usize = 1000;

impl Wiretap {
    /// Takes note of the frames that `bytes` begin, which are written at `offset` in the stream.
    pub fn note_write(&mut self, mut offset: u64, mut bytes: &[u8]) {
        while self.frames.back().is_none_or(|(_, last)| last.end <= offset)
            && let Some(prefix) = Prefix::parse(bytes)
        {
            let length = PREFIX_BYTES + prefix.header.length();
            if prefix.flags & BARE == 0 {
                self.frames.push_back((prefix.number, offset..offset + length as u64));
            }
            (offset, bytes) = (offset + length as u64, bytes.get(length..).unwrap_or_default());
        }
    }
}

/// How far the frames of a route between two nodes have come, over all its connections.
#[derive(Default)]
pub struct Transit {
    /// How many the channel has been given: in all, and up to the last that is no stall query.
    sent: u32,
    needed: u32,
    /// How many have reached the receiver's kernel intact.
    arrived: u32,
    /// The numbers of later ones that have come as datagrams.
    early: BTreeSet<u32>,
    /// The sizes of the latest records, as many as a datagram can hold.
    latest_bytes: VecDeque<usize>,
    /// Since when they have waited for the network, by the sender's running time.
    since: Duration,
}

impl Transit {
    fn is_waiting(&self) -> bool {
        self.arrived < self.needed
    }
}

impl World {
    /// Takes note if `bytes`, which are written to a socket, look like a hello.
    pub fn note_hello(&mut self, id: SocketId, bytes: &[u8]) {
        let mut words = bytes.as_chunks().0.iter().map(|&word| u32::from_ne_bytes(word) as Process);
        if let (HELLO_BYTES, Some(from), Some(to)) = (bytes.len(), words.next(), words.next())
            && from != to
            && from.max(to) < self.hosts.len()
        {
            self.sockets[id].wiretap.ends = Some([from, to]);
            self.sockets[id.peer()].wiretap.ends = Some([to, from]);
        }
    }

    /// The route of the frames that a socket sends.
    pub fn carried_route(&self, id: SocketId) -> Route {
        let (route, ends) = (self.sockets[id].route, self.sockets[id].wiretap.ends);
        ends.map_or(route, |[from, to]| Route { from, to, ..route })
    }

    /// A channel is given a frame.
    pub fn note_frame(&mut self, route: Route, header: &Header) {
        let now = self.running_time(route.from);
        let transit = self.transits.entry(route).or_default();
        if !transit.is_waiting() {
            transit.since = now;
        }
        transit.sent += 1;
        transit.latest_bytes.truncate(DATAGRAM_BYTES / PREFIX_BYTES);
        transit.latest_bytes.push_front(PREFIX_BYTES + header.length());
        if header.comm() != CommId::STALL_QUERIES {
            transit.needed = transit.sent;
        }
    }

    /// Looks at the next bytes from `sender` as they arrive. Damage flips a bit in the last byte of a frame.
    pub fn tap(&mut self, sender: SocketId, data: &mut [u8]) {
        let (carried, socket) = (self.carried_route(sender), &mut self.sockets[sender]);
        let (route, end, frames) = (socket.route, socket.flow.received_bytes, &mut socket.wiretap.frames);
        let (to_node, damage) = (self.hosts[route.to].node, &mut self.hosts[route.from].damage);
        let is_futile = damages_all(*damage, to_node);
        if data.is_empty() || frames.front().is_none_or(|(_, first)| first.start >= end) {
            if is_futile && data.len() >= DAMAGED_PADDING_BYTES {
                data[data.len() - 1] ^= 1;
            }
            return;
        }
        let (mut arrived, mut is_intact) = (0, true);
        for (number, place) in frames.drain(..frames.partition_point(|(_, place)| place.end <= end)) {
            if damages_next(damage, to_node) {
                data[data.len() - 1 - (end - place.end) as usize] ^= 1 << self.rng.u8(..8);
                is_intact = false;
            } else if is_intact {
                arrived = number + 1;
            }
        }
        if !is_futile && self.hardware.weather.is_some() {
            self.note_progress(carried, arrived);
        }
    }

    /// The numbers of the frames in a datagram of this size, which are those that its channel was given last.
    pub fn latest_frames(&self, route: Route, mut datagram_bytes: usize) -> Range<u32> {
        let Transit { sent, latest_bytes, .. } = &self.transits[&route];
        let fits =
            |&&bytes: &&usize| datagram_bytes.checked_sub(bytes).map(|left| datagram_bytes = left).is_some();
        sent - latest_bytes.iter().take_while(fits).count() as u32..*sent
    }

    /// Like [`tap`](Self::tap), for the datagram that holds the frames with these numbers.
    pub fn tap_datagram(&mut self, route: Route, numbers: Range<u32>, data: &mut [u8]) {
        let to_node = self.hosts[route.to].node;
        if damages_next(&mut self.hosts[route.from].damage, to_node) {
            data[data.len() - 1] ^= 1 << self.rng.u8(..8);
        } else if self.hardware.weather.is_some() {
            let transit = self.transits.entry(route).or_default();
            if numbers.contains(&transit.arrived) {
                self.note_progress(route, numbers.end);
            } else {
                transit.early.extend(numbers);
            }
        }
    }

    /// Part of a frame has arrived, so the wait that now ends was the network's doing.
    fn note_progress(&mut self, route: Route, arrived: u32) {
        let (now, running) = (self.agenda.now(), self.running_time(route.from));
        let transit = self.transits.entry(route).or_default();
        if transit.is_waiting() {
            add_span(&mut self.hosts[route.from].transits, now - running.saturating_sub(transit.since)..now);
        }
        (transit.since, transit.arrived) = (running, transit.arrived.max(arrived));
        while let Some(&number) = transit.early.first().filter(|&&number| number <= transit.arrived) {
            transit.early.remove(&number);
            transit.arrived = transit.arrived.max(number + 1);
        }
    }

    /// The receiver has left bytes unread for some `time`, with none on their way. That was not the network's doing.
    pub fn note_late_read(&mut self, route: Route, time: Duration) {
        let running = self.running_time(route.from);
        if let Some(transit) = self.transits.get_mut(&route) {
            transit.since = running.min(transit.since + time);
        }
    }

    /// TCP has waited out a timeout for a packet that was lost at random.
    pub fn note_timeout(&mut self, route: Route, span: Range<Duration>) {
        if self.transits.get(&route).is_some_and(Transit::is_waiting) {
            add_span(&mut self.hosts[route.from].timeouts, span);
        }
    }
}

fn damages_all(damage: Option<Damage>, to_node: usize) -> bool {
    [Some(Damage::EveryFrame), Some(Damage::EveryFrameTo(to_node))].contains(&damage)
}

fn damages_next(damage: &mut Option<Damage>, to_node: usize) -> bool {
    damages_all(*damage, to_node) || damage.take_if(|damage| *damage == Damage::OneFrame).is_some()
}

/// Adds to disjoint spans one that ends after them all.
fn add_span(spans: &mut Vec<Range<Duration>>, mut span: Range<Duration>) {
    while let Some(last) = spans.pop_if(|last| last.end >= span.start) {
        span.start = span.start.min(last.start);
    }
    spans.push(span);
}
