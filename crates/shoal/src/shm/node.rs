//! The half of the fabric that stays inside a node.

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use shoal_os::{Intent, Region};
use shoal_plan::Lane;
use shoal_plan::limits::COUNTER_STRIDE_BYTES;
use shoal_wire::{At, Counter, Event, ExposedBuffer, Header, Process, Thresholds};

use super::bitmap::{self, ones};
use super::doorbell::Doorbell;
use super::futex::{self, Futex};
use super::inbox::{Inbox, Pieces};
use super::limits::{COUNTER_POLLS, LOCKED_OUT_SLEEP, PREFETCHED_RINGS, UNFENCED_ADDRESSEES};
use super::lookout::{LARGEST_GROUP, Lookout};
use super::node_memory::{Field, Local, NodeMemory};
use super::outbox::Outbox;
use super::poll_group::{self, PollGroup};
use super::pool::Pool;
use super::ring_poller::RingPoller;
use super::single_copy::{SingleCopy, Withdrawal};
use super::{LANES, wake};
use crate::directory::{Directory, Secret};

/// A process's rings, shared segments, counters and single copies. It waits for no lock, so a stopped process
/// holds up nobody else.
pub struct Node {
    node_memory: NodeMemory,
    doorbell: Arc<Doorbell>,
    poll_group: PollGroup,
    /// Where there are poll groups: this process's core, counted through the job, and the node's processes on it.
    shared_core: Option<(usize, Range<Local>)>,
    single_copy: SingleCopy,
    residents: Vec<Process>,
    me: Local,
    /// The outgoing rings, by [`ring_index`] of the receiver. Each is made when first used.
    outboxes: Vec<Option<Box<Outbox>>>,
    /// The outboxes with a queue.
    congested: Vec<usize>,
    /// The processes that were sent frames since the last pass, and seemed to be awake.
    addressees: Vec<Local>,
    /// One for each ring to this process that has ever been written.
    inboxes: Vec<Inbox>,
    /// The bits of [`Field::Senders`] that have an inbox.
    known_senders: Vec<u64>,
    ring_poller: RingPoller,
    pool: Pool,
    pieces: Pieces,
    has_exposed: bool,
    /// What [`Field::Waiting`] says.
    is_waiting: bool,
}

/// Gives back the space of the records that have been popped from a ring.
#[inline(always)]
fn release(inbox: &mut Inbox, node_memory: &NodeMemory, doorbell: &Doorbell) {
    #[inline(never)]
    fn wake_blocked(inbox: &Inbox, node_memory: &NodeMemory, doorbell: &Doorbell) {
        inbox.reader.take_blocked(node_memory.locals(), |writer| {
            wake::receivers(node_memory, [writer], |sleeper| rouse(node_memory, doorbell, [sleeper]));
        });
    }

    if inbox.reader.release() {
        wake_blocked(inbox, node_memory, doorbell);
    }
}

/// Numbers the rings between one process and all others, in one direction.
fn ring_index(other: Local, lane: Lane) -> usize {
    other * LANES.len() + lane as usize
}

/// Wakes processes, whichever way they sleep.
#[cold]
fn rouse(node_memory: &NodeMemory, doorbell: &Doorbell, sleepers: impl IntoIterator<Item = Local>) {
    futex::nudge(node_memory, sleepers, |sleeper| doorbell.ring(sleeper));
}

impl Node {
    pub fn new(
        file: OwnedFd,
        me: Process,
        directory: &Directory,
        secret: Secret,
        single_copy: bool,
    ) -> io::Result<Self> {
        let node = directory.node_of(me);
        let residents: Vec<Process> = directory.residents(node).collect();
        let me = residents.partition_point(|&other| other < me);
        let node_memory = NodeMemory::open(file, residents.len())?;
        let pids = residents.iter().map(|&process| directory.pid(process)).collect();
        Ok(Self {
            doorbell: Arc::new(Doorbell::new(secret, node, me, residents.len())?),
            poll_group: PollGroup::new(me, 1),
            shared_core: None,
            single_copy: SingleCopy::new(&node_memory, me, pids, single_copy)?,
            outboxes: (0..node_memory.pair_rings()).map(|_| None).collect(),
            congested: Vec::new(),
            addressees: Vec::with_capacity(UNFENCED_ADDRESSEES),
            inboxes: Vec::new(),
            known_senders: vec![0; bitmap::words(node_memory.rings())],
            ring_poller: RingPoller::default(),
            pool: Pool::new(node_memory.pool(), me, residents.len()),
            pieces: Pieces::default(),
            has_exposed: false,
            is_waiting: false,
            node_memory,
            residents,
            me,
        })
    }

