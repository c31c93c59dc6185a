//! A long buffer cut into chunks, each chunk into a slice for each *owner* node, and the second half that large
//! broadcasts and reductions have in common: owners send their slices to whoever wants the whole.

use std::ops::Range;
use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, copy, cut_bytes};
use crate::limits::RING_BYTES;
use crate::reduce_scatter_phase::{Division, Extent};
use crate::stream::{RING_WINDOWS, STREAM_STRANDS, Schedule, Slab, SlabSource, Stream};
use crate::{BufferOffset, Node, Problem, Space, Step, Strand};

/// The strands that a [`Gathering`] adds to a plan.
pub(crate) const GATHERING_STRANDS: usize = STREAM_STRANDS + 1;

/// A chunk is made, travels and is unpacked, so a ring needs this many to keep all three going.
pub(crate) const LEAST_DEPTH: usize = 3;

/// The slice that stays in the caches while it is handed on. On a single node, that is the whole chunk.
pub(crate) const LOCAL_CHUNK_BYTES: usize = 128 << 10;

/// How the buffer is cut.
#[derive(Clone, Copy)]
pub(crate) struct Slices {
    pub owners: usize,
    pub rounds: usize,
    /// The size of the largest slice.
    pub slice_bytes: usize,
    /// How many chunks are staged at a time.
    pub depth: usize,
    element_bytes: usize,
    bytes: usize,
    /// The one node that owns nothing.
    exempt: Option<Node>,
}

impl Slices {
    /// Coarse and fine cuts, for slices that take at most `copies` times their size in any one round of a ring.
    pub fn choices(problem: &Problem, exempt: Option<Node>, most_bytes: usize, copies: usize) -> Vec<Self> {
        let Problem { layout, call, machine } = problem;
        let element_bytes = call.collective.element_bytes();
        let (elements, owners) = (call.bytes / element_bytes, layout.nodes() - usize::from(exempt.is_some()));
        let most_bytes =
            if layout.nodes() == 1 { LOCAL_CHUNK_BYTES } else { most_bytes.min(LOCAL_CHUNK_BYTES) };
        let most_bytes = most_bytes.min(RING_BYTES / LEAST_DEPTH / copies.max(owners));
        let cut_at = |bytes: usize| {
            let rounds = elements.div_ceil(owners * (bytes / element_bytes).max(1));
            let slice_bytes = elements.div_ceil(owners * rounds) * element_bytes;
            let wanted = (RING_WINDOWS * machine.window_bytes()).div_ceil(owners * slice_bytes);
            let depth =
                wanted.min(Ring::most_slots(copies.max(owners) * slice_bytes)).max(LEAST_DEPTH).min(rounds);
            Self { owners, rounds, slice_bytes, depth, element_bytes, bytes: call.bytes, exempt }
        };
        let mut choices = vec![cut_at(most_bytes), cut_at(most_bytes / 4)];
        choices.dedup_by_key(|slices| slices.rounds);
        choices
    }

    /// The bytes of the buffer that `owner` has in a round.
    pub fn slice(&self, round: usize, owner: Node) -> Range<usize> {
        self.nth(round * self.owners + owner - usize::from(self.exempt.is_some_and(|exempt| exempt < owner)))
    }

    /// All the slices of a round.
    pub fn chunk(&self, round: usize) -> Range<usize> {
        self.nth(round * self.owners).start..self.nth((round + 1) * self.owners - 1).end
    }

    fn nth(&self, index: usize) -> Range<usize> {
        cut_bytes(self.bytes, self.element_bytes, self.rounds * self.owners, index)
    }
}

impl Division for Slices {
    fn extent(&self) -> Extent {
        Extent { rounds: self.rounds, slice_bytes: self.slice_bytes, depth: self.depth }
    }

    fn owns(&self, node: Node) -> bool {
        self.exempt != Some(node)
    }

