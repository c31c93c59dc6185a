//! The simulated fabric: one [`World`], and for each process a [`Port`] into it.
//!
//! It holds the engine to the letter of [`Fabric`](shoal_wire::Fabric)'s contract, and panics where production would quietly
//! misbehave: on overlapping copies, oversized frames, and memory that is used after its time.
//!
//! Frames between nodes go through the production channels. Only what is below those is simulated:
//!
//! ```text
//! Port -> Channels -> link -> sockets -> tcp, network
//!      -> rings
//! ```

mod agenda;
mod agents;
mod channels;
mod datagrams;
mod hardware;
mod link;
mod memory;
mod network;
mod rings;
mod sockets;
mod staging;
mod tcp;
#[cfg(test)]
mod tests;
mod wiretap;
mod world;

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

pub(crate) use agenda::Agenda;
pub use agents::{BUDGET_SECONDS, PacketCounts};
use channels::Channels;
pub(crate) use hardware::pick;
pub use hardware::{Habits, Hardware, Texture, Weather};
pub use memory::Memory;
use memory::{Owner, RUBBISH};
pub use network::Packets;
use network::Route;
use rings::Frame;
use shoal_os::{Compressor, Region};
use shoal_plan::Lane;
use shoal_plan::limits::{COUNTER_BYTES, COUNTER_STRIDE_BYTES, MESSAGE_BYTES};
use shoal_transport::channel::{self, Arrival};
use shoal_transport::link::Span;
use shoal_wire::{
    At, BrokenLink, Compressed, Control, Counter, Event, ExposedBuffer, Header, LinkHealth, Process,
    SharedMemory, Sources, Staging, StagingClaim, Transfer, Transport,
};
pub use world::{Damage, OUTAGE_DEADLINE};
use world::{Happening, SharedSegment};
pub(crate) use world::{Host, SERVICE_REACTION, World};

use crate::reference::Operator;

/// The most frames that one `gather` takes from the rings.
const GATHERED_FRAMES: usize = 16;

/// The time until which a node's link is booked.
#[derive(Default)]
pub struct LinkBook(Duration);

impl LinkBook {
    /// See [`SharedMemory::book_link`].
    pub(crate) fn book(&mut self, now: Duration, time: Duration, most: Duration) -> Duration {
        let ahead = (self.0.saturating_sub(now) + time).min(most);
        if !time.is_zero() {
            self.0 = now + ahead;
        }
        ahead
    }
}

/// One process's access to the simulated world.
pub struct Port {
    me: Process,
    world: Rc<RefCell<World>>,
    channels: Channels,
    habits: Habits,
    gathered: VecDeque<Event<Memory>>,
    /// Whether the rest of those are left for the next pass.
    is_cut_short: bool,
    /// Whether a nonblocking send is being started, whose frames may be held.
    pub(crate) may_hold: bool,
    /// The payload of the latest frame, which is good only until the next.
    on_show: Option<Memory>,
    /// The payloads that the engine has promised to leave as they are, with their offsets and headers.
    unreleased: BTreeMap<[u64; 2], (Memory, usize, Header)>,
    /// The buffer and offset of each posted receive, and the real memory that the channels fill in its place.
    posted: BTreeMap<[u64; 2], (Memory, usize, Region)>,
    /// The uncached copies since the last fence.
    unfenced_copies: usize,
    /// How many uncached copies have been fenced.
    pub fenced_copies: usize,
    /// How many fences that took.
    pub store_fences: usize,
    /// By how much compression has shortened this process's frames.
    pub saved_bytes: usize,
    compressor: Compressor,
}

impl Port {
    pub(crate) fn new(me: Process, world: Rc<RefCell<World>>) -> Self {
        let habits = world.borrow().hardware.habits;
        Self {
            me,
            habits,
            is_cut_short: false,
            may_hold: false,
            channels: channels::open(me, &world),
            world,
            gathered: VecDeque::new(),
            on_show: None,
            unreleased: BTreeMap::new(),
            posted: BTreeMap::new(),
            unfenced_copies: 0,
            fenced_copies: 0,
            store_fences: 0,
            saved_bytes: 0,
            compressor: Compressor::default(),
        }
    }

    fn raise(&mut self, at: At<Memory>, Counter { value, signature: [a, b] }: Counter) {
        self.assert_fenced();
        assert!(value >= self.observe(at).value, "a counter went back");
        at.0.write(at.1, [value, a, b].map(u64::to_le_bytes).as_flattened());
    }

