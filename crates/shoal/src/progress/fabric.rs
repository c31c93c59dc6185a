//! The real [`Fabric`](shoal_wire::Fabric): shared memory within a node, and the [`Network`] beyond it.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_os::descriptor::Checked;
use shoal_os::{Compressor, Intent, Operator, Region};
use shoal_plan::Lane;
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_wire::{
    At, BrokenLink, Compressed, Control, Counter, Event, ExposedBuffer, Header, LinkHealth, Mapped, Memory,
    Process, SharedMemory, Sources, Staging, StagingClaim, Thresholds, Transfer, Transport,
};

use super::flood::{Flood, Source};
use super::limits::{LOSS_PASSES, PREFETCHED_ROW_BYTES};
use crate::control::{EventFd, HeartbeatThread};
use crate::diagnose::crash_report::Leases;
use crate::diagnose::recorder::{self, Recorder, Slot};
use crate::directory::{Directory, Secret};
use crate::net::Network;
use crate::shm::limits::FRAME_BYTES;
use crate::shm::{Doorbell, Futex, Lookout, Node, StagingPool, Withdrawal};

/// The world as the engine of a real process sees it.
pub struct RealFabric {
    node: Node,
    staging_pool: StagingPool,
    network: Box<dyn Network>,
    heartbeat: HeartbeatThread,
    recorder: Recorder,
    started: Instant,
    /// A view that has yet to be handed out. The last frames of this node's processes that have ended come first.
    view: Option<Vec<u8>>,
    /// Whether any of the program's threads may call at any time.
    is_threaded: bool,
    /// The program has promised to make one call at a time. One in Rust promises nothing.
    is_serialized: bool,
    /// Off until start-up has measured the links, whose rates compression would flatter.
    may_compress: bool,
    compressor: Compressor,
    /// Passes since the network was last asked.
    local_passes: u32,
    flood: Flood,
    /// The source that has this pass to itself, if any has.
    turn: Option<Source>,
    /// Whether a nonblocking send is being started, and whether the network may be holding the frames of such.
    may_hold: bool,
    has_held: bool,
}

/// What a thread can sleep on without holding the fabric.
pub struct Descriptors {
    /// Readable when there is a new connection or a hang-up.
    pub control: Checked,
    /// Readable when the view has changed, or a control message has come.
    pub view: Arc<EventFd>,
    /// Readable when frames from or to other nodes can move.
    pub data: Checked,
    /// Readable when something has happened on this node since [`RealFabric::announce_sleep`].
    pub doorbell: Arc<Doorbell>,
}

impl RealFabric {
    /// `segment` is the node's one file of shared memory, which must have been empty when the job began.
    pub fn new(
        mut network: Box<dyn Network>,
        heartbeat: HeartbeatThread,
        node_memory: OwnedFd,
        me: Process,
        directory: &Directory,
        secret: Secret,
        single_copy: bool,
    ) -> io::Result<Self> {
        let node = Node::new(node_memory, me, directory, secret, single_copy)?;
        let local = node.local(me).expect("a process is on its own node");
        node.node_memory().detach_for_the_dead(local, heartbeat.watch_for_ends());
        if directory.nodes().len() > 1 {
            network.share_desks(node.node_memory().desks());
        }
        let slot = node.node_memory().slot(local);
        Ok(Self {
            recorder: Recorder::new(slot, me),
            staging_pool: node.node_memory().staging_pool(),
            node,
            network,
            heartbeat,
            started: Instant::now(),
            view: None,
            is_threaded: false,
            is_serialized: false,
            may_compress: false,
            compressor: Compressor::default(),
            local_passes: 0,
            flood: Flood::default(),
            turn: None,
            may_hold: false,
            has_held: false,
        })
    }

    /// Says whether frames for other nodes may be [held](Network::send_soon).
    #[inline(always)]
    pub(super) fn allow_holding(&mut self, is_allowed: bool) {
        self.may_hold = is_allowed;
    }

    /// Sends the frames that are held.
    #[inline(always)]
    pub(super) fn send_held(&mut self) {
        if self.has_held {
            self.has_held = false;
            self.network.send_held();
        }
    }

