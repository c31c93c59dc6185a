//! What every entry point does around its implementation.

use std::ffi::c_int;
use std::panic;

use crate::abi::*;
use crate::error::{Cause, Error, Result, fail};
use crate::{comm, errhandler, job};

/// A call's name, and its flags from `abi.table`.
pub struct Entry {
    pub name: &'static str,
    pub anytime: bool,
    pub collective: bool,
    pub unhandled: bool,
}

impl Entry {
    pub const PLAIN: Self = Self { name: "", anytime: false, collective: false, unhandled: false };
}

/// Runs a call on `comm`, and returns its error code.
#[inline(always)]
pub fn call(entry: &Entry, comm: Comm, work: impl FnOnce() -> Result) -> c_int {
    let result = if entry.anytime { work() } else { job::get().and_then(|_| work()) };
    result.map_or_else(|error| raise(entry, comm, error), |()| SUCCESS)
}

pub fn unsupported() -> Result {
    fail!(ERR_UNSUPPORTED_OPERATION, "Shoal does not implement this call")
}

#[cold]
fn raise(entry: &Entry, comm: Comm, error: Error) -> c_int {
    if entry.unhandled {
        return error.class();
    }
    let error = error.in_call(entry.name);
    let comm = comm::get(comm).ok();
    errhandler::end_if_fatal(&error, error.comm().or(comm).map(|comm| &**comm));
    if let Some(comm) = comm.filter(|_| entry.collective && error.cause() == Cause::Caller) {
        comm.reject();
    }
    error.code()
}

/// A panic may leave the engine holding the caller's buffers, so no handler can let the program go on.
/// The others see this process fail.
pub fn end_on_panic() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        job::report("internal error; please report it with the lines above");
        job::leave(ERR_INTERN)
    }));
}
