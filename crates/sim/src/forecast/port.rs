//! The forecast's fabric. Memory holds counters and nothing else, and work only moves a clock.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use shoal_plan::Lane;
use shoal_plan::limits::{COUNTER_STRIDE_BYTES, MESSAGE_BYTES, SHARED_BYTES, exposed_buffer_offset};
use shoal_wire::{
    At, Control, Counter, Event, ExposedBuffer, HEADER_BYTES, Header, LinkHealth, Process, SharedMemory,
    Sources, Transport,
};

use super::hardware::{
    COLD_CHECKSUM, COPY, JITTER_PERCENT, Noise, PASS, POLL, READ, SIGNAL, TOUCH, WARM_CHECKSUM, WRITE,
};
use super::link::Packet;
use super::node::{Happening, Node};

/// The most that the real fabric reads from a lane in one pass.
const TURN_BYTES: usize = 256 << 10;

/// A room, as the number of its first counter. Of other memory there is nothing to know.
pub type Memory = usize;

pub type Arrival = Event<Memory>;

/// One rank's access to its node. The rank's process has the same number.
pub struct Port {
    me: Process,
    local: usize,
    node: Rc<RefCell<Node>>,
    rng: Rng,
    /// The core's, while it has its turn.
    clock: Duration,
    /// The counters in each part of a room.
    lines_per_space: usize,
    /// The counters that the latest pass looked at, and when.
    observed: Vec<(usize, Duration)>,
    /// What that pass has read from sockets.
    read_bytes: usize,
    /// How much it may read before it leaves the bulk lane alone.
    bulk_limit_bytes: usize,
    next_interruption: Duration,
}

impl Port {
    pub fn new(me: Process, local: usize, node: Rc<RefCell<Node>>) -> Self {
        let (rng, locals) = (Rng::with_seed(me as u64), node.borrow().cores.len());
        let lines_per_space = exposed_buffer_offset(locals, locals) / COUNTER_STRIDE_BYTES;
        Self {
            me,
            local,
            node,
            rng,
            clock: Duration::ZERO,
            lines_per_space,
            observed: Vec::new(),
            read_bytes: 0,
            bulk_limit_bytes: TURN_BYTES,
            next_interruption: Duration::ZERO,
        }
    }

    pub fn begin_turn(&mut self) {
        self.clock = self.node.borrow().cores[self.local].clock;
        self.suffer_noise();
    }

    /// The program computes for about `time`.
    pub fn compute(&mut self, time: Duration, spread_percent: u32) {
        self.clock += time * self.rng.u32(1000 - 10 * spread_percent..=1000 + 10 * spread_percent) / 1000;
        while let Some(interruption) = self.take_interruption() {
            self.clock += interruption.end - interruption.start;
        }
    }

    /// A rank that was idle loses only what is left of an interruption.
    fn suffer_noise(&mut self) {
        while let Some(interruption) = self.take_interruption() {
            self.clock = self.clock.max(interruption.end);
        }
    }

    /// The next interruption, if it has begun by now.
    fn take_interruption(&mut self) -> Option<Range<Duration>> {
        let (Noise { per_second, length }, start) =
            (self.node.borrow().hardware.noise, self.next_interruption);
        if per_second == 0 || start > self.clock {
            return None;
        }
        self.next_interruption += Duration::from_secs_f64((1.0 - self.rng.f64()).ln().abs()) / per_second;
        // The first only draws the time of the second.
        Some(start..if start.is_zero() { start } else { start + length.mul_f64(2.0 * self.rng.f64()) })
    }

    /// The rank goes on at once.
    pub fn end_turn(&mut self) {
        let node = &mut *self.node.borrow_mut();
        node.cores[self.local].clock = self.clock;
        node.wake(self.local, self.clock);
    }

    /// The rank has got no further. It waits for a frame, for the counters that held it up, or until `timeout`.
    pub fn end_turn_stuck(&mut self, timeout: Option<Duration>) {
        let node = &mut *self.node.borrow_mut();
        node.cores[self.local].clock = self.clock;
        let [small, bulk] = &node.cores[self.local].inbox;
        if !small.is_empty() || !bulk.is_empty() && self.bulk_limit_bytes > 0 {
            return node.wake(self.local, self.clock);
        }
        self.observed.iter().for_each(|&(line, seen_at)| node.watch(self.local, line, seen_at));
        if let Some(timeout) = timeout {
            node.wake(self.local, timeout);
        }
    }

    fn work(&mut self, bytes: usize) {
        self.clock += COPY.of(bytes);
    }

    fn line(&self, At(room, offset): At<Memory>) -> usize {
        room + offset / SHARED_BYTES * self.lines_per_space + offset % SHARED_BYTES / COUNTER_STRIDE_BYTES
    }

    fn is_local(&self, other: Process) -> bool {
        let layout = &self.node.borrow().layout;
        layout.node_of(other) == layout.node_of(self.me)
    }

