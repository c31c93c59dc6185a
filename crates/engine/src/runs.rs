//! Lists of members or processes, as datagrams carry them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A list of numbers, short where they are consecutive, as those of one node's processes tend to be.
///
/// Each run is its distance from the end of the one before, and its length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub(crate) struct Runs(Vec<(i32, u32)>);

/// An ascending list of many runs travels as a bitmap. However scattered, all of a vote's then fit one datagram.
#[derive(Serialize, Deserialize)]
enum Packed {
    Runs(Vec<(i32, u32)>),
    Bitmap(Vec<u8>),
}

impl From<Runs> for Packed {
    fn from(runs: Runs) -> Self {
        let end = runs.ranges().last().map_or(0, |run| run.end);
        // A run takes at least two bytes.
        if 2 * runs.0.len() <= end.div_ceil(8) || runs.0.iter().any(|&(gap, _)| gap < 0) {
            return Self::Runs(runs.0);
        }
        let mut bitmap = vec![0; end.div_ceil(8)];
        runs.below(end).for_each(|number| bitmap[number / 8] |= 1 << (number % 8));
        Self::Bitmap(bitmap)
    }
}

impl From<Packed> for Runs {
    fn from(packed: Packed) -> Self {
        match packed {
            Packed::Runs(runs) => Self(runs),
            Packed::Bitmap(bitmap) => {
                (0..8 * bitmap.len()).filter(|number| bitmap[number / 8] & 1 << (number % 8) != 0).collect()
            }
        }
    }
}

impl Runs {
    /// The numbers, as far as they could be those of `count` things.
    pub fn below(&self, count: usize) -> impl Iterator<Item = usize> {
        self.ranges().flat_map(move |run| run.start..count.min(run.end)).take(count)
    }

    /// The numbers of both, in order. It takes as long as they have runs.
    pub fn union(&self, other: &Self) -> Self {
        let mut runs: Vec<_> = self.ranges().chain(other.ranges()).collect();
        runs.sort_by_key(|run| run.start);
        runs.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            last.end = if touches { last.end.max(next.end) } else { last.end };
            touches
        });
        Self::from_ranges(runs)
    }

    fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.0.iter().scan(0u32, |end, &(gap, length)| {
            let start = end.wrapping_add_signed(gap);
            *end = start.saturating_add(length);
            Some(start as usize..*end as usize)
        })
    }

    fn from_ranges(ranges: impl IntoIterator<Item = Range<usize>>) -> Self {
        let (mut runs, mut end) = (Vec::<(i32, u32)>::new(), 0);
        for range in ranges {
            match runs.last_mut() {
                Some((_, length)) if range.start == end => *length += range.len() as u32,
                _ => runs.push((range.start.wrapping_sub(end) as i32, range.len() as u32)),
            }
            end = range.end;
        }
        Self(runs)
    }
}

impl FromIterator<usize> for Runs {
    fn from_iter<I: IntoIterator<Item = usize>>(numbers: I) -> Self {
        Self::from_ranges(numbers.into_iter().map(|number| number..number + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_keeps_its_order() {
        let numbers = [7, 8, 9, 0, 1, 30, 4];
        assert!(Runs::from_iter(numbers).below(31).eq(numbers));
    }

    #[test]
    fn a_union_has_each_number_once() {
        let union = Runs::from_iter([1, 2, 3, 4, 9]).union(&Runs::from_iter([0, 2, 5, 7]));
        assert_eq!(union, Runs::from_iter([0, 1, 2, 3, 4, 5, 7, 9]));
    }

    fn packed_bytes(runs: &Runs) -> usize {
        let bytes = postcard::to_allocvec(runs).unwrap();
        assert_eq!(postcard::from_bytes(&bytes).as_ref(), Ok(runs));
        bytes.len()
    }

    /// A vote holds five, and a datagram 60 KiB.
    #[test]
    fn any_set_among_32768_is_small() {
        for step in 1..300 {
            let scattered = (0..32_768).filter(|number| number % step == 0);
            let gapped = (0..32_768).filter(|number| number % step != 0);
            assert!(packed_bytes(&scattered.collect()).max(packed_bytes(&gapped.collect())) < 6 << 10);
        }
    }

    #[test]
    fn a_list_travels_in_its_order() {
        packed_bytes(&Runs::from_iter([7, 8, 9, 0, 1, 30, 4]));
    }
}
