//! The main job: a model agrees on the size of each step, and now and then transposes its grid.

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use shoal::{Communicator, Operation};

use super::Section;
use super::limits::STEPS_PER_POLL;
use super::progress::Progress;
use super::sample::Sample;
use super::timing::{Stopwatch, Times};
use crate::case::{Case, ELEMENT_BYTES, Kind, Op};
use crate::print;

#[derive(Serialize)]
struct Row {
    phase: &'static str,
    #[serde(flatten)]
    times: Times,
    per_second: f64,
    total_ms: f64,
}

pub fn measure(
    world: &Communicator,
    steps: usize,
    rank_bytes: usize,
    transposes: usize,
    progress: Progress,
) -> Result<Section> {
    let block_bytes = rank_bytes / ELEMENT_BYTES / world.size() * ELEMENT_BYTES;
    let transpose = Case::new(Kind::Alltoall, Op::Min, block_bytes, 0);
    let mut model = Model { world, draws: fastrand::Rng::with_seed(1), wrong_steps: 0 };
    progress.show(0, 3, "allreduce");
    let mut rows = vec![row(world, "allreduce", model.steps_alone(steps)?)?];
    progress.show(1, 3, "transpose");
    rows.push(row(world, "transpose", transposes_alone(world, transpose, transposes)?)?);
    progress.show(2, 3, "allreduce during a transpose");
    rows.push(row(world, "overlap", model.steps_during(transpose)?)?);
    ensure!(model.wrong_steps == 0, "{} step sizes were wrong on rank {}", model.wrong_steps, world.rank());
    Ok(Section { json: json!(rows), text: print::table(&rows), plot: None })
}

fn row(world: &Communicator, phase: &'static str, times_us: Vec<f64>) -> Result<Row> {
    let calls = times_us.len() as f64;
    let times = Times::gather(world, times_us)?;
    Ok(Row { phase, per_second: 1e6 / times.mean_us, total_ms: calls * times.mean_us / 1e3, times })
}

fn transposes_alone(world: &Communicator, transpose: Case, count: usize) -> Result<Vec<f64>> {
    let mut times_us = Vec::new();
    for _ in 0..=count {
        let mut grid = Sample::new(world, transpose);
        world.barrier()?;
        let mut stopwatch = Stopwatch::start();
        grid.call(world)?;
        stopwatch.lap();
        times_us.extend(stopwatch.laps_us);
        world.barrier()?;
        grid.check()?;
    }
    // The first one warmed up.
    Ok(times_us.split_off(1))
}

struct Model<'a> {
    world: &'a Communicator<'a>,
    /// Random numbers that are the same on every rank.
    draws: fastrand::Rng,
    wrong_steps: usize,
}

impl Model<'_> {
    /// In each step one rank, drawn afresh, holds the smallest step size.
    fn advance(&mut self, steps: usize, stopwatch: &mut Stopwatch) -> shoal::Result<()> {
        let (rank, size) = (self.world.rank(), self.world.size());
        for _ in 0..steps {
            let (smallest, holder) = (f64::from(self.draws.u32(1..)), self.draws.usize(..size));
            let mine = if holder == rank { smallest } else { smallest + 1.0 + rank as f64 };
            self.wrong_steps += usize::from(self.world.allreduce_one(mine, Operation::Min)? != smallest);
            stopwatch.lap();
        }
        Ok(())
    }

    fn steps_alone(&mut self, steps: usize) -> Result<Vec<f64>> {
        let warm_up = steps.div_ceil(10);
        let mut stopwatch = Stopwatch::start();
        self.advance(warm_up + steps, &mut stopwatch)?;
        Ok(stopwatch.laps_us.split_off(warm_up))
    }

    fn steps_during(&mut self, transpose: Case) -> Result<Vec<f64>> {
        let spectral = self.world.duplicate()?;
        let mut grid = Sample::new(self.world, transpose);
        self.world.barrier()?;
        let mut stopwatch = Stopwatch::start();
        spectral.scope(|scope| {
            let pending = scope.alltoall(&grid.input, &mut grid.output)?;
            loop {
                self.advance(STEPS_PER_POLL, &mut stopwatch)?;
                if self.world.allreduce_one(i32::from(pending.is_complete()), Operation::Min)? == 1 {
                    return pending.wait();
                }
            }
        })?;
        // The last poll and the wait count against the last step.
        stopwatch.lap();
        let mut times_us = stopwatch.laps_us;
        let last_two_us = times_us.drain(times_us.len() - 2..).sum();
        times_us.push(last_two_us);
        self.world.barrier()?;
        grid.check()?;
        Ok(times_us)
    }
}
