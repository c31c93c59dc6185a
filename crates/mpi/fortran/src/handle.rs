//! Handles. Fortran's have the same values as C's, in half the width, so arrays of them must be copied.

use std::ffi::c_int;

use crate::{array, c};

pub type Handle = usize;

pub fn widen(handle: c_int) -> Handle {
    handle as Handle
}

/// The handles that the ABI sets aside for predefined datatypes.
pub const PREDEFINED_TYPES: std::ops::Range<Handle> = c::DATATYPE_NULL + 1..0x300;

/// The ABI reserves the handles below this, of every kind.
pub const FIRST_MADE: Handle = 0x400;

pub fn is_derived(datatype: c_int) -> bool {
    widen(datatype) >= FIRST_MADE
}

/// How many bytes after the start of a buffer its first data lie.
pub fn first_offset(datatype: Handle) -> isize {
    let (mut offset, mut extent) = (0, 0);
    // SAFETY: the outputs are this function's own.
    unsafe { c::PMPI_Type_get_true_extent(datatype, &mut offset, &mut extent) };
    offset
}

/// Whether this rank may pass `MPI_IN_PLACE` to a collective.
pub fn allows_in_place(comm: c_int, root: Option<c_int>) -> bool {
    let (comm, mut is_inter, mut rank) = (widen(comm), 1, 0);
    // SAFETY: the outputs are this function's own.
    let is_known = comm != c::COMM_NULL
        && unsafe {
            c::PMPI_Comm_test_inter(comm, &mut is_inter) == c::SUCCESS
                && c::PMPI_Comm_rank(comm, &mut rank) == c::SUCCESS
        };
    is_known && is_inter == 0 && root.is_none_or(|root| root == rank)
}

/// 0 for a communicator that is not valid, which is C's to refuse.
pub fn rank(comm: c_int) -> usize {
    let mut rank = 0;
    if widen(comm) != c::COMM_NULL {
        // SAFETY: the output is this function's own.
        unsafe { c::PMPI_Comm_rank(widen(comm), &mut rank) };
    }
    rank as usize
}

/// That of the local group, or likewise 0.
pub fn size(comm: c_int) -> i64 {
    let mut size = 0;
    if widen(comm) != c::COMM_NULL {
        // SAFETY: the output is this function's own.
        unsafe { c::PMPI_Comm_size(widen(comm), &mut size) };
    }
    size.into()
}

pub fn is_root(comm: c_int, root: c_int) -> bool {
    root == c::ROOT || allows_in_place(comm, Some(root))
}

pub unsafe fn widen_all(handles: *const c_int, length: i64) -> Vec<Handle> {
    // SAFETY: the caller's contract.
    unsafe { array(handles, length) }.iter().copied().map(widen).collect()
}

pub fn narrowed(handles: &[Handle]) -> Vec<c_int> {
    handles.iter().map(|&handle| handle as c_int).collect()
}

/// Stores those that have changed. The others may be constants, as in `MPI_Wait(MPI_REQUEST_NULL, ...)`.
pub unsafe fn narrow_all(handles: &[Handle], places: *mut c_int) {
    for (index, &handle) in handles.iter().enumerate() {
        // SAFETY: the handles were read from these places.
        unsafe {
            if places.add(index).read() != handle as c_int {
                places.add(index).write(handle as c_int);
            }
        }
    }
}

/// No handle is this, so it shows that a call has left an output alone.
pub const UNWRITTEN: Handle = 0;

pub fn unwritten(length: i64) -> Vec<Handle> {
    vec![UNWRITTEN; length.max(0) as usize]
}

/// Stores the outputs that a call has written.
pub unsafe fn narrow_written(handles: &[Handle], places: *mut c_int) {
    for (index, &handle) in handles.iter().enumerate().filter(|it| *it.1 != UNWRITTEN) {
        // SAFETY: the caller's contract.
        unsafe { places.add(index).write(handle as c_int) }
    }
}

/// How many ranks an all-to-all exchanges with.
pub fn peers(comm: c_int) -> i64 {
    let (comm, mut is_inter, mut size) = (widen(comm), 0, 0);
    // SAFETY: the outputs are this function's own.
    unsafe {
        if comm != c::COMM_NULL && c::PMPI_Comm_test_inter(comm, &mut is_inter) == c::SUCCESS {
            let count = if is_inter == 0 { c::PMPI_Comm_size } else { c::PMPI_Comm_remote_size };
            count(comm, &mut size);
        }
    }
    size.into()
}

/// How many neighbours this rank receives from, and sends to.
pub fn degrees(comm: c_int) -> (i64, i64) {
    let (comm, mut topology) = (widen(comm), c::UNDEFINED);
    let [mut sources, mut destinations, mut other] = [0; 3];
    // SAFETY: the outputs are this function's own.
    unsafe {
        if comm != c::COMM_NULL {
            c::PMPI_Topo_test(comm, &mut topology);
        }
        match topology {
            c::CART => {
                c::PMPI_Cartdim_get(comm, &mut other);
                (sources, destinations) = (2 * other, 2 * other);
            }
            c::GRAPH => {
                c::PMPI_Comm_rank(comm, &mut other);
                c::PMPI_Graph_neighbors_count(comm, other, &mut sources);
                destinations = sources;
            }
            c::DIST_GRAPH => {
                c::PMPI_Dist_graph_neighbors_count(comm, &mut sources, &mut destinations, &mut other);
            }
            _ => {}
        }
    }
    (sources.into(), destinations.into())
}
