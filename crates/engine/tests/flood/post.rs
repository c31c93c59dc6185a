//! A fabric that carries frames and nothing else, so that 32,768 engines fit in one test.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use shoal_engine::JobConfig;
use shoal_plan::{Lane, Machine, RankMap};
use shoal_wire::{
    At, Control, Counter, Event, ExposedBuffer, Header, LinkHealth, Memory as _, Process, SharedMemory,
    Sources, Transport,
};

pub type Memory = Rc<RefCell<Vec<u8>>>;

pub fn memory(bytes: Vec<u8>) -> Memory {
    Rc::new(RefCell::new(bytes))
}

/// One process's end. The test carries frames from one's `sent` to another's `arrived`.
#[derive(Default)]
pub struct Post {
    pub me: Process,
    pub sent: VecDeque<(Process, Event<Memory>)>,
    /// The processes for which `sent` has a frame.
    pub queued_for: BTreeSet<Process>,
    pub arrived: Option<Event<Memory>>,
    /// The last counter that it raised, what every counter shows, and how often one has been read.
    pub raised: Counter,
    pub shown: Counter,
    pub readings: usize,
}

pub fn config(me: Process, nodes: RankMap) -> JobConfig {
    JobConfig {
        me,
        nodes,
        node_names: Default::default(),
        spares: 0,
        vacancies: 0,
        machine: Machine::default(),
        algorithm: None,
        timeouts: true,
        deadline: Duration::MAX,
        message_deadline: None,
        other_programs: Vec::new(),
        describe_operator: |_| String::new(),
    }
}

fn bytes_at(At(memory, offset): At<Memory>, bytes: usize) -> Vec<u8> {
    memory.borrow()[offset..][..bytes].to_vec()
}

impl shoal_wire::Memory for Post {
    type Region = Memory;
    type Operator = ();

    fn allocate(&mut self, bytes: usize) -> Memory {
        memory(vec![0; bytes])
    }

    fn read(&mut self, from: At<Memory>, to: &mut [u8]) {
        to.copy_from_slice(&bytes_at(from, to.len()));
    }

    fn write(&mut self, At(memory, offset): At<Memory>, from: &[u8]) {
        memory.borrow_mut()[offset..][..from.len()].copy_from_slice(from);
    }

    fn copy(&mut self, from: At<Memory>, to: At<Memory>, bytes: usize) {
        self.write(to, &bytes_at(from, bytes));
    }

    fn checksum(&mut self, from: At<Memory>, bytes: usize) -> u32 {
        shoal_wire::checksum(&bytes_at(from, bytes))
    }

    fn combine(&mut self, _: &(), _: [At<Memory>; 2], _: At<Memory>, _: usize) {}

    fn fold(&mut self, _: &(), _: At<Memory>, _: usize, _: usize, _: At<Memory>, _: usize) {}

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

impl SharedMemory for Post {
    fn reserve_segment(&mut self, _: usize, _: usize) -> u64 {
        0
    }

    fn attach_segment(&mut self, _: u64, _: usize, _: usize) -> std::io::Result<Memory> {
        Ok(self.allocate(0))
    }

    fn expose(&mut self, _: At<Memory>) -> Option<ExposedBuffer> {
        None
    }

    fn fetch(&mut self, _: Process, _: ExposedBuffer, _: usize, _: At<Memory>, _: usize) -> bool {
        false
    }

    fn observe(&mut self, _: At<Memory>) -> Counter {
        self.readings += 1;
        self.shown
    }

    fn signal(&mut self, _: At<Memory>, counter: Counter) {
        self.raised = counter;
    }

    fn withdraw_exposed(&mut self) {}

    shoal_wire::plain_answers!(
        map_segment,
        lease_staging,
        end_lease,
        is_leased,
        signal_strand,
        book_link,
        count_leading,
        is_waiting
    );
}

impl Transport<Memory> for Post {
    fn frame_bytes(&self, _: Process) -> usize {
        shoal_plan::limits::MESSAGE_BYTES
    }

    fn is_congested(&mut self, to: Process, _: Lane) -> bool {
        self.queued_for.contains(&to)
    }

    fn send(&mut self, to: Process, lane: Lane, header: &Header, payload: At<Memory>) {
        let payload = (memory(bytes_at(payload, header.length())), 0);
        self.sent.push_back((to, Event::Frame { from: self.me, header: *header, payload, lane }));
        self.queued_for.insert(to);
    }

    fn next_event(&mut self) -> Option<Event<Memory>> {
        self.arrived.take()
    }

    fn has_backlog(&self) -> bool {
        !self.sent.is_empty()
    }

    fn forget(&mut self, _: Process) {}

    fn gather(&mut self, _: Sources) {}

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

impl LinkHealth for Post {
    shoal_wire::plain_answers!(is_stuck, check_reach, test_links, longest_stall);
}

impl Control for Post {
    fn now(&self) -> Duration {
        Duration::ZERO
    }

    fn publish_report(&mut self, _: &[u8]) {}

    shoal_wire::plain_answers!(introduce, has_other_callers);
}