    /// `None` for a process of another node.
    #[inline]
    pub fn local(&self, process: Process) -> Option<Local> {
        // Most nodes hold a run of processes.
        let guess = process.wrapping_sub(*self.residents.first()?);
        if self.residents.get(guess) == Some(&process) {
            return Some(guess);
        }
        self.residents.binary_search(&process).ok()
    }

    pub fn node_memory(&self) -> &NodeMemory {
        &self.node_memory
    }

    pub fn doorbell(&self) -> &Arc<Doorbell> {
        &self.doorbell
    }

    #[inline(always)]
    pub fn signal(&self, at: At<Region>, counter: Counter) {
        Self::raise(at, counter);
        self.wake_watchers();
    }

    /// Wakes only those whose thresholds the counter of `strand` meets.
    pub fn signal_strand(&self, at: At<Region>, counter: Counter, strand: usize) {
        Self::raise(at, counter);
        self.wake_watchers_but(|watcher| wake::sleeps_through(&self.node_memory, watcher, strand, counter));
    }

    #[inline(always)]
    fn raise(At(segment, offset): At<Region>, counter: Counter) {
        let [value, first, second] = segment.words(offset);
        first.store(counter.signature[0], Relaxed);
        second.store(counter.signature[1], Relaxed);
        // Release: pairs with the acquire in `observe`.
        value.store(counter.value, Release);
    }

    #[inline(always)]
    pub fn observe(At(segment, offset): At<Region>) -> Counter {
        let [value, first, second] = segment.words(offset);
        // Acquire: pairs with the release in `signal`.
        Counter { value: value.load(Acquire), signature: [first.load(Relaxed), second.load(Relaxed)] }
    }

    /// Asks for all the counters' lines before it reads the first, so that the cache misses overlap.
    #[inline(always)]
    pub fn count_leading(
        At(segment, first): At<Region>,
        count: usize,
        is_idle: bool,
        wanted: impl Fn(Counter) -> bool,
    ) -> usize {
        let mut found = 0;
        for _ in 0..COUNTER_POLLS {
            let offsets = (found..count).map(|index| first + index * COUNTER_STRIDE_BYTES);
            for offset in offsets.clone().skip(1) {
                segment.hint(offset, 1, Intent::Read);
            }
            for offset in offsets {
                if !wanted(Self::observe(At(segment, offset))) {
                    break;
                }
                found += 1;
            }
            if found == count || !is_idle {
                break;
            }
            std::hint::spin_loop();
        }
        found
    }

    pub fn expose(&mut self, At(memory, offset): At<Region>) -> Option<ExposedBuffer> {
        self.has_exposed = true;
        self.single_copy.expose(&self.node_memory, memory, offset)
    }

    pub fn peer(&self, process: Process) -> Option<(shoal_os::Peer, Withdrawal)> {
        let exposer = self.local(process)?;
        let withdrawal = Withdrawal { node_memory: self.node_memory.clone(), exposer };
        Some((self.single_copy.peer(&self.node_memory, exposer)?, withdrawal))
    }

    /// `None` if this process has no pid for that one.
    pub fn sibling(&self, process: Local) -> Option<shoal_os::Sibling> {
        self.single_copy.sibling(&self.node_memory, process)
    }

    /// Shows the readers of exposed buffers whether a caller is waiting.
    #[inline]
    pub fn set_waiting(&mut self, is_waiting: bool) {
        if self.has_exposed && std::mem::replace(&mut self.is_waiting, is_waiting) != is_waiting {
            self.node_memory.word(self.me, Field::Waiting, 0).store(is_waiting.into(), Relaxed);
        }
    }

    pub fn is_waiting(&self, process: Local) -> bool {
        self.node_memory.word(process, Field::Waiting, 0).load(Relaxed) != 0
    }

    pub fn withdraw_exposed(&self) {
        self.single_copy.withdraw(&self.node_memory);
    }

    pub fn fetch(
        &mut self,
        exposer: Local,
        exposed_buffer: ExposedBuffer,
        offset: usize,
        to: At<Region>,
        bytes: usize,
    ) -> bool {
        self.single_copy.fetch(&self.node_memory, exposer, exposed_buffer, offset, (to.0, to.1), bytes)
    }

    /// A bulk ring is congested a little before it is full, which spares a long frame the copy into the queue.
    pub fn is_congested(&mut self, to: Local, lane: Lane) -> bool {
        let Some(outbox) = &mut self.outboxes[ring_index(to, lane)] else { return false };
        outbox.has_queue() || lane == Lane::Bulk && !outbox.has_ample_room()
    }

    #[inline]
    pub fn has_backlog(&self) -> bool {
        !self.congested.is_empty()
    }

