//! Which ranks of a communicator share a node.

use std::collections::HashMap;
use std::ops::Range;

use crate::RankMap;
use crate::limits::SCATTERED_RANKS;

/// A member's number within a communicator.
pub type Rank = usize;

/// A node's number within a communicator. Nodes are numbered in the order of their lowest ranks.
pub type Node = usize;

/// The placement of a communicator's ranks on nodes. A rank's *local* is its position among its node's ranks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    node_of: RankMap,
    /// All ranks, sorted by node and then by rank.
    by_node: RankMap,
    /// Where each node starts in `by_node`, and at last the communicator's size.
    starts: Vec<u32>,
    most_locals: usize,
    /// Whether each rank equals its sorted rank.
    is_block: bool,
    /// Whether, moreover, no node but the last has fewer ranks than the fullest.
    is_even: bool,
}

impl Layout {
    /// Takes a label for each rank in turn. Ranks with equal labels share a node.
    pub fn new(labels: impl IntoIterator<Item = usize>) -> Self {
        Self::from_repeats(labels.into_iter().map(|label| (label, 1)))
    }

    /// Like [`new`](Self::new), where each label is that of so many ranks in a row.
    pub fn from_repeats(labels: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let (mut numbers, mut starts, mut last) = (HashMap::new(), vec![0], None);
        let number = |(label, count): (usize, usize)| {
            let next = numbers.len();
            let node = match last {
                Some((same, node)) if same == label => node,
                _ => *numbers.entry(label).or_insert(next),
            };
            last = Some((label, node));
            starts.resize(numbers.len() + 1, 0);
            starts[node + 1] += count as u32;
            (node, count)
        };
        let node_of = RankMap::from_repeats(labels.into_iter().filter(|&(_, count)| count > 0).map(number));
        let most_locals = starts.iter().copied().max().unwrap_or(0) as usize;
        (1..starts.len()).for_each(|node| starts[node] += starts[node - 1]);
        let (ranks, is_block) = (0..node_of.len(), node_of.is_sorted());
        let by_node = if is_block {
            RankMap::from_ranges([ranks])
        } else {
            sort_by_node(node_of.slice(ranks), starts.clone())
        };
        let is_even = is_block
            && starts.iter().rev().nth(1).is_some_and(|&it| it as usize == (starts.len() - 2) * most_locals);
        Self { node_of, by_node, starts, most_locals, is_block, is_even }
    }

    /// Nodes of the given sizes, each filled before the next.
    pub fn block(sizes: &[usize]) -> Self {
        Self::from_repeats(sizes.iter().copied().enumerate())
    }

    /// Nodes of the given sizes, dealt one rank each in turn until they are full.
    pub fn cyclic(sizes: &[usize]) -> Self {
        let locals = 0..sizes.iter().copied().max().unwrap_or(0);
        Self::new(locals.flat_map(|local| (0..sizes.len()).filter(move |&node| local < sizes[node])))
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
        // A search of the runs would be most of the time that a large job takes to choose a plan.
        if self.is_even && !self.node_of.is_tabulated() && rank < self.size() {
            return (rank as u32 / self.most_locals as u32) as Node;
        }
        self.node_of.at(rank)
    }

    /// The position of `rank` among its node's ranks.
    pub fn local_of(&self, rank: Rank) -> usize {
        self.sorted_rank_of(rank) - self.first_sorted_rank(self.node_of(rank))
    }

    /// The number of ranks on `node`.
    pub fn locals(&self, node: Node) -> usize {
        self.sorted_ranks(node).len()
    }

    /// The number of ranks on the fullest node.
    pub fn most_locals(&self) -> usize {
        self.most_locals
    }

    /// Whether each node's ranks are consecutive.
    pub fn is_block(&self) -> bool {
        self.is_block
    }

    /// Whether there are many ranks, and no pattern in their placement.
    pub(crate) fn is_scattered(&self) -> bool {
        self.size() > SCATTERED_RANKS && self.by_node.is_tabulated()
    }

    /// The rank at position `local` on `node`.
    pub fn rank_at(&self, node: Node, local: usize) -> Rank {
        self.rank_at_sorted(self.sorted_ranks(node).nth(local).expect("the node has so many ranks"))
    }

    /// The ranks on `node`, ascending.
    pub fn ranks_on(&self, node: Node) -> impl ExactSizeIterator<Item = Rank> + Clone {
        self.by_node.slice(self.sorted_ranks(node))
    }

    /// The ranks on `nodes`, node by node, as ranges that need not be the longest. A block layout has one.
    pub(crate) fn ranges_on(&self, nodes: Range<Node>) -> impl Iterator<Item = Range<Rank>> {
        self.by_node.ranges(self.first_sorted_rank(nodes.start)..self.first_sorted_rank(nodes.end))
    }

    /// The ranks on `nodes`, as the longest runs of consecutive ranks, ascending.
    pub(crate) fn runs_on(&self, nodes: Range<Node>) -> Vec<Range<Rank>> {
        let sorted_ranks = self.first_sorted_rank(nodes.start)..self.first_sorted_rank(nodes.end);
        if self.is_block || sorted_ranks.len() == self.size() {
            return vec![sorted_ranks];
        }
        let ranks = self.by_node.slice(sorted_ranks);
        if nodes.len() == 1 { runs(ranks) } else { runs(ascending(ranks, self.size())) }
    }

    /// The position of `rank` when all ranks are listed node by node.
    pub fn sorted_rank_of(&self, rank: Rank) -> usize {
        if self.is_block && rank < self.size() {
            return rank;
        }
        self.by_node.search(self.sorted_ranks(self.node_of(rank)), rank).expect("a rank is on its node")
    }

    /// The sorted rank of the first rank on `node`, which is the number of ranks on the nodes before it.
    pub fn first_sorted_rank(&self, node: Node) -> usize {
        self.starts[node] as usize
    }

    /// The inverse of [`sorted_rank_of`](Self::sorted_rank_of).
    pub fn rank_at_sorted(&self, sorted_rank: usize) -> Rank {
        self.by_node.at(sorted_rank)
    }

    fn sorted_ranks(&self, node: Node) -> Range<usize> {
        self.first_sorted_rank(node)..self.first_sorted_rank(node + 1)
    }
}

/// All ranks, sorted by their `nodes`. Each node's begin at its entry in `vacancies`.
fn sort_by_node(nodes: impl ExactSizeIterator<Item = Node>, mut vacancies: Vec<u32>) -> RankMap {
    let mut by_node = vec![0; nodes.len()];
    for (rank, node) in (0..).zip(nodes) {
        by_node[vacancies[node] as usize] = rank;
        vacancies[node] += 1;
    }
    by_node.into_iter().collect()
}

/// Sorts distinct ranks of a communicator of `size` through a bitmap, which takes linear time.
fn ascending(ranks: impl Iterator<Item = Rank>, size: usize) -> impl Iterator<Item = Rank> {
    let mut words = vec![0u64; size.div_ceil(64)];
    ranks.for_each(|rank| words[rank / 64] |= 1 << (rank % 64));
    words.into_iter().enumerate().flat_map(|(index, mut word)| {
        (0..word.count_ones()).map(move |_| {
            let bit = word.trailing_zeros() as usize;
            word &= word - 1;
            64 * index + bit
        })
    })
}

fn runs(ascending: impl Iterator<Item = Rank>) -> Vec<Range<Rank>> {
    let mut runs: Vec<Range<Rank>> = Vec::new();
    ascending.for_each(|rank| match runs.last_mut() {
        Some(run) if run.end == rank => run.end += 1,
        _ => runs.push(rank..rank + 1),
    });
    runs
}
