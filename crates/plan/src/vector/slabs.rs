//! A node's slabs in one direction, in the order in which the [stream](super::stream) has them due.

use std::ops::Range;

use super::Shape;
use super::count_table::Run;
use crate::builder::{cut, stride};

pub(super) struct Slab {
    pub run: usize,
    /// Its number among the messages of its run.
    pub index: usize,
    pub part: Range<usize>,
    /// The bytes of this and all earlier slabs, to within a byte for each.
    pub sum_bytes: usize,
}

pub(super) enum Slabs {
    /// Only one run is longer than its head. It may have tens of thousands of slabs, as the copies of a checkpoint do, and
    /// each rank of the node would hold the table.
    OfOneRun(Cuts),
    Table(Vec<Cuts>, Box<[Entry]>),
}

/// A slab in a table: which of the cuts it is of, and its number there.
pub(super) struct Entry {
    cuts: u32,
    number: u32,
    sum_bytes: usize,
}

/// How what follows the head of a run is cut.
#[derive(Clone, Copy)]
pub(super) struct Cuts {
    run: usize,
    head_bytes: usize,
    rest_bytes: usize,
    count: usize,
    stride: usize,
}

impl Cuts {
    fn slab(&self, number: usize) -> Slab {
        let Self { run, head_bytes, rest_bytes, count, stride } = *self;
        let part = cut(rest_bytes, count, number * stride % count);
        let (part, sum_bytes) =
            (head_bytes + part.start..head_bytes + part.end, cut(rest_bytes, count, number).end);
        Slab { run, index: number + 1, part, sum_bytes }
    }
}

impl Slabs {
    pub fn new(Shape { head_bytes, slab_bytes, .. }: Shape, runs: &[Run]) -> Self {
        let cuts = |(run, &Run { bytes, .. }): (usize, &Run)| {
            let rest_bytes = bytes.checked_sub(head_bytes).filter(|&rest_bytes| rest_bytes > 0)?;
            let count = rest_bytes.div_ceil(slab_bytes);
            Some(Cuts { run, head_bytes, rest_bytes, count, stride: stride(count) })
        };
        let all: Vec<_> = runs.iter().enumerate().filter_map(cuts).collect();
        if let [only] = all[..] {
            return Self::OfOneRun(only);
        }
        Self::table(all)
    }

    fn table(all: Vec<Cuts>) -> Self {
        let mut entries = Vec::with_capacity(all.iter().map(|it| it.count).sum());
        for (cuts, &Cuts { count, .. }) in (0..).zip(&all) {
            // Until they are sorted, entries have their dues in place of their sums.
            let entry = |number| Entry { cuts, number: number as u32, sum_bytes: (number << 32) / count };
            entries.extend((0..count).map(entry));
        }
        entries.sort_unstable_by_key(|entry| (entry.sum_bytes, entry.cuts));
        let mut sum_bytes = 0;
        for entry in &mut entries {
            sum_bytes += all[entry.cuts as usize].slab(entry.number as usize).part.len();
            entry.sum_bytes = sum_bytes;
        }
        Self::Table(all, entries.into())
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::OfOneRun(_) => 0,
            Self::Table(all, entries) => size_of_val(&all[..]) + size_of_val(&entries[..]),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::OfOneRun(cuts) => cuts.count,
            Self::Table(_, entries) => entries.len(),
        }
    }

    pub fn at(&self, slab_index: usize) -> Slab {
        match self {
            Self::OfOneRun(cuts) => cuts.slab(slab_index),
            Self::Table(all, entries) => {
                let Entry { cuts, number, sum_bytes } = entries[slab_index];
                Slab { sum_bytes, ..all[cuts as usize].slab(number as usize) }
            }
        }
    }

    /// The size of the largest, or 1 if there is none.
    pub fn most_bytes(&self) -> usize {
        match self {
            Self::OfOneRun(cuts) => cuts.slab(0).part.len(),
            Self::Table(all, _) => all.iter().map(|cuts| cuts.slab(0).part.len()).max().unwrap_or(1),
        }
    }

    /// How many of the first slabs have no more than `bytes` together.
    pub fn within(&self, bytes: usize) -> usize {
        match *self {
            Self::OfOneRun(Cuts { rest_bytes, count, .. }) => {
                // The first `longer` parts have one byte more.
                let (each, longer) = (rest_bytes / count, rest_bytes % count);
                (bytes / (each + 1)).max(bytes.saturating_sub(longer) / each).min(count)
            }
            Self::Table(_, ref entries) => entries.partition_point(|entry| entry.sum_bytes <= bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slabs_of_one_run_cover_it_and_are_found_by_their_sums() {
        for (rest_bytes, count) in (1..60).flat_map(|bytes| (1..=bytes).map(move |count| (bytes, count))) {
            let cuts = Cuts { run: 0, head_bytes: 7, rest_bytes, count, stride: stride(count) };
            let slabs = Slabs::OfOneRun(cuts);
            let entry =
                |number| Entry { cuts: 0, number: number as u32, sum_bytes: slabs.at(number).sum_bytes };
            let table = Slabs::Table(vec![cuts], (0..count).map(entry).collect());
            let mut covered: Vec<_> = (0..count).flat_map(|slab_index| slabs.at(slab_index).part).collect();
            covered.sort_unstable();
            assert!(covered.into_iter().eq(7..7 + rest_bytes));
            assert_eq!(slabs.most_bytes(), table.most_bytes());
            assert!((0..70).all(|bytes| slabs.within(bytes) == table.within(bytes)));
        }
    }
}
