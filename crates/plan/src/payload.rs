//! What the messages of a small call carry.
//!
//! A node's *knowledge* of a range of nodes is whatever their ranks contribute to the result: nothing in a
//! barrier, the root's data if it is among them, all their blocks, or their reduced values.

use std::ops::Range;

use crate::builder::{PlanBuilder, copy, cut_bytes};
use crate::limits::{COUNTER_BYTES, LINE_BYTES};
use crate::order::{Merger, Operand, count_values, values};
use crate::pattern::{Link, Part, Round};
use crate::portions::Runs;
use crate::{BufferOffset, Call, Collective, Layout, Node, Rank, Reduction, Rows, Space, Step};

/// The size of the knowledge of `nodes`.
pub(crate) fn knowledge_bytes(layout: &Layout, call: &Call, nodes: Range<Node>) -> usize {
    let sorted_ranks = layout.first_sorted_rank(nodes.start)..layout.first_sorted_rank(nodes.end);
    match call.collective {
        Collective::Broadcast { root } | Collective::Scatter { root } => {
            call.whole_bytes(layout.size()) * usize::from(nodes.contains(&layout.node_of(root)))
        }
        Collective::Gather { .. } | Collective::Allgather => call.bytes * sorted_ranks.len(),
        Collective::Allgatherv => {
            let offsets = call.counts.offsets();
            layout.ranges_on(nodes).map(|ranks| offsets[ranks.end] - offsets[ranks.start]).sum()
        }
        _ => reduction(call).map_or(0, |reduction| call.bytes * count_values(layout, nodes, reduction)),
    }
}

/// How a call's values combine. Those of a scan keep to the tree whatever the operation, so that none has ranks on both
/// sides of its receiver.
pub(crate) fn reduction(call: &Call) -> Option<Reduction> {
    match call.collective {
        Collective::Scan { reduction, .. } => Some(Reduction { ordered: true, ..reduction }),
        other => other.reduction(),
    }
}

/// Whether the node's ranks divide the last of the work. Among scattered ranks that is a step for nearly every rank.
pub(crate) fn is_divided(builder: &PlanBuilder, rounds: &[Round]) -> bool {
    let has_steps_by_rank = matches!(
        builder.call.collective,
        Collective::Allgather | Collective::Allreduce(Reduction { ordered: true, .. })
    );
    // The root of a tree needs the whole result before its last round.
    let passes_result_on =
        rounds.iter().rev().skip(1).any(|round| round.span().len() == builder.layout.nodes());
    has_steps_by_rank && !passes_result_on && builder.locals > 1 && builder.layout.is_scattered()
}

/// How many consecutive ranks fall to each of the node's in a [divided](is_divided) call. They are a subtree of the order.
fn share_ranks(builder: &PlanBuilder) -> usize {
    builder.layout.size().div_ceil(builder.locals).next_power_of_two()
}

/// The shares of the node's first ranks. Its other ranks have none.
fn shares(builder: &PlanBuilder) -> impl Iterator<Item = Range<Rank>> + use<> {
    let (size, width) = (builder.layout.size(), share_ranks(builder));
    (0..size).step_by(width).map(move |first| first..size.min(first + width))
}

/// One rank's handling of its node's knowledge, in the order in which these are called.
pub(crate) trait Payload {
    /// Puts this rank's contribution where the node's leaders can read it.
    fn deposit(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>);

    /// Starts a round. Returns where to send from and where each part is to arrive, which all ranks of the
    /// node must agree on.
    fn open(
        &mut self,
        builder: &mut PlanBuilder,
        round: &Round,
        role: Role,
        steps: &mut Vec<Step>,
    ) -> (BufferOffset, Vec<BufferOffset>);

    /// Ends a round, once this rank's messages have arrived.
    fn close(&mut self, _: &mut Vec<Step>) {}

    /// Where there is one leader, lets it do the last of the work once for all.
    fn conclude(&mut self, _: &mut PlanBuilder, _: &mut Vec<Step>) {}

    /// On a single node, does this rank's share of a reduction.
    fn conclude_share(&mut self, _: &mut PlanBuilder, _: &mut Vec<Step>) {}

    /// Takes the place of `conclude` in a [divided](is_divided) call.
    fn conclude_range(&mut self, _: &mut PlanBuilder, _: &mut Vec<Step>) {}

    /// Stores the result.
    fn deliver(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>);
}

/// What a rank has to do with the node's knowledge in a round.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    /// Keeps the knowledge for the node.
    Accumulator,
    /// Needs the knowledge too, to send it.
    Sender,
    /// Has no use for the knowledge.
    Bystander,
}

