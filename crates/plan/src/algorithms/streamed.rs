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
//! one node trade their blocks through a third ring meanwhile, or read them [directly](crate::direct).
//!
//! Serves any size and layout. Costs one hop, and each byte crosses the network once.

use std::ops::Range;
use std::sync::Arc;

use crate::limits::{LINE_BYTES, PACKED_SLAB_BYTES, RING_BYTES, TRANSPOSE_WINDOW_BYTES};
use crate::site::{Ring, Site, copy, cut, stride};
use crate::stream::{self, Freight, RING_WINDOWS, STREAM_STRANDS, Schedule, Slab, Stream};
use crate::{Algorithm, Candidate, Collective, Cost, Place, Problem, Rank, Space, Step, Strand, direct};

const PACK_LOCAL: usize = 0;
const UNPACK_LOCAL: usize = 1;
pub(super) const LOCAL_STRANDS: usize = 2;
const PACK: usize = LOCAL_STRANDS;
const STREAM: usize = 3;
const UNPACK: usize = STREAM + STREAM_STRANDS;

/// What a rank writes for its own node in a round: enough to amortise a meeting, and still in its cache.
const LOCAL_ROUND_BYTES: usize = 128 << 10;
const LOCAL_DEPTH: usize = 3;

/// What a core can count on having to itself.
const CORE_CACHE_BYTES: usize = 1 << 20;

/// What the blocks that stay on their node add even if the link is slower: a rank that copies one keeps the link waiting.
pub(super) fn unhidden_ns(local_ns: usize) -> usize {
    local_ns / 32
}

pub(super) struct Streamed;

