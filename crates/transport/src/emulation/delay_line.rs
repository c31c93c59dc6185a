//! Where a receiver keeps what has crossed loopback but not yet the emulated link.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use shoal_wire::Process;

use super::Port;
use super::limits::{CUT_POLL, DATAGRAM_QUEUE_NS};

/// Items leave in the order of their stamps, except that a cut holds back all of its sender's.
pub(crate) struct DelayLine<T> {
    in_flight: BinaryHeap<Reverse<Parcel<T>>>,
    held: BTreeMap<Process, Vec<Parcel<T>>>,
    /// The parcels that are booked on the ingress. Their times now say when they will have come in.
    queued: VecDeque<Parcel<T>>,
    serial: u64,
    latest_ns: u64,
}

struct Parcel<T> {
    time_ns: u64,
    serial: u64,
    from: Process,
    bytes: usize,
    /// Whether it is in the first packet of its flow.
    is_first: bool,
    item: T,
}

impl<T> DelayLine<T> {
    pub fn new() -> Self {
        let (in_flight, held, queued) = Default::default();
        Self { in_flight, held, queued, serial: 0, latest_ns: 0 }
    }

    pub fn push(&mut self, from: Process, stamp_ns: u64, bytes: usize, is_first: bool, item: T) {
        self.serial += 1;
        self.latest_ns = self.latest_ns.max(stamp_ns);
        let parcel = Parcel { time_ns: stamp_ns, serial: self.serial, from, bytes, is_first, item };
        self.in_flight.push(Reverse(parcel));
    }

    /// Adds news of a sender, which must not overtake its frames.
    pub fn push_last(&mut self, from: Process, item: T) {
        self.push(from, self.latest_ns, 0, false, item);
    }

    pub fn pop(&mut self, port: &Port, now_ns: u64) -> Option<T> {
        while let Some(&healed) = self.held.keys().find(|&&from| !port.is_cut_from(from)) {
            for parcel in self.held.remove(&healed).into_iter().flatten() {
                self.book(port, Parcel { time_ns: now_ns, ..parcel });
            }
        }
        while let Some(parcel) = self.next_to_land(now_ns) {
            if self.held.contains_key(&parcel.from) || port.is_cut_from(parcel.from) {
                self.held.entry(parcel.from).or_default().push(parcel);
            } else {
                self.book(port, parcel);
            }
        }
        let is_due = self.queued.front()?.time_ns <= now_ns;
        is_due.then(|| self.queued.pop_front()).flatten().map(|parcel| parcel.item)
    }

    /// How soon `pop` has something to do.
    pub fn next_due(&self, now_ns: u64) -> Option<Duration> {
        let next = [self.queued.front(), self.in_flight.peek().map(|parcel| &parcel.0)];
        let waits = next.into_iter().flatten().map(|parcel| parcel.time_ns.saturating_sub(now_ns));
        waits.map(Duration::from_nanos).chain((!self.held.is_empty()).then_some(CUT_POLL)).min()
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty() && self.queued.is_empty() && self.held.is_empty()
    }

    /// Drops items that a cut holds and nobody wants any more.
    pub fn retain_held(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.held.retain(|_, parcels| {
            parcels.retain(|parcel| is_wanted(&parcel.item));
            !parcels.is_empty()
        });
    }

    fn next_to_land(&mut self, now_ns: u64) -> Option<Parcel<T>> {
        let has_landed = self.in_flight.peek()?.0.time_ns <= now_ns;
        has_landed.then(|| self.in_flight.pop()).flatten().map(|parcel| parcel.0)
    }

    fn book(&mut self, port: &Port, parcel: Parcel<T>) {
        let time_ns = port.arrive(parcel.bytes, parcel.time_ns);
        let latest_ns = parcel.time_ns + DATAGRAM_QUEUE_NS;
        if parcel.is_first && time_ns > latest_ns {
            // Whatever their times say, it passes nothing that could be of its own flow.
            let stays_ahead =
                |it: &Parcel<T>| it.time_ns <= latest_ns || it.is_first && it.from == parcel.from;
            let place = self.queued.iter().rposition(stays_ahead).map_or(0, |it| it + 1);
            self.queued.insert(place, Parcel { time_ns: latest_ns, ..parcel });
        } else {
            self.queued.push_back(Parcel { time_ns, ..parcel });
        }
    }
}

impl<T> Ord for Parcel<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.time_ns, self.serial).cmp(&(other.time_ns, other.serial))
    }
}

impl<T> PartialOrd for Parcel<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Parcel<T> {
    fn eq(&self, other: &Self) -> bool {
        self.serial == other.serial
    }
}

impl<T> Eq for Parcel<T> {}
