//! The node's shared memory, and where everything lies in it.
//!
//! ```text
//! | a few words | a slot for each process | a control block for each | a ring for each pair and lane | desks | the pool | staging | segment | ...
//! |                 head                  |                           body                                                  |
//! ```
//! A dense node also has [shared rings](super::shared_ring), and keeps those of the pairs only as a reserve.
//! All zeroes is the valid first state, so no process sets it up and none waits for another to.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::fs::fstat;
use shoal_os::{Lines, Region};
use shoal_transport::net::DESK_BYTES;

use super::limits::{
    ALL_RINGS_BYTES, APART_BYTES, LARGEST_RING_BYTES, LARGEST_SHARED_RING_BYTES, LEAST_POOL_BYTES,
    PAGE_BYTES, POOL_BYTES_A_PROCESS, RING_SLACK_BYTES, RINGS_AND_POOL_BYTES, SHARED_RINGS,
    SMALLEST_RING_BYTES,
};
use super::roll::Lives;
use super::shared_ring::{PREAMBLE_BYTES, Preamble};
use super::staging::StagingPool;
use super::store::Store;
use super::{LANES, bitmap, pool, ring};
use crate::diagnose::crash_report::Leases;
use crate::diagnose::recorder::Slot;
use crate::diagnose::recorder::limits::SLOT_BYTES;

/// A process's number among those of its node.
pub type Local = usize;

/// The parts of a process's control block. Each has cache lines of its own.
#[derive(Clone, Copy)]
pub enum Field {
    /// Whether the owner wants its doorbell rung, and for which signals.
    Asleep,
    /// A bit for each process that wants waking when the owner next raises a counter.
    Watchers,
    /// A bit for each ring to the owner that has ever been written.
    Senders,
    /// Words by which others read the owner's memory.
    SingleCopy,
    /// Futexes for short sleeps.
    ShortSleep,
    /// Words that belong to the poll group which starts with the owner.
    PollGroup,
    /// A word: whether one of the owner's calls is polling.
    Waiting,
}

const FIELDS: usize = 7;

/// Where the number of processes is, for readers from outside the job.
const LOCALS_OFFSET: usize = 0;
/// Where the time is until which the node's link is booked, in nanoseconds of the machine's monotonic clock.
const LINK_OFFSET: usize = size_of::<u64>();
const LEASES_OFFSET: usize = APART_BYTES - Leases::BYTES;

#[derive(Clone)]
pub struct NodeMemory {
    store: Arc<Store>,
    /// The store's body, cached here to save a pointer chase.
    body: Lines,
    locals: usize,
    field_words: u16,
    rings: Rings,
}

/// The rings to one receiver: first one for each sender and lane, and then those that senders share.
#[derive(Clone, Copy)]
struct Rings {
    pairs: usize,
    pair_lap_bytes: usize,
    /// These are zero unless the node is *dense*, which means that the pairs' rings would exceed the budget.
    shared: usize,
    shared_lap_bytes: usize,
    preamble_bytes: usize,
}

impl Rings {
    fn new(locals: usize) -> Self {
        let laps = |largest| {
            std::iter::successors(Some(largest), |bytes| Some(bytes / 2))
                .take_while(|&bytes| bytes >= SMALLEST_RING_BYTES)
        };
        let pairs = LANES.len() * locals;
        let fits = |&bytes: &usize| (locals - 1) * pairs * ring::footprint_bytes(bytes) <= ALL_RINGS_BYTES;
        if let Some(pair_lap_bytes) = laps(LARGEST_RING_BYTES).find(fits) {
            return Self { pairs, pair_lap_bytes, shared: 0, shared_lap_bytes: 0, preamble_bytes: 0 };
        }
        // Short frames touch only the start of the overhang.
        let overhang_bytes = ring::payload_bytes(SMALLEST_RING_BYTES);
        let fits = |&bytes: &usize| locals * SHARED_RINGS * (bytes + overhang_bytes) <= ALL_RINGS_BYTES;
        Self {
            pairs,
            pair_lap_bytes: SMALLEST_RING_BYTES,
            shared: SHARED_RINGS,
            shared_lap_bytes: laps(LARGEST_SHARED_RING_BYTES).find(fits).unwrap_or(SMALLEST_RING_BYTES),
            preamble_bytes: PREAMBLE_BYTES,
        }
    }

