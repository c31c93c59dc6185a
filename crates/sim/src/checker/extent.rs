//! The bytes that one step reads or writes in one space.

use std::ops::Range;

use shoal_plan::Rows;

use super::memory::Refusal;

/// Rows at a fixed stride. Rows that abut are one row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    pub offset: usize,
    pub stride: usize,
    pub count: usize,
    pub bytes: usize,
}

impl Extent {
    pub fn run(offset: usize, bytes: usize) -> Self {
        Self { offset, stride: bytes, count: 1, bytes }
    }

    pub fn rows(Rows { first, stride }: Rows, count: usize, bytes: usize) -> Self {
        if count <= 1 || stride == bytes {
            return Self::run(first.offset, count * bytes);
        }
        Self { offset: first.offset, stride, count, bytes }
    }

    pub fn is_empty(self) -> bool {
        self.bytes == 0
    }

    pub fn row(self, index: usize) -> Range<usize> {
        let start = self.offset + index * self.stride;
        start..start + self.bytes
    }

    pub fn ranges(self) -> impl Iterator<Item = Range<usize>> {
        (0..self.count).map(move |index| self.row(index))
    }

    /// From the first byte to the last.
    pub fn span(self) -> Range<usize> {
        self.offset..self.row(self.count - 1).end
    }

    pub fn touches(self, range: &Range<usize>) -> bool {
        let meets = |row: Range<usize>| row.start.max(range.start) < row.end.min(range.end);
        meets(self.span()) && {
            // Only the rows on either side of the range's start can be the nearest.
            let before = range.start.saturating_sub(self.offset).checked_div(self.stride).unwrap_or(0);
            [before, before + 1].into_iter().any(|index| meets(self.row(index.min(self.count - 1))))
        }
    }

    pub fn bound(self, size_bytes: usize) -> Result<(), Refusal> {
        let last = self.stride.saturating_mul(self.count - 1).saturating_add(self.offset);
        if last.saturating_add(self.bytes) <= size_bytes {
            Ok(())
        } else {
            Err(Refusal::OutOfBounds { size_bytes })
        }
    }
}
