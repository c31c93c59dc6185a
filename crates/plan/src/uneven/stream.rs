//! What follows the heads: a [stream](crate::stream) in which every pair of nodes has its own number of slabs.
//!
//! Slab `k` of `n` is due at the fraction `k / n` of the call, which both ends know. Each node sends and grants in
//! that order, and among equals in shifted order. So the heaviest link is busy from start to end, and since the order
//! is one for all nodes, no two wait for each other. A node's *turns* number its slabs in that order, each way.

use std::ops::Range;
use std::sync::Arc;

use super::ledger::Run;
use super::{STREAM, Shape};
use crate::credit::{self, Receipt};
use crate::limits::{LINE_BYTES, RING_BYTES};
use crate::site::{Ring, Site, cut, stride};
use crate::stream::RING_WINDOWS;
use crate::{Rank, Step, Strand};

pub(super) const STRANDS: usize = 5;

const PACK: usize = STREAM;
const SEND: usize = STREAM + 1;
const RECEIVE: usize = STREAM + 2;
const UNPACK: usize = STREAM + 4;

const DATA_TAG: u8 = 2;
const GRANT_TAG: u8 = 3;

struct Slab {
    run: usize,
    /// Its number among the messages of its run.
    index: usize,
    part: Range<usize>,
    /// The bytes of this and all earlier turns.
    sum_bytes: usize,
}

/// A node's slabs in one direction.
struct Way {
    site: Site,
    shape: Shape,
    runs: Vec<Run>,
    turns: Vec<Slab>,
    ring: Ring,
    /// The turns in which this rank has bytes, and those that it leads.
    handled: Vec<usize>,
    led: Vec<usize>,
}

/// `window_bytes` is what the incoming runs have of the node's window.
pub(super) fn strands(
    site: &mut Site,
    shape: Shape,
    outgoing: Vec<Run>,
    incoming: Vec<Run>,
    window_bytes: usize,
) -> [Strand; STRANDS] {
    let out = Arc::new(Way::new(site, shape, outgoing));
    let back = Arc::new(Way::new(site, Shape { window_bytes, ..shape }, incoming));
    [
        out.handling(Way::pack),
        out.leading(Way::send),
        back.leading(Way::receive),
        back.leading(Way::grant),
        back.handling(Way::unpack),
    ]
}

type Write = fn(&Way, usize, &mut Vec<Step>);

impl Way {
    fn new(site: &mut Site, shape: Shape, runs: Vec<Run>) -> Self {
        let turns = timetable(shape, &runs);
        let slot_bytes = turns.iter().map(|slab| slab.part.len()).max().unwrap_or(1);
        let ring_bytes = (RING_WINDOWS * shape.window_bytes).min(RING_BYTES);
        let ring = site.ring((ring_bytes / slot_bytes.max(LINE_BYTES)).max(2).min(turns.len()), slot_bytes);
        let mut way =
            Self { site: site.clone(), shape, runs, turns, ring, handled: Vec::new(), led: Vec::new() };
        let has_bytes = |slab: &Slab| way.runs[slab.run].touches(slab.part.clone());
        way.handled = (0..way.turns.len()).filter(|&turn| has_bytes(&way.turns[turn])).collect();
        way.led = (0..way.turns.len()).filter(|&turn| way.leader(turn) == site.local).collect();
        way
    }

    fn leading(self: &Arc<Self>, write: Write) -> Strand {
        let way = self.clone();
        Strand::repeat(self.led.len(), move |round, steps| write(&way, way.led[round], steps))
    }

    /// A strand whose counter is the first turn that it has yet to handle, so nobody waits for it without cause.
    fn handling(self: &Arc<Self>, write: Write) -> Strand {
        let (way, rounds) = (self.clone(), if self.turns.is_empty() { 0 } else { self.handled.len() + 1 });
        Strand::repeat(rounds, move |round, steps| {
            round.checked_sub(1).inspect(|&index| write(&way, way.handled[index], steps));
            let mark = way.handled.get(round).copied().unwrap_or(way.turns.len());
            steps.extend((mark > 0).then_some(Step::Signal { mark }));
        })
    }

