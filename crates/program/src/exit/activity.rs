//! Whether a thread is in the middle of output, judged by the functions on its stack.
//!
//! A runtime writes a buffer first and marks it as written afterwards, and a signal mostly comes in between. Flushing
//! that buffer would write it again, over whatever follows it in the file. Locks do not tell: C's are recursive, its
//! `_unlocked` functions take none, and C++ has none. But a function that is yet to mark a buffer still has the
//! stream's address, in a register or on the stack.

use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicUsize};
use std::time::Duration;

use super::output::Runtimes;
use super::patience::Patience;
use super::{finish, stdio};
use crate::limits::{FRAME_BYTES, INSPECTED_FRAMES, LONGEST_RUN_ON, THREAD_SPANS, UNFINISHED_SPANS};

/// glibc's functions that write a stream's buffer or move its pointers. The first is the [copier](is_copier).
const STDIO_FUNCTIONS: [&CStr; 13] = [
    c"_IO_file_xsputn",
    c"_IO_do_write",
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

/// How far into a signal's frame the general registers reach, and how much a function may use below its own.
pub const SIGNAL_FRAME_BYTES: usize = if cfg!(target_arch = "x86_64") { 176 } else { 592 };
pub const RED_ZONE_BYTES: usize = 128;

/// Where functions of the C library start.
struct Landmarks {
    stdio: [usize; STDIO_FUNCTIONS.len()],
    lock: usize,
    wait: usize,
    exit: usize,
    unload: usize,
    abort: usize,
    list_objects: usize,
    /// `memcpy` and `mempcpy` jump into it.
    memmove: usize,
    /// A tracer or the program may have replaced it.
    write: usize,
}

static LANDMARKS: OnceLock<Landmarks> = OnceLock::new();
/// What the threads that will not run again were in the middle of.
static INTERRUPTED: AtomicU8 = AtomicU8::new(0);

/// The parts of their stacks that name the streams which they were using without a lock.
static SPANS: [OnceLock<Span>; UNFINISHED_SPANS] = [const { OnceLock::new() }; UNFINISHED_SPANS];
static SPAN_COUNT: AtomicUsize = AtomicUsize::new(0);

/// A kind of output, as a bit.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Kind {
    Stdio = 1,
    Cpp = 2,
    Fortran = 4,
    /// By gfortran's thread for asynchronous I/O, which does not lock the unit.
    UnlockedFortran = 8,
    /// By a thread whose stack could not be read. Then only locks can tell.
    Unknown = 16,
    /// On a stream without a lock, and nothing shows which.
    Untraced = 32,
}

/// The first address and the one after the last.
type Span = [usize; 2];

/// The output that one thread is in the middle of.
#[derive(Clone, Copy, Default)]
pub struct Activity {
    kinds: u8,
    /// Its stack, as far as the last function that writes a C or C++ stream. Unused ones are empty.
    spans: [Span; THREAD_SPANS],
    has_more_spans: bool,
    /// A signal has interrupted gfortran's runtime, and surely not its destructor, which writes units without their locks.
    pub is_in_fortran_call: bool,
    /// It may hold the lock of the loader's list, which gfortran's backtrace needs.
    is_listing_objects: bool,
}

