//! Hiding Shoal's handlers of SIGPIPE and the requests to end from the program, which sees the actions that they replace.
//!
//! A program's handler often ends by doing what would have happened without it. Some then obey the default action, and
//! others go on. Both would call Shoal's handler if they saw it, and that could not tell which they mean.

use std::ffi::c_int;

use libc::{SIGPIPE, sighandler_t};

use super::broken_pipe;
use super::signals::{REPLACED, REQUESTS_TO_END, handle, own_handler};

unsafe extern "C" {
    /// The C library's `sigaction`, by a name that nothing stands in for.
    pub(crate) fn __sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction)
    -> c_int;
    fn bsd_signal(signal: c_int, handler: sighandler_t) -> sighandler_t;
    fn sysv_signal(signal: c_int, handler: sighandler_t) -> sighandler_t;
}

/// C's `struct sigaction`.
pub type SignalAction = libc::sigaction;

fn is_own(handler: sighandler_t) -> bool {
    handler == own_handler() || handler == broken_pipe::own_handler()
}

fn replaced(signal: c_int) -> Option<SignalAction> {
    if signal == SIGPIPE {
        return broken_pipe::replaced();
    }
    let is_it = |(caught, _): &&(c_int, SignalAction)| *caught == signal && REQUESTS_TO_END.contains(caught);
    REPLACED.get()?.iter().find(is_it).map(|&(_, action)| action)
}

/// A program that puts back the action that it saw puts back Shoal's handler.
fn note_setting(signal: c_int, handler: sighandler_t) {
    if replaced(signal).is_some_and(|action| action.sa_sigaction == handler) {
        match signal {
            SIGPIPE => broken_pipe::install(broken_pipe::own_handler()),
            _ => handle(signal, libc::SA_ONSTACK),
        }
    }
}

/// Stands in for the C library's function.
///
/// # Safety
/// As for that.
pub unsafe fn sigaction(signal: c_int, new: *const SignalAction, old: *mut SignalAction) -> c_int {
    // SAFETY: each pointer is null or valid. They may be the same, so one is read before the other is written.
    unsafe {
        let handler = new.as_ref().map(|action| action.sa_sigaction);
        if __sigaction(signal, new, old) != 0 {
            return -1;
        }
        if let Some((old, shown)) = old.as_mut().filter(|it| is_own(it.sa_sigaction)).zip(replaced(signal)) {
            *old = shown;
        }
        if let Some(handler) = handler {
            note_setting(signal, handler);
        }
    }
    0
}

/// Stands in for the C library's function, or for the one that strict ISO C gets under that name if it `is_system_v`.
///
/// # Safety
/// As for that.
pub unsafe fn signal(signal: c_int, handler: sighandler_t, is_system_v: bool) -> sighandler_t {
    // SAFETY: the caller answers for the handler.
    let old = unsafe { if is_system_v { sysv_signal(signal, handler) } else { bsd_signal(signal, handler) } };
    note_setting(signal, handler);
    replaced(signal).filter(|_| is_own(old)).map_or(old, |shown| shown.sa_sigaction)
}
