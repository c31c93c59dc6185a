//! Room for a signal handler. The stack that it is called on may be a few kilobytes, such as Rust's runtime gives each thread.

use std::arch::naked_asm;
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::{mem, ptr};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use super::signals::{HALT, REQUESTS_TO_END};
use crate::limits::{SIGNAL_STACK_BYTES, START_UP_STACK_BYTES};

struct Visit<'a> {
    work: &'a dyn Fn(),
    stack: libc::stack_t,
    /// The signals that the handler was called with blocked.
    mask: u64,
}

/// Runs a handler's `work` on a stack that is large enough. An unwinder still finds the interrupted frames from there.
pub fn with_room(work: &dyn Fn()) {
    /// Once this thread has left its signal stack, the kernel would put the next handler's frames over the ones there.
    /// So no signal may come until the new stack has taken its place.
    extern "C" fn arrive(visit: &Visit) {
        // SAFETY: the stack stays mapped until the old one is back in its place.
        unsafe { libc::sigaltstack(&visit.stack, ptr::null_mut()) };
        set_mask(visit.mask);
        (visit.work)();
        set_mask(u64::MAX);
    }
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::STACK);
    // SAFETY: zeroes are a valid `stack_t`, and the mapping is new.
    unsafe {
        let mut old: libc::stack_t = mem::zeroed();
        libc::sigaltstack(ptr::null(), &mut old);
        if old.ss_flags & libc::SS_ONSTACK != 0 && old.ss_size >= SIGNAL_STACK_BYTES {
            return work();
        }
        let Ok(start) = mmap_anonymous(ptr::null_mut(), SIGNAL_STACK_BYTES, access, flags) else {
            return work();
        };
        let stack = libc::stack_t { ss_sp: start, ss_flags: 0, ss_size: SIGNAL_STACK_BYTES };
        let visit = Visit { work, stack, mask: set_mask(u64::MAX) };
        call_on(&visit, arrive, start.byte_add(SIGNAL_STACK_BYTES));
        old.ss_flags &= !libc::SS_ONSTACK;
        libc::sigaltstack(&old, ptr::null_mut());
        let _ = munmap(start, SIGNAL_STACK_BYTES);
        set_mask(visit.mask);
    }
}

/// Runs start-up on a stack of its own, if the thread's is too small.
pub fn with_room_to_start<T>(work: impl Fn() -> T) -> T {
    extern "C" fn arrive(visit: &Visit) {
        (visit.work)();
    }
    let outcome = Cell::new(None);
    // The indirect call keeps the large frames of `work` out of this one.
    let work: &dyn Fn() = &|| outcome.set(Some(Box::new(work())));
    if bytes_left().is_some_and(|bytes| bytes < START_UP_STACK_BYTES) {
        let mut room = Vec::<u128>::with_capacity(START_UP_STACK_BYTES / size_of::<u128>());
        let top = room.spare_capacity_mut().as_mut_ptr_range().end;
        // SAFETY: zeroes are a valid `stack_t`. The room is aligned, and outlasts the call.
        unsafe { call_on(&Visit { work, stack: mem::zeroed(), mask: 0 }, arrive, top.cast()) };
    } else {
        std::hint::black_box(work)();
    }
    *outcome.take().expect("the work has returned")
}

/// None for the main thread, whose stack grows, and on a coroutine's stack.
fn bytes_left() -> Option<usize> {
    if rustix::thread::gettid() == rustix::process::getpid() {
        return None;
    }
    let (mut attributes, mut start, mut bytes) = (mem::MaybeUninit::uninit(), ptr::null_mut(), 0);
    // SAFETY: the attributes are used only once they have been filled in.
    unsafe {
        (libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) == 0).then_some(())?;
        libc::pthread_attr_getstack(attributes.as_ptr(), &raw mut start, &raw mut bytes);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
    }
    attributes.as_ptr().addr().checked_sub(start.addr()).filter(|&left| left <= bytes)
}

/// Runs `work`, which leaves for another stack. The frames of a halt's handler would then go over those on the signal stack.
/// Requests to end wait too, since their handler may never return, and the thread could then not be halted at all.
pub fn without_halts<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: zeroes are a valid `stack_t`, and the call only fills it in.
    let mut stack: libc::stack_t = unsafe { mem::zeroed() };
    // SAFETY: as above.
    unsafe { libc::sigaltstack(ptr::null(), &mut stack) };
    stack.ss_flags &= !libc::SS_ONSTACK;
    let mask = set_mask(u64::MAX);
    set_mask(mask | deferred_signals());
    let result = work();
    // SAFETY: it is the thread's own, which `allow_halts` may have taken away.
    unsafe { libc::sigaltstack(&stack, ptr::null_mut()) };
    set_mask(mask);
    result
}

/// For work that [`without_halts`] runs, once it is on that other stack. Handlers then use that one too.
/// The signals that were `blocked` before stay so.
pub fn allow_halts(blocked: u64, work: &dyn Fn()) {
    let none = libc::stack_t { ss_sp: ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };
    // SAFETY: the call changes nothing if the signal stack is in use.
    unsafe { libc::sigaltstack(&none, ptr::null_mut()) };
    set_mask(set_mask(u64::MAX) & !(deferred_signals() & !blocked | bit_of(HALT)));
    work();
}

pub fn blocked_signals() -> u64 {
    let mask = set_mask(u64::MAX);
    set_mask(mask);
    mask
}

fn deferred_signals() -> u64 {
    REQUESTS_TO_END.into_iter().fold(bit_of(HALT), |all, request| all | bit_of(request))
}

fn bit_of(signal: c_int) -> u64 {
    1 << (signal - 1)
}

/// Returns the mask as it was. glibc's wrapper would leave out the signal that halts.
fn set_mask(mask: u64) -> u64 {
    let mut before = 0u64;
    // SAFETY: both are sets in the kernel's layout.
    unsafe {
        libc::syscall(
            libc::SYS_rt_sigprocmask,
            libc::SIG_SETMASK,
            &raw const mask,
            &raw mut before,
            size_of::<u64>(),
        )
    };
    before
}

/// Whether this function's caller is on another stack than what it has called.
pub fn is_switch(function: usize) -> bool {
    function == call_on as *const () as usize
}

/// Calls `function(visit)` on the stack that ends at `top`. The frame pointer leads back to the caller's.
#[unsafe(naked)]
unsafe extern "C" fn call_on(visit: &Visit, function: extern "C" fn(&Visit), top: *mut c_void) {
    #[cfg(target_arch = "x86_64")]
    naked_asm!(
        ".cfi_startproc",
        "push rbp; mov rbp, rsp",
        ".cfi_def_cfa rbp, 16; .cfi_offset rbp, -16",
        "mov rsp, rdx; call rsi",
        "leave; ret",
        ".cfi_endproc",
    );
    #[cfg(not(target_arch = "x86_64"))]
    naked_asm!(
        ".cfi_startproc",
        "stp x29, x30, [sp, #-16]!; mov x29, sp",
        ".cfi_def_cfa x29, 16; .cfi_offset x29, -16; .cfi_offset x30, -8",
        "mov sp, x2; blr x1",
        "mov sp, x29; ldp x29, x30, [sp], #16; ret",
        ".cfi_endproc",
    );
}