    #[inline(always)]
    pub fn send(&mut self, to: Local, lane: Lane, header: &Header, payload: At<Region>) {
        let (node_memory, index) = (&self.node_memory, ring_index(to, lane));
        let outbox = match &mut self.outboxes[index] {
            Some(outbox) => outbox,
            none => none.insert(Outbox::open(node_memory, to, ring_index(self.me, lane))),
        };
        if !outbox.push(node_memory, &mut self.pool, header, payload) {
            self.enqueue(index, header, payload);
        }
        // Some pieces of a queued frame may have been written.
        self.notify(to);
    }

    #[cold]
    fn enqueue(&mut self, index: usize, header: &Header, payload: At<Region>) {
        let outbox = self.outboxes[index].as_mut().expect("it has been tried");
        if !outbox.has_queue() {
            self.congested.push(index);
        }
        outbox.enqueue(header, payload);
    }

    /// Wakes the receiver of a frame if it is seen to sleep. Being sure takes a fence, which would wait for the frame's
    /// cache lines. So that is left to the next pass, which the service thread makes if the caller does not.
    #[inline(always)]
    fn notify(&mut self, receiver: Local) {
        if wake::claim(&self.node_memory, receiver) {
            rouse(&self.node_memory, &self.doorbell, [receiver]);
        } else if self.addressees.last() != Some(&receiver) {
            self.addressees.push(receiver);
            if self.addressees.len() == UNFENCED_ADDRESSEES {
                self.wake_addressees();
            }
        }
    }

    /// Makes sure of the wake-ups that sending left open.
    pub fn wake_addressees(&mut self) {
        let Self { node_memory, doorbell, addressees, .. } = self;
        wake::receivers(node_memory, addressees.drain(..), |sleeper| rouse(node_memory, doorbell, [sleeper]));
    }

    /// Drops what is queued for a failed process.
    pub fn forget(&mut self, process: Local) {
        for index in self.congested.extract_if(.., |index| *index / LANES.len() == process) {
            self.outboxes[index].as_mut().expect("it has a queue").clear();
        }
        self.pool.forget(process);
    }

    /// Moves queued frames into their rings, and starts a pass over the inboxes.
    #[inline]
    pub fn gather(&mut self) {
        // The rings' cache misses then overlap each other, and the fence of the wake-ups.
        if !self.addressees.is_empty() {
            if self.inboxes.len() <= PREFETCHED_RINGS {
                self.inboxes.iter().for_each(|inbox| inbox.reader.prefetch());
            }
            self.wake_addressees();
        }
        if let Some(orders) = self.poll_group.orders(&self.node_memory) {
            self.wake(orders);
        }
        self.release();
        if self.has_backlog() {
            self.flush();
        }
        self.find_senders();
        self.ring_poller.start(self.inboxes.len());
        // Most passes find nothing, and this loop finds that out in a fifth of the poller's time.
        if !self.inboxes.iter().any(|inbox| inbox.reader.has_record()) {
            self.ring_poller.cut_short();
        }
    }

    /// The next frame of this pass.
    #[inline(always)]
    pub fn next_frame(&mut self) -> Option<Event<Region>> {
        self.release();
        self.ring_poller.next(
            #[inline(always)]
            |ring| {
                let inbox = &mut self.inboxes[ring];
                inbox.pop(&self.residents, &mut self.pool, &mut self.pieces, |inbox| {
                    release(inbox, &self.node_memory, &self.doorbell)
                })
            },
        )
    }

    #[inline]
    pub fn cut_pass_short(&mut self) {
        self.ring_poller.cut_short();
    }

    #[inline]
    pub fn cut_burst_short(&mut self) {
        self.ring_poller.leave_ring();
    }

    /// The next frame that a process left behind when it ended.
    pub fn last_words(&mut self, has_ended: impl Fn(Local) -> bool) -> Option<Event<Region>> {
        self.find_senders();
        for inbox in &mut self.inboxes {
            if inbox.may_have_last_words(&self.node_memory, &has_ended)
                && let Some(frame) = inbox.pop(&self.residents, &mut self.pool, &mut self.pieces, |_| ())
            {
                inbox.last_words += 1;
                return Some(frame);
            }
        }
        for inbox in &mut self.inboxes {
            inbox.last_words = 0;
            release(inbox, &self.node_memory, &self.doorbell);
        }
        None
    }

    /// How soon a pass is needed that nobody will ring the doorbell for.
    pub fn next_due(&self) -> Option<Duration> {
        let mut congested = self.congested.iter().flat_map(|&index| &self.outboxes[index]);
        congested.any(|outbox| outbox.is_locked_out()).then_some(LOCKED_OUT_SLEEP)
    }

    /// Has the doorbell rung by the next frame, by space in a full ring, and by a signal from one of `awaited`.
    pub fn announce_sleep(&self, awaited: &[Process]) {
        let awaited = awaited.iter().filter_map(|&process| self.local(process));
        wake::announce_sleep(&self.node_memory, self.me, awaited);
    }

