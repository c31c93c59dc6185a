//! All-to-all and allgather as one [stream](crate::stream) between each pair of nodes (after Kumar et al.,
//! ICPP 2008, and Kinkead et al., arXiv 2601.17606).
//!
//! What a rank has for a node is one run of bytes: its blocks for that node's ranks, end to end, or in an
//! allgather its only block. A slab holds the same part of that run from every rank of the sending node. With
//! ranks `a b` sending to `x y z` in two rounds:
//!
//! ```text
//! slab 0   [a>x  a>y..]  [b>x  b>y..]         x and y unpack
//! slab 1   [..a>y  a>z]  [..b>y  b>z]         y and z unpack
//! ```
//!
//! Every rank packs and unpacks its own data, through rings whose size does not depend on the buffers'. Ranks of
//! one node trade their blocks through a third ring meanwhile, or read them [directly](crate::single_copy).
//!
//! Serves any size and layout. Costs one hop, and each byte crosses the network once.

use std::ops::Range;
use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, copy, cut, stride};
use crate::limits::{LINE_BYTES, PACKED_SLAB_BYTES, RING_BYTES, TRANSPOSE_WINDOW_BYTES};
use crate::machine::side_by_side_ns;
use crate::stream::{self, RING_WINDOWS, STREAM_STRANDS, Schedule, Slab, SlabSource, Stream};
use crate::{
    Algorithm, BufferOffset, Candidate, Collective, Cost, Problem, Rank, Space, Step, Strand, single_copy,
};

const PACK_LOCAL: usize = 0;
const UNPACK_LOCAL: usize = 1;
pub(super) const LOCAL_STRANDS: usize = 2;
const PACK: usize = LOCAL_STRANDS;
const STREAM: usize = 3;
const UNPACK: usize = STREAM + STREAM_STRANDS;

/// What a rank writes for its own node in a round: enough to amortise a node barrier, and still in its cache.
const LOCAL_ROUND_BYTES: usize = 128 << 10;
const LOCAL_DEPTH: usize = 3;

/// What a core can count on having to itself.
const CORE_CACHE_BYTES: usize = 1 << 20;

pub(super) struct Streamed;

impl Algorithm for Streamed {
    fn name(&self) -> &'static str {
        "streamed"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Some(shape) = Shape::new(problem) else { return Vec::new() };
        let variant = |(copies, local_ns)| {
            let build = move |builder: &mut PlanBuilder| {
                let mut strands = Vec::from(shape.local_strands(builder, copies));
                if builder.layout.nodes() > 1 {
                    strands.extend(Remote::new(builder, shape).strands());
                }
                strands
            };
            let name = format!("{}:copies={copies}", self.name());
            Candidate::new(name, shape.cost(problem, local_ns), problem, build)
        };
        shape.local_variants(problem).map(variant).collect()
    }
}

#[derive(Clone, Copy)]
pub(super) struct Shape {
    /// Whether a rank has a different block for each rank.
    addressed: bool,
    rounds: usize,
    /// How many parts of a run lie between those of two rounds.
    stride: usize,
    slab_bytes: usize,
    window_slabs: usize,
    /// How many slabs a node writes to its sockets at once.
    writers: usize,
    /// The fewest ranks of a node that share its slabs.
    carriers: usize,
}

impl Shape {
    pub fn new(Problem { layout, call, machine }: &Problem) -> Option<Self> {
        let addressed = match call.collective {
            Collective::Alltoall => true,
            Collective::Allgather => false,
            _ => return None,
        };
        let locals = layout.most_locals();
        let run_bytes = call.bytes * if addressed { locals } else { 1 };
        let most_bytes = if addressed { machine.short_slab_bytes() } else { machine.slab_bytes() };
        let rounds = run_bytes.div_ceil((most_bytes.min(PACKED_SLAB_BYTES) / locals).max(1));
        let slab_bytes = locals * run_bytes.div_ceil(rounds);
        // Slabs from smaller nodes are smaller, and the window is meant in bytes.
        let mean_slab_bytes = (slab_bytes * layout.size() / (locals * layout.nodes())).max(1);
        let window_bytes =
            machine.window_bytes().min(if addressed { TRANSPOSE_WINDOW_BYTES } else { usize::MAX });
        Some(Self {
            addressed,
            rounds,
            stride: stride(rounds),
            slab_bytes,
            window_slabs: (window_bytes / mean_slab_bytes).max(2),
            writers: machine.writers(),
            carriers: machine.carriers(),
        })
    }

