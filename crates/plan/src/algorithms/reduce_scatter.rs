//! Reduce and allreduce as reduce-scatter plus gather (Rabenseifner, ICCS 2004), pipelined, for large data.
//!
//! Each slice of each chunk has an owner node. Every node reduces its ranks' slices as far as the
//! [order](crate::order) allows and sends the values straight to the owner, which finishes the tree and sends
//! the result to whoever wants it. For 7 ranks on nodes `{0 1 2} {3 4 5} {6}`, and a slice that the last owns:
//!
//! ```text
//! node 0 sends (x0 x1), x2      node 1 sends x3, (x4 x5)
//! node 2 makes ((x0 x1) (x2 x3)) ((x4 x5) x6), and sends it to nodes 0 and 1
//! ```
//!
//! A ring would rotate the order from slice to slice; here no value is combined on the way. In a reduce the root's
//! node owns nothing, so its link carries the result and no more.
//!
//! Serves any size and layout. Costs two hops, and on the link the buffer once for each of a node's values and
//! once more for the result.

use std::sync::Arc;

use crate::limits::{MESSAGE_BYTES, RING_BYTES, SHARE_BYTES};
use crate::machine::overlapped_ns;
use crate::order::{Merger, Operand, Subtree, count_values, values};
use crate::relay::Relay;
use crate::site::{Ring, Site, copy};
use crate::slices::{GATHERING_STRANDS, Gathering, Slices};
use crate::stream::{self, Freight, STREAM_STRANDS, Schedule, Slab, Stream};
use crate::{Algorithm, Candidate, Cost, Node, Place, Problem, Reduction, Step, Strand};

const PACK: usize = 0;
const FINISH: usize = 1;
const SCATTER: usize = 2;
const GATHER: usize = SCATTER + STREAM_STRANDS;
const BARRIER: usize = GATHER + GATHERING_STRANDS;

pub(super) struct ReduceScatter;

impl Algorithm for ReduceScatter {
    fn name(&self) -> &'static str {
        "reduce-scatter"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { layout, call, machine } = problem;
        let Some(reduction) = call.collective.reduction() else { return Vec::new() };
        let counts: Arc<[usize]> =
            (0..layout.nodes()).map(|node| count_values(layout, node..node + 1, reduction)).collect();
        let (all, most) = (counts.iter().sum::<usize>(), counts.iter().copied().max().unwrap_or(1));
        let root = call.collective.root().map(|root| layout.node_of(root));
        let exempt = root.and_then(|root| match layout.nodes() {
            1 => None,
            2 => Some(1 - root),
            _ => Some(root),
        });
        let candidate = |slices: Slices| {
            let barrier = root.map(|_| Relay::barrier(problem));
            // In an allreduce, both streams reach every node.
            let window_bytes = machine.window_bytes() / if root.is_some() { 1 } else { 2 };
            let cost = cost(problem, slices, link_shares(slices, &counts, root));
            let counts = counts.clone();
            let build = move |site: &mut Site| {
                let mut strands = Reducer::new(site, reduction, slices, &counts, window_bytes).strands();
                strands.extend(barrier.as_ref().map(|barrier| barrier(site, BARRIER)));
                strands
            };
            let name = format!("{}:chunks={}", self.name(), slices.rounds);
            Candidate::new(name, cost, problem, build)
        };
        let most_bytes = machine.slab_bytes().min(MESSAGE_BYTES) / most;
        Slices::choices(problem, exempt, most_bytes, all + layout.most_locals())
            .into_iter()
            .map(candidate)
            .collect()
    }
}

/// How many owners' shares cross the busiest link one way, given the number of values on each node.
fn link_shares(slices: Slices, counts: &[usize], root: Option<Node>) -> usize {
    let all: usize = counts.iter().sum();
    let on = |(node, &own): (Node, &usize)| {
        let (owns, wants) =
            (usize::from(slices.owns(node)), usize::from(root.is_none_or(|root| root == node)));
        let (other_owners, others_wanting) = (slices.owners - owns, root.map_or(counts.len(), |_| 1) - wants);
        (own * other_owners + owns * others_wanting).max(owns * (all - own) + wants * other_owners)
    };
    counts.iter().enumerate().map(on).max().unwrap_or(0)
}

