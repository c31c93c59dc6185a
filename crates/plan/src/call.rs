//! What a collective is asked to do.

use crate::limits::SMALL_CALL_BYTES;
use crate::{Counts, Flow, Lane, Rank};

/// The collectives, with the arguments that shape their plans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collective {
    /// Nobody leaves until everybody has entered.
    Barrier,
    /// The root's output becomes everybody's. There is no input.
    Broadcast {
        /// The rank that has the data.
        root: Rank,
    },
    /// The root's output is the reduction of all inputs. The others have no output.
    Reduce {
        /// The rank that gets the result.
        root: Rank,
        /// How elements combine.
        reduction: Reduction,
    },
    /// Every output is the reduction of all inputs.
    Allreduce(Reduction),
    /// Block `r` of every output is rank `r`'s input.
    Allgather,
    /// Block `r` of rank `s`'s output is block `s` of rank `r`'s input.
    Alltoall,
    /// Blocks whose sizes only their two ends know. A rank's counts are those of the blocks that it sends, one for each
    /// of the flow's receivers, and then of those that it receives, one for each sender. `bytes` is zero.
    Uneven(Flow),
}

/// All that a plan needs to know of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reduction {
    /// Data is only ever cut at multiples of this.
    pub element_bytes: usize,
    /// Whether the result depends on the order of combination, as a floating-point sum's does.
    pub ordered: bool,
}

/// One rank's call of a collective.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    /// Which collective.
    pub collective: Collective,
    /// The size of one block for allgather and all-to-all, and otherwise of the whole buffer.
    pub bytes: usize,
    /// Whether this rank's input lies in its output buffer. Ranks may differ in this, and in nothing else.
    pub in_place: bool,
    /// The sizes of the blocks, for the collectives whose blocks may differ.
    pub counts: Counts,
}

impl Collective {
    /// The root, for the collectives that have one.
    pub fn root(self) -> Option<Rank> {
        match self {
            Self::Broadcast { root } | Self::Reduce { root, .. } => Some(root),
            Self::Uneven(flow) => flow.root(),
            _ => None,
        }
    }

    /// The reduction, for the collectives that have one.
    pub fn reduction(self) -> Option<Reduction> {
        match self {
            Self::Reduce { reduction, .. } | Self::Allreduce(reduction) => Some(reduction),
            _ => None,
        }
    }
}

impl Call {
    /// A barrier, which has no arguments.
    pub const BARRIER: Self = Self::new(Collective::Barrier, 0);

    /// A call that has no counts and is not in place.
    #[inline]
    pub const fn new(collective: Collective, bytes: usize) -> Self {
        Self { collective, bytes, in_place: false, counts: Counts::NONE }
    }

    /// The same call, in place or not.
    #[inline]
    pub fn in_place(self, in_place: bool) -> Self {
        Self { in_place, ..self }
    }

    /// The lane that the call takes, whatever the algorithm.
    pub fn lane(&self, size: usize) -> Lane {
        if let Collective::Uneven(_) = self.collective {
            // No rank knows that the others have little.
            return Lane::Bulk;
        }
        let buffer_bytes = self.output_bytes(self.collective.root().unwrap_or(0), size);
        if buffer_bytes <= SMALL_CALL_BYTES { Lane::Small } else { Lane::Bulk }
    }

    /// The size of the input buffer, in a group of `size` ranks.
    pub fn input_bytes(&self, size: usize) -> usize {
        match self.collective {
            _ if self.in_place => 0,
            Collective::Barrier | Collective::Broadcast { .. } => 0,
            Collective::Reduce { .. } | Collective::Allreduce(_) | Collective::Allgather => self.bytes,
            Collective::Alltoall => self.bytes * size,
            Collective::Uneven(flow) => flow.sent_bytes(&self.counts),
        }
    }

    /// The size of `rank`'s output buffer, in a group of `size` ranks.
    pub fn output_bytes(&self, rank: Rank, size: usize) -> usize {
        match self.collective {
            Collective::Barrier => 0,
            Collective::Uneven(flow) => self.counts.total_bytes() - flow.sent_bytes(&self.counts),
            Collective::Reduce { root, .. } if root != rank => 0,
            Collective::Broadcast { .. } | Collective::Reduce { .. } | Collective::Allreduce(_) => self.bytes,
            Collective::Allgather | Collective::Alltoall => self.bytes * size,
        }
    }
}
