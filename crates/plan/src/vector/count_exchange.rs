//! How the ranks of a node work out their [count tables](super::count_table).
//!
//! Each rank lists the same *entries*: what it expects from each sender, and what it has for each node. Of every entry
//! it needs the sum over the ranks before it, which is where its bytes start, and the sum over all, which is a length.
//! The adding is shared out, so the work of a rank is linear in the size of the communicator. Where all have only
//! a few blocks, they [list](super::listing) their entries instead.
//!
//! Both ends of a run also sum a digest of each pair's count. Any one count that differs changes it, and several do
//! so unless their 64-bit hashes happen to cancel.

use std::ops::Range;
use std::sync::Arc;

use super::count_table::{CountTable, LocalRuns, Run};
use super::listing::{self, Sums};
use super::route::{LEAST_DIRECT_BYTES, Route, Tally, weight};
use super::single_copy::{self, Reading, SingleCopy};
use super::{DIRECT, Flow, Shape};
use crate::builder::PlanBuilder;
use crate::direct::Direct;
use crate::{Call, Collective, Lane, Layout, Machine, Node, Plan, Rank};

/// Takes the place of an offset, from a rank that does not expose its input.
const NOT_EXPOSED: u64 = u64::MAX;

/// Which end of a run a node is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Sending,
    Receiving,
}

/// One rank's part in adding up the counts of its node.
pub struct CountExchange {
    pub(super) builder: PlanBuilder,
    pub(super) flow: Flow,
    machine: Machine,
    shape: Shape,
    /// The ranks that this node receives from and their nodes, and the nodes that it sends to.
    senders: Range<Rank>,
    sources: Range<Node>,
    targets: Range<Node>,
}

/// A node's ranks send each other something else than they expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Discord;

impl CountExchange {
    /// For a call of [`Collective::VectorColl`] that is not in place.
    pub fn new(layout: &Arc<Layout>, call: &Call, rank: Rank, machine: &Machine) -> Self {
        let Collective::VectorColl(flow) = call.collective else { panic!("{call:?} needs no tally") };
        let (builder, size) = (PlanBuilder::new(layout.clone(), call.clone(), rank), layout.size());
        let nodes_of = |ranks: Range<Rank>| match ranks.len() {
            1 => layout.node_of(ranks.start)..layout.node_of(ranks.start) + 1,
            _ => 0..layout.nodes(),
        };
        let (sources, targets) = (nodes_of(flow.senders(size)), nodes_of(flow.receivers(size)));
        let (sends, receives) = (sources.contains(&builder.node), targets.contains(&builder.node));
        let only_if = |holds: bool, range: Range<usize>| if holds { range } else { 0..0 };
        Self {
            senders: only_if(receives, flow.senders(size)),
            sources: only_if(receives, sources),
            targets: only_if(sends, targets),
            builder,
            flow,
            machine: *machine,
            shape: Shape::new(layout, flow, machine),
        }
    }

    /// This rank's entries, in one equal slice for each rank of the node to [add up](Self::add_up).
    pub fn entries(&self) -> Vec<u64> {
        let (layout, mut entries) = (&self.builder.layout, vec![0u64; self.tally_entry(0)]);
        let mut add = |entry: usize, word: u64| entries[entry] = entries[entry].wrapping_add(word);
        for node in self.sources.clone() {
            layout.ranks_on(node).for_each(|from| self.add_received(node, from, &mut add));
        }
        for node in self.targets.clone() {
            layout.ranks_on(node).for_each(|to| self.add_sent(node, to, &mut add));
        }
        if self.shape.has_tallies {
            entries.extend(self.tally_entries());
        }
        entries.resize(entries.len().next_multiple_of(self.builder.locals), 0);
        entries
    }

    /// What this rank tells each rank of the node in place of [`entries`](Self::entries), if that is far shorter and so
    /// on all of them. None of them has over `most_blocks` blocks that are not empty.
    pub fn listing(&self, most_blocks: usize, may_expose: bool) -> Option<Vec<u64>> {
        let PlanBuilder { layout, call, locals, .. } = &self.builder;
        let words = listing::words(most_blocks);
        if self.flow != Flow::AllToAll || self.shape.has_tallies || 2 * words * locals > self.tally_entry(0) {
            return None;
        }
        let mut entries = Vec::new();
        let mut add = |entry: usize, word| entries.push([entry as u64, word]);
        for block in call.counts.filled() {
            match block.checked_sub(layout.size()) {
                None => self.add_sent(layout.node_of(block), block, &mut add),
                Some(from) => self.add_received(layout.node_of(from), from, &mut add),
            }
        }
        Some(listing::write(words, &entries, self.exposed_offsets(may_expose)))
    }

