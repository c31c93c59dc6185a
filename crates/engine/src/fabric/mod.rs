//! All that the engine asks of the world.

use std::time::Duration;

use shoal_plan::Lane;

use crate::CommId;
use crate::wire::Header;

/// A process's number in the job, spares included. It never changes and is never reused.
pub type Process = usize;

/// A position in some memory.
pub struct At<'a, M>(pub &'a M, pub usize);

impl<M> Clone for At<'_, M> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<M> Copy for At<'_, M> {}

/// A single-writer counter in shared memory, and the signature of the call that raised it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counter {
    /// It only grows.
    pub value: u64,
    /// Written before the value and read after it.
    pub signature: [u64; 2],
}

/// A part of a room, for as long as `memory` is held.
pub struct Mapped<M> {
    /// What holds the part.
    pub memory: M,
    /// Where in that it starts.
    pub offset: usize,
    /// Its size.
    pub bytes: usize,
}

/// What another process on the node needs in order to read some memory of this one.
pub type ExposedBuffer = [u64; 2];

/// Where [`Fabric::gather`] should look. Each costs more than the one before, and includes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sources {
    /// Frames from this node, which take no system call.
    Node,
    /// Frames from other nodes.
    Network,
    /// New connections and everything else.
    All,
}

/// Something that has happened outside the engine.
#[derive(Debug)]
#[repr(u64)] // As for `Outcome`.
pub enum Event<M> {
    /// The next frame from a process has arrived, whole and undamaged.
    Frame {
        /// Its sender.
        from: Process,
        /// Its header.
        header: Header,
        /// Where its payload lies, until the next call of `next_event` or `gather`.
        payload: (M, usize),
        /// The lane that it came on.
        lane: Lane,
    },
    /// Frames for `peer` have made no progress for [`LINK_TIMEOUT`](crate::limits::LINK_TIMEOUT), though new connections
    /// were tried. It comes again for as long as that lasts. The frames are kept, and arrive if the link heals.
    Broken {
        /// The process that they are for.
        peer: Process,
        /// The groups of those that have waited so long.
        comms: Vec<CommId>,
        /// Whether they do get there, but damaged.
        is_damaged: bool,
    },
    /// The node's [agent](crate::Agent) has published a new view. Any [`Sources`] find it.
    View(Vec<u8>),
}

/// For how long the payload of a frame stays as it is.
pub enum Lifetime<'a, M> {
    /// Until [`Fabric::send`] returns.
    Call,
    /// The same bytes lie here until [`Fabric::release_payloads`]: the payload itself, or what it is a copy of. If the frame
    /// is acknowledged by then, they are never copied.
    UntilReleased(At<'a, M>),
}

impl<M> Clone for Lifetime<'_, M> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<M> Copy for Lifetime<'_, M> {}

/// Memory, arithmetic, links and time. No method blocks, and only `send` can be allowed to keep hold of memory passed to it.
pub trait Fabric {
    /// A cheap handle to some bytes: a caller's buffer, scratch, a room or a frame's payload.
    type Memory: Clone;
    /// An operation on a type of element.
    type Operator: Clone;

    /// The time since some fixed instant.
    fn now(&self) -> Duration;

    /// The largest packet that it sends to other nodes, if it knows.
    fn mtu(&self) -> Option<usize> {
        None
    }

    /// New private memory.
    fn allocate(&mut self, bytes: usize) -> Self::Memory;
    /// Gives back memory that is idle. It is slow, and called only as a flood comes and goes.
    fn tidy(&mut self) {}
    /// Fills `to` from memory.
    fn read(&mut self, from: At<Self::Memory>, to: &mut [u8]);
    /// Writes `from` into memory.
    fn write(&mut self, to: At<Self::Memory>, from: &[u8]);
    /// Copies between ranges that do not overlap.
    fn copy(&mut self, from: At<Self::Memory>, to: At<Self::Memory>, bytes: usize);
    /// The same, to memory that would leave the cache before it is read.
    fn copy_uncached(&mut self, from: At<Self::Memory>, to: At<Self::Memory>, bytes: usize) {
        self.copy(from, to, bytes);
    }
    /// Whether the bytes lie in many short runs, which makes each pass over them dear, and a fetch very dear.
    fn is_fragmented(&self, _memory: &Self::Memory) -> bool {
        false
    }
    /// Carries out [`Step::Combine`](shoal_plan::Step::Combine).
    fn combine(
        &mut self,
        operator: &Self::Operator,
        operands: [At<Self::Memory>; 2],
        to: At<Self::Memory>,
        bytes: usize,
    );
    /// Carries out [`Step::Fold`](shoal_plan::Step::Fold).
    fn fold(
        &mut self,
        operator: &Self::Operator,
        first: At<Self::Memory>,
        stride: usize,
        count: usize,
        to: At<Self::Memory>,
        bytes: usize,
    );
    /// The [`wire::checksum`](crate::wire::checksum) of a range.
    fn checksum(&mut self, from: At<Self::Memory>, bytes: usize) -> u32;
    /// The checksum of some bytes and then this range, given that of the former, which is 0 if there are none.
    fn extend_checksum(&mut self, sum: u32, from: At<Self::Memory>, bytes: usize) -> u32 {
        let mut range = vec![0; bytes];
        self.read(from, &mut range);
        crate::wire::extend_checksum(sum, &range)
    }

