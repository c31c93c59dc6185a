//! The calls that open and close epochs, and this process's record of which are open.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use shoal::raw::window::{Access, WindowUse};
use shoal::{Rank, raw};

use crate::abi::*;
use crate::comm::group;
use crate::error::{Result, fail};
use crate::guard::{self, lock};
use crate::resilient::restores;
use crate::rma::{self, Window};

/// The epochs that this process has open on a window, or is about to.
#[derive(Default)]
pub struct Epochs {
    locks: BTreeMap<Rank, Hold>,
    lock_all: Option<Hold>,
    is_fenced: bool,
    /// The targets of `MPI_Win_start`, sorted.
    started: Option<Vec<Rank>>,
    /// What `MPI_Win_wait` waits for.
    posted: Option<raw::Request>,
}

/// The epoch that was opened last, while it is open. Most accesses and flushes are in that, and need not lock [`Epochs`].
/// It is a locked target's rank, or one of the constants.
pub struct LatestEpoch(AtomicUsize);

impl LatestEpoch {
    const NONE: usize = usize::MAX;
    const FENCE: usize = usize::MAX - 1;
    const ALL_LOCKED: usize = usize::MAX - 2;

    pub fn new() -> Self {
        Self(AtomicUsize::new(Self::NONE))
    }

    fn set(&self, epoch: usize) {
        self.0.store(epoch, Relaxed);
    }

    fn end(&self, epoch: usize) {
        let _ = self.0.compare_exchange(epoch, Self::NONE, Relaxed, Relaxed);
    }

    #[inline(always)]
    fn is(&self, epoch: usize) -> bool {
        self.0.load(Relaxed) == epoch
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    Locked(Access),
    /// The program has said `MPI_MODE_NOCHECK`, so no lock is taken.
    Asserted,
}

impl Epochs {
    fn is_passive(&self, targets: Range<Rank>) -> bool {
        self.lock_all.is_some() || self.locks.range(targets).next().is_some()
    }

    fn refuse_second_epoch(&self, targets: Range<Rank>) -> Result {
        if self.is_passive(targets) {
            fail!(ERR_RMA_SYNC, "this process has locked the target already");
        }
        if self.started.is_some() {
            fail!(ERR_RMA_SYNC, "this process has called MPI_Win_start, and not yet MPI_Win_complete");
        }
        Ok(())
    }
}

impl Window {
    /// Checks that an epoch allows an access to `target`.
    #[inline(always)]
    pub fn admit(&self, target: Rank) -> Result {
        if self.latest.is(target) || self.latest.is(LatestEpoch::FENCE) {
            Ok(())
        } else if self.latest.is(LatestEpoch::ALL_LOCKED) {
            Ok(self.raw.lock_lazily(target)?)
        } else {
            self.admit_by_any_epoch(target)
        }
    }

    /// Whether the latest epoch allows an access to `target`, which is on this node.
    #[inline(always)]
    pub fn admits_neighbour(&self, target: Rank) -> bool {
        self.latest.is(target)
            || self.latest.is(LatestEpoch::FENCE)
            || self.latest.is(LatestEpoch::ALL_LOCKED) && self.raw.use_near_lock(target)
    }

    /// Whether `MPI_Win_start` has opened an epoch.
    pub fn is_started(&self) -> bool {
        lock(&self.epochs).started.is_some()
    }

    fn admit_by_any_epoch(&self, target: Rank) -> Result {
        let epochs = lock(&self.epochs);
        if let Some(Hold::Locked(_)) = epochs.lock_all {
            drop(epochs);
            return Ok(self.raw.lock_lazily(target)?);
        }
        let is_started = || epochs.started.as_ref().is_some_and(|it| it.binary_search(&target).is_ok());
        if !epochs.is_fenced && !epochs.is_passive(target..target + 1) && !is_started() {
            fail!(ERR_RMA_SYNC, "no fence, start or lock has opened an epoch on rank {target}");
        }
        Ok(())
    }

    /// Waits until no other rank needs the window. It fails unless every member's accesses are complete.
    pub fn wind_up(&self) -> raw::Result<()> {
        let Epochs { locks, lock_all, started, posted, .. } = std::mem::take(&mut *lock(&self.epochs));
        // Others may be waiting for such an epoch to end, and what it guards may be half written.
        if started.is_some() || locks.values().any(|&hold| hold == Hold::Locked(Access::Exclusive)) {
            self.raw.abandon();
        }
        let mut result = lock_all.map_or(Ok(()), |hold| self.release_all(hold));
        for (target, hold) in locks {
            result = result.and(self.release(target, hold));
        }
        result = result.and(self.raw.quiesce());
        result.and(posted.and_then(|exposure| self.raw.test(exposure)).unwrap_or(Ok(())))
    }

