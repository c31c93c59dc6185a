//! A long reduction or broadcast as a short one for each *piece* of the buffer, so that a node talks to a few dozen others
//! however many there are.
//!
//! Elements are reduced apart from each other, so cutting the buffer changes no bit. A few strands take the pieces in turn,
//! and one works while the others wait for a hop. Seven pieces, three abreast:
//!
//! ```text
//! strand 0   0 3 6
//! strand 1   1 4
//! strand 2   2 5
//! ```
//!
//! No node finishes a piece before all have begun it. So at most two of each strand are on their way to a node, and none
//! needs a grant. The pieces of a reduce or a reduce-scatter are allreduces, of which each rank keeps what it wants.
//!
//! Serves any size on so many nodes that they [should not all be connected](DIRECT_PEERS). Costs what the pieces do, less the
//! hops that overlap.

use std::ops::Range;
use std::sync::Arc;

use crate::builder::{PlanBuilder, await_one, copy, cut_bytes};
use crate::limits::{
    DIRECT_PEERS, MARK_BITS, MESSAGE_BYTES, NOTE_BYTES, RING_BYTES, UNCREDITED_BYTES, staging_offset,
};
use crate::{BufferOffset, Call, Candidate, Collective, Cost, Machine, Problem, Space, Step, Strand};

/// More strands would each have to take smaller pieces, and so send more messages.
const MOST_ABREAST: usize = 4;

/// How many sizes of piece are tried, from the largest that fits down.
const TRIED_SIZES: usize = 3;

/// More marks than the plan of one piece has: two for each halving of the nodes, and a few.
const MARKS_PER_PIECE: usize = 64;

/// The plan of one piece has no tag from this one on.
const TAGS_PER_PIECE: u8 = 2;

/// The variants in pieces of an algorithm whose plans are one list of steps. `whole` gives its variants for one piece.
pub(super) fn candidates(problem: &Problem, whole: impl Fn(&Problem) -> Vec<Candidate>) -> Vec<Candidate> {
    let Problem { layout, call, .. } = problem;
    let collective = match call.collective {
        _ if !has_too_many_nodes(problem) => return Vec::new(),
        Collective::Reduce { reduction, .. } | Collective::ReduceScatter(reduction) => {
            Collective::Allreduce(reduction)
        }
        Collective::Allreduce(_) | Collective::Broadcast { .. } | Collective::Scan { .. } => call.collective,
        _ => return Vec::new(),
    };
    let element_bytes = collective.element_bytes();
    let sizes = (0..=MESSAGE_BYTES.ilog2()).map(|halvings| MESSAGE_BYTES >> halvings);
    let mut counts =
        Vec::from_iter(sizes.map(|bytes| call.bytes.div_ceil(bytes.next_multiple_of(element_bytes))));
    counts.dedup();
    // A shorter piece would lie beside the first strand's counter, where there is room for only one.
    counts.retain(|&count| {
        call.bytes / count >= NOTE_BYTES + element_bytes && count * MARKS_PER_PIECE < 1 << MARK_BITS
    });
    counts.retain(|&count| count > 1 || collective != call.collective);
    let candidate = |count: usize| {
        let bytes = cut_bytes(call.bytes, element_bytes, count, 0).len();
        let staged_bytes = bytes * collective.reduction().map_or(1, |_| layout.most_locals());
        let fitting = |piece: Candidate| {
            let by_credit = UNCREDITED_BYTES / 2 / piece.cost.link_bytes.max(1);
            let abreast = MOST_ABREAST.min(count).min(by_credit).min(2 * RING_BYTES / staged_bytes);
            (abreast > 0).then_some(Pieces { piece, collective, count, abreast })
        };
        // Long data is spread over all nodes, and not gathered by one of each host.
        let machine = Machine { host_nodes: 1, ..problem.machine };
        let all = whole(&Problem { call: Call::new(collective, bytes), machine, ..problem.clone() });
        let pieces = all.into_iter().filter_map(fitting).min_by_key(|it| it.cost(problem).weight())?;
        let (name, cost) = (format!("{},chunks={count}", pieces.piece.name), pieces.cost(problem));
        Some(Candidate::new(name, cost, problem, move |builder| pieces.strands(builder)))
    };
    counts.into_iter().filter_map(candidate).take(TRIED_SIZES).collect()
}

/// Whether a node would have too many peers if it talked to every other.
pub(super) fn has_too_many_nodes(problem: &Problem) -> bool {
    problem.layout.nodes() - 1 > DIRECT_PEERS
}

struct Pieces {
    /// The way to do the longest piece. The others have at most one element less.
    piece: Candidate,
    /// What is done to each piece.
    collective: Collective,
    count: usize,
    abreast: usize,
}

impl Pieces {
    fn cost(&self, Problem { layout, machine, .. }: &Problem) -> Cost {
        let Cost { hops, link_bytes, peers, time_ns } = self.piece.cost;
        let (turns, waiting_ns) = (self.count.div_ceil(self.abreast), hops * machine.hop_ns);
        let each_ns = time_ns + machine.node_barrier_ns(layout.most_locals() - 1);
        let working_ns = self.count * each_ns.saturating_sub(waiting_ns);
        let time_ns = (turns * each_ns).max(working_ns + waiting_ns);
        Cost { hops: turns * hops, link_bytes: self.count * link_bytes, peers, time_ns }
    }

