//! Showing the protected arrays to the proof of a recovery, as the program communicates.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::LazyLock;

use super::resilient::if_pass_is_free;
use crate::error::Result;
use crate::request;

thread_local! {
    static HAS_PROTECTED: Cell<bool> = const { Cell::new(false) };
}

/// For the thread that protects an array. Another's calls come at no fixed place in a step.
pub fn note_thread() {
    HAS_PROTECTED.set(true);
}

/// Other threads may be at work on the arrays there.
fn is_in_parallel_region() -> bool {
    static GET_LEVEL: LazyLock<Option<extern "C" fn() -> c_int>> = LazyLock::new(|| {
        // SAFETY: the symbol is OpenMP's function of this type, or else null.
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"omp_get_active_level".as_ptr())) }
    });
    GET_LEVEL.is_some_and(|level| level() > 0)
}

#[cold]
pub fn before_call() -> Result {
    if !HAS_PROTECTED.get() || is_in_parallel_region() {
        return Ok(());
    }
    if_pass_is_free(|checkpoints, arrays| {
        let is_quiet = || !request::is_any_active() && !arrays.is_any_in_a_window();
        Ok(checkpoints.before_call(&|name| arrays.find(name), &is_quiet)?)
    })
}
