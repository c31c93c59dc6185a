//! Gather, scatter and allgatherv as a [stream](crate::stream) that takes each node's [run](crate::portions) straight
//! to where it is wanted, or from the root straight to it.
//!
//! A node stages the parts of its own run in one ring, by round, and those of other nodes' runs in another, by slab
//! index. Every rank copies its own block; the root copies all. A gather from nodes `{a b} {c}` to `c`:
//!
//! ```text
//! round 0   a packs [aaa], which is sent        c unpacks it
//! round 1   a and b pack [aab], which is sent   c unpacks it
//! ```
//!
//! A barrier runs alongside, since some nodes would otherwise hear from nobody.
//!
//! Serves any size and layout. Costs one hop, and each byte crosses the network once for each node that wants it.

use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, await_one, copy};
use crate::hierarchical::Hierarchical;
use crate::limits::PACKED_SLAB_BYTES;
use crate::portions::{Piece, Portions};
use crate::stream::{self, RING_WINDOWS, STREAM_STRANDS, Schedule, Slab, SlabSource, Stream};
use crate::{
    Algorithm, BufferOffset, Candidate, Collective, Cost, Machine, Node, Problem, Rank, Space, Step, Strand,
    single_copy,
};

const PACK_OWN: usize = 0;
const UNPACK_OWN: usize = 1;
/// The strand that unpacks the other nodes' parts, or in a scatter packs them.
const OTHERS: usize = 2;
const STREAM: usize = 3;
const BARRIER: usize = STREAM + STREAM_STRANDS;

pub(super) struct Straight;

impl Algorithm for Straight {
    fn name(&self) -> &'static str {
        "straight"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { call, machine, .. } = problem;
        if !matches!(
            call.collective,
            Collective::Gather { .. } | Collective::Scatter { .. } | Collective::Allgatherv
        ) {
            return Vec::new();
        }
        let portions = Portions::new(problem, machine.slab_bytes().min(PACKED_SLAB_BYTES), 1);
        let (cost, barrier, machine) = (cost(problem, &portions), Hierarchical::barrier(problem), *machine);
        let build = move |builder: &mut PlanBuilder| {
            let staging = Staging::new(builder, portions.clone(), &machine);
            let mut strands = match builder.call.collective {
                Collective::Scatter { root } => Dealer { staging, root }.strands(),
                _ => Collector(staging).strands(),
            };
            strands.push(barrier(builder, BARRIER));
            strands
        };
        let staged = Candidate::new(format!("{}:copies=2", self.name()), cost, problem, build);
        [staged].into_iter().chain(single_copy::from_root(self, problem)).collect()
    }
}

fn cost(Problem { layout, call, machine }: &Problem, portions: &Portions) -> Cost {
    let (locals, peers, whole_bytes) =
        (layout.most_locals(), layout.nodes() - 1, call.whole_bytes(layout.size()));
    let (link_bytes, messages, copiers) = match call.collective.root() {
        Some(root) => {
            let link_bytes = whole_bytes - portions.runs.run(layout.node_of(root)).len();
            (link_bytes, portions.parts() * peers / layout.nodes(), 1)
        }
        None => {
            let on_link = |run_bytes: usize| (run_bytes * peers).max(whole_bytes - run_bytes);
            (portions.runs.sizes().map(on_link).max().unwrap_or(0), portions.rounds * peers, locals)
        }
    };
    let (hops, barrier_messages) = (peers.min(1), peers.min(stream::leaders(locals, peers)));
    let sockets_ns =
        machine.socket_ns(messages + barrier_messages, link_bytes, stream::leaders(locals, peers));
    let copies_ns = machine.together_ns(copiers, machine.copy_ns(whole_bytes + portions.part_bytes));
    let start_ns = hops * machine.hop_ns + (3 + 2 * hops) * machine.node_barrier_ns(locals - 1);
    let time_ns = start_ns + machine.link_ns(link_bytes).max(sockets_ns + copies_ns);
    Cost { hops, link_bytes, peers: if call.collective.root().is_some() { hops } else { peers }, time_ns }
}

/// Appends the steps of one round of a strand.
type Write<T> = fn(&T, usize, &mut Vec<Step>);

/// The rings and the stream, which gathers and scatters both use.
struct Staging {
    builder: PlanBuilder,
    portions: Portions,
    stream: Stream,
    own: Ring,
    others: Ring,
    /// How many slabs a node writes to its sockets at once.
    writers: usize,
}

