//! Keeps a datatype from describing numbers of another size, as `MPI_REAL` would under `-fdefault-real-8`.
//!
//! Under that flag some programs mean `real` by `MPI_REAL`, and others `real(4)`. So it becomes a handle of its own, which is called
//! promoted here. A buffer's descriptor says which is meant, and a call that has none is refused.
//!
//! A module cannot see the flag unless `mpifort` picks it. So every datatype is also held against its buffers.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};

use crate::handle::{FIRST_MADE, Handle, PREDEFINED_TYPES};
use crate::{Ref, c, refuse, section, sentinel};

/// With its size in bytes. A logical counts as an integer, and a complex number as two reals.
#[derive(Clone, Copy, PartialEq)]
pub enum Number {
    Integer(usize),
    Real(usize),
}

/// The datatypes that Fortran has made from just one kind of number.
static DERIVED: RwLock<BTreeMap<Handle, Number>> = RwLock::new(BTreeMap::new());

fn number(datatype: Handle) -> Option<Number> {
    match datatype {
        c::INTEGER | c::INTEGER4 | c::_2INTEGER | c::LOGICAL => Some(Number::Integer(4)),
        c::REAL | c::REAL4 | c::_2REAL | c::COMPLEX | c::COMPLEX8 => Some(Number::Real(4)),
        c::DOUBLE_PRECISION | c::REAL8 | c::_2DOUBLE_PRECISION | c::DOUBLE_COMPLEX | c::COMPLEX16 => {
            Some(Number::Real(8))
        }
        FIRST_MADE.. => DERIVED.read().unwrap_or_else(PoisonError::into_inner).get(&datatype).copied(),
        _ => None,
    }
}

pub fn derive(new: Handle, parts: &[Handle]) {
    let common = parts.iter().map(|&part| number(part)).reduce(|all, next| all.filter(|_| all == next));
    match common.flatten() {
        Some(number) => _ = DERIVED.write().unwrap_or_else(PoisonError::into_inner).insert(new, number),
        None => forget(new),
    }
}

pub fn forget(datatype: Handle) {
    DERIVED.write().unwrap_or_else(PoisonError::into_inner).remove(&datatype);
}

fn is_promoted(datatype: &Handle) -> bool {
    (PREDEFINED_TYPES.end..FIRST_MADE).contains(datatype)
}

/// Ends the job if no buffer has given one of these its size.
pub fn refuse_promoted(datatypes: &[Handle]) {
    if datatypes.iter().any(|datatype| is_promoted(datatype) && widened(datatype - c::PROMOTED).is_some()) {
        refuse(
            "-fdefault-real-8 or a like flag has widened REAL, and this call cannot tell which size MPI_REAL, MPI_2REAL \
             or MPI_COMPLEX means; name the size, as in MPI_REAL8 or MPI_REAL4",
        );
    }
}

fn widened(datatype: Handle) -> Option<Handle> {
    match datatype {
        c::REAL | c::REAL4 => Some(c::DOUBLE_PRECISION),
        c::COMPLEX | c::COMPLEX8 => Some(c::DOUBLE_COMPLEX),
        c::_2REAL => Some(c::_2DOUBLE_PRECISION),
        _ => None,
    }
}

/// Gives a promoted datatype the size of its buffers' reals. Ends the job if a buffer that the call uses has numbers of another size.
#[inline(never)]
pub unsafe fn fit(datatype: &mut Handle, buffers: &[Ref], is_used: &dyn Fn(usize) -> bool) {
    // SAFETY: the caller's contract.
    let has_data =
        |index: usize| is_used(index) && unsafe { section::first(buffers[index]) } != sentinel::IN_PLACE;
    // SAFETY: the caller's contract.
    let numbers = || buffers.iter().map(|&buffer| unsafe { section::number(buffer) }).enumerate();
    if is_promoted(datatype) {
        let (plain, used) = (*datatype - c::PROMOTED, numbers().find(|&(index, _)| has_data(index)));
        let Some(wide) = widened(plain) else { return };
        *datatype = match used.map(|(_, held)| held) {
            Some(Some(Number::Real(4))) => plain,
            Some(Some(Number::Real(8))) => wide,
            Some(_) => return,
            None if numbers().any(|(_, held)| held == Some(Number::Real(4))) => plain,
            None => wide,
        };
    }
    let Some(described) = number(*datatype) else { return };
    for (index, held) in numbers() {
        let (held, described) = match (held, described) {
            (Some(Number::Integer(held)), Number::Integer(described)) if held > described => {
                (held, described)
            }
            (Some(Number::Real(held)), Number::Real(described)) if held != described => (held, described),
            _ => continue,
        };
        // SAFETY: the caller's contract. Old programs pass data of any type through a dummy such as `real buf(*)`.
        let is_untyped = held < described && unsafe { section::has_assumed_size(buffers[index]) };
        if !is_untyped && has_data(index) {
            refuse(&format!(
                "a buffer has numbers of {held} bytes, but its datatype has numbers of {described}, as -fdefault-real-8 or \
                 -fdefault-integer-8 may cause; name a datatype of the buffer's size, such as MPI_REAL8 or MPI_INTEGER8"
            ));
        }
    }
}
