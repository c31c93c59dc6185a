//! Durations on a logarithmic scale, in a few hundred bytes however many there are.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Each octave has eight buckets, so the middle of one is within 7% of all that it holds.
const FINE_BITS: u32 = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Histogram {
    /// By the start of the bucket.
    counts: BTreeMap<u64, u64>,
    pub count: u64,
    /// The times of 32,768 ranks would fill 64 bits in under a week.
    pub total_ns: f64,
    pub longest_ns: u64,
}

fn bucket_of(time_ns: u64) -> Range<u64> {
    let width_ns = 1 << time_ns.max(1).ilog2().saturating_sub(FINE_BITS);
    let start_ns = time_ns.max(1) / width_ns * width_ns;
    start_ns..start_ns.saturating_add(width_ns)
}

impl Histogram {
    pub fn add(&mut self, time_ns: u64) {
        *self.counts.entry(bucket_of(time_ns).start).or_default() += 1;
        self.count += 1;
        self.total_ns += time_ns as f64;
        self.longest_ns = self.longest_ns.max(time_ns);
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(&start_ns, count)| *self.counts.entry(start_ns).or_default() += count);
        self.count += other.count;
        self.total_ns += other.total_ns;
        self.longest_ns = self.longest_ns.max(other.longest_ns);
    }

    /// Those that are not empty, with their counts, from the shortest.
    pub fn buckets(&self) -> impl Iterator<Item = (Range<u64>, u64)> {
        self.counts.iter().map(|(&start_ns, &count)| (bucket_of(start_ns), count))
    }

    pub fn quantile_ns(&self, fraction: f64) -> f64 {
        let mut seen = 0;
        let bucket = self.buckets().find(|(_, count)| {
            seen += count;
            seen as f64 >= fraction * self.count as f64
        });
        bucket.map_or(0, |(range, _)| range.start.midpoint(range.end).min(self.longest_ns)) as f64
    }
}
