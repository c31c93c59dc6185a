//! How entry points turn pointers into references. They are cells, since C may pass one place twice.
//!
//! # Safety
//! For every unsafe function here, a pointer that is not null must be valid for `'a`, and for `length` elements.

use std::cell::Cell;
use std::ffi::c_int;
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
    present(unsafe { nullable(pointer) }, name)
}

/// Refuses a null pointer that [`nullable`] has let through.
#[inline]
pub fn present<'a, T>(pointer: Option<&'a Cell<T>>, name: &str) -> Result<&'a Cell<T>> {
    match pointer {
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

/// An array whose length is not among the call's arguments, and which the call may have to ignore.
#[derive(Clone, Copy)]
pub struct List<T> {
    start: *mut T,
    name: &'static str,
}

impl<T: Copy + 'static> List<T> {
    #[inline]
    pub unsafe fn new(start: *mut T, name: &'static str) -> Self {
        Self { start, name }
    }

    /// `length` must be the one that the standard gives this array.
    pub fn values(self, length: usize) -> Result<impl Iterator<Item = T> + Clone> {
        Ok(self.places(length)?.iter().map(Cell::get))
    }

    /// Like [`values`](Self::values), for writing too.
    pub fn places<'call>(self, length: usize) -> Result<&'call [Cell<T>]> {
        // SAFETY: the condition of `new`.
        unsafe { array(self.start, length as Count, self.name) }
    }

    /// For telling it from a sentinel.
    pub fn address(self) -> usize {
        self.start.addr()
    }
}

impl<T: Integer> List<T> {
    /// The [`values`](Self::values), in a type that holds those of either twin.
    pub fn integers(self, length: usize) -> Result<impl Iterator<Item = Count> + Clone> {
        Ok(self.values(length)?.map(|value| value.try_into().ok().expect("no integer is wider")))
    }
}

/// Checks an argument that counts something.
pub fn natural(value: c_int, name: &str, class: c_int) -> Result<usize> {
    match usize::try_from(value) {
        Ok(value) => Ok(value),
        Err(_) => fail!(class, "{name} is {value}"),
    }
}

/// Stores as many values as there is room for.
pub fn store(places: &[Cell<c_int>], values: impl IntoIterator<Item = usize>) {
    places.iter().zip(values).for_each(|(place, value)| place.set(value as c_int));
}

/// An `int`, or what stands for it in a large-count twin.
pub trait Integer: Copy + TryInto<Count> + 'static {}

impl<T: Copy + TryInto<Count> + 'static> Integer for T {}

/// The type of a count that a call returns: an `int`, or an `MPI_Count` in its large-count twin.
pub trait Counted: TryFrom<usize> + From<i32> {
    /// `MPI_UNDEFINED` if there is no count, or it does not fit.
    fn or_undefined(count: Option<usize>) -> Self {
        count.and_then(|count| count.try_into().ok()).unwrap_or(UNDEFINED.into())
    }
}

impl Counted for i32 {}
impl Counted for Count {}
