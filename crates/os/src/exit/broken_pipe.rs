//! A last word before SIGPIPE ends the process as it would have anyway.

use std::ffi::c_int;
use std::sync::OnceLock;

use libc::{SIG_DFL, SIGPIPE, sighandler_t};

use super::signals::action_for;

static LAST_WORD: OnceLock<fn()> = OnceLock::new();
/// Once, since a function need not have the same address wherever it is named.
static HANDLER: extern "C" fn(c_int) = handle;

/// Unless the program handles or ignores SIGPIPE, `last_word` runs before that ends the process.
pub fn watch_broken_pipes(last_word: fn()) {
    if action_for(SIGPIPE).sa_sigaction == SIG_DFL && LAST_WORD.set(last_word).is_ok() {
        // SAFETY: the handler is written to run at any point of the program.
        unsafe { libc::signal(SIGPIPE, HANDLER as sighandler_t) };
    }
}

extern "C" fn handle(_: c_int) {
    // The program has since installed a handler that calls the one before it.
    if action_for(SIGPIPE).sa_sigaction != HANDLER as sighandler_t {
        return;
    }
    if let Some(last_word) = LAST_WORD.get().filter(|_| super::is_watched()) {
        super::abandon_heap();
        last_word();
    }
    // SAFETY: no code is installed. The signal is delivered when this handler returns.
    unsafe {
        libc::signal(SIGPIPE, SIG_DFL);
        libc::raise(SIGPIPE);
    }
}
