//! Allreduce as reduce-scatter by recursive halving and allgather by recursive doubling (Rabenseifner and Traeff,
//! EuroPVM/MPI 2004), at any radix, for middling data on many nodes.
//!
//! The nodes are cut into ranges as in an [exchange](super::exchange). The nodes of a range each hold one *segment* of
//! the buffer, reduced over the range as far as the [order](crate::order) allows. A round joins `radix` ranges, whose
//! nodes are interleaved in the new one, so a node's new segment lies in or beside its old one. Then the results go
//! back the same way. Five nodes at radix 3x2 are cut into `{0 1} {2 3} {4}`:
//!
//! ```text
//! after round 1   halves on 0 1      halves on 2 3      the whole on 4
//! after round 2   fifths on 0 2 4 1 3      0 hears from 2 and 4; 4, whose fifth straddles the halves, from all
//! ```
//!
//! In a broadcast only the ranges that have the root hold anything, and the others send empty messages. Among hundreds of
//! nodes, any long reduction or broadcast but a scan goes in [pieces] of this kind.
//!
//! Serves two rounds or more and at least an element a node, while all that a node is sent needs no credit. Costs two
//! hops and `2 (radix - 1)` messages a round, or twice the messages where ranges are uneven, and on the link about
//! twice the buffer.

use std::ops::Range;

use super::pieces;
use crate::builder::{PlanBuilder, await_posted, copy, cut_bytes, tag_for};
use crate::limits::{RING_BYTES, UNCREDITED_BYTES};
use crate::node_barrier::NodeBarrier;
use crate::order::{Merger, Operand, Subtree, count_values, values};
use crate::pattern::{parts, radix_choices};
use crate::{
    Algorithm, BufferOffset, Candidate, Collective, Cost, Node, Problem, Rank, Reduction, Space, Step, Strand,
};

/// What a broadcast is like, as far as sizes go.
const ONE_VALUE: Reduction = Reduction { element_bytes: 1, ordered: false };

pub(super) struct Halving;

impl Algorithm for Halving {
    fn name(&self) -> &'static str {
        "halving"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let mut all = self.whole(problem);
        all.extend(pieces::candidates(problem, |piece| self.whole(piece)));
        all
    }
}

impl Halving {
    fn whole(&self, problem: &Problem) -> Vec<Candidate> {
        let Problem { layout, call, .. } = problem;
        let (reduction, inputs) = match call.collective {
            Collective::Allreduce(reduction) => (reduction, layout.most_locals()),
            Collective::Broadcast { .. } if pieces::has_too_many_nodes(problem) => (ONE_VALUE, 1),
            _ => return Vec::new(),
        };
        let least_bytes = layout.nodes() * reduction.element_bytes;
        // A piece may be an element shorter than the one that it was chosen for.
        let spare_bytes = if pieces::has_too_many_nodes(problem) { reduction.element_bytes } else { 0 };
        if !(least_bytes + spare_bytes..UNCREDITED_BYTES).contains(&call.bytes) || layout.nodes() < 3 {
            return Vec::new();
        }
        // In a round, a node is sent no more than the buffer for each value of a node, with its segment rounded up.
        let counts = (0..layout.nodes()).map(|node| count_values(layout, node..node + 1, reduction));
        let round_bytes = counts.max().unwrap_or(1) * (call.bytes + least_bytes);
        let fits = |radices: &Vec<usize>| {
            let needs_no_credit = radices.len() * round_bytes + call.bytes <= UNCREDITED_BYTES;
            radices.len() > 1 && needs_no_credit && inputs * call.bytes <= RING_BYTES
        };
        let candidate = |radices: Vec<usize>| {
            let name: Vec<_> = radices.iter().map(usize::to_string).collect();
            let (name, cost) =
                (format!("{}:radix={}", self.name(), name.join("x")), cost(problem, reduction, &radices));
            Candidate::new(name, cost, problem, move |builder| {
                vec![Halver::new(builder, reduction, &radices).strand()]
            })
        };
        radix_choices(layout.nodes()).into_iter().filter(fits).map(candidate).collect()
    }
}

/// The cost on the dearer of the first node, whose ranges are the largest, and the last, whose ranks are the least
/// aligned.
fn cost(problem: &Problem, reduction: Reduction, radices: &[usize]) -> Cost {
    let [first, last] =
        [0, problem.layout.nodes() - 1].map(|node| cost_along(node, problem, reduction, radices));
    if last.time_ns > first.time_ns { last } else { first }
}

