//! What a trial saw.

use std::ops::Range;
use std::time::Duration;

/// The times of some ranks' calls. Each is that of the slowest rank.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record {
    steps: Vec<Step>,
    ranks: usize,
    pub(super) transposed_ranks: usize,
    transposed_at: Duration,
    /// The payload that has crossed the network on the bulk lane.
    pub bulk_bytes: usize,
    /// The part of it that came in the second half of the time that the trial was allowed.
    pub late_bulk_bytes: usize,
    /// When the trial was stopped.
    pub stopped_at: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Step {
    length: Duration,
    ended_at: Duration,
    ranks: usize,
}

impl Step {
    fn merge(&mut self, other: &Self) {
        self.length = self.length.max(other.length);
        self.ended_at = self.ended_at.max(other.ended_at);
        self.ranks += other.ranks;
    }
}

impl Record {
    pub(super) fn new(ranks: usize) -> Self {
        Self { ranks, ..Self::default() }
    }

    pub(super) fn note_step(&mut self, number: usize, time: Range<Duration>) {
        self.step(number).merge(&Step { length: time.end - time.start, ended_at: time.end, ranks: 1 });
    }

    pub(super) fn note_transpose(&mut self, ended_at: Duration) {
        self.transposed_ranks += 1;
        self.transposed_at = self.transposed_at.max(ended_at);
    }

    pub(super) fn merge(mut self, other: Self) -> Self {
        other.steps.iter().enumerate().for_each(|(number, step)| self.step(number).merge(step));
        self.ranks += other.ranks;
        self.transposed_ranks += other.transposed_ranks;
        self.transposed_at = self.transposed_at.max(other.transposed_at);
        self.bulk_bytes += other.bulk_bytes;
        self.late_bulk_bytes += other.late_bulk_bytes;
        self.stopped_at = self.stopped_at.max(other.stopped_at);
        self
    }

    /// When the last rank finished the transpose, if all did.
    pub fn transposed_at(&self) -> Option<Duration> {
        (self.transposed_ranks == self.ranks).then_some(self.transposed_at)
    }

    /// How many steps all ranks finished.
    pub fn steps(&self) -> usize {
        self.steps.partition_point(|step| step.ranks == self.ranks)
    }

    /// Their mean length, if there were any.
    pub fn mean_step(&self) -> Option<Duration> {
        Some(self.steps[..self.steps()].last()?.ended_at / self.steps() as u32)
    }

    /// How long each of them took, from the end of the one before.
    pub fn step_lengths(&self) -> impl Iterator<Item = Duration> {
        let ends = self.steps[..self.steps()].iter().map(|step| step.ended_at);
        ends.scan(Duration::ZERO, |last, end| Some(end - std::mem::replace(last, end)))
    }

    /// The length that `percent` of them kept to.
    pub fn step_percentile(&self, percent: usize) -> Option<Duration> {
        let mut lengths: Vec<_> = self.steps[..self.steps()].iter().map(|step| step.length).collect();
        lengths.sort_unstable();
        lengths.get((lengths.len() * percent).div_ceil(100).checked_sub(1)?).copied()
    }

    fn step(&mut self, number: usize) -> &mut Step {
        self.steps.resize(self.steps.len().max(number + 1), Step::default());
        &mut self.steps[number]
    }
}
