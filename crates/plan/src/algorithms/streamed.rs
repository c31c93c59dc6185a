//! All-to-all and allgather as one [stream](crate::stream) between each pair of nodes (after Kumar et al.,
//! ICPP 2008, and Kinkead et al., arXiv 2601.17606).
//!
//! What a rank has for a node is one *run* of bytes: its blocks for that node's ranks, end to end, or in an allgather its
//! only block. A slab holds the whole runs of a few senders, or a part of one long run. With ranks `a b c d` sending to `x y`:
//!
//! ```text
//! slab 0   [a>x a>y] [b>x b>y]         a and b pack, and x and y unpack
//! slab 1   [c>x c>y] [d>x d>y]         c and d pack, and x and y unpack
//! ```
//!
//! Where a slab has one sender and the link is fast, nothing is packed: the sender carries the slab itself, straight from its
//! buffer. Each rank then needs a connection to every node, so the largest jobs pack all the same.
//!
//! A slab is received straight into its slot, in a ring whose size does not depend on the buffers'. Ranks of one node trade
//! their blocks through another ring meanwhile, or read them [directly](crate::single_copy).
//!
//! Among many large nodes on a fast link, a step beside an all-to-all waits for the longest of hundreds of queues. There the stream
//! goes in [bands](crate::bands), so that slabs can be each other's credit, and its slabs are short and packed.
//!
//! Where dozens of ranks queue for each core, a wake-up costs as much as copying 200 KB. There slabs are long and a few ranks carry
//! them, and the others wake only to pack or unpack a quarter of a ring. See journal/credit-in-turns.md.
//!
//! Serves any size and layout. Costs one hop, and each byte crosses the network once.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use crate::builder::{PlanBuilder, Ring, await_one, copy, cut, cut_bytes};
use crate::limits::{
    DIRECT_PEERS, LINE_BYTES, PACKED_SLAB_BYTES, RING_BYTES, TRANSPOSE_WINDOW_BYTES, ZERO_COPY_BYTES,
};
use crate::machine::side_by_side_ns;
use crate::stream::{
    self, QUEUED_WINDOW_SLABS, RING_WINDOWS, STREAM_STRANDS, Schedule, Slab, SlabSource, Stream,
};
use crate::{
    Algorithm, BufferOffset, Call, Candidate, Collective, Cost, Machine, Problem, Rank, Space, Step, Strand,
    single_copy, zero_copy,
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

/// A shorter run is not worth a message of its own.
const LEAST_UNPACKED_BYTES: usize = 16 << 10;

/// The largest slab that its sender carries. The engine cuts it into frames while small calls may be waiting.
const UNPACKED_SLAB_BYTES: usize = 488 << 10;

/// A rank unpacks several slabs at a time, until it has about this much to copy.
const UNPACK_BATCH_BYTES: usize = 24 << 10;

/// Where ranks queue for their cores, each packs and unpacks a ring in so many batches.
const RING_BATCHES: usize = 4;

/// What a core can count on having to itself.
const CORE_CACHE_BYTES: usize = 1 << 20;

/// Fewer nodes have only one band.
const LEAST_BANDED_NODES: usize = 5;

/// Bands are chosen from so many nodes on, if they have so many ranks. Nodes of 192 lose by them, and other sizes have not been
/// tried. See journal/bands.md.
const SUITED_NODES: usize = 64;
const SUITED_LOCALS: RangeInclusive<usize> = 32..=64;

const MERIT_OF_BANDS: &str =
    "on many nodes of this size the link is the limit either way, and bands hold up small calls less";

/// The largest slab of a band. A leader writes it within one hop's wait, and a step's slabs divide evenly among the leaders.
const BANDED_SLAB_BYTES: usize = 48 << 10;

/// The narrowest window of a band. No grant has to come back within it.
const BANDED_WINDOW_BYTES: usize = 3 << 20;

pub(super) struct Streamed;

impl Algorithm for Streamed {
    fn name(&self) -> &'static str {
        "streamed"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Some(plain) = Shape::new(problem) else { return Vec::new() };
        let has_bands = plain.addressed && problem.layout.nodes() >= LEAST_BANDED_NODES;
        let shapes = [plain].into_iter().chain(has_bands.then(|| Shape::with_bands(problem, true)).flatten());
        let variants = |shape: Shape| {
            shape.local_variants(problem).map(move |(copies, local_ns)| {
                let mut cost = plain.cost(problem, local_ns);
                if shape.is_banded {
                    // Where bands suit, the link is the limit with or without them. They win by what they spare the steps.
                    cost.time_ns = if suits_bands(problem) { cost.time_ns - 1 } else { 2 * cost.time_ns };
                }
                let name = format!(
                    "{}:copies={copies}{}",
                    self.name(),
                    if shape.is_banded { ",banded=1" } else { "" }
                );
                let merit = (shape.is_banded && suits_bands(problem)).then_some(MERIT_OF_BANDS);
                Candidate::new(name, cost, problem, shape.build(problem, copies)).with_merit(merit)
            })
        };
        shapes.flat_map(variants).collect()
    }
}