    /// For the moments at which another thread or process may go on to read what this one has copied.
    pub(crate) fn assert_fenced(&self) {
        assert_eq!(self.unfenced_copies, 0, "uncached copies are published without a fence");
    }

    /// Whether a frame's payload is still held in place in `memory`, to be sent again if need be.
    pub(crate) fn holds_payload_in(&self, memory: &Memory) -> bool {
        self.unreleased.values().any(|(held, ..)| held.is(memory))
    }

    /// Sends the frames that are held, as any call does that starts no send or receive.
    pub(crate) fn send_held(&mut self) {
        self.channels.send_held();
    }

    /// Whether there is work that no socket or alarm will announce.
    pub(crate) fn has_work_due(&self) -> bool {
        self.channels.next_due().is_some() || self.is_cut_short && !self.gathered.is_empty()
    }

    /// How soon a process that waits must have a turn, since a real one would be polling.
    pub(crate) fn begin_sleep(&mut self) -> Option<Duration> {
        self.channels.begin_sleep()
    }

    /// One pass of a process that is ending in order. True once its peers' kernels have taken all that they will.
    pub(crate) fn wind_down(&mut self) -> bool {
        self.channels.gather();
        while self.channels.next_arrival().is_some() {}
        let is_over = self.channels.wind_down(true);
        if is_over {
            self.channels.close();
        }
        is_over
    }

