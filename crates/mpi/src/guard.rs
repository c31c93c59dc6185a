//! What every entry point does around its implementation.

use std::ffi::c_int;
use std::panic;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use shoal::link;
use shoal::raw::{Missed, Purpose};
use shoal_os::descriptor::LOST;
use shoal_os::gate;
use shoal_os::unwinding::Uncancellable;

use crate::abi::*;
use crate::comm;
use crate::env::init;
use crate::error::errhandler::{Listener, Owner};
use crate::error::{Cause, Error, Result};
use crate::resilient::{watch, young_windows};

static REPORTED_FAULTS: AtomicU64 = AtomicU64::new(0);

/// How often a call has told the program of a failed rank or a revocation, and the program has gone on.
#[inline]
pub fn reported_faults() -> u64 {
    REPORTED_FAULTS.load(Ordering::Relaxed)
}

/// A call's name, and its flags from `table/`.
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

    /// Whether it begins to communicate. Every step of a model makes one such call.
    #[inline(always)]
    fn communicates(&self) -> bool {
        self.collective
            || self.name.starts_with("MPI_Send")
            || self.name.starts_with("MPI_Isend")
            || self.name.starts_with("MPI_Recv")
            || self.name.starts_with("MPI_Irecv")
            || matches!(self.name, "MPI_Start" | "MPI_Startall" | "MPI_Win_fence")
    }

    /// Whether its result can depend on which rank is first.
    #[inline(always)]
    fn races(&self) -> bool {
        matches!(self.name, "MPI_Waitany" | "MPI_Waitsome" | "MPI_Iprobe" | "MPI_Improbe")
            || matches!(self.name, "MPI_Test" | "MPI_Testany" | "MPI_Testsome" | "MPI_Testall")
            || self.name.starts_with("MPI_Win_create")
            || self.name.starts_with("MPI_Win_allocate")
    }

    /// Whether it may show how far another rank has got, other than as a receive or a blocking collective of its whole communicator.
    #[inline(always)]
    fn may_hear_from_some(&self) -> bool {
        // Nonblocking collectives on different communicators may start in any order, so ranks would count them differently.
        let is_nonblocking = self.name.starts_with("MPI_I")
            || self.name.starts_with("MPI_Comm_i")
            || self.name.starts_with("MPIX_Comm_i")
            || self.name.ends_with("_init");
        is_nonblocking && self.as_missed().is_some()
            || self.name.starts_with("MPI_File_")
            || matches!(self.name, "MPI_Comm_create_from_group" | "MPI_Intercomm_create_from_groups")
            || matches!(self.name, "MPI_Probe" | "MPI_Iprobe" | "MPI_Mprobe" | "MPI_Improbe")
            || matches!(
                self.name,
                "MPI_Start" | "MPI_Startall" | "MPI_Win_wait" | "MPI_Win_test" | "MPI_Win_free"
            )
            || matches!(self.name, "MPI_Comm_create_group" | "MPI_Comm_disconnect")
            || matches!(self.name, "MPIX_Checkpoint_wait" | "MPIX_Checkpoint_sync")
    }

    /// What the other members are in if this rank leaves the call early. `None` unless they make it together.
    #[inline(always)]
    fn as_missed(&self) -> Option<Missed> {
        match self.name {
            "MPIX_Comm_agree" | "MPIX_Comm_iagree" => Some(Missed::Agreement),
            "MPIX_Comm_shrink" | "MPIX_Comm_ishrink" => Some(Missed::Shrink),
            "MPIX_Comm_rebuild" => Some(Missed::Rebuild),
            _ => self.collective.then_some(Missed::Collective),
        }
    }
}

/// Runs a call, and returns its error code.
#[inline(always)]
pub fn call(entry: &Entry, owner: Owner, work: impl FnOnce() -> Result) -> c_int {
    call_or_reject(entry, owner, work, || {})
}

/// Like [`call`], for a call that reaches beyond its communicator. If an argument is invalid, `reject` tells
/// the ranks there.
#[inline(always)]
pub fn call_or_reject(
    entry: &Entry,
    owner: Owner,
    work: impl FnOnce() -> Result,
    reject: impl Fn(),
) -> c_int {
    let uncancellable = if entry.cancellable { None } else { init::put_off_cancellation() };
    gate::enter_call();
    let result = match admit(entry, owner) {
        Ok(()) => with_pinned(owner, work),
        refusal => refusal,
    };
    match result {
        Ok(()) => {
            gate::leave_call(false);
            SUCCESS
        }
        Err(error) => raise(entry, owner, error, &reject, uncancellable),
    }
}

#[inline(always)]
fn admit(entry: &Entry, owner: Owner) -> Result {
    if !entry.anytime {
        init::get()?;
    }
    if entry.as_missed().is_some_and(|it| !matches!(it, Missed::Collective)) {
        init::raise_gate()?;
    }
    if entry.may_hear_from_some() {
        young_windows::note_news();
    } else if entry.as_missed().is_some() {
        young_windows::note_collective(owner);
    }
    if entry.races() {
        shoal_checkpoint::note_race();
    }
    if entry.communicates() && shoal_checkpoint::is_watching() {
        watch::before_call(entry.name)?;
    }
    Ok(())
}

