//! The direct all-to-all: a pairwise exchange between ranks (Thakur, Rabenseifner and Gropp, IJHPCA 2005).
//!
//! Each rank sends its blocks straight from its buffer, in pieces. A node sends to the next node and then to the one
//! after, and meanwhile each rank goes round that node's ranks, starting at its own place. On nodes `{a b} {m n} {x y}`:
//!
//! ```text
//! turn        0    1    2    3
//! b sends to  n    m    y    x
//! b hears     y    x    n    m
//! ```
//!
//! A node with fewer ranks than the largest leaves gaps. Ranks of one node trade their blocks as in the
//! [streamed](crate::algorithms::streamed) exchange.
//!
//! Credit is the node's, as in a [stream](crate::stream). Its incoming pieces are numbered by turn and then by rank,
//! and each is granted when the one a window before it has arrived. A rank grants a piece only as it starts to wait
//! for it, so pieces go straight to their places. It has a strand for each that may be on its way.
//!
//! Serves any size on several nodes, up to [`PAIRWISE_RANKS`]. Nothing is packed and every rank carries its own share,
//! but every pair of ranks needs a connection, and every piece a message and a grant.

use std::ops::Range;

use crate::algorithms::streamed::{LOCAL_STRANDS, Shape, Streamed};
use crate::builder::{AWAIT_RECEIVE, PlanBuilder, await_one, cut};
use crate::limits::{DIRECT_PEERS, PAIRWISE_RANKS, STRANDS, TRANSPOSE_WINDOW_BYTES};
use crate::machine::side_by_side_ns;
use crate::stream::{WIDENINGS, WIDEST_WINDOWS, widened};
use crate::{Algorithm, Candidate, Cost, Node, Problem, Rank, Space, Step, Strand};

const SEND: usize = LOCAL_STRANDS;
const FIRST_RECEIVE: usize = SEND + 1;

/// A small call waits for whoever is writing or reading a piece. At half this size the transpose slows down.
const PIECE_BYTES: usize = 128 << 10;

/// How many pieces may be on their way to one rank. Any beyond what the round trip needs only hold up small calls.
const LEAST_RECEIVERS: usize = 2;
const MOST_RECEIVERS: usize = 8;

/// The headers of a frame and of its packet. Only this algorithm sends so many that they count.
const FRAMING_BYTES: usize = 100;

/// Ranks drift out of step, so that at times two nodes send to one. The link is taken to idle for one part in this many.
const IDLE_ONE_IN: usize = 16;
/// Replaces [`IDLE_ONE_IN`] on a link so slow that it sets the size of a piece. Steps beside this route wait twice as
/// long there.
const SLOW_IDLE_ONE_IN: usize = 4;

pub(super) fn candidates(problem: &Problem) -> Vec<Candidate> {
    let is_served = problem.layout.nodes() > 1 && problem.layout.size() <= PAIRWISE_RANKS;
    let Some(shape) = Shape::new(problem).filter(|_| is_served) else { return Vec::new() };
    let (schedule, handicap_ns) = (Schedule::new(problem), handicap_ns(problem));
    let variant = |(copies, local_ns)| {
        let build = move |builder: &mut PlanBuilder| {
            let mut strands = Vec::from(shape.local_strands(builder, copies));
            strands.extend(Pairs { builder: builder.clone(), schedule }.strands());
            strands
        };
        let cost = schedule.cost(problem, local_ns);
        let cost = Cost { time_ns: cost.time_ns + handicap_ns, ..cost };
        Candidate::new(format!("{}:copies={copies}", super::NAME), cost, problem, build)
    };
    shape.local_variants(problem).map(variant).collect()
}

/// A cost that is added where a rank would need too many sockets, so that only a user who asks for this algorithm by
/// name gets it.
fn handicap_ns(problem: &Problem) -> usize {
    if problem.layout.size() <= DIRECT_PEERS {
        return 0;
    }
    Streamed.variants(problem).first().map_or(0, |streamed| streamed.cost.time_ns)
}

/// How blocks are cut and how many pieces may be on their way. It is the same on every node.
#[derive(Clone, Copy)]
struct Schedule {
    /// How many pieces a block is cut into.
    pieces: usize,
    turns: usize,
    /// How many pieces may be on their way to one node while other calls go on.
    window_pieces: usize,
    /// How many pieces may be on their way to one rank, which is how many strands it receives with.
    receivers: usize,
}

impl Schedule {
    fn new(Problem { layout, call, machine }: &Problem) -> Self {
        let locals = layout.most_locals();
        let pieces = call.bytes.div_ceil(machine.slab_bytes().min(PIECE_BYTES));
        let turns = (layout.nodes() - 1) * locals * pieces;
        let window_bytes = machine.window_bytes().min(TRANSPOSE_WINDOW_BYTES);
        let piece_bytes = call.bytes.div_ceil(pieces);
        let window_pieces = (window_bytes / piece_bytes).clamp(2, turns * locals + 2);
        let receivers = (machine.round_trips_bytes().min(window_bytes) / piece_bytes / locals)
            .clamp(LEAST_RECEIVERS, MOST_RECEIVERS)
            .min(turns);
        Self { pieces, turns, window_pieces, receivers }
    }

