//! The language of plans.
//!
//! A rank's plan is a few *strands*. Each runs its steps in order, and all run side by side, so that
//! packing, sending and unpacking never wait for each other without cause. Each strand of each rank has
//! one counter in shared memory, which only it writes. Counters are the only order between strands,
//! whether of one rank or of two on a node. Messages are the only order between nodes.
//!
//! Every plan must also see to it that no rank finishes before all have started. The engine relies on that to find
//! mismatched calls, to bound unexpected messages and to reuse shared space two calls later.

use std::ops::{Add, Range};

use crate::Rank;

/// The memory that a step can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Space {
    /// The caller's send buffer. Never written.
    Input,
    /// The caller's receive buffer.
    Output,
    /// Private to the rank, and undefined when the call starts.
    Scratch,
    /// Common to the communicator's ranks on one node, and undefined when the call starts.
    Shared,
}

/// An address in a [`Space`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BufferOffset {
    /// Which memory.
    pub space: Space,
    /// Bytes from its start.
    pub offset: usize,
}

impl Space {
    /// The address `offset` bytes into this space.
    pub const fn at(self, offset: usize) -> BufferOffset {
        BufferOffset { space: self, offset }
    }
}

impl Add<usize> for BufferOffset {
    type Output = Self;

    fn add(self, bytes: usize) -> Self {
        self.space.at(self.offset + bytes)
    }
}

/// Addresses at a fixed distance from each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rows {
    /// The first row.
    pub first: BufferOffset,
    /// Bytes from the start of one row to the start of the next.
    pub stride: usize,
}

impl BufferOffset {
    /// Rows that start here.
    pub const fn every(self, stride: usize) -> Rows {
        Rows { first: self, stride }
    }
}

impl Rows {
    /// The address of one row.
    pub fn row(self, index: usize) -> BufferOffset {
        self.first + index * self.stride
    }
}

/// One thing for a strand to do. In `Combine` and `Fold`, `to` may be exactly one of the operands.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's sentence explains its fields")]
pub enum Step {
    /// Copies `count` rows of `bytes` each.
    Copy { from: Rows, to: Rows, count: usize, bytes: usize },
    /// Element by element, `to = op(left, right)`.
    Combine { left: BufferOffset, right: BufferOffset, to: BufferOffset, bytes: usize },
    /// Element by element, `to` = the reference tree over `count` rows. One row is copied, with NaNs
    /// made canonical.
    Fold { from: Rows, count: usize, to: BufferOffset, bytes: usize },
    /// Raises this strand's counter to `mark`, which publishes all that the strand has done. Counters
    /// stand at zero when a call starts.
    Signal { mark: usize },
    /// Waits until the counter of `strand` has reached `mark` on each of the node's ranks in `locals`.
    Await { locals: Range<usize>, strand: usize, mark: usize },
    /// Lets the node's ranks read this part of the input or output. A rank exposes a buffer at most once in a call, and
    /// must neither write the part afterwards nor finish before its readers are done.
    Expose { from: BufferOffset, bytes: usize },
    /// Copies from `offset` bytes into what another of the node's ranks has exposed. Counters must order it after the
    /// `Expose`, like any other read after a write.
    Fetch { local: usize, offset: usize, to: BufferOffset, bytes: usize },
    /// Waits like `Await`, but only to keep a link's queue short for the sake of other traffic. It orders nothing, and
    /// a rank that expects no other traffic passes it at once. So does one that computes for so long between its calls
    /// that the window has to grow by more than `widening` halves.
    Pace { local: usize, strand: usize, mark: usize, widening: usize },
    /// Says that the node's stream has got this far, in thousandths of its narrowest window. The engine times it, to choose
    /// among the windows. It does not wait.
    Milestone { windows_per_mille: usize },
    /// Sends to a rank on another node. It waits for nothing but room on the link.
    Send { to: Rank, tag: u8, from: BufferOffset, bytes: usize },
    /// In a strand that [sends in place](Strand::sending_in_place): frees the sources of all its sends but the last `kept`. It does
    /// not wait, since one that may yet have to be sent again is copied.
    Release { kept: usize },
    /// Says where a message goes, and does not wait. It may be written there at any time until it has been awaited, in this round or
    /// a later one. Messages with the same sender and tag arrive in order, provided that all or none of them are empty.
    PostReceive { from: Rank, tag: u8, to: BufferOffset, bytes: usize },
    /// Waits for the strand's `count` oldest posted receives that it has not awaited yet.
    AwaitReceive { count: usize },
    /// Writes a digest of counts, in [`STAMP_BYTES`](crate::limits::STAMP_BYTES).
    Stamp { to: BufferOffset, digest: u64 },
    /// Fails the call unless the stamp that came from a rank has this digest. So does a message of another length
    /// than its `PostReceive`.
    Verify { from: Rank, at: BufferOffset, digest: u64 },
    /// Replaces the first of `count` stamps by the wrapping sum of them all.
    AddStamps { rows: Rows, count: usize },
    /// Fails the call unless a stamp is zero, which shows that no [run is unpaired](crate::unpaired_run).
    VerifyBalance { at: BufferOffset },
}

