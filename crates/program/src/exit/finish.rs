//! Letting a runtime finish the output that a signal has interrupted, when the program's handler ends the process.
//!
//! Only the runtime knows whether it has yet written the buffer that it was flushing, and the handler will never return to it.
//! So the library returns in the handler's place, and has the runtime's call come back here instead of to the program:
//!
//! ```text
//! main -> fflush -> _IO_file_sync -> write -> (signal) -> handler -> MPI_Abort
//!                   `------ runs on ------'   `-- set aside meanwhile, since the same stack is used --'
//! ```
//!
//! If the call sticks or crashes, its buffer is left alone, as that of any other [unfinished output](super::activity).

use std::arch::naked_asm;
use std::cell::Cell;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{hint, ptr};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

use super::activity::{self, Frame, RED_ZONE_BYTES, SIGNAL_FRAME_BYTES};
use super::attempt::{self, Outcome, attempt, attempt_in_place};
use super::output::Runtimes;
use super::signals::{self, TICK};
use super::stdio::{self, Unwritten};
use super::{stack, warning};
use crate::limits::{FINISHING_STACK_BYTES, FLUSH_TIMEOUT, REST_TIMEOUT};

const WORD_BYTES: usize = size_of::<usize>();

/// The frames of the call that has been finished. They are still on the stack.
static FINISHED: OnceLock<Range<usize>> = OnceLock::new();

/// A call of a runtime that a signal has interrupted.
#[derive(Clone, Copy)]
struct Call {
    /// The kernel's record of the interruption.
    context: *mut libc::ucontext_t,
    /// Where its frames start and end.
    bottom: usize,
    end: usize,
    /// Where those end that are to run on. The last word is the address that they return to. A C function that copies new text
    /// into the buffer is not among them, since the handler may have changed that text or put another file in the stream's place.
    top: Option<usize>,
    /// Where the handler's frames start, if they are not on the stack that the ending runs on.
    handler_bottom: Option<usize>,
    is_fortran: bool,
    /// The signal came inside `memmove`, and so while no pointer of a stream was being moved.
    is_in_copy: bool,
}

pub fn has_finished(frame: &Frame) -> bool {
    FINISHED.get().is_some_and(|frames| frames.contains(&frame.bottom))
}

/// Finishes the innermost such call of this thread, passing over the signals that the library itself is handling.
pub fn interrupted_output(runtimes: &Runtimes, own_signals: usize) -> bool {
    static IS_TRIED: AtomicBool = AtomicBool::new(false);
    let (call, is_finished) = (Cell::new(None), Cell::new(false));
    // SAFETY: the process is ending. The first step only reads, and the second leaves the stack as it was.
    unsafe {
        attempt_in_place(FLUSH_TIMEOUT, &|| {
            call.set(Call::find(runtimes, own_signals).filter(|it| it.is_up_to_date(runtimes)))
        });
        let Some(call) = call.get().filter(|_| !IS_TRIED.swap(true, SeqCst)) else { return false };
        attempt(FLUSH_TIMEOUT, &|| is_finished.set(call.top.is_none_or(|top| call.finish(top))));
        is_finished.get() && FINISHED.set(call.bottom..call.end).is_ok()
    }
}

impl Call {
    /// It ends with the last frame that is in the middle of output, and has none of the program's inside it.
    fn find(runtimes: &Runtimes, own_signals: usize) -> Option<Self> {
        let (mut found, mut open) = (None::<Self>, None::<Self>);
        let (mut last, mut handler_bottom, mut signals, mut is_over) = (None::<Frame>, None, 0, false);
        activity::walk(&mut |frame| {
            let Some(inner) = last.replace(frame).filter(|_| !is_over) else { return };
            let is_fortran = runtimes.fortran().any(|fortran| fortran.surely_has(inner.function));
            // SAFETY: that word is on the stack.
            let returns_here = || unsafe { word_at(frame.bottom - WORD_BYTES) } == frame.address;
            if let Some(call) = open.filter(|_| is_fortran || activity::is_writer(runtimes, inner.function)) {
                let is_copier = activity::is_copier(inner.function);
                let top = if is_copier { found.and_then(|it| it.top) } else { Some(frame.bottom) };
                found = returns_here().then_some(Self { end: frame.bottom, top, is_fortran, ..call });
                open = open.filter(|_| found.is_some());
            }
            if stack::is_switch(inner.function) {
                handler_bottom = Some(frame.bottom - RED_ZONE_BYTES);
            }
            if frame.is_interrupted {
                let context = ptr::with_exposed_provenance_mut::<libc::ucontext_t>(inner.bottom);
                // SAFETY: the frame that returns from a handler starts with the context.
                let stack = unsafe { (*context).uc_stack };
                let signal_stack = stack.ss_sp.addr()..stack.ss_sp.addr() + stack.ss_size;
                if signal_stack.contains(&inner.bottom) && !signal_stack.contains(&frame.bottom) {
                    handler_bottom = Some(frame.bottom - RED_ZONE_BYTES);
                }
                signals += 1;
                let call = Self {
                    context,
                    bottom: frame.bottom,
                    end: 0,
                    top: None,
                    handler_bottom,
                    is_fortran: false,
                    is_in_copy: activity::is_memmove(frame.function),
                };
                open = (signals > own_signals && found.is_none()).then_some(call);
            }
            if !runtimes.may_run_on(frame.function) {
                open = None;
            }
            // What `exit` has destroyed cannot be used again. And a file that is opened now might replace one of the handler's.
            if runtimes.fortran().any(|fortran| fortran.opens_in(frame.function)) {
                (found, is_over) = (None, true);
            }
            is_over |= activity::is_exit(frame.function) || found.is_some() && open.is_none();
        });
        found
    }

