//! The reduce-scatter phase, which is the first half of the large reductions: each node sends its values for each slice
//! straight to the slice's *owner*.
//!
//! No value is combined on the way, so the owner can keep the [order](crate::order) on any placement. What it then does
//! with the rows is up to the algorithm, which supplies the strand [`FINISH`].

use std::ops::Range;
use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, cut_bytes};
use crate::limits::{MESSAGE_BYTES, RING_BYTES, SHARE_BYTES};
use crate::order::{Merger, Operand, Subtree, values};
use crate::slices::LEAST_DEPTH;
use crate::stream::{STREAM_STRANDS, Schedule, Slab, SlabSource, Stream};
use crate::{BufferOffset, Node, Reduction, Rows, Step, Strand};

const PACK: usize = 0;
pub(crate) const FINISH: usize = 1;
const STREAM: usize = 2;

/// The strands of a reduce-scatter phase, which are the first of its plan.
pub(crate) const REDUCE_SCATTER_PHASE_STRANDS: usize = STREAM + STREAM_STRANDS;

/// Which node owns what of the buffer, in each round.
pub(crate) trait Division: Send + Sync + 'static {
    fn extent(&self) -> Extent;

    fn owns(&self, node: Node) -> bool;

    /// The size of a slice.
    fn bytes(&self, round: usize, owner: Node) -> usize;

    /// Appends the steps that copy a slice of the buffer at `from`.
    fn extract(&self, round: usize, owner: Node, from: BufferOffset, to: BufferOffset, steps: &mut Vec<Step>);
}

/// How much there is to a [`Division`].
#[derive(Clone, Copy)]
pub(crate) struct Extent {
    pub rounds: usize,
    /// The size of the largest slice.
    pub slice_bytes: usize,
    /// How many rounds are staged at a time.
    pub depth: usize,
}

/// Whether slices of a single element fit, if a node sends at most `most_values` and an owner holds `rows`.
pub(crate) fn can_stage(reduction: Reduction, most_values: usize, rows: usize) -> bool {
    reduction.element_bytes <= (MESSAGE_BYTES / most_values).min(RING_BYTES / LEAST_DEPTH / rows)
}

/// One rank's part in the reduce-scatter phase.
pub(crate) struct ReduceScatterPhase {
    builder: PlanBuilder,
    reduction: Reduction,
    division: Box<dyn Division>,
    stream: Stream,
    /// The ranks' slices for other owners, a row for each rank, by slab index.
    outbox: Ring,
    /// By round: the ranks' slices for this node, and then each other node's values, a row for each.
    inbox: Ring,
    /// The strand whose counters say that a round's rows are no longer needed.
    releaser: usize,
    /// The first row of each node in the inbox, and the number of values that it sends.
    rows: Vec<(usize, usize)>,
    /// Every row of the outbox, and what they are reduced to.
    own_operands: Vec<Operand<usize>>,
    own_values: Vec<Subtree>,
    /// Sending and finishing run side by side, so each has its own scratch.
    loader: Merger,
    finisher: Merger,
    message: BufferOffset,
}

