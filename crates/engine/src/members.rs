//! Who is in a group, and what the group is called.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_plan::{Layout, Rank, Series};

use crate::Process;

/// One incarnation of one group: the *epoch* that every frame carries. A rebuilt group has a new one.
///
/// It is a hash of the group's ancestry, so members arrive at it without talking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub(crate) u64);

impl GroupId {
    pub(crate) const WORLD: Self = Self(1);
    pub(crate) const ALONE: Self = Self(2);
    /// Every process, spares included. It meets only to start and to finalize.
    pub const JOB: Self = Self(3);

    pub(crate) fn child(self, lineage: [u64; 2]) -> Self {
        Self(lineage.into_iter().fold(self.0, |hash, word| scramble(scramble(hash) ^ word)))
    }
}

/// The finaliser of SplitMix64.
fn scramble(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// The processes of a group, by rank.
#[derive(Debug)]
pub struct Members {
    processes: Series,
    /// The processes in ascending order, and the rank of each.
    sorted: Series,
    ranks: Series,
    layout: Arc<Layout>,
}

impl Members {
    /// `nodes` gives the node of each process of the job.
    pub fn new(processes: impl IntoIterator<Item = Process>, nodes: &Series) -> Self {
        let processes: Series = processes.into_iter().map(|process| process as u32).collect();
        let layout =
            Arc::new(Layout::new(processes.slice(0..processes.len()).map(|process| nodes.at(process))));
        let mut ranks: Vec<_> = (0..processes.len() as u32).collect();
        ranks.sort_unstable_by_key(|&rank| processes.at(rank as Rank));
        let sorted = ranks.iter().map(|&rank| processes.at(rank as Rank) as u32).collect();
        Self { processes, sorted, ranks: ranks.into_iter().collect(), layout }
    }

    /// The number of ranks.
    pub fn size(&self) -> usize {
        self.processes.len()
    }

    /// The process that has `rank`.
    #[inline]
    pub fn process(&self, rank: Rank) -> Process {
        self.processes.at(rank)
    }

    /// The processes, by rank.
    pub fn processes(&self) -> impl ExactSizeIterator<Item = Process> + Clone {
        self.processes.slice(0..self.size())
    }

    /// The rank of `process`, if it is a member.
    #[inline]
    pub fn rank_of(&self, process: Process) -> Option<Rank> {
        if process < self.size() && self.process(process) == process {
            return Some(process);
        }
        self.sorted.search(0..self.size(), process).map(|index| self.ranks.at(index))
    }

    /// Which ranks share a node.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }
}
