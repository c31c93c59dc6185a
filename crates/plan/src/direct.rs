//! The direct route between nodes: a pairwise exchange between ranks (Thakur, Rabenseifner and Gropp, IJHPCA 2005).
//!
//! Each rank sends its blocks straight from its input, and they are received straight into the output. The ranks stand in a
//! circle, in which those of each node are spread evenly. In turn `k` everybody sends to the rank `k` places on, unless that
//! is of its own node. So no two ranks want the same receiver, and where nodes are alike, no two nodes do:
//!
//! ```text
//! nodes {a b} {m n} {x y}     turn        1  2  3  4  5
//! circle a m x b n y          b sends to  n  y  -  m  x
//!                             b hears     x  m  -  y  n
//! ```
//!
//! A block is cut into *pieces*. Each rank has its share of the node's window, and grants a piece once it has posted the
//! receive and there is room in that share. No rank waits for another of its node, so the two ends of a block need to agree only on
//! its size, and blocks may differ or be left out. A short block needs no grant.

use std::ops::Range;
use std::sync::Arc;

use crate::builder::{AWAIT_RECEIVE, PlanBuilder, await_one};
use crate::limits::{RANK_UNCREDITED_BYTES, TRANSPOSE_WINDOW_BYTES};
use crate::stream::{WIDENINGS, WIDEST_WINDOWS, widened};
use crate::{Layout, Machine, Rank, Space, Step, Strand};

/// The strands that the route adds to a plan, counted from its first. The last two numbers also serve as tags.
pub(crate) const DIRECT_STRANDS: usize = 3;
pub(crate) const SEND: usize = 0;
pub(crate) const RECEIVE: usize = 1;
const GRANT: usize = 2;

/// Pieces on a fast link are multiples of this, which with its headers fills two of a network stack's largest packets.
const PIECE_UNIT_BYTES: usize = 122 << 10;
const MOST_PIECE_UNITS: usize = 8;

/// More than this on its way to one rank only falls out of the caches.
const WIDEST_BYTES: usize = 2 << 20;

/// How blocks are cut, and how much may be on its way to a rank. It is the same on every rank.
#[derive(Clone, Copy)]
pub(crate) struct Direct {
    pub piece_bytes: usize,
    /// A block of up to this size needs no grant.
    pub ungranted_bytes: usize,
    /// The node's window while other calls go on.
    window_bytes: usize,
    /// The strand and mark of the rank's own that its sends wait for, in place of grants.
    start: Option<(usize, usize)>,
}

impl Direct {
    pub fn new(layout: &Layout, machine: &Machine) -> Self {
        let (locals, window_bytes) =
            (layout.most_locals(), machine.window_bytes().min(TRANSPOSE_WINDOW_BYTES));
        let units = (2 * window_bytes / locals / PIECE_UNIT_BYTES).clamp(1, MOST_PIECE_UNITS);
        Self {
            piece_bytes: machine.slab_bytes().min(units * PIECE_UNIT_BYTES),
            ungranted_bytes: (window_bytes / locals).min(RANK_UNCREDITED_BYTES) / layout.size(),
            window_bytes,
            start: None,
        }
    }

    /// Lets blocks of one piece go without grants, once `strand` of the sender has reached `mark`. That must show that
    /// everybody has entered the call, and so has posted its receives.
    pub fn granted_by(self, strand: usize, mark: usize) -> Self {
        Self { ungranted_bytes: self.piece_bytes, start: Some((strand, mark)), ..self }
    }

    /// This rank's strands. `sent` and `received` say where the block for or from a rank of another node lies. Both ends
    /// must find it equally long, and an empty one is left out.
    pub fn strands(
        self,
        builder: &PlanBuilder,
        first_strand: usize,
        sent: impl Fn(Rank) -> Range<usize>,
        received: impl Fn(Rank) -> Range<usize>,
    ) -> [Strand; DIRECT_STRANDS] {
        self.credited_strands(builder, first_strand, |to| (sent(to), false), |from| (received(from), false))
    }

    /// Like [`strands`](Self::strands), where each block comes with whether it has credit already, and so needs no grant.
    pub fn credited_strands(
        self,
        builder: &PlanBuilder,
        first_strand: usize,
        sent: impl Fn(Rank) -> (Range<usize>, bool),
        received: impl Fn(Rank) -> (Range<usize>, bool),
    ) -> [Strand; DIRECT_STRANDS] {
        let targets = targets(builder);
        let outgoing = Way::new(self, builder, first_strand, targets.iter().map(|&to| (to, sent(to))));
        let incoming =
            Way::new(self, builder, first_strand, targets.iter().rev().map(|&from| (from, received(from))));
        [
            outgoing.strand(Way::send),
            incoming.strand(Way::receive),
            incoming.strand(Way::grant).posting_for(first_strand + RECEIVE),
        ]
    }
}

/// The ranks of other nodes, as they follow this one round the circle.
fn targets(PlanBuilder { layout, rank, node, .. }: &PlanBuilder) -> Vec<Rank> {
    let places_on = |node| {
        let place = move |local: usize| ((2 * local + 1) << u32::BITS) / layout.locals(node);
        layout.ranks_on(node).enumerate().map(move |(local, rank)| (place(local), node, rank))
    };
    let mut circle: Vec<_> = (0..layout.nodes()).flat_map(places_on).collect();
    circle.sort_unstable();
    let own = circle.iter().position(|(_, _, other)| other == rank).expect("every rank is in it");
    circle.rotate_left(own);
    circle.into_iter().filter(|(_, other, _)| other != node).map(|(_, _, rank)| rank).collect()
}

