//! The loops, written once and compiled for each rule and type.
//!
//! All of them take raw pointers, at any alignment, that must be valid for the bytes named. An output may
//! be exactly one of the inputs. Bytes after the last whole element are left alone.

use std::mem::MaybeUninit;

use super::number::Value;
use super::rules::Rule;
use crate::racy::opaque;

/// What is computed before any of it is stored. The compiler will not vectorise a loop whose output may be
/// its input, but it will one whose output is a local array.
const CHUNK_BYTES: usize = 128;

/// How much of each row a fold takes at a time, so that its partial results stay in the first-level cache.
const BLOCK_BYTES: usize = 2048;

/// Up to this many elements, a fold walks the tree once for each, in registers.
const SCALAR_ELEMENTS: usize = 4;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Aligned<const BYTES: usize>([MaybeUninit<u8>; BYTES]);

impl<const BYTES: usize> Aligned<BYTES> {
    const UNDEFINED: Self = Self([MaybeUninit::uninit(); BYTES]);
}

/// The operands of a fold.
#[derive(Clone, Copy)]
pub(super) struct Rows {
    pub first: *const u8,
    pub stride: usize,
    pub count: usize,
}

impl Rows {
    fn row(self, index: usize) -> *const u8 {
        self.first.wrapping_add(index * self.stride)
    }

    fn shifted(self, bytes: usize) -> Self {
        Self { first: self.first.wrapping_add(bytes), ..self }
    }

    /// The two subtrees of the reference tree: the left has the largest power of two below the count.
    fn split(self) -> (Self, Self) {
        let half = 1 << (self.count - 1).ilog2();
        (Self { count: half, ..self }, Self { first: self.row(half), count: self.count - half, ..self })
    }
}

/// The loops of one rule on one type.
#[derive(Debug)]
pub(super) struct Kernels {
    pub element_bytes: usize,
    /// The whole elements that fit in a block.
    block_bytes: usize,
    pub combine: unsafe fn(*const u8, *const u8, *mut u8, usize),
    fold_scalars: unsafe fn(Rows, *mut u8, usize),
}

impl Kernels {
    pub fn of<T: Value, R: Rule<T>>() -> &'static Self {
        const {
            assert!(size_of::<T>() <= CHUNK_BYTES);
            &Self {
                element_bytes: size_of::<T>(),
                block_bytes: BLOCK_BYTES - BLOCK_BYTES % size_of::<T>(),
                combine: combine::<T, R>,
                fold_scalars: fold_scalars::<T, R>,
            }
        }
    }

    #[inline]
    pub unsafe fn fold(&self, rows: Rows, to: *mut u8, bytes: usize) {
        if rows.count == 1 || bytes <= SCALAR_ELEMENTS * self.element_bytes {
            // SAFETY: the caller's ranges.
            return unsafe { opaque(self.fold_scalars)(rows, to, bytes) };
        }
        for done in (0..bytes).step_by(self.block_bytes) {
            // SAFETY: a part of the caller's ranges.
            unsafe { self.fold_block(rows.shifted(done), to.add(done), self.block_bytes.min(bytes - done)) };
        }
    }

    /// Folds a block and returns where the result is: in `to`, or still in the row if there is only one.
    /// `to` is first written when the last rows are read, so it may be any of them.
    unsafe fn fold_block(&self, rows: Rows, to: *mut u8, bytes: usize) -> *const u8 {
        if rows.count == 1 {
            return rows.first;
        }
        let (left, right) = rows.split();
        let mut partial = Aligned::<BLOCK_BYTES>::UNDEFINED;
        // SAFETY: the caller's ranges, and `partial`, which holds a block and is written before it is read.
        unsafe {
            let left = self.fold_block(left, partial.0.as_mut_ptr().cast(), bytes);
            let right = self.fold_block(right, to, bytes);
            opaque(self.combine)(left, right, to, bytes);
        }
        to
    }
}

unsafe fn combine<T: Value, R: Rule<T>>(left: *const u8, right: *const u8, to: *mut u8, bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    if bytes >= CHUNK_BYTES && is_x86_feature_detected!("avx2") {
        // SAFETY: the caller's ranges, and the processor has the instructions.
        return unsafe { combine_avx2::<T, R>(left, right, to, bytes) };
    }
    // SAFETY: the caller's ranges.
    unsafe { combine_chunks::<T, R>(left, right, to, bytes) }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
unsafe fn combine_avx2<T: Value, R: Rule<T>>(left: *const u8, right: *const u8, to: *mut u8, bytes: usize) {
    // SAFETY: the caller's ranges.
    unsafe { combine_chunks::<T, R>(left, right, to, bytes) }
}

#[inline(always)]
unsafe fn combine_chunks<T: Value, R: Rule<T>>(left: *const u8, right: *const u8, to: *mut u8, bytes: usize) {
    let (mut done, chunk_bytes) = (0, CHUNK_BYTES - CHUNK_BYTES % size_of::<T>());
    // SAFETY: each step stays within the caller's ranges, and `chunk` is filled before it is read.
    unsafe {
        while bytes - done >= chunk_bytes {
            let mut chunk = Aligned::<CHUNK_BYTES>::UNDEFINED;
            combine_each::<T, R>(left.add(done), right.add(done), chunk.0.as_mut_ptr().cast(), chunk_bytes);
            to.add(done).copy_from_nonoverlapping(chunk.0.as_ptr().cast(), chunk_bytes);
            done += chunk_bytes;
        }
        combine_each::<T, R>(left.add(done), right.add(done), to.add(done), bytes - done);
    }
}

#[inline(always)]
unsafe fn combine_each<T: Value, R: Rule<T>>(left: *const u8, right: *const u8, to: *mut u8, bytes: usize) {
    let (left, right, to) = (left.cast::<T>(), right.cast::<T>(), to.cast::<T>());
    for index in 0..bytes / size_of::<T>() {
        // SAFETY: the element is within the caller's ranges, and any bytes are a valid `T`.
        unsafe {
            let result = R::apply(left.add(index).read_unaligned(), right.add(index).read_unaligned());
            to.add(index).write_unaligned(result.canonical());
        }
    }
}

unsafe fn fold_scalars<T: Value, R: Rule<T>>(rows: Rows, to: *mut u8, bytes: usize) {
    for index in 0..bytes / size_of::<T>() {
        // SAFETY: the element is within the caller's ranges.
        unsafe {
            let result = subtree::<T, R>(rows.shifted(index * size_of::<T>()));
            to.cast::<T>().add(index).write_unaligned(result.canonical());
        }
    }
}

/// The reference tree over the first element of each row. Small trees are written out, to save calls.
#[inline(always)]
unsafe fn subtree<T: Value, R: Rule<T>>(rows: Rows) -> T {
    // SAFETY: only the caller's rows are read, and any bytes are a valid `T`.
    let leaf = |index| unsafe { rows.row(index).cast::<T>().read_unaligned() };
    match rows.count {
        1 => leaf(0),
        4 => R::apply(R::apply(leaf(0), leaf(1)), R::apply(leaf(2), leaf(3))),
        // SAFETY: the caller's rows.
        _ => unsafe { branch::<T, R>(rows) },
    }
}

unsafe fn branch<T: Value, R: Rule<T>>(rows: Rows) -> T {
    let (left, right) = rows.split();
    // SAFETY: the halves are the caller's rows.
    unsafe { R::apply(subtree::<T, R>(left), subtree::<T, R>(right)) }
}
