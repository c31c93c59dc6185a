//! Whether what a call sends shares a byte with where it receives.
//!
//! Buffers that lie apart are told by their bounds. But valid programs interleave them, as the columns of one array, so then
//! the runs of both are merged in the order of their addresses. A shape lists its runs in any order, and they may be too many
//! to sort. So it is cut into pieces, and a piece's runs are listed only once the merge has come to the lowest of them.
//! Runs at a fixed stride are taken together, and compared by arithmetic.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::shape::Part;
use super::walk::{Local, Runs, Walker};
use crate::Region;
use crate::limits::{LISTED_RUNS, MERGED_PIECE_BYTES, OPEN_RUNS, UNMERGED_INPUT_BYTES};

/// From the lowest address to the one after the highest.
type Bounds = Range<usize>;

const NOWHERE: Bounds = Range { start: usize::MAX, end: 0 };

impl Region {
    /// True if this input shares a byte with `output`. So it is for some that do not, if a copy costs less than the proof.
    #[inline(always)]
    pub fn may_overlap(&self, output: &Self) -> bool {
        if self.is_scattered() || output.is_scattered() {
            return Self::any_may_overlap([self].into_iter(), [output].into_iter());
        }
        meet(&self.bounds(), &output.bounds())
    }

    /// The same for several of each.
    #[inline(never)]
    pub fn any_may_overlap<'a>(
        inputs: impl Iterator<Item = &'a Self> + Clone,
        outputs: impl Iterator<Item = &'a Self> + Clone,
    ) -> bool {
        let (inputs, outputs) = (inputs.filter(|it| !it.is_empty()), outputs.filter(|it| !it.is_empty()));
        let sent = inputs.clone().map(Self::bounds).fold(NOWHERE, union);
        let outputs = outputs.filter(move |output| meet(&sent, &output.bounds()));
        if outputs.clone().next().is_none() {
            return false;
        }
        let is_small = inputs.clone().map(Self::len).fold(0, usize::saturating_add) <= UNMERGED_INPUT_BYTES;
        if is_small && inputs.clone().chain(outputs.clone()).any(Self::is_scattered) {
            return true;
        }
        merge([Ascending::new(inputs), Ascending::new(outputs)]).unwrap_or(true)
    }

    /// For a slice of a scattered region, those of the whole.
    #[inline(always)]
    fn bounds(&self) -> Bounds {
        match self.scatter() {
            // SAFETY: the region keeps its shape alive.
            Some(scatter) => unsafe { bounds_of_part(0, &scatter.root.part) },
            None => self.identity()[0]..self.identity()[0] + self.len(),
        }
    }
}

/// It takes time for each part, and none for each repeat.
///
/// # Safety
/// The part's shape must be alive.
unsafe fn bounds_of_part(origin: usize, part: &Part) -> Bounds {
    let origin = origin.wrapping_add_signed(part.displacement);
    let first = match part.unit.length {
        0 => origin..origin.wrapping_add(part.unit_bytes),
        length => {
            // SAFETY: the caller's promise, and a shape keeps those within it alive.
            let inner = |index| unsafe {
                Some(bounds_of_part(origin, &Local::new(|_| None).part(part.unit, index)?))
            };
            (0..length).filter_map(inner).fold(NOWHERE, union)
        }
    };
    repeated(first, part.count, part.stride)
}

fn repeated(first: Bounds, count: usize, stride: isize) -> Bounds {
    let shift = stride.wrapping_mul(count as isize - 1);
    let last = first.start.wrapping_add_signed(shift)..first.end.wrapping_add_signed(shift);
    union(first, last)
}

fn union(one: Bounds, other: Bounds) -> Bounds {
    one.start.min(other.start)..one.end.max(other.end)
}

#[inline(always)]
fn meet(one: &Bounds, other: &Bounds) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

