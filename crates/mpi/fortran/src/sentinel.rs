//! The constants that Fortran cannot give as values, such as `MPI_IN_PLACE`, and are known by their addresses.
//!
//! Each is a common block. A program has its own copy, and the dynamic linker makes that the one meant here.

use std::ffi::c_int;
use std::ptr::{self, null_mut, without_provenance_mut};

use crate::Ref;

/// C's `MPI_IN_PLACE`.
pub const IN_PLACE: Ref = without_provenance_mut(1);
const BUFFER_AUTOMATIC: Ref = without_provenance_mut(2);
const UNWEIGHTED: *mut c_int = without_provenance_mut(10);
const WEIGHTS_EMPTY: *mut c_int = without_provenance_mut(11);

/// The storage of a common block.
#[repr(transparent)]
struct Block(u8);

impl Block {
    fn is_at(&self, address: Ref) -> bool {
        ptr::addr_eq(self, address)
    }
}

/// Linkers warn if a program's copy has another size or is more aligned, as it is for wide vectors. A Rust
/// static cannot be smaller than its alignment, so these are defined as Fortran defines them.
macro_rules! common_blocks {
    ($($bytes:literal: $($name:ident)*;)*) => {$($(
        std::arch::global_asm!(concat!(".comm ", stringify!($name), ", ", $bytes, ", 64"));
        unsafe extern "C" {
            safe static $name: Block;
        }
    )*)*};
}

common_blocks! {
    4: mpi_fortran_bottom_ mpi_fortran_in_place_ mpi_fortran_buffer_automatic_;
    4: mpi_fortran_unweighted_ mpi_fortran_weights_empty_;
    32: mpi_fortran_status_ignore_ mpi_fortran_statuses_ignore_ mpi_f08_status_ignore_ mpi_f08_statuses_ignore_;
}

pub fn buffer(address: Ref) -> Ref {
    match address {
        _ if mpi_fortran_in_place_.is_at(address) => IN_PLACE,
        _ if mpi_fortran_bottom_.is_at(address) => null_mut(),
        _ if mpi_fortran_buffer_automatic_.is_at(address) => BUFFER_AUTOMATIC,
        _ => address,
    }
}

/// A status, or an array of them, has the same layout in every language. Programs confuse the two sentinels.
pub fn status(address: Ref) -> *mut c_int {
    let ignored = [
        &mpi_fortran_status_ignore_,
        &mpi_fortran_statuses_ignore_,
        &mpi_f08_status_ignore_,
        &mpi_f08_statuses_ignore_,
    ];
    if ignored.iter().any(|block| block.is_at(address)) { null_mut() } else { address.cast() }
}

pub fn weights(address: Ref) -> *mut c_int {
    match address {
        _ if mpi_fortran_unweighted_.is_at(address) => UNWEIGHTED,
        _ if mpi_fortran_weights_empty_.is_at(address) => WEIGHTS_EMPTY,
        _ => address.cast(),
    }
}