    fn work_on_socket(&mut self, time: Duration) {
        self.clock += time * self.rng.u32(100 - JITTER_PERCENT..=100 + JITTER_PERCENT) / 100;
    }

    /// Each packet can leave as soon as it is written, but the rank does nothing else until all are.
    fn post(&mut self, to: Process, lane: Lane, bytes: usize, arrival: Arrival) {
        let (from, mut arrival) = (self.me, Some(arrival));
        if self.is_local(to) {
            self.work(bytes);
            let packet = Box::new(Packet { from, to, lane, bytes, is_first: true, arrival });
            return self.node.borrow_mut().agenda.add(self.clock + SIGNAL, Happening::Arrived(packet));
        }
        self.work_on_socket(COLD_CHECKSUM.of(bytes));
        let packet_bytes = self.node.borrow().hardware.packet_bytes();
        for start in (0..bytes).step_by(packet_bytes) {
            let end = bytes.min(start + packet_bytes);
            self.work_on_socket(WRITE.of(end - start));
            let arrival = arrival.take_if(|_| end == bytes);
            let packet = Packet { from, to, lane, bytes: end - start, is_first: start == 0, arrival };
            self.node.borrow_mut().agenda.add(self.clock, Happening::Written(Box::new(packet)));
        }
    }

    /// The small lane comes first.
    fn next_packet(&mut self) -> Option<Box<Packet>> {
        let [small, bulk] = &mut self.node.borrow_mut().cores[self.local].inbox;
        small.pop_front().or_else(|| (self.read_bytes < self.bulk_limit_bytes).then(|| bulk.pop_front())?)
    }

    fn read_socket(&mut self, packet: &Packet) {
        self.work_on_socket(READ.of(packet.bytes) + if self.read_bytes == 0 { POLL } else { Duration::ZERO });
        self.read_bytes += packet.bytes;
        if let Some(Event::Frame { header, lane, .. }) = &packet.arrival {
            self.clock += WARM_CHECKSUM.of(header.length());
            self.node.borrow_mut().bulk_bytes += if *lane == Lane::Bulk { header.length() } else { 0 };
        }
    }
}

impl shoal_wire::Memory for Port {
    type Region = Memory;
    type Operator = ();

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

    /// It is paid for with the socket's work.
    fn checksum(&mut self, _: At<Memory>, _: usize) -> u32 {
        0
    }

    fn extend_checksum(&mut self, _: u32, _: At<Memory>, _: usize) -> u32 {
        0
    }

    shoal_wire::plain_answers!(
        tidy,
        compression,
        copy_uncached,
        store_fence,
        is_fragmented,
        has_sparse_runs,
        copy_and_checksum,
        is_scattered,
        is_empty,
        copy_back
    );
}

impl SharedMemory for Port {
    fn reserve_segment(&mut self, bytes: usize, _: usize) -> u64 {
        self.node.borrow_mut().add_lines(bytes.div_ceil(SHARED_BYTES) * self.lines_per_space) as u64
    }

    fn attach_segment(&mut self, key: u64, _: usize, _: usize) -> std::io::Result<Memory> {
        Ok(key as Memory)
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

    fn book_link(&mut self, time: Duration, most: Duration) -> Duration {
        self.node.borrow_mut().link_book.book(self.clock, time, most)
    }

    /// Ranks may not read each other's memory here, so every byte takes the slower way.
    fn expose(&mut self, _: At<Memory>) -> Option<ExposedBuffer> {
        None
    }

    fn withdraw_exposed(&mut self) {}

    fn fetch(&mut self, _: Process, _: ExposedBuffer, _: usize, _: At<Memory>, _: usize) -> bool {
        false
    }

    shoal_wire::plain_answers!(
        map_segment,
        lease_staging,
        end_lease,
        is_leased,
        signal_strand,
        count_leading,
        is_waiting
    );
}

impl Transport<Memory> for Port {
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

    fn forget(&mut self, _: Process) {}

    fn gather(&mut self, _: Sources) {
        self.clock += PASS;
        (self.read_bytes, self.bulk_limit_bytes) = (0, TURN_BYTES);
        self.observed.clear();
    }

    fn limit_bulk(&mut self, bytes: usize) {
        self.bulk_limit_bytes = bytes;
    }

    fn next_event(&mut self) -> Option<Arrival> {
        loop {
            let packet = self.next_packet()?;
            if self.is_local(packet.from) {
                self.work(0)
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

    shoal_wire::plain_answers!(
        send_in_place,
        takes_zero_copy,
        release,
        post,
        cancel,
        cut_pass_short,
        cut_burst_short,
        note_received,
    );
}

impl LinkHealth for Port {
    shoal_wire::plain_answers!(is_stuck, check_reach, test_links, longest_stall);
}

impl Control for Port {
    fn now(&self) -> Duration {
        self.clock
    }

    /// Nothing fails in a forecast, so it has no agents.
    fn publish_report(&mut self, _: &[u8]) {}

    shoal_wire::plain_answers!(introduce, has_other_callers);
}