    fn bytes(&self, round: usize, owner: Node) -> usize {
        self.slice(round, owner).len()
    }

    fn extract(
        &self,
        round: usize,
        owner: Node,
        from: BufferOffset,
        to: BufferOffset,
        steps: &mut Vec<Step>,
    ) {
        let slice = self.slice(round, owner);
        copy(steps, from + slice.start, to, slice.len());
    }
}

/// Appends the steps after which this node's own part of a round's chunk is in the ring.
type AwaitOwn = Box<dyn Fn(usize, &mut Vec<Step>) + Send + Sync>;

/// Assembles each chunk in a ring from the owners' slices, and copies it to the output.
pub(crate) struct Gathering {
    builder: PlanBuilder,
    slices: Slices,
    stream: Stream,
    chunks: Ring,
    unpack_strand: usize,
    await_own: AwaitOwn,
}

impl Gathering {
    /// `wants` says which nodes need the whole.
    pub fn new(
        builder: &mut PlanBuilder,
        slices: Slices,
        window_bytes: usize,
        first_strand: usize,
        wants: impl Fn(Node) -> bool,
        await_own: impl Fn(usize, &mut Vec<Step>) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let sources = slices.owners.min(builder.layout.nodes() - 1);
        let window_slabs = (window_bytes / slices.slice_bytes).max(2);
        let schedule = Schedule { rounds: slices.rounds, window_slabs, sources, first_strand };
        let stream = Stream::new(builder, schedule, |from, to| slices.owns(from) && wants(to)).rotating();
        let chunks = builder.ring(slices.depth, slices.owners * slices.slice_bytes);
        let unpack_strand = first_strand + STREAM_STRANDS;
        Arc::new(Self {
            builder: builder.clone(),
            slices,
            stream,
            chunks,
            unpack_strand,
            await_own: Box::new(await_own),
        })
    }

    /// Where `owner`'s slice of a round belongs.
    pub fn place(&self, round: usize, owner: Node) -> BufferOffset {
        self.chunk(round) + (self.slices.slice(round, owner).start - self.slices.chunk(round).start)
    }

    pub fn chunk(&self, round: usize) -> BufferOffset {
        self.chunks.slot(round)
    }

    /// Waits until a round's chunk may be written. Returns the round that had its slot before.
    pub fn await_vacant(&self, round: usize, steps: &mut Vec<Step>) -> Option<usize> {
        let earlier = self.chunks.predecessor(round)?;
        steps.push(self.builder.await_all(self.unpack_strand, earlier + 1));
        Some(earlier)
    }

    pub fn strands(self: Arc<Self>) -> impl Iterator<Item = Strand> {
        let (stream, rounds) = (self.stream.strands(self.clone()), self.slices.rounds);
        stream.into_iter().chain([Strand::repeat(rounds, move |round, steps| self.unpack(round, steps))])
    }

    /// Its counter also vouches that the node is done with the chunk, for which the first rank answers.
    fn unpack(&self, round: usize, steps: &mut Vec<Step>) {
        let (builder, chunk) = (&self.builder, self.slices.chunk(round));
        if builder.wants_result() || builder.local == 0 {
            (self.await_own)(round, steps);
            steps.extend(self.stream.incoming(round).map(|slab| self.stream.await_received(slab)));
        }
        if builder.wants_result() {
            copy(steps, self.chunk(round), Space::Output.at(chunk.start), chunk.len());
        }
        if builder.local == 0 {
            steps.extend(self.stream.outgoing(round).map(|slab| self.stream.await_sent(slab)));
        }
        steps.push(Step::Signal { mark: round + 1 });
    }
}

impl SlabSource for Gathering {
    fn bytes(&self, slab: Slab) -> usize {
        self.slices.slice(slab.round, slab.from).len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        (self.await_own)(slab.round, steps);
        self.place(slab.round, slab.from)
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        self.await_vacant(slab.round, steps);
        self.place(slab.round, slab.from)
    }
}