fn cost(Problem { layout, call, machine }: &Problem, slices: Slices, link_shares: usize) -> Cost {
    let (locals, peers) = (layout.most_locals(), layout.nodes() - 1);
    let (hops, everywhere) = (peers.min(2), call.collective.root().is_none());
    let link_bytes = call.bytes.div_ceil(slices.owners) * link_shares;
    // A reduce has the barrier's messages in place of the allgather's.
    let messages = peers * (slices.rounds + if everywhere { slices.rounds } else { 1 });
    let sockets_ns = machine.socket_ns(messages, link_bytes, stream::leaders(locals, peers));
    let copies_ns = machine.together_ns(locals, machine.copy_ns(3 * call.bytes));
    let rounds_ns = slices.rounds * machine.chunk_ns(locals);
    let steady_ns = machine.shared_link_ns(peers, link_bytes).max(sockets_ns + copies_ns + rounds_ns);
    // In an allreduce, later chunks use the link while the first is between its two hops. In a reduce, the last chunk
    // has yet to reach the root when the others are done.
    let (chunk_ns, hop_ns) = (steady_ns / slices.rounds, peers.min(1) * machine.hop_ns);
    let between_ns = if everywhere {
        hop_ns.saturating_sub((steady_ns - chunk_ns) / 2)
    } else {
        let last_ns = machine.link_ns(peers.min(1) * call.bytes / slices.rounds);
        overlapped_ns(hop_ns) + overlapped_ns(last_ns).max(copies_ns / slices.rounds)
    };
    let start_ns = hop_ns + (2 + hops) * machine.meeting_ns(locals - 1);
    Cost { hops, link_bytes, time_ns: start_ns + steady_ns + between_ns }
}

struct Reducer {
    site: Site,
    reduction: Reduction,
    slices: Slices,
    stream: Stream,
    gathering: Arc<Gathering>,
    /// The ranks' slices for other owners, a row for each rank, by turn.
    outbox: Ring,
    /// By round: the ranks' slices for this node, and then each other node's values, a row for each.
    inbox: Ring,
    /// The first row of each node in the inbox, and the number of values that it sends.
    rows: Vec<(usize, usize)>,
    /// Every row of the outbox, and what they are reduced to.
    own_operands: Vec<Operand<usize>>,
    own_values: Vec<Subtree>,
    /// Sending and finishing run side by side, so each has its own scratch.
    loader: Merger,
    finisher: Merger,
    message: Place,
}

impl Reducer {
    /// `counts` has the number of values on each node.
    fn new(
        site: &mut Site,
        reduction: Reduction,
        slices: Slices,
        counts: &[usize],
        window_bytes: usize,
    ) -> Arc<Self> {
        let (layout, slice_bytes) = (site.layout.clone(), slices.slice_bytes);
        let own_operands: Vec<_> = layout
            .ranks_on(site.node)
            .enumerate()
            .map(|(at, rank)| Operand { ranks: rank..rank + 1, at })
            .collect();
        let (mut inbox_rows, mut rows) = (site.locals, Vec::with_capacity(counts.len()));
        for (node, &count) in counts.iter().enumerate() {
            rows.push((inbox_rows, count));
            inbox_rows += if node == site.node { 0 } else { count };
        }
        let mean_slab_bytes = slice_bytes * counts.iter().sum::<usize>() / counts.len();
        let (window_slabs, sources) = ((window_bytes / mean_slab_bytes).max(2), layout.nodes() - 1);
        let schedule = Schedule { rounds: slices.rounds, window_slabs, sources, first_strand: SCATTER };
        let stream = Stream::new(site, schedule, |_, to| slices.owns(to));

        let root = site.call.collective.root().map(|root| layout.node_of(root));
        let here = site.clone();
        let await_own =
            move |round: usize, steps: &mut Vec<Step>| steps.push(here.await_all(FINISH, round + 1));
        let wants = |node| root.is_none_or(|root| root == node);
        let gathering = Gathering::new(site, slices, window_bytes, GATHER, wants, await_own);

        let slot_bytes = site.locals * slice_bytes;
        let depth = (slices.depth * sources).min(RING_BYTES / slot_bytes.max(64));
        let outbox = site.ring(depth, slot_bytes);
        let inbox = site.ring(slices.depth, inbox_rows * slice_bytes);
        let (loader, finisher) =
            (Merger::new(site, reduction, slice_bytes), Merger::new(site, reduction, slice_bytes));
        let own_values = values(&layout, site.node..site.node + 1, reduction);
        let message = site.scratch(own_values.len() * slice_bytes);
        let site = site.clone();
        Arc::new(Self {
            site,
            reduction,
            slices,
            stream,
            gathering,
            outbox,
            inbox,
            rows,
            own_operands,
            own_values,
            loader,
            finisher,
            message,
        })
    }

    fn strands(self: Arc<Self>) -> Vec<Strand> {
        let (packer, finisher, rounds) = (self.clone(), self.clone(), self.slices.rounds);
        let mut strands = vec![
            Strand::repeat(rounds, move |round, steps| packer.pack(round, steps)),
            Strand::repeat(rounds, move |round, steps| finisher.finish(round, steps)),
        ];
        strands.extend(self.stream.strands(self.clone()));
        strands.extend(self.gathering.clone().strands());
        strands
    }

