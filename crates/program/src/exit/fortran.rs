//! gfortran's units.

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::ops::Range;
use std::time::Instant;
use std::{mem, ptr};

use shoal_os::elf::{Object, wanted};

use super::activity::{Kind, is_unfinished};
use super::attempt::{Outcome, attempt, awaited_address, note_progress};
use crate::limits::{
    ATTEMPT_TICK, CLOSE_TIMEOUT, FLUSH_TIMEOUT, FORTRAN_FLUSH_TIME, FORTRAN_UNITS, HIGH_FORTRAN_UNITS,
};

const FLUSH: &CStr = wanted!("_gfortran_flush_i4");
const OPEN: &CStr = wanted!("_gfortran_st_open");
/// Those in which most buffers are written. The last two are of one source file, and have the rest of formatted output
/// between them. `blocks.c` has the same names.
const WRITERS: [&CStr; 4] = [
    FLUSH,
    wanted!("_gfortran_st_flush"),
    wanted!("_gfortran_st_write_done"),
    wanted!("_gfortran_transfer_array"),
];
const END_OF_PROGRAM: &CStr = wanted!("mpi_shoal_end_of_program");

type Flush = unsafe extern "C" fn(unit: *const c_int);

thread_local! {
    /// Whether this thread has abandoned an ordinary call of the runtime, which locks each unit that it writes.
    pub static IS_IN_CALL: Cell<bool> = const { Cell::new(false) };
}

/// A copy of gfortran's runtime.
pub struct Fortran {
    flush: Flush,
    open: Option<usize>,
    writers: [Option<usize>; WRITERS.len()],
    /// Its functions. Empty if they cannot be told from the program's.
    code: Range<usize>,
    /// All of the library or executable that it is in.
    object: Range<usize>,
    /// Empty if it is linked into something else.
    destructors: &'static [unsafe extern "C" fn()],
}

impl Fortran {
    pub fn inside(object: &Object) -> Option<Self> {
        // SAFETY: the function has this type.
        let flush = unsafe { mem::transmute::<usize, Flush>(object.function(FLUSH)?) };
        let flush_address = flush as usize;
        let (code, destructors) = if object.is_named("libgfortran") {
            (object.span(), object.destructors())
        } else {
            // The compiler links its runtime last, and so after this function of `-lmpi_fortran`'s, unless the user has
            // asked for another order.
            let code = object.function(END_OF_PROGRAM).map_or(0..0, |start| start..object.span().end);
            (if code.contains(&flush_address) { code } else { 0..0 }, &[][..])
        };
        let (open, writers) = (object.function(OPEN), WRITERS.map(|name| object.function(name)));
        Some(Self { flush, open, writers, code, object: object.span(), destructors })
    }

    pub fn contains(&self, address: usize) -> bool {
        self.code.contains(&address)
    }

    /// Unlike [`contains`](Self::contains), it never takes one of the program's functions for the runtime's.
    pub fn surely_has(&self, function: usize) -> bool {
        let [.., last, first] = self.writers;
        let is_between = first.zip(last).is_some_and(|(first, last)| (first..last).contains(&function));
        self.contains(function)
            && (self.code == self.object || self.writers.contains(&Some(function)) || is_between)
    }

    pub fn opens_in(&self, function: usize) -> bool {
        self.open == Some(function)
    }

    /// Whether it has installed `handler`. Some of the program's code may lie among that of a runtime that is linked in, so
    /// there it must also be the one for SIGSYS, which gfortran handles and few programs do.
    pub fn owns(&self, handler: usize, handler_of_sigsys: usize) -> bool {
        self.contains(handler) && (self.code == self.object || handler == handler_of_sigsys)
    }

    /// Whether its frames cannot be told from the program's.
    pub fn is_embedded(&self) -> bool {
        self.code.is_empty()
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
        let search = || unsafe { attempt(FLUSH_TIMEOUT, &|| (self.flush)(&c_int::MIN)) };
        if IS_IN_CALL.get() && search() == Outcome::Locked && self.object.contains(&awaited_address()) {
            // It names no owner just as it is taken or released, and then its holder is not at work on any unit.
            release_awaited_lock(|owner| owner == 0 || owner == super::thread_id());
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
        // Every thread has halted outside the runtime, as between two items of a statement, so a locked unit is in order.
        let is_at_rest =
            !is_unfinished(Kind::Fortran) && !is_unfinished(Kind::Unknown) && !self.is_embedded();
        let flush = |step: &dyn Fn()| {
            // SAFETY: the process is ending, and only attempts touch the units, under their locks.
            let outcome = unsafe { attempt(FLUSH_TIMEOUT, step) };
            is_any_locked.set(is_any_locked.get() || outcome == Outcome::Locked);
            is_any_half_written.set(is_any_half_written.get() || outcome == Outcome::Stuck);
            outcome
        };
        // A runtime that is linked into something else has no destructor of its own to save such a unit with.
        let may_unlock = is_at_rest && self.destructors.is_empty();
        let flush_up_to = |end| {
            while next.get() < end && start.elapsed() < FORTRAN_FLUSH_TIME {
                let outcome = flush(&|| {
                    while next.get() < end {
                        note_progress();
                        // SAFETY: a unit that is not open is ignored.
                        unsafe { (self.flush)(&next.replace(next.get() + 1)) };
                    }
                });
                if outcome == Outcome::Locked && may_unlock && release_awaited_lock(|_| true) {
                    // SAFETY: as above.
                    flush(&|| unsafe { (self.flush)(&(next.get() - 1)) });
                }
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
        // The runtime's destructor closes every unit without its lock. It comes last, since it calls `free`.
        if is_any_locked.get() && !is_any_half_written.get() && is_at_rest {
            for destructor in self.destructors.iter().rev() {
                // SAFETY: no thread of the program will run again.
                unsafe { attempt(CLOSE_TIMEOUT, &|| destructor()) };
            }
        }
    }
}

/// Releases the mutex that an attempt has just waited for, if the thread that owns it `is_abandoned`. It has no exported name.
fn release_awaited_lock(is_abandoned: impl Fn(c_int) -> bool) -> bool {
    let mutex = ptr::with_exposed_provenance_mut::<libc::pthread_mutex_t>(awaited_address());
    let is_released = Cell::new(false);
    let release = || {
        // SAFETY: a fault is survived. These are the first fields of glibc's mutex: its state, depth, owner, users and kind.
        let fields = unsafe { mutex.cast::<[c_int; 5]>().read_volatile() };
        if matches!(fields, [2, 0, owner, _, 0] if is_abandoned(owner)) {
            // SAFETY: the code that took it never runs again.
            is_released.set(unsafe { libc::pthread_mutex_unlock(mutex) } == 0);
        }
    };
    if mutex.is_aligned() {
        // SAFETY: the process is ending, and the step takes no lock.
        unsafe { attempt(FLUSH_TIMEOUT, &release) };
    }
    is_released.get()
}