    /// This rank's plan, given the [listing](Self::listing) that each rank of the node has for it, end to end.
    pub fn plan_from_listings(&self, listings: &[u64]) -> Result<Plan, Discord> {
        let (sums, exposed_offsets) = listing::read(listings, self.builder.local, self.builder.locals);
        self.plan_from_sums(&sums, &exposed_offsets)
    }

    /// Calls `add` with each of the two entries of the block from `from` on `node`, and what the block adds to that.
    #[inline]
    fn add_received(&self, node: Node, from: Rank, add: &mut impl FnMut(usize, u64)) {
        if let Some(block) = self.received(from) {
            add(from - self.senders.start, self.staged(from, block.clone()).len() as u64);
            add(self.source_entry(node), digest(from, self.builder.rank, block.len()));
        }
    }

    /// The same for the block for `to`.
    #[inline]
    fn add_sent(&self, node: Node, to: Rank, add: &mut impl FnMut(usize, u64)) {
        if let Some(block) = self.sent(to) {
            add(self.target_entry(node), self.staged(to, block.clone()).len() as u64);
            add(self.target_entry(node) + 1, digest(self.builder.rank, to, block.len()));
        }
    }

    /// Takes the same slice of the entries from each rank of the node, and gives each a reply. That has two words for
    /// an entry, its sum over the earlier ranks and over all, and last of all that rank's offset in this one's exposed
    /// buffer.
    pub fn add_up(&self, slices: &[u64], may_expose: bool) -> Vec<u64> {
        let words = slices.len() / self.builder.locals;
        let mut replies = vec![0; (2 * words + 1) * self.builder.locals];
        let mut running = vec![0u64; words];
        for (reply, slice) in replies.chunks_mut(2 * words + 1).zip(slices.chunks(words)) {
            for (([earlier, _], sum), &word) in
                reply.as_chunks_mut().0.iter_mut().zip(&mut running).zip(slice)
            {
                (*earlier, *sum) = (*sum, sum.wrapping_add(word));
            }
        }
        for (reply, exposed_offset) in replies.chunks_mut(2 * words + 1).zip(self.exposed_offsets(may_expose))
        {
            reply.as_chunks_mut().0.iter_mut().zip(&running).for_each(|([_, all], &sum)| *all = sum);
            reply[2 * words] = exposed_offset;
        }
        replies
    }

    /// This rank's plan, given the reply that each rank of the node has for it, end to end.
    pub fn plan(&self, replies: &[u64]) -> Result<Plan, Discord> {
        let replies = replies.chunks(replies.len() / self.builder.locals);
        let sums = Sums::All(replies.clone().flat_map(|reply| reply.as_chunks().0).copied().collect());
        let exposed_offsets: Vec<_> = replies.map(|reply| reply[reply.len() - 1]).collect();
        self.plan_from_sums(&sums, &exposed_offsets)
    }

    fn plan_from_sums(&self, sums: &Sums, exposed_offsets: &[u64]) -> Result<Plan, Discord> {
        let mut builder = self.builder.clone();
        let (local, single_copy) = self.local(sums, exposed_offsets)?;
        let (node, nodes) = (builder.node, builder.layout.nodes());
        let targets = (1..nodes).map(|shift| (node + shift) % nodes).filter(|to| self.targets.contains(to));
        let sources = (1..nodes).map(|shift| (node + nodes - shift) % nodes);
        let sources = sources.filter(|from| self.sources.contains(from));
        // Empty runs that will have no heads need not be held meanwhile. Without tallies none of them is diverted.
        let counts = |run: &Run| !self.shape.is_sparse || self.shape.has_tallies || run.has_blocks();
        let mut outgoing: Vec<_> = targets.map(|target| self.outgoing(target, sums)).filter(counts).collect();
        let mut incoming: Vec<_> = sources.map(|source| self.incoming(source, sums)).filter(counts).collect();
        let direct_targets = self.divert(&mut outgoing, End::Sending, sums);
        let direct_sources = self.divert(&mut incoming, End::Receiving, sums);
        let count_table = CountTable { outgoing, incoming, local, single_copy };
        let mut strands = super::strands(&mut builder, self.shape, count_table, &self.machine);
        if direct_targets.iter().chain(&direct_sources).any(Option::is_some) {
            let direct = |runs: &[Option<usize>], peer, block: Option<Range<usize>>| {
                // A run has the credit for its head, by whichever route it goes.
                let has_credit =
                    runs[builder.layout.node_of(peer)].map(|bytes| bytes <= self.shape.head_bytes);
                block.zip(has_credit).unwrap_or_default()
            };
            let sent = |to| direct(&direct_targets, to, self.sent(to));
            let received = |from| direct(&direct_sources, from, self.received(from));
            strands.extend(
                Direct::new(&builder.layout, &self.machine)
                    .credited_strands(&builder, DIRECT, sent, received),
            );
        }
        Ok(builder.plan(Lane::Bulk, strands))
    }

