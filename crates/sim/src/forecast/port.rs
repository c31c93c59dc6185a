//! The forecast's fabric. Memory holds counters and nothing else, and work only moves a clock.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_engine::{At, Counter, Event, Fabric, Lifetime, Loan, Process, Sources};
use shoal_plan::Lane;
use shoal_plan::limits::{COUNTER_STRIDE_BYTES, MESSAGE_BYTES, SHARED_BYTES, loan_offset};

use super::Costs;
use super::costs::{CHILLING_BYTES, JITTER_PERCENT, PASS, POLL, SIGNAL, TOUCH, Work};
use super::link::Packet;
use super::node::{Happening, Node};

/// The most that the real fabric reads from a lane in one pass.
const TURN_BYTES: usize = 256 << 10;

/// As much as there is to know of memory without contents.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Memory {
    #[default]
    Private,
    /// The payload of a frame that has just been read.
    Frame,
    /// A room, as the number of its first counter.
    Room(usize),
}

pub type Arrival = Event<Memory>;

/// One rank's access to its node. The rank's process has the same number.
pub struct Port {
    me: Process,
    local: usize,
    node: Rc<RefCell<Node>>,
    costs: Costs,
    rng: Rng,
    /// The core's, while it has its turn.
    clock: Duration,
    /// The work of this turn.
    worked: Duration,
    /// What the core has moved since it last began to write or read.
    chilling_bytes: usize,
    /// The counters in each part of a room.
    lines_per_space: usize,
    /// The counters that the latest pass looked at, and when.
    observed: Vec<(usize, Duration)>,
    /// What that pass has read from sockets.
    read_bytes: usize,
    /// The sender of a frame of which it has read a part. What has come of the rest takes no further call.
    reading_from: Option<Process>,
    holds_bulk: bool,
}

impl Port {
    pub fn new(me: Process, local: usize, node: Rc<RefCell<Node>>) -> Self {
        let (rng, locals) = (Rng::with_seed(me as u64), node.borrow().cores.len());
        let costs = node.borrow().hardware.costs;
        let lines_per_space = loan_offset(locals, locals) / COUNTER_STRIDE_BYTES;
        Self {
            me,
            local,
            node,
            costs,
            rng,
            clock: Duration::ZERO,
            worked: Duration::ZERO,
            chilling_bytes: 0,
            lines_per_space,
            observed: Vec::new(),
            read_bytes: 0,
            reading_from: None,
            holds_bulk: false,
        }
    }

    pub fn begin_turn(&mut self) {
        self.clock = self.node.borrow().cores[self.local].clock;
    }

    /// A rank that has got no further waits for a frame, for the counters that held it up, or for a hold to end.
    pub fn end_turn(&mut self, is_stuck: bool, hold_ends_at: Option<Duration>) {
        let node = &mut *self.node.borrow_mut();
        let core = &mut node.cores[self.local];
        core.clock = self.clock;
        core.worked += std::mem::take(&mut self.worked);
        let [small, bulk] = &core.inbox;
        if !is_stuck || !small.is_empty() || !bulk.is_empty() && !self.holds_bulk {
            return node.wake(self.local, self.clock);
        }
        self.observed.iter().for_each(|&(line, seen_at)| node.watch(self.local, line, seen_at));
        if let Some(time) = hold_ends_at {
            node.wake(self.local, time);
        }
    }

    fn spend(&mut self, time: Duration) {
        self.clock += time;
        self.worked += time;
    }

    fn work(&mut self, work: Work, bytes: usize) {
        self.spend(self.costs.of(work, bytes));
        self.chilling_bytes += bytes;
    }

    fn line(&self, At(room, offset): At<Memory>) -> usize {
        let Memory::Room(first) = room else { unreachable!("counters lie in rooms") };
        first + offset / SHARED_BYTES * self.lines_per_space + offset % SHARED_BYTES / COUNTER_STRIDE_BYTES
    }

    fn is_local(&self, other: Process) -> bool {
        let layout = &self.node.borrow().layout;
        layout.node_of(other) == layout.node_of(self.me)
    }

    fn spend_about(&mut self, time: Duration) {
        let percent = self.rng.u32(100 - JITTER_PERCENT..=100 + JITTER_PERCENT);
        self.spend(time * percent / 100);
    }

    fn call_socket(&mut self, work: Work) {
        self.spend_about(self.costs.call(work));
        if std::mem::take(&mut self.chilling_bytes) >= CHILLING_BYTES {
            self.spend_about(self.costs.call(Work::Chill));
        }
    }

    fn pass_socket(&mut self, work: Work, bytes: usize) {
        self.spend_about(self.costs.pass(work, bytes));
        self.chilling_bytes += bytes;
    }

    /// Each packet can leave as soon as it is written, but the rank does nothing else until all are.
    fn post(&mut self, to: Process, lane: Lane, bytes: usize, arrival: Arrival) {
        let (from, mut arrival) = (self.me, Some(arrival));
        if self.is_local(to) {
            self.work(Work::Copy, bytes);
            let packet = Box::new(Packet { from, to, lane, bytes, is_first: true, arrival });
            return self.node.borrow_mut().agenda.add(self.clock + SIGNAL, Happening::Arrived(packet));
        }
        self.call_socket(Work::Write);
        let packet_bytes = self.node.borrow().hardware.packet_bytes();
        for start in (0..bytes).step_by(packet_bytes) {
            let end = bytes.min(start + packet_bytes);
            self.pass_socket(Work::Write, end - start);
            let arrival = arrival.take_if(|_| end == bytes);
            let packet = Packet { from, to, lane, bytes: end - start, is_first: start == 0, arrival };
            self.node.borrow_mut().agenda.add(self.clock, Happening::Written(Box::new(packet)));
        }
    }

