//! The ranks that are known to have started. Unlike a clock, this travels with messages too.

use std::ops::Range;
use std::sync::Arc;

/// Runs of sorted ranks, ascending and apart. News spreads node by node, so there are few of them.
#[derive(Clone, Default, Hash)]
pub struct Started(Arc<Vec<Range<usize>>>);

impl Started {
    pub fn add(&mut self, sorted_rank: usize) {
        let run = sorted_rank..sorted_rank + 1;
        if !self.covers(&run) {
            self.join(&[run]);
        }
    }

    pub fn includes(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || other.0.iter().all(|run| self.covers(run))
    }

    pub fn learn(&mut self, other: &Self) {
        if other.includes(self) {
            *self = other.clone();
        } else if !self.includes(other) {
            self.join(&other.0);
        }
    }

    /// The first sorted rank that may not have started.
    pub fn first_missing(&self) -> usize {
        self.0.first().filter(|run| run.start == 0).map_or(0, |run| run.end)
    }

    /// The same with `ranks` added to each, modulo `size`.
    pub fn turned(&self, ranks: usize, size: usize) -> Self {
        let parts = self.0.iter().flat_map(|run| {
            let (start, end) = (run.start + ranks, run.end + ranks);
            [start..end.min(size), start.saturating_sub(size)..end.saturating_sub(size)]
        });
        let mut turned = Self::default();
        turned.join(&parts.filter(|run| !run.is_empty()).collect::<Vec<_>>());
        turned
    }

    fn covers(&self, sorted_ranks: &Range<usize>) -> bool {
        self.0
            .get(self.0.partition_point(|run| run.end < sorted_ranks.end))
            .is_some_and(|run| run.start <= sorted_ranks.start)
    }

    fn join(&mut self, others: &[Range<usize>]) {
        let mut runs = [&self.0, others].concat();
        runs.sort_by_key(|run| run.start);
        runs.dedup_by(|next, run| {
            let touches = next.start <= run.end;
            if touches {
                run.end = run.end.max(next.end);
            }
            touches
        });
        self.0 = Arc::new(runs);
    }
}
