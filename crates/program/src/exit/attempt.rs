//! Running a step that may crash or hang, and going on if it does.
//!
//! The step runs on a stack of its own. A fault, or a timer's tick once patience has run out, switches back to the
//! caller's. That needs neither `malloc` nor a new thread, so it works in a signal handler.

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::ptr;
use std::time::Duration;

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use super::signals::{self, FAULTS, TICK, Timer};
use super::stack::{allow_halts, blocked_signals, without_halts};
use super::{activity, halt};
use crate::limits::{ATTEMPT_STACK_BYTES, ATTEMPT_TICK};

const INTERRUPTIONS: [c_int; 6] = [FAULTS[0], FAULTS[1], FAULTS[2], FAULTS[3], FAULTS[4], TICK];

/// Newer C libraries have added fields that the bindings lack, so a context has room for a second.
type Context = MaybeUninit<[libc::ucontext_t; 2]>;

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The step returned.
    Done,
    /// It raised a fault, or called `abort`.
    Crashed,
    /// It took too long.
    Stuck,
    /// It waited for a mutex that a halted thread holds.
    Locked,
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
    static AWAITED: Cell<usize> = const { Cell::new(0) };
}

/// Runs `step`, and gives it up if it crashes or outlasts `patience`. It takes over the handlers of faults for good.
/// The thread cannot be halted meanwhile, since it could not see from there what it is in the middle of.
///
/// # Safety
/// A step that is given up leaves its locks held and its work half done. So the process must be about to end, and
/// anything that the step changes may be used again only inside another attempt.
pub(super) unsafe fn attempt(patience: Duration, step: &dyn Fn()) -> Outcome {
    extern "C" fn run() {
        signals::unblock(&INTERRUPTIONS);
        with_innermost(|attempt| (attempt.step)());
    }
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::STACK);
    let mut context = Context::zeroed();
    let callee = context.as_mut_ptr().cast::<libc::ucontext_t>();
    // SAFETY: the mapping is new, and it and both contexts outlive the switch. `swapcontext` returns exactly once:
    // by the link when the step returns, or else by `give_up`.
    unsafe {
        let Ok(stack) = mmap_anonymous(ptr::null_mut(), ATTEMPT_STACK_BYTES, access, flags) else {
            return attempt_in_place(patience, step);
        };
        let switch = |caller| {
            libc::getcontext(callee);
            (*callee).uc_stack = libc::stack_t { ss_sp: stack, ss_flags: 0, ss_size: ATTEMPT_STACK_BYTES };
            (*callee).uc_link = caller;
            libc::makecontext(callee, run, 0);
            libc::swapcontext(caller, callee);
        };
        let outcome = without_halts(|| watch_over(patience, step, switch));
        let _ = munmap(stack, ATTEMPT_STACK_BYTES);
        outcome
    }
}

/// Runs `step`, and gives it up if it crashes or outlasts `patience`. Another thread that ends the process may halt it,
/// so it may be long, or wait for the end.
///
/// # Safety
/// The thread must have [abandoned its output](super::abandon_own_output), and the process must be about to end.
/// A step that is given up leaves its locks held and its work half done.
pub unsafe fn haltable_attempt(patience: Duration, step: &dyn Fn()) -> Outcome {
    let blocked = blocked_signals();
    // SAFETY: the caller's contract.
    unsafe { attempt(patience, &|| allow_halts(blocked, step)) }
}

/// An [`attempt`] on the caller's own stack, for a step that reads it.
///
/// # Safety
/// As for [`attempt`].
pub(super) unsafe fn attempt_in_place(patience: Duration, step: &dyn Fn()) -> Outcome {
    /// `getcontext` returns a second time if the step is given up. The compiler does not know that, so no value may
    /// live in this frame beyond the call.
    #[inline(never)]
    unsafe fn mark_and_run(caller: *mut libc::ucontext_t) {
        // SAFETY: the context outlives the step.
        unsafe { libc::getcontext(caller) };
        run_unless_given_up();
        // Keeps this frame in place: the call above must not become a jump.
        std::hint::black_box(());
    }
    #[inline(never)]
    fn run_unless_given_up() {
        with_innermost(|attempt| {
            if attempt.outcome.get() == Outcome::Done {
                signals::unblock(&INTERRUPTIONS);
                (attempt.step)();
                signals::block(&[TICK]);
            }
        });
    }
    // SAFETY: the caller's contract.
    unsafe { watch_over(patience, step, |caller| mark_and_run(caller)) }
}

