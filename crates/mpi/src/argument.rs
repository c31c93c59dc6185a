//! How entry points turn pointers into references. They are cells, since C may pass one place twice.
//!
//! # Safety
//! For every function here, a pointer that is not null must be valid for `'a`, and for `length` elements.

use std::cell::Cell;
use std::slice;

use crate::abi::*;
use crate::error::{Result, fail};

#[inline]
pub unsafe fn nullable<'a, T>(pointer: *mut T) -> Option<&'a Cell<T>> {
    // SAFETY: the module's condition, and a cell is laid out as its content.
    unsafe { pointer.cast::<Cell<T>>().as_ref() }
}

#[inline]
pub unsafe fn required<'a, T>(pointer: *mut T, name: &str) -> Result<&'a Cell<T>> {
    // SAFETY: the module's condition.
    match unsafe { nullable(pointer) } {
        Some(cell) => Ok(cell),
        None => fail!(ERR_ARG, "{name} is a null pointer"),
    }
}

/// A null pointer gives an empty slice.
#[inline]
pub unsafe fn nullable_array<'a, T>(pointer: *mut T, length: Count) -> &'a [Cell<T>] {
    match usize::try_from(length) {
        // SAFETY: as in `nullable`.
        Ok(length) if !pointer.is_null() => unsafe { slice::from_raw_parts(pointer.cast(), length) },
        _ => &[],
    }
}

#[inline]
pub unsafe fn array<'a, T>(pointer: *mut T, length: Count, name: &str) -> Result<&'a [Cell<T>]> {
    match length {
        ..=-1 => fail!(ERR_COUNT, "the length of {name} is {length}"),
        1.. if pointer.is_null() => fail!(ERR_ARG, "{name} is a null pointer"),
        // SAFETY: the module's condition.
        _ => Ok(unsafe { nullable_array(pointer, length) }),
    }
}

/// The type of a count that a call returns: an `int`, or an `MPI_Count` in its large-count twin.
pub trait Counted: TryFrom<usize> + From<i32> {
    /// `MPI_UNDEFINED` if there is no count, or it does not fit.
    fn or_undefined(count: Option<usize>) -> Self {
        count.and_then(|count| count.try_into().ok()).unwrap_or(UNDEFINED.into())
    }
}

impl Counted for i32 {}
impl Counted for Count {}
