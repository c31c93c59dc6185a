//! Where a job's processes are, and which of them are this machine's.

use shoal_plan::{Layout, Node, Rank};
use shoal_pmi::STORE_PREFIX;

pub struct Site {
    /// All processes, on every machine. To a launcher, spares are just the last ranks.
    pub layout: Layout,
    /// Each node's name.
    pub names: Vec<String>,
    /// This machine's nodes, in ascending order.
    pub own: Vec<Node>,
    /// The name of the PMI store.
    pub store: String,
}

impl Site {
    /// A job that has no other machine.
    pub fn alone(layout: Layout) -> Self {
        let own: Vec<_> = (0..layout.nodes()).collect();
        let names = own.iter().map(|node| format!("node{node}")).collect();
        Self { layout, names, own, store: format!("{STORE_PREFIX}{}", std::process::id()) }
    }

    pub fn holds(&self, rank: Rank) -> bool {
        self.own.binary_search(&self.layout.node_of(rank)).is_ok()
    }

    /// A rank as messages name it.
    pub fn describe(&self, rank: Rank) -> String {
        format!("rank {rank} on {}", self.names[self.layout.node_of(rank)])
    }
}