    fn strands(&self, builder: &mut PlanBuilder) -> Vec<Strand> {
        let is_alike = self.collective == builder.call.collective;
        let plans = [0, self.count - 1].map(|index| {
            let bytes =
                cut_bytes(builder.call.bytes, self.collective.element_bytes(), self.count, index).len();
            let call = Call::new(self.collective, bytes).in_place(is_alike && builder.call.in_place);
            (bytes, self.piece.plan_call(call, builder.rank))
        });
        let [(long_bytes, long), (_, short)] = &plans;
        let (long_bytes, shared_bytes, scratch_bytes) = (
            *long_bytes,
            long.staging_bytes.max(short.staging_bytes),
            long.scratch_bytes.max(short.scratch_bytes),
        );
        let steps = Arc::new(plans.map(|(_, mut plan)| {
            plan.strands.remove(0).into_steps().ok().expect("a piece's plan is one list of steps")
        }));
        let strand = |strand: usize| {
            let writer = Writer {
                shared: builder.shared(shared_bytes),
                scratch: builder.scratch(scratch_bytes),
                result: (!is_alike).then(|| builder.scratch(long_bytes)),
                builder: builder.clone(),
                steps: steps.clone(),
                long_bytes,
                count: self.count,
                abreast: self.abreast,
                strand,
            };
            let turns = (self.count - strand).div_ceil(self.abreast);
            Strand::repeat(turns, move |turn, steps| writer.write(turn, steps))
        };
        (0..self.abreast).map(strand).collect()
    }
}

/// Writes one strand of one rank, with a round for each of its turns.
struct Writer {
    builder: PlanBuilder,
    /// The plans of a long piece and of a short one, as if each were a call of its own.
    steps: Arc<[Vec<Step>; 2]>,
    long_bytes: usize,
    count: usize,
    abreast: usize,
    strand: usize,
    /// This strand's parts of the spaces.
    shared: BufferOffset,
    scratch: BufferOffset,
    /// Where a piece's result waits, unless the output wants all of it.
    result: Option<BufferOffset>,
}

impl Writer {
    fn write(&self, turn: usize, steps: &mut Vec<Step>) {
        let (builder, index) = (&self.builder, turn * self.abreast + self.strand);
        let piece = cut_bytes(builder.call.bytes, builder.call.collective.element_bytes(), self.count, index);
        if turn > 0 {
            // The node must be done with the strand's shared space.
            steps.push(builder.await_all(self.strand, turn * MARKS_PER_PIECE));
        }
        let plan = &self.steps[usize::from(piece.len() < self.long_bytes)];
        steps.extend(plan.iter().map(|step| self.moved(step.clone(), turn, &piece)));
        if let Some(result) = self.result.filter(|_| builder.wants_result()) {
            // In place, a reduce-scatter writes over the input of earlier pieces.
            if let Some(earlier) = index.checked_sub(1) {
                let mark = (earlier / self.abreast + 1) * MARKS_PER_PIECE;
                steps.push(await_one(builder.local, earlier % self.abreast, mark));
            }
            let wanted = builder.wanted();
            let (start, end) = (piece.start.max(wanted.start), piece.end.min(wanted.end));
            let to = Space::Output.at(start - wanted.start);
            copy(steps, result + (start - piece.start), to, end.saturating_sub(start));
        }
        steps.push(Step::Signal { mark: (turn + 1) * MARKS_PER_PIECE });
    }

    /// A step of a piece's plan, with this strand's memory, counter and tags.
    fn moved(&self, mut step: Step, turn: usize, piece: &Range<usize>) -> Step {
        let relocate = |at: &mut BufferOffset| {
            *at = match at.space {
                Space::Input => self.builder.input() + piece.start + at.offset,
                Space::Output => self.result.unwrap_or(Space::Output.at(piece.start)) + at.offset,
                Space::Scratch => self.scratch + at.offset,
                Space::Shared => self.shared + (at.offset - staging_offset(self.builder.locals)),
            }
        };
        match &mut step {
            Step::Copy { from, to, .. } => [&mut from.first, &mut to.first].into_iter().for_each(relocate),
            Step::Combine { left, right, to, .. } => [left, right, to].into_iter().for_each(relocate),
            Step::Fold { from, to, .. } => [&mut from.first, to].into_iter().for_each(relocate),
            Step::Send { tag, from: at, .. } | Step::PostReceive { tag, to: at, .. } => {
                *tag += self.strand as u8 * TAGS_PER_PIECE;
                relocate(at);
            }
            Step::Signal { mark } => *mark += turn * MARKS_PER_PIECE,
            Step::Await { strand, mark, .. } => {
                (*strand, *mark) = (self.strand, *mark + turn * MARKS_PER_PIECE)
            }
            Step::AwaitReceive { .. } => {}
            other => unreachable!("no short call's plan has {other:?}"),
        }
        step
    }
}
