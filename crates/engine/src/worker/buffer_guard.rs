//! Buffer guards for collectives: noticing that a program has changed what it gave to a pending collective, as when a
//! destructor frees it.
//!
//! A send has [one guard](crate::p2p), which its receiver checks. That would not do here, since ranks mix their data
//! long before anybody has seen all of one rank's. So a collective that outlives the program's call gets a guard for
//! each block of what its rank brings. A step that reads some of that sums it as it copies it, with the rest of
//! the blocks around it, and fails before anybody sees the copy if the sum does not fit. So nothing unchecked reaches
//! another rank, and no plan passes on what it has put in an output.
//!
//! A rank that [exposes](super::single_copy) its data exposes the guards too. A call in place renews those of the
//! blocks that it writes.

use std::ops::Range;

use shoal_wire::{At, Buffer, ChecksumJoiner, Fabric, join_checksums};

use super::Worker;
use crate::base::limits::GUARDED_BLOCK_BYTES;

/// Whether the program could change a buffer while the request that reads it is pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guarding {
    /// It cannot, since it is blocked in the call or the buffer is not its own.
    Off,
    /// If it changes a send's buffer before that has left, the receive fails. So does a collective whose data it changes
    /// before that has been read.
    On,
}

const GUARD_BYTES: usize = size_of::<u32>();

/// The checksums of some data's blocks. They do not say where the data lies, so it may move.
#[derive(Clone)]
pub(crate) struct BufferGuards<M> {
    pub table: Buffer<M>,
    /// The size of the data.
    pub bytes: usize,
    /// A part of the data that goes nowhere, so that the program may change it. No guard covers it.
    pub gap: Range<usize>,
    /// How much of the data has its guards so far. Until all has, the program's call has not returned.
    made_bytes: usize,
}

/// A checked copy of a part of the data, to be [recycled](Worker::recycle).
pub(crate) struct Excerpt<M> {
    pub blocks: Buffer<M>,
    /// Where in `blocks` the part that was asked for starts.
    pub offset: usize,
    pub sums: Option<PartSums>,
}

/// The checksums from the start of a part's first block to the part's start, and to its end.
#[derive(Clone, Copy)]
pub(crate) struct PartSums([u32; 2]);

impl PartSums {
    /// The checksum of the part alone.
    pub fn checksum(self, part_bytes: usize) -> u32 {
        join_checksums(self.0[0], self.0[1], part_bytes)
    }
}

impl<M> Excerpt<M> {
    pub fn at(&self) -> At<'_, M> {
        At(&self.blocks.memory, self.offset)
    }
}

impl<M: Clone> BufferGuards<M> {
    /// Guards that have yet to be [made](Self::make).
    pub fn new<F: Fabric<Region = M>>(worker: &mut Worker<F>, bytes: usize, gap: Range<usize>) -> Self {
        Self { table: worker.spare_buffer(in_table(&(0..bytes)).len()), bytes, gap, made_bytes: 0 }
    }

    /// Makes the guards of the next `most_bytes`, which are whole blocks or all that is left.
    pub fn make<F: Fabric<Region = M>>(&mut self, fabric: &mut F, data: At<M>, most_bytes: usize) {
        for block in blocks(self.made_bytes..self.bytes.min(self.made_bytes + most_bytes)) {
            let sum = sum(fabric, At(data.0, data.1 + block.start), &block, &self.gap);
            self.set(fabric, &block, sum);
            self.made_bytes = block.end;
        }
    }

    pub fn are_made(&self) -> bool {
        self.made_bytes == self.bytes
    }

    /// Whether `part` can be [copied in one pass](Self::copy).
    pub fn is_clear_of_gap(&self, part: &Range<usize>) -> bool {
        is_clear_of(&around(part, self.bytes), &self.gap)
    }

