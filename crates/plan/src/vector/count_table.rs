//! Where a rank's blocks lie in the runs of its node.

use std::ops::Range;

use super::single_copy::SingleCopy;
use crate::builder::copy;
use crate::{BufferOffset, Space, Step};

/// One of this rank's blocks.
#[derive(Clone, Copy)]
pub(super) struct Block {
    /// Where it starts in its run.
    start: usize,
    /// Where it starts in the rank's input or output.
    offset: usize,
    bytes: usize,
}

/// Blocks end to end, of which this rank knows only its own.
#[derive(Default)]
pub(super) struct Run {
    /// The node at the other end, or for a local run its sender.
    pub peer: usize,
    pub bytes: usize,
    pub digest: u64,
    /// The local ranks that carry none of its slabs, on this node and on the other.
    pub spared: [Option<usize>; 2],
    /// Ascending, and none is empty.
    pub blocks: Vec<Block>,
}

impl Run {
    /// Whether any rank of the one node has data for any of the other, by whichever route.
    pub fn has_blocks(&self) -> bool {
        self.bytes > 0 || self.digest != 0
    }

    /// Whether any of this rank's bytes are in `part`.
    pub fn touches(&self, part: Range<usize>) -> bool {
        self.within(part).next().is_some()
    }

    /// Copies this rank's bytes of `part` from its input, into the part at `to`.
    pub fn pack(&self, part: Range<usize>, to: BufferOffset, steps: &mut Vec<Step>) {
        for Block { start, offset, bytes } in self.within(part) {
            copy(steps, Space::Input.at(offset), to + start, bytes);
        }
    }

    /// Copies this rank's bytes of `part`, which lies at `from`, to its output.
    pub fn unpack(&self, part: Range<usize>, from: BufferOffset, steps: &mut Vec<Step>) {
        for Block { start, offset, bytes } in self.within(part) {
            copy(steps, from + start, Space::Output.at(offset), bytes);
        }
    }

    /// What `part` has of each block, as if it were the whole run.
    fn within(&self, part: Range<usize>) -> impl Iterator<Item = Block> {
        let first = self.blocks.partition_point(|block| block.start + block.bytes <= part.start);
        self.blocks[first..].iter().map_while(move |block| {
            let (start, end) = (block.start.max(part.start), (block.start + block.bytes).min(part.end));
            let offset = block.offset + (start - block.start);
            (start < end).then(|| Block { start: start - part.start, offset, bytes: end - start })
        })
    }

    /// Adds the block that lies at `block` in the rank's buffer.
    pub fn push(&mut self, start: usize, block: Range<usize>) {
        if !block.is_empty() {
            self.blocks.push(Block { start, offset: block.start, bytes: block.len() });
        }
    }
}

/// The blocks that stay on the node. Each sender has a run of its own.
#[derive(Default)]
pub(super) struct LocalRuns {
    pub outgoing: Run,
    /// The runs from every sender that does not expose its input, starting after this rank.
    pub incoming: Vec<Run>,
}

/// All runs of a node, as one of its ranks sees them. Those between nodes are in shifted order.
pub(super) struct CountTable {
    pub outgoing: Vec<Run>,
    pub incoming: Vec<Run>,
    pub local: LocalRuns,
    pub single_copy: SingleCopy,
}
