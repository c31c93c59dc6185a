//! Sets of processes or nodes, which are small where their members are consecutive.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Ascending ranges that neither touch nor are empty, so equal sets are equal values.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct RangeSet(Ranges);

/// Most sets have one or two ranges, which then take no allocation.
type Ranges = SmallVec<[(u32, u32); 2]>;

/// The form in which a set travels: whichever is shorter.
#[derive(Serialize, Deserialize)]
enum Packed {
    /// Each range as its distance from the one before, and its length.
    Ranges(Vec<(u32, u32)>),
    Bitmap(Vec<u8>),
}

#[expect(missing_docs, reason = "these are the usual operations on sets")]
impl RangeSet {
    pub const EMPTY: Self = Self(SmallVec::new_const());

    pub fn of(number: usize) -> Self {
        (number..number + 1).into()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.ranges().map(|range| range.len()).sum()
    }

    pub fn first(&self) -> Option<usize> {
        self.first_from(0)
    }

    /// The lowest member that is not below `start`.
    pub fn first_from(&self, start: usize) -> Option<usize> {
        self.ranges_from(start).next().map(|range| range.start.max(start))
    }

    pub fn contains(&self, number: usize) -> bool {
        self.first_from(number) == Some(number)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.ranges().all(|range| self.covers_range(range))
    }

    pub fn covers_range(&self, range: Range<usize>) -> bool {
        let found = self.ranges_from(range.start).next();
        found.is_some_and(|found| found.start <= range.start && range.end <= found.end)
    }

    /// The members below `end`. The bound keeps a garbled set from naming what does not exist.
    pub fn below(&self, end: usize) -> impl Iterator<Item = usize> {
        self.ranges().flat_map(move |range| range.start..range.end.min(end))
    }

    pub fn within(&self, bounds: Range<usize>) -> Self {
        let overlapping = self.ranges_from(bounds.start).take_while(|range| range.start < bounds.end);
        Self::from_ranges(overlapping.map(|range| range.start.max(bounds.start)..range.end.min(bounds.end)))
    }

    pub fn union(&self, other: &Self) -> Self {
        Self::from_ranges(self.ranges().chain(other.ranges()))
    }

    pub fn add(&mut self, other: &Self) {
        if !self.covers(other) {
            *self = self.union(other);
        }
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut kept = SmallVec::new();
        let mut keep = |start: usize, end: usize| {
            if start < end {
                kept.push((start as u32, end as u32));
            }
        };
        for Range { mut start, end } in self.ranges() {
            for hole in other.ranges_from(start).take_while(|hole| hole.start < end) {
                keep(start, hole.start);
                start = hole.end;
            }
            keep(start, end);
        }
        Self(kept)
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    /// The ranges may overlap, be empty and come in any order.
    pub fn from_ranges(ranges: impl IntoIterator<Item = Range<usize>>) -> Self {
        let narrow = |number: usize| u32::try_from(number).unwrap_or(u32::MAX);
        let ranges = ranges.into_iter().map(|range| (narrow(range.start), narrow(range.end)));
        let mut ranges: Ranges = ranges.filter(|(start, end)| start < end).collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, last| {
            let touches = next.0 <= last.1;
            if touches {
                last.1 = last.1.max(next.1);
            }
            touches
        });
        ranges.shrink_to_fit();
        Self(ranges)
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.ranges_from(0)
    }

    /// The ranges that end above `number`.
    fn ranges_from(&self, number: usize) -> impl Iterator<Item = Range<usize>> {
        let first = self.0.partition_point(|&(_, end)| end as usize <= number);
        self.0[first..].iter().map(|&(start, end)| start as usize..end as usize)
    }
}

impl From<Range<usize>> for RangeSet {
    fn from(range: Range<usize>) -> Self {
        Self::from_ranges([range])
    }
}

impl FromIterator<usize> for RangeSet {
    fn from_iter<I: IntoIterator<Item = usize>>(numbers: I) -> Self {
        // Joining neighbours on the way keeps a large dense set from taking memory for each member.
        let mut ranges = SmallVec::<[Range<usize>; 2]>::new();
        for number in numbers {
            match ranges.last_mut() {
                Some(last) if last.end == number => last.end += 1,
                _ => ranges.push(number..number + 1),
            }
        }
        Self::from_ranges(ranges)
    }
}

impl From<RangeSet> for Packed {
    fn from(set: RangeSet) -> Self {
        let end = set.0.last().map_or(0, |last| last.1 as usize);
        // A range takes at least two bytes.
        if 2 * set.0.len() <= end.div_ceil(8) {
            let mut last_end = 0;
            let relative =
                |&(start, end): &(u32, u32)| (start - std::mem::replace(&mut last_end, end), end - start);
            return Self::Ranges(set.0.iter().map(relative).collect());
        }
        let mut bitmap = vec![0; end.div_ceil(8)];
        for number in set.below(end) {
            bitmap[number / 8] |= 1 << (number % 8);
        }
        Self::Bitmap(bitmap)
    }
}

impl From<Packed> for RangeSet {
    fn from(packed: Packed) -> Self {
        match packed {
            Packed::Ranges(ranges) => Self::from_ranges(ranges.into_iter().scan(0, |end, (gap, length)| {
                let start = *end + gap as usize;
                *end = start + length as usize;
                Some(start..*end)
            })),
            Packed::Bitmap(bitmap) => {
                (0..8 * bitmap.len()).filter(|number| bitmap[number / 8] & 1 << (number % 8) != 0).collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BITS: usize = 7;

    fn set(mask: u32) -> RangeSet {
        (0..BITS).rev().filter(|bit| mask & 1 << bit != 0).collect()
    }

    #[test]
    fn every_operation_agrees_with_the_same_on_bits() {
        for (a, b) in (0..1 << BITS).flat_map(|a| (0..1 << BITS).map(move |b| (a, b))) {
            assert_eq!(set(a).union(&set(b)), set(a | b));
            assert_eq!(set(a).without(&set(b)), set(a & !b));
            assert_eq!(set(a).intersection(&set(b)), set(a & b));
            assert_eq!(set(a).covers(&set(b)), a & b == b);
            assert_eq!(set(a).within(2..5), set(a & 0b11100));
            assert_eq!((set(a).len(), set(a).contains(3)), (a.count_ones() as usize, a & 8 != 0));
        }
    }

    #[test]
    fn any_set_among_32768_travels_in_under_6_kib() {
        for (step, is_sparse) in (1..300).flat_map(|step| [(step, true), (step, false)]) {
            let set: RangeSet = (0..32_768).filter(|number| (number % step == 0) == is_sparse).collect();
            let bytes = postcard::to_allocvec(&set).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(set));
            assert!(bytes.len() < 6 << 10);
        }
    }
}
