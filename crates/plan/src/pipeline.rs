//! Pipelines: pieces of a long buffer that are handed from each node to the next: what a ring and a chain have in
//! common.
//!
//! A node receives a numbered series of *visits*. At each, a piece may arrive from the node before, the ranks may
//! load their data on it or unload it, and it may go on to the node after. A [`Route`] says which of these
//! happen. The slabs travel on a [stream](crate::stream) with one source and one target, a round for each visit.

use std::ops::Range;
use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, await_one, copy, cut_bytes};
use crate::limits::{MARK_BITS, MESSAGE_BYTES, RING_BYTES, SHARE_BYTES};
use crate::order::{Merger, Operand, Subtree};
use crate::slices::LOCAL_CHUNK_BYTES;
use crate::stream::{self, STREAM_STRANDS, Schedule, Slab, SlabSource, Stream};
use crate::{BufferOffset, Collective, Node, Problem, Rows, Space, Step, Strand};

const LOAD: usize = 0;
const MERGE: usize = 1;
const STREAM: usize = 2;
const UNLOAD: usize = STREAM + STREAM_STRANDS;

/// The strands of a pipeline, which are the first of its plan.
pub(crate) const PIPELINE_STRANDS: usize = UNLOAD + 1;

/// The fewest slabs that may be on their way to a node.
pub(crate) const LEAST_WINDOW_SLABS: usize = 4;

/// The visits that a node stages at a time: a window arriving, one leaving and one being loaded.
const DEPTH: usize = 3 * LEAST_WINDOW_SLABS;

/// One piece's stay at one node.
pub(crate) struct Visit {
    /// The bytes of a buffer, or of each block, that the piece stands for.
    pub part: Range<usize>,
    /// The node where it set out.
    pub origin: Node,
    pub arrives: bool,
    pub loads: bool,
    pub unloads: bool,
    /// How many rows the size of `part` go on to the next node.
    pub leaving_rows: usize,
}

/// Which piece is where, and when.
pub(crate) trait Route: Send + Sync + 'static {
    fn visit(&self, node: Node, index: usize) -> Visit;

    /// In a reduction, the values that a piece holds once `node` has loaded it.
    fn values_after(&self, node: Node) -> Vec<Subtree>;
}

/// The parameters of a pipeline, which are the same on every node.
#[derive(Clone, Copy)]
pub(crate) struct PipelineParams {
    pub visits: usize,
    /// What leaves a node at one visit reaches the next node this many visits later.
    pub lag: usize,
    /// The size of the largest part.
    pub part_bytes: usize,
    /// The most rows in a piece.
    pub rows: usize,
}

/// The largest part for pieces of so many rows, in whole elements.
pub(crate) fn most_part_bytes(Problem { layout, call, machine }: &Problem, rows: usize) -> usize {
    let staged_bytes = RING_BYTES / DEPTH / slot_rows(call.collective, rows, layout.most_locals());
    let element_bytes = call.collective.element_bytes();
    // A reduction's slabs are copied to be kept for resending, and again if they come early. Small ones bound those copies.
    let most_bytes = if call.collective.reduction().is_some() { LOCAL_CHUNK_BYTES } else { MESSAGE_BYTES };
    let bytes = staged_bytes.min(machine.slab_bytes().min(most_bytes) / rows);
    (bytes / element_bytes).max(1) * element_bytes
}

/// A slot holds the piece. In a reduction it is followed by the operands: the ranks', then those that arrived.
fn slot_rows(collective: Collective, rows: usize, locals: usize) -> usize {
    if collective.reduction().is_some() { 2 * rows + locals } else { rows }
}

impl PipelineParams {
    /// Whether the stream's slabs can be counted in a mark, and no element makes a piece too large.
    pub fn fits(&self, Problem { layout, call, .. }: &Problem) -> bool {
        let slot_bytes = slot_rows(call.collective, self.rows, layout.most_locals()) * self.part_bytes;
        self.visits * layout.nodes() < 1 << MARK_BITS
            && self.slab_bytes() <= MESSAGE_BYTES
            && DEPTH * slot_bytes <= RING_BYTES
    }

    fn slab_bytes(&self) -> usize {
        self.rows * self.part_bytes
    }

    fn window_slabs(&self, problem: &Problem) -> usize {
        (problem.machine.window_bytes() / self.slab_bytes()).clamp(LEAST_WINDOW_SLABS, DEPTH)
    }

