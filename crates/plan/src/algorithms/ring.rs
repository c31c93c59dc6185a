//! Allreduce and allgather round a ring of nodes (Patarasuk and Yuan, JPDC 2009), for long data.
//!
//! Every node starts pieces on their way, and talks to its two neighbours only. In an allgather a piece is a part of
//! the blocks of its node, and goes round once. In an allreduce it is a slice of the buffer, which gathers a node's
//! inputs at each stop of a first lap and is handed out on a second. On three nodes:
//!
//! ```text
//! stop      0     1        2           3      4
//! slice A   a0    a0+a1    a0+a1+a2    at 0   at 1      complete on node 2
//! slice B   b1    b1+b2    b1+b2+b0    at 1   at 2      complete on node 0
//! slice C   c2    c2+c0    c2+c0+c1    at 2   at 0      complete on node 1
//! ```
//!
//! So each slice is combined in another order, and none in the reference order. That is why it serves only operations
//! that are free of order. A node starts several pieces abreast, so its link is busy while one of them is merged.
//!
//! Serves any size on several nodes. Costs a hop a node on each lap, and on the link all but one node's share of the
//! result on each lap.

use std::sync::Arc;

use crate::builder::{PlanBuilder, cut_bytes};
use crate::order::Subtree;
use crate::pipeline::{self, LEAST_WINDOW_SLABS, Pipeline, PipelineParams, Route, Visit};
use crate::{Algorithm, Candidate, Collective, Cost, Layout, Node, Problem};

/// Short data is still cut into pieces that travel abreast, as long as each is worth a message.
const LEAST_SLAB_BYTES: usize = 8 << 10;

pub(super) struct Ring;

impl Algorithm for Ring {
    fn name(&self) -> &'static str {
        "ring"
    }

    fn variants(&self, problem: &Problem) -> Vec<Candidate> {
        let Some((laps, params)) = Laps::new(problem) else { return Vec::new() };
        let (cost, laps, known) = (laps.cost(problem, params), Arc::new(laps), problem.clone());
        let build = move |builder: &mut PlanBuilder| Pipeline::strands(builder, &known, laps.clone(), params);
        vec![Candidate::new(self.name().to_owned(), cost, problem, build)]
    }
}

/// Visits go by *batch*, then by stop, then by the pieces that travel abreast in a batch.
struct Laps {
    layout: Arc<Layout>,
    reducing: bool,
    bytes: usize,
    element_bytes: usize,
    /// How many parts the buffer, or each block, is cut into.
    parts: usize,
    batches: usize,
    abreast: usize,
    hops: usize,
}

impl Laps {
    fn new(problem: &Problem) -> Option<(Self, PipelineParams)> {
        let (layout, call, nodes) = (problem.layout.clone(), problem.call.clone(), problem.layout.nodes());
        let (reducing, rows, hops, sharers) = match call.collective {
            _ if nodes == 1 => return None,
            Collective::Allreduce(reduction) if !reduction.ordered => (true, 1, 2 * (nodes - 1), nodes),
            Collective::Allgather => (false, layout.most_locals(), nodes - 1, 1),
            _ => return None,
        };
        let pieces = call.bytes.div_ceil(sharers * pipeline::most_part_bytes(problem, rows));
        let pieces = pieces.max((rows * call.bytes / sharers / LEAST_SLAB_BYTES).min(LEAST_WINDOW_SLABS));
        let batches = pieces.div_ceil(LEAST_WINDOW_SLABS);
        let abreast = pieces.div_ceil(batches);
        let (parts, element_bytes) = (batches * abreast * sharers, call.collective.element_bytes());
        let part_bytes = cut_bytes(call.bytes, element_bytes, parts, 0).len();
        let params =
            PipelineParams { visits: batches * (hops + 1) * abreast, lag: abreast, part_bytes, rows };
        let laps = Self { layout, reducing, bytes: call.bytes, element_bytes, parts, batches, abreast, hops };
        params.fits(problem).then_some((laps, params))
    }

    fn cost(&self, problem: &Problem, params: PipelineParams) -> Cost {
        let (size, nodes) = (self.layout.size(), self.layout.nodes());
        let (link_bytes, copied_bytes) = if self.reducing {
            (self.bytes.div_ceil(nodes) * self.hops, 3 * self.bytes)
        } else {
            let fewest_locals = (0..nodes).map(|node| self.layout.locals(node)).min().unwrap_or(0);
            (self.bytes * (size - fewest_locals), self.bytes * (size + 1))
        };
        let stage_ns = params.stage_ns(problem);
        let steady_ns = params.steady_ns(problem, link_bytes, copied_bytes);
        Cost {
            hops: self.hops,
            link_bytes,
            peers: (nodes - 1).min(2),
            time_ns: stage_ns + steady_ns.max(self.batches * self.hops * stage_ns),
        }
    }
}

impl Route for Laps {
    fn visit(&self, node: Node, index: usize) -> Visit {
        let (nodes, stops_made) = (self.layout.nodes(), index / self.abreast);
        let (batch, stop) = (stops_made / (self.hops + 1), stops_made % (self.hops + 1));
        let (origin, piece) =
            ((node + 2 * nodes - stop) % nodes, batch * self.abreast + index % self.abreast);
        let (part, rows, last_loading_stop) = if self.reducing {
            (piece * nodes + origin, 1, nodes - 1)
        } else {
            (piece, self.layout.locals(origin), 0)
        };
        Visit {
            part: cut_bytes(self.bytes, self.element_bytes, self.parts, part),
            origin,
            arrives: stop > 0,
            loads: stop <= last_loading_stop,
            unloads: stop >= last_loading_stop,
            leaving_rows: if stop < self.hops { rows } else { 0 },
        }
    }

    fn values_after(&self, _: Node) -> Vec<Subtree> {
        std::iter::once(0..self.layout.size()).collect()
    }
}