impl Activity {
    /// The calling thread's. With `has_faulted` it is in the handler of a fault, which never falls between a Fortran
    /// write and its marking. It may crash on a damaged stack.
    pub fn of_this_thread(runtimes: &Runtimes, has_faulted: bool) -> Self {
        let landmarks = LANDMARKS.get();
        // What has been found, with the stack up to the last writer, and the stack up to the current frame.
        let (mut activity, mut walked) = (Self::default(), Self::default());
        let (mut signals, mut is_waiting, mut frames_since_fortran) = (0, false, None);
        let (mut last_bottom, mut was_writer) = (None, false);
        let (mut frames, mut may_be_closing, mut is_listing_objects) = (0, false, false);
        walk(&mut |frame| {
            // A frame's extent is known only with the next. A signal's has the registers, and may be on another stack.
            match last_bottom.replace(frame.bottom) {
                Some(bottom) if frame.is_interrupted => {
                    walked.add_span([bottom, bottom + SIGNAL_FRAME_BYTES]);
                    walked.add_span([frame.bottom - RED_ZONE_BYTES, frame.bottom]);
                }
                Some(bottom) if signals > 0 || was_writer => walked.add_span([bottom, frame.bottom]),
                _ => {}
            }
            if was_writer {
                activity = Self { kinds: activity.kinds, ..walked };
            }
            let is_finished = finish::has_finished(&frame);
            was_writer = !is_finished && is_writer(runtimes, frame.function);
            if was_writer {
                activity.kinds |= if is_stdio(frame.function) { Kind::Stdio } else { Kind::Cpp } as u8;
                activity.has_more_spans = true;
                // Without a signal, its registers have been saved in frames that will not last.
                walked.has_more_spans |= signals == 0 && !frame.is_interrupted;
            }

            signals += usize::from(frame.is_interrupted);
            is_waiting |= landmarks.is_some_and(|it| it.wait == frame.function);
            is_listing_objects |= landmarks.is_some_and(|it| it.list_objects == frame.function);
            frames_since_fortran = frames_since_fortran.map(|frames| frames + 1);
            // Where gfortran's runtime itself calls out, as to `exit` or to wait for work, its buffers are in order.
            let is_cut_short = signals > usize::from(has_faulted) && !is_waiting && !is_finished;
            if is_cut_short && runtimes.fortran().any(|fortran| fortran.contains(frame.function)) {
                activity.kinds |= Kind::Fortran as u8;
                frames_since_fortran = Some(0);
            }
            frames += 1;
            may_be_closing |= frames_since_fortran.is_some()
                && landmarks.is_none_or(|it| [it.exit, it.unload].contains(&frame.function));
        });
        activity.is_listing_objects = is_listing_objects;
        activity.is_in_fortran_call =
            frames_since_fortran.is_some() && !may_be_closing && frames < INSPECTED_FRAMES;
        // Only the two frames that start a thread are below the runtime's.
        if frames_since_fortran.is_some_and(|frames: usize| frames <= 2) {
            activity.kinds |= Kind::UnlockedFortran as u8;
        }
        activity
    }

    pub fn is_at_rest(&self) -> bool {
        self.kinds == 0
    }

    /// Whether the calling thread had better not stop yet, when it was first asked to so long ago.
    pub fn should_run_on(&self, runtimes: &Runtimes, patience: &Patience, waited: Duration) -> bool {
        let is_in_fortran = self.kinds & Kind::Fortran as u8 != 0;
        let may_lock_all_units = || {
            let mut suspects = runtimes.fortran().filter(|fortran| is_in_fortran || fortran.is_embedded());
            suspects.any(|fortran| !fortran.can_find_units())
        };
        let may_finish = !self.is_at_rest() && !patience.is_spent(waited);
        waited < shoal_os::process::writer_timeout(LONGEST_RUN_ON)
            && (may_finish || self.is_listing_objects || may_lock_all_units())
    }

    /// Says that the calling thread will never finish this.
    pub fn leave_unfinished(&self) {
        let has = |kind| self.kinds & kind as u8 != 0;
        if has(Kind::Cpp) || has(Kind::Stdio) && !stdio::is_any_locked_by_this_thread() {
            let publish =
                |&span| SPANS.get(SPAN_COUNT.fetch_add(1, SeqCst)).is_some_and(|it| it.set(span).is_ok());
            if self.has_more_spans || !self.spans.iter().filter(|[start, end]| start < end).all(publish) {
                note_unfinished(Kind::Untraced);
            }
        }
        INTERRUPTED.fetch_or(self.kinds, SeqCst);
    }

    fn add_span(&mut self, [start, end]: Span) {
        let is_sane = end.checked_sub(start).is_some_and(|bytes| bytes <= FRAME_BYTES);
        match self.spans.iter_mut().find(|span| span[1] == start || span[1] == 0).filter(|_| is_sane) {
            Some(span) if span[1] == start => span[1] = end,
            Some(span) => *span = [start, end],
            None => self.has_more_spans = true,
        }
    }
}

fn is_stdio(function: usize) -> bool {
    LANDMARKS.get().is_some_and(|it| it.stdio.contains(&function))
}

/// Whether a function writes the buffer of a C or C++ stream, or moves its pointers.
pub fn is_writer(runtimes: &Runtimes, function: usize) -> bool {
    is_stdio(function) || runtimes.cpp().any(|cpp| cpp.writes_in(function))
}

/// Whether it is the function that copies text into a C stream's buffer, which it leaves to others to write and to mark.
pub fn is_copier(function: usize) -> bool {
    LANDMARKS.get().is_some_and(|it| it.stdio[0] == function)
}

pub fn is_memmove(function: usize) -> bool {
    LANDMARKS.get().is_some_and(|it| it.memmove == function)
}

pub fn is_exit(function: usize) -> bool {
    LANDMARKS.get().is_some_and(|it| it.exit == function)
}

/// Whether a function is the C library's, and is of a kind that returns soon.
pub fn is_plain_c(c_library: &Range<usize>, function: usize) -> bool {
    LANDMARKS.get().is_some_and(|it| {
        function == it.write
            || c_library.contains(&function) && ![it.wait, it.exit, it.unload, it.abort].contains(&function)
    })
}

