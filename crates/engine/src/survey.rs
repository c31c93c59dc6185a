//! Testing the links that a stalled collective has yet to use.
//!
//! The ranks that would use a link may be computing, or waiting for others on their nodes that are. Then nobody waits
//! across it, and the tree has few of the links. So while a collective is stalled anywhere, each node's first rank
//! probes the first ranks of other nodes: all of them if they are few, and otherwise those that its plans name.

use shoal_plan::Rank;

use crate::collective::Collectives;
use crate::limits::SURVEYED_NODES;
use crate::roster::Roster;
use crate::tree::first_on_node;
use crate::{Fabric, GroupId};

/// Those whom this member probes for the sake of their links.
pub(crate) fn surveyed<F: Fabric>(roster: &Roster, collectives: &Collectives<F>) -> Vec<Rank> {
    let layout = roster.layout();
    // Finalizing stalls in every job whose ranks end at different times, and those that are through with it exit.
    if roster.id == GroupId::JOB || roster.rank != first_on_node(layout, roster.rank) {
        return Vec::new();
    }
    let first = |node| layout.rank_at(node, 0);
    if layout.nodes() <= SURVEYED_NODES {
        (0..layout.nodes()).map(first).collect()
    } else {
        collectives.likely_partners(layout).map(first).collect()
    }
}