impl ReduceScatterPhase {
    /// `counts` says how many rows each node sends: one for each of its [`values`], or else for each of its ranks.
    pub fn new(
        builder: &mut PlanBuilder,
        reduction: Reduction,
        division: impl Division,
        counts: &[usize],
        window_bytes: usize,
        releaser: usize,
    ) -> Arc<Self> {
        let (layout, Extent { rounds, slice_bytes, depth }) = (builder.layout.clone(), division.extent());
        let leaf = |(at, rank)| Operand { ranks: rank..rank + 1, at };
        let own_operands: Vec<_> = layout.ranks_on(builder.node).enumerate().map(leaf).collect();
        let (mut inbox_rows, mut rows) = (builder.locals, Vec::with_capacity(counts.len()));
        for (node, &count) in counts.iter().enumerate() {
            rows.push((if node == builder.node { 0 } else { inbox_rows }, count));
            inbox_rows += if node == builder.node { 0 } else { count };
        }
        let mean_slab_bytes = slice_bytes * counts.iter().sum::<usize>() / counts.len();
        let (window_slabs, sources) = ((window_bytes / mean_slab_bytes).max(2), layout.nodes() - 1);
        let schedule = Schedule { rounds, window_slabs, sources, first_strand: STREAM };
        let stream = Stream::new(builder, schedule, |_, to| division.owns(to)).rotating();

        let slot_bytes = builder.locals * slice_bytes;
        let outbox = builder.ring((depth * sources).min(Ring::most_slots(slot_bytes)), slot_bytes);
        let inbox = builder.ring(depth, inbox_rows * slice_bytes);
        let [loader, finisher] = [(); 2].map(|()| Merger::new(builder, reduction, slice_bytes));
        let own_values = values(&layout, builder.node..builder.node + 1, reduction);
        let message = builder.scratch(own_values.len() * slice_bytes);
        Arc::new(Self {
            builder: builder.clone(),
            division: Box::new(division),
            stream,
            outbox,
            inbox,
            releaser,
            rows,
            reduction,
            own_operands,
            own_values,
            loader,
            finisher,
            message,
        })
    }

    /// `finish` is given a round, this rank's share of the node's slice once all the rows are there, and the steps.
    /// The counter that follows also says that the round's input has been read.
    pub fn strands(
        self: &Arc<Self>,
        finish: impl Fn(&Self, usize, Range<usize>, &mut Vec<Step>) + Send + Sync + 'static,
    ) -> Vec<Strand> {
        let (packer, finisher, rounds) = (self.clone(), self.clone(), self.division.extent().rounds);
        let mut strands = vec![
            Strand::repeat(rounds, move |round, steps| packer.pack(round, steps)),
            Strand::repeat(rounds, move |round, steps| {
                if let Some(share) = finisher.await_share(round, steps) {
                    finish(&finisher, round, share, steps);
                }
                steps.push(Step::Signal { mark: round + 1 });
            }),
        ];
        strands.extend(self.stream.strands(self.clone()));
        strands
    }

    /// The rows that `node` has in a round's inbox.
    pub fn rows_of(&self, round: usize, node: Node) -> Rows {
        let bytes = self.division.bytes(round, self.builder.node);
        (self.inbox.slot(round) + self.rows[node].0 * bytes).every(bytes)
    }

    /// Reduces a share of the round's rows into the same share of a slice at `to`.
    pub fn reduce(&self, round: usize, share: Range<usize>, to: BufferOffset, steps: &mut Vec<Step>) {
        let (rows, whole) = (self.rows_of(round, self.builder.node), 0..self.builder.layout.size());
        let to = (to + share.start).every(share.len());
        self.finisher.merge(&self.inbox_operands(), |&row| rows.row(row) + share.start, &[whole], to, steps);
    }

    /// Turns a share of each of the round's rows into the scan up to that row, or up to the one before it.
    pub fn scan(&self, round: usize, share: Range<usize>, is_exclusive: bool, steps: &mut Vec<Step>) {
        let (rows, bytes) = (self.rows_of(round, self.builder.node), share.len());
        let place = |&row: &usize| rows.row(row) + share.start;
        let mut operands = self.inbox_operands();
        operands.sort_by_key(|operand| operand.ranks.start);
        self.finisher.scan(&operands, &place, bytes, steps);
        for pair in operands.windows(2).rev().filter(|_| is_exclusive) {
            let [from, to] = [0, 1].map(|index| place(&pair[index].at).every(0));
            steps.push(Step::Copy { from, to, count: 1, bytes });
        }
    }

