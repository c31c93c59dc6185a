//! Letting a waiting thread decide whether a request to end is obeyed. A signal handler could not safely find that out.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use super::signals::{action_for, own_handler};

/// Has a bit for each signal that awaits a decision, beside [`OPEN`].
static APPEALS: AtomicU64 = AtomicU64::new(0);
/// Set while appeals are taken. No signal has the number 0.
const OPEN: u64 = 1;
static WAKE: OnceLock<Box<dyn Fn() + Send + Sync>> = OnceLock::new();

/// Repeats `wait` until it has a result. Meanwhile a request to end that the program does not handle is dropped if `is_spared`
/// says so. It works once.
///
/// The signal's handler calls `wake`, after which `wait` must return if there [is an appeal](has_appeal).
pub fn with_appeals<T>(
    wake: impl Fn() + Send + Sync + 'static,
    is_spared: impl Fn(i32) -> bool,
    wait: impl Fn() -> Option<T>,
) -> T {
    WAKE.get_or_init(|| Box::new(wake));
    APPEALS.store(OPEN, SeqCst);
    loop {
        let result = wait();
        let appeals = APPEALS.fetch_and(if result.is_none() { OPEN } else { 0 }, SeqCst);
        if let Some(signal) = (1..u64::BITS as i32).find(|&it| appeals >> it & 1 == 1 && !is_spared(it)) {
            APPEALS.store(0, SeqCst);
            // SAFETY: neither call takes a pointer.
            unsafe { libc::kill(libc::getpid(), signal) };
        }
        if let Some(result) = result {
            return result;
        }
    }
}

/// Whether a signal awaits a decision.
pub fn has_appeal() -> bool {
    APPEALS.load(SeqCst) > OPEN
}

/// For a signal handler. Returns false if the signal is to be obeyed now.
pub(super) fn lodge(signal: c_int) -> bool {
    let add = |appeals| (appeals & OPEN != 0).then_some(appeals | 1 << signal);
    let wake =
        WAKE.get().filter(|_| super::is_watched() && APPEALS.fetch_update(SeqCst, SeqCst, add).is_ok());
    wake.map(|wake| wake()).is_some()
}

/// Whether the program handles or ignores this request to end.
pub fn is_outlived(signal: i32) -> bool {
    // An ending puts gfortran's handler back.
    ![libc::SIG_DFL, own_handler()].contains(&action_for(signal).sa_sigaction)
        && super::ENDING_THREAD.load(SeqCst) == 0
}
