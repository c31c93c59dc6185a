//! Memory that the processes of one node have in common.

use std::time::Duration;

use shoal_plan::limits::STRANDS;

use super::{At, Memory};
use crate::Process;

/// A single-writer counter in shared memory, and the signature of the call that raised it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counter {
    /// The count, which only grows.
    pub value: u64,
    /// Written before the value and read after it.
    pub signature: [u64; 2],
}

impl Counter {
    /// Whether it has been raised as far as `wanted`, in that very call. The call's number is the upper half of a value.
    #[inline(always)]
    pub fn has_reached(self, wanted: Self) -> bool {
        (wanted.value..=wanted.value | u64::from(u32::MAX)).contains(&self.value)
            && self.signature == wanted.signature
    }
}

/// Which signals of one large call are worth waking a process for. A rank of a stream signals several times for each slab,
/// and few of those let a given neighbour go on. The default admits all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Thresholds {
    /// That call's. Any signal with another is admitted, since it may show a mismatch.
    pub signature: [u64; 2],
    /// By strand: the least mark that the process waits for.
    pub marks: [u32; STRANDS],
}

impl Thresholds {
    /// Whether raising the counter of `strand` may let the process go on.
    pub fn admit(&self, strand: usize, counter: Counter) -> bool {
        counter.signature != self.signature || counter.value as u32 >= self.marks[strand]
    }
}

/// A part of a segment, for as long as `memory` is held.
pub struct Mapped<M> {
    /// The mapping that holds the part.
    pub memory: M,
    /// Where the part starts in `memory`.
    pub offset: usize,
    /// Its size.
    pub bytes: usize,
}

/// The part of a segment that a call would stage its data in, if the node lent it no other memory.
#[derive(Clone, Copy, Debug)]
pub struct StagingClaim {
    /// The segment's key.
    pub key: u64,
    /// Where the part starts in the segment.
    pub offset: usize,
    /// Its size.
    pub bytes: usize,
    /// How many processes make the same claim.
    pub sharers: usize,
}

/// Staging memory for one call.
pub struct Staging<M> {
    /// Where it is. Its contents are arbitrary.
    pub mapped: Mapped<M>,
    /// Dropping this says that the process will not touch the memory again.
    pub lease: M,
}

/// What another process on the node needs in order to read some memory of this one.
pub type ExposedBuffer = [u64; 2];

/// Shared segments with counters in them, and single copies out of another process's buffer.
pub trait SharedMemory: Memory {
    /// Sets aside a segment: zeroed memory for `sharers` processes of this node. Returns its key, which
    /// no other segment of the node ever has.
    fn reserve_segment(&mut self, bytes: usize, sharers: usize) -> u64;
    /// A handle to a segment, good only for [`map_segment`](Self::map_segment). The segment lasts until each sharer has attached it
    /// and dropped every handle to it.
    fn attach_segment(&mut self, key: u64, bytes: usize, sharers: usize) -> std::io::Result<Self::Region>;
    /// Maps at least `bytes` of the segment with this handle and key, from `offset` on.
    fn map_segment(
        &mut self,
        segment: (&Self::Region, u64),
        offset: usize,
        bytes: usize,
    ) -> std::io::Result<Mapped<Self::Region>>;
    /// Gives all who make a claim the same memory, until each has dropped its lease. They agree by the word at `note`, which is in
    /// the segment. None may make that claim again before then. `None` from a fabric in which the segment always serves.
    fn lease_staging(
        &mut self,
        note: At<Self::Region>,
        claim: StagingClaim,
    ) -> std::io::Result<Option<Staging<Self::Region>>>;
    /// Drops a lease, and wakes whoever sleeps on this process.
    fn end_lease(&mut self, staging: Staging<Self::Region>);
    /// Whether some process has yet to end its lease for a claim.
    fn is_leased(&self, claim: StagingClaim) -> bool;
    /// Writes a counter with release order, and wakes whoever sleeps on this process.
    fn signal(&mut self, at: At<Self::Region>, counter: Counter);
    /// Like [`signal`](Self::signal), for a strand of a large call. It need not wake those whose [`Thresholds`] it does not meet.
    fn signal_strand(&mut self, at: At<Self::Region>, counter: Counter, strand: usize);
    /// Reads a counter with acquire order.
    fn observe(&mut self, at: At<Self::Region>) -> Counter;
    /// Books `time` more on the link that the node's processes share, and returns how far ahead that is then booked, up
    /// to `most`. A fabric that keeps no such book is never paced.
    fn book_link(&mut self, time: Duration, most: Duration) -> Duration;
    /// How many counters at the start of a row of `count` are `wanted`, if the fabric can tell more quickly than by
    /// [observing](Self::observe) each. If the caller `is_idle`, it may wait a fraction of a microsecond for the rest.
    fn count_leading(
        &mut self,
        first: At<Self::Region>,
        count: usize,
        is_idle: bool,
        wanted: impl Fn(Counter) -> bool,
    ) -> usize;
    /// Lets processes of this node read memory directly, from this position on, where the system allows that.
    /// Whether it does never changes.
    fn expose(&mut self, from: At<Self::Region>) -> Option<ExposedBuffer>;
    /// Withdraws every buffer that has been exposed so far.
    fn withdraw_exposed(&mut self);
    /// Whether a process of this node is waiting in a call, and so would answer a frame at once. It is only a hint.
    fn is_waiting(&mut self, process: Process) -> bool;
    /// Reads exposed memory. False if that failed or the buffer was withdrawn, and `to` then holds rubbish.
    fn fetch(
        &mut self,
        exposer: Process,
        exposed_buffer: ExposedBuffer,
        offset: usize,
        to: At<Self::Region>,
        bytes: usize,
    ) -> bool;
}
