//! Reduce and allreduce as reduce-scatter plus gather (Rabenseifner, ICCS 2004), pipelined, for large data.
//!
//! Each slice of each chunk has an owner node. Every node reduces its ranks' slices as far as the
//! [order](crate::order) allows and sends the values straight to the owner, which finishes the tree and sends
//! the result to whoever wants it. For 7 ranks on nodes `{0 1 2} {3 4 5} {6}`, and a slice that the last owns:
//!
//! ```text
//! node 0 sends (x0 x1), x2      node 1 sends x3, (x4 x5)
//! node 2 makes ((x0 x1) (x2 x3)) ((x4 x5) x6), and sends it to nodes 0 and 1
//! ```
//!
//! A ring would rotate the order from slice to slice; here no value is combined on the way. In a reduce the root's
//! node owns nothing, so its link carries the result and no more.
//!
//! Serves any size and layout, unless elements are huge. Costs two hops, and on the link the buffer once for each of a node's values and
//! once more for the result.

use std::sync::Arc;

use crate::builder::PlanBuilder;
use crate::hierarchical::Hierarchical;
use crate::limits::{MESSAGE_BYTES, UNCREDITED_BYTES};
use crate::machine::overlapped_ns;
use crate::order::count_values;
use crate::reduce_scatter_phase::{self, Division, FINISH, REDUCE_SCATTER_PHASE_STRANDS, ReduceScatterPhase};
use crate::slices::{GATHERING_STRANDS, Gathering, Slices};
use crate::{Algorithm, Candidate, Collective, Cost, Node, Problem, Reduction, Step, Strand, stream};

const GATHER: usize = REDUCE_SCATTER_PHASE_STRANDS;
const BARRIER: usize = GATHER + GATHERING_STRANDS;

/// What a slab takes of the link besides its data: its headers, its grant, and TCP's acknowledgements of both.
const SLAB_OVERHEAD_BYTES: usize = 400;

pub(super) struct ReduceScatter;

impl Algorithm for ReduceScatter {
    fn name(&self) -> &'static str {
        "reduce-scatter"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { layout, call, machine } = problem;
        let (Collective::Reduce { reduction, .. } | Collective::Allreduce(reduction)) = call.collective
        else {
            return Vec::new();
        };
        let counts: Arc<[usize]> =
            (0..layout.nodes()).map(|node| count_values(layout, node..node + 1, reduction)).collect();
        let (all, most) = (counts.iter().sum::<usize>(), counts.iter().copied().max().unwrap_or(1));
        if !reduce_scatter_phase::can_stage(reduction, most, all + layout.most_locals()) {
            return Vec::new();
        }
        let root = call.collective.root().map(|root| layout.node_of(root));
        let exempt = root.and_then(|root| match layout.nodes() {
            1 => None,
            2 => Some(1 - root),
            _ => Some(root),
        });
        let candidate = |slices: Slices| {
            let barrier = root.map(|_| Hierarchical::barrier(problem));
            let window_bytes = windows_bytes(machine.window_bytes(), root.is_some());
            let cost = cost(problem, slices, link_shares(slices, &counts, root));
            let counts = counts.clone();
            let build = move |builder: &mut PlanBuilder| {
                let mut strands = strands(builder, reduction, slices, &counts, window_bytes);
                strands.extend(barrier.as_ref().map(|barrier| barrier(builder, BARRIER)));
                strands
            };
            let name = format!("{}:chunks={}", self.name(), slices.rounds);
            Candidate::new(name, cost, problem, build)
        };
        let most_bytes = machine.slab_bytes().min(MESSAGE_BYTES) / most;
        Slices::choices(problem, exempt, most_bytes, all + layout.most_locals())
            .into_iter()
            .map(candidate)
            .collect()
    }
}

/// The windows of the values that go to the owners, and of the results, given a node's window.
fn windows_bytes(window_bytes: usize, has_root: bool) -> [usize; 2] {
    if has_root {
        // On its owner's link a result queues behind values, so its credit takes longer to come back.
        [window_bytes * 3 / 4, (2 * window_bytes).min(UNCREDITED_BYTES).max(window_bytes)]
    } else {
        // Both streams reach every node.
        [window_bytes / 2; 2]
    }
}

/// How many owners' shares cross the busiest link one way, given the number of values on each node.
fn link_shares(slices: Slices, counts: &[usize], root: Option<Node>) -> usize {
    let all: usize = counts.iter().sum();
    let on = |(node, &own): (Node, &usize)| {
        let (owns, wants) =
            (usize::from(slices.owns(node)), usize::from(root.is_none_or(|root| root == node)));
        let (other_owners, others_wanting) = (slices.owners - owns, root.map_or(counts.len(), |_| 1) - wants);
        (own * other_owners + owns * others_wanting).max(owns * (all - own) + wants * other_owners)
    };
    counts.iter().enumerate().map(on).max().unwrap_or(0)
}

fn cost(Problem { layout, call, machine }: &Problem, slices: Slices, link_shares: usize) -> Cost {
    let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
    let (hops, everywhere) = (peers.min(2), call.collective.root().is_none());
    let link_bytes = call.bytes.div_ceil(slices.owners) * link_shares;
    // A reduce has the barrier's messages in place of the allgather's.
    let messages = peers * (slices.rounds + if everywhere { slices.rounds } else { 1 });
    let sockets_ns = machine.socket_ns(messages, link_bytes, stream::leaders(locals, peers));
    let copies_ns = machine.together_ns(locals, machine.copy_ns(3 * call.bytes));
    let rounds_ns = slices.rounds * machine.chunk_ns(locals);
    let framing_ns = machine.link_ns(messages * SLAB_OVERHEAD_BYTES);
    let steady_ns =
        (machine.shared_link_ns(peers, link_bytes) + framing_ns).max(sockets_ns + copies_ns + rounds_ns);
    // In an allreduce, later chunks use the link while the first is between its two hops. In a reduce, the last chunk
    // has yet to reach the root when the others are done.
    let (chunk_ns, hop_ns) = (steady_ns / slices.rounds, peers.min(1) * machine.hop_ns);
    let between_ns = if everywhere {
        hop_ns.saturating_sub((steady_ns - chunk_ns) / 2)
    } else {
        let last_ns = machine.link_ns(peers.min(1) * call.bytes / slices.rounds);
        overlapped_ns(hop_ns) + overlapped_ns(last_ns).max(copies_ns / slices.rounds)
    };
    let start_ns = hop_ns + (2 + hops) * machine.node_barrier_ns(locals - 1);
    Cost { hops, link_bytes, peers, time_ns: start_ns + steady_ns + between_ns }
}

fn strands(
    builder: &mut PlanBuilder,
    reduction: Reduction,
    slices: Slices,
    counts: &[usize],
    [values_bytes, results_bytes]: [usize; 2],
) -> Vec<Strand> {
    let (layout, here, node) = (builder.layout.clone(), builder.clone(), builder.node);
    let root = builder.call.collective.root().map(|root| layout.node_of(root));
    let await_own = move |round: usize, steps: &mut Vec<Step>| steps.push(here.await_all(FINISH, round + 1));
    let wants = |node| root.is_none_or(|root| root == node);
    let gathering = Gathering::new(builder, slices, results_bytes, GATHER, wants, await_own);
    let chunks = gathering.clone();
    let phase = ReduceScatterPhase::new(builder, reduction, slices, counts, values_bytes, FINISH);
    let mut strands = phase.strands(move |phase, round, share, steps| {
        chunks.await_vacant(round, steps);
        phase.reduce(round, share, chunks.place(round, node), steps);
    });
    strands.extend(gathering.strands());
    strands
}
