//! Who talks to whom in a collective call: ranks to their node's leader, and leaders to aggregators.

use shoal::Rank;
use shoal::raw::{Action, Comm, Trade, Transfer};
use shoal_os::Region;

use crate::error::Result;

/// One rank's peers.
pub struct Routes<'a> {
    comm: &'a Comm,
    /// The first rank of this rank's node.
    pub leader: Rank,
    /// The aggregator of each domain. They are leaders, spread evenly over the nodes.
    pub aggregators: Vec<Rank>,
    /// The ranks of this node, if this rank leads it. Otherwise none.
    pub locals: Vec<Rank>,
    /// All leaders, if this rank is an aggregator. Otherwise none.
    pub leaders: Vec<Rank>,
}

/// Regions, each with the rank at its other end. Those between two ranks match in order.
pub type Messages = Vec<(Rank, Region)>;

impl<'a> Routes<'a> {
    pub fn new(comm: &'a Comm, domains: usize) -> Self {
        let (layout, rank) = (comm.group().layout(), comm.rank());
        let (node, leader_of) = (layout.node_of(rank), |node| layout.rank_at(node, 0));
        let aggregators: Vec<_> =
            (0..domains).map(|domain| leader_of(domain * layout.nodes() / domains)).collect();
        let locals = if rank == leader_of(node) { layout.ranks_on(node).collect() } else { Vec::new() };
        let leaders = if aggregators.contains(&rank) {
            (0..layout.nodes()).map(leader_of).collect()
        } else {
            Vec::new()
        };
        Self { comm, leader: leader_of(node), aggregators, locals, leaders }
    }

    /// Routes on which nothing leaves its node. Each rank is its own leader, and the aggregators are spread over the node's ranks.
    pub fn within_node(comm: &'a Comm, aggregators: usize) -> Self {
        let (layout, rank) = (comm.group().layout(), comm.rank());
        let ranks: Vec<_> = layout.ranks_on(layout.node_of(rank)).collect();
        let aggregators: Vec<_> =
            (0..aggregators).map(|index| ranks[index * ranks.len() / aggregators]).collect();
        let leaders = if aggregators.contains(&rank) { ranks } else { Vec::new() };
        Self { comm, leader: rank, aggregators, locals: vec![rank], leaders }
    }

    /// Whether this rank leads only itself, and so has nothing to relay.
    pub fn is_alone(&self) -> bool {
        self.locals.len() == 1
    }

    pub fn own_domain(&self) -> Option<usize> {
        self.aggregators.iter().position(|&rank| rank == self.comm.rank())
    }

    /// Collective, though a rank waits only for its peers. Both ends know every size, so empty messages are left out.
    pub fn exchange(&self, sends: Messages, receives: Messages) -> Result {
        let transfers = [sends, receives].map(|messages| {
            let filled = messages.into_iter().filter(|(_, region)| !region.is_empty());
            filled.map(|(peer, region)| Transfer { peer, label: 0, region }).collect()
        });
        self.comm.run(Action::Exchange(Trade::Alltoallw, Box::new(transfers)))?;
        Ok(())
    }
}

/// Cuts a region into messages of the given sizes, from its start on.
pub fn cut(region: &Region, sizes: impl IntoIterator<Item = (Rank, usize)>) -> Messages {
    let mut end = 0;
    let next = |(peer, bytes)| {
        end += bytes;
        (peer, region.slice(end - bytes, bytes))
    };
    sizes.into_iter().filter(|&(_, bytes)| bytes > 0).map(next).collect()
}
