//! Statuses.

use std::ffi::c_int;
use std::ptr::{null_mut, without_provenance_mut};

use crate::value::{Code, Rank, Tag, Value};

/// Also `MPI_STATUSES_IGNORE`.
pub const IGNORE: *mut c_int = without_provenance_mut(1);

/// MPICH's.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Theirs {
    low_bytes: u32,
    /// The lowest bit says whether it was cancelled.
    high_bytes: u32,
    source: c_int,
    tag: c_int,
    pub error: c_int,
}

/// Shoal's, as `../src/p2p/status.rs` has it.
#[derive(Clone, Copy, PartialEq)]
#[repr(C)]
pub struct Status {
    source: c_int,
    tag: c_int,
    error: c_int,
    low_bytes: u32,
    high_bytes: u32,
    cancelled: u32,
    unused: [c_int; 2],
}

impl Status {
    pub fn with_error_of(self, other: Self) -> Self {
        Self { error: other.error, ..self }
    }
}

#[inline(always)]
pub fn unless_ignored(status: *mut c_int) -> *mut Theirs {
    if status == IGNORE { null_mut() } else { status.cast() }
}

/// Most calls leave `MPI_ERROR` alone, and some write nothing else. So it is stored by itself, and never read.
impl Value for Status {
    type Theirs = Theirs;
    type Ours = Self;
    const UNWRITTEN: Self = Self {
        source: Rank::UNWRITTEN,
        tag: 0,
        error: Code::UNWRITTEN,
        low_bytes: 0,
        high_bytes: 0,
        cancelled: 0,
        unused: [0; 2],
    };

    #[inline(always)]
    fn inward(Theirs { low_bytes, high_bytes, source, tag, .. }: Theirs) -> Self {
        // A program may set the count of a status whose source was never set.
        let (source, tag) = (Rank::inward(source).max(Rank::UNWRITTEN + 1), Tag::inward(tag));
        Self {
            source,
            tag,
            low_bytes,
            high_bytes: high_bytes >> 1,
            cancelled: high_bytes & 1,
            ..Self::UNWRITTEN
        }
    }

    #[inline(always)]
    fn outward(Self { source, tag, low_bytes, high_bytes, cancelled, .. }: Self) -> Theirs {
        let (source, tag) = (Rank::outward(source), Tag::outward(tag));
        Theirs { low_bytes, high_bytes: high_bytes << 1 | cancelled, source, tag, error: 0 }
    }

    /// `store` finds out for itself.
    #[inline(always)]
    fn may_be_written(_: &Self) -> bool {
        true
    }

    #[inline(always)]
    unsafe fn store(ours: Self, place: *mut Theirs) {
        // SAFETY: the caller's contract. The error is the last of the five.
        unsafe {
            if ours.source != Rank::UNWRITTEN {
                place.cast::<c_int>().copy_from_nonoverlapping([Self::outward(ours)].as_ptr().cast(), 4);
            }
            if ours.error != Code::UNWRITTEN {
                (*place).error = Code::outward(ours.error);
            }
        }
    }
}