    /// The ways to move the blocks that stay on their node: how many copies each makes, and its time.
    pub fn local_variants(&self, problem: &Problem) -> impl Iterator<Item = (usize, usize)> + use<> {
        let Problem { layout, call, machine } = problem;
        let locals = layout.most_locals();
        let blocks_ns = |blocks: usize| machine.together_ns(locals, machine.copy_ns(blocks * call.bytes));
        let direct = single_copy::time_ns(machine, locals, locals - 1, call.bytes);
        let later_barriers_ns =
            (self.local_rounds(locals, call.bytes) - 1) * machine.node_barrier_ns(locals - 1);
        // Packing has to take each line back from the core that read it last.
        let staged_ns = blocks_ns(locals) + blocks_ns(self.blocks(locals)) * 3 / 2 + later_barriers_ns;
        [(2, staged_ns)].into_iter().chain(direct.map(|others_ns| (1, blocks_ns(1) + others_ns)))
    }

    /// A plan's first strands, which move the blocks that stay on their node.
    pub fn local_strands(self, builder: &mut PlanBuilder, copies: usize) -> [Strand; LOCAL_STRANDS] {
        if copies == 1 { single_copy::strands(builder) } else { Local::new(builder, self).strands() }
    }

    /// How many blocks a rank has for a node of `locals` ranks.
    fn blocks(&self, locals: usize) -> usize {
        if self.addressed { locals } else { 1 }
    }

    /// Which of a rank's blocks is meant for `local`.
    fn block_for(&self, local: usize) -> usize {
        if self.addressed { local } else { 0 }
    }

    /// The rounds in which a node's `locals` ranks trade blocks of `bytes` through shared space.
    fn local_rounds(&self, locals: usize, bytes: usize) -> usize {
        let share_bytes = LOCAL_ROUND_BYTES.min(RING_BYTES / LOCAL_DEPTH / locals);
        bytes.div_ceil((share_bytes / self.blocks(locals)).max(1))
    }

    /// This rank's block for `rank`.
    fn source(&self, builder: &PlanBuilder, rank: Rank) -> BufferOffset {
        builder.input() + self.block_for(rank) * builder.call.bytes
    }

    /// The cost of the whole call, of which the blocks that stay on their node take `local_ns`.
    fn cost(&self, Problem { layout, call, machine }: &Problem, local_ns: usize) -> Cost {
        let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
        let link_bytes = call.bytes * locals * if self.addressed { layout.size() - locals } else { peers };
        let sockets_ns = machine.socket_ns(self.rounds * peers, link_bytes, stream::leaders(locals, peers));
        let copied_bytes =
            call.bytes * (layout.size() - locals + self.blocks(layout.size()) - self.blocks(locals));
        let copies_ns = local_ns + machine.together_ns(locals, machine.copy_ns(copied_bytes));
        let hops = usize::from(peers > 0);
        let start_ns = hops * machine.hop_ns + (2 + 2 * hops) * machine.node_barrier_ns(locals - 1);
        let overlap_ns = side_by_side_ns(machine.shared_link_ns(peers, link_bytes), sockets_ns + copies_ns);
        // Beyond the cache, packing and unpacking compete for memory with the sockets, and no longer hide behind the link.
        let cold_bytes = if self.addressed { copied_bytes.saturating_sub(CORE_CACHE_BYTES) } else { 0 };
        let cold_ns = machine.together_ns(locals, machine.copy_ns(cold_bytes));
        Cost { hops, link_bytes, time_ns: start_ns + overlap_ns + cold_ns }
    }
}

