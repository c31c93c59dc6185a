//! How the main job's transpose is shared among a node's ranks, counted on its plans.

use std::sync::Arc;

use shoal_plan::{BufferOffset, Call, Collective, Layout, Machine, Plan, Space, Step, choose};

const LOCALS: usize = 64;

/// The plans of the first node's ranks, for an all-to-all of `bytes` a rank.
fn plans(nodes: usize, bytes: usize) -> Vec<Plan> {
    let layout = Arc::new(Layout::block(&vec![LOCALS; nodes]));
    let call = Call::new(Collective::Alltoall, bytes / layout.size());
    let candidate = choose(&layout, &call, &Machine::default(), None);
    (0..LOCALS).map(|rank| candidate.plan(rank)).collect()
}

fn measure(plan: &Plan, of_step: fn(&Step) -> usize, combine: fn(usize, usize) -> usize) -> usize {
    let (mut steps, mut total) = (Vec::new(), 0);
    for strand in &plan.strands {
        for round in 0..strand.rounds() {
            strand.write_round(round, &mut steps);
            total = steps.iter().map(of_step).fold(total, combine);
        }
    }
    total
}

/// Every byte that goes through a socket is also checksummed, by the same rank.
fn socket_bytes(step: &Step) -> usize {
    if let Step::Send { bytes, .. } | Step::PostReceive { bytes, .. } = step { *bytes } else { 0 }
}

fn copied_bytes(step: &Step) -> usize {
    if let Step::Copy { count, bytes, .. } = step { count * bytes } else { 0 }
}

/// How far into shared space a step writes.
fn staged_bytes(step: &Step) -> usize {
    let end =
        |place: BufferOffset, bytes| if place.space == Space::Shared { place.offset + bytes } else { 0 };
    match *step {
        Step::Copy { to, count, bytes, .. } => end(to.row(count - 1), bytes),
        Step::PostReceive { to, bytes, .. } => end(to, bytes),
        _ => 0,
    }
}

#[test]
fn no_rank_does_more_than_an_eighth_of_its_nodes_work() {
    let plans = plans(4, 48 << 20);
    for work in [socket_bytes, copied_bytes] {
        let shares: Vec<_> = plans.iter().map(|plan| measure(plan, work, |a, b| a + b)).collect();
        let (most, all) = (shares.iter().max().unwrap(), shares.iter().sum::<usize>());
        assert!(all > 0 && 8 * most <= all, "{most} of {all}");
    }
}

#[test]
fn staging_does_not_grow_with_the_buffer() {
    let footprint = |bytes| {
        let plans = plans(4, bytes);
        let shared = plans.iter().map(|plan| measure(plan, staged_bytes, usize::max)).max().unwrap();
        shared + plans.iter().map(|plan| plan.scratch_bytes).sum::<usize>()
    };
    let (usual, fourfold) = (footprint(48 << 20), footprint(192 << 20));
    assert!(usual < 32 << 20 && fourfold <= usual + usual / 100, "{usual} and {fourfold}");
}
