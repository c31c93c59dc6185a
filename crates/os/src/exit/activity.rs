//! Whether a thread is in the middle of output, judged by the functions on its stack.
//!
//! A runtime writes a buffer first and marks it as written afterwards, and a signal mostly comes in between. Flushing
//! that buffer would write it again, over whatever follows it in the file. Locks do not tell: C's are recursive, its
//! `_unlocked` functions take none, and C++ has none.

use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use super::output::Runtimes;
use super::stdio;
use crate::limits::INSPECTED_FRAMES;

/// glibc's functions that write a stream's buffer or move its pointers.
const STDIO_FUNCTIONS: [&CStr; 13] = [
    c"_IO_do_write",
    c"_IO_file_xsputn",
    c"_IO_file_overflow",
    c"_IO_file_sync",
    c"_IO_file_seekoff",
    c"_IO_file_setbuf",
    c"_IO_file_close_it",
    c"_IO_switch_to_get_mode",
    c"_IO_wdo_write",
    c"_IO_wfile_xsputn",
    c"_IO_wfile_overflow",
    c"_IO_wfile_sync",
    c"_IO_wfile_seekoff",
];

/// Where functions of the C library start.
struct Landmarks {
    stdio: [usize; STDIO_FUNCTIONS.len()],
    lock: usize,
    wait: usize,
}

static LANDMARKS: OnceLock<Landmarks> = OnceLock::new();
/// What the threads that will not run again were in the middle of.
static INTERRUPTED: AtomicU8 = AtomicU8::new(0);

/// A set of kinds of output that are under way.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Activity(u8);

impl Activity {
    pub const NONE: Self = Self(0);
    /// On a C stream.
    pub const STDIO: Self = Self(1);
    /// The same without its lock, so it could be any stream.
    pub const UNLOCKED_STDIO: Self = Self(2);
    /// On a Fortran unit.
    pub const FORTRAN: Self = Self(4);
    /// The same by gfortran's thread for asynchronous I/O, which does not lock the unit.
    pub const UNLOCKED_FORTRAN: Self = Self(8);
    /// On a C++ stream.
    pub const CPP: Self = Self(16);
    /// For a thread whose stack cannot be read.
    pub const UNKNOWN: Self = Self(Self::STDIO.0 | Self::FORTRAN.0 | Self::CPP.0);

    /// All that has been [left unfinished](Self::leave_unfinished).
    pub fn unfinished() -> Self {
        Self(INTERRUPTED.load(SeqCst))
    }

    /// The calling thread's. With `has_faulted` it is in the handler of a fault, which never falls between a Fortran
    /// write and its marking. It may crash on a damaged stack.
    pub fn of_this_thread(runtimes: &Runtimes, has_faulted: bool) -> Self {
        let landmarks = LANDMARKS.get();
        let (mut activity, mut signals, mut is_waiting) = (Self::NONE, 0, false);
        let mut frames_since_fortran = None;
        walk(&mut |frame| {
            signals += usize::from(frame.is_interrupted);
            is_waiting |= landmarks.is_some_and(|it| it.wait == frame.function);
            if landmarks.is_some_and(|it| it.stdio.contains(&frame.function)) {
                activity.add(Self::STDIO);
            }
            if runtimes.cpp().any(|cpp| cpp.writes_in(frame.function)) {
                activity.add(Self::CPP);
            }
            frames_since_fortran = frames_since_fortran.map(|frames| frames + 1);
            // Where gfortran's runtime itself calls out, as to `exit` or to wait for work, its buffers are in order.
            let is_cut_short = signals > usize::from(has_faulted) && !is_waiting;
            if is_cut_short && runtimes.fortran().any(|fortran| fortran.contains(frame.function)) {
                activity.add(Self::FORTRAN);
                frames_since_fortran = Some(0);
            }
        });
        // Only the two frames that start a thread are below the runtime's.
        if frames_since_fortran.is_some_and(|frames: usize| frames <= 2) {
            activity.add(Self::UNLOCKED_FORTRAN);
        }
        activity
    }

    /// Says that the calling thread will never finish this.
    pub fn leave_unfinished(mut self) {
        if self.has(Self::STDIO) && !stdio::is_any_locked_by_this_thread() {
            self.add(Self::UNLOCKED_STDIO);
        }
        INTERRUPTED.fetch_or(self.0, SeqCst);
    }

    /// Says that some thread may be in the middle of anything.
    pub fn note_unknown() {
        INTERRUPTED.fetch_or(Self::UNKNOWN.0, SeqCst);
    }

    pub fn has(self, kind: Self) -> bool {
        self.0 & kind.0 != 0
    }

    fn add(&mut self, kind: Self) {
        self.0 |= kind.0;
    }
}

/// Must come first, and not in a signal handler.
pub fn prepare() {
    // SAFETY: the names end in a zero.
    let find = |name: &CStr| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr();
    LANDMARKS.get_or_init(|| Landmarks {
        stdio: STDIO_FUNCTIONS.map(find),
        lock: find(c"pthread_mutex_lock"),
        wait: find(c"pthread_cond_wait"),
    });
}

/// Whether the calling signal handler has interrupted a wait for a mutex.
pub fn is_taking_a_lock() -> bool {
    let mut is_found = false;
    walk(&mut |frame| is_found |= LANDMARKS.get().is_some_and(|it| it.lock == frame.function));
    is_found
}

struct Frame {
    /// Where its function starts.
    function: usize,
    /// By a signal.
    is_interrupted: bool,
}

/// Visits the calling thread's frames, the innermost first.
fn walk(visit: &mut dyn FnMut(Frame)) {
    type Step = unsafe extern "C" fn(context: *mut c_void, walker: *mut c_void) -> c_int;
    type Walker<'a> = (&'a mut dyn FnMut(Frame), usize);
    unsafe extern "C" {
        fn _Unwind_Backtrace(step: Step, walker: *mut c_void) -> c_int;
        fn _Unwind_GetIPInfo(context: *mut c_void, is_interrupted: *mut c_int) -> usize;
        fn _Unwind_GetRegionStart(context: *mut c_void) -> usize;
    }
    unsafe extern "C" fn step(context: *mut c_void, walker: *mut c_void) -> c_int {
        let mut is_interrupted = 0;
        // SAFETY: the unwinder passes its context, and the pointer that it was given below.
        unsafe {
            let (visit, frames) = &mut *walker.cast::<Walker>();
            if _Unwind_GetIPInfo(context, &mut is_interrupted) != 0 {
                visit(Frame {
                    function: _Unwind_GetRegionStart(context),
                    is_interrupted: is_interrupted != 0,
                });
            }
            *frames += 1;
            c_int::from(*frames >= INSPECTED_FRAMES)
        }
    }
    let mut walker: Walker = (visit, 0);
    // SAFETY: the walker outlives the call, which only reads the stack.
    unsafe { _Unwind_Backtrace(step, (&raw mut walker).cast()) };
}
