//! Timing calls, and summing up the times of all ranks.

use std::time::Instant;

use anyhow::Result;
use serde::Serialize;
use shoal::{Communicator, InPlace, Operation};

use super::sample::Sample;
use crate::case::Case;

/// Times each call from the end of the one before, so that no moment goes uncounted.
pub struct Stopwatch {
    last: Instant,
    pub laps_us: Vec<f64>,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { last: Instant::now(), laps_us: Vec::new() }
    }

    pub fn lap(&mut self) {
        let now = Instant::now();
        self.laps_us.push((now - self.last).as_secs_f64() * 1e6);
        self.last = now;
    }
}

/// Makes `calls` calls back to back, and returns this rank's times. Filling and checking are not timed.
pub fn batch(world: &Communicator, case: Case, calls: usize) -> Result<Vec<f64>> {
    let mut samples: Vec<_> = (0..=calls).map(|_| Sample::new(world, case)).collect();
    // One more call goes first. It makes the plan and the connections, and lines the ranks up.
    samples[0].call(world)?;
    let mut stopwatch = Stopwatch::start();
    for sample in &mut samples[1..] {
        sample.call(world)?;
        stopwatch.lap();
    }
    // A rank that began to check now could take the core of one that is still being timed.
    world.barrier()?;
    samples.iter().try_for_each(Sample::check)?;
    Ok(stopwatch.laps_us)
}

/// The mean is that of the slowest rank. The rest take the slowest rank of each call.
#[derive(Serialize)]
pub struct Times {
    calls: usize,
    pub mean_us: f64,
    pub p50_us: f64,
    p99_us: f64,
    max_us: f64,
}

impl Times {
    /// A collective call, to which every rank brings the same number of times.
    pub fn gather(world: &Communicator, mut times_us: Vec<f64>) -> Result<Self> {
        let calls = times_us.len();
        let mean_us = world.allreduce_one(mean(&times_us), Operation::Max)?;
        world.allreduce(InPlace, &mut times_us, Operation::Max)?;
        times_us.sort_by(f64::total_cmp);
        let percentile = |percent: usize| times_us[(calls * percent).div_ceil(100) - 1];
        Ok(Self { calls, mean_us, p50_us: percentile(50), p99_us: percentile(99), max_us: percentile(100) })
    }
}

pub fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}
