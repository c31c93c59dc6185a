//! MPICH's ABI over the standard one: `libmpi.so.12`, on which programs run that were built for MPICH, Intel MPI or MVAPICH.
//!
//! This crate is a client of the C ABI, and keeps no object of its own. Its entry points are generated from `table/`.
//! Each translates handles and constants (`value`), statuses (`status`) and the program's functions (`adapter`).
//! It has the Fortran procedures too, so `libmpifort.so.12` is an empty library that needs this one.
//!
//! # The caller's contract
//! Every `unsafe` function here takes arguments from a program that keeps to the standard: a pointer that is not null
//! has room for what the other arguments say.

#![expect(unsafe_code, reason = "C passes raw pointers")]

mod adapter;
mod handler;
mod place;
mod sentinel;
mod special;
mod status;
mod value;

// What Shoal's own Fortran bindings do in the same way.
#[path = "../../fortran/src/argument.rs"]
mod argument;
#[path = "../../fortran/src/callback.rs"]
mod callback;
#[path = "../../fortran/src/attribute.rs"]
mod fortran_attribute;
#[path = "../../fortran/src/handle.rs"]
#[allow(dead_code, reason = "the Fortran bindings use the rest")]
mod handle;
#[path = "../../fortran/src/removed.rs"]
mod removed;
#[path = "../../fortran/src/text.rs"]
mod text;

use std::ffi::c_int;
use std::sync::atomic::Ordering::Relaxed;

use argument::{Ref, array, count_from_one, read, report, write};
use libc::{RTLD_GLOBAL, RTLD_LAZY, RTLD_NOLOAD, dlopen, dlsym};

const BSEND_OVERHEAD_BYTES: c_int = 96;

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn on_load() {
        // SAFETY: the names end in a zero, and nothing is loaded.
        unsafe {
            let shoal = dlopen(c"libmpi_abi.so.1".as_ptr(), RTLD_LAZY | RTLD_NOLOAD);
            for (function, name) in c::FUNCTIONS.iter().zip(c::NAMES) {
                function.store(dlsym(shoal, name.as_ptr()), Relaxed);
                if shoal.is_null() || function.load(Relaxed).is_null() {
                    eprintln!(
                        "shoal: the libmpi_abi.so.1 of this process is not the one that came with libmpi.so.12"
                    );
                    libc::_exit(libc::EXIT_FAILURE);
                }
            }
            c::PMPIX_Adapter_set_bsend_overhead(BSEND_OVERHEAD_BYTES);
            // A Fortran library that is loaded later then binds to the common blocks that this one knows.
            dlopen(c"libmpi.so.12".as_ptr(), RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL);
        }
    }
    on_load
};

/// Attribute values as Fortran has them, under MPICH's keys.
mod attribute {
    pub use crate::fortran_attribute::to_c;
    use crate::value::{Key, Value};

    pub unsafe fn from_c(keyval: std::ffi::c_int, value: crate::Ref) -> isize {
        // SAFETY: the caller's contract.
        unsafe { crate::fortran_attribute::from_c(Key::inward(keyval), value) }
    }
}

/// The standard ABI.
#[allow(unused, non_snake_case, clippy::all, clippy::undocumented_unsafe_blocks, reason = "generated")]
mod c {
    use std::ffi::{c_int, c_void};
    use std::sync::atomic::AtomicPtr;
    use std::sync::atomic::Ordering::Relaxed;

    use crate::Ref;
    use crate::handle::Handle;

    pub static FUNCTIONS: [AtomicPtr<c_void>; NAMES.len()] =
        [const { AtomicPtr::new(std::ptr::null_mut()) }; _];

    include!(concat!(env!("OUT_DIR"), "/c.rs"));
}

#[allow(unused, non_snake_case, clippy::all, clippy::undocumented_unsafe_blocks, reason = "generated")]
mod entry {
    use std::ptr::null_mut;

    use crate::handle::Handle;
    use crate::place::{Place, Places};
    use crate::status::Status;
    use crate::value::*;
    use crate::*;

    include!(concat!(env!("OUT_DIR"), "/entry.rs"));
}