    /// A handler may have flushed a C or C++ stream, written to it or closed it, and the call would go on with what it knew
    /// before. So its arguments must show that it is writing what the buffer holds now, or only copying to the end of that.
    /// Fortran's locks keep a handler out.
    ///
    /// If nothing is to run on, the buffer need only be in order as it stands. The copier moves its end after each copy, and
    /// resets its pointers only once it is empty. That can bare old text for a moment, but only text that has been read.
    fn is_up_to_date(&self, runtimes: &Runtimes) -> bool {
        let [first, second, third] = [libc::REG_RDI, libc::REG_RSI, libc::REG_RDX]
            // SAFETY: the context is on the stack.
            .map(|register| unsafe { (*self.context).uc_mcontext.gregs[register as usize] } as usize);
        let is_at_work_on = |Unwritten { descriptor, bytes }| match self.top {
            Some(_) => first == descriptor as usize && bytes.contains(&second) && third <= bytes.end - second,
            None => first == bytes.end,
        };
        let registers = self.context.addr()..self.context.addr() + SIGNAL_FRAME_BYTES;
        let places = registers.chain(self.bottom..self.end).step_by(WORD_BYTES);
        // SAFETY: they are on the stack.
        let words = places.map(|place| unsafe { word_at(place) });
        if self.top.is_none() && (self.is_in_copy || !words.clone().any(stdio::may_hold_input)) {
            return true;
        }
        let output_at =
            |word| stdio::output_at(word).or_else(|| runtimes.cpp().find_map(|cpp| cpp.output_at(word)));
        self.is_fortran || words.filter_map(output_at).any(is_at_work_on)
    }

    /// For an attempt's step. Until the stack is restored nothing there may be used, and that attempt's own record is there.
    #[inline(never)]
    unsafe fn finish(self, top: usize) -> bool {
        let (Self { context, bottom, handler_bottom, .. }, top) = hint::black_box((self, top));
        let start = handler_bottom.unwrap_or_else(|| attempt::callers_stack_pointer() - RED_ZONE_BYTES);
        let (frames, bytes) = (ptr::with_exposed_provenance_mut::<u8>(start), top.wrapping_sub(start));
        // SAFETY: the mapping is new, and a fault ends the attempt. The frames belong to this thread, which is not using them.
        unsafe {
            // If the signal was for a full stack, the next one could not be handled.
            for place in (bottom - FINISHING_STACK_BYTES..bottom).step_by(rustix::param::page_size()) {
                word_at(place);
            }
            let access = ProtFlags::READ | ProtFlags::WRITE;
            let Ok(saved) = mmap_anonymous(ptr::null_mut(), bytes, access, MapFlags::PRIVATE) else {
                return false;
            };
            frames.copy_to(saved.cast(), bytes);
            signals::block_all_but_faults();
            let outcome = attempt(REST_TIMEOUT, &|| {
                // The runtime calls `exit` if it meets an error.
                warning::register();
                ptr::with_exposed_provenance_mut::<usize>(top - WORD_BYTES)
                    .write(come_back as *const () as usize + 1);
                let mask = signals::block(&[]);
                (&raw mut (*context).uc_sigmask).cast::<u64>().write((&raw const mask).cast::<u64>().read());
                return_from_handler(context)
            });
            frames.copy_from(saved.cast(), bytes);
            signals::unblock(&[TICK]);
            outcome == Outcome::Done
        }
    }
}

unsafe fn word_at(address: usize) -> usize {
    // SAFETY: the caller's promise.
    unsafe { ptr::with_exposed_provenance::<usize>(address).read_volatile() }
}

#[unsafe(naked)]
unsafe extern "C" fn return_from_handler(context: *mut libc::ucontext_t) -> ! {
    naked_asm!("mov rsp, rdi", "mov eax, {call}", "syscall", call = const libc::SYS_rt_sigreturn)
}

/// The call returns to its second byte, since an unwinder looks at the byte before. It finds no caller.
#[unsafe(naked)]
unsafe extern "C" fn come_back() {
    extern "C" fn done() {
        attempt::end(Outcome::Done);
    }
    naked_asm!(".cfi_startproc", ".cfi_undefined rip", "nop", "and rsp, -16", "call {done}", "ud2", ".cfi_endproc", done = sym done)
}