    fn node(&self) -> RefMut<'_, world::Node> {
        RefMut::map(self.world.borrow_mut(), |world| &mut world.nodes[world.hosts[self.me].node])
    }

    fn texture(&self, memory: &Memory) -> Texture {
        let textures = self.habits.textures;
        if matches!(memory.1, Owner::Program) { textures[self.me % textures.len()] } else { Texture::Dense }
    }

    fn is_local(&self, peer: Process) -> bool {
        self.world.borrow().is_local(self.me, peer)
    }

    /// Checks a frame, and sends it if it stays in the node. If not, returns its payload in real memory, for a channel.
    fn stage(&mut self, to: Process, lane: Lane, header: &Header, payload: At<Memory>) -> Option<Region> {
        self.assert_fenced();
        assert_ne!(to, self.me, "frames go to other processes");
        let most = if self.is_local(to) { self.frame_bytes(to) } else { MESSAGE_BYTES };
        assert!(header.length() <= most, "a frame of {} bytes is too large", header.length());
        self.handle(to, header.length());
        let (payload, mut world) = (payload.0.read(payload.1, header.length()), self.world.borrow_mut());
        let is_sealed = || {
            payload.is_empty()
                || header.is_zero_copy()
                || header.payload_checksum == shoal_wire::checksum(&payload)
        };
        assert!(world.is_local(self.me, to) || is_sealed(), "a frame leaves its node with a wrong checksum");
        world.trace(self.me, format_args!("sends to {to} on {lane:?} {header:x?}"));
        let route = Route { from: self.me, to, lane };
        if world.is_local(self.me, to) {
            world.send_in_node(route, Frame { header: *header, payload });
            return None;
        }
        world.note_frame(route, header);
        let region = Region::zeroed(payload.len());
        region.write(0, &payload);
        Some(region)
    }

    /// Returns whether the source was still held.
    fn let_go_of_source(&mut self, transfer: Transfer) -> bool {
        let Some((memory, offset, header)) = self.unreleased.remove(&transfer.id) else { return false };
        assert_unchanged(&memory, offset, &header);
        true
    }

    /// Changes the buffer of a pending send, as only a wrong program does. A guarded payload must then keep its new contents
    /// until its release, and any other is still held to its old ones.
    pub fn spoil(&mut self, At(memory, offset): At<Memory>, bytes: &[u8]) {
        let is_spoiled = |it: &&mut (Memory, usize, Header)| it.0.is(memory) && it.2.is_guarded();
        let mut spoiled = Vec::from_iter(self.unreleased.values_mut().filter(is_spoiled));
        for (_, start, header) in &spoiled {
            assert_unchanged(memory, *start, header);
        }
        memory.write(offset, bytes);
        for (_, start, header) in &mut spoiled {
            *header = header.summed_afresh(&memory.read(*start, header.length()));
        }
    }

    fn next_from_network(&mut self) -> Option<Event<Memory>> {
        Some(match self.channels.next_arrival()? {
            Arrival::Received(transfer, header) => {
                let (memory, offset, region) =
                    self.posted.remove(&transfer.id).expect("the receive is still posted");
                self.handle(transfer.peer, header.length());
                memory.write(offset, &region.to_vec(0, header.length()));
                Event::Received(transfer, header)
            }
            Arrival::Sent(transfer) => {
                self.let_go_of_source(transfer);
                Event::Sent(transfer)
            }
            Arrival::Frame(channel::Route { peer, lane }, record) => {
                let header = record.prefix.header;
                self.handle(peer, header.length());
                let payload = record.buffer.to_vec(record.offset, header.length());
                Event::Frame {
                    from: peer,
                    lane,
                    header,
                    payload: (Memory::from(payload).owned_by(Owner::Library), 0),
                }
            }
            Arrival::Broken { peer, comms, is_damaged } => Event::Broken { peer, comms, is_damaged },
        })
    }

    /// Spends the time that it takes to pass over some memory.
    fn work(&self, bytes: usize) {
        let world = &mut *self.world.borrow_mut();
        world.spend(self.me, Duration::from_secs_f64(bytes as f64 / world.hardware.copy_bytes_per_second));
    }

    /// Spends the time that it takes to send or receive a frame.
    fn handle(&self, peer: Process, bytes: usize) {
        self.work(shoal_wire::HEADER_BYTES + bytes);
        let world = &mut *self.world.borrow_mut();
        if !world.is_local(self.me, peer) {
            world.spend(self.me, world.hardware.message_cost);
        }
    }

    fn take_frames(&mut self) {
        for _ in 0..GATHERED_FRAMES {
            let Some((route, frame)) = self.world.borrow_mut().hosts[self.me].inbox.pop_front() else {
                return;
            };
            self.take_frame(route, frame);
        }
    }

    fn take_frame(&mut self, route: Route, frame: Frame) {
        self.handle(route.from, frame.payload.len());
        self.world.borrow_mut().consume(route, &frame);
        let (Route { from, lane, .. }, Frame { header, payload, .. }) = (route, frame);
        self.gathered.push_back(Event::Frame {
            from,
            lane,
            header,
            payload: (Memory::from(payload).owned_by(Owner::Library), 0),
        });
    }

    fn report(&mut self, bytes: &[u8], wakes_agent: bool) {
        self.work(bytes.len().max(64));
        let (now, mut world) = (self.now(), self.world.borrow_mut());
        world.trace(self.me, format_args!("publishes a report of {} bytes", bytes.len()));
        world.agenda.add(now, Happening::Report { process: self.me, bytes: bytes.to_vec(), wakes_agent });
    }

    /// A new view goes before all frames, but for those that neighbours left in their rings before they ended.
    fn take_view(&mut self) {
        let mut world = self.world.borrow_mut();
        if !std::mem::take(&mut world.hosts[self.me].has_new_view) {
            return;
        }
        let view = world.agencies[world.hosts[self.me].node].view.clone();
        let frames = std::mem::take(&mut world.hosts[self.me].inbox).into_iter();
        let (last_words, others) = frames.partition(|(route, _)| world.hosts[route.from].ended_at.is_some());
        world.hosts[self.me].inbox = others;
        drop(world);
        for (route, frame) in last_words {
            self.take_frame(route, frame);
        }
        self.gathered.push_back(Event::View(view));
    }
}

fn assert_unchanged(memory: &Memory, offset: usize, header: &Header) {
    let checksum = shoal_wire::checksum(&memory.read(offset, header.length()));
    assert_eq!(checksum, header.payload_checksum, "a payload has changed before its release");
}

/// A range in real memory, for the production code that takes no other.
fn real_copy(At(memory, offset): At<Memory>, bytes: usize) -> Region {
    let region = Region::zeroed(bytes);
    region.write(0, &memory.read(offset, bytes));
    region
}

impl shoal_wire::Memory for Port {
    type Region = Memory;
    type Operator = Operator;

    fn allocate(&mut self, bytes: usize) -> Memory {
        Memory::undefined(bytes).owned_by(Owner::Library)
    }

    fn copy(&mut self, from: At<Memory>, to: At<Memory>, bytes: usize) {
        assert!(!from.0.is(to.0) || from.1.abs_diff(to.1) >= bytes, "a copy overlaps itself");
        self.work(bytes);
        to.0.write(to.1, &from.0.read(from.1, bytes));
    }

    fn copy_uncached(&mut self, from: At<Memory>, to: At<Memory>, bytes: usize) {
        self.unfenced_copies += 1;
        self.copy(from, to, bytes);
    }

    fn store_fence(&mut self) {
        self.fenced_copies += std::mem::take(&mut self.unfenced_copies);
        self.store_fences += 1;
    }

