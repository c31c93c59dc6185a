//! Whether what a call sends shares a byte with where it receives.
//!
//! Buffers that lie apart are told by their bounds. But valid programs interleave them, as the columns of one array, so then
//! the runs of both are merged in the order of their addresses. A shape lists its runs in any order, and they may be too many
//! to sort. So it is cut into pieces, and a piece's runs are listed only once the merge has come to the lowest of them.
//! Runs at a fixed stride are taken together, and compared by arithmetic. If too many pieces are open at once, the input's
//! runs are marked in a bitmap instead, for one window of addresses after another.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::shape::Part;
use super::walk::{Local, Runs, Walker};
use crate::Region;
use crate::limits::{
    LISTED_RUNS, MARKED_WORDS, MERGED_PIECE_BYTES, MERGED_PIECES, OPEN_RUNS, UNMERGED_INPUT_BYTES,
};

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
        let sides = [cut(inputs), cut(outputs)];
        merge(&sides).or_else(|| sift(&sides, MARKED_WORDS)).unwrap_or(true)
    }

    /// For a slice of a scattered region, those of the whole.
    #[inline(always)]
    fn bounds(&self) -> Bounds {
        match self.scatter() {
            Some(scatter) if scatter.root.part.unit == scatter.shape.list() => {
                let Part { displacement, count, stride, .. } = scatter.root.part;
                repeated(scatter.shape.bounds(displacement as usize), count, stride)
            }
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
pub(super) unsafe fn bounds_of_part(origin: usize, part: &Part) -> Bounds {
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
fn merge(sides: &[Vec<Piece>; 2]) -> Option<bool> {
    let mut sides = sides.each_ref().map(|pieces| Ascending { pieces, listed: BinaryHeap::new() });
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

/// The same for runs in any order, with a bitmap of at most so many words. Each window lists every piece that reaches into it.
/// `None` if that comes to more steps than the sides have bytes, as for short runs that lie at random in a vast array.
fn sift(sides: &[Vec<Piece>; 2], most_words: usize) -> Option<bool> {
    let pieces = || sides.iter().flatten();
    // A bit stands for as many bytes as every edge allows, up to a page.
    let grain_bits = pieces().fold(4096, |edges, piece| edges | piece.edges).trailing_zeros();
    let sent = sides[0].iter().map(|piece| piece.bounds.clone()).fold(NOWHERE, union);
    let mut marks = vec![0_u64; (sent.len() >> grain_bits).div_ceil(64).min(most_words)];
    let mut steps_left = pieces().map(|piece| piece.bytes).fold(0, usize::saturating_add);
    let mut start = sent.start;
    while start < sent.end {
        let window = start..start + ((marks.len() * 64) << grain_bits);
        let (mut is_shared, mut steps) = (false, pieces().count() + marks.len() / 64);
        let grains =
            |run: Bounds| (run.start - window.start) >> grain_bits..(run.end - window.start) >> grain_bits;
        start = usize::MAX;
        for piece in &sides[0] {
            let mark = |run| words(grains(run)).for_each(|(word, bits)| marks[word] |= bits);
            start = start.min(piece.each_run_within(&window, &mut steps, mark));
        }
        for piece in &sides[1] {
            let test = |run| is_shared |= words(grains(run)).any(|(word, bits)| marks[word] & bits != 0);
            piece.each_run_within(&window, &mut steps, test);
        }
        if is_shared || start == usize::MAX {
            return Some(is_shared);
        }
        steps_left = steps_left.checked_sub(steps)?;
        marks.fill(0);
    }
    Some(false)
}

/// The words of a bitmap that hold some bits, each with its share of them.
fn words(bits: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    (bits.start / 64..bits.end.div_ceil(64)).map(move |word| {
        let (below, above) =
            (bits.start.saturating_sub(word * 64), (word * 64 + 64).saturating_sub(bits.end));
        (word, (u64::MAX << below) & (u64::MAX >> above))
    })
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
        let below = self.ended_by(run.start);
        below < self.count && meet(&self.at(below), &run)
    }

    /// How many have no byte from `address` on. It may be more than there are.
    fn ended_by(self, address: usize) -> usize {
        let Some(gap) = address.checked_sub(self.at(0).end) else { return 0 };
        gap.checked_div(self.stride as usize).map_or(self.count, |strides| strides + 1)
    }
}

/// A range of a region's bytes.
struct Piece<'a> {
    region: &'a Region,
    offset: usize,
    bytes: usize,
    bounds: Bounds,
    /// A power of two that divides this divides every address at which a run starts or ends.
    edges: usize,
}

/// The pieces of some regions, the lowest last.
fn cut<'a>(regions: impl Iterator<Item = &'a Region> + Clone) -> Vec<Piece<'a>> {
    let all_bytes = regions.clone().map(Region::len).fold(0, usize::saturating_add);
    let scattered_piece_bytes = (all_bytes / MERGED_PIECES).max(MERGED_PIECE_BYTES).next_power_of_two();
    let mut pieces = Vec::new();
    for region in regions {
        let piece_bytes = if region.is_scattered() { scattered_piece_bytes } else { region.len() };
        for offset in (0..region.len()).step_by(piece_bytes) {
            let (bytes, mut bounds, mut edges) = (piece_bytes.min(region.len() - offset), NOWHERE, 0);
            region.each_run(offset, bytes, |runs| {
                bounds = union(bounds.clone(), repeated(runs.at(0), runs.count, runs.stride));
                edges |= runs.address | runs.bytes | runs.stride as usize;
            });
            pieces.push(Piece { region, offset, bytes, bounds, edges });
        }
    }
    pieces.sort_unstable_by_key(|piece| Reverse(piece.bounds.start));
    pieces
}

