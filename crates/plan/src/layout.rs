//! Which ranks of a group share a node.

use std::collections::HashMap;

/// A member's number within a group.
pub type Rank = usize;

/// A node's number within a group. Nodes are numbered in the order of their lowest ranks.
pub type Node = usize;

/// The placement of a group's ranks on nodes. A rank's *local* is its position among its node's ranks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    node_of: Vec<u32>,
    /// All ranks, sorted by node and then by rank.
    by_node: Vec<u32>,
    /// Where each node starts in `by_node`, and at last the group's size.
    starts: Vec<u32>,
}

impl Layout {
    /// Takes a label for each rank in turn. Ranks with equal labels share a node.
    pub fn new(labels: impl IntoIterator<Item = usize>) -> Self {
        let mut numbers = HashMap::new();
        let number = |label| {
            let next = numbers.len() as u32;
            *numbers.entry(label).or_insert(next)
        };
        let node_of: Vec<u32> = labels.into_iter().map(number).collect();
        let mut by_node: Vec<u32> = (0..node_of.len() as u32).collect();
        by_node.sort_by_key(|&rank| node_of[rank as usize]);
        let start = |node| by_node.partition_point(|&rank| node_of[rank as usize] < node) as u32;
        let starts = (0..=numbers.len() as u32).map(start).collect();
        Self { node_of, by_node, starts }
    }

    /// Nodes of the given sizes, each filled before the next.
    pub fn block(sizes: &[usize]) -> Self {
        Self::new(sizes.iter().enumerate().flat_map(|(node, &size)| std::iter::repeat_n(node, size)))
    }

    /// Nodes of the given sizes, dealt one rank each in turn until they are full.
    pub fn cyclic(sizes: &[usize]) -> Self {
        let turns = 0..sizes.iter().copied().max().unwrap_or(0);
        Self::new(turns.flat_map(|turn| (0..sizes.len()).filter(move |&node| turn < sizes[node])))
    }

    /// The number of ranks.
    pub fn size(&self) -> usize {
        self.node_of.len()
    }

    /// The number of nodes.
    pub fn nodes(&self) -> usize {
        self.starts.len() - 1
    }

    /// The node of `rank`.
    pub fn node_of(&self, rank: Rank) -> Node {
        self.node_of[rank] as Node
    }

    /// The position of `rank` among its node's ranks.
    pub fn local_of(&self, rank: Rank) -> usize {
        self.slice(self.node_of(rank)).partition_point(|&other| (other as Rank) < rank)
    }

    /// The number of ranks on `node`.
    pub fn locals(&self, node: Node) -> usize {
        self.slice(node).len()
    }

    /// The number of ranks on the fullest node.
    pub fn most_locals(&self) -> usize {
        (0..self.nodes()).map(|node| self.locals(node)).max().unwrap_or(0)
    }

    /// The rank at position `local` on `node`.
    pub fn rank_at(&self, node: Node, local: usize) -> Rank {
        self.slice(node)[local] as Rank
    }

    /// The ranks on `node`, ascending.
    pub fn ranks_on(&self, node: Node) -> impl ExactSizeIterator<Item = Rank> + Clone {
        self.slice(node).iter().map(|&rank| rank as Rank)
    }

    /// The position of `rank` when all ranks are listed node by node.
    pub fn seat_of(&self, rank: Rank) -> usize {
        self.first_seat(self.node_of(rank)) + self.local_of(rank)
    }

    /// The seat of the first rank on `node`, which is the number of ranks on the nodes before it.
    pub fn first_seat(&self, node: Node) -> usize {
        self.starts[node] as usize
    }

    /// The inverse of [`seat_of`](Self::seat_of).
    pub fn rank_in_seat(&self, seat: usize) -> Rank {
        self.by_node[seat] as Rank
    }

    fn slice(&self, node: Node) -> &[u32] {
        &self.by_node[self.first_seat(node)..self.first_seat(node + 1)]
    }
}