fn cost_along(
    node: Node,
    Problem { layout, call, machine }: &Problem,
    reduction: Reduction,
    radices: &[usize],
) -> Cost {
    let (locals, leaders) = (layout.most_locals(), layout.most_locals().min(radices[0]));
    let merges = usize::from(call.collective.reduction().is_some());
    let ends_ns = machine.together_ns(locals, machine.copy_ns((1 + 2 * merges) * call.bytes));
    let mut cost = Cost { time_ns: ends_ns + 3 * machine.node_barrier_ns(locals - 1), ..Cost::default() };
    for team in Team::around(layout.nodes(), radices, node) {
        let (segments, count) = (team.nodes.len(), team.parts().count());
        let rows: Vec<_> = team.parts().map(|part| count_values(layout, part.nodes, reduction)).collect();
        // Where parts are uneven, the smallest has the longest segments, and they may lie beside the new ones.
        let (held_bytes, is_even) = (call.bytes / (segments / count), segments.is_multiple_of(count));
        let moved_bytes =
            held_bytes - if is_even || segments < 2 * count { call.bytes / segments } else { 0 };
        let peers = if is_even { count - 1 } else { 2 * count - 1 };
        let most_rows = rows.into_iter().max().unwrap_or(1);
        for bytes in [most_rows * moved_bytes, moved_bytes] {
            cost.time_ns += machine.round_ns(peers, bytes, leaders);
            (cost.hops, cost.link_bytes) = (cost.hops + 1, cost.link_bytes + bytes);
        }
        cost.peers += peers;
        cost.time_ns +=
            merges * machine.together_ns(leaders, machine.copy_ns(3 * most_rows * held_bytes / leaders));
    }
    cost
}

/// A range of nodes that share the buffer, and the radices by which it is cut further.
#[derive(Clone)]
struct Team<'a> {
    nodes: Range<Node>,
    radices: &'a [usize],
}

impl<'a> Team<'a> {
    /// The teams of several nodes that `node` is in, the largest first.
    fn around(nodes: usize, radices: &'a [usize], node: Node) -> impl Iterator<Item = Self> {
        let inner = move |team: &Self| (team.nodes.len() > 1).then(|| team.part_of(node).1);
        std::iter::successors(Some(Self { nodes: 0..nodes, radices }), inner)
            .filter(|team| team.nodes.len() > 1)
    }

    fn parts(&self) -> impl Iterator<Item = Self> {
        parts(self.nodes.clone(), self.radices[0]).map(|nodes| Self { nodes, radices: &self.radices[1..] })
    }

    fn part_of(&self, node: Node) -> (usize, Self) {
        self.parts()
            .enumerate()
            .find(|(_, part)| part.nodes.contains(&node))
            .expect("the node is in the team")
    }

    fn position_of(&self, node: Node) -> usize {
        if self.nodes.len() == 1 {
            return 0;
        }
        let (index, part) = self.part_of(node);
        part.position_of(node) * self.parts().count() + index
    }

    fn node_in(&self, position: usize) -> Node {
        if self.nodes.len() == 1 {
            return self.nodes.start;
        }
        let count = self.parts().count();
        self.parts().nth(position % count).expect("there are so many").node_in(position / count)
    }
}

/// The values that a node holds of its segment, a row for each.
struct Holding {
    segment: Range<usize>,
    first: BufferOffset,
    operands: Vec<Operand<usize>>,
}

impl Holding {
    fn place(&self, row: usize, offset: usize) -> BufferOffset {
        self.first + row * self.segment.len() + (offset - self.segment.start)
    }
}

/// Writes one rank's strand.
struct Halver<'a> {
    builder: &'a mut PlanBuilder,
    reduction: Reduction,
    radices: &'a [usize],
    merger: Merger,
    node_barrier: NodeBarrier,
    steps: Vec<Step>,
}

impl<'a> Halver<'a> {
    fn new(builder: &'a mut PlanBuilder, reduction: Reduction, radices: &'a [usize]) -> Self {
        let (merger, node_barrier) =
            (Merger::new(builder, reduction, builder.call.bytes), NodeBarrier::new(builder, 0));
        Self { builder, reduction, radices, merger, node_barrier, steps: Vec::new() }
    }

    fn strand(mut self) -> Strand {
        let (layout, bytes, locals) =
            (self.builder.layout.clone(), self.builder.call.bytes, self.builder.locals);
        let teams: Vec<_> = Team::around(layout.nodes(), self.radices, self.builder.node).collect();
        let leaders = self.leaders_on(self.builder.node);
        let result = match self.builder.call.collective {
            Collective::Broadcast { root } => self.deal_segments(&teams, root),
            _ => self.reduce_segments(&teams),
        };
        for (index, team) in teams.iter().enumerate() {
            // Results go back to the nodes that their values came from.
            self.trade(team, result, self.partners(team));
            self.node_barrier.hold(
                leaders,
                if index + 1 == teams.len() { locals } else { leaders },
                &mut self.steps,
            );
        }
        if self.builder.wants_result() {
            copy(&mut self.steps, result, Space::Output.at(0), bytes);
        }
        Strand::once(self.steps)
    }