impl Staging {
    fn new(builder: &mut PlanBuilder, portions: Portions, machine: &Machine) -> Self {
        let collective = builder.call.collective;
        let home = collective.root().map(|root| builder.layout.node_of(root));
        let is_scatter = matches!(collective, Collective::Scatter { .. });
        let window_slabs = (machine.window_bytes() / portions.part_bytes).max(2);
        let sources = if is_scatter { 1 } else { builder.layout.nodes() - 1 };
        let schedule = Schedule { rounds: portions.rounds, window_slabs, sources, first_strand: STREAM };
        let stream = Stream::new(builder, schedule, |from, to| {
            home.is_none_or(|home| home == if is_scatter { from } else { to })
        });
        let own = builder.ring(portions.depth, portions.part_bytes);
        let depth = (RING_WINDOWS * window_slabs).min(Ring::most_slots(portions.part_bytes));
        let others = builder.ring(depth.min(stream.slab_count()), portions.part_bytes);
        Self { builder: builder.clone(), portions, stream, own, others, writers: machine.writers() }
    }

    /// Whether this rank has all the blocks in its buffer.
    fn holds_whole(&self) -> bool {
        self.builder.call.collective.root().is_none_or(|root| root == self.builder.rank)
    }

    fn own_pieces(&self, round: usize) -> impl Iterator<Item = Piece> {
        self.portions.pieces(round, self.builder.node)
    }

    fn await_vacant(&self, round: usize, steps: &mut Vec<Step>) {
        steps.extend(
            self.own.predecessor(round).map(|earlier| self.builder.await_all(UNPACK_OWN, earlier + 1)),
        );
    }

    fn part_bytes(&self, slab: Slab, node: Node) -> usize {
        self.portions.part(slab.round, node).len()
    }

    /// Lets earlier slabs go first, on a node that sends at every slab index.
    fn pace(&self, slab: Slab, steps: &mut Vec<Step>) {
        steps.extend(self.stream.pace_behind(slab, self.writers));
    }

    /// The strands up to the barrier, given the steps of each of the first three without their signals.
    fn strands<T: SlabSource>(&self, this: &Arc<T>, writers: [Write<T>; 3]) -> Vec<Strand> {
        let slab_count = if self.holds_whole() { self.stream.slab_count() } else { 0 };
        let strand = |(rounds, write): (usize, Write<T>)| {
            let this = this.clone();
            Strand::repeat(rounds, move |round, steps| {
                write(&this, round, steps);
                steps.push(Step::Signal { mark: round + 1 });
            })
        };
        let copying =
            [self.portions.rounds, self.portions.rounds, slab_count].into_iter().zip(writers).map(strand);
        copying.chain(self.stream.strands(this.clone())).collect()
    }
}

/// A gather or an allgatherv.
struct Collector(Staging);

impl Collector {
    fn strands(self) -> Vec<Strand> {
        let this = Arc::new(self);
        this.0.strands(&this, [Self::pack_own, Self::unpack_own, Self::unpack_others])
    }

    fn pack_own(&self, round: usize, steps: &mut Vec<Step>) {
        let Staging { builder, portions, own, .. } = &self.0;
        let Some(piece) = portions.piece_of(round, builder.rank) else { return };
        let from = builder.input() + piece.in_block;
        if builder.call.collective.root() != Some(builder.rank) {
            self.0.await_vacant(round, steps);
            copy(steps, from, own.slot(round) + piece.in_part, piece.bytes);
        }
    }

    fn await_packed(&self, round: usize, steps: &mut Vec<Step>) {
        let mut locals = self.0.own_pieces(round).map(|piece| piece.local);
        if let Some(first) = locals.next() {
            let locals = first..locals.last().unwrap_or(first) + 1;
            steps.push(Step::Await { locals, strand: PACK_OWN, mark: round + 1 });
        }
    }

