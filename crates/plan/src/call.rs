//! What a collective is asked to do.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::limits::SMALL_CALL_BYTES;
use crate::{Counts, Flow, Lane, Rank};

/// The collectives, with the arguments that shape their plans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// Block `r` of the root's output is rank `r`'s input. The others have no output.
    Gather {
        /// The rank that gets the blocks.
        root: Rank,
    },
    /// Rank `r`'s output is block `r` of the root's input. The others have no input. In place, the root has no output.
    Scatter {
        /// The rank that has the blocks.
        root: Rank,
    },
    /// An allgather whose blocks have the call's counts, which are the same on every rank.
    Allgatherv,
    /// Rank `r`'s output is block `r` of the reduction of all inputs. The blocks have the call's counts, or else are
    /// all alike. In place, the result replaces the start of the input.
    ReduceScatter(Reduction),
    /// Rank `r`'s output is the reduction of the inputs up to its own.
    Scan {
        /// How elements combine.
        reduction: Reduction,
        /// Whether a rank's own input is left out. Rank 0 then has no result.
        is_exclusive: bool,
    },
    /// Blocks whose sizes only their two ends know. A rank's counts are those of the blocks that it sends, one for each
    /// of the flow's receivers, and then of those that it receives, one for each sender. `bytes` is zero.
    VectorColl(Flow),
}

/// All that a plan needs to know of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// The size of one block for gather, scatter, allgather and all-to-all, and otherwise of the whole buffer.
    pub bytes: usize,
    /// Whether this rank's input lies in its output buffer. Ranks may differ in this, and in nothing else.
    pub in_place: bool,
    /// The sizes of the blocks, for the collectives whose blocks may differ.
    pub counts: Counts,
    /// Whether the program gave each block a datatype of its own. Only that tells alltoallw from alltoallv.
    pub has_types: bool,
}

impl Collective {
    /// The root, for the collectives that have one.
    pub fn root(self) -> Option<Rank> {
        match self {
            Self::Broadcast { root }
            | Self::Reduce { root, .. }
            | Self::Gather { root }
            | Self::Scatter { root } => Some(root),
            Self::VectorColl(flow) => flow.root(),
            _ => None,
        }
    }

    /// The reduction, for the collectives that have one.
    pub fn reduction(self) -> Option<Reduction> {
        match self {
            Self::Reduce { reduction, .. }
            | Self::Allreduce(reduction)
            | Self::ReduceScatter(reduction)
            | Self::Scan { reduction, .. } => Some(reduction),
            _ => None,
        }
    }

    /// The size that data may be cut at.
    pub fn element_bytes(self) -> usize {
        self.reduction().map_or(1, |reduction| reduction.element_bytes)
    }
}

impl Call {
    /// A barrier, which has no arguments.
    pub const BARRIER: Self = Self::new(Collective::Barrier, 0);

    /// A call that has no counts and is not in place.
    #[inline]
    pub const fn new(collective: Collective, bytes: usize) -> Self {
        Self { collective, bytes, in_place: false, has_types: false, counts: Counts::NONE }
    }

    /// A call on blocks of these sizes, which is not in place.
    pub fn with_counts(collective: Collective, counts: Counts) -> Self {
        Self { collective, bytes: counts.total_bytes(), in_place: false, has_types: false, counts }
    }

    /// One rank's [`Collective::VectorColl`], which is not in place.
    #[inline]
    pub const fn vector_coll(flow: Flow, counts: Counts) -> Self {
        Self { collective: Collective::VectorColl(flow), bytes: 0, in_place: false, has_types: false, counts }
    }

    /// The same call, in place or not.
    #[inline]
    pub fn in_place(self, in_place: bool) -> Self {
        Self { in_place, ..self }
    }

    /// The lane that the call takes, whatever the algorithm.
    pub fn lane(&self, size: usize) -> Lane {
        if let Collective::VectorColl(_) = self.collective {
            // No rank knows that the others have little.
            return Lane::Bulk;
        }
        if self.whole_bytes(size) <= SMALL_CALL_BYTES { Lane::Small } else { Lane::Bulk }
    }

    /// The size of the largest buffer that any of `size` ranks has.
    #[inline]
    pub fn whole_bytes(&self, size: usize) -> usize {
        use Collective::*;
        self.bytes
            * if matches!(self.collective, Gather { .. } | Scatter { .. } | Allgather | Alltoall) {
                size
            } else {
                1
            }
    }

    /// Where `rank`'s block lies in a buffer that has one for each of `size` ranks.
    pub fn block(&self, rank: Rank, size: usize) -> Range<usize> {
        if self.counts.blocks() > 0 {
            return self.counts.range(rank);
        }
        let bytes = self.whole_bytes(size) / size;
        rank * bytes..(rank + 1) * bytes
    }

    /// The size of what `rank` brings, in a communicator of `size` ranks.
    #[inline]
    pub fn contribution_bytes(&self, rank: Rank, size: usize) -> usize {
        match self.collective {
            Collective::Barrier => 0,
            Collective::Broadcast { root } | Collective::Scatter { root } if root != rank => 0,
            Collective::Gather { .. } | Collective::Allgather => self.bytes,
            Collective::Allgatherv => self.counts.bytes(rank),
            Collective::VectorColl(flow) => flow.sent_bytes(&self.counts),
            _ => self.whole_bytes(size),
        }
    }

    /// Where what `rank` brings starts in its output buffer, if that is where it lies.
    #[inline]
    pub fn offset_in_output(&self, rank: Rank, size: usize) -> Option<usize> {
        match self.collective {
            Collective::Broadcast { .. } => Some(0),
            _ if !self.in_place => None,
            Collective::Scatter { .. } => None,
            Collective::Gather { .. } | Collective::Allgather | Collective::Allgatherv => {
                Some(self.block(rank, size).start)
            }
            _ => Some(0),
        }
    }

    /// The size of `rank`'s input buffer, in a communicator of `size` ranks.
    #[inline]
    pub fn input_bytes(&self, rank: Rank, size: usize) -> usize {
        if self.offset_in_output(rank, size).is_some() { 0 } else { self.contribution_bytes(rank, size) }
    }

    /// The size of `rank`'s output buffer, in a communicator of `size` ranks.
    #[inline]
    pub fn output_bytes(&self, rank: Rank, size: usize) -> usize {
        match self.collective {
            Collective::Barrier => 0,
            Collective::VectorColl(flow) => self.counts.total_bytes() - flow.sent_bytes(&self.counts),
            Collective::Reduce { root, .. } | Collective::Gather { root } if root != rank => 0,
            Collective::Scatter { .. } => {
                if self.in_place {
                    0
                } else {
                    self.bytes
                }
            }
            Collective::ReduceScatter(_) if !self.in_place => self.block(rank, size).len(),
            Collective::Scan { is_exclusive: true, .. } if rank == 0 && !self.in_place => 0,
            _ => self.whole_bytes(size),
        }
    }
}