struct Block {
    peer: Rank,
    /// Where it lies in the rank's buffer.
    range: Range<usize>,
    needs_grants: bool,
    /// The pieces and the bytes of all earlier blocks.
    first_piece: usize,
    earlier_bytes: usize,
}

/// A rank's blocks in one direction, in the order of their turns.
struct Way {
    shape: Direct,
    local: usize,
    first_strand: usize,
    /// This rank's share of the node's window.
    window_bytes: usize,
    blocks: Vec<Block>,
    pieces: usize,
}

impl Way {
    fn new(
        shape: Direct,
        builder: &PlanBuilder,
        first_strand: usize,
        ranges: impl Iterator<Item = (Rank, (Range<usize>, bool))>,
    ) -> Arc<Self> {
        let (mut blocks, mut pieces, mut bytes) = (Vec::new(), 0, 0);
        for (peer, (range, has_credit)) in ranges.filter(|(_, (range, _))| !range.is_empty()) {
            let needs_grants = !has_credit && range.len() > shape.ungranted_bytes;
            blocks.push(Block {
                peer,
                range: range.clone(),
                needs_grants,
                first_piece: pieces,
                earlier_bytes: bytes,
            });
            pieces += range.len().div_ceil(shape.piece_bytes);
            bytes += range.len();
        }
        let window_bytes = (shape.window_bytes / builder.locals).max(2 * shape.piece_bytes);
        Arc::new(Self { shape, local: builder.local, first_strand, window_bytes, blocks, pieces })
    }

    fn strand(self: &Arc<Self>, write: fn(&Self, usize, &mut Vec<Step>)) -> Strand {
        let way = self.clone();
        Strand::repeat(self.pieces, move |piece, steps| write(&way, piece, steps))
    }

    /// The block that a piece is of, and where the piece lies in the rank's buffer.
    fn locate(&self, piece: usize) -> (&Block, Range<usize>) {
        let block = &self.blocks[self.blocks.partition_point(|block| block.first_piece <= piece) - 1];
        let start = block.range.start + (piece - block.first_piece) * self.shape.piece_bytes;
        (block, start..block.range.end.min(start + self.shape.piece_bytes))
    }

    /// The piece that must have arrived, if at most `window_bytes` are to be on their way once `piece` is.
    fn before(&self, piece: usize, window_bytes: usize) -> Option<usize> {
        let (block, range) = self.locate(piece);
        let byte = (block.earlier_bytes + range.end - block.range.start).checked_sub(window_bytes + 1)?;
        let block = &self.blocks[self.blocks.partition_point(|block| block.earlier_bytes <= byte) - 1];
        Some(block.first_piece + (byte - block.earlier_bytes) / self.shape.piece_bytes)
    }

    fn tag(&self, strand: usize) -> u8 {
        (self.first_strand + strand) as u8
    }

    fn send(&self, piece: usize, steps: &mut Vec<Step>) {
        let (block, range) = self.locate(piece);
        let from = Space::Input.at(range.start);
        steps.extend(
            self.shape.start.filter(|_| piece == 0).map(|(strand, mark)| await_one(self.local, strand, mark)),
        );
        if block.needs_grants {
            steps.extend([
                Step::PostReceive { from: block.peer, tag: self.tag(GRANT), to: from, bytes: 0 },
                AWAIT_RECEIVE,
            ]);
        }
        steps.push(Step::Send { to: block.peer, tag: self.tag(RECEIVE), from, bytes: range.len() });
    }

    fn receive(&self, piece: usize, steps: &mut Vec<Step>) {
        let mark = piece + 1;
        steps.extend([
            await_one(self.local, self.first_strand + GRANT, mark),
            AWAIT_RECEIVE,
            Step::Signal { mark },
        ]);
    }

    fn grant(&self, piece: usize, steps: &mut Vec<Step>) {
        let (block, range) = self.locate(piece);
        let (to, local, strand) = (Space::Output.at(range.start), self.local, self.first_strand + RECEIVE);
        steps.push(Step::PostReceive { from: block.peer, tag: self.tag(RECEIVE), to, bytes: range.len() });
        steps.push(Step::Signal { mark: piece + 1 });
        if block.needs_grants {
            // A sender waits for its grants in turn. If a rank with much to receive held back first pieces too, it would keep
            // its senders from all their later receivers.
            let most_bytes =
                if piece == block.first_piece { usize::MAX } else { WIDEST_BYTES.max(self.window_bytes) };
            let widest_bytes = most_bytes.min(WIDEST_WINDOWS * self.window_bytes);
            steps.extend(self.before(piece, widest_bytes).map(|old| await_one(local, strand, old + 1)));
            for widening in WIDENINGS {
                let old = self.before(piece, widened(self.window_bytes, widening));
                steps.extend(old.map(|old| Step::Pace { local, strand, mark: old + 1, widening }));
            }
            steps.push(Step::Send { to: block.peer, tag: self.tag(GRANT), from: to, bytes: 0 });
        }
    }
}
