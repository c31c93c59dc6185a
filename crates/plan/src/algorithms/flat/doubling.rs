//! The flat allreduce: recursive doubling over ranks (Thakur, Rabenseifner and Gropp, IJHPCA 2005), blind to nodes.
//!
//! Each round is one level of the [order](crate::order)'s tree: the ranks under two siblings trade values, and all
//! combine them. Where the right sibling has fewer ranks, those on the left pass its value on by doubling. Five
//! ranks:
//!
//! ```text
//! round 1   0 <-> 1    2 <-> 3
//! round 2   0 <-> 2    1 <-> 3
//! round 3   0 <-> 4    then x4 goes 0 -> 1, and then 0 -> 2 and 1 -> 3
//! ```
//!
//! Partners on one node read each other's values in shared space.
//!
//! Serves any layout, while all that a node is sent needs no credit. Costs up to two hops for each doubling of the
//! ranks, and on the link the buffer once for each of a node's ranks in each round that leaves the node.

use std::iter::successors;

use crate::builder::{AWAIT_RECEIVE, PlanBuilder, await_one, copy};
use crate::limits::{LINE_BYTES, MESSAGE_BYTES, SAMPLED_NODES, UNCREDITED_BYTES};
use crate::{BufferOffset, Candidate, Cost, Problem, Rank, Rows, Space, Step, Strand};

const TAG: u8 = 0;

pub(super) fn candidate(problem: &Problem) -> Option<Candidate> {
    let Problem { layout, call, .. } = problem;
    let heard_bytes = levels(layout.size()) as usize * layout.most_locals() * call.bytes;
    let fits = call.bytes <= MESSAGE_BYTES && heard_bytes <= UNCREDITED_BYTES;
    if layout.size() == 1 || !fits {
        return None;
    }
    Some(Candidate::new(super::NAME.to_owned(), cost(problem), problem, |builder| vec![strand(builder)]))
}

fn levels(size: usize) -> u32 {
    size.next_power_of_two().ilog2()
}

/// The two siblings of a round, as one rank under them sees them.
struct Siblings {
    rank: Rank,
    /// The first ranks of the left and of the right sibling.
    left: Rank,
    right: Rank,
    right_ranks: usize,
}

impl Siblings {
    /// `None` if the rank's subtree has no sibling at this level.
    fn new(size: usize, level: u32, rank: Rank) -> Option<Self> {
        let left = rank - rank % (2 << level);
        let right = left + (1 << level);
        (right < size).then(|| Self { rank, left, right, right_ranks: (size - right).min(1 << level) })
    }

    /// The rank at the same position under the other sibling.
    fn partner(&self) -> Option<Rank> {
        let partner = self.rank ^ (self.right - self.left);
        (partner < self.right + self.right_ranks).then_some(partner)
    }

    /// How many ranks on the left have the right's value before each doubling.
    fn reaches(&self) -> impl Iterator<Item = usize> + use<> {
        let width = self.right - self.left;
        successors(Some(self.right_ranks), |reach| Some(2 * reach)).take_while(move |&reach| reach < width)
    }

    /// Who tells this rank the other sibling's value.
    fn source(&self) -> Rank {
        let reach = || self.reaches().take_while(|&reach| self.left + reach <= self.rank).last();
        self.partner().unwrap_or_else(|| self.rank - reach().expect("only the first few have partners"))
    }

    /// The ranks to which this one passes the other sibling's value.
    fn followers(&self) -> impl Iterator<Item = Rank> {
        let later = self.reaches().filter(|reach| self.rank < self.left + reach);
        later.map(|reach| self.rank + reach).filter(|&follower| follower < self.right)
    }
}