/// Whether a run of one side meets a run of the other. `None` if they are in too much disorder to tell.
fn merge(mut sides: [Ascending; 2]) -> Option<bool> {
    // For each side, the runs that have been taken and whose repeats reach beyond the latest address.
    let mut open = [Vec::new(), Vec::new()];
    loop {
        let side = match [sides[0].lowest_address()?, sides[1].lowest_address()?] {
            [usize::MAX, usize::MAX] => return Some(false),
            [one, other] => usize::from(other < one),
        };
        let Reverse(next) = sides[side].listed.pop()?;
        for list in &mut open {
            list.retain(|runs: &Runs| runs.at(runs.count - 1).end > next.address);
        }
        if open[1 - side].iter().any(|&runs| runs.meet(next)) {
            return Some(true);
        }
        (open[side].len() < OPEN_RUNS).then(|| open[side].push(next))?;
    }
}

/// But for [`upwards`](Self::upwards), these need a stride that is not negative.
impl Runs {
    /// The same runs from the lowest on.
    fn upwards(self) -> Self {
        let address = repeated(self.address..self.address, self.count, self.stride).start;
        Self { address, stride: self.stride.wrapping_abs(), ..self }
    }

    fn at(self, index: usize) -> Bounds {
        let start = self.address + index * self.stride as usize;
        start..start + self.bytes
    }

    fn meet(self, other: Self) -> bool {
        if self.stride == other.stride {
            // Only the distance between two repeats matters, and this has every one that there is.
            return Self { count: self.count + other.count - 1, ..other }.reach(self.at(self.count - 1));
        }
        let (few, many) = if self.count < other.count { (self, other) } else { (other, self) };
        (0..few.count).any(|index| many.reach(few.at(index)))
    }

    /// Whether any of them meets `run`.
    fn reach(self, run: Bounds) -> bool {
        let gap = run.start.checked_sub(self.at(0).end);
        let below =
            gap.and_then(|gap| gap.checked_div(self.stride as usize)).map_or(0, |strides| strides + 1);
        below < self.count && meet(&self.at(below), &run)
    }
}

/// The runs of some regions, by their first addresses.
struct Ascending<'a> {
    /// The pieces that have yet to be listed, the lowest last.
    pieces: Vec<Piece<'a>>,
    /// No stride here is negative.
    listed: BinaryHeap<Reverse<Runs>>,
}

struct Piece<'a> {
    lowest_address: usize,
    region: &'a Region,
    offset: usize,
    bytes: usize,
}

impl<'a> Ascending<'a> {
    fn new(regions: impl Iterator<Item = &'a Region>) -> Self {
        let mut pieces = Vec::new();
        for region in regions {
            let piece_bytes = if region.is_scattered() { MERGED_PIECE_BYTES } else { region.len() };
            for offset in (0..region.len()).step_by(piece_bytes) {
                let (bytes, mut lowest_address) = (piece_bytes.min(region.len() - offset), usize::MAX);
                region.each_run(offset, bytes, |runs| {
                    lowest_address = lowest_address.min(runs.upwards().address);
                });
                pieces.push(Piece { lowest_address, region, offset, bytes });
            }
        }
        pieces.sort_unstable_by_key(|piece| Reverse(piece.lowest_address));
        Self { pieces, listed: BinaryHeap::new() }
    }

    /// That of the first of the listed runs, or `usize::MAX` after the last. `None` if too many would have to be listed.
    fn lowest_address(&mut self) -> Option<usize> {
        loop {
            let lowest = self.listed.peek().map_or(usize::MAX, |Reverse(runs)| runs.address);
            let Some(piece) = self.pieces.pop_if(|piece| piece.lowest_address < lowest) else {
                return Some(lowest);
            };
            (self.listed.len() <= LISTED_RUNS).then_some(())?;
            piece
                .region
                .each_run(piece.offset, piece.bytes, |runs| self.listed.push(Reverse(runs.upwards())));
        }
    }
}

#[cfg(test)]
pub(super) fn share_a_byte(one: &Region, other: &Region) -> Option<bool> {
    let runs = |region| Ascending::new([region].into_iter().filter(|it: &&Region| !it.is_empty()));
    merge([runs(one), runs(other)])
}
