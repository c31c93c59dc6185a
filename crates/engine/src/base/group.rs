//! Groups, which are ordered sets of processes.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use shoal_plan::{Layout, Rank, RankMap};
use shoal_wire::{Process, RangeSet, digest_words};

/// An ordered set of processes: a communicator's members, by rank.
///
/// An intercommunicator has one `Group` with two *sides*, MPI's local and remote groups, so a failure in either closes
/// all of it.
#[derive(Debug)]
pub struct Group {
    processes: RankMap,
    /// The processes in ascending order, and the rank of each.
    sorted: RankMap,
    ranks: RankMap,
    layout: Arc<Layout>,
    /// The first rank of the second side, or 0 if there are no sides.
    boundary: Rank,
    /// The members and their nodes as the agent knows them. Only a stall or an agreement pays for these.
    sorted_indices: OnceLock<RangeSet>,
    nodes: OnceLock<RangeSet>,
}

impl Group {
    /// `nodes` gives the node of each process of the job.
    pub fn new(processes: impl IntoIterator<Item = Process>, nodes: &RankMap) -> Self {
        Self::of(processes.into_iter().map(|process| process as u32).collect(), nodes)
    }

    /// Like [`new`](Self::new). If the job's nodes are filled one after another, it takes time for each range and each node.
    pub fn from_ranges(processes: impl IntoIterator<Item = Range<Process>>, nodes: &RankMap) -> Self {
        Self::of(RankMap::from_ranges(processes), nodes)
    }

    fn of(processes: RankMap, nodes: &RankMap) -> Self {
        let ranks = 0..processes.len();
        let labels = processes.ranges(ranks.clone()).flat_map(|range| nodes.repeats(range));
        let layout = Arc::new(Layout::from_repeats(labels));
        let (sorted, ranks) = if processes.is_sorted() {
            (processes.clone(), RankMap::from_ranges([ranks]))
        } else {
            // A rebuilt group is a few long ranges of processes, so it is those that are sorted, each by its first rank.
            let range_at = |rank: Rank| processes.ranges(rank..ranks.end).next().expect("the rank exists");
            let after = |&rank: &u32| {
                Some(rank + range_at(rank as Rank).len() as u32).filter(|&it| (it as Rank) < ranks.end)
            };
            let mut firsts = Vec::from_iter(std::iter::successors(Some(0), after));
            firsts.sort_unstable_by_key(|&rank| processes.at(rank as Rank));
            let firsts = firsts.iter().map(|&rank| rank as Rank);
            (
                RankMap::from_ranges(firsts.clone().map(range_at)),
                RankMap::from_ranges(firsts.map(|rank| rank..rank + range_at(rank).len())),
            )
        };
        let (sorted_indices, nodes) = (OnceLock::new(), OnceLock::new());
        Self { processes, sorted, ranks, layout, boundary: 0, sorted_indices, nodes }
    }

    /// The same processes, of which those from `boundary` on are a second side. With 0 there are no sides.
    pub fn divided_at(self, boundary: Rank) -> Self {
        Self { boundary, ..self }
    }

    /// The first rank of the second side, or 0 if there are no sides.
    #[inline]
    pub fn boundary(&self) -> Rank {
        self.boundary
    }

    /// The ranks on the side of `rank`, which are all if there are no sides.
    pub fn side_of(&self, rank: Rank) -> Range<Rank> {
        if rank < self.boundary { 0..self.boundary } else { self.boundary..self.size() }
    }

    /// The ranks that `rank` has messages with: the other side, or all if there are no sides.
    pub fn peers_of(&self, rank: Rank) -> Range<Rank> {
        match self.boundary {
            boundary if boundary == 0 || rank < boundary => boundary..self.size(),
            boundary => 0..boundary,
        }
    }

    pub(crate) fn digest(&self, seed: u64) -> u64 {
        digest_words(seed, self.processes().chain([self.boundary]).map(|word| word as u64))
    }

    /// The number of ranks.
    pub fn size(&self) -> usize {
        self.processes.len()
    }

    /// The process that has `rank`.
    #[inline(always)]
    pub fn process(&self, rank: Rank) -> Process {
        self.processes.at(rank)
    }

    /// The processes, by rank.
    pub fn processes(&self) -> impl ExactSizeIterator<Item = Process> + Clone {
        self.processes.slice(0..self.size())
    }

    /// The processes that have `ranks`, as ranges of consecutive ones.
    pub fn ranges(&self, ranks: Range<Rank>) -> impl Iterator<Item = Range<Process>> {
        self.processes.ranges(ranks)
    }

    /// The rank of `process`, if it is a member.
    #[inline(always)]
    pub fn rank_of(&self, process: Process) -> Option<Rank> {
        if process < self.size() && self.process(process) == process {
            return Some(process);
        }
        self.sorted.search(0..self.size(), process).map(|index| self.ranks.at(index))
    }

    /// Each member's [sorted index](shoal_agent::control::SortedIndex) among `everybody`.
    pub(crate) fn sorted_indices(&self, everybody: &Self) -> &RangeSet {
        self.sorted_indices.get_or_init(|| {
            if everybody.layout.is_block() && !self.sorted.is_tabulated() {
                return RangeSet::from_ranges(self.sorted.ranges(0..self.size()));
            }
            let by_node =
                (0..self.size()).map(|sorted_rank| self.process(self.layout.rank_at_sorted(sorted_rank)));
            by_node.map(|process| everybody.layout.sorted_rank_of(process)).collect()
        })
    }

    /// The job's nodes that have a member.
    pub(crate) fn nodes(&self, everybody: &Self) -> &RangeSet {
        let firsts = (0..self.layout.nodes()).map(|node| self.process(self.layout.rank_at(node, 0)));
        self.nodes.get_or_init(|| firsts.map(|process| everybody.layout.node_of(process)).collect())
    }

    /// Which ranks share a node.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }
}