impl Piece<'_> {
    /// Visits what each run has in `window`, and counts the steps. Returns the first address after that, or `usize::MAX`.
    fn each_run_within(&self, window: &Bounds, steps: &mut usize, mut visit: impl FnMut(Bounds)) -> usize {
        if !meet(&self.bounds, window) {
            return if self.bounds.start < window.end { usize::MAX } else { self.bounds.start };
        }
        let mut next = usize::MAX;
        self.region.each_run(self.offset, self.bytes, |runs| {
            *steps += 1;
            let runs = runs.upwards();
            for run in (runs.ended_by(window.start)..runs.count).map(|index| runs.at(index)) {
                if run.end > window.end {
                    next = next.min(run.start.max(window.end));
                }
                if run.start >= window.end {
                    break;
                }
                visit(run.start.max(window.start)..run.end.min(window.end));
            }
        });
        next
    }
}

/// The runs of some regions, by their first addresses.
struct Ascending<'a> {
    /// The pieces that have yet to be listed, the lowest last.
    pieces: &'a [Piece<'a>],
    /// No stride here is negative.
    listed: BinaryHeap<Reverse<Runs>>,
}

impl Ascending<'_> {
    /// That of the first of the listed runs, or `usize::MAX` after the last. `None` if too many would have to be listed.
    fn lowest_address(&mut self) -> Option<usize> {
        loop {
            let lowest = self.listed.peek().map_or(usize::MAX, |Reverse(runs)| runs.address);
            let Some((piece, rest)) = self.pieces.split_last().filter(|(it, _)| it.bounds.start < lowest)
            else {
                return Some(lowest);
            };
            self.pieces = rest;
            piece.region.each_run(piece.offset, piece.bytes, |runs| {
                if self.listed.len() < LISTED_RUNS {
                    self.listed.push(Reverse(runs.upwards()));
                }
            });
            (self.listed.len() < LISTED_RUNS).then_some(())?;
        }
    }
}

#[cfg(test)]
fn sides_of<'a>(one: &'a Region, other: &'a Region) -> [Vec<Piece<'a>>; 2] {
    [one, other].map(|region| cut([region].into_iter().filter(|it| !it.is_empty())))
}

#[cfg(test)]
pub(super) fn share_a_byte(one: &Region, other: &Region) -> Option<bool> {
    merge(&sides_of(one, other))
}

#[cfg(test)]
pub(super) fn share_a_mark(one: &Region, other: &Region, most_words: usize) -> Option<bool> {
    sift(&sides_of(one, other), most_words)
}
