//! How far a call's data reach from the start of a buffer. C must not be given a copy of a section that is shorter than that.

use crate::handle::{Handle, PREDEFINED_TYPES};
use crate::section::Section;
use crate::{Ref, array, c};

/// In bytes. None if they begin before the buffer, or if an argument is not valid.
pub type Reach = Option<i64>;

/// Where the data of one element lie, and how far apart elements are.
#[derive(Clone, Copy, Default)]
struct Layout {
    start: i64,
    length: i64,
    extent: i64,
}

impl Layout {
    fn of(datatype: Handle) -> Option<Self> {
        let mut it = Self::default();
        // SAFETY: the outputs are this function's own.
        let is_known = datatype != c::DATATYPE_NULL
            && unsafe {
                c::PMPI_Type_get_true_extent_c(datatype, &mut it.start, &mut it.length) == c::SUCCESS
                    && c::PMPI_Type_get_extent_c(datatype, &mut 0, &mut it.extent) == c::SUCCESS
            };
        is_known.then_some(it)
    }

    fn reach(self, offset_bytes: i64, count: i64) -> Reach {
        if count <= 0 || self.length == 0 {
            return Some(0);
        }
        let first = offset_bytes.checked_add(self.start)?;
        let last = first.checked_add((count - 1).checked_mul(self.extent)?)?;
        first.max(last).checked_add(self.length).filter(|_| first.min(last) >= 0)
    }
}

pub fn of_elements(count: i64, datatype: Handle) -> Reach {
    Layout::of(datatype)?.reach(0, count)
}

/// A list of counts or displacements.
pub unsafe fn numbers<T: Copy + Into<i64> + 'static>(first: Ref, length: i64) -> impl Iterator<Item = i64> {
    // SAFETY: the caller's contract.
    unsafe { array(first.cast::<T>(), length) }.iter().map(|&it| it.into())
}

/// Each block is a count and a displacement in elements.
pub fn of_blocks(mut blocks: impl Iterator<Item = (i64, i64)>, datatype: Handle) -> Reach {
    let layout = Layout::of(datatype)?;
    blocks.try_fold(0, |most, (count, place)| {
        Some(layout.reach(place.checked_mul(layout.extent)?, count)?.max(most))
    })
}

/// Each block is a count and a displacement in bytes.
pub fn of_typed_blocks(blocks: impl Iterator<Item = (i64, i64)>, datatypes: &[Handle]) -> Reach {
    let mut used = blocks.zip(datatypes).filter(|((count, _), _)| *count > 0);
    used.try_fold(0, |most, ((count, place), &datatype)| {
        Some(Layout::of(datatype)?.reach(place, count)?.max(most))
    })
}

/// Cuts a count that is only a limit, as a receive's is, to what a section with gaps can hold.
/// The section may end inside an element of a derived datatype, so C cuts those.
#[inline]
pub unsafe fn cut(buffer: Ref, count: i64, datatype: Handle) -> i64 {
    // SAFETY: the caller's contract.
    let Some(section) = (unsafe { Section::with_gaps(buffer) }) else { return count };
    let room = || {
        let layout =
            Layout::of(datatype).filter(|it| it.extent > 0 && PREDEFINED_TYPES.contains(&datatype))?;
        Some((section.bytes() as i64 - layout.reach(0, 1)?).div_euclid(layout.extent) + 1)
    };
    room().filter(|&most| most > 0).map_or(count, |most| count.min(most))
}
