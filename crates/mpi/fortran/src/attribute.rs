//! Attribute values, which are integers in Fortran and addresses in C.
//!
//! The standard has C see a value set from Fortran as the integer's address, and Fortran see one set from C as
//! the address itself. So each distinct integer gets a cell for life, and a cell is known by its address.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::ptr::with_exposed_provenance_mut;
use std::sync::Mutex;

use crate::{Ref, c, read};

struct Cells {
    by_value: BTreeMap<isize, usize>,
    addresses: BTreeSet<usize>,
}

static CELLS: Mutex<Cells> = Mutex::new(Cells { by_value: BTreeMap::new(), addresses: BTreeSet::new() });

pub fn to_c(value: isize) -> Ref {
    let mut cells = CELLS.lock().unwrap();
    let address =
        *cells.by_value.entry(value).or_insert_with(|| Box::into_raw(Box::new(value)).expose_provenance());
    cells.addresses.insert(address);
    with_exposed_provenance_mut(address)
}

/// `value` must be what C holds under `keyval`.
pub unsafe fn from_c(keyval: c_int, value: Ref) -> isize {
    // SAFETY: the standard says what the predefined attributes point to, and cells are never freed.
    unsafe {
        match keyval {
            c::TAG_UB..=c::UNIVERSE_SIZE | c::WIN_DISP_UNIT | c::WIN_CREATE_FLAVOR | c::WIN_MODEL => {
                read::<c_int>(value) as isize
            }
            c::WIN_SIZE => read(value),
            _ if CELLS.lock().unwrap().addresses.contains(&value.addr()) => read(value),
            _ => value.expose_provenance() as isize,
        }
    }
}
