//! The constants that are variables in MPICH's ABI, and those that its Fortran knows by their places in common blocks.

use std::ffi::c_int;
use std::ptr::{null_mut, without_provenance_mut};

use crate::{Ref, status, value};

/// Aligned as a program's own copy may be.
#[repr(C, align(64))]
struct Block([c_int; 16]);

macro_rules! variables {
    ($($name:ident: $kind:ty = $value:expr;)*) => {$(
        #[unsafe(no_mangle)]
        static mut $name: $kind = $value;
    )*};
}

variables! {
    // MPI_BOTTOM, MPI_IN_PLACE and MPI_STATUS_IGNORE.
    mpipriv1_: Block = Block([0; _]);
    // MPI_STATUSES_IGNORE and MPI_ERRCODES_IGNORE.
    mpipriv2_: Block = Block([0; _]);
    // MPI_ARGVS_NULL and MPI_ARGV_NULL.
    mpiprivc_: Block = Block([0; _]);
    // MPI_UNWEIGHTED, MPI_WEIGHTS_EMPTY and MPI_BUFFER_AUTOMATIC.
    mpifcmb5_: Block = Block([0; _]);
    mpifcmb9_: Block = Block([0; _]);
    mpifcmba_: Block = Block([0; _]);

    // These have the standard ABI's values, so that they need no translation.
    MPI_UNWEIGHTED: *mut c_int = UNWEIGHTED;
    MPI_WEIGHTS_EMPTY: *mut c_int = WEIGHTS_EMPTY;
    MPI_T_PVAR_ALL_HANDLES: Ref = without_provenance_mut(1);

    MPI_F_STATUS_IGNORE: *mut c_int = (&raw mut mpipriv1_).cast::<c_int>().wrapping_add(2);
    MPI_F_STATUSES_IGNORE: *mut c_int = (&raw mut mpipriv2_).cast();
    MPI_F08_STATUS_IGNORE: Ref = null_mut();
    MPI_F08_STATUSES_IGNORE: Ref = null_mut();
}

const UNWEIGHTED: *mut c_int = without_provenance_mut(10);
const WEIGHTS_EMPTY: *mut c_int = without_provenance_mut(11);

/// Which integer of a block lies at this address, if any does.
#[inline]
fn place_in(block: *mut Block, address: Ref) -> usize {
    address.addr().wrapping_sub(block.addr()) / size_of::<c_int>()
}

#[inline]
pub fn buffer(address: Ref) -> Ref {
    match (place_in(&raw mut mpipriv1_, address), place_in(&raw mut mpifcmba_, address)) {
        (0, _) => null_mut(),
        (1, _) => value::IN_PLACE,
        (_, 0) => value::BUFFER_AUTOMATIC,
        _ => address,
    }
}

/// Programs confuse the two sentinels.
#[inline]
pub fn status(address: Ref) -> *mut c_int {
    let is_ignored = place_in(&raw mut mpipriv1_, address) == 2 || place_in(&raw mut mpipriv2_, address) == 0;
    if is_ignored { status::IGNORE } else { address.cast() }
}

#[inline]
pub fn statuses(address: Ref) -> *mut c_int {
    status(address)
}

pub fn weights(address: Ref) -> *mut c_int {
    match (place_in(&raw mut mpifcmb5_, address), place_in(&raw mut mpifcmb9_, address)) {
        (0, _) => UNWEIGHTED,
        (_, 0) => WEIGHTS_EMPTY,
        _ => address.cast(),
    }
}