impl Algorithm for Streamed {
    fn name(&self) -> &'static str {
        "streamed"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Some(shape) = Shape::new(problem) else { return Vec::new() };
        let variant = |(copies, local_ns)| {
            let build = move |site: &mut Site| {
                let mut strands = Vec::from(shape.local_strands(site, copies));
                if site.layout.nodes() > 1 {
                    strands.extend(Remote::new(site, shape).strands());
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
    /// How many of its ranks share them, at least.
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
        let window_bytes =
            machine.window_bytes().min(if addressed { TRANSPOSE_WINDOW_BYTES } else { usize::MAX });
        let rounds = run_bytes.div_ceil((machine.slab_bytes().min(PACKED_SLAB_BYTES) / locals).max(1));
        let slab_bytes = locals * run_bytes.div_ceil(rounds);
        // Slabs from smaller nodes are smaller, and the window is meant in bytes.
        let mean_slab_bytes = (slab_bytes * layout.size() / (locals * layout.nodes())).max(1);
        // A grant, the write and the read may each wait for a shift, and ranks write for only half of the time.
        let (window_bytes, writers) = if machine.needs_long_shifts() {
            ((machine.round_trips_bytes() * 4 / 3).min(RING_BYTES), 2 * machine.writers())
        } else {
            (window_bytes, machine.writers())
        };
        Some(Self {
            addressed,
            rounds,
            stride: stride(rounds),
            slab_bytes,
            window_slabs: (window_bytes / mean_slab_bytes).max(2),
            writers,
            carriers: machine.carriers(),
        })
    }

    /// The ways to move the blocks that stay on their node: how many copies each makes, and its time.
    pub fn local_variants(&self, problem: &Problem) -> impl Iterator<Item = (usize, usize)> + use<> {
        let Problem { layout, call, machine } = problem;
        let locals = layout.most_locals();
        let is_cold = self.addressed && locals * call.bytes > CORE_CACHE_BYTES;
        let machine = &if is_cold { machine.beyond_cache() } else { *machine };
        let blocks_ns = |blocks: usize| machine.together_ns(locals, machine.copy_ns(blocks * call.bytes));
        let direct = direct::time_ns(machine, locals, locals - 1, call.bytes);
        let later_meetings_ns = (self.local_rounds(locals, call.bytes) - 1) * machine.meeting_ns(locals - 1);
        // Packing has to take each line back from the core that read it last.
        let staged_ns = blocks_ns(locals) + blocks_ns(self.blocks(locals)) * 3 / 2 + later_meetings_ns;
        [(2, staged_ns)].into_iter().chain(direct.map(|others_ns| (1, blocks_ns(1) + others_ns)))
    }

    /// A plan's first strands, which move those blocks.
    pub fn local_strands(self, site: &mut Site, copies: usize) -> [Strand; LOCAL_STRANDS] {
        if copies == 1 { direct::strands(site) } else { Local::new(site, self).strands() }
    }

    /// How many blocks a rank has for a node of `locals` ranks.
    fn blocks(&self, locals: usize) -> usize {
        if self.addressed { locals } else { 1 }
    }

    /// Which of those is meant for `local`.
    fn block_for(&self, local: usize) -> usize {
        if self.addressed { local } else { 0 }
    }

    /// The rounds in which a node's `locals` ranks trade blocks of `bytes` through shared space.
    fn local_rounds(&self, locals: usize, bytes: usize) -> usize {
        let share_bytes = LOCAL_ROUND_BYTES.min(RING_BYTES / LOCAL_DEPTH / locals);
        bytes.div_ceil((share_bytes / self.blocks(locals)).max(1))
    }

    /// This rank's block for `rank`.
    fn source(&self, site: &Site, rank: Rank) -> Place {
        site.input() + self.block_for(rank) * site.call.bytes
    }

    /// The whole call, of which the blocks that stay on their node take `local_ns`.
    fn cost(&self, Problem { layout, call, machine }: &Problem, local_ns: usize) -> Cost {
        let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
        let link_bytes = call.bytes * locals * if self.addressed { layout.size() - locals } else { peers };
        let sockets_ns = machine.socket_ns(self.rounds * peers, link_bytes, stream::leaders(locals, peers));
        let copied_bytes =
            call.bytes * (layout.size() - locals + self.blocks(layout.size()) - self.blocks(locals));
        let copies_ns = local_ns + machine.together_ns(locals, machine.copy_ns(copied_bytes));
        let hops = usize::from(peers > 0);
        let start_ns = hops * machine.hop_ns + (2 + 2 * hops) * machine.meeting_ns(locals - 1);
        let overlap_ns = machine.shared_link_ns(peers, link_bytes).max(sockets_ns + copies_ns);
        // Beyond the cache, packing and unpacking compete for memory with the sockets, and no longer hide behind the link.
        let cold_bytes = if self.addressed { copied_bytes.saturating_sub(CORE_CACHE_BYTES) } else { 0 };
        let cold_ns = machine.together_ns(locals, machine.copy_ns(cold_bytes));
        Cost { hops, link_bytes, time_ns: start_ns + overlap_ns + cold_ns + unhidden_ns(local_ns) }
    }
}

/// The exchange inside a node: in each round, the same part of every block.
struct Local {
    site: Site,
    shape: Shape,
    rounds: usize,
    ring: Ring,
    /// From one rank's share of a slot to the next rank's.
    share_bytes: usize,
}

impl Local {
    fn new(site: &mut Site, shape: Shape) -> Arc<Self> {
        let blocks = shape.blocks(site.locals);
        let rounds = shape.local_rounds(site.locals, site.call.bytes);
        let share_bytes = (blocks * site.call.bytes.div_ceil(rounds)).next_multiple_of(LINE_BYTES);
        // A slot holds at least a byte of every block, which among thousands of ranks leaves room for fewer slots.
        let depth = Ring::most_slots(site.locals * blocks).clamp(1, LOCAL_DEPTH);
        let ring = site.ring(depth.min(rounds), site.locals * share_bytes);
        Arc::new(Self { site: site.clone(), shape, rounds, ring, share_bytes })
    }

    fn strands(self: Arc<Self>) -> [Strand; LOCAL_STRANDS] {
        let (packer, pack_rounds) = (self.clone(), if self.site.locals > 1 { self.rounds } else { 0 });
        [
            Strand::repeat(pack_rounds, move |round, steps| packer.pack(round, steps)),
            Strand::repeat(self.rounds, move |round, steps| self.unpack(round, steps)),
        ]
    }

    fn pack(&self, round: usize, steps: &mut Vec<Step>) {
        let (site, part) = (&self.site, cut(self.site.call.bytes, self.rounds, round));
        steps.extend(self.ring.predecessor(round).map(|earlier| site.await_all(UNPACK_LOCAL, earlier + 1)));
        let share = self.ring.slot(round) + site.local * self.share_bytes;
        for (local, rank) in site.layout.ranks_on(site.node).enumerate().take(self.shape.blocks(site.locals))
        {
            if !self.shape.addressed || local != site.local {
                copy(
                    steps,
                    self.shape.source(site, rank) + part.start,
                    share + local * part.len(),
                    part.len(),
                );
            }
        }
        steps.push(Step::Signal { mark: round + 1 });
    }

    fn unpack(&self, round: usize, steps: &mut Vec<Step>) {
        let (site, part) = (&self.site, cut(self.site.call.bytes, self.rounds, round));
        let output = |rank: Rank| Space::Output.at(rank * site.call.bytes + part.start);
        if !site.call.in_place {
            copy(steps, self.shape.source(site, site.rank) + part.start, output(site.rank), part.len());
        }
        if site.locals == 1 {
            return;
        }
        steps.push(site.await_all(PACK_LOCAL, round + 1));
        let column = self.ring.slot(round) + self.shape.block_for(site.local) * part.len();
        for (local, rank) in
            site.layout.ranks_on(site.node).enumerate().filter(|&(_, rank)| rank != site.rank)
        {
            copy(steps, column + local * self.share_bytes, output(rank), part.len());
        }
        steps.push(Step::Signal { mark: round + 1 });
    }
}

/// The exchange between nodes.
struct Remote {
    site: Site,
    shape: Shape,
    stream: Stream,
    outbox: Ring,
    inbox: Ring,
}

impl Remote {
    fn new(site: &mut Site, shape: Shape) -> Arc<Self> {
        let (rounds, window_slabs, sources) = (shape.rounds, shape.window_slabs, site.layout.nodes() - 1);
        let schedule = Schedule { rounds, window_slabs, sources, first_strand: STREAM };
        let stream =
            Stream::new(site, schedule, |_, _| true).sparing_leaders_of_small_calls().among(shape.carriers);
        let depth = (RING_WINDOWS * window_slabs).min(Ring::most_slots(shape.slab_bytes)).min(stream.turns());
        let (outbox, inbox) = (site.ring(depth, shape.slab_bytes), site.ring(depth, shape.slab_bytes));
        Arc::new(Self { site: site.clone(), shape, stream, outbox, inbox })
    }

    fn strands(self: Arc<Self>) -> Vec<Strand> {
        let (packer, turns) = (self.clone(), self.stream.turns());
        let mut strands = vec![Strand::repeat(turns, move |turn, steps| packer.pack(turn, steps))];
        strands.extend(self.stream.strands(self.clone()));
        strands.push(Strand::repeat(turns, move |turn, steps| self.unpack(turn, steps)));
        strands
    }

    /// The part of each sender's run that a slab holds. Each round goes on to another block, and each pair of nodes
    /// starts at another. Otherwise the same few ranks would have to unpack slab after slab while the others idle.
    fn part(&self, slab: Slab) -> Range<usize> {
        let Site { layout, call, .. } = &self.site;
        let (rounds, shift) = (self.shape.rounds, slab.turn % (layout.nodes() - 1));
        let index = (slab.round + shift) * self.shape.stride % rounds;
        cut(self.shape.blocks(layout.locals(slab.to)) * call.bytes, rounds, index)
    }

    /// Where `part` of a run meets one of its blocks: the offsets into the part and the block, and the length.
    fn overlap(&self, part: &Range<usize>, block: usize) -> Option<(usize, usize, usize)> {
        let block = block * self.site.call.bytes..(block + 1) * self.site.call.bytes;
        let (start, end) = (part.start.max(block.start), part.end.min(block.end));
        (start < end).then(|| (start - part.start, start - block.start, end - start))
    }

    fn pack(&self, turn: usize, steps: &mut Vec<Step>) {
        let (site, slab) = (&self.site, self.stream.outgoing_at(turn));
        let earlier = self.outbox.predecessor(turn).map(|turn| self.stream.outgoing_at(turn));
        steps.extend(earlier.map(|slab| self.stream.await_sent(slab)));
        let part = self.part(slab);
        let share = self.outbox.slot(turn) + site.local * part.len();
        for block in part.start / site.call.bytes..part.end.div_ceil(site.call.bytes) {
            if let Some((in_part, in_block, bytes)) = self.overlap(&part, block) {
                let source = self.shape.source(site, site.layout.rank_at(slab.to, block));
                copy(steps, source + in_block, share + in_part, bytes);
            }
        }
        steps.push(Step::Signal { mark: turn + 1 });
    }

    fn unpack(&self, turn: usize, steps: &mut Vec<Step>) {
        let (site, slab) = (&self.site, self.stream.incoming_at(turn));
        let part = self.part(slab);
        let overlap = self.overlap(&part, self.shape.block_for(site.local));
        // The first rank sees every slab land, so that its counter orders successive uses of a berth.
        if overlap.is_some() || site.local == 0 {
            steps.push(self.stream.await_received(slab));
        }
        if let Some((in_part, in_block, bytes)) = overlap {
            for (local, rank) in site.layout.ranks_on(slab.from).enumerate() {
                let output = Space::Output.at(rank * site.call.bytes + in_block);
                copy(steps, self.inbox.slot(turn) + local * part.len() + in_part, output, bytes);
            }
        }
        steps.push(Step::Signal { mark: turn + 1 });
    }
}

impl Freight for Remote {
    fn bytes(&self, slab: Slab) -> usize {
        self.site.layout.locals(slab.from) * self.part(slab).len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> Place {
        steps.push(self.site.await_all(PACK, slab.turn + 1));
        let earlier = slab.turn.checked_sub(self.shape.writers).map(|turn| self.stream.outgoing_at(turn));
        steps.extend(earlier.map(|slab| self.stream.pace_behind(slab)));
        self.outbox.slot(slab.turn)
    }

    fn berth(&self, slab: Slab, steps: &mut Vec<Step>) -> Place {
        steps.extend(
            self.inbox.predecessor(slab.turn).map(|earlier| self.site.await_all(UNPACK, earlier + 1)),
        );
        self.inbox.slot(slab.turn)
    }
}
