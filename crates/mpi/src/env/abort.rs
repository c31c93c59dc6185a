//! Ending the job for an abort or a fatal error: the diagnosis first, whatever state the program is in.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::{AtomicI32, Ordering};
use std::time::Duration;

use shoal::diagnose::{CallSite, claim_last_line};
use shoal::progress::ending::{self, SURVIVOR_STATUS};
use shoal::raw::Complaint;
use shoal_program::exit;
use shoal_program::exit::disguise::SignalAction;
use shoal_program::exit::{Outcome, disguise};

use crate::abi::*;
use crate::comm;
use crate::env::init;
use crate::error::{Cause, Error};
use crate::limits::{ENDING_TIMEOUT, LINE_TIMEOUT, REPORT_TIMEOUT};
use crate::resilient::keeping;

#[global_allocator]
static HEAP: exit::Heap = exit::Heap;

/// Runs when the library is loaded. So lines from before `MPI_Init` appear too, a program's own `setvbuf` prevails,
/// and the program may finalize in any exit handler.
#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn on_load() {
        // A program that calls none of the recovery functions has no use for one.
        let wants_keeper = keeping::wants_keeper();
        exit::raise_shield(
            "libmpi",
            if wants_keeper { &keeping::STARTS } else { &["MPIX_Comm_", "MPIX_Run_resilient"] },
        );
        shoal::init::outlet::note_given_streams();
        if wants_keeper {
            crate::guard::end_on_panic();
            shoal_checkpoint::enter_keeper_before_main();
        }
        // A serial tool that was only built with `mpicc` is no rank, even if it asks `MPI_Initialized`.
        if exit::may_call("libmpi", &keeping::STARTS) {
            shoal::init::rank_monitor::watch_from_loading();
            shoal::init::input::watch_from_loading();
        }
        exit::buffer_stdout_by_lines();
        shoal_program::unbuffering::unbuffer_hidden_fortran();
        exit::register_exit_handler();
        ending::name_lines_by(|verb| {
            if let Some(rank) = claim_last_line() {
                report_line(rank, verb);
            }
        });
        // If this fails, `MPI_Init` tries again, and says why.
        let _ = shoal::progress::gate::follow_keepers_lease();
    }
    on_load
};

/// What a process exits with for a fatal error. Another rank's failure is the cause, and its status must not be hidden.
pub fn status_for(error: &Error) -> c_int {
    if error.class() == MPIX_ERR_PROC_FAILED || error.lacks_quorum() {
        SURVIVOR_STATUS
    } else {
        error.class()
    }
}

/// Ends every process of the job with one report, unless the job has left this one out.
pub fn end(error: &Error, status: c_int) -> ! {
    shoal::link::stop_if_doomed();
    exit::abandon_heap();
    exit::abandon_own_output();
    let (Ok(job), Ok(world)) = (init::get(), comm::get(COMM_WORLD)) else {
        succeeds(ENDING_TIMEOUT, &|| init::report(error.text()));
        ending::leave(status)
    };
    let may_add_line = Cell::new(false);
    let complain = || {
        let failure = error.failure();
        let place = if failure.is_none() { format!(" on node {}", job.node_name()) } else { String::new() };
        let complaint =
            Complaint { headline: &format!("rank {}{place}: {}", world.rank(), error.text()), failure };
        if error.cause() == Cause::Exclusion {
            job.complain_as_outcast(&complaint);
        } else {
            may_add_line.set(job.complain(&complaint));
        }
    };
    // Asking for the machine takes the engine's lock, and so shows whether that can be had.
    let has_engine = is_first_error()
        && succeeds(ENDING_TIMEOUT, &|| _ = job.machine())
        && succeeds(REPORT_TIMEOUT, &complain);
    if !has_engine {
        // If another thread has the engine because it is ending the process, the report is out and this waits.
        exit::begin(status);
        succeeds(ENDING_TIMEOUT, &|| init::report(error.text()));
    }
    if may_add_line.get() {
        report_line(world.rank(), "made that call");
    }
    if let Some(failure) = error.failure().filter(|_| error.cause() == Cause::Exclusion) {
        succeeds(REPORT_TIMEOUT, &|| job.exit_left_out(failure, status));
    } else if has_engine {
        succeeds(REPORT_TIMEOUT, &|| job.abort(status));
    }
    // Without the engine this process cannot tell whether it still belongs to the job. The others will see it die.
    ending::leave(status)
}