    /// Copies `part`. `None` if the blocks around it have changed, and `to` then holds rubbish.
    pub fn copy<F: Fabric<Region = M>>(
        &self,
        fabric: &mut F,
        data: At<M>,
        part: Range<usize>,
        to: At<M>,
        is_uncached: bool,
    ) -> Option<PartSums> {
        let (around, at) = (around(&part, self.bytes), |offset| At(data.0, data.1 + offset));
        let before = extend(fabric, 0, at(around.start), part.start - around.start);
        let after = fabric.copy_and_checksum(before, at(part.start), to, part.len(), is_uncached);
        let sum = extend(fabric, after, at(part.end), around.end - part.end);
        let guards = At(&self.table.memory, in_table(&around).start);
        (sum == joined(fabric, guards, around.len())).then_some(PartSums([before, after]))
    }

    /// A checked copy of `part`. `None` if the blocks around `part` have changed.
    pub fn excerpt<F: Fabric<Region = M>>(
        &self,
        worker: &mut Worker<F>,
        data: At<M>,
        part: Range<usize>,
    ) -> Option<Excerpt<M>> {
        if self.is_clear_of_gap(&part) {
            let blocks = worker.spare_buffer(part.len());
            let sums = self.copy(&mut worker.fabric, data, part, At(&blocks.memory, 0), false)?;
            return Some(Excerpt { blocks, offset: 0, sums: Some(sums) });
        }
        let around = around(&part, self.bytes);
        let blocks = worker.keep(At(data.0, data.1 + around.start), around.len());
        let guards = At(&self.table.memory, in_table(&around).start);
        hold(&mut worker.fabric, guards, At(&blocks.memory, 0), around.clone(), &self.gap).then(|| Excerpt {
            blocks,
            offset: part.start - around.start,
            sums: None,
        })
    }

    /// The checksum that `part` had when the guards were made. Only the blocks at its ends are read. `None` if those have changed.
    /// The part must be [clear of the gap](Self::is_clear_of_gap), and reach the end of a block.
    pub fn checksum<F: Fabric<Region = M>>(
        &self,
        worker: &mut Worker<F>,
        data: At<M>,
        part: Range<usize>,
    ) -> Option<u32> {
        let whole =
            part.start.next_multiple_of(GUARDED_BLOCK_BYTES)..part.end - part.end % GUARDED_BLOCK_BYTES;
        let middle = joined(&mut worker.fabric, At(&self.table.memory, in_table(&whole).start), whole.len());
        let mut sum_of = |end: Range<usize>| {
            if end.is_empty() {
                return Some(0);
            }
            let Excerpt { blocks, sums, .. } = self.excerpt(worker, data, end.clone())?;
            worker.recycle(blocks);
            Some(sums?.checksum(end.len()))
        };
        let sum = join_checksums(sum_of(part.start..whole.start)?, middle, whole.len());
        Some(join_checksums(sum, sum_of(whole.end..part.end)?, part.end - whole.end))
    }

    /// Whether all of the data is as it was.
    pub fn hold<F: Fabric<Region = M>>(&self, fabric: &mut F, data: At<M>) -> bool {
        hold(fabric, At(&self.table.memory, 0), data, 0..self.made_bytes, &self.gap) && self.are_made()
    }

    /// Lets `write` change `part`. The rest of a block is summed from a copy that was checked before, so a guard that
    /// is broken stays so.
    pub fn renew<F: Fabric<Region = M>, T>(
        &self,
        worker: &mut Worker<F>,
        data: At<M>,
        part: Range<usize>,
        write: impl FnOnce(&mut Worker<F>) -> T,
    ) -> T {
        let touched = || blocks(around(&part, self.bytes));
        let is_whole = |block: &Range<usize>| part.start <= block.start && block.end <= part.end;
        let ends = [touched().next(), touched().skip(1).last()].map(|block| {
            let block = block.filter(|block| !is_whole(block))?;
            Some((self.excerpt(worker, data, block.clone())?.blocks, block))
        });
        let result = write(worker);
        for block in touched().filter(is_whole) {
            let sum = sum(&mut worker.fabric, At(data.0, data.1 + block.start), &block, &self.gap);
            self.set(&mut worker.fabric, &block, sum);
        }
        for (copy, block) in ends.into_iter().flatten() {
            let (start, end) = (part.start.max(block.start), part.end.min(block.end));
            worker.copy(At(data.0, data.1 + start), At(&copy.memory, start - block.start), end - start);
            let sum = sum(&mut worker.fabric, At(&copy.memory, 0), &block, &self.gap);
            self.set(&mut worker.fabric, &block, sum);
            worker.recycle(copy);
        }
        result
    }

