//! The vector collectives, whose counts only the two ends of each pair know: alltoallv, gatherv and scatterv.
//!
//! No rank knows enough to choose among algorithms, so there is one, and it follows the data. All that a node has for
//! another is one *run* of bytes: each sender's blocks in turn. With ranks `a b` sending to `x y z`:
//!
//! ```text
//! run     a>x a>x a>x a>z b>x b>y b>y b>y b>y b>y b>z        a has nothing for y
//!         [ head    ] [ slab        ] [ slab        ]
//! ```
//!
//! A node's ranks first add up their counts in a [`CountExchange`], after which each knows where its blocks lie in every run.
//! That takes no message. The [head](heads) of each run goes at once, so a small call costs one hop. The
//! [rest](stream) is streamed under credit, all runs in proportion. Blocks that stay [on the node](local) go
//! through a ring for each sender meanwhile, or are read [directly](single_copy).
//!
//! A run of few or large blocks is left empty, and they take the direct [route] instead. Short blocks on a single node
//! are [packed] with no adding up.

mod balance;
mod count_exchange;
mod count_table;
mod heads;
mod listing;
mod local;
mod packed;
mod route;
mod single_copy;
mod slabs;
mod stream;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::balance::unpaired_run;
pub use self::count_exchange::{CountExchange, Discord};
use self::count_table::{CountTable, Run};
pub use self::packed::Summary;
use crate::builder::PlanBuilder;
use crate::hierarchical::Hierarchical;
use crate::limits::{DIRECT_PEERS, HEAD_BYTES, PACKED_SLAB_BYTES, UNCREDITED_BYTES};
use crate::stream::QUEUED_WINDOW_SLABS;
use crate::{Counts, Layout, Machine, Node, Problem, Rank, Strand};

const HEADS: usize = 0;
const BARRIER: usize = 1;
const STREAM: usize = 2;
const LOCAL: usize = STREAM + stream::STRANDS;
const SINGLE_COPY: usize = LOCAL + 2;
const DIRECT: usize = SINGLE_COPY + 2;

/// Who may send to whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Flow {
    /// Everybody to everybody: alltoallv and alltoallw.
    AllToAll,
    /// Everybody to the root: gatherv.
    To(Rank),
    /// The root to everybody: scatterv.
    From(Rank),
}

impl Flow {
    /// The root, if there is one.
    pub fn root(self) -> Option<Rank> {
        match self {
            Self::AllToAll => None,
            Self::To(root) | Self::From(root) => Some(root),
        }
    }

    /// The ranks that send, in a communicator of `size`.
    pub fn senders(self, size: usize) -> Range<Rank> {
        if let Self::From(root) = self { root..root + 1 } else { 0..size }
    }

    /// The ranks that receive.
    pub fn receivers(self, size: usize) -> Range<Rank> {
        if let Self::To(root) = self { root..root + 1 } else { 0..size }
    }

    /// How many of a rank's `blocks` it sends. They come first in its counts.
    pub(crate) fn sent_blocks(self, blocks: usize) -> usize {
        match self {
            Self::AllToAll => blocks / 2,
            Self::To(_) => 1,
            Self::From(_) => blocks - 1,
        }
    }

    /// The size of all that a rank with these counts sends.
    pub fn sent_bytes(self, counts: &Counts) -> usize {
        counts.start(self.sent_blocks(counts.blocks()))
    }
}

/// How runs are cut, and who carries the parts. It is the same on every node.
#[derive(Clone, Copy)]
struct Shape {
    head_bytes: usize,
    slab_bytes: usize,
    window_bytes: usize,
    /// The most that the ring of each way may take.
    ring_bytes: usize,
    /// How many leaders take turns with one run.
    spread: usize,
    /// How many slabs a node writes to its sockets at once.
    writers: usize,
    /// Whether nodes of several ranks tally their blocks, to choose a [route] for each run.
    has_tallies: bool,
    /// Whether empty runs have no heads, so that a [balance] is needed.
    is_sparse: bool,
    /// Whether ranks queue for their cores, and the engine finds the window by timing the stream.
    is_queueing: bool,
}