    /// Says which signals are to end the sleeps that are announced from now on.
    pub fn set_thresholds(&self, thresholds: &Thresholds) {
        wake::set_thresholds(&self.node_memory, self.me, thresholds);
    }

    /// What ends this process's sleep or its next one, from another of its threads or from a signal handler.
    pub fn waker(&self) -> impl Fn() + Send + Sync + use<> {
        let (node_memory, doorbell, me) = (self.node_memory.clone(), self.doorbell.clone(), self.me);
        move || futex::nudge(&node_memory, [me], |_| doorbell.ring_own())
    }

    pub fn withdraw_sleep(&self) {
        wake::withdraw_sleep(&self.node_memory, self.me);
    }

    /// Gives back the space of the frame that was handed out last.
    #[inline(always)]
    fn release(&mut self) {
        self.pool.release();
        if let Some(ring) = self.ring_poller.last_ring() {
            release(&mut self.inboxes[ring], &self.node_memory, &self.doorbell);
        }
    }

    #[inline]
    pub fn wake_watchers(&self) {
        self.wake_watchers_but(|_| false);
    }

    #[inline]
    fn wake_watchers_but(&self, spares: impl Fn(Local) -> bool) {
        wake::watchers(&self.node_memory, self.me, spares, |index, bits| {
            self.wake((index, self.poll_group.delegate(&self.node_memory, index, bits)));
        });
    }

    fn wake(&self, (index, bits): (usize, u64)) {
        rouse(&self.node_memory, &self.doorbell, wake::sleepers(&self.node_memory, index, bits));
    }

    /// Forms poll groups, where they help.
    pub fn set_crowding(&mut self, crowding: usize, directory: &Directory) {
        let neighbour = self.residents[(self.me + 1) % self.residents.len()];
        if poll_group::is_scheduled_apart(directory.pid(neighbour)) {
            self.poll_group = PollGroup::new(self.me, crowding);
        }
        if self.poll_group.is_formed() {
            let node = directory.node_of(neighbour);
            let place =
                self.me + (0..directory.size()).filter(|&other| directory.node_of(other) < node).count();
            let size = crowding.min(LARGEST_GROUP);
            let end = self.me + size - place % size;
            self.shared_core =
                Some((place / crowding, end.saturating_sub(size)..end.min(self.residents.len())));
        }
    }

    #[inline]
    pub fn has_poll_group(&self) -> bool {
        self.poll_group.is_formed()
    }

    #[inline(always)]
    pub fn lookout(&self, call: u32, fills_node: bool) -> Option<Lookout<'_>> {
        let (_, group) = self.shared_core.as_ref()?;
        // A call of only some members would wipe out the count of those that have arrived in a call of all.
        let futex = self.node_memory.futex(
            group.start,
            Field::PollGroup,
            poll_group::LOOKOUTS + usize::from(fills_node),
        );
        Some(Lookout::new(futex, group, self.me, call))
    }

    /// Which of the job's cores this process should share with its lookout.
    pub fn shared_core(&self) -> Option<usize> {
        self.shared_core.as_ref().map(|(core, _)| *core)
    }

    pub fn withdrawal(&self) -> Withdrawal {
        Withdrawal { node_memory: self.node_memory.clone(), exposer: self.me }
    }

    pub fn futex(&self) -> Futex {
        Futex::new(self.node_memory.clone(), self.me)
    }

    /// Whether this process polls for its poll group. If `relieve`, it does even if another is the poller.
    pub fn stand_guard(&mut self, relieve: bool) -> bool {
        if relieve {
            self.poll_group.take_over(&self.node_memory);
        }
        self.poll_group.stand_guard(&self.node_memory)
    }

    #[inline(always)]
    pub fn stand_down(&mut self) {
        self.set_waiting(false);
        if let Some(orders) = self.poll_group.stand_down(&self.node_memory) {
            self.wake(orders);
        }
    }

    fn flush(&mut self) {
        self.congested.retain(|&index| {
            let outbox = self.outboxes[index].as_mut().expect("it has a queue");
            let to = index / LANES.len();
            if outbox.flush(&self.node_memory, &mut self.pool) {
                wake::receivers(&self.node_memory, [to], |sleeper| {
                    rouse(&self.node_memory, &self.doorbell, [sleeper])
                });
            }
            outbox.has_queue()
        });
    }

    /// Polling a ring would bring its page into being, so only those that have been written are polled.
    #[inline]
    fn find_senders(&mut self) {
        for (word, known) in self.known_senders.iter_mut().enumerate() {
            let senders = self.node_memory.word(self.me, Field::Senders, word).load(Relaxed);
            for index in ones(word, senders & !*known) {
                self.inboxes.push(Inbox::open(&self.node_memory, self.me, index));
            }
            *known = senders;
        }
    }
}
