//! The blocks of a call that has one for each rank, listed node by node and cut into slabs.
//!
//! A node's blocks, end to end, are its *run*. Every run is cut into *parts* of one size, without regard to where
//! blocks end, so tiny blocks share a message and a huge one takes many. With blocks `aaaaa b` on one node and `cc` on
//! another, in parts of three:
//!
//! ```text
//! round 0   aaa   cc
//! round 1   aab
//! ```

use std::ops::Range;
use std::sync::Arc;

use crate::builder::Ring;
use crate::limits::RING_BYTES;
use crate::slices::{LEAST_DEPTH, LOCAL_CHUNK_BYTES};
use crate::stream::RING_WINDOWS;
use crate::{Call, Counts, Layout, Node, Problem, Rank};

/// On a single node, how many parts are staged at a time: enough for several ranks to work, and still in the caches.
const LOCAL_DEPTH: usize = 8;

/// All the runs, end to end.
#[derive(Clone)]
pub(crate) struct Runs {
    layout: Arc<Layout>,
    sizes: Sizes,
}

#[derive(Clone)]
enum Sizes {
    Even { block_bytes: usize },
    BySortedRank(Counts),
}

/// What some bytes of the runs have of one block.
pub(crate) struct Piece {
    pub rank: Rank,
    pub local: usize,
    pub in_block: usize,
    /// The offset from the start of the part.
    pub in_part: usize,
    /// The offset from the start of a buffer that holds all blocks in rank order.
    pub in_whole: usize,
    pub bytes: usize,
}

impl Runs {
    pub fn new(layout: &Arc<Layout>, call: &Call) -> Self {
        let sizes = match call.counts.blocks() {
            0 => Sizes::Even { block_bytes: call.block(0, layout.size()).len() },
            _ if layout.is_block() => Sizes::BySortedRank(call.counts.clone()),
            size => Sizes::BySortedRank(
                (0..size).map(|sorted_rank| call.counts.bytes(layout.rank_at_sorted(sorted_rank))).collect(),
            ),
        };
        Self { layout: layout.clone(), sizes }
    }

    /// Where the block of the rank at `sorted_rank` starts.
    pub fn offset(&self, sorted_rank: usize) -> usize {
        match &self.sizes {
            Sizes::Even { block_bytes } => sorted_rank * block_bytes,
            Sizes::BySortedRank(counts) => counts.offsets()[sorted_rank],
        }
    }

    pub fn run(&self, node: Node) -> Range<usize> {
        self.of_nodes(&(node..node + 1))
    }

    /// The runs of some neighbouring nodes.
    pub fn of_nodes(&self, nodes: &Range<Node>) -> Range<usize> {
        let start = |node| self.offset(self.layout.first_sorted_rank(node));
        start(nodes.start)..start(nodes.end)
    }

    /// What a `part` of `node`'s run is made of, in order.
    pub fn pieces(&self, call: &Call, node: Node, part: Range<usize>) -> impl Iterator<Item = Piece> {
        self.sorted_ranks(&part).filter_map(move |sorted_rank| {
            let rank = self.layout.rank_at_sorted(sorted_rank);
            let block = self.offset(sorted_rank)..self.offset(sorted_rank + 1);
            let (start, end) = (part.start.max(block.start), part.end.min(block.end));
            (start < end).then(|| Piece {
                rank,
                local: sorted_rank - self.layout.first_sorted_rank(node),
                in_block: start - block.start,
                in_part: start - part.start,
                in_whole: call.block(rank, self.layout.size()).start + start - block.start,
                bytes: end - start,
            })
        })
    }

    /// The size of each node's run.
    pub fn sizes(&self) -> impl Iterator<Item = usize> {
        (0..self.layout.nodes()).map(|node| self.run(node).len())
    }

    /// The sorted ranks from that of the first byte of `part` to that of the last.
    fn sorted_ranks(&self, part: &Range<usize>) -> Range<usize> {
        let sorted_rank_at = |byte: usize| match &self.sizes {
            Sizes::Even { block_bytes } => byte / block_bytes,
            Sizes::BySortedRank(counts) => counts.offsets().partition_point(|&start| start <= byte) - 1,
        };
        if part.is_empty() { 0..0 } else { sorted_rank_at(part.start)..sorted_rank_at(part.end - 1) + 1 }
    }
}

/// How the runs are cut.
#[derive(Clone)]
pub(crate) struct Portions {
    pub runs: Runs,
    call: Call,
    pub rounds: usize,
    /// The size of every part but a run's last.
    pub part_bytes: usize,
    /// How many of a node's parts are staged at a time.
    pub depth: usize,
}

impl Portions {
    /// Parts of about `most_bytes` at most, that take `copies` times their size in a ring.
    pub fn new(Problem { layout, call, machine }: &Problem, most_bytes: usize, copies: usize) -> Self {
        let (runs, element_bytes) = (Runs::new(layout, call), call.collective.element_bytes());
        let elements = runs.sizes().max().unwrap_or(0) / element_bytes;
        let most_bytes = if layout.nodes() == 1 { LOCAL_CHUNK_BYTES } else { most_bytes };
        let most_bytes = most_bytes.min(RING_BYTES / LEAST_DEPTH / copies);
        let rounds = elements.div_ceil((most_bytes / element_bytes).max(1));
        let part_bytes = elements.div_ceil(rounds) * element_bytes;
        let wanted = match layout.nodes() {
            1 => LOCAL_DEPTH,
            _ => (RING_WINDOWS * machine.window_bytes()).div_ceil(copies * part_bytes),
        };
        let depth = wanted.min(Ring::most_slots(copies * part_bytes)).max(LEAST_DEPTH).min(rounds);
        Self { runs, call: call.clone(), rounds, part_bytes, depth }
    }

    /// The bytes of the runs that `node` has in a round. A short run has none in the later rounds.
    pub fn part(&self, round: usize, node: Node) -> Range<usize> {
        let run = self.runs.run(node);
        let edge = |round: usize| run.end.min(run.start + round * self.part_bytes);
        edge(round)..edge(round + 1)
    }

    /// How many parts are not empty, on all nodes together.
    pub fn parts(&self) -> usize {
        self.runs.sizes().map(|bytes| bytes.div_ceil(self.part_bytes)).sum()
    }

    /// What a part is made of, in order.
    pub fn pieces(&self, round: usize, node: Node) -> impl Iterator<Item = Piece> {
        self.runs.pieces(&self.call, node, self.part(round, node))
    }

    /// What its node's part of a round has of `rank`'s block.
    pub fn piece_of(&self, round: usize, rank: Rank) -> Option<Piece> {
        self.pieces(round, self.runs.layout.node_of(rank)).find(|piece| piece.rank == rank)
    }
}
