//! Saving the output before a signal ends the process as it would have anyway.

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};
use std::{mem, ptr, thread};

use libc::{SIGABRT, SIGALRM, SIGBUS, SIGFPE, SIGHUP, SIGILL, SIGINT, SIGQUIT, SIGSEGV, SIGTERM, SIGXCPU};
use shoal_os::elf::Listing;
use shoal_os::memcheck::lasting_bytes;

use super::activity::Activity;
use super::disguise::__sigaction;
use super::patience::Patience;
use super::{ENDING_THREAD, STATUS, attempt, output, stack};
use crate::limits::{ATTEMPT_TICK, BACKTRACE_DEADLINE, REQUEST_GRACE, REST_INTERVAL, SIGNAL_STACK_BYTES};

pub const FAULTS: [c_int; 5] = [SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT];
pub const REQUESTS_TO_END: [c_int; 5] = [SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGXCPU];
/// An attempt's timer.
pub const TICK: c_int = SIGALRM;
/// Halts a thread. No program can block it or wait for it.
pub const HALT: c_int = crate::quarantine::SIGNAL;
/// What a [`Timer`]'s signals carry, unlike those of the program's own timers.
const TIMER_MARK: usize = 0x5348_4f41;

/// The actions that `catch` has replaced.
pub(super) static REPLACED: OnceLock<Vec<(c_int, libc::sigaction)>> = OnceLock::new();
/// The signal that the ending thread has passed on to gfortran's handler, and the timer that limits that.
static PASSED_ON: OnceLock<(c_int, Option<Timer>)> = OnceLock::new();

/// Takes over the signals that would surely end the process: those with no handler, and those with gfortran's, which
/// prints a backtrace and flushes nothing. A handler of the program's may mean to go on, so it is left alone.
pub fn catch() {
    let mut runtimes = output::Runtimes::find(Listing::Locked, false);
    let of_sigsys = action_for(libc::SIGSYS).sa_sigaction;
    // Such a handler suggests a hidden gfortran runtime. Only then is the file worth reading as every rank starts.
    if of_sigsys > libc::SIG_IGN && runtimes.fortran().next().is_none() {
        runtimes = output::Runtimes::find(Listing::Locked, true);
    }
    let if_fatal = |signal| {
        let action = action_for(signal);
        let handler = action.sa_sigaction;
        let is_fatal =
            handler == libc::SIG_DFL || runtimes.fortran().any(|fortran| fortran.owns(handler, of_sigsys));
        is_fatal.then_some((signal, action))
    };
    let fatal =
        REPLACED.get_or_init(|| FAULTS.into_iter().chain(REQUESTS_TO_END).filter_map(if_fatal).collect());
    provide_signal_stack();
    for &(signal, _) in fatal {
        handle(signal, libc::SA_ONSTACK);
    }
}

pub(super) fn action_for(signal: c_int) -> libc::sigaction {
    // SAFETY: zeroes are a valid `sigaction`, and the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        __sigaction(signal, ptr::null(), &mut action);
        action
    }
}

pub(super) fn own_handler() -> libc::sighandler_t {
    // Once, since a function need not have the same address wherever it is named.
    static HANDLER: extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void) = on_signal;
    HANDLER as libc::sighandler_t
}

/// Large automatic arrays make a full stack a common way for Fortran to crash.
fn provide_signal_stack() {
    // SAFETY: zeroes are a valid `stack_t`, and the new stack is never freed.
    unsafe {
        let mut stack: libc::stack_t = mem::zeroed();
        libc::sigaltstack(ptr::null(), &mut stack);
        if stack.ss_flags == libc::SS_DISABLE {
            let memory = lasting_bytes(SIGNAL_STACK_BYTES);
            stack = libc::stack_t { ss_sp: memory.cast(), ss_flags: 0, ss_size: SIGNAL_STACK_BYTES };
            libc::sigaltstack(&stack, ptr::null_mut());
        }
    }
}

pub fn handle(signal: c_int, flags: c_int) {
    // SAFETY: zeroes are a valid `sigaction`, and the handler is written to run at any point of the program.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = own_handler();
        (action.sa_flags, action.sa_mask) =
            (flags | libc::SA_RESTART | libc::SA_SIGINFO, set_of(&REQUESTS_TO_END));
        __sigaction(signal, &action, ptr::null_mut());
    }
}