    /// What writes this process's slot.
    #[inline(always)]
    pub fn recorder(&mut self) -> &mut Recorder {
        &mut self.recorder
    }

    /// This process's part in its node's control.
    pub(crate) fn heartbeat(&mut self) -> &mut HeartbeatThread {
        &mut self.heartbeat
    }

    /// The slots of this node's processes, in their order.
    pub fn slots(&self) -> Vec<Slot> {
        let node_memory = self.node.node_memory();
        (0..node_memory.locals()).map(|local| node_memory.slot(local)).collect()
    }

    pub(crate) fn leases(&self) -> Leases {
        self.node.node_memory().leases()
    }

    /// Says whether any of the program's threads may call at any time.
    pub fn expect_threads(&mut self, is_threaded: bool) {
        (self.is_threaded, self.is_serialized) = (is_threaded, !is_threaded);
    }

    /// Lets the engine compress frames for other nodes.
    pub(crate) fn allow_compression(&mut self) {
        self.may_compress = true;
    }

    /// Copies of the descriptors that announce work.
    pub fn descriptors(&self) -> io::Result<Descriptors> {
        Ok(Descriptors {
            control: Checked::new(self.network.control_work().try_clone_to_owned()?),
            view: self.heartbeat.view_event_fd(),
            data: Checked::new(self.network.any_work().try_clone_to_owned()?),
            doorbell: self.node.doorbell().clone(),
        })
    }

    /// Asks for the doorbell to be rung. The caller must then look for work once more before it sleeps.
    pub fn announce_sleep(&mut self, awaited: &[Process], thresholds: &Thresholds) {
        self.network.close_desk();
        self.node.set_thresholds(thresholds);
        self.node.announce_sleep(awaited);
    }

    /// Says that the doorbell need not be rung after all.
    pub fn withdraw_sleep(&self) {
        self.node.withdraw_sleep();
    }

    /// Says how many ranks there are to a core. Where it helps, they then wait in poll groups.
    pub fn set_crowding(&mut self, crowding: usize, directory: &Directory) {
        self.node.set_crowding(crowding, directory);
        self.network.set_crowding(crowding);
        if crowding > 1 {
            self.recorder.expect_crowding();
        }
    }

    /// See [`Network::set_watched`].
    pub fn set_watched(&mut self, is_watched: bool) {
        self.network.set_watched(is_watched);
    }

    /// See [`Network::tick_early`].
    pub fn tick_early(&mut self, lead: Duration) {
        self.network.tick_early(lead);
    }

    /// Whether data for other nodes goes by libfabric.
    pub(crate) fn has_rdma(&self) -> bool {
        self.network.has_rdma()
    }

    pub(crate) fn rdma_bytes(&self) -> u64 {
        self.network.rdma_bytes()
    }

    /// Whether a look for frames from other nodes makes a system call.
    pub(super) fn polls_in_kernel(&self) -> bool {
        self.network.polls_in_kernel()
    }

    /// Whether frames from other nodes wake a sleeper at once.
    pub(super) fn can_wake(&self) -> bool {
        self.network.can_wake()
    }

    /// Whether this process is in a poll group, and so may take short sleeps.
    #[inline]
    pub fn has_poll_group(&self) -> bool {
        self.node.has_poll_group()
    }

