//! Lists of members or processes, as datagrams carry them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A list of numbers, short where they are consecutive, as those of one node's processes tend to be.
///
/// Each run is its distance from the end of the one before, and its length. Even every other number then takes only
/// a byte for each number there could be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Runs(Vec<(i32, u32)>);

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

    #[test]
    fn every_other_of_32768_fits_a_datagram() {
        let bytes = postcard::to_allocvec(&Runs::from_iter((0..32_768).step_by(2))).unwrap().len();
        assert!(bytes < 33_000, "{bytes}");
    }
}