    /// Packing's counter after the slice for the owner `shift` nodes on. The node's own comes last.
    fn packed(&self, round: usize, owner: Node) -> usize {
        let nodes = self.site.layout.nodes();
        round * nodes + (owner + nodes - self.site.node - 1) % nodes + 1
    }

    fn pack(&self, round: usize, steps: &mut Vec<Step>) {
        let site = &self.site;
        let deposit = |owner: Node, slot: Place, steps: &mut Vec<Step>| {
            let slice = self.slices.slice(round, owner);
            copy(steps, site.input() + slice.start, slot + site.local * slice.len(), slice.len());
        };
        for slab in self.stream.outgoing(round) {
            // The slot's last user is further back if some turns go to a node that owns nothing.
            let mut earlier =
                std::iter::successors(Some(slab.turn), |&turn| self.outbox.predecessor(turn)).skip(1);
            let earlier = earlier.find(|&turn| self.slices.owns(self.stream.outgoing_at(turn).to));
            steps.extend(earlier.map(|turn| self.stream.await_sent(self.stream.outgoing_at(turn))));
            deposit(slab.to, self.outbox.slot(slab.turn), steps);
            steps.push(Step::Signal { mark: self.packed(round, slab.to) });
        }
        if self.slices.owns(site.node) {
            self.await_inbox(round, steps);
            deposit(site.node, self.inbox.slot(round), steps);
        }
        steps.push(Step::Signal { mark: self.packed(round, site.node) });
    }

    fn await_inbox(&self, round: usize, steps: &mut Vec<Step>) {
        steps.extend(self.inbox.predecessor(round).map(|earlier| self.site.await_all(FINISH, earlier + 1)));
    }

    /// Every row of the inbox. Where placement keeps values apart there is one for each rank, too many to keep between
    /// rounds.
    fn inbox_operands(&self) -> Vec<Operand<usize>> {
        let mut operands = self.own_operands.clone();
        for (node, &(first, _)) in self.rows.iter().enumerate().filter(|&(node, _)| node != self.site.node) {
            let values = values(&self.site.layout, node..node + 1, self.reduction);
            operands.extend(values.into_iter().zip(first..).map(|(ranks, at)| Operand { ranks, at }));
        }
        self.finisher.arrange(&mut operands);
        operands
    }

    /// Completes this rank's share of the node's slice. Its counter also says that the round's input has been read.
    fn finish(&self, round: usize, steps: &mut Vec<Step>) {
        let site = &self.site;
        let bytes = if self.slices.owns(site.node) { self.slices.slice(round, site.node).len() } else { 0 };
        let shares = bytes.div_ceil(SHARE_BYTES).clamp(1, site.locals);
        let index = (site.local + site.locals - round * shares % site.locals) % site.locals;
        if index < shares {
            steps.push(site.await_all(PACK, self.packed(round, site.node)));
            steps.extend(self.stream.incoming(round).map(|slab| self.stream.await_received(slab)));
        }
        if index < shares
            && let share = self.slices.share(bytes, shares, index)
            && !share.is_empty()
        {
            self.gathering.await_vacant(round, steps);
            let rows = (self.inbox.slot(round) + share.start).every(bytes);
            let to = (self.gathering.place(round, site.node) + share.start).every(share.len());
            let whole = 0..site.layout.size();
            self.finisher.merge(&self.inbox_operands(), |&row| rows.row(row), &[whole], to, steps);
        }
        steps.push(Step::Signal { mark: round + 1 });
    }
}

impl Freight for Reducer {
    fn bytes(&self, slab: Slab) -> usize {
        self.rows[slab.from].1 * self.slices.slice(slab.round, slab.to).len()
    }

    fn load(&self, slab: Slab, steps: &mut Vec<Step>) -> Place {
        steps.push(self.site.await_all(PACK, self.packed(slab.round, slab.to)));
        let rows = self.outbox.slot(slab.turn).every(self.slices.slice(slab.round, slab.to).len());
        if self.own_values.len() == self.site.locals || rows.stride == 0 {
            return rows.first;
        }
        let to = self.message.every(rows.stride);
        self.loader.merge(&self.own_operands, |&row| rows.row(row), &self.own_values, to, steps);
        self.message
    }

    fn berth(&self, slab: Slab, steps: &mut Vec<Step>) -> Place {
        self.await_inbox(slab.round, steps);
        self.inbox.slot(slab.round) + self.rows[slab.from].0 * self.slices.slice(slab.round, slab.to).len()
    }
}
