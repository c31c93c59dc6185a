//! Fences, locks and flushes on windows. With no transfers to complete, they only order loads and stores.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::Mutex;

use shoal::Rank;
use shoal::raw::window::Access;

use crate::abi::*;
use crate::error::{Result, fail};
use crate::guard;
use crate::guard::lock;
use crate::rma::{self, Window};

/// For each target, the call by which this process has locked it or is about to.
pub struct Epochs(Mutex<Vec<Option<Opener>>>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Opener {
    Lock,
    LockAll,
}

impl Epochs {
    pub fn new(ranks: usize) -> Self {
        Self(Mutex::new(vec![None; ranks]))
    }

    fn any_is_open(&self, targets: Range<Rank>) -> bool {
        lock(&self.0)[targets].iter().any(Option::is_some)
    }

    fn change(&self, targets: Range<Rank>, from: Option<Opener>, to: Option<Opener>) -> Result {
        let epochs = &mut lock(&self.0)[targets];
        match from {
            _ if epochs.iter().all(|&epoch| epoch == from) => epochs.fill(to),
            None => fail!(ERR_RMA_SYNC, "this process has locked the target already"),
            Some(_) => fail!(ERR_RMA_SYNC, "this process has made no matching call to lock the target"),
        }
        Ok(())
    }
}

pub fn win_fence(assertions: c_int, window: Win) -> Result {
    let window = rma::get(window).map_err(guard::out_of_step)?;
    let may_enter = check(assertions, MODE_NOSTORE | MODE_NOPUT | MODE_NOPRECEDE | MODE_NOSUCCEED);
    // The others would wait for this rank.
    may_enter.inspect_err(|_| window.raw.comm().reject())?;
    Ok(window.raw.fence()?)
}

pub fn win_sync(window: Win) -> Result {
    Ok(rma::get(window)?.raw.sync()?)
}

pub fn win_lock(kind: c_int, rank: c_int, assertions: c_int, window: Win) -> Result {
    let window = rma::get(window)?;
    let access = match kind {
        LOCK_SHARED => Access::Shared,
        LOCK_EXCLUSIVE => Access::Exclusive,
        _ => fail!(ERR_LOCKTYPE, "{kind} is not a type of lock"),
    };
    open(window, only(window, rank)?, Opener::Lock, access, assertions)
}

pub fn win_lock_all(assertions: c_int, window: Win) -> Result {
    let window = rma::get(window)?;
    open(window, all(window), Opener::LockAll, Access::Shared, assertions)
}

pub fn win_unlock(rank: c_int, window: Win) -> Result {
    let window = rma::get(window)?;
    close(window, only(window, rank)?, Opener::Lock)
}

pub fn win_unlock_all(window: Win) -> Result {
    let window = rma::get(window)?;
    close(window, all(window), Opener::LockAll)
}

pub fn win_flush(rank: c_int, window: Win) -> Result {
    let window = rma::get(window)?;
    flush(window, only(window, rank)?)
}

pub fn win_flush_all(window: Win) -> Result {
    let window = rma::get(window)?;
    flush(window, all(window))
}

fn open(window: &Window, targets: Range<Rank>, opener: Opener, access: Access, assertions: c_int) -> Result {
    check(assertions, MODE_NOCHECK)?;
    window.epochs.change(targets.clone(), None, Some(opener))?;
    let locked = if assertions == MODE_NOCHECK { Ok(()) } else { window.raw.lock(targets.clone(), access) };
    if let Err(failure) = locked.and_then(|()| window.raw.sync()) {
        window.raw.unlock(targets.clone());
        return window.epochs.change(targets, Some(opener), None).and(Err(failure.into()));
    }
    Ok(())
}

/// The epoch ends last, so that no other thread can open the next while the lock is still this one's.
fn close(window: &Window, targets: Range<Rank>, opener: Opener) -> Result {
    window.epochs.change(targets.clone(), Some(opener), Some(opener))?;
    window.raw.unlock(targets.clone());
    window.epochs.change(targets, Some(opener), None)?;
    Ok(window.raw.sync()?)
}

fn flush(window: &Window, targets: Range<Rank>) -> Result {
    if !targets.is_empty() && !window.epochs.any_is_open(targets) {
        fail!(ERR_RMA_SYNC, "this process has not locked the target");
    }
    Ok(window.raw.sync()?)
}

fn only(window: &Window, rank: c_int) -> Result<Range<Rank>> {
    if rank == PROC_NULL { Ok(0..0) } else { window.member(rank).map(|rank| rank..rank + 1) }
}

fn all(window: &Window) -> Range<Rank> {
    window.raw.comm().side()
}

fn check(assertions: c_int, allowed: c_int) -> Result {
    if assertions & !allowed != 0 {
        fail!(ERR_ASSERT, "{assertions:#x} is not a set of this call's assertions");
    }
    Ok(())
}
