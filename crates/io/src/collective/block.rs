//! An aggregator's copy of one block of the file.

use std::ops::Range;

use shoal_os::{MappedFile, Runs, scope};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::check_whole;
use super::coverage::Coverage;
use crate::disk::Disk;
use crate::error::Result;
use crate::limits::{MAX_MAPPED_STRIDE_BYTES, MIN_MAPPED_RUNS};

/// An entry of a list of runs: `count` runs of `bytes`, `stride` apart, from `start` in a block on.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C, packed)]
pub struct BlockRuns {
    start: u32,
    bytes: u32,
    count: u32,
    stride: u32,
}

impl BlockRuns {
    /// The runs must ascend, and lie in the block.
    pub fn new(Runs { address, bytes, count, stride }: Runs, block_start: u64) -> Self {
        let start = (address as u64 - block_start) as u32;
        Self {
            start,
            bytes: bytes as u32,
            count: count as u32,
            stride: if count > 1 { stride as u32 } else { 0 },
        }
    }

    pub fn span(self) -> Range<u32> {
        self.start..self.start + (self.count - 1) * self.stride + self.bytes
    }
}

/// Holds only the *span* of its block, which reaches from the first byte that any rank wants to the last.
#[derive(Default)]
pub struct Block {
    /// The offset of the span in the file.
    offset: u64,
    span: Range<usize>,
    bytes: Vec<u8>,
    /// Which of the bytes are to be written.
    coverage: Coverage,
}

impl Block {
    pub fn reset(&mut self, block_start: u64, span: Range<usize>) {
        room(&mut self.bytes, span.len());
        self.coverage.reset(span.len());
        (self.offset, self.span) = (block_start + span.start as u64, span);
    }

    /// Puts `data` where `lists` say.
    pub fn unpack(&mut self, lists: &[u8], data: &[u8]) {
        each_run(lists, self.span.start, |in_span, in_data| {
            self.bytes[in_span.clone()].copy_from_slice(&data[in_data]);
            self.coverage.insert(in_span);
        });
    }

    /// Fills `data` from where `lists` say.
    pub fn pack(&self, lists: &[u8], data: &mut [u8]) {
        each_run(lists, self.span.start, |in_span, in_data| {
            data[in_data].copy_from_slice(&self.bytes[in_span])
        });
    }

    /// Writes what has been unpacked, and nothing between.
    pub fn write(&self, disk: &Disk, may_go_on: &dyn Fn() -> Result) -> Result {
        let write_run = |run: Range<usize>| {
            may_go_on()?;
            scope(|scope| disk.write(self.offset + run.start as u64, &scope.borrow(&self.bytes[run])))
        };
        let span_bytes = self.span.len();
        if self.coverage.runs().nth(MIN_MAPPED_RUNS.max(span_bytes / MAX_MAPPED_STRIDE_BYTES)).is_some() {
            // A mapping cannot make the file longer. If it fails, the plain writes below find out why.
            write_run(span_bytes - 1..span_bytes)?;
            if disk.write_mapped(self.in_file(0..span_bytes), |mapped| self.copy_to(mapped, may_go_on))? {
                return Ok(());
            }
        }
        self.coverage.runs().try_for_each(write_run)
    }

    /// Returns whether all runs have been written.
    fn copy_to(&self, mapped: &MappedFile, may_go_on: &dyn Fn() -> Result) -> Result<bool> {
        let (mut runs, mut batch, mut packed) = (self.coverage.runs().peekable(), Vec::new(), Vec::new());
        while runs.peek().is_some() {
            batch.clear();
            packed.clear();
            for run in runs.by_ref().take(MappedFile::MAX_RUNS) {
                packed.extend_from_slice(&self.bytes[run.clone()]);
                batch.push(self.in_file(run));
            }
            may_go_on()?;
            if mapped.write(&batch, &packed).is_err() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn in_file(&self, run: Range<usize>) -> Range<u64> {
        self.offset + run.start as u64..self.offset + run.end as u64
    }

    pub fn read(&mut self, disk: &Disk) -> Result {
        let space = &mut self.bytes[..self.span.len()];
        let found_bytes = scope(|scope| disk.read(self.offset, &scope.borrow_mut(space)))?;
        check_whole(disk, found_bytes == self.span.len())
    }
}

/// The first `bytes` of a buffer whose contents no longer matter. It grows if it must.
pub fn room(buffer: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    if buffer.len() < bytes {
        *buffer = vec![0; bytes.next_power_of_two()];
    }
    &mut buffer[..bytes]
}

/// Shows `visit` where each run lies in the span, and where in the packed data.
fn each_run(lists: &[u8], span_start: usize, mut visit: impl FnMut(Range<usize>, Range<usize>)) {
    let mut packed = 0;
    for runs in <[BlockRuns]>::ref_from_bytes(lists).expect("lists have whole entries") {
        let bytes = runs.bytes as usize;
        for index in 0..runs.count {
            let start = (runs.start + index * runs.stride) as usize - span_start;
            visit(start..start + bytes, packed..packed + bytes);
            packed += bytes;
        }
    }
}
