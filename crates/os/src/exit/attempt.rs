//! Running a step that may crash or hang, and going on if it does.
//!
//! The step runs on a stack of its own. A fault, or a timer's tick once patience has run out, switches back to the
//! caller's. That needs neither `malloc` nor a new thread, so it works in a signal handler.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::{self, MaybeUninit};
use std::ptr;
use std::time::Duration;

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use super::signals::{self, FAULTS, TICK};
use crate::limits::{ATTEMPT_STACK_BYTES, ATTEMPT_TICK};

/// How an [`attempt`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The step returned.
    Done,
    /// It raised a fault, or called `abort`.
    Crashed,
    /// It took too long.
    Stuck,
}

struct Attempt<'a> {
    step: &'a dyn Fn(),
    caller: *mut libc::ucontext_t,
    outcome: Cell<Outcome>,
    /// In ticks and not by the clock, so that a long write to a disk, or a wait for a core, counts as only one.
    patience_ticks: u128,
    ticks: Cell<u128>,
}

thread_local! {
    static INNERMOST: Cell<*const Attempt<'static>> = const { Cell::new(ptr::null()) };
}

/// Runs `step`, and gives it up if it crashes or outlasts `patience`. It takes over the handlers of faults for good.
///
/// # Safety
/// A step that is given up leaves its locks held and its work half done. So the process must be about to end, and
/// anything that the step changes may be used again only inside another attempt.
pub unsafe fn attempt(patience: Duration, step: &dyn Fn()) -> Outcome {
    extern "C" fn run() {
        with_innermost(|attempt| (attempt.step)());
    }
    // Newer C libraries have added fields that the bindings lack, so each context has room for a second.
    let mut contexts = MaybeUninit::<[libc::ucontext_t; 4]>::zeroed();
    let caller = contexts.as_mut_ptr().cast::<libc::ucontext_t>();
    let patience_ticks = patience.as_nanos() / ATTEMPT_TICK.as_nanos();
    let attempt =
        Attempt { step, caller, outcome: Cell::new(Outcome::Done), patience_ticks, ticks: Cell::new(0) };
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::STACK);
    // SAFETY: the mapping is new, and it and both contexts outlive the switch. `swapcontext` returns exactly once:
    // by the link when the step returns, or else by `give_up`.
    unsafe {
        let Ok(stack) = mmap_anonymous(ptr::null_mut(), ATTEMPT_STACK_BYTES, access, flags) else {
            step();
            return Outcome::Done;
        };
        let callee = caller.add(2);
        libc::getcontext(callee);
        (*callee).uc_stack = libc::stack_t { ss_sp: stack, ss_flags: 0, ss_size: ATTEMPT_STACK_BYTES };
        (*callee).uc_link = caller;
        for signal in FAULTS.into_iter().chain([TICK]) {
            signals::handle(signal, 0);
            libc::sigdelset(&raw mut (*callee).uc_sigmask, signal);
        }
        libc::makecontext(callee, run, 0);

        // The handler may switch to `caller` only while the step runs.
        let mask = signals::block(&[TICK]);
        let outer = INNERMOST.replace((&raw const attempt).cast());
        // An attempt inside another counts that one's ticks. A second timer would halve its patience.
        let timer = outer.is_null().then(start_ticks);
        libc::swapcontext(caller, callee);
        if let Some(timer) = timer {
            libc::syscall(libc::SYS_timer_delete, timer);
        }
        INNERMOST.set(outer);
        libc::pthread_sigmask(libc::SIG_SETMASK, &mask, ptr::null_mut());
        let _ = munmap(stack, ATTEMPT_STACK_BYTES);
    }
    attempt.outcome.get()
}

/// Starts the patience of this thread's attempt anew.
pub(super) fn note_progress() {
    with_innermost(|attempt| attempt.ticks.set(0));
}

/// For the signal handler. It does not return if the signal ends this thread's attempt.
pub(super) fn interrupt(signal: c_int) {
    with_innermost(|attempt| {
        if FAULTS.contains(&signal) {
            give_up(attempt, Outcome::Crashed);
        } else if signal == TICK && attempt.ticks.replace(attempt.ticks.get() + 1) >= attempt.patience_ticks {
            give_up(attempt, Outcome::Stuck);
        }
    });
}

fn give_up(attempt: &Attempt, outcome: Outcome) {
    attempt.outcome.set(outcome);
    // SAFETY: the caller waits in `swapcontext`, and has agreed to lose the step's frames.
    unsafe { libc::setcontext(attempt.caller) };
}

fn with_innermost(act: impl FnOnce(&Attempt)) {
    // SAFETY: it is set only while the attempt is on this thread's stack.
    if let Some(attempt) = unsafe { INNERMOST.get().as_ref() } {
        act(attempt);
    }
}

/// Returns the kernel's number for a timer that signals this thread. The C library's wrapper may allocate.
fn start_ticks() -> c_int {
    let mut timer: c_int = -1;
    let period = libc::timespec { tv_sec: 0, tv_nsec: ATTEMPT_TICK.subsec_nanos().into() };
    let setting = libc::itimerspec { it_interval: period, it_value: period };
    // SAFETY: zeroes are a valid `sigevent`, and the pointers are to locals.
    unsafe {
        let mut event: libc::sigevent = mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, TICK);
        event.sigev_notify_thread_id = super::thread_id();
        libc::syscall(libc::SYS_timer_create, libc::CLOCK_MONOTONIC, &raw const event, &raw mut timer);
        libc::syscall(libc::SYS_timer_settime, timer, 0, &raw const setting, 0usize);
    }
    timer
}
