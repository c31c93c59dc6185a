//! Turning off the buffers of a gfortran runtime that an abort could not flush: one that is linked statically, with its symbols hidden.

use std::env;

use shoal_os::elf;
use shoal_os::elf::{Executable, Listing, Object, occurrences};
use shoal_os::process::program_threads;

use crate::exit::fortran::Fortran;

/// The runtime reads it as it is initialised. So its name is in every copy, stripped or not.
const VARIABLE: &str = "GFORTRAN_UNBUFFERED_ALL";

/// For the moment at which the library is loaded, which is before the executable is initialised. The user's own setting prevails.
pub fn unbuffer_hidden_fortran() {
    if env::var_os(VARIABLE).is_none()
        // The executable's file is read only if what is in memory leaves a doubt.
        && is_any_hidden(None)
        && is_any_hidden(Executable::read().as_ref())
        && program_threads().is_ok_and(|threads| threads == 1)
    {
        // SAFETY: there is no other thread.
        unsafe { env::set_var(VARIABLE, "y") };
    }
}

fn is_any_hidden(executable: Option<&Executable>) -> bool {
    let mut is_found = false;
    elf::for_each(Listing::Locked, executable, &mut |object| {
        is_found |= Fortran::inside(object).is_none() && has_runtime(object);
    });
    is_found
}

/// The runtime imports `ttyname_r`. Little else does, so few objects are searched.
fn has_runtime(object: &Object) -> bool {
    let access = libc::PF_R | libc::PF_W;
    let loaded = object.headers().iter().filter(|it| it.p_type == libc::PT_LOAD);
    let mut constants =
        loaded.filter(|it| it.p_flags & access == libc::PF_R).map(|it| object.place(it.p_vaddr, it.p_filesz));
    object.has_name_like("ttyname")
        && constants.any(|text| occurrences(text, VARIABLE.as_bytes()).next().is_some())
}
