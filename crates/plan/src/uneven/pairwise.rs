//! The runs that take the [direct route](crate::pairs), in place of being packed.
//!
//! Both ends of a run know its size and its largest block, and nothing else of it, so they choose by those. It goes as
//! an all-to-all of that block would, but without the padding. Turn `k` of its `n` is due at the fraction `k / n` of
//! the call, like the slabs of a [stream](super::stream).

use std::ops::Range;

use super::ledger::Run;
use super::{Flow, PAIRWISE};
use crate::algorithms::pairwise::{self, Schedule};
use crate::limits::{STRANDS, UNCREDITED_BYTES};
use crate::pairs::{Pairs, Timetable, Turn};
use crate::site::Site;
use crate::{Call, Collective, Machine, Node, Problem, Rank, Strand};

const MOST_RECEIVERS: usize = STRANDS - PAIRWISE - 1;

/// A run is even if padding its blocks to the largest makes it at most this many times as large. In any other, a few
/// ranks would do all the work of the sockets, which a stream shares out.
const EVEN_RATIO: usize = 2;

/// Blocks are packed without asking the cost model if so many copies take less than a message. They would not pay for
/// the asking, nor for the head, which a direct run sends as a message of its own.
const COPIES_PER_MESSAGE: usize = 4;

/// Which way runs go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Out,
    In,
}

/// A node's direct runs in one direction.
pub(super) struct Turns {
    way: Way,
    turns: Vec<Turn>,
    /// The size of the runs, and of their largest piece.
    pub bytes: usize,
    piece_bytes: usize,
    receivers: usize,
}

impl Turns {
    /// Takes over the runs that are quicker sent directly. Only their digests are left.
    pub fn take(site: &Site, machine: &Machine, way: Way, runs: &mut [Run]) -> Self {
        let mut this = Self { way, turns: Vec::new(), bytes: 0, piece_bytes: 1, receivers: 0 };
        let mut dues = Vec::new();
        for run in runs {
            let Some(schedule) = schedule(site, machine, run) else { continue };
            let piece_bytes = run.largest_bytes.div_ceil(schedule.pieces);
            let receivers = schedule.receivers.min(MOST_RECEIVERS);
            let (from, to) = if way == Way::Out { (site.node, run.peer) } else { (run.peer, site.node) };
            // Each of a node's sources may use its part of the first window unasked.
            let free_bytes = machine.window_bytes().min(UNCREDITED_BYTES) / (site.layout.nodes() - 1);
            dues.extend(turns(site, (from, to), schedule.pieces, receivers, free_bytes / piece_bytes));
            this.bytes += std::mem::take(&mut run.bytes);
            (this.piece_bytes, this.receivers) =
                (this.piece_bytes.max(piece_bytes), this.receivers.max(receivers));
            run.blocks.clear();
        }
        dues.sort_by_key(|&(due, _)| due);
        Self { turns: dues.into_iter().map(|(_, turn)| turn).collect(), ..this }
    }
}

/// How a run is cut, if it goes directly.
fn schedule(site: &Site, machine: &Machine, run: &Run) -> Option<Schedule> {
    let pairs = site.locals * site.layout.locals(run.peer);
    let is_large = COPIES_PER_MESSAGE * machine.copy_ns(run.largest_bytes) > machine.message_ns;
    let is_even = run.largest_bytes <= EVEN_RATIO * run.bytes / pairs;
    let of_blocks = |bytes| Problem {
        layout: site.layout.clone(),
        call: Call::new(Collective::Alltoall, bytes),
        machine: *machine,
    };
    (is_large && is_even && pairwise::beats_staging(&of_blocks(run.bytes.div_ceil(pairs))))
        .then(|| Schedule::new(&of_blocks(run.largest_bytes)))
}

/// A run's turns, and when each is due.
fn turns(
    site: &Site,
    (from, to): (Node, Node),
    pieces: usize,
    receivers: usize,
    free_pieces: usize,
) -> impl Iterator<Item = (usize, Turn)> {
    let (nodes, count) = (site.layout.nodes(), site.layout.most_locals() * pieces);
    let (node_shift, locals) = ((to + nodes - from) % nodes, site.layout.locals(to));
    (0..count).map(move |index| {
        let turn = Turn {
            node_shift,
            place_shift: index / pieces,
            piece: index % pieces,
            pieces,
            // Where all runs are alike, this is the number of the turn.
            receiver: (index * (nodes - 1) + node_shift - 1) % receivers,
            free_locals: free_pieces.saturating_sub(index * locals),
        };
        ((index << 32) / count, turn)
    })
}

pub(super) fn strands(site: &Site, outgoing: Turns, incoming: Turns, window_bytes: usize) -> Vec<Strand> {
    if outgoing.bytes + incoming.bytes == 0 {
        return Vec::new();
    }
    let (receivers, window) = (incoming.receivers, (window_bytes / incoming.piece_bytes).max(2));
    let pairs = |timetable| Pairs { site: site.clone(), timetable, first_strand: PAIRWISE };
    std::iter::once(pairs(outgoing).sending()).chain(pairs(incoming).receiving(receivers, window)).collect()
}

impl Timetable for Turns {
    fn turns(&self) -> usize {
        self.turns.len()
    }

    fn turn(&self, index: usize) -> Turn {
        self.turns[index]
    }

    fn block(&self, Site { layout, call, .. }: &Site, peer: Rank) -> Range<usize> {
        match self.way {
            Way::Out => call.counts.range(peer),
            Way::In => {
                let (block, start) =
                    (call.counts.range(layout.size() + peer), Flow::AllToAll.sent_bytes(&call.counts));
                block.start - start..block.end - start
            }
        }
    }
}
