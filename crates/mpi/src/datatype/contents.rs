//! The call that made a datatype, which a program may ask to see again.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Arc;

use shoal::datatype::Typemap;

use super::{Definition, add, definition};
use crate::abi::*;
use crate::error::{Result, fail};

/// A constructor's arguments, in order, sorted by their C types.
#[derive(Default)]
pub struct Contents {
    pub combiner: c_int,
    integers: Vec<c_int>,
    addresses: Vec<Aint>,
    large_counts: Vec<Count>,
    datatypes: Vec<Arc<Definition>>,
}

/// The C type of a constructor's argument, which differs between a call and its large-count twin.
pub trait Number: Copy {
    fn value(self) -> isize;
    fn list(contents: &mut Contents) -> &mut Vec<Self>;
}

macro_rules! number {
    ($type:ty, $list:ident) => {
        impl Number for $type {
            fn value(self) -> isize {
                self as isize
            }

            fn list(contents: &mut Contents) -> &mut Vec<Self> {
                &mut contents.$list
            }
        }
    };
}

number!(c_int, integers);
number!(Aint, addresses);
number!(Count, large_counts);

impl Contents {
    pub(super) fn of(combiner: c_int) -> Self {
        Self { combiner, ..Self::default() }
    }

    pub(super) fn numbers<N: Number>(mut self, numbers: impl IntoIterator<Item = N>) -> Self {
        N::list(&mut self).extend(numbers);
        self
    }

    pub(super) fn array<N: Number>(self, numbers: &[Cell<N>]) -> Self {
        self.numbers(numbers.iter().map(Cell::get))
    }

    pub(super) fn datatype(mut self, datatype: Datatype) -> Result<Self> {
        self.datatypes.push(definition(datatype)?.clone());
        Ok(self)
    }

    pub(super) fn members(&self) -> impl Iterator<Item = &Typemap> {
        self.datatypes.iter().map(|member| &member.typemap)
    }

    /// Whether it is a struct of predefined types, resized or not.
    pub(super) fn is_record(&self) -> bool {
        match self.combiner {
            COMBINER_STRUCT => self.datatypes.iter().all(|member| member.predefined.is_some()),
            COMBINER_RESIZED => self
                .datatypes
                .iter()
                .all(|old| old.contents.combiner == COMBINER_STRUCT && old.contents.is_record()),
            _ => false,
        }
    }

    fn without_large_counts(&self) -> Result<&Self> {
        if !self.large_counts.is_empty() {
            fail!(ERR_TYPE, "the datatype was made with large counts, so only the _c form can decode it");
        }
        Ok(self)
    }
}

/// Types may nest deeper than the stack has frames.
impl Drop for Definition {
    fn drop(&mut self) {
        let members = &mut self.contents.datatypes;
        while let Some(member) = members.pop() {
            if let Some(mut last) = Arc::into_inner(member) {
                members.append(&mut last.contents.datatypes);
            }
        }
    }
}

pub fn type_get_envelope(
    datatype: Datatype,
    integers: &Cell<c_int>,
    addresses: &Cell<c_int>,
    datatypes: &Cell<c_int>,
    combiner: &Cell<c_int>,
) -> Result {
    let contents = definition(datatype)?.contents.without_large_counts()?;
    integers.set(contents.integers.len() as c_int);
    addresses.set(contents.addresses.len() as c_int);
    datatypes.set(contents.datatypes.len() as c_int);
    combiner.set(contents.combiner);
    Ok(())
}

pub fn type_get_envelope_c(
    datatype: Datatype,
    integers: &Cell<Count>,
    addresses: &Cell<Count>,
    large_counts: &Cell<Count>,
    datatypes: &Cell<Count>,
    combiner: &Cell<c_int>,
) -> Result {
    let contents = &definition(datatype)?.contents;
    integers.set(contents.integers.len() as Count);
    addresses.set(contents.addresses.len() as Count);
    large_counts.set(contents.large_counts.len() as Count);
    datatypes.set(contents.datatypes.len() as Count);
    combiner.set(contents.combiner);
    Ok(())
}

pub fn type_get_contents(
    datatype: Datatype,
    _max_integers: c_int,
    _max_addresses: c_int,
    _max_datatypes: c_int,
    integers: &[Cell<c_int>],
    addresses: &[Cell<Aint>],
    datatypes: &[Cell<Datatype>],
) -> Result {
    decode(definition(datatype)?.contents.without_large_counts()?, integers, addresses, &[], datatypes)
}

pub fn type_get_contents_c(
    datatype: Datatype,
    _max_integers: Count,
    _max_addresses: Count,
    _max_large_counts: Count,
    _max_datatypes: Count,
    integers: &[Cell<c_int>],
    addresses: &[Cell<Aint>],
    large_counts: &[Cell<Count>],
    datatypes: &[Cell<Datatype>],
) -> Result {
    decode(&definition(datatype)?.contents, integers, addresses, large_counts, datatypes)
}

fn decode(
    contents: &Contents,
    integers: &[Cell<c_int>],
    addresses: &[Cell<Aint>],
    large_counts: &[Cell<Count>],
    datatypes: &[Cell<Datatype>],
) -> Result {
    if contents.combiner == COMBINER_NAMED {
        fail!(ERR_TYPE, "a named datatype has no contents");
    }
    store(&contents.integers, integers, |&integer| Ok(integer))?;
    store(&contents.addresses, addresses, |&address| Ok(address))?;
    store(&contents.large_counts, large_counts, |&count| Ok(count))?;
    store(&contents.datatypes, datatypes, |definition| add(definition.clone(), true))
}

fn store<T, U>(values: &[T], places: &[Cell<U>], convert: impl Fn(&T) -> Result<U>) -> Result {
    if places.len() < values.len() {
        fail!(ERR_ARG, "an array has room for {} of {} arguments", places.len(), values.len());
    }
    values.iter().zip(places).try_for_each(|(value, place)| convert(value).map(|value| place.set(value)))
}