    /// Where a ring starts, or its preamble if it has one.
    fn offset(self, index: usize) -> usize {
        let stride = |lap_bytes| self.preamble_bytes + ring::footprint_bytes(lap_bytes);
        index.min(self.pairs) * stride(self.pair_lap_bytes)
            + index.saturating_sub(self.pairs) * stride(self.shared_lap_bytes)
    }

    fn bytes(self) -> usize {
        self.offset(self.pairs + self.shared)
    }

    /// The pool has what the rings leave of the budget.
    fn pool_bytes(self, locals: usize) -> usize {
        let used_bytes = match self.shared {
            0 => (locals - 1) * self.bytes(),
            shared => {
                locals
                    * shared
                    * (self.shared_lap_bytes + ring::payload_bytes(self.pair_lap_bytes) + RING_SLACK_BYTES)
            }
        };
        let left_bytes = RINGS_AND_POOL_BYTES.saturating_sub(used_bytes).max(LEAST_POOL_BYTES);
        pool::footprint_bytes(left_bytes.min(locals * POOL_BYTES_A_PROCESS))
    }
}

impl NodeMemory {
    pub fn open(file: OwnedFd, locals: usize) -> io::Result<Self> {
        let rings = Rings::new(locals);
        let field_bytes = (rings.pairs + rings.shared).div_ceil(8).next_multiple_of(APART_BYTES);
        let control_blocks_bytes = locals * FIELDS * field_bytes;
        let desks_offset = (control_blocks_bytes + locals * rings.bytes()).next_multiple_of(PAGE_BYTES);
        let body_bytes = desks_offset + desks_bytes(locals) + rings.pool_bytes(locals);
        let store = Store::open(file, locals, slot_offset(locals), body_bytes)?;
        store.head.word(LOCALS_OFFSET).store(locals as u64, Relaxed);
        Ok(Self {
            body: Lines::new(store.body.clone()),
            store: Arc::new(store),
            locals,
            field_words: (field_bytes / size_of::<u64>()).try_into().map_err(io::Error::other)?,
            rings,
        })
    }

    pub fn locals(&self) -> usize {
        self.locals
    }

    /// The lap of a pair's ring.
    #[inline]
    pub fn ring_bytes(&self) -> usize {
        self.rings.pair_lap_bytes
    }

    /// The lap of each receiver's ring number `index`.
    pub fn lap_bytes(&self, index: usize) -> usize {
        if index < self.rings.pairs { self.rings.pair_lap_bytes } else { self.rings.shared_lap_bytes }
    }

    /// How many rings to one receiver have one sender each. They come before the shared ones.
    pub fn pair_rings(&self) -> usize {
        self.rings.pairs
    }

    /// How many rings there are to one receiver.
    pub fn rings(&self) -> usize {
        self.rings.pairs + self.rings.shared
    }

    pub fn leases(&self) -> Leases {
        Leases::new(self.store.head.slice(LEASES_OFFSET, Leases::BYTES))
    }

    /// See [`SharedMemory::book_link`](shoal_wire::SharedMemory::book_link).
    pub fn book_link(&self, now: Duration, time: Duration, most: Duration) -> Duration {
        let ahead = |until_ns| (Duration::from_nanos(until_ns).saturating_sub(now) + time).min(most);
        let book = |until_ns| (!time.is_zero()).then(|| (now + ahead(until_ns)).as_nanos() as u64);
        let (Ok(before_ns) | Err(before_ns)) =
            self.store.head.word(LINK_OFFSET).fetch_update(Relaxed, Relaxed, book);
        ahead(before_ns)
    }

    pub fn slot(&self, owner: Local) -> Slot {
        slot(&self.store.head, owner)
    }

    /// One word of a field in `owner`'s control block.
    #[inline]
    pub fn word(&self, owner: Local, field: Field, index: usize) -> &AtomicU64 {
        &self.body.as_flattened()[self.first_word(owner, field) + index]
    }

    /// One futex of a field in `owner`'s control block.
    #[inline]
    pub fn futex(&self, owner: Local, field: Field, index: usize) -> &AtomicU32 {
        self.body.region().futex(self.first_word(owner, field) * size_of::<u64>() + index * size_of::<u32>())
    }

    /// The narrow types spare it the checks for overflow.
    #[inline(always)]
    fn first_word(&self, owner: Local, field: Field) -> usize {
        (owner as u32 as usize * FIELDS + field as usize) * usize::from(self.field_words)
    }

    /// Where one of the rings to `receiver` starts, or its preamble if it has one.
    fn ring_offset(&self, receiver: Local, index: usize) -> usize {
        self.first_word(self.locals, Field::Asleep) * size_of::<u64>()
            + receiver * self.rings.bytes()
            + self.rings.offset(index)
    }

