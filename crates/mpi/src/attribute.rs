//! Attributes: values that a program caches on an object, under keys that say how to copy and delete them.
//!
//! A callback may call MPI, even on the same object, so none runs under a lock. One that fails stops its call,
//! which returns the callback's own code, and an attribute that could not be deleted stays.

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use shoal_os::unwinding::call_back;

use crate::abi::*;
use crate::annotation::Annotated;
use crate::error::{Error, Result, fail};
use crate::guard::lock;
use crate::handle::{Table, from_int, to_int};

type CopyFunction<H> = Option<unsafe extern "C" fn(H, c_int, Address, Address, Address, *mut c_int) -> c_int>;
type DeleteFunction<H> = Option<unsafe extern "C" fn(H, c_int, Address, Address) -> c_int>;

/// `MPI_DUP_FN` and its like are this number, and not functions.
const DUP_FN: usize = 1;

/// What a keyval stands for. Its attributes share it, so it outlasts `MPI_Comm_free_keyval` for them.
struct Key {
    /// Its place in the table, which no other key may take while an attribute has this one.
    handle: Keyval,
    /// The kind of the objects that it is for.
    kind: &'static str,
    /// Gives the duplicate's value, if it is to have one.
    copy: Callback<Option<Address>>,
    delete: Callback<()>,
    /// Where the delete function lies, which tells whose key it is.
    delete_address: Option<usize>,
}

/// Takes the bits of an object's handle, the keyval and the value.
type Callback<T> = Box<dyn Fn(usize, c_int, Address) -> Result<T> + Send + Sync>;

#[derive(Clone)]
pub struct Attribute {
    keyval: c_int,
    key: Arc<Key>,
    value: Address,
    /// Set by the one call that gives this value to the delete function.
    is_deleted: Arc<AtomicBool>,
}

/// `None` once the program has freed it.
static KEYS: Table<Keyval, Option<Arc<Key>>> = Table::new(ERR_KEYVAL);

impl Drop for Key {
    fn drop(&mut self) {
        drop(KEYS.remove(self.handle));
    }
}

fn key<H: Annotated>(keyval: c_int) -> Result<Arc<Key>> {
    match KEYS.inspect(from_int(keyval), Clone::clone) {
        Ok(Some(key)) if key.kind == H::KIND => Ok(key),
        _ => fail!(ERR_KEYVAL, "{keyval} is not a key that the program has made for an MPI_{}", H::KIND),
    }
}

pub fn create_keyval<H: Annotated>(
    copy: CopyFunction<H>,
    delete: DeleteFunction<H>,
    keyval: &Cell<c_int>,
    state: Address,
) -> Result {
    let copy = Box::new(move |object, keyval, value| match copy {
        None => Ok(None),
        Some(copy) if copy as usize == DUP_FN => Ok(Some(value)),
        Some(copy) => {
            let (result, mut is_copied) = (Cell::new(Address::NULL), 0);
            let place = Address::of(result.as_ptr());
            // SAFETY: the program gave this function for such arguments.
            let code = call_back(|| unsafe {
                copy(H::from_bits(object), keyval, state, value, place, &mut is_copied)
            });
            Error::of_callback(code, "an attribute's copy function")
                .map(|()| (is_copied != 0).then(|| result.get()))
        }
    });
    let delete_address = delete.map(|delete| delete as usize);
    let delete = Box::new(move |object, keyval, value| {
        // SAFETY: likewise.
        let code =
            delete.map(|delete| call_back(|| unsafe { delete(H::from_bits(object), keyval, value, state) }));
        Error::of_callback(code.unwrap_or(SUCCESS), "an attribute's delete function")
    });
    let key = |handle| Some(Arc::new(Key { handle, kind: H::KIND, copy, delete, delete_address }));
    keyval.set(to_int(KEYS.insert_named(key)?));
    Ok(())
}

pub fn free_keyval<H: Annotated>(keyval: &Cell<c_int>) -> Result {
    // Held until the table is unlocked, since dropping a key locks it.
    let key = key::<H>(keyval.get())?;
    keyval.set(KEYVAL_INVALID);
    // SAFETY: keys are only ever inspected.
    unsafe { KEYS.change(key.handle, |place| *place = None) }
}