/// The exchange inside a node: in each round, the same part of every block.
struct Local {
    builder: PlanBuilder,
    shape: Shape,
    rounds: usize,
    ring: Ring,
    /// From one rank's share of a slot to the next rank's.
    share_bytes: usize,
}

impl Local {
    fn new(builder: &mut PlanBuilder, shape: Shape) -> Arc<Self> {
        let blocks = shape.blocks(builder.locals);
        let rounds = shape.local_rounds(builder.locals, builder.call.bytes);
        let share_bytes = (blocks * builder.call.bytes.div_ceil(rounds)).next_multiple_of(LINE_BYTES);
        // A slot holds at least a byte of every block, which among thousands of ranks leaves room for fewer slots.
        let depth = Ring::most_slots(builder.locals * blocks).clamp(1, LOCAL_DEPTH);
        let ring = builder.ring(depth.min(rounds), builder.locals * share_bytes);
        Arc::new(Self { builder: builder.clone(), shape, rounds, ring, share_bytes })
    }

    fn strands(self: Arc<Self>) -> [Strand; LOCAL_STRANDS] {
        let (packer, pack_rounds) = (self.clone(), if self.builder.locals > 1 { self.rounds } else { 0 });
        [
            Strand::repeat(pack_rounds, move |round, steps| packer.pack(round, steps)),
            Strand::repeat(self.rounds, move |round, steps| self.unpack(round, steps)),
        ]
    }

    fn pack(&self, round: usize, steps: &mut Vec<Step>) {
        let (builder, part) = (&self.builder, cut(self.builder.call.bytes, self.rounds, round));
        steps
            .extend(self.ring.predecessor(round).map(|earlier| builder.await_all(UNPACK_LOCAL, earlier + 1)));
        let share = self.ring.slot(round) + builder.local * self.share_bytes;
        for (local, rank) in
            builder.layout.ranks_on(builder.node).enumerate().take(self.shape.blocks(builder.locals))
        {
            if !self.shape.addressed || local != builder.local {
                copy(
                    steps,
                    self.shape.source(builder, rank) + part.start,
                    share + local * part.len(),
                    part.len(),
                );
            }
        }
        steps.push(Step::Signal { mark: round + 1 });
    }

    fn unpack(&self, round: usize, steps: &mut Vec<Step>) {
        let (builder, part) = (&self.builder, cut(self.builder.call.bytes, self.rounds, round));
        let output = |rank: Rank| Space::Output.at(rank * builder.call.bytes + part.start);
        if !builder.call.in_place {
            copy(
                steps,
                self.shape.source(builder, builder.rank) + part.start,
                output(builder.rank),
                part.len(),
            );
        }
        if builder.locals == 1 {
            return;
        }
        steps.push(builder.await_all(PACK_LOCAL, round + 1));
        let column = self.ring.slot(round) + self.shape.block_for(builder.local) * part.len();
        for (local, rank) in
            builder.layout.ranks_on(builder.node).enumerate().filter(|&(_, rank)| rank != builder.rank)
        {
            copy(steps, column + local * self.share_bytes, output(rank), part.len());
        }
        steps.push(Step::Signal { mark: round + 1 });
    }
}

/// The exchange between nodes.
struct Remote {
    builder: PlanBuilder,
    shape: Shape,
    stream: Stream,
    outbox: Ring,
    inbox: Ring,
}

impl Remote {
    fn new(builder: &mut PlanBuilder, shape: Shape) -> Arc<Self> {
        let (rounds, window_slabs, sources) = (shape.rounds, shape.window_slabs, builder.layout.nodes() - 1);
        let schedule = Schedule { rounds, window_slabs, sources, first_strand: STREAM };
        let stream = Stream::new(builder, schedule, |_, _| true)
            .among(shape.carriers)
            .sparing_leaders_of_small_calls();
        let depth =
            (RING_WINDOWS * window_slabs).min(Ring::most_slots(shape.slab_bytes)).min(stream.slab_count());
        let (outbox, inbox) = (builder.ring(depth, shape.slab_bytes), builder.ring(depth, shape.slab_bytes));
        Arc::new(Self { builder: builder.clone(), shape, stream, outbox, inbox })
    }

