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

/// `len` numbers: `first`, `first + step`, and so on.
#[derive(Clone, Copy)]
struct Progression {
    first: u32,
    step: u32,
    len: usize,
}

impl Progression {
    fn at(self, index: usize) -> u32 {
        Run { start: 0, first: self.first, step: self.step }.at(index)
    }

    /// The first number and length of the whole if it has this `step`, and otherwise of each number by itself.
    fn pieces(self, step: u32) -> impl Iterator<Item = (usize, usize)> {
        let (count, len) = if self.step == step { (1, self.len) } else { (self.len, 1) };
        (0..count).map(move |index| (self.at(index) as usize, len))
    }
}

impl RankMap {
    /// Keeps `table` as it is, even if it is regular.
    pub fn tabulated(table: Vec<u32>) -> Self {
        Self { len: table.len(), table, runs: Vec::new() }
    }

    /// The numbers of these ranges, end to end. It takes time for each range, and not for each number.
    pub fn from_ranges(ranges: impl IntoIterator<Item = Range<usize>>) -> Self {
        let ascent =
            |range: Range<usize>| Progression { first: range.start as u32, step: 1, len: range.len() };
        Self::concatenate(ranges.into_iter().map(ascent), None)
    }

    /// Each number so many times over. It takes time for each pair.
    pub fn from_repeats(repeats: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let repeat = |(number, len)| Progression { first: number as u32, step: 0, len };
        Self::concatenate(repeats.into_iter().map(repeat), None)
    }

    /// The result depends only on the numbers, and not on how they were divided. A regular list never exists as a table.
    fn concatenate(progressions: impl Iterator<Item = Progression>, most_len: Option<usize>) -> Self {
        let (mut map, mut progressions) =
            (Self { table: Vec::new(), runs: Vec::new(), len: 0 }, progressions.fuse());
        let is_small = |runs: &[Run], len: usize| 2 * size_of_val(runs) <= len * size_of::<u32>();
        while is_small(&map.runs, most_len.unwrap_or(u32::MAX as usize))
            && let Some(progression) = progressions.next()
        {
            // After three of its numbers, the last run has the progression's step.
            let head = progression.len.min(3);
            for index in 0..head {
                map.push(progression.at(index));
            }
            map.len += progression.len - head;
        }
        if map.len > TABULATED_ENTRIES && is_small(&map.runs, map.len) {
            map.runs.shrink_to_fit();
            return map;
        }
        let rest = progressions.flat_map(|it| (0..it.len).map(move |index| it.at(index)));
        let mut table: Vec<_> = map.slice(0..map.len).map(|number| number as u32).chain(rest).collect();
        table.shrink_to_fit();
        Self { len: table.len(), table, runs: Vec::new() }
    }

    #[inline]
    fn push(&mut self, number: u32) {
        match self.runs.last_mut() {
            Some(run) if run.start as usize + 1 == self.len => run.step = number.wrapping_sub(run.first),
            Some(run) if run.at(self.len) == number => {}
            _ => self.runs.push(Run { start: self.len as u32, first: number, step: 0 }),
        }
        self.len += 1;
    }

    /// How many numbers there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether it is kept as a plain table.
    pub fn is_tabulated(&self) -> bool {
        self.runs.is_empty()
    }

    /// The number at `index`.
    #[inline(always)]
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

    /// The numbers at `indices`, as ranges of consecutive ones. Ranges need not be as long as they could be.
    pub fn ranges(&self, indices: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        self.progressions(indices).flat_map(|it| it.pieces(1)).map(|(first, len)| first..first + len)
    }

    /// The numbers at `indices`, each with how many times it comes in a row. Equal ones need not all be joined.
    pub fn repeats(&self, indices: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        self.progressions(indices).flat_map(|it| it.pieces(0))
    }

    /// Whether no number is less than the one before it.
    pub fn is_sorted(&self) -> bool {
        let mut last = 0;
        self.progressions(0..self.len).all(|Progression { first, step, len }| {
            let before = std::mem::replace(&mut last, u64::from(first) + u64::from(step) * (len as u64 - 1));
            before <= first.into() && last <= u32::MAX.into()
        })
    }

    fn progressions(&self, mut indices: Range<usize>) -> impl Iterator<Item = Progression> {
        let mut later = self.runs.partition_point(|run| run.start as usize <= indices.start);
        std::iter::from_fn(move || {
            let start = indices.next()?;
            if self.is_tabulated() {
                return Some(Progression { first: self.table[start], step: 0, len: 1 });
            }
            let run = self.runs[later - 1];
            indices.start =
                self.runs.get(later).map_or(indices.end, |next| indices.end.min(next.start as usize));
            later += 1;
            Some(Progression { first: run.at(start), step: run.step, len: indices.start - start })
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

impl FromIterator<u32> for RankMap {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let singles = numbers.into_iter().map(|first| Progression { first, step: 0, len: 1 });
        let most_len = singles.size_hint().1;
        Self::concatenate(singles, most_len)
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
        let part: RankMap = (63..9000).map(&number).collect();
        assert_eq!(RankMap::from_ranges(series.ranges(63..9000)), part);
        assert_eq!(RankMap::from_repeats(series.repeats(63..9000)), part);
        assert_eq!(series.is_sorted(), (0..32_768).map(&number).is_sorted());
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