/// Says at which file and line this thread has ended its process, if the program has debug information.
fn report_line(rank: usize, verb: &str) {
    // SAFETY: as in `succeeds`.
    let Some(site) = unsafe { exit::last_call_site(LINE_TIMEOUT) }.map(CallSite::from) else { return };
    succeeds(LINE_TIMEOUT, &|| {
        if let Some(line) = site.line() {
            shoal::progress::report(&format!("rank {rank} {verb} at {line}"));
        }
    });
}

/// False for a signal handler that has interrupted this thread's own ending. Any other thread has nothing to add, and
/// waits here.
fn is_first_error() -> bool {
    static FIRST_THREAD: AtomicI32 = AtomicI32::new(0);
    // SAFETY: it has no preconditions. glibc has a function for it only from 2.30 on.
    let me = unsafe { libc::syscall(libc::SYS_gettid) } as i32;
    match FIRST_THREAD.compare_exchange(0, me, Ordering::Relaxed, Ordering::Relaxed) {
        Ok(_) => true,
        Err(first) if first == me => false,
        Err(_) => exit::wait_for_the_end(),
    }
}

fn succeeds(timeout: Duration, step: &dyn Fn()) -> bool {
    // SAFETY: the process is ending, has abandoned its output, and uses the engine no more once a step has failed.
    unsafe { exit::haltable_attempt(timeout, step) == Outcome::Done }
}

/// Stands in for the C library's, so that the program [does not see](exit::disguise) Shoal's handler.
#[unsafe(no_mangle)]
unsafe extern "C" fn sigaction(number: i32, new: *const SignalAction, old: *mut SignalAction) -> i32 {
    // SAFETY: the caller keeps C's rules.
    unsafe { disguise::sigaction(number, new, old) }
}

/// Likewise.
#[unsafe(no_mangle)]
unsafe extern "C" fn signal(number: i32, handler: usize) -> usize {
    // SAFETY: the caller keeps C's rules.
    unsafe { disguise::signal(number, handler, false) }
}

/// What strict ISO C calls for `signal`.
#[unsafe(no_mangle)]
unsafe extern "C" fn __sysv_signal(number: i32, handler: usize) -> usize {
    // SAFETY: the caller keeps C's rules.
    unsafe { disguise::signal(number, handler, true) }
}

/// Stands in for the C library's, so that pending requests are off the program's buffers before any destructor frees them.
#[unsafe(no_mangle)]
extern "C" fn exit(status: std::ffi::c_int) -> ! {
    shoal_program::exit::exit(status)
}

/// Stands in for the C library's, so that the launcher learns how a process that has finalized ends.
#[unsafe(no_mangle)]
extern "C" fn _exit(status: c_int) -> ! {
    ending::exit_at_once(status)
}

/// Likewise.
#[unsafe(no_mangle)]
extern "C" fn _Exit(status: c_int) -> ! {
    ending::exit_at_once(status)
}

/// Stands in for the C library's, so that the same holds when `main` returns.
#[unsafe(no_mangle)]
unsafe extern "C" fn __libc_start_main(
    main: exit::Main,
    count: usize,
    arguments: usize,
    init: usize,
    fini: usize,
    loader_fini: usize,
    stack_end: usize,
) -> c_int {
    // SAFETY: only the program's entry point calls this.
    unsafe { exit::start_main(main, [count, arguments, init, fini, loader_fini, stack_end]) }
}

/// Stands in for the C library's, so that it also holds when that calls `exit` by itself.
#[unsafe(no_mangle)]
unsafe extern "C" fn __cxa_thread_atexit_impl(
    destructor: exit::Destructor,
    object: *mut std::ffi::c_void,
    library: *mut std::ffi::c_void,
) -> c_int {
    // SAFETY: the caller means them for the C library's.
    unsafe { exit::at_thread_exit(destructor, object, library) }
}
