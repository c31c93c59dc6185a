//! Shoal behind the MPI 5.0 standard C ABI: `libmpi_abi.so.1`.
//!
//! This crate converts: handles to objects, addresses to regions, and errors to codes. The work is done
//! by [`shoal::raw`]. Every exported symbol but `exit` is generated from `table/`, and calls the function that the
//! table names for it.
//!
//! # Where things are
//! Each chapter of the standard has a folder, and a file of the same name in `table/`:
//! - `p2p`: sends, receives, probes and statuses.
//! - `coll`: collectives, including those on neighbourhoods and intercommunicators.
//! - `request`: nonblocking, persistent and generalized requests, and their completion.
//! - `comm`, `topo`: communicators and groups, and their topologies.
//! - `datatype`: datatypes and packing.
//! - `env`: `MPI_Init`, `MPI_Finalize`, `MPI_Abort` and info objects.
//! - `error`, `ft`: error codes and handlers, and ULFM's calls.
//! - `rma`: windows and one-sided calls.
//! - `io`: files, above [`shoal_io`].
//!
//! `resilient` has the loop of [`shoal_checkpoint`], and what that must learn of the program's calls.
//!
//! Every call passes through `guard`, and converts its arguments with `argument`, `address` and `handle`.
//! `op` has the reduction operations, `annotation` the names of objects, and `attribute` their attributes.
//!
//! # The caller's contract
//! What can be checked is checked: handles, counts, ranks, tags and null pointers. The rest is what MPI asks
//! of every program, and the `unsafe` blocks here rest on it:
//! - A pointer that is not null has room for what the call's other arguments say, until the operation ends.
//! - No thread frees a handle while another is passing it to a call.

#![expect(unsafe_code, reason = "C passes raw pointers")]
#![expect(clippy::too_many_arguments, reason = "the standard sets the signatures")]

mod abi;
mod adapter;
mod address;
mod annotation;
mod argument;
mod attribute;
mod coll;
mod comm;
mod datatype;
mod env;
mod error;
mod foreign;
mod ft;
mod guard;
mod handle;
mod io;
mod limits;
mod op;
mod p2p;
mod request;
mod resilient;
mod rma;
#[expect(dead_code, reason = "the Fortran bindings use the rest")]
mod section_address;
mod topo;

#[allow(
    non_snake_case,
    unused_variables,
    clippy::all,
    clippy::undocumented_unsafe_blocks,
    reason = "generated"
)]
mod entry {
    use std::cell::Cell;
    use std::ffi::c_int;

    use crate::abi::*;
    use crate::error::errhandler::Owner;
    use crate::guard::Entry;
    use crate::request::Blocking;
    use crate::request::persistent::{Persistent, PersistentCollective};
    use crate::{argument, guard};

    include!(concat!(env!("OUT_DIR"), "/entry.rs"));
}
