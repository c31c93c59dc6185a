//! Hearing of an exit before the program's own handlers and destructors, which may free what the library still uses.
//!
//! A program that is linked with the C interface calls [`exit`] here in place of the C library's, and has its `main` called by
//! [`start_main`]. The exits that the C library makes itself, as `errx` does, pass through neither. But they begin with the
//! thread-local destructors, and [`at_thread_exit`] puts one of this library's before each. For a program that loads the library
//! later, such a destructor is added now and then, and it takes a handler.
//!
//! Exit handlers run last to first, so the library's must be the latest. `exit` runs the calling thread's thread-local
//! destructors before any handler, and one of those registers it. If the thread is merely ending, that does no harm.
//! For an exit by a thread that has never used the library, it is also registered now and then along the way.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::mem::transmute;
use std::ptr::NonNull;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64};

use super::activity::is_in_exit;
use super::attempt::{self, Outcome};
use super::{Watch, on_exit};

type Exit = extern "C" fn(status: c_int) -> !;
type Register = unsafe extern "C" fn(Destructor, object: *mut c_void, library: *mut c_void) -> c_int;
/// A program's `main`.
pub type Main = unsafe extern "C" fn(count: c_int, arguments: *mut c_void, environment: *mut c_void) -> c_int;
/// That of a thread-local variable.
pub type Destructor = unsafe extern "C" fn(object: *mut c_void);

/// Whether the program has bound the C library's names to this library's functions.
static IS_STANDING_IN: AtomicBool = AtomicBool::new(false);
static HAS_MAIN_RETURNED: AtomicBool = AtomicBool::new(false);
static WARNING: OnceLock<Watch> = OnceLock::new();
static RENEWALS: AtomicU64 = AtomicU64::new(0);
static IS_GIVEN: AtomicBool = AtomicBool::new(false);

struct Tripwire;

impl Drop for Tripwire {
    fn drop(&mut self) {
        register();
    }
}

thread_local! {
    static TRIPWIRE: Tripwire = const { Tripwire };
    static OWN_RENEWALS: Cell<u64> = const { Cell::new(0) };
}

/// From now on `exit` calls `on_exit` once, before the program's handlers.
pub fn ask_for_warning(on_exit: fn(status: u8)) {
    WARNING.get_or_init(|| Watch { pid: std::process::id(), on_exit });
    renew_warning();
    watch_this_thread();
}

/// Says that the program's memory is left in the library's hands. A handler cannot be taken off the list, so
/// one is added only when the number of these calls has doubled.
pub fn renew_warning() {
    if WARNING.get().is_some() && (RENEWALS.fetch_add(1, Relaxed) + 1).is_power_of_two() {
        register();
    }
}

/// Says that it is this thread that leaves it. That may take the loader's lock, whose holder may be a library's constructor
/// that calls MPI. So the caller must hold no lock.
pub fn watch_this_thread() {
    if WARNING.get().is_some() {
        let _ = TRIPWIRE.try_with(|_| ());
        OWN_RENEWALS.set(OWN_RENEWALS.get() + 1);
        if !IS_STANDING_IN.load(Relaxed) && OWN_RENEWALS.get().is_power_of_two() {
            precede_thread_locals();
        }
    }
}

/// For an exit handler, which has the warning given again as soon as it has returned.
pub fn repeat_warning() {
    if IS_GIVEN.swap(false, Relaxed) {
        register();
    }
}

/// Whether the latest warning came with the exit's status, and not with a guess.
pub fn is_status_known() -> bool {
    IS_GIVEN.load(Relaxed)
}

/// Gives the warning, and then calls the C library's function.
pub fn exit(status: c_int) -> ! {
    warn(status, std::ptr::null_mut());
    real_exit()(status)
}