/// Whatever crosses between nodes anywhere delays everybody in the end, so each round costs what its worst node pays.
fn cost(Problem { layout, call, machine }: &Problem) -> Cost {
    let (size, locals) = (layout.size(), layout.most_locals());
    let combine_ns = machine.together_ns(locals, machine.copy_ns(3 * call.bytes));
    // A partner on the node fetches the counter, and then the value.
    let near_ns = 2 * machine.node_barrier_ns(usize::from(locals > 1));
    let mut cost = Cost { time_ns: combine_ns, ..Cost::default() };
    // An odd stride meets nodes of every alignment.
    let sample = (0..layout.nodes()).rev().step_by((layout.nodes() / SAMPLED_NODES) | 1);
    for level in 0..levels(size) {
        let is_far = |&rank: &Rank| {
            Siblings::new(size, level, rank)
                .is_some_and(|pair| layout.node_of(pair.source()) != layout.node_of(rank))
        };
        let mut far = 0;
        for node in sample.clone() {
            // Every rank works this out for each new size of call, so the nodes that cannot matter are passed over.
            let ends = [node, node + 1].map(|node| layout.first_sorted_rank(node));
            let has_whole_subtrees = layout.is_block() && ends.iter().all(|end| end % (2 << level) == 0);
            if !has_whole_subtrees && layout.locals(node) > far {
                far = far.max(layout.ranks_on(node).filter(is_far).count());
            }
        }
        let doublings = Siblings::new(size, level, size - 1).map_or(0, |pair| pair.reaches().count());
        let (hops, bytes) = (if far > 0 { 1 + doublings } else { 0 }, far * call.bytes);
        cost.time_ns += hops * machine.hop_ns + (1 + doublings) * near_ns + combine_ns;
        cost.time_ns += machine.link_ns(bytes) + machine.socket_ns(far, bytes, far);
        cost.peers = (cost.peers + far).min(layout.nodes() - 1);
        (cost.hops, cost.link_bytes) = (cost.hops + hops, cost.link_bytes + bytes);
    }
    cost
}

/// Each rank has two cells for each round: its own subtree's value, and the sibling's. Filling one raises its counter.
struct Cells {
    rows: Rows,
    locals: usize,
}

impl Cells {
    fn place(&self, local: usize, cell: usize) -> BufferOffset {
        self.rows.row(cell * self.locals + local)
    }

    /// Makes one of this rank's cells known to `targets`.
    fn tell(
        &self,
        builder: &PlanBuilder,
        cell: usize,
        targets: impl Iterator<Item = Rank>,
        steps: &mut Vec<Step>,
    ) {
        let (from, bytes) = (self.place(builder.local, cell), builder.call.bytes);
        steps.push(Step::Signal { mark: cell + 1 });
        let far = targets.filter(|&rank| builder.layout.node_of(rank) != builder.node);
        steps.extend(far.map(|to| Step::Send { to, tag: TAG, from, bytes }));
    }

    /// Fetches a cell that `source` tells of.
    fn hear(
        &self,
        builder: &PlanBuilder,
        source: Rank,
        cell: usize,
        to: BufferOffset,
        steps: &mut Vec<Step>,
    ) {
        if builder.layout.node_of(source) != builder.node {
            return steps.extend([
                Step::PostReceive { from: source, tag: TAG, to, bytes: builder.call.bytes },
                AWAIT_RECEIVE,
            ]);
        }
        let local = builder.layout.local_of(source);
        steps.push(await_one(local, 0, cell + 1));
        copy(steps, self.place(local, cell), to, builder.call.bytes);
    }
}

fn strand(builder: &mut PlanBuilder) -> Strand {
    let (size, bytes) = (builder.layout.size(), builder.call.bytes);
    let count = 2 * levels(size) as usize;
    let stride = bytes.next_multiple_of(LINE_BYTES);
    let cells =
        Cells { rows: builder.shared(count * builder.locals * stride).every(stride), locals: builder.locals };
    let place = |cell| if cell == count { Space::Output.at(0) } else { cells.place(builder.local, cell) };
    let mut steps = Vec::new();
    copy(&mut steps, builder.input(), place(0), bytes);
    for (level, own) in (0..).zip((0..count).step_by(2)) {
        let (other, to) = (own + 1, place(own + 2));
        let Some(pair) = Siblings::new(size, level, builder.rank) else {
            steps.push(Step::Fold { from: place(own).every(0), count: 1, to, bytes });
            continue;
        };
        cells.tell(builder, own, pair.partner().into_iter(), &mut steps);
        let told = if pair.partner().is_some() { own } else { other };
        cells.hear(builder, pair.source(), told, place(other), &mut steps);
        cells.tell(builder, other, pair.followers(), &mut steps);
        let (left, right) = if builder.rank < pair.right { (own, other) } else { (other, own) };
        steps.push(Step::Combine { left: place(left), right: place(right), to, bytes });
    }
    Strand::once(steps)
}
