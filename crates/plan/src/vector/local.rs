//! The blocks that stay on their node. In each round every sender writes a piece of its run into a ring of its own,
//! and the ranks that have bytes in it copy them out.

use std::ops::Range;
use std::sync::Arc;

use super::LOCAL;
use super::count_table::{LocalRuns, Run};
use crate::builder::{PlanBuilder, Ring, await_one, cut};
use crate::limits::{LINE_BYTES, RING_BYTES};
use crate::{BufferOffset, Step, Strand};

const PACK: usize = LOCAL;
const UNPACK: usize = LOCAL + 1;

/// The size of a piece: enough to amortise a node barrier, and still in the cache when it is read.
const PIECE_BYTES: usize = 64 << 10;
const DEPTH: usize = 4;

struct Local {
    builder: PlanBuilder,
    runs: LocalRuns,
    piece_bytes: usize,
    /// Each slot has a share for every sender.
    ring: Ring,
    share_bytes: usize,
}

pub(super) fn strands(builder: &mut PlanBuilder, runs: LocalRuns) -> [Strand; 2] {
    let piece_bytes = PIECE_BYTES.min(RING_BYTES / DEPTH / builder.locals);
    let longest_bytes = runs.incoming.iter().map(|run| run.bytes).max().unwrap_or(0);
    // On a single node, nothing else shows that everybody has entered.
    let least_rounds = usize::from(builder.layout.nodes() == 1);
    let rounds = |bytes: usize| bytes.div_ceil(piece_bytes).max(least_rounds);
    let (pack_rounds, unpack_rounds) = (rounds(runs.outgoing.bytes), rounds(longest_bytes));
    let share_bytes = longest_bytes.min(piece_bytes).next_multiple_of(LINE_BYTES);
    let ring = builder.ring(DEPTH.min(unpack_rounds), builder.locals * share_bytes);
    let packer = Arc::new(Local { builder: builder.clone(), runs, piece_bytes, ring, share_bytes });
    let unpacker = packer.clone();
    [
        Strand::repeat(pack_rounds, move |round, steps| packer.pack(round, steps)),
        Strand::repeat(unpack_rounds, move |round, steps| unpacker.unpack(round, steps)),
    ]
}

impl Local {
    /// The part of a run that goes in `round`, and where it lies. Each sender starts where its block for the next
    /// rank would be if all were alike, so that each has another reader.
    fn piece(&self, run: &Run, round: usize) -> Option<(Range<usize>, BufferOffset)> {
        let pieces = run.bytes.div_ceil(self.piece_bytes);
        (round < pieces).then(|| {
            let first = pieces * run.peer / (self.builder.locals - 1).max(1);
            let part = cut(run.bytes, pieces, (first + round) % pieces);
            (part, self.ring.slot(round) + run.peer * self.share_bytes)
        })
    }

    fn pack(&self, round: usize, steps: &mut Vec<Step>) {
        if let Some((part, place)) = self.piece(&self.runs.outgoing, round) {
            steps.extend(
                self.ring.predecessor(round).map(|earlier| self.builder.await_all(UNPACK, earlier + 1)),
            );
            self.runs.outgoing.pack(part, place, steps);
        }
        steps.push(Step::Signal { mark: round + 1 });
    }

    fn unpack(&self, round: usize, steps: &mut Vec<Step>) {
        let has_met = round == 0 && self.builder.layout.nodes() == 1;
        steps.extend(has_met.then(|| self.builder.await_all(PACK, 1)));
        for run in &self.runs.incoming {
            if let Some((part, place)) = self.piece(run, round).filter(|(part, _)| run.touches(part.clone()))
            {
                steps.extend((!has_met).then(|| await_one(run.peer, PACK, round + 1)));
                run.unpack(part, place, steps);
            }
        }
        steps.push(Step::Signal { mark: round + 1 });
    }
}