fn suits_bands(Problem { layout, call, machine }: &Problem) -> bool {
    let run_bytes = call.bytes * layout.most_locals();
    machine.has_fast_link()
        && machine.crowding == 1
        && layout.nodes() >= SUITED_NODES
        && SUITED_LOCALS.contains(&layout.most_locals())
        // With fewer ranks to write and as many to read, the cores are the limit, and packing would cost time.
        && layout.most_locals() >= 2 * machine.writers()
        && run_bytes >= LEAST_UNPACKED_BYTES
        // Longer blocks may be sent with no copy at all.
        && call.bytes < ZERO_COPY_BYTES
}

/// Runs are cut between doubles, if they can hold such. A slab that began in the middle of one could not be compressed.
fn word_bytes(call: &Call) -> usize {
    if call.bytes.is_multiple_of(size_of::<f64>()) { size_of::<f64>() } else { 1 }
}

#[derive(Clone, Copy)]
pub(super) struct Shape {
    /// Whether a rank has a different block for each rank.
    addressed: bool,
    rounds: usize,
    /// Whether slabs are packed. If not, each is carried by its only sender.
    is_packed: bool,
    is_banded: bool,
    /// Whether ranks queue for their cores, so that each wake-up is dear and each wait long.
    is_queueing: bool,
    slab_bytes: usize,
    window_slabs: usize,
    /// The deepest that the outgoing and the incoming ring may be.
    most_slots: [usize; 2],
    /// How many slabs a node writes to its sockets at once.
    writers: usize,
    /// The fewest ranks of a node that share its slabs.
    carriers: usize,
}

impl Shape {
    pub fn new(problem: &Problem) -> Option<Self> {
        Self::with_bands(problem, false)
    }

    fn with_bands(Problem { layout, call, machine }: &Problem, is_banded: bool) -> Option<Self> {
        let addressed = match call.collective {
            Collective::Alltoall => true,
            Collective::Allgather => false,
            _ => return None,
        };
        let locals = layout.most_locals();
        let run_bytes = call.bytes * if addressed { locals } else { 1 };
        let is_queueing = addressed && machine.has_core_queues();
        let most_bytes = match (is_queueing, addressed) {
            (true, _) => Machine::queued_slab_bytes(locals),
            (false, true) => PACKED_SLAB_BYTES.min(machine.short_slab_bytes()),
            (false, false) => PACKED_SLAB_BYTES.min(machine.slab_bytes()),
        };
        let is_one_piece = !addressed || layout.is_block();
        let is_packed = is_banded
            || locals > 1
                && !(is_one_piece
                    && run_bytes >= if is_queueing { most_bytes } else { LEAST_UNPACKED_BYTES }
                    && machine.has_fast_link()
                    && layout.nodes() <= DIRECT_PEERS);
        let most_bytes = if is_queueing {
            most_bytes
        } else if is_banded {
            most_bytes.min(BANDED_SLAB_BYTES)
        } else if is_packed || !addressed || !machine.has_fast_link() {
            most_bytes
        } else {
            machine.slab_bytes().min(UNPACKED_SLAB_BYTES)
        };
        let most_senders = if is_packed { (most_bytes / run_bytes).max(1) } else { 1 };
        let (groups, parts) = (locals.div_ceil(most_senders), run_bytes.div_ceil(most_bytes));
        let (rounds, slab_bytes) = (
            groups * parts,
            locals.div_ceil(groups) * cut_bytes(run_bytes, word_bytes(call), parts, 0).len(),
        );
        // Slabs from smaller nodes are smaller, and the window is meant in bytes.
        let mean_slab_bytes = (slab_bytes * layout.size() / (locals * layout.nodes())).max(1);
        let window_bytes = match (is_banded, addressed) {
            _ if is_queueing => QUEUED_WINDOW_SLABS * most_bytes,
            (true, _) => machine.window_bytes().min(BANDED_WINDOW_BYTES),
            (false, true) => machine.window_bytes().min(TRANSPOSE_WINDOW_BYTES),
            (false, false) => machine.window_bytes(),
        };
        Some(Self {
            addressed,
            rounds,
            is_packed,
            is_banded,
            is_queueing,
            slab_bytes,
            window_slabs: (window_bytes / mean_slab_bytes).max(2),
            most_slots: machine.outgoing_and_incoming_slots(locals, slab_bytes, is_banded),
            writers: machine.writers(),
            carriers: if is_queueing {
                machine.queued_leaders(locals, layout.nodes() - 1)
            } else {
                machine.carriers()
            },
        })
    }

