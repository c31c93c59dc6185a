//! Finding programs whose one-sided accesses a restore could overwrite.
//!
//! Protecting an array stores to it after a fault, and only then. So a run without faults would never show that race.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use shoal::raw::window::Flavour;
use shoal::{Rank, raw};
use shoal_checkpoint::WindowUse;
use shoal_os::Region;

use super::young_windows;
use crate::env::init;
use crate::error::Result;
use crate::guard::lock;
use crate::rma::{WINDOWS, Window};

/// What this rank has learnt of the others since it last protected an array.
struct Watch {
    /// The sum of its communicators' counts of collectives at that time.
    collectives: u64,
    /// The processes from which it has received a message.
    senders: BTreeSet<usize>,
    fenced_windows: u64,
}

/// Set from the protecting of an array beside a window until the next collective.
static WATCH: Mutex<Option<Watch>> = Mutex::new(None);
/// Whether `WATCH` is set, for the short paths.
static IS_WATCHING: AtomicBool = AtomicBool::new(false);
static ACCESSED_EARLY: AtomicU64 = AtomicU64::new(0);
static ACCESSED_ON_A_MESSAGE: AtomicU64 = AtomicU64::new(0);

/// Stands for the window in a set. Two windows may share one.
fn bit_of(window: &Window) -> u64 {
    1 << (window.raw.comm().number() % u64::from(u64::BITS))
}

pub fn note_new(window: &Window) {
    young_windows::add(bit_of(window), window.raw.comm().size());
}

fn may_hold(Window { raw, .. }: &Window, array: &Region) -> bool {
    let overlaps = |part: &Region| {
        array.is_scattered()
            || array.address() < part.address() + part.len() && part.address() < array.address() + array.len()
    };
    !array.is_empty()
        && (raw.flavour() == Flavour::Dynamic
            || raw.mapped(raw.comm().rank()).is_some_and(|part| !part.is_empty() && overlaps(part)))
}

/// Whether one of the arrays may lie in a window.
pub fn may_any_hold(mut arrays: impl Iterator<Item = Region>) -> bool {
    let windows = WINDOWS.handles();
    let holds = |window, array: &Region| WINDOWS.inspect(window, |it| may_hold(it, array)).is_ok_and(|it| it);
    !windows.is_empty() && arrays.any(|array| windows.iter().any(|&window| holds(window, &array)))
}

/// Whether this rank may load from other ranks' memory, which no call shows.
pub fn is_any_shared() -> bool {
    let is_shared = |it: &Window| it.raw.flavour() == Flavour::Shared && it.raw.comm().size() > 1;
    WINDOWS.handles().into_iter().any(|window| WINDOWS.inspect(window, is_shared).is_ok_and(|it| it))
}

/// For the start of the loop, which all ranks enter together. A restore may race with an access to these too.
pub fn note_older_windows() {
    for window in WINDOWS.handles() {
        let _ = WINDOWS.inspect(window, note_new);
    }
}

/// For an array that has been restored. Returns the windows in which it may lie.
pub fn note_restore(array: &Region) -> Result<u64> {
    let (windows, collectives) = (WINDOWS.handles(), init::get()?.collectives_called());
    *lock(&WATCH) =
        (!windows.is_empty()).then_some(Watch { collectives, senders: BTreeSet::new(), fenced_windows: 0 });
    IS_WATCHING.store(!windows.is_empty(), Relaxed);
    young_windows::note_protect();
    let bit = |window: &Window| {
        let bit = if may_hold(window, array) { bit_of(window) } else { 0 };
        young_windows::note_restore(bit, window.raw.comm().rank());
        bit
    };
    Ok(windows.into_iter().flat_map(|window| WINDOWS.inspect(window, bit)).fold(0, |set, bit| set | bit))
}

/// While this holds, every access must be [noted](note_access).
#[inline(always)]
pub fn is_watching() -> bool {
    IS_WATCHING.load(Relaxed) || young_windows::awaits_access()
}

#[cold]
fn with_watch(act: impl FnOnce(&mut Watch)) {
    let collectives = init::get().ok().map(|job| job.collectives_called());
    let mut watch = lock(&WATCH);
    watch.take_if(|watch| Some(watch.collectives) != collectives);
    IS_WATCHING.store(watch.is_some(), Relaxed);
    if let Some(watch) = &mut *watch {
        act(watch);
    }
}

/// The message may say that its sender is ready.
#[inline(always)]
pub fn note_message(comm: &raw::Comm, source: Rank) {
    young_windows::note_news();
    if IS_WATCHING.load(Relaxed) {
        with_watch(|watch| watch.senders.extend([comm.group().process(source)]));
    }
}

pub fn note_fence(window: &Window) {
    young_windows::note_news();
    if is_watching() {
        with_watch(|watch| watch.fenced_windows |= bit_of(window));
    }
}

#[cold]
pub fn note_access(window: &Window, target: Rank) {
    let comm = window.raw.comm();
    // After `MPI_Win_start`, the target itself has said that it is ready.
    let is_ready = target == comm.rank() || window.is_started();
    young_windows::note_access(bit_of(window), (!is_ready).then_some(target));
    with_watch(|watch| {
        if !is_ready {
            let has_heard = watch.senders.contains(&comm.group().process(target));
            let windows = if has_heard { &ACCESSED_ON_A_MESSAGE } else { &ACCESSED_EARLY };
            windows.fetch_or(bit_of(window) & !watch.fenced_windows, Relaxed);
        }
    });
}

/// Moves what has been noted of this rank's accesses into `record`.
pub fn take_accesses(record: &mut WindowUse) {
    young_windows::take(record);
    record.accessed_early |= ACCESSED_EARLY.swap(0, Relaxed);
    record.accessed_on_a_message |= ACCESSED_ON_A_MESSAGE.swap(0, Relaxed);
}
