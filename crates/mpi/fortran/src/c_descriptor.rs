//! Buffers that come with C descriptors.
//!
//! The plug-in gives a file the modules that take these only if it has seen that gfortran fills in every one of them rightly.
//! So each is turned into a descriptor like gfortran's own that no check doubts.

use std::ffi::c_int;

use crate::section::{self, Descriptor, Dimension};
use crate::{Ref, array};

const MOST_DIMENSIONS: usize = 15;

/// gfortran's `CFI_cdesc_t`.
#[repr(C)]
struct Head {
    first: Ref,
    element_bytes: usize,
    _version: c_int,
    rank: i8,
    _attribute: i8,
    /// Those of numbers are the same as in its own descriptors.
    type_code: u8,
    _kind: u8,
    /// The lower bound, the extent, and the stride in bytes.
    dimensions: [[isize; 3]; 0],
}

#[repr(C)]
pub struct Converted(Descriptor, [Dimension; MOST_DIMENSIONS]);

pub unsafe fn convert(descriptor: Ref) -> Converted {
    let head = descriptor.cast::<Head>();
    // SAFETY: the caller's contract; a descriptor ends in as many dimensions as its rank.
    let (head, given) =
        unsafe { (&*head, array::<[isize; 3]>((&raw const (*head).dimensions).cast(), (*head).rank)) };
    let mut dimensions = [Dimension::default(); MOST_DIMENSIONS];
    for (dimension, &[_, extent, stride]) in dimensions.iter_mut().zip(given) {
        *dimension = Dimension { stride, lower: 1, upper: extent };
    }
    let type_code = if head.type_code <= section::COMPLEX { head.type_code } else { section::DERIVED };
    Converted(Descriptor::with_byte_strides(head.first, head.element_bytes, head.rank, type_code), dimensions)
}
