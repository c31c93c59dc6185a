//! Reduce-scatter as a [reduce-scatter phase](crate::reduce_scatter_phase) in which each node owns its own ranks'
//! blocks.
//!
//! For 7 ranks on nodes `{0 1 2} {3 4 5} {6}`, and a [part](crate::portions) of the blocks of ranks 3, 4 and 5:
//!
//! ```text
//! node 0 sends (x0 x1), x2      node 2 sends x6
//! node 1 makes ((x0 x1) (x2 x3)) ((x4 x5) x6), and each of its ranks takes what is its own
//! ```
//!
//! Serves any size and layout. Costs one hop, and on the link the other nodes' blocks once for each of a node's values.

use crate::builder::{PlanBuilder, copy};
use crate::hierarchical::Hierarchical;
use crate::limits::MESSAGE_BYTES;
use crate::order::count_values;
use crate::portions::Portions;
use crate::reduce_scatter_phase::{
    self, Division, Extent, FINISH, REDUCE_SCATTER_PHASE_STRANDS, ReduceScatterPhase,
};
use crate::{
    Algorithm, BufferOffset, Candidate, Collective, Cost, Node, Problem, Reduction, Space, Step, Strand,
    stream,
};

const UNPACK: usize = REDUCE_SCATTER_PHASE_STRANDS;
const BARRIER: usize = UNPACK + 1;

pub(super) struct Owners;

impl Algorithm for Owners {
    fn name(&self) -> &'static str {
        "owners"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { layout, call, machine } = problem;
        let Collective::ReduceScatter(reduction) = call.collective else { return Vec::new() };
        let counts: Vec<_> =
            (0..layout.nodes()).map(|node| count_values(layout, node..node + 1, reduction)).collect();
        let (rows, most) =
            (counts.iter().sum::<usize>() + layout.most_locals(), *counts.iter().max().unwrap_or(&1));
        if !reduce_scatter_phase::can_stage(reduction, most, rows) {
            return Vec::new();
        }
        let portions = Portions::new(problem, machine.slab_bytes().min(MESSAGE_BYTES) / most, rows);
        // A node that is owed nothing would hear from nobody.
        let barrier = portions.runs.sizes().any(|bytes| bytes == 0).then(|| Hierarchical::barrier(problem));
        let (cost, window_bytes) = (cost(problem, &portions, &counts), machine.window_bytes());
        let build = move |builder: &mut PlanBuilder| {
            let mut strands = strands(builder, reduction, portions.clone(), &counts, window_bytes);
            strands.extend(barrier.as_ref().map(|barrier| barrier(builder, BARRIER)));
            strands
        };
        vec![Candidate::new(self.name().to_owned(), cost, problem, build)]
    }
}

/// `counts` has the number of values on each node.
fn cost(Problem { layout, call, machine }: &Problem, portions: &Portions, counts: &[usize]) -> Cost {
    let (locals, peers, all) = (layout.most_locals(), layout.nodes() - 1, counts.iter().sum::<usize>());
    let on_link =
        |(run_bytes, &own): (usize, &usize)| (own * (call.bytes - run_bytes)).max((all - own) * run_bytes);
    let (hops, link_bytes) =
        (peers.min(1), portions.runs.sizes().zip(counts).map(on_link).max().unwrap_or(0));
    let sockets_ns = machine.socket_ns(peers * portions.rounds, link_bytes, stream::leaders(locals, peers));
    let copies_ns = machine.together_ns(locals, machine.copy_ns(2 * call.bytes));
    let rounds_ns = portions.rounds * machine.chunk_ns(locals);
    let steady_ns = machine.shared_link_ns(peers, link_bytes).max(sockets_ns + copies_ns + rounds_ns);
    let start_ns = hops * machine.hop_ns + (2 + hops) * machine.node_barrier_ns(locals - 1);
    Cost { hops, link_bytes, peers, time_ns: start_ns + steady_ns }
}

/// In place, a result never overwrites input that is still wanted: no byte lies further into its node's run than into
/// the buffer, so it is read in the round that writes over it, or before.
fn strands(
    builder: &mut PlanBuilder,
    reduction: Reduction,
    portions: Portions,
    counts: &[usize],
    window_bytes: usize,
) -> Vec<Strand> {
    let phase = ReduceScatterPhase::new(builder, reduction, portions.clone(), counts, window_bytes, FINISH);
    let results = builder.ring(portions.depth, portions.part_bytes);
    let (finisher, builder) = (builder.clone(), builder.clone());
    let mut strands = phase.strands(move |phase, round, share, steps| {
        steps.extend(results.predecessor(round).map(|earlier| finisher.await_all(UNPACK, earlier + 1)));
        phase.reduce(round, share, results.slot(round), steps);
    });
    strands.push(Strand::repeat(portions.rounds, move |round, steps| {
        let piece = portions.piece_of(round, builder.rank);
        // The first round also shows that everybody has entered.
        if piece.is_some() || round == 0 {
            steps.push(builder.await_all(FINISH, round + 1));
        }
        if let Some(piece) = piece {
            copy(steps, results.slot(round) + piece.in_part, Space::Output.at(piece.in_block), piece.bytes);
        }
        steps.push(Step::Signal { mark: round + 1 });
    }));
    strands
}

impl Division for Portions {
    fn extent(&self) -> Extent {
        Extent { rounds: self.rounds, slice_bytes: self.part_bytes, depth: self.depth }
    }

    fn owns(&self, _: Node) -> bool {
        true
    }

    fn bytes(&self, round: usize, owner: Node) -> usize {
        self.part(round, owner).len()
    }

    fn extract(
        &self,
        round: usize,
        owner: Node,
        from: BufferOffset,
        to: BufferOffset,
        steps: &mut Vec<Step>,
    ) {
        for piece in self.pieces(round, owner) {
            copy(steps, from + piece.in_whole, to + piece.in_part, piece.bytes);
        }
    }
}
