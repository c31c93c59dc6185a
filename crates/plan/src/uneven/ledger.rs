//! Where a rank's blocks lie in the runs of its node, and how the node's ranks work that out.
//!
//! Each rank lists the same *entries*: what it expects from each sender, and what it has for each node. Of every entry
//! it needs the sum over the ranks before it, which is where its bytes start, and the sum over all, which is a length.
//! The adding is shared out, so the work of a rank is linear in the size of the group.
//!
//! Both ends of a run also sum a digest of each pair's count. Any one count that differs changes it, and several do
//! so unless their 64-bit hashes happen to cancel.

use std::ops::Range;
use std::sync::Arc;

use super::Flow;
use crate::site::{Site, copy};
use crate::{Call, Collective, Lane, Layout, Machine, Node, Place, Plan, Rank, Space, Step};

/// One of this rank's blocks.
#[derive(Clone, Copy)]
struct Block {
    /// Where it starts in its run.
    start: usize,
    /// Where it starts in the rank's input or output.
    offset: usize,
    bytes: usize,
}

/// Blocks end to end, of which this rank knows only its own.
#[derive(Default)]
pub(super) struct Run {
    /// The node at the other end, or for a local run its sender.
    pub peer: usize,
    pub bytes: usize,
    pub digest: u64,
    /// Ascending, and none is empty.
    blocks: Vec<Block>,
}

impl Run {
    /// Whether any of this rank's bytes are in `part`.
    pub fn touches(&self, part: Range<usize>) -> bool {
        self.within(part).next().is_some()
    }

    /// Copies this rank's bytes of `part` from its input, into the part at `to`.
    pub fn pack(&self, part: Range<usize>, to: Place, steps: &mut Vec<Step>) {
        for Block { start, offset, bytes } in self.within(part) {
            copy(steps, Space::Input.at(offset), to + start, bytes);
        }
    }

    /// Copies this rank's bytes of `part`, which lies at `from`, to its output.
    pub fn unpack(&self, part: Range<usize>, from: Place, steps: &mut Vec<Step>) {
        for Block { start, offset, bytes } in self.within(part) {
            copy(steps, from + start, Space::Output.at(offset), bytes);
        }
    }

    /// What `part` has of each block, as if it were the whole run.
    fn within(&self, part: Range<usize>) -> impl Iterator<Item = Block> {
        let first = self.blocks.partition_point(|block| block.start + block.bytes <= part.start);
        self.blocks[first..].iter().map_while(move |block| {
            let (start, end) = (block.start.max(part.start), (block.start + block.bytes).min(part.end));
            let offset = block.offset + (start - block.start);
            (start < end).then(|| Block { start: start - part.start, offset, bytes: end - start })
        })
    }

    fn push(&mut self, start: usize, block: Range<usize>) {
        if !block.is_empty() {
            self.blocks.push(Block { start, offset: block.start, bytes: block.len() });
        }
    }
}

/// The blocks that stay on the node. Each sender has a run of its own.
#[derive(Default)]
pub(super) struct LocalRuns {
    pub outgoing: Run,
    /// From every sender, starting after this rank. Its own is the last.
    pub incoming: Vec<Run>,
    /// The block that the rank has for itself: where in its input, and where in its output.
    pub own: (Range<usize>, usize),
}

/// All runs of a node, as one of its ranks sees them. Those between nodes are in shifted order.
pub(super) struct Ledger {
    pub outgoing: Vec<Run>,
    pub incoming: Vec<Run>,
    pub local: LocalRuns,
}

/// One rank's part in adding up the counts of its node.
pub struct Tally {
    site: Site,
    flow: Flow,
    /// The ranks that this node receives from and their nodes, and the nodes that it sends to.
    senders: Range<Rank>,
    sources: Range<Node>,
    targets: Range<Node>,
}

/// A node's ranks send each other something else than they expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Discord;