    /// How this process waits for the result of the call with this name, if it is in a poll group.
    #[inline(always)]
    pub(super) fn lookout(&self, call: u32, fills_node: bool) -> Option<Lookout<'_>> {
        self.node.lookout(call, fills_node)
    }

    /// Which of the job's cores this process should share with its lookout.
    pub(super) fn shared_core(&self) -> Option<usize> {
        self.node.shared_core()
    }

    /// How many processes this node has.
    #[inline(always)]
    pub(super) fn node_processes(&self) -> usize {
        self.node.node_memory().locals()
    }

    /// What it takes to read the memory of a process of this node, unless single copy is off.
    pub(crate) fn peer(&self, process: Process) -> Option<(shoal_os::Peer, Withdrawal)> {
        self.node.peer(process)
    }

    /// Like [`map_segment`](SharedMemory::map_segment), for a whole segment that the program stores in.
    pub(crate) fn map_for_program(&self, (segment, key): (Region, u64), bytes: usize) -> io::Result<Region> {
        Ok(self.node.node_memory().map_for_program(key, bytes)?.guarded(segment))
    }

    /// A handle that withdraws the buffers that this process has exposed for single copy.
    pub(crate) fn withdrawal(&self) -> Withdrawal {
        self.node.withdrawal()
    }

    /// Whether the receive buffers that are kept for reuse take more memory than `bytes`.
    #[inline]
    pub fn idles_over(&self, bytes: usize) -> bool {
        self.network.idles_over(bytes)
    }

    /// Gives back the pages of the idle receive buffers.
    pub fn tidy_receive_buffers(&mut self) {
        self.network.tidy_receive_buffers();
    }

    /// The futex on which this process takes its short sleeps.
    pub fn futex(&self) -> Futex {
        self.node.futex()
    }

    /// What another thread calls to end a short sleep.
    pub fn waker(&self) -> impl Fn() + Send + Sync + use<> {
        self.node.waker()
    }

    /// Whether this process polls for its poll group, and so must not sleep. If `relieve`, it replaces the
    /// current poller.
    pub fn stand_guard(&mut self, relieve: bool) -> bool {
        self.node.stand_guard(relieve)
    }

    /// Says that a caller is waiting, and will poll until it [stands down](Self::stand_down).
    #[inline]
    pub fn note_waiting(&mut self) {
        self.node.set_waiting(true);
    }

    /// Says that this process has stopped polling.
    #[inline(always)]
    pub fn stand_down(&mut self) {
        self.node.stand_down();
    }

    /// For a thread that is about to sleep in a wait: how soon it must wake to repair a lost packet.
    pub fn time_to_repair(&mut self) -> Option<Duration> {
        self.network.begin_sleep()
    }

    /// How soon the fabric has something to do that no descriptor will announce.
    pub fn time_to_delivery(&self) -> Option<Duration> {
        self.network.next_due().into_iter().chain(self.node.next_due()).min()
    }

    /// Sends what is queued for other nodes and waits for them to acknowledge it, but only until `deadline` for one that
    /// does not read, and for none beyond `cutoff`. Then leaves the node.
    pub fn close(&mut self, deadline: Instant, cutoff: Option<Instant>) {
        // There will be no next pass to leave this to.
        self.node.wake_addressees();
        self.network.close(deadline, cutoff);
        self.heartbeat.stop();
    }

    #[cold]
    fn last_words_or_view(&mut self) -> Option<Event<Region>> {
        self.node
            .last_words(|local| self.heartbeat.has_ended(local))
            .or_else(|| self.view.take().map(Event::View))
    }
}

impl Memory for RealFabric {
    type Region = Region;
    type Operator = Operator;

    fn allocate(&mut self, bytes: usize) -> Region {
        Region::zeroed(bytes)
    }

    #[inline(always)]
    fn copy(&mut self, from: At<Region>, to: At<Region>, bytes: usize) {
        from.0.copy_to(from.1, to.0, to.1, bytes);
    }

    #[inline]
    fn copy_uncached(&mut self, from: At<Region>, to: At<Region>, bytes: usize) {
        from.0.stream_to(from.1, to.0, to.1, bytes);
    }

    #[inline]
    fn store_fence(&mut self) {
        shoal_os::store_fence();
    }

    #[inline]
    fn is_fragmented(&self, memory: &Region) -> bool {
        memory.is_fragmented()
    }

    fn has_sparse_runs(&self, memory: &Region) -> bool {
        memory.has_sparse_runs()
    }

    fn combine(&mut self, operator: &Operator, [left, right]: [At<Region>; 2], to: At<Region>, bytes: usize) {
        operator.combine((left.0, left.1), (right.0, right.1), (to.0, to.1), bytes);
    }

