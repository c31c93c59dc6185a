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

/// The codes of signals that a process has arranged for itself, whose information names no sender.
const OWN_EVENTS: [c_int; 3] = [libc::SI_TIMER, libc::SI_ASYNCIO, libc::SI_MESGQ];

/// Each is wrapped only once, since the program's next handler may call the one before.
static WRAPPED: [OnceLock<(Handler, &AtomicU64)>; WARNINGS.len()] = [const { OnceLock::new() }; _];

/// From now on the program's handlers first leave in `sender` the number of the other process that has sent their signal, or
/// `u64::MAX` if that is unknown. Those that it has yet to install need another call.
pub fn heed_warnings(sender: &'static AtomicU64) {
    let wrappers = WRAPPERS.map(|it| it as usize);
    for (index, wrapped) in WRAPPED.iter().enumerate().filter(|it| it.1.get().is_none()) {
        let signal = WARNINGS[index];
        let mut action = action_for(signal);
        if ![libc::SIG_DFL, libc::SIG_IGN, own_handler()]
            .iter()
            .chain(&wrappers)
            .any(|&it| it == action.sa_sigaction)
        {
            // SAFETY: the kernel would call it in the same way, and the new handler may run at any point.
            unsafe {
                wrapped.get_or_init(|| (mem::transmute::<usize, Handler>(action.sa_sigaction), sender));
                (action.sa_sigaction, action.sa_flags) =
                    (wrappers[index], action.sa_flags | libc::SA_SIGINFO);
                __sigaction(signal, &action, ptr::null_mut());
            }
        }
    }
}

/// Each stands for one handler, even if the program copies it to another signal.
/// A function need not have the same address wherever it is named.
static WRAPPERS: [Handler; WARNINGS.len()] =
    [note_and_pass_on::<0>, note_and_pass_on::<1>, note_and_pass_on::<2>, note_and_pass_on::<3>];

unsafe extern "C-unwind" fn note_and_pass_on<const INDEX: usize>(
    signal: c_int,
    info: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    let Some(&(handler, sender)) = WRAPPED[INDEX].get() else { return };
    let action = action_for(signal);
    // The program may call this from a later handler, or have put it back by `signal`.
    let has_info = action.sa_sigaction == WRAPPERS[INDEX] as usize && action.sa_flags & libc::SA_SIGINFO != 0;
    // SAFETY: the kernel has then passed the information. The handler is the program's that this stands for.
    unsafe {
        let details = has_info.then(|| &*info);
        match details.filter(|it| it.si_code <= 0).map(|it| it.si_pid() as u32) {
            _ if !WARNINGS.contains(&signal)
                || details.is_some_and(|it| OWN_EVENTS.contains(&it.si_code)) => {}
            // A child from `fork` has the wrapper too.
            pid if pid == Some(std::process::id()) || !crate::interception::is_own_process() => {}
            pid => sender.store(pid.filter(|&it| it != 0).map_or(u64::MAX, u64::from), Relaxed),
        }
        handler(signal, info, context)
    }
}
