//! The procedures of the `mpif.h` for default integers of 8 bytes.

use std::ffi::c_int;

unsafe extern "C" {
    safe fn mpi_init_(ierror: &mut c_int);
    safe fn mpi_init_thread_(required: &c_int, provided: &mut c_int, ierror: &mut c_int);
    safe fn mpi_finalize_(ierror: &mut c_int);
}

fn code_of(call: impl FnOnce(&mut c_int)) -> i64 {
    let mut code = 0;
    call(&mut code);
    code.into()
}

#[unsafe(no_mangle)]
extern "C" fn mpi_init_i8_(ierror: &mut i64) {
    *ierror = code_of(|code| mpi_init_(code));
}

#[unsafe(no_mangle)]
extern "C" fn mpi_init_thread_i8_(required: &i64, provided: &mut i64, ierror: &mut i64) {
    let mut level = 0;
    *ierror = code_of(|code| mpi_init_thread_(&c_int::try_from(*required).unwrap_or(-1), &mut level, code));
    *provided = level.into();
}

#[unsafe(no_mangle)]
extern "C" fn mpi_finalize_i8_(ierror: &mut i64) {
    *ierror = code_of(|code| mpi_finalize_(code));
}