    #[inline]
    fn fold(
        &mut self,
        operator: &Operator,
        first: At<Region>,
        stride: usize,
        count: usize,
        to: At<Region>,
        bytes: usize,
    ) {
        // Other cores have written the rows, and the kernel would wait for each in turn.
        if PREFETCHED_ROW_BYTES.contains(&bytes) && count > 2 && !first.0.is_scattered() {
            for row in 0..count {
                first.0.hint(first.1 + row * stride, bytes, Intent::Read);
            }
        }
        operator.fold((first.0, first.1), stride, count, (to.0, to.1), bytes);
    }

    fn read(&mut self, from: At<Region>, to: &mut [u8]) {
        from.0.read(from.1, to);
    }

    fn write(&mut self, to: At<Region>, from: &[u8]) {
        to.0.write(to.1, from);
    }

    #[inline]
    fn checksum(&mut self, from: At<Region>, bytes: usize) -> u32 {
        from.0.checksum(from.1, bytes)
    }

    fn extend_checksum(&mut self, sum: u32, from: At<Region>, bytes: usize) -> u32 {
        from.0.extend_checksum(sum, from.1, bytes)
    }

    #[inline]
    fn copy_and_checksum(
        &mut self,
        sum: u32,
        from: At<Region>,
        to: At<Region>,
        bytes: usize,
        is_uncached: bool,
    ) -> u32 {
        from.0.copy_and_checksum(sum, from.1, (to.0, to.1), bytes, is_uncached)
    }

    fn compress(
        &mut self,
        from: At<Region>,
        bytes: usize,
        to: &Region,
        most_bytes: usize,
    ) -> Option<Compressed> {
        let (bytes, checksum) = self
            .may_compress
            .then(|| self.compressor.compress((from.0, from.1, bytes), to, most_bytes))??;
        Some(Compressed { bytes, checksum })
    }

    fn expanded_bytes(&mut self, from: At<Region>, bytes: usize) -> Option<usize> {
        Compressor::expanded_bytes((from.0, from.1, bytes))
    }

    fn expand(&mut self, from: At<Region>, bytes: usize, to: &Region, expanded_bytes: usize) -> Option<u32> {
        self.compressor.expand((from.0, from.1, bytes), to, expanded_bytes)
    }

    fn is_scattered(&self, memory: &Region) -> bool {
        memory.is_scattered()
    }

    fn is_empty(&self, memory: &Region) -> bool {
        memory.is_empty()
    }

    /// What has not changed is not written, since a broadcast's root may have given a constant.
    fn copy_back(&mut self, copy: &Region, buffer: &Region, bytes: usize) {
        const PIECE_BYTES: usize = 64 << 10;
        let end = bytes.min(copy.len());
        for offset in (0..end).step_by(PIECE_BYTES) {
            let bytes = PIECE_BYTES.min(end - offset);
            let result = copy.to_vec(offset, bytes);
            if result != buffer.to_vec(offset, bytes) {
                buffer.write(offset, &result);
            }
        }
    }

    fn tidy(&mut self) {
        self.network.tidy();
        shoal_os::process::trim_heap();
    }
}

impl SharedMemory for RealFabric {
    fn reserve_segment(&mut self, bytes: usize, _sharers: usize) -> u64 {
        self.node.node_memory().reserve_segment(bytes)
    }

    fn attach_segment(&mut self, key: u64, bytes: usize, sharers: usize) -> io::Result<Region> {
        Ok(self.node.node_memory().attach_segment(key, bytes, sharers))
    }

    fn map_segment(
        &mut self,
        (segment, key): (&Region, u64),
        offset: usize,
        bytes: usize,
    ) -> io::Result<Mapped<Region>> {
        let memory = self.node.node_memory().map_segment(key, offset, bytes)?.guarded(segment.clone());
        Ok(Mapped { bytes: memory.len(), memory, offset: 0 })
    }

    fn lease_staging(
        &mut self,
        At(counters, offset): At<Region>,
        claim: StagingClaim,
    ) -> io::Result<Option<Staging<Region>>> {
        let node_memory = self.node.node_memory();
        let mut ended = (0..node_memory.locals()).filter(|&local| self.heartbeat.has_ended(local));
        node_memory
            .free_orphans(|| ended.all(|local| self.node.sibling(local).is_some_and(|it| it.is_gone())));
        self.staging_pool.lease(counters.slice(offset, size_of::<u64>()), claim).map(Some)
    }

