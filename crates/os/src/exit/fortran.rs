//! gfortran's units.

use std::cell::Cell;
use std::ffi::c_int;
use std::ops::Range;
use std::time::Instant;
use std::{mem, ptr};

use super::activity::{Kind, is_unfinished};
use super::attempt::{Outcome, attempt, awaited_address, note_progress};
use super::objects::Object;
use crate::limits::{
    ATTEMPT_TICK, CLOSE_PATIENCE, FLUSH_PATIENCE, FORTRAN_FLUSH_TIME, FORTRAN_UNITS, HIGH_FORTRAN_UNITS,
};

type Flush = unsafe extern "C" fn(unit: *const c_int);

thread_local! {
    /// Whether this thread has abandoned an ordinary call of the runtime, which locks each unit that it writes.
    pub static IS_IN_CALL: Cell<bool> = const { Cell::new(false) };
}

/// A copy of gfortran's runtime.
pub struct Fortran {
    flush: Flush,
    /// Both are empty if it is linked into something else.
    span: Range<usize>,
    destructors: &'static [unsafe extern "C" fn()],
}

impl Fortran {
    pub fn inside(object: &Object) -> Option<Self> {
        // SAFETY: the function has this type.
        let flush = unsafe { mem::transmute::<usize, Flush>(object.function(c"_gfortran_flush_i4")?) };
        Some(if object.is_named("libgfortran") {
            Self { flush, span: object.span(), destructors: object.destructors() }
        } else {
            Self { flush, span: 0..0, destructors: &[] }
        })
    }

    pub fn contains(&self, address: usize) -> bool {
        self.span.contains(&address)
    }

    /// Whether it is linked into something else, so that its frames cannot be told from the program's.
    pub fn is_embedded(&self) -> bool {
        self.span.is_empty()
    }

    /// Whether the lock on its table of units is to be had. If so, the code that this thread has interrupted does not
    /// hold it. A thread that stopped with that lock would cost the output of every unit.
    pub fn can_find_units(&self) -> bool {
        // SAFETY: the process is ending. A unit that is not open is only looked up, and the step can stick only before that.
        unsafe { attempt(ATTEMPT_TICK, &|| (self.flush)(&c_int::MIN)) == Outcome::Done }
    }

    /// Releases the lock on the table of units if it is held by the call that this thread has abandoned, as when a signal
    /// handler aborts. A unit that the call was writing keeps its own lock. If the call was changing the table, a search may
    /// miss a unit, crash or stick, but it writes nothing that it should not.
    fn release_own_table(&self) {
        // SAFETY: as in `can_find_units`.
        let search = || unsafe { attempt(FLUSH_PATIENCE, &|| (self.flush)(&c_int::MIN)) };
        if !IS_IN_CALL.get() || search() != Outcome::Locked {
            return;
        }
        // The lock has no exported name, but the search has just waited for it.
        let mutex = ptr::with_exposed_provenance_mut::<libc::pthread_mutex_t>(awaited_address());
        let release = || {
            // SAFETY: a fault is survived. These are the first fields of glibc's mutex: its state, depth, owner, users and kind.
            let fields = unsafe { mutex.cast::<[c_int; 5]>().read_volatile() };
            // It names no owner just as it is taken or released, and then its holder is not at work on any unit.
            if matches!(fields, [2, 0, owner, _, 0] if owner == 0 || owner == super::thread_id()) {
                // SAFETY: the code that took it never runs again.
                unsafe { libc::pthread_mutex_unlock(mutex) };
            }
        };
        if self.contains(mutex.addr()) && mutex.is_aligned() {
            // SAFETY: the process is ending, and the step takes no lock.
            unsafe { attempt(FLUSH_PATIENCE, &release) };
        }
    }

    /// Flushes unit by unit, so that a bad one costs only itself. Two kinds are bad, and the runtime offers no safe way
    /// to tell: one that is locked by a statement in progress, and one that is left over from internal I/O, which is
    /// numbered like those of `NEWUNIT=` but has no stream.
    pub fn save(&self) {
        if is_unfinished(Kind::UnlockedFortran) {
            return;
        }
        self.release_own_table();
        let (start, next) = (Instant::now(), Cell::new(FORTRAN_UNITS.start));
        let (is_any_locked, is_any_half_written) = (Cell::new(false), Cell::new(false));
        // SAFETY: the process is ending, and only attempts touch the units, under their locks.
        let flush = |step: &dyn Fn()| match unsafe { attempt(FLUSH_PATIENCE, step) } {
            Outcome::Locked => is_any_locked.set(true),
            Outcome::Stuck => is_any_half_written.set(true),
            Outcome::Done | Outcome::Crashed => {}
        };
        let flush_up_to = |end| {
            while next.get() < end && start.elapsed() < FORTRAN_FLUSH_TIME {
                flush(&|| {
                    while next.get() < end {
                        note_progress();
                        // SAFETY: a unit that is not open is ignored.
                        unsafe { (self.flush)(&next.replace(next.get() + 1)) };
                    }
                });
            }
        };
        let is_any_left = || is_any_locked.get() || is_any_half_written.get();
        flush_up_to(FORTRAN_UNITS.end);
        if !is_any_left() {
            // SAFETY: null stands for all units that are not negative.
            flush(&|| unsafe { (self.flush)(ptr::null()) });
        }
        if is_any_left() {
            flush_up_to(HIGH_FORTRAN_UNITS);
        }
        // The runtime's destructor closes every unit without its lock. That is right only if every thread has halted
        // outside the runtime, as between two items of a statement. It comes last, since it calls `free`.
        let is_at_rest = !is_unfinished(Kind::Fortran) && !is_unfinished(Kind::Unknown);
        if is_any_locked.get() && !is_any_half_written.get() && is_at_rest {
            for destructor in self.destructors.iter().rev() {
                // SAFETY: no thread of the program will run again.
                unsafe { attempt(CLOSE_PATIENCE, &|| destructor()) };
            }
        }
    }
}
