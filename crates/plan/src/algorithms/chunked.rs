//! A long allgather as one [exchange](super::exchange) for each *chunk* of it, so that a node talks to a few dozen others
//! however many there are.
//!
//! A chunk has the same fraction of every node's [run](crate::portions), so all links work on each. With runs `aaaaa`, `bb`
//! and `ccc` on three nodes, in two chunks:
//!
//! ```text
//! chunk 0   aaa b c
//! chunk 1   aa b cc
//! ```
//!
//! No node finishes a chunk before all have begun it. So at most two are on their way to a node, and none needs a grant.
//! Ranks pack and unpack other chunks meanwhile.
//!
//! Serves any size and counts on several nodes. Costs a hop a round for each chunk. With even runs each byte crosses each
//! link once, and a run that outweighs the others leaves its node `radix - 1` times a round.

use std::ops::Range;
use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, copy, cut, tag_for};
use crate::limits::{MESSAGE_BYTES, UNCREDITED_BYTES};
use crate::pattern::{self, Link, Round};
use crate::portions::{Piece, Runs};
use crate::{BufferOffset, Candidate, Collective, Cost, Lane, Node, Problem, Space, Step, Strand};

const PACK: usize = 0;
const EXCHANGE: usize = 1;
const UNPACK: usize = 2;

/// One chunk is packed, one travels and one is unpacked.
const DEPTH: usize = 3;

/// Two rounds of this radix cover 1,024 nodes.
const MOST_RADIX: usize = 32;

/// The variants of the algorithm `name`.
pub(super) fn candidates(name: &str, problem: &Problem) -> Vec<Candidate> {
    let Problem { layout, call, machine } = problem;
    if !matches!(call.collective, Collective::Allgather | Collective::Allgatherv) || layout.nodes() == 1 {
        return Vec::new();
    }
    let most_bytes = machine.window_bytes().clamp(1, MESSAGE_BYTES.min(UNCREDITED_BYTES / 2));
    let count = call.whole_bytes(layout.size()).div_ceil(most_bytes);
    if count == 1 && call.lane(layout.size()) == Lane::Small {
        return Vec::new();
    }
    let runs = Runs::new(layout, call);
    let candidate = |radices: Vec<usize>| {
        let factors = Vec::from_iter(radices.iter().map(usize::to_string)).join("x");
        let chunks = Chunks { runs: runs.clone(), count, radices };
        let (name, cost) = (format!("{name}:radix={factors},chunks={count}"), chunks.cost(problem));
        Candidate::new(name, cost, problem, move |builder| Exchanger::strands(builder, chunks.clone()))
    };
    let all = pattern::radix_choices(layout.nodes());
    all.into_iter().filter(|radices| radices[0] <= MOST_RADIX).map(candidate).collect()
}

#[derive(Clone)]
struct Chunks {
    runs: Runs,
    count: usize,
    radices: Vec<usize>,
}

impl Chunks {
    /// The bytes of a chunk that are from `nodes`. Each chunk has its share of any first few runs, so no table is needed.
    fn place(&self, chunk: usize, nodes: &Range<Node>) -> Range<usize> {
        let bytes = self.runs.of_nodes(nodes);
        cut(bytes.start, self.count, chunk).len()..cut(bytes.end, self.count, chunk).len()
    }

    /// The bytes of the runs that `node` has in a chunk.
    fn part(&self, chunk: usize, node: Node) -> Range<usize> {
        let run = self.runs.run(node);
        let [before, through] = [run.start, run.end].map(|bytes| cut(bytes, self.count, chunk));
        run.start + through.start - before.start..run.start + through.end - before.end
    }

    /// Every round is charged for its heaviest range of nodes.
    fn cost(&self, Problem { layout, machine, .. }: &Problem) -> Cost {
        let (locals, chunk_bytes) = (layout.most_locals(), self.place(0, &(0..layout.nodes())).len());
        let leaders = locals.min(self.radices[0] - 1);
        let copies_ns = machine.together_ns(locals, machine.copy_ns(chunk_bytes + chunk_bytes / locals));
        let mut each = Cost { time_ns: copies_ns + machine.chunk_ns(locals), ..Cost::default() };
        let (mut spans, mut span_bytes) = (Vec::from_iter(std::iter::once(0..layout.nodes())), chunk_bytes);
        for &radix in &self.radices {
            spans = spans.into_iter().flat_map(|span| pattern::parts(span, radix)).collect();
            let sizes = spans.iter().map(|nodes| self.runs.of_nodes(nodes).len().div_ceil(self.count));
            let most_bytes = sizes.max().unwrap_or(0);
            let sent_bytes = (radix - 1) * most_bytes;
            each.time_ns +=
                machine.lopsided_round_ns(radix - 1, sent_bytes, sent_bytes.min(span_bytes), leaders);
            (each.hops, each.link_bytes) = (each.hops + 1, each.link_bytes + sent_bytes);
            span_bytes = most_bytes;
        }
        let [hops, link_bytes, time_ns] =
            [each.hops, each.link_bytes, each.time_ns].map(|it| it * self.count);
        Cost { hops, link_bytes, peers: self.radices.iter().map(|radix| radix - 1).sum(), time_ns }
    }
}