    fn end_lease(&mut self, staging: Staging<Region>) {
        drop(staging);
        self.node.wake_watchers();
    }

    fn is_leased(&self, claim: StagingClaim) -> bool {
        self.staging_pool.is_leased(claim)
    }

    #[inline]
    fn signal(&mut self, at: At<Region>, counter: Counter) {
        self.node.signal(at, counter);
    }

    fn signal_strand(&mut self, at: At<Region>, counter: Counter, strand: usize) {
        self.node.signal_strand(at, counter, strand);
    }

    #[inline]
    fn observe(&mut self, at: At<Region>) -> Counter {
        Node::observe(at)
    }

    fn book_link(&mut self, time: Duration, most: Duration) -> Duration {
        self.node.node_memory().book_link(recorder::now(), time, most)
    }

    #[inline(always)]
    fn count_leading(
        &mut self,
        first: At<Region>,
        count: usize,
        is_idle: bool,
        wanted: impl Fn(Counter) -> bool,
    ) -> usize {
        Node::count_leading(first, count, is_idle, wanted)
    }

    fn expose(&mut self, from: At<Region>) -> Option<ExposedBuffer> {
        self.node.expose(from)
    }

    fn is_waiting(&mut self, process: Process) -> bool {
        self.node.local(process).is_some_and(|local| self.node.is_waiting(local))
    }

    fn withdraw_exposed(&mut self) {
        self.node.withdraw_exposed();
    }

    fn fetch(
        &mut self,
        exposer: Process,
        exposed_buffer: ExposedBuffer,
        offset: usize,
        to: At<Region>,
        bytes: usize,
    ) -> bool {
        self.node
            .local(exposer)
            .is_some_and(|exposer| self.node.fetch(exposer, exposed_buffer, offset, to, bytes))
    }
}

impl Transport<Region> for RealFabric {
    #[inline(always)]
    fn frame_bytes(&self, to: Process) -> usize {
        match self.node.local(to) {
            Some(_) => FRAME_BYTES,
            None => MESSAGE_BYTES,
        }
    }

    #[inline]
    fn is_congested(&mut self, to: Process, lane: Lane) -> bool {
        match self.node.local(to) {
            Some(local) => self.node.is_congested(local, lane),
            None => self.network.is_congested(to, lane),
        }
    }

    #[inline]
    fn send(&mut self, to: Process, lane: Lane, header: &Header, payload: At<Region>) {
        match self.node.local(to) {
            Some(local) => self.node.send(local, lane, header, payload),
            None => {
                self.recorder.count_sent(header.length());
                if self.may_hold {
                    self.has_held = true;
                    self.network.send_soon(to, lane, header, payload);
                } else {
                    self.network.send(to, lane, header, payload);
                }
            }
        }
    }

    fn send_in_place(
        &mut self,
        transfer: Transfer,
        header: &Header,
        payload: At<Region>,
        source: At<Region>,
    ) -> bool {
        if self.node.local(transfer.peer).is_some() {
            self.send(transfer.peer, transfer.lane, header, payload);
            return false;
        }
        self.recorder.count_sent(header.length());
        self.network.send_in_place(transfer, header, payload, source)
    }

    fn takes_zero_copy(&self, to: Process) -> bool {
        self.node.local(to).is_none() && self.network.takes_zero_copy(to)
    }

    fn release(&mut self, transfer: Transfer) {
        self.network.release(transfer);
    }

    fn post(&mut self, transfer: Transfer, header: &Header, to: At<Region>) -> bool {
        self.node.local(transfer.peer).is_none() && self.network.post(transfer, header, to)
    }

    fn cancel(&mut self, transfer: Transfer) {
        self.network.cancel(transfer);
    }

    fn forget(&mut self, process: Process) {
        if let Some(local) = self.node.local(process) {
            self.node.forget(local);
            if let Some(sibling) = self.node.sibling(local) {
                let offspring = self.node.node_memory().offspring(local).ok();
                shoal_program::quarantine::impose(sibling, self.heartbeat.has_ended(local), offspring);
            }
        }
        self.network.forget(process);
    }

