//! One space of memory, as intervals: what each holds, who wrote it and who has read it since.

use std::collections::BTreeMap;
use std::ops::Range;

use super::order::{Clock, Epoch};
use super::symbol::{Symbol, Value};

/// Why an access is not allowed.
pub enum Refusal {
    OutOfBounds { size_bytes: usize },
    Undefined { offset: usize },
    Race { offset: usize, other: Epoch },
}

/// An interval that one step wrote, and that has been read either whole or not at all.
#[derive(Clone, Copy)]
struct Cell {
    end: usize,
    first: Symbol,
    write: Epoch,
    last_read: Option<u32>,
}

/// A link in a list of reads. The halves of a cell that is split share the list's tail.
struct Read {
    epoch: Epoch,
    previous: Option<u32>,
}

pub struct Memory {
    size_bytes: usize,
    /// By their first offsets. The gaps between them are undefined.
    cells: BTreeMap<usize, Cell>,
    reads: Vec<Read>,
}

impl Memory {
    pub fn undefined(size_bytes: usize) -> Self {
        Self { size_bytes, cells: BTreeMap::new(), reads: Vec::new() }
    }

    /// Stores what is there before the call.
    pub fn preset(&mut self, offset: usize, value: &Value) {
        self.insert(offset, value, Epoch::default());
    }

    /// All that is there after the call.
    pub fn contents(&self) -> Result<Value, Refusal> {
        self.peek(0, self.size_bytes)
    }

    /// Reads without leaving a trace, which is enough for memory that nothing writes.
    pub fn peek(&self, offset: usize, bytes: usize) -> Result<Value, Refusal> {
        let range = self.bound(offset, bytes)?;
        let first = self.cells.range(..=offset).next_back().map_or(offset, |(&start, _)| start);
        let (mut value, mut next) = (Value::default(), offset);
        for (&start, cell) in self.cells.range(first..range.end) {
            if !(start..cell.end).contains(&next) {
                break;
            }
            let end = cell.end.min(range.end);
            value.push(cell.first + (next - start), end - next);
            next = end;
        }
        if next == range.end { Ok(value) } else { Err(Refusal::Undefined { offset: next }) }
    }

    pub fn read(&mut self, offset: usize, bytes: usize, clock: &Clock) -> Result<Value, Refusal> {
        let range = self.isolate(offset, bytes)?;
        let (mut value, mut next) = (Value::default(), offset);
        for (&start, cell) in self.cells.range_mut(range.clone()) {
            if start != next {
                break;
            }
            if !clock.has_seen(cell.write) {
                return Err(Refusal::Race { offset: start, other: cell.write });
            }
            let previous = cell.last_read.replace(self.reads.len() as u32);
            self.reads.push(Read { epoch: clock.now(), previous });
            value.push(cell.first, cell.end - start);
            next = cell.end;
        }
        if next == range.end { Ok(value) } else { Err(Refusal::Undefined { offset: next }) }
    }

    pub fn write(&mut self, offset: usize, value: &Value, clock: &Clock) -> Result<(), Refusal> {
        let range = self.isolate(offset, value.bytes())?;
        while let Some((&start, &cell)) = self.cells.range(range.clone()).next() {
            let read = |link: Option<u32>| link.map(|index| &self.reads[index as usize]);
            let reads = std::iter::successors(read(cell.last_read), |later| read(later.previous));
            let mut accesses = reads.map(|read| read.epoch).chain([cell.write]);
            if let Some(other) = accesses.find(|&epoch| !clock.has_seen(epoch)) {
                return Err(Refusal::Race { offset: start, other });
            }
            self.cells.remove(&start);
        }
        self.insert(offset, value, clock.now());
        Ok(())
    }

    fn insert(&mut self, mut offset: usize, value: &Value, write: Epoch) {
        for piece in value.pieces() {
            let end = offset + piece.bytes;
            self.cells.insert(offset, Cell { end, first: piece.first, write, last_read: None });
            offset = end;
        }
    }

    /// Splits the cells that reach out of a range.
    fn isolate(&mut self, offset: usize, bytes: usize) -> Result<Range<usize>, Refusal> {
        let range = self.bound(offset, bytes)?;
        for at in [range.start, range.end] {
            if let Some((&start, cell)) =
                self.cells.range_mut(..at).next_back().filter(|(_, cell)| cell.end > at)
            {
                let tail = Cell { first: cell.first + (at - start), ..*cell };
                cell.end = at;
                self.cells.insert(at, tail);
            }
        }
        Ok(range)
    }

    fn bound(&self, offset: usize, bytes: usize) -> Result<Range<usize>, Refusal> {
        match offset.checked_add(bytes) {
            _ if bytes == 0 => Ok(offset..offset),
            Some(end) if end <= self.size_bytes => Ok(offset..end),
            _ => Err(Refusal::OutOfBounds { size_bytes: self.size_bytes }),
        }
    }
}
