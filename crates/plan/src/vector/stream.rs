//! What follows the heads: a [stream](crate::stream) in which every pair of nodes has its own number of slabs.
//!
//! Slab `k` of `n` is due at the fraction `k / n` of the call, which both ends know. Each node sends and grants in that
//! order, and among equals in shifted order. So the heaviest link is busy from start to end, and since the order is one
//! for all nodes, no two wait for each other. A node's *slab indices* number its slabs in that order, each way.

use std::sync::Arc;

use super::count_table::Run;
use super::slabs::{Slab, Slabs};
use super::{STREAM, Shape};
use crate::builder::{AWAIT_RECEIVE, PlanBuilder, Ring, await_one};
use crate::hold::Hold;
use crate::limits::LINE_BYTES;
use crate::stream::{RING_WINDOWS, WIDEST_WINDOWS, widened, widenings};
use crate::{Rank, Space, Step, Strand};

pub(super) const STRANDS: usize = 5;

const PACK: usize = STREAM;
const SEND: usize = STREAM + 1;
const RECEIVE: usize = STREAM + 2;
const GRANT: usize = STREAM + 3;
const UNPACK: usize = STREAM + 4;

const DATA_TAG: u8 = 2;
const GRANT_TAG: u8 = 3;

/// A node's slabs in one direction.
struct Way {
    builder: PlanBuilder,
    shape: Shape,
    runs: Vec<Run>,
    slabs: Slabs,
    ring: Ring,
    hold: Hold,
    /// The indices of the slabs in which this rank has bytes, and those that it leads.
    handled: Box<[u32]>,
    led: Box<[u32]>,
}

pub(super) fn strands(
    builder: &mut PlanBuilder,
    shape: Shape,
    outgoing: Vec<Run>,
    incoming: Vec<Run>,
) -> [Strand; STRANDS] {
    let [out, back] = [outgoing, incoming].map(|runs| Arc::new(Way::new(builder, shape, runs)));
    [
        out.handling(Way::pack).holding(out.table_bytes()),
        out.hold.apply(out.leading(Way::send)),
        back.leading(Way::receive),
        back.leading(Way::grant).posting_for(RECEIVE),
        back.handling(Way::unpack).holding(back.table_bytes()),
    ]
}

type Write = fn(&Way, usize, &mut Vec<Step>);

impl Way {
    fn new(builder: &mut PlanBuilder, shape: Shape, runs: Vec<Run>) -> Self {
        let slabs = Slabs::new(shape, &runs);
        let slot_bytes = slabs.most_bytes();
        let ring_bytes = (RING_WINDOWS * shape.window_bytes).min(shape.ring_bytes);
        let depth = (ring_bytes / slot_bytes.max(LINE_BYTES)).max(2).min(slabs.len());
        let (ring, hold) = (builder.ring(depth, slot_bytes), Hold::new(depth, slabs.len()));
        let mut way = Self {
            builder: builder.clone(),
            shape,
            runs,
            slabs,
            ring,
            hold,
            handled: Box::default(),
            led: Box::default(),
        };
        let has_bytes = |slab: Slab| way.runs[slab.run].touches(slab.part);
        let indices = 0..u32::try_from(way.slabs.len()).expect("no node has the memory for more");
        way.handled = indices.clone().filter(|&it| has_bytes(way.slabs.at(it as usize))).collect();
        way.led = indices.filter(|&it| way.leader(it as usize) == builder.local).collect();
        way
    }

    /// The memory that grows with the number of slabs.
    fn table_bytes(&self) -> usize {
        self.slabs.heap_bytes() + size_of_val(&*self.handled) + size_of_val(&*self.led)
    }

    fn leading(self: &Arc<Self>, write: Write) -> Strand {
        let way = self.clone();
        Strand::repeat(self.led.len(), move |round, steps| write(&way, way.led[round] as usize, steps))
    }

    /// A strand whose counter is the index of the first slab that it has yet to handle, so nobody waits for it without
    /// cause.
    fn handling(self: &Arc<Self>, write: Write) -> Strand {
        let (way, rounds) = (self.clone(), if self.slabs.len() == 0 { 0 } else { self.handled.len() + 1 });
        Strand::repeat(rounds, move |round, steps| {
            round.checked_sub(1).inspect(|&index| write(&way, way.handled[index] as usize, steps));
            let mark = way.handled.get(round).map_or(way.slabs.len(), |&it| it as usize);
            steps.extend((mark > 0).then_some(Step::Signal { mark }));
        })
    }

