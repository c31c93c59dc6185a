//! Ending a process that may be in any state: inside an I/O statement or a signal handler, or with a corrupt heap.
//!
//! Nothing here trusts the program. The library stops using its [heap](Heap), and whatever touches its state is an
//! [attempt](haltable_attempt), which may crash or hang without taking the rest of the ending with it. One thread [begins](begin) the
//! ending, for an abort, a signal or an exit, and any other that tries then waits for the process to go.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "some serves only `finish`"))]

mod activity;
mod appeal;
mod attempt;
mod broken_pipe;
mod cpp;
pub mod disguise;
#[cfg(target_arch = "x86_64")]
mod finish;
/// Elsewhere a call's return address has no fixed place.
#[cfg(not(target_arch = "x86_64"))]
mod finish {
    pub fn has_finished(_: &super::activity::Frame) -> bool {
        false
    }

    pub fn interrupted_output(_: &super::output::Runtimes, _: usize) -> bool {
        false
    }
}
mod call_site;
pub(crate) mod fortran;
mod halt;
mod heap;
mod heeding;
mod output;
mod patience;
mod shield;
mod signals;
mod stack;
mod stdio;
mod vigil;
mod warning;

use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Once, OnceLock};

pub(crate) use self::activity::walk;
pub use self::activity::{has_called_exit, is_in_signal_handler};
pub use self::appeal::{has_appeal, is_outlived, with_appeals};
pub use self::attempt::{Outcome, haltable_attempt, is_in_attempt};
pub use self::broken_pipe::watch_broken_pipes;
pub use self::call_site::{CallPath, call_path, call_site, last_call_site};
pub(crate) use self::cpp::parse_mapping;
pub use self::heap::{Heap, abandon_heap, avoiding_heap};
pub use self::heeding::heed_warnings;
pub use self::output::{abandon_own_output, forget_output, save_output};
pub use self::shield::{hide_crash, may_call, raise_shield};
pub(crate) use self::signals::REQUESTS_TO_END;
pub(crate) use self::stack::with_room;
pub use self::stack::with_room_to_start;
pub use self::stdio::buffer_stdout_by_lines;
pub(crate) use self::stdio::{
    descriptors_with_output, is_stream_unused, streams_of, with_streams_of, with_unwritten_streams_of,
};
pub use self::vigil::exit_with_last_thread;
pub use self::warning::{
    Destructor, Main, ask_for_warning, at_thread_exit, exit, is_status_known, renew_warning, repeat_warning,
    start_main, watch_this_thread,
};

/// The thread that is ending the process, or 0.
static ENDING_THREAD: AtomicI32 = AtomicI32::new(0);
/// What that thread means to exit with.
static STATUS: AtomicI32 = AtomicI32::new(0);
static WATCH: OnceLock<Watch> = OnceLock::new();
static BEFORE_OBEYING: OnceLock<fn(signal: i32, is_request: bool)> = OnceLock::new();

struct Watch {
    /// A child from `fork` inherits handlers and buffers, but is no rank.
    pid: u32,
    on_exit: fn(status: u8),
}

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// Makes this thread the one that ends the process, and keeps signals from interrupting it. It never returns
/// if another thread came first. If this thread crashes from now on, the process exits with `status`.
pub fn begin(status: i32) {
    signals::block_all_but_faults();
    abandon_own_output();
    take_the_lead(status);
}

fn take_the_lead(status: i32) {
    abandon_heap();
    match ENDING_THREAD.compare_exchange(0, thread_id(), SeqCst, SeqCst) {
        Ok(_) => STATUS.store(status, SeqCst),
        Err(thread) if thread == thread_id() => {}
        Err(_) => wait_for_the_end(),
    }
}

/// For a thread that leaves the ending to another.
pub fn wait_for_the_end() -> ! {
    loop {
        // SAFETY: it has no preconditions.
        unsafe { libc::pause() };
    }
}

/// From now on a fatal signal [saves the output](save_output) first, and `exit` calls `on_exit`.
/// `before_obeying` runs once the output is saved, and is told whether the signal is a request to end, and not a crash.
pub fn watch(on_exit: fn(status: u8), before_obeying: fn(signal: i32, is_request: bool)) {
    BEFORE_OBEYING.get_or_init(|| before_obeying);
    WATCH.get_or_init(|| {
        register_exit_handler();
        halt::open_spare_list();
        signals::catch();
        Watch { pid: std::process::id(), on_exit }
    });
}

/// Exit handlers run last to first. If this is called before the program has registered any, [`watch`] hears of an exit
/// only after all of them, one of which may finalize.
pub fn register_exit_handler() {
    extern "C" fn handle(status: c_int, _: *mut c_void) {
        if let Some(watch) = own_watch() {
            (watch.on_exit)(status as u8);
        }
    }
    static REGISTERED: Once = Once::new();
    activity::prepare();
    // SAFETY: the handler stays mapped, since the library is linked so that it is never unloaded.
    REGISTERED.call_once(|| unsafe { _ = on_exit(handle, std::ptr::null_mut()) });
}

/// False before [`watch`], and in a child from `fork`.
pub fn is_watched() -> bool {
    own_watch().is_some()
}

fn own_watch() -> Option<&'static Watch> {
    WATCH.get().filter(|watch| watch.pid == std::process::id())
}

fn thread_id() -> i32 {
    rustix::thread::gettid().as_raw_nonzero().get()
}
