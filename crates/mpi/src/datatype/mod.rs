//! Datatypes: their handles, and the buffers that they describe.

pub mod construct;
pub mod contents;
mod named;
pub mod pack;
pub mod query;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use shoal::datatype::Typemap;
use shoal_os::{Element, Region};

use self::contents::Contents;
pub use self::named::FLOAT16;
use self::named::Named;
use crate::abi::*;
use crate::annotation::{Annotated, Annotations};
use crate::attribute;
use crate::error::{Result, fail};
use crate::handle::Table;

static DERIVED: Table<Datatype, Derived> = Table::new(ERR_TYPE);

/// What one handle has to itself.
struct Derived {
    definition: Arc<Definition>,
    is_committed: AtomicBool,
    annotations: Annotations,
    /// The number of [`Held`] references, and one more until the program frees it.
    holders: AtomicUsize,
}

/// What a datatype means and how it was made. It outlives its handle if another type was made from it.
struct Definition {
    typemap: Typemap,
    contents: Contents,
    /// The handle of a predefined type, which is never freed.
    predefined: Option<Datatype>,
}

/// A committed datatype, for the length of one call. The regions that it makes do not depend on it.
#[derive(Clone, Copy)]
pub struct Type {
    /// The packed size of one element.
    pub size_bytes: usize,
    /// What a predefined operation sees, if one can apply.
    pub element: Option<Element>,
    /// `None` for a predefined type without gaps.
    pub typemap: Option<&'static Typemap>,
}

/// What a call does with a buffer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

#[inline(always)]
pub fn get(datatype: Datatype) -> Result<Type> {
    match basic(datatype) {
        Some(basic) => Ok(basic),
        // Rewrapped, or both arms would pass through the memory of its result, which stalls the plain case.
        None => Ok(get_composite(datatype)?),
    }
}

/// A predefined type of one value, or `None`.
#[inline(always)]
pub fn basic(datatype: Datatype) -> Option<Type> {
    let Named::Basic(scalar, element) = named::get(datatype)? else { return None };
    Some(Type { size_bytes: scalar.bytes(), element, typemap: None })
}

/// The type of `count` elements. Programs leave that of an empty buffer null, and other libraries let them.
#[inline(always)]
pub fn get_for(count: Count, datatype: Datatype) -> Result<Type> {
    get(datatype)
        .or_else(|error| if (count, datatype) == (0, DATATYPE_NULL) { get(BYTE) } else { Err(error) })
}

#[inline(never)]
fn get_composite(datatype: Datatype) -> Result<Type> {
    if derived(datatype)?.is_some_and(|derived| !derived.is_committed.load(Relaxed)) {
        fail!(ERR_TYPE, "the datatype has not been committed");
    }
    let typemap = typemap(datatype)?;
    Ok(Type { size_bytes: typemap.shape().bytes(), element: typemap.element(), typemap: Some(typemap) })
}

/// The meaning of a datatype, committed or not.
pub fn typemap<'call>(datatype: Datatype) -> Result<&'call Typemap> {
    Ok(&definition(datatype)?.typemap)
}

/// Whether `MPI_Type_create_f90_integer` gave this handle. Such a type counts as predefined, though it has no name.
pub fn is_f90_integer(datatype: Datatype) -> bool {
    matches!(derived(datatype), Ok(Some(it)) if it.definition.contents.combiner == COMBINER_F90_INTEGER)
}

/// The meaning of the derived type that has this place in the table.
pub fn typemap_at<'call>(index: usize) -> Result<&'call Typemap> {
    typemap(DERIVED.handle_at(index))
}

fn definition<'call>(datatype: Datatype) -> Result<&'call Arc<Definition>> {
    Ok(derived(datatype)?.map_or_else(|| named::definition(datatype), |derived| &derived.definition))
}

/// `None` for a named type.
fn derived<'call>(datatype: Datatype) -> Result<Option<&'call Derived>> {
    // SAFETY: by the caller's contract no other thread frees it, and no call keeps the reference.
    named::get(datatype).is_none().then(|| unsafe { DERIVED.get(datatype) }).transpose()
}

/// A new handle, unless the type is predefined.
fn add(definition: Arc<Definition>, is_committed: bool) -> Result<Datatype> {
    match definition.predefined {
        Some(handle) => Ok(handle),
        None => DERIVED.insert(Derived {
            definition,
            is_committed: is_committed.into(),
            holders: 1.into(),
            annotations: Annotations::default(),
        }),
    }
}

impl Annotated for Datatype {
    const NULL: Self = DATATYPE_NULL;

    fn annotations<'call>(self) -> Result<&'call Annotations> {
        Ok(derived(self)?.map_or_else(|| named::annotations(self), |derived| &derived.annotations))
    }
}