    /// The small lane comes first.
    fn next_packet(&mut self) -> Option<Box<Packet>> {
        let [small, bulk] = &mut self.node.borrow_mut().cores[self.local].inbox;
        let may_read_bulk = self.read_bytes < TURN_BYTES && !self.holds_bulk;
        small.pop_front().or_else(|| may_read_bulk.then(|| bulk.pop_front())?)
    }

    fn read_socket(&mut self, packet: &Packet) {
        if self.reading_from != Some(packet.from) {
            self.call_socket(Work::Read);
        }
        self.reading_from = packet.arrival.is_none().then_some(packet.from);
        self.pass_socket(Work::Read, packet.bytes);
        self.read_bytes += packet.bytes;
        if let Some(Event::Frame { header, lane: Lane::Bulk, .. }) = &packet.arrival {
            self.node.borrow_mut().bulk_bytes += header.length();
        }
    }
}

impl Fabric for Port {
    type Memory = Memory;
    type Operator = ();

    fn now(&self) -> Duration {
        self.clock
    }

    fn allocate(&mut self, _: usize) -> Memory {
        Memory::default()
    }

    fn copy(&mut self, from: At<Memory>, _: At<Memory>, bytes: usize) {
        self.work(if *from.0 == Memory::Frame { Work::Store } else { Work::Copy }, bytes);
    }

    fn copy_uncached(&mut self, from: At<Memory>, _: At<Memory>, bytes: usize) {
        self.work(if *from.0 == Memory::Frame { Work::Store } else { Work::CopyUncached }, bytes);
    }

    fn combine(&mut self, _: &(), _: [At<Memory>; 2], _: At<Memory>, bytes: usize) {
        self.work(Work::Copy, 2 * bytes);
    }

    fn fold(&mut self, _: &(), _: At<Memory>, _: usize, count: usize, _: At<Memory>, bytes: usize) {
        self.work(Work::Copy, count * bytes);
    }

    /// Only uneven calls read, and the main job makes none.
    fn read(&mut self, _: At<Memory>, _: &mut [u8]) {
        unreachable!("memory without contents cannot hold counts")
    }

    fn write(&mut self, _: At<Memory>, _: &[u8]) {}

    fn checksum(&mut self, _: At<Memory>, bytes: usize) -> u32 {
        self.pass_socket(Work::Checksum, bytes);
        0
    }

    fn reserve_room(&mut self, bytes: usize, _: usize) -> u64 {
        self.node.borrow_mut().add_lines(bytes.div_ceil(SHARED_BYTES) * self.lines_per_space) as u64
    }

    fn enter_room(&mut self, key: u64, _: usize, _: usize) -> std::io::Result<Memory> {
        Ok(Memory::Room(key as usize))
    }

    fn signal(&mut self, at: At<Memory>, counter: Counter) {
        self.clock += TOUCH;
        self.node.borrow_mut().signal(self.line(at), counter, self.clock + SIGNAL);
    }

    fn observe(&mut self, at: At<Memory>) -> Counter {
        self.clock += TOUCH;
        self.observed.push((self.line(at), self.clock));
        self.node.borrow().observe(self.line(at), self.clock)
    }

    /// Ranks may not read each other's memory here, so every byte takes the slower way.
    fn lend(&mut self, _: At<Memory>) -> Option<Loan> {
        None
    }

    fn recall_loans(&mut self) {}

    fn fetch(&mut self, _: Process, _: Loan, _: usize, _: At<Memory>, _: usize) -> bool {
        false
    }

    fn frame_bytes(&self, _: Process) -> usize {
        MESSAGE_BYTES
    }

    fn is_congested(&mut self, _: Process, _: Lane) -> bool {
        false
    }

    fn send(&mut self, to: Process, lane: Lane, header: &Header, _: At<Memory>, lifetime: Lifetime) {
        let frame = Event::Frame { from: self.me, header: *header, payload: (Memory::Frame, 0), lane };
        self.post(to, lane, HEADER_BYTES + header.length(), frame);
        if lifetime == Lifetime::Call && !self.is_local(to) {
            self.work(Work::Keep, header.length());
        }
    }

    /// Nothing fails in a forecast, so it has no agents.
    fn publish_report(&mut self, _: &[u8]) {}

    fn forget(&mut self, _: Process) {}

    /// Whatever the sources, it finds all frames. The real fabric would come to them within its next round.
    fn gather(&mut self, sources: Sources) {
        self.clock += PASS + if sources == Sources::Node { Duration::ZERO } else { POLL };
        (self.read_bytes, self.reading_from, self.holds_bulk) = (0, None, false);
        self.observed.clear();
    }

    fn hold_bulk(&mut self) {
        self.holds_bulk = true;
    }

    fn next_event(&mut self) -> Option<Arrival> {
        loop {
            let packet = self.next_packet()?;
            if self.is_local(packet.from) {
                self.work(Work::Copy, 0)
            } else {
                self.read_socket(&packet)
            }
            if packet.arrival.is_some() {
                return packet.arrival;
            }
        }
    }

    fn has_backlog(&self) -> bool {
        false
    }
}
