//! Hearing of an exit before the program's own handlers and destructors, which may free what the library still uses.
//!
//! Exit handlers run last to first, so the library's must be the latest. `exit` runs the calling thread's thread-local
//! destructors before any handler, and one of those registers it. If the thread is merely ending, that does no harm.
//! For an exit by a thread that has never used the library, it is also registered now and then along the way.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use super::{Watch, on_exit};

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

fn register() {
    extern "C" fn handle(status: c_int, _: *mut c_void) {
        if let Some(warning) = WARNING.get().filter(|warning| warning.pid == std::process::id())
            && !IS_GIVEN.swap(true, Relaxed)
        {
            (warning.on_exit)(status as u8);
        }
    }
    // SAFETY: the handler stays mapped, since the library is linked so that it is never unloaded.
    unsafe { on_exit(handle, std::ptr::null_mut()) };
}
