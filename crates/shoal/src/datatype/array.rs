//! Pieces of arrays: subarrays, and a process's share of a distributed one.

use super::{Builder, Typemap};

/// One dimension of an array, and which of its indices are taken.
#[derive(Clone, Copy, Debug)]
pub struct Dimension {
    /// The indices that it has.
    pub size: usize,
    /// The indices that are taken.
    pub cut: Cut,
}

/// Blocks of `length` indices, the first at `start` and one every `period`. The array's end may shorten the last.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    start: usize,
    length: usize,
    period: usize,
}

impl Cut {
    /// One block.
    pub fn range(start: usize, length: usize) -> Self {
        Self { start, length, period: usize::MAX }
    }

    /// What falls to process `coordinate` when blocks of `length` are dealt out to `processes` in turn.
    pub fn dealt(length: usize, coordinate: usize, processes: usize) -> Self {
        Self {
            start: length.saturating_mul(coordinate),
            length,
            period: length.saturating_mul(processes).max(1),
        }
    }
}

impl Typemap {
    /// A piece of an array of these, with the extent of the whole. The dimension that varies fastest is first.
    pub fn array(&self, dimensions: impl IntoIterator<Item = Dimension>) -> Option<Self> {
        dimensions.into_iter().try_fold(self.clone(), |row, dimension| row.cut(dimension))
    }

    fn cut(&self, Dimension { size, cut: Cut { start, length, period } }: Dimension) -> Option<Self> {
        let bytes = |indices: usize| isize::try_from(indices).ok()?.checked_mul(self.extent_bytes());
        let whole_blocks = size.checked_sub(start.saturating_add(length)).map_or(0, |rest| rest / period + 1);
        let mut builder = Builder::of(self);
        if whole_blocks > 0 {
            let stride = if whole_blocks > 1 { bytes(period)? } else { 0 };
            builder.push_strided(bytes(start)?, whole_blocks, stride, &self.contiguous(length)?)?;
        }
        let tail = start.saturating_add(whole_blocks.saturating_mul(period));
        if tail < size {
            builder.push(bytes(tail)?, size - tail, self)?;
        }
        builder.finish()?.resized(0, bytes(size)?)
    }
}
