//! A node's control block: all that its processes and its agent share.
//!
//! ```text
//! | lease, clock | view, news | for each process: beat, report, two queues, life | grants | calls | buffers ...
//! ```
//! Reports, queues and the view are *versioned words*: the place of a buffer, and above it a count that only grows. The *lease* is
//! one word too, which names both the holder and the buffer with the agent's saved state. Taking the lease and committing a
//! turn are each one compare-and-swap of it, so a holder that has been deposed can commit nothing.

use std::io;
use std::num::NonZeroU32;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustc_hash::FxHashMap;
use rustix::thread::futex::{self, Flags};
use rustix::time::{ClockId, Timespec, clock_gettime};
use shoal_agent::{Grant, Vitals};
use shoal_os::{Region, gate, life};
use shoal_wire::limits::{HEARTBEAT_PERIOD, LEASE};

use super::arena::{Arena, DoubleBuffer, Place, RESERVED_BYTES};
use super::limits::{LEASE_DOUBLINGS, QUEUE_MESSAGES};

/// What keeps two writers apart.
const LINE_BYTES: usize = 64;

// The words of the node, as offsets.

const LEASE_WORD: usize = RESERVED_BYTES;
/// What the monotonic clock said, in nanoseconds, when the node's clock said zero.
const CLOCK_ORIGIN: usize = LEASE_WORD + 8;
/// Whether the agent's eventfd has been rung since the agent last looked at the reports.
const IS_RUNG: usize = CLOCK_ORIGIN + 8;
/// How many holders have taken the lease since a turn was last committed.
const TAKEOVERS: usize = IS_RUNG + 8;
/// Every pass of every rank reads this, so it lies apart from all that changes often.
const VIEW: usize = 2 * LINE_BYTES;
/// Until when the job's owner has suspended its timeouts, in milliseconds on the node's clock.
const SUSPENSION: usize = 3 * LINE_BYTES;
/// Whether decisions wait for the leases of processes that were left out.
const AWAITS_LEASES: usize = SUSPENSION + 8;
/// The futex on which heartbeat threads sleep.
const NEWS: usize = 4 * LINE_BYTES;
const PROCESSES: usize = 5 * LINE_BYTES;

// The words of a process, as offsets in its line.

const BEAT: usize = 0;
const REPORT: usize = 8;
const LIFE: usize = LINE_BYTES - life::BYTES;

/// What a process's [grant](Block::grant_word) holds once it is evicted.
const EVICTED: u64 = u64::MAX;

/// The latest [control messages](super::messages) to a process from the holder, and from it to the holder.
/// Each adds one to the queue's version.
#[derive(Clone, Copy)]
pub enum MessageQueue {
    In = 16,
    Out = 24,
}

/// The lease's word holds a place, then the holder's number plus one in so many bits, then a count of its changes.
const HOLDER_BITS: u32 = 20;

/// Processes are known here by their *local* number: their index among the node's, in ascending order.
pub struct Block {
    arena: Arena,
    locals: usize,
}

impl Block {
    pub fn create(locals: usize) -> io::Result<Self> {
        let block =
            Self { arena: Arena::create(locals, line(locals) + 2 * locals * size_of::<u64>())?, locals };
        // Beats and turns fall on multiples of the node's clock. If they do so by the wall clock too, all nodes of a job
        // are disturbed at the same instant, and a job that steps pays once for all of them.
        let phase_ns = read_clock(ClockId::Realtime).as_nanos() % HEARTBEAT_PERIOD.as_nanos();
        let origin = read_clock(ClockId::Monotonic)
            .saturating_sub(HEARTBEAT_PERIOD + Duration::from_nanos(phase_ns as u64));
        block.word(CLOCK_ORIGIN).store(origin.as_nanos() as u64, Relaxed);
        Ok(block)
    }