    /// The time from a piece's being ready on one node to its being ready on the next.
    pub fn stage_ns(&self, Problem { layout, call, machine }: &Problem) -> usize {
        let (locals, bytes) = (layout.most_locals(), self.slab_bytes());
        let shares = self.part_bytes.div_ceil(SHARE_BYTES).min(locals);
        let merged_bytes = call.collective.reduction().map_or(0, |_| bytes + locals * self.part_bytes);
        let merge_ns = machine.together_ns(shares, machine.copy_ns(merged_bytes / shares));
        let wire_ns = machine.hop_ns + machine.link_ns(bytes) + machine.socket_ns(0, bytes, 1);
        wire_ns + merge_ns + 2 * machine.node_barrier_ns(locals - 1)
    }

    /// The time for a full pipeline to move `link_bytes` over each link while each rank copies `copied_bytes`.
    pub fn steady_ns(&self, problem: &Problem, link_bytes: usize, copied_bytes: usize) -> usize {
        let (machine, locals) = (&problem.machine, problem.layout.most_locals());
        let (window_slabs, slabs) = (self.window_slabs(problem), self.visits - self.lag);
        let grants = slabs.saturating_sub(window_slabs);
        let leaders = stream::leaders(locals, 1).min(window_slabs);
        let cores_ns = machine.socket_ns(slabs + grants, link_bytes, leaders)
            + machine.together_ns(locals, machine.copy_ns(copied_bytes))
            + self.visits * machine.node_barrier_ns(locals - 1);
        let credit_ns = grants / window_slabs * (2 * machine.hop_ns + machine.link_ns(self.slab_bytes()));
        machine.link_ns(link_bytes).max(cores_ns).max(credit_ns)
    }
}

/// One rank's part in running a route.
pub(crate) struct Pipeline {
    builder: PlanBuilder,
    route: Arc<dyn Route>,
    params: PipelineParams,
    stream: Stream,
    slots: Ring,
    merging: Option<Merging>,
}

/// What a node combines when it loads a piece of a reduction. An operand is known by its row in the slot.
struct Merging {
    merger: Merger,
    own: Vec<Operand<usize>>,
    with_arrivals: Vec<Operand<usize>>,
    results: Vec<Subtree>,
    /// In a scan, the operands in rank order. Each becomes the scan up to it.
    scanned: Vec<Operand<usize>>,
}

impl Merging {
    fn new(builder: &mut PlanBuilder, route: &dyn Route, params: PipelineParams) -> Option<Self> {
        let merger = Merger::new(builder, builder.call.collective.reduction()?, params.part_bytes);
        let nodes = builder.layout.nodes();
        let leaves = builder.layout.ranks_on(builder.node).map(|rank| rank..rank + 1);
        let all = leaves.chain(route.values_after((builder.node + nodes - 1) % nodes));
        let mut with_arrivals: Vec<_> =
            all.zip(params.rows..).map(|(ranks, at)| Operand { ranks, at }).collect();
        let own = with_arrivals[..builder.locals].to_vec();
        let earlier = &with_arrivals
            [builder.locals..if builder.node == 0 { builder.locals } else { with_arrivals.len() }];
        let is_scan = matches!(builder.call.collective, Collective::Scan { .. });
        let scanned = if is_scan { [earlier, &own].concat() } else { Vec::new() };
        merger.arrange(&mut with_arrivals);
        Some(Self { merger, own, with_arrivals, results: route.values_after(builder.node), scanned })
    }
}

impl Pipeline {
    pub fn strands(
        builder: &mut PlanBuilder,
        problem: &Problem,
        route: Arc<dyn Route>,
        params: PipelineParams,
    ) -> Vec<Strand> {
        let (nodes, rounds, window_slabs) =
            (builder.layout.nodes(), params.visits, params.window_slabs(problem));
        let schedule = Schedule { rounds, window_slabs, sources: 1, first_strand: STREAM };
        let stream = Stream::new(builder, schedule, |from, to| to == (from + 1) % nodes);
        let slot_bytes = slot_rows(builder.call.collective, params.rows, builder.locals) * params.part_bytes;
        let slots = builder.ring(DEPTH.min(rounds), slot_bytes);
        let merging = Merging::new(builder, &*route, params);
        let merge_rounds = if merging.is_some() { rounds } else { 0 };
        let this = Arc::new(Self { builder: builder.clone(), route, params, stream, slots, merging });
        let strand = |rounds, write: fn(&Self, usize, &mut Vec<Step>)| {
            let this = this.clone();
            Strand::repeat(rounds, move |index, steps| {
                write(&this, index, steps);
                steps.push(Step::Signal { mark: index + 1 });
            })
        };
        let mut strands = vec![strand(rounds, Self::deposit), strand(merge_rounds, Self::merge)];
        strands.extend(this.stream.strands(this.clone()));
        strands.push(strand(rounds, Self::unload));
        strands
    }

    fn visit(&self, index: usize) -> (Visit, Rows) {
        let visit = self.route.visit(self.builder.node, index);
        let rows = self.slots.slot(index).every(visit.part.len());
        (visit, rows)
    }