    fn release(&self, target: Rank, hold: Hold) -> raw::Result<()> {
        if hold == Hold::Asserted { self.raw.flush(target..target + 1) } else { self.raw.unlock(target) }
    }

    fn release_all(&self, hold: Hold) -> raw::Result<()> {
        if hold == Hold::Asserted { self.raw.flush(all(self)) } else { self.raw.unlock_all() }
    }
}

pub fn win_fence(assertions: c_int, window: Win) -> Result {
    let window = rma::get_for_epoch(window).map_err(guard::out_of_step)?;
    let may_enter = check(assertions, MODE_NOSTORE | MODE_NOPUT | MODE_NOPRECEDE | MODE_NOSUCCEED);
    // The others would wait for this rank.
    may_enter.inspect_err(|_| window.raw.comm().reject())?;
    let mut epochs = lock(&window.epochs);
    epochs.is_fenced = assertions & MODE_NOSUCCEED == 0;
    if epochs.is_fenced && epochs.lock_all.is_none() {
        window.latest.set(LatestEpoch::FENCE);
    } else {
        window.latest.end(LatestEpoch::FENCE);
    }
    drop(epochs);
    restores::note_fence(window);
    Ok(window.raw.fence()?)
}

pub fn win_sync(window: Win) -> Result {
    let window = rma::get(window)?;
    window.raw.note_use(WindowUse::Sync);
    Ok(window.raw.sync()?)
}

pub fn win_post(origins: Group, assertions: c_int, window: Win) -> Result {
    let window = rma::get_for_epoch(window)?;
    let origins = ranks_of(window, origins)?;
    check(assertions, MODE_NOCHECK | MODE_NOSTORE | MODE_NOPUT)?;
    let posted = &mut lock(&window.epochs).posted;
    if posted.is_some() {
        fail!(ERR_RMA_SYNC, "this process has called MPI_Win_post, and not yet MPI_Win_wait");
    }
    *posted = Some(window.raw.post(&origins)?);
    Ok(())
}

pub fn win_start(targets: Group, assertions: c_int, window: Win) -> Result {
    let window = rma::get_for_epoch(window)?;
    let targets = ranks_of(window, targets)?;
    check(assertions, MODE_NOCHECK)?;
    lock(&window.epochs).refuse_second_epoch(all(window))?;
    window.raw.start(&targets)?;
    lock(&window.epochs).started = Some(targets);
    Ok(())
}

pub fn win_complete(window: Win) -> Result {
    let window = rma::get(window)?;
    let Some(targets) = lock(&window.epochs).started.take() else { return unmatched("MPI_Win_start") };
    Ok(window.raw.end_access(&targets)?)
}

pub fn win_wait(window: Win) -> Result {
    let window = rma::get(window)?;
    let Some(exposure) = lock(&window.epochs).posted.take() else { return unmatched("MPI_Win_post") };
    Ok(window.raw.wait(exposure)?)
}

pub fn win_test(window: Win, has_ended: &Cell<c_int>) -> Result {
    let window = rma::get(window)?;
    let posted = &mut lock(&window.epochs).posted;
    let Some(exposure) = *posted else { return unmatched("MPI_Win_post") };
    let ending = window.raw.test(exposure).inspect(|_| *posted = None);
    has_ended.set(ending.is_some().into());
    Ok(ending.unwrap_or(Ok(()))?)
}

pub fn win_lock(kind: c_int, rank: c_int, assertions: c_int, window: Win) -> Result {
    let window = rma::get_for_epoch(window)?;
    let access = match kind {
        LOCK_SHARED => Access::Shared,
        LOCK_EXCLUSIVE => Access::Exclusive,
        _ => fail!(ERR_LOCKTYPE, "{kind} is not a type of lock"),
    };
    let (Some(target), hold) = (window.target(rank)?, hold(access, assertions)?) else { return Ok(()) };
    let mut epochs = lock(&window.epochs);
    epochs.refuse_second_epoch(target..target + 1)?;
    epochs.locks.insert(target, hold);
    epochs.is_fenced = false;
    drop(epochs);
    let locked = if hold == Hold::Asserted { Ok(()) } else { window.raw.lock(target, access) };
    locked
        .and_then(|()| window.raw.sync())
        .inspect_err(|_| _ = lock(&window.epochs).locks.remove(&target))?;
    window.raw.note_lock(Some(target));
    window.latest.set(target);
    Ok(())
}

pub fn win_lock_all(assertions: c_int, window: Win) -> Result {
    let (window, hold) = (rma::get_for_epoch(window)?, hold(Access::Shared, assertions)?);
    let mut epochs = lock(&window.epochs);
    epochs.refuse_second_epoch(all(window))?;
    (epochs.lock_all, epochs.is_fenced) = (Some(hold), false);
    drop(epochs);
    let locked = if hold == Hold::Asserted { Ok(()) } else { window.raw.lock_all() };
    locked.and_then(|()| window.raw.sync()).inspect_err(|_| lock(&window.epochs).lock_all = None)?;
    window.raw.note_lock(None);
    window.latest.set(LatestEpoch::ALL_LOCKED);
    Ok(())
}

/// The epoch ends last, so that no other thread can open the next while the lock is still this one's.
pub fn win_unlock(rank: c_int, window: Win) -> Result {
    let window = rma::get(window)?;
    let Some(target) = window.target(rank)? else { return Ok(()) };
    let Some(&hold) = lock(&window.epochs).locks.get(&target) else { return unmatched("MPI_Win_lock") };
    window.latest.end(target);
    window.raw.note_unlock(Some(target));
    let released = window.release(target, hold);
    lock(&window.epochs).locks.remove(&target);
    Ok(released?)
}

pub fn win_unlock_all(window: Win) -> Result {
    let window = rma::get(window)?;
    let Some(hold) = lock(&window.epochs).lock_all else { return unmatched("MPI_Win_lock_all") };
    window.latest.end(LatestEpoch::ALL_LOCKED);
    window.raw.note_unlock(None);
    let released = window.release_all(hold);
    lock(&window.epochs).lock_all = None;
    Ok(released?)
}

pub fn win_flush(rank: c_int, window: Win) -> Result {
    let window = rma::get(window)?;
    Ok(window.raw.flush(to_flush(window, only(window, rank)?)?)?)
}

pub fn win_flush_all(window: Win) -> Result {
    let window = rma::get(window)?;
    Ok(window.raw.flush(to_flush(window, all(window))?)?)
}

pub fn win_flush_local(rank: c_int, window: Win) -> Result {
    let window = rma::get(window)?;
    Ok(window.raw.flush_local(to_flush(window, only(window, rank)?)?)?)
}

pub fn win_flush_local_all(window: Win) -> Result {
    let window = rma::get(window)?;
    Ok(window.raw.flush_local(to_flush(window, all(window))?)?)
}

/// Gives `targets` back, if the program may flush them.
#[inline(always)]
fn to_flush(window: &Window, targets: Range<Rank>) -> Result<Range<Rank>> {
    let is_latest = window.latest.is(targets.start) || window.latest.is(LatestEpoch::ALL_LOCKED);
    if !is_latest && !targets.is_empty() && !lock(&window.epochs).is_passive(targets.clone()) {
        fail!(ERR_RMA_SYNC, "this process has not locked the target");
    }
    window.raw.note_use(WindowUse::Completion);
    Ok(targets)
}

#[inline(always)]
fn only(window: &Window, rank: c_int) -> Result<Range<Rank>> {
    Ok(window.target(rank)?.map_or(0..0, |rank| rank..rank + 1))
}

fn all(window: &Window) -> Range<Rank> {
    window.raw.comm().side()
}

/// The ranks in the window of a group's members, sorted.
fn ranks_of(window: &Window, members: Group) -> Result<Vec<Rank>> {
    let ranks = group::get(members)?.processes().map(|process| window.raw.comm().group().rank_of(process));
    let Some(mut ranks) = ranks.collect::<Option<Vec<_>>>() else {
        fail!(ERR_GROUP, "the group has a member that the window has not");
    };
    ranks.sort_unstable();
    Ok(ranks)
}

fn hold(access: Access, assertions: c_int) -> Result<Hold> {
    check(assertions, MODE_NOCHECK)?;
    Ok(if assertions == MODE_NOCHECK { Hold::Asserted } else { Hold::Locked(access) })
}

fn check(assertions: c_int, allowed: c_int) -> Result {
    if assertions & !allowed != 0 {
        fail!(ERR_ASSERT, "{assertions:#x} is not a set of this call's assertions");
    }
    Ok(())
}

fn unmatched(opener: &str) -> Result {
    fail!(ERR_RMA_SYNC, "this process has made no matching call to {opener}");
}