/// The payload for the builder's call, on a node with so many leaders.
pub(crate) fn for_call(builder: &mut PlanBuilder, leaders: usize, is_divided: bool) -> Box<dyn Payload> {
    match (builder.call.collective, reduction(&builder.call)) {
        (Collective::Scan { is_exclusive, .. }, Some(reduction)) => {
            Box::new(Scanned::new(builder, reduction, is_exclusive, leaders))
        }
        (_, Some(reduction)) => Box::new(Reduced {
            is_divided,
            ..Reduced::new(builder, reduction, leaders, leaders == 1 && !is_divided)
        }),
        (Collective::Gather { .. } | Collective::Allgather | Collective::Allgatherv, _) => {
            Box::new(Gathered::new(builder))
        }
        _ => Box::new(Published::new(builder)),
    }
}

/// The root's buffer, if there is a root. It has a home in shared space, where each rank finds what it wants.
struct Published {
    home: BufferOffset,
}

impl Published {
    fn new(builder: &mut PlanBuilder) -> Self {
        let root =
            builder.call.collective.root().filter(|&root| builder.layout.node_of(root) == builder.node);
        let local = root.map_or(0, |root| builder.layout.local_of(root));
        Self { home: builder.note(local, builder.call.whole_bytes(builder.layout.size())) }
    }
}

impl Payload for Published {
    fn deposit(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        copy(
            steps,
            builder.input(),
            self.home,
            builder.call.contribution_bytes(builder.rank, builder.layout.size()),
        );
    }

    fn open(
        &mut self,
        _: &mut PlanBuilder,
        round: &Round,
        _: Role,
        _: &mut Vec<Step>,
    ) -> (BufferOffset, Vec<BufferOffset>) {
        (self.home, vec![self.home; round.parts.len()])
    }

    fn deliver(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        let wanted = builder.wanted();
        copy(steps, self.home + wanted.start, Space::Output.at(0), wanted.len());
    }
}

/// Every rank's block. They lie node by node in shared space, where they arrive and stay.
struct Gathered {
    home: BufferOffset,
    runs: Runs,
    /// Where nothing is sent, the blocks need not be adjacent, and ranks need not write the same cache lines.
    notes: Option<Rows>,
    /// Where the node's ranks have put the blocks in order, if they have.
    in_order: Option<BufferOffset>,
}

impl Gathered {
    fn new(builder: &mut PlanBuilder) -> Self {
        let is_noted = builder.layout.nodes() == 1 && COUNTER_BYTES + builder.call.bytes <= LINE_BYTES;
        Self {
            home: builder.shared(builder.call.whole_bytes(builder.layout.size())),
            runs: Runs::new(&builder.layout, &builder.call),
            notes: is_noted.then(|| builder.notes(builder.call.bytes)),
            in_order: None,
        }
    }

    fn place(&self, sorted_rank: usize) -> BufferOffset {
        self.notes.map_or(self.home + self.runs.offset(sorted_rank), |notes| notes.row(sorted_rank))
    }
}

impl Payload for Gathered {
    fn deposit(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        let to = self.place(builder.layout.sorted_rank_of(builder.rank));
        copy(
            steps,
            builder.input(),
            to,
            builder.call.contribution_bytes(builder.rank, builder.layout.size()),
        );
    }

    fn open(
        &mut self,
        _: &mut PlanBuilder,
        round: &Round,
        _: Role,
        _: &mut Vec<Step>,
    ) -> (BufferOffset, Vec<BufferOffset>) {
        let place = |part: &Part| self.home + self.runs.run(part.nodes.start).start;
        let own = round.parts.iter().find(|part| part.source.is_none());
        (own.map_or(self.home, place), round.parts.iter().map(place).collect())
    }

    fn conclude_range(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        let (bytes, in_order) = (builder.call.bytes, builder.shared(builder.wanted().len()));
        for rank in shares(builder).nth(builder.local).unwrap_or_default() {
            let from = self.place(builder.layout.sorted_rank_of(rank));
            copy(steps, from, in_order + rank * bytes, bytes);
        }
        self.in_order = Some(in_order);
    }

    fn deliver(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        if let Some(in_order) = self.in_order {
            return copy(steps, in_order, Space::Output.at(0), builder.wanted().len());
        }
        for sorted_rank in 0..builder.layout.size() {
            let block = builder.call.block(builder.layout.rank_at_sorted(sorted_rank), builder.layout.size());
            copy(steps, self.place(sorted_rank), Space::Output.at(block.start), block.len());
        }
    }
}

/// The payload of a reduction. Values are merged at the start of each round, by every leader that needs them: repeating
/// a little arithmetic is quicker than waiting for another core.
struct Reduced {
    reduction: Reduction,
    merger: Merger,
    notes: Rows,
    /// How much of each leader's note is taken, where there are several.
    noted_bytes: Vec<usize>,
    /// The copies by which a leader shares what it has sent and received.
    sharing: Vec<(BufferOffset, BufferOffset, usize)>,
    /// What the node knows, not yet merged. Empty once a reduce has passed it on for good.
    operands: Vec<Operand<BufferOffset>>,
    nodes: Range<Node>,
    /// Whether this rank's own input is read where it lies.
    reads_input: bool,
    is_divided: bool,
    result: Option<BufferOffset>,
}