    fn set<F: Fabric<Region = M>>(&self, fabric: &mut F, block: &Range<usize>, sum: u32) {
        fabric.write(At(&self.table.memory, in_table(block).start), &sum.to_le_bytes());
    }
}

/// The whole blocks that have some of `part`, in data of `bytes`.
pub(crate) fn around(part: &Range<usize>, bytes: usize) -> Range<usize> {
    part.start / GUARDED_BLOCK_BYTES * GUARDED_BLOCK_BYTES
        ..part.end.next_multiple_of(GUARDED_BLOCK_BYTES).min(bytes)
}

/// Where the guards of some whole blocks lie.
pub(crate) fn in_table(blocks: &Range<usize>) -> Range<usize> {
    blocks.start / GUARDED_BLOCK_BYTES * GUARD_BYTES..blocks.end.div_ceil(GUARDED_BLOCK_BYTES) * GUARD_BYTES
}

pub(crate) fn is_clear_of(blocks: &Range<usize>, gap: &Range<usize>) -> bool {
    blocks.end <= gap.start || gap.end <= blocks.start
}

/// The checksum of `bytes` in whole blocks with no gap, from their guards.
pub(crate) fn joined<F: Fabric>(fabric: &mut F, guards: At<F::Region>, bytes: usize) -> u32 {
    static JOINER: ChecksumJoiner = ChecksumJoiner::new(GUARDED_BLOCK_BYTES);
    blocks(0..bytes).enumerate().fold(0, |sum, (index, block)| match block.len() {
        GUARDED_BLOCK_BYTES => JOINER.join(sum, guard(fabric, guards, index)),
        bytes => join_checksums(sum, guard(fabric, guards, index), bytes),
    })
}

/// An empty range need not lie inside its memory.
#[inline]
pub(crate) fn extend<F: Fabric>(fabric: &mut F, sum: u32, data: At<F::Region>, bytes: usize) -> u32 {
    if bytes > 0 { fabric.extend_checksum(sum, data, bytes) } else { sum }
}

#[inline]
fn guard<F: Fabric>(fabric: &mut F, guards: At<F::Region>, index: usize) -> u32 {
    let mut guard = [0; GUARD_BYTES];
    fabric.read(At(guards.0, guards.1 + index * GUARD_BYTES), &mut guard);
    u32::from_le_bytes(guard)
}

/// Whether some whole blocks fit their guards. `guards` and `data` are where those of the first block lie.
pub(crate) fn hold<F: Fabric>(
    fabric: &mut F,
    guards: At<F::Region>,
    data: At<F::Region>,
    range: Range<usize>,
    gap: &Range<usize>,
) -> bool {
    blocks(range).enumerate().all(|(index, block)| {
        sum(fabric, At(data.0, data.1 + index * GUARDED_BLOCK_BYTES), &block, gap)
            == guard(fabric, guards, index)
    })
}

/// The checksum of a block that lies at `data`, without what it has of `gap`.
#[inline]
fn sum<F: Fabric>(fabric: &mut F, data: At<F::Region>, block: &Range<usize>, gap: &Range<usize>) -> u32 {
    let [start, end] = [gap.start, gap.end].map(|at| at.clamp(block.start, block.end) - block.start);
    if start == end {
        return fabric.checksum(data, block.len());
    }
    let before = if start > 0 { fabric.checksum(data, start) } else { 0 };
    if end < block.len() {
        fabric.extend_checksum(before, At(data.0, data.1 + end), block.len() - end)
    } else {
        before
    }
}

fn blocks(Range { start, end }: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    (start..end).step_by(GUARDED_BLOCK_BYTES).map(move |start| start..end.min(start + GUARDED_BLOCK_BYTES))
}
