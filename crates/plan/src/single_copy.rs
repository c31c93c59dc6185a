//! Single copy (CMA) inside a node: ranks expose their buffers, and the others read them where they lie.
//!
//! It saves the copy into shared space. It costs a system call for each block, pinning each page, and a second node
//! barrier, since a buffer's owner may not leave before its readers are done.

use crate::builder::{PlanBuilder, await_one, copy, cut};
use crate::limits::FETCH_BYTES;
use crate::{Algorithm, Candidate, Collective, Cost, Machine, Problem, Space, Step, Strand};

const EXPOSE: usize = 0;
const FETCH: usize = 1;

/// Readers of one buffer take turns at pinning its pages, and that is one part in this many of a fetch.
const OVERLAPPED_READERS: usize = 2;

/// The time for each of a node's `locals` ranks to read `blocks` of `bytes` from others. `None` if they may not.
pub(crate) fn time_ns(machine: &Machine, locals: usize, blocks: usize, bytes: usize) -> Option<usize> {
    let each_ns = machine.fetch_ns(blocks * bytes.div_ceil(FETCH_BYTES), blocks * bytes)?;
    (locals > 1).then(|| machine.together_ns(locals, each_ns) + machine.node_barrier_ns(locals - 1))
}

/// A variant of `algorithm` for a broadcast or a scatter on one node: the others read the root's buffer.
pub(crate) fn from_root(algorithm: &dyn Algorithm, problem: &Problem) -> Option<Candidate> {
    let Problem { layout, call, machine } = problem;
    if layout.nodes() > 1
        || !matches!(call.collective, Collective::Broadcast { .. } | Collective::Scatter { .. })
    {
        return None;
    }
    let time_ns = machine.node_barrier_ns(layout.size() - 1) + crowd_ns(machine, layout.size(), call.bytes)?;
    let (name, cost) = (format!("{}:copies=1", algorithm.name()), Cost { time_ns, ..Cost::default() });
    Some(Candidate::new(name, cost, problem, |builder| strands(builder).into()))
}

/// The time for all the others to read the same `bytes` from one of a node's `locals` ranks.
fn crowd_ns(machine: &Machine, locals: usize, bytes: usize) -> Option<usize> {
    let in_turn_ns = machine.fetch_ns(0, bytes)? * (locals - 1) / OVERLAPPED_READERS;
    Some(time_ns(machine, locals, 1, bytes)?.max(in_turn_ns))
}

/// The first two strands of a broadcast, a scatter, an allgather or an all-to-all, for the blocks that stay on the node.
pub(crate) fn strands(builder: &PlanBuilder) -> [Strand; 2] {
    let reader = Reader { builder: builder.clone(), pieces: builder.call.bytes.div_ceil(FETCH_BYTES) };
    [
        Strand::once(expose(builder)),
        Strand::repeat(reader.rounds(), move |round, steps| reader.read(round, steps)),
    ]
}

fn expose(builder: &PlanBuilder) -> Vec<Step> {
    let entered = Step::Signal { mark: 1 };
    let blocks = match builder.call.collective {
        Collective::Broadcast { root } | Collective::Scatter { root } if root != builder.rank => {
            return vec![entered, builder.await_all(EXPOSE, 1)];
        }
        Collective::Alltoall | Collective::Scatter { .. } => builder.layout.size(),
        _ => 1,
    };
    vec![
        Step::Expose { from: builder.input(), bytes: blocks * builder.call.bytes },
        entered,
        builder.await_all(FETCH, 1),
    ]
}

struct Reader {
    builder: PlanBuilder,
    /// How many pieces one block is read in.
    pieces: usize,
}

impl Reader {
    fn rounds(&self) -> usize {
        self.pieces * if self.builder.call.collective.root().is_some() { 1 } else { self.builder.locals }
    }

    fn read(&self, round: usize, steps: &mut Vec<Step>) {
        let PlanBuilder { layout, call, rank, node, .. } = &self.builder;
        // Readers of one process contend for its page tables, so each starts at another owner or piece.
        let local = match call.collective.root() {
            Some(root) => layout.local_of(root),
            None => (self.builder.local + round / self.pieces) % self.builder.locals,
        };
        let piece = cut(call.bytes, self.pieces, (self.builder.local + round) % self.pieces);
        let (from_block, to_block) = match call.collective {
            Collective::Alltoall => (*rank, layout.rank_at(*node, local)),
            Collective::Allgather => (0, layout.rank_at(*node, local)),
            Collective::Scatter { .. } => (*rank, 0),
            _ => (0, 0),
        };
        let offset = from_block * call.bytes + piece.start;
        let to = Space::Output.at(to_block * call.bytes + piece.start);
        if local != self.builder.local {
            steps
                .extend([await_one(local, EXPOSE, 1), Step::Fetch { local, offset, to, bytes: piece.len() }]);
        } else if self.builder.wants_result() && self.builder.input() + offset != to {
            copy(steps, self.builder.input() + offset, to, piece.len());
        }
        if round + 1 == self.rounds() {
            steps.push(Step::Signal { mark: 1 });
        }
    }
}
