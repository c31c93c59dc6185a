//! Any reduction, on a binomial tree of ranks, for elements that are too large to stage.
//!
//! A user's operation needs whole elements, and one may be many megabytes. Here a rank holds two in private memory,
//! and they travel in pieces: through a shared slot inside a node, and on credit between nodes. Values go up the
//! [reference tree](crate::order) and the result comes down. A scan is Sklansky's (1960): at each level, the last rank
//! on the left tells all on the right. For 7 ranks, with `>` a hop:
//!
//! ```text
//! allreduce   1>0 3>2 5>4    2>0 6>4    4>0    then    0>4    0>2 4>6    0>1 2>3 4>5
//! scan        0>1 2>3 4>5    1>2 5>6, 2>3    3>4, 4>6, 4>5
//! ```
//!
//! A barrier runs alongside, since a scan's low ranks would otherwise not hear from the high ones.
//!
//! Serves every reduction, whatever its size, and is slow: nothing overlaps, and each piece waits for a round trip.

use std::ops::Range;

use crate::builder::{AWAIT_RECEIVE, PlanBuilder, await_one, copy, cut};
use crate::hierarchical::Hierarchical;
use crate::limits::{PACKED_SLAB_BYTES, RING_BYTES};
use crate::{Algorithm, BufferOffset, Candidate, Collective, Cost, Problem, Rank, Rows, Space, Step, Strand};

const TREE: usize = 0;
const BARRIER: usize = 1;

const DATA_TAG: u8 = 1;
const GRANT_TAG: u8 = 2;

pub(super) struct Binomial;

impl Algorithm for Binomial {
    fn name(&self) -> &'static str {
        "binomial"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { layout, call, machine } = problem;
        let Some(reduction) = call.collective.reduction() else { return Vec::new() };
        let piece_bytes = machine.slab_bytes().min(PACKED_SLAB_BYTES).min(RING_BYTES / layout.most_locals());
        let batch_bytes =
            ((piece_bytes / reduction.element_bytes).max(1) * reduction.element_bytes).min(call.bytes);
        let shape = Shape { batch_bytes, pieces: batch_bytes.div_ceil(piece_bytes) };
        let known = problem.clone();
        let build = move |builder: &mut PlanBuilder| {
            let climber = Climber::new(builder, shape);
            let batches = builder.call.bytes.div_ceil(batch_bytes);
            vec![
                Strand::repeat(batches, move |batch, steps| climber.write(batch, steps)),
                Hierarchical::barrier(&known)(builder, BARRIER),
            ]
        };
        vec![Candidate::new(self.name().to_owned(), cost(problem, shape), problem, build)]
    }
}

/// The elements that go through the tree together, and the pieces in which they travel.
#[derive(Clone, Copy)]
struct Shape {
    batch_bytes: usize,
    pieces: usize,
}

fn cost(Problem { layout, call, machine }: &Problem, shape: Shape) -> Cost {
    let (locals, is_networked) = (layout.most_locals(), usize::from(layout.nodes() > 1));
    let hops = Itinerary::new(call.collective, layout.size(), 0).hops.max(1);
    let pieces = call.bytes.div_ceil(shape.batch_bytes) * shape.pieces;
    let link_bytes = is_networked * hops * call.bytes;
    let waits_ns =
        2 * (hops * pieces + 1) * (is_networked * machine.hop_ns + machine.node_barrier_ns(locals));
    let copies_ns = machine.together_ns(locals, machine.copy_ns((3 * hops + 2) * call.bytes));
    Cost {
        hops: is_networked * 2 * hops,
        link_bytes,
        // A rank has about two partners, and those of consecutive ranks share their nodes.
        peers: (layout.nodes() - 1).min(if layout.is_block() { hops } else { hops + 2 * locals }),
        time_ns: waits_ns + copies_ns + machine.link_ns(link_bytes),
    }
}

/// The two values that a rank holds.
#[derive(Clone, Copy)]
enum Hand {
    Own,
    Other,
}

enum Move {
    Give {
        hop: usize,
        to: Rank,
        from: Hand,
    },
    Take {
        hop: usize,
        from: Rank,
        to: Hand,
    },
    /// The result becomes the rank's own value.
    Combine {
        left: Hand,
        right: Hand,
    },
}

/// What one rank does with each batch.
struct Itinerary {
    size: usize,
    rank: Rank,
    /// The number of hops, counted over all ranks.
    hops: usize,
    moves: Vec<Move>,
    result: Hand,
}

impl Itinerary {
    fn new(collective: Collective, size: usize, rank: Rank) -> Self {
        let mut this = Self { size, rank, hops: 0, moves: Vec::new(), result: Hand::Own };
        let widths = (0..size.next_power_of_two().ilog2()).map(|level| 1usize << level);
        match collective {
            Collective::Scan { is_exclusive, .. } => {
                widths.for_each(|width| this.scan(width));
                if is_exclusive {
                    (0..2).for_each(|parity| {
                        this.hop(1, [Hand::Own, Hand::Other], |sender| sender % 2 == parity)
                    });
                    this.result = Hand::Other;
                }
            }
            _ => {
                widths.for_each(|width| this.reduce(width));
                match collective.root() {
                    Some(0) => {}
                    Some(root) => this.hop(root as isize, [Hand::Own; 2], |sender| sender == 0),
                    None => this.spread(size.next_power_of_two(), Hand::Own, |_| true),
                }
            }
        }
        this
    }

    /// Joins neighbouring subtrees of `width` ranks, at the first rank of the left.
    fn reduce(&mut self, width: usize) {
        self.hop(-(width as isize), [Hand::Own, Hand::Other], |sender| sender % (2 * width) == width);
        if self.rank.is_multiple_of(2 * width) && self.rank + width < self.size {
            self.moves.push(Move::Combine { left: Hand::Own, right: Hand::Other });
        }
    }

