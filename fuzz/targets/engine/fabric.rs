//! A fabric whose wire is a list that the fuzzer may edit. Checksums always match, so damage reaches the engine.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use shoal_plan::Lane;
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_wire::{
    At, Control, Counter, Event, ExposedBuffer, Header, LinkHealth, Process, SharedMemory, Sources, Transport,
};

/// Only a size, since no decision depends on data. Every access is checked against it.
#[derive(Clone, Copy)]
pub struct Memory {
    pub bytes: usize,
    room: Option<u64>,
}

impl Memory {
    pub fn private(bytes: usize) -> Self {
        Self { bytes, room: None }
    }
}

#[track_caller]
fn touch(At(memory, offset): At<Memory>, bytes: usize) {
    assert!(bytes == 0 || offset + bytes <= memory.bytes, "{bytes} bytes at {offset} of {}", memory.bytes);
}

pub enum Content {
    Frame(Lane, Header),
    /// From the agent of one process's node to that of the other's.
    Control(Vec<u8>),
}

pub struct Packet {
    pub from: Process,
    pub to: Process,
    pub content: Content,
}

#[derive(Default)]
pub struct World {
    pub now: Duration,
    pub wire: VecDeque<Packet>,
    reserved_segments: u64,
    counters: HashMap<(Option<u64>, usize), Counter>,
}

pub struct Port {
    pub me: Process,
    pub world: Rc<RefCell<World>>,
    pub events: VecDeque<Event<Memory>>,
    /// Until the agent has read it.
    pub report: Option<Vec<u8>>,
}

impl Port {
    pub fn accept(&mut self, Packet { from, content, .. }: Packet) {
        match content {
            Content::Frame(_, header) if header.length() > MESSAGE_BYTES => {}
            Content::Frame(lane, header) => {
                let payload = (Memory::private(header.length()), 0);
                self.events.push_back(Event::Frame { from, lane, header, payload });
            }
            Content::Control(_) => unreachable!("that is for an agent"),
        }
    }

    fn emit(&mut self, to: Process, content: Content) {
        self.world.borrow_mut().wire.push_back(Packet { from: self.me, to, content });
    }
}

impl shoal_wire::Memory for Port {
    type Region = Memory;
    type Operator = ();

    fn allocate(&mut self, bytes: usize) -> Memory {
        assert!(bytes <= 1 << 30, "an allocation of {bytes} bytes");
        Memory::private(bytes)
    }

    fn read(&mut self, from: At<Memory>, to: &mut [u8]) {
        touch(from, to.len());
    }

    fn write(&mut self, to: At<Memory>, from: &[u8]) {
        touch(to, from.len());
    }

    fn copy(&mut self, from: At<Memory>, to: At<Memory>, bytes: usize) {
        touch(from, bytes);
        touch(to, bytes);
    }

    fn combine(&mut self, _: &(), operands: [At<Memory>; 2], to: At<Memory>, bytes: usize) {
        operands.into_iter().for_each(|operand| self.copy(operand, to, bytes));
    }

    fn fold(&mut self, _: &(), first: At<Memory>, stride: usize, count: usize, to: At<Memory>, bytes: usize) {
        self.copy(At(first.0, first.1 + stride * (count - 1)), to, bytes);
    }

    fn checksum(&mut self, from: At<Memory>, bytes: usize) -> u32 {
        touch(from, bytes);
        0
    }

    shoal_wire::plain_answers!(
        tidy,
        compression,
        copy_uncached,
        store_fence,
        is_fragmented,
        has_sparse_runs,
        extend_checksum,
        copy_and_checksum,
        is_scattered,
        is_empty,
        copy_back
    );
}

impl SharedMemory for Port {
    fn reserve_segment(&mut self, _: usize, _: usize) -> u64 {
        let mut world = self.world.borrow_mut();
        world.reserved_segments += 1;
        world.reserved_segments
    }

    fn attach_segment(&mut self, key: u64, bytes: usize, _: usize) -> io::Result<Memory> {
        Ok(Memory { bytes, room: Some(key) })
    }

    fn signal(&mut self, At(memory, offset): At<Memory>, counter: Counter) {
        self.world.borrow_mut().counters.insert((memory.room, offset), counter);
    }

    fn observe(&mut self, At(memory, offset): At<Memory>) -> Counter {
        self.world.borrow().counters.get(&(memory.room, offset)).copied().unwrap_or_default()
    }

    fn expose(&mut self, _: At<Memory>) -> Option<ExposedBuffer> {
        Some([0; 2])
    }

    fn withdraw_exposed(&mut self) {}

    /// Fails for some lengths, so that both outcomes are tried.
    fn fetch(&mut self, _: Process, _: ExposedBuffer, _: usize, to: At<Memory>, bytes: usize) -> bool {
        touch(to, bytes);
        bytes.is_multiple_of(2)
    }

    shoal_wire::plain_answers!(
        map_segment,
        lease_staging,
        signal_strand,
        end_lease,
        is_leased,
        book_link,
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

    fn send(&mut self, to: Process, lane: Lane, header: &Header, payload: At<Memory>) {
        touch(payload, header.length());
        self.emit(to, Content::Frame(lane, *header));
    }

    fn forget(&mut self, _: Process) {}

    fn gather(&mut self, _: Sources) {}

    fn next_event(&mut self) -> Option<Event<Memory>> {
        self.events.pop_front()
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
        limit_bulk,
        cut_burst_short,
        note_received,
    );
}

impl LinkHealth for Port {
    shoal_wire::plain_answers!(is_stuck, check_reach, test_links, longest_stall);
}

impl Control for Port {
    fn now(&self) -> Duration {
        self.world.borrow().now
    }

    fn publish_report(&mut self, bytes: &[u8]) {
        self.report = Some(bytes.to_vec());
    }

    shoal_wire::plain_answers!(introduce, has_other_callers);
}
