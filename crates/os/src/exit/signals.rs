//! Saving the output before a signal ends the process as it would have anyway.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;
use std::{mem, ptr, thread};

use libc::{SIGABRT, SIGALRM, SIGBUS, SIGFPE, SIGHUP, SIGILL, SIGINT, SIGQUIT, SIGSEGV, SIGTERM, SIGXCPU};

use super::{ENDING_THREAD, STATUS, attempt, output};
use crate::limits::{REQUEST_GRACE, SIGNAL_STACK_BYTES};

pub const FAULTS: [c_int; 5] = [SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT];
const REQUESTS_TO_END: [c_int; 5] = [SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGXCPU];
/// An attempt's timer.
pub const TICK: c_int = SIGALRM;

/// The actions that `catch` has replaced.
static REPLACED: OnceLock<Vec<(c_int, libc::sigaction)>> = OnceLock::new();

/// Takes over the signals that would surely end the process: those with no handler, and those with gfortran's, which
/// prints a backtrace and flushes nothing. A handler of the program's may mean to go on, so it is left alone.
pub fn catch() {
    let fortran = output::fortran();
    let if_fatal = |signal| {
        let action = action_for(signal);
        let handler = action.sa_sigaction;
        let is_fatal = handler == libc::SIG_DFL || fortran.is_some_and(|fortran| fortran.contains(handler));
        is_fatal.then_some((signal, action))
    };
    let fatal =
        REPLACED.get_or_init(|| FAULTS.into_iter().chain(REQUESTS_TO_END).filter_map(if_fatal).collect());
    provide_signal_stack();
    for &(signal, _) in fatal {
        handle(signal, libc::SA_ONSTACK);
    }
}

fn action_for(signal: c_int) -> libc::sigaction {
    // SAFETY: zeroes are a valid `sigaction`, and the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action
    }
}

fn own_handler() -> libc::sighandler_t {
    // Once, since a function need not have the same address wherever it is named.
    static HANDLER: extern "C" fn(c_int) = on_signal;
    HANDLER as libc::sighandler_t
}

/// Large automatic arrays make a full stack a common way for Fortran to crash.
fn provide_signal_stack() {
    // SAFETY: zeroes are a valid `stack_t`, and the new stack is never freed.
    unsafe {
        let mut stack: libc::stack_t = mem::zeroed();
        libc::sigaltstack(ptr::null(), &mut stack);
        if stack.ss_flags == libc::SS_DISABLE {
            let memory = Box::leak(Box::<[u8]>::new_uninit_slice(SIGNAL_STACK_BYTES));
            stack = libc::stack_t { ss_sp: memory.as_mut_ptr().cast(), ss_flags: 0, ss_size: memory.len() };
            libc::sigaltstack(&stack, ptr::null_mut());
        }
    }
}

pub fn handle(signal: c_int, flags: c_int) {
    // SAFETY: zeroes are a valid `sigaction`, and the handler is written to run at any point of the program.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = own_handler();
        (action.sa_flags, action.sa_mask) = (flags | libc::SA_RESTART, set_of(&REQUESTS_TO_END));
        libc::sigaction(signal, &action, ptr::null_mut());
    }
}

extern "C" fn on_signal(signal: c_int) {
    attempt::interrupt(signal);
    if signal == TICK {
        return;
    }
    // The program has since installed a handler that calls the one before it. It would not have called the default.
    if REQUESTS_TO_END.contains(&signal) && action_for(signal).sa_sigaction != own_handler() {
        return;
    }
    if super::own_watch().is_some() {
        if ENDING_THREAD.load(SeqCst) == super::thread_id() {
            crate::process::exit_now(STATUS.load(SeqCst));
        }
        super::begin(128 + signal);
        let start = Instant::now();
        output::save_output();
        if REQUESTS_TO_END.contains(&signal) {
            thread::sleep(REQUEST_GRACE.saturating_sub(start.elapsed()));
        }
    }
    // It is delivered when this handler returns, so a backtrace or a core shows the place of the fault.
    let replaced = REPLACED.get().and_then(|all| all.iter().find(|(caught, _)| *caught == signal));
    // SAFETY: the action is the one from before, or zeroes, which are the default.
    unsafe {
        libc::sigaction(signal, &replaced.map_or(mem::zeroed(), |&(_, action)| action), ptr::null_mut());
        libc::raise(signal);
    }
}

pub fn block_requests_to_end() {
    block(&REQUESTS_TO_END);
}

/// Returns this thread's mask as it was.
pub fn block(signals: &[c_int]) -> libc::sigset_t {
    let mut before = set_of(&[]);
    // SAFETY: both sets are valid.
    unsafe { libc::pthread_sigmask(libc::SIG_BLOCK, &set_of(signals), &mut before) };
    before
}

fn set_of(signals: &[c_int]) -> libc::sigset_t {
    // SAFETY: zeroes are the empty set.
    unsafe {
        let mut set = mem::zeroed();
        for &signal in signals {
            libc::sigaddset(&mut set, signal);
        }
        set
    }
}
