//! Packing an irregular shape of short runs as a program would by hand: with a list of where each value lies.
//!
//! A walk branches on the size and count of every part, and in the halo of an unstructured mesh those are random.

use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::{Scatter, Shape};
use crate::limits::{INDEXED_PARTS, INDEXED_VALUES_PER_PART};

/// Where each value of a shape lies. All have one width, which is 4 or 8 bytes.
struct Index {
    width: usize,
    first: isize,
    /// Counted from the `first`.
    offsets: Vec<i32>,
}

/// A shape's index. Making it costs a walk, so a shape that is used only once gets none.
#[derive(Default)]
pub(super) struct LazyIndex {
    walked_bytes: AtomicUsize,
    index: OnceLock<Option<Index>>,
}

impl Index {
    /// `None` unless it would be faster than the shape's parts, and no larger.
    #[cold]
    fn of(shape: &Shape) -> Option<Self> {
        let most_values = INDEXED_VALUES_PER_PART * shape.list().length;
        let mut widths = [8, 4].into_iter().filter(|width| shape.bytes() / width <= most_values);
        widths.find_map(|width| {
            let (mut first, mut offsets) = (None, Vec::with_capacity(shape.bytes() / width));
            shape.walk_tiled(0, 0, 0..shape.bytes(), |runs| {
                let first = *first.get_or_insert(runs.address);
                let values = runs.addresses().flat_map(|run| {
                    (0..runs.bytes / width)
                        .map(move |value| run.wrapping_sub(first).wrapping_add(value * width))
                });
                offsets.extend(values.filter_map(|offset| i32::try_from(offset as isize).ok()));
            });
            // Some are missing if a run is no multiple of the width, or lies too far away.
            (offsets.len() * width == shape.bytes()).then_some(Self {
                width,
                first: first? as isize,
                offsets,
            })
        })
    }
}

impl LazyIndex {
    /// The index of `shape`, for a caller that will otherwise walk over `bytes` of it.
    #[inline]
    fn get(&self, shape: &Shape, bytes: usize) -> Option<&Index> {
        let is_due =
            self.index.get().is_some() || self.walked_bytes.fetch_add(bytes, Relaxed) >= shape.bytes();
        is_due.then(|| self.index.get_or_init(|| Index::of(shape)).as_ref())?
    }
}

impl Scatter {
    /// Copies a range to `packed` if it `PACKS`, and else from there. Returns false if that takes a walk.
    ///
    /// # Safety
    /// The range and `bytes` at `packed` must be valid for the copy.
    #[inline]
    pub(super) unsafe fn copy_indexed<const PACKS: bool>(
        &self,
        offset: usize,
        mut packed: *mut u8,
        bytes: usize,
    ) -> bool {
        let (root, offset) = (&self.root.part, self.root.skipped_bytes + offset);
        if root.unit.length < INDEXED_PARTS || root.unit != self.shape.list() {
            return false;
        }
        let index = self.shape.lazy_index().get(&self.shape, bytes);
        let Some(&Index { width, first, ref offsets }) =
            index.filter(|it| (offset | bytes).is_multiple_of(it.width))
        else {
            return false;
        };
        let (mut value, end) = (offset / width, (offset + bytes) / width);
        while value < end {
            let (unit, start) = (value / offsets.len(), value % offsets.len());
            let offsets = &offsets[start..offsets.len().min(start + end - value)];
            let origin = root.displacement.wrapping_add(root.stride.wrapping_mul(unit as isize));
            let origin = origin.wrapping_add(first) as usize;
            let copy = if width == 8 { copy_values::<u64, PACKS> } else { copy_values::<u32, PACKS> };
            // SAFETY: these values are the next of the range.
            unsafe { copy(origin, offsets, packed) };
            (value, packed) = (value + offsets.len(), packed.wrapping_add(offsets.len() * width));
        }
        true
    }
}

/// # Safety
/// A `T` at each offset from `origin`, and as many at `packed`, must be valid for the copy.
unsafe fn copy_values<T, const PACKS: bool>(origin: usize, offsets: &[i32], packed: *mut u8) {
    for (index, &offset) in offsets.iter().enumerate() {
        let place = ptr::with_exposed_provenance_mut::<T>(origin.wrapping_add_signed(offset as isize));
        let packed = packed.cast::<T>().wrapping_add(index);
        let (from, to) = if PACKS { (place, packed) } else { (packed, place) };
        // SAFETY: the caller's promise.
        unsafe { to.write_unaligned(from.read_unaligned()) };
    }
}
