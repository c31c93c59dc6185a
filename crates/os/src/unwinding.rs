//! A thread that the program unwinds: by `pthread_cancel`, `pthread_exit` or a C++ exception.
//!
//! The library is built without paths for unwinding. Such a thread would keep its locks, and leave its work half done.

use std::cell::Cell;
use std::ffi::c_int;

/// The same numbers in every C library for Linux.
const CANCEL_ENABLE: c_int = 0;
const CANCEL_DISABLE: c_int = 1;
const CANCEL_DEFERRED: c_int = 0;

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, old_state: *mut c_int) -> c_int;
    fn pthread_setcanceltype(kind: c_int, old_kind: *mut c_int) -> c_int;
}

thread_local! {
    /// Whether this thread could be cancelled before its current call.
    static WAS_CANCELLABLE: Cell<bool> = const { Cell::new(false) };
}

/// While it lives, a `pthread_cancel` of this thread stays pending.
pub struct Uncancellable {
    old_state: c_int,
    old_kind: c_int,
}

impl Uncancellable {
    /// The same thread must drop it. Disabling is not enough: if the type is asynchronous, glibc acts on a signal that
    /// was already on its way.
    pub fn begin() -> Self {
        let (mut old_state, mut old_kind) = (0, 0);
        // SAFETY: each writes one integer.
        unsafe {
            pthread_setcanceltype(CANCEL_DEFERRED, &mut old_kind);
            pthread_setcancelstate(CANCEL_DISABLE, &mut old_state);
        }
        WAS_CANCELLABLE.set(old_state == CANCEL_ENABLE);
        Self { old_state, old_kind }
    }
}

impl Drop for Uncancellable {
    fn drop(&mut self) {
        WAS_CANCELLABLE.set(false);
        // SAFETY: as above.
        unsafe { pthread_setcancelstate(self.old_state, &mut 0) };
        if self.old_kind != CANCEL_DEFERRED {
            // SAFETY: as above.
            unsafe { pthread_setcanceltype(self.old_kind, &mut 0) };
        }
    }
}

/// Runs a function of the program's inside a call. An exception out of it drops no [`Uncancellable`], so that is made up for.
pub fn call_back<T>(function: impl FnOnce() -> T) -> T {
    struct Allow;

    impl Escape for Allow {
        fn on_unwinding() {
            // SAFETY: it writes one integer.
            unsafe { pthread_setcancelstate(CANCEL_ENABLE, &mut 0) };
        }
    }

    if !WAS_CANCELLABLE.get() {
        return function();
    }
    let (mut function, mut result) = (Some(function), None);
    contain::<Allow>(&mut || result = function.take().map(|function| function()));
    // The function may have made calls of its own.
    WAS_CANCELLABLE.set(true);
    result.expect("the function has returned")
}

/// What to do about a function that is left by unwinding.
pub trait Escape {
    /// Runs before whatever catches it.
    fn on_unwinding();
}

/// Runs `work`, and calls [`Escape::on_unwinding`] if that is unwound. An exception that nobody would catch takes its usual course.
#[cfg(target_arch = "x86_64")]
pub fn contain<E: Escape>(mut work: &mut dyn FnMut()) {
    /// The unwinder's `_UA_SEARCH_PHASE` and `_URC_CONTINUE_UNWIND`.
    const SEARCHING: c_int = 1;
    const CONTINUE: c_int = 8;

    /// The unwinder calls it for the frame: first as it looks for a handler, and again as it goes there.
    extern "C" fn personality<E: Escape>(_version: c_int, actions: c_int) -> c_int {
        if actions & SEARCHING == 0 {
            E::on_unwinding();
        }
        CONTINUE
    }

    extern "C" fn run(work: &mut &mut dyn FnMut()) {
        work();
    }

    #[unsafe(naked)]
    extern "C" fn frame<E: Escape>(work: &mut &mut dyn FnMut()) {
        std::arch::naked_asm!(
            ".cfi_startproc",
            // Encoded as four bytes, relative to their own address.
            ".cfi_personality 0x1b, {personality}",
            "push rax",
            ".cfi_adjust_cfa_offset 8",
            "call {run}",
            "pop rax",
            ".cfi_adjust_cfa_offset -8",
            "ret",
            ".cfi_endproc",
            personality = sym personality::<E>,
            run = sym run,
        )
    }

    frame::<E>(&mut work);
}

/// On other processors it only runs `work`.
#[cfg(not(target_arch = "x86_64"))]
pub fn contain<E: Escape>(work: &mut dyn FnMut()) {
    work();
}
