//! The leash: a thread without a lease may compute on, and so reach its next call and its error, for as long as it changes nothing.
//!
//! The kernel turns each of its system calls into SIGSYS, whose handler holds it. Meanwhile the program's signals wait, since their
//! handlers could write. That takes Linux 5.11 on x86-64, and elsewhere the thread is held at once.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rustix::fs::{Mode, OFlags};

use super::{Action, SIGNALS, action_of, mask_of, set_action};

const PR_SET_SYSCALL_USER_DISPATCH: c_int = 59;
const SYS_USER_DISPATCH: c_int = 2;
/// The length of the C library's way back from a handler, whose system call must go through.
const RESTORER_BYTES: usize = 16;

thread_local! {
    /// The kernel reads it at each system call, and traps that unless it is 0.
    static IS_TAUT: Cell<u8> = const { Cell::new(0) };
    static IS_ON: Cell<bool> = const { Cell::new(false) };
    /// Whether the program had blocked SIGSYS.
    static BLOCKS_TRAPS: Cell<bool> = const { Cell::new(false) };
    /// The signals that have been blocked here.
    static MUTED: Cell<u64> = const { Cell::new(0) };
}

/// Whether some thread needs a signal once the lease is back, to get its own signals again.
pub(super) static IS_ANY_MUTED: AtomicBool = AtomicBool::new(false);

/// How many have the leash on.
pub(super) static THREADS: AtomicUsize = AtomicUsize::new(0);

/// What the program had for SIGSYS, which gfortran handles.
static PROGRAMS_ACTION: OnceLock<Action> = OnceLock::new();

const fn bit(signal: c_int) -> u64 {
    1 << (signal - 1)
}

/// Lets this thread's system calls through. Its first use may allocate, so a thread makes that outside a handler.
#[inline]
pub(super) fn slacken() {
    IS_TAUT.set(0);
}

/// No system call may follow in the handler.
pub(super) fn tighten() {
    IS_TAUT.set(1);
}

pub(super) fn is_muted() -> bool {
    MUTED.get() != 0 || IS_ON.get()
}

/// Keeps the program's signals from the thread, but for those of a crash.
pub(super) fn mute(context: &mut libc::ucontext_t) {
    let crashes =
        [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGABRT, libc::SIGSYS];
    let kept: u64 = crashes.into_iter().chain(SIGNALS).chain([libc::SIGKILL, libc::SIGSTOP]).map(bit).sum();
    MUTED.set(MUTED.get() | !kept & !*mask_of(context));
    *mask_of(context) |= !kept;
    IS_ANY_MUTED.store(true, SeqCst);
}

/// For a thread whose leash is about to be tightened. It may be waiting to hear that it was continued, and that handler is on the leash
/// too, unless it blocks SIGSYS.
pub(super) fn let_hear_of_waking(context: &mut libc::ucontext_t) {
    if action_of(libc::SIGCONT).mask & bit(libc::SIGSYS) == 0 {
        *mask_of(context) &= !(MUTED.get() & bit(libc::SIGCONT));
    }
}

/// Undoes [`mute`], and takes the leash off.
pub(super) fn release(context: &mut libc::ucontext_t) {
    // Otherwise it has blocked all signals for a moment, and will put the muted mask back.
    if *mask_of(context) & bit(libc::SIGSYS) == 0 {
        *mask_of(context) &= !MUTED.take();
    }
    if BLOCKS_TRAPS.take() {
        *mask_of(context) |= bit(libc::SIGSYS);
    }
    THREADS.fetch_sub(IS_ON.take().into(), SeqCst);
    // SAFETY: turning it off takes no pointer.
    unsafe { libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, 0usize, 0usize, 0usize, 0usize) };
}

