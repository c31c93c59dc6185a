//! Finding programs whose one-sided accesses a restore could overwrite.
//!
//! Protecting an array stores to it after a fault, and only then. So a run without faults would never show that race.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use shoal::Rank;
use shoal::raw::window::Flavour;
use shoal_os::Region;

use super::{WINDOWS, Window};
use crate::env::init;
use crate::error::Result;

/// This rank has protected an array, and has accessed no other rank's memory since.
static IS_WATCHING: AtomicBool = AtomicBool::new(false);
/// The sum of its communicators' counts of collectives at that time.
static COLLECTIVES: AtomicU64 = AtomicU64::new(0);
static HAS_ACCESSED_EARLY: AtomicBool = AtomicBool::new(false);

/// For an array that has been restored. Returns whether it may lie in a window.
pub fn note_restore(array: &Region) -> Result<bool> {
    COLLECTIVES.store(init::get()?.collectives_called(), Relaxed);
    IS_WATCHING.store(true, Relaxed);
    let overlaps = |part: &Region| {
        array.is_scattered()
            || array.address() < part.address() + part.len() && part.address() < array.address() + array.len()
    };
    let may_hold = |Window { raw, .. }: &Window| {
        raw.flavour() == Flavour::Dynamic
            || raw.mapped(raw.comm().rank()).is_some_and(|part| !part.is_empty() && overlaps(part))
    };
    let mut windows = WINDOWS.handles_but(&[]).into_iter();
    Ok(!array.is_empty() && windows.any(|window| WINDOWS.inspect(window, may_hold).is_ok_and(|it| it)))
}

/// While this holds, every access must be [noted](note_access).
#[inline(always)]
pub fn is_watching() -> bool {
    IS_WATCHING.load(Relaxed)
}

#[cold]
pub fn note_access(window: &Window, target: Rank) -> Result {
    // After `MPI_Win_start`, the target itself has said that it is ready.
    if target != window.raw.comm().rank() && !window.is_started() {
        IS_WATCHING.store(false, Relaxed);
        HAS_ACCESSED_EARLY.fetch_or(COLLECTIVES.load(Relaxed) == init::get()?.collectives_called(), Relaxed);
    }
    Ok(())
}

/// Whether this rank has gone from protecting an array to accessing another rank, with no collective in between.
pub fn has_accessed_early() -> bool {
    HAS_ACCESSED_EARLY.load(Relaxed)
}