    /// Unpacks the node's own part. This strand's counter also shows that the node is done with the slot, for which the
    /// first rank answers.
    fn unpack_own(&self, round: usize, steps: &mut Vec<Step>) {
        let Staging { builder, stream, own, .. } = &self.0;
        if self.0.holds_whole() {
            self.await_packed(round, steps);
            for Piece { rank, in_block, in_part, in_whole, bytes, .. } in self.0.own_pieces(round) {
                if rank != builder.rank {
                    copy(steps, own.slot(round) + in_part, Space::Output.at(in_whole), bytes);
                } else if !builder.call.in_place {
                    copy(steps, builder.input() + in_block, Space::Output.at(in_whole), bytes);
                }
            }
        }
        if builder.local == 0 {
            steps.extend(stream.outgoing(round).map(|slab| stream.await_sent(slab)));
        }
    }

    fn unpack_others(&self, slab_index: usize, steps: &mut Vec<Step>) {
        let Staging { portions, stream, others, .. } = &self.0;
        let slab = stream.incoming_at(slab_index);
        steps.push(stream.await_received(slab));
        for piece in portions.pieces(slab.round, slab.from) {
            copy(
                steps,
                others.slot(slab_index) + piece.in_part,
                Space::Output.at(piece.in_whole),
                piece.bytes,
            );
        }
    }
}

impl SlabSource for Collector {
    fn bytes(&self, slab: Slab) -> usize {
        self.0.part_bytes(slab, slab.from)
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        self.await_packed(slab.round, steps);
        if self.0.builder.call.collective.root().is_none() {
            self.0.pace(slab, steps);
        }
        self.0.own.slot(slab.round)
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        let Staging { builder, others, .. } = &self.0;
        steps.extend(others.predecessor(slab.slab_index).map(
            |earlier| match builder.call.collective.root() {
                Some(root) => await_one(builder.layout.local_of(root), OTHERS, earlier + 1),
                None => builder.await_all(OTHERS, earlier + 1),
            },
        ));
        others.slot(slab.slab_index)
    }
}

/// A scatter.
struct Dealer {
    staging: Staging,
    root: Rank,
}

impl Dealer {
    fn strands(self) -> Vec<Strand> {
        let this = Arc::new(self);
        this.staging.strands(&this, [Self::pack_own, Self::unpack_own, Self::pack_others])
    }

    fn await_root(&self, strand: usize, mark: usize) -> Step {
        await_one(self.staging.builder.layout.local_of(self.root), strand, mark)
    }

    fn pack_own(&self, round: usize, steps: &mut Vec<Step>) {
        let Staging { builder, own, .. } = &self.staging;
        if builder.rank == self.root {
            self.staging.await_vacant(round, steps);
            for piece in self.staging.own_pieces(round).filter(|piece| piece.rank != self.root) {
                copy(steps, builder.input() + piece.in_whole, own.slot(round) + piece.in_part, piece.bytes);
            }
        }
    }

    fn unpack_own(&self, round: usize, steps: &mut Vec<Step>) {
        let Staging { builder, portions, stream, own, .. } = &self.staging;
        let Some(piece) = portions.piece_of(round, builder.rank).filter(|_| builder.wants_result()) else {
            return;
        };
        let to = Space::Output.at(piece.in_block);
        if builder.rank == self.root {
            return copy(steps, builder.input() + piece.in_whole, to, piece.bytes);
        }
        let received = stream.incoming(round).next().map(|slab| stream.await_received(slab));
        steps.push(received.unwrap_or_else(|| self.await_root(PACK_OWN, round + 1)));
        copy(steps, own.slot(round) + piece.in_part, to, piece.bytes);
    }

    fn pack_others(&self, slab_index: usize, steps: &mut Vec<Step>) {
        let Staging { builder, portions, stream, others, .. } = &self.staging;
        let slab = stream.outgoing_at(slab_index);
        steps.extend(
            others.predecessor(slab_index).map(|earlier| stream.await_sent(stream.outgoing_at(earlier))),
        );
        for piece in portions.pieces(slab.round, slab.to) {
            copy(
                steps,
                builder.input() + piece.in_whole,
                others.slot(slab_index) + piece.in_part,
                piece.bytes,
            );
        }
    }
}

impl SlabSource for Dealer {
    fn bytes(&self, slab: Slab) -> usize {
        self.staging.part_bytes(slab, slab.to)
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        steps.push(self.await_root(OTHERS, slab.slab_index + 1));
        self.staging.pace(slab, steps);
        self.staging.others.slot(slab.slab_index)
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        self.staging.await_vacant(slab.round, steps);
        self.staging.own.slot(slab.round)
    }
}