impl Tally {
    /// For a call of [`Collective::Uneven`] that is not in place.
    pub fn new(layout: &Arc<Layout>, call: &Call, rank: Rank) -> Self {
        let Collective::Uneven(flow) = call.collective else { panic!("{call:?} needs no tally") };
        let (site, size) = (Site::new(layout.clone(), call.clone(), rank), layout.size());
        let nodes_of = |ranks: Range<Rank>| match ranks.len() {
            1 => layout.node_of(ranks.start)..layout.node_of(ranks.start) + 1,
            _ => 0..layout.nodes(),
        };
        let (sources, targets) = (nodes_of(flow.senders(size)), nodes_of(flow.receivers(size)));
        let (sends, receives) = (sources.contains(&site.node), targets.contains(&site.node));
        let only_if = |holds: bool, range: Range<usize>| if holds { range } else { 0..0 };
        Self {
            senders: only_if(receives, flow.senders(size)),
            sources: only_if(receives, sources),
            targets: only_if(sends, targets),
            site,
            flow,
        }
    }

    /// This rank's entries, in one equal slice for each rank of the node to [add up](Self::add_up).
    pub fn entries(&self) -> Vec<u64> {
        let Site { layout, rank, locals, .. } = &self.site;
        let mut entries = vec![0u64; self.target_entry(self.targets.end).next_multiple_of(*locals)];
        let mut add = |entry: usize, word: u64| entries[entry] = entries[entry].wrapping_add(word);
        for node in self.sources.clone() {
            for (from, block) in layout.ranks_on(node).filter_map(|from| Some((from, self.received(from)?))) {
                add(from - self.senders.start, if from == *rank { 0 } else { block.len() as u64 });
                add(self.source_entry(node), digest(from, *rank, block.len()));
            }
        }
        for node in self.targets.clone() {
            for (to, block) in layout.ranks_on(node).filter_map(|to| Some((to, self.sent(to)?))) {
                add(self.target_entry(node), block.len() as u64);
                add(self.target_entry(node) + 1, digest(*rank, to, block.len()));
            }
        }
        entries
    }

    /// Takes the same slice of the entries from each rank of the node. Gives each two words for an entry: its sum over
    /// the earlier ranks, and over all.
    pub fn add_up(&self, slices: &[u64]) -> Vec<u64> {
        let mut running = vec![0u64; slices.len() / self.site.locals];
        let mut sums = Vec::with_capacity(2 * slices.len());
        for slice in slices.chunks(running.len()) {
            for (sum, &word) in running.iter_mut().zip(slice) {
                sums.extend([*sum, 0]);
                *sum = sum.wrapping_add(word);
            }
        }
        sums.iter_mut().skip(1).step_by(2).zip(running.iter().cycle()).for_each(|(all, &sum)| *all = sum);
        sums
    }

    /// This rank's plan, given the sums that each rank of the node has for it, end to end.
    pub fn plan(&self, sums: &[u64], machine: &Machine) -> Result<Plan, Discord> {
        let (sums, mut site) = (sums.as_chunks().0, self.site.clone());
        let (node, nodes) = (site.node, site.layout.nodes());
        let targets = (1..nodes).map(|shift| (node + shift) % nodes).filter(|to| self.targets.contains(to));
        let sources = (1..nodes).map(|shift| (node + nodes - shift) % nodes);
        let sources = sources.filter(|from| self.sources.contains(from));
        let ledger = Ledger {
            outgoing: targets.map(|target| self.outgoing(target, sums)).collect(),
            incoming: sources.map(|source| self.incoming(source, sums)).collect(),
            local: self.local(sums)?,
        };
        let strands = super::strands(&mut site, ledger, machine);
        Ok(Plan { lane: Lane::Bulk, strands, scratch_bytes: site.scratch_bytes() })
    }

    fn outgoing(&self, node: Node, sums: &[[u64; 2]]) -> Run {
        let ([start, bytes], [_, digest]) =
            (sums[self.target_entry(node)], sums[self.target_entry(node) + 1]);
        Run { peer: node, bytes: bytes as usize, digest, ..self.blocks_for(node, start as usize) }
    }

