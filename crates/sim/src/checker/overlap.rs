//! The rules on overlap, which can be read off the steps without running them.

use shoal_plan::limits::{COUNTER_BYTES, COUNTER_STRIDE_BYTES, STRANDS, counter_offset};
use shoal_plan::{Place, Rows, Step};

use super::{Breach, require};

/// Checks the last of `steps`, which are the start of a round.
pub fn check(steps: &[Step]) -> Result<(), Breach> {
    let Some((step, earlier)) = steps.split_last() else { return Ok(()) };
    match *step {
        Step::Copy { from, to, count, bytes } => {
            require!(count < 2 || to.stride >= bytes, Overlap, "the rows that it writes overlap each other");
            let clash = (0..count).any(|row| touches_rows(to.row(row), from, count, bytes));
            require!(!clash, Overlap, "it writes over its source");
        }
        Step::Combine { left, right, to, bytes } => require_same_or_apart([left, right], to, bytes)?,
        Step::Fold { from, count, to, bytes } => {
            require_same_or_apart((0..count).map(|row| from.row(row)), to, bytes)?;
        }
        Step::Receive { to, bytes, .. } => {
            let mut adjacent = earlier.iter().rev().map_while(|step| match *step {
                Step::Receive { to, bytes, .. } => Some((to, bytes)),
                _ => None,
            });
            let clash = adjacent.any(|other| touch((to, bytes), other));
            require!(!clash, Overlap, "an adjacent receive, which may be served later, writes there too");
        }
        Step::Signal { .. } | Step::Await { .. } | Step::Send { .. } => {}
    }
    Ok(())
}

/// The numbers of the strands that have a counter in a range of shared space.
pub fn counters_within(offset: usize, bytes: usize, locals: usize) -> impl Iterator<Item = usize> {
    let end = if bytes == 0 { 0 } else { (offset + bytes).min(counter_offset(locals, STRANDS, 0)) };
    (offset / COUNTER_STRIDE_BYTES..end.div_ceil(COUNTER_STRIDE_BYTES))
        .filter(move |counter| offset < counter * COUNTER_STRIDE_BYTES + COUNTER_BYTES)
        .map(move |counter| counter / locals)
}

fn require_same_or_apart(
    operands: impl IntoIterator<Item = Place>,
    to: Place,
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

fn touches_rows(place: Place, rows: Rows, count: usize, bytes: usize) -> bool {
    // Only the rows on either side of the place can be the nearest.
    let before = place.offset.saturating_sub(rows.first.offset).checked_div(rows.stride).unwrap_or(0);
    [before, before + 1].into_iter().any(|row| touch((place, bytes), (rows.row(row.min(count - 1)), bytes)))
}

fn touch((a, a_bytes): (Place, usize), (b, b_bytes): (Place, usize)) -> bool {
    a.space == b.space && a.offset.max(b.offset) < (a.offset + a_bytes).min(b.offset + b_bytes)
}
