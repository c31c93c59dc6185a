//! The all-to-all by the [direct route](crate::direct). Ranks of one node trade their blocks as in the
//! [streamed](crate::algorithms::streamed) exchange.
//!
//! Serves any size on several nodes, up to [`PAIRWISE_RANKS`]. Nothing is packed or unpacked and every rank carries its own share,
//! but every pair of ranks needs a connection, and every piece a message, a grant and an acknowledgement.
//!
//! On a fast link, large blocks are sent [without a copy](zero_copy).

use crate::algorithms::streamed::{LOCAL_STRANDS, Shape};
use crate::builder::{PlanBuilder, await_one};
use crate::direct::{DIRECT_STRANDS, Direct, RECEIVE, SEND};
use crate::hierarchical::Hierarchical;
use crate::limits::{DIRECT_PEERS, PAIRWISE_RANKS, ZERO_COPY_BYTES};
use crate::machine::side_by_side_ns;
use crate::{Candidate, Cost, Problem, Step, Strand, zero_copy};

const BARRIER: usize = LOCAL_STRANDS + DIRECT_STRANDS;

/// Beyond any mark of the barrier's own.
const ALL_ENTERED: usize = 1 << 10;

/// The headers of a frame and of its packet. Only this algorithm sends so many that they count.
const FRAMING_BYTES: usize = 100;

/// Ranks drift out of step, so that at times two nodes send to one. A slow link is taken to idle for one part in this many, and
/// steps beside this route wait twice as long there.
const SLOW_IDLE_ONE_IN: usize = 4;

pub(super) fn candidates(problem: &Problem) -> Vec<Candidate> {
    let is_served = problem.layout.nodes() > 1 && problem.layout.size() <= PAIRWISE_RANKS;
    let Some(shape) = Shape::new(problem).filter(|_| is_served) else { return Vec::new() };
    let direct = Direct::new(&problem.layout, &problem.machine);
    // Shared cores cannot fill a fast link, so no queue needs a bound, and one barrier can stand for all the grants.
    let has_barrier = problem.machine.crowding > 1
        && problem.machine.has_fast_link()
        && (direct.ungranted_bytes + 1..=direct.piece_bytes).contains(&problem.call.bytes);
    let direct = if has_barrier { direct.granted_by(BARRIER, ALL_ENTERED) } else { direct };
    let variant = |(copies, local_ns)| {
        let barrier = has_barrier.then(|| Hierarchical::barrier(problem));
        let closing_barrier = zero_copy::closing_barrier(problem);
        let build = move |builder: &mut PlanBuilder| {
            let mut strands = Vec::from(shape.local_strands(builder, copies));
            let block = |peer| builder.call.block(peer, builder.layout.size());
            strands.extend(direct.strands(builder, LOCAL_STRANDS, block, block));
            if let Some(barrier) = &barrier {
                let mut steps = Vec::new();
                barrier(builder, BARRIER).write_round(0, &mut steps);
                steps.push(Step::Signal { mark: ALL_ENTERED });
                strands.push(Strand::once(steps));
            }
            if let Some(closing_barrier) = &closing_barrier {
                let receiver = LOCAL_STRANDS + RECEIVE;
                let mut waits = vec![await_one(builder.local, receiver, strands[receiver].rounds())];
                waits.extend(has_barrier.then(|| await_one(builder.local, BARRIER, ALL_ENTERED)));
                strands[LOCAL_STRANDS + SEND].sends_zero_copy = true;
                strands.push(closing_barrier(builder, strands.len(), waits));
            }
            strands
        };
        let mut cost = cost(problem, direct, has_barrier && problem.call.bytes >= ZERO_COPY_BYTES, local_ns);
        // Where a rank would need too many sockets, only a user who asks for this algorithm by name gets it.
        if problem.layout.size() > DIRECT_PEERS {
            cost.time_ns += shape.cost(problem, local_ns).time_ns;
        }
        Candidate::new(format!("{}:copies={copies}", super::NAME), cost, problem, build)
    };
    shape.local_variants(problem).map(variant).collect()
}

/// The cost of the whole call, of which the blocks that stay on their node take `local_ns`. If it `is_core_bound`, long
/// blocks leave shared cores without grants, and the interface keeps up with them.
fn cost(
    Problem { layout, call, machine }: &Problem,
    direct: Direct,
    is_core_bound: bool,
    local_ns: usize,
) -> Cost {
    let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
    let blocks = locals * (layout.size() - locals);
    let is_granted = call.bytes > direct.ungranted_bytes;
    let messages = blocks * call.bytes.div_ceil(direct.piece_bytes) * if is_granted { 3 } else { 1 };
    let (hops, link_bytes) = (1 + usize::from(is_granted), blocks * call.bytes + messages * FRAMING_BYTES);
    let cores_ns = local_ns
        + match is_core_bound {
            true => machine.together_ns(locals, machine.socket_ns(blocks / locals, link_bytes / locals, 1)),
            false => machine.socket_ns(messages, link_bytes, locals),
        };
    let link_ns = machine.shared_link_ns(peers, link_bytes);
    let idle_ns = if machine.has_fast_link() { 0 } else { link_ns / SLOW_IDLE_ONE_IN };
    let start_ns = hops * machine.hop_ns + 2 * machine.node_barrier_ns(locals - 1);
    Cost { hops, link_bytes, peers, time_ns: start_ns + side_by_side_ns(link_ns, cores_ns) + idle_ns }
}
