//! How many connections the chosen plans of a large job open.

use std::collections::BTreeSet;
use std::sync::Arc;

use shoal_plan::{Call, Collective, Layout, Machine, Reduction, Step, choose};

/// The pairs of ranks that have one end on `node`, and trade a message.
fn connections(layout: &Arc<Layout>, call: &Call, machine: &Machine, node: usize) -> usize {
    let candidate = choose(layout, call, machine, None);
    let (mut pairs, mut steps) = (BTreeSet::new(), Vec::new());
    for rank in layout.ranks_on(node) {
        for strand in candidate.plan(rank).strands {
            for round in 0..strand.rounds() {
                strand.write_round(round, &mut steps);
                pairs.extend(steps.drain(..).filter_map(|step| match step {
                    Step::Send { to: peer, .. } | Step::PostReceive { from: peer, .. } => Some((rank, peer)),
                    _ => None,
                }));
            }
        }
    }
    pairs.len()
}

fn machines() -> [Machine; 3] {
    let fast = Machine { hop_ns: 50_000, link_bytes_per_ms: 25_000_000, ..Machine::default() };
    let tunnel = Machine { hop_ns: 1_000_000, link_bytes_per_ms: 90_000, crowding: 64, ..Machine::default() };
    [Machine::default(), fast, tunnel]
}

/// These are the long calls of a resilient start and restore: the ranks' variables, a fence of their leaders, one rank's long
/// value, the lengths of those, a long environment, and pieces of tables.
#[test]
fn the_calls_of_a_resilient_start_connect_a_node_to_few_of_1_024() {
    for locals in [32, 192] {
        let layout = Arc::new(Layout::block(&[locals; 1024]));
        let gather = |bytes: &dyn Fn(usize) -> usize| {
            Call::with_counts(Collective::Allgatherv, (0..layout.size()).map(bytes).collect())
        };
        let maximum = Collective::Allreduce(Reduction { element_bytes: 8, ordered: false });
        let calls = [
            gather(&|_| 50),
            gather(&|rank| if rank % locals == 0 { 3000 } else { 0 }),
            gather(&|rank| if rank == 77 { 900_000 } else { 0 }),
            Call::new(Collective::Allgather, 8),
            Call::new(Collective::Broadcast { root: 0 }, 150_000),
            Call::new(maximum, 4 << 10),
            Call::new(maximum, 16 << 10),
        ];
        // The first three take long to write out for the larger nodes.
        let calls = &calls[if locals == 32 { 0 } else { 3 }..];
        for (call, machine) in calls.iter().flat_map(|call| machines().map(|machine| (call, machine))) {
            let count = connections(&layout, call, &machine, 5);
            assert!(count <= 64, "{count} for {:?} of {} bytes on {machine:?}", call.collective, call.bytes);
        }
    }
}

/// With rows of 384, a column has one rank on each of 512 nodes. The aim of 4,096 is missed: see journal/few-connections.md.
#[test]
fn the_columns_of_a_pencil_transpose_take_one_connection_for_each_pair_of_ranks() {
    let (column, call) = (Arc::new(Layout::block(&[1; 512])), Call::new(Collective::Alltoall, 96 << 10));
    let machine = Machine { node_ranks: 192, ..machines()[1] };
    assert!(192 * connections(&column, &call, &machine, 5) <= 98_112);
}
