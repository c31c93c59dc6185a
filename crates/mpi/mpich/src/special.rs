//! The calls and results that no rule of the generator covers.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;

use crate::value::{self, Blocks, Code, Datatype, Distribution, Flavor, Key, Model, Order, Rank, Value};
use crate::{Ref, c, read, status, write};

const THEIR_MAX_PROCESSOR_NAME: usize = 128;

/// So the standard has a library say that it does not have the standard ABI.
pub unsafe fn abi_get_version(major: *mut c_int, minor: *mut c_int) -> c_int {
    // SAFETY: the caller's contract, and Shoal refuses null pointers.
    unsafe {
        let code = c::PMPI_Abi_get_version(major, minor);
        if code == c::SUCCESS {
            (*major, *minor) = (-1, -1);
        }
        Code::outward(code)
    }
}

pub unsafe fn get_processor_name(name: Ref, length: *mut c_int) -> c_int {
    let mut whole = [0_u8; c::MAX_PROCESSOR_NAME as usize];
    // SAFETY: the caller's contract, and Shoal refuses null pointers.
    unsafe {
        let code =
            c::PMPI_Get_processor_name(if name.is_null() { name } else { whole.as_mut_ptr().cast() }, length);
        if code == c::SUCCESS {
            let kept = (*length as usize).min(THEIR_MAX_PROCESSOR_NAME - 1);
            (whole[kept], *length) = (0, kept as c_int);
            name.cast::<u8>().copy_from_nonoverlapping(whole.as_ptr(), kept + 1);
        }
        Code::outward(code)
    }
}

pub unsafe fn status_get_error(status: *mut c_int, error: *mut c_int) -> c_int {
    // SAFETY: the caller's contract, and Shoal refuses null pointers.
    unsafe {
        match status::unless_ignored(status).as_ref().zip(error.as_mut()) {
            Some((status, error)) => *error = status.error,
            None => return Code::outward(c::PMPI_Status_get_error(std::ptr::null_mut(), error)),
        }
    }
    c::SUCCESS
}

/// Some predefined attributes point to a constant. `place` has that pointer.
pub unsafe fn translate_attribute(keyval: c_int, place: Ref) {
    static CELLS: Mutex<BTreeMap<c_int, &c_int>> = Mutex::new(BTreeMap::new());
    let outward = match Key::inward(keyval) {
        c::HOST | c::IO => Rank::outward,
        c::LASTUSEDCODE => value::last_code,
        c::WIN_CREATE_FLAVOR => Flavor::outward,
        c::WIN_MODEL => Model::outward,
        _ => return,
    };
    // SAFETY: the caller's contract.
    unsafe {
        let theirs = outward(read(read::<Ref>(place)));
        let mut cells = CELLS.lock().expect("nothing panics with it");
        write::<&c_int>(place, cells.entry(theirs).or_insert_with(|| Box::leak(Box::new(theirs))));
    }
}

/// The integers of a subarray or a distributed array end in constants.
pub unsafe fn translate_contents(datatype: c_int, integers: *mut c_int) {
    let ([mut count, mut addresses, mut counts, mut datatypes], mut combiner) = ([0; 4], 0);
    // SAFETY: the outputs are this function's own, and Shoal has just written so many integers.
    let integers = unsafe {
        let datatype = Datatype::inward(datatype);
        c::PMPI_Type_get_envelope_c(
            datatype,
            &mut count,
            &mut addresses,
            &mut counts,
            &mut datatypes,
            &mut combiner,
        );
        if ![c::COMBINER_SUBARRAY, c::COMBINER_DARRAY].contains(&combiner) {
            return;
        }
        std::slice::from_raw_parts_mut(integers, count as usize)
    };
    let (order, rest) = integers.split_last_mut().expect("both have an order");
    *order = Order::outward(*order);
    if combiner == c::COMBINER_DARRAY {
        let dimensions = rest[2] as usize;
        // Before the order come the distributions, their arguments and the grid of processes.
        let lists = rest.rchunks_mut(dimensions.max(1)).skip(1);
        for (list, outward) in lists.zip([Blocks::outward, Distribution::outward]).filter(|_| dimensions > 0)
        {
            list.iter_mut().for_each(|it| *it = outward(*it));
        }
    }
}

pub unsafe fn translate_detached(place: Ref) {
    // SAFETY: the caller's contract.
    unsafe {
        if !place.is_null() && read::<Ref>(place) == value::OUR_BUFFER_AUTOMATIC {
            write(place, value::BUFFER_AUTOMATIC);
        }
    }
}

pub fn refuse(name: &str) -> c_int {
    eprintln!("shoal: {name} is MPICH's own, and Shoal does not implement it");
    // SAFETY: it takes no pointer.
    unsafe { c::PMPI_Comm_call_errhandler(c::COMM_SELF, c::ERR_UNSUPPORTED_OPERATION) };
    Code::outward(c::ERR_UNSUPPORTED_OPERATION)
}

macro_rules! functions {
    ($($($name:ident)* => |$($argument:ident: $kind:ty),*| $body:block)*) => {$(
        functions!(@each $($name)* => ($($argument: $kind),*) $body);
    )*};
    (@each $($name:ident)* => $parameters:tt $body:block) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $parameters -> c_int $body
    )*};
}

/// One of what MPI-3.0 removed. It picks from the lower bound and the extent.
unsafe fn bound(datatype: c_int, result: *mut isize, pick: fn(isize, isize) -> isize) -> c_int {
    let mut lower = 0;
    // SAFETY: the caller's contract, and Shoal refuses a null pointer.
    unsafe {
        let code = c::PMPI_Type_get_extent(Datatype::inward(datatype), &mut lower, result);
        if code == c::SUCCESS {
            *result = pick(lower, *result);
        }
        Code::outward(code)
    }
}

functions! {
    MPI_Type_extent PMPI_Type_extent => |datatype: c_int, result: *mut isize| {
        // SAFETY: the caller's contract.
        unsafe { bound(datatype, result, |_, extent| extent) }
    }
    MPI_Type_lb PMPI_Type_lb => |datatype: c_int, result: *mut isize| {
        // SAFETY: the caller's contract.
        unsafe { bound(datatype, result, |lower, _| lower) }
    }
    MPI_Type_ub PMPI_Type_ub => |datatype: c_int, result: *mut isize| {
        // SAFETY: the caller's contract.
        unsafe { bound(datatype, result, |lower, extent| lower + extent) }
    }
    // A status has one layout in every language.
    MPI_Status_c2f MPI_Status_f2c MPI_Status_c2f08 MPI_Status_f082c MPI_Status_f2f08 MPI_Status_f082f
    PMPI_Status_c2f PMPI_Status_f2c PMPI_Status_c2f08 PMPI_Status_f082c PMPI_Status_f2f08 PMPI_Status_f082f
    => |from: *mut c_int, to: *mut c_int| {
        let (from, to) = (status::unless_ignored(from), status::unless_ignored(to));
        if from.is_null() || to.is_null() {
            return Code::outward(c::ERR_ARG);
        }
        // SAFETY: the caller's contract.
        unsafe { to.copy_from(from, 1) };
        c::SUCCESS
    }
    MPIX_Query_cuda_support MPIX_Query_hip_support MPIX_Query_ze_support mpi_f_sync_reg_ pmpi_f_sync_reg_ => | | { 0 }
    MPIX_GPU_query_support => |_kind: c_int, is_supported: &mut c_int| {
        *is_supported = 0;
        c::SUCCESS
    }
}