impl Shape {
    fn new(layout: &Layout, flow: Flow, machine: &Machine) -> Self {
        let (peers, locals) = ((layout.nodes() - 1).max(1), layout.most_locals());
        let (slab_bytes, window_bytes) =
            (machine.slab_bytes().min(PACKED_SLAB_BYTES), machine.window_bytes());
        let head_bytes = (window_bytes / peers).max(HEAD_BYTES).min(UNCREDITED_BYTES / peers).min(slab_bytes);
        // Ranks wake for each of these slabs. Where the cores are the limit, a timed window would only make them wake more often.
        let is_queueing = flow == Flow::AllToAll && machine.has_core_queues() && !machine.has_fast_link();
        let writers = if is_queueing { machine.queued_leaders(locals, 1) } else { machine.writers() };
        let slab_bytes = if is_queueing { Machine::queued_slab_bytes(locals) } else { slab_bytes };
        let window_bytes = if is_queueing { QUEUED_WINDOW_SLABS * slab_bytes } else { window_bytes };
        Self {
            is_queueing,
            head_bytes: head_bytes.min(slab_bytes),
            has_tallies: flow == Flow::AllToAll
                && locals > 1
                && layout.nodes() > 1
                && machine.has_fast_link()
                && layout.size() <= DIRECT_PEERS,
            // A few empty heads, or one for each rank, are the cheapest barrier there is.
            is_sparse: flow == Flow::AllToAll && layout.nodes() > balance::RADIX.max(locals),
            slab_bytes,
            window_bytes,
            ring_bytes: machine.transpose_slots(locals, slab_bytes) * slab_bytes,
            // One run may be all that a link carries.
            spread: crate::stream::leaders(locals, peers).div_ceil(peers).max(writers).min(locals),
            writers,
        }
    }

    /// The rank of `node` that carries message `index` of a run to or from `peer`. The head is message 0. It is never
    /// the `spared` one.
    fn leader(&self, layout: &Layout, node: Node, peer: Node, index: usize, spared: Option<usize>) -> usize {
        // The nearest nodes on either side tend to have the most data, so they get different ranks.
        let (ahead, behind) = (
            (peer + layout.nodes() - node) % layout.nodes(),
            (node + layout.nodes() - peer) % layout.nodes(),
        );
        let nearness = if ahead <= behind { 2 * ahead - 2 } else { 2 * behind - 1 };
        let local = (nearness + index % self.spread) % (layout.locals(node) - usize::from(spared.is_some()));
        local + usize::from(spared.is_some_and(|spared| local >= spared))
    }

    /// The rank at the other end of message `index` of a run.
    fn counterpart(&self, builder: &PlanBuilder, peer: Node, index: usize, spared: Option<usize>) -> Rank {
        builder.layout.rank_at(peer, self.leader(&builder.layout, peer, builder.node, index, spared))
    }
}

/// All strands but those of the direct route.
fn strands(
    builder: &mut PlanBuilder,
    shape: Shape,
    count_table: CountTable,
    machine: &Machine,
) -> Vec<Strand> {
    let CountTable { mut outgoing, mut incoming, local, single_copy } = count_table;
    let barrier = if shape.is_sparse {
        outgoing.retain(Run::has_blocks);
        incoming.retain(Run::has_blocks);
        balance::strand(builder, &outgoing, &incoming)
    } else if builder.call.collective.root().is_some() && builder.layout.nodes() > 1 {
        let problem =
            Problem { layout: builder.layout.clone(), call: builder.call.clone(), machine: *machine };
        Hierarchical::barrier(&problem)(builder, BARRIER)
    } else {
        // The heads show that everybody has entered.
        Strand::once(Vec::new())
    };
    let mut strands = vec![heads::strand(builder, shape, &outgoing, &incoming), barrier];
    strands.extend(stream::strands(builder, shape, outgoing, incoming));
    strands.extend(local::strands(builder, local));
    strands.extend(single_copy::strands(builder, single_copy));
    strands
}