    pub fn open(file: OwnedFd) -> io::Result<Self> {
        let arena = Arena::open(file)?;
        Ok(Self { locals: arena.locals(), arena })
    }

    pub fn locals(&self) -> usize {
        self.locals
    }

    /// The node's monotonic clock, which starts near zero.
    pub fn now(&self) -> Duration {
        read_clock(ClockId::Monotonic).saturating_sub(self.clock_origin())
    }

    pub fn suspend_timeouts(&self, time: Duration) {
        self.word(SUSPENSION)
            .store(self.now().saturating_add(time).as_millis().try_into().unwrap_or(u64::MAX), Relaxed);
    }

    /// The end of the latest suspension in milliseconds of the machine's monotonic clock, which other jobs share.
    pub fn suspended_until_ms(&self) -> u64 {
        self.word(SUSPENSION).load(Relaxed).saturating_add(self.clock_origin().as_millis() as u64)
    }

    pub fn suspend_until(&self, end_ms: u64) {
        self.word(SUSPENSION).store(end_ms.saturating_sub(self.clock_origin().as_millis() as u64), Relaxed);
    }

    pub fn are_timeouts_suspended(&self) -> bool {
        let until_ms = self.word(SUSPENSION).load(Relaxed);
        until_ms > 0 && self.now() < Duration::from_millis(until_ms)
    }

    pub fn suspension(&self) -> Duration {
        Duration::from_millis(self.word(SUSPENSION).load(Relaxed)).saturating_sub(self.now())
    }

    pub fn set_awaits_leases(&self) {
        self.word(AWAITS_LEASES).store(1, Relaxed);
    }

    pub fn awaits_leases(&self) -> bool {
        self.word(AWAITS_LEASES).load(Relaxed) != 0
    }

    /// What a process's heartbeat thread [holds](life::hold).
    pub fn life(&self, local: usize) -> Region {
        self.arena.mapped.slice(line(local) + LIFE, life::BYTES)
    }

    pub fn has_ended(&self, local: usize) -> bool {
        life::has_ended(self.arena.mapped.futex(line(local) + LIFE))
    }

    pub fn have_all_ended(&self) -> bool {
        (0..self.locals).all(|local| self.has_ended(local))
    }

    pub fn beat(&self, local: usize, now: Duration) {
        self.word(line(local) + BEAT).store(now.as_nanos() as u64, SeqCst);
    }

    pub fn vitals(&self, local: usize) -> Vitals {
        if self.has_ended(local) {
            return Vitals::Ended;
        }
        Vitals::BeatAt(Duration::from_nanos(self.word(line(local) + BEAT).load(SeqCst)))
    }

    pub fn all_vitals(&self) -> Vec<Vitals> {
        (0..self.locals).map(|local| self.vitals(local)).collect()
    }

    /// Takes what the agent has granted to a process. A deposed holder that does so late takes nothing back.
    pub fn grant(&self, local: usize, grant: Grant) {
        let word = match grant {
            Grant::Until(end) => end.as_nanos() as u64,
            Grant::Evicted => EVICTED,
        };
        self.grant_word(local).fetch_max(word, SeqCst);
    }

    /// A process's own lease, as its [gate] takes it. It lasts at least while timeouts are suspended, since nobody is evicted then.
    pub fn granted(&self, local: usize) -> u64 {
        match self.grant_word(local).load(SeqCst) {
            EVICTED => gate::EVICTED,
            end_ns => {
                let suspended_until = Duration::from_millis(self.word(SUSPENSION).load(Relaxed));
                let end = self.clock_origin() + Duration::from_nanos(end_ns).max(suspended_until);
                end.as_nanos().try_into().unwrap_or(gate::ENDLESS)
            }
        }
    }

    /// Replaces a process's report.
    pub fn publish_report(&self, local: usize, buffers: &mut DoubleBuffer, report: &[u8]) -> io::Result<()> {
        let word = self.word(line(local) + REPORT);
        word.store(next_version(word.load(Relaxed), buffers.fill(&self.arena, report)?), SeqCst);
        buffers.flip();
        Ok(())
    }

