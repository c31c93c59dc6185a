//! What a program attaches to a communicator, a datatype or a window: a name and attributes.
//!
//! An object embeds [`Annotations`], its handle implements [`Annotated`], and `table/` then points that kind's
//! calls at the functions here and in [`attribute`](crate::attribute).

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Mutex;

use crate::abi::*;
use crate::attribute::Attribute;
use crate::error::Result;
use crate::guard::lock;
use crate::handle::Handle;

#[derive(Default)]
pub struct Annotations {
    name: Mutex<Option<Vec<u8>>>,
    /// In the order in which they were set. Never locked during a callback, which may call MPI.
    pub attributes: Mutex<Vec<Attribute>>,
}

pub trait Annotated: Handle + PartialEq + 'static {
    const NULL: Self;

    fn annotations<'call>(self) -> Result<&'call Annotations>;

    /// The value of one of the standard's own attributes, if `keyval` is such a key and has one.
    fn predefined_attribute(self, _keyval: c_int) -> Result<Option<Address>> {
        Ok(None)
    }
}

pub fn set_name(object: impl Annotated, name: Text) -> Result {
    let mut name = name.bytes()?;
    name.truncate(MAX_OBJECT_NAME as usize - 1);
    // Trailing spaces do not count, so that C and Fortran agree.
    name.truncate(name.trim_ascii_end().len());
    *lock(&object.annotations()?.name) = Some(name);
    Ok(())
}

/// A predefined handle, even a null one, is called what the header calls it.
pub fn get_name<H: Annotated>(object: H, name: Text, length: &Cell<c_int>) -> Result {
    let given = if object == H::NULL { None } else { lock(&object.annotations()?.name).clone() };
    let names = || HANDLE_NAMES.iter().chain(&[(crate::datatype::FLOAT16, "MPIX_C_FLOAT16")]);
    let predefined = || names().find(|(bits, _)| *bits == object.bits()).map_or("", |found| found.1);
    let text = given.unwrap_or_else(|| predefined().into());
    length.set(name.store(&text, MAX_OBJECT_NAME as usize)? as c_int);
    Ok(())
}
