//! Letting a thread decide whether a request to end is obeyed. A signal handler could not safely find that out.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, Thread};

use super::signals::{action_for, own_handler};
use crate::limits::JUDGE_STACK_BYTES;
use crate::process::spawn_library_thread;

/// Has a bit for each signal that awaits a decision, beside [`OPEN`].
static APPEALS: AtomicU64 = AtomicU64::new(0);
/// Set while appeals are taken. No signal has the number 0.
const OPEN: u64 = 1;
static JUDGE: OnceLock<Thread> = OnceLock::new();

/// Runs `wait`, during which a request to end that the program does not handle is dropped if `is_spared` says so. It works once.
pub fn with_appeals<T>(is_spared: impl Fn(i32) -> bool + Send + 'static, wait: impl FnOnce() -> T) -> T {
    let judge = move || {
        loop {
            let appeals = APPEALS.fetch_and(OPEN, SeqCst);
            if let Some(signal) = (1..u64::BITS as i32).find(|&it| appeals >> it & 1 == 1 && !is_spared(it)) {
                APPEALS.store(0, SeqCst);
                // SAFETY: neither call takes a pointer.
                return unsafe { _ = libc::kill(libc::getpid(), signal) };
            } else if appeals & OPEN == 0 {
                return;
            }
            thread::park();
        }
    };
    APPEALS.store(OPEN, SeqCst);
    let Ok(judge) = spawn_library_thread("shoal-judge", JUDGE_STACK_BYTES, judge) else { return wait() };
    JUDGE.get_or_init(|| judge.thread().clone());
    let result = wait();
    APPEALS.fetch_and(!OPEN, SeqCst);
    judge.thread().unpark();
    let _ = judge.join();
    result
}

/// For a signal handler. Returns false if the signal is to be obeyed now.
pub(super) fn lodge(signal: c_int) -> bool {
    let add = |appeals| (appeals & OPEN != 0).then_some(appeals | 1 << signal);
    let judge =
        JUDGE.get().filter(|_| super::is_watched() && APPEALS.fetch_update(SeqCst, SeqCst, add).is_ok());
    judge.map(Thread::unpark).is_some()
}

/// Whether the program handles or ignores this request to end.
pub fn is_outlived(signal: i32) -> bool {
    // An ending puts gfortran's handler back.
    ![libc::SIG_DFL, own_handler()].contains(&action_for(signal).sa_sigaction)
        && super::ENDING_THREAD.load(SeqCst) == 0
}
