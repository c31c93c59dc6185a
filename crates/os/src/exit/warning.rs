//! Hearing of an exit before the program's own handlers and destructors, which may free what the library still uses.
//!
//! A program that is linked with the C interface calls [`exit`] here in place of the C library's. But a return from `main` does not,
//! nor does a program that loads the library later. For those it takes a handler.
//!
//! Exit handlers run last to first, so the library's must be the latest. `exit` runs the calling thread's thread-local
//! destructors before any handler, and one of those registers it. If the thread is merely ending, that does no harm.
//! For an exit by a thread that has never used the library, it is also registered now and then along the way.

use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use super::{Watch, on_exit};

type Exit = extern "C" fn(status: c_int) -> !;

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
    IS_GIVEN.store(false, Relaxed);
    register();
}

/// Gives the warning, and then calls the C library's function.
pub fn exit(status: c_int) -> ! {
    warn(status, std::ptr::null_mut());
    real_exit()(status)
}

/// The function that this library's `exit` hides, or that hides it.
pub(super) fn real_exit() -> Exit {
    static EXIT: OnceLock<Exit> = OnceLock::new();
    *EXIT.get_or_init(|| {
        // SAFETY: the name ends in a zero, and is that of a function of this type.
        let find =
            |scope| unsafe { transmute::<*mut c_void, Option<Exit>>(libc::dlsym(scope, c"exit".as_ptr())) };
        find(libc::RTLD_NEXT).or_else(|| find(libc::RTLD_DEFAULT)).expect("the C library is loaded")
    })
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
