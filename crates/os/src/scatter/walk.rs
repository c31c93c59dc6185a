//! Finding the runs that hold a range of a shape's bytes.
//!
//! The shape may be another process's, and that process may drop it at any moment. So a walk believes nothing
//! that it reads: whatever the parts say, it ends, and it visits no more bytes than were asked for.

use std::ptr;

use super::shape::{List, Part};
use crate::limits::SHAPE_DEPTH;

/// `count` runs of `bytes` each, `stride` apart. Neither number is zero. They are ordered by address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "the line above names the fields")]
pub struct Runs {
    pub address: usize,
    pub bytes: usize,
    pub count: usize,
    pub stride: isize,
}

impl Runs {
    /// Where each run starts.
    pub fn addresses(self) -> impl Iterator<Item = usize> {
        (0..self.count as isize).map(move |index| self.address.wrapping_add_signed(index * self.stride))
    }

    #[inline]
    pub(super) fn one(address: usize, bytes: usize) -> Self {
        Self { address, bytes, count: 1, stride: 0 }
    }
}

/// What a walk reads its shape through, and shows its runs to. `None` from either ends the walk.
pub(super) trait Walker {
    fn part(&mut self, list: List, index: usize) -> Option<Part>;
    fn visit(&mut self, runs: Runs) -> Option<()>;
}

/// Visits the runs that hold `bytes` of `part` from `offset` on, in order.
#[inline(always)]
pub(super) fn walk(
    walker: &mut impl Walker,
    (origin, part): (usize, &Part),
    offset: usize,
    bytes: usize,
    depth: usize,
) -> Option<()> {
    let address = origin.wrapping_add_signed(part.displacement);
    match part.count {
        _ if bytes == 0 => Some(()),
        1 if part.unit.length == 0 => walker.visit(Runs::one(address.wrapping_add(offset), bytes)),
        _ => walk_units(walker, (address, part), offset, bytes, depth),
    }
}

fn walk_units(
    walker: &mut impl Walker,
    (address, part): (usize, &Part),
    offset: usize,
    mut bytes: usize,
    depth: usize,
) -> Option<()> {
    let Part { stride, unit_bytes, unit, .. } = *part;
    let step = |address: usize, units: usize| address.wrapping_add(units.wrapping_mul(stride as usize));
    let (mut address, mut offset) = (step(address, offset.checked_div(unit_bytes)?), offset % unit_bytes);
    while bytes > 0 {
        let (mut count, each_bytes) = (1, bytes.min(unit_bytes - offset));
        if unit.length > 0 {
            walk_list(walker, (address, unit), offset, each_bytes, depth + 1)?;
        } else {
            count = if each_bytes == unit_bytes { bytes / unit_bytes } else { 1 };
            walker.visit(Runs { address: address.wrapping_add(offset), bytes: each_bytes, count, stride })?;
        }
        (address, offset, bytes) = (step(address, count), 0, bytes - count * each_bytes);
    }
    Some(())
}

#[inline(always)]
fn walk_list(
    walker: &mut impl Walker,
    (origin, list): (usize, List),
    mut offset: usize,
    mut bytes: usize,
    depth: usize,
) -> Option<()> {
    (depth <= SHAPE_DEPTH).then_some(())?;
    for index in seek(walker, list, offset)?..list.length {
        let part = walker.part(list, index)?;
        let within = offset.checked_sub(part.offset)?;
        let taken = bytes.min(part.bytes().checked_sub(within).filter(|&rest| rest > 0)?);
        if part.unit.length == 0 && Some(taken) == part.count.checked_mul(part.unit_bytes) {
            // The usual case in an indexed type or a struct, which needs no division.
            let Part { count, stride, unit_bytes: bytes, .. } = part;
            walker.visit(Runs {
                address: origin.wrapping_add_signed(part.displacement),
                bytes,
                count,
                stride,
            })?;
        } else {
            walk(walker, (origin, &part), within, taken, depth)?;
        }
        (offset, bytes) = (offset.wrapping_add(taken), bytes - taken);
        if bytes == 0 {
            return Some(());
        }
    }
    None
}

/// The index of the part that holds `offset`.
#[inline(always)]
fn seek(walker: &mut impl Walker, list: List, offset: usize) -> Option<usize> {
    let (mut low, mut high) = (0, list.length);
    while offset > 0 && high - low > 1 {
        let middle = low + (high - low) / 2;
        (low, high) =
            if walker.part(list, middle)?.offset <= offset { (middle, high) } else { (low, middle) };
    }
    Some(low)
}

/// Walks a shape of this process.
pub(super) struct Local<F>(F);

impl<F: FnMut(Runs) -> Option<()>> Local<F> {
    /// # Safety
    /// It may walk only parts whose shapes are alive.
    #[inline]
    pub unsafe fn new(visit: F) -> Self {
        Self(visit)
    }
}

impl<F: FnMut(Runs) -> Option<()>> Walker for Local<F> {
    #[inline(always)]
    fn part(&mut self, list: List, index: usize) -> Option<Part> {
        // SAFETY: the list is alive by the promise made to `new`, and a walk stays within its length.
        Some(unsafe { *ptr::with_exposed_provenance::<Part>(list.address).add(index) })
    }

    #[inline(always)]
    fn visit(&mut self, runs: Runs) -> Option<()> {
        self.0(runs)
    }
}