    fn combine(&mut self, operator: &Operator, operands: [At<Memory>; 2], to: At<Memory>, bytes: usize) {
        self.work(2 * bytes);
        to.0.write(to.1, &operator.fold(&operands.map(|At(memory, offset)| memory.read(offset, bytes))));
    }

    fn fold(
        &mut self,
        operator: &Operator,
        first: At<Memory>,
        stride: usize,
        count: usize,
        to: At<Memory>,
        bytes: usize,
    ) {
        self.work(count * bytes);
        let rows: Vec<_> = (0..count).map(|row| first.0.read(first.1 + row * stride, bytes)).collect();
        to.0.write(to.1, &operator.fold(&rows));
    }

    fn read(&mut self, from: At<Memory>, to: &mut [u8]) {
        from.0.read_into(from.1, to);
    }

    fn write(&mut self, to: At<Memory>, from: &[u8]) {
        to.0.write(to.1, from);
    }

    fn checksum(&mut self, from: At<Memory>, bytes: usize) -> u32 {
        shoal_wire::checksum(&from.0.read(from.1, bytes))
    }

    fn compress(
        &mut self,
        from: At<Memory>,
        bytes: usize,
        to: &Memory,
        most_bytes: usize,
    ) -> Option<Compressed> {
        let room = self.habits.compresses.then(|| Region::zeroed(most_bytes))?;
        let (code_bytes, checksum) =
            self.compressor.compress((&real_copy(from, bytes), 0, bytes), &room, most_bytes)?;
        self.work(2 * bytes);
        self.saved_bytes += bytes - code_bytes;
        to.write(0, &room.to_vec(0, code_bytes));
        Some(Compressed { bytes: code_bytes, checksum })
    }

    fn expanded_bytes(&mut self, from: At<Memory>, bytes: usize) -> Option<usize> {
        Compressor::expanded_bytes((&real_copy(from, bytes), 0, bytes))
    }

    fn expand(&mut self, from: At<Memory>, bytes: usize, to: &Memory, expanded_bytes: usize) -> Option<u32> {
        let room = Region::zeroed(expanded_bytes);
        let checksum = self.compressor.expand((&real_copy(from, bytes), 0, bytes), &room, expanded_bytes);
        self.work(expanded_bytes);
        to.write(0, &room.to_vec(0, expanded_bytes));
        checksum
    }

    fn is_scattered(&self, memory: &Memory) -> bool {
        self.texture(memory) >= Texture::Scattered
    }

    fn is_fragmented(&self, memory: &Memory) -> bool {
        self.texture(memory) >= Texture::Fragmented
    }

    fn has_sparse_runs(&self, memory: &Memory) -> bool {
        self.texture(memory) == Texture::Sparse
    }

    fn is_empty(&self, memory: &Memory) -> bool {
        memory.size_bytes() == 0
    }

    fn copy_back(&mut self, copy: &Memory, buffer: &Memory, bytes: usize) {
        self.copy(At(copy, 0), At(buffer, 0), bytes.min(buffer.size_bytes()));
    }

    shoal_wire::plain_answers!(tidy, extend_checksum, copy_and_checksum);
}

impl SharedMemory for Port {
    fn reserve_segment(&mut self, bytes: usize, sharers: usize) -> u64 {
        let world = &mut *self.world.borrow_mut();
        let node = &mut world.nodes[world.hosts[self.me].node];
        node.segments_reserved += 1;
        let segment = SharedSegment { memory: Memory::sparse(bytes), shape: (bytes, sharers), entered: 0 };
        node.segments.insert(node.segments_reserved, segment);
        node.segments_reserved
    }

    fn attach_segment(&mut self, key: u64, bytes: usize, sharers: usize) -> std::io::Result<Memory> {
        let world = &mut *self.world.borrow_mut();
        let segments = &mut world.nodes[world.hosts[self.me].node].segments;
        let segment = segments.get_mut(&key).expect("the room exists, and has space for another occupant");
        assert_eq!(segment.shape, (bytes, sharers), "a room is entered as it was reserved");
        segment.entered += 1;
        let memory = segment.memory.clone();
        if segment.entered == sharers {
            segments.remove(&key);
        }
        Ok(memory)
    }

    fn lease_staging(
        &mut self,
        _: At<Memory>,
        claim: StagingClaim,
    ) -> std::io::Result<Option<Staging<Memory>>> {
        Ok(self.habits.leases_staging.then(|| self.node().leases.lease(claim)))
    }