    /// The cost of the whole call, of which the blocks that stay on their node take `local_ns`.
    fn cost(&self, Problem { layout, call, machine }: &Problem, local_ns: usize) -> Cost {
        let locals = layout.most_locals();
        let messages = locals * (layout.size() - locals) * self.pieces;
        let grants = messages.saturating_sub(self.window_pieces);
        let link_bytes = locals * (layout.size() - locals) * call.bytes + (messages + grants) * FRAMING_BYTES;
        let grants_ns = machine.together_ns(locals, grants / locals * machine.message_ns);
        let cores_ns = machine.socket_ns(messages, link_bytes, locals) + grants_ns + local_ns;
        let hops = 1 + 2 * grants.div_ceil(locals * self.receivers);
        // Nodes keep step, so a gap in a turn takes as long as a piece.
        let turns_bytes = self.turns * locals * call.bytes.div_ceil(self.pieces);
        let link_ns = machine.shared_link_ns(layout.size() - locals, link_bytes.max(turns_bytes));
        let steady_ns = side_by_side_ns(link_ns, cores_ns).max((hops - 1) * machine.hop_ns);
        let idle_one_in = if machine.slab_bytes() < PIECE_BYTES { SLOW_IDLE_ONE_IN } else { IDLE_ONE_IN };
        let start_ns = machine.hop_ns + machine.node_barrier_ns(locals - 1);
        Cost { hops, link_bytes, time_ns: start_ns + steady_ns + link_ns / idle_one_in }
    }
}

#[derive(Clone)]
struct Pairs {
    builder: PlanBuilder,
    schedule: Schedule,
}

impl Pairs {
    fn strands(self) -> Vec<Strand> {
        let (Schedule { turns, receivers, .. }, sender) = (self.schedule, self.clone());
        let mut strands = vec![Strand::repeat(turns, move |turn, steps| sender.send(turn, steps))];
        strands.extend((0..receivers).map(|first| {
            let (pairs, rounds) = (self.clone(), (turns - first).div_ceil(receivers));
            Strand::repeat(rounds, move |round, steps| pairs.receive(first + round * receivers, steps))
        }));
        strands
    }

    /// How many nodes on, and how many places on within that node, a rank sends in a turn.
    fn shifts(&self, turn: usize) -> (usize, usize) {
        let (block, places) = (turn / self.schedule.pieces, self.builder.layout.most_locals());
        (1 + block / places, block % places)
    }

    /// The rank that lies so many nodes and places on, unless that is a gap.
    fn rank_at(&self, node_shift: usize, place_shift: usize) -> Option<Rank> {
        let PlanBuilder { layout, node, local, .. } = &self.builder;
        let (node, place) =
            ((node + node_shift) % layout.nodes(), (local + place_shift) % layout.most_locals());
        (place < layout.locals(node)).then(|| layout.rank_at(node, place))
    }

    /// The part of a block that moves in a turn.
    fn piece(&self, turn: usize) -> Range<usize> {
        cut(self.builder.call.bytes, self.schedule.pieces, turn % self.schedule.pieces)
    }

    /// The number of a piece among all that come to its node.
    fn number(&self, node: Node, local: usize, turn: usize) -> usize {
        turn * self.builder.layout.locals(node) + local
    }

    /// The strand that receives in a turn.
    fn receiver(&self, turn: usize) -> usize {
        FIRST_RECEIVE + turn % self.schedule.receivers
    }

    /// The tags of a turn's piece and of its grant.
    fn tags(&self, turn: usize) -> (u8, u8) {
        (self.receiver(turn) as u8, (STRANDS + self.receiver(turn)) as u8)
    }

    fn send(&self, turn: usize, steps: &mut Vec<Step>) {
        let (builder, (node_shift, place_shift)) = (&self.builder, self.shifts(turn));
        let Some(to) = self.rank_at(node_shift, place_shift) else { return };
        let ((tag, grant_tag), piece) = (self.tags(turn), self.piece(turn));
        if self.number(builder.layout.node_of(to), builder.layout.local_of(to), turn)
            >= self.schedule.window_pieces
        {
            steps.extend([
                Step::PostReceive { from: to, tag: grant_tag, to: Space::Shared.at(0), bytes: 0 },
                AWAIT_RECEIVE,
            ]);
        }
        let from = builder.input() + to * builder.call.bytes + piece.start;
        steps.push(Step::Send { to, tag, from, bytes: piece.len() });
    }

    fn receive(&self, turn: usize, steps: &mut Vec<Step>) {
        let (builder, (node_shift, place_shift)) = (&self.builder, self.shifts(turn));
        let (nodes, places) = (builder.layout.nodes(), builder.layout.most_locals());
        if let Some(from) = self.rank_at(nodes - node_shift, places - place_shift) {
            let ((tag, grant_tag), piece) = (self.tags(turn), self.piece(turn));
            let (number, window) =
                (self.number(builder.node, builder.local, turn), self.schedule.window_pieces);
            if number >= window {
                if let Some(widest) = number.checked_sub(WIDEST_WINDOWS * window) {
                    let (local, strand, mark) = self.arrival(widest);
                    steps.push(await_one(local, strand, mark));
                }
                for widening in WIDENINGS {
                    if let Some(old) = number.checked_sub(widened(window, widening)) {
                        let (local, strand, mark) = self.arrival(old);
                        steps.push(Step::Pace { local, strand, mark, widening });
                    }
                }
                steps.push(Step::Send { to: from, tag: grant_tag, from: Space::Shared.at(0), bytes: 0 });
            }
            let to = Space::Output.at(from * builder.call.bytes + piece.start);
            steps.extend([Step::PostReceive { from, tag, to, bytes: piece.len() }, AWAIT_RECEIVE]);
        }
        steps.push(Step::Signal { mark: turn + 1 });
    }

    /// The rank, strand and mark which show that the node's piece of this number has arrived.
    fn arrival(&self, number: usize) -> (usize, usize, usize) {
        let turn = number / self.builder.locals;
        (number % self.builder.locals, self.receiver(turn), turn + 1)
    }
}
