//! The blocks that take one copy: a rank's own, and those that their senders [expose](crate::single_copy). Packing for
//! many readers would leave a rank that holds most of its node's data with all the work.

use std::ops::Range;

use super::SINGLE_COPY;
use crate::builder::{PlanBuilder, await_one, copy, cut};
use crate::limits::FETCH_BYTES;
use crate::{Space, Step, Strand};

const EXPOSE: usize = SINGLE_COPY;
const FETCH: usize = SINGLE_COPY + 1;

/// Smaller blocks are not worth a system call each. See journal/one-copy-or-two.md.
pub(super) const LEAST_EXPOSED_BYTES: usize = 32 << 10;

/// A block that this rank reads where it lies.
pub(super) struct Reading {
    /// The local rank whose input holds the block, at `offset`.
    pub sender: usize,
    pub offset: usize,
    pub output: Range<usize>,
}

/// This rank's part in the node's single copies.
#[derive(Default)]
pub(super) struct SingleCopy {
    pub exposes: bool,
    pub anybody_exposes: bool,
    pub readings: Vec<Reading>,
}

/// Whether a rank should expose its input, given the sizes of its blocks for the others of its node. A read is slower
/// than a copy, so it pays only if several readers share the work about evenly.
pub(super) fn pays(sizes: impl Iterator<Item = usize> + Clone) -> bool {
    let (bytes, largest_bytes) = (sizes.clone().sum::<usize>(), sizes.clone().max().unwrap_or(0));
    let mean_bytes = bytes / sizes.filter(|&bytes| bytes > 0).count().max(1);
    mean_bytes >= LEAST_EXPOSED_BYTES && largest_bytes <= (bytes / 3 * 2).min(mean_bytes / 2 * 5)
}

pub(super) fn strands(
    builder: &PlanBuilder,
    SingleCopy { exposes, anybody_exposes, readings }: SingleCopy,
) -> [Strand; 2] {
    let expose = Step::Expose {
        from: Space::Input.at(0),
        bytes: builder.call.input_bytes(builder.rank, builder.layout.size()),
    };
    let exposing = if exposes {
        vec![expose, Step::Signal { mark: 1 }, builder.await_all(FETCH, 1)]
    } else {
        Vec::new()
    };
    let pieces = |reading: &Reading| reading.output.len().div_ceil(FETCH_BYTES);
    let ends = readings.iter().scan(0, |end, reading| {
        *end += pieces(reading);
        Some(*end)
    });
    let (ends, own): (Vec<_>, _) = (ends.collect(), builder.local);
    let rounds = ends.last().unwrap_or(&0) + usize::from(anybody_exposes);
    let read = move |round, steps: &mut Vec<Step>| {
        let index = ends.partition_point(|&end| end <= round);
        let Some(reading @ &Reading { sender, offset, ref output }) = readings.get(index) else {
            return steps.push(Step::Signal { mark: 1 });
        };
        let piece = cut(output.len(), pieces(reading), round + pieces(reading) - ends[index]);
        let (offset, to, bytes) =
            (offset + piece.start, Space::Output.at(output.start + piece.start), piece.len());
        if sender == own {
            copy(steps, Space::Input.at(offset), to, bytes);
        } else {
            steps.extend([await_one(sender, EXPOSE, 1), Step::Fetch { local: sender, offset, to, bytes }]);
        }
    };
    [Strand::once(exposing), Strand::repeat(rounds, read)]
}
