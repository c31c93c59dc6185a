//! The barrier of an alltoallv among many nodes, in which a node talks only to those that it has data for.
//!
//! Without a head for every pair of nodes, a run that only one of its ends knows of would be lost, or awaited for ever. So the
//! barrier carries a *balance*. Each run has a token, which its sender adds and its receiver subtracts. The total must be zero.
//! If it is not, and only one run is at fault, it is that run's token.

use super::BARRIER;
use super::count_exchange::digest;
use super::count_table::Run;
use crate::builder::{PlanBuilder, await_posted};
use crate::limits::STAMP_BYTES;
use crate::node_barrier::NodeBarrier;
use crate::{Node, Step, Strand, pattern};

/// How many nodes meet in a round.
pub(super) const RADIX: usize = 8;

const TAG: u8 = 0;

fn token(from: Node, to: Node) -> u64 {
    digest(from, to, 1)
}

/// The sending and the receiving node of the run that has left this balance, unless several have.
pub fn unpaired_run(nodes: usize, balance: u64) -> Option<(Node, Node)> {
    let mut pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    pairs.find(|&(from, to)| [balance, balance.wrapping_neg()].contains(&token(from, to)))
}

pub(super) fn strand(builder: &mut PlanBuilder, outgoing: &[Run], incoming: &[Run]) -> Strand {
    let (mut steps, mut node_barrier) = (Vec::new(), NodeBarrier::new(builder, BARRIER));
    let (rows, bytes) = (builder.shared(RADIX * STAMP_BYTES).every(STAMP_BYTES), STAMP_BYTES);
    let PlanBuilder { ref layout, node, local, locals, .. } = *builder;
    node_barrier.hold(locals, 1, &mut steps);
    if local == 0 {
        let sent = outgoing.iter().map(|run| token(node, run.peer));
        let expected = incoming.iter().map(|run| token(run.peer, node).wrapping_neg());
        steps.push(Step::Stamp { to: rows.first, digest: sent.chain(expected).fold(0, u64::wrapping_add) });
        let radices = vec![RADIX; (layout.nodes() - 1).ilog(RADIX) as usize + 1];
        for round in pattern::exchange(layout.nodes(), &radices, node, 0) {
            for link in &round.targets {
                steps.push(Step::Send {
                    to: layout.rank_at(link.peer, 0),
                    tag: TAG,
                    from: rows.first,
                    bytes,
                });
            }
            for (row, link) in (1..).zip(round.parts.iter().filter_map(|part| part.source)) {
                steps.push(Step::PostReceive {
                    from: layout.rank_at(link.peer, 0),
                    tag: TAG,
                    to: rows.row(row),
                    bytes,
                });
            }
            await_posted(&mut steps);
            steps.push(Step::AddStamps { rows, count: round.parts.len() });
        }
        steps.push(Step::VerifyBalance { at: rows.first });
    }
    node_barrier.hold(1, locals, &mut steps);
    Strand::once(steps)
}
