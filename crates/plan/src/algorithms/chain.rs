//! Broadcast, reduce and scan along a pipelined chain of nodes (Pjesivac-Grbovic et al., Cluster Computing 2007), for long
//! data.
//!
//! The buffer goes from node to node in pieces: away from the root in a broadcast, towards it in a reduce. To keep the
//! [order](crate::order), a piece of a reduce carries one value for each complete subtree that its sender knows. For 7
//! ranks on nodes `{0 1} {2} {3 4} {5 6}` with the root on the second:
//!
//! ```text
//! node 2 sends   x3, x4
//! node 3 sends   x3, ((x4 x5) x6)
//! node 0 sends   (x0 x1), x3, ((x4 x5) x6)      and node 1 finishes
//! ```
//!
//! A scan is a reduce towards the last node, in which each node also scans what has arrived and its own ranks' values.
//! Its ranks must be consecutive.
//!
//! A barrier runs alongside, since the head of the chain would otherwise hear from nobody.
//!
//! Serves any size on several nodes, unless the placement keeps too many values apart. Costs a hop and a piece's time
//! on the link for each node, and on the busiest link the buffer once for each value.

use std::sync::Arc;

use crate::builder::{PlanBuilder, cut_bytes};
use crate::hierarchical::Hierarchical;
use crate::machine::overlapped_ns;
use crate::order::{Subtree, coalesce, values};
use crate::pipeline::{self, PIPELINE_STRANDS, Pipeline, PipelineParams, Route, Visit};
use crate::{Algorithm, Candidate, Collective, Cost, Layout, Node, Problem, Reduction};

/// With more values in a piece, sending each to an owner is always quicker.
const MOST_VALUES: usize = 6;

pub(super) struct Chain;

impl Algorithm for Chain {
    fn name(&self) -> &'static str {
        "chain"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Some((line, params)) = Line::new(problem) else { return Vec::new() };
        let (line, known) = (Arc::new(line), problem.clone());
        let build = move |builder: &mut PlanBuilder| {
            let mut strands = Pipeline::strands(builder, &known, line.clone(), params);
            strands.push(Hierarchical::barrier(&known)(builder, PIPELINE_STRANDS));
            strands
        };
        vec![Candidate::new(self.name().to_owned(), cost(problem, params), problem, build)]
    }
}

fn cost(problem: &Problem, params: PipelineParams) -> Cost {
    let (call, hops) = (&problem.call, problem.layout.nodes() - 1);
    let link_bytes = params.rows * call.bytes;
    let copied_bytes = call.bytes * if call.collective.reduction().is_some() { 3 } else { 1 };
    let (stage_ns, steady_ns) =
        (params.stage_ns(problem), params.steady_ns(problem, link_bytes, copied_bytes));
    // One hop counts in full, since the head has to hear from the others.
    Cost {
        hops,
        link_bytes,
        peers: hops.min(2),
        time_ns: steady_ns + stage_ns + overlapped_ns((hops - 1) * stage_ns),
    }
}

/// Each visit is one piece, with the same number on every node.
struct Line {
    nodes: usize,
    head: Node,
    bytes: usize,
    element_bytes: usize,
    pieces: usize,
    /// Whether only the last node has a result.
    is_reduce: bool,
    /// In a reduce, what each node passes on, starting with the head.
    values: Option<Vec<Vec<Subtree>>>,
}

impl Line {
    fn new(problem: &Problem) -> Option<(Self, PipelineParams)> {
        let Problem { layout, call, machine } = problem;
        let nodes = layout.nodes();
        let home = match call.collective {
            _ if nodes == 1 => return None,
            Collective::Broadcast { root } | Collective::Reduce { root, .. } => layout.node_of(root),
            Collective::Scan { .. } if layout.is_block() => nodes - 1,
            _ => return None,
        };
        let (head, values) = match call.collective.reduction() {
            Some(reduction) => ((home + 1) % nodes, Some(accumulate(layout, home + 1, reduction)?)),
            None => (home, None),
        };
        let rows = values.iter().flatten().map(Vec::len).max().unwrap_or(1);
        // Filling the chain takes a piece's time for each hop, and each piece costs a message: balance the two.
        let message_bytes = machine.message_ns * machine.link_bytes_per_ms / 1_000_000;
        let balanced_bytes = (call.bytes / rows / (nodes - 1)).saturating_mul(message_bytes).isqrt();
        let part_bytes = balanced_bytes.max(message_bytes).clamp(1, pipeline::most_part_bytes(problem, rows));
        let element_bytes = call.collective.element_bytes();
        let pieces = call.bytes.div_ceil(part_bytes.next_multiple_of(element_bytes));
        let part_bytes = cut_bytes(call.bytes, element_bytes, pieces, 0).len();
        let params = PipelineParams { visits: pieces, lag: 0, part_bytes, rows };
        let is_reduce = matches!(call.collective, Collective::Reduce { .. });
        let line = Self { is_reduce, nodes, head, bytes: call.bytes, element_bytes, pieces, values };
        params.fits(problem).then_some((line, params))
    }

    fn position(&self, node: Node) -> usize {
        (node + self.nodes - self.head) % self.nodes
    }
}

/// The values known at each node of the chain from `head`, unless they get too many.
fn accumulate(layout: &Layout, head: Node, reduction: Reduction) -> Option<Vec<Vec<Subtree>>> {
    let mut all: Vec<Vec<Subtree>> = Vec::new();
    for node in (head..head + layout.nodes()).map(|node| node % layout.nodes()) {
        let own = values(layout, node..node + 1, reduction);
        let known = coalesce(all.last().into_iter().flatten().cloned().chain(own), layout.size(), reduction);
        all.push((known.len() <= MOST_VALUES).then_some(known)?);
    }
    Some(all)
}

impl Route for Line {
    fn visit(&self, node: Node, index: usize) -> Visit {
        let position = self.position(node);
        let (is_head, is_tail) = (position == 0, position == self.nodes - 1);
        let rows = self.values.as_ref().map_or(1, |values| values[position].len());
        Visit {
            part: cut_bytes(self.bytes, self.element_bytes, self.pieces, index),
            origin: self.head,
            arrives: !is_head,
            loads: is_head || self.values.is_some(),
            unloads: is_tail || !self.is_reduce,
            leaving_rows: if is_tail { 0 } else { rows },
        }
    }

    fn values_after(&self, node: Node) -> Vec<Subtree> {
        self.values.as_ref().map_or_else(Vec::new, |values| values[self.position(node)].clone())
    }
}
