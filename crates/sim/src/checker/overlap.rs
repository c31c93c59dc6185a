//! The rules on overlap, which can be read off the steps without running them.

use std::ops::Range;

use shoal_plan::limits::{COUNTER_BYTES, COUNTER_STRIDE_BYTES, STRANDS};
use shoal_plan::{BufferOffset, Space, Step};

use super::extent::Extent;
use super::{Breach, require};

/// Checks that a step does not write over what it has yet to read.
pub fn check(step: &Step) -> Result<(), Breach> {
    match *step {
        Step::Copy { from, to, count, bytes } => {
            require!(count < 2 || to.stride >= bytes, Overlap, "the rows that it writes overlap each other");
            let clash = from.first.space == to.first.space
                && (0..count).any(|row| {
                    Extent::rows(from, count, bytes)
                        .touches(&(to.row(row).offset..to.row(row).offset + bytes))
                });
            require!(!clash, Overlap, "it writes over its source");
        }
        Step::Combine { left, right, to, bytes } => require_same_or_apart([left, right], to, bytes)?,
        Step::Fold { from, count, to, bytes } => {
            require_same_or_apart((0..count).map(|row| from.row(row)), to, bytes)?;
        }
        Step::PostReceive { .. } | Step::AwaitReceive { .. } | Step::Release { .. } => {}
        Step::AddStamps { .. } | Step::VerifyBalance { .. } => {}
        Step::Expose { .. } | Step::Fetch { .. } | Step::Stamp { .. } | Step::Verify { .. } => {}
        Step::Signal { .. } | Step::Await { .. } | Step::Pace { .. } | Step::Send { .. } => {}
        Step::Milestone { .. } => {}
    }
    Ok(())
}

/// Whether a range of shared space includes a counter or an exposed buffer's posting, even one that this plan leaves
/// alone: a later call in the same space would take the data for a mark.
pub fn covers_a_counter(range: Range<usize>, locals: usize) -> bool {
    let counters = Space::Shared.at(0).every(COUNTER_STRIDE_BYTES);
    Extent::rows(counters, (STRANDS + 1) * locals, COUNTER_BYTES).touches(&range)
}

fn require_same_or_apart(
    operands: impl IntoIterator<Item = BufferOffset>,
    to: BufferOffset,
    bytes: usize,
) -> Result<(), Breach> {
    for operand in operands {
        require!(
            operand == to || !touch((operand, bytes), (to, bytes)),
            Overlap,
            "it writes over part of {operand:?}"
        );
    }
    Ok(())
}

fn touch((a, a_bytes): (BufferOffset, usize), (b, b_bytes): (BufferOffset, usize)) -> bool {
    a.space == b.space && a.offset.max(b.offset) < (a.offset + a_bytes).min(b.offset + b_bytes)
}
