//! Groups, which are ordered sets of processes, and the ids of communicators.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use shoal_plan::{Layout, Rank, RankMap};

use crate::Process;
use crate::range_set::RangeSet;

/// The context id of one incarnation of one communicator, which every frame carries. A rebuilt communicator has a new
/// one.
///
/// It is a hash of the communicator's ancestry, so members arrive at it without talking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommId(pub(crate) u64);

impl CommId {
    /// What a frame that belongs to no communicator carries.
    pub(crate) const NONE: Self = Self(0);
    /// The first communicator of all processes but the spares.
    pub const WORLD: Self = Self(1);
    /// A process by itself.
    pub const ALONE: Self = Self(2);
    /// Every process, spares included. It meets only to start and to finalize.
    pub const JOB: Self = Self(3);
    /// The id of the stall queries that go by the channels. No communicator has it.
    pub const STALL_QUERIES: Self = Self(4);
    /// The id of the frames in which a transport forwards other frames. The engine never sees one.
    pub const ENVELOPES: Self = Self(u64::MAX);

    /// The id as one word.
    #[inline]
    pub fn to_bits(self) -> u64 {
        self.0
    }

    /// The reverse of [`to_bits`](Self::to_bits).
    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    pub(crate) fn child(self, lineage: [u64; 2]) -> Self {
        Self(digest(self.0, lineage))
    }

    /// The communicator that the agreement with this number makes.
    pub(crate) fn successor(self, number: u64) -> Self {
        self.child([BY_AGREEMENT, number])
    }

    /// The communicator of the group of this intercommunicator that starts at rank `first`. Only whether that is 0
    /// matters.
    pub(crate) fn side(self, first: Rank) -> Self {
        Self(self.0.wrapping_add((1 + u64::from(first > 0)) << SERIAL_BITS))
    }

    /// An intercommunicator's id. Its two groups have no call in common to derive one from, so a leader has picked
    /// `name`.
    pub(crate) fn named(name: u64) -> Self {
        Self::JOB.child([BY_NAME, name])
    }
}

/// The communicators of [one call](crate::comm::create::failed::Origin::name) differ in so many low bits. The next two
/// tell an intercommunicator's groups apart.
pub(crate) const SERIAL_BITS: u32 = 38;

// In an id's ancestry, these take the place of a collective's number.
const BY_AGREEMENT: u64 = u64::MAX;
const BY_NAME: u64 = u64::MAX - 2;

fn digest(seed: u64, words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(seed, |hash, word| scramble(scramble(hash) ^ word))
}

/// The finaliser of SplitMix64.
fn scramble(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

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
            let mut ranks: Vec<_> = (0..ranks.end as u32).collect();
            ranks.sort_unstable_by_key(|&rank| processes.at(rank as Rank));
            (
                ranks.iter().map(|&rank| processes.at(rank as Rank) as u32).collect(),
                ranks.into_iter().collect(),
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
        digest(seed, self.processes().chain([self.boundary]).map(|word| word as u64))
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

    /// Each member's [sorted index](crate::agent::control::SortedIndex) among `everybody`.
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
