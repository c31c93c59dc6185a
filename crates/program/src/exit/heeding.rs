//! Noticing that the program's own handler has had a signal which may have told it to stop short.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{mem, ptr};

use super::disguise::__sigaction;
use super::signals::{action_for, own_handler};

/// A handler that takes only the signal's number ignores the rest.
type Handler = unsafe extern "C-unwind" fn(c_int, *mut libc::siginfo_t, *mut c_void);

const WARNINGS: [c_int; 4] = [libc::SIGINT, libc::SIGTERM, libc::SIGUSR1, libc::SIGUSR2];

/// Each is wrapped only once, since the program's next handler may call the one before.
static WRAPPED: [OnceLock<(Handler, &AtomicU64)>; WARNINGS.len()] = [const { OnceLock::new() }; _];

/// From now on the program's handlers first leave in `sender` the number of the other process that has sent their signal, or
/// `u64::MAX` if that is unknown. Those that it has yet to install need another call.
pub fn heed_warnings(sender: &'static AtomicU64) {
    for (signal, wrapped) in WARNINGS.into_iter().zip(&WRAPPED).filter(|it| it.1.get().is_none()) {
        let mut action = action_for(signal);
        if ![libc::SIG_DFL, libc::SIG_IGN, own_handler()].contains(&action.sa_sigaction) {
            // SAFETY: the kernel would call it in the same way, and the new handler may run at any point.
            unsafe {
                wrapped.get_or_init(|| (mem::transmute::<usize, Handler>(action.sa_sigaction), sender));
                (action.sa_sigaction, action.sa_flags) =
                    (WRAPPER as usize, action.sa_flags | libc::SA_SIGINFO);
                __sigaction(signal, &action, ptr::null_mut());
            }
        }
    }
}

/// A function need not have the same address wherever it is named.
static WRAPPER: Handler = note_and_pass_on;

unsafe extern "C-unwind" fn note_and_pass_on(
    signal: c_int,
    info: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    let wrapped = WARNINGS.iter().position(|&it| it == signal).and_then(|index| WRAPPED[index].get());
    let Some(&(handler, sender)) = wrapped else { return };
    let action = action_for(signal);
    // The program may call this from a later handler, or have put it back by `signal`.
    let has_info = action.sa_sigaction == WRAPPER as usize && action.sa_flags & libc::SA_SIGINFO != 0;
    // SAFETY: the kernel has then passed the information. The handler is the program's for this signal.
    unsafe {
        match has_info.then(|| &*info).filter(|it| it.si_code <= 0).map(|it| it.si_pid() as u32) {
            // A child from `fork` has the wrapper too.
            pid if pid == Some(std::process::id()) || !crate::interception::is_own_process() => {}
            pid => sender.store(pid.filter(|&it| it != 0).map_or(u64::MAX, u64::from), Relaxed),
        }
        handler(signal, info, context)
    }
}
