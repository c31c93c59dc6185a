//! Sending an all-to-all's input [without a copy](Strand::sends_zero_copy).
//!
//! The network reads the input until it has arrived, so the call ends with a barrier that each rank enters once it has received
//! everything. See journal/zero-copy.md.

use crate::builder::PlanBuilder;
use crate::hierarchical::Hierarchical;
use crate::limits::{ZERO_COPY_BYTES, ZERO_COPY_INPUT_BYTES};
use crate::{Collective, Problem, Step, Strand};

/// If the call is worth it: what makes the barrier's strand, from its number and the steps that wait for the rank's data.
pub(crate) fn closing_barrier(
    problem: &Problem,
) -> Option<impl Fn(&mut PlanBuilder, usize, Vec<Step>) -> Strand + use<>> {
    let is_worthwhile = problem.machine.has_fast_link()
        && problem.layout.nodes() > 1
        && problem.call.collective == Collective::Alltoall
        && problem.call.bytes >= ZERO_COPY_BYTES.max(ZERO_COPY_INPUT_BYTES / problem.layout.size());
    let barrier = is_worthwhile.then(|| Hierarchical::barrier(problem))?;
    Some(move |builder: &mut PlanBuilder, strand, waits| {
        let mut steps = Vec::new();
        barrier(builder, strand).write_round(0, &mut steps);
        Strand::once([waits, steps].concat())
    })
}