    /// Sets aside a *room*: zeroed memory for `occupants` processes of this node. Returns its key, which
    /// no other room of the node ever has.
    fn reserve_segment(&mut self, bytes: usize, sharers: usize) -> u64;
    /// A handle to a room, good only for [`map_segment`](Self::map_segment). The room lasts until each occupant has entered it
    /// and dropped every handle to it.
    fn attach_segment(&mut self, key: u64, bytes: usize, sharers: usize) -> std::io::Result<Self::Memory>;
    /// Maps at least `bytes` of the room with this handle and key, from `offset` on.
    fn map_segment(
        &mut self,
        (segment, _key): (&Self::Memory, u64),
        offset: usize,
        bytes: usize,
    ) -> std::io::Result<Mapped<Self::Memory>> {
        Ok(Mapped { memory: segment.clone(), offset, bytes })
    }
    /// Writes a counter with release order, and wakes whoever sleeps on this process.
    fn signal(&mut self, at: At<Self::Memory>, counter: Counter);
    /// Reads a counter with acquire order.
    fn observe(&mut self, at: At<Self::Memory>) -> Counter;

    /// Lets processes of this node read memory directly, from this position on, where the system allows that.
    /// Whether it does never changes.
    fn expose(&mut self, from: At<Self::Memory>) -> Option<ExposedBuffer>;
    /// Whether memory lies in many runs, which makes it dear to fetch from or into.
    fn is_scattered(&self, _memory: &Self::Memory) -> bool {
        false
    }
    /// Whether memory is known to have no bytes.
    fn is_empty(&self, _memory: &Self::Memory) -> bool {
        false
    }
    /// Makes up to `bytes` of `buffer` equal to the `copy` that [`Engine::move_onto_copies`](crate::Engine::move_onto_copies) was given for it.
    fn copy_back(&mut self, _copy: &Self::Memory, _buffer: &Self::Memory, _bytes: usize) {
        unreachable!("this fabric makes no such copies")
    }
    /// Cancels every loan made so far.
    fn withdraw_exposed(&mut self);
    /// Reads lent memory. False if that failed or the loan was recalled, and `to` then holds rubbish.
    fn fetch(
        &mut self,
        exposer: Process,
        exposed_buffer: ExposedBuffer,
        offset: usize,
        to: At<Self::Memory>,
        bytes: usize,
    ) -> bool;

    /// The largest payload that crosses to `to` without waiting for the receiver, at most
    /// [`MESSAGE_BYTES`](shoal_plan::limits::MESSAGE_BYTES). Within a node, no frame may be larger.
    fn frame_bytes(&self, to: Process) -> usize;
    /// Whether earlier frames to `to` are still queued here. If so, more would only add to the queue.
    fn is_congested(&mut self, to: Process, lane: Lane) -> bool;
    /// Sends a frame to another process, where it arrives once, after all earlier ones on the lane. What cannot leave at once is
    /// copied and queued.
    fn send(
        &mut self,
        to: Process,
        lane: Lane,
        header: &Header,
        payload: At<Self::Memory>,
        lifetime: Lifetime<Self::Memory>,
    );
    /// Copies the payloads that may yet have to be sent again, and lets go of the memory that they were sent from.
    fn release_payloads(&mut self) {}
    /// Replaces this process's report to its node's [agent](crate::Agent), and wakes that.
    fn publish_report(&mut self, bytes: &[u8]);
    /// Drops what is queued for a failed process, and any connection to it.
    fn forget(&mut self, process: Process);

    /// Sends what it can of the queued frames, and looks for a bounded number of new events.
    fn gather(&mut self, sources: Sources);
    /// The next of the events that `gather` found.
    fn next_event(&mut self) -> Option<Event<Self::Memory>>;
    /// Allows frames that this pass has yet to hand out to be left for the next, if they cost nothing where they are.
    fn cut_pass_short(&mut self) {}
    /// Allows the bulk lane's connections to be left for the next pass.
    fn hold_bulk(&mut self) {}

    /// Lets the fabric leave for a later pass what comes from the same sender as the last event.
    fn cut_burst_short(&mut self) {}
    /// Whether any frame is still queued here.
    fn has_backlog(&self) -> bool;
    /// The peers on other nodes whose frames have made no progress for [`LINK_WARNING`](crate::limits::LINK_WARNING) or more,
    /// and for how long. It leaves out those on a link that is known to be full.
    fn stuck_peers(&self) -> Vec<(Process, Duration)> {
        Vec::new()
    }

    /// Whether a thread other than the caller might yet send this process a message. It may be slow.
    fn has_other_callers(&self) -> bool {
        false
    }
}
