//! Buffers that come with C descriptors.
//!
//! The plug-in gives a file the modules that take these only if it has seen that gfortran fills in every one of them rightly.
//! So each is turned into a descriptor like gfortran's own that no check doubts.

use std::ffi::c_int;
use std::slice;

use crate::section::{self, BEYOND_ANY_ELEMENT_BYTES, Descriptor, Dimension, MOST_DIMENSIONS};
use crate::{Ref, array, refuse};

/// gfortran's `CFI_cdesc_t`.
#[repr(C)]
struct Head {
    first: Ref,
    element_bytes: usize,
    version: c_int,
    rank: i8,
    attribute: i8,
    /// Those of numbers are the same as in its own descriptors.
    type_code: u8,
    kind: u8,
    /// The lower bound, the extent, and the stride in bytes.
    dimensions: [[isize; 3]; 0],
}

/// Whether these bytes are as gfortran writes them for a dummy that is neither a pointer nor allocatable.
pub unsafe fn is_well_formed(descriptor: Ref) -> bool {
    const VERSION: c_int = 1;
    const OTHER_ATTRIBUTE: i8 = 2;
    // SAFETY: the caller's contract.
    let head = unsafe { descriptor.cast::<Head>().read_unaligned() };
    let number_bytes = usize::from(head.kind).next_power_of_two();
    let is_sized_as_typed = match head.type_code {
        0 => false,
        1..section::COMPLEX => head.element_bytes == number_bytes,
        section::COMPLEX => head.element_bytes == 2 * number_bytes,
        _ => c_int::try_from(head.element_bytes).is_ok(),
    };
    (head.version, head.attribute) == (VERSION, OTHER_ATTRIBUTE)
        && usize::try_from(head.rank).is_ok_and(|rank| rank <= MOST_DIMENSIONS)
        && is_sized_as_typed
}

/// Called by a stub, for a buffer that the plug-in takes for contiguous. If `x = pack(...)` has allocated it, gfortran has made its
/// strides of a unit that it never set. Only strides that no section can have are replaced. Any others must be right already, so a
/// buffer that the plug-in has misjudged is refused, and never sent wrongly.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_mend_strides(head: *mut Head) {
    // SAFETY: the caller's contract.
    if unsafe { make_dense(head) } {
        refuse(
            "a buffer that should be contiguous has come with gaps, as may a local array that x = pack(...) has allocated \
             in another file; allocate it before the assignment, or pass a copy",
        );
    }
}

/// The same for a file that has such an assignment. There a stride proves nothing, so the plug-in is believed.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_set_strides(head: *mut Head) {
    // SAFETY: the caller's contract.
    unsafe { make_dense(head) };
}

/// Returns whether it had the strides of a section with gaps.
unsafe fn make_dense(head: *mut Head) -> bool {
    // SAFETY: the caller's contract; a descriptor ends in as many dimensions as its rank, and was made for this call.
    let (first, element_bytes, dimensions) = unsafe {
        let dimensions = (&raw mut (*head).dimensions).cast::<[isize; 3]>();
        ((*head).first, (*head).element_bytes, slice::from_raw_parts_mut(dimensions, (*head).rank as usize))
    };
    let (mut differs, mut is_unset) = (false, first.is_null());
    let mut dense_bytes = element_bytes as isize;
    for [_, extent, stride] in dimensions {
        let is_possible = (element_bytes..BEYOND_ANY_ELEMENT_BYTES).contains(&stride.unsigned_abs());
        differs |= *extent > 1 && *stride != dense_bytes;
        is_unset |= *extent > 1 && !is_possible;
        (*stride, dense_bytes) = (dense_bytes, dense_bytes.wrapping_mul(*extent));
    }
    differs && !is_unset && dense_bytes != 0
}

#[repr(C)]
pub struct Converted(Descriptor, [Dimension; MOST_DIMENSIONS]);

pub unsafe fn convert(descriptor: Ref) -> Converted {
    let head = descriptor.cast::<Head>();
    // SAFETY: the caller's contract; a descriptor ends in as many dimensions as its rank.
    let (head, given) =
        unsafe { (&*head, array::<[isize; 3]>((&raw const (*head).dimensions).cast(), (*head).rank)) };
    let type_code = if head.type_code <= section::COMPLEX { head.type_code } else { section::DERIVED };
    let dimensions = given.iter().map(|&[_, extent, stride]| (extent, stride));
    Converted::new(head.first, head.element_bytes, (type_code, head.kind), dimensions)
}

impl Converted {
    /// Each dimension is `given` as its extent and its stride in bytes.
    #[inline]
    pub fn new(
        first: Ref,
        element_bytes: usize,
        (type_code, kind): (u8, u8),
        given: impl ExactSizeIterator<Item = (isize, isize)>,
    ) -> Self {
        let head = Descriptor::with_byte_strides(first, element_bytes, given.len() as i8, type_code, kind);
        let mut dimensions = [Dimension::default(); MOST_DIMENSIONS];
        for (dimension, (extent, stride)) in dimensions.iter_mut().zip(given) {
            *dimension = Dimension { stride, lower: 1, upper: extent };
        }
        Self(head, dimensions)
    }
}