/// While the handler runs, none of the program's can.
pub fn handle_halts(handler: extern "C" fn(c_int, &libc::siginfo_t)) {
    let mut action = crate::quarantine::Action::default();
    // A tick must not use the signal stack, even for a moment: an attempt may have left frames there.
    handle(TICK, 0);
    // SAFETY: the action has the kernel's layout. Its way back from a handler is that of the tick.
    unsafe {
        libc::syscall(libc::SYS_rt_sigaction, TICK, 0usize, &raw mut action, size_of::<u64>());
        action.handler = handler as usize;
        action.flags |= libc::SA_ONSTACK as u64;
        action.mask = FAULTS.into_iter().fold(u64::MAX, |mask, fault| mask & !(1 << (fault - 1)));
        libc::syscall(libc::SYS_rt_sigaction, HALT, &raw const action, 0usize, size_of::<u64>());
    }
}

/// A timer of the kernel's. The C library's wrapper may allocate.
pub struct Timer(c_int);

impl Timer {
    /// Signals a thread, or else the process, after `delay` and then in each `period` unless that is zero.
    pub fn start(signal: c_int, delay: Duration, period: Duration, thread: Option<i32>) -> Option<Self> {
        let spec = |time: Duration| libc::timespec {
            tv_sec: time.as_secs() as _,
            tv_nsec: time.subsec_nanos().into(),
        };
        let (mut id, setting) = (-1, libc::itimerspec { it_interval: spec(period), it_value: spec(delay) });
        // SAFETY: zeroes are a valid `sigevent`, and the pointers are to locals.
        unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = if thread.is_some() { libc::SIGEV_THREAD_ID } else { libc::SIGEV_SIGNAL };
            (event.sigev_signo, event.sigev_notify_thread_id) = (signal, thread.unwrap_or(0));
            event.sigev_value.sival_ptr = ptr::without_provenance_mut(TIMER_MARK);
            libc::syscall(libc::SYS_timer_create, libc::CLOCK_MONOTONIC, &raw const event, &raw mut id);
            let is_set = libc::syscall(libc::SYS_timer_settime, id, 0, &raw const setting, 0usize) == 0;
            is_set.then_some(Self(id))
        }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer is this value's own.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.0) };
    }
}

/// Has a request to end come again in a moment, so that the thread can finish its output. False if there is no need, or
/// that has gone on for too long.
fn put_off(signal: c_int, activity: Activity) -> bool {
    static FIRST_REQUEST: Mutex<Option<(Instant, Option<Timer>)>> = Mutex::new(None);
    static TIMEOUT: Patience = Patience::new();
    let mut first = loop {
        // The thread that is ending the process will halt this one at a better moment, and may have halted the lock's holder.
        if ENDING_THREAD.load(SeqCst) != 0 {
            return activity.should_run_on(output::runtimes(), &Patience::new(), Duration::ZERO);
        }
        match FIRST_REQUEST.try_lock() {
            Ok(first) => break first,
            Err(_) => thread::sleep(REST_INTERVAL),
        }
    };
    let (start, timer) = first.get_or_insert_with(|| (Instant::now(), None));
    let is_early = activity.should_run_on(output::runtimes(), &TIMEOUT, start.elapsed());
    *timer = is_early.then(|| Timer::start(signal, REST_INTERVAL, Duration::ZERO, None)).flatten();
    timer.is_some()
}

extern "C" fn on_signal(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    let is_request = REQUESTS_TO_END.contains(&signal);
    // The program has since installed a handler that calls the one before it. It sees a request's only if it has loaded
    // the library late, and most such programs would not have called the default.
    let is_chained = action_for(signal).sa_sigaction != own_handler();
    if is_chained && !FAULTS.contains(&signal) || is_request && super::appeal::lodge(signal) {
        return;
    }
    // SAFETY: the kernel passes it, and a timer's has a value. A handler of the program's may pass anything.
    let (is_tick, has_faulted) = unsafe {
        let info = if is_chained { None } else { info.as_ref() };
        let is_tick = |it: &libc::siginfo_t| {
            it.si_code == libc::SI_TIMER && it.si_value().sival_ptr.addr() == TIMER_MARK
        };
        (signal == TICK && info.is_some_and(is_tick), !is_request && info.is_some_and(|it| it.si_code > 0))
    };
    if is_tick || FAULTS.contains(&signal) {
        // SAFETY: a tick comes straight from the kernel, which passes the context.
        let registers = is_tick.then(|| unsafe { &(*context.cast::<libc::ucontext_t>()).uc_mcontext });
        attempt::interrupt(signal, registers);
    }
    if signal != TICK {
        stack::with_room(&|| save_and_obey(signal, has_faulted));
    }
}