    /// The first half of an allreduce. Returns the place of the result, of which the leaders then see the node's segment.
    fn reduce_segments(&mut self, teams: &[Team]) -> BufferOffset {
        let (locals, leaders) = (self.builder.locals, self.leaders_on(self.builder.node));
        let mut holding = self.reduce_within_node();
        self.node_barrier.hold(locals, leaders, &mut self.steps);
        for team in teams.iter().rev() {
            holding = self.scatter(team, &holding);
            self.node_barrier.hold(leaders, leaders, &mut self.steps);
        }
        let result = self.builder.shared(self.builder.call.bytes);
        if self.builder.local == 0 {
            let whole = 0..self.builder.layout.size();
            self.merge(&holding, &holding.segment, &[whole], result + holding.segment.start);
        }
        self.node_barrier.hold(1, leaders, &mut self.steps);
        result
    }

    /// The same for a broadcast.
    fn deal_segments(&mut self, teams: &[Team], root: Rank) -> BufferOffset {
        let PlanBuilder { node, rank, locals, .. } = *self.builder;
        let (home, bytes, leaders) =
            (self.builder.layout.node_of(root), self.builder.call.bytes, self.leaders_on(node));
        let result = self.builder.shared(bytes);
        if rank == root {
            copy(&mut self.steps, self.builder.input(), result, bytes);
        }
        self.node_barrier.hold(locals, leaders, &mut self.steps);
        for team in teams.iter().rev() {
            let told_by = |sender: Node, (peer, overlap): (Node, Range<usize>)| {
                (peer, if team.part_of(sender).1.nodes.contains(&home) { overlap } else { 0..0 })
            };
            let [inner, outer] = self.partners(team);
            let targets = outer.into_iter().map(|target| told_by(node, target)).collect();
            let sources = inner.into_iter().map(|source| told_by(source.0, source)).collect();
            self.trade(team, result, [targets, sources]);
            self.node_barrier.hold(leaders, leaders, &mut self.steps);
        }
        result
    }

    /// Every rank deposits its input, and reduces a share of all the node's.
    fn reduce_within_node(&mut self) -> Holding {
        let PlanBuilder { ref layout, node, local, locals, .. } = *self.builder;
        let (layout, bytes) = (layout.clone(), self.builder.call.bytes);
        let inputs = self.hold(0..bytes, layout.ranks_on(node).map(|rank| rank..rank + 1).collect());
        copy(&mut self.steps, self.builder.input(), inputs.place(local, 0), bytes);
        let results = values(&layout, node..node + 1, self.reduction);
        if results.len() == locals {
            return inputs;
        }
        self.node_barrier.hold(locals, locals, &mut self.steps);
        let (reduced, share) = (
            self.hold(0..bytes, results.clone()),
            cut_bytes(bytes, self.reduction.element_bytes, locals, local),
        );
        if !share.is_empty() {
            let staged = self.builder.scratch(results.len() * share.len());
            self.merge(&inputs, &share, &results, staged);
            self.file(staged, &share, &reduced, 0..results.len());
        }
        reduced
    }

    /// Passes the node's values to their holders in `team`, and collects each part's values of its new segment.
    fn scatter(&mut self, team: &Team, old: &Holding) -> Holding {
        let (layout, node) = (self.builder.layout.clone(), self.builder.node);
        let known: Vec<_> = team.parts().map(|part| values(&layout, part.nodes, self.reduction)).collect();
        let new = self.hold(self.segment_of(team, node), known.concat());
        let rows = |part: usize| {
            let first: usize = known[..part].iter().map(Vec::len).sum();
            first..first + known[part].len()
        };
        let (own, mut arrivals) = (team.part_of(node).0, Vec::new());
        for (peer, overlap) in self.holders(team, team, &old.segment) {
            let bytes = known[own].len() * overlap.len();
            let from = self.builder.scratch(bytes);
            self.merge(old, &overlap, &known[own], from);
            if peer == node {
                arrivals.push((from, overlap, own));
            } else {
                self.steps.push(Step::Send {
                    to: self.leader(team, peer, node),
                    tag: tag_for(bytes),
                    from,
                    bytes,
                });
            }
        }
        for (index, part) in team.parts().enumerate() {
            for (peer, overlap) in
                self.holders(team, &part, &new.segment).into_iter().filter(|(peer, _)| *peer != node)
            {
                let bytes = known[index].len() * overlap.len();
                let to = self.builder.scratch(bytes);
                self.steps.push(Step::PostReceive {
                    from: self.leader(team, peer, node),
                    tag: tag_for(bytes),
                    to,
                    bytes,
                });
                arrivals.push((to, overlap, index));
            }
        }
        await_posted(&mut self.steps);
        arrivals.into_iter().for_each(|(at, overlap, part)| self.file(at, &overlap, &new, rows(part)));
        new
    }

