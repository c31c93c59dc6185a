//! Reads and writes that a rank makes by itself.
//!
//! A write makes one system call for each run of the file. It never reads a stretch to write it back, since that would undo
//! what others write to the holes meanwhile. A read does take in small holes, which is known as data sieving.

use std::ops::Range;

use shoal_os::Region;

use crate::access::{Access, Direction};
use crate::disk::Disk;
use crate::error::Result;
use crate::limits::{CHUNK_BYTES, SIEVED_HOLE_BYTES, SIEVED_RUNS};

/// Moves some of an access's positions, and returns the position reached. Only a read at the end of the file stops short.
/// `may_go_on` is asked before each system call.
pub fn transfer(
    disk: &Disk,
    access: &Access,
    positions: Range<u64>,
    may_go_on: &dyn Fn() -> Result,
) -> Result<u64> {
    let direction = access.direction();
    for start in positions.clone().step_by(CHUNK_BYTES) {
        let chunk = start..positions.end.min(start + CHUNK_BYTES as u64);
        let memory = access.memory(&chunk);
        let dense = match direction {
            _ if !memory.is_scattered() => memory.clone(),
            Direction::Read => Region::zeroed(memory.len()),
            Direction::Write => memory.snapshot(),
        };
        let mut batch = Batch {
            disk,
            direction,
            may_go_on,
            memory: &dense,
            runs: Vec::new(),
            moved_bytes: 0,
            is_at_end: false,
        };
        let mut result = Ok(());
        access.view.walk(chunk, |runs| {
            if result.is_ok() {
                result = runs.addresses().try_for_each(|at| batch.add(at as u64..(at + runs.bytes) as u64));
            }
        });
        result.and_then(|()| batch.flush())?;
        if direction == Direction::Read && memory.is_scattered() {
            dense.copy_to(0, &memory, 0, batch.moved_bytes);
        }
        if batch.is_at_end {
            return Ok(start + batch.moved_bytes as u64);
        }
    }
    Ok(positions.end)
}

/// Collects the runs that one system call can serve.
struct Batch<'a> {
    disk: &'a Disk,
    direction: Direction,
    may_go_on: &'a dyn Fn() -> Result,
    memory: &'a Region,
    /// Ascending offsets, for the memory from `moved_bytes` on. A write has at most one.
    runs: Vec<Range<u64>>,
    moved_bytes: usize,
    /// Whether a read has met the end of the file.
    is_at_end: bool,
}

impl Batch<'_> {
    fn add(&mut self, run: Range<u64>) -> Result {
        let start = self.runs.first().map_or(run.start, |first| first.start);
        let has_room = run.end <= start + CHUNK_BYTES as u64 && self.runs.len() < SIEVED_RUNS;
        if let Some(last) = self.runs.last_mut() {
            match run.start.checked_sub(last.end).filter(|_| has_room) {
                Some(0) => {
                    last.end = run.end;
                    return Ok(());
                }
                Some(..=SIEVED_HOLE_BYTES) if self.direction == Direction::Read => {}
                _ => self.flush()?,
            }
        }
        if !self.is_at_end {
            self.runs.push(run);
        }
        Ok(())
    }

    fn flush(&mut self) -> Result {
        let (Some(first), Some(last)) = (self.runs.first(), self.runs.last()) else { return Ok(()) };
        let (start, span_bytes) = (first.start, (last.end - first.start) as usize);
        (self.may_go_on)()?;
        let has_holes = self.runs.len() > 1;
        let span = if has_holes {
            Region::zeroed(span_bytes)
        } else {
            self.memory.slice(self.moved_bytes, span_bytes)
        };
        let found_bytes = match self.direction {
            Direction::Read => self.disk.read(start, &span)?,
            Direction::Write => self.disk.write(start, &span).map(|()| span_bytes)?,
        };
        for run in self.runs.drain(..) {
            let [from, to] = [run.start, run.end].map(|offset| found_bytes.min((offset - start) as usize));
            if has_holes {
                span.copy_to(from, self.memory, self.moved_bytes, to - from);
            }
            self.moved_bytes += to - from;
        }
        self.is_at_end = found_bytes < span_bytes;
        Ok(())
    }
}