    /// Whether the caller must ring the agent's eventfd, to have the reports read at once.
    pub fn claim_ring(&self) -> bool {
        self.word(IS_RUNG).swap(1, SeqCst) == 0
    }

    /// To be called before the reports are read. The next report then rings the eventfd again.
    pub fn expect_reports(&self) {
        self.word(IS_RUNG).store(0, SeqCst);
    }

    /// A process's report, if that is not the version `seen`, which is brought up to date.
    pub fn new_report(&self, local: usize, seen: &mut u64) -> io::Result<Option<Vec<u8>>> {
        self.read_if_new(self.word(line(local) + REPORT), seen)
    }

    /// Adds a control message to a queue, unless there is no memory for it or another is added at the same
    /// instant.
    pub fn post(&self, local: usize, queue: MessageQueue, buffers: &mut DoubleBuffer, message: &[u8]) {
        let (word, mut version) = (self.word(line(local) + queue as usize), 0);
        let mut messages = self.read_queue(word, &mut version);
        messages.drain(..messages.len().saturating_sub(QUEUE_MESSAGES - 1));
        messages.push(message.to_vec());
        let contents = postcard::to_allocvec(&messages).expect("a vector has room");
        if let Ok(place) = buffers.fill(&self.arena, &contents)
            && word.compare_exchange(version, next_version(version, place), SeqCst, SeqCst).is_ok()
        {
            buffers.flip();
        }
    }

    /// The control messages that are in a queue and came after its version `seen`, which is brought up to
    /// date.
    #[inline]
    pub fn collect(&self, local: usize, queue: MessageQueue, seen: &mut u64) -> Vec<Vec<u8>> {
        if self.queue_version(local, queue) == *seen {
            return Vec::new();
        }
        let counted = *seen >> Place::BITS;
        let mut messages = self.read_queue(self.word(line(local) + queue as usize), seen);
        messages.split_off(messages.len().saturating_sub(((*seen >> Place::BITS) - counted) as usize))
    }

    #[inline]
    pub fn queue_version(&self, local: usize, queue: MessageQueue) -> u64 {
        self.word(line(local) + queue as usize).load(SeqCst)
    }

    #[inline]
    pub fn view_version(&self) -> u64 {
        self.word(VIEW).load(Relaxed)
    }

    /// The view, if it is not the version `seen`, which is brought up to date.
    pub fn new_view(&self, seen: &mut u64) -> io::Result<Option<Vec<u8>>> {
        self.read_if_new(self.word(VIEW), seen)
    }

    /// What to pass to [`await_news`](Self::await_news). It must be read before whatever the sleeper waits for.
    pub fn news(&self) -> u32 {
        self.news_futex().load(SeqCst)
    }

    /// Sleeps until the node's clock says `until`, unless there has been news since `news`.
    pub fn await_news(&self, local: usize, news: u32, until: Duration) {
        let until = Timespec::try_from(self.clock_origin() + until).ok();
        let _ = futex::wait_bitset(self.news_futex(), Flags::empty(), news, until.as_ref(), wake_bit(local));
    }

    /// Wakes one process's heartbeat thread, and a few others for nothing.
    pub fn wake(&self, local: usize) {
        self.spread_news(i32::MAX, wake_bit(local));
    }

    /// Has the heartbeat threads of these processes wake them, for a view or a control message.
    pub fn call(&self, locals: impl IntoIterator<Item = usize>) {
        let mut bits = 0;
        for local in locals {
            self.calls_word(local).fetch_add(1, SeqCst);
            bits |= wake_bit(local).get();
        }
        if let Some(bits) = NonZeroU32::new(bits) {
            self.spread_news(i32::MAX, bits);
        }
    }