    /// Empties the runs that take the direct route. Returns how long they were, by the node at the other end.
    fn divert(&self, runs: &mut [Run], end: End, sums: &Sums) -> Vec<Option<usize>> {
        let mut direct = vec![None; self.builder.layout.nodes()];
        for run in runs {
            match self.route(run, end, sums) {
                Route::Direct => {
                    direct[run.peer] = Some(std::mem::take(&mut run.bytes));
                    run.blocks.clear();
                }
                Route::Staged { spared } => run.spared[usize::from(end == End::Sending)] = spared,
            }
        }
        direct
    }

    fn route(&self, &Run { peer, bytes, .. }: &Run, end: End, sums: &Sums) -> Route {
        let PlanBuilder { ref layout, locals, .. } = self.builder;
        if !self.shape.has_tallies {
            // With one rank on each node a run is one block, and there is nobody to share its sending with.
            let is_direct = self.flow == Flow::AllToAll
                && layout.most_locals() == 1
                && bytes >= LEAST_DIRECT_BYTES.min(self.shape.head_bytes + 1);
            return if is_direct { Route::Direct } else { Route::Staged { spared: None } };
        }
        let [sent, received, squares, moment] =
            std::array::from_fn(|word| sums[self.tally_entry(peer) + word][1]);
        if end == End::Receiving {
            let tally = Tally { bytes, blocks: received as usize, weight: [squares, moment] };
            return tally.route(layout.locals(peer), locals);
        }
        let shares = layout.ranks_on(peer).map(|to| sums[self.share_entry(to)][1]);
        let weights = shares.enumerate().map(|(local, bytes)| weight(local, bytes));
        let weight = weights.fold([0; 2], |sum, weight| [sum[0] + weight[0], sum[1] + weight[1]]);
        Tally { bytes, blocks: sent as usize, weight }.route(locals, layout.locals(peer))
    }

    /// What the node needs for its [tallies](Tally), from [`tally_entry`](Self::tally_entry) on.
    fn tally_entries(&self) -> impl Iterator<Item = u64> {
        let PlanBuilder { layout, local, .. } = &self.builder;
        let bytes = |block: Option<Range<usize>>| block.map_or(0, |block| block.len() as u64);
        let of_node = move |node| {
            let sent = layout.ranks_on(node).filter(|&to| bytes(self.sent(to)) > 0).count();
            let received = layout.ranks_on(node).map(|from| bytes(self.received(from))).filter(|&it| it > 0);
            let [squares, moment] = weight(*local, received.clone().sum());
            [sent as u64, received.count() as u64, squares, moment]
        };
        (0..layout.nodes()).flat_map(of_node).chain((0..layout.size()).map(move |to| bytes(self.sent(to))))
    }

    fn outgoing(&self, node: Node, sums: &Sums) -> Run {
        if !sums.may_have(self.target_entry(node)) {
            return Run { peer: node, ..Run::default() };
        }
        let ([start, bytes], [_, digest]) =
            (sums[self.target_entry(node)], sums[self.target_entry(node) + 1]);
        Run { peer: node, bytes: bytes as usize, digest, ..self.blocks_for(node, start as usize) }
    }

    /// The run up to the end of what this rank has for the others on `node`, which lies from `start` on.
    fn blocks_for(&self, node: Node, start: usize) -> Run {
        let mut run = Run { bytes: start, ..Run::default() };
        for block in self.builder.layout.ranks_on(node).filter_map(|to| Some(self.staged(to, self.sent(to)?)))
        {
            run.push(run.bytes, block.clone());
            run.bytes += block.len();
        }
        run
    }

    fn incoming(&self, node: Node, sums: &Sums) -> Run {
        let mut run = Run { peer: node, digest: sums[self.source_entry(node)][1], ..Run::default() };
        if sums.may_have(self.source_entry(node)) {
            self.builder.layout.ranks_on(node).for_each(|from| self.append(&mut run, from, sums));
        }
        run
    }

    /// Lengthens a run by all that `from` has for this node.
    fn append(&self, run: &mut Run, from: Rank, sums: &Sums) {
        if self.senders.contains(&from) {
            let [start, bytes] = sums[from - self.senders.start];
            let block = self.received(from).map(|block| self.staged(from, block));
            run.push(run.bytes + start as usize, block.unwrap_or_default());
            run.bytes += bytes as usize;
        }
    }