/// Writes one rank's strands. Each has a round for each chunk.
struct Exchanger {
    builder: PlanBuilder,
    chunks: Chunks,
    rounds: Vec<Round>,
    slots: Ring,
}

impl Exchanger {
    fn strands(builder: &mut PlanBuilder, chunks: Chunks) -> Vec<Strand> {
        let (nodes, count) = (builder.layout.nodes(), chunks.count);
        let rounds = pattern::exchange(nodes, &chunks.radices, builder.node, 0);
        let slots = builder.ring(DEPTH.min(count), chunks.place(0, &(0..nodes)).len());
        let this = Arc::new(Self { builder: builder.clone(), chunks, rounds, slots });
        let strand = |chunks, write: fn(&Self, usize, &mut Vec<Step>)| {
            let this = this.clone();
            Strand::repeat(chunks, move |chunk, steps| write(&this, chunk, steps))
        };
        let exchanged = if builder.local < this.leaders_on(builder.node) { count } else { 0 };
        vec![strand(count, Self::pack), strand(exchanged, Self::exchange), strand(count, Self::unpack)]
    }

    fn leaders_on(&self, node: Node) -> usize {
        self.builder.layout.locals(node).min(self.chunks.radices[0] - 1)
    }

    /// Where a chunk has the bytes of `nodes`, and how many.
    fn staged(&self, chunk: usize, nodes: &Range<Node>) -> (BufferOffset, usize) {
        let place = self.chunks.place(chunk, nodes);
        (self.slots.slot(chunk) + place.start, place.len())
    }

    /// The pieces that `node` has in a chunk, and where each is staged.
    fn pieces(&self, chunk: usize, node: Node) -> impl Iterator<Item = (BufferOffset, Piece)> {
        let (start, _) = self.staged(chunk, &(node..node + 1));
        let pieces = self.chunks.runs.pieces(&self.builder.call, node, self.chunks.part(chunk, node));
        pieces.map(move |piece| (start + piece.in_part, piece))
    }

    /// Waits until the leaders have played so many rounds, those of earlier chunks included.
    fn await_played(&self, rounds: usize) -> Step {
        Step::Await { locals: 0..self.leaders_on(self.builder.node), strand: EXCHANGE, mark: rounds }
    }

    fn pack(&self, chunk: usize, steps: &mut Vec<Step>) {
        let builder = &self.builder;
        steps.extend(self.slots.predecessor(chunk).map(|earlier| builder.await_all(UNPACK, earlier + 1)));
        if let Some((to, piece)) = self.pieces(chunk, builder.node).find(|(_, it)| it.rank == builder.rank) {
            copy(steps, builder.input() + piece.in_block, to, piece.bytes);
        }
        steps.push(Step::Signal { mark: chunk + 1 });
    }

    fn exchange(&self, chunk: usize, steps: &mut Vec<Step>) {
        let PlanBuilder { ref layout, node, local, .. } = self.builder;
        let is_mine = |link: &Link| link.mine % self.leaders_on(node) == local;
        let rank_of = |link: Link| layout.rank_at(link.peer, link.theirs % self.leaders_on(link.peer));
        steps.push(self.builder.await_all(PACK, chunk + 1));
        let mut known = node..node + 1;
        for (played, round) in (chunk * self.rounds.len() + 1..).zip(&self.rounds) {
            let mut count = 0;
            for part in &round.parts {
                if let Some(link) = part.source.filter(is_mine) {
                    let (to, bytes) = self.staged(chunk, &part.nodes);
                    steps.push(Step::PostReceive { from: rank_of(link), tag: tag_for(bytes), to, bytes });
                    count += 1;
                }
            }
            let (from, bytes) = self.staged(chunk, &known);
            for link in round.targets.iter().copied().filter(is_mine) {
                steps.push(Step::Send { to: rank_of(link), tag: tag_for(bytes), from, bytes });
            }
            steps.extend((count > 0).then_some(Step::AwaitReceive { count }));
            steps.extend([Step::Signal { mark: played }, self.await_played(played)]);
            known = round.span();
        }
    }

    fn unpack(&self, chunk: usize, steps: &mut Vec<Step>) {
        let builder = &self.builder;
        steps.push(self.await_played((chunk + 1) * self.rounds.len()));
        for (from, piece) in (0..builder.layout.nodes()).flat_map(|node| self.pieces(chunk, node)) {
            if !(builder.call.in_place && piece.rank == builder.rank) {
                copy(steps, from, Space::Output.at(piece.in_whole), piece.bytes);
            }
        }
        steps.push(Step::Signal { mark: chunk + 1 });
    }
}