    fn pack(&self, slab_index: usize, steps: &mut Vec<Step>) {
        if let Some(earlier) = self.ring.predecessor(slab_index) {
            steps.push(
                self.awaiting(SEND, self.hold.releasing(earlier, |slab_index| self.leader(slab_index))),
            );
        }
        let slab = self.slabs.at(slab_index);
        self.runs[slab.run].pack(slab.part, self.ring.slot(slab_index), steps);
    }

    fn send(&self, slab_index: usize, steps: &mut Vec<Step>) {
        let (to, from, bytes) =
            (self.counterpart(slab_index), self.ring.slot(slab_index), self.slabs.at(slab_index).part.len());
        steps.push(self.builder.await_all(PACK, slab_index + 1));
        let earlier = slab_index.checked_sub(self.shape.writers).filter(|_| !self.shape.is_queueing);
        steps.extend(earlier.map(|earlier| self.pacing(SEND, earlier, 0)));
        steps.extend([Step::PostReceive { from: to, tag: GRANT_TAG, to: from, bytes: 0 }, AWAIT_RECEIVE]);
        steps.push(Step::Send { to, tag: DATA_TAG, from, bytes });
        steps.extend(self.hold.release_after(slab_index, |other| {
            (self.leader(other) == self.builder.local).then(|| self.slabs.at(other).part.len())
        }));
        steps.push(Step::Signal { mark: slab_index + 1 });
    }

    fn receive(&self, slab_index: usize, steps: &mut Vec<Step>) {
        steps.extend([
            self.awaiting(GRANT, slab_index),
            AWAIT_RECEIVE,
            Step::Signal { mark: slab_index + 1 },
        ]);
    }

    /// A slab is granted only once its receive is posted, so one that overtakes others still goes straight to its slot.
    fn grant(&self, slab_index: usize, steps: &mut Vec<Step>) {
        let (from, to, bytes) =
            (self.counterpart(slab_index), self.ring.slot(slab_index), self.slabs.at(slab_index).part.len());
        let starts_timing = self.shape.is_queueing && slab_index == self.led[0] as usize;
        steps.extend(starts_timing.then_some(Step::Milestone { windows_per_mille: 0 }));
        steps.extend(
            self.ring.predecessor(slab_index).map(|earlier| self.builder.await_all(UNPACK, earlier + 1)),
        );
        steps.extend([
            Step::PostReceive { from, tag: DATA_TAG, to, bytes },
            Step::Signal { mark: slab_index + 1 },
        ]);
        let window_bytes = self.shape.window_bytes;
        steps.extend(
            self.before(slab_index, WIDEST_WINDOWS * window_bytes).map(|old| self.awaiting(RECEIVE, old)),
        );
        for &widening in widenings(self.shape.is_queueing) {
            let old = self.before(slab_index, widened(window_bytes, widening));
            steps.extend(old.map(|old| self.pacing(RECEIVE, old, widening)));
        }
        if self.shape.is_queueing {
            steps.push(Step::Milestone {
                windows_per_mille: 1000 * self.slabs.at(slab_index).sum_bytes / window_bytes,
            });
        }
        steps.push(Step::Send {
            to: self.counterpart(slab_index),
            tag: GRANT_TAG,
            from: Space::Shared.at(0),
            bytes: 0,
        });
    }

    fn unpack(&self, slab_index: usize, steps: &mut Vec<Step>) {
        steps.push(self.awaiting(RECEIVE, slab_index));
        let slab = self.slabs.at(slab_index);
        self.runs[slab.run].unpack(slab.part, self.ring.slot(slab_index), steps);
    }

    /// The slab that must have arrived, if at most `window_bytes` are to be under way once slab `slab_index` is.
    fn before(&self, slab_index: usize, window_bytes: usize) -> Option<usize> {
        let arrived_bytes = self.slabs.at(slab_index).sum_bytes.checked_sub(window_bytes + 1)?;
        Some(self.slabs.within(arrived_bytes)).filter(|&old| old < slab_index)
    }

    fn awaiting(&self, strand: usize, slab_index: usize) -> Step {
        await_one(self.leader(slab_index), strand, slab_index + 1)
    }

    fn pacing(&self, strand: usize, slab_index: usize, widening: usize) -> Step {
        Step::Pace { local: self.leader(slab_index), strand, mark: slab_index + 1, widening }
    }

    fn leader(&self, slab_index: usize) -> usize {
        let Slab { run, index, .. } = self.slabs.at(slab_index);
        let Run { peer, spared: [spared, _], .. } = self.runs[run];
        self.shape.leader(&self.builder.layout, self.builder.node, peer, index, spared)
    }

    fn counterpart(&self, slab_index: usize) -> Rank {
        let Slab { run, index, .. } = self.slabs.at(slab_index);
        let Run { peer, spared: [_, spared], .. } = self.runs[run];
        self.shape.counterpart(&self.builder, peer, index, spared)
    }
}