    /// The other nodes that hold some of this one's new segment before `team`'s round, and some of its old one after it.
    fn partners(&self, team: &Team) -> [Vec<(Node, Range<usize>)>; 2] {
        let node = self.builder.node;
        let (new, old) = (self.segment_of(team, node), self.segment_of(&team.part_of(node).1, node));
        let inner = team.parts().flat_map(|part| self.holders(team, &part, &new)).collect();
        [inner, self.holders(team, team, &old)].map(|mut holders| {
            holders.retain(|(peer, _)| *peer != node);
            holders
        })
    }

    /// Sends some bytes of the result to each target, and receives some from each source.
    fn trade(
        &mut self,
        team: &Team,
        result: BufferOffset,
        [targets, sources]: [Vec<(Node, Range<usize>)>; 2],
    ) {
        let node = self.builder.node;
        for (peer, part) in targets {
            let (to, bytes) = (self.leader(team, peer, node), part.len());
            self.steps.push(Step::Send { to, tag: tag_for(bytes), from: result + part.start, bytes });
        }
        for (peer, part) in sources {
            let (from, bytes) = (self.leader(team, peer, node), part.len());
            self.steps.push(Step::PostReceive { from, tag: tag_for(bytes), to: result + part.start, bytes });
        }
        await_posted(&mut self.steps);
    }

    /// The segment at `position` among `segments`. Edges are proportional, so that the segments of even parts nest exactly.
    fn segment(&self, segments: usize, position: usize) -> Range<usize> {
        let element_bytes = self.reduction.element_bytes;
        let edge = |position| self.builder.call.bytes / element_bytes * position / segments * element_bytes;
        edge(position)..edge(position + 1)
    }

    fn segment_of(&self, team: &Team, node: Node) -> Range<usize> {
        self.segment(team.nodes.len(), team.position_of(node))
    }

    /// The nodes of `among` that hold some of `bytes`, and which, if this rank deals with them in `team`'s round.
    fn holders(&self, team: &Team, among: &Team, bytes: &Range<usize>) -> Vec<(Node, Range<usize>)> {
        let segments = among.nodes.len();
        (bytes.start * segments / self.builder.call.bytes..segments)
            .map(|position| (position, self.segment(segments, position)))
            .take_while(|(_, segment)| segment.start < bytes.end)
            .map(|(position, segment)| {
                (among.node_in(position), segment.start.max(bytes.start)..segment.end.min(bytes.end))
            })
            .filter(|(peer, overlap)| {
                !overlap.is_empty() && self.leader(team, self.builder.node, *peer) == self.builder.rank
            })
            .collect()
    }

    fn leaders_on(&self, node: Node) -> usize {
        self.builder.layout.locals(node).min(self.radices[0])
    }

    /// The rank of `node` that deals with `peer` in `team`'s round.
    fn leader(&self, team: &Team, node: Node, peer: Node) -> Rank {
        self.builder.layout.rank_at(node, team.part_of(peer).0 % self.leaders_on(node))
    }

    fn hold(&mut self, segment: Range<usize>, values: Vec<Subtree>) -> Holding {
        let first = self.builder.shared(values.len() * segment.len());
        let mut operands: Vec<_> =
            values.into_iter().enumerate().map(|(at, ranks)| Operand { ranks, at }).collect();
        self.merger.arrange(&mut operands);
        Holding { segment, first, operands }
    }

    /// Reduces `bytes` of a holding to `results`, end to end.
    fn merge(&mut self, holding: &Holding, bytes: &Range<usize>, results: &[Subtree], to: BufferOffset) {
        let place = |&row: &usize| holding.place(row, bytes.start);
        self.merger.merge(&holding.operands, place, results, to.every(bytes.len()), &mut self.steps);
    }

    /// Stores values that lie end to end as `bytes` of some rows of a holding.
    fn file(&mut self, from: BufferOffset, bytes: &Range<usize>, holding: &Holding, rows: Range<usize>) {
        for (index, row) in rows.enumerate() {
            copy(&mut self.steps, from + index * bytes.len(), holding.place(row, bytes.start), bytes.len());
        }
    }
}
