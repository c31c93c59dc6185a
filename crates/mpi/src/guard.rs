//! What every entry point does around its implementation.

use std::ffi::c_int;
use std::panic;
use std::sync::{Mutex, MutexGuard, PoisonError};

use shoal::raw::Missed;

use shoal_os::unwinding::Uncancellable;

use crate::abi::*;
use crate::errhandler::{Listener, Owner};
use crate::error::{Cause, Error, Result, fail};
use crate::{comm, job, stray};

/// A call's name, and its flags from `abi.table`.
pub struct Entry {
    pub name: &'static str,
    pub anytime: bool,
    pub cancellable: bool,
    pub collective: bool,
    pub unhandled: bool,
}

impl Entry {
    pub const PLAIN: Self =
        Self { name: "", anytime: false, cancellable: false, collective: false, unhandled: false };
}

/// Runs a call, and returns its error code.
#[inline(always)]
pub fn call(entry: &Entry, owner: Owner, work: impl FnOnce() -> Result) -> c_int {
    call_or_reject(entry, owner, work, || {})
}

/// The same for a call that reaches beyond its communicator. If an argument is invalid, `reject` tells the ranks there.
#[inline(always)]
pub fn call_or_reject(
    entry: &Entry,
    owner: Owner,
    work: impl FnOnce() -> Result,
    reject: impl Fn(),
) -> c_int {
    let uncancellable = if entry.cancellable { None } else { job::put_off_cancellation() };
    if let (true, Owner::Comm(comm)) = (entry.collective, owner) {
        stray::settle(comm, entry.name);
    }
    let result = if entry.anytime { work() } else { job::get().and_then(|_| work()) };
    result.map_or_else(|error| raise(entry, owner, error, &reject, uncancellable), |()| SUCCESS)
}

pub fn unsupported() -> Result {
    fail!(ERR_UNSUPPORTED_OPERATION, "Shoal does not implement this call")
}

/// The same for a call that the members of `comm` make together.
pub fn unsupported_on(comm: Comm) -> Result {
    stray::note_unsupported(comm);
    unsupported()
}

#[cold]
fn raise(
    entry: &Entry,
    owner: Owner,
    error: Error,
    reject: &dyn Fn(),
    uncancellable: Option<Uncancellable>,
) -> c_int {
    if entry.unhandled || error.cause() == Cause::Interruption {
        return error.class();
    }
    let mut uncancellable = uncancellable.or_else(job::put_off_cancellation);
    let error = error.in_call(entry.name);
    let listener = Listener::to(&error, owner);
    listener.end_if_fatal(&error);
    // Before the program's handler, which may never return.
    if error.cause() == Cause::Caller && job::get().is_ok() {
        reject();
        release_the_others(entry, owner);
        // Such a start has not come to look at any request.
        if matches!(entry.name, "MPI_Start" | "MPI_Startall") && matches!(error.class(), ERR_COUNT | ERR_ARG)
        {
            stray::STARTS.add();
        }
    }
    for comm in error.unstarted() {
        comm.reject();
    }
    let code = error.code();
    listener.tell(if code == ERR_IN_STATUS { error.recorded_code() } else { code }, &mut uncancellable);
    code
}

/// Sees to it that nobody waits for this rank in a call that it has left for an invalid argument. Closing the
/// communicator does that, but for the calls that are never refused.
fn release_the_others(entry: &Entry, owner: Owner) {
    let Owner::Comm(comm) = owner else { return };
    let missed = match entry.name {
        "MPIX_Comm_agree" | "MPIX_Comm_iagree" => Missed::Agreement,
        "MPIX_Comm_shrink" | "MPIX_Comm_ishrink" => Missed::Shrink,
        "MPIX_Comm_rebuild" => Missed::Rebuild,
        _ if entry.collective => Missed::Collective,
        _ => return,
    };
    match comm::miss(comm, missed) {
        Ok(()) => {}
        Err(_) if entry.collective => stray::note(entry.name),
        Err(_) if missed == Missed::Agreement => _ = stray::AGREEMENTS.add(),
        Err(_) => _ = stray::RECOVERIES.add(),
    }
}

/// A panic ends the process, so no lock is ever found poisoned.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A panic may leave the engine holding the caller's buffers, so no handler can let the program go on.
/// The others see this process fail.
pub fn end_on_panic() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        shoal_os::exit::abandon_heap();
        print(panic);
        job::report("internal error; please report it with the lines above");
        shoal::runtime::ending::leave(ERR_INTERN)
    }));
}