    fn await_vacant(&self, index: usize, steps: &mut Vec<Step>) {
        steps
            .extend(self.slots.predecessor(index).map(|earlier| self.builder.await_all(UNLOAD, earlier + 1)));
    }

    fn await_arrival(&self, index: usize, steps: &mut Vec<Step>) {
        steps.extend(
            self.stream.incoming(index - self.params.lag).map(|slab| self.stream.await_received(slab)),
        );
    }

    /// Waits until the piece is whole in its slot.
    fn await_ready(&self, index: usize, visit: &Visit, steps: &mut Vec<Step>) {
        if visit.loads {
            steps.push(self.builder.await_all(if self.merging.is_some() { MERGE } else { LOAD }, index + 1));
        } else {
            self.await_arrival(index, steps);
        }
    }

    fn deposit(&self, index: usize, steps: &mut Vec<Step>) {
        let (builder, (visit, rows)) = (&self.builder, self.visit(index));
        let row = match builder.call.collective {
            _ if !visit.loads => return,
            Collective::Broadcast { root } if root != builder.rank => return,
            Collective::Broadcast { .. } => 0,
            Collective::Allgather => builder.local,
            _ => self.params.rows + builder.local,
        };
        self.await_vacant(index, steps);
        copy(steps, builder.input() + visit.part.start, rows.row(row), visit.part.len());
    }

    /// Combines this rank's share of the piece. The shares rotate, so that short pieces employ everybody too.
    fn merge(&self, index: usize, steps: &mut Vec<Step>) {
        let (builder, (visit, rows)) = (&self.builder, self.visit(index));
        let shares = visit.part.len().div_ceil(SHARE_BYTES).min(builder.locals);
        let share = (builder.local + index * shares) % builder.locals;
        let Some(merging) = self.merging.as_ref().filter(|_| visit.loads && share < shares) else { return };
        steps.push(builder.await_all(LOAD, index + 1));
        if visit.arrives {
            self.await_arrival(index, steps);
        }
        let operands = if visit.arrives { &merging.with_arrivals } else { &merging.own };
        let share = cut_bytes(visit.part.len(), builder.call.collective.element_bytes(), shares, share);
        let place = |&row: &usize| rows.row(row) + share.start;
        for (row, result) in merging.results.iter().enumerate() {
            let start = operands.partition_point(|operand| operand.ranks.end <= result.start);
            let to = (rows.row(row) + share.start).every(share.len());
            merging.merger.merge(&operands[start..], place, std::slice::from_ref(result), to, steps);
        }
        if !merging.scanned.is_empty() {
            merging.merger.scan(&merging.scanned, &place, share.len(), steps);
        }
    }

    /// The row of a slot that holds this rank's result.
    fn result_row(&self) -> usize {
        match (self.builder.call.collective, &self.merging) {
            (Collective::Scan { is_exclusive, .. }, Some(Merging { scanned, .. })) => {
                scanned[scanned.len() - self.builder.locals + self.builder.local - usize::from(is_exclusive)]
                    .at
            }
            _ => 0,
        }
    }

    /// Copies a piece to the output. This strand's counter also shows that the node is done with the slot, for which
    /// the first rank answers.
    fn unload(&self, index: usize, steps: &mut Vec<Step>) {
        let (builder, (visit, rows)) = (&self.builder, self.visit(index));
        if visit.unloads && builder.wants_result() {
            // In place, this overwrites what the rank loaded at an earlier visit.
            steps.push(await_one(builder.local, LOAD, index + 1));
            self.await_ready(index, &visit, steps);
            let output = Space::Output.at(visit.part.start);
            if builder.call.collective == Collective::Allgather {
                for (row, rank) in builder.layout.ranks_on(visit.origin).enumerate() {
                    copy(steps, rows.row(row), output + rank * builder.call.bytes, visit.part.len());
                }
            } else {
                copy(steps, rows.row(self.result_row()), output, visit.part.len());
            }
        }
        if builder.local == 0 {
            steps.extend(self.stream.outgoing(index).map(|slab| self.stream.await_sent(slab)));
        }
    }
}

impl SlabSource for Pipeline {
    fn bytes(&self, slab: Slab) -> usize {
        let visit = self.route.visit(slab.from, slab.round);
        visit.leaving_rows * visit.part.len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        let (visit, rows) = self.visit(slab.round);
        self.await_ready(slab.round, &visit, steps);
        rows.first
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        let index = slab.round + self.params.lag;
        if self.bytes(slab) == 0 {
            return self.slots.slot(index);
        }
        self.await_vacant(index, steps);
        let (visit, rows) = self.visit(index);
        rows.row(if visit.loads { self.params.rows + self.builder.locals } else { 0 })
    }
}
