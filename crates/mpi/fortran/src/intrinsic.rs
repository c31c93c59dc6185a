//! The procedures that are about Fortran itself, and call nothing in C.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::{NamedCall, Ref, c, c_descriptor, read, refuse, report, write};

type Status = [c_int; c::F_STATUS_SIZE as usize];

macro_rules! procedures {
    ($($name:ident)* => |$($argument:ident),*| $body:block) => {
        procedures!(@each $($name)* => ($($argument: Ref),*) $body);
    };
    (@each $($name:ident)* => $parameters:tt $body:block) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $parameters $body
    )*};
}

// The modules' two names, and that of `mpif.h`.
procedures!(mpi_sizeof_cdesc pmpi_sizeof_cdesc mpi_sizeof_h => |variable, size, ierror| {
    // SAFETY: the caller's contract.
    unsafe {
        // So a C descriptor starts. Unlike gfortran's own, it has the right length for every string.
        let [_address, element_bytes] = read::<[usize; 2]>(variable);
        write(size, element_bytes as c_int);
        report(ierror, c::SUCCESS);
    }
});

/// Whether a file that was compiled with today's bindings may call `MPI_Sizeof` without an interface.
static MAY_BE_BARE: AtomicBool = AtomicBool::new(false);

// Called by `blocks.c`.
procedures!(mpi_shoal_note_bare_sizeof => | | { MAY_BE_BARE.store(true, Relaxed) });

// A call without an interface comes here with bare data. The modules of the last release gave these names a descriptor.
procedures!(mpi_sizeof_ pmpi_sizeof_ => |variable, size, ierror| {
    // SAFETY: the caller's contract. Bare data may be shorter than a descriptor, and then the job ends either way.
    unsafe {
        if MAY_BE_BARE.load(Relaxed) || !c_descriptor::is_well_formed(variable) {
            let _call = NamedCall::enter("MPI_Sizeof: ");
            refuse("a call without an interface does not show the size; use mpi, with MPI_Sizeof in any list after only:, and compile again")
        }
        mpi_sizeof_cdesc(variable, size, ierror);
    }
});

// The compiler cannot know that this does nothing to the buffer, and that is its whole use.
procedures!(mpi_f_sync_reg_ pmpi_f_sync_reg_ => |_buffer| {});

procedures!(mpi_status_f2f08_ pmpi_status_f2f08_ mpi_status_f082f_ pmpi_status_f082f_ => |from, to, ierror| {
    // SAFETY: the caller's contract.
    unsafe {
        write(to, read::<Status>(from));
        report(ierror, c::SUCCESS);
    }
});