impl Reduced {
    fn new(builder: &mut PlanBuilder, reduction: Reduction, leaders: usize, is_concluded: bool) -> Self {
        let merger = Merger::new(builder, reduction, builder.call.bytes);
        let notes = builder.notes(builder.call.bytes);
        // The node spins on a single leader's note, so it is best left alone until the result is there.
        let reads_input = is_concluded && builder.local == 0;
        let operand = |(local, rank)| {
            let at = if reads_input && local == 0 { builder.input() } else { notes.row(local) };
            Operand { ranks: rank..rank + 1, at }
        };
        let operands = builder.layout.ranks_on(builder.node).enumerate().map(operand).collect();
        Self {
            reduction,
            merger,
            notes,
            noted_bytes: vec![builder.call.bytes; if leaders > 1 { leaders } else { 0 }],
            sharing: Vec::new(),
            operands,
            nodes: builder.node..builder.node + 1,
            reads_input,
            is_divided: false,
            result: None,
        }
    }

    /// Room in the cache line of a leader's counter, so that the node reads what the leader puts there along with its
    /// signal.
    fn note(&mut self, leader: usize, bytes: usize) -> Option<BufferOffset> {
        let leader = leader.checked_rem(self.noted_bytes.len())?;
        let taken_bytes = self.noted_bytes[leader];
        (COUNTER_BYTES + taken_bytes + bytes <= LINE_BYTES).then(|| {
            self.noted_bytes[leader] += bytes;
            self.notes.row(leader) + taken_bytes
        })
    }

    /// Makes some bytes of the final result.
    fn merge_part(
        &mut self,
        builder: &PlanBuilder,
        part: Range<usize>,
        to: BufferOffset,
        steps: &mut Vec<Step>,
    ) {
        if !part.is_empty() {
            let (place, whole) = (|&at: &BufferOffset| at + part.start, 0..builder.layout.size());
            self.merger.arrange(&mut self.operands);
            self.merger.merge(&self.operands, place, &[whole], to.every(part.len()), steps);
        }
    }

    fn merge(&mut self, builder: &PlanBuilder, to: BufferOffset, steps: &mut Vec<Step>) {
        let results = values(&builder.layout, self.nodes.clone(), self.reduction);
        self.merger.arrange(&mut self.operands);
        self.merger.merge(&self.operands, |&at| at, &results, to.every(builder.call.bytes), steps);
    }
}

impl Payload for Reduced {
    fn deposit(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        if !self.reads_input {
            copy(steps, builder.input(), self.notes.row(builder.local), builder.call.bytes);
        }
    }

    fn open(
        &mut self,
        builder: &mut PlanBuilder,
        round: &Round,
        role: Role,
        steps: &mut Vec<Step>,
    ) -> (BufferOffset, Vec<BufferOffset>) {
        let bytes = builder.call.bytes;
        let parts: Vec<_> = round
            .parts
            .iter()
            .map(|part| values(&builder.layout, part.nodes.clone(), self.reduction))
            .collect();
        let rows = builder.shared(parts.iter().map(Vec::len).sum::<usize>() * bytes).every(bytes);
        let everyone_needs_all = builder.call.collective.root().is_none();
        let is_wanted = |part: &Part| part.source.is_some_and(|link| link.rootward || everyone_needs_all);
        // After the last round of a divided call, a rank needs its own share, and the first value of every other.
        let width = if self.is_divided && round.span().len() == builder.layout.nodes() {
            share_ranks(builder)
        } else {
            1
        };
        let local = builder.local;
        let is_needed =
            |ranks: &Range<Rank>| ranks.start.is_multiple_of(width) || ranks.start / width == local;
        let mut next_row = 0;
        let (mut operands, mut places, mut outgoing) = (Vec::new(), Vec::new(), rows.first);
        for (part, values) in round.parts.iter().zip(parts) {
            let part_bytes = values.len() * bytes;
            let note = self.note(part.source.map_or(0, |link| link.mine), part_bytes);
            let place = note.unwrap_or(rows.row(next_row));
            next_row += values.len();
            // Others are polling a note's line, so it is written only once, just before the signal.
            let is_mine = |link: Link| link.mine % self.noted_bytes.len() == builder.local;
            places.push(match note.filter(|_| part.source.is_some_and(is_mine) && is_wanted(part)) {
                Some(note) => {
                    let received = builder.scratch(part_bytes);
                    self.sharing.push((received, note, part_bytes));
                    received
                }
                None => place,
            });
            if part.source.is_none() && role != Role::Bystander && !self.operands.is_empty() {
                let is_accumulator = role == Role::Accumulator;
                outgoing = if is_accumulator && note.is_none() { place } else { builder.scratch(part_bytes) };
                self.sharing.extend(note.filter(|_| is_accumulator).map(|note| (outgoing, note, part_bytes)));
                self.merge(builder, outgoing, steps);
            }
            operands.extend(
                values
                    .into_iter()
                    .enumerate()
                    .filter(|(_, ranks)| is_needed(ranks))
                    .map(|(row, ranks)| Operand { ranks, at: place + row * bytes }),
            );
        }
        let complete = round.parts.iter().all(|part| match part.source {
            Some(_) => is_wanted(part),
            None => !self.operands.is_empty(),
        });
        (self.operands, self.nodes) = (if complete { operands } else { Vec::new() }, round.span());
        (outgoing, places)
    }

