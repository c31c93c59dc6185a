//! What the gate knows of each thread: whether it is in a call of the library's, and whether one has given it an error.
//!
//! A rank that recovers by hand is owed its errors, also while it is cut off. So its gate *lets calls pass*: a thread is held only outside
//! them, and even there gets a [leash] if it can. One that a call has *warned* by an error runs free until the lease is back.

use std::ptr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use super::{LEASE, OPEN_UNTIL_NS, leash, mask_of, now};
use crate::limits::FAILING_LEASE;

pub(super) static LETS_CALLS_PASS: AtomicBool = AtomicBool::new(false);

/// The C library's key for each thread's word. A signal handler cannot use thread-local data, whose first use may allocate.
pub(super) static KEY: AtomicU32 = AtomicU32::new(u32::MAX);

/// Since when a thread that has been warned is outside its calls. 0 once any thread is in one again.
static FREE_SINCE_NS: AtomicU64 = AtomicU64::new(0);

// The word has these flags, and above them the time of the last warning.
const IS_IN_CALL: usize = 1;
const IS_WAITING: usize = 2;
/// Since that wait began, the gate's signal has ended a system call, or has come with a signal of the program's.
const WAS_CUT_SHORT: usize = 4;
const HAD_OWN_SIGNAL: usize = 8;
/// It has made a call, and so may be on its way to the next.
const HAS_CALLED: usize = 16;
const FLAGS: usize = 31;

fn word() -> usize {
    // SAFETY: a key that has not been made gives null.
    unsafe { libc::pthread_getspecific(KEY.load(Relaxed)) }.addr()
}

fn change(cleared: usize, set: usize) {
    // SAFETY: the value is only a number, and a key that has not been made is refused.
    unsafe { libc::pthread_setspecific(KEY.load(Relaxed), ptr::without_provenance(word() & !cleared | set)) };
}

fn is_warned() -> bool {
    let warned_ns = (word() & !FLAGS) as u64;
    warned_ns != 0 && warned_ns >= OPEN_UNTIL_NS.load(SeqCst)
}

/// For the start of any handler of the gate's signals. One that lets the program go on must then call the gate's.
pub fn allow_system_calls() {
    if word() & HAS_CALLED != 0 {
        leash::slacken();
    }
}

/// For their end. It returns once the thread may go on from `context`, and no system call may follow.
pub(super) fn admit(context: &mut libc::ucontext_t) {
    let (state, is_free) = (word(), !super::is_closed() || is_warned());
    if !is_free && state & IS_IN_CALL != 0 {
        if state & HAS_CALLED != 0 {
            leash::mute(context);
        }
    } else if !is_free && state & HAS_CALLED != 0 && leash::put_on(context) {
        leash::mute(context);
        note_interruption(context);
        if state & IS_WAITING == 0 {
            leash::let_hear_of_waking(context);
            leash::tighten();
        }
    } else {
        if !is_free {
            super::hold();
        }
        if state & HAS_CALLED != 0 {
            leash::release(context);
        }
        note_interruption(context);
    }
}

/// For a thread that comes back to the program's own code, and may have passed the gate on the way.
fn come_back() {
    if super::has_closed() && !is_warned() || word() & HAS_CALLED != 0 && leash::is_muted() {
        super::poke(rustix::thread::gettid().as_raw_pid());
    }
}

/// For the start of each call.
#[inline(always)]
pub fn enter_call() {
    if LETS_CALLS_PASS.load(Relaxed) {
        enter();
    }
}

#[inline(never)]
fn enter() {
    // Once it is in the call no handler tightens the leash. But one looks at that only for a thread that has touched it.
    change(0, IS_IN_CALL);
    leash::slacken();
    if FREE_SINCE_NS.load(Relaxed) != 0 {
        FREE_SINCE_NS.store(0, Relaxed);
    }
    if word() & HAS_CALLED == 0 {
        change(0, HAS_CALLED);
    }
}

/// For the end of each call. It `warns` if it gives the program the error of a fault.
#[inline(always)]
pub fn leave_call(warns: bool) {
    if LETS_CALLS_PASS.load(Relaxed) {
        leave(warns);
    }
}

#[inline(never)]
fn leave(warns: bool) {
    if warns {
        change(!FLAGS, now().as_nanos() as usize & !FLAGS);
    }
    change(IS_IN_CALL, 0);
    if is_warned() {
        FREE_SINCE_NS.store(now().as_nanos() as u64, Relaxed);
    }
    come_back();
}

/// Whether the program has had its error and does not call again, as when it gives up. It may then be waiting for its children.
pub(crate) fn has_stopped_calling() -> bool {
    let since_ns = FREE_SINCE_NS.load(Relaxed);
    since_ns != 0
        && since_ns >= OPEN_UNTIL_NS.load(SeqCst)
        && now() > Duration::from_nanos(since_ns) + super::PERIOD
}

/// Whether the calling thread would soon be held if it left its call. One that polls should then stay until it has an answer.
#[inline(always)]
pub fn is_about_to_close() -> bool {
    let is_failing = || {
        let end = Duration::from_nanos(LEASE.get().map_or(super::ENDLESS, |it| it.load(SeqCst)));
        end < now() + FAILING_LEASE && word() & IS_IN_CALL != 0 && !is_warned() && !super::is_removed()
    };
    LETS_CALLS_PASS.load(Relaxed) && is_failing()
}

/// Runs `wait`, and says whether the gate's signal has cut a system call of it short, which no signal of the program's would have.
#[inline(always)]
pub fn cuts_short<T>(wait: impl FnOnce() -> T) -> (T, bool) {
    change(WAS_CUT_SHORT | HAD_OWN_SIGNAL, IS_WAITING);
    allow_system_calls();
    let result = wait();
    let is_cut_short = word() & (WAS_CUT_SHORT | HAD_OWN_SIGNAL) == WAS_CUT_SHORT;
    change(IS_WAITING | WAS_CUT_SHORT, 0);
    if word() & (HAS_CALLED | IS_IN_CALL) == HAS_CALLED {
        come_back();
    }
    (result, is_cut_short)
}

/// Whether the calling thread is in such a wait.
pub fn is_waiting() -> bool {
    word() & IS_WAITING != 0
}

fn note_interruption(context: &mut libc::ucontext_t) {
    #[cfg(target_arch = "x86_64")]
    let result = context.uc_mcontext.gregs[libc::REG_RAX as usize];
    #[cfg(not(target_arch = "x86_64"))]
    let result = context.uc_mcontext.regs[0] as i64;
    if word() & IS_WAITING != 0 {
        // A handler of the program's has either been entered already, or will be next.
        let is_alone = result == -i64::from(libc::EINTR) && !is_handler_due(context);
        change(0, if is_alone { WAS_CUT_SHORT } else { HAD_OWN_SIGNAL });
    }
}

fn is_handler_due(context: &mut libc::ucontext_t) -> bool {
    let mut pending = 0u64;
    // SAFETY: the kernel's set of signals is one word.
    unsafe { libc::syscall(libc::SYS_rt_sigpending, &mut pending, size_of::<u64>()) };
    pending &= !*mask_of(context);
    let is_handled = |signal| super::action_of(signal).handler.is_some_and(|it| it as usize != libc::SIG_IGN);
    (1..=64).any(|it| pending >> (it - 1) & 1 == 1 && !super::SIGNALS.contains(&it) && is_handled(it))
}