    #[inline]
    fn gather(&mut self, sources: Sources) {
        // Housekeeping does not end a flood.
        let turn = if sources == Sources::All { None } else { self.flood.begin_pass() };
        self.turn = turn.filter(|_| sources == Sources::Network);
        let sources = if self.turn == Some(Source::Node) { Sources::Node } else { sources };
        self.local_passes = self.local_passes.wrapping_add(1);
        // The neighbour that this process waits for may be waiting, by way of others, for a packet that it has lost.
        let may_have_lost = self.local_passes.is_multiple_of(LOSS_PASSES) && self.network.has_loss_timers();
        if sources >= Sources::Network || may_have_lost || self.network.needs_driving() {
            self.local_passes = 0;
            self.network.gather(sources);
        }
        if sources == Sources::All {
            self.recorder.note_losses(self.network.losses());
        }
        self.node.gather();
        if let Some(view) = self.heartbeat.new_view() {
            self.view = Some(view);
        }
    }

    #[inline(always)]
    fn next_event(&mut self) -> Option<Event<Region>> {
        if self.view.is_some() {
            return self.last_words_or_view();
        }
        if self.turn != Some(Source::Network)
            && let Some(frame) = self.node.next_frame()
        {
            self.flood.source = Source::Node;
            return Some(frame);
        }
        let event = self.network.next_event()?;
        self.flood.source = Source::Network;
        if let Event::Frame { header, .. } | Event::Received(_, header) = &event {
            self.recorder.count_received(header.length());
        }
        Some(event)
    }

    fn limit_bulk(&mut self, bytes: usize) {
        self.network.limit_bulk(bytes);
    }

    #[inline]
    fn cut_pass_short(&mut self) {
        self.flood.cut_pass_short();
        self.node.cut_pass_short();
        self.network.cut_pass_short();
    }

    #[inline]
    fn cut_burst_short(&mut self) {
        self.node.cut_burst_short();
    }

    fn begin_bundle(&mut self, call: u32) {
        self.network.begin_bundle(call);
    }

    fn end_bundle(&mut self, is_awaited: &dyn Fn(Process) -> bool) {
        self.network.end_bundle(is_awaited);
    }

    fn forget_bundle(&mut self, call: u32) {
        self.network.forget_bundle(call);
    }

    fn note_received(&mut self, peer: Process, lane: Lane, picks: &dyn Fn(&Header) -> bool) {
        self.network.note_received(peer, lane, picks);
    }

    #[inline]
    fn has_backlog(&self) -> bool {
        self.node.has_backlog() || self.network.needs_driving()
    }
}

impl LinkHealth for RealFabric {
    fn is_stuck(&self, peer: Process) -> bool {
        self.network.is_stuck(peer)
    }

    fn check_reach(&mut self) {
        self.network.check_reach();
    }

    fn test_links(&mut self, peers: &[Process]) -> Vec<BrokenLink> {
        self.network.test_links(peers)
    }

    fn longest_stall(&self) -> Option<(BrokenLink, Duration)> {
        self.network.longest_stall()
    }
}

impl Control for RealFabric {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn publish_report(&mut self, bytes: &[u8]) {
        self.heartbeat.publish_report(bytes);
        self.heartbeat.wake_agent();
    }

    fn leave_report(&mut self, bytes: &[u8]) {
        self.heartbeat.publish_report(bytes);
    }

    fn introduce(&mut self, node: usize, address: &[u8]) {
        self.heartbeat.directory().introduce(node, address);
    }

    fn has_other_callers(&self) -> bool {
        self.is_threaded && !shoal_os::process::program_threads().is_ok_and(|threads| threads <= 1)
    }

    fn is_program_thread(&self) -> bool {
        shoal_os::process::is_program_thread()
    }

    fn is_sole_caller(&self) -> bool {
        let has_no_threads = || shoal_os::process::program_threads().is_ok_and(|threads| threads <= 1);
        self.is_program_thread() && (self.is_serialized || has_no_threads())
    }
}