    /// How often a process has been [called](Self::call).
    pub fn calls(&self, local: usize) -> u64 {
        self.calls_word(local).load(SeqCst)
    }

    /// Wakes some heartbeat thread, so that it takes the lease.
    pub fn call_successor(&self) {
        self.spread_news(1, NonZeroU32::MAX);
    }

    /// The process that has the lease, or had it last.
    pub fn holder(&self) -> Option<usize> {
        holder_in(self.word(LEASE_WORD).load(SeqCst))
    }

    /// The lease's word, if anybody may take it. A holder renews it by beating.
    pub fn lapsed_lease(&self, now: Duration) -> Option<u64> {
        let word = self.word(LEASE_WORD).load(SeqCst);
        // A holder does not beat during a turn. One that needs longer than the lease would otherwise never be committed.
        let doublings = self.word(TAKEOVERS).load(Relaxed).saturating_sub(1).min(LEASE_DOUBLINGS);
        let is_held = holder_in(word).is_some_and(|holder| match self.vitals(holder) {
            Vitals::Ended => false,
            Vitals::BeatAt(beat) => now < beat + LEASE * (1 << doublings),
        });
        (!is_held).then_some(word)
    }

    /// Takes a [lapsed lease](Self::lapsed_lease), and returns it with the agent's saved state, which is empty at first.
    /// `None` if somebody else was quicker. The launcher is no `local`, and its lease has always lapsed.
    pub fn take_lease<'a>(
        &'a self,
        lapsed: u64,
        local: Option<usize>,
        buffers: &'a mut HolderBuffers,
    ) -> io::Result<Option<(Lease<'a>, Vec<u8>)>> {
        let mut lease = Lease { block: self, buffers, local, word: lapsed, view: 0 };
        if !lease.advance(Place::in_word(lapsed)) {
            return Ok(None);
        }
        self.word(TAKEOVERS).fetch_add(1, Relaxed);
        let mut saved = self.arena.read(Place::in_word(lapsed))?;
        if !lease.is_held() {
            return Ok(None);
        }
        if let Some((_, view)) = saved.split_last_chunk() {
            lease.view = u64::from_ne_bytes(*view);
            saved.truncate(saved.len() - size_of::<u64>());
        }
        // The last holder may have stopped between committing a view and publishing it. The next turn calls every process.
        lease.publish_view();
        Ok(Some((lease, saved)))
    }

    fn read_if_new(&self, word: &AtomicU64, seen: &mut u64) -> io::Result<Option<Vec<u8>>> {
        loop {
            let version = word.load(SeqCst);
            if version == *seen {
                return Ok(None);
            }
            let contents = self.arena.read(Place::in_word(version))?;
            if word.load(Acquire) == version {
                *seen = version;
                return Ok(Some(contents));
            }
        }
    }

    #[cold]
    fn read_queue(&self, word: &AtomicU64, seen: &mut u64) -> Vec<Vec<u8>> {
        let contents = self.read_if_new(word, seen).ok().flatten();
        contents.and_then(|contents| postcard::from_bytes(&contents).ok()).unwrap_or_default()
    }

    fn spread_news(&self, sleepers: i32, bits: NonZeroU32) {
        self.news_futex().fetch_add(1, SeqCst);
        let _ = futex::wake_bitset(self.news_futex(), Flags::empty(), sleepers as u32, bits);
    }

    /// The latest end of a process's own lease, in nanoseconds on the node's clock. It only grows.
    fn grant_word(&self, local: usize) -> &AtomicU64 {
        self.word(line(self.locals) + local * size_of::<u64>())
    }

    fn calls_word(&self, local: usize) -> &AtomicU64 {
        self.word(line(self.locals) + (self.locals + local) * size_of::<u64>())
    }

    fn news_futex(&self) -> &AtomicU32 {
        self.arena.mapped.futex(NEWS)
    }

    fn clock_origin(&self) -> Duration {
        Duration::from_nanos(self.word(CLOCK_ORIGIN).load(Relaxed))
    }

    #[inline]
    fn word(&self, offset: usize) -> &AtomicU64 {
        self.arena.mapped.word(offset)
    }
}

