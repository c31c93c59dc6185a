//! A datatype's measures.

use std::cell::Cell;

pub use super::named::{type_get_value_index, type_match_size};
use super::typemap;
use crate::abi::*;
use crate::argument::Counted;
use crate::error::Result;

/// The type of a bound or an extent: an `MPI_Aint`, or an `MPI_Count` in a large-count twin.
pub trait Span {
    fn of(bytes: isize) -> Self;
}

impl Span for Aint {
    fn of(bytes: isize) -> Self {
        bytes
    }
}

impl Span for Count {
    fn of(bytes: isize) -> Self {
        bytes as Self
    }
}

pub fn type_size<C: Counted>(datatype: Datatype, size: &Cell<C>) -> Result {
    size.set(C::or_undefined(Some(typemap(datatype)?.shape().bytes())));
    Ok(())
}

pub fn type_get_extent<S: Span>(datatype: Datatype, lower_bound: &Cell<S>, extent: &Cell<S>) -> Result {
    let typemap = typemap(datatype)?;
    lower_bound.set(S::of(typemap.lower_bound()));
    extent.set(S::of(typemap.extent_bytes()));
    Ok(())
}

pub fn type_get_true_extent<S: Span>(datatype: Datatype, lower_bound: &Cell<S>, extent: &Cell<S>) -> Result {
    let typemap = typemap(datatype)?;
    lower_bound.set(S::of(typemap.true_lower_bound()));
    extent.set(S::of(typemap.true_extent_bytes()));
    Ok(())
}
