//! How many connections the chosen plans of a large job open.

use std::collections::BTreeSet;
use std::sync::Arc;

use shoal_plan::{Call, Collective, Layout, Machine, Reduction, Step, choose};

/// The most other nodes that one may talk to in a call, however many there are.
const MOST_PEERS: usize = 128;

/// The pairs of ranks that have one end on `node`, and trade a message.
fn pairs(layout: &Arc<Layout>, call: &Call, machine: &Machine, node: usize) -> BTreeSet<(usize, usize)> {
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
    pairs
}

fn connections(layout: &Arc<Layout>, call: &Call, machine: &Machine, node: usize) -> usize {
    pairs(layout, call, machine, node).len()
}

/// How many other nodes `node` talks to.
fn peers(layout: &Arc<Layout>, call: &Call, machine: &Machine, node: usize) -> usize {
    BTreeSet::from_iter(pairs(layout, call, machine, node).iter().map(|&(_, peer)| layout.node_of(peer)))
        .len()
}

fn machines() -> [Machine; 3] {
    let fast = Machine { hop_ns: 50_000, link_bytes_per_ms: 25_000_000, ..Machine::default() };
    let tunnel = Machine { hop_ns: 1_000_000, link_bytes_per_ms: 90_000, crowding: 64, ..Machine::default() };
    [Machine::default(), fast, tunnel]
}

/// Every collective that has a choice of algorithms, with about `bytes` in its largest buffer.
fn calls_of(bytes: usize, size: usize) -> Vec<Call> {
    let (root, block_bytes) = (0, bytes.div_ceil(size).next_multiple_of(8));
    let uneven = || (0..size).map(|rank| rank % 3 * block_bytes).collect();
    let mut calls = vec![
        Call::new(Collective::Broadcast { root }, bytes),
        Call::new(Collective::Gather { root }, block_bytes),
        Call::new(Collective::Scatter { root }, block_bytes),
        Call::new(Collective::Allgather, block_bytes),
        Call::new(Collective::Alltoall, block_bytes),
        Call::with_counts(Collective::Allgatherv, uneven()),
    ];
    for reduction in [true, false].map(|ordered| Reduction { element_bytes: 8, ordered }) {
        calls.extend([
            Call::new(Collective::Allreduce(reduction), bytes),
            Call::new(Collective::Reduce { root, reduction }, bytes),
            Call::new(Collective::Scan { reduction, is_exclusive: false }, bytes),
            Call::new(Collective::ReduceScatter(reduction), size * block_bytes),
            Call::with_counts(Collective::ReduceScatter(reduction), uneven()),
        ]);
    }
    calls
}

/// The exceptions, in which a node has other data for each node, or from each. Passing it on would send it twice.
fn may_talk_to_all(collective: Collective, has_root: bool) -> bool {
    match collective {
        Collective::Alltoall => true,
        Collective::Gather { .. } | Collective::Scatter { .. } => has_root,
        _ => false,
    }
}

/// Nodes have few ranks here, so that every step of their plans can be written out. On such nodes a long scan is one more
/// exception, since each piece's values would cross a link once for each round.
#[test]
fn no_collective_has_a_node_talk_to_many_others_without_need() {
    let uneven = Vec::from_iter((0..601).map(|node| 1 + node % 3));
    for layout in [Layout::block(&[2; 1024]), Layout::block(&uneven), Layout::cyclic(&[2; 300])].map(Arc::new)
    {
        let calls = [0, 8, 8 << 10, 256 << 10, 1 << 20, 8 << 20].map(|bytes| calls_of(bytes, layout.size()));
        for (call, machine) in
            calls.iter().flatten().flat_map(|call| machines().map(|machine| (call, machine)))
        {
            let (&Call { collective, bytes, .. }, nodes) = (call, layout.nodes());
            let is_long_scan = matches!(collective, Collective::Scan { .. }) && bytes > 8 << 10;
            for node in [0, nodes - 1]
                .into_iter()
                .filter(|&it| !is_long_scan && !may_talk_to_all(collective, it == 0))
            {
                let count = peers(&layout, call, &machine, node);
                assert!(
                    count <= MOST_PEERS,
                    "{count} of {nodes} for {collective:?} of {bytes} bytes on {machine:?}"
                );
            }
        }
    }
}

/// The same at full size, by the count that the chosen plan states.
#[test]
fn no_collective_of_any_size_connects_all_pairs_of_the_largest_jobs() {
    for layout in
        [Layout::block(&[64; 512]), Layout::block(&[192; 1024]), Layout::block(&[36; 300])].map(Arc::new)
    {
        for call in (3..=33).step_by(3).flat_map(|power| calls_of(1 << power, layout.size())) {
            for machine in machines().iter().filter(|_| !may_talk_to_all(call.collective, false)) {
                let (chosen, Call { collective, bytes, .. }) = (choose(&layout, &call, machine, None), &call);
                let (name, nodes) = (&chosen.name, layout.nodes());
                assert!(
                    chosen.cost.peers <= MOST_PEERS,
                    "{name} on {nodes} for {collective:?} of {bytes} on {machine:?}"
                );
                // Planning panics if it claims too much of shared space.
                drop(chosen.plan(0));
            }
        }
    }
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

#[test]
fn a_small_call_leaves_a_host_of_many_nodes_by_few_packets() {
    let machine = Machine { host_nodes: 8, ..machines()[2] };
    for (hosts, most_packets) in [(2, 1), (16, 15), (64, 14)] {
        let layout = Arc::new(Layout::block(&vec![64; 8 * hosts]));
        let ends = (0..8).flat_map(|node| pairs(&layout, &Call::BARRIER, &machine, node));
        let packets = ends.filter(|&(_, peer)| layout.node_of(peer) >= 8).count();
        assert!(packets <= most_packets, "{packets} packets among {hosts} hosts");
    }
}