    fn end_lease(&mut self, staging: Staging<Memory>) {
        drop(staging);
        self.world.borrow_mut().signal(self.me, |_| true);
    }

    fn is_leased(&self, claim: StagingClaim) -> bool {
        self.node().leases.is_leased(claim)
    }

    fn book_link(&mut self, time: Duration, most: Duration) -> Duration {
        let now = self.now();
        if self.habits.books_link { self.node().link_book.book(now, time, most) } else { Duration::ZERO }
    }

    fn count_leading(
        &mut self,
        At(memory, start): At<Memory>,
        count: usize,
        _: bool,
        wanted: impl Fn(Counter) -> bool,
    ) -> usize {
        let row = (0..if self.habits.counts_leading { count } else { 0 })
            .map(|index| start + index * COUNTER_STRIDE_BYTES);
        row.take_while(|&offset| wanted(self.observe(At(memory, offset)))).count()
    }

    fn signal(&mut self, at: At<Memory>, counter: Counter) {
        self.raise(at, counter);
        self.world.borrow_mut().signal(self.me, |_| true);
    }

    fn signal_strand(&mut self, at: At<Memory>, counter: Counter, strand: usize) {
        self.raise(at, counter);
        self.world.borrow_mut().signal(self.me, |thresholds| thresholds.admit(strand, counter));
    }

    fn observe(&mut self, at: At<Memory>) -> Counter {
        let mut words = [[0; 8]; COUNTER_BYTES / 8];
        at.0.read_into(at.1, words.as_flattened_mut());
        let [value, a, b] = words.map(u64::from_le_bytes);
        Counter { value, signature: [a, b] }
    }

    fn expose(&mut self, At(memory, offset): At<Memory>) -> Option<ExposedBuffer> {
        let world = &mut *self.world.borrow_mut();
        let host = &mut world.hosts[self.me];
        world.hardware.single_copy.then(|| {
            host.single_copy.push((memory.clone(), offset));
            [host.recalls, host.single_copy.len() as u64 - 1]
        })
    }

    fn withdraw_exposed(&mut self) {
        let host = &mut self.world.borrow_mut().hosts[self.me];
        host.recalls += 1;
        host.single_copy.clear();
    }

    /// Only a hint, so it may be anything. It changes between the reads of one message.
    fn is_waiting(&mut self, _: Process) -> bool {
        self.now().subsec_micros().is_multiple_of(3)
    }

    fn fetch(
        &mut self,
        exposer: Process,
        [recalls, exposed_buffer]: ExposedBuffer,
        offset: usize,
        to: At<Memory>,
        bytes: usize,
    ) -> bool {
        self.work(bytes);
        let world = self.world.borrow();
        assert!(world.is_local(self.me, exposer), "loans do not leave the node");
        let host = &world.hosts[exposer];
        let stands = host.recalls == recalls && host.ended_at.is_none() && !world.hardware.refuses_reads;
        let read = |(memory, start): &(Memory, usize)| memory.read(start + offset, bytes);
        let source = if stands { read(&host.single_copy[exposed_buffer as usize]) } else { vec![!0; bytes] };
        to.0.write(to.1, &source);
        stands
    }

    shoal_wire::plain_answers!(map_segment);
}

impl Transport<Memory> for Port {
    fn frame_bytes(&self, to: Process) -> usize {
        let world = self.world.borrow();
        if world.is_local(self.me, to) {
            world.hardware.node_frame_bytes
        } else {
            world.hardware.network_frame_bytes
        }
    }

    fn is_congested(&mut self, to: Process, lane: Lane) -> bool {
        self.world.borrow().hosts[self.me].backlogged.contains(&Route { from: self.me, to, lane })
            || self.channels.is_congested(channel::Route { peer: to, lane })
    }

    fn send(&mut self, to: Process, lane: Lane, header: &Header, payload: At<Memory>) {
        if let Some(region) = &self.stage(to, lane, header, payload) {
            let send = if self.may_hold { Channels::send_soon } else { Channels::send };
            let route = channel::Route { peer: to, lane };
            send(&mut self.channels, route, header, Span { region, offset: 0, bytes: region.len() });
        }
    }

    /// It holds every source for as long as it may, even if the channel has made a copy, and checks it at the end.
    fn send_in_place(
        &mut self,
        transfer: Transfer,
        header: &Header,
        payload: At<Memory>,
        source: At<Memory>,
    ) -> bool {
        if let Some(region) = &self.stage(transfer.peer, transfer.lane, header, payload) {
            self.channels.send_in_place(transfer, header, At(region, 0), At(region, 0));
        }
        self.unreleased.insert(transfer.id, (source.0.clone(), source.1, *header));
        true
    }