/// Puts the thread on a slack leash, if that would keep it from all files.
pub(super) fn put_on(context: &mut libc::ucontext_t) -> bool {
    if !cfg!(target_arch = "x86_64") {
        return false;
    }
    if !IS_ON.get() && !may_have_mapped_output() {
        let own = Action { handler: Some(on_trap), ..action_of(SIGNALS[0]) };
        PROGRAMS_ACTION.get_or_init(|| action_of(libc::SIGSYS));
        set_action(libc::SIGSYS, &own);
        let switch = IS_TAUT.with(Cell::as_ptr);
        // SAFETY: the byte lasts for as long as the thread.
        IS_ON.set(
            unsafe {
                libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, 1usize, own.restorer, RESTORER_BYTES, switch)
            } == 0,
        );
        THREADS.fetch_add(IS_ON.get().into(), SeqCst);
    }
    if IS_ON.get() && *mask_of(context) & bit(libc::SIGSYS) != 0 {
        // A trap would kill a thread that blocks it.
        *mask_of(context) &= !bit(libc::SIGSYS);
        BLOCKS_TRAPS.set(true);
    }
    IS_ON.get()
}

/// A store into a shared mapping of a file takes no system call. It allocates nothing.
fn may_have_mapped_output() -> bool {
    let is_output = |line: &[u8]| {
        let has = |text: &[u8]| line.windows(text.len()).any(|it| it == text);
        (has(b" rw-s ") || has(b" rwxs ")) && has(b" /") && !has(b" /dev/") && !line.ends_with(b"(deleted)")
    };
    let Ok(maps) = rustix::fs::open(c"/proc/self/maps", OFlags::CLOEXEC, Mode::empty()) else { return true };
    let (mut buffer, mut kept) = ([0; 1024], 0);
    loop {
        let Ok(read) = rustix::io::read(&maps, &mut buffer[kept..]) else { return true };
        let whole = buffer[..kept + read].iter().rposition(|&it| it == b'\n').map_or(0, |it| it + 1);
        if read == 0 || buffer[..whole].split(|&it| it == b'\n').any(is_output) {
            return read + kept > 0;
        }
        buffer.copy_within(whole..kept + read, 0);
        kept = kept + read - whole;
    }
}

unsafe extern "C" fn on_trap(signal: c_int, about: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the arguments are the kernel's.
    unsafe {
        if (*about).si_code != SYS_USER_DISPATCH {
            set_action(signal, &PROGRAMS_ACTION.get().copied().unwrap_or_default());
            libc::raise(signal);
            return;
        }
        slacken();
        let context = &mut *context.cast();
        let is_done = make_if_harmless(context);
        if is_done && super::is_closed() {
            tighten();
        } else {
            super::hold();
            release(context);
        }
    }
}

/// Makes the trapped call if it only reads a clock or a number, or manages memory. Otherwise the thread will make it as it goes on.
#[cfg(target_arch = "x86_64")]
fn make_if_harmless(context: &mut libc::ucontext_t) -> bool {
    use libc::*;
    const SYSCALL_BYTES: i64 = 2;
    let registers = &mut context.uc_mcontext.gregs;
    let [number, a, b, c, d, e, f] =
        [REG_RAX, REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|it| registers[it as usize]);
    let harmless =
        [SYS_getpid, SYS_gettid, SYS_clock_gettime, SYS_sched_yield, SYS_brk, SYS_munmap, SYS_mremap];
    if !harmless.contains(&number) && (number != SYS_mmap || d & i64::from(MAP_ANONYMOUS) == 0) {
        registers[REG_RIP as usize] -= SYSCALL_BYTES;
        return false;
    }
    // SAFETY: it is the program's own call. The interrupted code gets its `errno` back.
    unsafe {
        let before = *__errno_location();
        let result = syscall(number, a, b, c, d, e, f);
        let error = std::mem::replace(&mut *__errno_location(), before);
        registers[REG_RAX as usize] = if result == -1 { -i64::from(error) } else { result };
    }
    true
}

#[cfg(not(target_arch = "x86_64"))]
fn make_if_harmless(_: &mut libc::ucontext_t) -> bool {
    unreachable!("no thread is on a leash")
}
