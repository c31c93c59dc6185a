//! Hearing of an exit before the program's own handlers and destructors, which may free what the library still uses.
//!
//! A program that is linked with the C interface calls [`exit`] here in place of the C library's, and has its `main` called by
//! [`start_main`]. For one that loads the library later, and for the exits that the C library makes itself, it takes a handler.
//!
//! Exit handlers run last to first, so the library's must be the latest. `exit` runs the calling thread's thread-local
//! destructors before any handler, and one of those registers it. If the thread is merely ending, that does no harm.
//! For an exit by a thread that has never used the library, it is also registered now and then along the way.

use std::ffi::{CStr, c_int, c_void};
use std::mem::transmute;
use std::ptr::NonNull;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use super::{Watch, on_exit};

type Exit = extern "C" fn(status: c_int) -> !;
/// A program's `main`.
pub type Main = unsafe extern "C" fn(count: c_int, arguments: *mut c_void, environment: *mut c_void) -> c_int;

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
}

/// From now on `exit` calls `on_exit` once, before the program's handlers.
pub fn ask_for_warning(on_exit: fn(status: u8)) {
    WARNING.get_or_init(|| Watch { pid: std::process::id(), on_exit });
    renew_warning();
}

/// Says that this thread leaves the program's memory in the library's hands. A handler cannot be taken off the list, so
/// one is added only when the number of these calls has doubled.
pub fn renew_warning() {
    if WARNING.get().is_some() {
        let _ = TRIPWIRE.try_with(|_| ());
        if (RENEWALS.fetch_add(1, Relaxed) + 1).is_power_of_two() {
            register();
        }
    }
}

/// For an exit handler, which has the warning given again as soon as it has returned.
pub fn repeat_warning() {
    if IS_GIVEN.swap(false, Relaxed) {
        register();
    }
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
    let [count, arguments, init, fini, loader_fini, stack_end] = rest;
    // SAFETY: a program starts once, and the function has this type.
    unsafe {
        MAIN = Some(main);
        let start = transmute::<*mut c_void, Start>(hidden(c"__libc_start_main"));
        start(run, count, arguments, init, fini, loader_fini, stack_end)
    }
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

extern "C" fn warn(status: c_int, _: *mut c_void) {
    if let Some(warning) = WARNING.get().filter(|warning| warning.pid == std::process::id())
        && !IS_GIVEN.swap(true, Relaxed)
    {
        (warning.on_exit)(status as u8);
    }
}

fn register() {
    // SAFETY: the handler stays mapped, since the library is linked so that it is never unloaded.
    unsafe { on_exit(warn, std::ptr::null_mut()) };
}