/// Lets go of a handle, which ends with its last holder.
fn release(datatype: Datatype) {
    if derived(datatype).ok().flatten().is_some_and(|derived| derived.holders.fetch_sub(1, AcqRel) == 1) {
        drop(DERIVED.remove(datatype));
    }
}

/// A handle that stays good although the program frees it, since a callback is yet to be given it.
pub struct Held {
    handle: Datatype,
    definition: Arc<Definition>,
}

impl Held {
    pub fn new(handle: Datatype) -> Result<Self> {
        let definition = definition(handle)?.clone();
        derived(handle)?.inspect(|derived| _ = derived.holders.fetch_add(1, Relaxed));
        Ok(Self { handle, definition })
    }

    pub fn handle(&self) -> Datatype {
        self.handle
    }

    pub fn typemap(&self) -> &Typemap {
        &self.definition.typemap
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        release(self.handle);
    }
}

/// A committed datatype that outlasts its handle, and can be given to the program again.
pub struct Saved(Arc<Definition>);

impl Saved {
    pub fn new(datatype: Datatype) -> Result<Self> {
        get(datatype).and(definition(datatype)).cloned().map(Self)
    }

    /// The program must free it, unless it is predefined.
    pub fn new_handle(&self) -> Result<Datatype> {
        add(self.0.clone(), true)
    }
}

impl Type {
    /// The packed data of `count` elements at `address`.
    #[inline(always)]
    pub fn region(self, address: Address, count: Count, access: Access) -> Result<Region> {
        let bytes = self.bytes(count)?;
        match (self.typemap, access) {
            // Rewrapped as in `get`.
            (Some(typemap), _) => Ok(address.elements(count as usize, typemap, access)?),
            (None, Access::Read) => address.input(bytes),
            (None, Access::Write) => address.output(bytes),
        }
    }

    #[inline(always)]
    pub fn input(self, address: Address, count: Count) -> Result<Region> {
        self.region(address, count, Access::Read)
    }

    #[inline(always)]
    pub fn output(self, address: Address, count: Count) -> Result<Region> {
        self.region(address, count, Access::Write)
    }

    /// The output of a receive. Its count is only a limit, and may overstate a Fortran section.
    #[inline(always)]
    pub fn space(self, address: Address, count: Count) -> Result<Region> {
        let bytes = self.bytes(count)?;
        match self.typemap {
            // Rewrapped as in `get`.
            Some(typemap) => Ok(address.space(count as usize, typemap)?),
            None => address.output(bytes),
        }
    }

    /// Where element `index` is, in an array at `address`. That is what a displacement in a `v` call means.
    #[inline]
    pub fn displace(self, address: Address, index: Count) -> Address {
        let extent_bytes = self.typemap.map_or(self.size_bytes as isize, Typemap::extent_bytes);
        address.offset((index as isize).wrapping_mul(extent_bytes))
    }

    /// Whether two buffers of this type at one address are sure to overlap.
    #[inline(always)]
    pub fn is_basic(self) -> bool {
        self.typemap.is_none()
    }

    /// The packed size of `count` elements, if a buffer can be that large.
    #[inline]
    pub fn bytes(self, count: Count) -> Result<usize> {
        times(count, self.size_bytes)
    }
}

#[inline]
fn times(count: Count, element_bytes: usize) -> Result<usize> {
    match count.checked_mul(element_bytes as Count) {
        Some(bytes) if count >= 0 => Ok(bytes as usize),
        _ => fail!(ERR_COUNT, "the count {count} is negative or too large"),
    }
}

pub fn type_commit(datatype: &Cell<Datatype>) -> Result {
    derived(datatype.get())?.inspect(|derived| derived.is_committed.store(true, Relaxed));
    Ok(())
}

pub fn type_dup(old: Datatype, new: &Cell<Datatype>) -> Result {
    let is_committed = derived(old)?.is_none_or(|derived| derived.is_committed.load(Relaxed));
    let contents = Contents::of(COMBINER_DUP).datatype(old)?;
    let definition = Definition { typemap: typemap(old)?.clone(), contents, predefined: None };
    new.set(add(Arc::new(definition), is_committed)?);
    attribute::copy_all(old, new.get()).or_else(|error| type_free(new).and(Err(error)))
}

pub fn type_free(datatype: &Cell<Datatype>) -> Result {
    if definition(datatype.get())?.predefined.is_some() {
        fail!(ERR_TYPE, "a predefined datatype cannot be freed");
    }
    // A callback may change the program's variable.
    let handle = datatype.get();
    attribute::delete_all(handle)?;
    release(handle);
    datatype.set(DATATYPE_NULL);
    Ok(())
}