    /// The blocks that stay on the node. `exposed_offsets` has a word from each rank of the node.
    fn local(&self, sums: &Sums, exposed_offsets: &[u64]) -> Result<(LocalRuns, SingleCopy), Discord> {
        let PlanBuilder { ref layout, rank, node, local, locals, .. } = self.builder;
        if !self.sources.contains(&node) || !self.targets.contains(&node) {
            return Ok(Default::default());
        }
        let run_from = |sender: usize| {
            let mut run = Run { peer: sender, ..Run::default() };
            self.append(&mut run, layout.rank_at(node, sender), sums);
            run
        };
        let outgoing = Run { peer: local, ..self.blocks_for(node, 0) };
        let own = [self.sent(rank), self.received(rank)].map(Option::unwrap_or_default);
        // Where memory is at stake, the digest alone is not trusted.
        if sums[self.source_entry(node)][1] != sums[self.target_entry(node) + 1][1]
            || outgoing.bytes != run_from(local).bytes
            || own[0].len() != own[1].len()
        {
            return Err(Discord);
        }
        let reading = |sender: usize| {
            let offset = if sender == local { own[0].start } else { exposed_offsets[sender] as usize };
            Some(Reading { sender, offset, output: self.received(layout.rank_at(node, sender))? })
        };
        let (senders, exposes) = ((1..=locals).map(|shift| (local + shift) % locals), |sender: usize| {
            exposed_offsets[sender] != NOT_EXPOSED
        });
        let single_copy = SingleCopy {
            exposes: exposes(local),
            anybody_exposes: senders.clone().any(exposes),
            readings: senders
                .clone()
                .filter(|&sender| sender == local || exposes(sender))
                .filter_map(reading)
                .collect(),
        };
        let incoming = senders.filter(|&sender| !exposes(sender)).map(run_from).collect();
        Ok((
            LocalRuns { outgoing: if single_copy.exposes { Run::default() } else { outgoing }, incoming },
            single_copy,
        ))
    }

    /// For each rank of the node: where its block lies in this rank's input, if that is to be exposed.
    fn exposed_offsets(&self, may_expose: bool) -> impl Iterator<Item = u64> {
        let PlanBuilder { layout, rank, node, .. } = &self.builder;
        let blocks =
            layout.ranks_on(*node).map(move |to| self.sent(to).filter(|_| to != *rank).unwrap_or_default());
        let exposes = may_expose && single_copy::pays(blocks.clone().map(|block| block.len()));
        blocks.map(move |block| if exposes { block.start as u64 } else { NOT_EXPOSED })
    }

    /// What a run has of this rank's block for or from `peer`: all, unless that is this rank.
    fn staged(&self, peer: Rank, block: Range<usize>) -> Range<usize> {
        if peer == self.builder.rank { 0..0 } else { block }
    }

    /// Where this rank's block for `to` lies in its input, if it has one.
    pub(super) fn sent(&self, to: Rank) -> Option<Range<usize>> {
        let (PlanBuilder { call, rank, .. }, size) = (&self.builder, self.builder.layout.size());
        let receivers = self.flow.receivers(size);
        (self.flow.senders(size).contains(rank) && receivers.contains(&to))
            .then(|| call.counts.range(to - receivers.start))
    }

    /// Where the block from `from` belongs in this rank's output.
    pub(super) fn received(&self, from: Rank) -> Option<Range<usize>> {
        let PlanBuilder { layout, call, rank, .. } = &self.builder;
        (self.flow.receivers(layout.size()).contains(rank) && self.senders.contains(&from)).then(|| {
            let first = self.flow.sent_blocks(call.counts.blocks());
            let (block, start) =
                (call.counts.range(first + from - self.senders.start), call.counts.start(first));
            block.start - start..block.end - start
        })
    }

    /// After a count for each sender comes a digest for each source.
    fn source_entry(&self, node: Node) -> usize {
        self.senders.len() + node - self.sources.start
    }

    /// After the sources' digests come a count and a digest for each target.
    fn target_entry(&self, node: Node) -> usize {
        self.source_entry(self.sources.end) + 2 * (node - self.targets.start)
    }

    /// Then may come four words for each node: the blocks for it and from it, and the [weight] of what it sends.
    fn tally_entry(&self, node: Node) -> usize {
        self.target_entry(self.targets.end) + 4 * node
    }

    /// And after those, the bytes for each rank.
    fn share_entry(&self, to: Rank) -> usize {
        self.tally_entry(self.builder.layout.nodes()) + to
    }
}

/// For one pair, no two counts have the same digest, and that of zero is zero.
pub(super) fn digest(from: Rank, to: Rank, bytes: usize) -> u64 {
    scramble((bytes as u64).wrapping_mul(scramble(!((from as u64) << 32 | to as u64)) | 1))
}

/// SplitMix64's permutation of words.
fn scramble(word: u64) -> u64 {
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