impl AsFd for Block {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.arena.as_fd()
    }
}

/// What a process writes while it holds the lease. It keeps them from one term to the next.
#[derive(Default)]
pub struct HolderBuffers {
    state: DoubleBuffer,
    view: DoubleBuffer,
    /// The buffers of each process's incoming queue, by local number.
    queues: FxHashMap<usize, DoubleBuffer>,
}

/// One term as the holder. Others may end it at any moment.
pub struct Lease<'a> {
    block: &'a Block,
    buffers: &'a mut HolderBuffers,
    local: Option<usize>,
    /// The lease's word, as this holder left it.
    word: u64,
    /// The versioned word of the last view that was committed. It is saved at the end of the state.
    view: u64,
}

impl Lease<'_> {
    pub fn is_held(&self) -> bool {
        self.block.word(LEASE_WORD).load(SeqCst) == self.word
    }

    /// Beats, and foils whoever has already seen the lease lapse. False if this holder has been deposed.
    pub fn renew(&mut self) -> bool {
        if let Some(local) = self.local {
            self.block.beat(local, self.block.now());
        }
        self.advance(Place::in_word(self.word))
    }

    /// Makes a turn's state and view final, both or neither. False if this holder has been deposed.
    pub fn commit(&mut self, mut state: Vec<u8>, view: Option<&[u8]>) -> io::Result<bool> {
        let arena = &self.block.arena;
        let view_place = view.map(|view| self.buffers.view.fill(arena, view)).transpose()?;
        let view = view_place.map_or(self.view, |place| next_version(self.view, place));
        state.extend(view.to_ne_bytes());
        let state_place = self.buffers.state.fill(arena, &state)?;
        if !self.advance(state_place) {
            return Ok(false);
        }
        self.block.word(TAKEOVERS).store(0, Relaxed);
        self.buffers.state.flip();
        if view_place.is_some() {
            self.buffers.view.flip();
        }
        self.view = view;
        Ok(true)
    }

    /// Shows the processes the view that was committed last, and wakes none. A deposed holder that does so late changes nothing, since
    /// its successor has shown the same or a later one.
    pub fn publish_view(&self) {
        // Release: pairs with the loads in `read_if_new`. Looking first leaves the line in the ranks' caches.
        if self.block.view_version() < self.view {
            self.block.word(VIEW).fetch_max(self.view, Release);
        }
    }

    /// Puts a control message in a process's queue, and wakes its heartbeat thread.
    pub fn deliver(&mut self, local: usize, message: &[u8]) {
        self.block.post(local, MessageQueue::In, self.buffers.queues.entry(local).or_default(), message);
        self.block.call([local]);
    }

    fn advance(&mut self, state: Place) -> bool {
        let changes = (self.word >> (Place::BITS + HOLDER_BITS)) + 1;
        let next = state.tagged(changes << HOLDER_BITS | self.local.map_or(0, |local| local as u64 + 1));
        let is_held = self.block.word(LEASE_WORD).compare_exchange(self.word, next, SeqCst, SeqCst).is_ok();
        if is_held {
            self.word = next;
        }
        is_held
    }
}

fn line(local: usize) -> usize {
    PROCESSES + local * LINE_BYTES
}

fn holder_in(lease: u64) -> Option<usize> {
    ((lease >> Place::BITS) as usize % (1 << HOLDER_BITS)).checked_sub(1)
}

fn next_version(last: u64, place: Place) -> u64 {
    place.tagged((last >> Place::BITS) + 1)
}

fn wake_bit(local: usize) -> NonZeroU32 {
    NonZeroU32::new(1 << (local as u32 % u32::BITS)).expect("it has a bit")
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
