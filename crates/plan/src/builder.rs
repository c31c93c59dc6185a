//! One rank's view while its plan is built, and small helpers for writing steps.

use std::ops::Range;
use std::sync::Arc;

use crate::limits::{
    COUNTER_BYTES, COUNTER_STRIDE_BYTES, LINE_BYTES, NOTE_BYTES, RING_BYTES, SHARED_BYTES, staging_offset,
};
use crate::{BufferOffset, Call, Collective, Lane, Layout, Node, Plan, Rank, Rows, Space, Step, Strand};

/// Where a rank stands, and how much memory its plan has claimed so far. The ranks of a node make the same claims on
/// shared space in the same order, and so agree on the offsets without communicating.
#[derive(Clone)]
pub(crate) struct PlanBuilder {
    pub layout: Arc<Layout>,
    pub call: Call,
    pub rank: Rank,
    pub node: Node,
    pub local: usize,
    pub locals: usize,
    shared_bytes: usize,
    scratch_bytes: usize,
    /// Whether data lies beside the counters. One step's rows may then span both that and the staging.
    has_notes: bool,
}

impl PlanBuilder {
    pub fn new(layout: Arc<Layout>, call: Call, rank: Rank) -> Self {
        let (node, local) = (layout.node_of(rank), layout.local_of(rank));
        let locals = layout.locals(node);
        let shared_bytes = staging_offset(locals);
        Self { layout, call, rank, node, local, locals, shared_bytes, scratch_bytes: 0, has_notes: false }
    }

    /// Where this rank's contribution lies.
    pub fn input(&self) -> BufferOffset {
        let offset = self.call.offset_in_output(self.rank, self.layout.size());
        offset.map_or(Space::Input.at(0), |offset| Space::Output.at(offset))
    }

    /// Whether this rank has a result to store.
    pub fn wants_result(&self) -> bool {
        match self.call.collective {
            Collective::Broadcast { root } => root != self.rank,
            Collective::Reduce { root, .. } | Collective::Gather { root } => root == self.rank,
            Collective::Scatter { .. } => !self.call.in_place,
            Collective::Scan { is_exclusive, .. } => !is_exclusive || self.rank > 0,
            _ => true,
        }
    }

    /// The bytes of the whole result that are this rank's result.
    pub fn wanted(&self) -> Range<usize> {
        match self.call.collective {
            Collective::Scatter { .. } | Collective::ReduceScatter(_) => {
                self.call.block(self.rank, self.layout.size())
            }
            _ => 0..self.call.whole_bytes(self.layout.size()),
        }
    }

    pub fn shared(&mut self, bytes: usize) -> BufferOffset {
        let place = Space::Shared.at(self.shared_bytes);
        self.shared_bytes += bytes.next_multiple_of(LINE_BYTES);
        assert!(
            self.shared_bytes <= SHARED_BYTES,
            "an algorithm's preconditions let it outgrow shared space"
        );
        place
    }

    /// A ring of `depth` slots in shared space.
    pub fn ring(&mut self, depth: usize, slot_bytes: usize) -> Ring {
        let stride = slot_bytes.next_multiple_of(LINE_BYTES);
        Ring { slots: self.shared(depth * stride).every(stride), depth }
    }

    /// A row for each rank of the node: beside its first strand's counter if it fits there, so that the
    /// data arrives with the news of it.
    pub fn notes(&mut self, bytes: usize) -> Rows {
        if bytes <= NOTE_BYTES {
            self.has_notes = true;
            return Space::Shared.at(COUNTER_BYTES).every(COUNTER_STRIDE_BYTES);
        }
        self.ring(self.locals, bytes).slots
    }

    /// The one row of [`notes`](Self::notes) that belongs to `local`.
    pub fn note(&mut self, local: usize, bytes: usize) -> BufferOffset {
        if bytes <= NOTE_BYTES { self.notes(bytes).row(local) } else { self.shared(bytes) }
    }

    pub fn scratch(&mut self, bytes: usize) -> BufferOffset {
        let place = Space::Scratch.at(self.scratch_bytes);
        self.scratch_bytes += bytes.next_multiple_of(LINE_BYTES);
        place
    }

