//! The calls that MPI-3.0 removed, and old models still make. Their addresses are default integers.
//!
//! A profiler in C sees each as the call that replaced it. `P` says that the caller used the `PMPI_` name.

use std::ffi::c_int;

use crate::handle::Handle;
use crate::{Ref, array, c};

/// Keeps the low half. That is enough for the differences between addresses in one object.
pub unsafe fn address<const P: bool>(location: Ref, address: *mut c_int) -> c_int {
    let (call, mut wide) = (if P { c::PMPI_Get_address } else { c::MPI_Get_address }, 0);
    // SAFETY: the caller's contract.
    unsafe {
        let code = call(location, &mut wide);
        *address = wide as c_int;
        code
    }
}

pub unsafe fn type_hvector<const P: bool>(
    count: c_int,
    length: c_int,
    stride: c_int,
    old: Handle,
    new: *mut Handle,
) -> c_int {
    let call = if P { c::PMPI_Type_create_hvector } else { c::MPI_Type_create_hvector };
    // SAFETY: the caller's contract.
    unsafe { call(count, length, stride as isize, old, new) }
}

pub unsafe fn type_hindexed<const P: bool>(
    count: c_int,
    lengths: *mut c_int,
    displacements: *mut c_int,
    old: Handle,
    new: *mut Handle,
) -> c_int {
    let call = if P { c::PMPI_Type_create_hindexed } else { c::MPI_Type_create_hindexed };
    // SAFETY: the caller's contract.
    unsafe { call(count, lengths, widened(displacements, count).as_mut_ptr(), old, new) }
}

/// The library knows `MPI_LB` and `MPI_UB`, although C has no names for them.
pub unsafe fn type_struct<const P: bool>(
    count: c_int,
    lengths: *mut c_int,
    displacements: *mut c_int,
    types: *mut Handle,
    new: *mut Handle,
) -> c_int {
    let call = if P { c::PMPI_Type_create_struct } else { c::MPI_Type_create_struct };
    // SAFETY: the caller's contract.
    unsafe { call(count, lengths, widened(displacements, count).as_mut_ptr(), types, new) }
}

pub unsafe fn type_extent<const P: bool>(datatype: Handle, extent: *mut c_int) -> c_int {
    // SAFETY: the caller's contract.
    unsafe { bound::<P>(datatype, extent, |_, extent| extent) }
}

pub unsafe fn type_lb<const P: bool>(datatype: Handle, displacement: *mut c_int) -> c_int {
    // SAFETY: the caller's contract.
    unsafe { bound::<P>(datatype, displacement, |lb, _| lb) }
}

pub unsafe fn type_ub<const P: bool>(datatype: Handle, displacement: *mut c_int) -> c_int {
    // SAFETY: the caller's contract.
    unsafe { bound::<P>(datatype, displacement, |lb, extent| lb + extent) }
}

pub unsafe fn errhandler_create<const P: bool>(function: Ref, errhandler: *mut Handle) -> c_int {
    let call = if P { c::PMPI_Comm_create_errhandler } else { c::MPI_Comm_create_errhandler };
    // SAFETY: the caller's contract.
    unsafe { call(function, errhandler) }
}

pub unsafe fn errhandler_set<const P: bool>(comm: Handle, errhandler: Handle) -> c_int {
    let call = if P { c::PMPI_Comm_set_errhandler } else { c::MPI_Comm_set_errhandler };
    // SAFETY: the caller's contract.
    unsafe { call(comm, errhandler) }
}

pub unsafe fn errhandler_get<const P: bool>(comm: Handle, errhandler: *mut Handle) -> c_int {
    let call = if P { c::PMPI_Comm_get_errhandler } else { c::MPI_Comm_get_errhandler };
    // SAFETY: the caller's contract.
    unsafe { call(comm, errhandler) }
}

unsafe fn widened(displacements: *const c_int, count: c_int) -> Vec<isize> {
    // SAFETY: the caller's contract.
    unsafe { array(displacements, count) }.iter().map(|&each| each as isize).collect()
}

unsafe fn bound<const P: bool>(
    datatype: Handle,
    result: *mut c_int,
    pick: fn(isize, isize) -> isize,
) -> c_int {
    let (call, mut lb, mut extent) = (if P { c::PMPI_Type_get_extent } else { c::MPI_Type_get_extent }, 0, 0);
    // SAFETY: the caller's contract.
    unsafe {
        let code = call(datatype, &mut lb, &mut extent);
        *result = pick(lb, extent).try_into().unwrap_or(c::UNDEFINED);
        code
    }
}
