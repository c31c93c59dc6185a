//! The beginning and the end.

use std::cell::Cell;
use std::ffi::c_int;
use std::io::{self, Write};
use std::process;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use shoal::raw;
use shoal_os::unwinding::Uncancellable;

use crate::abi::*;
use crate::env::abort;
use crate::error::{Error, Result, errhandler, fail};
use crate::io::unchecked;
use crate::{attribute, comm, guard, request};

struct Initialized {
    job: raw::Job,
    thread_level: c_int,
    pid: u32,
}

static INIT_CALLED: AtomicBool = AtomicBool::new(false);
static INITIALIZED: OnceLock<Initialized> = OnceLock::new();
static FINALIZED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_MAIN_THREAD: Cell<bool> = const { Cell::new(false) };
}

#[inline]
fn running() -> Result<&'static Initialized> {
    match INITIALIZED.get() {
        None => fail!(ERR_OTHER, "MPI_Init has not been called"),
        Some(_) if FINALIZED.load(Ordering::Relaxed) => fail!(ERR_OTHER, "MPI_Finalize has been called"),
        Some(initialized) => Ok(initialized),
    }
}

#[inline]
pub fn get() -> Result<&'static raw::Job> {
    Ok(&running()?.job)
}

/// A call that is cancelled in a system call would keep the engine's lock. A program of one thread is spared the cost.
#[inline]
pub fn put_off_cancellation() -> Option<Uncancellable> {
    INITIALIZED.get().is_none_or(|it| it.thread_level != THREAD_SINGLE).then(Uncancellable::begin)
}

/// Whether several threads may be in calls at once.
#[inline]
pub fn has_concurrent_calls() -> bool {
    INITIALIZED.get().is_some_and(|it| it.thread_level == THREAD_MULTIPLE)
}

type Argc<'a> = Option<&'a Cell<c_int>>;
type Argv<'a> = Option<&'a Cell<*mut Text>>;

pub fn init(argc: Argc, argv: Argv) -> Result {
    init_thread(argc, argv, THREAD_SINGLE, &Cell::default())
}

pub fn init_thread(_: Argc, _: Argv, required: c_int, provided: &Cell<c_int>) -> Result {
    crate::resilient::keeping::enter_keeper_for_restarts();
    if INIT_CALLED.swap(true, Ordering::Relaxed) {
        fail!(ERR_OTHER, "MPI can be initialised only once");
    }
    guard::end_on_panic();
    // Before there is a service thread, which would make it slow.
    request::favour_this_thread();
    // SAFETY: MPI forbids a program to race with its pending calls, and has it order its uses of a window.
    let join = || raw::Job::join_unchecked(unsafe { shoal_os::RaceFreedom::assume() });
    let (job, world, alone) = shoal_program::exit::with_room_to_start(join)?;
    comm::predefine(world, alone);
    shoal_program::exit::exit_with_last_thread();
    shoal::progress::ending::set_errors_fatal(true);
    let levels = [THREAD_SINGLE, THREAD_FUNNELED, THREAD_SERIALIZED];
    let thread_level = levels.into_iter().find(|&level| level >= required).unwrap_or(THREAD_MULTIPLE);
    job.expect_threads(thread_level == THREAD_MULTIPLE);
    INITIALIZED.get_or_init(|| Initialized { job, thread_level, pid: process::id() });
    IS_MAIN_THREAD.set(true);
    provided.set(thread_level);
    if crate::resilient::keeping::may_recover_by_hand() { raise_gate() } else { Ok(()) }
}

/// For a program that recovers by hand. One that has loaded the library late, as Python does, shows that only by its first agreement.
pub fn raise_gate() -> Result {
    static IS_RAISED: AtomicBool = AtomicBool::new(false);
    if !IS_RAISED.swap(true, Ordering::Relaxed) {
        get()?.raise_gate()?;
    }
    Ok(())
}

pub fn finalize() -> Result {
    let Initialized { job, pid, .. } = running()?;
    // A child from `fork` inherits the program's exit handlers. The links and the shared memory are its parent's.
    if *pid != process::id() {
        FINALIZED.store(true, Ordering::Relaxed);
        return Ok(());
    }
    if job.is_interrupted() {
        let error = Error::of_interruption();
        shoal_program::exit::avoiding_heap(|| report(error.text()));
        return Err(error);
    }
    // Libraries clean up in these callbacks, with all of MPI. The others wait for this rank even if one fails.
    let deleted = attribute::delete_all(COMM_SELF).and_then(|()| attribute::delete_all(COMM_WORLD));
    let flushed = crate::io::flush_unclosed();
    FINALIZED.store(true, Ordering::Relaxed);
    job.finalize(|result| {
        if result.is_ok() {
            job.warn_of_unfinished(crate::request::is_any_active());
        }
        result
            .map_err(Error::from)
            .and(flushed)
            .and_then(|()| unchecked::check())
            .and_then(|()| {
                job.check_no_input_missed().map_err(|text| Error::new(ERR_OTHER, format_args!("{text}")))
            })
            .and(deleted)
            .map_err(end_if_fatal)
    })
}

/// Once the process has left the job it can tell neither the other ranks nor the launcher, so this cannot wait.
fn end_if_fatal(error: Error) -> Error {
    if errhandler::is_fatal(None) {
        FINALIZED.store(false, Ordering::Relaxed);
        let error = error.in_call("MPI_Finalize");
        abort::end(&error, abort::status_for(&error));
    }
    error
}

pub fn is_finalized() -> bool {
    FINALIZED.load(Ordering::Relaxed)
}

pub fn initialized(flag: &Cell<c_int>) -> Result {
    flag.set(INITIALIZED.get().is_some().into());
    Ok(())
}

pub fn finalized(flag: &Cell<c_int>) -> Result {
    flag.set(is_finalized().into());
    Ok(())
}

pub fn query_thread(provided: &Cell<c_int>) -> Result {
    provided.set(running()?.thread_level);
    Ok(())
}

pub fn is_thread_main(flag: &Cell<c_int>) -> Result {
    running()?;
    flag.set(IS_MAIN_THREAD.get().into());
    Ok(())
}

pub fn is_replacement(flag: &Cell<c_int>) -> Result {
    flag.set(get()?.is_replacement().into());
    Ok(())
}

pub fn get_processor_name(name: Text, length: &Cell<c_int>) -> Result {
    name.write(get()?.node_name(), MAX_PROCESSOR_NAME, length)
}

pub fn abort(_: Comm, code: c_int) -> Result {
    let error = Error::new(ERR_OTHER, format_args!("MPI_Abort was called with code {code}"));
    abort::end(&error, shoal::progress::ending::abort_status(code))
}

/// Prints a line in one write, so that ranks do not interleave.
pub fn report(text: &str) {
    let rank = comm::get(COMM_WORLD).map(|world| format!("rank {}: ", world.rank())).unwrap_or_default();
    // If this fails there is nowhere to say so.
    let _ = io::stderr().write_all(format!("shoal: {rank}{text}\n").as_bytes());
}
