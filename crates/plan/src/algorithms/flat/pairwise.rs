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
//! That is the [direct route](crate::pairs), and its first window needs no grants. Ranks of one node trade their blocks
//! as in the [streamed](crate::algorithms::streamed) exchange.
//!
//! Serves any size on several nodes, up to [`PAIRWISE_RANKS`]. Nothing is packed and every rank carries its own share,
//! but every pair of ranks needs a connection, and every piece a message and a grant.

use std::ops::Range;
use std::sync::Arc;

use crate::algorithms::streamed::{LOCAL_STRANDS, Shape, Streamed, unhidden_ns};
use crate::limits::{DIRECT_PEERS, PAIRWISE_RANKS, TRANSPOSE_WINDOW_BYTES};
use crate::pairs::{Pairs, Timetable, Turn};
use crate::site::Site;
use crate::{Algorithm, Candidate, Cost, Layout, Node, Problem, Rank};

/// A small call waits for whoever is writing or reading a piece. At half this size the transpose slows down.
const PIECE_BYTES: usize = 128 << 10;

/// How many pieces may be on their way to one rank. Any beyond what the round trip needs only hold up small calls.
/// A rank that shares its core needs more, to fill its turns on it.
const LEAST_RECEIVERS: usize = 2;
const MOST_RECEIVERS: usize = 8;

/// The headers of a frame and of its packet. Only this algorithm sends so many that they count.
const FRAMING_BYTES: usize = 100;

/// Ranks drift out of step, so that at times two nodes send to one. The link is taken to idle for one part in this many.
const IDLE_ONE_IN: usize = 16;
/// The same for a link so slow that it sets the size of a piece. Steps beside this route wait twice as long there.
const SLOW_IDLE_ONE_IN: usize = 4;

pub(super) fn candidates(problem: &Problem) -> Vec<Candidate> {
    let is_served = problem.layout.nodes() > 1 && problem.layout.size() <= PAIRWISE_RANKS;
    let Some(shape) = Shape::new(problem).filter(|_| is_served) else { return Vec::new() };
    let (schedule, handicap_ns) = (Schedule::new(problem), handicap_ns(problem));
    let variant = |(copies, local_ns)| {
        let build = move |site: &mut Site| {
            let mut strands = Vec::from(shape.local_strands(site, copies));
            let pairs = |sends| {
                let timetable = InOrder { schedule, layout: site.layout.clone(), node: site.node, sends };
                Pairs { site: site.clone(), timetable, first_strand: LOCAL_STRANDS }
            };
            strands.push(pairs(true).sending());
            strands.extend(pairs(false).receiving(schedule.receivers, schedule.window_pieces));
            strands
        };
        let cost = schedule.cost(problem, local_ns);
        let cost = Cost { time_ns: cost.time_ns + handicap_ns, ..cost };
        Candidate::new(format!("{}:copies={copies}", super::NAME), cost, problem, build)
    };
    shape.local_variants(problem).map(variant).collect()
}

/// Whether this is quicker than the streamed exchange.
pub(crate) fn beats_staging(problem: &Problem) -> bool {
    let least_ns = |variants: Vec<Candidate>| variants.iter().map(|variant| variant.cost.time_ns).min();
    least_ns(candidates(problem))
        .is_some_and(|direct_ns| Some(direct_ns) < least_ns(Streamed.variants(problem)))
}

/// Where a rank would need too many sockets, enough that only a user who asks for this by name gets it.
fn handicap_ns(problem: &Problem) -> usize {
    if problem.layout.size() <= DIRECT_PEERS {
        return 0;
    }
    Streamed.variants(problem).first().map_or(0, |streamed| streamed.cost.time_ns)
}

/// How blocks are cut and how many pieces may be on their way. It is the same on every node.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    /// How many pieces a block is cut into.
    pub pieces: usize,
    turns: usize,
    /// How many pieces may be on their way to one node while other calls go on.
    window_pieces: usize,
    /// How many may be on their way to one rank, which is how many strands it receives with.
    pub receivers: usize,
}

impl Schedule {
    pub fn new(Problem { layout, call, machine }: &Problem) -> Self {
        let locals = layout.most_locals();
        let pieces = call.bytes.div_ceil(machine.slab_bytes().min(PIECE_BYTES));
        let turns = (layout.nodes() - 1) * locals * pieces;
        let window_bytes = machine.window_bytes().min(TRANSPOSE_WINDOW_BYTES);
        let piece_bytes = call.bytes.div_ceil(pieces);
        let window_pieces = (window_bytes / piece_bytes).clamp(2, turns * locals + 2);
        let receivers = (machine.round_trips_bytes().min(window_bytes) / piece_bytes / locals)
            .max(LEAST_RECEIVERS * machine.crowding)
            .min(MOST_RECEIVERS)
            .min(turns);
        Self { pieces, turns, window_pieces, receivers }
    }

    /// The whole call, of which the blocks that stay on their node take `local_ns`.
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
        let steady_ns = link_ns.max(cores_ns).max((hops - 1) * machine.hop_ns);
        let idle_one_in = if machine.slab_bytes() < PIECE_BYTES { SLOW_IDLE_ONE_IN } else { IDLE_ONE_IN };
        let start_ns = machine.hop_ns + machine.meeting_ns(locals - 1);
        Cost {
            hops,
            link_bytes,
            time_ns: start_ns + steady_ns + link_ns / idle_one_in + unhidden_ns(local_ns),
        }
    }
}

/// Node after node, and within each, place after place.
struct InOrder {
    schedule: Schedule,
    layout: Arc<Layout>,
    node: Node,
    /// Whether the turns are those in which the node sends.
    sends: bool,
}

impl Timetable for InOrder {
    fn turns(&self) -> usize {
        self.schedule.turns
    }

    fn turn(&self, index: usize) -> Turn {
        let (Schedule { pieces, receivers, window_pieces, .. }, layout) = (self.schedule, &self.layout);
        let (block, places) = (index / pieces, layout.most_locals());
        let node_shift = 1 + block / places;
        let to = if self.sends { (self.node + node_shift) % layout.nodes() } else { self.node };
        Turn {
            node_shift,
            place_shift: block % places,
            piece: index % pieces,
            pieces,
            receiver: index % receivers,
            free_locals: window_pieces.saturating_sub(index * layout.locals(to)),
        }
    }

    fn block(&self, site: &Site, peer: Rank) -> Range<usize> {
        site.call.block(peer, site.layout.size())
    }
}