    /// The plan whose strands have made these claims.
    pub fn plan(&self, lane: Lane, strands: Vec<Strand>) -> Plan {
        let Self { scratch_bytes, shared_bytes, .. } = *self;
        let staging_bytes = if self.has_notes { 0 } else { shared_bytes - staging_offset(self.locals) };
        Plan { lane, strands, scratch_bytes, shared_bytes, staging_bytes }
    }

    /// Waits for `strand` to reach `mark` on every rank of the node.
    pub fn await_all(&self, strand: usize, mark: usize) -> Step {
        Step::Await { locals: 0..self.locals, strand, mark }
    }
}

/// Waits for `strand` to reach `mark` on one rank of the node.
pub(crate) fn await_one(local: usize, strand: usize, mark: usize) -> Step {
    Step::Await { locals: local..local + 1, strand, mark }
}

/// Staging slots that are used in turn.
#[derive(Clone, Copy)]
pub(crate) struct Ring {
    slots: Rows,
    depth: usize,
}

impl Ring {
    /// How many slots of a size fit in a ring's share of shared space.
    pub fn most_slots(slot_bytes: usize) -> usize {
        RING_BYTES / slot_bytes.max(LINE_BYTES)
    }

    pub fn slot(&self, index: usize) -> BufferOffset {
        self.slots.row(index % self.depth)
    }

    /// The index that had the slot before `index`, and must be done with it first.
    pub fn predecessor(&self, index: usize) -> Option<usize> {
        index.checked_sub(self.depth)
    }
}

/// Part `index` of `0..length` cut into `parts` that differ by at most one.
pub(crate) fn cut(length: usize, parts: usize, index: usize) -> Range<usize> {
    let edge = |index: usize| length / parts * index + index.min(length % parts);
    edge(index)..edge(index + 1)
}

/// Part `index` of `bytes` cut into `parts`, between elements.
pub(crate) fn cut_bytes(bytes: usize, element_bytes: usize, parts: usize, index: usize) -> Range<usize> {
    let elements = cut(bytes / element_bytes, parts, index);
    elements.start * element_bytes..elements.end * element_bytes
}

/// Waits for a strand's oldest posted receive.
pub(crate) const AWAIT_RECEIVE: Step = Step::AwaitReceive { count: 1 };

/// Waits for the receives that the last steps have posted, which may be served in any order. No older one may be open.
pub(crate) fn await_posted(steps: &mut Vec<Step>) {
    let count = steps.iter().rev().take_while(|step| matches!(step, Step::PostReceive { .. })).count();
    if count > 0 {
        steps.push(Step::AwaitReceive { count });
    }
}

/// The tag of a message between ranks that trade both empty and full ones. An empty one takes the small lane, and may
/// overtake a full one.
pub(crate) fn tag_for(bytes: usize) -> u8 {
    u8::from(bytes == 0)
}

/// Appends a copy, as a longer row or one more row of the previous step where that is possible. So an
/// algorithm can speak of single blocks, and regular placements still take a step or two.
pub(crate) fn copy(steps: &mut Vec<Step>, from: BufferOffset, to: BufferOffset, bytes: usize) {
    if bytes == 0 {
        return;
    }
    if let Some(Step::Copy { from: source, to: target, count, bytes: row_bytes }) = steps.last_mut() {
        if *count == 1 && source.first + *row_bytes == from && target.first + *row_bytes == to {
            *row_bytes += bytes;
            return;
        }
        if *row_bytes == bytes {
            if *count == 1
                && let (Some(a), Some(b)) = (distance(source.first, from), distance(target.first, to))
            {
                (source.stride, target.stride) = (a, b);
            }
            if source.row(*count) == from && target.row(*count) == to {
                *count += 1;
                return;
            }
        }
    }
    steps.push(Step::Copy { from: from.every(0), to: to.every(0), count: 1, bytes });
}

/// How far `later` lies beyond `first`, if it does.
pub(crate) fn distance(first: BufferOffset, later: BufferOffset) -> Option<usize> {
    later.offset.checked_sub(first.offset).filter(|_| first.space == later.space)
}

/// A stride that visits each of a run's `count` slabs once, and far from the last few, so that several ranks pack and
/// unpack at once. Near the golden section they spread best.
pub(crate) fn stride(count: usize) -> usize {
    fn common_divisor(a: usize, b: usize) -> usize {
        if b == 0 { a } else { common_divisor(b, a % b) }
    }
    (count * 618 / 1000..).find(|&stride| common_divisor(count, stride) == 1).expect("a prime will do")
}