    /// The run up to the end of what this rank has for the others on `node`, which lies from `start` on.
    fn blocks_for(&self, node: Node, start: usize) -> Run {
        let mut run = Run { bytes: start, ..Run::default() };
        let others = self.site.layout.ranks_on(node).filter(|&to| to != self.site.rank);
        for block in others.filter_map(|to| self.sent(to)) {
            run.push(run.bytes, block.clone());
            run.bytes += block.len();
        }
        run
    }

    fn incoming(&self, node: Node, sums: &[[u64; 2]]) -> Run {
        let mut run = Run { peer: node, digest: sums[self.source_entry(node)][1], ..Run::default() };
        self.site.layout.ranks_on(node).for_each(|from| self.append(&mut run, from, sums));
        run
    }

    /// Lengthens a run by all that `from` has for this node.
    fn append(&self, run: &mut Run, from: Rank, sums: &[[u64; 2]]) {
        if self.senders.contains(&from) {
            let [start, bytes] = sums[from - self.senders.start];
            let block = self.received(from).filter(|_| from != self.site.rank);
            run.push(run.bytes + start as usize, block.unwrap_or_default());
            run.bytes += bytes as usize;
        }
    }

    fn local(&self, sums: &[[u64; 2]]) -> Result<LocalRuns, Discord> {
        let Site { ref layout, rank, node, local, locals, .. } = self.site;
        if !self.sources.contains(&node) || !self.targets.contains(&node) {
            return Ok(LocalRuns::default());
        }
        let run_from = |sender: usize| {
            let mut run = Run { peer: sender, ..Run::default() };
            self.append(&mut run, layout.rank_at(node, sender), sums);
            run
        };
        let incoming: Vec<_> = (1..=locals).map(|shift| run_from((local + shift) % locals)).collect();
        let outgoing = Run { peer: local, ..self.blocks_for(node, 0) };
        let (sent, received) = (self.sent(rank).unwrap_or_default(), self.received(rank).unwrap_or_default());
        // Where memory is at stake, the digest alone is not trusted.
        let agrees = sums[self.source_entry(node)][1] == sums[self.target_entry(node) + 1][1]
            && outgoing.bytes == incoming[locals - 1].bytes
            && sent.len() == received.len();
        agrees.then_some(LocalRuns { outgoing, incoming, own: (sent, received.start) }).ok_or(Discord)
    }

    /// Where this rank's block for `to` lies in its input, if it has one.
    fn sent(&self, to: Rank) -> Option<Range<usize>> {
        let (Site { call, rank, .. }, size) = (&self.site, self.site.layout.size());
        let receivers = self.flow.receivers(size);
        (self.flow.senders(size).contains(rank) && receivers.contains(&to))
            .then(|| call.counts.range(to - receivers.start))
    }

    /// Where the block from `from` belongs in its output.
    fn received(&self, from: Rank) -> Option<Range<usize>> {
        let Site { layout, call, rank, .. } = &self.site;
        (self.flow.receivers(layout.size()).contains(rank) && self.senders.contains(&from)).then(|| {
            let first = self.flow.sent_blocks(call.counts.blocks());
            let (block, start) =
                (call.counts.range(first + from - self.senders.start), call.counts.offsets()[first]);
            block.start - start..block.end - start
        })
    }

    /// After a count for each sender comes a digest for each source.
    fn source_entry(&self, node: Node) -> usize {
        self.senders.len() + node - self.sources.start
    }

    /// After those, a count and a digest for each target.
    fn target_entry(&self, node: Node) -> usize {
        self.source_entry(self.sources.end) + 2 * (node - self.targets.start)
    }
}

/// For one pair, no two counts have the same digest, and that of zero is zero.
fn digest(from: Rank, to: Rank, bytes: usize) -> u64 {
    scramble((bytes as u64).wrapping_mul(scramble(!((from as u64) << 32 | to as u64)) | 1))
}

/// SplitMix64's permutation of words.
fn scramble(word: u64) -> u64 {
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