#[inline(never)]
fn save_and_obey(signal: c_int, has_faulted: bool) {
    let is_request = REQUESTS_TO_END.contains(&signal);
    let replaced = REPLACED.get().and_then(|all| all.iter().find(|(caught, _)| *caught == signal));
    if super::own_watch().is_some() {
        if ENDING_THREAD.load(SeqCst) == super::thread_id() {
            if is_request && PASSED_ON.get().is_some() {
                return;
            }
            shoal_os::process::exit_now(STATUS.load(SeqCst));
        }
        // SAFETY: it has no preconditions.
        let errno = unsafe { *libc::__errno_location() };
        block_all_but_faults();
        let activity = output::own_activity(has_faulted);
        if is_request && activity.is_some_and(|it| put_off(signal, it)) {
            // SAFETY: as above.
            return unsafe { *libc::__errno_location() = errno };
        }
        output::abandon(activity, Some(has_faulted));
        super::take_the_lead(128 + signal);
        let start = Instant::now();
        output::save_output();
        if let Some(before_obeying) = super::BEFORE_OBEYING.get() {
            before_obeying(signal, is_request);
        }
        if is_request {
            thread::sleep(REQUEST_GRACE.saturating_sub(start.elapsed()));
        }
        // Linux would drop it for the first process of a container, which would go on with its threads halted.
        if !has_faulted && std::process::id() == 1 {
            shoal_os::process::exit_now(128 + signal);
        }
        // gfortran's backtrace needs the loader's lock, which a halted thread may have. No program can block this timer's signal.
        if replaced.is_some_and(|(_, action)| action.sa_sigaction != libc::SIG_DFL) {
            let delay = BACKTRACE_DEADLINE.saturating_sub(start.elapsed()).max(ATTEMPT_TICK);
            PASSED_ON
                .get_or_init(|| (signal, Timer::start(HALT, delay, ATTEMPT_TICK, Some(super::thread_id()))));
        }
    }
    // It is delivered when this handler returns, so a backtrace or a core shows the place of the fault.
    // SAFETY: the action is the one from before, or zeroes, which are the default.
    unsafe {
        __sigaction(signal, &replaced.map_or(mem::zeroed(), |&(_, action)| action), ptr::null_mut());
        libc::raise(signal);
    }
}

/// For the handler of [`HALT`], which comes to the ending thread only if gfortran's handler has taken too long.
pub fn die_if_overdue() {
    if let Some(&(signal, _)) = PASSED_ON.get().filter(|_| ENDING_THREAD.load(SeqCst) == super::thread_id()) {
        // SAFETY: no code is installed.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
        unblock(&[signal]);
        shoal_os::process::exit_now(128 + signal);
    }
}

/// Keeps requests to end from interrupting this thread, and the program's handlers from writing while it flushes.
pub fn block_all_but_faults() {
    let mut all = set_of(&[]);
    // SAFETY: the set is valid.
    unsafe {
        libc::sigfillset(&mut all);
        for fault in FAULTS {
            libc::sigdelset(&mut all, fault);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, ptr::null_mut());
    }
}

pub fn unblock(signals: &[c_int]) {
    // SAFETY: the set is valid.
    unsafe { libc::pthread_sigmask(libc::SIG_UNBLOCK, &set_of(signals), ptr::null_mut()) };
}

/// glibc's wrapper would unblock the signal that halts.
pub fn set_mask(mask: &libc::sigset_t) {
    // SAFETY: the set starts with the kernel's.
    unsafe {
        libc::syscall(
            libc::SYS_rt_sigprocmask,
            libc::SIG_SETMASK,
            ptr::from_ref(mask),
            0usize,
            size_of::<u64>(),
        )
    };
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
