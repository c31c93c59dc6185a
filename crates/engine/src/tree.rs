//! The spanning tree along which probes spread: ranks hang from their node's first, and nodes from each other.

use shoal_plan::{Layout, Rank};

use crate::limits::VIGIL_RADIX;

pub(crate) fn first_on_node(layout: &Layout, rank: Rank) -> Rank {
    layout.rank_at(layout.node_of(rank), 0)
}

pub(crate) fn tree_neighbours(layout: &Layout, rank: Rank) -> Vec<Rank> {
    let (node, first) = (layout.node_of(rank), first_on_node(layout, rank));
    if first != rank {
        return vec![first];
    }
    let parent = node.checked_sub(1).map(|node| node / VIGIL_RADIX);
    let children = node * VIGIL_RADIX + 1..layout.nodes().min((node + 1) * VIGIL_RADIX + 1);
    let firsts = parent.into_iter().chain(children).map(|node| layout.rank_at(node, 0));
    layout.ranks_on(node).skip(1).chain(firsts).collect()
}
