//! What the C library must know of Fortran. The bindings themselves are in `../fortran`.

use std::ffi::{c_int, c_void};
use std::sync::mpsc;
use std::{mem, ptr, thread};

use crate::limits::{FORTRAN_FLUSH_WAIT, FORTRAN_NEW_UNITS};

/// Writes out what gfortran's runtime holds for open files, if the program has it. A model's last words before
/// `MPI_Abort` are in its log.
pub fn flush_units() {
    type Flush = unsafe extern "C" fn(unit: *const c_int);
    // SAFETY: the name ends in a zero, and this is the function's type.
    let flush = unsafe {
        mem::transmute::<*mut c_void, Option<Flush>>(libc::dlsym(
            libc::RTLD_DEFAULT,
            c"_gfortran_flush_i4".as_ptr(),
        ))
    };
    let Some(flush) = flush else { return };
    // It would wait for ever for a unit that this thread is in the middle of writing to.
    let (done, is_done) = mpsc::channel();
    let _ = thread::Builder::new().spawn(move || {
        // SAFETY: a unit that is not open is ignored. Null stands for all that are not negative.
        unsafe {
            FORTRAN_NEW_UNITS.for_each(|unit| flush(&unit));
            flush(ptr::null());
        }
        done.send(())
    });
    let _ = is_done.recv_timeout(FORTRAN_FLUSH_WAIT);
}
