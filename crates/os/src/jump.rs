//! Leaving a program's functions from deep inside, as `longjmp` does. C and Fortran have no other way.

use std::cell::Cell;
use std::mem::MaybeUninit;

/// The place to which [`jump`](Self::jump) returns.
#[derive(Clone, Copy)]
pub struct Landing(*mut libc::ucontext_t);

/// Runs `work`, and returns when that does or when it jumps to the landing.
pub fn with_landing(work: &mut dyn FnMut(Landing)) {
    // Newer C libraries have added fields that the bindings lack, so there is room for two.
    let mut context = MaybeUninit::<[libc::ucontext_t; 2]>::zeroed();
    let landing = Landing(context.as_mut_ptr().cast());
    let mut start: &mut dyn FnMut() = &mut || work(landing);
    UNSTARTED.set((&raw mut start).cast());
    mark_and_run(landing);
}

thread_local! {
    /// The work of [`with_landing`], until it has begun.
    static UNSTARTED: Cell<*mut ()> = const { Cell::new(std::ptr::null_mut()) };
}

/// `getcontext` returns a second time after a jump. The compiler does not know that, so no value may live across it.
#[inline(never)]
fn mark_and_run(landing: Landing) {
    #[inline(never)]
    fn run_once() {
        // SAFETY: it is null, or else `with_landing` has just pointed it at a closure of its own.
        if let Some(start) = unsafe { UNSTARTED.take().cast::<&mut dyn FnMut()>().as_mut() } {
            start();
        }
    }
    // SAFETY: the context is the caller's.
    unsafe { libc::getcontext(landing.0) };
    run_once();
    // A tail call would give up the frame to which the jump returns.
    std::hint::black_box(());
}

impl Landing {
    /// Abandons the work. What its frames own is never dropped.
    ///
    /// # Safety
    /// This thread must be inside the work that was given this landing, and no frame in between may rely on being dropped.
    pub unsafe fn jump(self) -> ! {
        // AddressSanitizer must forget the frames that are left, as it does for `longjmp`.
        // SAFETY: the symbol is its function of this type, or else null.
        unsafe {
            let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"__asan_handle_no_return".as_ptr());
            if let Some(forget) = std::mem::transmute::<*mut libc::c_void, Option<extern "C" fn()>>(symbol) {
                forget();
            }
        }
        // SAFETY: the caller's promise.
        unsafe { libc::setcontext(self.0) };
        unreachable!("the context is valid")
    }
}
