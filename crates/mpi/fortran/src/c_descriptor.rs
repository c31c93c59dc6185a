//! Buffers that come with C descriptors.
//!
//! The plug-in gives a file the modules that take these only if it has seen that gfortran fills in every one of them rightly.
//! So each is turned into a descriptor like gfortran's own that no check doubts.

use std::ffi::c_int;

use crate::section::{self, Descriptor, Dimension, MOST_DIMENSIONS};
use crate::{Ref, array};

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

/// Called by a stub, for a buffer that is contiguous. If `x = pack(...)` has allocated it, gfortran has made its strides of any number.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_mend_strides(head: *mut Head) {
    // SAFETY: the caller's contract; a descriptor ends in as many dimensions as its rank, and was made for this call.
    unsafe {
        let (dimensions, mut stride_bytes) =
            ((&raw mut (*head).dimensions).cast::<[isize; 3]>(), (*head).element_bytes as isize);
        for index in 0..(*head).rank as usize {
            let [_, extent, stride] = &mut *dimensions.add(index);
            (*stride, stride_bytes) = (stride_bytes, stride_bytes.wrapping_mul(*extent));
        }
    }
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
