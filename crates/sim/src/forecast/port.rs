//! The forecast's fabric. Memory holds counters and nothing else, and work only moves a clock.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shoal_engine::wire::{HEADER_BYTES, Header};
use shoal_engine::{At, Counter, Event, Fabric, Loan, Process, Sources};
use shoal_plan::limits::{COUNTER_STRIDE_BYTES, MESSAGE_BYTES, SHARED_BYTES, loan_offset};
use shoal_plan::{Lane, Machine};

use super::link::{PACKET_BYTES, Packet, time_for};
use super::node::{Happening, Node};

/// What a pass of the engine costs, apart from what it handles.
const PASS_COST: Duration = Duration::from_nanos(50);

/// What it costs to touch a counter, or to start on a row of a copy.
const TOUCH_COST: Duration = Duration::from_nanos(50);

/// A room, as the number of its first counter. Of other memory there is nothing to know.
pub type Memory = usize;

pub type Arrival = Event<Memory>;

/// One rank's access to its node. The rank's process has the same number.
pub struct Port {
    me: Process,
    local: usize,
    node: Rc<RefCell<Node>>,
    machine: Machine,
    /// The core's, while it has its turn.
    clock: Duration,
    /// The counters in each part of a room.
    lines_per_space: usize,
    /// The counters that the latest pass looked at, and when.
    observed: Vec<(usize, Duration)>,
}

impl Port {
    pub fn new(me: Process, local: usize, node: Rc<RefCell<Node>>) -> Self {
        let (machine, locals) = (node.borrow().machine, node.borrow().cores.len());
        let lines_per_space = loan_offset(locals, locals) / COUNTER_STRIDE_BYTES;
        Self { me, local, node, machine, clock: Duration::ZERO, lines_per_space, observed: Vec::new() }
    }

    pub fn begin_turn(&mut self) {
        self.clock = self.node.borrow().cores[self.local].clock;
    }

    /// A rank that has got no further waits for a frame, or for the counters that held it up.
    pub fn end_turn(&mut self, is_stuck: bool) {
        let node = &mut *self.node.borrow_mut();
        node.cores[self.local].clock = self.clock;
        if is_stuck {
            self.observed.iter().for_each(|&(line, seen_at)| node.watch(self.local, line, seen_at));
        } else {
            node.wake(self.local, self.clock);
        }
    }

    fn work(&mut self, bytes: usize) {
        self.clock += TOUCH_COST + time_for(bytes, self.machine.copy_bytes_per_ms);
    }

    fn line(&self, At(room, offset): At<Memory>) -> usize {
        room + offset / SHARED_BYTES * self.lines_per_space + offset % SHARED_BYTES / COUNTER_STRIDE_BYTES
    }

    fn is_local(&self, other: Process) -> bool {
        let layout = &self.node.borrow().layout;
        layout.node_of(other) == layout.node_of(self.me)
    }

    /// One end's half of what a message costs.
    fn handle_message(&mut self) {
        self.clock += Duration::from_nanos(self.machine.message_ns as u64 / 2);
    }

    fn visible_at(&self) -> Duration {
        self.clock + Duration::from_nanos(self.machine.signal_ns as u64)
    }

    /// Each packet can leave as soon as it is written.
    fn post(&mut self, to: Process, lane: Lane, bytes: usize, arrival: Arrival) {
        if self.is_local(to) {
            self.work(bytes);
            let node = &mut *self.node.borrow_mut();
            let happening = Happening::Arrived(node.layout.local_of(to), Box::new(arrival));
            return node.agenda.add(self.visible_at(), happening);
        }
        self.handle_message();
        let mut arrival = Some(Box::new(arrival));
        for start in (0..bytes).step_by(PACKET_BYTES) {
            let end = bytes.min(start + PACKET_BYTES);
            self.clock += time_for(end - start, self.machine.socket_bytes_per_ms);
            let arrival = arrival.take_if(|_| end == bytes);
            let packet = Packet { to, lane, bytes: end - start, is_first: start == 0, arrival };
            self.node.borrow_mut().agenda.add(self.clock, Happening::Written(packet));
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

    fn copy(&mut self, _: At<Memory>, _: At<Memory>, bytes: usize) {
        self.work(bytes);
    }

    fn combine(&mut self, _: &(), _: [At<Memory>; 2], _: At<Memory>, bytes: usize) {
        self.work(2 * bytes);
    }

    fn fold(&mut self, _: &(), _: At<Memory>, _: usize, count: usize, _: At<Memory>, bytes: usize) {
        self.work(count * bytes);
    }

    /// Only uneven calls read, and the main job makes none.
    fn read(&mut self, _: At<Memory>, _: &mut [u8]) {
        unreachable!("memory without contents cannot hold counts")
    }

    fn write(&mut self, _: At<Memory>, _: &[u8]) {}

    /// Its time is part of the sockets' rate.
    fn checksum(&mut self, _: At<Memory>, _: usize) -> u32 {
        0
    }

    fn reserve_room(&mut self, bytes: usize, _: usize) -> u64 {
        self.node.borrow_mut().add_lines(bytes.div_ceil(SHARED_BYTES) * self.lines_per_space) as u64
    }

    fn enter_room(&mut self, key: u64, _: usize, _: usize) -> std::io::Result<Memory> {
        Ok(key as Memory)
    }

    fn signal(&mut self, at: At<Memory>, counter: Counter) {
        self.clock += TOUCH_COST;
        self.node.borrow_mut().signal(self.line(at), counter, self.visible_at());
    }

    fn observe(&mut self, at: At<Memory>) -> Counter {
        self.clock += TOUCH_COST;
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

    fn send(&mut self, to: Process, lane: Lane, header: &Header, _: At<Memory>) {
        let frame = Event::Frame { from: self.me, header: *header, payload: Default::default(), lane };
        self.post(to, lane, HEADER_BYTES + header.length(), frame);
    }

    fn send_datagram(&mut self, to: Process, bytes: &[u8]) {
        self.post(to, Lane::Small, bytes.len(), Event::Datagram(self.me, bytes.to_vec()));
    }

    fn knock(&mut self, _: Process) {}

    fn forget(&mut self, _: Process) {}

    fn gather(&mut self, _: Sources) {
        self.clock += PASS_COST;
        self.observed.clear();
    }

    fn next_event(&mut self) -> Option<Arrival> {
        let arrival = *self.node.borrow_mut().cores[self.local].inbox.pop_front()?;
        match &arrival {
            Event::Frame { from, .. } | Event::Datagram(from, _) if self.is_local(*from) => self.work(0),
            Event::Frame { header, lane, .. } => {
                self.handle_message();
                self.clock += time_for(header.length(), self.machine.socket_bytes_per_ms);
                self.node.borrow_mut().bulk_bytes += if *lane == Lane::Bulk { header.length() } else { 0 };
            }
            _ => self.handle_message(),
        }
        Some(arrival)
    }

    fn has_backlog(&self) -> bool {
        false
    }
}