    /// `None` unless the node is dense.
    pub fn preamble(&self, receiver: Local, index: usize) -> Option<Preamble> {
        (self.rings.shared > 0)
            .then(|| Preamble(self.body.region().slice(self.ring_offset(receiver, index), PREAMBLE_BYTES)))
    }

    /// Tells `receiver` that its ring number `index` is now in use by `sender`.
    pub fn open_ring(&self, sender: Local, receiver: Local, index: usize) -> ring::Writer {
        let (word, bit) = bitmap::locate(index);
        let senders = self.word(receiver, Field::Senders, word);
        // The receiver polls this word, so a sender that moves between shared rings writes it only if it must.
        if senders.load(Relaxed) & bit == 0 {
            senders.fetch_or(bit, Relaxed);
        }
        ring::Writer::new(self.ring(receiver, index), self.lap_bytes(index), sender)
    }

    /// The memory of one of the rings to `receiver`, with its pages mapped so that no message meets a fault.
    pub fn ring(&self, receiver: Local, index: usize) -> Region {
        let offset = self.ring_offset(receiver, index) + self.rings.preamble_bytes;
        let ring = self.body.region().slice(offset, ring::footprint_bytes(self.lap_bytes(index)));
        // The smallest are those of a node with thousands of rings, of which many carry only a few short frames.
        if self.ring_bytes() > SMALLEST_RING_BYTES {
            ring.populate();
        }
        ring
    }

    /// The memory of the [pool], which ends the body.
    pub fn pool(&self) -> Region {
        let bytes = self.rings.pool_bytes(self.locals);
        self.body.region().slice(self.body.region().len() - bytes, bytes)
    }

    /// The memory through which the processes pass each other datagrams, which comes before the pool.
    pub fn desks(&self) -> Region {
        let (end, bytes) =
            (self.body.region().len() - self.rings.pool_bytes(self.locals), desks_bytes(self.locals));
        self.body.region().slice(end - bytes, bytes)
    }

    pub fn staging_pool(&self) -> StagingPool {
        StagingPool::new(self.store.clone())
    }

    pub fn free_orphans(&self, are_gone: impl FnOnce() -> bool) {
        self.store.free_orphans(are_gone);
    }

    pub fn reserve_segment(&self, bytes: usize) -> u64 {
        self.store.reserve_segment(bytes)
    }

    /// From now on process `me` also detaches from each segment for the sharers that have ended.
    pub fn detach_for_the_dead(&self, me: usize, has_ended: impl Fn(usize) -> bool + Send + Sync + 'static) {
        self.store.lives.get_or_init(|| Lives { me, has_ended: Box::new(has_ended) });
    }

    pub fn attach_segment(&self, key: u64, bytes: usize, sharers: usize) -> Region {
        self.store.attach_segment(key, bytes, sharers)
    }

    pub fn map_segment(&self, key: u64, offset: usize, bytes: usize) -> io::Result<Region> {
        self.store.map_segment(key, offset, bytes)
    }

    pub fn map_for_program(&self, key: u64, bytes: usize) -> io::Result<Region> {
        self.store.map_for_program(key, bytes)
    }

    /// The list of what `process` has forked.
    pub fn offspring(&self, process: Local) -> io::Result<shoal_program::offspring::Offspring<'_>> {
        self.store.offspring(process)
    }
}

fn desks_bytes(locals: usize) -> usize {
    (locals * DESK_BYTES).next_multiple_of(PAGE_BYTES)
}

fn slot_offset(owner: Local) -> usize {
    APART_BYTES + owner * SLOT_BYTES
}

fn slot(head: &Region, owner: Local) -> Slot {
    Slot::new(head.slice(slot_offset(owner), SLOT_BYTES))
}

/// The slots in a node's file. There are none until one of its processes has joined.
pub fn slots_in(file: impl AsFd) -> io::Result<Vec<Slot>> {
    let room_for_slots = (fstat(&file)?.st_size as usize).saturating_sub(APART_BYTES) / SLOT_BYTES;
    if room_for_slots == 0 {
        return Ok(Vec::new());
    }
    let locals = Region::map(&file, 0, APART_BYTES)?.word(LOCALS_OFFSET).load(Relaxed) as usize;
    let head = Region::map(&file, 0, slot_offset(locals.min(room_for_slots)))?;
    Ok((0..locals.min(room_for_slots)).map(|owner| slot(&head, owner)).collect())
}
