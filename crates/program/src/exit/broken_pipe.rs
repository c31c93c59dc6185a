//! A last word before SIGPIPE ends the process as it would have anyway. It may also spare the process.

use std::ffi::c_int;
use std::ptr;
use std::sync::OnceLock;

use libc::{SIG_DFL, SIGPIPE, sighandler_t};

use super::disguise::{__sigaction, SignalAction};
use super::signals::action_for;

static LAST_WORD: OnceLock<fn() -> bool> = OnceLock::new();
/// The default action, which the program goes on seeing.
static REPLACED: OnceLock<SignalAction> = OnceLock::new();
/// Once, since a function need not have the same address wherever it is named.
static HANDLER: extern "C" fn(c_int) = handle;

/// Unless the program handles or ignores SIGPIPE, `last_word` runs before that ends the process. If it returns false, the process
/// goes on, and its write fails.
pub fn watch_broken_pipes(last_word: fn() -> bool) {
    let action = action_for(SIGPIPE);
    if action.sa_sigaction == SIG_DFL && LAST_WORD.set(last_word).is_ok() {
        REPLACED.get_or_init(|| action);
        install(own_handler());
    }
}

pub(super) fn replaced() -> Option<SignalAction> {
    REPLACED.get().copied()
}

pub(super) fn own_handler() -> sighandler_t {
    HANDLER as sighandler_t
}

/// Not by `signal`, whose stand-in would answer the default by putting Shoal's handler back.
pub(super) fn install(handler: sighandler_t) {
    if let Some(mut action) = replaced() {
        (action.sa_sigaction, action.sa_flags) = (handler, libc::SA_RESTART);
        // SAFETY: it is the default, or a handler that is written to run at any point of the program.
        unsafe { __sigaction(SIGPIPE, &action, ptr::null_mut()) };
    }
}

extern "C" fn handle(_: c_int) {
    // The program has since installed a handler that calls the one before it.
    if action_for(SIGPIPE).sa_sigaction != own_handler() {
        return;
    }
    if LAST_WORD.get().is_some_and(|last_word| super::is_watched() && !last_word()) {
        return;
    }
    install(SIG_DFL);
    // SAFETY: it has no preconditions. The signal is delivered when this handler returns.
    unsafe { libc::raise(SIGPIPE) };
}