    /// Joins the scans of neighbouring subtrees of `width` ranks.
    fn scan(&mut self, width: usize) {
        let is_right = |rank: Rank| rank & width != 0;
        self.hop(1, [Hand::Own, Hand::Other], |sender| (sender + 1) % (2 * width) == width);
        self.spread(width, Hand::Other, is_right);
        if is_right(self.rank) {
            self.moves.push(Move::Combine { left: Hand::Other, right: Hand::Own });
        }
    }

    /// In the subtrees of `width` ranks that take part, gives the first rank's value to all.
    fn spread(&mut self, width: usize, hand: Hand, takes_part: impl Fn(Rank) -> bool) {
        for distance in (0..width.ilog2()).rev().map(|level| 1usize << level) {
            self.hop(distance as isize, [hand; 2], |sender| {
                takes_part(sender) && sender.is_multiple_of(2 * distance)
            });
        }
    }

    /// Some ranks give a value to the one `distance` above them. None may both give and take.
    fn hop(&mut self, distance: isize, [from, to]: [Hand; 2], gives: impl Fn(Rank) -> bool) {
        let (rank, hop) = (self.rank, self.hops);
        let at = |distance| rank.checked_add_signed(distance).filter(|&peer| peer < self.size);
        let give = at(distance).filter(|_| gives(rank)).map(|peer| Move::Give { hop, to: peer, from });
        let take = at(-distance).filter(|&peer| gives(peer)).map(|peer| Move::Take { hop, from: peer, to });
        self.moves.extend(give.or(take));
        self.hops += 1;
    }
}

struct Climber {
    builder: PlanBuilder,
    shape: Shape,
    itinerary: Itinerary,
    hands: Rows,
    /// A shared slot for each of the node's ranks to give from.
    slots: Rows,
}

impl Climber {
    fn new(builder: &mut PlanBuilder, shape: Shape) -> Self {
        let itinerary = Itinerary::new(builder.call.collective, builder.layout.size(), builder.rank);
        let piece_bytes = shape.batch_bytes.div_ceil(shape.pieces);
        let slots = builder.shared(builder.locals * piece_bytes).every(piece_bytes);
        let hands = builder.scratch(2 * shape.batch_bytes).every(shape.batch_bytes);
        Self { builder: builder.clone(), shape, itinerary, hands, slots }
    }

    fn place(&self, hand: Hand) -> BufferOffset {
        self.hands.row(hand as usize)
    }

    fn write(&self, batch: usize, steps: &mut Vec<Step>) {
        let Self { builder, shape, itinerary, .. } = self;
        let span = batch * shape.batch_bytes..builder.call.bytes.min((batch + 1) * shape.batch_bytes);
        let (bytes, own) = (span.len(), self.place(Hand::Own));
        steps.push(Step::Fold { from: (builder.input() + span.start).every(0), count: 1, to: own, bytes });
        // Every piece of every hop has a mark of its own, the same at both ends.
        let pieces = |hop: usize| {
            let first_mark = (batch * itinerary.hops + hop) * shape.pieces + 1;
            (0..shape.pieces).map(move |piece| (first_mark + piece, cut(bytes, shape.pieces, piece)))
        };
        for each in &itinerary.moves {
            match *each {
                Move::Give { hop, to, from } => {
                    pieces(hop).for_each(|piece| self.give(to, from, piece, steps))
                }
                Move::Take { hop, from, to } => {
                    pieces(hop).for_each(|piece| self.take(from, to, piece, steps))
                }
                Move::Combine { left, right } => {
                    steps.push(Step::Combine {
                        left: self.place(left),
                        right: self.place(right),
                        to: own,
                        bytes,
                    });
                }
            }
        }
        if builder.wants_result() {
            let wanted = builder.wanted();
            let (start, end) = (span.start.max(wanted.start), span.end.min(wanted.end));
            let from = self.place(itinerary.result) + (start - span.start);
            copy(steps, from, Space::Output.at(start - wanted.start), end.saturating_sub(start));
        }
    }

    fn local_of(&self, rank: Rank) -> Option<usize> {
        (self.builder.layout.node_of(rank) == self.builder.node).then(|| self.builder.layout.local_of(rank))
    }

    fn give(&self, to: Rank, hand: Hand, (mark, piece): (usize, Range<usize>), steps: &mut Vec<Step>) {
        let (from, bytes) = (self.place(hand) + piece.start, piece.len());
        if let Some(local) = self.local_of(to) {
            copy(steps, from, self.slots.row(self.builder.local), bytes);
            steps.extend([Step::Signal { mark }, await_one(local, TREE, mark)]);
        } else {
            steps.extend([Step::PostReceive { from: to, tag: GRANT_TAG, to: from, bytes: 0 }, AWAIT_RECEIVE]);
            steps.push(Step::Send { to, tag: DATA_TAG, from, bytes });
        }
    }

    fn take(&self, from: Rank, hand: Hand, (mark, piece): (usize, Range<usize>), steps: &mut Vec<Step>) {
        let (to, bytes) = (self.place(hand) + piece.start, piece.len());
        if let Some(local) = self.local_of(from) {
            steps.push(await_one(local, TREE, mark));
            copy(steps, self.slots.row(local), to, bytes);
            steps.push(Step::Signal { mark });
        } else {
            steps.push(Step::Send { to: from, tag: GRANT_TAG, from: to, bytes: 0 });
            steps.extend([Step::PostReceive { from, tag: DATA_TAG, to, bytes }, AWAIT_RECEIVE]);
        }
    }
}
