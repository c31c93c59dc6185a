//! Recognising the handles of other MPI libraries.
//!
//! They get here when part of a program, usually a library such as HDF5, was compiled against another `mpi.h` or
//! `mpif.h`. Linking succeeds, since the functions have the same names. Only handles that have already been found
//! invalid are examined, so a wrong guess costs no more than a wrong hint.

use std::ffi::c_void;

use crate::handle::Handle;

/// Whose handle this looks like. `may_be_stale` says that Shoal could have given out the same bits.
pub fn library_of<H: Handle>(handle: H, may_be_stale: bool) -> Option<&'static str> {
    let bits = handle.bits();
    let is_int = u32::try_from(bits).is_ok() || i32::try_from(bits.cast_signed()).is_ok();
    // Open MPI's C handles point to its objects.
    let is_address = !may_be_stale && is_mapped(bits);
    // Where an `int` is passed for a pointer, the upper half may be anything.
    if is_mpichs(H::KIND, bits as u32) && (is_int || !is_address) {
        Some("MPICH's (or Intel MPI's, MVAPICH's or Cray's)")
    } else if is_address {
        Some("Open MPI's")
    } else if bits < open_mpi_fortran_handles(H::KIND) {
        Some("Open MPI's for Fortran, unless it was never set")
    } else {
        None
    }
}

/// MPICH's handles have two bits for how the object is stored, four for its kind, and an index.
fn is_mpichs(kind: &str, bits: u32) -> bool {
    let kind_code = match kind {
        "Comm" => 1,
        "Group" => 2,
        "Datatype" => 3,
        "Errhandler" => 5,
        "Op" => 6,
        "Info" => 7,
        "Win" => 8,
        "Keyval" => 9,
        "Request" | "Message" => 11,
        _ => return false,
    };
    let (storage, index) = (bits >> 30, bits & 0x03ff_ffff);
    let is_plausible = match storage {
        0 => index == 0,                           // A null handle.
        1 => index < 0x1_0000 || kind == "Keyval", // A predefined one.
        _ => true,                                 // Shoal never sets the top bit.
    };
    bits >> 26 & 0xf == kind_code && is_plausible
}

/// Open MPI numbers its Fortran handles from 0. This many of each kind lie below the standard ABI's constants.
fn open_mpi_fortran_handles(kind: &str) -> usize {
    match kind {
        "Datatype" => 0x100,
        "Keyval" => 0,
        _ => 0x20,
    }
}

fn is_mapped(address: usize) -> bool {
    // SAFETY: neither call touches the program's memory, and `mincore` writes one byte for the one page.
    unsafe {
        let page = address - address % libc::sysconf(libc::_SC_PAGESIZE) as usize;
        libc::mincore(page as *mut c_void, 1, &mut 0) == 0
    }
}
