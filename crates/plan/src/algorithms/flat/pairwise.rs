//! The flat all-to-all: a pairwise exchange between ranks (Thakur, Rabenseifner and Gropp, IJHPCA 2005).
//!
//! Each rank sends its blocks straight from its buffer, to the next rank and then to the one after, in pieces. The
//! pieces go in batches, and a receiver grants the next batch while it waits for the present one. Rank 3 of five, on
//! nodes `{0 1 2} {3 4}`:
//!
//! ```text
//! shift      1    2    3    4
//! sends to   -    0    1    2
//! hears      2    1    0    -
//! ```
//!
//! The gaps are ranks of its own node, with which it trades as in the [streamed](crate::algorithms::streamed)
//! exchange.
//!
//! Serves any size on several nodes, up to [`PAIRWISE_RANKS`]. Nothing is packed, but every pair of ranks needs a
//! connection, every piece a message and a grant, and the queue at a node's link grows with its ranks.

use std::ops::Range;

use crate::algorithms::streamed::{Local, Shape, Streamed};
use crate::limits::{DIRECT_PEERS, PAIRWISE_RANKS, UNCREDITED_BYTES};
use crate::site::{Site, cut};
use crate::{Algorithm, Candidate, Cost, Problem, Rank, Space, Step, Strand};

const DATA_TAG: u8 = 0;
const GRANT_TAG: u8 = 1;

const BATCH_PIECES: usize = 2;
const PIECES_IN_FLIGHT: usize = 2 * BATCH_PIECES;

/// The headers of a frame and of its packet. Only this algorithm sends so many that they count.
const FRAMING_BYTES: usize = 100;

pub(super) fn candidate(problem: &Problem) -> Option<Candidate> {
    let Problem { layout, call, machine } = problem;
    let shape = Shape::new(problem).filter(|_| layout.nodes() > 1 && layout.size() <= PAIRWISE_RANKS)?;
    let piece_bytes = machine.slab_bytes().min(UNCREDITED_BYTES / PIECES_IN_FLIGHT / layout.most_locals());
    let pieces = call.bytes.div_ceil(piece_bytes);
    let build = move |site: &mut Site| {
        let mut strands = Vec::from(Local::new(site, shape).strands());
        let batches = ((site.layout.size() - 1) * pieces).div_ceil(BATCH_PIECES);
        strands.extend([Pairs::send, Pairs::receive].map(|write| {
            let pairs = Pairs { site: site.clone(), pieces };
            Strand::repeat(batches, move |batch, steps| write(&pairs, batch, steps))
        }));
        strands
    };
    let cost = cost(problem, pieces);
    let cost = Cost { time_ns: cost.time_ns + handicap_ns(problem), ..cost };
    Some(Candidate::new(super::NAME.to_owned(), cost, problem, build))
}

/// Where a rank would need too many sockets, enough that only a user who asks for this by name gets it.
fn handicap_ns(problem: &Problem) -> usize {
    if problem.layout.size() <= DIRECT_PEERS {
        return 0;
    }
    Streamed.variants(problem).first().map_or(0, |streamed| streamed.cost.time_ns)
}

fn cost(Problem { layout, call, machine }: &Problem, pieces: usize) -> Cost {
    let locals = layout.most_locals();
    let turns = (layout.size() - locals) * pieces;
    let messages = locals * (turns + turns.saturating_sub(BATCH_PIECES));
    let link_bytes = locals * (layout.size() - locals) * call.bytes + messages * FRAMING_BYTES;
    let copies_ns = machine.together_ns(locals, machine.copy_ns(2 * locals * call.bytes));
    let cores_ns = machine.socket_ns(messages, link_bytes, locals) + copies_ns;
    let hops = 1 + 2 * (turns - 1).div_ceil(PIECES_IN_FLIGHT);
    // Nothing keeps two nodes from sending to one at once, so a link idles while another's queue drains.
    let queue_ns = machine.link_ns(locals * turns.min(PIECES_IN_FLIGHT) * call.bytes.div_ceil(pieces));
    let steady_ns = machine.link_ns(link_bytes).max(cores_ns).max((hops - 1) * machine.hop_ns);
    Cost { hops, link_bytes, time_ns: machine.hop_ns + machine.meeting_ns(locals - 1) + steady_ns + queue_ns }
}

struct Pairs {
    site: Site,
    /// How many pieces a block is cut into.
    pieces: usize,
}

impl Pairs {
    /// The peers on other nodes in a batch, each with the part of its block. `peer` turns a shift into a rank.
    fn batch(
        &self,
        batch: usize,
        peer: impl Fn(usize) -> Rank,
    ) -> impl Iterator<Item = (Rank, Range<usize>)> {
        let (site, size) = (&self.site, self.site.layout.size());
        let turns = batch * BATCH_PIECES..((batch + 1) * BATCH_PIECES).min((size - 1) * self.pieces);
        let piece = move |turn| {
            (peer(1 + turn / self.pieces) % size, cut(site.call.bytes, self.pieces, turn % self.pieces))
        };
        turns.map(piece).filter(|&(rank, _)| site.layout.node_of(rank) != site.node)
    }

    fn send(&self, batch: usize, steps: &mut Vec<Step>) {
        let site = &self.site;
        for (to, part) in self.batch(batch, |shift| site.rank + shift) {
            if batch > 0 {
                steps.push(Step::Receive { from: to, tag: GRANT_TAG, to: Space::Shared.at(0), bytes: 0 });
            }
            let from = site.input() + to * site.call.bytes + part.start;
            steps.push(Step::Send { to, tag: DATA_TAG, from, bytes: part.len() });
        }
    }

    fn receive(&self, batch: usize, steps: &mut Vec<Step>) {
        let site = &self.site;
        let source = |shift| site.rank + site.layout.size() - shift;
        for (to, _) in self.batch(batch + 1, source) {
            steps.push(Step::Send { to, tag: GRANT_TAG, from: Space::Shared.at(0), bytes: 0 });
        }
        for (from, part) in self.batch(batch, source) {
            let to = Space::Output.at(from * site.call.bytes + part.start);
            steps.push(Step::Receive { from, tag: DATA_TAG, to, bytes: part.len() });
        }
    }
}
