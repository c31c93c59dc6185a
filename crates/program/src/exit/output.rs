//! Writing out what the runtimes of C, Fortran and C++ hold for the program's files, without running its exit handlers.
//!
//! Losing a buffer is better than writing it twice or in the wrong place. So the program's threads are first
//! [halted](super::halt), and whatever one of them is [in the middle of](super::activity) is left alone, unless it can be [finished](super::finish).

use std::cell::Cell;
use std::ops::Range;
use std::sync::OnceLock;

use shoal_os::elf;
use shoal_os::elf::{Executable, Listing};

use super::activity::{self, Activity, Kind, note_unfinished};
use super::attempt::{Outcome, attempt, attempt_in_place, is_in_attempt};
use super::cpp::Cpp;
use super::fortran::{self, Fortran};
use super::{finish, halt, stdio};
use crate::limits::{FLUSH_TIMEOUT, RUNTIME_COPIES};

static RUNTIMES: OnceLock<Runtimes> = OnceLock::new();

/// The runtimes that are loaded. Python's packages may each bring their own.
pub(super) struct Runtimes {
    fortran: [Option<Fortran>; RUNTIME_COPIES],
    cpp: [Option<Cpp>; RUNTIME_COPIES],
    c_library: Range<usize>,
}

impl Runtimes {
    const NONE: Self = Self {
        fortran: [const { None }; RUNTIME_COPIES],
        cpp: [const { None }; RUNTIME_COPIES],
        c_library: 0..0,
    };

    /// Only a thorough search finds those that are hidden in something else. It may be slow.
    pub fn find(listing: Listing, is_thorough: bool) -> Self {
        fn add<T>(all: &mut [Option<T>], found: Option<T>) {
            if let Some(place) = all.iter_mut().find(|place| place.is_none()) {
                *place = found;
            }
        }
        let mut runtimes = Self::NONE;
        let executable = is_thorough.then(Executable::read).flatten();
        elf::for_each(listing, executable.as_ref(), &mut |object| {
            if activity::is_c_library(&object.span()) {
                runtimes.c_library = object.span();
                return;
            }
            add(&mut runtimes.fortran, Fortran::inside(object));
            add(
                &mut runtimes.cpp,
                Cpp::inside(object).or_else(|| is_thorough.then(|| Cpp::hidden_in(object))?),
            );
        });
        runtimes
    }

    /// Whether a function is of the kind that a runtime's output calls, and none of the program's.
    pub fn may_run_on(&self, function: usize) -> bool {
        activity::is_plain_c(&self.c_library, function)
            || self.fortran().any(|fortran| fortran.contains(function))
            || self.cpp().any(|cpp| cpp.object.contains(&function))
    }

    pub fn fortran(&self) -> impl Iterator<Item = &Fortran> {
        self.fortran.iter().flatten()
    }

    pub fn cpp(&self) -> impl Iterator<Item = &Cpp> {
        self.cpp.iter().flatten()
    }
}

/// Those that were loaded when the process began to end.
pub(super) fn runtimes() -> &'static Runtimes {
    RUNTIMES.get().unwrap_or(&Runtimes::NONE)
}

/// What the calling thread is in the middle of, unless its stack cannot be read. Only for a process that will end.
pub(super) fn own_activity(has_faulted: bool) -> Option<Activity> {
    let activity = Cell::new(None);
    // SAFETY: the process is ending, and these steps only read.
    unsafe {
        // The file may be slow to read, and the runtimes that export their functions do not need it. And another
        // thread may keep the loader's lock.
        let ways = [true, false]
            .map(|is_thorough| [(Listing::Locked, is_thorough), (Listing::Unlocked, is_thorough)]);
        for &(listing, is_thorough) in ways.as_flattened() {
            if RUNTIMES.get().is_none() {
                attempt(FLUSH_TIMEOUT, &|| _ = RUNTIMES.set(Runtimes::find(listing, is_thorough)));
            }
        }
        attempt_in_place(FLUSH_TIMEOUT, &|| {
            activity.set(Some(Activity::of_this_thread(runtimes(), has_faulted)))
        });
    }
    activity.get()
}

/// Notes any output that the calling thread is in the middle of and will never finish, as when a signal handler aborts.
/// This must come before its first [attempt](super::haltable_attempt), which hides its stack.
pub fn abandon_own_output() {
    if !is_in_attempt() {
        abandon(own_activity(false), None);
    }
}

/// The library's own handler says whether its signal is a fault.
pub(super) fn abandon(mut activity: Option<Activity>, has_faulted: Option<bool>) {
    if activity.is_some_and(|it| !it.is_at_rest())
        && finish::interrupted_output(runtimes(), has_faulted.iter().len())
    {
        activity = own_activity(has_faulted == Some(true));
    }
    fortran::IS_IN_CALL.set(activity.is_some_and(|it| it.is_in_fortran_call));
    // SAFETY: the process is ending, and the step only reads the streams.
    let is_noted =
        |it: Activity| unsafe { attempt(FLUSH_TIMEOUT, &|| it.leave_unfinished()) == Outcome::Done };
    if !activity.is_some_and(is_noted) {
        note_unfinished(Kind::Unknown);
    }
}

static IS_SAVED: OnceLock<()> = OnceLock::new();

/// For a process whose program will not go on, and is run by another: what it has buffered is never written.
pub fn forget_output() {
    let _ = IS_SAVED.set(());
}

/// Stops the program's other threads for good, and writes out as much as is safe, in a bounded time. This is for the
/// thread that has [begun](super::begin) to end the process. Only its first call does anything, since a flush that was
/// given up must not be repeated.
pub fn save_output() {
    if IS_SAVED.set(()).is_ok() {
        let in_use = halt::halt_others();
        halt::close_spare_list();
        stdio::save(in_use);
        runtimes().fortran().for_each(Fortran::save);
        runtimes().cpp().for_each(Cpp::save);
    }
}
