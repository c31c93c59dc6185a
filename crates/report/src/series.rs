//! Telling waiting from moving, without a common clock.
//!
//! No rank leaves a collective before all have entered, and then all leave at much the same time. So the rank that
//! spends least time in a call is the one that came last, its time is what moving the data took, and whatever another
//! rank spends beyond that is waiting:
//!
//! ```text
//!     rank 0   |.......waiting.......|--moving--|
//!     rank 1             |..waiting..|--moving--|
//!     rank 2                         |--moving--|
//! ```
//!
//! That needs the times of the same call from all ranks, so all must sample the same calls. They choose by a hash of
//! the call's place in its series: a fixed stride would miss a rank that is late on every other step.

use serde::{Deserialize, Serialize};

use crate::Choice;
use crate::histogram::Histogram;
use crate::limits::SAMPLES;

/// The calls of one collective, of one size, in one group, as some of its members timed them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    pub(crate) times: Histogram,
    /// How many members' times these are.
    pub(crate) members: usize,
    /// One call in two to this power is sampled.
    sparseness: u32,
    /// By their places.
    pub(crate) samples: Vec<Sample>,
    /// How the calls were made. One member's word is enough.
    pub choice: Option<Choice>,
}

/// One call, as some members timed it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    place: u64,
    pub members: u32,
    pub total_ns: u64,
    pub shortest_ns: u64,
    /// Who took the shortest time.
    pub latecomer: u32,
}

impl Default for Series {
    fn default() -> Self {
        Self { times: Histogram::default(), members: 1, sparseness: 0, samples: Vec::new(), choice: None }
    }
}

impl Series {
    /// Adds the next call, as `rank` of the job timed it.
    pub fn add(&mut self, rank: usize, time_ns: u64) {
        let (place, latecomer) = (self.times.count, rank as u32);
        self.times.add(time_ns);
        if is_sampled(place, self.sparseness) {
            self.samples.push(Sample {
                place,
                members: 1,
                total_ns: time_ns,
                shortest_ns: time_ns,
                latecomer,
            });
            if self.samples.len() > SAMPLES {
                self.thin();
            }
        }
    }

    /// Drops about half of the samples.
    pub(crate) fn thin(&mut self) {
        self.sparseness += 1;
        self.samples.retain(|sample| is_sampled(sample.place, self.sparseness));
    }

    /// Adds other members' times for the same calls.
    pub(crate) fn merge(&mut self, other: Self) {
        self.times.merge(&other.times);
        self.members += other.members;
        self.choice = self.choice.take().or(other.choice);
        self.sparseness = self.sparseness.max(other.sparseness);
        self.samples.extend(other.samples);
        self.samples.retain(|sample| is_sampled(sample.place, self.sparseness));
        self.samples.sort_by_key(|sample| sample.place);
        self.samples = self.samples.chunk_by(|a, b| a.place == b.place).map(combine).collect();
    }

    /// How many calls each sample stands for.
    pub(crate) fn weight(&self) -> f64 {
        let sampled: u64 = self.samples.iter().map(|sample| u64::from(sample.members)).sum();
        self.times.count as f64 / sampled.max(1) as f64
    }

    /// The part of all members' time that was not waiting. Waits may be rare and long, and so are never estimated from
    /// samples: they are the rest of the total.
    pub(crate) fn moving_ns(&self) -> f64 {
        let each = self.samples.iter().map(|sample| sample.shortest_ns as f64 * f64::from(sample.members));
        (each.sum::<f64>() * self.weight()).min(self.times.total_ns)
    }
}

fn combine(samples: &[Sample]) -> Sample {
    let last = samples.iter().min_by_key(|sample| sample.shortest_ns).expect("a chunk is not empty");
    Sample {
        members: samples.iter().map(|sample| sample.members).sum(),
        total_ns: samples.iter().map(|sample| sample.total_ns).sum(),
        ..*last
    }
}

/// Multiples of the golden ratio spread evenly over any period.
fn is_sampled(place: u64, sparseness: u32) -> bool {
    (place + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros() >= sparseness
}