    /// Every row of the inbox. Where placement keeps values apart there is one for each rank, too many to keep between
    /// rounds.
    fn inbox_operands(&self) -> Vec<Operand<usize>> {
        let (layout, mut operands) = (&self.builder.layout, self.own_operands.clone());
        for (node, &(first, count)) in
            self.rows.iter().enumerate().filter(|&(node, _)| node != self.builder.node)
        {
            let values = if count == layout.locals(node) {
                layout.ranks_on(node).map(|rank| rank..rank + 1).collect()
            } else {
                values(layout, node..node + 1, self.reduction)
            };
            operands.extend(values.into_iter().zip(first..).map(|(ranks, at)| Operand { ranks, at }));
        }
        self.finisher.arrange(&mut operands);
        operands
    }

    /// Packing's counter after the slice for the owner `shift` nodes on. The node's own comes last.
    fn packed(&self, round: usize, owner: Node) -> usize {
        let nodes = self.builder.layout.nodes();
        round * nodes + (owner + nodes - self.builder.node - 1) % nodes + 1
    }

    fn pack(&self, round: usize, steps: &mut Vec<Step>) {
        let (builder, division) = (&self.builder, &self.division);
        let deposit = |owner: Node, slot: BufferOffset, steps: &mut Vec<Step>| {
            let row = slot + builder.local * division.bytes(round, owner);
            division.extract(round, owner, builder.input(), row, steps);
        };
        for slab in self.stream.outgoing(round) {
            // The slot's last user is further back if some slab indices belong to a node that owns nothing.
            let mut earlier = std::iter::successors(Some(slab.slab_index), |&slab_index| {
                self.outbox.predecessor(slab_index)
            })
            .skip(1);
            let earlier = earlier.find(|&slab_index| division.owns(self.stream.outgoing_at(slab_index).to));
            steps.extend(
                earlier.map(|slab_index| self.stream.await_sent(self.stream.outgoing_at(slab_index))),
            );
            deposit(slab.to, self.outbox.slot(slab.slab_index), steps);
            steps.push(Step::Signal { mark: self.packed(round, slab.to) });
        }
        if division.owns(builder.node) {
            self.await_inbox(round, steps);
            deposit(builder.node, self.inbox.slot(round), steps);
        }
        steps.push(Step::Signal { mark: self.packed(round, builder.node) });
    }

    fn await_inbox(&self, round: usize, steps: &mut Vec<Step>) {
        steps.extend(
            self.inbox.predecessor(round).map(|earlier| self.builder.await_all(self.releaser, earlier + 1)),
        );
    }

    /// Waits for this rank's share of a round's slice. The shares rotate, so that short slices employ everybody too.
    /// One rank waits even for an empty slice.
    fn await_share(&self, round: usize, steps: &mut Vec<Step>) -> Option<Range<usize>> {
        let builder = &self.builder;
        let bytes =
            if self.division.owns(builder.node) { self.division.bytes(round, builder.node) } else { 0 };
        let shares = bytes.div_ceil(SHARE_BYTES).clamp(1, builder.locals);
        let index = (builder.local + builder.locals - round * shares % builder.locals) % builder.locals;
        if index >= shares {
            return None;
        }
        steps.push(builder.await_all(PACK, self.packed(round, builder.node)));
        steps.extend(self.stream.incoming(round).map(|slab| self.stream.await_received(slab)));
        Some(cut_bytes(bytes, builder.call.collective.element_bytes(), shares, index))
            .filter(|share| !share.is_empty())
    }
}

impl SlabSource for ReduceScatterPhase {
    fn bytes(&self, slab: Slab) -> usize {
        self.rows[slab.from].1 * self.division.bytes(slab.round, slab.to)
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        steps.push(self.builder.await_all(PACK, self.packed(slab.round, slab.to)));
        let rows = self.outbox.slot(slab.slab_index).every(self.division.bytes(slab.round, slab.to));
        if self.rows[self.builder.node].1 == self.builder.locals || rows.stride == 0 {
            return rows.first;
        }
        let to = self.message.every(rows.stride);
        self.loader.merge(&self.own_operands, |&row| rows.row(row), &self.own_values, to, steps);
        self.message
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        self.await_inbox(slab.round, steps);
        self.rows_of(slab.round, slab.from).first
    }
}
