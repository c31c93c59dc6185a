//! One space of memory, as intervals: what each holds, who wrote it and who has read it since.

use std::collections::BTreeMap;
use std::ops::Range;

use smallvec::SmallVec;

use super::extent::Extent;
use super::order::{Clock, Epoch};
use super::symbol::Value;

/// Why an access is not allowed.
pub enum Refusal {
    OutOfBounds { size_bytes: usize },
    Undefined { offset: usize },
    WrittenTwice { offset: usize },
    Race { offset: usize, other: Epoch },
}

/// What is left of one row that one step wrote. Reads do not cut it up, however fine their stride.
struct Cell {
    value: Value,
    write: Epoch,
    reads: SmallVec<[(Extent, Epoch); 1]>,
}

impl Cell {
    fn note_read(&mut self, extent: Extent, epoch: Epoch) {
        match self.reads.last_mut() {
            Some((last, then)) if *last == extent && then.counter == epoch.counter => *then = epoch,
            Some((last, then))
                if *then == epoch && last.count + extent.count == 2 && last.span().end == extent.offset =>
            {
                *last = Extent::run(last.offset, last.bytes + extent.bytes);
            }
            _ => self.reads.push((extent, epoch)),
        }
    }

    /// An access to `range` that may not be over yet.
    fn rival(&self, range: &Range<usize>, clock: &Clock) -> Option<Epoch> {
        let read =
            self.reads.iter().find(|&&(extent, epoch)| !clock.has_seen(epoch) && extent.touches(range));
        read.map(|&(_, epoch)| epoch).or(Some(self.write).filter(|&write| !clock.has_seen(write)))
    }

    /// What is left in `range` of a cell that began at `start`.
    fn remnant(&self, start: usize, range: Range<usize>) -> Self {
        let reads = self.reads.iter().copied().filter(|(extent, _)| extent.touches(&range)).collect();
        Self { value: self.value.slice(range.start - start..range.end - start), write: self.write, reads }
    }
}

pub struct Memory {
    pub size_bytes: usize,
    /// The cells, by their first offsets. The gaps between them are undefined.
    cells: BTreeMap<usize, Box<Cell>>,
}

impl Memory {
    pub fn undefined(size_bytes: usize) -> Self {
        Self { size_bytes, cells: BTreeMap::new() }
    }

    /// Fills a gap.
    pub fn insert(&mut self, offset: usize, value: Value, write: Epoch) {
        if value.bytes() > 0 {
            self.cells.insert(offset, Box::new(Cell { value, write, reads: SmallVec::new() }));
        }
    }

    /// All that is defined, by offset.
    pub fn contents(&self) -> impl Iterator<Item = (usize, &Value)> {
        self.cells.iter().map(|(&start, cell)| (start, &cell.value))
    }

    pub fn defines_any(&self, range: Range<usize>) -> bool {
        let last = self.cells.range(..range.end).next_back();
        last.is_some_and(|(start, cell)| start + cell.value.bytes() > range.start)
    }

    /// Returns the rows end to end. Takes one iteration for each cell, however many rows lie in it.
    pub fn read(&mut self, extent: Extent, clock: &Clock) -> Result<Value, Refusal> {
        extent.bound(self.size_bytes)?;
        let (mut value, mut index, mut row) = (Value::with_capacity(extent.count), 0, extent.row(0));
        while index < extent.count {
            let (offset, before_bytes) = (row.start, value.bytes());
            let last = self.cells.range_mut(..=offset).next_back();
            let found = last.filter(|(start, cell)| *start + cell.value.bytes() > offset);
            let (&start, cell) = found.ok_or(Refusal::Undefined { offset })?;
            if !clock.has_seen(cell.write) {
                return Err(Refusal::Race { offset, other: cell.write });
            }
            let (end, mut parts, mut piece) = (start + cell.value.bytes(), 0, 0);
            while index < extent.count && (start..end).contains(&row.start) {
                value.append_near(&cell.value, row.start - start..row.end.min(end) - start, &mut piece);
                (row.start, parts) = (end, parts + 1);
                if row.is_empty() {
                    index += 1;
                    row = extent.row(index);
                }
            }
            let part = if parts == 1 { Extent::run(offset, value.bytes() - before_bytes) } else { extent };
            cell.note_read(part, clock.now());
        }
        Ok(value)
    }

    /// Takes the rows end to end.
    pub fn write(&mut self, extent: Extent, value: Value, clock: &Clock) -> Result<(), Refusal> {
        extent.bound(self.size_bytes)?;
        if extent.count == 1 {
            return self.write_row(extent.span(), value, clock);
        }
        extent.ranges().enumerate().try_for_each(|(index, row)| {
            self.write_row(row, value.slice(index * extent.bytes..(index + 1) * extent.bytes), clock)
        })
    }

    /// Checks that every use of `range` so far is sure to be over.
    pub fn check_free(&self, range: Range<usize>, clock: &Clock) -> Result<(), Refusal> {
        for (&start, cell) in self.cells.range(..range.end).rev() {
            let common = start.max(range.start)..range.end.min(start + cell.value.bytes());
            if common.is_empty() {
                break;
            }
            if let Some(other) = cell.rival(&common, clock) {
                return Err(Refusal::Race { offset: common.start, other });
            }
        }
        Ok(())
    }

    fn write_row(&mut self, row: Range<usize>, value: Value, clock: &Clock) -> Result<(), Refusal> {
        while let Some((&start, cell)) = self.cells.range_mut(..row.end).next_back()
            && let end = start + cell.value.bytes()
            && end > row.start
        {
            let common = start.max(row.start)..end.min(row.end);
            if let Some(other) = cell.rival(&common, clock) {
                return Err(Refusal::Race { offset: common.start, other });
            }
            // A staging ring's slots mostly keep their shape.
            if (start..end) == row {
                (cell.value, cell.write) = (value, clock.now());
                cell.reads.clear();
                return Ok(());
            }
            let cell = self.cells.remove(&start).expect("it was just found");
            for rest in [start..row.start, row.end..end].into_iter().filter(|rest| !rest.is_empty()) {
                self.cells.insert(rest.start, Box::new(cell.remnant(start, rest)));
            }
        }
        self.insert(row.start, value, clock.now());
        Ok(())
    }
}