/// Has the C library start the program, with a `main` that gives the warning when the program's has returned.
///
/// # Safety
/// The arguments must be those that the program's entry point passes to `__libc_start_main`.
#[inline(always)]
pub unsafe fn start_main(main: Main, rest: [usize; 6]) -> c_int {
    type Start = unsafe extern "C" fn(Main, usize, usize, usize, usize, usize, usize) -> c_int;
    static mut MAIN: Option<Main> = None;
    /// `pthread_exit` unwinds this frame, so it must have nothing to clean up.
    unsafe extern "C" fn run(count: c_int, arguments: *mut c_void, environment: *mut c_void) -> c_int {
        // SAFETY: it was set before this could be called, and the arguments are meant for it.
        let status = unsafe { MAIN.unwrap_unchecked()(count, arguments, environment) };
        note_return(status)
    }
    #[inline(never)]
    extern "C" fn note_return(status: c_int) -> c_int {
        HAS_MAIN_RETURNED.store(true, Relaxed);
        warn(status, std::ptr::null_mut());
        status
    }
    IS_STANDING_IN.store(true, Relaxed);
    // Looking it up later would clear a `dlerror` that the program is about to read.
    real_at_thread_exit();
    let [count, arguments, init, fini, loader_fini, stack_end] = rest;
    // SAFETY: a program starts once, and the function has this type.
    unsafe {
        MAIN = Some(main);
        let start = transmute::<*mut c_void, Start>(hidden(c"__libc_start_main"));
        start(run, count, arguments, init, fini, loader_fini, stack_end)
    }
}

/// Registers the destructor of a thread-local variable, and one that runs just before it and gives the warning at an exit.
///
/// # Safety
/// The arguments must be those of `__cxa_thread_atexit_impl`.
pub unsafe fn at_thread_exit(destructor: Destructor, object: *mut c_void, library: *mut c_void) -> c_int {
    // SAFETY: the caller's promise.
    let result = unsafe { real_at_thread_exit()(destructor, object, library) };
    precede_thread_locals();
    result
}

/// Has an exit give the warning before it destroys any thread-local variable that this thread has so far.
fn precede_thread_locals() {
    /// The status is not known yet. The handler gives the warning again, with that.
    extern "C" fn warn_early(_: *mut c_void) {
        static IS_GIVEN_EARLY: AtomicBool = AtomicBool::new(false);
        if let Some(warning) = own_warning().filter(|_| !IS_GIVEN.load(Relaxed) && is_in_exit())
            && !IS_GIVEN_EARLY.swap(true, Relaxed)
        {
            // If the library stands in, this is an exit of the C library's own, and those are mostly for errors.
            (warning.on_exit)(IS_STANDING_IN.load(Relaxed).into());
        }
    }
    // SAFETY: any address in this library names it.
    unsafe {
        real_at_thread_exit()(warn_early, std::ptr::null_mut(), (&raw const WARNING).cast_mut().cast())
    };
}

/// It takes no lock of its own, since a library's constructor may get here with the loader's.
fn real_at_thread_exit() -> Register {
    static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    if FOUND.load(Relaxed).is_null() {
        FOUND.store(hidden(c"__cxa_thread_atexit_impl"), Relaxed);
    }
    // SAFETY: the function has this type.
    unsafe { transmute::<*mut c_void, Register>(FOUND.load(Relaxed)) }
}

pub(super) fn has_main_returned() -> bool {
    HAS_MAIN_RETURNED.load(Relaxed)
}

pub(super) fn real_exit() -> Exit {
    static EXIT: OnceLock<Exit> = OnceLock::new();
    // SAFETY: the function has this type.
    *EXIT.get_or_init(|| unsafe { transmute::<*mut c_void, Exit>(hidden(c"exit")) })
}

/// The C library's function that one of this library's hides, or that hides it.
fn hidden(name: &CStr) -> *mut c_void {
    // SAFETY: the name ends in a zero.
    let find = |scope| NonNull::new(unsafe { libc::dlsym(scope, name.as_ptr()) });
    find(libc::RTLD_NEXT).or_else(|| find(libc::RTLD_DEFAULT)).expect("the C library is loaded").as_ptr()
}

fn own_warning() -> Option<&'static Watch> {
    WARNING.get().filter(|warning| warning.pid == std::process::id())
}

extern "C" fn warn(status: c_int, _: *mut c_void) {
    // A step of the ending has called `exit`, which must not run the program's handlers.
    attempt::end(Outcome::Crashed);
    if let Some(warning) = own_warning()
        && !IS_GIVEN.swap(true, Relaxed)
    {
        (warning.on_exit)(status as u8);
    }
}

pub(super) fn register() {
    // SAFETY: the handler stays mapped, since the library is linked so that it is never unloaded.
    unsafe { on_exit(warn, std::ptr::null_mut()) };
}
