//! A rank's output, checked as it is written.
//!
//! An all-to-all's outputs hold a block for each pair of ranks, which is too many to keep. A step that puts the final
//! result where nothing was before is therefore only noted. If those bytes may be wanted again, the notes are turned
//! back into memory.

use std::cmp::Ordering;
use std::ops::Range;

use shoal_plan::{Call, Rank};

use super::extent::Extent;
use super::meaning::Meaning;
use super::memory::{Memory, Refusal};
use super::order::{Clock, Epoch};
use super::symbol::Value;

pub struct Output<'a> {
    meaning: &'a Meaning<'a>,
    rank: Rank,
    memory: Memory,
    /// Writes of the right result, all to bytes that are undefined in `memory`.
    verified: Vec<(Extent, Epoch)>,
}

impl<'a> Output<'a> {
    pub fn new(meaning: &'a Meaning<'a>, rank: Rank, call: &Call) -> Self {
        let mut memory = Memory::undefined(call.output_bytes(rank, meaning.layout.size()));
        if let Some((offset, value)) = meaning.preset(rank, call) {
            memory.insert(offset, value, Epoch::default());
        }
        Self { meaning, rank, memory, verified: Vec::new() }
    }

    pub fn read(&mut self, extent: Extent, clock: &Clock) -> Result<Value, Refusal> {
        match self.memory.read(extent, clock) {
            Err(Refusal::Undefined { .. }) => self.restore().and_then(|()| self.memory.read(extent, clock)),
            outcome => outcome,
        }
    }

    pub fn write(&mut self, extent: Extent, value: Value, clock: &Clock) -> Result<(), Refusal> {
        extent.bound(self.memory.size_bytes)?;
        let is_first = !self.memory.defines_any(extent.span())
            || !extent.ranges().any(|row| self.memory.defines_any(row));
        if is_first && value == self.meaning.result(self.rank, extent) {
            self.verified.push((extent, clock.now()));
            return Ok(());
        }
        self.restore()?;
        self.memory.write(extent, value, clock)
    }

    /// See [`Memory::check_free`].
    pub fn check_free(&mut self, range: Range<usize>, clock: &Clock) -> Result<(), Refusal> {
        self.restore()?;
        self.memory.check_free(range, clock)
    }

    /// What has not been compared with the result yet, by offset.
    pub fn unverified(&self) -> impl Iterator<Item = (usize, &Value)> {
        self.memory.contents()
    }

    /// Checks that the notes and the memory have each byte once between them.
    pub fn check_coverage(&self) -> Result<(), Refusal> {
        let mut rows: Vec<_> = self.unverified().map(|(start, value)| start..start + value.bytes()).collect();
        self.verified.iter().for_each(|(extent, _)| rows.extend(extent.ranges()));
        rows.push(self.memory.size_bytes..usize::MAX);
        rows.sort_by_key(|row| row.start);
        let follow = |offset: usize, row: &Range<usize>| match row.start.cmp(&offset) {
            Ordering::Less => Err(Refusal::WrittenTwice { offset: row.start }),
            Ordering::Equal => Ok(row.end),
            Ordering::Greater => Err(Refusal::Undefined { offset }),
        };
        rows.iter().try_fold(0, follow).map(drop)
    }

    fn restore(&mut self) -> Result<(), Refusal> {
        for (extent, epoch) in std::mem::take(&mut self.verified) {
            for row in extent.ranges() {
                if self.memory.defines_any(row.clone()) {
                    return Err(Refusal::WrittenTwice { offset: row.start });
                }
                let value = self.meaning.result(self.rank, Extent::run(row.start, row.len()));
                self.memory.insert(row.start, value, epoch);
            }
        }
        Ok(())
    }
}