/// Runs `work`, during which another thread may free its communicator. That one's handler still hears of an error.
#[inline(always)]
fn with_pinned(owner: Owner, work: impl FnOnce() -> Result) -> Result {
    let pinned = if let Owner::Comm(comm) = owner { comm::pin(comm) } else { None };
    work().map_err(|error| match pinned.as_deref() {
        Some(comm) if comm::get_even_unfinished(comm.handle()).is_err() => error.on(Arc::clone(comm)),
        _ => error,
    })
}

pub fn unsupported() -> Result {
    Err(Error::of_unsupported_call())
}

/// Refuses an unsupported call that the members of `comm` make together. They meet first, so that the call
/// keeps its place among the collectives. Ranks that all try it can go on without it, and one in another call
/// closes `comm`.
pub fn unsupported_on(comm: Comm) -> Result {
    init::get()?;
    check_communicator(comm)?;
    comm::get(comm)?.meet(Purpose::Unsupported.signature())?;
    unsupported()
}

/// For a collective without that flag in `table/`, since its other errors leave `comm` open. It fails as any collective
/// does if `comm` is invalid or still being made.
pub fn check_communicator(comm: Comm) -> Result {
    let named = comm::get_even_unfinished(comm).map_err(out_of_step)?;
    let finished = comm::get(comm);
    if finished.is_err() {
        comm::miss(named, Missed::Collective);
    }
    finished.map(drop)
}

/// Refuses a call on a session. The program has overlooked the error of the call that was to make that, and would
/// overlook this one too.
pub fn unsupported_for_session() -> Result {
    Err(Error::of_unsupported_call().made_fatal("the program uses a handle that no call has given it"))
}

/// For the error of a collective or a start whose handle is invalid. Nothing says which ranks wait in the call that was
/// meant, and this rank's next call could be matched with it. So the job ends, unless it has no other rank.
#[cold]
pub fn out_of_step(error: Error) -> Error {
    if init::get().and_then(|_| comm::get(COMM_WORLD)).is_ok_and(|world| world.size() > 1) {
        error.made_fatal("other ranks may be waiting in the call that was meant")
    } else {
        error
    }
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
        gate::leave_call(false);
        return error.class();
    }
    let mut uncancellable = uncancellable.or_else(init::put_off_cancellation);
    let error = if lacks_handle(entry, owner, &error) { out_of_step(error) } else { error };
    let error = error.in_call(entry.name);
    let listener = Listener::to(&error, owner);
    if let Some(failure) = error.failure().filter(|it| link::is_restartable() && link::is_fault(it)) {
        if listener.is_unasked() {
            link::fault(failure)
        }
        link::doom(failure);
    }
    listener.end_if_fatal(&error);
    listener.keep_if_unasked(entry.name, &error);
    if matches!(error.class(), MPIX_ERR_PROC_FAILED | MPIX_ERR_REVOKED) {
        REPORTED_FAULTS.fetch_add(1, Ordering::Relaxed);
    }
    // Before the program's handler, which may never return.
    if error.cause() == Cause::Caller && init::get().is_ok() {
        reject();
        release_the_others(entry, owner);
    }
    for comm in error.unstarted() {
        comm.reject();
    }
    let code = error.code();
    gate::leave_call(error.failure().is_some());
    listener.tell(if code == ERR_IN_STATUS { error.recorded_code() } else { code }, &mut uncancellable);
    crate::io::set_errno(error.class());
    code
}

/// Whether the call is a collective with no valid communicator, or a start with no valid list of requests.
fn lacks_handle(entry: &Entry, owner: Owner, error: &Error) -> bool {
    if error.cause() != Cause::Caller {
        return false;
    }
    if matches!(entry.name, "MPI_Start" | "MPI_Startall") {
        return matches!(error.class(), ERR_COUNT | ERR_ARG) && error.comm().is_none();
    }
    entry.as_missed().is_some()
        && matches!(owner, Owner::Comm(comm) if comm::get_even_unfinished(comm).is_err())
}

/// Sees to it that nobody waits for this rank in a call that it has left for an invalid argument. Closing the
/// communicator does that, but for the calls that are never refused.
fn release_the_others(entry: &Entry, owner: Owner) {
    if let (Owner::Comm(comm), Some(missed)) = (owner, entry.as_missed())
        && let Ok(comm) = comm::get_even_unfinished(comm)
    {
        comm::miss(comm, missed);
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
        shoal_program::exit::abandon_heap();
        if panic.payload().downcast_ref::<String>().is_some_and(|text| text == LOST) {
            init::report(&format!("{LOST}, so this rank ends; close only those that the program has opened"));
        } else {
            print(panic);
            init::report("internal error; please report it with the lines above");
        }
        shoal::progress::ending::leave(ERR_INTERN)
    }));
}
