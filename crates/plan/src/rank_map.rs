//! A list of numbers that takes little room when it is regular.
//!
//! Tables by rank are mostly a few arithmetic progressions. The nodes of 512 x 64 ranks placed in blocks are 512 runs
//! with a step of 0, and placed cyclically 64 runs with a step of 1. The processes of a world that has lost a node are
//! two runs.

use std::ops::Range;

use crate::limits::TABULATED_ENTRIES;

/// A list of numbers below 2^32, as runs if that is much smaller than a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RankMap {
    /// Every number, or none if there are runs.
    table: Vec<u32>,
    runs: Vec<Run>,
    len: usize,
}

/// From index `start` until the next run: `first`, `first + step`, and so on. Steps wrap, so they can go down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    start: u32,
    first: u32,
    step: u32,
}

impl Run {
    fn at(self, index: usize) -> u32 {
        self.first.wrapping_add(self.step.wrapping_mul(index as u32 - self.start))
    }
}

impl RankMap {
    /// How many numbers there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether it is kept as a plain table.
    pub(crate) fn is_tabulated(&self) -> bool {
        self.runs.is_empty()
    }

    /// The number at `index`.
    #[inline]
    pub fn at(&self, index: usize) -> usize {
        self.table.get(index).copied().unwrap_or_else(|| self.run_of(index).at(index)) as usize
    }

    /// The numbers at `indices`.
    pub fn slice(&self, indices: Range<usize>) -> impl ExactSizeIterator<Item = usize> + Clone {
        let mut later = self.runs.partition_point(|run| run.start as usize <= indices.start);
        indices.map(move |index| {
            if self.runs.is_empty() {
                return self.table[index] as usize;
            }
            // Only a caller that skips has to go more than one run on.
            while self.runs.get(later).is_some_and(|run| run.start as usize <= index) {
                later += 1;
            }
            self.runs[later - 1].at(index) as usize
        })
    }

    /// The number at each of `indices`. One that is in the same run as the last needs no search.
    pub fn at_each(&self, indices: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
        let (mut run, mut extent) = (Run { start: 0, first: 0, step: 0 }, 0..0);
        indices.map(move |index| {
            if self.is_tabulated() || index >= self.len {
                return self.at(index);
            }
            if !extent.contains(&index) {
                let later = self.runs.partition_point(|run| run.start as usize <= index);
                run = self.runs[later - 1];
                extent =
                    run.start as usize..self.runs.get(later).map_or(self.len, |next| next.start as usize);
            }
            run.at(index) as usize
        })
    }

    /// Where among `indices`, at which the numbers ascend, `number` is.
    pub fn search(&self, mut indices: Range<usize>, number: usize) -> Option<usize> {
        while !indices.is_empty() {
            let middle = indices.start.midpoint(indices.end);
            match self.at(middle) {
                found if found == number => return Some(middle),
                found if found < number => indices.start = middle + 1,
                _ => indices.end = middle,
            }
        }
        None
    }

    /// Out of line, so that `at` is short enough to be inlined.
    #[inline(never)]
    fn run_of(&self, index: usize) -> Run {
        assert!(index < self.len, "there is no entry {index} among {}", self.len);
        self.runs[self.runs.partition_point(|run| run.start as usize <= index) - 1]
    }
}

/// A regular list never exists as a table, not even while it is made.
impl FromIterator<u32> for RankMap {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let (mut map, mut numbers) =
            (Self { table: Vec::new(), runs: Vec::new(), len: 0 }, numbers.into_iter().fuse());
        let most_len = numbers.size_hint().1.unwrap_or(u32::MAX as usize);
        let is_small = |runs: &[Run], len: usize| 2 * size_of_val(runs) <= len * size_of::<u32>();
        while is_small(&map.runs, most_len)
            && let Some(number) = numbers.next()
        {
            match map.runs.last_mut() {
                Some(run) if run.start as usize + 1 == map.len => run.step = number.wrapping_sub(run.first),
                Some(run) if run.at(map.len) == number => {}
                _ => map.runs.push(Run { start: map.len as u32, first: number, step: 0 }),
            }
            map.len += 1;
        }
        if map.len > TABULATED_ENTRIES && is_small(&map.runs, map.len) {
            map.runs.shrink_to_fit();
            return map;
        }
        let table: Vec<_> = map.slice(0..map.len).map(|number| number as u32).chain(numbers).collect();
        Self { len: table.len(), table, runs: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs_of(number: impl Fn(u32) -> u32) -> usize {
        let series: RankMap = (0..32_768).map(&number).collect();
        let expected = |index| number(index as u32) as usize;
        assert!((0..series.len()).all(|index| series.at(index) == expected(index)));
        assert!(series.slice(63..9000).eq((63..9000).map(expected)));
        assert!(series.slice(64..9000).step_by(700).eq((64..9000).step_by(700).map(expected)));
        let indices = || (0..9000).chain((0..32_768).rev().step_by(7));
        assert!(series.at_each(indices()).eq(indices().map(expected)));
        series.runs.len()
    }

    #[test]
    fn regular_lists_take_a_run_for_each_node_at_most() {
        assert_eq!(runs_of(|rank| rank / 64), 512);
        assert_eq!(runs_of(|rank| rank % 512), 64);
        assert_eq!(runs_of(|rank| 40_000 - rank), 1);
        assert_eq!(runs_of(|rank| if rank < 640 { rank } else { rank + 64 }), 2);
    }

    #[test]
    fn an_irregular_list_is_a_table() {
        assert_eq!(runs_of(|rank| rank * rank % 509), 0);
    }

    #[test]
    fn a_search_finds_what_is_there_and_nothing_else() {
        let even: RankMap = (0..5000).map(|index| 2 * index).collect();
        assert_eq!(
            [0, 7, 8, 9998, 10_000].map(|it| even.search(0..5000, it)),
            [Some(0), None, Some(4), Some(4999), None]
        );
    }
}
