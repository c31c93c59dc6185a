//! The direct route between nodes: each rank sends its blocks straight from its buffer, in pieces.
//!
//! In a [`Turn`], every rank of a node sends a piece to the rank so many places on in another node. So no two want the
//! same receiver. A node with fewer ranks than the largest leaves gaps.
//!
//! [Credit](crate::credit) is the node's. Its incoming pieces are numbered by turn and then by rank. A rank grants a
//! piece only as it starts to wait for it, so pieces go straight to their places. It has a strand for each that may be
//! on its way.

use std::ops::Range;
use std::sync::Arc;

use crate::credit::{self, Receipt};
use crate::limits::STRANDS;
use crate::site::{Site, cut};
use crate::{Rank, Space, Step, Strand};

/// What the sending node and the receiving node agree on.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    /// How many nodes on the pieces go, and how many places on within that node.
    pub node_shift: usize,
    pub place_shift: usize,
    /// Which piece of each block moves, and how many a block is cut into.
    pub piece: usize,
    pub pieces: usize,
    /// Which of a rank's receiving strands takes it.
    pub receiver: usize,
    /// This many of the receiving node's first ranks are sent their pieces without a grant.
    pub free_locals: usize,
}

/// A node's turns in one direction. Those of all nodes must fit one order, so that no two wait for each other.
pub(crate) trait Timetable: Send + Sync + 'static {
    fn turns(&self) -> usize;

    fn turn(&self, index: usize) -> Turn;

    /// Where this rank's block for or from `peer` lies in its buffer.
    fn block(&self, site: &Site, peer: Rank) -> Range<usize>;
}

/// One rank's part in a timetable.
pub(crate) struct Pairs<T> {
    pub site: Site,
    pub timetable: T,
    /// The number of the strand that sends. Those that receive follow it.
    pub first_strand: usize,
}

impl<T: Timetable> Pairs<T> {
    pub fn sending(self) -> Strand {
        Strand::repeat(self.timetable.turns(), move |index, steps| self.send(index, steps))
    }

    /// `window` is how many pieces may be on their way to the node while other calls go on.
    pub fn receiving(self, receivers: usize, window: usize) -> impl Iterator<Item = Strand> {
        let shared = Arc::new(self);
        (0..receivers).map(move |receiver| {
            let pairs = shared.clone();
            Strand::repeat(pairs.timetable.turns(), move |index, steps| {
                if pairs.timetable.turn(index).receiver == receiver {
                    pairs.receive(index, window, steps);
                    steps.push(Step::Signal { mark: index + 1 });
                }
            })
        })
    }

    fn send(&self, index: usize, steps: &mut Vec<Step>) {
        let turn = self.timetable.turn(index);
        let Some((to, piece)) = self.piece(turn, turn.node_shift, turn.place_shift) else { return };
        let (tag, grant_tag) = self.tags(turn);
        if self.site.layout.local_of(to) >= turn.free_locals {
            steps.push(credit::await_grant(to, grant_tag));
        }
        steps.push(Step::Send { to, tag, from: self.site.input() + piece.start, bytes: piece.len() });
    }

    fn receive(&self, index: usize, window: usize, steps: &mut Vec<Step>) {
        let (Site { layout, local, locals, .. }, turn) = (&self.site, self.timetable.turn(index));
        let (nodes_on, places_on) =
            (layout.nodes() - turn.node_shift, layout.most_locals() - turn.place_shift);
        let Some((from, piece)) = self.piece(turn, nodes_on, places_on) else { return };
        let (tag, grant_tag) = self.tags(turn);
        if *local >= turn.free_locals {
            let before =
                |windows| Some(self.arrival((index * locals + local).checked_sub(windows * window)?));
            credit::grant(from, grant_tag, before, steps);
        }
        steps.push(Step::Receive { from, tag, to: Space::Output.at(piece.start), bytes: piece.len() });
    }

    /// The rank that lies so many nodes and places on, and the bytes of the buffer that are traded with it in a turn.
    /// `None` in a gap, or if there are none.
    fn piece(&self, turn: Turn, nodes_on: usize, places_on: usize) -> Option<(Rank, Range<usize>)> {
        let Site { layout, node, local, .. } = &self.site;
        let (node, place) = ((node + nodes_on) % layout.nodes(), (local + places_on) % layout.most_locals());
        let peer = (place < layout.locals(node)).then(|| layout.rank_at(node, place))?;
        let block = self.timetable.block(&self.site, peer);
        let piece = cut(block.len(), turn.pieces, turn.piece);
        (!piece.is_empty()).then(|| (peer, block.start + piece.start..block.start + piece.end))
    }

    /// What shows that the node's piece of this number has arrived.
    fn arrival(&self, number: usize) -> Receipt {
        let (local, turn) = (number % self.site.locals, number / self.site.locals);
        Receipt { local, strand: self.strand(self.timetable.turn(turn)), turn }
    }

    /// The strand that receives in a turn.
    fn strand(&self, turn: Turn) -> usize {
        self.first_strand + 1 + turn.receiver
    }

    /// The tags of a turn's piece and of its grant.
    fn tags(&self, turn: Turn) -> (u8, u8) {
        (self.strand(turn) as u8, (STRANDS + self.strand(turn)) as u8)
    }
}
