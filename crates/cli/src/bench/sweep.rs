//! The six collectives at several sizes.

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use shoal_plan::Candidate;

use super::Section;
use super::limits::{BATCH_CALLS, BATCH_NS, ELEMENTS, SWEEP_BATCHES};
use super::plot::{Curve, Plot};
use super::progress::Progress;
use super::timing::{self, Times};
use crate::case::{Case, ELEMENT_BYTES, Kind, Op};
use crate::print;

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    case: Case,
    #[serde(flatten)]
    times: Times,
}

pub fn measure(job: &shoal::Job, rounds: usize, progress: Progress) -> Result<Section> {
    let world = job.world();
    let mut rows = Vec::new();
    for case in progress.through(cases(world.size())) {
        let calls = batch_calls(&shoal_plan::choose(
            &job.layout(),
            &case.call(job.layout().size()),
            &job.machine(),
            None,
        ));
        let mut times_us = Vec::new();
        for _ in 0..rounds * SWEEP_BATCHES {
            times_us.extend(timing::batch(&world, case, calls)?);
        }
        rows.push(Row { case, times: Times::gather(&world, times_us)? });
    }
    Ok(Section { json: json!(rows), text: print::table(&rows), plot: Some(plot(&rows)) })
}

/// A barrier has no size, and so no curve.
fn plot(rows: &[Row]) -> Plot {
    let series = rows.chunk_by(|a, b| a.case.name() == b.case.name()).filter(|rows| rows[0].case.bytes > 0);
    let point = |row: &Row| (row.case.bytes, row.times.p50_us);
    Plot::new(
        series
            .map(|rows| Curve { name: rows[0].case.name(), points: rows.iter().map(point).collect() })
            .collect(),
    )
}

/// The calls to time on `size` ranks. The root is the last rank, which is seldom a leader.
pub fn cases(size: usize) -> Vec<Case> {
    let series = [
        (Kind::Broadcast, Op::Min, 1),
        (Kind::Reduce, Op::Sum, 1),
        (Kind::Allreduce, Op::Min, 1),
        (Kind::Allreduce, Op::Sum, 1),
        (Kind::Allgather, Op::Min, size),
        (Kind::Alltoall, Op::Min, size),
    ];
    let mut cases = vec![Case::new(Kind::Barrier, Op::Min, 0, 0)];
    for (collective, op, blocks) in series {
        let mut sizes = ELEMENTS.map(|elements| elements.div_ceil(blocks) * ELEMENT_BYTES).to_vec();
        sizes.dedup();
        cases.extend(sizes.into_iter().map(|bytes| Case::new(collective, op, bytes, size - 1)));
    }
    cases
}

/// A prediction, unlike a clock, tells every rank the same.
pub fn batch_calls(candidate: &Candidate) -> usize {
    (BATCH_NS / candidate.cost.time_ns.max(1)).clamp(1, BATCH_CALLS)
}
