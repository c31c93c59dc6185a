//! The procedures behind `mpif.h`, `use mpi` and `use mpi_f08`: `libmpi_fortran.so.1`.
//!
//! This crate is a client of the C ABI. Its entry points are generated from `table/`; each converts its
//! arguments with the modules here and calls the C function of the same name. Whatever else it has to ask, it
//! asks through `PMPI_`, so that a profiler sees only the program's calls.
//!
//! # The caller's contract
//! Every `unsafe` function here takes arguments as gfortran passes them, from a program that keeps to the
//! standard: each by reference, with room for what the other arguments say, and strings' lengths last.

#![expect(unsafe_code, reason = "Fortran passes raw pointers")]

mod argument;
mod attribute;
mod c_descriptor;
mod callback;
mod default_real;
mod dialect;
mod followed;
mod format;
mod handle;
mod intrinsic;
mod kinds;
mod list;
mod number;
mod object;
mod operands;
mod packing;
mod profiler;
mod reach;
mod recorded;
mod removed;
mod section;
#[path = "../../src/section_address.rs"]
#[expect(dead_code, reason = "the C library uses the rest")]
mod section_address;
mod sentinel;
mod staging;
mod text;
mod unlinked;
mod view;

use std::cell::Cell;
use std::ffi::c_int;

use argument::{Ref, array, count_from_one, read, report, write};

thread_local! {
    /// What a refusal starts with, such as `MPI_Send: `.
    static CALL: Cell<&'static str> = const { Cell::new("") };
}

/// Names this thread's call until it is dropped. It holds the name from before, since a callback may make calls.
struct NamedCall(&'static str);

impl NamedCall {
    fn enter(name: &'static str) -> Self {
        Self(CALL.replace(name))
    }
}

impl Drop for NamedCall {
    fn drop(&mut self) {
        CALL.set(self.0);
    }
}

/// Ends the job for a call that cannot be made safely. The cause is in how the program was written or built, so no handler could help.
#[cold]
fn refuse(cause: &str) -> ! {
    // In one piece, since every rank may be saying the same.
    let line = format!("shoal: {}{cause}\n", CALL.get());
    eprint!("{line}");
    // SAFETY: it takes no pointer.
    unsafe { c::PMPI_Abort(c::COMM_WORLD, c::ERR_ARG) };
    std::process::abort()
}

/// For an argument under `-fdefault-integer-8`.
fn narrow(wide: i64) -> c_int {
    wide.try_into()
        .unwrap_or_else(|_| refuse(&format!("the argument {wide} does not fit in MPI's integers of 4 bytes")))
}

#[allow(dead_code, reason = "generated")]
mod c {
    use std::ffi::c_int;

    use crate::Ref;
    use crate::handle::Handle;

    include!(concat!(env!("OUT_DIR"), "/c.rs"));
}

#[allow(unused, clippy::all, clippy::undocumented_unsafe_blocks, reason = "generated")]
mod entry {
    use std::ptr::null_mut;

    use crate::staging::Sections;
    use crate::*;

    include!(concat!(env!("OUT_DIR"), "/entry.rs"));
}