    fn pack(&self, turn: usize, steps: &mut Vec<Step>) {
        steps.extend(self.ring.predecessor(turn).map(|earlier| self.receipt(SEND, earlier).awaited()));
        let slab = &self.turns[turn];
        self.runs[slab.run].pack(slab.part.clone(), self.ring.slot(turn), steps);
    }

    fn send(&self, turn: usize, steps: &mut Vec<Step>) {
        let (to, from, bytes) = (self.counterpart(turn), self.ring.slot(turn), self.turns[turn].part.len());
        steps.push(self.site.await_all(PACK, turn + 1));
        steps.extend(turn.checked_sub(self.shape.writers).map(|earlier| self.receipt(SEND, earlier).paced()));
        steps.push(credit::await_grant(to, GRANT_TAG));
        steps.extend([Step::Send { to, tag: DATA_TAG, from, bytes }, Step::Signal { mark: turn + 1 }]);
    }

    fn receive(&self, turn: usize, steps: &mut Vec<Step>) {
        let (from, to, bytes) = (self.counterpart(turn), self.ring.slot(turn), self.turns[turn].part.len());
        steps.extend(self.await_vacant(turn));
        steps.extend([Step::Receive { from, tag: DATA_TAG, to, bytes }, Step::Signal { mark: turn + 1 }]);
    }

    fn await_vacant(&self, turn: usize) -> Option<Step> {
        self.ring.predecessor(turn).map(|earlier| self.site.await_all(UNPACK, earlier + 1))
    }

    fn grant(&self, turn: usize, steps: &mut Vec<Step>) {
        steps.extend(self.await_vacant(turn));
        let before =
            |windows| Some(self.receipt(RECEIVE, self.before(turn, windows * self.shape.window_bytes)?));
        credit::grant(self.counterpart(turn), GRANT_TAG, before, steps);
    }

    fn unpack(&self, turn: usize, steps: &mut Vec<Step>) {
        steps.push(self.receipt(RECEIVE, turn).awaited());
        let slab = &self.turns[turn];
        self.runs[slab.run].unpack(slab.part.clone(), self.ring.slot(turn), steps);
    }

    /// The turn that must have arrived, if at most `window_bytes` are to be under way once `turn` is.
    fn before(&self, turn: usize, window_bytes: usize) -> Option<usize> {
        let arrived_bytes = self.turns[turn].sum_bytes.checked_sub(window_bytes + 1)?;
        Some(self.turns.partition_point(|slab| slab.sum_bytes <= arrived_bytes)).filter(|&old| old < turn)
    }

    fn receipt(&self, strand: usize, turn: usize) -> Receipt {
        Receipt { local: self.leader(turn), strand, turn }
    }

    fn leader(&self, turn: usize) -> usize {
        let Slab { run, index, .. } = self.turns[turn];
        self.shape.leader(&self.site.layout, self.site.node, self.runs[run].peer, index)
    }

    fn counterpart(&self, turn: usize) -> Rank {
        let Slab { run, index, .. } = self.turns[turn];
        self.shape.counterpart(&self.site, self.runs[run].peer, index)
    }
}

/// The slabs of all runs, in the order in which they are due.
fn timetable(shape: Shape, runs: &[Run]) -> Vec<Slab> {
    let mut slabs = Vec::new();
    for (run, &Run { bytes, .. }) in runs.iter().enumerate() {
        let rest_bytes = bytes.saturating_sub(shape.head_bytes);
        let count = rest_bytes.div_ceil(shape.slab_bytes);
        let (stride, mut position) = (stride(count), 0);
        for number in 0..count {
            let part = cut(rest_bytes, count, position);
            let part = shape.head_bytes + part.start..shape.head_bytes + part.end;
            slabs.push(((number << 32) / count, Slab { run, index: number + 1, part, sum_bytes: 0 }));
            position = (position + stride) % count;
        }
    }
    slabs.sort_by_key(|&(due, _)| due);
    let with_sum = |sum_bytes: &mut usize, (_, slab): (usize, Slab)| {
        *sum_bytes += slab.part.len();
        Some(Slab { sum_bytes: *sum_bytes, ..slab })
    };
    slabs.into_iter().scan(0, with_sum).collect()
}
