//! Reading and writing arguments that are passed by reference.

use std::ffi::{c_int, c_void};

/// An argument passed by reference.
pub type Ref = *mut c_void;

// A callback reads an INTEGER where C has put a handle, and MPI-1's read one where there is an address.
const _: () = assert!(cfg!(target_endian = "little") && size_of::<isize>() == 8);

pub unsafe fn read<T>(argument: Ref) -> T {
    // SAFETY: the caller's contract.
    unsafe { argument.cast::<T>().read_unaligned() }
}

pub unsafe fn write<T>(argument: Ref, value: T) {
    // SAFETY: the caller's contract.
    unsafe { argument.cast::<T>().write_unaligned(value) }
}

/// Sets `ierror`, which `mpi_f08` lets a caller leave out.
pub unsafe fn report(ierror: Ref, code: c_int) {
    if !ierror.is_null() {
        // SAFETY: the caller's contract.
        unsafe { write(ierror, code) }
    }
}

/// An array that C is about to see or has just seen. A negative length is C's to refuse.
pub unsafe fn array<'a, T>(first: *const T, length: impl TryInto<usize>) -> &'a [T] {
    match length.try_into() {
        // SAFETY: the caller's contract.
        Ok(length @ 1..) => unsafe { std::slice::from_raw_parts(first, length) },
        _ => &[],
    }
}

/// Turns C's indices into Fortran's. `MPI_UNDEFINED` stays, as an index or as their count.
pub unsafe fn count_from_one(indices: *mut c_int, count: c_int) {
    for place in 0..count.max(0) as usize {
        // SAFETY: C has just written this many.
        let index = unsafe { &mut *indices.add(place) };
        *index += c_int::from(*index >= 0);
    }
}
