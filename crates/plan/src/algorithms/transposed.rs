//! A scan as two transposes, for large data on one node or on scattered placements.
//!
//! In a [reduce-scatter phase](crate::reduce_scatter_phase), every rank's slice goes to the slice's owner. The owner's
//! ranks share the work of scanning the rows, and each row goes back to where it came from. With ranks dealt to two
//! nodes, `{0 2} {1 3}`:
//!
//! ```text
//! node 1 sends   x1, x3                        for a slice that node 0 owns
//! node 0 sends   (x0 x1), (x0 x1) (x2 x3)      and keeps x0 and (x0 x1) x2
//! ```
//!
//! Serves any size and layout. Costs two hops, and on the link the buffer twice for each of a node's ranks.

use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, copy};
use crate::limits::MESSAGE_BYTES;
use crate::reduce_scatter_phase::{self, FINISH, REDUCE_SCATTER_PHASE_STRANDS, ReduceScatterPhase};
use crate::slices::Slices;
use crate::stream::{self, STREAM_STRANDS, Schedule, Slab, SlabSource, Stream};
use crate::{
    Algorithm, BufferOffset, Candidate, Collective, Cost, Node, Problem, Reduction, Space, Step, Strand,
};

const RETURN: usize = REDUCE_SCATTER_PHASE_STRANDS;
const UNPACK_OWN: usize = RETURN + STREAM_STRANDS;
const UNPACK: usize = UNPACK_OWN + 1;

pub(super) struct Transposed;

impl Algorithm for Transposed {
    fn name(&self) -> &'static str {
        "transposed"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { layout, call, machine } = problem;
        let Collective::Scan { reduction, is_exclusive } = call.collective else { return Vec::new() };
        if !reduce_scatter_phase::can_stage(reduction, layout.most_locals(), layout.size()) {
            return Vec::new();
        }
        // Both streams reach every node.
        let window_bytes = machine.window_bytes() / 2;
        let candidate = |slices: Slices| {
            let name = format!("{}:chunks={}", self.name(), slices.rounds);
            Candidate::new(name, cost(problem, reduction, slices), problem, move |builder| {
                Scanner::new(builder, reduction, slices, window_bytes).strands(is_exclusive)
            })
        };
        let most_bytes = machine.slab_bytes().min(MESSAGE_BYTES) / layout.most_locals();
        Slices::choices(problem, None, most_bytes, layout.size()).into_iter().map(candidate).collect()
    }
}

fn cost(Problem { layout, call, machine }: &Problem, reduction: Reduction, slices: Slices) -> Cost {
    let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
    let rows = locals * peers + layout.size() - locals;
    let (hops, link_bytes) = (2 * peers.min(1), call.bytes.div_ceil(slices.owners) * rows);
    let sockets_ns = machine.socket_ns(2 * peers * slices.rounds, link_bytes, stream::leaders(locals, peers));
    let passes = 3 + if reduction.ordered { layout.size().ilog2() as usize / 2 } else { 0 };
    let copies_ns = machine.together_ns(locals, machine.copy_ns(passes * call.bytes));
    let rounds_ns = slices.rounds * machine.chunk_ns(locals);
    let steady_ns = machine.shared_link_ns(peers, link_bytes).max(sockets_ns + copies_ns + rounds_ns);
    let start_ns = hops * machine.hop_ns + (2 + hops) * machine.node_barrier_ns(locals - 1);
    Cost { hops, link_bytes, peers, time_ns: start_ns + steady_ns }
}

/// The second transpose, which returns the scanned rows to their ranks.
struct Scanner {
    builder: PlanBuilder,
    slices: Slices,
    phase: Arc<ReduceScatterPhase>,
    stream: Stream,
    /// The node's rows from other owners, by slab index.
    inbox: Ring,
}

impl Scanner {
    fn new(
        builder: &mut PlanBuilder,
        reduction: Reduction,
        slices: Slices,
        window_bytes: usize,
    ) -> Arc<Self> {
        let layout = builder.layout.clone();
        let counts: Vec<_> = (0..layout.nodes()).map(|node| layout.locals(node)).collect();
        let phase = ReduceScatterPhase::new(builder, reduction, slices, &counts, window_bytes, UNPACK_OWN);
        let window_slabs = (window_bytes / (layout.most_locals() * slices.slice_bytes)).max(2);
        let (sources, slot_bytes) = (layout.nodes() - 1, builder.locals * slices.slice_bytes);
        let schedule = Schedule { rounds: slices.rounds, window_slabs, sources, first_strand: RETURN };
        let stream = Stream::new(builder, schedule, |_, _| true);
        let inbox = builder.ring((slices.depth * sources).min(Ring::most_slots(slot_bytes)), slot_bytes);
        Arc::new(Self { builder: builder.clone(), slices, phase, stream, inbox })
    }

    fn strands(self: Arc<Self>, is_exclusive: bool) -> Vec<Strand> {
        let mut strands = self
            .phase
            .strands(move |phase, round, share, steps| phase.scan(round, share, is_exclusive, steps));
        strands.extend(self.stream.strands(self.clone()));
        let own = self.clone();
        strands.push(Strand::repeat(self.slices.rounds, move |round, steps| own.unpack_own(round, steps)));
        strands.push(Strand::repeat(self.stream.slab_count(), move |slab_index, steps| {
            self.unpack(slab_index, steps)
        }));
        strands
    }

    /// Unpacks the node's own slice. This strand's counter also shows that the node is done with the round's rows, for
    /// which the first rank answers.
    fn unpack_own(&self, round: usize, steps: &mut Vec<Step>) {
        let builder = &self.builder;
        steps.push(builder.await_all(FINISH, round + 1));
        self.store(round, builder.node, self.phase.rows_of(round, builder.node).first, steps);
        if builder.local == 0 {
            steps.extend(self.stream.outgoing(round).map(|slab| self.stream.await_sent(slab)));
        }
        steps.push(Step::Signal { mark: round + 1 });
    }

    fn unpack(&self, slab_index: usize, steps: &mut Vec<Step>) {
        let slab = self.stream.incoming_at(slab_index);
        // In place, this overwrites what the rank packed.
        steps.extend([self.builder.await_all(FINISH, slab.round + 1), self.stream.await_received(slab)]);
        self.store(slab.round, slab.from, self.inbox.slot(slab_index), steps);
        steps.push(Step::Signal { mark: slab_index + 1 });
    }

    /// Takes this rank's row of those at `rows`.
    fn store(&self, round: usize, owner: Node, rows: BufferOffset, steps: &mut Vec<Step>) {
        let slice = self.slices.slice(round, owner);
        if self.builder.wants_result() {
            copy(steps, rows + self.builder.local * slice.len(), Space::Output.at(slice.start), slice.len());
        }
    }
}

impl SlabSource for Scanner {
    fn bytes(&self, slab: Slab) -> usize {
        self.builder.layout.locals(slab.to) * self.slices.slice(slab.round, slab.from).len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        steps.push(self.builder.await_all(FINISH, slab.round + 1));
        self.phase.rows_of(slab.round, slab.to).first
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        steps.extend(
            self.inbox
                .predecessor(slab.slab_index)
                .map(|earlier| self.builder.await_all(UNPACK, earlier + 1)),
        );
        self.inbox.slot(slab.slab_index)
    }
}