    fn build(self, problem: &Problem, copies: usize) -> impl Fn(&mut PlanBuilder) -> Vec<Strand> + use<> {
        let closing_barrier = (!self.is_packed).then(|| zero_copy::closing_barrier(problem)).flatten();
        move |builder| {
            let mut strands = Vec::from(self.local_strands(builder, copies));
            if builder.layout.nodes() > 1 {
                let remote = Remote::new(builder, self);
                let await_unpacked = await_one(builder.local, UNPACK, remote.stream.slab_count());
                strands.extend(remote.strands());
                if let Some(closing_barrier) = &closing_barrier {
                    strands[STREAM].sends_zero_copy = true;
                    strands.push(closing_barrier(builder, strands.len(), vec![await_unpacked]));
                }
            }
            strands
        }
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
    pub fn cost(&self, Problem { layout, call, machine }: &Problem, local_ns: usize) -> Cost {
        let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
        let link_bytes = call.bytes * locals * if self.addressed { layout.size() - locals } else { peers };
        let (carriers, packed_blocks) = match self.is_packed {
            true => (stream::leaders(locals, peers), self.blocks(layout.size()) - self.blocks(locals)),
            false => (locals, 0),
        };
        let sockets_ns = machine.socket_ns(self.rounds * peers, link_bytes, carriers);
        let copied_bytes = call.bytes * (layout.size() - locals + packed_blocks);
        let copies_ns = local_ns + machine.together_ns(locals, machine.copy_ns(copied_bytes));
        let hops = usize::from(peers > 0);
        let start_ns = hops * machine.hop_ns + (2 + 2 * hops) * machine.node_barrier_ns(locals - 1);
        let overlap_ns = side_by_side_ns(machine.shared_link_ns(peers, link_bytes), sockets_ns + copies_ns);
        // Beyond the cache, packing and unpacking compete for memory with the sockets, and no longer hide behind the link.
        let cold_bytes = if self.addressed { copied_bytes.saturating_sub(CORE_CACHE_BYTES) } else { 0 };
        let cold_ns = machine.together_ns(locals, machine.copy_ns(cold_bytes));
        Cost { hops, link_bytes, peers, time_ns: start_ns + overlap_ns + cold_ns }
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

/// What a slab holds: the same part of the run of each of these ranks of the sending node.
struct Contents {
    senders: Range<usize>,
    part: Range<usize>,
}

/// The exchange between nodes.
struct Remote {
    builder: PlanBuilder,
    shape: Shape,
    stream: Stream,
    /// Only if slabs are packed.
    outbox: Option<Ring>,
    inbox: Ring,
    /// How many slabs are packed, and unpacked, at a time.
    packed_slabs: usize,
    batch_slabs: usize,
}

impl Remote {
    fn new(builder: &mut PlanBuilder, shape: Shape) -> Arc<Self> {
        let (rounds, window_slabs, sources) = (shape.rounds, shape.window_slabs, builder.layout.nodes() - 1);
        let schedule = Schedule { rounds, window_slabs, sources, first_strand: STREAM };
        let stream = Stream::new(builder, schedule, |_, _| true).posting_ahead();
        let wanted_slots = if shape.is_queueing { usize::MAX } else { RING_WINDOWS * window_slabs };
        let [outbox_depth, depth] =
            shape.most_slots.map(|slots| wanted_slots.min(slots).min(stream.slab_count()));
        let stream = if shape.is_banded { stream.in_bands(shape.carriers) } else { stream };
        let stream = if shape.is_queueing { stream.queueing(depth, shape.carriers) } else { stream };
        let stream = stream.credited_by_data(depth);
        let stream = match shape.is_packed {
            true if shape.is_banded => stream.holding_slots(outbox_depth),
            true => stream.among(shape.carriers).sparing_leaders_of_small_calls().holding_slots(outbox_depth),
            false => stream.carried_by_all(),
        };
        let outbox = shape.is_packed.then(|| builder.ring(outbox_depth, shape.slab_bytes));
        let inbox = builder.ring(depth, shape.slab_bytes);
        let share_bytes = shape.slab_bytes.div_ceil(shape.blocks(builder.layout.most_locals()));
        let [packed_slabs, batch_slabs] = match shape.is_queueing {
            true => [outbox_depth / RING_BATCHES, depth / RING_BATCHES],
            false => [1, (UNPACK_BATCH_BYTES / share_bytes).min(depth / RING_WINDOWS)],
        }
        .map(|slabs| slabs.max(1));
        Arc::new(Self { builder: builder.clone(), shape, stream, outbox, inbox, packed_slabs, batch_slabs })
    }

    fn strands(self: Arc<Self>) -> Vec<Strand> {
        let (packer, slab_count) = (self.clone(), self.stream.slab_count());
        let mut strands = vec![match self.outbox {
            Some(outbox) => Strand::repeat(slab_count.div_ceil(self.packed_slabs), move |batch, steps| {
                packer.pack(outbox, batch, steps)
            }),
            None => Strand::once(Vec::new()),
        }];
        strands.extend(self.stream.strands(self.clone()));
        strands.push(Strand::repeat(slab_count.div_ceil(self.batch_slabs), move |batch, steps| {
            self.unpack(batch, steps)
        }));
        strands
    }

    /// A node's senders take the turns in groups, or one by one. Those of a smaller node have more turns each, and so cut
    /// their runs finer.
    fn contents(&self, slab: Slab) -> Contents {
        let PlanBuilder { layout, call, .. } = &self.builder;
        let (locals, rounds, turn) = (layout.locals(slab.from), self.shape.rounds, self.stream.turn(slab));
        let groups = locals.min(rounds);
        let (group, run_bytes) = (turn % groups, self.shape.blocks(layout.locals(slab.to)) * call.bytes);
        // Each sender starts at another part. Otherwise one rank would unpack slab after slab while the others idle.
        let parts = (rounds - group).div_ceil(groups);
        let part = (turn / groups + group * parts / groups) % parts;
        Contents {
            senders: cut(locals, groups, group),
            part: cut_bytes(run_bytes, word_bytes(call), parts, part),
        }
    }

    /// Where `part` of a run meets one of its blocks: the offsets into the part and the block, and the length.
    fn overlap(&self, part: &Range<usize>, block: usize) -> Option<(usize, usize, usize)> {
        let block = block * self.builder.call.bytes..(block + 1) * self.builder.call.bytes;
        let (start, end) = (part.start.max(block.start), part.end.min(block.end));
        (start < end).then(|| (start - part.start, start - block.start, end - start))
    }

    fn pack(&self, outbox: Ring, batch: usize, steps: &mut Vec<Step>) {
        let end = ((batch + 1) * self.packed_slabs).min(self.stream.slab_count());
        let mut has_packed = false;
        for slab_index in batch * self.packed_slabs..end {
            has_packed |= self.pack_slab(outbox, slab_index, steps);
        }
        steps.extend(has_packed.then_some(Step::Signal { mark: end }));
    }

    /// Returns whether this rank is one of the slab's senders.
    fn pack_slab(&self, outbox: Ring, slab_index: usize, steps: &mut Vec<Step>) -> bool {
        let (builder, slab) = (&self.builder, self.stream.outgoing_at(slab_index));
        let Contents { senders, part } = self.contents(slab);
        if !senders.contains(&builder.local) {
            return false;
        }
        let earlier = outbox.predecessor(slab_index).map(|slab_index| self.stream.outgoing_at(slab_index));
        // The last slab's wait leads, so that a sleeper wakes once.
        steps.splice(..0, earlier.map(|slab| self.stream.await_sent(slab)));
        let share = outbox.slot(slab_index) + (builder.local - senders.start) * part.len();
        for block in part.start / builder.call.bytes..part.end.div_ceil(builder.call.bytes) {
            if let Some((in_part, in_block, bytes)) = self.overlap(&part, block) {
                let source = self.shape.source(builder, builder.layout.rank_at(slab.to, block));
                copy(steps, source + in_block, share + in_part, bytes);
            }
        }
        true
    }

    fn unpack(&self, batch: usize, steps: &mut Vec<Step>) {
        let (builder, end) = (&self.builder, ((batch + 1) * self.batch_slabs).min(self.stream.slab_count()));
        // Slabs land out of order, and each might wake every rank. So where that is dear, one waits for all.
        let first = if self.shape.is_queueing { builder.locals - 1 - batch % builder.locals } else { 0 };
        let follows = self.shape.is_queueing && builder.local != first;
        for slab in (batch * self.batch_slabs..end).map(|slab_index| self.stream.incoming_at(slab_index)) {
            let Contents { senders, part } = self.contents(slab);
            let overlap = self.overlap(&part, self.shape.block_for(builder.local));
            // The first rank sees every slab land, so that its counter orders successive uses of a receive slot.
            if overlap.is_some() && !follows || builder.local == first {
                // The waits come first, so that the copies share a fence. The last slab's leads, so that a sleeper wakes once.
                steps.insert(0, self.stream.await_received(slab));
            }
            let Some((in_part, in_block, bytes)) = overlap else { continue };
            let rows = (self.inbox.slot(slab.slab_index) + in_part).every(part.len());
            for (row, local) in senders.enumerate() {
                let block = builder.layout.rank_at(slab.from, local) * builder.call.bytes;
                copy_in_slices(steps, rows.row(row), Space::Output.at(block + in_block), bytes);
            }
        }
        if follows && !steps.is_empty() {
            steps.insert(0, await_one(first, UNPACK, end));
        }
        steps.push(Step::Signal { mark: end });
    }
}

/// Like [`copy`], but a long one takes several steps, between which small calls get their turn.
fn copy_in_slices(steps: &mut Vec<Step>, from: BufferOffset, to: BufferOffset, bytes: usize) {
    let slices = bytes.div_ceil(PACKED_SLAB_BYTES);
    if slices == 1 {
        return copy(steps, from, to, bytes);
    }
    for slice in (0..slices).map(|index| cut(bytes, slices, index)) {
        let [from, to] = [from, to].map(|first| (first + slice.start).every(0));
        steps.push(Step::Copy { from, to, count: 1, bytes: slice.len() });
    }
}

impl SlabSource for Remote {
    fn bytes(&self, slab: Slab) -> usize {
        let Contents { senders, part } = self.contents(slab);
        senders.len() * part.len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> BufferOffset {
        let Contents { senders, part } = self.contents(slab);
        steps.extend(self.outbox.map(|_| Step::Await {
            locals: senders,
            strand: PACK,
            mark: slab.slab_index + 1,
        }));
        steps.extend(self.stream.pace_behind(slab, self.shape.writers));
        match self.outbox {
            Some(outbox) => outbox.slot(slab.slab_index),
            None => self.shape.source(&self.builder, self.builder.layout.rank_at(slab.to, 0)) + part.start,
        }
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