impl Step {
    /// About how long it keeps a core, as the bytes that could be sent in that time.
    pub fn work_bytes(&self) -> usize {
        match *self {
            Self::Send { bytes, .. } => bytes,
            Self::Copy { count, bytes, .. } | Self::Fold { count, bytes, .. } => count * bytes / 2,
            Self::Combine { bytes, .. } | Self::Fetch { bytes, .. } => bytes / 2,
            _ => 0,
        }
    }
}

/// The two classes of traffic. Each has its own connections, and each communicator runs one call at a time on each, so
/// a small call overtakes a large one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Lane {
    /// Whatever is short and urgent, including every empty message.
    Small,
    /// Streams of data.
    Bulk,
}

/// A sequence of steps, in rounds that are written out one at a time, so that a plan's size does not
/// depend on the size of the data or of the job.
pub struct Strand {
    rounds: usize,
    source: Source,
    /// The strand that awaits the receives which this one posts, if that is another.
    pub awaiter: Option<usize>,
    /// Whether the source of a send is in use until it is [released](Step::Release), or the call ends. In a call's first
    /// stage, sources are copied all the same until strand 0 of each of the node's ranks has signalled.
    pub sends_in_place: bool,
    /// Whether the network may read the source of a send until it has arrived. The strand must send only from the input, and
    /// no rank may finish before all have received.
    pub sends_zero_copy: bool,
    /// The memory of the tables that its rounds are written from, if those grow with the data.
    pub table_bytes: usize,
}

enum Source {
    /// The steps of its only round.
    List(Vec<Step>),
    Writer(Box<RoundWriter>),
}

type RoundWriter = dyn Fn(usize, &mut Vec<Step>) + Send + Sync;

impl Strand {
    /// A strand whose steps in each round are what `write` appends, as a pure function of the round.
    pub fn repeat(rounds: usize, write: impl Fn(usize, &mut Vec<Step>) + Send + Sync + 'static) -> Self {
        Self::new(rounds, Source::Writer(Box::new(write)))
    }

    /// A strand of one round, or of none if there are no steps.
    pub fn once(mut steps: Vec<Step>) -> Self {
        steps.shrink_to_fit();
        Self::new(usize::from(!steps.is_empty()), Source::List(steps))
    }

    fn new(rounds: usize, source: Source) -> Self {
        Self { rounds, source, awaiter: None, sends_in_place: false, sends_zero_copy: false, table_bytes: 0 }
    }

    /// States the memory of its tables.
    pub fn holding(self, table_bytes: usize) -> Self {
        Self { table_bytes, ..self }
    }

    /// Leaves this strand's receives for strand number `awaiter` to await, so that it can go on posting more. The other must
    /// learn of each by a counter first.
    pub fn posting_for(self, awaiter: usize) -> Self {
        Self { awaiter: Some(awaiter), ..self }
    }

    /// Has the sources of this strand's sends serve as the copies for sending again.
    pub fn sending_in_place(self) -> Self {
        Self { sends_in_place: true, ..self }
    }

    /// Gives up the steps of a strand that was made by [`once`](Self::once), which can be as many as the communicator
    /// has ranks. Any other is given back.
    pub fn into_steps(self) -> Result<Vec<Step>, Self> {
        match self.source {
            Source::List(steps) => Ok(steps),
            Source::Writer(_) => Err(self),
        }
    }

    /// The number of rounds.
    pub fn rounds(&self) -> usize {
        self.rounds
    }

    /// Replaces `steps` by those of `round`.
    pub fn write_round(&self, round: usize, steps: &mut Vec<Step>) {
        steps.clear();
        match &self.source {
            Source::List(listed) => steps.extend_from_slice(listed),
            Source::Writer(write) => write(round, steps),
        }
    }
}

/// One rank's part in one call. It is complete when all its strands are.
pub struct Plan {
    /// The call's lane, which is the same on every rank.
    pub lane: Lane,
    /// A strand's position here is its number in [`Step::Await`].
    pub strands: Vec<Strand>,
    /// The size of [`Space::Scratch`].
    pub scratch_bytes: usize,
    /// How much of [`Space::Shared`] this rank uses, from its start.
    pub shared_bytes: usize,
    /// How much of that, from [`staging_offset`](crate::limits::staging_offset) on, may lie apart from the counters: all or none.
    /// It is the same on every rank of a node.
    pub staging_bytes: usize,
}