/// Whether the C library has these addresses.
pub fn is_c_library(object: &Range<usize>) -> bool {
    LANDMARKS.get().is_some_and(|it| object.contains(&it.stdio[0]))
}

pub fn note_unfinished(kind: Kind) {
    INTERRUPTED.fetch_or(kind as u8, SeqCst);
}

/// Whether any thread that will not run again has left output of this kind unfinished.
pub fn is_unfinished(kind: Kind) -> bool {
    INTERRUPTED.load(SeqCst) & kind as u8 != 0
}

/// Whether such a thread may have been using, without a lock, the stream that has these addresses.
pub fn may_be_in_use(stream: Range<usize>) -> bool {
    let mut words = SPANS
        .iter()
        .filter_map(OnceLock::get)
        .flat_map(|&[start, end]| (start..end).step_by(size_of::<usize>()));
    // SAFETY: the spans are in the stacks of threads that never return from them.
    let read = |address| unsafe { ptr::with_exposed_provenance::<usize>(address).read_volatile() };
    is_unfinished(Kind::Untraced) || words.any(|address| stream.contains(&read(address)))
}

/// Must come first, and not in a signal handler.
pub fn prepare() {
    // SAFETY: the names end in a zero.
    let find = |name: &CStr| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr();
    LANDMARKS.get_or_init(|| Landmarks {
        stdio: STDIO_FUNCTIONS.map(find),
        lock: find(c"pthread_mutex_lock"),
        wait: find(c"pthread_cond_wait"),
        exit: super::warning::real_exit() as usize,
        unload: find(c"dlclose"),
        abort: find(c"abort"),
        list_objects: find(c"dl_iterate_phdr"),
        memmove: find(c"memmove"),
        write: find(c"write"),
    });
}

/// Whether the calling signal handler has interrupted a wait for a mutex. That wait is a function of its own, and the
/// one that calls it may be interrupted just as it has got the lock.
pub fn is_taking_a_lock() -> bool {
    let mut is_found = false;
    walk(&mut |frame| {
        is_found |= !frame.is_interrupted && LANDMARKS.get().is_some_and(|it| it.lock == frame.function)
    });
    is_found
}

/// Whether this thread is surely inside the program's own call of `exit`, which unlike a return from `main` destroys no
/// local variable.
pub fn has_called_exit() -> bool {
    /// `_start` and two of the C library's.
    const FRAMES_BELOW_MAIN: usize = 3;
    !super::warning::has_main_returned() && frames_below_exit() > Some(FRAMES_BELOW_MAIN)
}

/// Whether this thread is inside a signal handler.
pub fn is_in_signal_handler() -> bool {
    let mut is_found = false;
    walk(&mut |frame| is_found |= frame.is_interrupted);
    is_found
}

/// Whether this thread is inside the C library's `exit`.
pub fn is_in_exit() -> bool {
    frames_below_exit().is_some()
}

fn frames_below_exit() -> Option<usize> {
    let mut frames_below = None;
    walk(&mut |frame| {
        frames_below = if is_exit(frame.function) { Some(0) } else { frames_below.map(|frames| frames + 1) };
    });
    frames_below
}

#[derive(Clone, Copy)]
pub struct Frame {
    /// Where its function starts, and where it would go on.
    pub function: usize,
    pub address: usize,
    /// Its lowest address.
    pub bottom: usize,
    /// By a signal.
    pub is_interrupted: bool,
}

/// Visits the calling thread's frames, the innermost first.
pub fn walk(visit: &mut dyn FnMut(Frame)) {
    type Step = unsafe extern "C" fn(context: *mut c_void, walker: *mut c_void) -> c_int;
    type Walker<'a> = (&'a mut dyn FnMut(Frame), usize);
    unsafe extern "C" {
        fn _Unwind_Backtrace(step: Step, walker: *mut c_void) -> c_int;
        fn _Unwind_GetIPInfo(context: *mut c_void, is_interrupted: *mut c_int) -> usize;
        fn _Unwind_GetCFA(context: *mut c_void) -> usize;
        fn _Unwind_GetRegionStart(context: *mut c_void) -> usize;
    }
    unsafe extern "C" fn step(context: *mut c_void, walker: *mut c_void) -> c_int {
        let mut is_interrupted = 0;
        // SAFETY: the unwinder passes its context, and the pointer that it was given below.
        unsafe {
            let (visit, frames) = &mut *walker.cast::<Walker>();
            let address = _Unwind_GetIPInfo(context, &mut is_interrupted);
            if address != 0 {
                visit(Frame {
                    address,
                    function: _Unwind_GetRegionStart(context),
                    bottom: _Unwind_GetCFA(context),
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