/// Has `run` save the caller's context, and then run the step with its interruptions unblocked.
fn watch_over(patience: Duration, step: &dyn Fn(), run: impl FnOnce(*mut libc::ucontext_t)) -> Outcome {
    shoal_os::elf::report_progress_to(note_progress);
    let mut context = Context::zeroed();
    let caller = context.as_mut_ptr().cast::<libc::ucontext_t>();
    let patience_ticks = patience.as_nanos() / ATTEMPT_TICK.as_nanos();
    let attempt =
        Attempt { step, caller, outcome: Cell::new(Outcome::Done), patience_ticks, ticks: Cell::new(0) };
    // The handler may switch to `caller` only while the step runs.
    let mask = signals::block(&[TICK]);
    for signal in INTERRUPTIONS {
        signals::handle(signal, 0);
    }
    let outer = INNERMOST.replace((&raw const attempt).cast());
    // An attempt inside another counts that one's ticks. A second timer would halve its patience.
    let timer =
        outer.is_null().then(|| Timer::start(TICK, ATTEMPT_TICK, ATTEMPT_TICK, Some(super::thread_id())));
    run(caller);
    drop(timer);
    INNERMOST.set(outer);
    signals::set_mask(&mask);
    attempt.outcome.get()
}

/// Whether this thread is running a step that will be given up if it hangs.
pub fn is_in_attempt() -> bool {
    !INNERMOST.get().is_null()
}

/// Ends this thread's attempt, if it is in one.
pub(super) fn end(outcome: Outcome) {
    with_innermost(|attempt| give_up(attempt, outcome));
}

/// Where the frames start that this thread has left for its attempt's stack.
#[cfg(target_arch = "x86_64")]
pub(super) fn callers_stack_pointer() -> usize {
    let mut pointer = 0;
    with_innermost(|attempt| {
        // SAFETY: the caller has saved its context.
        pointer = unsafe { (*attempt.caller).uc_mcontext.gregs[libc::REG_RSP as usize] }
    });
    pointer as usize
}

/// Starts the patience of this thread's attempt anew.
pub(super) fn note_progress() {
    with_innermost(|attempt| attempt.ticks.set(0));
}

/// After [`Outcome::Locked`], the first argument of the wait that was given up. That should be the mutex's address.
pub(super) fn awaited_address() -> usize {
    AWAITED.get()
}

fn first_argument(context: &libc::mcontext_t) -> usize {
    #[cfg(target_arch = "x86_64")]
    let register = context.gregs[libc::REG_RDI as usize];
    #[cfg(not(target_arch = "x86_64"))]
    let register = context.regs[0];
    register as usize
}

/// For the signal handler, after a fault or a tick, of which it has the registers. It does not return if that ends this thread's attempt.
pub(super) fn interrupt(signal: c_int, registers: Option<&libc::mcontext_t>) {
    with_innermost(|attempt| {
        if FAULTS.contains(&signal) {
            give_up(attempt, Outcome::Crashed);
        } else if halt::has_halted_all() && activity::is_taking_a_lock() {
            AWAITED.set(registers.map_or(0, first_argument));
            give_up(attempt, Outcome::Locked);
        } else if attempt.ticks.replace(attempt.ticks.get() + 1) >= attempt.patience_ticks {
            give_up(attempt, Outcome::Stuck);
        }
    });
}

fn give_up(attempt: &Attempt, outcome: Outcome) {
    attempt.outcome.set(outcome);
    // SAFETY: the caller has saved its context, and has agreed to lose the step's frames.
    unsafe { libc::setcontext(attempt.caller) };
}

fn with_innermost(act: impl FnOnce(&Attempt)) {
    // SAFETY: it is set only while the attempt is on this thread's stack.
    if let Some(attempt) = unsafe { INNERMOST.get().as_ref() } {
        act(attempt);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attempt_inside_another_lets_no_halt_in_as_it_ends() {
        let (patience, blocked) = (Duration::from_secs(3600), Cell::new(0));
        // SAFETY: neither step is given up.
        unsafe {
            attempt(patience, &|| {
                attempt_in_place(patience, &|| ());
                blocked.set(blocked_signals());
            })
        };
        assert_eq!(blocked.get() >> (signals::HALT - 1) & 1, 1);
    }
}