    fn close(&mut self, steps: &mut Vec<Step>) {
        for (from, to, bytes) in self.sharing.drain(..) {
            copy(steps, from, to, bytes);
        }
    }

    fn conclude(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        if self.operands.is_empty() || builder.locals == 1 {
            return;
        }
        self.result = Some(self.notes.first);
        if builder.local == 0 {
            self.merge(builder, self.notes.first, steps);
        }
    }

    fn conclude_share(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        let result = *self.result.insert(builder.shared(builder.call.bytes));
        // Shares are whole cache lines if elements allow, so that no two ranks write the same one.
        let (bytes, unit_bytes) =
            (builder.call.bytes, LINE_BYTES.next_multiple_of(self.reduction.element_bytes));
        let share = cut_bytes(bytes.next_multiple_of(unit_bytes), unit_bytes, builder.locals, builder.local);
        let share = share.start..share.end.min(bytes);
        self.merge_part(builder, share.clone(), result + share.start, steps);
    }

    fn conclude_range(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        let (bytes, mut operands) = (builder.call.bytes, std::mem::take(&mut self.operands));
        self.merger.arrange(&mut operands);
        let results = builder.ring(builder.locals, bytes);
        for (local, ranks) in shares(builder).enumerate() {
            let [first, end] =
                [ranks.start, ranks.end].map(|rank| operands.partition_point(|it| it.ranks.start < rank));
            match &operands[first..end] {
                // One value covers this share, and perhaps more.
                [] => {}
                [whole] if whole.ranks.end >= ranks.end => self.operands.push(whole.clone()),
                under => {
                    let at = results.slot(local);
                    if local == builder.local {
                        self.merger.merge(
                            under,
                            |&at| at,
                            std::slice::from_ref(&ranks),
                            at.every(bytes),
                            steps,
                        );
                    }
                    self.operands.push(Operand { ranks, at });
                }
            }
        }
    }

    fn deliver(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        let (wanted, output) = (builder.wanted(), Space::Output.at(0));
        if let Some(result) = self.result {
            copy(steps, result + wanted.start, output, wanted.len());
        } else {
            self.merge_part(builder, wanted, output, steps);
        }
    }
}

/// A scan rides on an allreduce. The values that reach a node stay in its shared space, and those that lie to the left
/// of a rank are just what its prefix is made of.
struct Scanned {
    reduced: Reduced,
    /// The ranks whose inputs make up the result.
    prefix: Range<Rank>,
    operands: Vec<Operand<BufferOffset>>,
}

impl Scanned {
    fn new(builder: &mut PlanBuilder, reduction: Reduction, is_exclusive: bool, leaders: usize) -> Self {
        let reduced = Reduced::new(builder, reduction, leaders, false);
        Self {
            prefix: 0..builder.rank + usize::from(!is_exclusive),
            operands: reduced.operands.clone(),
            reduced,
        }
    }
}

impl Payload for Scanned {
    fn deposit(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        self.reduced.deposit(builder, steps);
    }

    fn open(
        &mut self,
        builder: &mut PlanBuilder,
        round: &Round,
        role: Role,
        steps: &mut Vec<Step>,
    ) -> (BufferOffset, Vec<BufferOffset>) {
        let known = self.reduced.nodes.clone();
        let places = self.reduced.open(builder, round, role, steps);
        let is_new =
            |operand: &&Operand<BufferOffset>| !known.contains(&builder.layout.node_of(operand.ranks.start));
        self.operands.extend(self.reduced.operands.iter().filter(is_new).cloned());
        places
    }

    fn close(&mut self, steps: &mut Vec<Step>) {
        self.reduced.close(steps);
    }

    fn deliver(&mut self, builder: &mut PlanBuilder, steps: &mut Vec<Step>) {
        let (merger, output) = (&self.reduced.merger, Space::Output.at(0).every(builder.call.bytes));
        merger.arrange(&mut self.operands);
        merger.merge(&self.operands, |&at| at, std::slice::from_ref(&self.prefix), output, steps);
    }
}
