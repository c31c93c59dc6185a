//! The six collectives at several sizes.

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use shoal_plan::Candidate;

use super::Section;
use super::limits::{BATCH_CALLS, BATCH_NS, ELEMENTS, SWEEP_BATCHES};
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

pub fn measure(job: &shoal::Job, rounds: usize) -> Result<Section> {
    let world = job.world();
    let mut rows = Vec::new();
    for case in cases(world.size()) {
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
    Ok(Section { json: json!(rows), text: print::table(&rows) })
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
