//! One copy inside a node: ranks lend their buffers, and the others read them where they lie.
//!
//! It saves the copy into shared space. It costs a system call for each block, pinning each page, and a second
//! meeting, since a lender may not leave before its readers are done.

use crate::limits::FETCH_BYTES;
use crate::site::{Site, await_one, copy, cut};
use crate::{Algorithm, Candidate, Collective, Cost, Machine, Problem, Space, Step, Strand};

const LEND: usize = 0;
const FETCH: usize = 1;

/// Readers of one buffer take turns at pinning its pages, and that is one part in this many of a fetch.
const OVERLAPPED_READERS: usize = 2;

/// For each of a node's `locals` ranks to read `blocks` of `bytes` from others. `None` if they may not.
pub(crate) fn time_ns(machine: &Machine, locals: usize, blocks: usize, bytes: usize) -> Option<usize> {
    let each_ns = machine.fetch_ns(blocks * bytes.div_ceil(FETCH_BYTES), blocks * bytes)?;
    (locals > 1).then(|| machine.together_ns(locals, each_ns) + machine.meeting_ns(locals - 1))
}

/// A variant of `algorithm` for a broadcast or a scatter on one node: the others read the root's buffer.
pub(crate) fn from_root(algorithm: &dyn Algorithm, problem: &Problem) -> Option<Candidate> {
    let Problem { layout, call, machine } = problem;
    if layout.nodes() > 1
        || !matches!(call.collective, Collective::Broadcast { .. } | Collective::Scatter { .. })
    {
        return None;
    }
    let time_ns = machine.meeting_ns(layout.size() - 1) + crowd_ns(machine, layout.size(), call.bytes)?;
    let (name, cost) = (format!("{}:copies=1", algorithm.name()), Cost { time_ns, ..Cost::default() });
    Some(Candidate::new(name, cost, problem, |site| strands(site).into()))
}

/// For all the others to read the same `bytes` from one of a node's `locals` ranks.
fn crowd_ns(machine: &Machine, locals: usize, bytes: usize) -> Option<usize> {
    let in_turn_ns = machine.fetch_ns(0, bytes)? * (locals - 1) / OVERLAPPED_READERS;
    Some(time_ns(machine, locals, 1, bytes)?.max(in_turn_ns))
}

/// The first two strands of a broadcast, a scatter, an allgather or an all-to-all, for the blocks that stay on the node.
pub(crate) fn strands(site: &Site) -> [Strand; 2] {
    let reader = Reader { site: site.clone(), pieces: site.call.bytes.div_ceil(FETCH_BYTES) };
    [Strand::once(lend(site)), Strand::repeat(reader.rounds(), move |round, steps| reader.read(round, steps))]
}

fn lend(site: &Site) -> Vec<Step> {
    let entered = Step::Signal { mark: 1 };
    let blocks = match site.call.collective {
        Collective::Broadcast { root } | Collective::Scatter { root } if root != site.rank => {
            return vec![entered, site.await_all(LEND, 1)];
        }
        Collective::Alltoall | Collective::Scatter { .. } => site.layout.size(),
        _ => 1,
    };
    vec![
        Step::Lend { from: site.input(), bytes: blocks * site.call.bytes },
        entered,
        site.await_all(FETCH, 1),
    ]
}

struct Reader {
    site: Site,
    /// Of one block.
    pieces: usize,
}

impl Reader {
    fn rounds(&self) -> usize {
        self.pieces * if self.site.call.collective.root().is_some() { 1 } else { self.site.locals }
    }

    fn read(&self, round: usize, steps: &mut Vec<Step>) {
        let Site { layout, call, rank, node, .. } = &self.site;
        // Readers of one process contend for its page tables, so each starts at another lender or piece.
        let local = match call.collective.root() {
            Some(root) => layout.local_of(root),
            None => (self.site.local + round / self.pieces) % self.site.locals,
        };
        let piece = cut(call.bytes, self.pieces, (self.site.local + round) % self.pieces);
        let (from_block, to_block) = match call.collective {
            Collective::Alltoall => (*rank, layout.rank_at(*node, local)),
            Collective::Allgather => (0, layout.rank_at(*node, local)),
            Collective::Scatter { .. } => (*rank, 0),
            _ => (0, 0),
        };
        let offset = from_block * call.bytes + piece.start;
        let to = Space::Output.at(to_block * call.bytes + piece.start);
        if local != self.site.local {
            steps.extend([await_one(local, LEND, 1), Step::Fetch { local, offset, to, bytes: piece.len() }]);
        } else if self.site.wants_result() && self.site.input() + offset != to {
            copy(steps, self.site.input() + offset, to, piece.len());
        }
        if round + 1 == self.rounds() {
            steps.push(Step::Signal { mark: 1 });
        }
    }
}
