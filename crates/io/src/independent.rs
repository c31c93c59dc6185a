//! Reads and writes that a rank makes by itself.
//!
//! A write never reads a stretch to write it back, since that would undo what others write to the holes meanwhile. It makes a system
//! call for each run, unless it can [map](Disk::write_mapped) many. A read does take in small holes, which is known as data sieving.

use std::ops::Range;

use shoal_os::{MappedFile, Region};

use crate::access::{Access, Direction};
use crate::disk::Disk;
use crate::error::Result;
use crate::limits::{CHUNK_BYTES, MAX_MAPPED_STRIDE_BYTES, MIN_MAPPED_RUNS, SIEVED_HOLE_BYTES, SIEVED_RUNS};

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

/// Collects the runs that one read or one mapping can serve.
struct Batch<'a> {
    disk: &'a Disk,
    direction: Direction,
    may_go_on: &'a dyn Fn() -> Result,
    memory: &'a Region,
    /// Ascending offsets, for the memory from `moved_bytes` on.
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
                Some(_) if run.start - last.start <= MAX_MAPPED_STRIDE_BYTES as u64 => {}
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
        let span = first.start..last.end;
        match self.direction {
            Direction::Read => self.read(span),
            Direction::Write => self.write(span),
        }
    }

    fn read(&mut self, Range { start, end }: Range<u64>) -> Result {
        let span_bytes = (end - start) as usize;
        (self.may_go_on)()?;
        let has_holes = self.runs.len() > 1;
        let span = if has_holes {
            Region::zeroed(span_bytes)
        } else {
            self.memory.slice(self.moved_bytes, span_bytes)
        };
        let found_bytes = self.disk.read(start, &span)?;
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

    fn write(&mut self, span: Range<u64>) -> Result {
        let end = self.moved_bytes + bytes_in(&self.runs);
        let write_run = |offset, start, bytes| {
            (self.may_go_on)()?;
            self.disk.write(offset, &self.memory.slice(start, bytes))
        };
        let is_written = self.runs.len() > MIN_MAPPED_RUNS && {
            // A mapping cannot make the file longer. If it fails, the plain writes below find out why.
            write_run(span.end - 1, end - 1, 1)?;
            self.disk.write_mapped(span, |mapped| self.copy_to(mapped))?
        };
        if !is_written {
            let mut start = self.moved_bytes;
            for run in &self.runs {
                let bytes = (run.end - run.start) as usize;
                write_run(run.start, start, bytes)?;
                start += bytes;
            }
        }
        self.runs.clear();
        self.moved_bytes = end;
        Ok(())
    }

    /// Returns whether all runs have been written.
    fn copy_to(&self, mapped: &MappedFile) -> Result<bool> {
        let mut start = self.moved_bytes;
        for runs in self.runs.chunks(MappedFile::MAX_RUNS) {
            let packed = self.memory.to_vec(start, bytes_in(runs));
            (self.may_go_on)()?;
            if mapped.write(runs, &packed).is_err() {
                return Ok(false);
            }
            start += packed.len();
        }
        Ok(true)
    }
}

fn bytes_in(runs: &[Range<u64>]) -> usize {
    runs.iter().map(|run| (run.end - run.start) as usize).sum()
}
