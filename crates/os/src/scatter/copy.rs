//! The loops that pack and unpack runs. A call to `memcpy` would cost several times what a short run does.

use std::ptr;

use super::walk::Runs;

/// Copies `runs` to `packed`, end to end.
///
/// # Safety
/// The runs must be valid for reads, and their total at `packed` for writes.
#[inline(always)]
pub(super) unsafe fn pack(runs: Runs, packed: *mut u8) {
    let from = ptr::with_exposed_provenance(runs.address);
    // SAFETY: the caller's promise.
    unsafe { copy((from, runs.stride), (packed, runs.bytes as isize), runs.bytes, runs.count) }
}

/// The reverse of [`pack`].
///
/// # Safety
/// The runs must be valid for writes, and their total at `packed` for reads.
#[inline(always)]
pub(super) unsafe fn unpack(packed: *const u8, runs: Runs) {
    let to = ptr::with_exposed_provenance_mut(runs.address);
    // SAFETY: the caller's promise.
    unsafe { copy((packed, runs.bytes as isize), (to, runs.stride), runs.bytes, runs.count) }
}

/// # Safety
/// Each side must be valid for `count` runs of `bytes`, at its own stride.
#[inline(always)]
unsafe fn copy(from: (*const u8, isize), to: (*mut u8, isize), bytes: usize, count: usize) {
    // SAFETY: the caller's promise, and every copy stays within `bytes`.
    unsafe {
        match bytes {
            8 => repeat(from, to, count, |from, to| ptr::copy(from, to, 8)),
            4 => repeat(from, to, count, |from, to| ptr::copy(from, to, 4)),
            1 => repeat(from, to, count, |from, to| ptr::copy(from, to, 1)),
            2..4 => repeat(from, to, count, |from, to| copy_ends::<2>(from, to, bytes)),
            5..8 => repeat(from, to, count, |from, to| copy_ends::<4>(from, to, bytes)),
            9..16 => repeat(from, to, count, |from, to| copy_ends::<8>(from, to, bytes)),
            16 => repeat(from, to, count, |from, to| ptr::copy(from, to, 16)),
            17..=32 => repeat(from, to, count, |from, to| copy_ends::<16>(from, to, bytes)),
            33..=64 => repeat(from, to, count, |from, to| copy_ends::<32>(from, to, bytes)),
            _ => repeat(from, to, count, |from, to| ptr::copy(from, to, bytes)),
        }
    }
}

#[inline(always)]
fn repeat(
    (mut from, from_stride): (*const u8, isize),
    (mut to, to_stride): (*mut u8, isize),
    count: usize,
    copy_one: impl Fn(*const u8, *mut u8),
) {
    for _ in 0..count {
        copy_one(from, to);
        (from, to) = (from.wrapping_offset(from_stride), to.wrapping_offset(to_stride));
    }
}

/// Copies the first and the last `N` bytes of a run, which is all of it.
///
/// # Safety
/// Both must be valid for `bytes`, which lies between `N` and twice that.
#[inline(always)]
unsafe fn copy_ends<const N: usize>(from: *const u8, to: *mut u8, bytes: usize) {
    // SAFETY: the caller's promise.
    unsafe {
        ptr::copy(from, to, N);
        ptr::copy(from.add(bytes - N), to.add(bytes - N), N);
    }
}