    fn strands(self: Arc<Self>) -> Vec<Strand> {
        let (packer, slab_count) = (self.clone(), self.stream.slab_count());
        let mut strands =
            vec![Strand::repeat(slab_count, move |slab_index, steps| packer.pack(slab_index, steps))];
        strands.extend(self.stream.strands(self.clone()));
        strands.push(Strand::repeat(slab_count, move |slab_index, steps| self.unpack(slab_index, steps)));
        strands
    }

    /// The part of each sender's run that a slab holds. Each round goes on to another block, and each pair of nodes
    /// starts at another. Otherwise the same few ranks would have to unpack slab after slab while the others idle.
    fn part(&self, slab: Slab) -> Range<usize> {
        let PlanBuilder { layout, call, .. } = &self.builder;
        let (rounds, shift) = (self.shape.rounds, slab.slab_index % (layout.nodes() - 1));
        let index = (slab.round + shift) * self.shape.stride % rounds;
        cut(self.shape.blocks(layout.locals(slab.to)) * call.bytes, rounds, index)
    }

    /// Where `part` of a run meets one of its blocks: the offsets into the part and the block, and the length.
    fn overlap(&self, part: &Range<usize>, block: usize) -> Option<(usize, usize, usize)> {
        let block = block * self.builder.call.bytes..(block + 1) * self.builder.call.bytes;
        let (start, end) = (part.start.max(block.start), part.end.min(block.end));
        (start < end).then(|| (start - part.start, start - block.start, end - start))
    }

    fn pack(&self, slab_index: usize, steps: &mut Vec<Step>) {
        let (builder, slab) = (&self.builder, self.stream.outgoing_at(slab_index));
        let earlier =
            self.outbox.predecessor(slab_index).map(|slab_index| self.stream.outgoing_at(slab_index));
        steps.extend(earlier.map(|slab| self.stream.await_sent(slab)));
        let part = self.part(slab);
        let share = self.outbox.slot(slab_index) + builder.local * part.len();
        for block in part.start / builder.call.bytes..part.end.div_ceil(builder.call.bytes) {
            if let Some((in_part, in_block, bytes)) = self.overlap(&part, block) {
                let source = self.shape.source(builder, builder.layout.rank_at(slab.to, block));
                copy(steps, source + in_block, share + in_part, bytes);
            }
        }
        steps.push(Step::Signal { mark: slab_index + 1 });
    }

    fn unpack(&self, slab_index: usize, steps: &mut Vec<Step>) {
        let (builder, slab) = (&self.builder, self.stream.incoming_at(slab_index));
        let part = self.part(slab);
        let overlap = self.overlap(&part, self.shape.block_for(builder.local));
        // The first rank sees every slab land, so that its counter orders successive uses of a receive slot.
        if overlap.is_some() || builder.local == 0 {
            steps.push(self.stream.await_received(slab));
        }
        if let Some((in_part, in_block, bytes)) = overlap {
            for (local, rank) in builder.layout.ranks_on(slab.from).enumerate() {
                let output = Space::Output.at(rank * builder.call.bytes + in_block);
                copy(steps, self.inbox.slot(slab_index) + local * part.len() + in_part, output, bytes);
            }
        }
        steps.push(Step::Signal { mark: slab_index + 1 });
    }
}

impl SlabSource for Remote {
    fn bytes(&self, slab: Slab) -> usize {
        self.builder.layout.locals(slab.from) * self.part(slab).len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        steps.push(self.builder.await_all(PACK, slab.slab_index + 1));
        steps.extend(self.stream.pace_behind(slab, self.shape.writers));
        self.outbox.slot(slab.slab_index)
    }

    fn receive_slot(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        steps.extend(
            self.inbox
                .predecessor(slab.slab_index)
                .map(|earlier| self.builder.await_all(UNPACK, earlier + 1)),
        );
        self.inbox.slot(slab.slab_index)
    }
}