/// An attribute is found even if its key has been freed, since its callbacks are still given the keyval.
fn find<H: Annotated>(object: H, keyval: c_int) -> Result<Option<Attribute>> {
    let found = lock(&object.annotations()?.attributes).iter().find(|each| each.keyval == keyval).cloned();
    if found.is_none() {
        key::<H>(keyval)?;
    }
    Ok(found)
}

/// Other threads see the old value until the new one is there.
pub fn set_attr<H: Annotated>(object: H, keyval: c_int, value: Address) -> Result {
    let key = find(object, keyval)?.map_or_else(|| key::<H>(keyval), |old| Ok(old.key))?;
    loop {
        let mut attributes = lock(&object.annotations()?.attributes);
        let is_live = |each: &&Attribute| each.keyval == keyval && !each.is_deleted.load(Relaxed);
        let Some(old) = attributes.iter().find(is_live).cloned() else {
            attributes.retain(|each| each.keyval != keyval);
            attributes.push(Attribute { keyval, key, value, is_deleted: Arc::default() });
            return Ok(());
        };
        drop(attributes);
        old.delete_value(object)?;
    }
}

pub fn get_attr(object: impl Annotated, keyval: c_int, value: Address, flag: &Cell<c_int>) -> Result {
    let found = match object.predefined_attribute(keyval)? {
        Some(predefined) => Some(predefined),
        None => find(object, keyval)?.map(|attribute| attribute.value),
    };
    flag.set(found.is_some().into());
    found.map_or(Ok(()), |found| value.store(found))
}

pub fn delete_attr(object: impl Annotated, keyval: c_int) -> Result {
    find(object, keyval)?.map_or(Ok(()), |attribute| attribute.delete(object))
}

/// Whether mpi4py has given the object an attribute with this value.
pub fn has_value_of_mpi4py(object: impl Annotated, value: Address) -> Result<bool> {
    let found = lock(&object.annotations()?.attributes).iter().find(|each| each.value == value).cloned();
    Ok(found.and_then(|attribute| attribute.key.delete_address).is_some_and(is_in_mpi4py))
}

fn is_in_mpi4py(code: usize) -> bool {
    // SAFETY: zeroes are a valid `Dl_info`, and the name of an object that is found is terminated.
    unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(std::ptr::without_provenance(code), &raw mut found) != 0
            && CStr::from_ptr(found.dli_fname).to_string_lossy().contains("mpi4py/MPI.")
    }
}

/// Gives a duplicate what the keys' callbacks say. After an error, freeing it deletes what it has been given.
pub fn copy_all<H: Annotated>(original: H, duplicate: H) -> Result {
    let attributes = lock(&original.annotations()?.attributes).clone();
    for attribute in attributes {
        if let Some(value) = (attribute.key.copy)(original.bits(), attribute.keyval, attribute.value)? {
            let copy = Attribute { value, is_deleted: Arc::default(), ..attribute };
            lock(&duplicate.annotations()?.attributes).push(copy);
        }
    }
    Ok(())
}

/// Deletes the latest first, as the standard asks of `MPI_COMM_SELF`. The handle must still be good.
pub fn delete_all(object: impl Annotated) -> Result {
    let latest = || object.annotations().map(|found| lock(&found.attributes).last().cloned());
    while let Some(attribute) = latest()? {
        attribute.delete(object)?;
    }
    Ok(())
}

impl Attribute {
    fn delete(&self, object: impl Annotated) -> Result {
        self.delete_value(object)?;
        lock(&object.annotations()?.attributes)
            .retain(|each| !Arc::ptr_eq(&each.is_deleted, &self.is_deleted));
        Ok(())
    }

    /// Calls the delete function, unless another call has.
    fn delete_value(&self, object: impl Annotated) -> Result {
        if self.is_deleted.swap(true, Relaxed) {
            return Ok(());
        }
        (self.key.delete)(object.bits(), self.keyval, self.value)
            .inspect_err(|_| self.is_deleted.store(false, Relaxed))
    }
}