    fn release(&mut self, transfer: Transfer) {
        self.channels.release(transfer);
        assert!(self.let_go_of_source(transfer), "a source is released once");
    }

    fn post(&mut self, transfer: Transfer, header: &Header, At(memory, offset): At<Memory>) -> bool {
        if self.is_local(transfer.peer) {
            return false;
        }
        let region = Region::zeroed(header.length());
        let is_taken = self.channels.post(transfer, header, At(&region, 0));
        if is_taken {
            memory.write(offset, &vec![RUBBISH; header.length()]);
            self.posted.insert(transfer.id, (memory.clone(), offset, region));
        }
        is_taken
    }

    fn cancel(&mut self, transfer: Transfer) {
        self.channels.cancel(transfer);
        self.posted.remove(&transfer.id);
    }

    fn forget(&mut self, process: Process) {
        self.world.borrow_mut().drop_backlog(self.me, process);
        self.channels.forget(process);
    }

    fn gather(&mut self, sources: Sources) {
        self.assert_fenced();
        self.is_cut_short = false;
        self.on_show.take().map(Memory::withdraw);
        let mut world = self.world.borrow_mut();
        for route in world.hosts[self.me].backlogged.clone() {
            world.flush(route);
        }
        drop(world);
        self.take_view();
        self.take_frames();
        if sources >= Sources::Network || self.channels.has_backlog() {
            self.channels.gather_from(sources);
        }
    }

    fn cut_pass_short(&mut self) {
        self.is_cut_short =
            self.habits.cuts_passes && self.gathered.iter().all(|it| matches!(it, Event::Frame { .. }));
    }

    fn cut_burst_short(&mut self) {
        self.cut_pass_short();
    }

    fn limit_bulk(&mut self, bytes: usize) {
        self.channels.limit_bulk(bytes);
    }

    fn next_event(&mut self) -> Option<Event<Memory>> {
        self.on_show.take().map(Memory::withdraw);
        let gathered = if self.is_cut_short { None } else { self.gathered.pop_front() };
        let event = gathered.or_else(|| self.next_from_network())?;
        match &event {
            Event::Frame { payload, .. } => self.on_show = Some(payload.0.clone()),
            Event::View(_) | Event::Received(..) | Event::Sent(_) => {}
            Event::Broken { peer, comms, .. } => self
                .world
                .borrow()
                .trace(self.me, format_args!("its link to {peer} is broken for {comms:x?}")),
        }
        Some(event)
    }

    fn begin_bundle(&mut self, call: u32) {
        self.channels.begin_bundle(call);
    }

    fn end_bundle(&mut self, is_awaited: &dyn Fn(Process) -> bool) {
        self.channels.end_bundle(is_awaited);
    }

    fn forget_bundle(&mut self, call: u32) {
        self.channels.forget_bundle(call);
    }

    fn note_received(&mut self, peer: Process, lane: Lane, picks: &dyn Fn(&Header) -> bool) {
        self.channels.note_received(peer, lane, picks);
    }

    fn has_backlog(&self) -> bool {
        !self.world.borrow().hosts[self.me].backlogged.is_empty() || self.channels.has_backlog()
    }

    shoal_wire::plain_answers!(takes_zero_copy);
}

impl LinkHealth for Port {
    fn is_stuck(&self, peer: Process) -> bool {
        self.channels.is_stuck(peer)
    }

    fn check_reach(&mut self) {
        self.channels.check_reach();
    }

    fn test_links(&mut self, peers: &[Process]) -> Vec<BrokenLink> {
        self.channels.test_links(peers)
    }

    fn longest_stall(&self) -> Option<(BrokenLink, Duration)> {
        self.channels.longest_stall()
    }
}

impl Control for Port {
    fn now(&self) -> Duration {
        self.world.borrow().hosts[self.me].clock
    }

    fn introduce(&mut self, node: usize, address: &[u8]) {
        let world = self.world.borrow();
        world.directories[world.hosts[self.me].node].introduce(node, address);
    }

    fn has_other_callers(&self) -> bool {
        self.habits.has_other_callers
    }

    fn publish_report(&mut self, bytes: &[u8]) {
        self.report(bytes, true);
    }

    fn leave_report(&mut self, bytes: &[u8]) {
        self.report(bytes, false);
    }
}
