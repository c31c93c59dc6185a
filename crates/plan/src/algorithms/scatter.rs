//! Broadcast as scatter plus allgather (Barnett et al., 1994), pipelined, for large data.
//!
//! The root's node deals each chunk in slices to the other nodes, and each of those passes its slice to the
//! rest. With the root on node 1 of four:
//!
//! ```text
//! chunk [A B C]     1 sends A to 0, B to 2, C to 3
//!                   0 sends A to 2 and 3;  2 sends B to 3 and 0;  3 sends C to 0 and 2
//! ```
//!
//! The root's node keeps no slice, so no link carries more than the buffer once. A barrier runs alongside,
//! since the root would otherwise hear from nobody.
//!
//! Serves any size and layout. Costs two hops, and a message to each node for each chunk.

use std::sync::Arc;

use crate::builder::{PlanBuilder, await_one, copy};
use crate::hierarchical::Hierarchical;
use crate::machine::overlapped_ns;
use crate::slices::{GATHERING_STRANDS, Gathering, Slices};
use crate::stream::{self, STREAM_STRANDS, Schedule, Slab, SlabSource, Stream};
use crate::{Algorithm, BufferOffset, Candidate, Collective, Cost, Problem, Rank, Step, Strand, single_copy};

const PACK: usize = 0;
const SCATTER: usize = 1;
const GATHER: usize = SCATTER + STREAM_STRANDS;
const BARRIER: usize = GATHER + GATHERING_STRANDS;

pub(super) struct ScatterAllgather;

impl Algorithm for ScatterAllgather {
    fn name(&self) -> &'static str {
        "scatter-allgather"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { layout, call, machine } = problem;
        let Collective::Broadcast { root } = call.collective else { return Vec::new() };
        let exempt = (layout.nodes() > 1).then(|| layout.node_of(root));
        let candidate = |slices: Slices| {
            let (barrier, window_bytes) = (Hierarchical::barrier(problem), machine.window_bytes());
            let build = move |builder: &mut PlanBuilder| {
                let mut strands = Scatter::new(builder, root, slices, window_bytes).strands();
                strands.push(barrier(builder, BARRIER));
                strands
            };
            Candidate::new(
                format!("{}:chunks={}", self.name(), slices.rounds),
                cost(problem, slices),
                problem,
                build,
            )
        };
        let staged = Slices::choices(problem, exempt, machine.slab_bytes(), 1).into_iter().map(candidate);
        staged.chain(single_copy::from_root(self, problem)).collect()
    }
}

fn cost(Problem { layout, call, machine }: &Problem, slices: Slices) -> Cost {
    let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
    let (hops, link_bytes) = (peers.min(2), call.bytes * peers.min(1));
    let sockets_ns = machine.socket_ns(slices.rounds * peers, link_bytes, stream::leaders(locals, peers));
    let copies_ns = machine.together_ns(locals, machine.copy_ns(call.bytes));
    let rounds_ns = slices.rounds * machine.chunk_ns(locals);
    let steady_ns = machine.shared_link_ns(peers, link_bytes).max(sockets_ns + copies_ns + rounds_ns);
    // The last chunk is still to be passed on when the root is done with it.
    let drain_ns = overlapped_ns(hops / 2 * machine.hop_ns)
        + overlapped_ns(machine.fan_out_ns(link_bytes / slices.rounds))
            .max((sockets_ns + copies_ns) / slices.rounds);
    let start_ns = hops.min(1) * machine.hop_ns + (2 + hops) * machine.node_barrier_ns(locals - 1);
    Cost { hops, link_bytes, peers, time_ns: start_ns + steady_ns + drain_ns }
}

struct Scatter {
    builder: PlanBuilder,
    root: Rank,
    slices: Slices,
    stream: Stream,
    gathering: Arc<Gathering>,
}

impl Scatter {
    fn new(builder: &mut PlanBuilder, root: Rank, slices: Slices, window_bytes: usize) -> Arc<Self> {
        let (home, root_local) = (builder.layout.node_of(root), builder.layout.local_of(root));
        // A node's window is shared between its own slices and those of all the other owners.
        let window_slabs = (window_bytes / (slices.owners * slices.slice_bytes)).max(2);
        let schedule = Schedule { rounds: slices.rounds, window_slabs, sources: 1, first_strand: SCATTER };
        let stream = Stream::new(builder, schedule, |from, _| from == home).rotating();
        let (scattered, at_home) = (stream.clone(), builder.node == home);
        let await_own = move |round: usize, steps: &mut Vec<Step>| {
            steps.extend(at_home.then(|| await_one(root_local, PACK, round + 1)));
            steps.extend(scattered.incoming(round).map(|slab| scattered.await_received(slab)));
        };
        let gathering = Gathering::new(builder, slices, window_bytes, GATHER, |node| node != home, await_own);
        Arc::new(Self { builder: builder.clone(), root, slices, stream, gathering })
    }

    fn strands(self: Arc<Self>) -> Vec<Strand> {
        let (packer, rounds) =
            (self.clone(), if self.builder.rank == self.root { self.slices.rounds } else { 0 });
        let mut strands = vec![Strand::repeat(rounds, move |round, steps| packer.pack(round, steps))];
        strands.extend(self.stream.strands(self.clone()));
        strands.extend(self.gathering.clone().strands());
        strands
    }

    fn pack(&self, round: usize, steps: &mut Vec<Step>) {
        if let Some(earlier) = self.gathering.await_vacant(round, steps) {
            steps.extend(self.stream.outgoing(earlier).map(|slab| self.stream.await_sent(slab)));
        }
        let chunk = self.slices.chunk(round);
        copy(steps, self.builder.input() + chunk.start, self.gathering.chunk(round), chunk.len());
        steps.push(Step::Signal { mark: round + 1 });
    }
}

impl SlabSource for Scatter {
    fn bytes(&self, slab: Slab) -> usize {
        self.slices.slice(slab.round, slab.to).len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        steps.push(await_one(self.builder.layout.local_of(self.root), PACK, slab.round + 1));
        self.gathering.place(slab.round, slab.to)
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        self.gathering.await_vacant(slab.round, steps);
        self.gathering.place(slab.round, slab.to)
    }
}
