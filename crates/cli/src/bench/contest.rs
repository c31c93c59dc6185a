//! The cost model on trial: for each call of the sweep, every candidate is forced in turn.
//!
//! The candidates take turns round after round, so that a slow spell of the machine hits them alike, and each
//! is judged by its median batch. The best of many noisy times is too low, so the ratios err on the harsh side.

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use shoal::init::settings::Settings;

use super::limits::{GOOD_RATIO, HOPELESS_RATIO};
use super::progress::Progress;
use super::timing::{self, Times};
use super::{Section, sweep};
use crate::case::Case;
use crate::print;

#[derive(Serialize)]
struct Cell {
    #[serde(flatten)]
    case: Case,
    /// The time of the model's choice over that of the best.
    ratio: f64,
    /// In order of predicted time, so the first is the model's choice.
    candidates: Vec<Entry>,
}

#[derive(Serialize)]
struct Entry {
    algorithm: String,
    predicted_us: f64,
    measured_us: f64,
    over_best: f64,
}

pub fn measure(job: &shoal::Job, rounds: usize, progress: Progress) -> Result<Section> {
    let cases = sweep::cases(job.world().size());
    let cells: Vec<_> =
        progress.through(cases).map(|case| contest(job, case, rounds)).collect::<Result<_>>()?;
    job.set_algorithm(Settings::from_env()?.algorithm.as_deref())?;

    let good = cells.iter().filter(|cell| cell.ratio <= GOOD_RATIO).count();
    let summary = json!({
        "cells": cells.len(),
        "within_10_percent": good,
        "share": good as f64 / cells.len() as f64,
        "worst_ratio": cells.iter().map(|cell| cell.ratio).fold(1.0, f64::max),
    });
    let describe = |Cell { case, ratio, candidates }: &Cell| {
        format!("{} chosen_over_best={ratio:.2}\n{}\n\n", print::pairs(case), print::table(candidates))
    };
    let text = cells.iter().map(describe).collect::<String>() + &print::pairs(&summary);
    Ok(Section { json: json!({ "cells": cells, "summary": summary }), text, plot: None })
}

fn contest(job: &shoal::Job, case: Case, rounds: usize) -> Result<Cell> {
    let world = job.world();
    let mut field = shoal_plan::candidates(&job.layout(), &case.call(job.layout().size()), &job.machine());
    let (cheapest_ns, calls) = (field[0].cost.time_ns, sweep::batch_calls(&field[0]));
    field.retain(|candidate| candidate.cost.time_ns <= HOPELESS_RATIO * cheapest_ns);

    let mut batches_us = vec![Vec::new(); field.len()];
    for _ in 0..rounds {
        for (candidate, batches_us) in field.iter().zip(&mut batches_us) {
            job.set_algorithm(Some(&candidate.name))?;
            batches_us.push(timing::mean(&timing::batch(&world, case, calls)?));
        }
    }
    let median = |batches_us| Ok(Times::gather(&world, batches_us)?.p50_us);
    let medians_us: Vec<_> = batches_us.into_iter().map(median).collect::<Result<_>>()?;
    let best_us = medians_us.iter().copied().fold(f64::INFINITY, f64::min);
    let candidates: Vec<_> = (field.into_iter().zip(medians_us))
        .map(|(candidate, measured_us)| Entry {
            predicted_us: print::microseconds(candidate.cost.time_ns),
            algorithm: candidate.name,
            measured_us,
            over_best: measured_us / best_us,
        })
        .collect();
    Ok(Cell { case, ratio: candidates[0].over_best, candidates })
}
